//! Copies the log's certified rounds into history, a few at a time.

use std::{io, ops::Range, sync::Arc};

use headwater_format::{AppliedRound, TransferId, encoded_len};
use rangemap::RangeSet;

use super::block::Packer;
use super::holdings::with;
use super::index::Recent;
use super::keys::post;
use super::part::PartFile;
use super::{Backlog, History};
use crate::{Archive, is_damage};

/// Of the log.
const STEP_BYTES: u64 = 4 << 20;
/// A quiet head's part ends after this long, so that it can be uploaded, and can expire.
const PART_MS: u64 = 3_600_000;
/// A certificate is as large as five transfers, and vouches for all the headers before it.
const CERTIFICATE_GAP_MS: u64 = 20;
const CERTIFICATE_GAP_ROUNDS: u64 = 16;

/// Drops the certificates of rounds that follow closely on a certified one.
#[derive(Default)]
pub struct Thinning {
    /// The number and time of the last one kept.
    kept: Option<(u64, u64)>,
}

impl Thinning {
    pub fn apply(&mut self, AppliedRound { header, certificate, .. }: &mut AppliedRound) {
        let is_close = self.kept.is_some_and(|(number, time_ms)| {
            header.number.abs_diff(number) < CERTIFICATE_GAP_ROUNDS
                && header.time_ms.abs_diff(time_ms) < CERTIFICATE_GAP_MS
        });
        // A receipt cannot pass over a version 1 header without showing all of it.
        if is_close && !header.is_v1() && !header.last {
            *certificate = None;
        } else if certificate.is_some() {
            self.kept = Some((header.number, header.time_ms));
        }
    }
}

/// Lost at a crash or an error, and then begun again from the log.
pub struct OpenPart {
    rounds: Range<u64>,
    first_ms: u64,
    /// What its rounds take in the log, which cannot be cut until the part is finished.
    log_bytes: u64,
    thinning: Thinning,
    packer: Packer,
    file: PartFile,
}

impl Archive {
    /// One step of copying the log into history. Run it off the log's thread. The log is cut only
    /// behind it, so after an error nothing is lost, and it may be tried again.
    pub fn write_history(&self) -> io::Result<Backlog> {
        self.write_step(&mut self.history().writing.lock())
    }

    /// Makes all of the log's certified rounds durable in history.
    pub fn flush_history(&self) -> io::Result<()> {
        let mut writing = self.history().writing.lock();
        self.history().shares.wait_for_all();
        while self.write_step(&mut writing)? != Backlog::None {}
        writing.take().map_or(Ok(()), |open| self.finish(open))
    }

    /// The first round from `first` on that history lacks, or has not indexed.
    pub(crate) fn history_covers_until(&self, first: u64) -> u64 {
        let end_in = |rounds: &RangeSet<u64>| rounds.get(&first).map_or(first, |found| found.end);
        let done_until = end_in(&self.history().holdings.lock().done());
        let indexed = with(self.history().index().rounds().clone(), 0..self.expired_before());
        done_until.min(end_in(&indexed))
    }

    pub(super) fn create_part(&self, draft: &'static str) -> io::Result<PartFile> {
        self.shared.config.require_room(&*self.history().disk)?;
        PartFile::create(&*self.history().disk, draft)
    }

    /// With its transfers' ids, and its size in the log. None if the log has lost it meanwhile.
    pub(super) fn read_logged(
        &self,
        number: u64,
    ) -> io::Result<Option<(AppliedRound, Vec<TransferId>, u64)>> {
        let read = self.round(number).and_then(|round| Ok((round, self.certificate(number)?)));
        let (round, certificate) = match read {
            Ok((Some(round), certificate)) => (round, certificate),
            Err(error) if !is_damage(&error) => return Err(error),
            _ => return Ok(None),
        };
        let ids = round.results.applied_ids().into_iter().map(|id| TransferId(id.0)).collect();
        let applied = AppliedRound::new(&round, certificate.map(Arc::unwrap_or_clone));
        Ok(Some((applied, ids, encoded_len(&round) as u64)))
    }

    fn finish(
        &self,
        OpenPart { rounds, first_ms, packer, mut file, .. }: OpenPart,
    ) -> io::Result<()> {
        file.append(&packer.finish()?)?;
        let part = file.finish(&*self.history().disk, rounds, first_ms)?;
        // Until the run is there, readers look through the log.
        let postings = std::mem::take(&mut *self.history().recent.lock()).postings;
        self.publish_part(part, "draft-index", postings)
    }

    fn write_step(&self, writing: &mut Option<OpenPart>) -> io::Result<Backlog> {
        let (history, logged, mut open) = (self.history(), self.certified_rounds(), writing.take());
        let begun = open.as_ref().map_or(0..0, |open| open.rounds.clone());
        let held = history.taken(open.as_ref());
        let wanted = (!logged.is_empty()).then(|| held.gaps(&logged).next()).flatten();
        let goes_on =
            wanted.as_ref().map_or(!held.contains(&begun.end), |it| it.start == begun.end);
        if let Some(open) = open.take_if(|_| !goes_on || begun.start < logged.start) {
            return self.finish(open).map(|()| Backlog::Large);
        }
        let (mut backlog, mut step_bytes) = (Backlog::None, 0);
        for number in wanted.unwrap_or_default() {
            let Some((applied, ids, log_bytes)) = self.read_logged(number)? else { break };
            let time_ms = applied.header.highest_time_ms();
            let mut part = match open.take() {
                Some(part) => part,
                None => history.begin(self.create_part("draft-part")?, number, time_ms),
            };
            history.push(&mut part, applied, &ids)?;
            (part.log_bytes, step_bytes) = (part.log_bytes + log_bytes, step_bytes + log_bytes);
            if part.log_bytes >= self.shared.config.largest_segment_bytes()
                || time_ms.saturating_sub(part.first_ms) >= PART_MS
            {
                return self.finish(part).map(|()| Backlog::Large);
            }
            (open, backlog) = (Some(part), Backlog::Some);
            if step_bytes >= STEP_BYTES {
                backlog = Backlog::Large;
                break;
            }
        }
        if let Some(part) = &mut open {
            part.file.append(&part.packer.take())?;
        }
        *writing = open;
        Ok(backlog)
    }
}

impl History {
    /// The rounds that are written, or being written.
    pub(super) fn taken(&self, open: Option<&OpenPart>) -> RangeSet<u64> {
        // In this order, as a share is given up only once it is done.
        let begun = self.shares.rounds().into_iter().chain(open.map(|open| open.rounds.clone()));
        begun.fold(self.holdings.lock().done(), with)
    }

    fn begin(&self, file: PartFile, first: u64, first_ms: u64) -> OpenPart {
        *self.recent.lock() = Recent { rounds: first..first, postings: Vec::new() };
        let (thinning, packer) = Default::default();
        OpenPart { rounds: first..first, first_ms, log_bytes: 0, thinning, packer, file }
    }

    fn push(
        &self,
        part: &mut OpenPart,
        mut round: AppliedRound,
        ids: &[TransferId],
    ) -> io::Result<()> {
        assert_eq!(round.header.number, part.rounds.end, "a part's rounds are consecutive");
        part.thinning.apply(&mut round);
        part.packer.push(&round)?;
        part.rounds.end += 1;
        let secret = self.index().secret();
        let recent = &mut *self.recent.lock();
        post(secret, &round, ids, &mut recent.postings);
        recent.rounds.end = part.rounds.end;
        Ok(())
    }
}
