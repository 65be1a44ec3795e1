//! What every node runs, whether or not it votes: the state, the log, catching up, and the guard.
//!
//! It also has the intake and the reads, because once a head has settled any node answers from its
//! own history. A follower's `links` have no peers.

use std::ops::Range;
use std::sync::Arc;

use headwater_format::{Certificate, Manifest};
use headwater_guard::Guard;
use headwater_lookout::Stamp;
use headwater_mutants::mutant;
use headwater_step::Lanes;
use headwater_store::Summary;

use crate::amending::Amending;
use crate::config::{Config, Identity, LinkId, NodeKeys, Now};
use crate::evidence::Evidence;
use crate::executor::{Executor, StoreUpkeep};
use crate::intake::{IntakeStage, Mail, Progress};
use crate::interface::Effect;
use crate::ledger::{Countdown, Duties, LedgerView};
use crate::links::Links;
use crate::message::{Fetch, Found, Message};
use crate::notice::{CloseReason, Halt, Notice};
use crate::outbox::Outbox;
use crate::phase::{Lifecycle, Phase};
use crate::reads::{Reads, Sources};
use crate::retirements::Retirements;
use crate::stall::{Closers, OwedProposals, OwnWord};
use crate::staying::Staying;
use crate::sync::{CatchUp, Filling, Mate, Mending, Serving, SkippedCopying, Source, Target};
use crate::trouble::Refusals;
use crate::votes::Votes;

pub(super) struct Keeper {
    pub identity: Arc<Identity>,
    pub out: Outbox,
    pub life: Lifecycle,
    pub links: Links,
    pub refusals: Refusals,
    pub mates: Vec<Mate>,
    /// By bit: the peers that its node could call, while it follows.
    pub paths: u16,
    pub retirements: Retirements,
    pub intake: IntakeStage,
    pub reads: Reads,
    pub executor: Executor,
    pub upkeep: StoreUpkeep,
    pub votes: Votes,
    pub catch_up: CatchUp,
    pub mending: Mending,
    pub filling: Filling,
    pub skipped: SkippedCopying,
    pub serving: Serving,
    pub ledger: LedgerView,
    pub duties: Duties,
    pub countdown: Countdown,
    pub proposals: OwedProposals,
    pub closers: Closers,
    pub word: OwnWord,
    pub proposes_end: bool,
    /// Where the log has the operator's last order to end or to amend.
    pub ordered_at: headwater_step::LogPosition,
    pub amending: Amending,
    pub staying: Staying,
    /// That of the round after the best certificate.
    pub edition: u32,
    /// From its own folder, and of an edition that the ledger has yet to show.
    pub unchecked_kit: Option<Arc<Certificate>>,
    pub chores_due_us: u64,
}

