//! The head contract. [`Plan::new`] holds every rule that reads state, and writes nothing, so an
//! operation applies whole or not at all. Signatures are checked in `candidate`.

use std::sync::Arc;

use headwater_format::limits::{MAX_OUTPUTS, PAGE_OWNERS};
use headwater_format::{
    Address, Amounts, AssetTotals, BadStay, Certificate, Deposit, DepositId, Entry, EntryId,
    EventKind, HeadAsset, Header, LifeId, List, ListRef, Manifest, Operation, Page, PublicKey,
    Stay,
};
use headwater_mutants::mutant;

use crate::error::require;
use crate::lives::Ending;
use crate::state::{DepositRecord, HeadRecord, Stage, State};
use crate::window::Window;
use crate::{
    Block, Candidate, DepositState, Included, LedgerEntry, OfferError, Payout, PayoutReason, Rules,
    Violation,
};

/// What a valid transfer does in the block at `height`.
#[derive(Default)]
pub(crate) struct Plan {
    height: u64,
    life: LifeId,
    head: Option<HeadRecord>,
    /// The life that a stay begins.
    next: Option<HeadRecord>,
    deposits: Vec<(DepositId, DepositRecord)>,
    payouts: Vec<(PayoutReason, Entry)>,
    events: Vec<EventKind>,
    page: Option<u64>,
    is_void: bool,
}

impl Plan {
    pub fn new(state: &State, candidate: &Candidate, height: u64) -> Result<Self, OfferError> {
        Self::with(state, candidate, height, false)
    }

    /// For a transfer that was valid before its block began: a `Sync` passes over the deposits
    /// that earlier ones in the block have absorbed, or have left no room for.
    pub fn of_the_rest(
        state: &State,
        candidate: &Candidate,
        height: u64,
    ) -> Result<Self, OfferError> {
        Self::with(state, candidate, height, true)
    }

    /// Moves the transfer's own money, and leaves its operation undone.
    pub fn without_effect(
        state: &State,
        candidate: &Candidate,
        height: u64,
    ) -> Result<Self, OfferError> {
        state.check_money(candidate, height)?;
        Ok(Self {
            height,
            life: state.life_of(candidate).unwrap_or_default(),
            is_void: true,
            ..Self::default()
        })
    }

    fn with(
        state: &State,
        candidate: &Candidate,
        height: u64,
        takes_the_rest: bool,
    ) -> Result<Self, OfferError> {
        state.check_revocation(candidate, height)?;
        let plan = Self { is_void: false, ..Self::without_effect(state, candidate, height)? };
        let mut planner = Planner { state, candidate, takes_the_rest, plan };
        if let Some(operation) = candidate.operation() {
            planner.operate(operation)?;
        }
        Ok(planner.plan)
    }

    /// `state` must be unchanged since the plan was made.
    pub fn apply(self, state: &mut State, candidate: &Candidate, block: &mut Block) {
        let Self { height, life, .. } = self;
        let (id, transfer) = (candidate.id, candidate.transfer.clone());
        state.add_transfer(id, height);
        for &input in transfer.body.money_inputs() {
            state.set_entry(input, None);
        }
        if let Some(rekey) = transfer.body.rekey().filter(|_| !self.is_void) {
            state.revoke(rekey.account, height);
        }
        let payouts: Vec<_> = (self.payouts.into_iter())
            .map(|(reason, entry)| {
                // Withdrawals' numbers run on through all lives.
                let is_heads = reason.is_withdrawal() || mutant("payouts-name-no-life");
                let head =
                    self.head.as_ref().filter(|_| is_heads).map_or(life, HeadRecord::head_id);
                Payout { id: reason.entry_id(head, entry.asset), entry, head, reason }
            })
            .collect();
        let outputs = (transfer.body.outputs.iter().enumerate())
            .map(|(index, output)| (EntryId::of_output(id, index), output.entry()));
        for (id, entry) in outputs.chain(payouts.iter().map(|payout| (payout.id, payout.entry))) {
            state.set_entry(id, Some(LedgerEntry { id, entry, height }));
        }
        for &Payout { id, entry, reason, .. } in &payouts {
            if reason.is_withdrawal() {
                state.add_withdrawal(LedgerEntry { id, entry, height });
            }
        }
        if let Some(mut record) = self.head {
            if let (Stage::Stayed(ending), Some(_)) = (&mut record.stage, &self.next) {
                ending.time_ms = block.time_ms;
            }
            state.note_header(life, height, &record);
            state.set_head(life, record);
        }
        if let Some(record) = self.next {
            let (next, count) = (record.manifest.life(), record.withdrawals_paid());
            state.pass_absorbed((life, next), record.absorbed);
            // It has the unpaid list of the life before, and none of that one's events.
            if count > record.certificate.header.withdrawals.first_unpaid
                && !mutant("paid-not-told-again")
            {
                state.add_event(next, height, EventKind::WithdrawalsPaid { count });
            }
            state.note_header(next, height, &record);
            state.set_head(next, record);
        }
        if let Some(index) = self.page {
            state.add_paid_page(life, index);
        }
        state.note_traces(id, &transfer);
        state.note_included_tag(id, &transfer);
        self.events.into_iter().for_each(|kind| state.add_event(life, height, kind));
        for (id, record) in self.deposits {
            // Made only now, as a waiting transfer is planned in every block.
            if let DepositState::Absorbed { number } = record.state {
                let entries = record.terms.entries.clone();
                state.add_event(life, height, EventKind::Absorbed { number, id, entries });
            }
            state.set_deposit(id, record);
        }
        block.transactions.push(Included { id, transfer, payouts, is_void: self.is_void });
    }
}

