//! Where a member stands in its life, and whether it has halted.
//!
//! ```text
//! Loading <-> CatchingUp <-> Voting      any of these -> Closing -> Settled
//! ```
//!
//! Every start is a recovery, because a member cannot tell an old disk from a current one.

use std::mem::discriminant;

use headwater_mutants::mutant;

use crate::notice::{CloseReason, Halt, Notice};
use crate::outbox::Outbox;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    /// The state is being built from the disk.
    Loading,
    /// It has yet to hear from every peer, or to reach the best certificate that anyone showed it.
    CatchingUp,
    Voting,
    /// It will never vote again. It still loads and catches up, to answer clients and pay pages.
    Closing {
        is_caught_up: bool,
    },
    /// State and history stand at the snapshot on which the head finally settled.
    Settled,
}

pub(crate) struct Lifecycle {
    phase: Phase,
    /// At most one of each kind, the oldest first.
    halts: Vec<Halt>,
    /// Every peer, and any watchtower, has shown its best certificate since this process started, to
    /// it or to its group. No file records this, as a restored disk would have that file too.
    has_heard_peers: bool,
}

impl Lifecycle {
    pub fn new(was_closing: bool) -> Self {
        let phase = match was_closing && !mutant("forget-closing") {
            true => Phase::Closing { is_caught_up: false },
            false => Phase::Loading,
        };
        Self { phase, halts: Vec::new(), has_heard_peers: false }
    }

    pub fn phase(&self) -> Phase {
        self.phase
    }

    /// Whether this member may seal, sign and hold.
    pub fn may_vote(&self) -> bool {
        let is_voting = self.phase == Phase::Voting;
        (is_voting || (mutant("vote-after-close") && self.is_caught_up())) && self.halts.is_empty()
    }

    pub fn is_caught_up(&self) -> bool {
        matches!(self.phase, Phase::Voting | Phase::Closing { is_caught_up: true } | Phase::Settled)
    }

    pub fn is_closing(&self) -> bool {
        matches!(self.phase, Phase::Closing { .. } | Phase::Settled)
    }

    pub fn is_settled(&self) -> bool {
        self.phase == Phase::Settled
    }

    /// A node starts its next life by itself, so any other cause is the one to tell.
    pub fn halted(&self) -> Option<&Halt> {
        self.halts.iter().min_by_key(|it| **it == Halt::NextLife)
    }

    /// Another process has taken this member's place.
    pub fn is_fenced(&self) -> bool {
        self.halts.iter().any(|halt| matches!(halt, Halt::Superseded { .. }))
    }

    /// A later round than this one did not give its certified header.
    pub fn diverges_after(&self, reached: u64) -> bool {
        self.halts.iter().any(|halt| matches!(halt, Halt::Diverged { round } if *round > reached))
    }

    pub fn lacks_keys(&self) -> bool {
        self.halts.contains(&Halt::LacksKeys)
    }

    pub fn has_left(&self) -> bool {
        self.halts.contains(&Halt::Left)
    }

    /// Why the head cannot go on at all.
    pub fn alarm(&self) -> Option<CloseReason> {
        self.halts.iter().find_map(|halt| match *halt {
            Halt::FinalityBroken => Some(CloseReason::FinalityBroken),
            Halt::Rival { .. } => Some(CloseReason::Rival),
            Halt::Alarmed(why) => Some(why),
            _ => None,
        })
    }

    pub fn has_heard_peers(&self) -> bool {
        self.has_heard_peers
    }

    pub fn set_heard_peers(&mut self, has_heard: bool) {
        self.has_heard_peers = has_heard;
    }

    pub fn has_lost_final_state(&self) -> bool {
        self.halts.contains(&Halt::FinalStateLost)
    }

    /// A peer, or history, has what this member's own log lacked.
    pub fn on_rounds_found(&mut self) {
        self.halts.retain(|halt| *halt != Halt::FinalStateLost);
    }

