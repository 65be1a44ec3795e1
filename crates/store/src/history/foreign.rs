//! Keeps another head's history out. Its files are renamed, and never read or deleted.
//!
//! A part names its head in every header. Tables, the index and markers name none, so they count as
//! foreign wherever anything shows that another head has used the folder.

use std::{io, ops::Range};

use headwater_format::HeadId;

use super::holdings::intersection;
use super::part::{PartName, STORED_SUFFIX, Table};
use super::read::header_in;
use super::{DRAFT_PREFIX, History};
use crate::{Disk, DiskFile, files, if_sound};

/// An empty file says with this name whose the folder is, for when all parts have left it.
const OWNER_PREFIX: &str = "head-";
const FOREIGN_PREFIX: &str = "foreign-";
pub const TASK: &str = "foreign";
pub const TROUBLE: &str = "the data folder has files of another head, which are not used: move \
                           history/foreign-* elsewhere, and start the node again";

pub fn head_of(file: &dyn DiskFile, table: &Table) -> io::Result<HeadId> {
    let read = |bytes: Range<u64>| file.read_vec(bytes.start, bytes.count());
    Ok(header_in(table, table.first_round(), read)?.head)
}

/// Leaves in `names` only this head's files, and returns whether the folder has others. With
/// `is_data_own`, the data folder around it names this head.
pub fn sort_out(disk: &dyn Disk, names: &mut Vec<String>, head: HeadId, is_data_own: bool) -> bool {
    let had_any = names.extract_if(.., |name| name.starts_with(FOREIGN_PREFIX)).count() > 0;
    let head_in = |name: &String| {
        let Some(part) = PartName::parse(name) else { return Ok(None) };
        if_sound(disk.open(name).and_then(|file| head_of(&*file, &Table::read(&*file, part)?)))
    };
    // Reading every part would hold up the start. Each is checked when it is first opened.
    let parts = names.iter().filter(|name| PartName::parse(name).is_some());
    let sample = parts.clone().take(2).chain(parts.rev().take(1));
    let heads: Vec<_> = sample.filter_map(|name| head_in(name).ok()?).collect();
    let own_name = format!("{OWNER_PREFIX}{head}");
    let is_named = names.contains(&own_name);
    let is_all_own = (is_named || is_data_own || !heads.is_empty())
        && heads.iter().all(|other| *other == head)
        && names.iter().all(|name| !name.starts_with(OWNER_PREFIX) || *name == own_name);

    let is_foreign = |name: &mut String| {
        let is_waste = files::is_trash(name) || name.starts_with(DRAFT_PREFIX);
        // A part that gives errors stays, as it is checked when it is first opened.
        !is_all_own
            && !is_waste
            && *name != own_name
            && head_in(name).is_ok_and(|it| it != Some(head))
    };
    let (parts, others): (Vec<_>, Vec<_>) =
        names.extract_if(.., is_foreign).partition(|name| PartName::parse(name).is_some());
    let (owners, others): (Vec<_>, Vec<_>) =
        others.into_iter().partition(|name| name.starts_with(OWNER_PREFIX));
    // What shows that they are foreign goes last, so after a crash or an error the next start does
    // the same.
    let steps = [others, parts, owners];
    let mut moving = steps.iter().filter(|names| !names.is_empty());
    let moved = moving.try_for_each(|names| {
        names.iter().try_for_each(|name| set_aside(disk, name))?;
        disk.sync_directory()
    });
    if moved.is_ok() && names.iter().any(|name| name.ends_with(STORED_SUFFIX)) {
        let _ = name_owner(disk, head);
    }
    had_any || steps.iter().any(|names| !names.is_empty())
}

/// Before a part leaves the disk. It lasts once the folder is synced.
pub fn name_owner(disk: &dyn Disk, head: HeadId) -> io::Result<()> {
    let name = format!("{OWNER_PREFIX}{head}");
    disk.open(&name).or_else(|_| disk.create(&name)).map(drop)
}

fn set_aside(disk: &dyn Disk, name: &str) -> io::Result<()> {
    disk.rename(name, &format!("{FOREIGN_PREFIX}{name}"))
}

impl History {
    /// For a part that turns out foreign later. Its rounds are filled in, and indexed again.
    pub(super) fn disown(&self, part: PartName) {
        let mut runs = self.index().runs().to_vec();
        runs.retain(|run| run.rounds().any(|it| !intersection(&it, &part.rounds()).is_empty()));
        self.replace_runs(&runs, None);
        self.holdings.lock().give_up(part);
        self.troubles.lock().insert(TASK, TROUBLE.into());
        // If this fails, the next start finds it again.
        let _ = self.disk.sync_directory().and_then(|()| set_aside(&*self.disk, &part.to_string()));
    }
}
