//! One pocket's money, as it will be once all that is signed is saved.
//!
//! It rests on a member's word. That is safe, as a false entry only gets a transfer refused.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use foldhash::{HashMap, HashSet};
use headwater_format::limits::MAX_INPUTS;
use headwater_format::{Body, EntryId, Output, TransferId};

use crate::{Coin, IdHash, Pocket};

#[derive(Default)]
pub struct Purse {
    /// By amount.
    coins: BTreeSet<(u64, EntryId)>,
    worth: u128,
    /// What is spent or made by transfers that a listing may or may not show, oldest first.
    moving: VecDeque<EntryId>,
    /// So many of them were saved while a listing was on its way.
    landed: usize,
    asked: Option<Listing>,
    pub is_listed: bool,
    /// The numbers of the last decisive listing, and of the first that is good enough for those who wait.
    pub decided: u64,
    pub wanted: u64,
    /// Orders that wait for their turn, by arrival.
    pub queue: BTreeMap<u64, IdHash>,
    pub is_in_turn: bool,
    pub is_in_line_for_listing: bool,
    pub pending: usize,
    /// The sum of the orders that are not signed, and of those among them whose money is kept.
    pub owed: u128,
    pub promised: u128,
}

#[derive(Clone, Copy)]
struct Listing {
    /// 0 unless it is decisive.
    number: u64,
    is_outdated: bool,
}

/// The entries that a transfer leaves in `pocket`.
fn made_at(pocket: Pocket, id: TransferId, body: &Body) -> impl Iterator<Item = Coin> {
    let outputs = body.outputs.iter().enumerate();
    let is_spendable =
        move |it: &Output| it.asset == pocket.asset && it.offer.is_none() && !it.to_main_ledger;
    let own = outputs.filter(move |(_, it)| it.address == pocket.address && is_spendable(it));
    own.map(move |(at, it)| Coin { id: EntryId::of_output(id, at), amount: it.amount })
}

impl Purse {
    pub fn worth(&self) -> u128 {
        self.worth
    }

    pub fn entries(&self) -> usize {
        self.coins.len()
    }

    pub fn is_idle(&self) -> bool {
        let is_in_line = self.is_in_turn || self.is_in_line_for_listing;
        self.pending == 0 && self.moving.is_empty() && self.asked.is_none() && !is_in_line
    }

    pub fn needs_listing(&self) -> bool {
        !self.is_listed || self.wanted > self.decided
    }

    pub fn is_asked(&self) -> bool {
        self.asked.is_some()
    }

    /// Returns whether the listing is decisive.
    pub fn ask(&mut self, number: u64) -> bool {
        let is_decisive = self.wanted > self.decided;
        self.asked =
            Some(Listing { number: if is_decisive { number } else { 0 }, is_outdated: false });
        is_decisive
    }

    pub fn list(&mut self, listed: Vec<Coin>) {
        if let Some(Listing { number, is_outdated: false }) = self.asked.take() {
            let moving: HashSet<_> = self.moving.iter().collect();
            self.coins.retain(|(_, id)| moving.contains(id));
            let still = listed.into_iter().filter(|it| it.amount > 0 && !moving.contains(&it.id));
            // A liar could give one entry two amounts.
            let still: HashMap<_, _> = still.map(|it| (it.id, it.amount)).collect();
            self.coins.extend(still.into_iter().map(|(id, amount)| (amount, id)));
            self.worth = self.coins.iter().map(|it| u128::from(it.0)).sum();
            (self.is_listed, self.decided) = (true, self.decided.max(number));
        }
        self.land(0);
    }

    /// Nothing of its own is on its way any more, and it needs a new listing.
    pub fn forget(&mut self) {
        (self.coins, self.worth, self.moving, self.landed) = Default::default();
        (self.is_listed, self.decided) = (false, 0);
        self.asked.iter_mut().for_each(|it| it.is_outdated = true);
    }

    pub fn exactly(&self, amount: u64) -> Option<Coin> {
        let &(found, id) = self.coins.range((amount, EntryId([0; 32]))..).next()?;
        (found == amount).then_some(Coin { id, amount })
    }

    /// As many as one transfer can spend, so that paying also merges.
    pub fn largest(&self) -> Vec<Coin> {
        let mut sum = Some(0u64);
        let fits = |coin: &Coin| {
            sum = sum.and_then(|it| it.checked_add(coin.amount));
            sum.is_some()
        };
        let coins = self.coins.iter().rev().map(|&(amount, id)| Coin { id, amount });
        coins.take(MAX_INPUTS).take_while(fits).collect()
    }

    /// Returns how many of its entries the transfer spends or makes.
    pub fn launch(
        &mut self,
        pocket: Pocket,
        inputs: &[Coin],
        id: TransferId,
        body: &Body,
    ) -> usize {
        let before = self.moving.len();
        for coin in inputs {
            assert!(self.coins.remove(&(coin.amount, coin.id)), "an entry is spent twice");
            self.worth -= u128::from(coin.amount);
            self.moving.push_back(coin.id);
        }
        for coin in made_at(pocket, id, body) {
            // A liar may have listed it already.
            self.worth +=
                u128::from(self.coins.insert((coin.amount, coin.id))) * u128::from(coin.amount);
            self.moving.push_back(coin.id);
        }
        self.moving.len() - before
    }

    /// Its oldest transfer is saved, for which [`Self::launch`] gave this count.
    pub fn land(&mut self, moves: usize) {
        self.landed += moves;
        if !self.is_asked() {
            self.moving.drain(..std::mem::take(&mut self.landed));
        }
    }
}