struct Planner<'a> {
    state: &'a State,
    candidate: &'a Candidate,
    takes_the_rest: bool,
    plan: Plan,
}

type Checked<T = ()> = Result<T, Violation>;

impl<'a> Planner<'a> {
    fn operate(&mut self, operation: &Operation) -> Checked {
        self.plan.head = Some(match operation {
            Operation::Deposit(deposit) => return self.deposit(deposit),
            Operation::Recover { deposit } => return self.recover(*deposit),
            Operation::Open { manifest, certificate } => self.open(manifest, certificate)?,
            Operation::Sync { certificate, .. } => self.sync(certificate)?,
            Operation::Close { by, certificate, .. } => self.close(by, certificate.as_ref())?,
            Operation::Contest { certificate } => self.contest(Some(certificate))?,
            Operation::Settle { last, .. } => self.settle(last.as_ref())?,
            Operation::Stay(stay) => self.stay(stay)?,
            Operation::Fanout { page, .. } => self.fan_out(page)?,
            Operation::Amend { manifest } => self.amend(manifest)?,
            Operation::Payout { number, list, .. } => self.pay_list(*number, list)?,
            Operation::Rekey(_) => return Ok(()),
            Operation::Link(_) => unreachable!("a candidate's shape is checked"),
        });
        Ok(())
    }

    fn open(&self, manifest: &Manifest, certificate: &Certificate) -> Checked<HeadRecord> {
        require(!self.state.heads.contains_key(&self.plan.life), Violation::AlreadyOpened)?;
        require(manifest.ledger == self.state.ledger, Violation::OtherLedger)?;
        self.require_issued(manifest)?;
        let is_first = manifest.amends.is_none() && certificate.header == Header::first(manifest);
        require(is_first, Violation::NotFirstHeader)?;
        let (manifest, certificate) = (Arc::new(manifest.alone()), Arc::new(certificate.clone()));
        Ok(HeadRecord {
            terms: manifest.terms,
            manifest,
            earlier: Vec::new(),
            announced: None,
            certificate,
            stage: Stage::Open,
            balance: Amounts::default(),
            absorbed: 0,
            lists: Default::default(),
            verdict: Default::default(),
        })
    }

    fn amend(&mut self, manifest: &Manifest) -> Checked<HeadRecord> {
        let mut head = self.head()?;
        self.plan.events.push(head.announce(manifest)?);
        self.require_issued(manifest)?;
        Ok(head)
    }

    /// So whoever has a head's manifest can read its amounts without asking the ledger.
    fn require_issued(&self, manifest: &Manifest) -> Checked {
        manifest.assets.iter().try_for_each(|HeadAsset { unit, .. }| {
            let is_issued = self.state.unit(unit.asset) == Some(unit);
            require(is_issued, Violation::UnknownAsset(unit.code.clone()))
        })
    }

    /// The head need not exist: such a deposit is recovered after its deadline like any other.
    fn deposit(&mut self, deposit: &Deposit) -> Checked {
        let (id, height) = (self.candidate.id, self.plan.height);
        require(!self.state.deposits.contains_key(&id), Violation::DepositUnavailable(id))?;
        let (terms, state) = (Arc::new(deposit.clone()), DepositState::Open);
        let record = DepositRecord { terms, made_height: height, state, state_height: height };
        self.plan.deposits.push((id, record));
        Ok(())
    }

