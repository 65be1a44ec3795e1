//! No number from a peer or a mate ends a process.

use std::panic::catch_unwind;

use headwater_mutants::with_mutant;
use headwater_sim::{simulate_extremes, simulate_inventions, sweep_with};

const SEEDS: u64 = 200;

#[test]
fn no_extreme_value_of_any_field_makes_a_node_panic() {
    let found = sweep_with(simulate_extremes, 0..SEEDS, None, 1);
    for path in ["extreme: from a peer", "extreme: from a mate", "group: a follower auditioned"] {
        assert!(found.paths.contains_key(path), "never reached: {path}");
    }
}

#[test]
fn nor_does_a_made_up_message_heartbeat_or_handshake() {
    let found = sweep_with(simulate_inventions, 0..SEEDS, None, 1);
    for path in ["from a peer", "from a mate", "in a heartbeat", "in a handshake"] {
        assert!(found.paths.contains_key(&*format!("extreme: {path}")), "never reached: {path}");
    }
}

#[test]
fn those_seeds_show_that_a_mates_numbers_need_bounds() {
    let panics = || (0..SEEDS).any(|seed| catch_unwind(|| simulate_extremes(seed)).is_err());
    assert_eq!(with_mutant("trust-a-mates-numbers", panics), Some(true));
}
