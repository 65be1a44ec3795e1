//! The rules of one round.

use headwater_format::{
    BodyView, Chunk, Debit, Entry, HeadEntry, HeadEvent, Header, Invalid, OutputView, Parcel,
    Round, RoundInputs, RoundResults, TransferId, check_spend_in_head, lane_order,
    next_ledger_height, sealed_version,
};
use headwater_mutants::mutant;

use crate::book::{Book, Slot};
use crate::checked::{Checked, Sound, recall_checks, take_group};
use crate::records::Charge;
use crate::roots::Applied;
use crate::{Room, State};

/// How much work a transfer needs.
pub(crate) enum Run<'a> {
    /// It is judged, and noted for the header's roots as the one at this position.
    Noting(&'a mut Applied, u32),
    /// It is only judged, as a certified round has skipped it.
    Judging,
    /// A certified round has applied it.
    Applying,
}

/// The inputs of the transfer in hand. It is used again for the next.
#[derive(Default)]
pub(crate) struct Spent {
    slots: Vec<Slot>,
    entries: Vec<HeadEntry>,
}

impl Spent {
    /// Takes the place of each of a transfer's money inputs.
    #[inline]
    pub fn begin(&mut self, slots: impl Iterator<Item = Option<Slot>>) -> Result<(), Invalid> {
        self.slots.clear();
        for slot in slots {
            self.slots.push(slot.ok_or(Invalid::InputMissing)?);
        }
        Ok(())
    }
}

impl State {
    /// Runs the next round, whatever its members put in it.
    ///
    /// `parcels` are in the manifest's order, and `checked` has one item for each of their transfers,
    /// in the order of [`RoundInputs::transfers`]. Events outside the round's heights are left out.
    pub fn execute(
        &mut self,
        parcels: Vec<Parcel>,
        events: Vec<HeadEvent>,
        checked: &[&Checked],
    ) -> Round {
        let seals = parcels.iter().map(|parcel| &parcel.seal);
        let version = match mutant("one-old-seal") {
            true => seals.clone().map(|seal| seal.version.number()).min().unwrap_or(1),
            false => sealed_version(seals.clone()),
        };
        let height = next_ledger_height(self.header.ledger_height, seals);
        self.run(parcels, events, checked, version, height)
    }

    /// As [`Self::execute`], for a round that is logged or certified with `header`. It keeps that
    /// one's version and height: release 0.5 gave version 1 to a round with a single such seal, and
    /// took the lowest height however far it lagged.
    pub fn execute_again(
        &mut self,
        parcels: Vec<Parcel>,
        events: Vec<HeadEvent>,
        checked: &[&Checked],
        header: &Header,
    ) -> Round {
        self.run(parcels, events, checked, header.version_number(), header.ledger_height)
    }

    pub(crate) fn run(
        &mut self,
        parcels: Vec<Parcel>,
        mut events: Vec<HeadEvent>,
        checked: &[&Checked],
        version: u8,
        height: u64,
    ) -> Round {
        let transfers: usize =
            parcels.iter().flat_map(|parcel| &parcel.chunks).map(Chunk::count).sum();
        assert_eq!(transfers, checked.len(), "each transfer of a round needs its own check");
        let is_old =
            version.max(self.header.version_number()) < 3 && !mutant("new-bytes-in-old-rounds");
        let undecodable = Checked::undecodable(<_>::default());
        let readable = checked
            .iter()
            .map(|&it| if is_old && it.needs_version_3() { &undecodable } else { it });
        let checked = &readable.collect::<Vec<_>>();
        let old_height = self.header.ledger_height;
        events.retain(|event| old_height < event.height && event.height <= height);
        let forged = (0..).zip(checked).filter(|(_, one)| one.is_forged()).map(|(at, _)| at);
        let number = self.header.number + 1;
        let inputs = RoundInputs { number, parcels, events, forged: forged.collect() };

        let was_version_1 = self.header.is_v1();
        self.header.begin_round(&inputs, version);
        if was_version_1 && !self.header.is_v1() {
            self.schedule.leave_version_1();
        }
        let mut applied = Applied::with_capacity(checked.len());
        let mut results = RoundResults::default();
        self.advance(&inputs, height, |state| {
            results = state.run_lanes(checked, &inputs, &mut applied);
            checked.len() - results.skipped.len()
        });
        let hashing = applied.hash(&self.header, &inputs.events);
        self.steps.take_one();
        self.book.write_root(&mut self.header);
        self.steps.take_one();
        self.accounts.write_root(&mut self.header, &self.steps);
        results.debits = hashing.name_in(&mut self.header);
        self.steps.take_one();
        self.advance_checkpoints(&inputs);
        Round { header: self.header.clone(), inputs, results }
    }

