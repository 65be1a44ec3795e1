//! All of a wallet's purses. One with nothing to do is put away in 80 bytes, so that a million fit,
//! and those in use stay in the processor's cache.

use std::hint::black_box;

use foldhash::HashMap;
use headwater_format::{Address, Asset};

use crate::Pocket;
use crate::prefetch::prefetch;
use crate::purse::{Purse, Resting};

/// Those that rest are in so many tables, as a table that grows stops the engine. Each is full just
/// before it would double again, so together they hold 1.1 million, in 100 MiB.
const SHELVES: u32 = 317;
const SHELF_PURSES: usize = 3584;
/// Past this many, and twice as many as were busy the last time, all that are idle are put away.
const MOST_AWAKE: usize = 65_536;

/// A pocket, with a number for its account.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key(u32, u32, Asset);

impl Key {
    fn shelf(self) -> usize {
        let mixed = (self.0 << 20 ^ self.2.0 << 10).wrapping_add(self.1);
        (mixed % SHELVES) as usize
    }
}

#[derive(Default)]
pub struct Purses {
    accounts: HashMap<Address, u32>,
    /// Nearly every look-up is for the same account as the last, and most are for the same purse.
    last_account: Option<(Address, u32)>,
    last: Option<(Key, usize)>,
    /// Each with its place in `places`.
    awake: HashMap<Key, usize>,
    /// What they have of a purse that is awake is out of date.
    shelves: Vec<HashMap<Key, Resting>>,
    #[expect(
        clippy::vec_box,
        reason = "a long list of whole purses would stop the engine as it grows"
    )]
    places: Vec<Box<Purse>>,
    free: Vec<usize>,
    last_busy: usize,
}

impl Purses {
    #[inline]
    fn key(&self, pocket: &Pocket) -> Option<Key> {
        let Pocket { address, asset } = pocket;
        let account = match &self.last_account {
            Some((last, at)) if last.owner == address.owner && last.account == address.account => {
                at
            }
            _ => self.accounts.get(&address.account())?,
        };
        Some(Key(*account, address.number, *asset))
    }

    #[inline]
    fn place(&self, key: Key) -> Option<usize> {
        self.last.filter(|it| it.0 == key).map(|it| it.1).or_else(|| self.awake.get(&key).copied())
    }

    /// None unless it is awake, as it is while it has a pending id or a transfer on its way.
    #[inline]
    pub fn get(&self, pocket: Pocket) -> Option<&Purse> {
        Some(&self.places[self.place(self.key(&pocket)?)?])
    }

    /// For any purse that it knows.
    pub fn look<T>(&self, pocket: Pocket, look: impl FnOnce(&Purse) -> T) -> Option<T> {
        if let Some(purse) = self.get(pocket) {
            return Some(look(purse));
        }
        let (key, mut purse) = (self.key(&pocket)?, Purse::default());
        purse.wake(self.shelves.get(key.shelf())?.get(&key)?);
        Some(look(&purse))
    }

    #[inline]
    pub fn wake(&mut self, pocket: Pocket) -> &mut Purse {
        let place = match self.last {
            Some((key, place)) if self.key(&pocket) == Some(key) => place,
            _ => self.find_or_wake(&pocket),
        };
        &mut self.places[place]
    }

    fn find_or_wake(&mut self, pocket: &Pocket) -> usize {
        let known = self.key(pocket);
        let account = known.map_or(self.accounts.len() as u32, |it| it.0);
        if self.last_account.as_ref().is_none_or(|it| it.1 != account) {
            self.accounts.insert(pocket.address.account(), account);
            self.last_account = Some((pocket.address.account(), account));
        }
        let key = Key(account, pocket.address.number, pocket.asset);
        let place = *self.awake.entry(key).or_insert_with(|| {
            let place = self.free.pop().unwrap_or(self.places.len());
            self.places.resize_with(self.places.len().max(place + 1), Box::default);
            if let Some(resting) = self.shelves.get(key.shelf()).and_then(|it| it.get(&key)) {
                self.places[place].wake(resting);
            }
            place
        });
        self.last.insert((key, place)).1
    }

    /// Fetches the places where they would be into the processor's cache.
    pub fn warm(&self, pockets: impl Iterator<Item = Pocket>) {
        let keys = Vec::from_iter(pockets.filter_map(|it| self.key(&it)));
        keys.iter().for_each(|key| _ = black_box(self.awake.get(key)));
        let resting = keys.iter().filter_map(|key| self.shelves.get(key.shelf())?.get(key));
        resting.for_each(prefetch);
    }

