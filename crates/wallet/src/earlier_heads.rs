//! What a journal keeps of earlier heads outside its cache, which can be lost. Releases up to 0.10.0
//! brought accounts over from one head into the next, and what they told callers there must stay.

mod moves;
mod origin;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_book::{Cache, Signer};
use headwater_format::Address;

use crate::{Setup, Store, Time, doubled};
pub use origin::{forget_ids, lacks_ids_of};

const FILE: &str = "earlier-heads";

/// It is empty in a journal that follows no head, or that only release 0.8.0 has had.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct EarlierHeads {
    pub(crate) settled_ms: u64,
    /// Addresses that were former before this head. Whoever uses one here is a thief.
    pub(crate) formers: Vec<Address>,
    /// The accounts that the file had then. They are older than this head.
    accounts: Vec<Address>,
    _listed_formers: Vec<Address>,
    /// Empty once the move is known to have finished.
    due: Vec<moves::Due>,
    /// The accounts whose keys a move has checked, each with the first snapshot of its feed.
    checked: BTreeMap<Address, u64>,
    /// Those whose checks have failed, or are out of date. Only `checked` opens their feeds.
    held: BTreeSet<Address>,
    /// A mark of the move that made the journal is final on the main ledger.
    is_marked: bool,
    _readers: (Vec<Address>, BTreeSet<String>, BTreeMap<Address, BTreeSet<u32>>),
}

impl EarlierHeads {
    /// For a new journal, whose book shows that these accounts may be older than its head.
    pub(crate) fn of_accounts(accounts: impl Iterator<Item = Address>) -> Self {
        Self { accounts: accounts.collect(), ..Self::default() }
    }

    pub fn read(journal: &Path) -> Result<Self> {
        let read = doubled::read_if_there(&journal.join(FILE));
        Ok(read.context("restore this file, or make the journal again")?.unwrap_or_default())
    }

    pub(crate) fn is_in(journal: &Path) -> Result<bool> {
        crate::journal::exists(&journal.join(FILE))
    }

    pub(crate) fn write(&self, journal: &Path) -> Result<()> {
        doubled::write(&journal.join(FILE), self)
    }

    /// The first snapshot of the account's feed. Before it, a replaced key may have taken back what it
    /// paid in. None if no move has looked for that.
    pub(crate) fn feed_start(&self, account: Address) -> Option<u64> {
        self.checked.get(&account).copied().or((!self.held.contains(&account)).then_some(0))
    }

    /// A `since` names no head. If it is an earlier one's, a member could hide payments up to it here.
    pub(crate) fn drop_old_since(&self, signer: &mut Signer, is_new: bool) {
        let may_be_older =
            |it: &Address| self.accounts.contains(it) || !(is_new || self.accounts.is_empty());
        if may_be_older(&signer.address) {
            signer.since = 0;
        }
        if signer.formers.iter().chain([&signer.address]).any(may_be_older) {
            signer.former_since = 0;
        }
    }
}

impl Setup {
    /// For a wallet that starts. A journal of release 0.8.0 has this only in its cache, if that was
    /// never lost.
    pub(crate) async fn recall_earlier_heads(
        &self,
        cache: &mut Cache<Store>,
    ) -> Result<EarlierHeads> {
        let mut known = EarlierHeads::read(&self.journal)?;
        self.close_move(&mut known)?;
        let (heads, past) = (origin::heads_before(&self.journal)?, cache.past()?);
        if !known.accounts.is_empty() || (heads.is_empty() && past.heads.is_empty()) {
            return Ok(known);
        }
        known.settled_ms = past.settled_ms;
        for head in heads.into_iter().filter(|_| past.settled_ms == 0) {
            let settlement = self.verifier.settlement_of(head).await.context(
                "the journal has lost the time at which the head before settled, so this start needs \
                 the main ledger",
            )?;
            let time_ms = settlement.and_then(|it| it.time_ms).unwrap_or(Time::now().0);
            known.settled_ms = known.settled_ms.max(time_ms);
            forget_ids(&self.journal, &[])?;
        }
        known.accounts = self.addresses().into_values().collect();
        known.formers = past.earlier_formers;
        known.formers.retain(|it| !known.accounts.contains(it));
        known.write(&self.journal)?;
        cache.note_earlier_settlement(known.settled_ms)?;
        Ok(known)
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::SecretKey;

    use super::*;

    #[test]
    fn a_since_counts_only_for_an_address_that_cannot_be_older_than_the_head() {
        let [moved, added] = [(); 2].map(|()| Address::owner_only(SecretKey::generate().public()));
        let kept = |earlier: &EarlierHeads, address, formers: &[Address], is_new| {
            let mut signer = Signer::new(SecretKey::generate(), address);
            (signer.formers, signer.since, signer.former_since) = (formers.into(), 7, 5);
            earlier.drop_old_since(&mut signer, is_new);
            (signer.since, signer.former_since)
        };
        let earlier = EarlierHeads::of_accounts([moved].into_iter());
        assert_eq!(kept(&EarlierHeads::default(), added, &[moved], false), (7, 5));
        assert_eq!(kept(&earlier, added, &[], true), (7, 5));
        assert_eq!(kept(&earlier, added, &[moved], true), (7, 0));
        assert_eq!(kept(&earlier, added, &[], false), (0, 0));
        assert_eq!(kept(&earlier, moved, &[], true), (0, 0));
    }
}
