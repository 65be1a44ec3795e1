//! Version 1 rounds whose payers rest on the word of only some peers.
//!
//! Their headers prove the transfers' bodies, so look-ups count at once. They do not prove who paid, or
//! who got a deposit. So such rounds are in no feed, statement, object store or offer to a peer, until
//! the transfers that made their inputs show the same payers.

use std::collections::HashMap;
use std::{io, ops::Range};

use headwater_format::{AppliedRound, AppliedTransfer, Debit, Entry, EntryId};
use rangemap::RangeSet;

use super::holdings::intersection;
use super::{History, HistoryError};
use crate::{Database, MovementKind, Party, files, movements};

/// An empty file says with this name that those rounds are unproven.
const PREFIX: &str = "unproven-";

#[derive(Default)]
pub struct Unproven {
    rounds: RangeSet<u64>,
    /// The rounds that were held at the last try to prove them.
    tried_with: RangeSet<u64>,
}

fn name_of(rounds: &Range<u64>) -> String {
    format!("{PREFIX}{}-{}", rounds.start, rounds.end - 1)
}

fn rounds_of(name: &str) -> Option<Range<u64>> {
    let (first, last) = name.strip_prefix(PREFIX)?.split_once('-')?;
    Some(first.parse().ok()?..last.parse::<u64>().ok()?.checked_add(1)?).filter(|it| !it.is_empty())
}

impl Unproven {
    pub fn from_names(names: &[String]) -> Self {
        Self { rounds: names.iter().filter_map(|it| rounds_of(it)).collect(), ..Self::default() }
    }
}

impl History {
    pub(super) fn unproven(&self) -> RangeSet<u64> {
        self.unproven.lock().rounds.clone()
    }

    /// Durable on return. A crash leaves all that was unproven before or after. The caller has
    /// locked `filling`.
    pub(super) fn change_unproven(
        &self,
        change: impl FnOnce(&mut RangeSet<u64>),
    ) -> io::Result<()> {
        let (old, mut new) = (self.unproven(), self.unproven());
        change(&mut new);
        if new == old {
            return Ok(());
        }
        let (before, names): (_, Vec<_>) = (self.disk.list()?, new.iter().map(name_of).collect());
        let mut added = names.iter().filter(|name| !before.contains(name));
        added.try_for_each(|name| self.disk.create(name).map(drop))?;
        self.disk.sync_directory()?;
        self.unproven.lock().rounds = new;
        let mut outdated =
            before.iter().filter(|it| rounds_of(it).is_some() && !names.contains(it));
        outdated.try_for_each(|name| files::ignore_missing(self.disk.remove(name)))
    }
}

impl Database {
    /// The first snapshot from which history is whole, and says who paid.
    pub fn payers_from(&self) -> u64 {
        self.history_from().max(self.history().unproven().last().map_or(0, |newest| newest.end))
    }

    /// As [`Self::applied_round`], for a reader who relies on its payers.
    pub fn proven_round(&self, number: u64) -> Result<AppliedRound, HistoryError> {
        self.require_proven(number).and_then(|()| self.applied_round(number))
    }

    /// The same in Borsh, and whether it has a certificate.
    pub fn encoded_proven_round(&self, number: u64) -> Result<(Vec<u8>, bool), HistoryError> {
        self.require_proven(number)?;
        let (certificate, mut bytes) = (self.saved_certificate(number)?, Vec::new());
        self.write_round(&self.outline(number)?, &certificate, &mut bytes)?;
        Ok((bytes, certificate.is_some()))
    }

    pub(crate) fn require_proven(&self, number: u64) -> Result<(), HistoryError> {
        if self.history().unproven().contains(&number) { Err(self.lack_of(number)) } else { Ok(()) }
    }

    /// For the status.
    pub(super) fn unproven_payers(&self) -> Option<String> {
        let unproven = self.history().unproven();
        let (first, end) = (unproven.first()?.start, unproven.last()?.end);
        (end > self.history_from()).then(|| {
            format!(
                "who paid in version 1 snapshots {first} to {} is unproven, as not every peer has \
                 them, so feeds and statements start after them",
                end - 1
            )
        })
    }

    /// Runs the transfers that are held again, once filling in has got as far back as it can. False if
    /// there was nothing new to try.
    pub(super) fn prove_payers(&self) -> io::Result<bool> {
        let (history, unproven) = (self.history(), self.history().unproven());
        let Some(end) = unproven.last().map(|it| it.end).filter(|_| self.missing_snapshots() == 0)
        else {
            return Ok(false);
        };
        let (span, held) = (1..end, history.holdings.lock().held().clone());
        let held: RangeSet<_> = held.overlapping(&span).map(|it| intersection(it, &span)).collect();
        if history.unproven.lock().tried_with == held {
            return Ok(false);
        }
        let (mut unspent, mut proven) = (Unspent::default(), RangeSet::new());
        for number in held.iter().cloned().flatten() {
            if let Some(round) = HistoryError::if_here(self.await_applied_round(number))?
                && unspent.run(&round, !unproven.contains(&number))
            {
                proven.insert(number..number + 1);
            }
        }
        let _filling = history.filling.lock();
        // Those that were taken meanwhile have not been run.
        history.change_unproven(|all| {
            proven.intersection(&unproven).for_each(|rounds| all.remove(rounds));
        })?;
        history.unproven.lock().tried_with = held;
        Ok(true)
    }
}

/// The entries whose address and amount are proven.
#[derive(Default)]
struct Unspent(HashMap<EntryId, Entry>);

impl Unspent {
    /// Whether that proves all of the round. Nothing but its source vouches for a deposit.
    fn run(&mut self, round: &AppliedRound, is_vouched_for: bool) -> bool {
        let mut is_proven = true;
        for movement in movements(round, Party::Everyone) {
            let MovementKind::Deposit { entry, .. } = movement.kind else { break };
            let credited = Entry::new(movement.amount, movement.address);
            self.0.extend(is_vouched_for.then_some((entry, credited)));
            is_proven = false;
        }
        round.transfers.iter().fold(is_proven, |all, applied| self.apply(applied) && all)
    }

    fn apply(&mut self, AppliedTransfer { transfer, debits, .. }: &AppliedTransfer) -> bool {
        let (mut paid, mut are_all_known) = (Vec::new(), true);
        for input in &transfer.body.inputs {
            match self.0.remove(input) {
                Some(entry) => Debit::note(&mut paid, 0, input, entry),
                None => are_all_known = false,
            }
        }
        let (id, outputs) = (transfer.id(), transfer.body.outputs.iter().enumerate());
        let made = outputs.filter(|(_, output)| !output.to_main_ledger);
        self.0.extend(made.map(|(index, output)| (EntryId::of_output(id, index), output.entry())));
        are_all_known && paid.iter().map(|it| &it.1).eq(debits)
    }
}
