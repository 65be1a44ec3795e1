//! The transfers in this member's lane, until their clients have been told how they ended.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use headwater_format::{Answer, Chunk, Round, Transfer, TransferId, decode};
use headwater_store::{Horizon, Record};

use crate::job::{Case, Task};
use crate::lanes::{ChunkId, weight};
use crate::{Member, Ticket};

/// Transfers whose answer is being looked for in history. Past this, a refusal is given unlooked.
const MAX_JUDGING: usize = 16_384;
const CASES_PER_JOB: usize = 512;
/// Outdated `pending` records are dropped from the log once they weigh this much. A restart offers
/// them again with the live ones, and together they must fit a lane's tail.
const MAX_STALE_WEIGHT: usize = crate::intake::MAX_OPEN_WEIGHT / 2;

/// The transfers of one chunk.
struct Open {
    chunk_id: ChunkId,
    chunk: Chunk,
    /// No ticket once it is answered, or if its client was connected to an earlier process.
    waiting: Vec<(Option<Ticket>, TransferId)>,
    since_us: u64,
    /// The round that ran it, and its first position there.
    placed: Option<(Arc<Round>, u32)>,
    promise: Promise,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Promise {
    None,
    Writing { logged_at: u64 },
    Given,
}

/// Who wants a list of verdicts.
pub(crate) enum Asker {
    Clients(Vec<Ticket>),
    /// Before these transfers of an open chunk are answered `pending`, in case they are resends.
    Promise {
        chunk_id: ChunkId,
        offsets: Vec<usize>,
    },
}

#[derive(Default)]
pub(crate) struct Outcomes {
    /// In lane order. Promised ones come first.
    open: VecDeque<Open>,
    pub transfers: usize,
    pub weight: usize,
    judging: usize,
    /// What look-ups answer `pending` for, with the number of open copies.
    promised: BTreeMap<TransferId, (usize, Bytes)>,
    /// Of the transfers in the log's `pending` records that have had their outcome.
    stale_weight: usize,
}

impl Outcomes {
    pub fn open(
        &mut self,
        chunk_id: ChunkId,
        chunk: Chunk,
        waiting: Vec<(Option<Ticket>, TransferId)>,
        since_us: u64,
    ) {
        self.transfers += chunk.count();
        self.weight += weight(chunk.byte_len(), chunk.count());
        let (placed, promise) = (None, Promise::None);
        self.open.push_back(Open { chunk_id, chunk, waiting, since_us, placed, promise });
    }

    /// Notes where `round` ran these chunks of this member's.
    pub fn place(&mut self, chunk_ids: &[ChunkId], round: &Arc<Round>, mut position: u32) {
        // A part that was taken back from peers has no open chunks.
        let unplaced = self.open.iter_mut().skip_while(|open| open.placed.is_some());
        for (open, _) in unplaced.zip(chunk_ids).take_while(|(open, id)| open.chunk_id == **id) {
            open.placed = Some((round.clone(), position));
            position += open.chunk.count() as u32;
        }
    }

    pub fn oldest_us(&self) -> Option<u64> {
        self.open.front().map(|open| open.since_us)
    }

    pub fn can_judge(&self, queued: usize) -> bool {
        self.judging + queued < MAX_JUDGING
    }

    pub fn promised(&self, id: &TransferId) -> Option<Bytes> {
        self.promised.get(id).map(|(_, bytes)| bytes.clone())
    }

    fn give_promise(&mut self, index: usize) {
        let open = &mut self.open[index];
        open.promise = Promise::Given;
        for ((_, id), bytes) in open.waiting.iter().zip(open.chunk.transfers()) {
            self.promised.entry(*id).or_insert_with(|| (0, Bytes::copy_from_slice(bytes))).0 += 1;
        }
    }

    fn pop_if(&mut self, is_over: impl Fn(&Open) -> bool) -> Option<Open> {
        let open = self.open.pop_front_if(|open| is_over(open))?;
        self.transfers -= open.chunk.count();
        self.weight -= weight(open.chunk.byte_len(), open.chunk.count());
        Some(open)
    }

