//! Routes events to the parts, runs their stages in order, and makes the changes of phase that
//! touch several. Every decision of substance is some part's.

use std::sync::Arc;

use headwater_follower::Stamp;
use headwater_guard::Guard;
use headwater_mutants::mutant;
use headwater_store::Summary;

use crate::config::{Config, Identity, Now};
use crate::executor::{Executor, StoreUpkeep};
use crate::intake::{IntakeStage, Mail};
use crate::interface::{Effect, Event};
use crate::lanes::Lanes;
use crate::ledger::{Countdown, Duties, LedgerView};
use crate::links::Links;
use crate::notice::{Halt, Notice};
use crate::outbox::Outbox;
use crate::phase::{Lifecycle, Phase};
use crate::reads::Reads;
use crate::report::Report;
use crate::stall::Stalls;
use crate::sync::{CatchUp, Filling, Serving};
use crate::votes::Votes;

pub struct Member {
    identity: Arc<Identity>,
    out: Outbox,
    life: Lifecycle,
    links: Links,
    intake: IntakeStage,
    lanes: Lanes,
    executor: Executor,
    upkeep: StoreUpkeep,
    votes: Votes,
    reads: Reads,
    catch_up: CatchUp,
    filling: Filling,
    serving: Serving,
    ledger: LedgerView,
    duties: Duties,
    countdown: Countdown,
    stalls: Stalls,
    proposes_end: bool,
    /// Its node is handing over, and could not log another round for its group.
    is_winding_down: bool,
    log_reading: following::LogReading,
}

// These two are macros so that they borrow single fields, and leave the others free to change.
macro_rules! evidence {
    ($member:ident) => {
        Evidence::new(&$member.executor, &$member.life, &$member.votes, &$member.ledger)
    };
}

macro_rules! read_sources {
    ($member:ident) => {
        Sources {
            evidence: evidence!($member),
            executed: $member.executor.executed(),
            holds: $member.votes.holds().full_set(),
            promised: $member.intake.promised(),
        }
    };
}

// After the macros, which they use.
mod events;
mod following;
mod grouped;
#[cfg(test)]
mod mixed_seals;
mod stages;
#[cfg(test)]
mod tests;
mod transitions;

impl Member {
    /// # Panics
    /// If the head key is not in the manifest.
    pub fn new(config: Config, mut summary: Summary, now: Now) -> Self {
        let identity = Arc::new(Identity::new(&config));
        let guard = Guard::new(config.manifest, config.fuel_key, Some(config.head_key));
        let life = Lifecycle::new(summary.closing);
        let pending = std::mem::take(&mut summary.pending);
        let pending = if mutant("forget-pending") { Vec::new() } else { pending };
        let mut member = Self {
            out: Outbox::new(now),
            links: Links::new(identity.clone()),
            intake: IntakeStage::new(identity.clone(), pending, now),
            lanes: Lanes::new(identity.clone()),
            executor: Executor::new(identity.clone()),
            upkeep: StoreUpkeep::default(),
            votes: Votes::new(identity.clone(), &summary, config.has_tower),
            reads: Reads::new(identity.clone()),
            catch_up: CatchUp::new(identity.clone()),
            filling: Filling::new(identity.clone()),
            serving: Serving::default(),
            ledger: LedgerView::new(Stamp::known_from(&identity.manifest, summary.best.as_deref())),
            duties: Duties::new(guard, life.is_closing()),
            countdown: Countdown::new(identity.manifest.terms.stall_limit_blocks),
            stalls: Stalls::new(identity.members()),
            proposes_end: summary.ending,
            is_winding_down: false,
            log_reading: Default::default(),
            life,
            identity,
        };
        if config.has_tower {
            member.reads.trust_tower();
        }
        summary.repairs.into_iter().for_each(|it| member.out.notify(Notice::LogRepaired(it)));
        member.intake.promised().set_skipped(summary.skipped);
        if summary.is_damaged {
            member.votes.on_data_lost(&member.life, &mut member.out);
        }
        member.follow_ledger();
        member
    }