    /// As [`Self::execute`], without checking the round's signatures; see [`recall_checks`].
    pub fn replay(&mut self, inputs: RoundInputs) -> Round {
        let checked = recall_checks(&inputs);
        self.execute(inputs.parcels, inputs.events, &checked.iter().collect::<Vec<_>>())
    }

    /// All of a round that the header has begun, but for its roots and its checkpoints. `run_lanes`
    /// says how many transfers it has applied.
    pub(crate) fn advance(
        &mut self,
        inputs: &RoundInputs,
        height: u64,
        run_lanes: impl FnOnce(&mut Self) -> usize,
    ) {
        if self.end_if_derived(inputs) {
            return;
        }
        self.turn_if_due();
        let header = &mut self.header;
        header.ledger_height = height;
        header.last |= inputs.parcels.iter().all(|parcel| parcel.seal.proposals.end);
        self.funding.open_round(inputs, header, &mut self.book);
        self.withdrawal_lanes.forget_old(header);
        self.header.transfer_count = run_lanes(self) as u32;
        self.funding.close_round(&mut self.header);
        self.book.close_round(&mut self.header);
        self.header.advance_amendment(inputs);
    }

    fn run_lanes(
        &mut self,
        checked: &[&Checked],
        inputs: &RoundInputs,
        applied: &mut Applied,
    ) -> RoundResults {
        let mut results =
            RoundResults { ids: Vec::with_capacity(checked.len()), ..RoundResults::default() };
        let lanes = lane_order(inputs.number, inputs.parcels.len()).flat_map(|lane| {
            std::iter::repeat_n(lane, inputs.parcels[lane].chunks.iter().map(Chunk::count).sum())
        });
        let (mut rest, mut loaded, mut spent) = (checked, 0, Spent::default());
        let mut next = take_group(&mut rest);
        next.iter().for_each(|one| one.prefetch());
        for ((position, one), lane) in (0..).zip(checked).zip(lanes) {
            if position as usize == loaded {
                self.steps.take_one();
                self.book.prefetch(next);
                (loaded, next) = (loaded + next.len(), take_group(&mut rest));
                next.iter().for_each(|one| one.prefetch());
            }
            results.ids.push(one.id);
            let outcome = one.sound().and_then(|sound| {
                spent.begin(
                    sound.transfer.body.money_inputs().iter().map(|it| self.book.slot_of(it)),
                )?;
                self.run_transfer(
                    lane,
                    one.id,
                    &sound,
                    &mut spent,
                    &mut Run::Noting(applied, position),
                )
            });
            results.skipped.extend(outcome.err().map(|reason| (position, reason)));
        }
        results
    }