    fn retire_promise(&mut self, open: &Open) {
        if open.promise != Promise::None {
            self.stale_weight += weight(open.chunk.byte_len(), open.chunk.count());
        }
        for (_, id) in open.waiting.iter().filter(|_| open.promise == Promise::Given) {
            if let Some((copies, _)) = self.promised.get_mut(id) {
                *copies -= 1;
                if *copies == 0 {
                    self.promised.remove(id);
                }
            }
        }
    }
}

impl Member {
    /// Offers again what an earlier process answered `pending`.
    pub(crate) fn restore_promises(&mut self, chunks: Vec<Chunk>) {
        for chunk in chunks {
            let id_of =
                |bytes| Transfer::decode_with_id(bytes).map(|(id, _)| id).unwrap_or_default();
            let waiting = chunk.transfers().map(|bytes| (None, id_of(bytes))).collect();
            let chunk_id = self.lanes.extend_tail(self.me, chunk.clone(), None);
            self.outcomes.open(chunk_id, chunk, waiting, self.now.mono_us);
            self.outcomes.give_promise(self.outcomes.open.len() - 1);
        }
    }

    /// A copy that already ran does no harm: this one is skipped, and history gives the answer.
    pub(crate) fn offer_open_again(&mut self) {
        for open in &mut self.outcomes.open {
            open.chunk_id = self.lanes.extend_tail(self.me, open.chunk.clone(), None);
            open.placed = None;
        }
    }

    pub(crate) fn answer_transfers(&mut self) {
        let Horizon { saved, settled } = self.horizon();
        let (mut answers, mut cases) = (Vec::new(), Vec::new());
        let saved_round =
            |open: &Open| open.placed.clone().filter(|it| it.0.header.number <= saved);
        let is_over = settled || self.has_waited_in_vain();
        while let Some(open) = self.outcomes.pop_if(|open| is_over || saved_round(open).is_some()) {
            let placed = saved_round(&open);
            let (now_us, delay_us) = (self.now.mono_us, self.pacer.save_delay_us());
            let waited_us = now_us.saturating_sub(open.since_us);
            self.intake.admission.on_answered(open.chunk.count(), waited_us, delay_us, now_us);
            // After a settlement these bytes are all that can prove a look-up's `rejected`.
            if !settled {
                self.outcomes.retire_promise(&open);
            }
            for (offset, (&(ticket, _), bytes)) in
                (0..).zip(open.waiting.iter().zip(open.chunk.transfers()))
            {
                let Some(ticket) = ticket else { continue };
                let ran = placed.as_ref().map(|(round, first)| {
                    (round.header.number, round.results.skip_reason(first + offset))
                });
                match ran {
                    Some((snapshot, None)) => answers.push((ticket, Answer::Saved { snapshot })),
                    _ => cases.push((ticket, Case::ran(bytes, ran.and_then(|it| it.1)))),
                }
            }
        }
        self.tell(answers);
        self.judge(cases);
        if !settled {
            self.drop_stale_promises();
            self.make_promises();
        }
    }