    fn recover(&mut self, id: DepositId) -> Checked {
        let record = self.open_deposit(id)?;
        let Deposit { head, deadline, .. } = *record.terms;
        let head_ended = self.state.heads.get(&head).is_some_and(|head| head.stage != Stage::Open);
        let is_due = self.plan.height > deadline || head_ended;
        require(is_due, Violation::DeadlineNotPassed { deadline })?;
        self.plan.life = head;
        self.plan.payouts.push((PayoutReason::Refund { deposit: id }, refund_of(record)));
        self.move_deposit(id, record, DepositState::Recovered);
        Ok(())
    }

    fn sync(&mut self, certificate: &Certificate) -> Checked<HeadRecord> {
        let mut head = self.head()?;
        require(head.stage == Stage::Open, Violation::NotOpen)?;
        let is_raised = self.raise(&mut head, Some(certificate))?;
        let uncredited = head.absorbed - head.certificate.header.deposits.count;
        let room = head
            .manifest
            .most_uncredited(&head.certificate.header)
            .saturating_sub(uncredited as usize);
        let mut absorbs: Vec<_> = self.candidate.absorbs().collect();
        if self.takes_the_rest {
            absorbs.retain(|&id| self.open_deposit(id).is_ok());
            absorbs.truncate(room);
        }
        let has_effect = is_raised || !absorbs.is_empty();
        require(has_effect, Violation::NotHigher { number: head.certificate.number() })?;
        for &id in &absorbs {
            let record = self.open_deposit(id)?;
            let is_its = record.terms.head == self.plan.life || mutant("deposit-names-no-life");
            require(is_its, Violation::DepositUnavailable(id))?;
            require(self.plan.height <= record.terms.deadline, Violation::DepositExpired(id))?;
            let asset = record.terms.asset();
            require(head.manifest.min_deposit(asset).is_some(), Violation::OtherAsset(id))?;
            self.move_deposit(id, record, DepositState::Absorbed { number: head.absorbed });
            head.balance.add(asset, record.terms.value());
            head.absorbed += 1;
        }
        require(absorbs.len() <= room, Violation::TooManyUncredited)?;
        Ok(head)
    }

    fn close(&mut self, by: &PublicKey, certificate: Option<&Certificate>) -> Checked<HeadRecord> {
        let mut head = self.disputed_head()?;
        // A turn must not void a close that is on its way, so an outdated certificate counts as none.
        let certificate = certificate.filter(|it| it.header.edition() >= head.manifest.edition());
        // One that joins can close with the first certificate that it has signed.
        let shown = certificate.map(|it| head.manifest_of(it)).transpose()?;
        let lists_closer = |it: &Arc<Manifest>| it.member_closing_with(by).is_some();
        let is_member = lists_closer(&head.manifest) || shown.is_some_and(lists_closer);
        require(is_member && self.candidate.transfer.is_witnessed_by(by), Violation::NotMember)?;
        if head.stage != Stage::Open {
            return self.contest(certificate);
        }
        self.raise(&mut head, certificate)?;
        let window = Window::new(&head.terms);
        head.stage = Stage::Closed { height: self.plan.height, window };
        Ok(head)
    }

    fn contest(&mut self, certificate: Option<&Certificate>) -> Checked<HeadRecord> {
        let mut head = self.disputed_head()?;
        let Stage::Closed { window, .. } = head.stage else {
            return Err(Violation::NotClosed);
        };
        require(window.blocks_left() > 0, Violation::WindowOver)?;
        let raised = self.raise(&mut head, certificate)?;
        require(raised, Violation::NotHigher { number: head.certificate.number() })?;
        Ok(head)
    }

    fn settle(&mut self, last: Option<&Certificate>) -> Checked<HeadRecord> {
        let mut head = self.head_to_settle()?;
        self.raise(&mut head, last)?;
        let header = &head.certificate.header;
        let is_current = last.is_none_or(|last| last.header == *header);
        require(is_current, Violation::NotHigher { number: header.number })?;
        if !header.last {
            require_window_over(&head)?;
        }
        self.pay_out(&mut head, |_| true)?;
        head.stage = Stage::Settled { height: self.plan.height };
        Ok(head)
    }

