//! Wallets that share their accounts, from fixed seeds, and with each of their rules removed in turn.

use headwater_mutants::with_mutant;
use headwater_sim::{Promise, simulate_wallets, sweep_with};

const SEEDS: u64 = 1000;
const MOST_SEEDS_FOR_A_MUTANT: u64 = 20_000;

/// A sweep that stops reaching one of these has stopped testing it.
const PATHS: [&str; 20] = [
    "wallet: a command leaves an account to the service",
    "wallet: a damaged cache is set aside",
    "wallet: a feed does not add up",
    "wallet: a listing does not fit whole history",
    "wallet: a merge is full",
    "wallet: a pending order is given up",
    "wallet: a withdrawal is final",
    "wallet: an id ended under a former key",
    "wallet: an id is refused for an unlisted address",
    "wallet: an id is sent again for another account",
    "wallet: an id that was paid is stopped",
    "wallet: an old ending is corrected",
    "wallet: an order is refused, as history is gone",
    "wallet: another spender took its entries",
    "wallet: history is not here yet",
    "wallet: history shows a former address",
    "wallet: history that it needs is gone",
    "wallet: its key has been replaced",
    "wallet: replaced by another",
    "wallet: the head settles",
];

#[test]
fn the_first_seeds_keep_every_promise_and_reach_the_rare_paths() {
    let found = sweep_with(simulate_wallets, 0..SEEDS, 4.try_into().ok(), 10);
    assert!(found.failures.is_empty(), "{:#?}", found.failures);
    let missed: Vec<_> = PATHS.iter().filter(|path| !found.paths.contains_key(**path)).collect();
    assert!(missed.is_empty(), "never reached: {missed:?}");
}

/// Each found a hole that the first seeds miss.
#[test]
fn the_seeds_that_once_failed_keep_every_promise() {
    for seed in [
        12_279, 13_043, 19_438, 20_840, 25_228, 27_435, 33_019, 33_685, 50_809, 55_321, 58_224,
        62_445, 64_036, 93_528, 112_526, 215_698, 237_346, 283_979, 293_508, 643_502,
    ] {
        simulate_wallets(seed).verdict.unwrap();
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        assert_eq!(simulate_wallets(seed).fingerprint, simulate_wallets(seed).fingerprint);
    }
}

/// A panic does not count: the loss must show as what a caller or a payee would see.
fn assert_seeds_catch(rule: &'static str, promises: &[Promise]) {
    let caught = (0..MOST_SEEDS_FOR_A_MUTANT).find_map(|seed| {
        let violation = with_mutant(rule, || simulate_wallets(seed).verdict)?.err()?;
        promises.contains(&violation.promise).then_some((seed, violation))
    });
    let (seed, violation) = caught.unwrap_or_else(|| panic!("no seed notices the loss of {rule}"));
    println!("{rule}: seed {seed}: {violation}");
}

macro_rules! caught_by_seeds {
    ($($test:ident: $rule:literal breaks $($promise:ident)|+,)+) => {
        $(#[test]
        fn $test() {
            assert_seeds_catch($rule, &[$(Promise::$promise),+]);
        })+
    };
}

caught_by_seeds! {
    assumes_no_spender: "wallet-assumes-no-spender" breaks W1 | W2,
    believes_a_thief: "wallet-believes-a-thief" breaks W2,
    calls_withdrawals_final: "wallet-calls-withdrawals-final" breaks W2,
    cancels_in_doubt: "wallet-cancels-in-doubt" breaks W2,
    command_pays_for_a_service: "wallet-command-pays-for-a-service" breaks W1,
    command_trusts_the_edge: "wallet-command-trusts-the-edge" breaks W1,
    does_not_sweep: "wallet-does-not-sweep" breaks W1,
    ends_withdrawals_unread: "wallet-ends-withdrawals-unread" breaks W2,
    forgets_endings: "wallet-forgets-endings" breaks W2,
    ignores_earmarks: "wallet-ignores-earmarks" breaks W1 | W2,
    ignores_gone_history: "wallet-ignores-gone-history" breaks W1,
    ignores_listed_formers: "wallet-ignores-listed-formers" breaks W1,
    ignores_moves_in: "wallet-ignores-moves-in" breaks W1,
    ignores_other_spenders: "wallet-ignores-other-spenders" breaks W2,
    ignores_stops: "wallet-ignores-stops" breaks W2,
    keeps_loans: "wallet-keeps-loans" breaks W2,
    lends_nothing: "wallet-lends-nothing" breaks W1,
    never_gives_way: "wallet-never-gives-way" breaks W3,
    pays_after_moving: "wallet-pays-after-moving" breaks W1,
    reads_one_page: "wallet-reads-one-page" breaks W1,
    reads_only_before_sweep: "wallet-reads-only-before-sweep" breaks W1,
    signs_early: "wallet-signs-early" breaks W1 | W2,
    skims_at_any_member: "wallet-skims-at-any-member" breaks W1 | W2,
    spends_arrivals_alone: "wallet-spends-arrivals-alone" breaks W1 | W2,
    sweeps_one_account: "wallet-sweeps-one-account" breaks W1,
    takes_feeds_as_whole: "wallet-takes-feeds-as-whole" breaks W1,
    takes_first_money_unswept: "wallet-takes-first-money-unswept" breaks W1 | W2,
    tells_verdicts_unwritten: "wallet-tells-verdicts-unwritten" breaks W2,
    trusts_its_cache: "wallet-trusts-its-cache" breaks W1,
}
