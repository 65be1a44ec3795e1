//! What each peer owes this member, and since when. Every debt has its own age.

use headwater_api::{Debt, Owed};
use headwater_mutants::mutant;
use headwater_step::Lanes;

use super::steps::Step;
use super::{Finding, OwedProposals, Stalls};
use crate::config::Identity;
use crate::executor::Executor;
use crate::ledger::{Duties, LedgerClock, LedgerView};
use crate::outbox::Outbox;
use crate::reads::Reads;
use crate::timing::STALL_US;
use crate::votes::Votes;

/// The oldest round's first: without them, an honest peer may be unable to pay the later ones.
const ROUND_DEBTS: [Owed; 6] =
    [Owed::Hold, Owed::OneSeal, Owed::Signature, Owed::Seal, Owed::FinalHeight, Owed::SealTime];

pub(crate) struct Debts<'a> {
    pub identity: &'a Identity,
    pub out: &'a Outbox,
    pub lanes: &'a Lanes,
    pub executor: &'a Executor,
    pub votes: &'a Votes,
    pub ledger: &'a LedgerView,
    pub duties: &'a Duties,
    pub reads: &'a Reads,
    pub stalls: &'a Stalls,
    pub proposals: &'a OwedProposals,
}

impl Debts<'_> {
    /// Since when this member has done its own share of the step that takes `what`.
    fn due_since_us(&self, what: Owed) -> Option<u64> {
        let steps = &self.stalls.steps;
        let since_us = match what {
            Owed::Hold => steps.certified.since_us(self.votes.holds().saved() + 1),
            Owed::OneSeal | Owed::Signature => {
                steps.executed.since_us(self.votes.signing().oldest()?)
            }
            // This member may have sealed further ahead than an honest peer, before a stall.
            Owed::Seal if !mutant("age-a-seal-through-a-stall") => {
                let since_us = |step: &Step| step.since_us(self.executor.executed() + 1);
                Some(since_us(&steps.sealed)?.max(since_us(&steps.next)?))
            }
            _ => steps.sealed.since_us(self.executor.executed() + 1),
        };
        match mutant("one-age-for-all-debts") {
            true => since_us.map(|it| it.min(self.ledger.oldest_event_us().unwrap_or(it))),
            false => since_us,
        }
    }

    fn lacks(&self, what: Owed, peer: usize) -> bool {
        let (signing, parcels) = (self.votes.signing(), self.lanes.parcels());
        let next = self.executor.executed() + 1;
        match what {
            Owed::Hold => self.votes.tally.is_hold_owed_by(peer),
            Owed::OneSeal => self.finding(peer) == Some(Finding::Guilty),
            Owed::Signature => signing.oldest().is_some_and(|it| !signing.has_signature(it, peer)),
            Owed::Seal => parcels.is_owed_by(next, peer),
            Owed::SealTime => parcels.seal(next, peer).is_some_and(|seal| {
                LedgerClock::is_ahead(self.ledger.clock(), seal, self.out.now())
                    && self.ledger.is_leased(self.out)
            }),
            // The round cannot run before the height that the seal names is final.
            _ => parcels.seal(next, peer).is_some_and(|seal| {
                self.ledger.view().is_some_and(|view| seal.least_height() > view.last_final.height)
                    && self.ledger.is_leased(self.out)
            }),
        }
    }

    pub fn finding(&self, peer: usize) -> Option<Finding> {
        self.stalls.versions.finding(peer, self.votes.signing().rounds().next()?)
    }

    fn has_lasted(&self, since_us: Option<u64>, age_us: u64) -> bool {
        since_us.is_some_and(|since_us| since_us + age_us <= self.out.now_us())
    }

    /// Whether this member waits for `peer` at all, however briefly so far.
    pub fn is_awaited(&self, peer: usize) -> bool {
        let is_owed = |what| self.due_since_us(what).is_some() && self.lacks(what, peer);
        ROUND_DEBTS.into_iter().any(is_owed) || self.unadmitted_since_us(peer).is_some()
    }

    /// By bit: who has yet to take the next step of the oldest unsaved round. Later rounds wait for
    /// that one, so their debts may be innocent.
    pub fn holding_up(&self) -> u16 {
        let mut steps = [Owed::Hold, Owed::Signature, Owed::Seal].into_iter();
        let Some(what) = steps.find(|&it| self.due_since_us(it).is_some()) else { return 0 };
        let debtors = self.identity.peers().filter(|&peer| self.lacks(what, peer));
        match debtors.fold(0, |all, peer| all | 1 << peer) {
            0 => 1 << self.identity.me,
            debtors => debtors | u16::from(self.is_behind()) << self.identity.me,
        }
    }

    /// A round waits behind the one that it runs. Between sites some peer's vote is always on its
    /// way, so the oldest round alone would never show that.
    fn is_behind(&self) -> bool {
        self.executor.is_running()
            && self.lanes.parcels().seals(self.executor.executed() + 2).is_some()
            && !mutant("overlook-own-backlog")
    }

    fn unadmitted_since_us(&self, peer: usize) -> Option<u64> {
        self.ledger.event_above_since_us(self.lanes.said_by(peer).final_height)
    }

    /// What `peer` can go on owing while rounds are saved, and since when it has.
    fn side_debt(&self, peer: usize) -> Option<(Owed, u64)> {
        let pong = self.reads.owed_since_us(peer).map(|since_us| (Owed::Pong, since_us));
        self.stalling_debt(peer).into_iter().chain(pong).min_by_key(|(_, since_us)| *since_us)
    }

    /// The oldest of those that count toward a close.
    pub fn stalling_debt(&self, peer: usize) -> Option<(Owed, u64)> {
        let pong = self.reads.owed_since_us(peer).filter(|_| self.reads.do_pongs_stall());
        let modules = (self.duties, self.executor);
        let debts = [
            self.proposals.owed_by(peer, modules, self.out.now_us()),
            self.lanes.unsealed_since_us(peer).map(|since_us| (Owed::TailSeal, since_us)),
            self.unadmitted_since_us(peer).map(|since_us| (Owed::FinalHeight, since_us)),
            pong.map(|since_us| (Owed::Pong, since_us)),
        ];
        debts.into_iter().flatten().min_by_key(|(_, since_us)| *since_us)
    }

    pub fn are_rounds_stopped(&self) -> bool {
        let rounds = [self.lanes.open_since_us(), self.votes.holds().oldest_unsaved_us()];
        rounds.into_iter().any(|since_us| self.has_lasted(since_us, STALL_US))
    }

    /// Under load some member is always a moment behind, so a debt counts only from some age.
    pub fn older_than(&self, age_us: u64) -> Vec<Debt> {
        let peers = self.identity.peers();
        let debts_of = |what| {
            let debtors = peers.clone().filter(|&peer| self.lacks(what, peer));
            debtors.map(|member| Debt { member, what }).collect::<Vec<_>>()
        };
        let due =
            ROUND_DEBTS.into_iter().filter(|&it| self.has_lasted(self.due_since_us(it), age_us));
        if let Some(debts) = due.map(debts_of).find(|debts| !debts.is_empty()) {
            return debts;
        }
        // While rounds stand still, nobody can seal a tail, admit an event or propose.
        if self.are_rounds_stopped() || !self.has_lasted(self.stalls.steps.moving_since_us, age_us)
        {
            return Vec::new();
        }
        let side_debt = |member| {
            let (what, since_us) = self.side_debt(member)?;
            let is_excused = self.stalls.steps.saving.excuses(since_us, self.out.now_us());
            (self.has_lasted(Some(since_us), age_us) && !is_excused)
                .then_some(Debt { member, what })
        };
        peers.filter_map(side_debt).collect()
    }
}
