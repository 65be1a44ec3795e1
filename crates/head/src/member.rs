//! The member's state, and the order in which it acts. Each stage has a file of its own.

use std::sync::Arc;

use headwater_format::{HeadId, Manifest, SecretKey};
use headwater_guard::Guard;
use headwater_state::State;
use headwater_store::{Record, Summary};

use crate::catch_up::CatchUp;
use crate::checking::RoundSize;
use crate::checkpoints::Checkpoints;
use crate::intake::Intake;
use crate::job::{Finished, Task};
use crate::lanes::Lanes;
use crate::ledger::Follower;
use crate::links::Peer;
use crate::outcomes::Outcomes;
use crate::pacing::Pacer;
use crate::reads::Reads;
use crate::recovery::Recovery;
use crate::replaying::Replaying;
use crate::sealing::Sealing;
use crate::voting::Votes;
use crate::{Config, Effect, Event, Incarnation, Job, Now, Tuning};

/// With nothing to do, a member still looks around this often.
const LONGEST_SLEEP_US: u64 = 10_000_000;

pub struct Member {
    pub(crate) manifest: Arc<Manifest>,
    pub(crate) head: HeadId,
    pub(crate) me: usize,
    pub(crate) key: SecretKey,
    pub(crate) incarnation: Incarnation,
    pub(crate) tuning: Tuning,

    pub(crate) now: Now,
    pub(crate) effects: Vec<Effect>,
    wake_at_us: u64,
    /// Records handed to the log, and how many of those are synced.
    pub(crate) appended: u64,
    pub(crate) durable: u64,
    pub(crate) log_failed: bool,
    /// Why this member has stopped signing until it is restarted.
    pub(crate) halted: Option<String>,

    /// After the newest executed round. None while it is being loaded.
    pub(crate) state: Option<State>,
    /// In the manifest's order. This member's own place never has a link.
    pub(crate) peers: Vec<Peer>,
    pub(crate) intake: Intake,
    pub(crate) lanes: Lanes,
    pub(crate) round_size: RoundSize,
    pub(crate) pacer: Pacer,
    pub(crate) sealing: Sealing,
    pub(crate) votes: Votes,
    pub(crate) outcomes: Outcomes,
    pub(crate) reads: Reads,
    pub(crate) recovery: Recovery,
    pub(crate) catch_up: CatchUp,
    pub(crate) replaying: Replaying,
    pub(crate) checkpoints: Checkpoints,
    pub(crate) ledger: Follower,
}

impl Member {
    /// # Panics
    /// If the head key is not in the manifest.
    pub fn new(config: Config, summary: Summary, now: Now) -> Self {
        let Config { manifest, head_key, fuel_key, incarnation, has_tower, tuning } = config;
        let me = manifest.member_of(&head_key.public()).expect("the head key is in the manifest");
        let members = manifest.members.len();
        let guard = Guard::new(manifest.clone(), fuel_key, Some(head_key.clone()));
        let mut member = Self {
            head: manifest.head_id(),
            manifest: Arc::new(manifest),
            me,
            key: head_key,
            incarnation,
            tuning,
            now,
            effects: Vec::new(),
            wake_at_us: now.mono_us,
            appended: 0,
            durable: 0,
            log_failed: false,
            halted: None,
            state: None,
            peers: (0..members).map(|_| Peer::default()).collect(),
            intake: Intake::default(),
            lanes: Lanes::new(members),
            round_size: RoundSize::default(),
            pacer: Pacer::new(members, tuning.tick_us),
            sealing: Sealing::new(summary.ending),
            votes: Votes::new(&summary, has_tower),
            outcomes: Outcomes::default(),
            reads: Reads::default(),
            recovery: Recovery::default(),
            catch_up: CatchUp::default(),
            replaying: Replaying::default(),
            checkpoints: Checkpoints::default(),
            ledger: Follower::new(guard, &summary),
        };
        for repair in summary.repairs {
            member.warn(format!("the log was repaired: {repair}"));
        }
        member.restore_promises(summary.pending);
        member.effects.push(Effect::Follow(member.view_query()));
        member
    }

