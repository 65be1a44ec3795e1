//! One pocket's money, as it will be once all that is signed is saved.
//!
//! It rests on a member's word. That is safe only because links alone spend it: the head refuses a
//! link with an entry that is not at its `from`, although the same key could spend that entry.

use std::collections::VecDeque;

use headwater_format::limits::MAX_INPUTS;
use headwater_format::{Body, EntryId, Output, TransferId};
use headwater_mutants::mutant;
use smallvec::SmallVec;

use crate::blame::{Blames, TURNS_OF_A_LIAR, Teller};
use crate::prefetch::prefetch;
use crate::small_set::SmallSet;
use crate::{Coin, Coins, IdHash, Listing, Pocket, Task, Wanted};

/// A link's tip is an input too.
const MAX_COINS: usize = MAX_INPUTS - 1;
/// With so many entries on their way, merges wait, so that they hold up no other pocket for long.
const MAX_MOVING: usize = 65_536;
const KEPT_ROOM: usize = 8;

#[derive(Default)]
pub struct Purse {
    coins: Coins,
    /// Those of them that the wallet's own transfers make.
    made: Coins,
    /// For each transfer on its way, what it spends on the teller's word alone, and the sum of those.
    risks: VecDeque<u128>,
    at_risk: u128,
    /// What is spent or made by transfers that a listing may or may not show, oldest first.
    moving: VecDeque<Coin>,
    /// So many of them were saved while a listing was on its way.
    landed: usize,
    asked: Option<Asked>,
    pub is_listed: bool,
    /// The listing has ended early.
    pub has_more: bool,
    /// See [`Listing::unlisted`]. None if that may count entries which the purse has made.
    unlisted: Option<u64>,
    /// The numbers of the last decisive listing, of the last that was not worth enough, and of the
    /// first that is good enough for those who wait.
    pub fresh: u64,
    pub decided: u64,
    pub wanted: u64,
    /// What the next listing is to cover besides the pending orders.
    pub also_needed: u128,
    /// Who gave the listing, and the count of the wallet's connections at that time.
    pub teller: (Teller, u64),
    /// Since a transfer was last saved.
    pub blames: Blames,
    /// Orders that wait for their turn, by arrival.
    pub queue: SmallSet<(u64, IdHash)>,
    pub is_in_turn: bool,
    pub is_in_line_for_listing: bool,
    pub pending: usize,
    /// Sums of the orders that no transfer on its way pays, each a part of the one before: those that
    /// may yet be paid, those whose money is kept, and those that are about to end unpaid.
    pub owed: u128,
    pub promised: u128,
    pub ending: u128,
    /// The part of `promised` that is for whole batches.
    pub batched: u128,
}

/// All there is to know of a purse that is idle, was listed whole, and has at most one entry, as a
/// split leaves it.
pub struct Resting {
    /// Of no amount if there is none.
    coin: Coin,
    is_made: bool,
    fresh: u64,
    decided: u64,
    /// The teller's member and nodes, whether it is the firm's own and in use, and the connection.
    teller: (u8, u8, bool, bool),
    connection: u16,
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

    /// What this order must leave. Batches go first, and then others whose money is kept.
    pub fn kept_from(&self, task: &Task) -> u128 {
        match task.is_funded {
            _ if task.batch.is_some() || mutant("wallet-keeps-no-money") => 0,
            true if mutant("wallet-promises-money-twice") => 0,
            true => self.batched,
            false => self.promised,
        }
    }

    /// None if it is not known.
    pub fn balance(&self) -> Option<u128> {
        self.unlisted.filter(|_| self.is_listed).map(|it| self.worth() + u128::from(it))
    }

    /// Whether a teller is in doubt, and nothing on its way would show this listing true.
    pub fn is_untried(&self) -> bool {
        !self.blames.is_empty() && self.moving.len() == self.landed
    }

