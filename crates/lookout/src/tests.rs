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
    let (offer_answered, tip_age_ms) = (Some(now), Some(0));
    Sighting {
        endpoint,
        sent: now,
        tip_age_ms,
        time_ms: None,
        known_final,
        view,
        has_old_rules: false,
        inherited,
        offer_answered,
    }
}

/// Shows a tip that was made at the time `made`.
fn see_made(it: &mut Lookout, endpoint: usize, ledger: &Ledger, made: u64, time: u64) {
    let tip_age_ms = Some((time - made) * BLOCK_MS);
    it.take(&Sighting { tip_age_ms, ..ask(it, endpoint, ledger, time) }).unwrap();
}

fn see(it: &mut Lookout, endpoint: usize, ledger: &Ledger, time: u64) -> Result<(), Unusable> {
    it.take(&ask(it, endpoint, ledger, time))
}

/// With a lease from time 1.
fn following(blocks: u64) -> Lookout {
    let mut lookout = lookout();
    see(&mut lookout, 0, &chain(blocks), 1).unwrap();
    lookout
}

#[test]
fn a_first_view_gives_what_its_tips_age_leaves_of_a_lease() {
    let (mut young, mut old) = (lookout(), lookout());
    assert_eq!(young.lease(at(100)), Err(Lapse::NoAnswer));
    see_made(&mut young, 0, &chain(30), 98, 100);
    assert_eq!((young.lease(at(102)), young.lease(at(103))), (Ok(()), Err(Lapse::NoNewBlock)));
    see_made(&mut old, 0, &chain(30), 95, 100);
    assert_eq!(old.lease(at(100)), Err(Lapse::NoNewBlock));
}

/// From time 100 on, shows the blocks after 30, each so many ms after the last and as old as
/// `age_ms` says of its height and the time. Returns the lease after each.
fn show(
    lookout: &mut Lookout,
    gaps_ms: &[u64],
    age_ms: impl Fn(u64, u64) -> Option<u64>,
) -> Vec<Result<(), Lapse>> {
    let mut ms = 100 * BLOCK_MS;
    let next = |(height, gap_ms): (u64, &u64)| {
        ms += gap_ms;
        let (sent, tip_age_ms) = (Now { mono_us: ms * 1000, wall_ms: ms }, age_ms(height, ms));
        let (sighting, offer_answered) = (ask(lookout, 0, &chain(height), 0), Some(sent));
        lookout.take(&Sighting { sent, tip_age_ms, offer_answered, ..sighting }).unwrap();
        lookout.lease(sent)
    };
    (31..).zip(gaps_ms).map(next).collect()
}

/// Steady, fast, stumbling, in batches, and as caches show them.
const PACES: [&[u64]; 10] = [
    &[1000],
    &[667],
    &[250],
    &[0, 250, 250, 250, 1000, 250, 250, 9000, 1000, 250, 250],
    &[250, 250, 250, 250, 250, 250, 250, 250, 250, 250, 250, 250, 4300],
    &[1000, 1000, 1000, 1000, 250, 250, 250, 250],
    &[0, 0, 0, 1000],
    &[1500, 750, 750],
    &[500, 500, 2000],
    &[790, 790, 790, 790, 790, 2050],
];

#[test]
fn old_blocks_give_no_lease_at_any_pace() {
    let of_a_copy = |height: u64, ms: u64| Some(ms - (height - 29) * BLOCK_MS);
    let of_a_tape = |_, _| None;
    for pace in PACES {
        for age_ms in [of_a_copy, of_a_tape] {
            for mut lookout in [following(30), lookout()] {
                let leases = show(&mut lookout, &pace.repeat(4), age_ms);
                assert!(leases.iter().all(Result::is_err), "{pace:?}: {leases:?}");
                assert_eq!(leases.last(), Some(&Err(Lapse::OldBlocks)));
            }
        }
    }
}

#[test]
fn new_blocks_give_a_lease_at_any_pace_and_at_once_after_a_pause() {
    for pace in PACES {
        for mut lookout in [following(30), lookout()] {
            let leases = show(&mut lookout, &pace.repeat(4), |height, _| Some(height % 3 * 900));
            assert!(leases.iter().all(Result::is_ok), "{pace:?}: {leases:?}");
        }
    }
}