    /// The new life gets its members' totals and nothing else, as they may all be liars. What is
    /// left with the old one is for its pages.
    fn stay(&mut self, stay: &Stay) -> Checked<HeadRecord> {
        let mut head = self.head_to_settle()?;
        let closed_height = match require_window_over(&head) {
            Err(_) if mutant("stay-within-the-window") => 0,
            closed_height => closed_height?,
        };
        let (manifest, first) = (head.next_manifest(&stay.stayers)?, &stay.certificate.header);
        let follows = manifest.hash() == first.manifest_hash();
        require(follows || mutant("stay-on-any-header"), Violation::Stay(BadStay::OtherHeader))?;
        self.pay_out(&mut head, |member| !stay.stayers.has(member))?;
        let header = &head.certificate.header;
        let balance = match mutant("pages-not-set-aside") {
            true => head.balance.clone(),
            false => stay
                .stayers
                .places()
                .flat_map(|it| Vec::from_iter(header.member_amounts(it).iter()))
                .collect(),
        };
        for (asset, amount) in Amounts::iter(&balance) {
            head.balance.take(asset, amount).ok_or(Violation::Overdrawn)?;
        }
        let (certificate, height) = (Arc::new(stay.certificate.clone()), self.plan.height);
        self.plan.next = Some(HeadRecord {
            terms: manifest.terms,
            manifest: Arc::new(manifest),
            earlier: head.earlier.iter().chain([&head.manifest]).cloned().collect(),
            announced: None,
            certificate: certificate.clone(),
            stage: Stage::Open,
            balance,
            absorbed: head.absorbed,
            lists: std::mem::take(&mut head.lists),
            verdict: Default::default(),
        });
        let ending = Ending { closed_height, height, time_ms: 0, paid_height: height, certificate };
        head.stage = Stage::Stayed(ending);
        Ok(head)
    }

    fn head_to_settle(&self) -> Checked<HeadRecord> {
        let head = self.disputed_head()?;
        let outputs = self.candidate.transfer.body.outputs.len();
        let most_outputs = outputs + head.manifest.most_payouts(&head.certificate.header);
        require(most_outputs <= MAX_OUTPUTS, Violation::TooManyOutputs)?;
        Ok(head)
    }

    /// Pays the members that leave, and refunds the deposits that the header has not credited.
    fn pay_out(&mut self, head: &mut HeadRecord, leaves: impl Fn(usize) -> bool) -> Checked {
        let (manifest, certificate) = (head.manifest.clone(), head.certificate.clone());
        let header = &certificate.header;
        for AssetTotals { asset, member_totals, .. } in header.all_totals() {
            for (member, (card, amount)) in manifest.members.iter().zip(member_totals).enumerate() {
                let entry = Entry { amount, address: Address::owner_only(card.keys.funds), asset };
                if leaves(member) {
                    self.pay(head, PayoutReason::Member { member }, entry)?;
                }
            }
        }
        for number in
            (header.deposits.count..head.absorbed).filter(|_| !mutant("no-refund-at-settle"))
        {
            let deposit = self.state.absorptions[&(self.plan.life, number)].deposit;
            let record = &self.state.deposits[&deposit];
            self.pay(head, PayoutReason::Refund { deposit }, refund_of(record))?;
            self.move_deposit(deposit, record, DepositState::Refunded { number });
        }
        Ok(())
    }

    fn fan_out(&mut self, page: &Page) -> Checked<HeadRecord> {
        let mut head = self.head()?;
        require(head.has_ended(), Violation::NotSettled)?;
        let is_paid = self.state.paid_pages.contains(&(self.plan.life, page.index));
        require(!is_paid, Violation::PagePaid)?;
        let owners = &head.certificate.header.other_owners;
        require(self.candidate.proves_page(page, owners), Violation::ForgedPage)?;
        for (offset, owner) in page.owners.iter().enumerate() {
            let leaf = page.index * PAGE_OWNERS as u64 + offset as u64;
            self.pay(&mut head, PayoutReason::Owner { leaf }, owner.payout())?;
        }
        self.plan.page = Some(page.index);
        if let Stage::Stayed(ending) = &mut head.stage {
            ending.paid_height = self.plan.height;
        }
        Ok(head)
    }

    /// At any stage, as its sum was set aside when the ledger took its header.
    fn pay_list(&mut self, number: u64, list: &List) -> Checked<HeadRecord> {
        let mut head =
            if mutant("lists-wait-for-the-new-life") { self.head()? } else { self.record()? };
        let paid = head.withdrawals_paid();
        let waiting = head.lists.get(&number).ok_or(Violation::NoSuchList)?;
        let payouts = waiting.payouts(list).ok_or(Violation::ForgedList)?;
        head.lists.retain(|it, _| *it != number || mutant("pay-lists-again"));
        let reasons = (0..=u8::MAX).map(|place| PayoutReason::Listed { number, place });
        self.plan.payouts.extend(reasons.zip(payouts));
        self.tell_paid(&head, paid);
        Ok(head)
    }

