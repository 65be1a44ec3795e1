//! Brings the state to where the head is: by loading it, by replaying, and by going back.
//!
//! Going back also ends all that the voter had under way.

use std::io;

use headwater_step::Outranked;
use headwater_store::Record;

use super::keeper::Keeper;
use super::{Member, Role};
use crate::jobs::fetch::VerifiedRound;
use crate::jobs::load::Loaded;
use crate::jobs::mend::Mended;
use crate::jobs::upkeep::Upkeep;
use crate::notice::{Halt, Notice};
use crate::sync::{Conflict, Verified, replay};

impl Member {
    /// A member votes only once it has loaded its state, heard from every peer on a fresh link, and
    /// reached the highest certificate that anyone showed it.
    pub(super) fn recover(&mut self) {
        let keeper = &mut self.keeper;
        let checkpoint = keeper.certified_checkpoint();
        // A follower's uncertified rounds may be replaced at any moment, also while they are read.
        let only_certified = self.role.voter().is_none();
        let settled = keeper.ledger.final_certificate().map(|last| last.number());
        let saved = keeper.votes.holds().logged_as_saved();
        if keeper.knows_its_manifest() {
            keeper.executor.load_if_wanted(
                checkpoint,
                only_certified,
                saved,
                settled,
                &mut keeper.out,
            );
        }
        if keeper.votes.certificates().best_number() > keeper.executor.executed() {
            return self.on_behind();
        }
        if !keeper.life.is_caught_up() && keeper.has_heard_everyone() {
            self.certify();
            self.finish_if_level();
        }
    }

    fn on_behind(&mut self) {
        if self.keeper.executor.is_loaded() {
            self.on_data_lost();
        }
        if self.keeper.life.is_caught_up() && self.keeper.ledger.final_certificate().is_none() {
            self.keeper.out.notify(Notice::FellBehind);
            // Another process may have this one's key.
            self.keeper.life.set_heard_peers(false);
            self.keeper.life.begin_catching_up();
            self.start_afresh();
        }
    }

    fn finish_if_level(&mut self) {
        let (keeper, Role::Voter(voter)) = (&mut self.keeper, &self.role) else { return };
        let certificates = keeper.votes.certificates();
        let is_level = certificates.best().is_none_or(|it| certificates.is_certified(it.number()));
        let Some(newest) = keeper.executor.header().filter(|_| is_level) else { return };
        keeper.life.finish_catching_up();
        keeper.votes.on_caught_up(&mut keeper.out);
        keeper.votes.tally.log_missing_certificate(
            newest,
            keeper.life.is_closing(),
            &keeper.links,
            &mut keeper.out,
        );
        keeper.out.notify(Notice::Recovered { round: newest.number });
        voter.on_caught_up(keeper);
    }

    /// What a follower lacks, the rest of its group has.
    fn on_data_lost(&mut self) {
        if self.role.voter().is_some() && !self.keeper.is_newcomer() {
            self.keeper.votes.on_data_lost(&mut self.keeper.out);
            self.keeper.amending.on_data_lost(&mut self.keeper.out);
        }
    }

    pub(super) fn on_loaded(&mut self, loaded: Loaded) {
        if !self.keeper.executor.on_load_ended() {
            return;
        }
        // It was deposed meanwhile, and its group may have logged another version of that round.
        if loaded.unlogged.is_some() && self.role.voter().is_none() {
            return self.load_again();
        }
        if !loaded.troubles.is_empty() {
            self.on_data_lost();
        }
        let keeper = &mut self.keeper;
        loaded.troubles.into_iter().for_each(|trouble| keeper.out.notify(trouble));
        loaded.inherited.inspect(|&round| keeper.out.notify(Notice::Inherited { round }));
        let number = loaded.state.header().number;
        if keeper.ledger.final_certificate().is_some_and(|it| it.header == *loaded.state.header()) {
            keeper.life.on_rounds_found();
        }
        if loaded.needs_rebase {
            let last = keeper.ledger.final_certificate().map_or(0, |last| last.number());
            if number < last.min(keeper.votes.certificates().certified()) {
                keeper.halt(Halt::FinalStateLost);
            }
            keeper.out.append(Record::Rebase(number));
        }
        if let Some(round) = &loaded.unlogged {
            keeper.executor.log_round(round, &mut keeper.out);
        }
        keeper.executor.install(loaded.state, loaded.checkpoints);
        keeper.upkeep.on_loaded();
        keeper.mending.forget_lacking();
        keeper.out.rules.on_found(loaded.log_end.certified);
        keeper.votes.tally.on_loaded(loaded.log_end, number, &mut keeper.out);
        keeper.life.begin_catching_up();
        keeper.intake.promised().set_left_out(loaded.unmade);
    }

    pub(super) fn replay_fetched(&mut self, fetched: Option<Verified>) {
        if let Some(Verified { mut rounds, delivery }) = fetched {
            if let Some(lacking) = self.keeper.rounds_to_mend() {
                self.keeper.catch_up.cut_if_stripped(&mut rounds, lacking.start - 1);
                return self.keeper.mending.on_verified(Verified { rounds, delivery });
            }
            let certified = self.keeper.votes.certificates().certified();
            self.keeper.catch_up.cut_if_stripped(&mut rounds, certified);
            let last = rounds.last().map(|(round, _)| round.header.clone());
            let mut has_progressed = self.replay(rounds);
            let signing = self.keeper.votes.signing();
            if let Some(last) = last.filter(|it| signing.own_header(it.number) == Some(it)) {
                has_progressed |= self.keeper.catch_up.on_run_before_certificate(last.number);
            }
            self.keeper.catch_up.on_replayed(delivery, has_progressed, &mut self.keeper.out);
        }
    }

