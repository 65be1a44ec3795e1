//! The lease, and ledger URLs that are stuck, behind or foreign.

use headwater_format::{Operation, Phase};
use headwater_head::Request;
use headwater_sim::{BadEndpoint, Fault, Lie, Listing, Setup, Verdict, World};

use crate::mutants::assert_script_catches;
use crate::script::{Script, funded};

/// Node 1 lies, and will go on saving after a close. No height in its seals gives it away.
fn against_a_liar() -> Verdict<World> {
    let mut world = World::funded(Setup { members: 2, liars: 1, ..Setup::default() }, 1)?;
    world.heads[0].plot.ignores_close = true;
    world.trade(1)?;
    world.inject(Fault::Lie { head: 0, lie: Lie::FrozenHeight, victims: u16::MAX })?;
    Ok(world)
}

fn close_long_ago(world: &mut World) -> Verdict {
    let close = world.stale_close(0).expect("there is a liar");
    world.offer(close);
    world.run_blocks(12)?;
    assert!(matches!(world.phase(0), Some(Phase::Closed { .. })));
    Ok(())
}

fn pay_in_vain(world: &mut World) -> Verdict {
    let (saved, payment) = (world.saved(), world.payment());
    world.send_transfer(0, &payment);
    world.run_blocks(3)?;
    assert_eq!(world.saved(), saved);
    // Nothing but the lease stands in the way.
    assert!(world.status_of(0)?.obstacle.is_some_and(|it| it.contains("main ledger")));
    Ok(())
}

#[test]
fn a_member_that_is_cut_off_from_the_ledger_holds_nothing() {
    assert_script_catches("no-lease", || {
        let mut world = against_a_liar()?;
        // It seals under its lease, and the round is certified once that has ended.
        let (saved, payment) = (world.saved(), world.payment());
        world.inject(Fault::Pause { node: 1 })?;
        world.send_transfer(0, &payment);
        world.inject(Fault::LedgerCut { node: 0 })?;
        close_long_ago(&mut world)?;
        world.heal(Fault::Pause { node: 1 })?;
        world.wait_for("the certificate", |it| it.heads[0].model.highest_certified() > saved)?;
        pay_in_vain(&mut world)?;
        assert_eq!(world.saved(), saved);
        Ok(())
    });
}

#[test]
fn a_member_that_has_sent_a_close_holds_nothing_after_a_restart() {
    assert_script_catches("forget-closing", || {
        let mut world = against_a_liar()?;
        // The close is on its way, and may land at any time.
        world.censor = |operation| matches!(operation, Operation::Close { .. });
        world.ask(0, Request::Close);
        world.run_blocks(1)?;
        world.restart(0)?;
        let (saved, payment) = (world.saved(), world.payment());
        world.send_transfer(0, &payment);
        world.run_blocks(4)?;
        assert_eq!(world.saved(), saved);
        Ok(())
    });
}

#[test]
fn a_stuck_endpoint_ends_the_lease() {
    assert_script_catches("lease-without-new-block", || {
        let mut world = against_a_liar()?;
        world.inject(Fault::Endpoint { node: 0, is: BadEndpoint::Stuck })?;
        close_long_ago(&mut world)?;
        pay_in_vain(&mut world)?;
        assert!(world.status_of(0)?.obstacle.is_some_and(|it| it.contains("no new block")));
        Ok(())
    });
}

#[test]
fn a_restart_does_not_renew_the_lease() {
    assert_script_catches("lease-from-first-view", || {
        let mut world = against_a_liar()?;
        world.inject(Fault::Endpoint { node: 0, is: BadEndpoint::Stuck })?;
        close_long_ago(&mut world)?;
        world.restart(0)?;
        pay_in_vain(&mut world)
    });
}

#[test]
fn a_pause_that_the_boot_clock_misses_ends_the_lease() {
    assert_script_catches("lease-by-boot-clock", || {
        let mut world = against_a_liar()?;
        world.inject(Fault::LedgerCut { node: 0 })?;
        world.inject(Fault::Freeze { node: 0 })?;
        close_long_ago(&mut world)?;
        world.heal(Fault::Freeze { node: 0 })?;
        pay_in_vain(&mut world)
    });
}

#[test]
fn an_answer_that_sat_in_a_buffer_gives_no_lease() {
    assert_script_catches("lease-from-receipt", || {
        let mut world = against_a_liar()?;
        world.inject(Fault::Pause { node: 0 })?;
        world.run_blocks(2)?;
        world.inject(Fault::LedgerCut { node: 0 })?;
        close_long_ago(&mut world)?;
        world.heal(Fault::Pause { node: 0 })?;
        pay_in_vain(&mut world)
    });
}

fn is_waited_out(is: BadEndpoint) -> Verdict {
    let mut world = funded()?;
    world.run_blocks(15)?;
    world.inject(Fault::Endpoint { node: 0, is })?;
    world.run_blocks(8)?;
    pay_in_vain(&mut world)?;
    world.heal_all()?;
    world.run_blocks(2)?;
    world.trade(3)?;
    assert_eq!(world.phase(0), Some(Phase::Open));
    Ok(())
}

