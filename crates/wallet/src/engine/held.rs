//! The entries of one account that the journal knows of.
//!
//! Nothing is paid without first spending one of them, or a descendant of one. So while they are all
//! unspent, no later copy of this journal has paid anything, and that needs no history to see.

use std::collections::{HashMap, HashSet};

use headwater_format::{Address, EntryId};

use crate::Journal;

#[derive(Default)]
pub struct Held {
    /// Each with its heir: the entry that a merge on its way would turn it into.
    entries: HashMap<EntryId, Option<EntryId>>,
    unwritten: HashSet<EntryId>,
}

impl Held {
    pub fn new(entries: HashMap<EntryId, Option<EntryId>>) -> Self {
        Self { entries, unwritten: HashSet::new() }
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn contains(&self, id: &EntryId) -> bool {
        self.entries.contains_key(id)
    }

    /// An empty account proves nothing: money may have come in, and been paid out.
    pub fn are_all_in(&self, unspent: &HashSet<EntryId>) -> bool {
        !self.entries.is_empty() && self.entries.keys().all(|id| unspent.contains(id))
    }

    pub fn insert(&mut self, id: EntryId) {
        self.entries.entry(id).or_default();
        self.unwritten.insert(id);
    }

    /// True if any was held.
    pub fn remove(&mut self, ids: &[EntryId]) -> bool {
        let before = self.entries.len();
        self.unwritten.extend(ids.iter().filter(|id| self.entries.remove(id).is_some()));
        self.entries.len() < before
    }

    pub fn retain(&mut self, is_kept: impl Fn(&EntryId) -> bool) {
        self.unwritten.extend(self.entries.extract_if(|id, _| !is_kept(id)).map(|(id, _)| id));
    }

    pub fn name_heir(&mut self, inputs: &[EntryId], heir: EntryId) {
        for id in inputs {
            if let Some(slot) = self.entries.get_mut(id) {
                *slot = Some(heir);
                self.unwritten.insert(*id);
            }
        }
    }

    /// Follows the merges that were saved with nobody waiting for the answer.
    pub fn pass_to_heirs(&mut self, exists: impl Fn(&EntryId) -> bool) {
        let merged =
            self.entries.iter().filter_map(|(id, heir)| Some((*id, heir.filter(&exists)?)));
        for (id, heir) in merged.collect::<Vec<_>>() {
            self.remove(&[id]);
            self.insert(heir);
        }
    }

    pub fn write(&mut self, account: &Address, journal: &mut Journal) {
        if !self.unwritten.is_empty() {
            let changes = self.unwritten.drain().map(|id| (id, self.entries.get(&id).copied()));
            journal.put_held(account, changes);
        }
    }
}
