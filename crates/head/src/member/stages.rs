//! The stages of a poll. Each gives a part the others that it needs.

use std::sync::Arc;

use headwater_format::Proposals;
use headwater_guard::Knowledge;
use headwater_mutants::mutant;

use super::Member;
use crate::evidence::Evidence;
use crate::executor::DiskTurns;
use crate::intake::{Mail, Progress};
use crate::jobs::Task;
use crate::jobs::state::Ran;
use crate::lanes::{HEAVY_ROUND_TRANSFERS, Statement};
use crate::message::Message;
use crate::notice::{CloseReason, Halt, Notice};
use crate::outbox::Outbox;
use crate::reads::Sources;
use crate::report::STALL_US;
use crate::request::{Failure, Reply};
use crate::stall::QUIET_US;
use crate::sync::{Conflict, Target, Verified, greeting, replay};
use crate::votes::Outranked;

impl Member {
    pub(super) fn replay(&mut self, Verified { rounds, turn }: Verified) {
        let (certified, last) =
            (self.votes.certificates().certified(), self.ledger.last_snapshot());
        let rounds = rounds.into_iter().filter(|(round, _)| round.header.number <= last);
        let Self { executor, votes, life, links, out, .. } = self;
        match replay(rounds, executor, votes, life, links, out) {
            Ok(()) => {}
            Err(Conflict::Outranked { number }) => self.give_way(Outranked { number }),
            Err(Conflict::Replaced) => self.reload(last),
            Err(Conflict::Diverged { round }) => self.on_diverged(round),
        }
        let has_progressed = self.votes.certificates().certified() > certified;
        self.catch_up.on_replayed(turn, has_progressed, &mut self.out);
    }