#[test]
fn an_endpoint_that_is_behind_is_waited_out() {
    assert_script_catches("trust-lagging-ledger", || is_waited_out(BadEndpoint::Behind));
}

#[test]
fn an_endpoint_of_another_ledger_is_waited_out() {
    assert_script_catches("trust-any-ledger", || is_waited_out(BadEndpoint::Foreign));
}

/// The head goes on saving, and a stale close is contested.
fn outlasts_a_bad_gateway(listing: Listing) -> Verdict {
    for is in BadEndpoint::ALL.map(Some).into_iter().chain([None]) {
        let mut world = World::funded(Setup { members: 2, liars: 1, ..Setup::default() }, 1)?;
        world.run_blocks(15)?;
        world.inject(Fault::Gateway { node: 0, listing, is })?;
        world.run_blocks(30)?;
        world.trade(3)?;
        let saved = world.saved();
        close_long_ago(&mut world)?;
        assert!(world.number_on_ledger(0) >= saved);
    }
    Ok(())
}

#[test]
fn a_name_that_moves_to_a_standby_is_followed() {
    assert_script_catches("name-resolved-once", || outlasts_a_bad_gateway(Listing::Moved));
}

#[test]
fn a_name_that_rotates_hides_no_gateway() {
    outlasts_a_bad_gateway(Listing::Rotating).unwrap();
}

#[test]
fn a_good_gateway_is_found_behind_many_bad_ones() {
    assert_script_catches("address-keeps-its-place", || outlasts_a_bad_gateway(Listing::Crowded));
}

/// Node 0 seals under its lease, and the round is certified only once `lapse` has ended that.
fn certifies_but_holds_nothing(lapse: fn(&mut World) -> Verdict) -> Verdict {
    let mut world = World::funded(Setup { members: 3, liars: 2, ..Setup::default() }, 1)?;
    world.heads[0].plot.ignores_close = true;
    world.run_blocks(15)?;
    world.trade(1)?;
    world.inject(Fault::Lie { head: 0, lie: Lie::FrozenHeight, victims: u16::MAX })?;
    let (saved, payment) = (world.saved(), world.payment());
    world.inject(Fault::Pause { node: 2 })?;
    world.send_transfer(0, &payment);
    world.run_us(100_000)?;
    lapse(&mut world)?;
    world.heal(Fault::Pause { node: 2 })?;
    world.wait_for("the certificate", |it| it.heads[0].model.highest_certified() > saved)?;
    world.run_blocks(3)?;
    assert_eq!(world.saved(), saved);
    Ok(())
}

fn close_unseen(world: &mut World, is: BadEndpoint) -> Verdict {
    world.inject(Fault::Endpoint { node: 0, is })?;
    close_long_ago(world)
}

#[test]
fn a_certified_round_is_not_held_behind_a_bad_endpoint() {
    assert_script_catches("no-lease", || {
        certifies_but_holds_nothing(|it| close_unseen(it, BadEndpoint::Stuck))
    });
    assert_script_catches("no-lease", || {
        certifies_but_holds_nothing(|it| close_unseen(it, BadEndpoint::Behind))
    });
    assert_script_catches("no-lease", || {
        certifies_but_holds_nothing(|it| close_unseen(it, BadEndpoint::Foreign))
    });
}

#[test]
fn nor_after_a_restart() {
    assert_script_catches("no-lease", || {
        certifies_but_holds_nothing(|world| {
            close_unseen(world, BadEndpoint::Stuck)?;
            world.restart(0)
        })
    });
}

#[test]
fn nor_after_a_pause_that_the_boot_clock_misses() {
    assert_script_catches("no-lease", || {
        certifies_but_holds_nothing(|world| {
            world.inject(Fault::LedgerCut { node: 0 })?;
            world.inject(Fault::Freeze { node: 0 })?;
            close_long_ago(world)?;
            world.heal(Fault::Freeze { node: 0 })
        })
    });
}

/// The jump from a stuck gateway's tip looks like the end of an outage, which peers get 13 s to get over.
#[test]
fn a_start_that_sees_a_stuck_gateway_first_closes_after_the_grace_for_an_outage() -> Verdict {
    let mut waits_us = Vec::new();
    for stuck_blocks in 10..14 {
        let mut setup = Setup { members: 2, ..Setup::default() };
        (setup.ledger.block_ms, setup.terms.stall_limit_blocks) = (250, 17);
        let mut world = World::funded(setup, 1)?;
        let is = Some(BadEndpoint::Stuck);
        world.inject(Fault::Gateway { node: 0, listing: Listing::Rotating, is })?;
        world.run_blocks(stuck_blocks)?;
        world.crash(0, false);
        world.start(0)?;
        let started_us = world.now_us();
        world.run_blocks(3)?;
        world.trade(1)?;
        world.vanish(1);
        world.pay(0, 1)?;
        let mut open_us = 0;
        world.await_payouts_after_stall(|world| {
            open_us = if world.phase(0) == Some(Phase::Open) { world.now_us() } else { open_us };
            Ok(())
        })?;
        waits_us.push(open_us - started_us);
    }
    assert!(waits_us.iter().any(|it| *it > 12_000_000), "no start was spared: {waits_us:?}");
    Ok(())
}
