//! How far an account's feed covers the addresses that it had before version 3.

use std::collections::{BTreeMap, BTreeSet};

use headwater_format::{Address, EntryId};
use headwater_mutants::mutant;

use super::Reader;
use crate::*;

/// A reused address was swept to the account only after another former address was. A thief with
/// both keys could write the same, so its later payments count only if their money has arrived.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LateSweep {
    pub from: Address,
    /// The snapshot of the sweep's last transfer.
    pub last: u64,
    /// It took along more entries than release 0.8.0 kept, so the feed lacks some that have arrived.
    pub is_cut_short: bool,
    whole_through: u64,
    arrived: BTreeSet<EntryId>,
}

impl LateSweep {
    /// Whether the feed must leave out this payment.
    pub fn leaves_out(&self, to: Address, snapshot: u64, entry: EntryId) -> bool {
        to.account() == self.from && snapshot > self.whole_through && !self.arrived.contains(&entry)
    }
}

#[derive(Default)]
struct Turns {
    /// When each address last had the account.
    ends: BTreeMap<Address, u64>,
    /// The sender and the snapshot of a [`LateSweep`].
    late: Option<(Address, u64)>,
    /// The receiver of the last sweep that handed the account on.
    holder: Option<Address>,
}

impl<R: Rows> Reader<R> {
    /// The account's listed former addresses, each with the snapshot in which it was given up, if history
    /// shows that. None until it is known.
    pub fn formers(&self, account: Address) -> Option<Vec<(Address, Option<u64>)>> {
        let Turns { ends: turns, holder, .. } = self.turns(account);
        let memos_of = |address| self.sources.get(Source::Memos(self.scope(address)));
        // If it went on as the account, those before it stayed out of use, whatever a note says.
        let was_account =
            |it: &Address| *it == account || memos_of(*it).is_some_and(|it| it.was_account);
        let holder =
            holder.filter(|it| was_account(it) && !mutant("wallet-believes-a-former-was-in-use"));
        let with_end = |former: Address| {
            let progress = memos_of(former)?;
            let moves = progress.memos.moved_to.iter();
            let own = moves.filter(|(to, _)| **to != former && self.present(**to) == account);
            // There are no sweeps any more. So an address that was in use until now ends where the book
            // names its heir. One that an older wallet gave up may have been a thief's for long.
            let is_given_up = turns.contains_key(&former) && holder.is_some_and(|it| it != former);
            let was_in_use = (progress.was_account && !is_given_up)
                || (progress.memos.is_served
                    && progress.memos.moved_to.is_empty()
                    && progress.gone_until_ms.is_none()
                    && progress.heir.and_then(memos_of).is_some_and(|it| it.memos.are_none()));
            let replaced_in = progress
                .replaced_in
                .filter(|_| was_in_use && self.has_true_heir(self.scope(former)));
            Some((
                former,
                replaced_in.or(own.map(|it| *it.1).min().max(turns.get(&former).copied())),
            ))
        };
        self.has_caught_up()
            .then(|| self.formers_of(account).into_iter().filter_map(with_end).collect())
    }

    pub fn late_sweep(&self, account: Address) -> Option<LateSweep> {
        let Turns { ends, late, .. } = self.turns(account);
        let (from, last) = late?;
        let memos = &self.sources.get(Source::Memos(self.scope(from)))?.memos;
        let whole_through =
            ends[&from].max(memos.swept_through.get(&account).copied().unwrap_or(0));
        let arrived = memos.swept_entries().filter(|it| it.1 == account).map(|it| it.0).collect();
        Some(LateSweep {
            from,
            last,
            is_cut_short: memos.has_too_many_swept(),
            whole_through,
            arrived,
        })
    }

    /// Those that an operator has listed.
    pub fn formers_of(&self, account: Address) -> BTreeSet<Address> {
        let all = self.accounts.heirs.keys().copied();
        all.filter(|it| *it != account && self.present(*it) == account).collect()
    }

    /// A sweep hands the account on only if its sender had it then, so a thief with former keys adds
    /// no turn.
    fn turns(&self, account: Address) -> Turns {
        let mut sweeps = BTreeSet::new();
        for from in self.formers_of(account).into_iter().chain([account]) {
            let progress = self.sources.get(Source::Memos(self.scope(from)));
            let all = progress.into_iter().flat_map(|it| &it.memos.swept_out);
            sweeps.extend(
                all.filter(|it| self.present(it.1) == account).map(|it| (it.0, from, it.1)),
            );
        }
        let left_in = sweeps.iter().rfind(|it| it.1 == account).map(|it| it.0);
        let (mut turns, mut sweeps) = (Turns::default(), sweeps.into_iter());
        while let Some((snapshot, from, to)) = sweeps.next() {
            if turns.holder.is_none_or(|it| it == from) {
                turns.holder = Some(to);
                turns.ends.insert(from, snapshot);
            }
            if to == account && Some(snapshot) > left_in {
                if let Some(reused) = turns
                    .holder
                    .replace(account)
                    .filter(|it| *it != account && turns.ends.contains_key(it))
                {
                    turns.ends.insert(reused, snapshot);
                    let late = sweeps.rfind(|it| (it.1, it.2) == (reused, account));
                    turns.late = late.map(|it| (reused, it.0));
                }
                break;
            }
        }
        turns
    }
}
