//! The transfers in this member's lane, until their clients have been told how they ended.
//!
//! Invariant: they are in lane order, so those that have run, and those that are `pending`, come
//! first. None is called `pending` before it is on disk, and none that is on disk is refused before
//! its end is too: a restart or a new leader would offer it again.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use headwater_format::{Answer, Chunk, Hash, Round, Transfer, TransferId};
use headwater_mutants::mutant;
use headwater_store::{Record, Skipped, SkippedTransfer};

use super::Promised;
use super::doubles::Doubles;
use super::screen::Screen;
use super::verdicts::Verdicts;
use crate::evidence::Evidence;
use crate::jobs::checks::CheckedChunk;
use crate::jobs::open_rounds::Run;
use crate::jobs::verdicts::{Asker, Question};
use crate::lanes::{Placed, weight};
use crate::outbox::{LogPosition, Outbox};
use crate::request::Ticket;

/// The transfers of one chunk.
struct Open {
    /// How many transfers had entered the lane before it.
    number: u64,
    chunk: Chunk,
    /// No ticket once it is answered, or if its client was connected to an earlier process.
    waiting: Vec<(Option<Ticket>, TransferId)>,
    since_us: u64,
    /// The round that ran it, and its first position there.
    placed: Option<(Arc<Round>, u32)>,
    pending: Pending,
    /// It has been in the lane only once, so it can have had no effect before.
    is_first_offer: bool,
    /// While the screen counts it as part of the lane.
    screened: Option<Arc<CheckedChunk>>,
}

/// How far a chunk is on its way to being answered `pending`.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pending {
    No,
    Writing { logged_at: LogPosition },
    Told,
}

#[derive(Clone, Copy)]
struct Place {
    /// Its chunk's.
    number: u64,
    offset: usize,
    is_doubted: bool,
}

impl Open {
    fn weight(&self) -> usize {
        weight(self.chunk.byte_len(), self.chunk.count())
    }

    fn ids(&self) -> impl Iterator<Item = TransferId> {
        self.waiting.iter().map(|(_, id)| *id)
    }

    /// The answer `pending` for those of its transfers that cannot have had an effect yet. History
    /// is asked about the others.
    fn tell_pending(
        &self,
        transfers: &[(usize, &[u8])],
        evidence: Evidence,
        verdicts: &mut Verdicts,
        out: &mut Outbox,
    ) -> Vec<(Ticket, Answer)> {
        let (mut answers, mut offsets, mut questions) = (Vec::new(), Vec::new(), Vec::new());
        let are_unapplied = evidence.have_unspent_inputs(transfers.iter().map(|it| it.1));
        for (&(offset, bytes), is_unapplied) in transfers.iter().zip(are_unapplied) {
            if is_unapplied {
                answers.extend(self.waiting[offset].0.map(|ticket| (ticket, Answer::Pending)));
            } else {
                offsets.push(offset);
                questions.push(Question::ran(bytes, None));
            }
        }
        if !questions.is_empty() {
            verdicts.ask(Asker::Pending { chunk: self.number, offsets }, questions, evidence, out);
        }
        answers
    }

    /// Answers those that its round has applied.
    fn tell_saved(&mut self, answers: &mut Vec<(Ticket, Answer)>) {
        let Some((round, first)) = &self.placed else { return };
        let saved = Answer::Saved { snapshot: round.header.number };
        for (position, (ticket, _)) in (*first..).zip(&mut self.waiting) {
            let applied = ticket.take_if(|_| round.results.skip_reason(position).is_none());
            answers.extend(applied.map(|ticket| (ticket, saved)));
        }
    }

    /// What to ask history about the rest.
    fn questions(&self) -> impl Iterator<Item = (Ticket, Question)> {
        // Only a chunk that was offered again can have had an effect outside its round.
        let is_owed =
            self.pending == Pending::Told || !self.is_first_offer || self.placed.is_none();
        let transfers = (0..).zip(self.waiting.iter().zip(self.chunk.transfers()));
        transfers.filter_map(move |(offset, (&(ticket, _), bytes))| {
            let (ticket, placed) = (ticket?, self.placed.as_ref());
            let skipped = placed.and_then(|(round, at)| round.results.skip_reason(at + offset));
            Some((ticket, Question::ran(bytes, skipped).owed_if(is_owed)))
        })
    }

