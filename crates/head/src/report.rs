//! Works out what the member waits for, and its status. It reads every part, and changes none.

use headwater_api::{Condition, Debt, LedgerStatus, Owed, PeerReport, Standing, Status};
use headwater_follower::Lapse;
use headwater_format::{Phase as LedgerPhase, Refusal};

use crate::config::Identity;
use crate::executor::Executor;
use crate::intake::{IntakeStage, Refusing};
use crate::lanes::Lanes;
use crate::ledger::{Countdown, Duties, LedgerView};
use crate::links::Links;
use crate::outbox::Outbox;
use crate::phase::{Lifecycle, Phase};
use crate::stall::Stalls;
use crate::sync::Filling;
use crate::votes::Votes;

/// Work that has waited this long is reported as a stall.
pub(crate) const STALL_US: u64 = 1_000_000;

pub(crate) struct Report<'a> {
    pub identity: &'a Identity,
    pub out: &'a Outbox,
    pub life: &'a Lifecycle,
    pub links: &'a Links,
    pub intake: &'a IntakeStage,
    pub executor: &'a Executor,
    pub filling: &'a Filling,
    pub votes: &'a Votes,
    pub ledger: &'a LedgerView,
    pub duties: &'a Duties,
    pub countdown: &'a Countdown,
    /// A follower has neither.
    pub lanes: Option<&'a Lanes>,
    pub stalls: Option<&'a Stalls>,
    pub proposes_end: bool,
}

