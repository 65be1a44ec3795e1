//! A wallet signs only links. So any other transfer that takes money from its accounts is another
//! spender's. Each round that the wallet fetches, for whatever reader, is searched for those.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use headwater_format::{Address, AppliedTransfer};
use tracing::warn;

use super::{Round, Verifier};

const MAX_REMEMBERED: usize = 10_000;

#[derive(Default)]
pub struct PlainSpends {
    accounts: HashSet<Address>,
    /// Only later snapshots count.
    after: u64,
    /// The snapshots that have had any, as a round may be fetched again.
    counted: BTreeSet<u64>,
    count: u64,
}

impl Verifier {
    pub(crate) fn watch_spends(&self, accounts: impl Iterator<Item = Address>, after: u64) {
        *self.plain_spends.lock() =
            PlainSpends { accounts: accounts.collect(), after, ..<_>::default() };
    }

    /// None until the wallet has seen the head. A new journal counts only what comes later.
    pub(crate) fn spends_watched_after(&self) -> Option<u64> {
        Some(self.first_seen()?.max(self.plain_spends.lock().after))
    }

    pub(crate) fn plain_spends(&self) -> u64 {
        self.plain_spends.lock().count
    }

    pub(super) fn note_plain_spends(&self, rounds: &[Arc<Round>]) {
        let Some(after) = self.spends_watched_after() else { return };
        let spends = &mut *self.plain_spends.lock();
        for Round { applied, ids, .. } in rounds.iter().map(Arc::as_ref) {
            let snapshot = applied.header.number;
            if spends.accounts.is_empty()
                || snapshot <= after
                || !self.has_only_links_from(snapshot)
            {
                continue;
            }
            let payer = |it: &AppliedTransfer| {
                let debits = it.debits.iter().filter(|_| it.transfer.body.link().is_none());
                debits.map(|it| it.address).find(|it| spends.accounts.contains(&it.account()))
            };
            let mut found =
                applied.transfers.iter().zip(ids).filter_map(|it| Some((payer(it.0)?, it.1)));
            if let Some((account, transfer)) = found.next()
                && spends.counted.insert(snapshot)
            {
                warn!(%account, %transfer, snapshot, "another spender took entries");
                spends.count += 1 + found.count() as u64;
            }
        }
        while spends.counted.len() > MAX_REMEMBERED {
            spends.after = spends.counted.pop_first().unwrap_or(spends.after);
        }
    }
}
