//! Wallets that share their accounts, from fixed seeds, and with each of their rules removed in turn.

use headwater_mutants::with_mutant;
use headwater_sim::{Promise, simulate_wallets, sweep_with};

const SEEDS: u64 = 1000;
const MOST_SEEDS_FOR_A_MUTANT: u64 = 20_000;

/// A sweep that stops reaching one of these has stopped testing it.
const PATHS: &[&str] = &[
    "wallet: a book is closed",
    "wallet: a command leaves memos to the service",
    "wallet: a damaged cache is set aside",
    "wallet: a fresh wallet stops an order in time",
    "wallet: a fresh wallet stops an order too late",
    "wallet: a member's links are no chain",
    "wallet: a pending order is given up",
    "wallet: a reservation is captured",
    "wallet: a split lacks room",
    "wallet: a swap is made",
    "wallet: a thief adopts",
    "wallet: a thief ends an id",
    "wallet: a whole batch is not covered",
    "wallet: a whole batch is taken",
    "wallet: a withdrawal is final",
    "wallet: a withdrawal lacks room",
    "wallet: an adoption cannot be read",
    "wallet: an archive is read",
    "wallet: an id has another order",
    "wallet: an id that was paid is stopped",
    "wallet: an id was paid from a former address",
    "wallet: an id was paid in the head before",
    "wallet: an offer has other terms",
    "wallet: an offer is gone",
    "wallet: an offer is taken back",
    "wallet: an old ending is corrected",
    "wallet: an order expires",
    "wallet: an order fails for lack of money",
    "wallet: an order is cancelled",
    "wallet: an order is refused, as history is gone",
    "wallet: an order with no date is refused in the next head",
    "wallet: another spender took its entries",
    "wallet: another writer took its tip",
    "wallet: history that it needs is gone",
    "wallet: it does not list its book",
    "wallet: its account was swept away",
    "wallet: its accounts have two books",
    "wallet: its journal refuses a write",
    "wallet: its key has been replaced",
    "wallet: the head has settled",
    "wallet: two members differ, and it leaves the one in use",
    "wallet: withdrawals share a list",
];

#[test]
fn the_short_path_leaves_the_same_transfers_replies_and_cache_as_the_long_one() {
    for seed in 0..300 {
        let fingerprint = || simulate_wallets(seed).fingerprint;
        assert_eq!(
            Some(fingerprint()),
            with_mutant("wallet-takes-no-short-path", fingerprint),
            "{seed}"
        );
    }
}

#[test]
fn the_first_seeds_keep_every_promise_and_reach_the_rare_paths() {
    let found = sweep_with(simulate_wallets, 0..SEEDS, 4.try_into().ok(), 10);
    assert!(found.failures.is_empty(), "{:#?}", found.failures);
    let missed: Vec<_> = PATHS.iter().filter(|path| !found.paths.contains_key(**path)).collect();
    assert!(missed.is_empty(), "never reached: {missed:?}");
}

#[test]
fn the_first_seeds_with_bold_thieves_keep_every_promise() {
    let found = sweep_with(simulate_wallets, 10_000_000..10_000_000 + SEEDS, 4.try_into().ok(), 10);
    assert!(found.failures.is_empty(), "{:#?}", found.failures);
}

#[test]
fn the_first_besieged_seeds_keep_every_promise() {
    let found =
        sweep_with(simulate_wallets, 100_000_000..100_000_000 + SEEDS, 4.try_into().ok(), 10);
    assert!(found.failures.is_empty(), "{:#?}", found.failures);
}

#[test]
fn the_first_divided_seeds_keep_every_promise() {
    let found =
        sweep_with(simulate_wallets, 500_000_000..500_000_000 + SEEDS, 4.try_into().ok(), 10);
    assert!(found.failures.is_empty(), "{:#?}", found.failures);
}

/// Each found a hole that the first seeds miss.
#[test]
fn the_seeds_that_once_failed_keep_every_promise() {
    for seed in [
        4,
        130,
        200,
        291,
        670,
        1576,
        4321,
        6650,
        8310,
        8566,
        10_128,
        23_194,
        34_387,
        43_251,
        54_184,
        127_107,
        150_045,
        170_677,
        213_157,
        226_907,
        536_978,
        618_010,
        646_260,
        671_523,
        717_131,
        745_077,
        2_074_397,
        2_131_543,
        3_053_812,
        5_062_487,
        10_001_173,
        10_004_909,
        10_009_524,
        10_011_060,
        10_012_276,
        10_020_332,
        10_044_312,
        10_053_317,
        10_004_749,
        10_014_449,
        10_019_116,
        20_025_421,
        34_135_824,
        50_011_032,
        50_018_660,
        50_037_728,
        51_005_692,
        51_033_551,
        51_048_761,
        51_098_309,
        51_225_580,
        51_238_613,
        51_275_484,
        51_278_288,
        51_437_324,
        51_709_461,
        51_791_441,
        51_845_477,
        51_946_409,
        51_955_429,
        61_051_320,
        62_464_700,
        62_494_994,
        71_001_660,
        72_053_064,
        72_102_924,
        81_014_656,
        82_032_033,
        82_032_040,
        82_074_329,
        170_076_420,
        170_284_893,
        300_013_658,
        300_098_161,
        310_017_151,
        320_008_169,
        350_099_793,
        370_020_460,
        611_101_681,
        611_401_546,
    ] {
        simulate_wallets(seed).verdict.unwrap();
    }
}

