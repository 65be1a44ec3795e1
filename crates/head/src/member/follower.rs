//! A member whose node does not lead its group. It has no link to a peer, and so never votes. It
//! runs the certified rounds of its node's log, fetches what that lacks, and guards.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use headwater_format::{Certificate, Chunk, Round};
use headwater_mutants::mutant;
use headwater_state::recall_checks;
use headwater_store::{Chosen, Summary};

use super::keeper::Keeper;
use super::{Member, Role};
use crate::config::Now;
use crate::jobs::Task;
use crate::jobs::replay::Replayed;
use crate::message::{FetchedRound, Found};
use crate::notice::CloseReason;
use crate::stall::{Closers, OwnWord};

/// A job ends with the round that brings it this far, so that a long replay shows its progress.
const JOB_TRANSFERS: usize = 30_000;
/// A member that is far behind its log catches up in steps, so that its node keeps answering.
const ROUNDS_PER_POLL: u64 = 16;
/// Its leader's hold waits for what this thread writes next, and nobody for the round. So it runs in
/// place only this fraction of what a voter would.
const INLINE_SHARE: usize = 32;

/// A round, and its own certificate if the log has that.
pub type Logged = (Arc<Round>, Option<Arc<Certificate>>);

/// A node's copy of its group's log.
pub trait GroupLog {
    /// All that it says besides rounds.
    fn facts(&self) -> &Summary;

    fn certified(&self) -> u64;

    /// The first round from `number` on that has a certificate of its own.
    fn next_certified(&self, number: u64) -> u64;

    /// None if the first has left memory.
    fn rounds(&self, numbers: RangeInclusive<u64>) -> Option<Vec<Logged>>;
}

#[derive(Default)]
pub(super) struct Follower {
    log_reading: LogReading,
    pub has_new_facts: bool,
    /// A mate has heard every peer too, and has no better certificate.
    pub has_witness: bool,
    knows_pending: bool,
}

/// How it goes with reading back rounds that the group no longer has in memory.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum LogReading {
    #[default]
    Idle,
    Busy,
    Lacks {
        round: u64,
    },
}

impl Follower {
    pub fn do_chores(&self, keeper: &mut Keeper) {
        // It first runs what its own log has.
        if !self.is_busy(keeper) {
            keeper.fetch_missing(None);
        }
        keeper.fill_history(None);
        // Routine work is the leader's: three guards would only outbid each other.
        let has_ended = keeper.votes.certificates().best().is_some_and(|best| best.header.last)
            && !mutant("leave-the-end-to-the-leader");
        // Its limit on history's age may be its own.
        let is_needed = keeper.life.is_closing() || has_ended || keeper.header_to_sync().is_some();
        // A group that has left may have no leader, and still has lists of withdrawals to pay.
        let is_needed = is_needed || keeper.life.has_left();
        if is_needed && !mutant("only-the-leader-guards") {
            keeper.guard();
        }
    }

    pub fn is_busy(&self, keeper: &Keeper) -> bool {
        keeper.executor.has_job() || self.log_reading == LogReading::Busy
    }

    /// Starts on the next certified rounds of this node's disk. False if it lacks them.
    fn read_log(&mut self, keeper: &mut Keeper) -> bool {
        let from = keeper.votes.certificates().certified() + 1;
        let may_have =
            self.log_reading != LogReading::Lacks { round: from } && !mutant("never-read-own-log");
        if may_have {
            self.log_reading = LogReading::Busy;
            keeper.out.run(Task::ReadLog { from });
        }
        may_have
    }
}

