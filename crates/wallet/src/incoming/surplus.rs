//! New money inside a sweep. A former address's feed has an end, so what is paid there later has
//! never been credited. It counts once it arrives, as whatever the sweeps bring beyond the balance
//! at that end.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Result, ensure};
use headwater_format::{Address, Asset, EntryId};
use headwater_store::{Cursor, Lens, Movement, MovementKind, Party};

use super::{Feed, Incoming, first_kept};
use crate::Node;
use crate::verifier::Depth;

/// What the former addresses' history shows, as far as it has been read. They are read together, as
/// money may pass through several.
#[derive(Default)]
pub struct Tally {
    /// The last snapshot of each address's feed. The present one's has no end.
    ends: BTreeMap<Address, u64>,
    next: u64,
    pots: HashMap<(Address, Asset), Pot>,
    late_offers: HashSet<EntryId>,
    surplus: HashMap<EntryId, u64>,
}

#[derive(Default)]
struct Pot {
    balance: u128,
    /// Credited here, and not yet swept.
    credited: u128,
}

impl Tally {
    fn add(&mut self, Movement { cursor, id, address, asset, amount, kind, .. }: Movement) {
        let pot = self.pots.entry((address, asset)).or_default();
        let (is_late, sum) = (
            self.ends.get(&address.account()).is_some_and(|end| cursor.snapshot > *end),
            u128::from(amount),
        );
        match kind {
            MovementKind::Deposit { .. } => pot.balance += sum,
            MovementKind::Received { entry, from, is_change, .. } => {
                pot.balance += sum;
                let is_own = |it: &Address| {
                    it.number == address.number && self.ends.contains_key(&it.account())
                };
                if !is_change && (from.iter().all(is_own) || address.is_carried_by(&from)) {
                    let new = self.surplus.get(&entry).copied().unwrap_or(0);
                    pot.credited += sum.saturating_sub(new.into());
                }
            }
            MovementKind::Offered { entry, maker, .. } if is_late && maker == address => {
                self.late_offers.insert(entry);
            }
            MovementKind::Returned { offer, .. } => {
                pot.balance += sum;
                pot.credited += if self.late_offers.remove(&offer) { 0 } else { sum };
            }
            MovementKind::Spent { outputs, .. } => {
                // Money that came in where history is gone counts as credited.
                pot.credited += sum.saturating_sub(pot.balance);
                pot.balance = pot.balance.saturating_sub(sum);
                let mut left = amount;
                for (index, output) in outputs.iter().enumerate() {
                    let to = output.address;
                    if is_late
                        && (to.number, output.asset) == (address.number, asset)
                        && to != address
                        && self.ends.contains_key(&to.account())
                        && !output.to_main_ledger
                    {
                        let swept = output.amount.min(left);
                        let old = pot.credited.min(swept.into());
                        (left, pot.credited) = (left - swept, pot.credited - old);
                        let new = Some(swept - old as u64).filter(|it| *it > 0);
                        self.surplus.extend(new.map(|it| (EntryId::of_output(id, index), it)));
                    }
                }
            }
            _ => {}
        }
        if !is_late {
            pot.credited = pot.balance;
        }
    }
}

impl Feed<'_> {
    /// Gives the new money in each sweep an item of its own.
    pub(super) async fn split_sweeps(&self, items: Vec<Incoming>) -> Result<Vec<Incoming>> {
        let mut split = Vec::new();
        for item in items {
            let snapshot = item.at.snapshot;
            // Sweeps by memos have a rule of their own.
            let is_by_hand = self.service.core.members.verifier.has_only_links_from(snapshot);
            let is_late = is_by_hand
                && self.ends().any(|(from, end)| end < snapshot && item.is_sweep_from(from));
            let surplus = if is_late { self.surplus_in(&item).await? } else { 0 };
            split.extend(item.with_new_money(surplus));
        }
        Ok(split)
    }

    /// Each address with the last snapshot of its feed. One of an earlier head has had none here.
    fn ends(&self) -> impl Iterator<Item = (Address, u64)> {
        let earlier = self.earlier_formers.iter().map(|it| (*it, 0));
        let earlier = earlier.filter(|it| self.left_out.iter().any(|out| out.account() == it.0));
        earlier.chain(self.sources.iter().map(|it| (it.0.account(), it.1)))
    }

    async fn surplus_in(&self, sweep: &Incoming) -> Result<u64> {
        let mut ends = BTreeMap::from_iter(self.ends());
        // With no known end, all that comes from such an address counts as credited.
        for former in &self.left_out {
            ends.entry(former.account()).or_insert(u64::MAX);
        }
        let formers = Vec::from_iter(ends.iter().filter(|it| *it.1 < u64::MAX).map(|it| *it.0));
        let mut tally = self.account.tally.lock().await;
        if tally.ends != ends {
            *tally = Tally { ends, ..Tally::default() };
        }
        let members = &self.service.core.members;
        let depth = Depth {
            since: self.account.former_since,
            can_check: false,
            follows: false,
            limit: None,
        };
        while tally.next <= sweep.at.snapshot {
            let (from, mut through, mut found) =
                (Cursor::start_of(tally.next), u64::MAX, Vec::new());
            for &former in &formers {
                let what = (Party::Account(former), Lens::ALL);
                let read = |node: Node| async move {
                    members.verifier.feed(&node, what, from, depth).await
                };
                through = through.min(match members.ask(read).await {
                    Ok(page) => {
                        found.extend(page.movements);
                        page.through
                    }
                    Err(error) => {
                        first_kept(&error).filter(|it| *it > from).ok_or(error)?.snapshot - 1
                    }
                });
            }
            ensure!(through >= tally.next, "the member is behind the sweep");
            found.retain(|it| it.cursor.snapshot <= through);
            found.sort_by_key(|it| it.cursor);
            found.into_iter().for_each(|it| tally.add(it));
            tally.next = through + 1;
        }
        Ok(tally.surplus.get(&sweep.entry).copied().unwrap_or(0))
    }
}