    /// Those that its round has skipped.
    fn skipped(&self) -> impl Iterator<Item = SkippedTransfer> {
        let transfers = (0..).zip(self.waiting.iter().zip(self.chunk.transfers()));
        transfers.filter_map(|(offset, (&(_, id), bytes))| {
            let (round, first) = self.placed.as_ref()?;
            let reason = round.results.skip_reason(first + offset)?;
            Some(SkippedTransfer { id, reason, bytes: bytes.to_vec() })
        })
    }
}

#[derive(Default)]
pub(super) struct Outcomes {
    open: VecDeque<Open>,
    transfers: usize,
    weight: usize,
    /// How many transfers have ever left.
    ended: u64,
    /// Chunks that the lane has yet to be given.
    for_lane: Vec<(Chunk, Option<Arc<CheckedChunk>>)>,
    promised: Promised,
    /// For the bytes of each restored transfer, its newest copy.
    restored: HashMap<Vec<u8>, Place>,
    /// Chunks numbered below this were restored.
    restored_end: u64,
    doubles: Doubles,
    /// Those with a skipped transfer, each until the record of its end is durable.
    ending: VecDeque<(Open, LogPosition)>,
}

impl Outcomes {
    /// Those in the lane.
    pub fn transfers(&self) -> usize {
        self.transfers
    }