    pub fn on_log_mended(&mut self, out: &mut Outbox) {
        self.resume(|halt| matches!(halt, Halt::LogFailed(_)), out);
    }

    pub fn on_upkeep_done(&mut self, out: &mut Outbox) {
        self.resume(|halt| matches!(halt, Halt::UpkeepFailed(_)), out);
    }

    pub fn on_checkpoint_retried(&mut self, out: &mut Outbox) {
        self.resume(|halt| matches!(halt, Halt::CheckpointFailed(_)), out);
    }

    /// It must hear its new peers before it votes.
    pub fn on_reseated(&mut self, out: &mut Outbox) {
        self.resume(|halt| matches!(halt, Halt::Left | Halt::LacksKeys), out);
        if self.is_caught_up() && !self.is_settled() {
            self.begin_catching_up();
        }
    }

    fn resume(&mut self, has_passed: fn(&Halt) -> bool, out: &mut Outbox) {
        if self.halts.extract_if(.., |halt| has_passed(halt)).count() > 0 {
            out.notify(self.halted().cloned().map_or(Notice::Resumed, Notice::Halted));
        }
    }

    pub fn begin_loading(&mut self) {
        self.step_to(Phase::Loading);
    }

    pub fn begin_catching_up(&mut self) {
        self.step_to(Phase::CatchingUp);
    }

    pub fn finish_catching_up(&mut self) {
        assert_ne!(self.phase, Phase::Loading, "a member votes only on a loaded state");
        self.step_to(Phase::Voting);
    }

    pub fn begin_closing(&mut self) {
        assert!(!self.is_closing(), "a member begins to close once");
        self.phase = Phase::Closing { is_caught_up: self.is_caught_up() };
    }

    /// For a deposed leader whose decision its group never got.
    pub fn take_back_close(&mut self, is_loaded: bool) {
        self.phase = if is_loaded { Phase::CatchingUp } else { Phase::Loading };
    }

    pub fn settle(&mut self) {
        assert!(self.is_closing(), "a head closes before it settles");
        self.phase = Phase::Settled;
    }

    /// Stops signing and holding. The guard carries on.
    pub fn halt(&mut self, why: Halt, out: &mut Outbox) {
        if self.halts.iter().all(|known| discriminant(known) != discriminant(&why)) {
            self.halts.push(why.clone());
            if self.halted() == Some(&why) {
                out.notify(Notice::Halted(why));
            }
        }
    }

    /// Nothing leads back from a close.
    fn step_to(&mut self, next: Phase) {
        self.phase = match self.phase {
            Phase::Settled => panic!("a settled member's state is final"),
            Phase::Closing { .. } => Phase::Closing { is_caught_up: next == Phase::Voting },
            _ => next,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Now;

    #[test]
    fn a_member_that_was_closing_never_votes_however_it_recovers() {
        let mut life = Lifecycle::new(true);
        life.begin_catching_up();
        life.finish_catching_up();
        assert!(life.is_caught_up() && !life.may_vote());
        life.begin_loading();
        assert_eq!(life.phase(), Phase::Closing { is_caught_up: false });
    }

    #[test]
    fn a_later_halt_takes_effect_though_the_first_is_the_one_reported() {
        let (mut life, mut out) = (Lifecycle::new(false), Outbox::new(Now::default()));
        life.halt(Halt::FinalityBroken, &mut out);
        life.halt(Halt::Superseded { peer: 1 }, &mut out);
        assert!(life.is_fenced());
        assert_eq!((life.halted(), out.take_effects().len()), (Some(&Halt::FinalityBroken), 1));
    }

    #[test]
    fn what_keeps_a_node_from_its_next_life_is_reported_once() {
        let (mut life, mut out) = (Lifecycle::new(false), Outbox::new(Now::default()));
        for _ in 0..2 {
            life.halt(Halt::NextLife, &mut out);
            life.halt(Halt::LogFailed("it is full".into()), &mut out);
        }
        assert_eq!(out.take_effects().len(), 2);
    }
}
