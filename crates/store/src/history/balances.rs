//! Kept balances: what every party had at some snapshots, so that a statement of any age can open.
//!
//! They are postings in the index, and so are merged, stored in volumes and expired with it. An amount
//! is spelt in digits, which take the slice's place. Nothing makes them again if their run is lost.
//! See `journal/decisions/statements.md`.

use headwater_format::{Asset, Entry};

use super::block::{Place, SLICE_BITS};
use super::{History, HistoryError, Key, Posting};
use crate::{Database, Horizon, Party};

const DIGIT_BITS: u32 = 6;
const DIGITS: u32 = u64::BITS.div_ceil(DIGIT_BITS);
const _: () = assert!(DIGITS << DIGIT_BITS <= 1 << SLICE_BITS);

/// Those of one snapshot.
pub struct Balances {
    snapshot: u64,
    secret: u64,
    /// Each with its key's hash, which may recur until they are sorted.
    amounts: Vec<(u64, u64)>,
}

impl Balances {
    /// An open offer counts only in its owner's total.
    pub fn add(&mut self, Entry { amount, address, asset }: Entry, is_offer: bool) {
        let (own, account) = (Party::Address(address), Party::Account(address.account()));
        // Under an account's key go only its sub-accounts, as most have none.
        let parties = [Party::Owner(address.owner), own, account];
        let count = if is_offer { 1 } else { 2 + usize::from(address.is_sub_account()) };
        let keys = parties[..count].iter().map(|party| Key::Balance(*party, asset));
        self.amounts.extend(keys.map(|key| (key.hash(self.secret), amount)));
    }

    /// In order, for a run that has that round.
    pub(super) fn postings(&self, round: u64) -> impl Iterator<Item = Vec<Posting>> {
        let spell = move |&(hash, amount): &(u64, u64)| {
            let digits = (0..DIGITS)
                .map(move |at| (at, (amount >> (at * DIGIT_BITS)) as u32 % (1 << DIGIT_BITS)));
            let slices = digits.filter(|it| it.1 > 0).map(|(at, digit)| at << DIGIT_BITS | digit);
            slices.map(move |slice| Posting { hash, place: Place::new(round, slice as usize) })
        };
        self.amounts.chunks(1 << 10).map(move |some| some.iter().flat_map(spell).collect())
    }
}

fn amount_in(places: &[Place]) -> u64 {
    let digit = |place: &Place| {
        let (at, digit) = (place.slice() >> DIGIT_BITS, place.slice() % (1 << DIGIT_BITS));
        (digit as u64) << (at as u32 * DIGIT_BITS)
    };
    places.iter().map(digit).fold(0, |amount, digit| amount | digit)
}

impl History {
    fn kept_balance(
        &self,
        keys: &[Key],
        first: u64,
        end: u64,
    ) -> Result<Option<(u64, u64)>, HistoryError> {
        let (mut from, keys) =
            (Place::new(first.clamp(1, end), 0), [&[Key::Balances], keys].concat());
        while from.round() < end
            && let Some((markers, until)) = self.next_places(Key::Balances, from, 1)?
        {
            from = until;
            let Some(round) = markers.first().map(|it| it.round()).filter(|it| *it < end) else {
                continue;
            };
            // A run that was made again has the round and no balances. So a missing amount is 0
            // only in the very run or volume that has the marker.
            let found = self.places_from_one_index(&keys, round)?;
            let (snapshot, amounts) = (amount_in(&found[0]), &found[1..]);
            if snapshot >= first.max(1) {
                return Ok(Some((snapshot, amounts.iter().map(|it| amount_in(it)).sum())));
            }
            from = Place::new(round + 1, 0);
        }
        Ok(None)
    }
}

impl Database {
    /// For a saved snapshot above 0. Add all its money, and give it to [`Self::keep_balances`].
    pub fn new_balances(&self, snapshot: u64) -> Balances {
        let secret = self.history().index().secret();
        Balances { snapshot, secret, amounts: vec![(Key::Balances.hash(secret), snapshot)] }
    }

    /// They are written with the next part.
    pub fn keep_balances(&self, mut balances: Balances) {
        balances.amounts.sort_unstable();
        balances.amounts.dedup_by(|next, first| {
            first.1 += if next.0 == first.0 { next.1 } else { 0 };
            next.0 == first.0
        });
        balances.amounts.shrink_to_fit();
        *self.history().balances.lock() = Some(balances);
    }

    /// Those that wait for a run which ends with that round.
    pub(super) fn take_balances(&self, last: u64) -> Option<Balances> {
        self.history().balances.lock().take_if(|it| it.snapshot <= last)
    }

    /// The earliest snapshot from `first` on whose balances were kept, and the party's there.
    pub fn kept_balance(
        &self,
        party: Party,
        asset: Asset,
        first: u64,
        at: Horizon,
    ) -> Result<Option<(u64, u64)>, HistoryError> {
        let (history, mut keys) = (self.history(), vec![Key::Balance(party, asset)]);
        if let Party::Account(account) = party {
            keys.push(Key::Balance(Party::Address(account), asset));
        }
        history.kept_balance(&keys, first, at.saved + 1)
    }
}
