//! Works out what the member waits for, and its status.

use headwater_format::Phase;

use crate::voting::Tower;
use crate::{Condition, LedgerStatus, Member, Status};

/// Work that has waited this long is reported as a stall.
const STALL_US: u64 = 1_000_000;

impl Member {
    /// Work is a transfer with no outcome, a header not yet saved, or a final event not taken in.
    pub(crate) fn oldest_work_us(&self) -> Option<u64> {
        let unsaved_us = self.votes.unsaved_since_us.front().map(|(_, since_us)| *since_us);
        let work = [self.outcomes.oldest_us(), unsaved_us, self.ledger.oldest_event_us()];
        work.into_iter().flatten().min().filter(|_| !self.horizon().settled)
    }

    fn stall_us(&self) -> u64 {
        self.oldest_work_us().map_or(0, |since_us| self.now.mono_us.saturating_sub(since_us))
    }

    pub(crate) fn is_stalled(&self) -> bool {
        self.stall_us() >= STALL_US
    }

    /// The peers that the oldest unsaved round lacks something from.
    pub(crate) fn waiting_for(&self) -> Vec<usize> {
        let votes = &self.votes;
        let next = self.executed() + 1;
        let is_missing = |&peer: &usize| {
            if !self.recovery.is_done {
                !self.peers[peer].is_heard
            } else if votes.certified > votes.saved {
                self.peers[peer].hold.is_none_or(|hold| hold.number <= votes.saved)
            } else if let Some(executed) = votes.executed.front() {
                !votes.has_signature(executed.header.number, peer)
            } else if self.lanes.has_part(next, self.me) {
                !self.lanes.has_part(next, peer)
            } else {
                self.ledger.has_event_above(self.sealing.heard_heights[peer])
            }
        };
        self.other_members().filter(is_missing).collect()
    }

    fn condition(&self) -> Condition {
        let is_open = self.ledger.view.as_ref().is_some_and(|view| view.head.is_some());
        let has_ended = self.votes.best.as_ref().is_some_and(|best| best.header.last);
        if self.horizon().settled {
            Condition::Settled
        } else if self.ledger.closing.is_some() || has_ended {
            Condition::Closing
        } else if self.halted.is_some() {
            Condition::Halted
        } else if !self.recovery.is_done {
            Condition::Recovering
        } else if self.is_stalled() {
            Condition::Stalled
        } else if is_open {
            Condition::Saving
        } else {
            Condition::Opening
        }
    }

    fn obstacle(&self) -> Option<&'static str> {
        let is_tower_behind = match self.votes.tower {
            Tower::None => false,
            Tower::Unheard => true,
            Tower::Has { stored, sent } => stored < sent && self.is_stalled(),
        };
        let obstacles = [
            (self.ledger.view.is_none(), "it is waiting for the main ledger's first answer"),
            (!self.ledger.is_leased(self.now.mono_us), "the main ledger is not answering"),
            (!self.ledger.has_reserve, "the fuel key lacks a final reserve for disputes"),
            (is_tower_behind, "the watchtower is not answering, or is not ready"),
            (self.is_out_of_history(), "history is full, and no checkpoint allows a cut"),
        ];
        let first = obstacles.into_iter().find_map(|(applies, text)| applies.then_some(text));
        first.filter(|_| self.ledger.closing.is_none())
    }

    pub(crate) fn status(&self) -> Status {
        let best = self.votes.best.as_deref();
        let header = best.map(|best| &best.header);
        let signed = self.votes.executed.iter().rfind(|executed| executed.signature.is_some());
        Status {
            head: self.head,
            member: self.me,
            members: self.peers.len(),
            condition: self.condition(),
            halted: self.halted.clone(),
            obstacle: self.obstacle().map(str::to_owned),
            waiting_for: if self.horizon().settled { Vec::new() } else { self.waiting_for() },
            unreachable: self.other_members().filter(|&it| self.peers[it].link.is_none()).collect(),
            stall_ms: self.stall_us() / 1000,
            signed: signed.map_or(self.votes.best_number(), |executed| executed.header.number),
            certified: header.map(|header| header.number),
            saved: self.horizon().saved,
            history_from: self.checkpoints.history_from,
            snapshot_height: header.map_or(0, |header| header.ledger_height),
            ledger: self.ledger_status(),
            entries: self.state.as_ref().map_or(0, |state| state.entry_count()),
            open_transfers: self.open_transfers(),
            exit_amount: header.map_or(0, |header| header.member_totals[self.me]),
            fanout_pages: header.map_or(0, |header| header.other_owners.page_count()),
            withdrawals_in_transit: best
                .filter(|_| !self.horizon().settled)
                .map_or(0, |best| best.unpaid.iter().map(|it| u128::from(it.amount)).sum()),
            proposes_end: self.sealing.wants_end,
        }
    }

    fn ledger_status(&self) -> Option<LedgerStatus> {
        let view = self.ledger.view.as_ref()?;
        let credited = self.votes.best.as_ref().map_or(0, |best| best.header.deposits.count);
        let absorbed = view.head.as_ref().map_or(0, |head| head.absorbed);
        let closes_in_blocks = self.closes_in_blocks();
        Some(LedgerStatus {
            height: view.tip.height,
            final_height: view.last_final.height,
            block_ms: view.block_ms,
            lag_ms: self.now.mono_us.saturating_sub(self.ledger.view_sent_us) / 1000,
            fuel: view.fuel.iter().fold(0, |sum, it| sum.saturating_add(it.entry.amount)),
            has_dispute_reserve: self.ledger.has_reserve,
            needs_fuel: self.ledger.guard.needs_fuel(view),
            deposits_waiting: view.deposits.iter().map(|(_, deposit)| deposit.value()).sum(),
            deposits_uncredited: absorbed.saturating_sub(credited),
            window_blocks_left: match view.phase() {
                Some(Phase::Closed { blocks_left, .. }) => Some(*blocks_left),
                _ => None,
            },
            closes_in_blocks: closes_in_blocks.filter(|_| self.condition() == Condition::Stalled),
        })
    }
}
