//! The ids that a settled head has shown a command to be unpaid.
//!
//! A command cannot read an earlier head's book, so in the next head it doubts every id from
//! before. One that is noted here counts as made when it is first tried there.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::Result;
use headwater_book::{IdHash, Request, Scope};
use headwater_format::{HeadId, hash_of};

use crate::{Time, doubled};

/// For each id, the head that freed it. Once it is tried in another, that head and the time.
type Notes = BTreeMap<IdHash, (HeadId, Option<u64>)>;

pub struct Freed {
    file: PathBuf,
    head: HeadId,
}

impl Freed {
    pub fn new(journal: &Path, Scope { head, account }: Scope) -> Self {
        Self { file: journal.join(format!("{}.freed", hash_of("freed ids", &account))), head }
    }

    pub fn add(&self, keys: &BTreeSet<IdHash>) -> Result<()> {
        self.edit(|notes| notes.extend(keys.iter().map(|key| (*key, (self.head, None)))))
    }

    pub fn date(&self, requests: &mut [Request]) -> Result<()> {
        self.edit(|notes| {
            for request in requests {
                let Some(note) = notes.get_mut(&IdHash::of(&request.id)) else { continue };
                if note.0 != self.head && note.1.is_none() {
                    *note = (self.head, Some(Time::now().0));
                }
                request.created_at_ms =
                    note.1.filter(|_| note.0 == self.head).or(request.created_at_ms);
            }
        })
    }

    fn edit(&self, change: impl FnOnce(&mut Notes)) -> Result<()> {
        let old: Notes = doubled::read_if_there(&self.file)?.unwrap_or_default();
        let mut new = old.clone();
        change(&mut new);
        if new == old { Ok(()) } else { doubled::write(&self.file, &new) }
    }
}
