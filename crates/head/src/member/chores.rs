//! All that no vote waits for: links' upkeep, history, reads, stalls and the guard.
//!
//! A busy member polls thousands of times a second, so these keep out of its steps. Reads get a turn
//! while any waits, and background writes look for a lull in each poll.
//! The rest run when an event is for them, when a time has come that one of them
//! asked for, and within [`CHORES_GAP_US`] of any step.

use std::sync::Arc;

use headwater_guard::Knowledge;
use headwater_mutants::mutant;

use super::keeper::Keeper;
use super::voter::Voter;
use crate::executor::DiskTurns;
use crate::jobs::mend::Need;
use crate::outbox::Outbox;
use crate::report::Report;
use crate::request::{Failure, Reply};
use crate::stall::Look;
use crate::sync::Candidates;
use crate::timing::{CHORES_GAP_US, QUIET_US, STALL_US};

impl Keeper {
    /// If not, the member wakes when they are. One that does not vote has no steps to spare.
    pub fn are_chores_due(&mut self) -> bool {
        !self.life.may_vote() || self.out.reached_or_wake(self.chores_due_us)
    }

    pub fn on_chores_done(&mut self) {
        self.chores_due_us = self.out.wake_at_us().min(self.out.now_us() + CHORES_GAP_US);
    }

    pub fn report<'a>(&'a self, voter: Option<&'a Voter>) -> Report<'a> {
        Report {
            identity: &self.identity,
            out: &self.out,
            life: &self.life,
            links: &self.links,
            refusals: &self.refusals,
            fetching: self.catch_up.trouble,
            intake: &self.intake,
            reads: &self.reads,
            lanes: voter.map(|voter| &voter.lanes),
            executor: &self.executor,
            filling: &self.filling,
            votes: &self.votes,
            ledger: &self.ledger,
            duties: &self.duties,
            countdown: &self.countdown,
            proposals: &self.proposals,
            closers: &self.closers,
            stalls: voter.map(|voter| &voter.stalls),
            lacks_witness: voter.and_then(|it| it.term.as_ref()).is_some_and(|it| !it.has_witness),
            proposes_end: self.proposes_end,
            amending: &self.amending,
            staying: &self.staying,
        }
    }

    /// A voter asks its peers, and a follower its mates. Its log must not get ahead of a leader's,
    /// so it asks peers only for rounds that it once had, or when no round can follow.
    pub fn fetch_missing(&mut self, voter: Option<&Voter>) {
        let last = self.ledger.final_certificate();
        let best = last.or(self.votes.certificates().best()).cloned();
        let may_run = self.executor.is_idle() && (voter.is_some() || last.is_some());
        let end = best.as_ref().filter(|_| may_run).map_or(0, |best| best.number() + 1);
        let (checkpoint, ahead) = (self.certified_checkpoint(), self.executor.executed() + 1..end);
        let manifest = self.identity.known.get();
        self.mending.advance(Need { checkpoint, best, manifest, ahead }, &mut self.out);
        let (Some(mut target), lacking) = (self.target(), self.rounds_to_mend()) else { return };
        let mut certified = self.votes.certificates().certified();
        if let Some(lacking) = &lacking {
            if self.mending.is_busy() {
                return;
            }
            (certified, target.number) = (lacking.start - 1, lacking.end - 1);
        }
        let paths = self.paths().filter(|_| last.is_some() || lacking.is_some());
        let leavers = &self.stayers_to_ask().or_else(|| self.leavers_to_ask()).unwrap_or_default();
        let Self { identity, catch_up, executor, out, .. } = self;
        let candidates = match voter {
            Some(_) => {
                Candidates { identity, links: Some(&self.links), paths: None, mates: &[], leavers }
            }
            None => Candidates { identity, links: None, paths, mates: &self.mates, leavers: &[] },
        };
        catch_up.fetch_missing(target, certified, lacking.is_some(), executor, candidates, out);
    }

    pub fn fill_history(&mut self, voter: Option<&Voter>) {
        self.skipped.advance(&self.mates, self.intake.promised(), &mut self.out);
        let ends_at_us = self.ledger.history_ends_at_us();
        let has_ended = ends_at_us.is_some_and(|at_us| self.out.reached_or_wake(at_us));
        let has_ended = has_ended && !mutant("await-absent-history");
        self.serving.relaying.advance(&self.mates, has_ended, &mut self.out);
        let is_replaying = voter.is_some() && self.executor.has_job() && self.is_behind();
        if self.executor.is_loaded() && !self.catch_up.is_fetching() && !is_replaying {
            let (paths, leavers) =
                (self.paths(), &voter.and(self.stayers_to_ask()).unwrap_or_default());
            let Self { identity, links, mates, out, .. } = self;
            let candidates =
                Candidates { identity, links: voter.and(Some(links)), paths, mates, leavers };
            self.filling.advance(has_ended, candidates, out);
        }
    }

    fn paths(&self) -> Option<u16> {
        Some(self.paths).filter(|_| !mutant("fetch-only-from-mates"))
    }

    pub fn answer_reads(&mut self, voter: Option<&Voter>) {
        let is_caught_up = self.life.is_caught_up();
        let (reads, sources, out) = self.reads();
        reads.answer(is_caught_up, sources, out);
        for ticket in reads.take_overdue(out) {
            let mut waiting_for = self.report(voter).waiting_for();
            if waiting_for.is_empty() {
                waiting_for.push(self.identity.me);
            }
            self.out.reply(ticket, Reply::Failed(Failure::Stalled { waiting_for }));
        }
        self.reads.confirm(&self.links, &mut self.out);
        self.votes.ask_tower(self.reads.asked_us(), &mut self.out);
    }

