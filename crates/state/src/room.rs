//! How the lanes share the room for entries, unpaid withdrawals and accounts' records.
//!
//! Each lane has a small slice that no other can take. The rest goes to whoever needs it, on terms
//! that refuse the lane that uses most first.

use std::collections::VecDeque;
use std::ops::{AddAssign, SubAssign};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::limits::{FINALITY_BLOCKS, MAX_MEMBERS, MAX_UNPAID};
use headwater_format::{Header, Invalid};

use crate::State;
use crate::book::Charges;
use crate::checked::Sound;
use crate::records::Charge;

/// The lanes' slices together are one part in this many of `max_entries`.
const ENTRY_SLICES_ARE_ONE_IN: u64 = 16;
/// Beyond its slice, a lane may have this many entries for each that is still free.
const ENTRIES_PER_FREE_ENTRY: u64 = 16;
/// The lanes' slices together are one part in this many of the unpaid list.
const UNPAID_SLICES_ARE_ONE_IN: u64 = 4;
/// A lane may make as many records as its slice has entries, and never fewer than this.
const LEAST_RECORDS: u64 = 16;
/// About two turns of the unpaid list.
const RECENT_BLOCKS: u64 = 3 * FINALITY_BLOCKS;

/// How many records each lane has made. They stay for good, so no lane can take another's room.
pub(crate) type RecordsMade = [u64; MAX_MEMBERS];

/// An amount of the two kinds of room that lanes share.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Room {
    pub entries: u64,
    pub withdrawals: u64,
}

impl Room {
    pub(crate) fn needed_by(Sound { transfer, traits, .. }: &Sound) -> Self {
        let (inputs, outputs) = (transfer.body.money_inputs(), &transfer.body.outputs);
        let withdrawals = usize::from(traits.withdrawals);
        let entries = (outputs.len() - withdrawals).saturating_sub(inputs.len());
        Self {
            entries: entries as u64,
            withdrawals: if withdrawals > 1 {
                transfer.body.withdrawal_numbers()
            } else {
                withdrawals as u64
            },
        }
    }
}

impl AddAssign for Room {
    fn add_assign(&mut self, other: Self) {
        self.entries += other.entries;
        self.withdrawals += other.withdrawals;
    }
}

impl SubAssign for Room {
    fn sub_assign(&mut self, other: Self) {
        self.entries -= other.entries;
        self.withdrawals -= other.withdrawals;
    }
}

/// The withdrawals of version 2 rounds that are unpaid or recent, oldest first.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct WithdrawalLanes(VecDeque<Withdrawal>);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Withdrawal {
    number: u64,
    height: u64,
    lane: u8,
}

impl Withdrawal {
    fn is_unpaid(&self, header: &Header) -> bool {
        self.number >= header.withdrawals.first_unpaid
    }

    fn is_recent(&self, header: &Header) -> bool {
        header.ledger_height.saturating_sub(self.height) < RECENT_BLOCKS
    }
}

impl WithdrawalLanes {
    /// Call before the header counts the withdrawal.
    pub fn add(&mut self, lane: usize, header: &Header) {
        let (number, height) = (header.withdrawals.count, header.ledger_height);
        self.0.push_back(Withdrawal { number, height, lane: lane as u8 });
    }

    /// A leaver's count against no lane.
    pub fn reseat(&mut self, places: &[Option<usize>]) {
        self.0.retain_mut(|it| {
            places[usize::from(it.lane)].map(|lane| it.lane = lane as u8).is_some()
        });
    }

    pub fn forget_old(&mut self, header: &Header) {
        while self.0.pop_front_if(|it| !it.is_unpaid(header) && !it.is_recent(header)).is_some() {}
    }

    fn count(&self, lane: usize, is_counted: impl Fn(&Withdrawal) -> bool) -> u64 {
        self.0.iter().filter(|it| usize::from(it.lane) == lane && is_counted(it)).count() as u64
    }
}

/// Who uses how much room, after some round.
#[derive(Clone, Copy)]
pub(crate) struct Rooms<'a> {
    pub header: &'a Header,
    pub max_entries: u64,
    pub entry_count: u64,
    pub charges: &'a Charges,
    pub withdrawal_lanes: &'a WithdrawalLanes,
    pub unpaid: usize,
    pub records_made: &'a RecordsMade,
}

impl State {
    /// The unspent entries and the unpaid withdrawals that are charged to this member's lane.
    pub fn room_used_by(&self, lane: usize) -> Room {
        let withdrawals = self.withdrawal_lanes.count(lane, |it| it.is_unpaid(&self.header));
        Room { entries: self.rooms().charged_to(lane), withdrawals }
    }