    /// Those that have left the lane, and wait for the log.
    pub fn ending(&self) -> usize {
        self.ending.iter().map(|(open, _)| open.chunk.count()).sum()
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn ended(&self) -> u64 {
        self.ended
    }

    pub fn oldest_us(&self) -> Option<u64> {
        self.open.front().map(|open| open.since_us)
    }

    pub fn promised(&self) -> &Promised {
        &self.promised
    }

    pub fn take_for_lane(&mut self) -> Vec<(Chunk, Option<Arc<CheckedChunk>>)> {
        std::mem::take(&mut self.for_lane)
    }

    pub fn open(
        &mut self,
        chunk: Chunk,
        screened: Option<Arc<CheckedChunk>>,
        waiting: Vec<(Option<Ticket>, TransferId)>,
        since_us: u64,
    ) {
        self.for_lane.push((chunk.clone(), screened.clone()));
        let (number, is_first_offer) = (self.ended + self.transfers as u64, screened.is_some());
        let (placed, pending) = (None, Pending::No);
        let open =
            Open { number, chunk, waiting, since_us, placed, pending, is_first_offer, screened };
        self.transfers += open.chunk.count();
        self.weight += open.weight();
        self.open.push_back(open);
    }

    /// Offers again what an earlier process answered `pending`.
    pub fn restore(&mut self, chunk: Chunk, is_doubted: bool, now_us: u64) {
        let id_of = |bytes| Transfer::decode_with_id(bytes).map(|(id, _)| id).unwrap_or_default();
        let waiting = chunk.transfers().map(|bytes| (None, id_of(bytes))).collect();
        let number = self.ended + self.transfers as u64;
        let places = (0..).map(|offset| Place { number, offset, is_doubted });
        for (bytes, place) in chunk.transfers().zip(places) {
            self.note_double(bytes);
            self.restored.insert(bytes.to_vec(), place);
        }
        self.open(chunk, None, waiting, now_us);
        self.mark_told(self.open.len() - 1);
        self.restored_end = self.ended + self.transfers as u64;
    }

    /// The log no longer has these restored chunks. Only the transfers that a client has sent again
    /// stay, as new submissions. The lane must be filled anew.
    pub fn drop_restored(&mut self, hashes: &[Hash], out: &mut Outbox) {
        for mut open in std::mem::take(&mut self.open) {
            if open.number < self.restored_end && hashes.contains(&open.chunk.hash()) {
                open.chunk.transfers().for_each(|bytes| _ = self.restored.remove(bytes));
                let transfers = open.waiting.iter().zip(open.chunk.transfers());
                let resent = transfers.filter_map(|((ticket, _), bytes)| ticket.and(Some(bytes)));
                let chunk = Chunk::pack_up_to(usize::MAX, resent).pop();
                let dropped = open.waiting.extract_if(.., |(ticket, _)| ticket.is_none());
                self.promised.close(dropped.map(|(_, id)| id));
                let dropped = open.chunk.count() - open.waiting.len();
                self.transfers -= dropped;
                self.ended += dropped as u64;
                self.weight -= open.weight();
                self.doubles.remove_chunk(open.number);
                let Some(chunk) = chunk else { continue };
                out.append(Record::Pending { replaces: false, chunks: vec![chunk.clone()] });
                // A new number, as questions to history name their transfers by the old offsets.
                (open.number, open.chunk) = (open.number + dropped as u64, chunk);
                self.weight += open.weight();
            }
            self.open.push_back(open);
        }
    }

    pub fn doubles(&self) -> &Doubles {
        &self.doubles
    }

    /// The restored copy of these bytes, if there is one, gets a newer one beside it.
    pub fn note_double(&mut self, bytes: &[u8]) {
        if let Some(place) = self.restored.get(bytes) {
            self.doubles.add(place.number, place.offset, weight(bytes.len(), 1));
        }
    }

    pub fn is_doubted(&self, bytes: &[u8]) -> bool {
        self.restored.get(bytes).is_some_and(|place| place.is_doubted)
    }

    /// Makes `ticket` the client of a restored transfer with these very bytes, if there is one. Its
    /// id would not do: it may never have been judged, and so may fail for its witnesses.
    pub fn adopt(
        &mut self,
        ticket: Ticket,
        bytes: &[u8],
        evidence: Evidence,
        verdicts: &mut Verdicts,
        out: &mut Outbox,
    ) -> Option<Vec<(Ticket, Answer)>> {
        let &Place { number, offset, .. } =
            self.restored.get(bytes).filter(|_| !mutant("resend-as-new"))?;
        let at = self.open.binary_search_by_key(&number, |open| open.number).ok()?;
        let open = self.open.get_mut(at).filter(|open| open.waiting[offset].0.is_none())?;
        open.waiting[offset].0 = Some(ticket);
        Some(open.tell_pending(&[(offset, bytes)], evidence, verdicts, out))
    }

    /// A copy that already ran does no harm: this one is skipped, and history gives the answer.
    /// The first ones end by their `runs` instead.
    pub fn offer_again(&mut self, runs: &[Run]) {
        let (mut runs, mut is_first) = (runs.iter(), true);
        self.for_lane.clear();
        for open in &mut self.open {
            let run = runs.next().filter(|run| is_first && run.chunk == open.chunk.hash());
            is_first = run.is_some();
            open.placed = run.map(|run| (run.round.clone(), run.first_position));
            (open.screened, open.is_first_offer) = (None, false);
            self.for_lane.extend(run.is_none().then(|| (open.chunk.clone(), None)));
        }
    }

    /// Notes where a round ran this member's chunks.
    pub fn place(&mut self, placed: &Placed, screen: &mut Screen) {
        let mut position = placed.first_position;
        let unplaced = self.open.partition_point(|open| open.placed.is_some());
        for open in self.open.range_mut(unplaced..).take(placed.chunks) {
            if let Some(checked) = open.screened.take() {
                screen.on_executed(checked.transfers.iter());
            }
            open.placed = Some((placed.round.clone(), position));
            position += open.chunk.count() as u32;
        }
    }

    /// The answers for those whose rounds are saved, or all if no more will be, which is when it `is_over`.
    pub fn answer_finished(
        &mut self,
        is_over: bool,
        evidence: Evidence,
        verdicts: &mut Verdicts,
        out: &mut Outbox,
    ) -> Vec<(Ticket, Answer)> {
        let (mut answers, mut questions) = (Vec::new(), Vec::new());
        let (mut hashes, mut ending) = (Vec::new(), Vec::new());
        let is_saved =
            |(round, _): &(Arc<Round>, u32)| round.header.number <= evidence.horizon.saved;
        // Until it has caught up, a peer may hand back a later copy of a restored chunk.
        let is_sure = |open: &Open| evidence.is_state_current || self.restored_end <= open.number;
        let is_finished = |open: &mut Open| {
            is_over || (open.placed.as_ref().is_some_and(is_saved) && is_sure(open))
        };
        while let Some(mut open) = self.open.pop_front_if(is_finished) {
            self.transfers -= open.chunk.count();
            self.ended += open.chunk.count() as u64;
            self.weight -= open.weight();
            self.doubles.remove_chunk(open.number);
            if !self.restored.is_empty() {
                open.chunk.transfers().for_each(|bytes| _ = self.restored.remove(bytes));
            }
            open.placed.take_if(|placed| !is_saved(placed));
            open.tell_saved(&mut answers);
            // One that the head has ended without stays in the log, as its bytes are all that can
            // prove a look-up's `rejected`.
            if open.pending == Pending::No || open.placed.is_none() {
                questions.extend(open.questions());
                continue;
            }
            hashes.push(open.chunk.hash());
            let mut transfers = Skipped::default();
            transfers.extend(open.skipped());
            if transfers.is_empty() {
                self.retire(&open);
                continue;
            }
            // It comes before their end, so that a restart finds one or the other.
            if open.pending == Pending::Told && !mutant("forget-skipped") {
                out.append(Record::Skipped { replaces: false, transfers });
            }
            ending.push(open);
        }
        if !hashes.is_empty() {
            let ended_at = out.append(Record::Ended(hashes));
            self.ending.extend(ending.into_iter().map(|open| (open, ended_at)));
        }
        let has_ended = |(_, at): &mut (Open, LogPosition)| {
            is_over || out.is_durable(*at) || mutant("refuse-before-sync")
        };
        while let Some((open, _)) = self.ending.pop_front_if(has_ended) {
            self.retire(&open);
            questions.extend(open.questions());
        }
        verdicts.ask_for_clients(questions, evidence, out);
        answers
    }

    /// Look-ups no longer find it `pending`.
    fn retire(&self, open: &Open) {
        if open.pending == Pending::Told {
            let mut skipped = Skipped::default();
            skipped.extend(open.skipped().filter(|_| !mutant("forget-skipped")));
            if !skipped.is_empty() {
                self.promised.add_skipped(&skipped);
            }
            self.promised.close(open.ids());
        }
    }

    /// Writes the waiting transfers to the log, once nothing has moved for `wait_us`.
    pub fn log_if_stalled(&mut self, saved_us: u64, wait_us: u64, out: &mut Outbox) {
        let unlogged = self.open.partition_point(|open| open.pending != Pending::No);
        if let Some(oldest_us) = self.oldest_us()
            && unlogged < self.open.len()
            && !out.has_log_failed()
            && out.reached_or_wake(oldest_us.max(saved_us).saturating_add(wait_us))
        {
            let chunks = self.open.range(unlogged..).map(|it| it.chunk.clone()).collect();
            let logged_at = out.append(Record::Pending { replaces: false, chunks });
            let written = self.open.range_mut(unlogged..);
            written.for_each(|open| open.pending = Pending::Writing { logged_at });
        }
    }

    /// The answer `pending` for those that have reached the disk.
    pub fn tell_pending(
        &mut self,
        evidence: Evidence,
        verdicts: &mut Verdicts,
        out: &mut Outbox,
    ) -> Vec<(Ticket, Answer)> {
        let mut answers = Vec::new();
        let mut next = self.open.partition_point(|open| open.pending == Pending::Told);
        while let Some(open) = self.open.get(next)
            && let Pending::Writing { logged_at } = open.pending
            && (out.is_durable(logged_at) || mutant("pending-before-sync"))
        {
            let transfers: Vec<_> = open.chunk.transfers().enumerate().collect();
            answers.extend(open.tell_pending(&transfers, evidence, verdicts, out));
            self.mark_told(next);
            next += 1;
        }
        answers
    }

    /// The answers for transfers that were about to be called `pending`, given what history says.
    pub fn pending_unless_final(
        &mut self,
        chunk: u64,
        verdicts: impl Iterator<Item = (usize, Answer)>,
    ) -> Vec<(Ticket, Answer)> {
        let Some(open) = self.open.iter_mut().find(|open| open.number == chunk) else {
            return Vec::new();
        };
        let answer = |(offset, verdict): (usize, Answer)| {
            let ticket = &mut open.waiting[offset].0;
            match verdict.is_final() {
                true => Some((ticket.take()?, verdict)),
                false => Some(((*ticket)?, Answer::Pending)),
            }
        };
        verdicts.filter_map(answer).collect()
    }

    fn mark_told(&mut self, index: usize) {
        let open = &mut self.open[index];
        open.pending = Pending::Told;
        self.promised.open(open.ids().zip(open.chunk.transfers()));
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.open.is_empty(), self.transfers == 0, "the count is of the open transfers");
    }
}