impl Member {
    /// Has a follower take the next step toward the end of its node's `log`. Only certified rounds
    /// are run, so a change of leader never makes it load again. It `may_load` them all at once, if
    /// the disk cannot give them one by one. Returns whether to call it again at once.
    pub fn keep_up(&mut self, now: Now, log: &impl GroupLog, may_load: bool) -> bool {
        self.keeper.out.set_now(now);
        let outlook = self.outlook();
        let reached = outlook.certified.filter(|_| !outlook.is_over && !outlook.is_busy);
        // Each try of such a round would load the whole state again.
        let reached = reached.filter(|&it| !self.keeper.life.diverges_after(it));
        let Role::Follower(follower) = &mut self.role else { return false };
        if follower.has_new_facts {
            // The log's rounds may be under a manifest that only the log has shown it.
            self.keeper.amending.copy(log.facts());
            self.keeper.executor.learn_manifest();
        }
        if let Some(reached) = reached {
            let last = log.certified().min(log.next_certified(reached + ROUNDS_PER_POLL));
            match log.rounds(reached + 1..=last) {
                Some(rounds) if rounds.is_empty() => self.run_chosen_if_certified(reached, log),
                Some(rounds) => {
                    self.start_logged(rounds);
                    // A round that does not run would otherwise be tried without a pause.
                    let has_moved = self.outlook().certified > Some(reached);
                    if last < log.certified() && !self.outlook().is_busy && has_moved {
                        return true;
                    }
                }
                None if !follower.read_log(&mut self.keeper) && may_load => self.load_again(),
                None => {}
            }
        }
        let Role::Follower(follower) = &mut self.role else { return false };
        if std::mem::take(&mut follower.has_new_facts) {
            self.keeper.take_facts(log.facts());
            follower.knows_pending = false;
        }
        // Until then only a leader can say what is `pending`. From then on the bytes prove it left out.
        if self.keeper.life.is_settled()
            && !std::mem::replace(&mut follower.knows_pending, true)
            && !mutant("follow-without-the-pending")
        {
            self.keeper.intake.promised().set_pending(&log.facts().pending.to_vec());
        }
        self.keeper.take_best(log.facts());
        false
    }

    /// Its leader may have signed that round and died, and a peer have closed on it. This log may
    /// then be all that owners can be paid from.
    fn run_chosen_if_certified(&mut self, reached: u64, log: &impl GroupLog) {
        let best = self.keeper.votes.certificates().best();
        if let Some((chosen, best)) = log.facts().chosen.as_ref().zip(best)
            && best.header.previous == chosen.previous
            && let Some(rounds) = log.rounds(reached + 1..=u64::MAX)
            && !mutant("follow-without-the-chosen-round")
        {
            self.start_logged(rounds);
            self.keeper.run_chosen(chosen);
        }
    }

    /// If it is not busy afterwards, it has done what it can.
    pub(super) fn start_logged(&mut self, rounds: Vec<Logged>) {
        let as_fetched = |(round, certificate): Logged| {
            let (header, inputs) = (round.header.clone(), round.inputs.clone());
            FetchedRound { header, inputs, certificate }
        };
        self.start_replay(rounds.into_iter().map(as_fetched).collect());
    }

    pub(super) fn on_log_read(&mut self, from: u64, found: io::Result<Found>) {
        if let Ok(Found::Rounds(rounds)) = found {
            self.start_replay(rounds);
        }
        let Role::Follower(follower) = &mut self.role else { panic!("a busy member cannot lead") };
        follower.log_reading = match self.keeper.executor.has_job() {
            true => LogReading::Idle,
            // If that got it any further, it asks for another round next.
            false => LogReading::Lacks { round: from },
        };
    }

