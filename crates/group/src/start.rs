//! The rule for a node that starts. It cannot tell an old or empty disk from a current one, and so
//! may have voted, or acknowledged entries, in ways that it does not remember.
//!
//! Whatever it did, it did together with one of the two others. So it asks both, unless it
//! has been in a [pair](crate::pair) with the one that answers.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_mutants::mutant;

use crate::consensus::Position;
use crate::pair::{NodeId, Pair};

/// How far a node has got. It tells another on each new link.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    pub term: u64,
    pub position: Position,
    /// What its log says at that position.
    pub pair: Option<Pair>,
}

/// The best of the logs that a node has heard of, and what that says. The node votes for none that
/// is behind it, not even its own.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Floor(Position, Option<Pair>);

impl Floor {
    pub fn admits(self, log: Position) -> bool {
        log >= self.0 || mutant("vote-for-a-shorter-log")
    }

    /// The pair that binds a node with this floor, whose own log may be too old to say.
    pub fn pair(self, own: Standing) -> Option<Pair> {
        if self.0 > own.position && !mutant("heed-only-own-pair") { self.1 } else { own.pair }
    }
}

/// The last term in which this node must not vote, and its floor. None until enough have answered.
///
/// Each answer must come from a link made since this node started. A newer one replaces it, or the
/// floor could name an entry that was never synced, and that no node has any more.
pub fn terms_of_entry(
    (me, own): (NodeId, Standing),
    others: &[(NodeId, Option<Standing>)],
) -> Option<(u64, Floor)> {
    let heard = others.iter().filter_map(|&(node, standing)| Some((node, standing?)));
    let all = heard.clone().map(|(_, standing)| standing).chain([own]);
    let term = all.clone().map(|standing| standing.term).max()?;
    let term = if mutant("start-in-own-term") { own.term } else { term };
    let best = all.max_by_key(|standing| standing.position)?;
    let pair = best.pair.or(own.pair.filter(|_| mutant("start-in-an-old-pair")));
    let is_vouched = heard.clone().any(|(node, _)| pair.is_some_and(|it| it.vouches(me, node)));
    let needed = if is_vouched || mutant("start-on-one-answer") { 1 } else { others.len() };
    (heard.count() >= needed).then_some((term, Floor(best.position, best.pair)))
}

#[cfg(test)]
mod tests {
    use headwater_mutants::with_mutant;

    use super::*;
    use crate::pair::Step;

    const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

    /// Node 0's log stops at this step of a pair with node 1, and another's shows the pair's end.
    fn logs(step: Step) -> [Standing; 2] {
        let at = |index, pair| Standing { term: 2, position: Position { term: 2, index }, pair };
        [at(5, Some(Pair { nodes: [NODES[0], NODES[1]], step })), at(7, None)]
    }

    #[test]
    fn one_answer_is_not_enough_once_the_later_log_shows_no_pair() {
        let [own, later] = logs(Step::Formed);
        let starts = || {
            terms_of_entry((NODES[0], own), &[(NODES[1], Some(later)), (NODES[2], None)]).is_some()
        };
        assert!(!starts());
        assert_eq!(with_mutant("start-in-an-old-pair", starts), Some(true));
    }

    /// Or all three could be up, and none get a vote: the floor admits only the third.
    #[test]
    fn a_leader_that_ended_its_pair_and_crashed_before_the_sync_may_vote_for_the_third() {
        let [own, later] = logs(Step::Ending);
        let others = [(NODES[1], Some(own)), (NODES[2], Some(later))];
        let is_bound = || terms_of_entry((NODES[0], own), &others).unwrap().1.pair(own).is_some();
        assert!(!is_bound());
        assert_eq!(with_mutant("heed-only-own-pair", is_bound), Some(true));
    }
}
