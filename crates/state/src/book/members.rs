//! Gives the book other members.

use headwater_format::Manifest;
use headwater_format::limits::MAX_MEMBERS;
use headwater_mutants::mutant;

use super::{Book, Slot};
use crate::records::{Charge, NO_SLOT, OTHERS};
use crate::turn::new_places;

/// Places shift when a firm leaves. So that no entry need be rewritten, each has its charge as of the
/// seating in which it was stored, and above that the number of that seating.
#[derive(Clone, Default)]
pub struct Seatings {
    /// For each that has ended, what its charges are now.
    earlier: Vec<[u32; MAX_MEMBERS + 1]>,
}

const CHARGE_BITS: u32 = 8;

impl Seatings {
    pub fn stamp(&self, charge: Charge) -> Charge {
        Charge(charge.0 | (self.earlier.len() as u32) << CHARGE_BITS)
    }

    pub fn read(&self, stamped: u32) -> Charge {
        let (seating, charge) = (stamped >> CHARGE_BITS, stamped % (1 << CHARGE_BITS));
        Charge(self.earlier.get(seating as usize).map_or(charge, |now| now[charge as usize]))
    }

    fn end(&mut self, moved: impl Fn(u32) -> u32) {
        self.earlier.push(std::array::from_fn(|charge| charge as u32));
        self.earlier.iter_mut().flatten().for_each(|charge| *charge = moved(*charge));
    }
}

impl Book {
    /// For a book that is about to be loaded.
    pub fn expect_members(&mut self, manifest: &Manifest) {
        self.members = manifest.funds_keys();
    }

    /// Call at the start of a round.
    /// A joiner gives up its leaves, and a leaver gets its own when the round ends.
    pub fn reseat(&mut self, round: u64, old: &Manifest, new: &Manifest) {
        self.members = new.funds_keys();
        self.tree.remember(round, &[], &self.owners.slots);
        for card in old.members.iter().chain(&new.members) {
            let member = new.member_funded_by(&card.keys.funds);
            for unit in new.units() {
                let Some(slot) = self.find_owner(&card.keys.funds, unit.asset) else { continue };
                let owner = &self.owners.slots[slot];
                self.totals.add(owner, owner.total.get().wrapping_neg());
                owner.member.set(member.map_or(OTHERS, |place| place as u32));
                self.totals.add(owner, owner.total.get());
                match (member, self.leaf_to_change(slot).get()) {
                    (None, _) => self.touched.push((slot, 0)),
                    (Some(_), NO_SLOT) => {}
                    (Some(_), leaf) => {
                        let moved = self.tree.swap_remove(leaf, &self.owners.slots);
                        self.leaf_to_change(moved).set(leaf);
                        owner.leaf.set(NO_SLOT);
                    }
                }
            }
        }
        self.move_charges(&new_places(old, new));
    }

    /// Spends all that is no member's, as a stay has paid it out.
    pub fn drop_other_owners(&mut self) {
        if mutant("paid-out-entries-stay") {
            return;
        }
        let is_others = |account: u32| {
            self.owners.slots[self.accounts.slots[account].owner.get()].member.get() == OTHERS
        };
        let entries = self.entries.all().filter(|(_, entry)| is_others(entry.account.get()));
        let offers = self
            .offers
            .all
            .iter()
            .filter(|(_, it)| !self.members.contains(&it.0.entry.address.owner));
        let slots =
            entries.map(|it| Slot::Entry(it.0.into())).chain(offers.map(|it| Slot::Offer(*it.0)));
        Vec::from_iter(slots).into_iter().for_each(|slot| self.spend(slot));
    }

    /// A leaver's charges lapse.
    fn move_charges(&mut self, places: &[Option<usize>]) {
        if places.iter().enumerate().all(|(was, place)| *place == Some(was)) {
            return;
        }
        let moved = |charge: u32| {
            let place = charge.checked_sub(1).and_then(|lane| *places.get(lane as usize)?);
            place.map_or(Charge::NONE, Charge::to).0
        };
        for (charge, count) in (0..).zip(std::mem::replace(&mut self.charges, [0; _])) {
            self.charges[moved(charge) as usize] += count;
        }
        self.seatings.end(moved);
        for (&sequence, &(open, charge)) in self.offers.all.clone().iter() {
            self.offers.remove(sequence);
            self.offers.insert(sequence, open, moved(charge.into()) as u8);
        }
    }
}
