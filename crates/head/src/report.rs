//! Works out what the member waits for, and its status. It reads every module, and changes none.

mod outsiders;
mod stays;

use headwater_api::{
    AmendmentStatus, AssetStatus, CloseHold, CloseReason, Closer, Condition, Debt, LedgerStatus,
    Membership, Owed, PeerReport, Slowness, Standing, Status, Unheard,
};
use headwater_format::{
    Amounts, Asset, Certificate, Entry, HeadAsset, HeadOnLedger, Header, Phase as LedgerPhase,
    Refusal,
};
use headwater_lookout::Lapse;
use headwater_mutants::mutant;
use headwater_step::Lanes;

use crate::amending::Amending;
use crate::config::Identity;
use crate::executor::Executor;
use crate::intake::{IntakeStage, Refusing};
use crate::ledger::{Countdown, Duties, LedgerView};
use crate::links::Links;
use crate::outbox::Outbox;
use crate::phase::{Lifecycle, Phase};
use crate::reads::Reads;
use crate::stall::{Closers, Debts, OwedProposals, Stalls};
use crate::staying::Staying;
use crate::sync::Filling;
use crate::timing::{BRIEF_STALL_US, QUIET_US, STALL_US};
use crate::trouble::{Refusals, Trouble};
use crate::votes::Votes;