    /// A member votes only once it has loaded its state, heard from every peer on a fresh link, and
    /// reached the highest certificate that anyone showed it.
    pub(super) fn recover(&mut self) {
        // In a close, this member's own state matters more than helping a peer.
        let best = self.votes.certificates().best().filter(|_| !self.life.is_closing());
        let checkpoint = best.map_or(u64::MAX, |best| best.header.checkpoint.number);
        let checkpoint = checkpoint.max(self.catch_up.groups_checkpoint());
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

    pub(super) fn tend_links(&mut self) {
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

    fn may_start_rounds(&self) -> bool {
        self.life.may_vote() && (!self.is_winding_down || mutant("run-while-handing-over"))
    }

    pub(super) fn seal(&mut self) {
        let (executed, certificates) = (self.executor.executed(), self.votes.certificates());
        self.lanes.drop_past_rounds(executed, certificates.best_number());
        let has_ended = self.executor.header().is_some_and(|header| header.last);
        if !self.may_start_rounds() || has_ended || certificates.best().is_none() {
            return;
        }
        let checkpoint = self.executor.checkpoint_to_propose();
        let deposits = self.duties.approvable().to_vec();
        let proposals = Proposals { deposits, checkpoint, end: self.proposes_end };
        let statement = Statement { final_height: self.ledger.final_height(), proposals };
        loop {
            let round = self.lanes.next_to_seal(executed);
            let has_news = self.intake.wants_round()
                || self.lanes.is_news(&statement, &self.ledger)
                || self.stalls.heights.wants_round(statement.final_height);
            if !self.lanes.should_seal(round, has_news, &self.votes, &mut self.out) {
                return;
            }
            self.lanes.seal(round, statement.clone(), &self.links, &mut self.out);
            self.intake.post(Mail::Sealed { round });
            self.stalls.heights.on_sealed(statement.final_height);
        }
    }

    pub(super) fn execute(&mut self) {
        self.lanes.check_chunks(self.executor.executed(), &mut self.out);
        let may_run = self.may_start_rounds() && self.executor.is_idle();
        let Some(previous) = self.executor.header().filter(|_| may_run) else { return };
        match self.lanes.next_round(previous, &self.ledger) {
            Ok(Some(round)) => {
                let certified = self.votes.certificates().certified();
                if let Some(ran) = self.executor.start(round, certified, &mut self.out) {
                    self.on_ran(ran);
                    if self.lanes.parts().lowest_round().is_some() {
                        // What this round brought about leaves before the next one runs.
                        self.out.poll_again();
                    }
                }
            }
            Ok(None) => {}
            Err(liar) => self.blame(liar, "its chunks are not those that it sealed"),
        }
    }

    pub(super) fn on_ran(&mut self, Ran { executed, view, checked }: Ran) {
        let (round, out) = (&executed.round, &mut self.out);
        let logged_at = self.executor.on_ran(&executed, view, out);
        self.intake.post(Mail::Executed(self.lanes.on_executed(round)));
        self.stalls.heights.on_executed(round, self.identity.me, out.now_us());
        if round.results.ids.len() > HEAVY_ROUND_TRANSFERS {
            out.run(Task::Free(checked));
        }
        self.votes.on_executed(executed, logged_at, out);
    }

    pub(super) fn vote(&mut self) {
        if let Some(number) = self.votes.find_rival(&self.life, &mut self.out) {
            self.halt(Halt::Rival { number });
            self.close(CloseReason::Rival);
        }
        let may_sign = self.life.may_vote() && self.duties.has_reserve();
        if may_sign && self.votes.sign(&self.links, &mut self.out) {
            // They share the signature's write, and peers check them while its certificate syncs.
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
    pub(super) fn settle(&mut self) {
        let (Some(last), Some(own)) = (self.ledger.final_certificate(), self.executor.header())
        else {
            return;
        };
        let snapshot = last.number();
        if self.life.is_settled() || self.life.has_lost_final_state() || self.executor.has_job() {
            return;
        }
        if self.executor.unlogged().unwrap_or(own).number > snapshot {
            return self.reload(snapshot);
        }
        // Outcomes are read from the log, so it must have caught up, if it ever will.
        if *own == last.header && self.out.is_done_writing() {
            self.life.settle();
            self.out.notify(Notice::Settled { snapshot });
            self.reads.forget_values();
            self.votes.mark_saved(snapshot, &mut self.out);
        }
    }

    pub(super) fn fetch_missing(&mut self) {
        // A follower first runs what its own log has.
        let may_fetch = !(self.life.is_follower() && self.is_busy());
        let certificates = self.votes.certificates();
        let target = (self.ledger.final_certificate().map(Target::of))
            .or(self.catch_up.nearer_target(self.executor.executed()))
            .or(certificates.best().map(Target::of));
        if let Some(target) = target.filter(|_| may_fetch) {
            let Self { catch_up, executor, links, out, .. } = self;
            catch_up.fetch_missing(target, certificates.certified(), executor, links, out);
        }
        if self.executor.is_loaded() && self.catch_up.awaited_link().is_none() {
            let ends_at_us = self.ledger.history_ends_at_us();
            let has_ended = ends_at_us.is_some_and(|at_us| self.out.reached_or_wake(at_us));
            self.filling.advance(self.life.is_follower(), has_ended, &self.links, &mut self.out);
        }
    }

    pub(super) fn run_intake(&mut self) {
        let (out, evidence) = (&mut self.out, evidence!(self));
        let gives_up = self.ledger.give_up_at_us().is_some_and(|at_us| out.reached_or_wake(at_us));
        let saved_us = self.votes.holds().saved_us();
        let progress = Progress { horizon: evidence.horizon, saved_us, gives_up };
        self.intake.run(progress, evidence, self.executor.is_running(), &mut self.lanes, out);
    }

    pub(super) fn answer(&mut self) {
        self.run_intake();
        let out = &mut self.out;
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

    pub(super) fn write_in_background(&mut self) {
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

    pub(super) fn watch_peers(&mut self) {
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
        self.watch_silence();
    }

    fn watch_silence(&mut self) {
        let is_watched = |peer: &usize| !self.life.is_lone() || self.links.is_group(*peer);
        let mut watched = self.identity.peers().filter(is_watched).peekable();
        let since_us = watched.peek().and_then(|_| self.report().round_work_us());
        let has_waited = !self.life.is_closing()
            && since_us.is_some_and(|it| self.out.reached_or_wake(it + QUIET_US));
        for peer in watched {
            let waited = has_waited && self.report().round_debt(peer).is_some();
            self.stalls.silence.watch(peer, waited, &self.links, &mut self.out);
        }
    }

    pub(super) fn guard(&mut self) {
        let certificates = self.votes.certificates();
        // Routine work is the leader's: three guards would only outbid each other.
        let is_idle = !self.life.is_closing() || mutant("only-the-leader-guards");
        if self.life.is_follower() && is_idle {
            return;
        }
        let head = self.ledger.view().and_then(|view| view.head.as_ref());
        self.executor.with_pages(head.map(|head| &head.certificate.header), |page| {
            let knows = Knowledge {
                best: certificates.best().map(Arc::as_ref),
                own: certificates.own(&self.life).map(Arc::as_ref),
                publish: self.votes.least_to_publish(),
                first: certificates.first(),
                approved: certificates.approved(),
                closing: false,
                page,
            };
            self.duties.run(&self.ledger, knows, &mut self.out);
        });
    }
}
