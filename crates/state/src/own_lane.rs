//! Judges a client's transfer before a member streams it, by the rules that will execute it.

use foldhash::HashMap;
use headwater_format::limits::MAX_HEIGHT_LAG;
use headwater_format::{Address, Entry, EntryId, Invalid, Transfer, TransferId, check_spend};
use headwater_mutants::mutant;

use crate::{Checked, Excerpt, Room};

/// What the transfers in a member's own lane will do, until they are executed.
pub struct OwnLane {
    member: usize,
    spent: HashMap<EntryId, TransferId>,
    made: HashMap<EntryId, Entry>,
    room: Room,
}

/// Why a transfer would be skipped if it joined the lane now.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Objection {
    /// This transfer in the lane spends one of its inputs. For a resend, that is its own id.
    Rival(TransferId),
    /// There is room for it, but not after the transfers that are in the lane.
    Crowded(Invalid),
    /// It expired long ago, and is valid only because the head's height lags behind the ledger's.
    Late,
    /// Any reason but `InputMissing` shows that the state has one of its inputs unspent.
    Invalid(Invalid),
}

impl OwnLane {
    pub fn new(member: usize) -> Self {
        let (spent, made, room) = Default::default();
        Self { member, spent, made, room }
    }

    /// Whether the transfer would be applied after those in the lane, if no other lane had any.
    ///
    /// It has place `index` in the `excerpt`. `final_height` is the member's own. An idle head's height lags behind it, so the transfer
    /// passes if it is valid at any height in between, and at most [`MAX_HEIGHT_LAG`] below.
    ///
    /// With `only_at`, an input at any other address counts as one that does not exist.
    pub fn judge(
        &self,
        excerpt: &Excerpt,
        index: usize,
        one: &Checked,
        only_at: Option<&[Address]>,
        final_height: u64,
    ) -> Result<(), Objection> {
        let transfer = &one.sound().map_err(Objection::Invalid)?.transfer;
        let inputs = || transfer.body.inputs.iter().zip(excerpt.inputs_of(index));
        let entry = |(id, in_state): (&EntryId, &Option<Entry>)| {
            in_state.or_else(|| self.made.get(id).copied())
        };
        let is_hidden = |input| {
            only_at
                .is_some_and(|listed| entry(input).is_some_and(|it| !listed.contains(&it.address)))
        };
        let seen = || inputs().filter(|input| !is_hidden(*input));
        if let Some(&rival) = seen().find_map(|(id, _)| self.spent.get(id)) {
            return Err(Objection::Rival(rival));
        }
        let is_unknown = || seen().all(|(_, it)| it.is_none()) && !mutant("reject-by-own-outputs");
        let entries = inputs().map(|input| entry(input).filter(|_| !is_hidden(input)));
        self.check(excerpt, entries, transfer, final_height).map_err(|objection| match objection {
            // The lane may hold a copy of a transfer whose outputs this one has spent long ago.
            Objection::Invalid(_) if is_unknown() => Objection::Invalid(Invalid::InputMissing),
            objection => objection,
        })
    }

    fn check(
        &self,
        excerpt: &Excerpt,
        mut entries: impl Iterator<Item = Option<Entry>>,
        transfer: &Transfer,
        final_height: u64,
    ) -> Result<(), Objection> {
        let soonest = transfer.body.valid_from.unwrap_or(0).min(final_height);
        let find = |_: &EntryId| entries.next()?;
        check_spend(transfer, soonest.max(excerpt.header().ledger_height), find)
            .map_err(Objection::Invalid)?;
        let is_late = |last: u64| last.saturating_add(MAX_HEIGHT_LAG) < final_height;
        if transfer.body.valid_until.is_some_and(is_late) && !mutant("stream-late-transfers") {
            return Err(Objection::Late);
        }
        let needed = Room::needed_by(transfer);
        let rooms = excerpt.rooms();
        rooms.check(self.member, self.room, needed).map_err(|reason| {
            match rooms.check(self.member, Room::default(), needed).is_ok() {
                true => Objection::Crowded(reason),
                false => Objection::Invalid(reason),
            }
        })
    }

    /// Call for each transfer that enters the lane, whether it was judged or not.
    pub fn add(&mut self, one: &Checked) {
        let Ok(sound) = one.sound() else { return };
        for input in &sound.transfer.body.inputs {
            self.spent.entry(*input).or_insert(one.id);
        }
        self.made.extend(sound.staying().map(|(id, output)| (*id, output.entry())));
        self.room += Room::needed_by(&sound.transfer);
    }

    /// Call once for each [`Self::add`], when the state has executed it or it leaves the lane.
    pub fn remove(&mut self, one: &Checked) {
        let Ok(sound) = one.sound() else { return };
        for input in &sound.transfer.body.inputs {
            if let Some(other) = self.spent.remove(input).filter(|by| *by != one.id) {
                self.spent.insert(*input, other);
            }
        }
        sound.output_ids.iter().for_each(|id| _ = self.made.remove(id));
        self.room -= Room::needed_by(&sound.transfer);
    }
}
