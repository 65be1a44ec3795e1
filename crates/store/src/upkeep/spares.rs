//! The log's next segment: preparing it, and handing it over.

use std::{io, sync::Arc};

use super::Stock;
use crate::database::Catalog;
use crate::files::{self, SPARE, STEP_BYTES, SegmentId};
use crate::frame::BLOCK_BYTES;
use crate::spans::Spans;
use crate::traffic::Traffic;
use crate::{Aligned, Database, DiskFile};

/// With how much it should hold.
pub(crate) type NewSegment = (SegmentId, Arc<dyn DiskFile>, u64);

/// The next spare, while it is being filled with zeros.
pub(super) struct Unfinished {
    name: String,
    file: Arc<dyn DiskFile>,
    planned_bytes: u64,
}

impl Stock {
    fn activate(&mut self, id: SegmentId, bytes: u64, traffic: Traffic) {
        self.used.insert(id);
        (self.active, self.active_bytes, self.traffic) = (Some(id), bytes, traffic);
    }
}

impl Catalog {
    /// How much of the next spare should be zeros in the end, and by now. It keeps pace with the
    /// log, because filling it all at once holds up the log's syncs.
    fn fill_targets(&self, planned_bytes: u64) -> (u64, u64) {
        let stock = &self.stock;
        let wanted_bytes = if stock.traffic.is_heavy() { 0 } else { planned_bytes };
        let active = self.logged.spans.last().filter(|span| Some(span.id) == stock.active);
        let logged_bytes = active.map_or(0, |span| u64::from(span.bytes.end));
        // Ready when the active segment is four fifths full.
        let paced_bytes = planned_bytes * logged_bytes / stock.active_bytes.max(1) * 5 / 4;
        (wanted_bytes, paced_bytes.max(STEP_BYTES as u64).min(wanted_bytes))
    }

    /// The oldest, or its transfers could stay on the disk long after history has let them expire.
    fn take_free_segment(&mut self) -> Option<SegmentId> {
        self.free_segments().first().copied().inspect(|id| _ = self.stock.used.remove(id))
    }
}

impl Database {
    /// The log's next segment, given what went into the last.
    pub(crate) fn take_segment(&self, traffic: Traffic) -> io::Result<NewSegment> {
        self.shared.config.require_room(&*self.shared.disk)?;
        let secret = self.shared.disk.secret();
        let mut catalog = self.catalog();
        catalog.stock.traffic = traffic;
        let planned_bytes = self.next_segment_bytes(&catalog.stock);
        let stock = &mut catalog.stock;
        let spare = stock.spare.take();
        let id = spare.as_ref().map_or_else(|| next_id(stock, secret), |(id, ..)| *id);
        let bytes = spare.as_ref().map_or(planned_bytes, |(.., bytes)| *bytes);
        stock.activate(id, bytes, traffic);
        if let Some(spare) = spare {
            return Ok(spare);
        }
        let (disk, recycled) = (&*self.shared.disk, catalog.take_free_segment());
        drop(catalog);
        let renamed =
            recycled.is_some_and(|old| disk.rename(&old.log_name(), &id.log_name()).is_ok());
        let file = match renamed {
            true => files::open_to_overwrite(disk, &id.log_name())?,
            false => disk.create(&id.log_name())?,
        };
        disk.sync_directory()?;
        Ok((id, file, bytes))
    }

    /// The same, if nothing need wait for the disk. With the rounds that its opening is to list.
    pub(crate) fn take_ready_segment(
        &self,
        left: &Arc<dyn DiskFile>,
        traffic: Traffic,
    ) -> Option<(NewSegment, Spans)> {
        let Catalog { stock, logged, .. } = &mut *self.catalog();
        let is_light = !stock.traffic.is_heavy() && !traffic.is_heavy();
        let is_ready =
            is_light && stock.has_room && stock.unmarked.is_empty() && stock.left.is_none();
        let spare @ (id, _, bytes) = stock.spare.clone().filter(|_| is_ready)?;
        (stock.spare, stock.left) = (None, Some(left.clone()));
        stock.activate(id, bytes, traffic);
        Some((spare, logged.clone()))
    }

    fn next_segment_bytes(&self, stock: &Stock) -> u64 {
        let config = &self.shared.config;
        // Three to five times the last. Members log the same rounds, and at equal sizes would all
        // index their segments at the same moment.
        let sixteenths = 48 + stock.active.map_or(16, |id| id.tag % 33);
        (u64::from(stock.traffic.bytes) * sixteenths / 16)
            .next_multiple_of(BLOCK_BYTES as u64)
            .clamp(config.smallest_segment_bytes(), config.largest_segment_bytes())
    }

    /// Overwriting blocks that a file already has spares each sync a journal commit.
    pub(super) fn prepare_spare(&self) -> io::Result<()> {
        let (disk, has_room) = (&*self.shared.disk, self.has_room());
        let _closed_after_unlocking = self.catalog().stock.left.take();
        self.catalog().stock.has_room = has_room;
        if !has_room || self.catalog().stock.spare.is_some() {
            return Ok(());
        }
        let unfinished = self.catalog().stock.unfinished.take();
        let unfinished = unfinished.map_or_else(|| self.begin_spare(), Ok)?;
        let Unfinished { name, file, planned_bytes } = &unfinished;
        let (wanted_bytes, due_bytes) = self.catalog().fill_targets(*planned_bytes);
        let (start, step_bytes) =
            (file.size()?.next_multiple_of(BLOCK_BYTES as u64), self.step_bytes());
        for offset in (start..due_bytes).step_by(step_bytes) {
            let zeros = vec![0; step_bytes.min((wanted_bytes - offset) as usize)];
            let written = file.write_blocks(offset, &Aligned::padded(&zeros));
            written.inspect_err(|_| {
                // Half a spare is no use, and the log may need the room.
                let _ = disk.remove(name);
            })?;
        }
        let size = file.size()?;
        if size < wanted_bytes {
            self.catalog().stock.unfinished = Some(unfinished);
            return Ok(());
        }
        file.sync().inspect_err(|_| _ = disk.remove(name))?;
        let bytes = size.clamp(*planned_bytes, self.shared.config.largest_segment_bytes());

        // Opens it now, on a thread that may wait.
        file.durable_handle();
        let secret = disk.secret();
        let id = next_id(&mut self.catalog().stock, secret);
        disk.rename(name, &id.log_name())?;
        disk.sync_directory()?;
        let stock = &mut self.catalog().stock;
        if stock.active.is_some_and(|active| active > id) {
            // The log could not wait, and segments must stay in order.
            stock.used.insert(id);
            self.ask_for_upkeep();
        } else {
            stock.spare = Some((id, unfinished.file, bytes));
        }
        Ok(())
    }

    fn begin_spare(&self) -> io::Result<Unfinished> {
        let disk = &*self.shared.disk;
        let mut catalog = self.catalog();
        let planned_bytes = self.next_segment_bytes(&catalog.stock);
        let recycled = catalog.take_free_segment();
        drop(catalog);
        let name = recycled.map_or(SPARE.into(), SegmentId::log_name);
        let file = match recycled {
            Some(_) => files::open_to_overwrite(disk, &name)?,
            None => disk.create(&name)?,
        };
        Ok(Unfinished { name, file, planned_bytes })
    }
}

fn next_id(stock: &mut Stock, secret: u64) -> SegmentId {
    stock.next_sequence += 1;
    // Never zero, which is what an unused segment is full of.
    SegmentId { sequence: stock.next_sequence - 1, tag: secret | 1 }
}
