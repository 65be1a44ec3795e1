//! Fills holes in history with rounds from others.
//!
//! A hole is filled from its newest round down. The header above it names the hash of that round's,
//! so all that is taken in is tied to this member's own chain. Only below a gap that nobody can fill
//! are the parts of its own object store taken on their certificates alone, and a mate's on its word.

use std::{io, ops::Range};

use headwater_format::{AppliedRound, Hash, Header, Manifest, TransferId, encoded_len};
use headwater_mutants::mutant;
use rangemap::RangeSet;

use super::block::{Packed, Packer};
use super::holdings::{GONE_PREFIX, with};
use super::keys::{Posting, post};
use super::offer::newest_header;
use super::{HistoryError, PartName, check_rounds, decode_part, encode_part};
use crate::{Database, files};

/// The drafts of a part and of its index. The two tasks may run at once.
const ADOPTED: (&str, &str) = ("headwater-draft-adopted", "headwater-draft-adopted-index");
const FILLED: (&str, &str) = ("headwater-draft-filled", "headwater-draft-filled-index");

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Filled {
    Some,
    /// The part has nothing that is wanted next.
    Nothing,
    /// The header to check it against is being downloaded.
    Later,
    False(String),
}

/// Who vouches for what a version 1 header does not.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Trust {
    /// Also for a round that has none before it to be checked against.
    Mate,
    /// Or this member's own log.
    AllPeers,
    SomePeers,
}

/// Each round's ids, and whether the first round could be checked in full.
type Checked = (Vec<Vec<TransferId>>, bool);

/// Rounds that have passed their checks, until there are enough for a part.
pub struct Filling {
    rounds: Range<u64>,
    first: Header,
    /// Of each offer, newest first.
    blocks: Vec<Vec<Packed>>,
    postings: Vec<Posting>,
    unpacked_bytes: u64,
    unproven: RangeSet<u64>,
}

impl Database {
    /// With those that have expired, and without those that a settlement has undone.
    pub(crate) fn rounds_at_hand(&self) -> RangeSet<u64> {
        // In this order, a round that moves from the log to a part is seen in one of them.
        let logged = self.readable_rounds();
        let mut rounds = with(self.history().holdings.lock().at_hand(), logged);
        self.final_snapshot().inspect(|last| rounds.remove(last + 1..u64::MAX));
        rounds
    }

    /// The holes in history, oldest first. Each ends at a round that it has, or with the final one.
    pub fn holes(&self) -> Vec<Range<u64>> {
        let held = self.rounds_at_hand();
        let end = held.last().map_or(1, |newest| newest.end);
        held.gaps(&(1..self.final_snapshot().map_or(end, |last| last + 1))).collect()
    }

    /// The first round of the unbroken history that leads to the snapshot that the head settled on.
    pub fn final_history_from(&self) -> Option<u64> {
        let last = self.final_snapshot()?;
        let first = self.rounds_at_hand().get(&last)?.start.max(self.expired_before()).max(1);
        (first <= last).then_some(first)
    }

    /// The newest hole, also if nobody had its rounds before.
    pub fn newest_hole(&self) -> Option<Range<u64>> {
        self.holes().pop()
    }

    /// The newest hole, or one below it in turn once that one is given up.
    fn hole_in_turn(&self) -> Option<Range<u64>> {
        let (below, holes) = (*self.history().filling_below.lock(), self.holes());
        let newest = holes.last()?;
        let older = holes.iter().rfind(|hole| hole.end < below);
        Some(older.filter(|_| newest.end <= self.history_from()).unwrap_or(newest).clone())
    }

    /// What is still wanted of the hole whose turn it is.
    pub fn wanted_history(&self) -> Option<Range<u64>> {
        self.wanted(&self.history().filling.lock())
    }

    /// Whether peers should not be asked yet. This goes by the hole, as the store does, and not by
    /// what is wanted of it: or each would wait for the other.
    pub fn awaits_object_store(&self) -> bool {
        let Some(hole) = self.newest_hole() else { return false };
        let is_asked_first = self.history().remote.lock().is_asked_first(hole.end - 1);
        is_asked_first || self.lacks_room_to_fetch()
    }

    fn wanted(&self, filling: &Option<Filling>) -> Option<Range<u64>> {
        self.hole_in_turn().map(|hole| wanted_of(hole, filling))
    }

    /// What is still wanted of each hole, oldest first.
    pub(super) fn wanted_of_all(&self) -> Vec<Range<u64>> {
        let filling = self.history().filling.lock();
        self.holes().into_iter().map(|hole| wanted_of(hole, &filling)).collect()
    }

