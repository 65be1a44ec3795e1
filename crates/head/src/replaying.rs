//! Runs and logs the certified rounds that were fetched from a peer.

use std::sync::Arc;

use headwater_store::Record;

use crate::sources::VerifiedRound;
use crate::{FetchedRound, Member};

/// One reply's rounds. They wait for one poll, so that work on the next reply starts first.
#[derive(Default)]
pub(crate) struct Replaying {
    rounds: Vec<VerifiedRound>,
    /// The turn of the source that sent them.
    turn: Option<u64>,
    has_waited: bool,
}

impl Replaying {
    pub fn is_idle(&self) -> bool {
        self.rounds.is_empty()
    }
}

impl Member {
    pub(crate) fn on_verified_rounds(&mut self, rounds: Option<Vec<VerifiedRound>>) {
        let turn = self.catch_up.verifying.take();
        self.replay_waiting();
        match rounds {
            Some(rounds) => self.replaying = Replaying { rounds, turn, has_waited: false },
            None if turn == Some(self.catch_up.turn) => self.distrust_source("rounds"),
            None => {}
        }
    }

    pub(crate) fn replay_fetched(&mut self) {
        if self.replaying.has_waited {
            self.replay_waiting();
        } else if !self.replaying.is_idle() {
            self.replaying.has_waited = true;
            self.poll_again();
        }
    }

    fn replay_waiting(&mut self) {
        let Replaying { rounds, turn, .. } = std::mem::take(&mut self.replaying);
        if rounds.is_empty() {
            return;
        }
        let certified_before = self.votes.certified;
        let last = self.ledger.final_certificate.as_ref().map_or(u64::MAX, |it| it.number());
        for round in rounds.into_iter().filter(|(it, _)| it.header.number <= last) {
            if round.0.header.number > self.votes.certified && !self.apply_fetched(round) {
                break;
            }
        }
        if self.votes.certified > certified_before {
            self.catch_up.on_progress();
        } else if turn == Some(self.catch_up.turn) {
            self.try_next_source();
        }
    }

    fn apply_fetched(&mut self, (fetched, checked): VerifiedRound) -> bool {
        let FetchedRound { header, inputs, certificate } = fetched;
        let Some(state) = &mut self.state else { return false };
        let number = header.number;
        let (own, newest) = (self.votes.own_header(number), state.header());
        let is_next = number == newest.number + 1;
        if own.is_some_and(|own| *own != header) || (is_next && header.previous != newest.hash()) {
            if !self.votes.executed.is_empty() {
                self.warn(format!("certificate {number} outranks this member's own version of it"));
                self.reload(self.votes.certified);
            }
            return false;
        }
        if own.is_none() {
            if !is_next {
                return false;
            }
            let checked: Vec<_> = checked.iter().collect();
            let round = Arc::new(state.execute(inputs.parts, inputs.events, &checked));
            let (unpaid, approved) = (state.unpaid(), state.approved());
            if round.header != header {
                self.halt(format!("certified round {number} gives another result here"));
                self.reload(self.votes.certified);
                return false;
            }
            self.checkpoints.on_executed(checked.len());
            let logged_at = self.append(Record::Round(round.clone()));
            self.votes.add_executed(round, unpaid, approved, logged_at, self.now.mono_us);
        }
        certificate.into_iter().for_each(|certificate| self.adopt(certificate));
        true
    }
}
