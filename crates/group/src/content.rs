//! What this node's log holds, as far as the group cares.
//!
//! Records reach the log from the leader and from this node's own member, at times the same ones.
//! All pass through [`Content::admit`], which lets each through once.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Certificate, CheckpointRef, Hash, Round, encoded_len};
use headwater_head::{GroupLog, Logged, Target};
use headwater_mutants::mutant;
use headwater_store::{Chosen, Database, Record, Summary, Verdicts};

use crate::bounds::Bounded;
use crate::pair::Pair;

/// Certified rounds stay in memory for followers that are this far behind. Others fetch theirs.
const KEPT_ROUNDS: usize = 512;
const KEPT_BYTES: usize = 32 << 20;
/// A follower gains this much with each portion.
const PORTION_ROUNDS: usize = KEPT_ROUNDS / 32;
pub(crate) const PORTION_BYTES: usize = KEPT_BYTES / 32;

/// A record as an entry carries it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Carried {
    Whole(Record),
    /// A round whose inputs have gone ahead.
    Verdicts(Box<Verdicts>),
}

impl From<Record> for Carried {
    fn from(record: Record) -> Self {
        Self::Whole(record)
    }
}

/// One entry of the group's log, or an image of all that a follower lacks.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Batch<R = Record> {
    pub records: Vec<R>,
    /// A leader wants to close. A `Closing` record cannot be taken back, so it follows only once
    /// this is committed.
    pub proposes_close: bool,
    pub pair: Option<Pair>,
}

/// How far a log goes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Reach {
    pub certified: u64,
    /// The last round and its header's hash, if that is above `certified`.
    uncertified: Option<(u64, Hash)>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Admitted {
    New,
    /// It drops the rounds above this one.
    GoesBackTo(u64),
    Known,
    /// It does not follow on from the log.
    Stray,
}

pub(crate) struct Content {
    facts: Summary,
    certified: u64,
    /// That round's, unless the log has only just started afresh from a checkpoint.
    newest_certificate: Option<Arc<Certificate>>,
    /// The rounds above `base`, which is at most `certified`.
    rounds: VecDeque<Logged>,
    base: u64,
    /// The log on disk has no round up to this one.
    starts_after: u64,
    bytes: usize,
}

impl Content {
    /// Fails if a round that has no certificate cannot be read, and then holds those before it.
    pub fn read(facts: Summary, db: &Database) -> (Self, io::Result<()>) {
        let logged = db.rounds();
        let certified = db.certified().unwrap_or(0).max(logged.start - 1);
        let mut content = Self::new(facts, certified);
        content.starts_after = logged.start - 1;
        content.newest_certificate = db.certificate(certified).ok().flatten();
        let read = (certified + 1..logged.end).try_for_each(|number| {
            let round = db.round(number)?.ok_or(io::ErrorKind::NotFound)?;
            content.push(round);
            Ok(())
        });
        let next = content.last_round() + 1;
        content.facts.chosen.take_if(|chosen| chosen.number() != next);
        (content, read)
    }

    fn new(facts: Summary, certified: u64) -> Self {
        Self {
            facts,
            certified,
            newest_certificate: None,
            rounds: VecDeque::new(),
            base: certified,
            starts_after: certified,
            bytes: 0,
        }
    }

    pub fn newest_certificate(&self) -> Option<&Arc<Certificate>> {
        self.newest_certificate.as_ref()
    }

    pub fn last_round(&self) -> u64 {
        self.base + self.rounds.len() as u64
    }

    /// The last round that this log decides, whether or not it has run.
    pub fn last_chosen(&self) -> u64 {
        self.last_round() + u64::from(self.facts.chosen.is_some())
    }

    /// Call it before the record is admitted.
    pub fn shorten(&self, record: &Record) -> Carried {
        match (record, &self.facts.chosen) {
            (Record::Round(round), Some(chosen)) if chosen.leads_to(round) => {
                Carried::Verdicts(Box::new(Verdicts::of(round)))
            }
            _ => Carried::Whole(record.clone()),
        }
    }

    /// None if this log lacks the round's inputs.
    pub fn restore(&self, verdicts: Verdicts) -> Option<Round> {
        match self.round(verdicts.header.number) {
            Some(round) => (round.header == verdicts.header).then(|| round.clone()),
            None => {
                verdicts.into_round(self.facts.chosen.as_ref()?).ok().filter(Round::is_in_bounds)
            }
        }
    }

