//! Asserts a group's safety rules on what its member is about to send, in release builds too.

use std::collections::VecDeque;

use headwater_head::Effect;
use headwater_mutants::assert_rule;

use super::Replica;
use super::roles::Stage;

/// Of one term as the leader.
pub(super) struct Rules {
    /// The last round that a majority has.
    committed_round: u64,
    /// Entries that it may not have yet, each with the log's last round once that was proposed.
    proposed: VecDeque<(u64, u64)>,
}

impl Rules {
    /// A term starts with all of its log committed.
    pub fn new(last_round: u64) -> Self {
        Self { committed_round: last_round, proposed: VecDeque::new() }
    }
}

impl Replica {
    /// Call it after each of the member's polls, before its records are taken.
    pub(super) fn assert_rules(&mut self, effects: &[Effect]) {
        let Stage::Leading { term, rules, .. } = &mut self.stage else { return };
        let leader = self.consensus.as_ref().filter(|it| it.is_leader() && it.term() == *term);
        assert_rule(leader.is_some(), "a member votes only while its node leads");
        let Some(leader) = leader else { return };
        let last_round = self.log.content().last_chosen();
        if last_round > rules.proposed.back().map_or(rules.committed_round, |it| it.1) {
            rules.proposed.push_back((leader.position().index, last_round));
        }
        let is_committed = |(index, _): &mut (u64, u64)| Some(*index) <= leader.committed();
        while let Some((_, round)) = rules.proposed.pop_front_if(is_committed) {
            rules.committed_round = round;
        }
        for effect in effects {
            if let Effect::Send { message, .. } = effect
                && let Some(header) = message.signed_header()
            {
                assert_rule(
                    header.number <= rules.committed_round,
                    "a majority has what is signed",
                );
            }
        }
    }
}
