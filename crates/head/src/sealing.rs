//! From lanes to an executed round: take in parts, seal this member's own, and execute.

use std::sync::Arc;

use headwater_format::limits::{MAX_APPROVED, MAX_MEMBERS, MAX_OPEN_ROUNDS, MAX_PART_BYTES};
use headwater_format::{
    Chunk, Claim, Domain, Part, Proposals, Seal, Signature, lane_order, next_ledger_height,
};
use headwater_store::Record;

use crate::checking::HEAVY_ROUND_TRANSFERS;
use crate::job::Task;
use crate::lanes::FullRound;
use crate::pacing::{Demand, Progress};
use crate::{Member, Message};

/// With this much of its lane unsealed, a member has a round's worth and does not wait for more.
const BACKLOG_WEIGHT: usize = MAX_PART_BYTES / 4;
/// After this many transfers, the effects so far go out before execution carries on.
const TRANSFERS_PER_POLL: usize = 512;

pub(crate) struct Sealing {
    /// This member has sealed every round up to here.
    pub sealed: u64,
    pub wants_end: bool,
    /// The final height in each member's newest seal.
    pub heard_heights: [u64; MAX_MEMBERS],
    /// What the last seal said, to tell when there is something new to say.
    said_height: u64,
    said_proposals: Proposals,
}

impl Sealing {
    pub fn new(wants_end: bool) -> Self {
        let said_proposals = Proposals::default();
        Self {
            sealed: 0,
            wants_end,
            heard_heights: [0; MAX_MEMBERS],
            said_height: 0,
            said_proposals,
        }
    }
}