    pub fn handle(&mut self, now: Now, event: Event) {
        self.now = now;
        match event {
            Event::LinkUp { link, peer, incarnation } => self.on_link_up(link, peer, incarnation),
            Event::LinkDown { link } => self.on_link_down(link),
            Event::Message { link, message } => self.on_message(link, message),
            Event::Submit(transfers) => self.on_submit(transfers),
            Event::Request { ticket, request } => self.on_request(ticket, request),
            Event::Ledger { sent_us, view } => self.on_view(sent_us, *view),
            Event::Durable { records } => self.durable = self.durable.max(records),
            Event::LogFailed(error) => {
                self.log_failed = true;
                self.halt(format!("its log cannot be written: {error}"));
            }
            Event::Done(done) => self.on_finished(done.0),
            Event::TowerHas(certificate) => self.on_tower(Some(certificate)),
            Event::TowerEmpty => self.on_tower(None),
        }
    }

    /// Does all that is now possible. `now` must be read after the events were handled, because
    /// the ledger lease is checked against it.
    pub fn poll(&mut self, now: Now) -> Vec<Effect> {
        self.now = now;
        self.wake_at_us = now.mono_us + LONGEST_SLEEP_US;
        self.replay_fetched();
        self.recover();
        self.tend_links();
        self.check_submissions();
        self.seal();
        self.check_lanes();
        self.execute();
        self.sign();
        self.certify();
        self.hold();
        self.save();
        self.settle();
        self.check_votes();
        self.fetch_missing();
        self.answer_transfers();
        self.answer_reads();
        self.write_checkpoint();
        self.keep_up_store();
        self.guard();
        std::mem::take(&mut self.effects)
    }

    /// When to poll again if no event comes first.
    pub fn wake_at_us(&self) -> u64 {
        self.wake_at_us
    }

    /// Another process has taken this member's place, so this one must make no more links.
    pub fn is_fenced(&self) -> bool {
        self.recovery.is_fenced
    }

    fn on_finished(&mut self, finished: Finished) {
        match finished {
            Finished::Submissions { batch, checked } => self.on_checked(batch, checked),
            Finished::Chunks(chunks) => self.lanes.on_checked(chunks),
            Finished::Votes(counted) => self.on_counted(counted),
            Finished::Freed => {}
            Finished::Verdicts { asker, verdicts } => self.on_verdicts(asker, verdicts),
            Finished::Lookup { read, found } => self.on_lookup(*read, found),
            Finished::Loaded(loaded) => self.on_loaded(*loaded),
            Finished::Served { link, asked, found } => self.on_served(link, asked, found),
            Finished::VerifiedRounds(rounds) => self.on_verified_rounds(rounds),
            Finished::Checkpoint(progress) => self.on_checkpoint_progress(progress),
            Finished::Upkeep(result) => self.on_upkeep(result),
        }
    }

    /// Whether the time `at_us` has come. If not, the member wakes then.
    pub(crate) fn is_due(&mut self, at_us: u64) -> bool {
        let due = at_us <= self.now.mono_us;
        if !due {
            self.wake_at_us = self.wake_at_us.min(at_us);
        }
        due
    }

    pub(crate) fn poll_again(&mut self) {
        self.wake_at_us = self.now.mono_us;
    }

    /// Returns the count of durable records at which this one is on disk.
    pub(crate) fn append(&mut self, record: Record) -> u64 {
        if !self.log_failed {
            self.effects.push(Effect::Append(record));
        }
        self.appended += 1;
        self.appended
    }

    pub(crate) fn run(&mut self, task: Task) {
        self.effects.push(Effect::Run(Job(task)));
    }

    pub(crate) fn note(&mut self, text: String) {
        self.effects.push(Effect::Notice { serious: false, text });
    }

    pub(crate) fn warn(&mut self, text: String) {
        self.effects.push(Effect::Notice { serious: true, text });
    }

    /// Stops signing and holding. The guard carries on.
    pub(crate) fn halt(&mut self, why: String) {
        if self.halted.is_none() {
            self.warn(format!("this member has stopped signing, because {why}"));
            self.halted = Some(why);
        }
    }

    /// Whether this member may seal, sign and hold.
    pub(crate) fn may_vote(&self) -> bool {
        self.recovery.is_done && self.halted.is_none() && self.ledger.closing.is_none()
    }

    /// The number of the newest executed round.
    pub(crate) fn executed(&self) -> u64 {
        self.state.as_ref().map_or(0, |state| state.header().number)
    }

    pub(crate) fn other_members(&self) -> impl Iterator<Item = usize> + use<> {
        let me = self.me;
        (0..self.peers.len()).filter(move |&member| member != me)
    }
}
