//! Volumes come and go, and what they make needless is removed.

use std::{cmp::Reverse, io, sync::Arc};

use super::label::{LABEL_BYTES, key_of};
use super::pages::put_checked;
use super::{Objects, Volume, VolumeName};
use crate::files::ignore_missing;
use crate::history::holdings::{covers, with};
use crate::history::part::STORED_SUFFIX;
use crate::history::{Filled, History};
use crate::{Database, is_damage};

/// An empty file says that the store may have pieces of a volume that was never finished.
pub const BEGUN_SUFFIX: &str = ".begun";
/// A label gets this name until the store has nothing of that volume.
const WASTE_SUFFIX: &str = ".waste";
/// The disk keeps a stored part's table for each so many bytes of its limit. With one, peers can stand
/// in for a store that is away.
const BYTES_PER_TABLE: u64 = 256 << 10;

/// Also says whether it was only begun.
pub fn parse_waste(name: &str) -> Option<(VolumeName, bool)> {
    let begun = VolumeName::parse_with(name, BEGUN_SUFFIX);
    Some((begun.or(VolumeName::parse_with(name, WASTE_SUFFIX))?, begun.is_some()))
}

impl History {
    pub(super) fn add_volume(&self, volume: Volume) -> io::Result<()> {
        let name = volume.label.name;
        let draft = format!("headwater-draft-{:016x}", name.id);
        self.write_whole(&draft, &name.to_string(), &volume.file())?;
        crate::history::foreign::name_owner(&*self.disk, self.head)?;
        self.disk.sync_directory()?;
        self.change_volumes(|all| all.push(Arc::new(volume)));
        Ok(())
    }

    fn change_volumes(&self, change: impl FnOnce(&mut Vec<Arc<Volume>>)) {
        let (lost, mut holdings) = (self.lost.lock().clone(), self.holdings.lock());
        let mut all = self.volumes.all.lock();
        change(&mut all);
        all.sort_by_key(|it| (it.rounds().start, Reverse(it.rounds().end)));
        holdings.set_shelved(all.iter().map(|it| it.rounds()).collect(), &lost);
    }

    /// Its rounds become a hole, unless other volumes or parts have them.
    fn give_up_volume(&self, name: VolumeName) -> io::Result<()> {
        ignore_missing(self.disk.rename(&name.to_string(), &name.with(WASTE_SUFFIX)))?;
        self.disk.sync_directory()?;
        self.volumes.waste.lock().push(name.with(WASTE_SUFFIX));
        self.change_volumes(|all| all.retain(|it| it.label.name != name));
        Ok(())
    }

    /// Passes on a read of that volume. After damage, the volume is made again from the parts.
    pub(super) fn or_give_up<T>(&self, volume: &Volume, read: io::Result<T>) -> io::Result<T> {
        if read.as_ref().is_err_and(is_damage) {
            self.give_up_volume(volume.label.name)?;
        }
        read
    }
}

impl Database {
    /// Oldest first.
    pub fn volumes(&self) -> Vec<VolumeName> {
        self.history().volumes.all().iter().map(|volume| volume.label.name).collect()
    }

    /// Takes a volume that an earlier disk of this node left in the store. It blocks.
    pub fn adopt_volume(&self, name: VolumeName, objects: &dyn Objects) -> io::Result<Filled> {
        let history = self.history();
        let is_waste = history.volumes.waste.lock().contains(&name.with(WASTE_SUFFIX));
        let is_behind = self.rounds_at_hand().last().is_some_and(|it| it.end > name.last);
        let is_wanted =
            !is_waste && is_behind && !covers(&history.volumes.rounds(), &name.rounds());
        let Some(config) = history.volumes.config.get().filter(|_| is_wanted) else {
            return Ok(Filled::Nothing);
        };
        let sealed = objects.get(&name.to_string(), 0..LABEL_BYTES)?.unwrap_or_default();
        let Some(volume) = Volume::unseal(&sealed, key_of(name, &config.key), name, history.head)
        else {
            return Ok(Filled::False("it is damaged, or was made under another key".into()));
        };
        match self.own_hash(name.last)? {
            None => Ok(Filled::Later),
            Some(own) if own == volume.label.last_header => {
                history.add_volume(volume).map(|()| Filled::Some)
            }
            Some(_) => Ok(Filled::False("its rounds are not on this member's chain".into())),
        }
    }

    /// Gives up those that the store has lost, and puts back any label that it lacks. It blocks.
    pub fn audit_volumes(&self, objects: &Arc<dyn Objects>) -> io::Result<()> {
        for volume in self.history().volumes.all() {
            let (name, sealed) = (volume.label.name.to_string(), volume.sealed());
            if objects.get(&name, 0..LABEL_BYTES)?.is_none_or(|found| found != sealed) {
                let end =
                    super::pages::stream(&volume, objects).try_page(volume.label.summary.pages - 1);
                if crate::if_sound(self.history().or_give_up(&volume, end))?.is_some()
                    && self.volumes().contains(&volume.label.name)
                {
                    put_checked(&**objects, &name, &sealed)?;
                }
            }
        }
        Ok(())
    }

