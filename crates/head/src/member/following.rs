//! Keeps a follower's state level with its node's log, off the thread that acknowledges entries.

use std::io;
use std::sync::Arc;

use headwater_format::{Certificate, Chunk, Round};
use headwater_state::recall_checks;

use super::Member;
use crate::config::Now;
use crate::jobs::Task;
use crate::jobs::replay::Replayed;
use crate::message::{FetchedRound, Found};
use crate::sync::Verified;

/// A job ends with the round that brings it this far, so that a long replay shows its progress.
const JOB_TRANSFERS: usize = 30_000;

type Logged = (Arc<Round>, Option<Arc<Certificate>>);

/// How it goes with reading back rounds that the group no longer has in memory.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum LogReading {
    #[default]
    Idle,
    Busy,
    Lacks {
        round: u64,
    },
}

impl Member {
    /// Whether a job is running rounds, or reading them.
    pub fn is_busy(&self) -> bool {
        self.executor.has_job() || self.log_reading == LogReading::Busy
    }

    /// Starts on rounds of this node's log. If it is not busy afterwards, it has done what it can.
    pub fn start_logged(&mut self, now: Now, rounds: Vec<Logged>) {
        self.out.set_now(now);
        self.start_replay(as_fetched(rounds));
    }

    /// Starts on the next certified rounds of this node's disk. False if it lacks them.
    pub fn start_from_disk(&mut self) -> bool {
        let from = self.votes.certificates().certified() + 1;
        let may_have = self.log_reading != LogReading::Lacks { round: from };
        if may_have {
            self.log_reading = LogReading::Busy;
            self.out.run(Task::ReadLog { from });
        }
        may_have
    }

    pub(super) fn on_log_read(&mut self, from: u64, found: io::Result<Found>) {
        self.log_reading = LogReading::Idle;
        if let Ok(Found::Rounds(rounds)) = found {
            self.start_replay(rounds);
        }
        if !self.is_busy() {
            // If that got it any further, it asks for another round next.
            self.log_reading = LogReading::Lacks { round: from };
        }
    }

    fn start_replay(&mut self, mut rounds: Vec<FetchedRound>) {
        rounds.retain(|round| round.header.number <= self.ledger.last_snapshot());
        // What it ran as the leader needs only to be compared.
        let ran = self.executor.last_run();
        let mut new = rounds.split_off(rounds.partition_point(|round| round.header.number <= ran));
        self.replay_at_once(rounds);
        let (mut count, mut transfers) = (0, 0);
        while let Some(round) = new.get(count).filter(|_| transfers < JOB_TRANSFERS) {
            let chunks = round.inputs.parts.iter().flat_map(|part| &part.chunks);
            (count, transfers) = (count + 1, transfers + chunks.map(Chunk::count).sum::<usize>());
        }
        let newest = self.executor.header().filter(|_| self.executor.is_idle());
        let follows_on =
            newest.zip(new.first()).is_some_and(|(a, b)| a.hash() == b.header.previous);
        match follows_on && transfers >= self.identity.tuning.inline_transfers {
            true => {
                new.truncate(count);
                self.executor.start_replay(new, &mut self.out);
            }
            false => self.replay_at_once(new),
        }
    }

    fn replay_at_once(&mut self, rounds: Vec<FetchedRound>) {
        let ran = self.executor.last_run();
        let with_transfers = |round: FetchedRound| {
            let checked =
                if round.header.number > ran { recall_checks(&round.inputs) } else { Vec::new() };
            (round, checked)
        };
        let rounds = rounds.into_iter().map(with_transfers).collect();
        self.replay(Verified { rounds, turn: u64::MAX });
    }

    pub(super) fn on_replayed(&mut self, Replayed { rounds, has_diverged }: Replayed) {
        let Self { executor, votes, life, links, out, .. } = self;
        for (executed, view, certificate) in rounds {
            let logged_at = executor.on_ran(&executed, view, out);
            votes.on_executed(executed, logged_at, out);
            certificate.into_iter().for_each(|it| votes.adopt(it, life, links, out));
        }
        if has_diverged {
            self.on_diverged(self.executor.executed() + 1);
        }
    }
}

fn as_fetched(rounds: Vec<Logged>) -> Vec<FetchedRound> {
    let as_fetched = |(round, certificate): Logged| {
        let (header, inputs) = (round.header.clone(), round.inputs.clone());
        FetchedRound { header, inputs, certificate }
    };
    rounds.into_iter().map(as_fetched).collect()
}
