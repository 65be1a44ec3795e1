//! Shows that the simulator can fail: each safety rule is removed in turn, and the loss is caught.

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{fs, thread};

use headwater_mutants::with_mutant;
use headwater_sim::{FIRST_TRADE_SEED, Verdict, simulate};

/// The search ends at the first seed that fails, which is usually among the first thousand.
const MOST_SEEDS: u64 = 20_000;

/// Requires some seed to fail without the rule. `seeds.rs` shows that they pass with it.
pub fn assert_seeds_catch(rule: &'static str) {
    assert_seeds_from_catch(0, rule);
}

/// The same for the worlds that start at the seed `first`.
pub fn assert_seeds_from_catch(first: u64, rule: &'static str) {
    let (seeds, is_caught) = (AtomicU64::new(0), AtomicBool::new(false));
    let search = || {
        while let seed @ ..MOST_SEEDS = seeds.fetch_add(1, Relaxed)
            && !is_caught.load(Relaxed)
        {
            let verdict = with_mutant(rule, || simulate(first + seed).verdict);
            if !matches!(verdict, Some(Ok(()))) {
                println!("{rule}: seed {seed}: {verdict:?}");
                is_caught.store(true, Relaxed);
            }
        }
    };
    let threads = thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(search)));
    assert!(is_caught.into_inner(), "no seed notices the loss of the rule {rule}");
}

/// For a rule that random worlds seldom need: `script` must pass with it, and fail without.
pub fn assert_script_catches(rule: &'static str, script: fn() -> Verdict) {
    script().expect("the script passes with the rule");
    let verdict = with_mutant(rule, script);
    assert!(!matches!(verdict, Some(Ok(()))), "the script does not notice the loss of {rule}");
}

/// For a script that needs the rule only if a race goes one way. It is given the world's seed.
pub fn assert_race_catches(rule: &'static str, script: fn(u64) -> Verdict) {
    let is_caught = |seed: u64| {
        script(seed).expect("the script passes with the rule");
        !matches!(with_mutant(rule, || script(seed)), Some(Ok(())))
    };
    assert!((1..=12).any(is_caught), "the script does not notice the loss of {rule}");
}

macro_rules! caught_by_seeds {
    ($($test:ident: $rule:literal,)+) => {
        $(#[test]
        fn $test() {
            assert_seeds_catch($rule);
        })+
    };
}

caught_by_seeds! {
    events_before_final: "events-before-final",
    forget_pending: "forget-pending",
    hold_before_sync: "hold-before-sync",
    hold_before_tower: "hold-before-tower",
    name_resolved_once: "name-resolved-once",
    no_contest: "no-contest",
    no_log_sync: "no-log-sync",
    no_read_barrier: "no-read-barrier",
    no_refund_at_settle: "no-refund-at-settle",
    no_signature_check: "no-signature-check",
    no_taking_back: "no-taking-back",
    pending_before_sync: "pending-before-sync",
    read_without_peer: "read-without-peer",
    save_without_holds: "save-without-holds",
    sign_before_sync: "sign-before-sync",
    trust_certificates: "trust-certificates",
    trust_fetched_pieces: "trust-fetched-pieces",
    trust_fetched_rounds: "trust-fetched-rounds",
    vote_after_close: "vote-after-close",

}

/// Random worlds do not show that one price buys only one offer, so the format's tests remove that rule.
#[test]
fn each_rule_of_offers_is_needed() {
    for rule in [
        "anyone-takes-an-offer",
        "offers-at-any-address",
        "offers-do-not-bind",
        "offers-need-no-link",
        "offers-need-no-price",
        "offers-never-lapse",
        "price-can-be-withdrawn",
        "links-name-any-terms",
    ] {
        assert_seeds_from_catch(FIRST_TRADE_SEED, rule);
    }
}

pub fn read_sources(folder: &Path, sources: &mut String) {
    for path in fs::read_dir(folder).expect("a folder").map(|it| it.expect("an entry").path()) {
        if path.is_dir() {
            read_sources(&path, sources);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            sources.push_str(&fs::read_to_string(path).expect("a source file"));
        }
    }
}

#[test]
fn every_rule_that_can_be_removed_is_named_by_a_test() {
    let mut sources = String::new();
    read_sources(&Path::new(env!("CARGO_MANIFEST_DIR")).join(".."), &mut sources);
    // Spelled in two pieces, so that the search does not find this line.
    let call = ["mutant", "(\""].concat();
    let uses = sources.match_indices(&call).filter(|(at, _)| !sources[..*at].ends_with('_'));
    let rules: Vec<_> = uses.filter_map(|(at, _)| sources[at..].split('"').nth(1)).collect();
    assert!(!rules.is_empty());
    for rule in &rules {
        let enforced = rules.iter().filter(|other| *other == rule).count();
        let named = sources.matches(&format!("\"{rule}\"")).count();
        assert!(named > enforced, "no test removes the rule {rule}");
    }
}
