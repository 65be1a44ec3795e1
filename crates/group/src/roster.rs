//! Which nodes make up the group, and which are gone for good.
//!
//! A group always has three seats. A new node takes a retired one's, as if it were that node back
//! with an empty disk. That is safe because it starts only once both others name the same three
//! nodes as it does, and by then neither will ever listen to the retired one again.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_mutants::mutant;

pub const GROUP_SIZE: usize = 3;

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Roster {
    seated: BTreeSet<String>,
    retired: BTreeSet<String>,
}

impl Roster {
    pub fn seated(&self) -> &BTreeSet<String> {
        &self.seated
    }

    pub fn retired(&self) -> &BTreeSet<String> {
        &self.retired
    }

    pub fn retire(&mut self, name: &str) {
        self.seated.remove(name);
        self.retired.insert(name.to_owned());
    }

    /// A folder that was copied from another node says nothing about whom this one sits with.
    pub fn for_node(mut self, name: &str) -> Self {
        if !self.seated.contains(name) {
            self.seated.clear();
        }
        self
    }

    /// Gives free seats to these. Only retiring frees one, so a slip in a file unseats nobody.
    pub fn fill<'a>(&mut self, candidates: impl IntoIterator<Item = &'a String>) {
        for name in candidates {
            let is_barred = self.retired.contains(name) && !mutant("seat-a-retired-name");
            if self.seated.len() < GROUP_SIZE && !is_barred {
                self.seated.insert(name.clone());
            }
        }
    }
}
