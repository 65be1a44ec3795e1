//! Groups whose disks are very slow, or whose links keep breaking. Times are virtual.

use headwater_format::{Answer, Output, Phase, encode};
use headwater_head::Request;
use headwater_sim::{Fault, Outcome, Promise, Verdict, Violation, World, sweep_with};

use crate::groups::{GROUP, grouped, roles, setup, wait_us};
use crate::mutants::assert_script_catches;
use crate::script::Script;

const SECOND: u64 = 1_000_000;
/// A greeting is shorter, and a [`bulky`] transfer longer.
const LINK_BYTES: usize = 2_500;

fn bulky(world: &mut World) -> headwater_format::Transfer {
    let payee = *world.heads[0].cast.addresses.last().expect("the cast has addresses");
    world.spend(vec![Output::new(1, payee); 50])
}

/// Keeps the leader's log growing with `pending` transfers.
fn keep_busy(world: &mut World, node: usize, seconds: u64) -> Verdict {
    for _ in 0..5 * seconds {
        let mut wallets = world.wallets(0);
        if let Some(transfer) = wallets.any_coin().map(|coin| wallets.pay(&[coin])) {
            world.submit(node, vec![encode(&transfer)]);
        }
        world.ask(node, Request::Postpone { blocks: 1 + world.now_us() / 200_000 });
        world.run_us(SECOND / 5)?;
    }
    Ok(())
}

#[test]
fn a_leader_whose_links_keep_breaking_hands_over() {
    assert_script_catches("trust-each-new-link", || {
        let (mut world, leader, [entrance, _]) = grouped(setup())?;
        world.nodes[leader].breaks_links_above = Some(LINK_BYTES);
        let transfer = bulky(&mut world);
        assert!(matches!(world.answer_to(entrance, &transfer)?, Answer::Saved { .. }));
        Ok(())
    });
}

#[test]
fn a_leader_with_no_ledger_makes_way_for_slow_followers() {
    assert_script_catches("hand-over-in-half-a-second", || {
        for sync_ms in [1_000, 1_400, 1_500, 1_800] {
            let (mut world, leader, followers) = grouped(setup())?;
            followers
                .into_iter()
                .for_each(|node| world.nodes[node].sync_us = Some(sync_ms * 1_000));
            world.inject(Fault::LedgerCut { node: leader })?;
            keep_busy(&mut world, leader, 30)?;
            assert!(world.leader_of(GROUP).is_some_and(|it| it != leader), "{sync_ms} ms");
        }
        Ok(())
    });
}

/// A request for votes that leaves a slow disk late deposes whoever has won meanwhile.
#[test]
fn slow_followers_do_not_keep_deposing_a_quick_node() {
    assert_script_catches("time-elections-without-the-disk", || {
        for sync_ms in [400, 600, 900, 1_300, 2_000] {
            let (mut world, leader, followers) = grouped(setup())?;
            for node in followers {
                let node = &mut world.nodes[node];
                (node.sync_us, node.has_steady_syncs) = (Some(sync_ms * 1_000), true);
            }
            world.inject(Fault::LedgerCut { node: leader })?;
            keep_busy(&mut world, followers[0], 40)?;
            let group = world.status_of(leader)?.group.expect("it is one");
            assert!(group.term < 5, "{sync_ms} ms: {group:?}");
            assert!(world.leader_of(GROUP).is_some_and(|it| it != leader), "{sync_ms} ms");
        }
        Ok(())
    });
}

#[test]
fn one_of_two_equally_slow_nodes_keeps_the_lead() {
    assert_script_catches("compare-disks-with-any-follower", || {
        let (mut world, leader, followers) = grouped(setup())?;
        followers.into_iter().for_each(|node| set_syncs(&mut world, node, 600_000));
        world.inject(Fault::LedgerCut { node: leader })?;
        let mut term_after = |seconds| {
            keep_busy(&mut world, followers[0], seconds)?;
            world.status_of(leader).map(|it| it.group.expect("it is one").term)
        };
        assert_eq!(term_after(40)?, term_after(240)?);
        Ok(())
    });
}

/// Each sync takes from half of that time to all of it, so either disk is often the slower one.
#[test]
fn so_does_one_of_two_whose_slow_syncs_vary() {
    assert_script_catches("forgive-no-more-beside-a-slow-follower", || {
        for sync_ms in [1_000, 1_800, 2_600] {
            let (mut world, leader, followers) = grouped(setup())?;
            for node in followers {
                world.nodes[node].sync_us = Some(sync_ms * 1_000);
            }
            world.inject(Fault::LedgerCut { node: leader })?;
            let mut term_after = |seconds| {
                keep_busy(&mut world, leader, seconds)?;
                world.status_of(leader).map(|it| it.group.expect("it is one").term)
            };
            assert_eq!(term_after(10)?, term_after(80)?, "{sync_ms} ms");
        }
        Ok(())
    });
}