    /// Whether this log must go back before it can take that in.
    pub fn has_rival_of(&self, chosen: &Chosen) -> bool {
        chosen.number() > self.certified
            && self.round(chosen.number()).is_some_and(|round| !chosen.decides(round))
    }

    /// Where a node that is far behind must get to, and from which of this node's `checkpoints`.
    ///
    /// A leader that `is_alone` cannot ask its peers for what its log lacks, and only the way from
    /// its newest checkpoint is sure to be whole. No certificate may name that one yet.
    pub fn target(&self, checkpoints: &[CheckpointRef], is_alone: bool) -> Target {
        let named = self.newest_certificate.as_ref().map(|it| it.header.checkpoint);
        let newest_up_to = |last| {
            let own =
                checkpoints.iter().filter(|it| (self.starts_after..=last).contains(&it.number));
            own.max_by_key(|it| it.number).copied()
        };
        let own = match named.filter(|it| it.number >= self.starts_after && !is_alone) {
            _ if mutant("offer-only-named-checkpoints") => None,
            Some(named) => newest_up_to(named.number),
            None => newest_up_to(self.certified),
        };
        Target { number: self.certified, checkpoint: own.or(named).unwrap_or_default() }
    }

    /// The log on disk has no round up to this one.
    pub fn starts_after(&self) -> u64 {
        self.starts_after
    }

    pub fn is_empty(&self) -> bool {
        self.last_round() == 0 && self.facts.best.is_none() && self.facts.pending.is_empty()
    }

    pub fn reach(&self) -> Reach {
        let last = self.rounds.back().map(|(round, _)| &round.header);
        let uncertified = last.filter(|header| header.number > self.certified);
        Reach {
            certified: self.certified,
            uncertified: uncertified.map(|it| (it.number, it.hash())),
        }
    }

    /// Whether an image or a portion starts at or before the end of this log.
    pub fn is_followed_by(&self, image: &[Record]) -> bool {
        let mut last = self.last_round();
        image.iter().all(|record| {
            let number = match record {
                Record::Round(round) => round.header.number,
                Record::Chosen(chosen) => chosen.number(),
                Record::Certified(certificate) => return certificate.number() <= last,
                Record::Rewind(number) => return *number <= last,
                _ => return true,
            };
            let follows = number <= last + 1;
            last = last.max(number);
            follows
        })
    }

    /// The next certified rounds for a log that reaches so far, and as many more as this one has
    /// `gained` since the portion before. None if that is all of them, or memory lacks them.
    pub fn portion(&self, reach: Reach, gained: u64) -> Option<Vec<Record>> {
        let (mut last, mut bytes) = (reach.certified, 0);
        while bytes < PORTION_BYTES && last - reach.certified < PORTION_ROUNDS as u64 {
            (last, bytes) = (last + 1, bytes + encoded_len(self.round(last + 1)?));
        }
        let last = Some(self.next_certified(last + gained)).filter(|&it| it < self.certified)?;
        self.lacking_rounds(reach, last)
    }

    fn lacking_rounds(&self, reach: Reach, last: u64) -> Option<Vec<Record>> {
        let is_shared = |&(number, hash): &(u64, Hash)| {
            self.round(number).is_some_and(|round| round.header.hash() == hash)
        };
        let shared = reach.uncertified.filter(is_shared).map_or(0, |(number, _)| number);
        let mut records = Vec::new();
        for (round, certificate) in self.rounds(reach.certified + 1..=last)? {
            records.extend((round.header.number > shared).then_some(Record::Round(round)));
            records.extend(certificate.map(Record::Certified));
        }
        Some(records)
    }

