//! A journal must follow its accounts' last head, or it would pay that head's ids again.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use headwater_files::fingerprint;
use headwater_format::{Address, HeadId};

use super::Legacy;
use crate::{MarkReader, MoveMark, Records, Setup};

impl Setup {
    /// Fails if an account has moved elsewhere from every head that is given. Returns those that a
    /// move has marked for this head.
    pub(super) async fn check_departures(&self, legacy: &Legacy) -> Result<BTreeSet<Address>> {
        let (heads, mut arrivals) = (legacy.heads(), BTreeSet::new());
        if heads.contains(&self.head) {
            return Ok(arrivals);
        }
        let mut reader = MarkReader::new(self.verifier.ledger()?);
        for account in self.listed() {
            let mut elsewhere = Vec::new();
            for &from in &heads {
                let marks = reader.marks(from, account).await?;
                if marks.iter().any(|it| it.1 == MoveMark::new(from, self.head)) {
                    arrivals.insert(account);
                } else if let Some((_, mark)) = marks.iter().rfind(|it| it.1.target != self.head) {
                    elsewhere.push([from, mark.target].map(fingerprint));
                }
            }
            if let Some([from, to]) = elsewhere.last().filter(|_| elsewhere.len() == heads.len()) {
                bail!(
                    "the main ledger shows that {account} has moved from head {from} into another \
                     head, {to}, whose ids could be paid again here. Once that head has settled, give \
                     its journal or archive as --after"
                );
            }
        }
        Ok(arrivals)
    }

    /// For when no journal tells of them. A move that has finished has left a signpost.
    pub(super) async fn unfinished_moves_into(
        &self,
        head: HeadId,
        records: &Records,
    ) -> Result<BTreeSet<(HeadId, Address)>> {
        let mut accounts = self.listed();
        accounts.retain(|account| !records.keys().any(|it| it.is_signpost_of(*account)));
        if accounts.is_empty() {
            return Ok(BTreeSet::new());
        }
        MarkReader::new(self.verifier.ledger()?).sources(head, &accounts).await
    }

    /// Fails if the main ledger shows a move of one of these accounts into the old head, which its
    /// `records` do not show as finished.
    pub(crate) async fn require_arrivals(
        &self,
        legacy: &Legacy,
        (old_head, records): (HeadId, &Records),
        accounts: &[Address],
    ) -> Result<()> {
        let (mut heads, mut reader) = (legacy.heads(), MarkReader::new(self.verifier.ledger()?));
        heads.extend(legacy.cut_short.iter().map(|it| it.0));
        for journal in &legacy.journals {
            heads.extend(journal.contents.cache.past()?.heads);
        }
        for from in heads.into_iter().filter(|it| *it != old_head) {
            let is_due = |it: &&Address| !records.contains_key(&it.signpost(from.tag()));
            for &account in accounts.iter().filter(is_due) {
                ensure!(
                    reader.marks(from, account).await?.iter().all(|it| it.1.target != old_head),
                    "the move of {account} from head {} into the old head did not finish, and only \
                     the journal that it made shows what it still owes: add that as --after. If it is \
                     lost, add --arrears drop, and pay in what both heads' statements show as missing",
                    fingerprint(from)
                );
            }
        }
        Ok(())
    }
}
