//! One pocket's money, as it will be once all that is signed is saved.
//!
//! It rests on a member's word. That is safe only because links alone spend it: the head refuses a
//! link with an entry that is not at its `from`, although the same key could spend that entry.

use std::collections::{BTreeMap, VecDeque};

use headwater_format::limits::MAX_INPUTS;
use headwater_format::{Body, EntryId, Output, TransferId};

use crate::{Coin, Coins, IdHash, Listing, Pocket, Wanted};

/// A link's tip is an input too.
const MAX_COINS: usize = MAX_INPUTS - 1;
/// With so many entries on their way, merges wait, so that they hold up no other pocket for long.
const MAX_MOVING: usize = 65_536;
/// An honest member also refuses its own listing, if another spender was quicker. So no order fails
/// without a member's word until that has happened so many times in a row.
const REFUSALS_OF_A_LIAR: usize = 3;

#[derive(Default)]
pub struct Purse {
    coins: Coins,
    /// What is spent or made by transfers that a listing may or may not show, oldest first.
    moving: VecDeque<Coin>,
    /// So many of them were saved while a listing was on its way.
    landed: usize,
    asked: Option<Asked>,
    pub is_listed: bool,
    /// See [`Listing::has_more`].
    pub has_more: bool,
    /// The numbers of the last decisive listing, of the last that was not worth enough, and of the
    /// first that is good enough for those who wait.
    pub fresh: u64,
    pub decided: u64,
    pub wanted: u64,
    /// What the next listing is to cover besides the pending orders.
    pub also_needed: u128,
    pub teller: Teller,
    /// Each teller that has refused its own listing since a transfer was last saved, and how often.
    pub refusals: BTreeMap<usize, usize>,
    /// Orders that wait for their turn, by arrival.
    pub queue: BTreeMap<u64, IdHash>,
    pub is_in_turn: bool,
    pub is_in_line_for_listing: bool,
    pub pending: usize,
    /// Sums of the orders that no transfer on its way pays, each a part of the one before: those that
    /// may yet be paid, those whose money is kept, and those that seem to have expired.
    pub owed: u128,
    pub promised: u128,
    pub expiring: u128,
}

/// Who gave a purse its listing.
#[derive(Clone, Copy, Default)]
pub struct Teller {
    pub member: usize,
    pub is_in_use: bool,
    /// The count of the wallet's connections at that time.
    pub connection: u64,
}

#[derive(Clone, Copy)]
struct Asked {
    enough: u128,
    /// 0 unless it is decisive.
    number: u64,
    is_outdated: bool,
}

/// The entries that a transfer leaves in `pocket`. An offer's money is not there until it is saved.
fn made_at(pocket: Pocket, id: TransferId, body: &Body) -> impl Iterator<Item = Coin> {
    let takes_offer = body.link().is_some_and(|it| it.takes.is_some());
    let outputs = body.outputs.iter().enumerate().filter(move |_| !takes_offer);
    let is_spendable =
        move |it: &Output| it.asset == pocket.asset && it.offer.is_none() && !it.to_main_ledger;
    let own = outputs.filter(move |(_, it)| it.address == pocket.address && is_spendable(it));
    own.map(move |(at, it)| Coin { id: EntryId::of_output(id, at), amount: it.amount })
}

impl Purse {
    pub fn worth(&self) -> u128 {
        self.coins.worth()
    }

    pub fn entries(&self) -> usize {
        self.coins.sorted().len()
    }

    pub fn may_merge(&self) -> bool {
        self.moving.len() - self.landed < MAX_MOVING
    }

    pub fn is_idle(&self) -> bool {
        let is_in_line = self.is_in_turn || self.is_in_line_for_listing;
        self.pending == 0 && self.moving.is_empty() && self.asked.is_none() && !is_in_line
    }

    pub fn needs_listing(&self) -> bool {
        !self.is_listed || self.wanted > self.fresh
    }

    pub fn is_asked(&self) -> bool {
        self.asked.is_some()
    }

    pub fn ask(&mut self, number: u64) -> Wanted {
        let is_decisive = self.wanted > self.fresh;
        // The listing may show any of these, and none of them is new money.
        let moving: u128 = self.moving.iter().map(|it| u128::from(it.amount)).sum();
        let enough = std::mem::take(&mut self.also_needed).saturating_add(self.owed + moving);
        let number = if is_decisive { number } else { 0 };
        self.asked = Some(Asked { enough, number, is_outdated: false });
        let least = if is_decisive { REFUSALS_OF_A_LIAR } else { 1 };
        let passed_over = self.refusals.iter().filter(|it| *it.1 >= least).map(|it| *it.0);
        Wanted { enough, is_decisive, passed_over: passed_over.collect() }
    }

    pub fn list(&mut self, listing: Listing, connection: u64) {
        let Listing { mut coins, has_more, teller: member, is_in_use } = listing;
        if let Some(Asked { enough, number, is_outdated: false }) = self.asked.take() {
            if coins.worth() < enough {
                self.decided = self.decided.max(number);
            }
            for coin in &self.moving {
                match self.coins.sorted().contains(coin) {
                    true => coins.insert(*coin),
                    false => _ = coins.remove(coin),
                }
            }
            (self.coins, self.has_more) = (coins, has_more);
            (self.is_listed, self.fresh) = (true, self.fresh.max(number));
            self.teller = Teller { member, is_in_use, connection };
        }
        self.land(0);
    }

    /// Nothing of its own is on its way any more, and it needs a new listing.
    pub fn forget(&mut self) {
        (self.coins, self.moving, self.landed) = Default::default();
        (self.is_listed, self.fresh, self.decided) = (false, 0, 0);
        self.asked.iter_mut().for_each(|it| it.is_outdated = true);
    }

    pub fn exactly(&self, amount: u64) -> Option<Coin> {
        let found = self.coins.sorted().range(Coin { amount, id: EntryId([0; 32]) }..).next();
        found.copied().filter(|it| it.amount == amount)
    }

    /// As many as one transfer can spend, so that paying also merges.
    pub fn largest(&self) -> Vec<Coin> {
        let mut sum = Some(0u64);
        let fits = |coin: &Coin| {
            sum = sum.and_then(|it| it.checked_add(coin.amount));
            sum.is_some()
        };
        self.coins.sorted().iter().rev().copied().take(MAX_COINS).take_while(fits).collect()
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
            assert!(self.coins.remove(coin), "an entry is spent twice");
            self.moving.push_back(*coin);
        }
        for coin in made_at(pocket, id, body) {
            self.coins.insert(coin);
            self.moving.push_back(coin);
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
