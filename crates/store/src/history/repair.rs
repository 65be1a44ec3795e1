//! Finds damage in parts that nobody reads, and writes damaged parts anew.

use std::io;

use super::block::Packer;
use super::holdings::covers;
use super::part::STORED_SUFFIX;
use super::write::Thinning;
use super::{HistoryError, PartName};
use crate::{Database, if_sound};

/// About a mebibyte.
const SCRUBBED_BLOCKS: usize = 16;
const LONGEST_SCRUB_DAYS: u64 = 90;

impl Database {
    /// Or a node that is restarted often would never get to the end.
    pub fn start_scrub_anywhere(&self) {
        let history = self.history();
        let drawers =
            history.chest.drawers().into_iter().map(|it| PartName::before(it.rounds().start));
        let parts: Vec<_> = history.holdings.lock().local().from(PartName::before(0)).collect();
        let parts = if drawers.len() > 0 { drawers.collect() } else { parts };
        let chosen = parts.get(history.disk.secret() as usize % parts.len().max(1));
        *history.scrubbing.lock() = chosen.map(|part| (*part, 0));
    }

    /// About how many mebibytes a second a check of history should read: all of it in a day, if that
    /// leaves the disk to the head, and in [`LONGEST_SCRUB_DAYS`] whatever its size.
    pub fn scrub_pace(&self) -> u64 {
        let shelved: u64 = self.history().volumes.all().iter().map(|it| it.label.part_bytes).sum();
        let holdings = self.history().holdings.lock();
        let mebibytes = holdings.local_bytes().max(holdings.unshelved_bytes() + shelved) >> 20;
        let daily = mebibytes.div_ceil(24 * 3600);
        daily.clamp(1, 16).max(daily.div_ceil(LONGEST_SCRUB_DAYS))
    }

    /// Checks the next few blocks against their hashes. False at the end of a pass over history.
    pub fn scrub_history(&self) -> io::Result<bool> {
        let history = self.history();
        let mut scrubbing = history.scrubbing.lock();
        let (from, first) = scrubbing.take().unwrap_or((PartName::before(0), 0));
        let mut later = history.chest.drawers().into_iter().map(|drawer| drawer.rounds());
        if let Some(next) = later.find(|it| it.end > from.rounds().start) {
            history.open_drawer_with(next.start)?;
        }
        let Some(part) = history.holdings.lock().local().from(from).next() else {
            return Ok(false);
        };
        let (first, mut blocks) = (if part == from { first } else { 0 }, 0);
        if let Some(opened) = history.open_part(part)? {
            blocks = opened.table.blocks();
            for index in (first..blocks).take(SCRUBBED_BLOCKS) {
                history.read_block(part, &opened, index)?;
            }
        }
        history.open_drawer_with(part.rounds().end)?;
        *scrubbing = match first + SCRUBBED_BLOCKS {
            next if next < blocks => Some((part, next)),
            _ => history.holdings.lock().local().from(part).find(|it| *it > part).map(|it| (it, 0)),
        };
        Ok(scrubbing.is_some())
    }

    pub(crate) fn has_unread_parts(&self) -> bool {
        let has_unread_runs = !self.history().unread_runs.lock().is_empty();
        has_unread_runs || !self.history().holdings.lock().unread().is_empty()
    }

    /// Takes back those whose read errors have passed, and likewise the files of their index.
    pub(crate) fn read_parts_again(&self) {
        let history = self.history();
        let holdings = history.holdings.lock();
        let unread =
            holdings.damaged().iter().filter(|it| holdings.unread().overlaps(&it.rounds()));
        let name = |&part: &PartName| match holdings.local().has(part) {
            true => (part, part.to_string()),
            false => (part, part.with(STORED_SUFFIX)),
        };
        let unread: Vec<_> = unread.map(name).collect();
        drop(holdings);
        for (part, name) in unread {
            let read = history.disk.open(&name).and_then(|it| it.read_vec(0, it.size()? as usize));
            if if_sound(read).is_ok() {
                history.holdings.lock().take_back(part);
            }
        }
        history.read_runs_again();
    }

    /// Replaces one damaged part, and the short ones that stood in for it. False if there is none
    /// whose rounds are all at hand.
    pub(super) fn mend_part(&self) -> io::Result<bool> {
        let history = self.history();
        let holdings = history.holdings.lock();
        let ready =
            holdings.damaged().iter().copied().find(|part| covers(holdings.held(), &part.rounds()));
        let Some(damaged) = ready else { return Ok(false) };
        let rounds = damaged.rounds();
        let inside =
            holdings.parts_from(rounds.start).take_while(|it| it.rounds().start < rounds.end);
        let inside: Vec<_> = inside.filter(|part| part.rounds().end <= rounds.end).collect();
        drop(holdings);

        let (mut thinning, mut packer) = (Thinning::default(), Packer::default());
        let mut file = self.create_part("headwater-draft-mended")?;
        for number in rounds.clone() {
            let Some(mut round) = HistoryError::if_here(self.applied_round(number))? else {
                return Ok(false);
            };
            thinning.apply(&mut round);
            packer.push(&(&round).into())?;
            file.append(&packer.take())?;
        }
        file.append(&packer.finish()?)?;
        let mended = file.finish(&*history.disk, rounds, damaged.first_ms())?;
        history.add_part(mended);
        inside.into_iter().filter(|part| *part != mended).for_each(|it| history.remove_part(it));
        Ok(true)
    }
}