    /// Puts it away if it can rest.
    pub fn let_rest(&mut self, pocket: Pocket) {
        let Some(key) = self.key(&pocket) else { return };
        if let Some(resting) = self.place(key).and_then(|it| self.places[it].resting()) {
            self.put_away(key, Some(resting));
        }
    }

    /// With None, it is forgotten.
    fn put_away(&mut self, key: Key, resting: Option<Resting>) {
        if let Some(place) = self.awake.remove(&key) {
            self.places[place].clear();
            self.free.push(place);
            self.last = None;
        }
        self.shelves.resize_with(SHELVES as usize, HashMap::default);
        let shelf = &mut self.shelves[key.shelf()];
        let Some(resting) = resting else {
            shelf.remove(&key);
            return;
        };
        if shelf.len() == SHELF_PURSES && !shelf.contains_key(&key) {
            // A new table, as one with the marks of removals would double. A busy payer is soon back.
            let mut kept = HashMap::with_capacity_and_hasher(SHELF_PURSES, <_>::default());
            kept.extend(shelf.drain().take(SHELF_PURSES * 7 / 8));
            *shelf = kept;
        }
        shelf.insert(key, resting);
    }

    /// Bounds the purses that are idle and were never put away, as they have not paid or have many entries.
    pub fn tidy(&mut self) {
        if self.awake.len() > MOST_AWAKE.max(2 * self.last_busy) {
            let idle = self
                .awake
                .iter()
                .map(|(key, at)| (key, &self.places[*at]))
                .filter(|it| it.1.is_idle());
            for (key, resting) in Vec::from_iter(idle.map(|(key, it)| (*key, it.resting()))) {
                self.put_away(key, resting);
            }
            self.last_busy = self.awake.len();
        }
    }

    pub fn forget(&mut self, pocket: Pocket) {
        let Some(key) = self.key(&pocket) else { return };
        match self.place(key) {
            Some(place) => self.places[place].forget(),
            None => self.put_away(key, None),
        }
    }

    pub fn forget_resting(&mut self) {
        self.shelves.clear();
    }

    pub fn forget_all(&mut self) {
        self.forget_resting();
        self.awake.values().for_each(|at| self.places[*at].forget());
    }
}

impl std::ops::Index<Pocket> for Purses {
    type Output = Purse;

    #[inline]
    fn index(&self, pocket: Pocket) -> &Purse {
        self.get(pocket).expect("a purse that is in use is awake")
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::{EntryId, PublicKey};

    use super::*;
    use crate::{Coin, Listing};

    fn pocket(number: u32) -> Pocket {
        let account = Address::owner_only(PublicKey([(number % 2) as u8; 32]));
        Pocket { address: account.sub_account(number / 6), asset: Asset(number / 2 % 3) }
    }

    fn list(purses: &mut Purses, number: u32, entries: u8) {
        let coin = |at| Coin { amount: u64::from(number) + 1, id: EntryId([at; 32]) };
        let purse = purses.wake(pocket(number));
        purse.ask(1);
        purse.list(Listing { coins: (0..entries).map(coin).collect(), ..Listing::default() }, 0);
        purses.let_rest(pocket(number));
        purses.tidy();
    }

    fn count_known(purses: &Purses, numbers: std::ops::Range<u32>) -> usize {
        let is_known = |number: &u32| {
            let balance = purses.look(pocket(*number), Purse::balance).flatten();
            balance.inspect(|it| assert_eq!(*it, u128::from(*number) + 1)).is_some()
        };
        numbers.filter(is_known).count()
    }

    #[test]
    fn a_million_are_all_remembered_and_more_take_no_more_room() {
        let mut purses = Purses::default();
        (0..1_000_000).for_each(|number| list(&mut purses, number, 1));
        assert_eq!((purses.awake.len(), count_known(&purses, 0..1_000_000)), (0, 1_000_000));
        (1_000_000..1_500_000).for_each(|number| list(&mut purses, number, 1));
        assert!(count_known(&purses, 0..1_500_000) > 950_000);
        assert!(purses.shelves.iter().all(|it| it.capacity() <= SHELF_PURSES));
    }

    #[test]
    fn one_that_is_forgotten_or_has_changed_does_not_come_back_as_it_rested() {
        let mut purses = Purses::default();
        (0..3).for_each(|number| list(&mut purses, number, 1));
        purses.forget(pocket(0));
        (1..=MOST_AWAKE as u32 + 2).filter(|it| *it != 2).for_each(|it| list(&mut purses, it, 2));
        assert_eq!((purses.awake.len(), count_known(&purses, 0..3)), (0, 1));
    }
}
