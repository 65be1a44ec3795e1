//! Routes events to the parts, runs their stages in order, and makes the changes of phase that
//! touch several. Every decision of substance is some part's.

mod grouped;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use headwater_follower::{Sighting, Stamp};
use headwater_format::{Certificate, Proposals};
use headwater_guard::{Guard, Knowledge};
use headwater_mutants::mutant;
use headwater_store::{Record, Summary};

use crate::config::{Config, Identity, LinkId, Now};
use crate::evidence::Evidence;
use crate::executor::{DiskTurns, Executor, StoreUpkeep};
use crate::incarnation::Incarnation;
use crate::intake::Intake;
use crate::interface::{Effect, Event};
use crate::jobs::Finished;
use crate::jobs::checkpoint::Downloaded;
use crate::jobs::load::Loaded;
use crate::lanes::{Lanes, Statement};
use crate::ledger::{Countdown, Duties, LedgerView};
use crate::links::Links;
use crate::message::{Fetch, Message, Offence};
use crate::notice::{CloseReason, Halt, Notice};
use crate::outbox::Outbox;
use crate::phase::{Lifecycle, Phase};
use crate::reads::{Reads, Sources};
use crate::report::{Report, STALL_US};
use crate::request::{Failure, Reply, Request, Ticket};
use crate::stall::Stalls;
use crate::sync::{CatchUp, Conflict, Filling, Serving, Verified, greeting, replay};
use crate::votes::{Outranked, Votes};

/// After this many transfers, the effects so far go out before execution carries on.
const TRANSFERS_PER_POLL: usize = 512;

pub struct Member {
    identity: Arc<Identity>,
    out: Outbox,
    life: Lifecycle,
    links: Links,
    intake: Intake,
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
            holds: $member.votes.holds().full_set(),
            pending: &|id| $member.intake.pending(id),
        }
    };
}