impl Keeper {
    pub fn new(config: Config, mut summary: Summary, now: Now) -> Self {
        let identity = Arc::new(Identity::new(&config));
        summary
            .life
            .iter()
            .for_each(|life| _ = identity.known.update(|it| it.enter(&life.manifest())));
        let keys = NodeKeys { head: config.head_key.clone(), fuel: config.fuel_key.clone() };
        let funds = identity.manifest.members[identity.me].keys.funds;
        let guard = Guard::new(
            Manifest::clone(&identity.known.get()),
            config.fuel_key,
            Some(config.head_key),
        )
        .having_owed_a_header(summary.least_to_publish.is_some());
        let life = Lifecycle::new(summary.closing);
        if mutant("forget-pending") {
            summary.pending.clear();
        }
        let ledger = LedgerView::new(
            Stamp::known_from(&identity.manifest, summary.best.as_deref()),
            config.has_tower,
        );
        let limit_blocks = identity.manifest.terms.stall_limit_blocks;
        let mut keeper = Self {
            out: Outbox::new(now),
            links: Links::new(identity.clone()).knowing(&summary),
            refusals: Refusals::default(),
            mates: Vec::new(),
            paths: 0,
            retirements: Retirements::new(identity.clone(), &summary),
            intake: IntakeStage::new(identity.clone(), &summary, now),
            reads: Reads::new(identity.clone()),
            executor: Executor::new(
                identity.clone(),
                summary.chosen.clone().filter(|_| !mutant("forget-the-chosen-round")),
            ),
            upkeep: StoreUpkeep::default(),
            votes: Votes::new(identity.clone(), &summary, config.has_tower),
            catch_up: CatchUp::new(identity.clone()),
            mending: Mending::default(),
            filling: Filling::new(identity.clone()),
            skipped: SkippedCopying::default(),
            serving: Serving::default(),
            duties: Duties::new(guard, life.is_closing(), &summary),
            countdown: Countdown::new(limit_blocks, &summary, &ledger, now.mono_us),
            ledger,
            proposals: OwedProposals::default(),
            closers: Closers::of(&summary),
            word: OwnWord::of(&summary),
            proposes_end: summary.ending,
            ordered_at: Default::default(),
            amending: Amending::new(identity.known.clone(), funds, keys, &summary),
            staying: Staying::new(identity.head, &summary, now.mono_us),
            edition: 0,
            unchecked_kit: None,
            chores_due_us: 0,
            life,
            identity,
        };
        keeper.out.rules.on_role(summary.closing);
        keeper.out.exposure.is_left_out = summary.is_left_out;
        summary.chosen.take().into_iter().for_each(|it| keeper.out.rules.on_found_chosen(it));
        if let Some(last) = summary.settled.clone().filter(|_| keeper.life.is_closing()) {
            keeper.ledger.on_settled(last, now.mono_us);
        }
        if let Some(why) = Duties::held_alarm(&summary) {
            keeper.halt(Halt::Alarmed(why));
        }
        summary.best.iter().for_each(|best| keeper.out.rules.on_found(best.number()));
        if config.has_tower {
            keeper.reads.ask_tower_too();
        }
        summary.repairs.into_iter().for_each(|it| keeper.out.notify(Notice::LogRepaired(it)));
        keeper.intake.promised().set_skipped(summary.skipped);
        if summary.is_damaged {
            keeper.votes.on_data_lost(&mut keeper.out);
        }
        if keeper.staying.began().is_some() {
            keeper.intake.post(Mail::PaidOut(keeper.staying.paid_out().clone()));
        }
        keeper.follow_ledger();
        keeper
    }

    /// From here on this member signs and holds nothing.
    pub fn close(&mut self, why: CloseReason) {
        if self.life.is_closing() {
            return;
        }
        self.life.begin_closing();
        self.votes.on_close();
        self.amending.on_close();
        self.out.notify(Notice::Closing(why));
        self.duties.decide_to_close(why, &self.ledger, &mut self.out);
        // Each peer with a higher one replies with it.
        let best = self.votes.certificates().best().cloned();
        self.links.broadcast(Message::Certificates(best.into_iter().collect()), &mut self.out);
    }

    /// The log also has what peers have shown, which must not pass for the member's own.
    pub fn on_found_on_disk(&mut self, certificate: Arc<Certificate>) {
        if self.cannot_check(Some(&certificate)) {
            self.unchecked_kit = Some(certificate).filter(|_| !mutant("forget-an-early-kit"));
        } else if self.votes.certificates().is_above_best(&certificate)
            && self.votes.learn(certificate.clone(), &self.life, &self.links, &mut self.out)
        {
            self.votes.count_as_own(certificate);
        }
    }

    pub fn halt(&mut self, why: Halt) {
        self.life.halt(why, &mut self.out);
    }

    pub fn on_checkpoint_failed(&mut self, error: &std::io::Error) {
        self.upkeep.on_checkpoint_failed(&self.out);
        self.halt(Halt::CheckpointFailed(error.to_string()));
    }

    /// The one from which peers, or the rest of its group, would catch up.
    pub fn certified_checkpoint(&self) -> u64 {
        // In a close, this member's own state matters more than helping a peer.
        let best = self.votes.certificates().best().filter(|_| !self.life.is_closing());
        let named = best.map_or(u64::MAX, |best| best.header.checkpoint.number);
        // A new disk may have begun from a checkpoint that only an undone certificate names.
        let life =
            self.staying.began().filter(|_| !mutant("go-back-to-the-ended-lifes-checkpoint"));
        let ended = life.map_or(0, |it| it.follows());
        named.max(ended).max(self.catch_up.groups_checkpoint())
    }

    /// The rounds to fetch for the disk. New rounds come first, and so does a checkpoint of its own,
    /// after which it needs none of them.
    pub fn rounds_to_mend(&self) -> Option<Range<u64>> {
        let is_needless =
            self.is_behind() || self.executor.is_checkpoint_due() || self.life.is_closing();
        self.mending.lacking().filter(|_| !self.executor.is_loaded() || !is_needless)
    }

    pub fn is_behind(&self) -> bool {
        self.target().is_some_and(|target| target.number > self.executor.executed())
    }

