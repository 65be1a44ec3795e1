//! Whatever a member owes and withholds is a stall in its name. These modules find the debts, and keep
//! an honest member from being blamed for another's.

mod clocks;
mod closers;
mod debts;
mod delays;
mod lateness;
mod periods;
mod proposals;
mod queues;
mod reminders;
mod silence;
mod standings;
mod steps;
mod versions;

use headwater_mutants::mutant;
use headwater_step::Lanes;

use clocks::Clocks;
pub(crate) use clocks::OwnWord;
pub(crate) use closers::Closers;
pub(crate) use debts::Debts;
use delays::Delays;
pub(crate) use delays::Look;
use lateness::Laggards;
pub(crate) use proposals::OwedProposals;
use reminders::Reminders;
pub(crate) use silence::Silence;
use standings::Standings;
use steps::Steps;
pub(crate) use versions::Finding;
use versions::Versions;

use crate::config::Identity;
use crate::links::Links;
use crate::outbox::Outbox;
use crate::timing::PATIENCE_US;
use crate::votes::Votes;

pub(crate) struct Stalls {
    pub clocks: Clocks,
    pub delays: Delays,
    pub laggards: Laggards,
    reminders: Reminders,
    pub silence: Silence,
    pub standings: Standings,
    steps: Steps,
    /// The last debts that were overdue, and when.
    pub last_overdue: (Vec<headwater_api::Debt>, u64),
    pub versions: Versions,
}

impl Stalls {
    pub fn new(identity: &Identity) -> Self {
        let members = identity.members();
        let (laggards, reminders, steps, versions) = Default::default();
        let (silence, standings) = (Silence::new(members), Standings::new(members));
        Self {
            clocks: Clocks::new(members),
            delays: Delays::new(identity.me, members),
            laggards,
            reminders,
            silence,
            standings,
            steps,
            last_overdue: Default::default(),
            versions,
        }
    }

    /// Notes what has begun to wait. `executed` is None until this member has caught up.
    pub fn watch(
        &mut self,
        executed: Option<u64>,
        are_rounds_stopped: bool,
        (lanes, votes): (&Lanes, &Votes),
        now_us: u64,
    ) {
        let steps = &mut self.steps;
        let Some(executed) = executed else { return *steps = Steps::default() };
        let (saved, certified) = (votes.holds().saved(), votes.certificates().certified());
        steps.sealed.watch(executed + 1..lanes.sealed() + 1, now_us);
        steps.next.watch(executed + 1..executed + 2, now_us);
        steps.executed.watch(votes.signing().oldest().map_or(0..0, |it| it..executed + 1), now_us);
        steps.certified.watch(saved + 1..certified + 1, now_us);
        let opened =
            if mutant("excuse-from-the-own-seal") { 0 } else { lanes.parcels().highest_round() };
        steps.saving.watch(saved + 1..lanes.sealed().max(opened) + 1, now_us);
        steps.moving_since_us =
            steps.moving_since_us.or(Some(now_us)).filter(|_| !are_rounds_stopped);
    }

    /// Gives a peer whose vote is overdue what a liar may have kept from it.
    pub fn remind(
        &mut self,
        identity: &Identity,
        votes: &Votes,
        delay_us: u64,
        links: &Links,
        out: &mut Outbox,
    ) {
        self.reminders.remind(identity, votes, delay_us, links, out);
        let Some(round) = votes.signing().rounds().next() else { return };
        let (number, patience_us) = (round.header.number, delay_us + PATIENCE_US);
        if self
            .steps
            .executed
            .since_us(number)
            .is_some_and(|it| out.reached_or_wake(it + patience_us))
        {
            let owes = |&peer: &usize| !votes.signing().has_signature(number, peer);
            for peer in identity.peers().filter(owes).filter(|&it| !links.awaits_greeting(it)) {
                self.versions.show(peer, round, links, out);
            }
        }
    }
}
