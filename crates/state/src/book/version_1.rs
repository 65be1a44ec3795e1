//! Reads the images of release 0.4, which are its three tables of records, slot by slot.
//!
//! Owners must keep their slots, and free slots their order: version 1 rounds give out leaves by slot.

use std::io;

use borsh::BorshDeserialize;
use headwater_format::Asset;

use super::Book;
use crate::image::{Pieces, damaged};
use crate::records::{AccountRecord, Charge, EntryRecord, List, NO_SLOT, OwnerRecord, Record};
use crate::slab::Slab;
use crate::table::Table;

#[cfg(target_endian = "big")]
compile_error!("version 1 images are little-endian records");

const PIECE_RECORDS: u32 = 2048;

/// All before the asset.
const OWNER_BYTES: usize = std::mem::offset_of!(OwnerRecord, asset);

#[derive(BorshDeserialize)]
pub struct Shapes {
    owners: Shape,
    accounts: Shape,
    entries: Shape,
    all_owners: List,
}

#[derive(Clone, Copy, BorshDeserialize)]
struct Shape {
    slots: u32,
    live: u32,
    free: u32,
    last_sequence: u64,
}

impl Shape {
    /// Whether each of a link's or a list's ends is a slot of this table, or none.
    fn contains(&self, ends: [u32; 2]) -> bool {
        ends.iter().all(|&slot| slot == NO_SLOT || slot < self.slots)
    }

    fn holds(&self, list: List) -> bool {
        self.contains([list.first, list.last])
    }

    fn read<T: Record>(
        self,
        (pieces, record_bytes): (&mut Pieces, usize),
        is_sound: impl Fn(&T) -> bool,
    ) -> io::Result<Table<T>> {
        let (mut slots, mut live) = (Slab::default(), 0);
        while slots.len() < self.slots {
            let piece = pieces.next().ok_or_else(|| damaged("it is cut short"))??;
            let records = PIECE_RECORDS.min(self.slots - slots.len()) as usize;
            if piece.len() != records * record_bytes {
                return Err(damaged("a piece has the wrong size"));
            }
            for bytes in piece.chunks_exact(record_bytes) {
                let mut record = T::zeroed();
                bytemuck::bytes_of_mut(&mut record)[..record_bytes].copy_from_slice(bytes);
                let (link, is_live) = (record.link(), record.link().sequence != 0);
                if !self.contains([link.previous, link.next]) || (is_live && !is_sound(&record)) {
                    return Err(damaged("a link leads nowhere"));
                }
                live += u32::from(is_live);
                slots.push(record);
            }
        }
        if live != self.live || !self.contains([self.free; 2]) {
            return Err(damaged("its counts are wrong"));
        }
        Ok(Table::of_slots(slots, live, self.free, self.last_sequence))
    }
}

impl Book {
    pub fn load_version_1(&mut self, shapes: Shapes, pieces: &mut Pieces) -> io::Result<()> {
        let Shapes { owners, accounts, entries, all_owners } = shapes;
        if !owners.holds(all_owners) {
            return Err(damaged("it lacks an owner"));
        }
        self.all_owners = all_owners;
        self.owners =
            owners.read((pieces, OWNER_BYTES), |it: &OwnerRecord| accounts.holds(it.accounts))?;
        for slot in 0..owners.slots {
            let owner = &mut self.owners.slots[slot];
            owner.member = OwnerRecord::new(owner.key, Asset::COIN, &self.members).member;
        }
        self.accounts =
            accounts.read((pieces, size_of::<AccountRecord>()), |it: &AccountRecord| {
                it.owner < owners.slots && it.number == 0 && entries.holds(it.entries)
            })?;
        self.entries = entries.read((pieces, size_of::<EntryRecord>()), |it: &EntryRecord| {
            it.account < accounts.slots && it.charge == Charge::NONE
        })?;
        Ok(())
    }
}
