use headwater_format::{HeadId, LedgerId, ViewQuery};
use headwater_ledger::testkit::{self, LEDGER_ID};
use headwater_ledger::{Config, Erased, Ledger, Rollback};

use crate::{Lapse, Lookout, Now, Sighting, Stamp, Unusable};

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

fn lookout() -> Lookout {
    Lookout::new(Stamp { ledger: LEDGER_ID, final_height: 0 })
}

fn ask(lookout: &Lookout, endpoint: usize, ledger: &Ledger, time: u64) -> Sighting {
    let (fuel, known_final) = (testkit::key("fuel", 0).public(), lookout.known_final());
    let query = ViewQuery { head: HeadId([0; 32]), fuel, events_after: 0, known_final };
    let (now, view, inherited) = (at(time), ledger.view(&query), None);
    let offer_answered = Some(now);
    Sighting { endpoint, sent: now, received: now, known_final, view, inherited, offer_answered }
}

fn see(it: &mut Lookout, endpoint: usize, ledger: &Ledger, time: u64) -> Result<(), Unusable> {
    it.take(&ask(it, endpoint, ledger, time))
}

/// With a lease from time 1.
fn following(blocks: u64) -> Lookout {
    let mut lookout = lookout();
    see(&mut lookout, 0, &chain(blocks - 2), 0).unwrap();
    see(&mut lookout, 0, &chain(blocks - 1), 0).unwrap();
    see(&mut lookout, 0, &chain(blocks), 1).unwrap();
    lookout
}

#[test]
fn a_start_gives_no_lease_until_the_tip_has_moved_twice() {
    let mut lookout = lookout();
    assert_eq!(lookout.lease(at(0)), Err(Lapse::NoAnswer));
    for time in 0..3 {
        see(&mut lookout, 0, &chain(30), time).unwrap();
        assert_eq!(lookout.lease(at(time)), Err(Lapse::NoNewBlock));
    }
    see(&mut lookout, 0, &chain(31), 3).unwrap();
    assert_eq!(lookout.lease(at(3)), Err(Lapse::NoNewBlock));
    see(&mut lookout, 0, &chain(32), 4).unwrap();
    assert_eq!(lookout.lease(at(4)), Ok(()));
}

/// Shows the blocks after `from`, each so many ms after the last. Returns the lease after each.
fn show(lookout: &mut Lookout, from: u64, start: u64, gaps_ms: &[u64]) -> Vec<Result<(), Lapse>> {
    let mut ms = start * BLOCK_MS;
    let next = |(height, gap_ms): (u64, &u64)| {
        ms += gap_ms;
        let now = Now { mono_us: ms * 1000, wall_ms: ms };
        let (sighting, offer_answered) = (ask(lookout, 0, &chain(height), 0), Some(now));
        lookout.take(&Sighting { sent: now, received: now, offer_answered, ..sighting }).unwrap();
        lookout.lease(now)
    };
    (from + 1..).zip(gaps_ms).map(next).collect()
}

#[test]
fn an_endpoint_that_catches_up_gives_no_lease_even_if_it_stumbles() {
    let mut answered_throughout = following(30);
    (2..100).for_each(|time| see(&mut answered_throughout, 0, &chain(30), time).unwrap());
    for mut lookout in [following(30), answered_throughout, lookout()] {
        let gaps_ms = [0, 250, 250, 250, 1000, 250, 250, 9000, 1000, 250, 250];
        let leases = show(&mut lookout, 30, 100, &gaps_ms);
        assert!(leases.iter().all(Result::is_err), "{leases:?}");
        assert_eq!(leases.last(), Some(&Err(Lapse::OldBlocks)));
        assert_eq!(show(&mut lookout, 41, 113, &[1000; 4]).last(), Some(&Ok(())));
    }
}

#[test]
fn a_replay_at_one_and_a_half_times_the_pace_gives_no_lease() {
    assert!(show(&mut following(30), 30, 100, &[667; 20]).iter().all(Result::is_err));
}

#[test]
fn blocks_that_are_seen_unevenly_at_the_right_pace_keep_the_lease_and_win_it_back() {
    for uneven in [&[1500, 750, 750][..], &[500, 500, 2000], &[790, 790, 790, 790, 790, 2050]] {
        let gaps_ms = uneven.repeat(10);
        for (start, settled_from) in [(1, 0), (100, 12)] {
            let leases = show(&mut following(30), 30, start, &gaps_ms);
            assert!(leases[settled_from..].iter().all(Result::is_ok), "{uneven:?}: {leases:?}");
        }
    }
}

#[test]
fn long_pauses_in_a_fast_replay_give_no_lease() {
    for pauses in [&[4300][..], &[2200, 2200], &[4300, 4300, 4300]] {
        let gaps_ms = [&[250; 12][..], pauses, &[250; 12]].concat();
        let leases = show(&mut following(30), 30, 100, &gaps_ms);
        assert!(leases.iter().all(Result::is_err), "{pauses:?}: {leases:?}");
    }
}

#[test]
fn a_replay_that_begins_slowly_loses_its_lease_once_it_hurries() {
    let gaps_ms = [[1000; 4].as_slice(), &[250; 24]].concat();
    let leases = show(&mut following(30), 30, 100, &gaps_ms);
    assert_eq!((leases[3], leases[27]), (Ok(()), Err(Lapse::OldBlocks)));
}

#[test]
fn a_long_pause_of_the_ledger_costs_one_block_more_and_an_outage_of_the_link_none() {
    let mut paused = following(30);
    see(&mut paused, 0, &chain(30), 500).unwrap();
    assert_eq!(show(&mut paused, 30, 500, &[1000, 1000]), [Err(Lapse::NoNewBlock), Ok(())]);
    assert_eq!(show(&mut following(30), 128, 100, &[0]), [Ok(())]);
}