    fn tell_paid(&mut self, head: &HeadRecord, before: u64) {
        let count = head.withdrawals_paid();
        self.plan.events.extend((count > before).then_some(EventKind::WithdrawalsPaid { count }));
    }

    /// Takes the header if it is higher, and says whether it was. Its withdrawals are paid in the
    /// same step: a later header may no longer list them.
    fn raise(&mut self, head: &mut HeadRecord, certificate: Option<&Certificate>) -> Checked<bool> {
        let Some(certificate) = certificate else { return Ok(false) };
        let (old, new) = (&head.certificate.header, &certificate.header);
        head.manifest_of(certificate)?;
        if new.rank() <= old.rank() {
            return Ok(false);
        }
        let credited = self.state.absorbed_total(self.plan.life, new.deposits.count);
        let is_credit_backed =
            new.deposits.count >= old.deposits.count && credited == Some(new.deposited());
        require(is_credit_backed, Violation::CreditMismatch)?;
        let due = certificate.withdrawals_after(old).ok_or(Violation::WithdrawalMismatch)?;
        let is_as_paid = certificate.lists_as_paid(&head.certificate);
        require(is_as_paid || self.state.rules < Rules::V4, Violation::WithdrawalMismatch)?;
        // This also bounds how many lists can wait.
        let paid = head.withdrawals_paid();
        require(new.withdrawals.first_unpaid <= paid, Violation::WithdrawalMismatch)?;
        for (&entry, number) in due.iter().zip(old.withdrawals.count..) {
            match ListRef::in_entry(&entry) {
                Some(list) => {
                    head.balance.take(list.asset, list.amount).ok_or(Violation::Overdrawn)?;
                    head.lists.insert(number, list);
                }
                None => self.pay(head, PayoutReason::Withdrawal { number }, entry)?,
            }
        }
        let turned = head.turn_to(certificate)?;
        head.certificate = Arc::new(certificate.clone());
        self.tell_paid(head, paid);
        self.plan.events.extend(turned);
        Ok(true)
    }

    /// Value leaves a head only out of its balance, so even members who all lie reach no one else's money.
    fn pay(&mut self, head: &mut HeadRecord, reason: PayoutReason, entry: Entry) -> Checked {
        head.balance.take(entry.asset, entry.amount).ok_or(Violation::Overdrawn)?;
        self.plan.payouts.extend((entry.amount > 0).then_some((reason, entry)));
        Ok(())
    }

    fn record(&self) -> Checked<HeadRecord> {
        self.state.heads.get(&self.plan.life).cloned().ok_or(Violation::UnknownHead)
    }

    fn head(&self) -> Checked<HeadRecord> {
        let (head, Plan { life, height, .. }) = (self.record()?, &self.plan);
        require(self.state.takes_operations(*life, &head, *height), Violation::NotOpen)?;
        Ok(head)
    }

    fn disputed_head(&self) -> Checked<HeadRecord> {
        let head = self.head()?;
        require(!head.has_ended(), Violation::AlreadySettled)?;
        let least = head.terms.dispute_fee;
        require(self.candidate.fee() >= least, Violation::BelowDisputeFee { least })?;
        Ok(head)
    }

    fn open_deposit(&self, id: DepositId) -> Checked<&'a DepositRecord> {
        let record = self.state.deposits.get(&id);
        let is_open = |it| {
            it == DepositState::Open
                || (it == DepositState::Dropped && mutant("refund-a-dropped-deposit"))
        };
        let open = record.filter(|record| is_open(record.state));
        open.ok_or(Violation::DepositUnavailable(id))
    }

    fn move_deposit(&mut self, id: DepositId, record: &DepositRecord, state: DepositState) {
        let moved = DepositRecord { state, state_height: self.plan.height, ..record.clone() };
        self.plan.deposits.push((id, moved));
    }
}

/// Gives the height of the close.
fn require_window_over(head: &HeadRecord) -> Checked<u64> {
    let Stage::Closed { height, window } = head.stage else { return Err(Violation::NotClosed) };
    let blocks_left = window.blocks_left();
    require(blocks_left == 0, Violation::WindowRunning { blocks_left })?;
    Ok(height)
}

fn refund_of(record: &DepositRecord) -> Entry {
    let amount = record.terms.value().try_into().expect("a transfer's amounts fit in 64 bits");
    Entry { amount, address: record.terms.refund, asset: record.terms.asset() }
}