    pub(super) fn on_mended(&mut self, mended: Mended) {
        let Keeper { mending, catch_up, executor, out, .. } = &mut self.keeper;
        if mending.lacking().is_some() && mended.lacking.is_none() {
            executor.on_rounds_mended();
        }
        let salvaged = mending.on_mended(mended, catch_up, out);
        if self.replay(salvaged) && !self.keeper.is_behind() {
            self.keeper.life.on_rounds_found();
        }
    }

    pub(super) fn on_checkpoint_fetched(&mut self) {
        self.keeper.mending.forget_lacking();
        if self.keeper.executor.is_loaded() && !self.keeper.is_behind() {
            return self.keeper.upkeep.on_checkpoint_finished();
        }
        self.load_again();
    }

    /// Returns whether more is certified afterwards.
    pub(super) fn replay(&mut self, rounds: Vec<VerifiedRound>) -> bool {
        let Keeper { executor, votes, life, links, ledger, out, .. } = &mut self.keeper;
        let (certified, last) = (votes.certificates().certified(), ledger.last_snapshot());
        let rounds = rounds.into_iter().filter(|(round, _)| round.header.number <= last);
        match replay(rounds, executor, votes, life, links, out) {
            Ok(()) => {}
            Err(Conflict::Outranked { number }) => self.give_way(Outranked { number }),
            Err(Conflict::Replaced) => self.reload(last),
            Err(Conflict::Diverged { round }) => self.on_diverged(round),
        }
        self.keeper.votes.certificates().certified() > certified
    }

    pub(super) fn certify(&mut self) {
        let keeper = &mut self.keeper;
        let may_skip = keeper.has_heard_everyone() || keeper.ledger.final_certificate().is_some();
        if let Err(by) = keeper.votes.tally.certify(
            may_skip,
            keeper.life.is_closing(),
            &keeper.links,
            &mut keeper.out,
        ) {
            self.give_way(by);
        }
        self.keeper.drop_taken_events();
    }

    /// Brings state and history to the snapshot that the head finally settled on.
    pub(super) fn settle(&mut self) {
        let Keeper { executor, votes, life, ledger, reads, filling, out, .. } = &mut self.keeper;
        votes.tally.on_ended(ledger.last_snapshot(), out);
        let (Some(last), Some(own)) = (ledger.final_certificate(), executor.header()) else {
            return;
        };
        let snapshot = last.number();
        if life.is_settled() || executor.has_job() {
            return;
        }
        if own.number < snapshot && out.is_done_writing() && filling.take_rebuild(own.number, out) {
            return self.reload(snapshot);
        }
        if life.has_lost_final_state() {
            return;
        }
        if executor.unlogged().unwrap_or(own).number > snapshot {
            return self.reload(snapshot);
        }
        // Outcomes are read from the log, so it must have caught up, if it ever will.
        if *own == last.header && out.is_done_writing() {
            life.settle();
            out.notify(Notice::Settled { snapshot });
            reads.forget_values();
            votes.tally.mark_saved(snapshot, out);
        }
    }

    /// Forgets all that is not on disk, as a restart would, but keeps the clients' transfers.
    pub(super) fn start_afresh(&mut self) {
        let keeper = &mut self.keeper;
        if let Role::Voter(voter) = &mut self.role {
            voter.disconnect_all("this member is recovering again", keeper);
            voter.lanes.clear();
        }
        keeper.links.forget_synced();
        keeper.intake.on_lane_cleared();
        keeper.reads.forget_values();
        keeper.out.poll_again();
    }

    /// Builds the state anew from the disk, leaving out the rounds above `through`.
    pub(super) fn reload(&mut self, through: u64) {
        if self.keeper.life.is_caught_up() || self.keeper.votes.signing().oldest().is_some() {
            self.start_afresh();
        }
        let keeper = &mut self.keeper;
        keeper.out.notify(Notice::Reloading);
        keeper.life.begin_loading();
        keeper.executor.unload(through);
        keeper.votes.tally.on_unloaded();
        keeper.out.poll_again();
    }

    /// With all that the log has, and the head will count.
    pub(super) fn load_again(&mut self) {
        if !self.keeper.life.is_settled() {
            self.reload(self.keeper.ledger.last_snapshot());
        }
    }

    fn give_way(&mut self, Outranked { number }: Outranked) {
        self.keeper.out.notify(Notice::Outranked { number });
        self.on_data_lost();
        self.reload(self.keeper.votes.certificates().certified());
    }

    pub(super) fn on_diverged(&mut self, round: u64) {
        self.keeper.halt(Halt::Diverged { round });
        self.reload(self.keeper.votes.certificates().certified());
    }

    pub(super) fn on_upkeep(&mut self, upkeep: io::Result<Upkeep>) {
        let keeper = &mut self.keeper;
        keeper.upkeep.on_done(upkeep.as_ref().ok(), &keeper.out);
        let upkeep = match upkeep {
            Ok(upkeep) => upkeep,
            Err(error) => return keeper.halt(Halt::UpkeepFailed(error.to_string())),
        };
        keeper.life.on_upkeep_done(&mut keeper.out);
        if keeper.upkeep.take_checkpoint_retry(&upkeep, &mut keeper.out) {
            keeper.life.on_checkpoint_retried(&mut keeper.out);
            // An image is given out only once, so the state must pass its round again.
            self.load_again();
        } else if upkeep.is_log_cut_off {
            keeper.mending.ask_for_look();
        }
    }

    pub(super) fn on_log_mended(&mut self) {
        let keeper = &mut self.keeper;
        keeper.out.set_log_failed(false);
        keeper.life.on_log_mended(&mut keeper.out);
        // Only then may the state have been loaded without the records that the log was keeping.
        if keeper.ledger.final_certificate().is_some() {
            self.load_again();
        }
    }
}