#[test]
fn a_lease_needs_an_offer_that_was_answered_lately() {
    let mut lookout = following(30);
    for time in 2..=6 {
        let sighting = ask(&lookout, 0, &chain(29 + time), time);
        lookout.take(&Sighting { offer_answered: None, ..sighting }).unwrap();
    }
    assert_eq!((lookout.lease(at(5)), lookout.do_offers_fail(at(5))), (Ok(()), false));
    assert_eq!((lookout.lease(at(6)), lookout.do_offers_fail(at(6))), (Err(Lapse::NoOffers), true));
    see(&mut lookout, 0, &chain(35), 6).unwrap();
    assert_eq!(lookout.lease(at(6)), Ok(()));
}

#[test]
fn a_restart_keeps_the_rest_of_the_lease_unless_the_endpoint_is_behind_it() {
    let inherited = following(30).renewal();
    let restarted = |blocks, time| {
        let mut lookout = lookout();
        lookout.take(&Sighting { inherited, ..ask(&lookout, 0, &chain(blocks), time) }).unwrap();
        lookout
    };
    assert_eq!(restarted(30, 3).lease(at(5)), Ok(()));
    assert_eq!(restarted(31, 3).lease(at(6)), Err(Lapse::NoNewBlock));
    assert_eq!(restarted(31, 6).lease(at(6)), Err(Lapse::NoNewBlock));
    assert_eq!(restarted(29, 3).lease(at(3)), Err(Lapse::NoNewBlock));
}

#[test]
fn a_stuck_endpoint_does_not_renew_the_lease() {
    let mut lookout = following(30);
    see(&mut lookout, 0, &chain(30), 5).unwrap();
    assert_eq!(lookout.lease(at(5)), Ok(()));
    assert_eq!(lookout.lease(at(6)), Err(Lapse::NoNewBlock));
    assert_eq!(lookout.lag_ms(at(6)), 5 * BLOCK_MS);
    assert_eq!(lookout.lease(at(10)), Err(Lapse::NoAnswer));
}

#[test]
fn two_stuck_endpoints_do_not_add_up_to_one_that_moves() {
    let mut lookout = following(20);
    see(&mut lookout, 1, &fork(20), 50).unwrap();
    assert_eq!(see(&mut lookout, 0, &chain(20), 50), Err(Unusable::Behind));
    see(&mut lookout, 2, &chain(25), 50).unwrap();
    assert_eq!(lookout.lease(at(50)), Err(Lapse::NoNewBlock));
    see(&mut lookout, 2, &chain(26), 51).unwrap();
    see(&mut lookout, 2, &chain(27), 52).unwrap();
    assert_eq!(lookout.lease(at(52)), Ok(()));
}

#[test]
fn either_clock_ends_the_lease() {
    let lookout = following(30);
    assert!(lookout.lease(Now { wall_ms: at(60).wall_ms, ..at(2) }).is_err());
    assert!(lookout.lease(Now { wall_ms: 0, ..at(60) }).is_err());
    assert_eq!(lookout.lease(Now { wall_ms: 0, ..at(2) }), Ok(()));
}

#[test]
fn a_lagging_or_foreign_endpoint_proves_nothing() {
    let mut lookout = following(28);
    let known = lookout.known_final();
    // The fork has another block at the known final height, but does not call it final.
    for behind in [chain(10), chain(27), fork(22)] {
        assert_eq!(see(&mut lookout, 0, &behind, 9), Err(Unusable::Behind));
    }
    let foreign = see(&mut lookout, 0, &chain_of(LedgerId([9; 32]), 500), 9);
    assert!(matches!(foreign, Err(Unusable::OtherLedger { .. })));
    assert_eq!((lookout.known_final(), lookout.is_finality_broken()), (known, false));
    assert!(lookout.lease(at(9)).is_err());
}

#[test]
fn a_height_known_from_before_the_start_counts() {
    let mut lookout = Lookout::new(Stamp { ledger: LEDGER_ID, final_height: 20 });
    assert_eq!(see(&mut lookout, 0, &chain(29), 0), Err(Unusable::Behind));
    see(&mut lookout, 0, &chain(30), 0).unwrap();
}

#[test]
fn another_final_block_breaks_finality_and_a_rollback_does_not() {
    for (ours, theirs, is_broken) in [(28, 28, true), (28, 40, true), (25, 25, false)] {
        let mut lookout = following(ours);
        see(&mut lookout, 0, &fork(theirs), 2).unwrap();
        assert_eq!(lookout.is_finality_broken(), is_broken, "{ours} {theirs}");
    }
}

#[test]
fn a_reply_to_an_old_query_cannot_hide_a_broken_finality() {
    let mut lookout = following(25);
    let slow = ask(&lookout, 1, &fork(40), 1);
    see(&mut lookout, 0, &chain(26), 2).unwrap();
    assert_eq!(lookout.take(&slow), Err(Unusable::Overtaken));
    see(&mut lookout, 1, &fork(40), 2).unwrap();
    assert!(lookout.is_finality_broken());
}

mod known_issues {
    use super::*;

    /// It shows just what a ledger shows that has paused and then goes on.
    #[test]
    #[should_panic(expected = "known issue: old blocks at the ledger's own pace give a lease")]
    fn a_replay_at_the_ledgers_own_pace_gives_no_lease() {
        let leases = show(&mut following(30), 30, 100, &[1000; 4]);
        assert!(
            leases.iter().all(Result::is_err),
            "known issue: old blocks at the ledger's own pace give a lease"
        );
    }
}
