//! Copies the log's certified rounds into history, a few at a time.

use std::{io, ops::Range, sync::Arc};

use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::{AppliedRound, Certificate, Header, PublicKey, Round, encoded_len};
use parking_lot::Mutex;
use rangemap::RangeSet;

use super::block::Packer;
use super::holdings::{covers, with};
use super::index::Recent;
use super::kept::{KeptRound, KeptTransfer};
use super::keys::post;
use super::part::{PartFile, PartName};
use super::{Backlog, History};
use crate::{Database, Disk, is_damage};

/// Of the log.
const STEP_BYTES: u64 = 4 << 20;
/// A quiet head's part ends after this long, so that it can be uploaded, and can expire.
pub(super) const PART_MS: u64 = 3_600_000;
/// The main ledger must have moved too, or lying clocks could make a file of every round.
const PART_BLOCKS: u64 = 20;
/// A certificate is as large as five transfers, and vouches for all the headers before it.
const CERTIFICATE_GAP_MS: u64 = 20;
const CERTIFICATE_GAP_ROUNDS: u64 = 16;
/// Rounds in a row with no certificate, with room to spare. An honest member has at most the open
/// rounds under one certificate, and those that were thinned before them.
pub const MOST_UNCERTIFIED: u64 = 2 * (MAX_OPEN_ROUNDS + CERTIFICATE_GAP_ROUNDS);

type Logged = (Arc<Round>, Option<Arc<Certificate>>);

/// Drops the certificates of rounds that follow closely on a certified one.
#[derive(Default)]
pub struct Thinning {
    /// The number and time of the last one kept.
    kept: Option<(u64, u64)>,
}

impl Thinning {
    pub fn apply(&mut self, AppliedRound { header, certificate, .. }: &mut AppliedRound) {
        certificate.take_if(|_| !self.keeps(header));
    }

    /// Ask it of each round that has a certificate.
    fn keeps(&mut self, header: &Header) -> bool {
        let is_close = self.kept.is_some_and(|(number, time_ms)| {
            header.number.abs_diff(number) < CERTIFICATE_GAP_ROUNDS
                && header.time_ms.abs_diff(time_ms) < CERTIFICATE_GAP_MS
        });
        // A receipt cannot pass over a version 1 header without showing all of it. An archive takes a
        // new manifest on the word of the old one's last certificate.
        let keeps = !is_close || header.is_v1() || header.last || header.turns_to().is_some();
        if keeps {
            self.kept = Some((header.number, header.time_ms));
        }
        keeps
    }
}

/// Lost at a crash or an error, and then begun again from the log.
pub struct OpenPart {
    rounds: Range<u64>,
    first_ms: u64,
    first_height: u64,
    /// What its rounds take in the log, which cannot be cut until the part is finished.
    log_bytes: u64,
    thinning: Thinning,
    packer: Packer,
    file: PartFile,
}

impl Database {
    /// One step of copying the log into history. Run it off the log's thread. The log is cut only
    /// behind it, so after an error nothing is lost, and it may be tried again.
    pub fn write_history(&self) -> io::Result<Backlog> {
        self.write_step(&mut self.history().writing.lock())
    }

    /// Gives this member's parts a size of their own. Members log the same rounds, and would otherwise
    /// all index and merge at the same moment. The size follows from the `funds` key, because a
    /// group's nodes share one folder in the object store, and must cut the same parts.
    pub fn stagger_parts(&self, funds: &PublicKey) {
        *self.history().stagger.lock() = funds.0[0];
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
        let indexed = with(self.history().indexed(), 0..self.expired_before());
        done_until.min(end_in(&indexed))
    }

    /// Whether parts have all of these rounds that have not expired.
    pub(crate) fn has_copied(&self, rounds: &Range<u64>) -> bool {
        rounds.is_empty() || covers(&self.history().holdings.lock().done(), rounds)
    }

    /// The certified ones, but for those that a settlement has left out.
    pub(crate) fn rounds_to_copy(&self) -> Range<u64> {
        let (Range { start, end }, last) = (self.readable_rounds(), self.saved());
        start..if last.settled { end.min(last.saved + 1).max(start) } else { end }
    }

    pub(super) fn create_part(&self, draft: &'static str) -> io::Result<PartFile> {
        self.shared.config.require_room(&*self.history().disk)?;
        PartFile::new(self.create_stepped(&*self.history().disk, draft)?.direct(), draft)
    }

