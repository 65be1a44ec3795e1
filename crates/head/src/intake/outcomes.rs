//! The transfers in this member's lane, until a saved round has run them.
//!
//! Invariant: they are in lane order, so those that have run come first.

use std::collections::VecDeque;
use std::sync::Arc;

use headwater_format::{Answer, Chunk, Invalid, Round};
use headwater_state::Checked;
use headwater_step::{CheckedChunk, Placed, SLICE_BYTES, weight};

use super::logged::Logged;
use super::resends::Resends;
use super::screen::Screen;
use crate::jobs::verdicts::Question;
use crate::outbox::Outbox;
use crate::request::Ticket;

/// Who waits for the transfers of a chunk.
pub(super) enum Waiting {
    Clients(Vec<Ticket>),
    /// Their numbers among the [`Logged`], who answers for them.
    Logged(Vec<u64>),
}

/// The transfers of one chunk.
struct Open {
    chunk: Chunk,
    waiting: Waiting,
    since_us: u64,
    /// The round that ran it, and its first position there.
    placed: Option<(Arc<Round>, u32)>,
    /// It has been in the lane only once, so it can have had no effect before.
    is_first_offer: bool,
    /// The screen counts it as part of the lane.
    is_screened: bool,
}

impl Open {
    fn weight(&self) -> usize {
        weight(self.chunk.byte_len(), self.chunk.count())
    }

    /// The snapshot that has the transfer, or why its round skipped it, if one ran it.
    fn result(&self, offset: u32) -> Result<Answer, Option<Invalid>> {
        let (round, first) = self.placed.as_ref().ok_or(None)?;
        let saved = Ok(Answer::Saved { snapshot: round.header.number });
        round.results.skip_reason(first + offset).map_or(saved, |reason| Err(Some(reason)))
    }
}

#[derive(Default)]
pub(super) struct Outcomes {
    open: VecDeque<Open>,
    transfers: usize,
    weight: usize,
    /// How many transfers have ever left.
    ended: u64,
    /// So many of the newest chunks may not be in the log.
    unlogged: usize,
    /// Chunks that the lane has yet to be given.
    for_lane: Vec<(Chunk, Option<Arc<CheckedChunk>>)>,
}

impl Outcomes {
    pub fn transfers(&self) -> usize {
        self.transfers
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn ended(&self) -> u64 {
        self.ended
    }

    /// How many transfers have ever come.
    pub fn entered(&self) -> u64 {
        self.ended + self.transfers as u64
    }

    pub fn oldest_us(&self) -> Option<u64> {
        self.open.front().map(|open| open.since_us)
    }

    pub fn take_for_lane(&mut self) -> Vec<(Chunk, Option<Arc<CheckedChunk>>)> {
        std::mem::take(&mut self.for_lane)
    }

    /// Packs transfers that the screen has admitted. Each comes with a ticket, or with its number.
    pub fn add(
        &mut self,
        admitted: Vec<(u64, Checked)>,
        waiting: fn(Vec<u64>) -> Waiting,
        since_us: u64,
    ) {
        let chunks = Chunk::pack_up_to(SLICE_BYTES, admitted.iter().map(|it| &it.1.bytes()[..]));
        let mut admitted = admitted.into_iter();
        for chunk in chunks {
            let (who, mut transfers): (_, Vec<_>) = admitted.by_ref().take(chunk.count()).unzip();
            transfers.iter_mut().zip(chunk.shared_transfers()).for_each(|(it, to)| it.move_to(to));
            let checked = Arc::new(CheckedChunk { hash: chunk.hash(), transfers });
            self.for_lane.push((chunk.clone(), Some(checked)));
            let (waiting, placed) = (waiting(who), None);
            let open =
                Open { chunk, waiting, since_us, placed, is_first_offer: true, is_screened: true };
            self.transfers += open.chunk.count();
            self.weight += open.weight();
            self.unlogged += 1;
            self.open.push_back(open);
        }
    }

    /// A copy that already ran does no harm: this one is skipped, and history gives the answer.
    pub fn offer_again(&mut self) {
        self.for_lane = self.open.iter().map(|open| (open.chunk.clone(), None)).collect();
        for open in &mut self.open {
            (open.placed, open.is_screened, open.is_first_offer) = (None, false, false);
        }
    }

    /// Notes where a round ran this member's chunks.
    pub fn place(&mut self, placed: &Placed, screen: &mut Screen) {
        let mut position = placed.first_position;
        let unplaced = self.open.partition_point(|open| open.placed.is_some());
        for open in self.open.range_mut(unplaced..).take(placed.chunks) {
            if std::mem::take(&mut open.is_screened) {
                screen.on_executed(open.chunk.count());
            }
            open.placed = Some((placed.round.clone(), position));
            position += open.chunk.count() as u32;
        }
    }

    /// Ends those whose rounds are `saved`, or all if no more will be, which is when it `is_over`.
    pub fn finish(
        &mut self,
        (saved, is_over): (u64, bool),
        logged: &mut Logged,
        resends: &mut Resends,
        replies: &mut super::Replies,
    ) {
        let is_saved = |(round, _): &(Arc<Round>, u32)| round.header.number <= saved;
        let is_finished = |open: &mut Open| is_over || open.placed.as_ref().is_some_and(is_saved);
        while let Some(mut open) = self.open.pop_front_if(is_finished) {
            self.transfers -= open.chunk.count();
            self.ended += open.chunk.count() as u64;
            self.weight -= open.weight();
            open.placed.take_if(|placed| !is_saved(placed));
            let results = (0..).map(|offset| open.result(offset));
            let tickets = match &open.waiting {
                Waiting::Clients(tickets) => tickets,
                Waiting::Logged(numbers) => {
                    numbers.iter().zip(results).for_each(|(&it, ran)| logged.on_ran(it, ran));
                    continue;
                }
            };
            // Only a chunk that was offered again can have had an effect outside its round.
            let is_owed = !open.is_first_offer || open.placed.is_none();
            for (at, (&ticket, result)) in tickets.iter().zip(results).enumerate() {
                resends.leave_lane(ticket, result.is_ok());
                match result {
                    Ok(saved) => replies.answers.push((ticket, saved)),
                    Err(skipped) => {
                        let bytes = open.chunk.transfers().nth(at).expect("one for each ticket");
                        let question = Question::ran(bytes, skipped).owed_if(is_owed);
                        logged.makers.on_skipped(question.bytes.clone(), self.entered());
                        replies.questions.push((ticket, question));
                    }
                }
            }
        }
        self.unlogged = self.unlogged.min(self.open.len());
    }

    /// Writes the waiting transfers to the log, once nothing has moved for `wait_us`.
    pub fn log_if_stalled(
        &mut self,
        (saved_us, wait_us): (u64, u64),
        logged: &mut Logged,
        resends: &mut Resends,
        out: &mut Outbox,
    ) {
        if let Some(oldest_us) = self.oldest_us()
            && self.unlogged > 0
            && !out.has_log_failed()
            && out.reached_or_wake(oldest_us.max(saved_us).saturating_add(wait_us))
        {
            let first = self.open.len() - std::mem::take(&mut self.unlogged);
            for open in self.open.range_mut(first..) {
                if let Waiting::Clients(tickets) = &open.waiting {
                    tickets.iter().for_each(|&ticket| resends.leave_lane(ticket, false));
                    open.waiting = Waiting::Logged(logged.add(&open.chunk, tickets, out));
                }
            }
        }
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.open.is_empty(), self.transfers == 0, "the count is of the open transfers");
    }
}