    pub fn target(&self) -> Option<Target> {
        (self.ledger.final_certificate().map(Target::of))
            .or(self.catch_up.nearer_target(self.executor.executed()))
            .or(self.votes.certificates().best().map(Target::of))
    }

    /// A follower looks too, so that no election gives a peer its grace again.
    pub fn watch_proposals(&mut self) {
        let (modules, now_us) = ((&self.duties, &self.executor), self.out.now_us());
        let block_us = self.ledger.block_us().unwrap_or(0);
        self.proposals.on_view(&self.identity, modules, block_us, now_us);
    }

    pub fn drop_taken_events(&mut self) {
        if let Some(best) = self.votes.certificates().best() {
            self.ledger.on_best(&best.header);
        }
    }

    pub fn follow_ledger(&mut self) {
        self.drop_taken_events();
        self.out.push(Effect::Follow(
            self.ledger.query(self.staying.life_to_guard(), self.duties.fuel_key()),
        ));
    }

    pub fn has_heard_everyone(&self) -> bool {
        !self.votes.tower().is_unheard() && self.links.have_all_synced()
    }

    pub fn feed_tower(&mut self) {
        self.votes.feed_tower(&self.life, &self.ledger, &mut self.out);
    }

    pub fn save_as_logged(&mut self) {
        self.votes.tally.save_as_logged(&mut self.out);
        self.votes.tally.save(&mut self.out);
    }

    pub fn set_paths(&mut self, paths: u16) {
        let new = paths & !std::mem::replace(&mut self.paths, paths);
        let peers = self.identity.peers().filter(|peer| new >> peer & 1 == 1);
        peers.for_each(|peer| self.filling.on_new_link(Source::Peer(peer)));
    }

    pub fn set_mates(&mut self, mates: Vec<Mate>) {
        if !self.mates.iter().map(|it| it.link).eq(mates.iter().map(|it| it.link)) {
            (0..mates.len()).for_each(|mate| self.filling.on_new_link(Source::Mate(mate)));
        }
        self.mates = mates;
    }

    pub fn on_fetched(&mut self, link: LinkId, asked: Fetch, found: Found) {
        match asked {
            Fetch::History { .. } => {
                self.serving.relaying.on_fetched(link, asked, &found);
                self.filling.on_fetched(link, asked, found, &mut self.out);
            }
            Fetch::Held => self.filling.on_fetched(link, asked, found, &mut self.out),
            Fetch::Skipped { from_file } => {
                self.skipped.on_fetched(link, from_file, found, &mut self.out);
            }
            _ => self.catch_up.on_fetched(link, asked, found, &self.out),
        }
    }

    /// With no `lanes` it takes no transfer, and only answers from history.
    pub fn run_intake(&mut self, lanes: Option<&mut Lanes>) {
        let evidence =
            Evidence::new(&self.executor, &self.life, &self.votes, &self.ledger, &self.amending);
        let out = &mut self.out;
        let gives_up = self.ledger.give_up_at_us().is_some_and(|at_us| out.reached_or_wake(at_us));
        let gives_up = gives_up && !mutant("await-the-final-snapshot");
        let saved_us = self.votes.holds().saved_us();
        let Evidence { horizon, final_height, is_state_current, is_loading, .. } = evidence;
        let state = evidence.state.map(|_| is_state_current);
        let progress = Progress { horizon, saved_us, final_height, state, is_loading, gives_up };
        let (uncertified, is_running) = (self.votes.signing().rounds(), self.executor.is_running());
        self.intake.run(progress, evidence, uncertified, is_running, lanes, out);
    }

    /// The reads, with all that they are answered from.
    pub fn reads(&mut self) -> (&mut Reads, Sources<'_>, &mut Outbox) {
        let is_stale = mutant("read-what-is-saved");
        let sources = Sources {
            evidence: Evidence::new(
                &self.executor,
                &self.life,
                &self.votes,
                &self.ledger,
                &self.amending,
            ),
            executed: if is_stale { self.votes.holds().saved() } else { self.executor.executed() },
            holds: self.votes.holds().told_set(),
            promised: self.intake.promised(),
            may_lack_skipped: self.skipped.may_lack(),
        };
        (&mut self.reads, sources, &mut self.out)
    }

    /// A member in a state that it cannot account for must stop, and recover from its disk.
    pub fn check_invariants(&self) {
        self.out.check_invariants();
        self.links.check_invariants();
        self.votes.tally.check_invariants();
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
}
