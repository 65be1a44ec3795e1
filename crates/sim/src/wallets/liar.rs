//! A member that leaves things out. It can invent nothing, as the shell proves what a feed has.

use std::collections::BTreeSet;

use headwater_format::{Address, TransferId};
use headwater_wallet_engine::{Basis, Coin, Depth, Item, ItemKind, Notice, Page};

use super::world::World;
use crate::Verdict;

#[derive(Default)]
pub struct Liar {
    /// The wallet takes its word for which rounds to read, as older releases did. It then tells only
    /// the lies that the audit is there for. Any other member hides whatever it is given the chance to.
    pub is_believed: bool,
    /// Until then it lies at random.
    pub until_us: u64,
    has_lied: bool,
    /// The rest is for stories: what feeds lack, and what every listing claims.
    pub hidden_snapshots: BTreeSet<u64>,
    pub hidden_spends: BTreeSet<TransferId>,
    pub is_behind_until_listing: bool,
    pub feeds_end_at: Option<u64>,
    pub listing: Option<(u64, Vec<Coin>)>,
    pub height: Option<u64>,
}

impl Liar {
    pub fn new(seed: u64) -> Self {
        Self { is_believed: seed % 3 != 1, ..Self::default() }
    }
}

impl World {
    pub(super) fn begin_lying(&mut self, lasts_us: u64) {
        if !self.loses_history || !self.liar.is_believed {
            self.liar.until_us = self.now_us() + lasts_us;
            self.liar.height = lasts_us.is_multiple_of(4).then_some(1 << 40);
        }
    }

    fn lies(&mut self) -> bool {
        !self.is_calm && self.now_us() < self.liar.until_us && self.dice.percent(50)
    }

    pub(super) fn omit_from_feed(&mut self, address: Address, depth: Depth, page: &mut Page) {
        if self.liar.is_behind_until_listing {
            (page.items, page.next, page.through, page.is_last) = (Vec::new(), "1".into(), 0, true);
        }
        if let Some(end) = self.liar.feeds_end_at.filter(|end| *end < page.through) {
            page.items.retain(|it| it.snapshot <= end);
            (page.next, page.through, page.is_last) = ((end + 1).to_string(), end, true);
        }
        page.basis = match depth.basis(self.liar.is_believed, false) {
            Basis::EveryRound => return,
            _ => Basis::AnyMembersWord,
        };
        if !self.liar.is_believed && self.lies() {
            page.items.clear();
        }
        let count = page.items.len();
        let is_spend = |item: &Item| matches!(item.kind, ItemKind::Spent { .. });
        page.items.retain(|it| !(is_spend(it) && self.liar.hidden_spends.contains(&it.transfer)));
        page.items.retain(|item| !self.liar.hidden_snapshots.contains(&item.snapshot));
        let is_present = self.signers.iter().any(|it| it.address == address);
        let spends = page.items.iter().filter(|it| is_spend(it));
        let mut hidden: Vec<_> = spends.map(|it| it.transfer).collect();
        hidden.retain(|_| is_present && self.old_keys.is_empty() && self.lies());
        page.items.retain(|item| !hidden.contains(&item.transfer));
        self.liar.has_lied |= page.items.len() < count;
    }

    pub(super) fn told_height(&self) -> u64 {
        self.liar.height.filter(|_| self.now_us() < self.liar.until_us).unwrap_or(self.head.height)
    }

    pub(super) fn falsify_listing(
        &mut self,
        snapshot: u64,
        mut coins: Vec<Coin>,
    ) -> (u64, Vec<Coin>) {
        coins.retain(|_| !self.lies());
        let snapshot = if self.lies() { self.dice.up_to(2 * snapshot + 1) } else { snapshot };
        self.liar.is_behind_until_listing = false;
        self.liar.has_lied |= self.liar.listing.is_some();
        self.liar.listing.clone().unwrap_or((snapshot, coins))
    }

    /// Reading every round costs too much to be done for nothing.
    pub(super) fn check_accusation(&self, notice: &Notice) -> Verdict {
        let has_lied = self.liar.has_lied || self.liar.until_us > 0;
        let is_just = match notice {
            Notice::FalseListing(_) => has_lied,
            Notice::ReadsWhole { from, .. } => has_lied || *from > 1,
            _ => true,
        };
        require!(W3, is_just, "an honest member is doubted: {notice:?}");
        Ok(())
    }
}