    /// How many more records this member's lane may make.
    pub fn records_left(&self, lane: usize) -> u64 {
        self.rooms().records_left(lane)
    }

    /// Whether a transfer in this member's lane could take so much room now.
    pub fn has_room(&self, lane: usize, needed: Room) -> bool {
        self.rooms().check(lane, Room::default(), needed).is_ok()
    }

    pub(crate) fn rooms(&self) -> Rooms<'_> {
        Rooms {
            header: &self.header,
            max_entries: self.max_entries,
            entry_count: self.entry_count(),
            charges: self.book.charges(),
            withdrawal_lanes: &self.withdrawal_lanes,
            unpaid: self.funding.unpaid().len(),
            records_made: &self.records_made,
        }
    }
}

impl Rooms<'_> {
    /// `ahead` is what the lane's earlier transfers will have taken by then.
    pub fn check(&self, lane: usize, ahead: Room, needed: Room) -> Result<(), Invalid> {
        let Room { entries, withdrawals } = needed;
        if withdrawals > 0 && !self.can_withdraw(lane, ahead.withdrawals, withdrawals) {
            return Err(Invalid::UnpaidListFull);
        }
        if entries > 0 && !self.can_add_entries(lane, ahead.entries + entries) {
            return Err(Invalid::TooManyEntries);
        }
        Ok(())
    }

    /// Whether there would be room after an empty round at that height, as withdrawals grow old.
    pub fn has_room_at(&self, ledger_height: u64, lane: usize, needed: Room) -> bool {
        let header = &Header { ledger_height, ..self.header.clone() };
        let withdrawal_lanes = &mut self.withdrawal_lanes.clone();
        withdrawal_lanes.forget_old(header);
        Rooms { header, withdrawal_lanes, ..*self }.check(lane, Room::default(), needed).is_ok()
    }

    pub fn records_left(&self, lane: usize) -> u64 {
        self.entry_slice().max(LEAST_RECORDS).saturating_sub(self.records_made[lane])
    }

    fn entry_slice(&self) -> u64 {
        self.max_entries / (ENTRY_SLICES_ARE_ONE_IN * self.lanes() as u64)
    }

    /// Version 1 rounds give the room to whoever comes first.
    pub fn check_unshared(&self, needed: Room) -> Result<(), Invalid> {
        if needed.withdrawals > self.free_unpaid_places() {
            return Err(Invalid::UnpaidListFull);
        }
        if needed.entries > self.max_entries.saturating_sub(self.entry_count) {
            return Err(Invalid::TooManyEntries);
        }
        Ok(())
    }

    fn charged_to(&self, lane: usize) -> u64 {
        self.charges[Charge::to(lane).0 as usize]
    }

    fn lanes(&self) -> usize {
        self.header.member_totals.len()
    }

    fn other_lanes(&self, lane: usize) -> impl Iterator<Item = usize> {
        (0..self.lanes()).filter(move |&other| other != lane)
    }

    fn free_unpaid_places(&self) -> u64 {
        MAX_UNPAID.saturating_sub(self.unpaid) as u64
    }

    fn can_add_entries(&self, lane: usize, added: u64) -> bool {
        let slice = self.entry_slice();
        let beyond_slice = (self.charged_to(lane) + added).saturating_sub(slice);
        // Even past `max_entries`: deposits and version 1 rounds can fill a head, and no lane
        // answers for those.
        if beyond_slice == 0 {
            return true;
        }
        let unused = |other| slice.saturating_sub(self.charged_to(other));
        let taken = self.entry_count + added + self.other_lanes(lane).map(unused).sum::<u64>();
        beyond_slice <= ENTRIES_PER_FREE_ENTRY * self.max_entries.saturating_sub(taken)
    }

    fn can_withdraw(&self, lane: usize, ahead: u64, count: u64) -> bool {
        let (lanes, header) = (self.withdrawal_lanes, self.header);
        let share = (MAX_UNPAID / self.lanes()) as u64;
        let slice = share / UNPAID_SLICES_ARE_ONE_IN;
        let unpaid = |lane| lanes.count(lane, |it| it.is_unpaid(header));
        let wanted = unpaid(lane) + ahead + count;
        // Without this, a transfer with very many withdrawals could never be applied.
        let is_quiet = lanes.0.is_empty() && ahead == 0;
        let kept_for = |other| match wanted {
            _ if is_quiet || wanted <= slice => 0,
            _ if wanted <= share => slice,
            _ => share.min(slice + lanes.count(other, |it| it.is_recent(header))),
        };
        let unused = |other| kept_for(other).saturating_sub(unpaid(other));
        ahead + count + self.other_lanes(lane).map(unused).sum::<u64>() <= self.free_unpaid_places()
    }
}
