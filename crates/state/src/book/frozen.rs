//! Lists the book as it was when a checkpoint fell due, while rounds go on changing it.
//!
//! What was made since has a higher sequence number, and is passed over. What has gone since is
//! kept aside, unless it has been listed already.

use std::collections::BTreeMap;

use super::Book;
use super::item::{Contents, Item, PIECE_ITEMS, Place};

const MOST_ITEM_BYTES: usize = 53;

pub struct Frozen {
    newest: Place,
    /// Of the last item that was listed.
    cursor: Place,
    /// The items after the cursor that have gone or changed, as they were.
    kept: BTreeMap<Place, Item>,
}

impl Frozen {
    /// Call before the item goes or changes.
    pub fn keep(&mut self, (place, item): (Place, Item)) {
        if place > self.cursor && place.is_as_old_as(self.newest) {
            self.kept.entry(place).or_insert(item);
        }
    }
}

struct Piece<'a> {
    frozen: &'a mut Frozen,
    next_kept: Option<Place>,
    bytes: Vec<u8>,
    items: u64,
}

/// Each method gives None once the piece is full.
impl Piece<'_> {
    fn put(&mut self, (place, item): (Place, Item)) -> Option<()> {
        while self.next_kept.is_some_and(|kept| kept <= place) {
            self.put_next_kept()?;
        }
        if place > self.frozen.cursor { self.write(place, item) } else { Some(()) }
    }

    fn put_next_kept(&mut self) -> Option<()> {
        let (place, item) = self.frozen.kept.pop_first()?;
        self.next_kept = self.frozen.kept.keys().next().copied();
        self.write(place, item)
    }

    fn write(&mut self, place: Place, item: Item) -> Option<()> {
        item.write(place, std::mem::replace(&mut self.frozen.cursor, place), &mut self.bytes);
        self.items += 1;
        (self.items < PIECE_ITEMS).then_some(())
    }
}

impl Book {
    pub fn freeze(&mut self) -> Contents {
        let newest = Place {
            owner: self.owners.last_sequence(),
            account: self.accounts.last_sequence(),
            entry: self.entries.last_sequence(),
        };
        self.frozen = Some(Frozen { newest, cursor: Place::default(), kept: BTreeMap::new() });
        let counts = [self.owners.len(), self.accounts.len(), self.entries.len()];
        Contents { items: counts.into_iter().map(u64::from).sum(), newest }
    }

    pub fn thaw(&mut self) {
        self.frozen = None;
    }

    pub fn next_piece(&mut self) -> Option<Vec<u8>> {
        let mut frozen = self.frozen.take()?;
        let bytes = Vec::with_capacity(PIECE_ITEMS as usize * MOST_ITEM_BYTES);
        let next_kept = frozen.kept.keys().next().copied();
        let mut piece = Piece { frozen: &mut frozen, next_kept, bytes, items: 0 };
        if self.list_present(&mut piece).is_some() {
            while piece.put_next_kept().is_some() {}
        }
        let bytes = piece.bytes;
        self.frozen = Some(frozen);
        (!bytes.is_empty()).then_some(bytes)
    }

    fn list_present(&self, piece: &mut Piece) -> Option<()> {
        let Frozen { cursor, newest, .. } = *piece.frozen;
        for owner in self.owners.between(self.all_owners, cursor.owner..=newest.owner) {
            piece.put(owner.item())?;
            let first = if owner.link.sequence == cursor.owner { cursor.account } else { 0 };
            for account in self.accounts.between(owner.accounts, first..=newest.account) {
                let (place, item) = account.item(owner);
                piece.put((place, item))?;
                let first = if place.account == cursor.account { cursor.entry } else { 0 };
                for entry in self.entries.between(account.entries, first..=newest.entry) {
                    piece.put(entry.item(place))?;
                }
            }
        }
        Some(())
    }
}