    /// The wanted rounds of an offer, or why it is of no use. They are yet to be checked in full.
    pub fn decode_offer(
        &self,
        manifest: &Manifest,
        offer: &[u8],
    ) -> io::Result<Result<Vec<AppliedRound>, Filled>> {
        let is_false = |error: io::Error| Filled::False(error.to_string());
        let newest = match newest_header(manifest, offer) {
            Ok(newest) => newest,
            Err(error) => return Ok(Err(is_false(error))),
        };
        let filling = self.history().filling.lock();
        let Some(wanted) = self.wanted(&filling).filter(|it| newest.number == it.end - 1) else {
            return Ok(Err(Filled::Nothing));
        };
        let above = filling.as_ref().filter(|it| it.rounds.start == wanted.end);
        let tied = self.tie(&newest, above.map(|filling| filling.first.previous))?;
        Ok(tied.and_then(|()| decode_part(offer).map_err(is_false)).map(|(_, mut rounds)| {
            rounds.retain(|round| wanted.contains(&round.header.number));
            rounds
        }))
    }

    /// Takes what is wanted of these consecutive rounds.
    pub fn fill_history(
        &self,
        manifest: &Manifest,
        rounds: Vec<AppliedRound>,
    ) -> io::Result<Filled> {
        self.fill_on_word(manifest, rounds, Trust::AllPeers)
    }

    pub fn fill_on_word(
        &self,
        manifest: &Manifest,
        rounds: Vec<AppliedRound>,
        trust: Trust,
    ) -> io::Result<Filled> {
        self.fill(manifest, rounds, trust, || self.hole_in_turn())
    }

    /// As [`Self::fill_history`], for the hole that the rounds lie in, whoever's turn it is.
    pub(super) fn fill_out_of_turn(
        &self,
        manifest: &Manifest,
        rounds: Vec<AppliedRound>,
    ) -> io::Result<Filled> {
        let last = rounds.last().map_or(0, |last| last.header.number);
        self.fill(manifest, rounds, Trust::AllPeers, || {
            self.holes().into_iter().find(|it| it.contains(&last))
        })
    }

    /// Takes an offer that no later header leads down to. It must come from this member's own group.
    pub fn fill_below_gap(&self, manifest: &Manifest, offer: &[u8]) -> io::Result<Filled> {
        let _filling = self.history().filling.lock();
        let (part, rounds) = match decode_part(offer) {
            Ok(decoded) => decoded,
            Err(error) => return Ok(Filled::False(error.to_string())),
        };
        match check_rounds(manifest, None, &rounds) {
            Ok(ids) => self.keep_whole(FILLED, part, offer, &rounds, &ids),
            Err(why) => Ok(Filled::False(why.to_string())),
        }
    }

    fn fill(
        &self,
        manifest: &Manifest,
        mut rounds: Vec<AppliedRound>,
        trust: Trust,
        hole: impl FnOnce() -> Option<Range<u64>>,
    ) -> io::Result<Filled> {
        let mut filling = self.history().filling.lock();
        let Some(hole) = hole() else { return Ok(Filled::Nothing) };
        let wanted = wanted_of(hole, &filling);
        if let Some(other) = filling.take_if(|filling| filling.rounds.start != wanted.end) {
            self.store(other)?;
        }
        rounds.retain(|round| wanted.contains(&round.header.number));
        // What only gives errors, here or in the object store, is not given up for an unproven copy.
        let is_worse = |AppliedRound { header, .. }: &AppliedRound| {
            trust == Trust::SomePeers && header.is_v1() && self.keeps(header.number)
        };
        if rounds.last().is_none_or(|last| last.header.number + 1 != wanted.end)
            || rounds.iter().any(is_worse)
        {
            return Ok(Filled::Nothing);
        }
        let last = filling.as_ref().map(|filling| filling.first.previous);
        let (ids, is_first_checked) = match self.check(manifest, &rounds, last)? {
            Ok(checked) => checked,
            Err(filled) => return Ok(filled),
        };
        let taken =
            rounds.iter().zip(&ids).skip(usize::from(!is_first_checked && trust != Trust::Mate));
        let Some(first) = taken.clone().next().map(|(round, _)| round.header.clone()) else {
            return Ok(Filled::Nothing);
        };
        let (rounds, (blocks, postings, unpacked_bytes, unproven)) =
            (wanted.end..wanted.end, Default::default());
        let new =
            Filling { rounds, first: first.clone(), blocks, postings, unpacked_bytes, unproven };
        let mut open = filling.take().unwrap_or(new);
        let (secret, mut packer) = (self.history().index().secret(), Packer::default());
        for (round, ids) in taken {
            let kept = round.into();
            packer.push(&kept)?;
            post(secret, &kept, ids, &mut open.postings);
            if trust == Trust::SomePeers && round.header.is_v1() {
                open.unproven.insert(round.header.number..round.header.number + 1);
            }
            open.unpacked_bytes += encoded_len(round) as u64;
        }
        open.blocks.push(packer.finish()?);
        (open.rounds.start, open.first) = (first.number, first);
        let is_full = open.unpacked_bytes >= self.shared.config.largest_segment_bytes() / 2;
        if is_full || open.rounds.start == wanted.start {
            self.store(open)?;
        } else {
            *filling = Some(open);
        }
        Ok(Filled::Some)
    }