#[test]
fn a_followers_old_outage_delays_no_hand_over() {
    assert_script_catches("time-a-hung-follower", || {
        let (mut world, leader, [blind, hung]) = grouped(setup())?;
        world.inject(Fault::LedgerCut { node: blind })?;
        world.run_us(5 * SECOND)?;
        world.inject(Fault::HungDisk { node: hung })?;
        world.pay(leader, 2)?;
        world.run_us(240 * SECOND)?;
        world.heal(Fault::HungDisk { node: hung })?;
        world.run_us(SECOND)?;
        world.heal_all()?;
        world.run_us(5 * SECOND)?;
        assert_eq!(world.leader_of(GROUP), Some(leader));
        world.inject(Fault::HungDisk { node: leader })?;
        keep_busy(&mut world, blind, 2)?;
        assert!(world.leader_of(GROUP).is_some_and(|it| it != leader));
        Ok(())
    });
}

#[test]
fn three_nodes_elect_a_leader_however_slow_their_disks() {
    assert_script_catches("elect-within-seconds", || {
        let (mut world, leader, _) = grouped(setup())?;
        world
            .machines(GROUP)
            .into_iter()
            .for_each(|it| world.nodes[it].sync_us = Some(120 * SECOND));
        world.restart(leader)?;
        let blocks = 2_400 * SECOND / world.setup.block_us();
        assert!(world.run_until(blocks, |it| it.leader_of(GROUP).is_some())?);
        Ok(())
    });
}

fn set_syncs(world: &mut World, node: usize, sync_us: u64) {
    (world.nodes[node].sync_us, world.nodes[node].has_steady_syncs) = (Some(sync_us), true);
}

#[test]
fn a_quick_candidate_wins_with_a_slow_voters_first_vote() {
    assert_script_catches("ignore-late-votes", || {
        for slow in 0..2 {
            let (mut world, leader, followers) = grouped(setup())?;
            set_syncs(&mut world, followers[slow], 9 * SECOND);
            world.inject(Fault::Crash { node: leader, loses_power: false })?;
            // A sync that is under way, the vote, and the first entry.
            world.run_us(3 * 9 * SECOND + SECOND)?;
            assert!(world.leader_of(GROUP).is_some_and(|it| it != leader));
        }
        Ok(())
    });
}

#[test]
fn a_pairs_slow_leader_stays_until_the_third_node_counts_again() {
    assert_script_catches("hand-over-within-a-pair", || {
        for mates_sync_us in [1_000, 1_200_000] {
            let (mut world, leader, [mate, third]) = grouped(setup())?;
            world.inject(Fault::Crash { node: third, loses_power: false })?;
            world.run_us(crate::hearing::PAIRING_US)?;
            set_syncs(&mut world, leader, 9 * SECOND);
            set_syncs(&mut world, mate, mates_sync_us);
            let term =
                |world: &mut World| Ok(world.status_of(mate)?.group.expect("it is one").term);
            let before = term(&mut world)?;
            world.heal_all()?;
            let payment = world.payment();
            let ticket = world.send_transfer(0, &payment);
            world.run_us(3 * 9 * SECOND)?;
            assert!(world.outcome(ticket).is_some(), "{mates_sync_us}");
            assert!(world.leader_of(GROUP).is_some_and(|it| it != leader));
            assert_eq!(term(&mut world)?, before + 1);
        }
        Ok(())
    });
}

#[test]
fn a_pair_that_hands_over_before_the_third_is_back_saves_within_a_few_slow_syncs() -> Verdict {
    for (mates_sync_us, away_seconds) in
        [1_000, 1_200_000].into_iter().flat_map(|it| [1, 5, 12, 20].map(|s| (it, s)))
    {
        let (mut world, leader, [mate, third]) = grouped(setup())?;
        world.inject(Fault::Crash { node: third, loses_power: false })?;
        world.run_us(crate::hearing::PAIRING_US)?;
        set_syncs(&mut world, leader, 9 * SECOND);
        set_syncs(&mut world, mate, mates_sync_us);
        let payment = world.payment();
        let ticket = world.send_transfer(0, &payment);
        world.run_us(away_seconds * SECOND)?;
        world.heal_all()?;
        // One under way, the vote, the first entry, the pair's end, and one that it waits behind.
        world.run_us((5 * 9 + 5 - away_seconds) * SECOND)?;
        assert!(world.outcome(ticket).is_some(), "{mates_sync_us}, {away_seconds}");
    }
    Ok(())
}