    /// One that lies within another, or is past the operator's limit. False if there is none.
    pub(super) fn give_up_needless(&self) -> io::Result<bool> {
        let mut covered = self.deletable_before();
        let is_needless = |it: &VolumeName| std::mem::replace(&mut covered, it.last + 1) > it.last;
        let needless = self.volumes().into_iter().find(is_needless);
        needless.map_or(Ok(false), |it| self.history().give_up_volume(it).map(|()| true))
    }

    /// Whether a limit on history's age keeps the index and the tables well within their room.
    pub(super) fn fits_under_limit(&self) -> bool {
        let (history, bytes) = (self.history(), self.shared.config.history_bytes);
        let tables = history.holdings.lock().stored().count() as u64;
        let has_limit = history.keep_ms.lock().is_some();
        has_limit
            && Some(2 * history.index_bytes()) <= self.room_for_index()
            && 2 * tables * BYTES_PER_TABLE <= bytes
    }

    /// For a volume that an earlier disk left in the store. Does nothing unless it has expired, or
    /// this disk's own have its rounds. Audit those first, as a backup's may be gone.
    pub fn discard_if_needless(&self, name: VolumeName) -> io::Result<()> {
        let (history, file) = (self.history(), name.with(WASTE_SUFFIX));
        if self.is_needless(name) && !history.volumes.waste.lock().contains(&file) {
            history.disk.create(&file)?;
            history.volumes.waste.lock().push(file);
        }
        Ok(())
    }

    /// Whether it is none of this disk's, and has expired or this disk's own have its rounds.
    pub fn is_needless(&self, name: VolumeName) -> bool {
        let covered = with(self.history().volumes.rounds(), 0..self.deletable_before());
        covers(&covered, &name.rounds()) && !self.volumes().contains(&name)
    }

    /// The oldest go first, while the local index is too large.
    pub(super) fn drop_shelved_runs(&self) {
        let (history, room) = (self.history(), self.room_for_index().unwrap_or(u64::MAX));
        let mut runs = history.index().runs().to_vec();
        let shelved = with(history.volumes.rounds(), 0..self.expired_before());
        let mut bytes: u64 = runs.iter().map(|run| run.bytes()).sum();
        runs.sort_by_key(|run| run.rounds().next().map(|rounds| rounds.start));
        for run in runs {
            if bytes > room && run.rounds().all(|rounds| covers(&shelved, &rounds)) {
                bytes -= run.bytes();
                history.replace_runs(&[run], None);
            }
        }
    }

    /// Forgets the oldest stored part, if a catalog has it. False if the disk has few enough.
    pub(super) fn drop_shelved_table(&self, objects: &Arc<dyn Objects>) -> io::Result<bool> {
        let (history, most) = (self.history(), self.shared.config.history_bytes / BYTES_PER_TABLE);
        let mut uncatalogued = history.volumes.uncatalogued.lock();
        let Some(part) = history.holdings.lock().table_to_drop(most as usize, &uncatalogued) else {
            return Ok(false);
        };
        let Some(volume) = history.volumes.with_round(part.rounds().start) else {
            return Ok(false);
        };
        let catalogued = self.catalogued(&volume, part.rounds(), objects);
        if catalogued.inspect_err(|_| _ = uncatalogued.insert(part))? != [part]
            || volume.rounds().end < part.rounds().end
        {
            uncatalogued.insert(part);
        } else if history.holdings.lock().shelve(part) {
            history.close_part(part);
            history.discard(&part.with(STORED_SUFFIX));
        }
        Ok(true)
    }

    /// Deletes one volume's objects. False if there is none.
    pub(super) fn clear_waste(&self, objects: &dyn Objects) -> io::Result<bool> {
        let history = self.history();
        let Some(file) = history.volumes.waste.lock().first().cloned() else { return Ok(false) };
        // If it fails, the others come first.
        history.volumes.waste.lock().rotate_left(1);
        let (name, is_only_begun) = parse_waste(&file).expect("it was listed by its name");
        let exists = |name: &str| objects.get(name, 0..1).map(|found| found.is_some());
        // A backup may have been made while it was begun, and it may since have replaced others.
        let is_whole = is_only_begun && exists(&name.to_string())?;
        if !is_whole && !self.volumes().contains(&name) {
            objects.delete(&name.to_string())?;
            let mut pieces = 0;
            while exists(&name.piece(pieces))? {
                pieces += 1;
            }
            // From the end, so that the next try finds the rest.
            (0..pieces).rev().try_for_each(|piece| objects.delete(&name.piece(piece)))?;
        }
        ignore_missing(history.disk.remove(&file))?;
        history.volumes.waste.lock().retain(|it| *it != file);
        Ok(true)
    }
}
