//! Which entries of a few coins a key has paid to itself. A member marks a take-back so, and must
//! not take a stranger's coins for that.

use std::collections::BTreeSet;

use headwater_format::limits::MAX_TRACE_AMOUNT;
use headwater_format::{Address, EntryId, PublicKey, Transfer, TransferId};

use crate::Ledger;
use crate::state::{Change, State};

const MAX_LISTED: usize = 64;
/// Bounds a view's work, as spent ones are forgotten only now and then.
const MAX_READ: usize = 256;

impl State {
    pub fn note_traces(&mut self, id: TransferId, transfer: &Transfer) {
        for (index, output) in transfer.body.outputs.iter().enumerate() {
            let key = output.address.owner;
            if output.amount <= MAX_TRACE_AMOUNT
                && output.asset.is_coin()
                && output.address == Address::owner_only(key)
                && transfer.body.operation.is_none()
                && transfer.is_witnessed_by(&key)
            {
                self.traces.insert((key, EntryId::of_output(id, index)));
            }
        }
    }

    /// None if there may be too many.
    pub fn traces_of(&self, key: PublicKey) -> Option<Vec<(EntryId, u64)>> {
        let mut all = self.traces.range((key, EntryId([0; 32]))..=(key, EntryId([u8::MAX; 32])));
        let unspent = |(_, id): &(_, EntryId)| Some((*id, self.entries.get(id)?.entry.amount));
        let listed = Vec::from_iter(all.clone().take(MAX_READ).filter_map(unspent));
        (listed.len() <= MAX_LISTED && all.nth(MAX_READ).is_none()).then_some(listed)
    }
}

impl Ledger {
    pub(crate) fn forget_spent_traces(&mut self) {
        let may_return =
            BTreeSet::from_iter(self.undo.iter().flatten().filter_map(|it| match it {
                Change::Entry(id, _) => Some(id),
                _ => None,
            }));
        let State { traces, entries, .. } = &mut self.state;
        traces.retain(|(_, id)| entries.contains_key(id) || may_return.contains(id));
    }
}
