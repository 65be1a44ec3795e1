//! Works out what the member waits for, and its status. It reads every part, and changes none.

use headwater_api::{Condition, LedgerStatus, Status};
use headwater_follower::Lapse;
use headwater_format::{Phase as LedgerPhase, Refusal};

use crate::config::Identity;
use crate::executor::{Executor, StoreUpkeep};
use crate::intake::{Intake, Refusing};
use crate::lanes::Lanes;
use crate::ledger::{Countdown, Duties, LedgerView};
use crate::links::Links;
use crate::outbox::Outbox;
use crate::phase::{Lifecycle, Phase};
use crate::votes::Votes;

/// Work that has waited this long is reported as a stall.
const STALL_US: u64 = 1_000_000;

pub(crate) struct Report<'a> {
    pub identity: &'a Identity,
    pub out: &'a Outbox,
    pub life: &'a Lifecycle,
    pub links: &'a Links,
    pub intake: &'a Intake,
    pub lanes: &'a Lanes,
    pub executor: &'a Executor,
    pub upkeep: &'a StoreUpkeep,
    pub votes: &'a Votes,
    pub ledger: &'a LedgerView,
    pub duties: &'a Duties,
    pub countdown: &'a Countdown,
    pub proposes_end: bool,
}

impl Report<'_> {
    /// Work is a transfer with no outcome, a header not yet saved, or a final event not taken in.
    pub fn oldest_work_us(&self) -> Option<u64> {
        let unsaved_us = self.votes.holds().oldest_unsaved_us();
        let work = [self.intake.oldest_us(), unsaved_us, self.ledger.oldest_event_us()];
        work.into_iter().flatten().min().filter(|_| !self.life.is_settled())
    }

    fn stall_us(&self) -> u64 {
        self.oldest_work_us().map_or(0, |since_us| self.out.now_us().saturating_sub(since_us))
    }

    pub fn is_stalled(&self) -> bool {
        self.stall_us() >= STALL_US
    }

    /// Until the present stall makes this member close.
    pub fn closes_in_blocks(&self) -> Option<u64> {
        self.oldest_work_us().and(self.countdown.blocks_left(self.stall_us(), self.ledger))
    }

    pub fn refusing(&self) -> Refusing {
        if self.life.is_closing() || self.executor.header().is_some_and(|header| header.last) {
            Refusing::All(Refusal::Closing)
        } else if self.life.halted().is_some() || self.life.is_follower() {
            Refusing::All(Refusal::Stalled)
        } else if !self.life.is_caught_up() {
            Refusing::WhenFull(Refusal::CatchingUp)
        } else {
            Refusing::WhenFull(if self.is_stalled() { Refusal::Stalled } else { Refusal::Busy })
        }
    }

    /// The peers that the oldest unsaved round lacks something from.
    pub fn waiting_for(&self) -> Vec<usize> {
        let (votes, parts) = (self.votes, self.lanes.parts());
        let next = self.executor.executed() + 1;
        let is_missing = |&peer: &usize| {
            if !self.life.is_caught_up() {
                !self.links.has_synced(peer)
            } else if votes.certificates().certified() > votes.holds().saved() {
                votes.is_hold_owed_by(peer)
            } else if let Some(oldest) = votes.signing().oldest() {
                !votes.signing().has_signature(oldest, peer)
            } else if parts.has_part(next, self.identity.me) {
                !parts.has_part(next, peer)
            } else {
                self.ledger.has_event_above(self.lanes.said_by(peer).final_height)
            }
        };
        self.identity.peers().filter(is_missing).collect()
    }

    pub fn condition(&self) -> Condition {
        let is_open = self.ledger.view().is_some_and(|view| view.head.is_some());
        let has_ended = self.votes.certificates().best().is_some_and(|best| best.header.last);
        match self.life.phase() {
            Phase::Settled => Condition::Settled,
            Phase::Closing { .. } => Condition::Closing,
            _ if has_ended => Condition::Closing,
            _ if self.life.halted().is_some() => Condition::Halted,
            Phase::Loading | Phase::CatchingUp => Condition::Recovering,
            Phase::Voting if self.is_stalled() => Condition::Stalled,
            Phase::Voting if is_open => Condition::Saving,
            Phase::Voting => Condition::Opening,
        }
    }

    fn obstacle(&self) -> Option<&'static str> {
        let tower = self.votes.tower();
        let is_tower_behind = tower.is_out() || (tower.is_behind() && self.is_stalled());
        let lapse = self.ledger.lease(self.out).err();
        let obstacles = [
            (self.ledger.view().is_none(), "it is waiting for the main ledger's first answer"),
            (lapse.is_some(), lapse.map_or("", Lapse::text)),
            (!self.duties.has_reserve(), "the fuel key lacks a final reserve for disputes"),
            (is_tower_behind, "the watchtower is not answering, or is not ready"),
            (tower.doubt().is_some(), "a round was signed anew, and no later header is final yet"),
        ];
        let first = obstacles.into_iter().find_map(|(applies, text)| applies.then_some(text));
        first.filter(|_| !self.life.is_closing())
    }

    pub fn status(&self) -> Status {
        let (certificates, is_settled) = (self.votes.certificates(), self.life.is_settled());
        let best = certificates.best();
        let header = best.map(|best| &best.header);
        let signed = self.votes.signing().own_signatures().last();
        Status {
            head: self.identity.head,
            member: self.identity.me,
            members: self.identity.members(),
            condition: self.condition(),
            halted: self.life.halted().map(ToString::to_string),
            obstacle: self.obstacle().map(str::to_owned),
            waiting_for: if is_settled { Vec::new() } else { self.waiting_for() },
            unreachable: self.links.unreachable().collect(),
            stall_ms: self.stall_us() / 1000,
            signed: signed.map_or(certificates.best_number(), |(number, _)| number),
            certified: header.map(|header| header.number),
            saved: self.votes.holds().saved().min(self.ledger.last_snapshot()),
            history_from: self.upkeep.history_from(),
            snapshot_height: header.map_or(0, |header| header.ledger_height),
            ledger: self.ledger_status(),
            entries: self.executor.entry_count(),
            lanes: self.executor.lane_rooms(),
            open_transfers: self.intake.open_transfers(),
            exit_amount: header.map_or(0, |header| header.member_totals[self.identity.me]),
            fanout_pages: header.map_or(0, |header| header.other_owners.page_count()),
            withdrawals_in_transit: best
                .filter(|_| !is_settled)
                .map_or(0, |best| best.unpaid.iter().map(|it| u128::from(it.amount)).sum()),
            proposes_end: self.proposes_end,
            group: None,
        }
    }

    fn ledger_status(&self) -> Option<LedgerStatus> {
        let view = self.ledger.view()?;
        let best = self.votes.certificates().best();
        let credited = best.map_or(0, |best| best.header.deposits.count);
        let absorbed = view.head.as_ref().map_or(0, |head| head.absorbed);
        let closes_in_blocks = self.closes_in_blocks();
        Some(LedgerStatus {
            height: view.tip.height,
            final_height: view.last_final.height,
            block_ms: view.block_ms,
            lag_ms: self.ledger.lag_ms(self.out),
            fuel: view.fuel.iter().fold(0, |sum, it| sum.saturating_add(it.entry.amount)),
            has_dispute_reserve: self.duties.has_reserve(),
            needs_fuel: self.duties.needs_fuel(view),
            deposits_waiting: view.deposits.iter().map(|(_, deposit)| deposit.value()).sum(),
            deposits_uncredited: absorbed.saturating_sub(credited),
            window_blocks_left: match view.phase() {
                Some(LedgerPhase::Closed { blocks_left, .. }) => Some(*blocks_left),
                _ => None,
            },
            closes_in_blocks: closes_in_blocks.filter(|_| self.condition() == Condition::Stalled),
        })
    }
}