    /// Its inputs have been found.
    #[inline(always)]
    pub(crate) fn run_transfer(
        &mut self,
        lane: usize,
        id: TransferId,
        sound: &Sound,
        spent: &mut Spent,
        run: &mut Run,
    ) -> Result<(), Invalid> {
        if !matches!(run, Run::Applying) {
            spent.entries.clear();
            spent.entries.extend(spent.slots.iter().map(|&slot| self.book.entry_in(slot)));
            self.judge(lane, sound, &spent.entries)?;
        }
        if !matches!(run, Run::Judging) {
            self.apply(lane, id, sound, spent);
        }
        if let Run::Noting(applied, position) = run {
            applied.push(&self.header, id, sound.transfer.witnesses);
            let ids = sound.transfer.body.money_inputs();
            for (id, entry) in ids.iter().zip(spent.entries.drain(..)) {
                Debit::note(&mut applied.debits, *position, id, entry);
            }
        }
        Ok(())
    }

    /// `spent` has its money inputs.
    fn judge(&self, lane: usize, sound: &Sound, spent: &[HeadEntry]) -> Result<(), Invalid> {
        let (Header { head, ledger_height, .. }, records) = (&self.header, self.accounts.records());
        let (mut unread, body) = (spent.iter(), &sound.transfer.body);
        let record = |account: &_| records.or_initial(account);
        check_spend_in_head(sound.transfer, *head, *ledger_height, |_| unread.next(), record)?;
        self.paid_out.check(body)?;
        let pays_from =
            |output: &OutputView| spent.iter().any(|it| it.entry.address == output.address);
        if sound.traits.may_have_old_memo
            && body.has_old_memo(pays_from)
            && self.header.version_number() > 2
        {
            return Err(Invalid::OldMemo);
        }
        match self.header.is_v1() {
            false => self.rooms().check(lane, Room::default(), Room::needed_by(sound))?,
            true => self.rooms().check_unshared(Room::needed_by(sound))?,
        }
        if !body.is_plain() {
            let new_records = body.accounts().filter(|it| records.get(it).is_none()).count() as u64;
            if new_records > 0 && new_records > self.records_left(lane) {
                return Err(Invalid::TooManyRecords);
            }
        }
        Ok(())
    }

    fn apply(&mut self, lane: usize, id: TransferId, sound: &Sound, spent: &Spent) {
        let (body, is_shared) = (&sound.transfer.body, !self.header.is_v1());
        if !body.is_plain() {
            let before = self.accounts.count();
            self.accounts.apply(id, &sound.transfer, self.header.inputs);
            self.records_made[lane] += self.accounts.count() - before;
        }
        self.move_money(lane, sound.staying(), spent, |book, (id, output), charge| {
            book.add(id, &output.head_entry(), charge)
        });
        if sound.traits.withdrawals > 0 {
            self.withdraw(is_shared.then_some(lane), body);
        }
    }

    #[inline]
    pub(crate) fn move_money<T>(
        &mut self,
        lane: usize,
        made: impl Iterator<Item = T>,
        Spent { slots, .. }: &Spent,
        add: impl Fn(&mut Book, T, Charge),
    ) {
        let added = if self.header.is_v1() { Charge::NONE } else { Charge::to(lane) };
        let mut inputs = slots.iter();
        for output in made {
            // Taking over an input's charge keeps one lane from freeing another's room for nothing.
            let charge = inputs.next().map_or(added, |&slot| self.book.charge_of(slot));
            add(&mut self.book, output, charge);
        }
        slots.iter().for_each(|&slot| self.book.spend(slot));
    }

    fn withdraw(&mut self, lane: Option<usize>, body: &BodyView) {
        let payable = |to| self.accounts.records().payable(to);
        let unpaid: Vec<_> = match body.list() {
            Some(list) => {
                let entry = list.reference(|to| payable(to) != to).entry();
                self.funding.lists.push(list);
                vec![entry]
            }
            None => {
                let leaving = body.outputs.iter().filter(|it| it.to_main_ledger);
                leaving.map(|it| Entry { address: payable(it.address), ..it.entry() }).collect()
            }
        };
        for entry in unpaid {
            lane.into_iter().for_each(|lane| self.withdrawal_lanes.add(lane, &self.header));
            self.funding.withdraw(entry, &mut self.header);
        }
    }
}
