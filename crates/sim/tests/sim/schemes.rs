//! Random worlds whose liars follow a scheme.

use std::ops::Range;

use headwater_mutants::with_mutant;
use headwater_sim::{FIRST_SCHEME_SEED, simulate};

use crate::seeds::assert_pass_and_reach;

const PATHS: &[&str] = &[
    "answer: rejected, expired",
    "answer: refused, stalled",
    "lie: version 1 seal",
    "lie: hidden header shown",
    "lie: header time held back",
    "a liar was named for a stall",
    "a watchtower was taken away",
    "a member with a watchtower signed a round anew",
];
const SEEDS: Range<u64> = FIRST_SCHEME_SEED..FIRST_SCHEME_SEED + 360;

fn assert_schemes_catch(rule: &'static str) {
    let fails = |seed| !matches!(with_mutant(rule, || simulate(seed).verdict), Some(Ok(())));
    assert!(SEEDS.into_iter().any(fails), "no scheme notices the loss of the rule {rule}");
}

#[test]
fn no_scheme_breaks_a_promise() {
    assert_pass_and_reach(SEEDS, PATHS);
}

#[test]
fn a_doubt_outlasts_the_watchtower() {
    assert_schemes_catch("forget-doubt");
}

#[test]
fn marks_that_a_member_has_recalled_outlast_the_watchtower() {
    assert_schemes_catch("log-only-doubts");
}

#[test]
fn a_new_leader_publishes_the_header_that_its_group_owes() {
    assert_schemes_catch("new-leader-forgets-loss");
}

#[test]
fn time_that_is_held_back_gets_no_history_deleted() {
    assert_schemes_catch("expire-by-header-time");
}

#[test]
fn one_member_cannot_keep_a_head_at_version_1() {
    assert_schemes_catch("one-old-seal");
}
