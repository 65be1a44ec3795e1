//! Heads are amended under faults and lies, from fixed seeds.

use headwater_mutants::with_mutant;
use headwater_sim::{FIRST_AMENDING_SEED, simulate_members, sweep, sweep_with};

#[test]
fn terms_change_among_all_faults_and_lies() {
    let found = sweep(FIRST_AMENDING_SEED..FIRST_AMENDING_SEED + 60, None, 1);
    assert!(found.failures.is_empty(), "{:#?}", found.failures);
    assert!(found.paths["the ledger is under amended terms"].seeds >= 10);
}

#[test]
fn members_and_keys_change_with_faults_and_betrayals_at_every_step() {
    let found = sweep_with(simulate_members, 0..150, None, 1);
    assert!(found.failures.is_empty(), "{:#?}", found.failures);
    for path in [
        "a backup had an approval that was taken back",
        "a disk was lost, or put back from a copy",
        "a forgery won, before a joiner had answered for anything",
        "a leaver's deposit was under way",
        "a list was paid",
        "a rollback erased the Amend",
        "betrayed: a member that joins",
        "betrayed: a member that leaves",
        "betrayed: a member that stays",
        "checkpoint fetched",
        "old keys showed a forgery",
    ] {
        assert!(found.paths.contains_key(path), "no seed reached: {path}");
    }
}

#[test]
fn each_rule_of_a_members_turn_is_missed_without_it() {
    for rule in [
        "propose-without-fuel",
        "keep-the-last-header-back",
        "take-transfers-while-exposed",
        "judge-while-exposed",
        "tell-history-while-exposed",
    ] {
        let fails = |&seed: &u64| {
            !matches!(with_mutant(rule, || simulate_members(seed).verdict), Some(Ok(())))
        };
        let seed = (0..600).find(fails).unwrap_or_else(|| panic!("no seed misses {rule}"));
        println!("{rule}: seed {seed}");
        simulate_members(seed).verdict.unwrap();
    }
}
