//! Two nodes, with every message and sync in the test's hands. The third is never heard.

use headwater_head::STUCK_US;
use headwater_mutants::with_mutant;

use super::*;
use crate::start::{Standing, terms_of_entry};
use crate::timing::LOOK_US;

const OTHER: Seat = Seat(0);
const START_US: u64 = 1_000_000;

fn fresh() -> Consensus {
    Consensus::new(1, Position::default(), Floor::default(), 0)
}

/// Syncs what `from` has written, and gives `to` all that it has to say.
fn pass(from: &mut Consensus, to: &mut Consensus, now_us: u64) {
    let progress = from.poll(now_us);
    progress.write.into_iter().for_each(|write| from.on_written(write));
    for (_, message, _) in progress.messages.into_iter().filter(|(seat, ..)| *seat == OTHER) {
        to.step(OTHER, message, now_us);
    }
}

fn talk(one: &mut Consensus, other: &mut Consensus, now_us: u64) {
    for _ in 0..4 {
        pass(one, other, now_us);
        pass(other, one, now_us);
    }
}

fn leader_and_follower() -> (Consensus, Consensus) {
    let (mut leader, mut follower) = (fresh(), fresh());
    talk(&mut leader, &mut follower, START_US);
    assert_eq!((leader.is_leader(), leader.committed()), (true, None));
    follower.take_image(OTHER, leader.open_stream(OTHER), START_US);
    talk(&mut leader, &mut follower, START_US);
    assert_eq!(leader.committed(), Some(leader.position().index));
    (leader, follower)
}

/// Whether an entry commits on the leader's own sync, after the follower that had it has restarted.
fn commits_on_an_old_acknowledgement() -> bool {
    let (mut leader, mut follower) = leader_and_follower();
    let index = leader.propose(vec![1]);
    let progress = leader.poll(START_US);
    progress.messages.into_iter().for_each(|(_, it, _)| _ = follower.step(OTHER, it, START_US));
    pass(&mut follower, &mut leader, START_US);
    assert_eq!(leader.acknowledged(OTHER), Some(index));
    leader.on_link_lost(OTHER, START_US);
    leader.on_written(progress.write.unwrap());
    leader.committed() == Some(index)
}

#[test]
fn a_leader_forgets_what_a_follower_acknowledged_on_an_earlier_link() {
    assert!(!commits_on_an_old_acknowledgement());
    let without = with_mutant("remember-acknowledgements", commits_on_an_old_acknowledgement);
    assert_eq!(without, Some(true));
}

/// Whether a candidate wins with the vote of a node that may have voted in that term before it started.
fn wins_with_a_second_vote() -> bool {
    let mut candidate = fresh();
    let mut voter = fresh();
    pass(&mut candidate, &mut voter, START_US);
    pass(&mut voter, &mut candidate, START_US);
    let mut voter = Consensus::new(candidate.term(), voter.position(), Floor::default(), START_US);
    talk(&mut candidate, &mut voter, START_US);
    candidate.is_leader()
}

#[test]
fn a_node_casts_no_vote_in_the_term_that_it_starts_in() {
    assert!(!wins_with_a_second_vote());
    assert_eq!(with_mutant("vote-again-after-a-start", wins_with_a_second_vote), Some(true));
}

#[test]
fn a_confirmation_needs_an_answer_to_a_question_that_was_asked_after_it() {
    let (mut leader, mut follower) = leader_and_follower();
    let first = leader.confirm();
    pass(&mut leader, &mut follower, START_US);
    let second = leader.confirm();
    pass(&mut follower, &mut leader, START_US);
    pass(&mut leader, &mut fresh(), START_US);
    assert!((first..second).contains(&leader.confirmed()));
    talk(&mut leader, &mut follower, START_US + LOOK_US);
    assert_eq!(leader.confirmed(), second);
}

#[test]
fn a_follower_that_has_joined_is_not_held_back_by_what_its_dead_leader_last_said() {
    let (mut leader, mut follower) = leader_and_follower();
    leader.propose(vec![1]);
    let said = Standing { term: leader.term(), position: leader.position(), pair: None };
    follower.set_floor(
        terms_of_entry(Default::default(), &[(Default::default(), Some(said))]).unwrap().1,
    );
    follower.on_link_lost(OTHER, START_US);
    talk(&mut follower, &mut fresh(), START_US);
    assert!(follower.is_leader());
}

#[test]
fn a_follower_that_was_held_up_itself_reads_its_news_before_it_stands() {
    let (_, mut follower) = leader_and_follower();
    assert!(follower.poll(100 * START_US).messages.is_empty());
    assert!(!follower.poll(follower.wake_at_us()).messages.is_empty());
}

/// Whether a follower stands, though it hears beats of its leader's term, or of an earlier one.
fn stands_despite_beats(earlier_by: u64) -> bool {
    let (leader, mut follower) = leader_and_follower();
    let term = leader.term() - earlier_by;
    follower.set_beats([Some(Beat::Leads { term, gap_us: LOOK_US }), None], START_US);
    follower.poll(START_US);
    let at_us = follower.wake_at_us().min(100 * START_US);
    !follower.poll(at_us).messages.is_empty()
}

#[test]
fn beats_postpone_an_election_only_in_the_leaders_own_term() {
    assert_eq!([0, 1].map(stands_despite_beats), [false, true]);
    assert_eq!(with_mutant("heed-beats-of-any-term", || stands_despite_beats(1)), Some(false));
}

/// Whether a leader takes its term as confirmed, while the follower that echoes it leads a later one.
fn is_confirmed_when_deposed() -> bool {
    let (mut old, mut new) = leader_and_follower();
    new.on_link_lost(OTHER, START_US);
    talk(&mut new, &mut fresh(), START_US);
    assert!(new.is_leader() && new.term() > old.term());
    let wanted = old.confirm();
    old.set_beats([Some(Beat::Echo); 2], START_US);
    old.poll(START_US);
    old.confirmed() >= wanted
}

#[test]
fn echoes_do_not_confirm_a_deposed_leader() {
    assert!(!is_confirmed_when_deposed());
    assert_eq!(with_mutant("echoes-confirm-the-term", is_confirmed_when_deposed), Some(true));
}

/// What a new leader calls committed, of five entries that its voter lacks.
fn committed_on_election() -> Option<u64> {
    let mut leader = Consensus::new(1, Position { term: 1, index: 5 }, Floor::default(), 0);
    talk(&mut leader, &mut fresh(), START_US);
    assert!(leader.is_leader());
    leader.committed()
}

#[test]
fn a_new_leader_counts_nothing_as_committed_before_an_entry_of_its_own() {
    assert_eq!(committed_on_election(), None);
    assert_eq!(with_mutant("commit-before-own-entry", committed_on_election), Some(Some(5)));
}

/// How long a leader stays that hears only echoes.
fn leads_on_echoes_us() -> u64 {
    let (mut leader, _) = leader_and_follower();
    leader.set_beats([Some(Beat::Echo); 2], START_US);
    let (wanted, mut now_us) = (leader.confirm(), START_US);
    while leader.is_leader() {
        assert!(leader.confirmed() < wanted);
        now_us = now_us.max(leader.wake_at_us());
        leader.poll(now_us);
    }
    now_us - START_US
}

#[test]
fn echoes_confirm_no_term_and_do_not_hide_that_replication_is_stuck() {
    assert_eq!(leads_on_echoes_us(), STUCK_US);
    assert!(with_mutant("lead-with-stuck-replication", leads_on_echoes_us) > Some(STUCK_US));
}
