//! Whether some journals know all of a wallet's readers in their head. They do if one of them was the
//! wallet's first there, and they include every other that any of them has heard of.
//! See `journal/bugs/a-move-did-not-know-a-reader.md`.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;
use headwater_files::{Readers, create_folder};
use headwater_format::hash_of;

use super::{FOLDER, Facts, stamp, write};

pub(super) const FIRST: &str = "first";
const HAS_PARTNER: &str = "has-partner";
const RESTORED_IN_PLACE: &str = "restored-in-place";
/// An id follows each of these two.
const IS: &str = "is.";
const KNOWS: &str = "knows.";
/// Stands for the id of a journal that noted no readers.
const OLD_RELEASE: &str = "an-older-release";
const ID_DIGITS: usize = 16;

/// For a new journal. It `is_first` if no wallet has run for its accounts in this head.
pub fn begin(journal: &Path, is_first: bool) -> Result<()> {
    let folder = journal.join(FOLDER);
    write(&folder, &format!("{IS}{}", id_of(&folder)?))?;
    if is_first { write(&folder, FIRST) } else { Ok(()) }
}

/// For a journal that is made again, and may no longer be the first.
pub fn forget(journal: &Path) -> Result<()> {
    let folder = journal.join(FOLDER);
    if crate::journal::exists(&folder)? {
        fs::remove_dir_all(folder)?;
    }
    Ok(())
}

/// Returns the journal's id. A restored backup lacks the readers that came since, so it gets a new
/// one, or is marked if it has kept its folder.
pub(super) fn take_up(folder: &Path, has_partner: bool) -> Result<String> {
    let is_intact = stamp::is_intact(folder)?;
    let (id, facts) = (id_of(folder)?, Facts::read(folder)?);
    if !is_intact && facts.after(IS).any(|it| it == id) {
        write(folder, RESTORED_IN_PLACE)?;
    }
    if facts.after(IS).next().is_none() {
        write(folder, &knows(None))?;
    }
    write(folder, &format!("{IS}{id}"))?;
    for original in facts.after(IS).filter(|it| *it != id) {
        fs::rename(folder.join(format!("{IS}{original}")), folder.join(knows(Some(original))))?;
        stamp::renew(folder)?;
        fs::File::open(folder)?.sync_all()?;
    }
    if has_partner {
        write(folder, HAS_PARTNER)?;
    }
    Ok(id)
}

pub(super) fn knows(id: Option<&str>) -> String {
    let is_id = |id: &&str| id.len() == ID_DIGITS && id.bytes().all(|it| it.is_ascii_hexdigit());
    format!("{KNOWS}{}", id.filter(is_id).unwrap_or(OLD_RELEASE))
}

/// No copy of a folder has both its inode and its time of birth.
fn id_of(folder: &Path) -> Result<String> {
    create_folder(folder, Readers::OwnerOnly)?;
    let about = fs::metadata(folder)?;
    let hash = hash_of("wallet journal", &format!("{:?}", (about.ino(), about.created().ok())));
    Ok(hash.to_string()[..ID_DIGITS].into())
}

/// Each is one journal's. A restored backup knows its original too, but is not known to it.
pub fn are_partners(one: &Facts, other: &Facts) -> bool {
    let knows = |a: &Facts, b: &Facts| a.after(KNOWS).any(|id| b.after(IS).any(|it| it == id));
    knows(one, other) && knows(other, one)
}

/// Why the journals with these facts may not know of a reader.
pub fn why_unknown(facts: &Facts) -> Option<&'static str> {
    let given = BTreeSet::from_iter(facts.after(IS));
    let lacks_one = facts.after(KNOWS).any(|id| !given.contains(id));
    if given.is_empty() || facts.0.contains(&knows(None)) {
        Some("a release before 0.9.0 has served it, which noted no readers")
    } else if facts.0.contains(HAS_PARTNER) && (lacks_one || given.len() < 2) {
        Some("the wallet had a partner, and not every journal of the two is given as --after")
    } else if lacks_one || facts.0.contains(RESTORED_IN_PLACE) {
        Some("its journal was restored from a backup")
    } else if !facts.0.contains(FIRST) {
        Some("no journal that is given is known to be the wallet's first in that head")
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use tempfile::{TempDir, tempdir};

    use super::*;
    use crate::readers::Readers;

    fn new_journal(is_first: bool) -> TempDir {
        let journal = tempdir().unwrap();
        begin(journal.path(), is_first).unwrap();
        journal
    }

    fn know_all(journals: &[&TempDir]) -> bool {
        why_unknown(&Facts::of(journals.iter().map(|it| it.path())).unwrap()).is_none()
    }

    #[test]
    fn a_journal_speaks_for_a_head_only_if_it_has_served_from_the_start() {
        let (first, later, old) = (new_journal(true), new_journal(false), tempdir().unwrap());
        let restored = tempdir().unwrap();
        for fact in Facts::of([first.path()]).unwrap().0 {
            write(&restored.path().join(FOLDER), &fact).unwrap();
        }
        for _start in 0..2 {
            let verdicts = [&first, &later, &old, &restored].map(|journal| {
                Readers::open(journal.path(), false).unwrap();
                know_all(&[journal])
            });
            assert_eq!(verdicts, [true, false, false, false]);
        }
        assert!(know_all(&[&first, &later, &restored]) && !know_all(&[&first, &old]));
    }

    #[tokio::test]
    async fn no_other_journal_stands_in_for_a_partners() {
        let [first, partners, other] = [true, false, false].map(new_journal);
        let [own, partner] = [&first, &partners].map(|it| Readers::open(it.path(), true).unwrap());
        assert!(!know_all(&[&first]), "even if the two have never met");
        own.note_partner(Some(&partner.journal_id)).await.unwrap();
        assert!(know_all(&[&first, &partners]) && !know_all(&[&first, &other]));
        own.note_partner(None).await.unwrap();
        assert!(!know_all(&[&first, &partners]));
    }
}
