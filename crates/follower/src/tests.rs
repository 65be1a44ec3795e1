use headwater_format::{HeadId, LedgerId, ViewQuery};
use headwater_ledger::testkit::{self, LEDGER_ID};
use headwater_ledger::{Config, Erased, Ledger, Rollback};

use crate::{Follower, Lapse, Now, Sighting, Stamp, Unusable};

const BLOCK_MS: u64 = 1000;

fn chain_of(id: LedgerId, blocks: u64) -> Ledger {
    let mut ledger = Ledger::new(id, Config { block_ms: BLOCK_MS, ..Config::default() }).unwrap();
    (0..blocks).for_each(|_| _ = ledger.mine());
    ledger
}

/// Shorter ones are prefixes of longer ones.
fn chain(blocks: u64) -> Ledger {
    chain_of(LEDGER_ID, blocks)
}

/// Shares its first 15 blocks with [`chain`].
fn fork(blocks: u64) -> Ledger {
    let mut ledger = chain(20);
    ledger.roll_back(&Rollback::new(5, Erased::Drop)).unwrap();
    (20..blocks).for_each(|_| _ = ledger.mine());
    ledger
}

fn at(block_times: u64) -> Now {
    Now { mono_us: block_times * BLOCK_MS * 1000, wall_ms: block_times * BLOCK_MS }
}

fn follower() -> Follower {
    Follower::new(Stamp { ledger: LEDGER_ID, final_height: 0 })
}

fn ask(follower: &Follower, endpoint: usize, ledger: &Ledger, time: u64) -> Sighting {
    let (fuel, known_final) = (testkit::key("fuel", 0).public(), follower.known_final());
    let query = ViewQuery { head: HeadId([0; 32]), fuel, events_after: 0, known_final };
    Sighting { endpoint, sent: at(time), known_final, view: ledger.view(&query), inherited: None }
}

fn see(it: &mut Follower, endpoint: usize, ledger: &Ledger, time: u64) -> Result<(), Unusable> {
    it.take(&ask(it, endpoint, ledger, time))
}

/// With a lease from time 1.
fn following(blocks: u64) -> Follower {
    let mut follower = follower();
    see(&mut follower, 0, &chain(blocks - 1), 0).unwrap();
    see(&mut follower, 0, &chain(blocks), 1).unwrap();
    follower
}

#[test]
fn a_start_gives_no_lease_until_the_tip_moves() {
    let mut follower = follower();
    assert_eq!(follower.lease(at(0)), Err(Lapse::NoAnswer));
    for time in 0..3 {
        see(&mut follower, 0, &chain(30), time).unwrap();
        assert_eq!(follower.lease(at(time)), Err(Lapse::NoNewBlock));
    }
    see(&mut follower, 0, &chain(31), 3).unwrap();
    assert_eq!(follower.lease(at(3)), Ok(()));
}

#[test]
fn a_restart_keeps_the_rest_of_the_lease_unless_the_endpoint_is_behind_it() {
    let inherited = following(30).renewal();
    let restarted = |blocks, time| {
        let mut follower = follower();
        follower.take(&Sighting { inherited, ..ask(&follower, 0, &chain(blocks), time) }).unwrap();
        follower
    };
    assert_eq!(restarted(30, 3).lease(at(5)), Ok(()));
    assert_eq!(restarted(31, 3).lease(at(6)), Err(Lapse::NoNewBlock));
    assert_eq!(restarted(31, 6).lease(at(6)), Err(Lapse::NoNewBlock));
    assert_eq!(restarted(29, 3).lease(at(3)), Err(Lapse::NoNewBlock));
}

#[test]
fn a_stuck_endpoint_does_not_renew_the_lease() {
    let mut follower = following(30);
    see(&mut follower, 0, &chain(30), 5).unwrap();
    assert_eq!(follower.lease(at(5)), Ok(()));
    assert_eq!(follower.lease(at(6)), Err(Lapse::NoNewBlock));
    assert_eq!(follower.lag_ms(at(6)), 5 * BLOCK_MS);
    assert_eq!(follower.lease(at(10)), Err(Lapse::NoAnswer));
}

#[test]
fn two_stuck_endpoints_do_not_add_up_to_one_that_moves() {
    let mut follower = following(20);
    see(&mut follower, 1, &fork(20), 50).unwrap();
    assert_eq!(see(&mut follower, 0, &chain(20), 50), Err(Unusable::Behind));
    see(&mut follower, 2, &chain(25), 50).unwrap();
    assert_eq!(follower.lease(at(50)), Err(Lapse::NoNewBlock));
    see(&mut follower, 2, &chain(26), 51).unwrap();
    assert_eq!(follower.lease(at(51)), Ok(()));
}

#[test]
fn either_clock_ends_the_lease() {
    let follower = following(30);
    assert!(follower.lease(Now { wall_ms: at(60).wall_ms, ..at(2) }).is_err());
    assert!(follower.lease(Now { wall_ms: 0, ..at(60) }).is_err());
    assert_eq!(follower.lease(Now { wall_ms: 0, ..at(2) }), Ok(()));
}

#[test]
fn a_lagging_or_foreign_endpoint_proves_nothing() {
    let mut follower = following(28);
    let known = follower.known_final();
    // The fork has another block at the known final height, but does not call it final.
    for behind in [chain(10), chain(27), fork(22)] {
        assert_eq!(see(&mut follower, 0, &behind, 9), Err(Unusable::Behind));
    }
    let foreign = see(&mut follower, 0, &chain_of(LedgerId([9; 32]), 500), 9);
    assert!(matches!(foreign, Err(Unusable::OtherLedger { .. })));
    assert_eq!((follower.known_final(), follower.is_finality_broken()), (known, false));
    assert!(follower.lease(at(9)).is_err());
}

#[test]
fn a_height_known_from_before_the_start_counts() {
    let mut follower = Follower::new(Stamp { ledger: LEDGER_ID, final_height: 20 });
    assert_eq!(see(&mut follower, 0, &chain(29), 0), Err(Unusable::Behind));
    see(&mut follower, 0, &chain(30), 0).unwrap();
}

#[test]
fn another_final_block_breaks_finality_and_a_rollback_does_not() {
    for (ours, theirs, is_broken) in [(28, 28, true), (28, 40, true), (25, 25, false)] {
        let mut follower = following(ours);
        see(&mut follower, 0, &fork(theirs), 2).unwrap();
        assert_eq!(follower.is_finality_broken(), is_broken, "{ours} {theirs}");
    }
}

#[test]
fn a_reply_to_an_old_query_cannot_hide_a_broken_finality() {
    let mut follower = following(25);
    let slow = ask(&follower, 1, &fork(40), 1);
    see(&mut follower, 0, &chain(26), 2).unwrap();
    assert_eq!(follower.take(&slow), Err(Unusable::Overtaken));
    see(&mut follower, 1, &fork(40), 2).unwrap();
    assert!(follower.is_finality_broken());
}
