//! What a member says that a pocket has, and which offers are open.

use headwater_format::{EntryId, Offered};

use crate::Teller;
use crate::small_set::SmallSet;

/// They are ordered by amount.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Coin {
    pub amount: u64,
    pub id: EntryId,
}

/// The shell sorts these, because there may be millions and the engine must not pause.
#[derive(Debug, Clone, Default)]
pub struct Coins {
    sorted: SmallSet<Coin>,
    worth: u128,
}

/// What the engine asks of a [`Listing`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Wanted {
    /// The listing may end once it is worth this much.
    pub enough: u128,
    /// An order fails if it is worth less. That takes the firm's own member, or else the richest
    /// listing of all members that answer.
    pub is_decisive: bool,
    /// Tellers whose listings have led to refusals. They count only if no other member answers.
    pub passed_over: Vec<usize>,
}

/// A pocket's oldest entries. One that is decisive is from behind the read barrier.
#[derive(Debug, Clone, Default)]
pub struct Listing {
    pub coins: Coins,
    /// The rest of the balance, if the listing has ended early, being worth [enough](Wanted::enough).
    pub unlisted: u64,
    pub teller: Teller,
}

/// What one member says is open, of the entries that it was asked about.
#[derive(Debug, Clone)]
pub struct OffersSaid {
    pub teller: Teller,
    pub open: Vec<Offered>,
}

impl Coin {
    /// It comes before all others of that amount.
    pub(crate) fn least(amount: u64) -> Self {
        Self { amount, id: EntryId([0; 32]) }
    }
}

impl Coins {
    pub fn worth(&self) -> u128 {
        self.worth
    }

    pub(crate) fn sorted(&self) -> &SmallSet<Coin> {
        &self.sorted
    }

    pub(crate) fn insert(&mut self, coin: Coin) {
        if self.sorted.insert(coin) {
            self.worth += u128::from(coin.amount);
        }
    }

    /// Whether it was there.
    pub(crate) fn remove(&mut self, coin: &Coin) -> bool {
        let was_there = self.sorted.remove(coin);
        self.worth -= u128::from(was_there) * u128::from(coin.amount);
        was_there
    }
}

impl FromIterator<Coin> for Coins {
    fn from_iter<I: IntoIterator<Item = Coin>>(coins: I) -> Self {
        let sorted: SmallSet<_> = coins.into_iter().filter(|it| it.amount > 0).collect();
        Self { worth: sorted.iter().map(|it| u128::from(it.amount)).sum(), sorted }
    }
}