impl Report<'_> {
    /// The oldest work that a round would end: a transfer with no outcome, a round that is sealed
    /// and not yet saved, or a final event not taken in.
    pub fn round_work_us(&self) -> Option<u64> {
        let rounds =
            [self.lanes.and_then(Lanes::open_since_us), self.votes.holds().oldest_unsaved_us()];
        let work =
            rounds.into_iter().chain([self.intake.oldest_us(), self.ledger.oldest_event_us()]);
        work.flatten().min()
    }

    /// What `peer` can go on owing while rounds are saved, and since when it has.
    fn side_debt(&self, peer: usize) -> Option<(Owed, u64)> {
        let (lanes, stalls) = self.lanes.zip(self.stalls)?;
        let parts = (lanes, self.duties, self.executor);
        let proposal = stalls.proposals.owed_by(peer, parts, self.out.now_us());
        let tail = lanes.unsealed_since_us(peer).map(|since_us| (Owed::TailSeal, since_us));
        let height = stalls.heights.owed_since_us(peer).map(|it| (Owed::FinalHeight, it));
        [proposal, tail, height].into_iter().flatten().min_by_key(|(_, since_us)| *since_us)
    }

    pub fn oldest_work_us(&self) -> Option<u64> {
        let peers = self.identity.peers().filter(|_| self.life.may_vote());
        let side_debts = peers.filter_map(|peer| Some(self.side_debt(peer)?.1));
        side_debts.chain(self.round_work_us()).min().filter(|_| !self.life.is_settled())
    }

    fn is_overdue(&self, since_us: u64) -> bool {
        since_us + STALL_US <= self.out.now_us()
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
        } else if self.life.halted().is_some() || self.lanes.is_none() {
            Refusing::All(Refusal::Stalled)
        } else if !self.life.is_caught_up() {
            Refusing::WhenFull(Refusal::CatchingUp)
        } else {
            Refusing::WhenFull(if self.is_stalled() { Refusal::Stalled } else { Refusal::Busy })
        }
    }

    /// What the oldest unsaved round lacks from `peer`.
    pub fn round_debt(&self, peer: usize) -> Option<Owed> {
        let (votes, lanes) = (self.votes, self.lanes?);
        let (parts, next) = (lanes.parts(), self.executor.executed() + 1);
        let (what, is_owed) = if !self.life.is_caught_up() {
            (Owed::Greeting, !self.links.has_synced(peer))
        } else if votes.certificates().certified() > votes.holds().saved() {
            (Owed::Hold, votes.is_hold_owed_by(peer))
        } else if let Some(oldest) = votes.signing().oldest() {
            (Owed::Signature, !votes.signing().has_signature(oldest, peer))
        } else if parts.has_part(next, self.identity.me) {
            (Owed::Seal, parts.is_owed_by(next, peer))
        } else {
            (Owed::FinalHeight, self.ledger.has_event_above(lanes.said_by(peer).final_height))
        };
        is_owed.then_some(what)
    }

    /// Under load some member is always a moment behind, so only what is overdue counts. While
    /// rounds stand still nobody can seal a tail or propose, so nobody is blamed for that.
    fn debts(&self) -> Vec<Debt> {
        let is_stopped = self.round_work_us().is_some_and(|since_us| self.is_overdue(since_us));
        let debt = |member: usize| {
            let what = match is_stopped || !self.life.is_caught_up() {
                true => self.round_debt(member),
                false => self.side_debt(member).filter(|it| self.is_overdue(it.1)).map(|it| it.0),
            };
            let what = what.or((!self.links.is_linked(member)).then_some(Owed::Greeting))?;
            Some(Debt { member, what })
        };
        self.identity.peers().filter(|_| !self.life.is_settled()).filter_map(debt).collect()
    }

    fn said_by(&self, peer: usize) -> Option<&Standing> {
        self.stalls?.standings.of(peer, self.links)
    }

    /// A peer's word can add to the members that are named, but never takes it off the list.
    pub fn waiting_for(&self) -> Vec<usize> {
        let (debts, said) = (self.debts(), |peer| self.said_by(peer));
        let is_named = |peer: usize| {
            debts.iter().any(|debt| debt.member == peer)
                || (debts.is_empty() && self.round_debt(peer).is_some())
                || said(peer).is_some_and(|it| !it.can_vote)
        };
        let named = || self.identity.peers().filter(|&peer| is_named(peer)).filter_map(said);
        let is_blamed = |peer| named().any(|it| it.owed.iter().any(|debt| debt.member == peer));
        self.identity.peers().filter(|&peer| is_named(peer) || is_blamed(peer)).collect()
    }

    /// What this member tells its peers.
    pub fn standing(&self) -> Standing {
        let is_counting = self.is_stalled() && !self.life.is_closing();
        Standing {
            can_vote: self.life.may_vote() && self.obstacle().is_none(),
            owed: self.debts(),
            closes_in_blocks: is_counting.then(|| self.closes_in_blocks()).flatten(),
        }
    }

    fn peer_reports(&self) -> Vec<PeerReport> {
        let report = |member| {
            let standing = self.said_by(member).filter(|it| !it.is_well())?;
            Some(PeerReport { member, standing: standing.clone() })
        };
        self.identity.peers().filter(|_| !self.life.is_closing()).filter_map(report).collect()
    }

    fn would_save(&self) -> bool {
        let is_well = |peer| self.said_by(peer).is_some_and(Standing::is_well);
        self.obstacle().is_none() && self.identity.peers().all(is_well)
    }

    /// The head has settled, and this member waits no longer for what it lacks.
    pub fn has_given_up(&self) -> bool {
        self.ledger.give_up_at_us().is_some_and(|at_us| at_us <= self.out.now_us())
    }

    pub fn condition(&self) -> Condition {
        let is_open = self.ledger.view().is_some_and(|view| view.head.is_some());
        let has_ended = self.votes.certificates().best().is_some_and(|best| best.header.last);
        match self.life.phase() {
            Phase::Settled => Condition::Settled,
            // With no disk to catch up on, it gets no nearer to the final snapshot than this.
            _ if self.out.has_log_failed() && self.has_given_up() => Condition::Settled,
            Phase::Closing { .. } => Condition::Closing,
            _ if has_ended => Condition::Closing,
            _ if self.life.halted().is_some() => Condition::Halted,
            Phase::Loading | Phase::CatchingUp => Condition::Recovering,
            Phase::Voting if self.is_stalled() => Condition::Stalled,
            Phase::Voting if !is_open => Condition::Opening,
            Phase::Voting if self.would_save() => Condition::Saving,
            Phase::Voting => Condition::Stalled,
        }
    }

    /// Only a `Sync` of this member's own is sure to end a doubt, and the reserve pays for none.
    fn lacks_fuel_to_end_doubt(&self) -> bool {
        self.votes.tower().doubt().is_some()
            && self.ledger.view().is_some_and(|view| !self.duties.has_working_fuel(view))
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
            (self.lacks_fuel_to_end_doubt(), "the fuel key must be paid, to publish a header"),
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
        // A close waits for nobody.
        let waits = !self.life.is_closing() && !is_settled;
        Status {
            head: self.identity.head,
            member: self.identity.me,
            members: self.identity.members(),
            condition: self.condition(),
            halted: self.life.halted().map(ToString::to_string),
            obstacle: self.obstacle().map(str::to_owned),
            waiting_for: if waits { self.waiting_for() } else { Vec::new() },
            owed: if waits { self.debts() } else { Vec::new() },
            peer_reports: self.peer_reports(),
            unreachable: self.links.unreachable().collect(),
            stall_ms: self.stall_us() / 1000,
            signed: signed.map_or(certificates.best_number(), |(number, _)| number),
            certified: header.map(|header| header.number),
            saved: self.votes.holds().saved().min(self.ledger.last_snapshot()),
            history_from: self.filling.history_from(),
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
        Some(LedgerStatus {
            height: view.tip.height,
            final_height: view.last_final.height,
            block_ms: view.block_ms,
            lag_ms: self.ledger.lag_ms(self.out),
            fuel: view.fuel.iter().fold(0, |sum, it| sum.saturating_add(it.entry.amount)),
            has_dispute_reserve: self.duties.has_reserve(),
            needs_fuel: self.duties.needs_fuel(view) || self.lacks_fuel_to_end_doubt(),
            deposits_waiting: view.deposits.iter().map(|(_, deposit)| deposit.value()).sum(),
            deposits_uncredited: absorbed.saturating_sub(credited),
            window_blocks_left: match view.phase() {
                Some(LedgerPhase::Closed { blocks_left, .. }) => Some(*blocks_left),
                _ => None,
            },
            closes_in_blocks: self.standing().closes_in_blocks,
        })
    }
}
