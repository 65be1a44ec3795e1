//! The links that make a payment's exact amount, and that merge entries. Their notes are empty.

use headwater_format::{Body, Entry};
use headwater_mutants::mutant;
use smallvec::SmallVec;

use crate::engine::Engine;
use crate::flights::Purpose;
use crate::*;

/// Past this many entries, an address that pays is merged even if no payment needs that.
const MAX_ENTRIES: usize = 1024;

#[derive(PartialEq, Eq)]
pub enum Gathered {
    Enough,
    /// More can be merged once some of the pocket's transfers are saved.
    NotYet,
    /// No split can be made in this block.
    Stuck,
}

impl<R: Rows> Engine<R> {
    /// Splits off each payment's exact amount, so that no payee's receipt shows the change. The links
    /// follow the split at once, and the head saves them all in one round. False if the orders stay
    /// where they are, as merges must be saved first.
    pub(super) fn split_and_pay(
        &mut self,
        pocket: Pocket,
        pieces: &[(IdHash, u64)],
        sum: u64,
    ) -> bool {
        match self.gather(pocket, sum, pieces.len()) {
            Gathered::NotYet => return false,
            Gathered::Stuck => pieces.iter().for_each(|it| self.set_aside(it.0, true)),
            Gathered::Enough => {
                let (keys, amounts): (SmallVec<[_; 2]>, SmallVec<[_; 2]>) =
                    pieces.iter().copied().unzip();
                for (&key, coin) in keys.iter().zip(self.split(pocket, &keys, &amounts)) {
                    self.link_payment(key, pocket, Some(coin));
                }
            }
        }
        true
    }

    /// Merges until one split can make so many pieces of that sum.
    pub(super) fn gather(&mut self, pocket: Pocket, sum: u64, pieces: usize) -> Gathered {
        loop {
            let coins = self.payer.purse(pocket).largest();
            if coins.iter().map(|it| it.amount).sum::<u64>() >= sum {
                let lacks_room = self.payer.setbacks.lacks_entry_room && coins.len() <= pieces;
                return if lacks_room { Gathered::Stuck } else { Gathered::Enough };
            } else if coins.len() <= 1 {
                return Gathered::Stuck;
            } else if !self.merge(pocket) {
                return Gathered::NotYet;
            }
        }
    }

    /// False if enough of its merges are on their way.
    pub(super) fn merge(&mut self, pocket: Pocket) -> bool {
        let may_merge = self.payer.purse(pocket).may_merge() || mutant("wallet-merges-all-at-once");
        if may_merge {
            self.split(pocket, &[], &[]);
        }
        may_merge
    }

    /// Whether the pocket has so much, whatever another firm's member says. If not, it merges
    /// entries until the head has shown that, and the pocket gets a turn with each merge that is saved.
    pub(super) fn prove_money(&mut self, pocket: Pocket, sum: u128) -> bool {
        if self.payer.purse(pocket).proven().0 >= sum || mutant("wallet-promises-listed-money") {
            return true;
        }
        let sum = sum.min(self.payer.purse(pocket).worth()).min(u64::MAX.into());
        let can_merge = self.can_link() && self.reader.has_key_of(pocket.address);
        while can_merge && self.payer.purse(pocket).proven().1 < sum && self.merge(pocket) {}
        false
    }

    /// After a payment. None waits for this.
    pub(super) fn tidy(&mut self, pocket: Pocket) {
        let purse = self.payer.purse(pocket);
        if purse.entries() > if purse.has_more { 1 } else { MAX_ENTRIES } {
            self.merge(pocket);
        }
        let purse = self.payer.purse(pocket);
        if purse.has_more && purse.entries() <= MAX_ENTRIES && !purse.is_asked() {
            self.payer.want_listing(pocket, self.payer.next_listing());
        }
    }

    /// Spends the pocket's largest entries into these amounts for those ids, and the change. Returns them all.
    pub(super) fn split(
        &mut self,
        pocket: Pocket,
        keys: &[IdHash],
        amounts: &[u64],
    ) -> SmallVec<[Coin; 2]> {
        let coins = self.payer.purse(pocket).largest();
        let change = coins.iter().map(|it| it.amount).sum::<u64>() - amounts.iter().sum::<u64>();
        let amounts = amounts.iter().copied().chain((change > 0).then_some(change));
        let Pocket { address, asset } = pocket;
        let outputs: Vec<_> =
            amounts.map(|amount| Entry { amount, address, asset }.into()).collect();
        let count = outputs.len();
        self.payer.counts.merges += u64::from(keys.is_empty());
        let body = match mutant("wallet-splits-with-no-link") {
            true => Body::new(coins.iter().map(|it| it.id).collect(), outputs),
            false => self.link(address, Vec::new(), (None, &coins), outputs),
        };
        self.launch(pocket, &coins, body, Purpose::Splits(keys.into()));
        self.payer.purse(pocket).last_made(count).collect()
    }
}