    /// From memory, unless history is far behind. None if the log has lost it meanwhile.
    pub(super) fn read_logged(&self, number: u64) -> io::Result<Option<Logged>> {
        match self.round(number).and_then(|round| Ok((round, self.certificate(number)?))) {
            Ok((Some(round), certificate)) => Ok(Some((round, certificate))),
            Err(error) if !is_damage(&error) => Err(error),
            _ => Ok(None),
        }
    }

    fn finish(&self, open: OpenPart) -> io::Result<()> {
        let part = open.finish(&*self.history().disk)?;
        // Until the run is there, readers look through the log.
        let postings = std::mem::take(&mut *self.history().recent.lock()).postings;
        self.publish_part(part, "headwater-draft-index", postings)
    }

    pub(super) fn write_step(&self, writing: &mut Option<OpenPart>) -> io::Result<Backlog> {
        let (history, logged, mut open) = (self.history(), self.rounds_to_copy(), writing.take());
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
            let Some(logged @ (round, _)) = &self.read_logged(number)? else { break };
            let (time_ms, log_bytes) = (round.header.highest_time_ms(), encoded_len(round) as u64);
            let mut part = match open.take() {
                Some(part) => part,
                None => {
                    *history.recent.lock() = Recent::default();
                    OpenPart::new(self.create_part("headwater-draft-part")?, &round.header)
                }
            };
            (part.log_bytes, step_bytes) = (part.log_bytes + log_bytes, step_bytes + log_bytes);
            let is_old = time_ms.saturating_sub(part.first_ms) >= PART_MS
                && round.header.ledger_height >= part.first_height + PART_BLOCKS;
            let most_bytes = self.shared.config.largest_segment_bytes();
            let is_last =
                is_old || part.log_bytes >= part_bytes(most_bytes, *history.stagger.lock());
            part.push(logged, is_last, history.index().secret(), &history.recent)?;
            self.catalog().uncopied = number + 1;
            if is_last {
                return self.finish(part).map(|()| Backlog::Large);
            }
            (open, backlog) = (Some(part), Backlog::Some);
            if step_bytes >= STEP_BYTES {
                backlog = Backlog::Large;
                break;
            }
        }
        *writing = open;
        Ok(backlog)
    }
}

/// How much of the log goes into one part.
fn part_bytes(segment_bytes: u64, stagger: u8) -> u64 {
    segment_bytes - segment_bytes * u64::from(stagger) / 1024
}

impl History {
    /// The rounds that are written, or being written.
    pub(super) fn taken(&self, open: Option<&OpenPart>) -> RangeSet<u64> {
        // In this order, as a share is given up only once it is done.
        let begun = self.shares.rounds().into_iter().chain(open.map(|open| open.rounds.clone()));
        begun.fold(self.holdings.lock().done(), with)
    }
}

impl OpenPart {
    pub(super) fn new(file: PartFile, first: &Header) -> Self {
        let (rounds, first_ms) = (first.number..first.number, first.highest_time_ms());
        let (thinning, packer) = Default::default();
        let first_height = first.ledger_height;
        Self { rounds, first_ms, first_height, log_bytes: 0, thinning, packer, file }
    }

    /// Its rounds so far, and the time of the first.
    pub(super) fn extent(&self) -> (Range<u64>, u64) {
        (self.rounds.clone(), self.first_ms)
    }

    /// Also adds the round's postings to `recent`. The last round keeps its certificate, so that the
    /// part proves itself.
    pub(super) fn push(
        &mut self,
        (round, certificate): &Logged,
        is_last: bool,
        secret: u64,
        recent: &Mutex<Recent>,
    ) -> io::Result<()> {
        assert_eq!(round.header.number, self.rounds.end, "a part's rounds are consecutive");
        let certificate =
            certificate.as_deref().filter(|_| is_last || self.thinning.keeps(&round.header));
        let kept = KeptRound::of_logged(round, certificate);
        self.packer.push(&kept)?;
        self.rounds.end += 1;
        let id = |transfer: &KeptTransfer| round.results.ids[transfer.position as usize];
        let ids: Vec<_> = kept.transfers.iter().map(id).collect();
        let mut recent = recent.lock();
        post(secret, &kept, &ids, &mut recent.postings);
        recent.rounds = self.rounds.clone();
        drop(recent);
        self.file.append(&self.packer.take())
    }

    pub(super) fn finish(mut self, disk: &dyn Disk) -> io::Result<PartName> {
        self.file.append(&self.packer.finish()?)?;
        self.file.finish(disk, self.rounds, self.first_ms)
    }
}

#[test]
fn a_part_takes_three_quarters_of_a_segment_or_more() {
    assert_eq!([0, u8::MAX].map(|stagger| part_bytes(32 << 20, stagger) >> 20), [32, 24]);
}