    pub fn handle(&mut self, now: Now, event: Event) {
        self.out.set_now(now);
        match event {
            Event::LinkUp { link, peer, incarnation } => self.on_link_up(link, peer, incarnation),
            Event::LinkDown { link } => {
                self.links.on_down(link).into_iter().for_each(|peer| self.lanes.on_link_lost(peer));
            }
            Event::Message { link, message } => {
                if let Some(peer) = self.links.on_heard(link, now.mono_us)
                    && let Err(offence) = self.on_message(peer, link, message)
                {
                    self.blame(peer, offence);
                }
            }
            Event::Receiving { link } => _ = self.links.on_heard(link, now.mono_us),
            Event::Submit { transfers, is_within_share } => {
                let refusing = self.report().refusing();
                self.intake.post(Mail::Submitted { transfers, is_within_share, refusing });
            }
            Event::Request { ticket, request } => self.on_request(ticket, request),
            Event::Ledger(sighting) => {
                self.on_sighting(*sighting);
                self.follow_ledger();
            }
            Event::Durable { records } => self.out.on_durable(records),
            Event::LogFailed(error) => {
                self.out.on_log_failed();
                self.halt(Halt::LogFailed(error));
            }
            Event::Done(done) if self.out.is_outdated(&done) => {}
            Event::Done(done) => self.on_finished(done.0),
            Event::Tower(reply) => {
                let (asked_us, highest) = (reply.asked_us, reply.memory.highest());
                if self.votes.on_tower(*reply, &self.life, &self.links, &mut self.out) {
                    self.reads.on_tower(asked_us, highest);
                }
            }
            Event::TowerLost => self.votes.on_tower_lost(),
        }
    }

    /// Does all that is now possible. `now` must be read after the events were handled, because
    /// the ledger lease is checked against it.
    pub fn poll(&mut self, now: Now) -> Vec<Effect> {
        self.out.begin_poll(now);
        if let Some(verified) = self.catch_up.take_verified(&mut self.out) {
            self.replay(verified);
        }
        self.recover();
        self.tend_links();
        self.run_intake();
        self.seal();
        self.lanes.stream_if_due(&self.links, &mut self.out);
        self.execute();
        self.vote();
        self.settle();
        self.votes.check_votes(self.lanes.round_size().is_tiny(), &mut self.out);
        self.fetch_missing();
        self.answer();
        self.write_in_background();
        self.watch_peers();
        self.guard();
        self.check_invariants();
        self.out.take_effects()
    }

    /// When to poll again if no event comes first.
    pub fn wake_at_us(&self) -> u64 {
        self.out.wake_at_us()
    }

    /// Another process has taken this member's place, so this one must make no more links.
    pub fn is_fenced(&self) -> bool {
        self.life.is_fenced()
    }

    /// A member in a state that it cannot account for must stop, and recover from its disk.
    fn check_invariants(&self) {
        self.out.check_invariants();
        self.links.check_invariants();
        self.lanes.parts().check_invariants();
        self.votes.check_invariants();
        self.ledger.check_invariants();
        match self.life.phase() {
            Phase::Loading => assert!(!self.executor.is_loaded(), "a loaded state is put to use"),
            Phase::Closing { is_caught_up: false } => {}
            _ => assert!(self.executor.is_loaded(), "only a loading member lacks its state"),
        }
        if self.executor.is_loaded() {
            let certified = self.votes.certificates().certified();
            assert!(certified <= self.executor.executed(), "the state has run all that is logged");
        }
    }

    fn report(&self) -> Report<'_> {
        Report {
            identity: &self.identity,
            out: &self.out,
            life: &self.life,
            links: &self.links,
            intake: &self.intake,
            lanes: &self.lanes,
            executor: &self.executor,
            filling: &self.filling,
            votes: &self.votes,
            ledger: &self.ledger,
            duties: &self.duties,
            countdown: &self.countdown,
            stalls: &self.stalls,
            proposes_end: self.proposes_end,
        }
    }
}