    /// In a stall, writes the waiting transfers to the log, and then answers `pending`.
    fn make_promises(&mut self) {
        let unpromised = self.outcomes.open.partition_point(|open| open.promise != Promise::None);
        let wait_us = self.tuning.pending_after_ms.saturating_mul(1000);
        if let Some(oldest_us) = self.outcomes.oldest_us()
            && unpromised < self.outcomes.open.len()
            && !self.log_failed
            && self.is_due(oldest_us.max(self.votes.saved_us).saturating_add(wait_us))
        {
            let chunks =
                self.outcomes.open.range(unpromised..).map(|it| it.chunk.clone()).collect();
            let logged_at = self.append(Record::Pending { replaces: false, chunks });
            let written = self.outcomes.open.range_mut(unpromised..);
            written.for_each(|open| open.promise = Promise::Writing { logged_at });
        }
        let mut next = self.outcomes.open.partition_point(|open| open.promise == Promise::Given);
        while let Some(open) = self.outcomes.open.get(next)
            && matches!(open.promise, Promise::Writing { logged_at } if logged_at <= self.durable)
        {
            let (mut answers, mut offsets, mut cases) = (Vec::new(), Vec::new(), Vec::new());
            for (offset, bytes) in open.chunk.transfers().enumerate() {
                if self.has_unspent_input(bytes) {
                    answers.extend(open.waiting[offset].0.map(|ticket| (ticket, Answer::Pending)));
                } else {
                    offsets.push(offset);
                    cases.push(Case::ran(bytes, None));
                }
            }
            if !cases.is_empty() {
                self.ask_history(Asker::Promise { chunk_id: open.chunk_id, offsets }, cases);
            }
            self.tell(answers);
            self.outcomes.give_promise(next);
            next += 1;
        }
    }

    /// If so, the transfer was never applied, and history need not be searched for it.
    fn has_unspent_input(&self, bytes: &[u8]) -> bool {
        let (Some(state), Ok(transfer)) = (&self.state, decode::<Transfer>(bytes)) else {
            return false;
        };
        transfer.body.inputs.iter().any(|input| state.entry(input).is_some())
    }

    /// Whether the head has settled without this transfer. That needs no history, which may be cut.
    pub(crate) fn is_left_out(&self, bytes: &[u8]) -> bool {
        let last = self.ledger.final_certificate.as_ref().map(|it| &it.header);
        self.state.as_ref().is_some_and(|state| Some(state.header()) == last)
            && self.has_unspent_input(bytes)
    }

    fn drop_stale_promises(&mut self) {
        let outcomes = &mut self.outcomes;
        let is_all_stale = outcomes.open.front().is_none_or(|open| open.promise == Promise::None);
        let limit = if is_all_stale { 0 } else { MAX_STALE_WEIGHT };
        if outcomes.stale_weight > limit {
            outcomes.stale_weight = 0;
            let live = outcomes.open.iter().take_while(|open| open.promise != Promise::None);
            let chunks = live.map(|open| open.chunk.clone()).collect();
            self.append(Record::Pending { replaces: true, chunks });
        }
    }

    /// Answers these from history, which may show that another copy was saved.
    pub(crate) fn judge(&mut self, cases: Vec<(Ticket, Case)>) {
        let mut cases = cases.into_iter().peekable();
        while cases.peek().is_some() {
            let (tickets, cases) = cases.by_ref().take(CASES_PER_JOB).unzip();
            self.ask_history(Asker::Clients(tickets), cases);
        }
    }

    fn ask_history(&mut self, asker: Asker, mut cases: Vec<Case>) {
        cases.iter_mut().for_each(|case| case.is_left_out = self.is_left_out(&case.bytes));
        self.outcomes.judging += cases.len();
        self.run(Task::Judge { asker, cases, at: self.horizon() });
    }

    pub(crate) fn on_verdicts(&mut self, asker: Asker, verdicts: Vec<Answer>) {
        self.outcomes.judging -= verdicts.len();
        let answers = match asker {
            Asker::Clients(tickets) => tickets.into_iter().zip(verdicts).collect(),
            Asker::Promise { chunk_id, offsets } => {
                let mut open = self.outcomes.open.iter_mut();
                let Some(open) = open.find(|open| open.chunk_id == chunk_id) else { return };
                let answer = |(offset, verdict): (usize, Answer)| {
                    let ticket = &mut open.waiting[offset].0;
                    match verdict.is_final() {
                        true => Some((ticket.take()?, verdict)),
                        false => Some(((*ticket)?, Answer::Pending)),
                    }
                };
                offsets.into_iter().zip(verdicts).filter_map(answer).collect()
            }
        };
        self.tell(answers);
    }
}
