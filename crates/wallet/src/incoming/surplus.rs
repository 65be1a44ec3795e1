//! New money inside a sweep. A former address's feed has an end, so what is paid there later has
//! never been credited. It counts once it arrives, as whatever the sweeps bring beyond the balance
//! at that end.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, ensure};
use headwater_format::{Address, Asset, EntryId};
use headwater_store::{Cursor, Lens, Movement, MovementKind, Party};

use super::{Feed, Incoming, first_kept};
use crate::Node;
use crate::verifier::Depth;

/// What one former account's history shows, as far as it has been read.
#[derive(Default)]
pub struct Tally {
    /// The last snapshot of its feed.
    end: u64,
    /// The account's other addresses.
    heirs: Vec<Address>,
    next: u64,
    /// By sub-account.
    pots: HashMap<(u32, Asset), Pot>,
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
        let pot = self.pots.entry((address.number, asset)).or_default();
        let (is_late, sum) = (cursor.snapshot > self.end, u128::from(amount));
        match kind {
            MovementKind::Deposit { .. } | MovementKind::Received { .. } => pot.balance += sum,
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
                        && self.heirs.contains(&to.account())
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
            let (snapshot, mut surplus) = (item.at.snapshot, 0u64);
            // Sweeps by memos have a rule of their own.
            let is_by_hand = self.service.core.members.verifier.has_only_links_from(snapshot);
            for &(former, end) in self.sources.iter().filter(|it| is_by_hand && it.1 < snapshot) {
                if item.is_sweep_from(former.account()) {
                    surplus = surplus
                        .saturating_add(self.surplus_in(&item, former.account(), end).await?);
                }
            }
            split.extend(item.with_new_money(surplus));
        }
        Ok(split)
    }

    async fn surplus_in(&self, sweep: &Incoming, former: Address, end: u64) -> Result<u64> {
        let heirs =
            Vec::from_iter(self.sources.iter().map(|it| it.0.account()).filter(|it| *it != former));
        let mut tallies = self.account.tallies.lock().await;
        let tally = tallies.entry(former).or_default();
        if (tally.end, &tally.heirs) != (end, &heirs) {
            *tally = Tally { end, heirs, ..Tally::default() };
        }
        let members = &self.service.core.members;
        let what = (Party::Account(former), Lens { asset: None, offers: true });
        let depth = Depth {
            since: self.account.former_since,
            can_check: false,
            follows: false,
            limit: None,
        };
        while tally.next <= sweep.at.snapshot {
            let from = Cursor::start_of(tally.next);
            let read =
                |node: Node| async move { members.verifier.feed(&node, what, from, depth).await };
            match members.ask(read).await {
                Ok(page) => {
                    ensure!(page.through >= tally.next, "the member is behind the sweep");
                    page.movements.into_iter().for_each(|it| tally.add(it));
                    tally.next = page.through + 1;
                }
                Err(error) => {
                    tally.next = first_kept(&error).filter(|it| *it > from).ok_or(error)?.snapshot
                }
            }
        }
        Ok(tally.surplus.get(&sweep.entry).copied().unwrap_or(0))
    }
}