    pub fn write_in_background(&mut self) {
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
            let saved = self.votes.holds().saved().max(self.votes.holds().logged_as_saved());
            let payable = self.oldest_payable();
            self.upkeep.run_if_wanted(payable, saved, turns, &mut self.out);
        }
    }

    /// The least header that old history waits for, if this member has one and the ledger has not.
    pub fn header_to_sync(&self) -> Option<u64> {
        let (wanted, best) = (self.upkeep.checkpoint_to_sync?, self.votes.certificates().best()?);
        let on_ledger = &self.ledger.view()?.head.as_ref()?.certificate.header;
        let is_due =
            on_ledger.checkpoint.number < wanted && wanted <= best.header.checkpoint.number;
        is_due.then_some(on_ledger.number + 1)
    }

    pub fn guard(&mut self) {
        let (certificates, would_publish) = (self.votes.certificates(), self.header_to_sync());
        let head = self.ledger.view().and_then(|view| view.head.as_ref());
        self.executor.with_pages(head.map(|head| &head.certificate.header), |page| {
            let knows = Knowledge {
                best: certificates.best().map(Arc::as_ref),
                own: certificates.own(self.life.is_closing()).map(Arc::as_ref),
                verified: &[],
                publish: self.votes.least_to_publish(),
                would_publish,
                first: certificates.first(),
                approved: certificates.approved(),
                closing: false,
                wanted_trace: self.ledger.view().and_then(|it| self.amending.wanted_trace(it)),
                trace_payers: self.amending.trace_payers(),
                page,
                list: &|hash| self.executor.list(hash),
            };
            self.duties.run(&self.ledger, knows, &mut self.out);
        });
    }
}

impl Voter {
    fn tend_links(&mut self, keeper: &mut Keeper) {
        let is_stalled = keeper.report(Some(self)).is_stalled();
        keeper.serving.guests.send_away_overdue(&mut keeper.out);
        for peer in keeper.identity.peers() {
            let Keeper { links, catch_up, out, .. } = keeper;
            let is_excused = links.link_to(peer).is_some_and(|it| catch_up.awaits(it));
            if links.ping_or_give_up(peer, is_stalled, is_excused, out) {
                self.disconnect(peer, "it has gone silent", keeper);
            }
        }
    }

    /// Until it has caught up, it cannot know what an earlier process sealed.
    fn give_word(&mut self, keeper: &mut Keeper) {
        let Keeper { identity, life, executor, word, ledger, links, out, .. } = keeper;
        if let Some(clock) = ledger.clock().filter(|_| life.may_vote()) {
            let sealed = self.lanes.next_to_seal(executor.executed()) - 1;
            self.stalls.clocks.advance((identity, sealed), (word, clock), links, out);
        }
    }

    pub fn do_chores(&mut self, keeper: &mut Keeper) {
        self.tend_links(keeper);
        keeper.fetch_missing(Some(self));
        keeper.fill_history(Some(self));
        self.watch_peers(keeper);
        self.watch_delays(keeper);
        self.watch_silence(keeper);
        self.give_word(keeper);
        keeper.links.log_proofs(&mut keeper.out);
        keeper.bring_in_joiners();
        keeper.guard();
        self.lanes.parcels().check_invariants();
    }

    fn watch_peers(&mut self, keeper: &mut Keeper) {
        for peer in keeper.identity.peers().filter(|_| keeper.life.is_closing()) {
            let why = self.stalls.standings.closed_because(peer);
            why.into_iter().for_each(|why| keeper.closers.note(peer, why, &mut keeper.out));
        }
        let are_stopped =
            keeper.report(Some(self)).debts().is_some_and(|it| it.are_rounds_stopped());
        let executed = keeper.life.is_caught_up().then(|| keeper.executor.executed());
        let Keeper { identity, votes, links, out, .. } = keeper;
        self.stalls.watch(executed, are_stopped, (&self.lanes, votes), out.now_us());
        let delay_us = self.lanes.pacer().save_delay_us();
        self.stalls.remind(identity, votes, delay_us, links, out);
        let report = keeper.report(Some(self));
        let (standing, oldest_us) = (report.standing(), report.oldest_work_us());
        if !standing.owed.is_empty() {
            self.stalls.last_overdue = (standing.owed.clone(), keeper.out.now_us());
        }
        self.stalls.standings.tell(standing, &keeper.links, &mut keeper.out);
        if let Some(since_us) = oldest_us {
            _ = keeper.out.reached_or_wake(since_us + STALL_US);
        }
    }

    fn watch_delays(&mut self, keeper: &Keeper) {
        let now_us = keeper.out.now_us();
        self.stalls.delays.look(Look {
            now_us,
            awaited: keeper.report(Some(self)).debts().map_or(0, |it| it.holding_up()),
            oldest_transfer_us: keeper.intake.oldest_us(),
            overslept_us: keeper.out.overslept_us(),
            has_pinged: keeper.links.has_pinged_at(now_us),
        });
    }

    fn watch_silence(&mut self, keeper: &mut Keeper) {
        let is_watched = |peer: &usize| self.term.is_some() || keeper.links.is_group(*peer);
        let mut watched = keeper.identity.peers().filter(is_watched).peekable();
        let since_us = watched.peek().and_then(|_| keeper.report(Some(self)).round_work_us());
        let has_waited = !keeper.life.is_closing()
            && since_us.is_some_and(|it| keeper.out.reached_or_wake(it + QUIET_US));
        for peer in watched {
            let waited = has_waited && keeper.report(Some(self)).is_awaited(peer);
            self.stalls.silence.watch(peer, waited, &keeper.links, &mut keeper.out);
        }
    }
}