    /// How much of its worth the head has borne out, and will have once all that is signed is saved.
    pub fn proven(&self) -> (u128, u128) {
        match self.teller.0.is_own {
            true => (self.worth(), self.worth()),
            false => (self.made.worth().saturating_sub(self.at_risk), self.made.worth()),
        }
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

    pub fn resting(&self) -> Option<Resting> {
        let is_known = !self.needs_listing() && self.unlisted == Some(0) && self.entries() <= 1;
        if !(self.is_idle() && is_known && self.blames.is_empty() && self.also_needed == 0) {
            return None;
        }
        assert!(self.risks.is_empty() && self.owed == 0, "an idle purse owes and risks nothing");
        let (Teller { member, is_own, is_in_use, nodes }, connection) = self.teller;
        Some(Resting {
            coin: self.coins.sorted().iter().next().unwrap_or(Coin::least(0)),
            is_made: self.made.worth() > 0,
            fresh: self.fresh,
            decided: self.decided,
            teller: (member.try_into().ok()?, nodes.try_into().ok()?, is_own, is_in_use),
            // One that has wrapped only keeps the teller from being blamed for this listing.
            connection: connection as u16,
        })
    }

    /// It must be new, or cleared.
    pub fn wake(&mut self, resting: &Resting) {
        let Resting { coin, is_made, fresh, decided, teller, connection } = *resting;
        let (member, nodes, is_own, is_in_use) =
            (teller.0.into(), teller.1.into(), teller.2, teller.3);
        self.teller = (Teller { member, is_own, is_in_use, nodes }, connection.into());
        (self.is_listed, self.unlisted, self.fresh, self.decided) = (true, Some(0), fresh, decided);
        if coin.amount > 0 {
            self.coins.insert(coin);
            if is_made {
                self.made.insert(coin);
            }
        }
    }

    /// Makes an idle one as new, but for the room that it has for a payment's entries.
    pub fn clear(&mut self) {
        let Self { mut moving, mut risks, .. } = std::mem::take(self);
        moving.shrink_to(KEPT_ROOM);
        risks.shrink_to(KEPT_ROOM);
        (self.moving, self.risks) = (moving, risks);
    }

    /// Its entries that are on their way.
    pub fn warm(&self) {
        self.moving.iter().take(KEPT_ROOM).for_each(prefetch);
        self.risks.front().into_iter().for_each(prefetch);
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
        let passed_over = self.blames.after(if is_decisive { TURNS_OF_A_LIAR } else { 1 });
        Wanted { enough, is_decisive, passed_over }
    }

    pub fn list(&mut self, listing: Listing, connection: u64) {
        let Listing { mut coins, unlisted, teller } = listing;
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
            self.made =
                self.made.sorted().iter().filter(|it| coins.sorted().contains(it)).collect();
            (self.coins, self.has_more) = (coins, unlisted > 0);
            self.unlisted = (unlisted == 0 || self.moving.is_empty()).then_some(unlisted);
            (self.is_listed, self.fresh) = (true, self.fresh.max(number));
            self.teller = (teller, connection);
        }
        self.drop_landed();
    }

    /// Nothing of its own is on its way any more, and it needs a new listing.
    pub fn forget(&mut self) {
        (self.coins, self.moving, self.landed) = Default::default();
        (self.made, self.risks, self.at_risk) = Default::default();
        (self.is_listed, self.fresh, self.decided) = (false, 0, 0);
        self.asked.iter_mut().for_each(|it| it.is_outdated = true);
    }

    pub fn exactly(&self, amount: u64) -> Option<Coin> {
        self.coins.sorted().first_from(Coin::least(amount)).filter(|it| it.amount == amount)
    }

    /// As many as one transfer can spend, so that paying also merges.
    pub fn largest(&self) -> SmallVec<[Coin; 2]> {
        if let (Some(only), 1) = (self.coins.sorted().iter().next(), self.entries()) {
            return SmallVec::from_slice(&[only]);
        }
        let mut sum = Some(0u64);
        let fits = |coin: &Coin| {
            sum = sum.and_then(|it| it.checked_add(coin.amount));
            sum.is_some()
        };
        self.coins.sorted().iter().rev().take(MAX_COINS).take_while(fits).collect()
    }

    /// Returns how many of its entries the transfer spends or makes.
    pub fn launch(
        &mut self,
        pocket: Pocket,
        inputs: &[Coin],
        id: TransferId,
        body: &Body,
    ) -> usize {
        let (before, mut risk) = (self.moving.len(), 0);
        for coin in inputs {
            assert!(self.coins.remove(coin), "an entry is spent twice");
            self.moving.push_back(*coin);
            risk += if self.made.remove(coin) { 0 } else { u128::from(coin.amount) };
        }
        self.risks.push_back(risk);
        self.at_risk += risk;
        for coin in made_at(pocket, id, body) {
            self.coins.insert(coin);
            self.made.insert(coin);
            self.moving.push_back(coin);
        }
        self.moving.len() - before
    }

    /// Those that the last transfer has made, if it has made so many, in the order of its outputs.
    pub fn last_made(&self, count: usize) -> impl Iterator<Item = Coin> {
        self.moving.range(self.moving.len() - count..).copied()
    }

    /// Its oldest transfer is saved, for which [`Self::launch`] gave this count.
    pub fn land(&mut self, moves: usize) {
        self.landed += moves;
        self.at_risk -= self.risks.pop_front().expect("it was launched");
        self.drop_landed();
    }

    fn drop_landed(&mut self) {
        if !self.is_asked() {
            self.moving.drain(..std::mem::take(&mut self.landed));
        }
    }
}