impl Member {
    /// # Panics
    /// If the head key is not in the manifest.
    pub fn new(config: Config, summary: Summary, now: Now) -> Self {
        let identity = Arc::new(Identity::new(&config));
        let guard = Guard::new(config.manifest, config.fuel_key, Some(config.head_key));
        let life = Lifecycle::new(summary.closing);
        let mut member = Self {
            out: Outbox::new(now),
            links: Links::new(identity.clone()),
            intake: Intake::new(identity.clone()),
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
            life,
            identity,
        };
        if config.has_tower {
            member.reads.trust_tower();
        }
        summary.repairs.into_iter().for_each(|it| member.out.notify(Notice::LogRepaired(it)));
        if !mutant("forget-pending") {
            member.intake.restore(summary.pending, &mut member.lanes, now.mono_us);
        }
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
                if let Some(peer) = self.links.on_heard(link)
                    && let Err(offence) = self.on_message(peer, link, message)
                {
                    self.blame(peer, offence);
                }
            }
            Event::Receiving { link } => _ = self.links.on_heard(link),
            Event::Submit { transfers, is_within_share } => {
                let (refusing, evidence) = (self.report().refusing(), evidence!(self));
                self.intake.on_submit(
                    transfers,
                    is_within_share,
                    refusing,
                    evidence,
                    &mut self.out,
                );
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
        self.intake.advance(&mut self.lanes, &self.links, &mut self.out);
        self.seal();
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

    // Events

    fn on_link_up(&mut self, link: LinkId, peer: usize, incarnation: Incarnation) {
        let accepted = match self.life.is_fenced() {
            true => Err("another process has taken this member's place"),
            false => self.links.accept(link, peer, incarnation, &mut self.out),
        };
        if let Err(why) = accepted {
            return self.out.push(Effect::Disconnect { link, why: why.to_owned() });
        }
        self.lanes.on_new_link(peer);
        self.votes.on_new_link(peer);
        self.filling.on_new_link(peer);
    }

    fn on_message(&mut self, peer: usize, link: LinkId, message: Message) -> Result<(), Offence> {
        let Self { out, life, links, lanes, votes, .. } = self;
        match message {
            Message::Certificates(all) => votes.on_certificates(peer, all, life, links, out)?,
            Message::Chunk(chunk) => lanes.on_chunk(peer, chunk)?,
            Message::Seal { seal, signature } => {
                lanes.on_seal(peer, seal, signature, votes, out.now_us())?;
            }
            Message::Part { member, part } => {
                let (from, executed) = ((peer, member.into()), self.executor.executed());
                let taken_back =
                    lanes.on_part(from, part, !life.is_caught_up(), executed, votes)?;
                taken_back.into_iter().for_each(|round| self.reads.raise_floor(round));
            }
            Message::Synced => links.on_synced(peer),
            Message::Signature { number, signature } => {
                votes.on_signature(peer, number, signature)?
            }
            Message::Hold(hold) => votes.on_hold(peer, hold),
            Message::Ping(sent_us) => links.send(peer, Message::Pong(sent_us), out),
            Message::Pong(sent_us) => {
                let round_trip_us = out.now_us().checked_sub(sent_us);
                lanes.on_round_trip(peer, round_trip_us.ok_or("it answered no ping")?);
                self.reads.on_pong(peer, sent_us);
            }
            Message::Superseded(by)
                if !by.is_signed_by(self.identity.head, self.identity.key.public()) =>
            {
                return Err("it named a process that this member's key never started");
            }
            Message::Superseded(by) if by.term.is_some_and(|term| life.on_remembered(term)) => {}
            Message::Superseded(by) if by > self.identity.incarnation => {
                self.halt(Halt::Superseded { peer });
                self.disconnect_all("this process is fenced off");
            }
            Message::Superseded(_) => {}
            Message::Standing(standing) => self.stalls.standings.on_heard(peer, link, standing)?,
            Message::Fetch(asked) => self.serving.on_fetch(peer, link, asked, out)?,
            Message::Fetched { asked: asked @ Fetch::History { .. }, found } => {
                self.filling.on_fetched(link, asked, found, out);
            }
            Message::Fetched { asked, found } => self.catch_up.on_fetched(peer, asked, found),
        }
        Ok(())
    }

    fn on_request(&mut self, ticket: Ticket, request: Request) {
        let reply = match request {
            Request::Status => Reply::Status(Box::new(self.report().status())),
            Request::Certificate => {
                let best = self.votes.certificates().best();
                Reply::Certificate(best.map(|best| Box::new(Certificate::clone(best))))
            }
            Request::Postpone { blocks } => {
                self.countdown.postpone(blocks, &self.ledger);
                Reply::Accepted
            }
            Request::Close => {
                let best = self.votes.certificates().best();
                if let Err(failure) = self.duties.check_exit_fuel(&self.ledger, best) {
                    return self.out.reply(ticket, Reply::Failed(failure));
                }
                self.close(CloseReason::Operator);
                return self.reads.accept(ticket, &self.out);
            }
            Request::End => {
                self.proposes_end = true;
                self.out.append(Record::Ending);
                return self.reads.accept(ticket, &self.out);
            }
            Request::HandOver | Request::Retire { .. } => {
                Reply::Failed(Failure::Group("this member is a lone node, not a group".to_owned()))
            }
            read => return self.reads.on_read(ticket, read, read_sources!(self), &mut self.out),
        };
        self.out.reply(ticket, reply);
    }

    fn on_sighting(&mut self, sighting: Sighting) {
        let Some(view) = self.ledger.on_sighting(sighting, &self.out) else { return };
        self.duties.on_view(view, self.executor.entry_count());
        self.votes.on_view(view, &self.life, &self.links, &mut self.out);
        let (is_closed, is_broken) = (view.shows_close(), self.ledger.is_finality_broken());
        let now_us = self.out.now_us();
        self.drop_taken_events();
        let (parts, block_us) =
            ((&self.lanes, &self.duties, &self.executor), self.ledger.block_us());
        self.stalls.proposals.on_view(&self.identity, parts, block_us.unwrap_or(0), now_us);
        self.countdown.on_view(self.report().oldest_work_us(), &self.ledger, now_us);
        if is_broken {
            self.halt(Halt::FinalityBroken);
        }
        // In a group, only the leader decides to close.
        let decides = !self.life.is_follower() || mutant("follower-starts-a-close");
        if is_broken && decides {
            self.close(CloseReason::FinalityBroken);
        } else if is_closed {
            self.close(CloseReason::OnLedger);
        } else if decides && self.report().closes_in_blocks() == Some(0) {
            self.close(CloseReason::Stalled);
        }
    }

    fn on_finished(&mut self, finished: Finished) {
        let out = &mut self.out;
        match finished {
            Finished::Submissions { batch, checked } => {
                self.intake.on_checked(batch, checked, evidence!(self), out);
            }
            Finished::Chunks(chunks) => self.lanes.on_checked(chunks),
            Finished::Votes(false_ones) => {
                for peer in self.votes.on_votes_checked(&false_ones, out) {
                    self.blame(peer, "its hold has a false signature");
                }
            }
            Finished::Freed => {}
            Finished::Verdicts { asker, verdicts } => self.intake.on_verdicts(asker, verdicts, out),
            Finished::Lookup { read, found } => {
                self.reads.on_lookup(read, found, read_sources!(self), out);
            }
            Finished::HeaderCompared { number, hash, is_own } => {
                self.votes.on_header_compared(number, hash, is_own);
            }
            Finished::Loaded(loaded) => self.on_loaded(*loaded),
            Finished::Served { peer, link, asked, found } => {
                self.serving.on_served((peer, link), asked, found, &self.links, out);
            }
            Finished::VerifiedRounds(rounds) => {
                self.catch_up.on_verified(rounds, out).into_iter().for_each(|it| self.replay(it));
            }
            Finished::CheckpointWritten(written) => {
                let best = self.votes.certificates().best();
                let certified = best.map_or(0, |best| best.header.checkpoint.number);
                self.executor.on_checkpoint_written(&written, certified);
                match written {
                    Ok(None) => {}
                    Ok(Some(_)) => self.upkeep.on_checkpoint_finished(),
                    Err(error) => self.halt(Halt::CheckpointFailed(error.to_string())),
                }
            }
            Finished::Downloaded(downloaded) => {
                self.catch_up.on_downloaded(downloaded.as_ref().ok(), out);
                match downloaded {
                    Ok(Downloaded::Wholly) if !self.life.is_settled() => self.reload(u64::MAX),
                    Ok(_) => {}
                    Err(error) => self.halt(Halt::CheckpointFailed(error.to_string())),
                }
            }
            Finished::Filled(progress) => self.filling.on_progress(progress, out),
            Finished::Upkeep(upkeep) => {
                self.upkeep.on_done(upkeep.as_ref().ok());
                match upkeep {
                    Ok(upkeep) if upkeep.is_log_cut_off => self.repair_log(),
                    Ok(_) => {}
                    Err(error) => self.halt(Halt::UpkeepFailed(error.to_string())),
                }
            }
        }
    }

    fn on_loaded(&mut self, loaded: Loaded) {
        if !self.executor.on_load_ended() {
            return;
        }
        if !loaded.troubles.is_empty() {
            self.votes.on_data_lost(&self.life, &mut self.out);
        }
        loaded.troubles.into_iter().for_each(|trouble| self.out.notify(trouble));
        let number = loaded.state.header().number;
        if loaded.needs_rebase {
            let is_over = self.ledger.final_certificate().is_some();
            if is_over && number < self.votes.certificates().certified() {
                // Rebasing would erase history that nobody will ever write again.
                return self.halt(Halt::FinalStateLost);
            }
            self.out.append(Record::Rebase(number));
        }
        self.executor.install(loaded.state, loaded.checkpoints);
        self.upkeep.on_loaded();
        self.votes.on_loaded(loaded.log_end, number, &mut self.out);
        self.life.begin_catching_up();
    }

    // Stages

    fn replay(&mut self, Verified { rounds, turn }: Verified) {
        let (certified, last) =
            (self.votes.certificates().certified(), self.ledger.last_snapshot());
        let rounds = rounds.into_iter().filter(|(round, _)| round.header.number <= last);
        let Self { executor, votes, life, links, out, .. } = self;
        match replay(rounds, executor, votes, life, links, out) {
            Ok(()) => {}
            Err(Conflict::Outranked { number }) => self.give_way(Outranked { number }),
            Err(Conflict::Diverged { round }) => {
                self.halt(Halt::Diverged { round });
                self.reload(self.votes.certificates().certified());
            }
        }
        let has_progressed = self.votes.certificates().certified() > certified;
        self.catch_up.on_replayed(turn, has_progressed, &mut self.out);
    }

    /// A member votes only once it has loaded its state, heard from every peer on a fresh link, and
    /// reached the highest certificate that anyone showed it.
    fn recover(&mut self) {
        // In a close, this member's own state matters more than helping a peer.
        let best = self.votes.certificates().best().filter(|_| !self.life.is_closing());
        let checkpoint = best.map_or(u64::MAX, |best| best.header.checkpoint.number);
        self.executor.load_if_wanted(checkpoint, self.life.is_follower(), &mut self.out);
        let is_behind = self.votes.certificates().best_number() > self.executor.executed();
        if is_behind && self.executor.is_loaded() {
            self.votes.on_data_lost(&self.life, &mut self.out);
        }
        if self.life.is_caught_up() && is_behind && self.ledger.final_certificate().is_none() {
            self.out.notify(Notice::FellBehind);
            self.life.begin_catching_up();
            self.start_afresh();
        }
        if self.life.is_caught_up() || is_behind || !self.has_heard_everyone() {
            return;
        }
        self.certify();
        let certificates = self.votes.certificates();
        let is_level = certificates.best().is_none_or(|it| certificates.is_certified(it.number()));
        if self.executor.is_loaded() && is_level {
            self.life.finish_catching_up();
            self.votes.on_caught_up(&mut self.out);
            if let Some(newest) = self.executor.header() {
                self.votes.log_missing_certificate(newest, &self.life, &self.links, &mut self.out);
            }
            self.out.notify(Notice::Recovered { round: self.executor.executed() });
            // Only one peer may have had each part that was taken back.
            let me = self.identity.me;
            for part in self.lanes.parts().parts_of(me) {
                self.links.broadcast(Message::Part { member: me as u8, part }, &mut self.out);
            }
        }
    }

    fn has_heard_everyone(&self) -> bool {
        !self.votes.tower().is_unheard() && self.links.have_all_synced()
    }

    fn tend_links(&mut self) {
        self.drop_taken_events();
        if self.life.is_follower() {
            return;
        }
        let (is_stalled, awaited) = (self.report().is_stalled(), self.catch_up.awaited_link());
        for peer in self.identity.peers() {
            if self.links.awaits_greeting(peer) && self.executor.is_loaded() {
                let greeting = greeting(self.identity.me, peer, &self.votes, self.lanes.parts());
                self.links.greet(peer, greeting, &mut self.out);
            }
            let is_excused =
                self.links.link_to(peer) == awaited || self.lanes.is_reading_paused(peer);
            if self.links.ping_or_give_up(peer, is_stalled, is_excused, &mut self.out) {
                self.disconnect(peer, "it has gone silent");
            }
        }
    }

    fn seal(&mut self) {
        let (executed, certificates) = (self.executor.executed(), self.votes.certificates());
        self.lanes.drop_rounds_through(executed.max(certificates.best_number()));
        let has_ended = self.executor.header().is_some_and(|header| header.last);
        if !self.life.may_vote() || has_ended || certificates.best().is_none() {
            return;
        }
        let checkpoint = self.executor.checkpoint_to_propose();
        let deposits = self.duties.approvable().to_vec();
        let proposals = Proposals { deposits, checkpoint, end: self.proposes_end };
        let statement = Statement { final_height: self.ledger.final_height(), proposals };
        loop {
            let round = self.lanes.next_to_seal(executed);
            let has_news = self.intake.has_ready() || self.lanes.is_news(&statement, &self.ledger);
            if !self.lanes.should_seal(round, has_news, &self.votes, &mut self.out) {
                return;
            }
            self.intake.pack(&mut self.lanes);
            self.lanes.seal(round, statement.clone(), &self.links, &mut self.out);
        }
    }

    fn execute(&mut self) {
        self.lanes.check_chunks(self.executor.executed(), &mut self.out);
        let mut transfers = 0;
        while self.life.may_vote() {
            match self.lanes.run_next(&mut self.executor, &self.ledger, &mut self.out) {
                Ok(Some(ran)) => {
                    transfers += ran.transfers;
                    self.intake.on_executed(&ran);
                    let (executed, logged_at) = ran.finish(&mut self.out);
                    self.votes.on_executed(executed, logged_at, &mut self.out);
                }
                Ok(None) => break,
                Err(liar) => self.blame(liar, "its chunks are not those that it sealed"),
            }
            if transfers >= TRANSFERS_PER_POLL {
                return self.out.poll_again();
            }
        }
        // The round just executed may have been all that held back the next one's check.
        self.lanes.check_chunks(self.executor.executed(), &mut self.out);
    }

    fn vote(&mut self) {
        if let Some(number) = self.votes.find_rival(&self.life, &mut self.out) {
            self.halt(Halt::Rival { number });
            self.close(CloseReason::Rival);
        }
        let may_sign = self.life.may_vote() && self.duties.has_reserve();
        if may_sign && self.votes.sign(&self.links, &mut self.out) {
            // They share the signature's write, and peers check them while its certificate syncs.
            self.intake.pack(&mut self.lanes);
            self.lanes.stream(&self.links, &mut self.out);
        }
        self.certify();
        self.votes.feed_tower(&self.life, &self.ledger, &mut self.out);
        if self.life.may_vote() && (self.ledger.is_leased(&self.out) || mutant("no-lease")) {
            self.votes.hold(&self.links, &mut self.out);
        }
        if self.life.is_follower() {
            self.votes.save_as_logged(&mut self.out);
        }
        // The window has moved, which may let the next round start.
        if self.votes.save(&mut self.out) {
            self.seal();
        }
    }

    fn certify(&mut self) {
        let may_skip = self.has_heard_everyone() || self.ledger.final_certificate().is_some();
        if let Err(by) = self.votes.certify(may_skip, &self.life, &self.links, &mut self.out) {
            self.give_way(by);
        }
        self.drop_taken_events();
    }

    /// Brings state and history to the snapshot that the head finally settled on.
    fn settle(&mut self) {
        let (Some(last), Some(own)) = (self.ledger.final_certificate(), self.executor.header())
        else {
            return;
        };
        let snapshot = last.number();
        if self.life.is_settled() || self.life.has_lost_final_state() {
            return;
        }
        if own.number > snapshot {
            return self.reload(snapshot);
        }
        // Outcomes are read from the log, so it must have caught up.
        if *own == last.header && self.out.is_all_durable() {
            self.life.settle();
            self.out.notify(Notice::Settled { snapshot });
            self.reads.forget_values();
            self.votes.mark_saved(snapshot, &mut self.out);
        }
    }

    fn fetch_missing(&mut self) {
        let certificates = self.votes.certificates();
        let best = self.catch_up.nearer_target(self.executor.executed());
        if let Some(target) =
            self.ledger.final_certificate().or(best.as_ref()).or(certificates.best())
        {
            let Self { catch_up, executor, links, out, .. } = self;
            catch_up.fetch_missing(&target.header, certificates.certified(), executor, links, out);
        }
        if self.executor.is_loaded() && self.catch_up.awaited_link().is_none() {
            let ends_at_us = self.ledger.history_ends_at_us();
            let has_ended = ends_at_us.is_some_and(|at_us| self.out.reached_or_wake(at_us));
            self.filling.advance(self.life.is_follower(), has_ended, &self.links, &mut self.out);
        }
    }

    fn answer(&mut self) {
        let out = &mut self.out;
        let gives_up = self.ledger.give_up_at_us().is_some_and(|at_us| out.reached_or_wake(at_us));
        let saved_us = self.votes.holds().saved_us();
        self.intake.answer(gives_up, saved_us, &self.lanes, evidence!(self), out);
        self.reads.answer(self.life.is_caught_up(), read_sources!(self), out);
        for ticket in self.reads.take_overdue(out) {
            let mut waiting_for = self.report().waiting_for();
            if waiting_for.is_empty() {
                waiting_for.extend(self.identity.peers());
            }
            self.out.reply(ticket, Reply::Failed(Failure::Stalled { waiting_for }));
        }
        self.reads.confirm(&self.links, &mut self.out);
        self.votes.ask_tower(self.reads.asked_us(), &mut self.out);
    }

    fn write_in_background(&mut self) {
        let is_lull = self.out.is_all_durable() && self.votes.signing().oldest().is_none();
        let turns = DiskTurns::new(&self.identity, is_lull);
        let is_blocked = self.catch_up.is_downloading() || self.life.halted().is_some();
        // Waiting for the certificate to be logged means that every checkpoint on disk is true.
        let may_write = |number, out: &Outbox| {
            !is_blocked && self.votes.certificates().is_durably_certified(number, out)
        };
        let is_over_limit = self.upkeep.is_log_over_limit();
        self.executor.write_checkpoint(may_write, is_over_limit, turns, &mut self.out);
        if self.executor.is_loaded() {
            self.upkeep.run_if_wanted(turns, &mut self.out);
        }
    }

    fn watch_peers(&mut self) {
        if self.life.is_follower() {
            return;
        }
        let Self { identity, lanes, stalls, votes, links, out, .. } = self;
        lanes.watch(links, out);
        stalls.reminders.remind(identity, votes, lanes.pacer().save_delay_us(), links, out);
        let (standing, oldest_us) = (self.report().standing(), self.report().oldest_work_us());
        self.stalls.standings.tell(standing, &self.links, &mut self.out);
        if let Some(since_us) = oldest_us {
            _ = self.out.reached_or_wake(since_us + STALL_US);
        }
    }

    fn guard(&mut self) {
        let certificates = self.votes.certificates();
        self.executor.forget_pages_below(certificates.certified());
        // Routine work is the leader's: three guards would only outbid each other.
        let is_idle = !self.life.is_closing() || mutant("only-the-leader-guards");
        if self.life.is_follower() && is_idle {
            return;
        }
        let head = self.ledger.view().and_then(|view| view.head.as_ref());
        let knows = Knowledge {
            best: certificates.best().map(Arc::as_ref),
            own: certificates.own(&self.life).map(Arc::as_ref),
            publish: self.votes.least_to_publish(),
            first: certificates.first(),
            approved: certificates.approved(),
            closing: false,
            page: &self.executor.pages_of(head.map(|head| &head.certificate.header)),
        };
        self.duties.run(&self.ledger, knows, &mut self.out);
    }

    /// A member in a state that it cannot account for must stop, and recover from its disk.
    fn check_invariants(&self) {
        self.out.check_invariants();
        self.links.check_invariants();
        self.intake.check_invariants();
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

    // Changes of phase, and of links

    /// Forgets all that is not on disk, as a restart would, but keeps the clients' transfers.
    fn start_afresh(&mut self) {
        self.disconnect_all("this member is recovering again");
        self.links.forget_synced();
        self.lanes.clear();
        self.intake.offer_again(&mut self.lanes);
        self.reads.forget_values();
        self.out.poll_again();
    }

    /// Builds the state anew from the disk, leaving out the rounds above `through`.
    fn reload(&mut self, through: u64) {
        if self.life.is_caught_up() || self.votes.signing().oldest().is_some() {
            self.start_afresh();
        }
        self.life.begin_loading();
        self.executor.unload(through);
        self.votes.on_unloaded();
        self.out.poll_again();
    }

    fn give_way(&mut self, Outranked { number }: Outranked) {
        self.out.notify(Notice::Outranked { number });
        self.votes.on_data_lost(&self.life, &mut self.out);
        self.reload(self.votes.certificates().certified());
    }

    /// Fetches the rounds since the checkpoint again, while peers have them. That starts the log
    /// afresh, so it waits for a moment when every round that this member signed is certified.
    fn repair_log(&mut self) {
        if self.upkeep.is_fresh(&self.out)
            && self.links.unreachable().next().is_none()
            && self.life.may_vote()
            && self.votes.signing().oldest().is_none()
        {
            self.out.notify(Notice::LogCutOff);
            self.reload(u64::MAX);
        }
    }

    /// From here on this member signs and holds nothing.
    fn close(&mut self, why: CloseReason) {
        if self.life.is_closing() {
            return;
        }
        self.life.begin_closing();
        self.votes.on_close();
        self.out.notify(Notice::Closing(why));
        self.duties.decide_to_close(&self.ledger, &mut self.out);
        // Each peer with a higher one replies with it.
        let best = self.votes.certificates().best().cloned();
        self.links.broadcast(Message::Certificates(best.into_iter().collect()), &mut self.out);
    }

    fn halt(&mut self, why: Halt) {
        self.life.halt(why, &mut self.out);
    }

    fn blame(&mut self, peer: usize, offence: Offence) {
        self.out.notify(Notice::ProtocolBroken { peer, offence });
        self.disconnect(peer, offence);
    }

    fn disconnect(&mut self, peer: usize, why: &str) {
        self.links.disconnect(peer, why, &mut self.out);
        self.lanes.on_link_lost(peer);
    }

    fn disconnect_all(&mut self, why: &str) {
        // A follower's one link is its group's, and not this member's to close.
        if !self.life.is_follower() {
            self.identity.peers().for_each(|peer| self.disconnect(peer, why));
        }
    }

    fn drop_taken_events(&mut self) {
        if let Some(best) = self.votes.certificates().best() {
            self.ledger.on_best(&best.header);
        }
    }

    fn follow_ledger(&mut self) {
        self.drop_taken_events();
        self.out.push(Effect::Follow(self.ledger.query(&self.identity)));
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
