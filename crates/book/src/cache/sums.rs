//! A cache's sum, in parts that can each be checked alone.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use headwater_format::{decode, encode};

use super::{MEMORY_KEY, OUTPUT, PLACE, RECORD, Rows, SUMS};

/// Rows that stand together: those whose keys start with the same three bytes, if those are of a hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bucket {
    group: Group,
    last: u8,
}

/// Buckets whose sums share a row.
type Group = [u8; 2];

impl Bucket {
    pub const MEMORY: Self = Self { group: [MEMORY_KEY[0], 0], last: 0 };

    pub fn of(key: &[u8]) -> Self {
        match *key {
            [kind @ (RECORD | OUTPUT), high, last, ..] => Self { group: [kind, high], last },
            [PLACE, ..] => Self { group: [PLACE, 0], last: 0 },
            _ => Self::MEMORY,
        }
    }

    pub fn first_row(self) -> Vec<u8> {
        if self == Self::MEMORY { MEMORY_KEY.into() } else { encode(&(self.group, self.last)) }
    }
}

#[derive(Default)]
pub struct Sums {
    groups: BTreeMap<Group, Box<[u128; 256]>>,
    /// Those whose rows lack their present sums.
    changed: BTreeSet<Group>,
}

impl Sums {
    /// A bad row counts for nothing, so the total is then wrong.
    pub fn read(rows: &impl Rows) -> io::Result<Self> {
        let mut sums = Self::default();
        rows.scan(&[SUMS], |key, value| {
            let Ok((SUMS, group)) = decode::<(u8, Group)>(key) else { return false };
            sums.groups.extend(decode(value).ok().map(|parts| (group, parts)));
            true
        })?;
        Ok(sums)
    }

    pub fn total(&self) -> u128 {
        self.groups.values().flat_map(|it| it.iter()).fold(0, |sum, part| sum.wrapping_add(*part))
    }

    pub fn get(&self, Bucket { group, last }: Bucket) -> u128 {
        self.groups.get(&group).map_or(0, |parts| parts[usize::from(last)])
    }

    pub fn add(&mut self, Bucket { group, last }: Bucket, amount: u128) {
        let parts = self.groups.entry(group).or_insert_with(|| Box::new([0; 256]));
        parts[usize::from(last)] = parts[usize::from(last)].wrapping_add(amount);
        self.changed.insert(group);
    }

    pub fn clear(&mut self) {
        self.groups.values_mut().for_each(|parts| parts.fill(0));
        self.changed.extend(self.groups.keys());
    }

    pub fn take_changed_rows(&mut self) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
        let changed = std::mem::take(&mut self.changed).into_iter();
        changed.map(|group| (encode(&(SUMS, group)), encode(&self.groups[&group])))
    }
}
