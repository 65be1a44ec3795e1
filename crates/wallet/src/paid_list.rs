//! An operator's list of what was paid in a gap, and what the journal and history can say against it.

use std::collections::HashMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use headwater_format::TransferId;

use crate::Journal;
use crate::history::Finding;
use crate::journal::Bookmark;
use crate::mark::IdHash;
use crate::payment::{EndedRecord, Ending, PaymentId};

/// In place of an id, for a transfer that the operator has seen and gives no id for.
const NO_ID: &str = "-";

/// The default says that the wallet paid nothing that its journal lacks.
#[derive(Default)]
pub struct PaidList {
    ids: HashMap<TransferId, Option<PaymentId>>,
    /// False for the default, which puts every payment with no mark down to another key.
    is_itemized: bool,
}

impl PaidList {
    /// Each line has a payment id and its transfer's id.
    pub fn parse(text: &str) -> Result<Self> {
        let mut list = Self { ids: HashMap::new(), is_itemized: true };
        let lines = text.lines().flat_map(|line| line.split('\r'));
        for (number, line) in (1..).zip(lines).filter(|(_, it)| !it.trim().is_empty()) {
            list.add(line).with_context(|| {
                format!("line {number}, {:?}", line.chars().take(200).collect::<String>())
            })?;
        }
        Ok(list)
    }

    fn add(&mut self, line: &str) -> Result<()> {
        let words = line.trim().split_once(char::is_whitespace);
        let (id, transfer) = words.context("give a payment id, a space, and its transfer's id")?;
        let id = (id != NO_ID).then(|| id.parse().map_err(anyhow::Error::msg)).transpose()?;
        let transfer = transfer.trim().parse().context("the transfer's id")?;
        let earlier = self.ids.insert(transfer, id.clone());
        ensure!(
            earlier.is_none_or(|it| it == id),
            "an earlier line gives this transfer another id"
        );
        Ok(())
    }

    pub fn count(&self) -> usize {
        self.ids.values().flatten().count()
    }

    /// `findings` are one account's, from `bookmark` on. A list that is wrong about the history
    /// that is left is no evidence for the gap before it.
    pub(crate) fn check(
        &self,
        journal: &Journal,
        bookmark: Bookmark,
        findings: &[Finding],
    ) -> Result<()> {
        let has_gap = findings.iter().any(|it| matches!(it, Finding::Gap { .. }));
        let pages = findings.iter().filter_map(|finding| match finding {
            Finding::Spends(page) => Some(page),
            Finding::Gap { .. } | Finding::End { .. } => None,
        });
        let mut unlisted = HashMap::new();
        for spend in pages.flatten() {
            let (transfer, paid) = (spend.transfer, spend.paid_id());
            let may_hide_id = bookmark.suspects(spend) || (has_gap && spend.lacks_change);
            match self.ids.get(&transfer) {
                Some(Some(id)) if paid.is_some_and(|it| it != IdHash::of(id)) => {
                    bail!(other_id(id, transfer))
                }
                None if (has_gap && paid.is_some()) || (self.is_itemized && may_hide_id) => {
                    unlisted.insert(transfer, spend.snapshot);
                }
                _ => {}
            }
        }
        journal.unknown_among(unlisted)?.map_or(Ok(()), |unknown| {
            bail!(
                "the list is incomplete: history has payments that it lacks ({unknown}). List all \
                 that the account paid from snapshot {} until now, with {NO_ID} as the id of what \
                 the wallet did not pay",
                bookmark.snapshot
            )
        })
    }

    /// Commits all of it, or nothing.
    pub(crate) fn record(&self, journal: &mut Journal) -> Result<()> {
        let mut clash = None;
        journal.for_each_transfer(|known, transfer| {
            if let Some(Some(id)) = self.ids.get(&transfer)
                && known.is_some_and(|it| it != IdHash::of(id))
            {
                clash = Some(other_id(id, transfer));
            }
        })?;
        clash.map_or(Ok(()), Err)?;
        for (&transfer, id) in &self.ids {
            let Some(id) = id else { continue };
            if let Some(EndedRecord { ending: Ending::Saved { transfer: by, .. }, .. }) =
                journal.ended(id)?
            {
                ensure!(by == transfer, "{id} was paid by another transfer, {by}: check its line");
            } else {
                let ending = Ending::Saved { transfer, snapshot: None };
                journal.put_found(IdHash::of(id), &EndedRecord { order: None, ending })?;
            }
        }
        journal.commit()
    }
}

fn other_id(id: &PaymentId, transfer: TransferId) -> anyhow::Error {
    anyhow!("transfer {transfer} is for another id than {id}: check its line")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_end_in_any_of_the_three_ways() {
        for end in ["\n", "\r\n", "\r"] {
            let text = format!("a {}{end}b {}{end}", "aa".repeat(32), "bb".repeat(32));
            assert_eq!(PaidList::parse(&text).unwrap().count(), 2);
            let error = PaidList::parse(&format!("{text}c{end}")).err().unwrap();
            assert!(error.to_string().contains("line 3"), "{error}");
        }
    }
}