    /// The records that make a log which reaches so far equal to this one, if memory has them.
    pub fn image(&self, reach: Reach) -> Option<Vec<Record>> {
        let mut records = self.lacking_rounds(reach, u64::MAX)?;
        // In this order, a write that is cut short drops no round that the leader has chosen.
        records.extend(self.facts.chosen.clone().map(Record::Chosen));
        records.push(Record::Rewind(self.last_chosen()));
        // Named in full, so that no new fact is left out. The last three are each node's own.
        let Summary {
            best,
            first,
            holds,
            pending,
            closing,
            ending,
            least_to_publish,
            skipped,
            marks,
            close_reason,
            postponed,
            stall,
            retirements,
            closers,
            settled,
            word_ms,
            successions,
            amending,
            pending_after: _,
            pending_at: _,
            refusable,
            group: _,
            is_plain: _,
            is_damaged: _,
            repairs: _,
            chosen: _,
            // Each node has it from the ledger, and links to no mate in another.
            life: _,
            staying,
            is_left_out,
        } = self.facts.clone();
        records.extend(first.map(Record::Certified));
        records.extend(best.map(Record::Best));
        records.extend([
            Record::Holds(holds),
            Record::Pending { replaces: true, chunks: pending.to_vec() },
        ]);
        records.push(Record::Skipped { replaces: true, transfers: skipped });
        records.extend(close_reason.map(Record::CloseReason));
        records.extend(closing.then_some(Record::Closing));
        // A deposed leader's log may have an order that was never committed.
        let clears = !mutant("keep-uncommitted-orders");
        records.extend(ending.then_some(Record::Ending).or(clears.then_some(Record::NotEnding)));
        let owed = least_to_publish.filter(|_| !mutant("image-without-loss"));
        records.extend(owed.map(Record::Publish));
        records.extend(marks.map(Record::Marks));
        records.push(Record::Postponed(postponed));
        records.push(Record::Refusable(refusable));
        records.extend([Record::Stall(stall), Record::Word(word_ms)]);
        records.extend(amending.or(clears.then(Vec::new)).map(Record::Amending));
        records.extend((!mutant("image-without-the-stay")).then_some(Record::Staying(staying)));
        records.extend(successions.map(Record::Successions));
        records.extend(retirements.map(Record::Retirements));
        records.extend(closers.map(Record::Closers));
        records.extend(settled.map(if is_left_out { Record::LeftOut } else { Record::Settled }));
        // The follower would refuse all for one damaged record. It keeps its own instead.
        records.retain(|it| matches!(it, Record::Round(_)) || it.is_in_bounds());
        Some(records)
    }

    /// Takes the record in, unless it is known or stray. It may be cut down to what it can do.
    pub fn admit(&mut self, record: &mut Record) -> Admitted {
        let facts = &self.facts;
        let new_if = |is_new| if is_new { Admitted::New } else { Admitted::Known };
        let admitted = match record {
            Record::Round(round) => self.admit_round(round),
            Record::Chosen(chosen) if chosen.number() > self.last_round() + 1 => Admitted::Stray,
            Record::Chosen(chosen) => new_if(
                chosen.number() > self.last_round() && Some(&*chosen) != facts.chosen.as_ref(),
            ),
            Record::Certified(first) if first.number() == 0 => new_if(facts.first.is_none()),
            Record::Certified(certificate) => self.admit_certificate(certificate),
            Record::Rewind(number) => {
                *number = self.certified.max(*number);
                let drops_chosen = *number < self.last_chosen();
                self.drop_above(*number).unwrap_or(new_if(drops_chosen))
            }
            Record::Rebase(base) => {
                let goes_back = *base < self.last_round();
                *self = Self::new(std::mem::take(&mut self.facts), *base);
                if goes_back { Admitted::GoesBackTo(*base) } else { Admitted::New }
            }
            Record::Best(it) => new_if(it.outranks(facts.best.as_deref())),
            Record::Holds(holds) => new_if(!holds.is_empty() && *holds != facts.holds),
            Record::Pending { replaces, chunks } => {
                new_if(!*replaces || !facts.pending.iter().eq(chunks))
            }
            Record::Skipped { replaces: true, transfers } => new_if(*transfers != facts.skipped),
            Record::CloseReason(why) => new_if(Some(&*why) != facts.close_reason.as_ref()),
            Record::Closing => new_if(!facts.closing),
            Record::Ending => new_if(!facts.ending),
            Record::NotEnding => new_if(facts.ending),
            Record::Marks(marks) => new_if(Some(&*marks) != facts.marks.as_ref()),
            Record::Publish(least) => new_if(Some(*least) > facts.least_to_publish),
            Record::Postponed(postponed) => new_if(*postponed != facts.postponed),
            Record::Refusable(all) => new_if(*all != facts.refusable),
            Record::Closers(all) => new_if(Some(&*all) != facts.closers.as_ref()),
            Record::Word(time_ms) => new_if(*time_ms != facts.word_ms),
            Record::Amending(all) => {
                new_if(all[..] != *facts.amending.as_deref().unwrap_or_default())
            }
            Record::Successions(all) => new_if(Some(&*all) != facts.successions.as_ref()),
            Record::Settled(_) | Record::LeftOut(_) => new_if(facts.settled.is_none()),
            Record::Retirements(all) => new_if(Some(&*all) != facts.retirements.as_ref()),
            Record::Stall(stall) => new_if(*stall != facts.stall),
            Record::Staying(staying) => new_if(*staying != facts.staying),
            _ => Admitted::New,
        };
        if !matches!(admitted, Admitted::Known | Admitted::Stray) {
            self.facts.apply(record);
        }
        admitted
    }