#[test]
fn an_endpoint_that_falls_behind_little_by_little_loses_the_lease() {
    let leases = show(&mut following(30), &[1100; 60], |height, _| Some((height - 30) * 100));
    assert_eq!((leases[48], leases[49]), (Ok(()), Err(Lapse::OldBlocks)));
}

#[test]
fn a_wall_clock_that_is_set_costs_the_lease_only_until_the_next_view() {
    for wall_ms in [0, u64::MAX / 2] {
        let mut lookout = following(30);
        see(&mut lookout, 0, &chain(31), 100).unwrap();
        let sent = Now { wall_ms, ..at(101) };
        let (sighting, offer_answered) = (ask(&lookout, 0, &chain(32), 101), Some(sent));
        lookout.take(&Sighting { sent, offer_answered, ..sighting }).unwrap();
        assert_eq!(lookout.lease(sent), Ok(()));
    }
}

#[test]
fn an_endpoint_that_is_first_with_each_tip_and_cannot_date_it_costs_no_lease() {
    let mut lookout = following(30);
    for time in 2..20 {
        let undated = Sighting { tip_age_ms: None, ..ask(&lookout, 1, &chain(29 + time), time) };
        lookout.take(&undated).unwrap();
        see(&mut lookout, 0, &chain(29 + time), time).unwrap();
        assert_eq!(lookout.lease(at(time)), Ok(()));
    }
}

#[test]
fn a_late_endpoint_renews_the_lease_if_the_one_ahead_cannot_date_its_tips() {
    let mut lookout = following(30);
    for time in 2..20 {
        let undated = Sighting { tip_age_ms: None, ..ask(&lookout, 1, &chain(29 + time), time) };
        lookout.take(&undated).unwrap();
        let late = ask(&lookout, 0, &chain(27 + time), time - 2);
        assert_eq!(lookout.take(&late), Err(Unusable::Behind));
        assert_eq!(lookout.lease(at(time)), Ok(()), "{time}");
    }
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
        let sighting = ask(&lookout, 0, &chain(blocks), time);
        lookout.take(&Sighting { inherited, tip_age_ms: None, ..sighting }).unwrap();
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
    see_made(&mut lookout, 0, &chain(30), 1, 5);
    assert_eq!(lookout.lease(at(5)), Ok(()));
    assert_eq!(lookout.lease(at(6)), Err(Lapse::NoNewBlock));
    assert_eq!(lookout.lag_ms(at(6)), 5 * BLOCK_MS);
    assert_eq!(lookout.lease(at(10)), Err(Lapse::NoAnswer));
}

#[test]
fn two_stuck_endpoints_do_not_add_up_to_one_that_moves() {
    let mut lookout = following(20);
    see_made(&mut lookout, 1, &fork(20), 2, 50);
    let stuck = Sighting { tip_age_ms: Some(49 * BLOCK_MS), ..ask(&lookout, 0, &chain(20), 50) };
    assert_eq!(lookout.take(&stuck), Err(Unusable::Behind));
    see_made(&mut lookout, 2, &chain(25), 7, 50);
    assert_eq!(lookout.lease(at(50)), Err(Lapse::OldBlocks));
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

#[test]
fn a_replay_with_a_longer_block_time_revives_no_lease() {
    let replay = |lookout: &mut Lookout, inherited| {
        let mut old = Sighting { tip_age_ms: None, inherited, ..ask(lookout, 0, &chain(30), 10) };
        old.view.block_ms = 20 * BLOCK_MS;
        lookout.take(&old).unwrap();
        lookout.lease(at(10))
    };
    let mut lapsed = following(30);
    assert!(replay(&mut lookout(), lapsed.renewal()).is_err());
    assert!(replay(&mut lapsed, None).is_err());
    // The ledger's own word still counts.
    let mut slowed = Sighting { tip_age_ms: Some(9 * BLOCK_MS), ..ask(&lapsed, 0, &chain(30), 10) };
    slowed.view.block_ms = 20 * BLOCK_MS;
    lapsed.take(&slowed).unwrap();
    assert_eq!(lapsed.lease(at(10)), Ok(()));
}
