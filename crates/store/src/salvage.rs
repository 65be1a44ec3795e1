//! Makes stand-ins of the sound rounds that are on the disk, but no longer in the log.
//!
//! So one bad round costs only itself, and members whose bad rounds differ can mend each other.

use std::collections::{BTreeMap, HashMap};
use std::{io, ops::Range, sync::Arc};

use headwater_format::{Certificate, Hash, Header, Manifest, Round, decode};
use headwater_mutants::mutant;

use crate::files::SegmentId;
use crate::frame::{Kind, Scan};
use crate::{Database, FetchedRound, Record, aside, if_sound};

/// By their hashes, the headers that a certificate vouches for, each with its own if it has one.
#[derive(Default)]
struct Certified(HashMap<Hash, Option<Arc<Certificate>>>);

impl Certified {
    fn add(&mut self, certificate: Arc<Certificate>) {
        self.0.entry(certificate.header.previous).or_default();
        self.0.insert(certificate.header.hash(), Some(certificate));
    }

    fn vouch_for(&mut self, Round { header, inputs, .. }: Round) -> Option<FetchedRound> {
        let certificate = self.0.get(&header.hash())?.clone();
        self.0.entry(header.previous).or_default();
        Some(FetchedRound { header, inputs, certificate }).filter(FetchedRound::has_its_inputs)
    }
}

impl Database {
    /// Segments also have rounds that were replaced, so a round counts only if it leads to a logged
    /// certificate that no stay has undone, or to the `best`. Does nothing if it has just looked for the same.
    pub fn salvage_rounds(
        &self,
        wanted: Range<u64>,
        best: &Arc<Certificate>,
        manifest: &Manifest,
    ) -> io::Result<()> {
        let counts = |header: &Header| {
            let is_undone = manifest.has_undone(header.edition(), || header.reference());
            header.head == best.header.head && (!is_undone || mutant("salvage-undone-rounds"))
        };
        let (disk, stand_ins) = (&*self.shared.disk, &self.shared.stand_ins);
        let is_same = |(done, by): &(Range<u64>, u64)| {
            done.start <= wanted.start && (done.end, *by) == (wanted.end, best.number())
        };
        if wanted.is_empty() || stand_ins.salvaged.lock().as_ref().is_some_and(is_same) {
            return Ok(());
        }
        let names = disk.list()?;
        let logs = names.iter().filter_map(|it| Some((SegmentId::from_log_name(it)?, &it[..])));
        let logs = logs.filter(|(id, _)| self.may_have(*id, &wanted));
        let files: BTreeMap<_, _> = logs.chain(aside::segments(&names)).collect();
        let (mut certified, mut unread) = (Certified::default(), None);
        certified.add(best.clone());
        // Backwards, as what vouches for a round is logged after it.
        for (id, name) in files.into_iter().rev() {
            let opened = disk.open(name).or_else(|error| aside::open(disk, name).or(Err(error)));
            let scanned = if_sound(opened.and_then(|file| Scan::of(&*file, id.tag)));
            let Ok(Some(scan)) = scanned.map_err(|error| unread = Some(error)) else { continue };
            unread = scan.unreadable.or(unread);
            let frames = scan.frames.iter().rev().filter(|it| {
                matches!(it.kind, Kind::Round | Kind::Certified) && it.number >= wanted.start
            });
            let (mut rounds, kept) = (Vec::new(), stand_ins.rounds());
            for frame in frames {
                match decode(&frame.payload(&scan.bytes)) {
                    Ok(Record::Certified(it)) if counts(&it.header) => certified.add(it),
                    Ok(Record::Round(it)) => {
                        rounds.extend(certified.vouch_for(Arc::unwrap_or_clone(it)));
                    }
                    _ => {}
                }
            }
            let number = |round: &FetchedRound| round.header.number;
            rounds.retain(|it| wanted.contains(&number(it)) && !kept.contains(&number(it)));
            rounds.reverse();
            let mut runs = rounds.chunk_by(|one, next| number(one) + 1 == number(next));
            runs.try_for_each(|run| self.keep_fetched(run))?;
        }
        unread.map_or(Ok(()), Err)?;
        *stand_ins.salvaged.lock() = Some((wanted, best.number()));
        Ok(())
    }

    /// Whether that segment may have any of these rounds, or a certificate that follows them.
    fn may_have(&self, id: SegmentId, rounds: &Range<u64>) -> bool {
        let meets = |it: &Range<u64>| it.start <= rounds.end && rounds.start < it.end;
        self.span(id).is_none_or(|span| meets(&span.rounds) || meets(&span.certificates))
            || self.catalog().stock.kept.contains(&id)
    }
}