    fn admit_round(&mut self, round: &Arc<Round>) -> Admitted {
        let number = round.header.number;
        if number <= self.certified
            || self.round(number).is_some_and(|it| it.header == round.header)
        {
            return Admitted::Known;
        }
        if number > self.last_round() + 1 {
            return Admitted::Stray;
        }
        let admitted = self.drop_above(number - 1).unwrap_or(Admitted::New);
        self.push(round.clone());
        admitted
    }

    fn admit_certificate(&mut self, certificate: &Arc<Certificate>) -> Admitted {
        let number = certificate.number();
        if number <= self.certified {
            return Admitted::Known;
        }
        let logged = self.rounds.get_mut((number - self.base - 1) as usize);
        let Some((_, place)) = logged.filter(|(round, _)| round.header == certificate.header)
        else {
            return Admitted::Stray;
        };
        (*place, self.certified) = (Some(certificate.clone()), number);
        self.newest_certificate = Some(certificate.clone());
        while self.base < self.certified
            && (self.rounds.len() > KEPT_ROUNDS || self.bytes > KEPT_BYTES)
            && let Some((round, _)) = self.rounds.pop_front()
        {
            (self.base, self.bytes) = (self.base + 1, self.bytes - encoded_len(&round));
        }
        Admitted::New
    }

    fn round(&self, number: u64) -> Option<&Round> {
        let offset = usize::try_from(number.checked_sub(self.base + 1)?).ok()?;
        self.rounds.get(offset).map(|(round, _)| &**round)
    }

    fn push(&mut self, round: Arc<Round>) {
        self.bytes += encoded_len(&round);
        self.rounds.push_back((round, None));
    }

    /// None if there are none.
    fn drop_above(&mut self, number: u64) -> Option<Admitted> {
        let goes_back = number < self.last_round();
        while let Some((round, _)) = self.rounds.pop_back_if(|(it, _)| it.header.number > number) {
            self.bytes -= encoded_len(&round);
        }
        goes_back.then_some(Admitted::GoesBackTo(number))
    }
}

impl GroupLog for Content {
    fn facts(&self) -> &Summary {
        &self.facts
    }

    fn certified(&self) -> u64 {
        self.certified
    }

    fn rounds(&self, numbers: std::ops::RangeInclusive<u64>) -> Option<Vec<Logged>> {
        let skipped = usize::try_from(numbers.start().checked_sub(self.base + 1)?).ok()?;
        let wanted = self.rounds.iter().skip(skipped);
        Some(
            wanted
                .take_while(|(round, _)| numbers.contains(&round.header.number))
                .cloned()
                .collect(),
        )
    }