    /// Takes a whole part from this member's object store, so that it need not be uploaded again.
    /// Rounds that a settlement has undone are left out, as no header would vouch for them.
    pub fn adopt_part(
        &self,
        manifest: &Manifest,
        part: PartName,
        bytes: &[u8],
    ) -> io::Result<Filled> {
        let mut rounds = match rounds_of(part, bytes) {
            Ok(rounds) => rounds,
            Err(filled) => return Ok(filled),
        };
        let last = self.final_snapshot().unwrap_or(u64::MAX);
        rounds.retain(|round| round.header.number <= last);
        if rounds.is_empty() {
            return Ok(Filled::Nothing);
        }
        let ids = match self.check(manifest, &rounds, None)? {
            Ok((ids, _)) => ids,
            Err(filled) => return Ok(filled),
        };
        self.keep_adopted(part, bytes, &rounds, &ids)
    }

    /// Likewise, for a part that no later header leads down to. It takes the rounds up to the part's
    /// last certificate, which every member signed.
    pub fn adopt_part_below_gap(
        &self,
        manifest: &Manifest,
        part: PartName,
        bytes: &[u8],
    ) -> io::Result<Filled> {
        let mut rounds = match rounds_of(part, bytes) {
            Ok(rounds) => rounds,
            Err(filled) => return Ok(filled),
        };
        while rounds.pop_if(|round| round.certificate.is_none()).is_some() {}
        if rounds.is_empty() {
            return Ok(Filled::False("it has no certificate".into()));
        }
        let ids = match check_rounds(manifest, None, &rounds) {
            Ok(ids) => ids,
            Err(why) => return Ok(Filled::False(why.to_string())),
        };
        self.keep_adopted(part, bytes, &rounds, &ids)
    }

    /// Keeps the part, or a shorter one if these are only its first rounds.
    fn keep_adopted(
        &self,
        part: PartName,
        bytes: &[u8],
        rounds: &[AppliedRound],
        ids: &[Vec<TransferId>],
    ) -> io::Result<Filled> {
        match part.rounds().start + rounds.len() as u64 == part.rounds().end {
            true => self.keep_whole(ADOPTED, part, bytes, rounds, ids),
            false => encode_part(rounds)
                .and_then(|(part, bytes)| self.keep_whole(ADOPTED, part, &bytes, rounds, ids)),
        }
    }

    fn keep_whole(
        &self,
        (draft, index_draft): (&str, &str),
        part: PartName,
        bytes: &[u8],
        rounds: &[AppliedRound],
        ids: &[Vec<TransferId>],
    ) -> io::Result<Filled> {
        let (history, mut postings) = (self.history(), Vec::new());
        let secret = history.index().secret();
        rounds
            .iter()
            .zip(ids)
            .for_each(|(round, ids)| post(secret, &round.into(), ids, &mut postings));
        self.shared.config.require_room(&*history.disk)?;
        history.write_whole(draft, &part.to_string(), bytes)?;
        history.disk.sync_directory()?;
        self.publish_part(part, index_draft, postings).map(|()| Filled::Some)
    }

    /// `last` is the hash that the last header must have, if history does not tell yet.
    fn check(
        &self,
        manifest: &Manifest,
        rounds: &[AppliedRound],
        last: Option<Hash>,
    ) -> io::Result<Result<Checked, Filled>> {
        let (first, newest) = (&rounds[0].header, &rounds[rounds.len() - 1].header);
        if let Err(filled) = self.tie(newest, last)? {
            return Ok(Err(filled));
        }
        let previous = match first.number.saturating_sub(1) {
            0 => Some(Header::first(manifest)),
            number if first.is_v1() => HistoryError::if_here(self.saved_header(number))?,
            _ => None,
        };
        Ok(match check_rounds(manifest, previous.as_ref(), rounds) {
            Ok(ids) => Ok((ids, previous.is_some() || !first.is_v1())),
            Err(_) if mutant("trust-filled-history") => Ok((vec![Vec::new(); rounds.len()], true)),
            Err(why) => Err(Filled::False(why.to_string())),
        })
    }

