//! Makes stand-ins of the sound rounds that damage has cut off from the log.
//!
//! Two members with damage in different rounds can then mend each other.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::{io, sync::Arc};

use headwater_format::{Round, decode};

use crate::files::SegmentId;
use crate::frame::{Kind, Scan};
use crate::{Database, FetchedRound, Record, aside, if_sound};

impl Database {
    /// Looks for the rounds from `first` up to the log's start, in every segment on the disk. Those
    /// may have rounds that were replaced, so the caller says which runs `are_certified`. Does nothing
    /// if it has looked since that start last moved.
    pub fn salvage_rounds(
        &self,
        first: u64,
        are_certified: impl Fn(&[FetchedRound]) -> bool,
    ) -> io::Result<()> {
        let (disk, stand_ins) = (&*self.shared.disk, &self.shared.stand_ins);
        let end = self.rounds().start;
        if stand_ins.salvaged_below.load(Ordering::Relaxed) == end {
            return Ok(());
        }
        let names = disk.list()?;
        let logs = names.iter().filter_map(|it| Some((SegmentId::from_log_name(it)?, &it[..])));
        let files: BTreeMap<_, _> = logs.chain(aside::segments(&names)).collect();
        // A round's certificate may be in the next segment.
        let (mut found, mut unread) = (BTreeMap::<u64, FetchedRound>::new(), None);
        for (id, name) in files {
            let scanned = if_sound(disk.open(name).and_then(|file| Scan::of(&*file, id.tag)));
            let Ok(Some(scan)) = scanned.map_err(|error| unread = Some(error)) else { continue };
            unread = scan.unreadable.or(unread);
            let kept = stand_ins.rounds();
            let frames = scan.frames.iter().filter(|it| {
                matches!(it.kind, Kind::Round | Kind::Certified)
                    && (first..end).contains(&it.number)
                    && !kept.contains(&it.number)
            });
            for frame in frames {
                match decode(frame.payload(&scan.bytes)) {
                    Ok(Record::Round(round)) => {
                        let Round { header, inputs, .. } = Arc::unwrap_or_clone(round);
                        let round = FetchedRound { header, inputs, certificate: None };
                        found.insert(frame.number, round);
                    }
                    Ok(Record::Certified(it)) => {
                        found.entry(frame.number).and_modify(|round| round.certificate = Some(it));
                    }
                    _ => {}
                }
            }
            let last = found.values().rfind(|round| round.certificate.is_some());
            let later = found.split_off(&last.map_or(0, |last| last.header.number + 1));
            let rounds: Vec<_> = std::mem::replace(&mut found, later).into_values().collect();
            for run in rounds.chunk_by(|one, next| one.header.number + 1 == next.header.number) {
                let last = run.iter().rposition(|round| round.certificate.is_some());
                if let Some(run) = last.map(|last| &run[..=last]).filter(|it| are_certified(it)) {
                    self.keep_fetched(run)?;
                }
            }
        }
        unread.map_or(Ok(()), Err)?;
        stand_ins.salvaged_below.store(end, Ordering::Relaxed);
        Ok(())
    }
}