#[test]
fn a_follower_that_was_slow_is_heir_to_a_leader_with_no_ledger() {
    assert_script_catches("only-sound-heirs", || {
        let (mut world, first, [second, away]) = grouped(setup())?;
        world.inject(Fault::Crash { node: away, loses_power: false })?;
        world.nodes[first].sync_us = Some(SECOND);
        keep_busy(&mut world, 0, 4)?;
        assert_eq!(roles(&world).0, second);
        world.nodes[first].sync_us = None;
        world.inject(Fault::LedgerCut { node: second })?;
        world.run_blocks(6)?;
        assert!(wait_us(&mut world, 0)? < 2 * SECOND);
        Ok(())
    });
}

#[test]
fn a_group_has_a_leader_after_a_settlement_below_its_best_certificate() {
    assert_script_catches("lead-only-with-the-next-round", || {
        let (mut world, leader, _) = grouped(setup())?;
        // The group gets both peers' signatures, and they never get its own.
        let (payment, next) = (world.payment(), world.heads[0].highest_signed[GROUP] + 1);
        world.machines(GROUP).into_iter().for_each(|it| world.nodes[it].sync_us = Some(40_000));
        world.send_transfer(0, &payment);
        world.wait_for("signatures", |it| it.heads[0].highest_signed[..2] == [next; 2])?;
        for from in world.machines(GROUP) {
            (0..2).try_for_each(|to| world.inject(Fault::Cut { from, to }))?;
        }
        world.run_us(2 * SECOND)?;
        assert_eq!(world.status_of(leader)?.certified, Some(next));
        for node in world.machines(GROUP) {
            world.inject(Fault::LedgerCut { node })?;
        }
        world.censor = |it| matches!(it, headwater_format::Operation::Contest { .. });
        world.ask(0, Request::Close);
        world.wait_for("the end", |it| matches!(it.phase(0), Some(Phase::Settled { .. })))?;
        assert!(world.number_on_ledger(0) < next);
        world.heal_all()?;
        world.run_blocks(15)?;
        world.machines(GROUP).into_iter().try_for_each(|node| world.restart(node))?;
        world.wait_for("a leader", |it| it.leader_of(GROUP).is_some())
    });
}

/// The disks stay slow after the last fault, and the head must save all the same.
fn suffer(world: &mut World) -> Verdict {
    for _ in 0..world.dice.within(2..=6) {
        let nodes = world.machines(GROUP);
        let any = world.dice.one_of(&nodes);
        let leader = world.leader_of(GROUP).unwrap_or(any);
        let (sync_us, lasts_us) =
            (world.dice.within(1..=40) * SECOND / 10, world.dice.up_to(20) * SECOND);
        match world.dice.index(7) {
            0 => nodes.iter().for_each(|&it| world.nodes[it].sync_us = Some(sync_us)),
            1 => world.nodes[any].sync_us = Some(sync_us),
            2 => world.inject_for(Fault::Crash { node: leader, loses_power: true }, lasts_us)?,
            3 => world.inject_for(Fault::LedgerCut { node: leader }, lasts_us)?,
            4 => world.inject_for(Fault::HungDisk { node: any }, lasts_us)?,
            5 => _ = world.ask(any, Request::HandOver),
            _ => {
                for node in nodes {
                    world.nodes[node].breaks_links_above = (node == leader).then_some(LINK_BYTES);
                }
                let transfer = bulky(world);
                world.submit(leader, vec![encode(&transfer)]);
            }
        }
        let seconds = world.dice.up_to(8);
        keep_busy(world, any, seconds)?;
    }
    world.heal_all()?;
    let (before, payment) = (world.saved(), world.payment());
    world.send_transfer(0, &payment);
    let blocks = 300 * SECOND / world.setup.block_us();
    if !world.run_until(blocks, |it| it.saved() > before)? {
        return Err(Violation {
            promise: Promise::Progress,
            what: "nothing more was saved".into(),
        });
    }
    for node in &mut world.nodes {
        (node.sync_us, node.breaks_links_above) = (None, None);
    }
    world.run_us(10 * SECOND)?;
    world.heal_and_finish()
}

#[test]
fn a_leader_whose_links_break_tries_again_an_heir_that_was_hung() -> Verdict {
    suffer(&mut World::funded(setup(), 135)?)
}

/// For a longer search, set `HEADWATER_SIM_SEEDS` to a range such as `150..5150`.
#[test]
fn groups_save_again_after_any_mix_of_slow_disks_and_breaking_links() {
    let simulate = |seed| {
        let mut world = World::funded(setup(), seed).expect("no fault has come yet");
        let verdict = suffer(&mut world);
        Outcome { verdict, fingerprint: world.fingerprint(), paths: world.paths }
    };
    let seeds = std::env::var("HEADWATER_SIM_SEEDS").unwrap_or("0..150".into());
    let (first, end) = seeds.split_once("..").expect("it is a range");
    let found = sweep_with(simulate, first.parse().unwrap()..end.parse().unwrap(), None, 5);
    assert!(found.failures.is_empty(), "{:?}", found.failures);
}