    fn start_replay(&mut self, mut rounds: Vec<FetchedRound>) {
        rounds.retain(|round| round.header.number <= self.keeper.ledger.last_snapshot());
        // A leader sends rounds first, and manifests with its image. Without its own, a round diverges.
        let known = self.keeper.identity.known.get().edition();
        rounds.retain(|it| it.header.edition() <= known || mutant("run-ahead-of-the-manifest"));
        // What it ran as the leader needs only to be compared.
        let ran = self.keeper.executor.last_run();
        let mut new = rounds.split_off(rounds.partition_point(|round| round.header.number <= ran));
        self.replay_at_once(rounds);
        let (mut count, mut transfers) = (0, 0);
        while let Some(round) = new.get(count).filter(|_| transfers < JOB_TRANSFERS) {
            let chunks = round.inputs.parcels.iter().flat_map(|parcel| &parcel.chunks);
            (count, transfers) = (count + 1, transfers + chunks.map(Chunk::count).sum::<usize>());
        }
        let Keeper { executor, identity, out, .. } = &mut self.keeper;
        let newest = executor.header().filter(|_| executor.is_idle());
        let follows_on =
            newest.zip(new.first()).is_some_and(|(a, b)| a.hash() == b.header.previous);
        match follows_on && transfers >= identity.tuning.inline_transfers / INLINE_SHARE {
            true => {
                new.truncate(count);
                executor.start_replay(new, out);
            }
            false => self.replay_at_once(new),
        }
    }

    fn replay_at_once(&mut self, rounds: Vec<FetchedRound>) {
        let ran = self.keeper.executor.last_run();
        let with_transfers = |round: FetchedRound| {
            let checked =
                if round.header.number > ran { recall_checks(&round.inputs) } else { Vec::new() };
            (round, checked)
        };
        if self.replay(rounds.into_iter().map(with_transfers).collect()) {
            self.keeper.catch_up.on_overtaken();
        }
    }

    pub(super) fn on_replayed(&mut self, Replayed { rounds, has_diverged }: Replayed) {
        let Keeper { executor, votes, life, links, out, .. } = &mut self.keeper;
        for (executed, view, certificate) in rounds {
            let logged_at = executor.on_ran(&executed, view, out);
            votes.tally.on_executed(executed, logged_at, out);
            certificate
                .into_iter()
                .for_each(|it| votes.tally.adopt(it, life.is_closing(), links, out));
        }
        if has_diverged {
            self.on_diverged(self.keeper.executor.executed() + 1);
        }
    }
}

impl Keeper {
    pub(super) fn run_chosen(&mut self, chosen: &Chosen) {
        if chosen.number() <= self.ledger.last_snapshot()
            && let Some((executed, logged_at)) = self.executor.run_chosen(chosen, &mut self.out)
        {
            self.votes.tally.on_executed(executed, logged_at, &mut self.out);
        }
    }

    /// Takes in what its node's log says besides rounds.
    pub(super) fn take_facts(&mut self, facts: &Summary) {
        if let Some(first) =
            facts.first.clone().filter(|_| self.votes.certificates().first().is_none())
        {
            self.learn(first);
        }
        self.take_best(facts);
        self.votes.copy_from_leader(facts);
        if self.intake.promised().skipped() != facts.skipped {
            self.skipped.on_changed();
        }
        self.intake.promised().set_skipped(facts.skipped.clone());
        self.proposes_end = facts.ending;
        self.closers = Closers::of(facts);
        self.word = OwnWord::of(facts);
        self.retirements.copy(facts);
        self.staying.copy(facts);
        self.amending.copy(facts);
        self.executor.learn_manifest();
        self.countdown.copy(facts, &self.ledger, self.out.now_us());
        if facts.closing {
            self.close(CloseReason::Group);
            self.duties.on_group_closed(facts);
        }
    }

    /// Checking a certificate that a job is about to reach would be wasted, unless a close needs it.
    fn take_best(&mut self, facts: &Summary) {
        let is_near = self.executor.stuck_at_us().is_some_and(|at_us| self.out.now_us() < at_us);
        let best =
            facts.best.as_ref().filter(|_| !is_near || facts.closing || self.life.is_closing());
        if let Some(best) = best.filter(|it| self.votes.certificates().is_above_best(it)) {
            self.learn(best.clone());
        }
    }

    pub(super) fn learn(&mut self, certificate: Arc<Certificate>) {
        self.votes.learn(certificate, &self.life, &self.links, &mut self.out);
    }
}