impl Member {
    pub(crate) fn on_chunk(&mut self, peer: usize, chunk: Chunk) -> Result<(), &'static str> {
        if !self.lanes.tail_has_room(peer, &chunk) {
            return Err("it streamed too much without sealing");
        }
        self.lanes.extend_tail(peer, chunk, None);
        Ok(())
    }

    /// The link vouches for the sender, so the signature only matters when the seal is handed back.
    pub(crate) fn on_seal(
        &mut self,
        peer: usize,
        seal: Seal,
        signature: Signature,
    ) -> Result<(), &'static str> {
        self.check_seal(&seal)?;
        self.sealing.heard_heights[peer] = seal.final_height;
        self.pacer.on_peer_seal(peer, seal.round, !seal.chunks.is_empty(), self.now.mono_us);
        self.lanes.seal_tail(peer, seal, signature)
    }

    pub(crate) fn on_part(
        &mut self,
        peer: usize,
        member: usize,
        part: Part,
    ) -> Result<(), &'static str> {
        self.check_seal(&part.seal)?;
        let round = part.seal.round;
        if member != peer && member != self.me {
            return Err("it passed on another member's part");
        }
        if round <= self.executed() || self.lanes.has_part(round, member) {
            return Ok(());
        }
        if member == self.me {
            if self.recovery.is_done {
                return Ok(());
            }
            let (hash, key) = (part.seal.digest(self.head), self.key.public());
            let claim = Claim { domain: Domain::Seal, hash, key, signature: part.signature };
            if !claim.is_true() || !part.matches_seal() {
                return Err("it handed back a part that this member never sealed");
            }
            self.reads.raise_floor(round);
        }
        self.lanes.add_part(member, part)
    }

    fn check_seal(&self, seal: &Seal) -> Result<(), &'static str> {
        if seal.proposals.deposits.len() > MAX_APPROVED {
            return Err("it proposed too many deposits");
        }
        self.check_round_is_near(seal.round)
    }

    pub(crate) fn seal(&mut self) {
        // Certified rounds are fetched whole. Keeping parts of them would let a liar fill memory.
        self.lanes.drop_rounds_through(self.executed().max(self.votes.best_number()));
        while let Some(round) = self.round_to_seal() {
            self.pack_ready();
            let seal = Seal {
                round,
                chunks: self.lanes.next_part_hashes(self.me),
                clock_ms: self.now.wall_ms,
                final_height: self.ledger.final_height,
                proposals: self.proposals(),
            };
            let signature = self.key.sign(Domain::Seal, &seal.digest(self.head));
            self.pacer.on_own_seal(round, !seal.chunks.is_empty(), self.now.mono_us);
            self.sealing.said_height = seal.final_height;
            self.sealing.said_proposals = seal.proposals.clone();
            self.broadcast(Message::Seal { seal: seal.clone(), signature });
            self.lanes.seal_tail(self.me, seal, signature).expect("its own part fits");
        }
    }

    fn round_to_seal(&mut self) -> Option<u64> {
        let header = self.state.as_ref()?.header();
        if !self.may_vote() || header.last || self.votes.best.is_none() {
            return None;
        }
        // Parts taken back from peers count as sealed.
        let mut round = self.sealing.sealed.max(header.number) + 1;
        while self.lanes.has_part(round, self.me) {
            round += 1;
        }
        self.sealing.sealed = round - 1;
        if round > self.votes.saved + MAX_OPEN_ROUNDS || !self.has_history_for(round) {
            return None;
        }
        if round <= self.lanes.highest_round() {
            return Some(round);
        }
        let demand = match self.lanes.tail_weight(self.me) >= BACKLOG_WEIGHT {
            true => Demand::Backlog,
            false if self.has_news() => Demand::News,
            false => Demand::Nothing,
        };
        let saved = self.votes.saved;
        let progress = Progress { saved, durable: self.newest_durable(u64::MAX).unwrap_or(saved) };
        let due_us = self.pacer.due_us(round, progress, demand, self.now.mono_us);
        self.is_due(due_us?).then_some(round)
    }

    /// Whether this member has something that none of its seals has carried yet.
    fn has_news(&self) -> bool {
        let said = &self.sealing.said_proposals;
        self.intake.has_ready()
            || self.lanes.tail(self.me).next().is_some()
            || self.ledger.has_event_above(self.sealing.said_height)
            || (self.sealing.wants_end && !said.end)
            || self.checkpoint_to_propose().is_some_and(|it| said.checkpoint != Some(it))
            || (self.ledger.approvable != said.deposits
                && self.ledger.approvable.iter().any(|id| !said.deposits.contains(id)))
    }

    fn proposals(&self) -> Proposals {
        Proposals {
            deposits: self.ledger.approvable.clone(),
            checkpoint: self.checkpoint_to_propose(),
            end: self.sealing.wants_end,
        }
    }

    pub(crate) fn execute(&mut self) {
        let mut transfers = 0;
        while let Some(count) = self.execute_next() {
            transfers += count;
            if transfers >= TRANSFERS_PER_POLL {
                return self.poll_again();
            }
        }
        // The round just executed may have been all that held back the next one's check.
        self.check_lanes();
    }

    /// Returns how many transfers the round had.
    fn execute_next(&mut self) -> Option<usize> {
        let previous = self.state.as_ref()?.header();
        if !self.may_vote() || previous.last {
            return None;
        }
        let number = previous.number + 1;
        let height = next_ledger_height(previous.ledger_height, self.lanes.seals(number)?);
        let events = self.ledger.events_between(previous.ledger_height, height)?;
        let FullRound { parts, chunk_ids, checked } = match self.lanes.take_round(number) {
            Ok(full) => full?,
            Err(liar) => {
                self.blame(liar, "its chunks are not those that it sealed");
                return None;
            }
        };
        let (mut in_order, mut own_start) = (Vec::new(), 0);
        for member in lane_order(number, parts.len()) {
            if member == self.me {
                own_start = in_order.len() as u32;
            }
            in_order.extend(checked[member].iter().flat_map(|chunk| &chunk.transfers));
        }
        let state = self.state.as_mut()?;
        let round = Arc::new(state.execute(parts, events, &in_order));
        let (unpaid, approved) = (state.unpaid(), state.approved());
        let logged_at = self.append(Record::Round(round.clone()));
        self.log_holds();
        self.outcomes.place(&chunk_ids[self.me], &round, own_start);
        self.votes.add_executed(round, unpaid, approved, logged_at, self.now.mono_us);
        let transfers = in_order.len();
        self.checkpoints.on_executed(transfers);
        self.round_size.on_executed(transfers);
        if transfers > HEAVY_ROUND_TRANSFERS {
            self.run(Task::Free(checked));
        }
        Some(transfers)
    }
}
