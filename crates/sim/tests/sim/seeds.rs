//! Random worlds, from fixed seeds.

use std::ops::Range;
use std::thread::available_parallelism;

use headwater_sim::{FIRST_GROUP_SEED, FIRST_TRADE_SEED, Sweep, simulate, sweep};

const SEEDS_PER_CORE: u64 = 250;
const LEAST_SEEDS: u64 = 1_000;

/// A sweep that stops reaching one of these has stopped testing it.
const PATHS: &[&str] = &[
    "a certificate appeared for a round that the member lacked",
    "a bidder took dear bids back",
    "a bought block broke a window's run",
    "an outsider outbid a Sync with a lower one",
    "an outsider outbid a Sync, and took its own back",
    "answer: history is not here yet",
    "answer: pending",
    "ledger: Payout",
    "answer: refused, other book",
    "answer: rejected, settled",
    "checkpoint fetched",
    "closed after a stall",
    "damaged checkpoint dropped",
    "deposit absorbed, then refunded by Settle",
    "ending: only a watchtower is left",
    "history filled in",
    "lie: contest in the last block",
    "lie: in recovery",
    "lie: two lanes",
    "log cut short",
    "pending transfers offered again at a start",
    "power lost in the middle of a write",
    "process fenced off by a newer one",
    "recovered after losing data",
    "rollback erased a Contest",
    "settled on a snapshot that was not yet saved",
    "stopped signing: the log failed",
];

const GROUP_PATHS: [&str; 11] = [
    "ending: a group closes after a stall",
    "ending: a group exits on two nodes",
    "group: a close was postponed",
    "group: a leader was deposed",
    "group: a node was replaced",
    "group: a pair took the third node back",
    "group: handed over for the ledger",
    "group: recovered after losing its data",
    "group: several leaders failed at once",
    "group: stood above a term that a peer remembered",
    "lie: another seal for each machine",
];

fn assert_clean(found: &Sweep) {
    let replay =
        "HEADWATER_SIM_TRACE=1 cargo run --release --example sweep -p headwater-sim -- SEED";
    assert!(found.failures.is_empty(), "{:#?}\nreplay one with: {replay}", found.failures);
}

/// A world with groups takes about `cost` times as long as one without.
fn assert_seeds_pass_and_reach(first: u64, cost: u64, paths: &[&str]) {
    let cores = available_parallelism().map_or(1, |cores| cores.get() as u64);
    assert_pass_and_reach(first..first + LEAST_SEEDS.max(SEEDS_PER_CORE * cores) / cost, paths);
}

pub fn assert_pass_and_reach(seeds: Range<u64>, paths: &[&str]) {
    let found = sweep(seeds, None, 10);
    assert_clean(&found);
    let missed: Vec<_> = paths.iter().filter(|path| !found.paths.contains_key(**path)).collect();
    assert!(missed.is_empty(), "never reached: {missed:?}");
}

#[test]
fn the_first_seeds_keep_every_promise_and_reach_the_rare_paths() {
    assert_seeds_pass_and_reach(0, 1, PATHS);
}

#[test]
fn so_do_the_first_seeds_with_groups() {
    assert_seeds_pass_and_reach(FIRST_GROUP_SEED, 3, &GROUP_PATHS);
}

#[test]
fn so_do_the_first_seeds_with_assets_and_offers() {
    let paths = [
        "another asset was withdrawn",
        "answer: refused, wrong price",
        "deposit absorbed, then refunded by Settle",
        "lie: two lanes",
        "settled with offers open",
    ];
    assert_seeds_pass_and_reach(FIRST_TRADE_SEED, 3, &paths);
}

#[test]
fn every_seed_that_once_failed_passes() {
    let lines = include_str!("../failed-seeds.txt").lines().filter(|line| !line.starts_with('#'));
    let seeds = lines.flat_map(str::split_whitespace).map(|seed| seed.parse().expect("a seed"));
    assert_clean(&sweep(seeds, None, usize::MAX));
}

#[test]
fn a_seed_replays_exactly() {
    let mut fingerprints = std::collections::BTreeSet::new();
    for seed in (0..20).chain(FIRST_GROUP_SEED..FIRST_GROUP_SEED + 10) {
        let elsewhere = std::thread::spawn(move || simulate(seed));
        let (one, other) = (simulate(seed), elsewhere.join().expect("the run ends"));
        assert_eq!((one.fingerprint, &one.paths), (other.fingerprint, &other.paths), "seed {seed}");
        assert!(fingerprints.insert(one.fingerprint), "seed {seed} repeats another");
    }
}