    /// Whether `newest` is on this member's chain. `last` is as for [`Self::check`].
    fn tie(&self, newest: &Header, last: Option<Hash>) -> io::Result<Result<(), Filled>> {
        Ok(match last.map_or_else(|| self.own_hash(newest.number), |it| Ok(Some(it)))? {
            None => Err(Filled::Later),
            Some(last) if newest.hash() == last => Ok(()),
            Some(_) => Err(Filled::False("its rounds are not on this member's chain".into())),
        })
    }

    /// The hash of this member's header `number`, which it may lack.
    pub(super) fn own_hash(&self, number: u64) -> io::Result<Option<Hash>> {
        if let Some(last) = self.shared.last.get().filter(|last| last.number() == number) {
            return Ok(Some(last.header.hash()));
        }
        if let Some(hash) = self.history().volumes.header_hash(number) {
            return Ok(Some(hash));
        }
        // A table is on the disk even if its part, and the next, are in a store that is away.
        let part = self.history().holdings.lock().part_of(number);
        if let Some(part) = part
            && let Some(opened) = self.history().open_part(part)?
            && let Some(hash) = opened.table.header_hash(number, part)
        {
            return Ok(Some(hash));
        }
        Ok(match HistoryError::if_here(self.saved_header(number + 1))? {
            Some(next) => Some(next.previous),
            None => HistoryError::if_here(self.saved_header(number))?.map(|own| own.hash()),
        })
    }

    /// Call this when no peer has offered the newest wanted round. With `for_good`, each has said
    /// that it lacks round `end - 1`, which then counts as gone until it turns up.
    pub fn pause_filling(&self, end: u64, for_good: bool) -> io::Result<()> {
        let (history, mut filling) = (self.history(), self.history().filling.lock());
        filling.take().map_or(Ok(()), |open| self.store(open))?;
        let has_older = self.holes().first().is_some_and(|oldest| oldest.end < end);
        *history.filling_below.lock() = if has_older { end } else { u64::MAX };
        if !for_good || self.newest_hole().is_none_or(|hole| hole.end != end) {
            return Ok(());
        }
        history.remote.lock().others_lack_before = end;
        let may_be_stored = history.remote.lock().may_have(end - 1);
        let before = history.holdings.lock().gone_before();
        // History cannot start after its end, so the final rounds are never given up.
        let has_later = self.rounds_at_hand().contains(&end);
        if before != end && has_later && !self.keeps(end - 1) && !may_be_stored {
            history.disk.create(&format!("{GONE_PREFIX}{end}"))?;
            files::ignore_missing(history.disk.remove(&format!("{GONE_PREFIX}{before}")))?;
            history.disk.sync_directory()?;
            history.holdings.lock().set_gone_before(end);
        }
        Ok(())
    }

    fn store(&self, filling: Filling) -> io::Result<()> {
        let (history, Filling { rounds, first, blocks, postings, unproven, .. }) =
            (self.history(), filling);
        history.change_unproven(|all| {
            // An unproven part that only gives errors may come back.
            let replaced = rounds.clone().filter(|it| all.contains(it) && !self.keeps(*it));
            replaced.collect::<Vec<_>>().into_iter().for_each(|it| all.remove(it..it + 1));
            all.extend(unproven);
        })?;
        let mut file = self.create_part(FILLED.0)?;
        blocks.iter().rev().try_for_each(|blocks| file.append(blocks))?;
        let part = file.finish(&*history.disk, rounds, first.highest_time_ms())?;
        let published = self.publish_part(part, FILLED.1, postings);
        self.note_fetched(part);
        published
    }

    /// Indexes a durable part, and shows it to readers. If indexing fails, it is done again later.
    pub(super) fn publish_part(
        &self,
        part: PartName,
        draft: &str,
        postings: Vec<Posting>,
    ) -> io::Result<()> {
        let indexed = self.add_run(draft, part.rounds(), postings);
        self.history().add_part(part);
        if self.is_traffic_heavy() {
            self.history().uncache_old_part();
        }
        indexed
    }
}

fn wanted_of(hole: Range<u64>, filling: &Option<Filling>) -> Range<u64> {
    let goes_on = |it: &&Filling| it.rounds.end == hole.end && it.rounds.start > hole.start;
    hole.start..filling.as_ref().filter(goes_on).map_or(hole.end, |it| it.rounds.start)
}

fn rounds_of(part: PartName, bytes: &[u8]) -> Result<Vec<AppliedRound>, Filled> {
    match decode_part(bytes) {
        Ok((name, rounds)) if name == part => Ok(rounds),
        Ok(_) => Err(Filled::False("it is another part".into())),
        Err(error) => Err(Filled::False(error.to_string())),
    }
}