/// In each, history turns up with an adoption, or with an ending that one has taken in.
#[test]
fn an_adoption_counts_although_it_was_read_out_of_order() {
    for seed in [51_038_780, 51_045_968] {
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
    let mut seeds = (0..MOST_SEEDS_FOR_A_MUTANT).flat_map(|it| [it, 10_000_000 + it]);
    let caught = seeds.find_map(|seed| {
        let violation = with_mutant(rule, || simulate_wallets(seed).verdict)?.err()?;
        promises.contains(&violation.promise).then_some((seed, violation))
    });
    let (seed, violation) = caught.unwrap_or_else(|| panic!("no seed notices the loss of {rule}"));
    simulate_wallets(seed).verdict.unwrap();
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
    adopts_nothing: "wallet-adopts-nothing" breaks W1 | W2,
    asks_one_member_for_money: "wallet-asks-one-member-for-money" breaks W2,
    asks_one_member_for_sub_accounts: "wallet-asks-one-member-for-sub-accounts" breaks W2,
    bars_any_command: "wallet-bars-any-command" breaks W3,
    believes_a_settlement: "wallet-believes-a-settlement" breaks W2,
    believes_a_thief: "wallet-believes-a-thief" breaks W1 | W2,
    believes_payments_after_a_gap: "wallet-believes-payments-after-a-gap" breaks W2,
    believes_saved: "wallet-believes-saved" breaks W2,
    believes_verdicts_after_a_gap: "wallet-believes-verdicts-after-a-gap" breaks W1 | W2,
    calls_withdrawals_final: "wallet-calls-withdrawals-final" breaks W1 | W2,
    command_pays_for_a_service: "wallet-command-pays-for-a-service" breaks W1 | W2,
    disowns_nothing: "wallet-disowns-nothing" breaks W3,
    doubts_every_date: "wallet-doubts-every-date" breaks W3,
    expires_on_a_members_word: "wallet-expires-on-a-members-word" breaks W1 | W2,
    fails_on_an_old_listing: "wallet-fails-on-an-old-listing" breaks W1 | W2,
    forgets_closed_books: "wallet-forgets-closed-books" breaks W1 | W2,
    forgets_endings: "wallet-forgets-endings" breaks W1 | W2,
    gives_payments_a_payout: "wallet-gives-payments-a-payout" breaks W2,
    ignores_adoptions: "wallet-ignores-adoptions" breaks W3,
    ignores_digests: "wallet-ignores-digests" breaks W1 | W2,
    ignores_earmarks: "wallet-ignores-earmarks" breaks W1 | W2,
    ignores_failed_writes: "wallet-ignores-failed-writes" breaks W1 | W2,
    ignores_gone_history: "wallet-ignores-gone-history" breaks W1 | W2,
    keeps_a_late_ending: "wallet-keeps-a-late-ending" breaks W3,
    leaves_earmarks: "wallet-leaves-earmarks" breaks W1 | W2,
    lists_late: "wallet-lists-late" breaks W1,
    makes_looks_wait: "wallet-makes-looks-wait" breaks W2,
    never_asks_for_offers: "wallet-never-asks-for-offers" breaks W3,
    pays_after_moving: "wallet-pays-after-moving" breaks W1 | W2,
    pays_late: "wallet-pays-late" breaks W1 | W2,
    pays_undated_orders_in_the_next_head: "wallet-pays-undated-orders-in-the-next-head" breaks W2,
    reads_hidden_links: "wallet-reads-hidden-links" breaks W2,
    reads_memos_too_early: "wallet-reads-memos-too-early" breaks W1 | W2,
    reads_one_of_a_list: "wallet-reads-one-of-a-list" breaks W1 | W2,
    reads_only_named_rounds: "wallet-reads-only-named-rounds" breaks W1 | W2,
    resends_what_has_expired: "wallet-resends-what-has-expired" breaks W3,
    rewrites_its_rows: "wallet-rewrites-its-rows" breaks W3,
    signs_early: "wallet-signs-early" breaks W1 | W2,
    skims_at_any_member: "wallet-skims-at-any-member" breaks W1 | W2,
    splits_with_no_link: "wallet-splits-with-no-link" breaks W1,
    takes_a_new_date: "wallet-takes-a-new-date" breaks W1 | W2,
    takes_an_old_journal_for_whole: "wallet-takes-an-old-journal-for-whole" breaks W1 | W2,
    takes_any_batch: "wallet-takes-any-batch" breaks W1 | W2,
    takes_any_links: "wallet-takes-any-links" breaks W1 | W2,
    takes_certified_for_saved: "wallet-takes-certified-for-saved" breaks W2,
    takes_its_first_account_for_the_book: "wallet-takes-its-first-account-for-the-book" breaks W3,
    takes_one_members_gap: "wallet-takes-one-members-gap" breaks W3,
    takes_the_last_ending: "wallet-takes-the-last-ending" breaks W1 | W2,
    tells_endings_early: "wallet-tells-endings-early" breaks W1 | W2,
    tells_old_funds: "wallet-tells-old-funds" breaks W2,
    tells_undated_endings: "wallet-tells-undated-endings" breaks W2,
    tells_verdicts_unwritten: "wallet-tells-verdicts-unwritten" breaks W1 | W2,
    trusts_its_cache: "wallet-trusts-its-cache" breaks W1 | W2,
}