pub(crate) struct Report<'a> {
    pub identity: &'a Identity,
    pub out: &'a Outbox,
    pub life: &'a Lifecycle,
    pub links: &'a Links,
    pub refusals: &'a Refusals,
    pub fetching: Trouble,
    pub intake: &'a IntakeStage,
    pub reads: &'a Reads,
    pub executor: &'a Executor,
    pub filling: &'a Filling,
    pub votes: &'a Votes,
    pub ledger: &'a LedgerView,
    pub duties: &'a Duties,
    pub countdown: &'a Countdown,
    pub proposals: &'a OwedProposals,
    pub closers: &'a Closers,
    /// A follower has neither.
    pub lanes: Option<&'a Lanes>,
    pub stalls: Option<&'a Stalls>,
    /// It leads a group, in which no other node is known to have heard every peer.
    pub lacks_witness: bool,
    pub proposes_end: bool,
    pub amending: &'a Amending,
    pub staying: &'a Staying,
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

    pub fn debts(&self) -> Option<Debts<'_>> {
        let Self { identity, out, executor, votes, ledger, duties, reads, proposals, .. } = *self;
        let (lanes, stalls) = self.lanes.zip(self.stalls)?;
        Some(Debts {
            identity,
            out,
            lanes,
            executor,
            votes,
            ledger,
            duties,
            reads,
            stalls,
            proposals,
        })
    }

    pub fn oldest_work_us(&self) -> Option<u64> {
        self.own_work_us().into_iter().chain(self.inherited_work_us()).min()
    }

    /// A firm that has left never sees its last round saved, and hears of no postponement. So it
    /// counts no stall.
    pub fn is_outside(&self) -> bool {
        self.life.has_left() && !mutant("leavers-count-stalls")
    }

    fn inherited_work_us(&self) -> Option<u64> {
        let is_counting = self.stalls.is_some() && !self.life.is_closing() && !self.is_outside();
        self.countdown.inherited_since_us().filter(|_| is_counting)
    }

    /// The oldest that this process or leader has seen for itself.
    pub fn own_work_us(&self) -> Option<u64> {
        let peers = self.identity.peers().filter(|_| self.life.may_vote());
        let debts = self.debts();
        let side_debts = peers.filter_map(|peer| Some(debts.as_ref()?.stalling_debt(peer)?.1));
        side_debts
            .chain(self.round_work_us())
            .min()
            .filter(|_| !self.life.is_settled() && !self.is_outside())
    }

    fn stall_us(&self) -> u64 {
        let own_us = self.oldest_work_us().map_or(0, |it| self.out.now_us().saturating_sub(it));
        self.inherited_work_us().map_or(own_us, |_| own_us.max(self.countdown.counted_us()))
    }

    pub fn is_stalled(&self) -> bool {
        self.stall_us() >= STALL_US
    }

    /// Until the present stall makes this member close.
    fn closes_in_blocks(&self) -> Option<u64> {
        let left = self.countdown.blocks_left(self.ledger, self.out.now_us())?;
        let will_close = matches!(self.close_hold(), None | Some(CloseHold::Postponed))
            && !self.does_close_wait_for_ledger();
        will_close.then(|| left.max(self.countdown.postponed_blocks(self.ledger)))
    }

    /// Whether a snapshot may have been saved whose certificate this member lacks.
    pub fn may_lack_newest(&self) -> bool {
        (!self.life.has_heard_peers() && !mutant("close-unheard"))
            || (self.lacks_witness && !mutant("close-on-one-memory"))
    }

    /// Why this member may start no close by itself.
    pub fn close_hold(&self) -> Option<CloseHold> {
        let holds = [
            (self.life.is_fenced(), CloseHold::Replaced),
            (self.may_lack_newest(), CloseHold::Unvouched),
            (!self.executor.has_ever_loaded(), CloseHold::Loading),
            (self.countdown.postponed_blocks(self.ledger) > 0, CloseHold::Postponed),
        ];
        holds.into_iter().find_map(|(applies, hold)| applies.then_some(hold))
    }

    /// With no lease it holds nothing, so a stall may be its own, and is no reason to close.
    pub fn is_cut_off(&self) -> bool {
        !self.ledger.can_send_close(self.out) && !mutant("close-with-no-lease")
    }

    fn does_close_wait_for_ledger(&self) -> bool {
        self.countdown.blocks_left(self.ledger, self.out.now_us()) == Some(0)
            && self.close_hold().is_none()
            && self.is_cut_off()
    }

    fn newest_header(&self) -> Option<&Header> {
        let best = self.votes.certificates().best().map(|best| &best.header);
        best.into_iter().chain(self.executor.header()).max_by_key(|header| header.rank())
    }

    fn amendment(&self) -> Option<AmendmentStatus> {
        let proposed = |member| self.executor.said().by(member)?.amend.as_deref();
        let proposed: Vec<_> = (0..self.identity.members()).map(proposed).collect();
        let header = self.newest_header().filter(|_| !self.life.is_closing())?;
        let sealed = self.lanes.and_then(|lanes| {
            let open = self.executor.executed() + 1..;
            let mut seals = open.map_while(|round| lanes.parcels().seal(round, self.identity.me));
            seals.find_map(|seal| seal.proposals.amend.as_deref())
        });
        let refuses_transfers = match self.refusing() {
            // A follower has no lanes, but its leader takes its transfers.
            Refusing::All(Refusal::Stalled) => self.life.halted().is_some(),
            refusing => matches!(refusing, Refusing::All(_)),
        };
        let status = self.amending.status(header, &proposed, sealed)?;
        let rival = proposed.iter().flatten().find(|it| it.manifest != status.manifest);
        let rival = rival.filter(|_| !status.waiting_for.is_empty()).map(|it| {
            format!("a member has approved another manifest, {}", it.manifest.fingerprint())
        });
        Some(AmendmentStatus { refuses_transfers, obstacle: status.obstacle.or(rival), ..status })
    }

    fn has_reserve(&self) -> bool {
        self.duties.has_reserve(self.newest_header().map_or(0, Header::edition_after))
    }

    pub fn refusing(&self) -> Refusing {
        if self.life.is_closing() || self.executor.header().is_some_and(|header| header.last) {
            Refusing::All(Refusal::Closing)
        } else if self
            .newest_header()
            .is_some_and(|it| self.amending.takes_no_transfers(it, &self.identity.manifest))
        {
            Refusing::All(Refusal::Amending)
        } else if self.life.halted().is_some() || self.lanes.is_none() {
            Refusing::All(Refusal::Stalled)
        } else if !self.life.is_caught_up() {
            Refusing::WhenFull(Refusal::CatchingUp)
        } else {
            Refusing::WhenFull(if self.is_stalled() { Refusal::Stalled } else { Refusal::Busy })
        }
    }

    /// Whether this member waits for `peer` at all, however briefly so far.
    pub fn is_awaited(&self, peer: usize) -> bool {
        match self.life.is_caught_up() {
            true => self.debts().is_some_and(|debts| debts.is_awaited(peer)),
            false => !self.links.has_synced(peer),
        }
    }

    /// The debts of that age, and the greetings that are missing.
    fn owed(&self, age_us: u64) -> Vec<Debt> {
        let debts = self.debts().map(|debts| debts.older_than(age_us)).unwrap_or_default();
        let debt = |member: usize| {
            let is_unheard = !self.life.is_caught_up() && !self.links.has_synced(member);
            let greeting = (is_unheard || !self.links.is_linked(member)).then_some(Owed::Greeting);
            let what = debts.iter().find(|it| it.member == member).map(|it| it.what);
            Some(Debt { member, what: what.or(greeting)? })
        };
        self.identity.peers().filter(|_| !self.life.is_settled()).filter_map(debt).collect()
    }

    fn would_stall(&self, peer: usize) -> bool {
        let saved = self.votes.holds().saved();
        self.stalls.is_some_and(|it| it.standings.would_stall(peer, saved, self.links))
    }

    fn said_by(&self, peer: usize) -> Option<&Standing> {
        self.stalls?.standings.of(peer, self.links)
    }

    /// A peer's word can add to the members that are named, but never takes it off the list. It
    /// counts only where another member could have kept that peer from paying.
    pub fn waiting_for(&self) -> Vec<usize> {
        let (overdue, said) = (self.owed(STALL_US), |peer| self.said_by(peer));
        // Many short delays can add up to a stall too.
        let debts = if overdue.is_empty() { self.owed(QUIET_US) } else { overdue };
        let is_named = |peer: usize| {
            debts.iter().any(|debt| debt.member == peer)
                || self.debts().is_some_and(|debts| debts.finding(peer).is_some())
                || self.would_stall(peer)
        };
        let could_be_anothers = |debt: &Debt| {
            matches!(debt.what, Owed::Greeting | Owed::Seal | Owed::Signature | Owed::Hold)
        };
        let has_excuse = |&peer: &usize| {
            is_named(peer) && debts.iter().filter(|it| it.member == peer).all(could_be_anothers)
        };
        let named = || self.identity.peers().filter(has_excuse).filter_map(said);
        let is_blamed = |peer| named().any(|it| it.owed.iter().any(|debt| debt.member == peer));
        let peers = self.identity.peers().filter(|&peer| self.may_blame(peer));
        peers
            .filter(|&peer| is_named(peer) || is_blamed(peer) || self.has_just_paid(peer))
            .collect()
    }

    /// The work of a stall waits for a moment longer than the debt that caused it.
    fn has_just_paid(&self, peer: usize) -> bool {
        let Some((debts, at_us)) = self.stalls.map(|it| &it.last_overdue) else { return false };
        debts.iter().any(|debt| debt.member == peer)
            && self.out.now_us() < at_us + STALL_US
            && self.is_stalled()
            && !mutant("forget-a-stalls-name")
    }

    /// Without the ledger nobody holds, and this member cannot tell whether its peers have it.
    fn may_blame(&self, peer: usize) -> bool {
        (self.ledger.is_current(self.out) || !self.links.is_linked(peer))
            && !self.cannot_reach_the_end()
    }

    /// A node that has just started has no lease either, but has lost nothing.
    fn has_lost_ledger(&self) -> bool {
        self.ledger.view().is_some() && !self.ledger.is_current(self.out)
    }

    fn closed_by(&self) -> Vec<Closer> {
        let me = self.identity.me;
        if let Some(best) = self.votes.certificates().best().filter(|best| best.header.last) {
            let has_agreed = self.amending.is_member_under(&best.header);
            return Vec::from_iter(
                has_agreed.then_some(Closer { member: me, why: CloseReason::Agreed }),
            );
        }
        let reason = |member| match member == me {
            true => self.duties.own_reason(),
            false => (self.closers.reason_of(member))
                .or_else(|| self.stalls?.standings.closed_because(member)),
        };
        let closer = |member| Some(Closer { member, why: reason(member)? });
        (0..self.identity.members()).filter_map(closer).collect()
    }

    /// What this member tells its peers.
    pub fn standing(&self) -> Standing {
        let is_counting = self.is_stalled() && !self.life.is_closing();
        Standing {
            can_vote: self.life.may_vote() && self.obstacle().is_none(),
            owed: self.owed(STALL_US),
            closes_in_blocks: is_counting.then(|| self.closes_in_blocks()).flatten(),
            closed_because: self.duties.own_reason(),
        }
    }

    fn peer_reports(&self) -> Vec<PeerReport> {
        let report = |member| {
            let standing = self.said_by(member).filter(|it| !it.is_well())?;
            Some(PeerReport { member, standing: standing.clone() })
        };
        self.identity.peers().filter(|_| !self.life.is_closing()).filter_map(report).collect()
    }

    /// None once there is something graver to show: a stall that lasts, here or at a peer.
    fn slowness(&self) -> Option<Slowness> {
        let slowness = self.stalls?.delays.slowness(self.out.now_us())?;
        let block_us = self.ledger.view()?.block_ms.saturating_mul(1000);
        let limit = self.identity.manifest.terms.stall_limit_blocks;
        // A count of blocks can be one ahead of the clock.
        let is_brief = |left: u64| {
            limit.saturating_sub(left.saturating_add(1)).saturating_mul(block_us) < BRIEF_STALL_US
                && left.saturating_mul(block_us) > 2 * BRIEF_STALL_US
        };
        let said = self.identity.peers().filter_map(|peer| self.said_by(peer)?.closes_in_blocks);
        let mut countdowns = said.chain(self.standing().closes_in_blocks);
        let is_shown = self.stall_us() < BRIEF_STALL_US && countdowns.all(is_brief);
        (is_shown || mutant("hide-stalls-in-slowness")).then_some(slowness)
    }

    fn would_save(&self) -> bool {
        self.obstacle().is_none() && !self.identity.peers().any(|peer| self.would_stall(peer))
    }

    /// The head has settled, and this member waits no longer for what it lacks.
    pub fn has_given_up(&self) -> bool {
        self.ledger.give_up_at_us().is_some_and(|at_us| at_us <= self.out.now_us())
    }

    pub fn condition(&self) -> Condition {
        // With no view of the ledger, a head that has run a round is known to have opened.
        let has_run = self.votes.certificates().best_number() > 0;
        let is_open = self.ledger.view().map_or(has_run, |view| view.head.is_some());
        let has_ended = self.votes.certificates().best().is_some_and(|best| best.header.last);
        let is_over = self.life.is_settled() || self.cannot_reach_the_end();
        match self.life.phase() {
            _ if is_over && self.out.exposure.is_left_out => Condition::PaidOut,
            _ if is_over => Condition::Settled,
            // `Settled` would draw clients to a node that can never have the final snapshot.
            _ if self.has_settled_without_it() => Condition::Halted,
            Phase::Closing { .. } | Phase::Settled => Condition::Closing,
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
            && self.ledger.view().is_some_and(|view| self.duties.needs_fuel(view))
    }

    fn obstacle(&self) -> Option<&'static str> {
        let tower = self.votes.tower();
        let is_tower_behind = tower.is_out() || (tower.is_behind() && self.is_stalled());
        let lapse = self.ledger.lease(self.out).err();
        let obstacles = [
            (self.ledger.view().is_none(), "it is waiting for the main ledger's first answer"),
            (lapse.is_some(), lapse.map_or("", Lapse::text)),
            (!self.has_reserve(), "the fuel key lacks a final reserve for disputes"),
            (is_tower_behind, "the watchtower is not answering, or is not ready"),
            (self.lacks_fuel_to_end_doubt(), "the fuel key must be paid, to publish a header"),
            (tower.doubt().is_some(), "a round was signed anew, and no later header is final yet"),
        ];
        let first = obstacles.into_iter().find_map(|(applies, text)| applies.then_some(text));
        let hung = self.out.has_disk_hung().then_some("its disk has stopped answering");
        let unread = self.executor.cannot_load().then_some("it cannot read its data folder");
        let stuck = self.cannot_reach_the_end().then_some("it cannot write to its disk");
        let is_early = self.ledger.view().is_some_and(|it| it.final_stays().next().is_none())
            && self.staying.is_behind(&self.identity.known.get());
        let early =
            is_early.then_some("its manifest follows a stay that is not final on the ledger");
        hung.or(unread).or(stuck).or(early).or(first.filter(|_| !self.life.is_closing()))
    }

    /// A liar can cause these. So they only explain why nothing is saved, and peers are not told.
    fn failing_step(&self) -> Option<String> {
        let is_held_up = matches!(self.condition(), Condition::Recovering | Condition::Stalled);
        let now_us = Some(self.out.now_us()).filter(|_| is_held_up)?;
        match self.refusals.lasting(self.executor.executed(), now_us) {
            Some(peer) => Some(format!(
                "it keeps getting messages that it cannot take, last from member {peer}"
            )),
            None => (self.fetching.has_lasted(now_us))
                .then(|| "nobody gives it the rounds that it lacks".to_owned()),
        }
    }

    pub fn status(&self) -> Status {
        let (certificates, is_settled) = (self.votes.certificates(), self.life.is_settled());
        let best = certificates.best();
        let header = best.map(|best| &best.header);
        let on_ledger = self.ledger.view().and_then(|view| view.head.as_ref());
        let pays = |head: &&HeadOnLedger| match head.phase {
            LedgerPhase::Open => false,
            LedgerPhase::Closed { .. } => !self.is_close_stale(),
            LedgerPhase::Settled { .. } => true,
        };
        let paid = on_ledger.filter(pays).map(|head| &head.certificate.header);
        let paid = self.ledger.final_certificate().map(|last| &last.header).or(paid).or(header);
        let own = paid.filter(|it| self.amending.is_member_under(it)).or(self.header_at_leaving());
        let membership = self.membership();
        let is_member = membership == Membership::Member;
        // A close waits for nobody, and nobody owes an outsider anything.
        let waits = !self.life.is_closing() && !is_settled && is_member;
        let is_shown = |debt: &Debt| waits && self.may_blame(debt.member);
        let in_transit =
            best.filter(|_| !is_settled && !self.is_gone()).map(|best| self.in_transit(best));
        let (in_transit, waiting) = (in_transit.unwrap_or_default(), self.deposits_waiting());
        let exit_amount = |asset| own.map_or(0, |it| self.amending.own_total(it, asset));
        let known = self.identity.known.get();
        let seat = self.identity.manifest.edition();
        let edition = header.map(Header::edition).filter(|&it| known.seating(it) == seat);
        let edition = edition.unwrap_or(seat).min(known.edition());
        let asset_status = |HeadAsset { unit, .. }: &HeadAsset| AssetStatus {
            unit: unit.clone(),
            exit_amount: exit_amount(unit.asset),
            withdrawals_in_transit: in_transit.of(unit.asset),
            deposits_waiting: waiting.of(unit.asset),
        };
        Status {
            head: self.identity.head,
            member: self.identity.me,
            members: self.identity.members(),
            membership,
            condition: self.condition(),
            halted: self.life.halted().map(ToString::to_string),
            obstacle: (self.obstacle().map(str::to_owned).or_else(|| self.failing_step()))
                .filter(|_| membership != Membership::Left),
            waiting_for: if waits { self.waiting_for() } else { Vec::new() },
            owed: self.owed(STALL_US).into_iter().filter(is_shown).collect(),
            peer_reports: if is_member { self.peer_reports() } else { Vec::new() },
            unreachable: self.links.unreachable().filter(|_| is_member).collect(),
            lateness: self
                .stalls
                .map(|it| it.laggards.lateness(self.out.now_us()))
                .unwrap_or_default(),
            slowness: self.slowness().filter(|_| waits),
            round_us: self.stalls.and_then(|it| it.delays.round_us(self.out.now_us())),
            stall_ms: self.stall_us() / 1000,
            signed: self.newest_signed(),
            certified: header.map(|header| header.number),
            saved: match self.ledger.final_certificate() {
                // A node whose disk has failed never gets there itself.
                Some(last) if self.condition().has_ended() => last.number(),
                _ => self.votes.holds().told().min(self.ledger.last_snapshot()),
            },
            history_from: self.filling.payers_from(),
            snapshot_height: header.map_or(0, |header| header.ledger_height),
            ledger: self.ledger_status(),
            entries: self.executor.entry_count(),
            lanes: self.executor.lane_rooms(),
            open_transfers: self.intake.open_transfers(),
            exit_amount: exit_amount(Asset::COIN),
            exit_snapshot: own.map(|header| header.number),
            fanout_pages: paid
                .filter(|it| self.amending.is_member_under(it))
                .map_or(0, |header| header.other_owners.page_count()),
            withdrawals_in_transit: in_transit.of(Asset::COIN),
            assets: known.at(edition).assets.iter().map(asset_status).collect(),
            proposes_end: self.proposes_end,
            peers_proposing_end: (self.identity.peers())
                .filter(|&peer| waits && self.executor.said().by(peer).is_some_and(|it| it.end))
                .collect(),
            edition,
            amendment: match membership {
                Membership::Joining => self.joiners_amendment(),
                Membership::Member => self.amendment(),
                Membership::Left => self.leavers_amendment(),
            },
            stay: self.stay(known.at(edition)),
            life: stays::life(&known, edition),
            closed_by: self.closed_by(),
            close_held_by: self.close_hold().filter(|_| waits && best.is_some()),
            close_waits_for_ledger: waits && self.does_close_wait_for_ledger(),
            unheard: self.unheard().filter(|_| is_member),
            has_no_snapshot: self.has_no_snapshot(),
            is_tower_out: self.votes.tower().is_out() && !is_settled,
            group: None,
        }
    }

    /// As a joiner's node, or one on a new disk, which has only the ledger's old certificate.
    fn has_no_snapshot(&self) -> bool {
        let on_ledger = self.ledger.view().and_then(|view| view.head.as_ref());
        let published = on_ledger.map_or(0, |head| head.certificate.number());
        self.executor.executed() == 0
            && self.votes.certificates().best_number() <= published
            && !self.life.has_heard_peers()
            && !mutant("count-by-the-ledgers-certificate")
    }

    /// With no disk to catch up on, it gets no nearer to the final snapshot.
    fn cannot_reach_the_end(&self) -> bool {
        self.out.cannot_write() && self.has_given_up() && !self.life.is_settled()
    }

    fn unheard(&self) -> Option<Unheard> {
        // Nothing follows a header in which all have agreed to the end.
        let has_ended = self.votes.certificates().best().is_some_and(|best| best.header.last);
        let is_dropped = self.life.is_closing() && mutant("drop-doubts-in-a-close");
        (self.may_lack_newest() && !has_ended && !is_dropped).then(|| Unheard {
            peers: self.identity.peers().filter(|&peer| !self.links.has_synced(peer)).collect(),
            watchtower: self.votes.tower().is_unheard(),
        })
    }

    /// What the ledger holds of a head that it has closed.
    fn closed_on(&self) -> Option<&Certificate> {
        let head = self.ledger.view()?.head.as_ref()?;
        (head.phase != LedgerPhase::Open).then_some(&head.certificate)
    }

    fn is_close_stale(&self) -> bool {
        let both = self.votes.certificates().best().zip(self.closed_on());
        both.is_some_and(|(best, held)| best.header.rank() > held.header.rank())
    }

    /// The head may have no round left in which to learn that a withdrawal is final.
    fn in_transit(&self, best: &Certificate) -> Amounts {
        let paid =
            self.ledger.withdrawals_paid().saturating_sub(best.header.withdrawals.first_unpaid);
        best.unpaid.iter().skip(paid as usize).map(Entry::value).collect()
    }

    fn deposits_waiting(&self) -> Amounts {
        // A close leaves them to be refunded, and so does a deadline.
        let open =
            self.ledger.view().into_iter().filter(|view| !view.shows_close() && !self.is_gone());
        let waiting =
            open.flat_map(|view| view.deposits.iter().filter(|it| it.1.deadline > view.tip.height));
        waiting.map(|(_, deposit)| (deposit.asset(), deposit.value())).collect()
    }

    fn ledger_status(&self) -> Option<LedgerStatus> {
        let view = self.ledger.view()?;
        let best = self.votes.certificates().best();
        let credited = best.map_or(0, |best| best.header.deposits.count);
        let absorbed = view.head.as_ref().map_or(0, |head| head.absorbed);
        let paid_height = self.paid_height();
        let exit_fuel_lacking =
            if self.is_gone() { 0 } else { self.duties.exit_fuel_lacking(view, best) };
        Some(LedgerStatus {
            height: view.tip.height,
            final_height: view.last_final.height,
            block_ms: view.block_ms,
            lag_ms: self.ledger.lag_ms(self.out),
            is_lost: self.has_lost_ledger(),
            offers_fail: self.ledger.do_offers_fail(self.out),
            fuel: view.fuel.iter().fold(0, |sum, it| sum.saturating_add(it.entry.amount)),
            has_dispute_reserve: self.has_reserve(),
            needs_fuel: match self.condition() {
                _ if self.is_gone() => false,
                // A dispute is what the reserve is for.
                Condition::Closing | Condition::Settled | Condition::PaidOut => {
                    exit_fuel_lacking > 0
                }
                _ => self.duties.needs_fuel(view),
            },
            exit_fuel_lacking,
            deposits_waiting: self.deposits_waiting().of(Asset::COIN),
            deposits_uncredited: match paid_height.is_some()
                || self.has_no_snapshot()
                || self.life.has_left()
            {
                true => 0,
                false => absorbed.saturating_sub(credited),
            },
            window_blocks_left: match view.phase().filter(|_| view.ending().is_none()) {
                Some(LedgerPhase::Closed { blocks_left, .. }) => Some(*blocks_left),
                _ => None,
            },
            closes_in_blocks: self.standing().closes_in_blocks,
            closed_on: self.closed_on().map(Certificate::number),
            is_close_stale: self.is_close_stale(),
            paid_height,
        })
    }
}
