//! All that judging some transfers needs of the state, copied out so that rounds can go on.

use headwater_format::{EntryId, HeadEntry, Header};

use crate::accounts::Records;
use crate::book::Charges;
use crate::room::{RecordsMade, Rooms, WithdrawalLanes};
use crate::stay::PaidOut;
use crate::{Checked, State};

/// All that so many touch fits in a core's own cache.
const PREFETCHED_INPUTS: usize = 128;

/// The state after one round, as far as some transfers' inputs go.
pub struct Excerpt {
    header: Header,
    max_entries: u64,
    entry_count: u64,
    charges: Charges,
    withdrawal_lanes: WithdrawalLanes,
    unpaid: usize,
    records_made: RecordsMade,
    pub(crate) records: Records,
    pub(crate) paid_out: PaidOut,
    /// The money inputs of each sound transfer in turn. None for one that is not unspent.
    inputs: Vec<Option<HeadEntry>>,
    /// Where each transfer's inputs end.
    ends: Vec<usize>,
}

/// The money inputs of some transfers, read from their bytes before the state's lock is taken.
pub struct Wanted {
    ids: Vec<EntryId>,
    /// Where each transfer's end.
    ends: Vec<usize>,
}

impl Wanted {
    pub fn by(transfers: &[&Checked]) -> Self {
        let mut ids = Vec::with_capacity(2 * transfers.len());
        let end = |one: &&Checked| {
            ids.extend_from_slice(one.money_inputs());
            ids.len()
        };
        let ends = transfers.iter().map(end).collect();
        Self { ids, ends }
    }
}

impl State {
    pub fn excerpt(&self, transfers: &[&Checked]) -> Excerpt {
        self.excerpt_of(Wanted::by(transfers))
    }

    pub fn excerpt_of(&self, Wanted { ids, ends }: Wanted) -> Excerpt {
        let mut inputs = Vec::with_capacity(ids.len());
        for group in ids.chunks(PREFETCHED_INPUTS) {
            self.book.prefetch_inputs(group.iter());
            inputs.extend(group.iter().map(|id| self.entry(id)));
        }
        let Rooms { max_entries, entry_count, charges, withdrawal_lanes, unpaid, .. } =
            self.rooms();
        let (header, charges, withdrawal_lanes) =
            (self.header.clone(), *charges, withdrawal_lanes.clone());
        Excerpt {
            header,
            max_entries,
            entry_count,
            charges,
            withdrawal_lanes,
            unpaid,
            records_made: self.records_made,
            records: self.accounts.records().clone(),
            paid_out: self.paid_out.clone(),
            inputs,
            ends,
        }
    }
}

impl Excerpt {
    pub fn header(&self) -> &Header {
        &self.header
    }

    pub(crate) fn inputs_of(&self, index: usize) -> &[Option<HeadEntry>] {
        let start = index.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.inputs[start..self.ends[index]]
    }

    pub(crate) fn rooms(&self) -> Rooms<'_> {
        let &Self { max_entries, entry_count, unpaid, .. } = self;
        let Self { header, charges, withdrawal_lanes, records_made, .. } = self;
        Rooms { header, max_entries, entry_count, charges, withdrawal_lanes, unpaid, records_made }
    }
}