    fn next_certified(&self, number: u64) -> u64 {
        let later = self.rounds.iter().skip(number.saturating_sub(self.base + 1) as usize);
        later.filter_map(|(_, it)| Some(it.as_ref()?.number())).next().unwrap_or(self.certified)
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::{
        HeadId, Header, LedgerId, Manifest, Parcel, RoundInputs, RoundResults, Seal, SealVersion,
        SecretKey, Terms, encode,
    };
    use headwater_mutants::with_mutant;

    use super::*;

    /// A round of a little over 256 KiB, and its certificate.
    fn large_round(number: u64) -> [Record; 2] {
        let (ledger, nonce, terms) = (LedgerId([1; 32]), Hash::default(), Terms::default());
        let manifest = Manifest::new(ledger, nonce, terms, Vec::new());
        let header = Header { number, ..Header::first(&manifest) };
        let (parcels, events, forged, signatures, unpaid) = Default::default();
        let inputs = RoundInputs { number, parcels, events, forged };
        let results = RoundResults { ids: vec![Default::default(); 8 << 10], ..Default::default() };
        let round = Round { header: header.clone(), inputs, results };
        let certificate = Certificate { header, signatures, unpaid };
        [Record::Round(Arc::new(round)), Record::Certified(Arc::new(certificate))]
    }

    #[test]
    fn large_rounds_go_a_mebibyte_at_a_time_and_the_image_has_the_rest() {
        let [mut leader, mut follower] = [(); 2].map(|()| Content::new(Summary::default(), 0));
        (1..=14).flat_map(large_round).for_each(|mut record| _ = leader.admit(&mut record));
        let mut reached = Vec::new();
        while let Some(mut portion) = leader.portion(follower.reach(), 0) {
            portion.iter_mut().for_each(|it| assert_eq!(follower.admit(it), Admitted::New));
            reached.push(follower.certified());
        }
        assert_eq!(reached, [4, 8, 12]);
        leader.image(follower.reach()).unwrap().iter_mut().for_each(|it| _ = follower.admit(it));
        assert_eq!((follower.reach(), follower.facts()), (leader.reach(), leader.facts()));
    }

    fn chosen_at(clock_ms: u64) -> Record {
        let (chunks, final_height, proposals) = Default::default();
        let version = SealVersion::V1;
        let seal = Seal { round: 1, version, chunks, clock_ms, final_height, proposals };
        let signature = seal.signed_by(HeadId([1; 32]), &SecretKey::from_seed([1; 32]));
        let parcels = vec![Parcel { seal, signature, chunks: Vec::new() }];
        Record::Chosen(Arc::new(Chosen { previous: Hash::default(), parcels, events: Vec::new() }))
    }

    #[test]
    fn an_image_leaves_a_follower_with_what_its_leader_has_chosen_and_nothing_else() {
        for (leaders, followers) in [(None, Some(1)), (Some(1), None), (Some(1), Some(2))] {
            let [leader, mut follower] = [leaders, followers].map(|clock_ms| {
                let mut log = Content::new(Summary::default(), 0);
                clock_ms.into_iter().for_each(|it| _ = log.admit(&mut chosen_at(it)));
                log
            });
            let mut image = leader.image(follower.reach()).unwrap();
            assert!(follower.is_followed_by(&image));
            image.iter_mut().for_each(|it| _ = follower.admit(it));
            assert_eq!(follower.facts(), leader.facts());
        }
    }

    #[test]
    fn a_record_that_does_not_decode_is_neither_taken_from_a_mate_nor_passed_on() {
        let kinds = [Record::Amending, Record::Closers, Record::Successions, Record::Retirements];
        for mut damaged in kinds.map(|kind| kind(vec![1])) {
            assert!(!damaged.is_in_bounds());
            let unchecked = with_mutant("copy-undecodable-records", || damaged.is_in_bounds());
            assert_eq!(unchecked, Some(true));
            let mut leader = Content::new(Summary::default(), 0);
            leader.admit(&mut damaged);
            assert!(leader.image(leader.reach()).unwrap().is_in_bounds());
        }
    }

    #[test]
    fn an_image_that_clears_an_uncommitted_approval_leaves_no_damage() {
        let leader = Content::new(Summary::default(), 0);
        let mut follower =
            Content::new(Summary { amending: Some(vec![0; 6]), ..<_>::default() }, 0);
        leader.image(follower.reach()).unwrap().iter_mut().for_each(|it| _ = follower.admit(it));
        headwater_head::note_undecodable(&mut follower.facts);
        assert_eq!(follower.facts(), leader.facts());
    }

    #[test]
    fn an_image_has_the_marks_of_a_node_that_was_a_lone_member() {
        let facts = Summary {
            marks: Some(encode(&headwater_marks::Memory::default())),
            close_reason: Some(vec![1]),
            ..Summary::default()
        };
        let (old, mut new) = (Content::new(facts, 0), Content::new(Summary::default(), 0));
        old.image(new.reach()).unwrap().iter_mut().for_each(|record| _ = new.admit(record));
        assert_eq!(new.facts(), old.facts());
    }
}
