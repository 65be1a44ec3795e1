//! Lists the book as it was when a checkpoint fell due, while rounds go on changing it.
//!
//! What was made since has a higher sequence number, and is passed over. What has gone since is
//! kept aside, unless it has been listed already.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::encode;

use super::Book;
use super::item::{Contents, Item, PIECE_ITEMS, Place};
use super::kept::Kept;
use super::offers::OfferList;
use crate::records::{AccountRecord, OwnerRecord};

const MOST_ITEM_BYTES: usize = 53;
/// The count is only an estimate, and falling short costs most.
const PREFETCH_ITEMS: u64 = PIECE_ITEMS * 9 / 8;

/// In every piece of offers but the last. So many fit in the size of the other pieces.
const PIECE_OFFERS: usize = 256;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct OfferCount {
    open: u64,
    pub last_sequence: u64,
}

impl OfferCount {
    pub fn pieces(self) -> usize {
        (self.open as usize).div_ceil(PIECE_OFFERS)
    }
}

pub struct Frozen {
    offers: OfferList,
    /// The sequence number from which they are still to be listed.
    next_offer: u64,
    newest: Place,
    /// Of the last item that was listed.
    cursor: Place,
    /// The items after the cursor that have gone or changed, as they were.
    kept: Kept,
}

impl Frozen {
    /// Call before the item goes or changes.
    pub fn keep(&mut self, (place, item): (Place, Item)) {
        if place > self.cursor && place.is_as_old_as(self.newest) {
            self.kept.push((place, item));
        }
    }
}

struct Piece<'a> {
    frozen: &'a mut Frozen,
    bytes: Vec<u8>,
    items: u64,
}

/// Each method gives None once the piece is full.
impl Piece<'_> {
    fn put(&mut self, (place, item): (Place, Item)) -> Option<()> {
        while self.frozen.kept.first_place().is_some_and(|kept| kept <= place) {
            self.put_next_kept()?;
        }
        self.write(place, item)
    }

    fn put_next_kept(&mut self) -> Option<()> {
        let (place, item) = self.frozen.kept.pop_first()?;
        self.write(place, item)
    }

    /// Only the first version of an item counts.
    fn write(&mut self, place: Place, item: Item) -> Option<()> {
        if place <= self.frozen.cursor {
            return Some(());
        }
        item.write(place, std::mem::replace(&mut self.frozen.cursor, place), &mut self.bytes);
        self.items += 1;
        (self.items < PIECE_ITEMS).then_some(())
    }
}

impl Book {
    pub fn freeze(&mut self) -> (Contents, OfferCount) {
        let newest = Place {
            owner: self.owners.last_sequence(),
            account: self.accounts.last_sequence(),
            entry: self.entries.last_sequence(),
        };
        let (offers, (next_offer, cursor, kept)) = (self.offers.all.clone(), Default::default());
        let count =
            OfferCount { open: offers.size() as u64, last_sequence: self.offers.last_sequence };
        self.frozen = Some(Frozen { offers, next_offer, newest, cursor, kept });
        let counts = [self.owners.len(), self.accounts.len(), self.entries.len()];
        (Contents { items: counts.into_iter().map(u64::from).sum(), newest }, count)
    }

    pub fn next_offers(&mut self) -> Option<Vec<u8>> {
        let Frozen { offers, next_offer, .. } = self.frozen.as_mut()?;
        let piece: Vec<_> = offers.range(*next_offer..).take(PIECE_OFFERS).collect();
        *next_offer = piece.last()?.0 + 1;
        Some(encode(&piece))
    }

    pub fn thaw(&mut self) {
        self.frozen = None;
    }

    pub fn next_piece(&mut self) -> Option<Vec<u8>> {
        let mut frozen = self.frozen.take()?;
        self.prefetch_piece(&frozen);
        let bytes = Vec::with_capacity(PIECE_ITEMS as usize * MOST_ITEM_BYTES);
        frozen.kept.sort();
        let mut piece = Piece { frozen: &mut frozen, bytes, items: 0 };
        if self.list_present(&mut piece).is_some() {
            while piece.put_next_kept().is_some() {}
        }
        let bytes = piece.bytes;
        self.frozen = Some(frozen);
        (!bytes.is_empty()).then_some(bytes)
    }

    /// The owners from the cursor's on, each with its accounts from the cursor's on.
    fn present<'a>(
        &'a self,
        &Frozen { cursor, newest, .. }: &Frozen,
    ) -> impl Iterator<Item = (&'a OwnerRecord, impl Iterator<Item = &'a AccountRecord> + use<'a>)>
    + use<'a> {
        self.owners.between(self.all_owners, cursor.owner..=newest.owner).map(move |owner| {
            let first = if owner.link.sequence == cursor.owner { cursor.account } else { 0 };
            (owner, self.accounts.between(owner.accounts, first..=newest.account))
        })
    }

    fn prefetch_piece(&self, frozen: &Frozen) {
        let (mut runs, mut wanted) = (Vec::new(), PREFETCH_ITEMS);
        for account in self.present(frozen).flat_map(|(_, accounts)| accounts) {
            let first = frozen.cursor.entry_in(account);
            let entries = self.entries.cut(account.entries, first, wanted, &mut runs);
            wanted = wanted.saturating_sub(1 + entries);
            if wanted == 0 {
                break;
            }
        }
        self.entries.prefetch_runs(runs);
    }

    fn list_present(&self, piece: &mut Piece) -> Option<()> {
        let Frozen { cursor, newest, .. } = *piece.frozen;
        for (owner, accounts) in self.present(piece.frozen) {
            piece.put(owner.item())?;
            for account in accounts {
                let (place, item) = account.item(owner);
                piece.put((place, item))?;
                let sequences = cursor.entry_in(account)..=newest.entry;
                for entry in self.entries.between(account.entries, sequences) {
                    piece.put(entry.item(place))?;
                }
            }
        }
        Some(())
    }
}

impl Place {
    /// Where to go on among this account's entries.
    fn entry_in(self, account: &AccountRecord) -> u64 {
        if account.link.sequence == self.account { self.entry } else { 0 }
    }
}
