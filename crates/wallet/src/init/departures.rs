//! A journal must follow its accounts' last head, or it would pay that head's ids again.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use headwater_files::fingerprint;
use headwater_format::Address;

use super::Legacy;
use crate::{MarkReader, MoveMark, Setup};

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
}
