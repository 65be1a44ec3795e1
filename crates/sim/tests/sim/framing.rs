//! Liars that try to stop a head in an honest member's name, or in nobody's.

use headwater_format::Terms;
use headwater_head::{Condition, Debt, Owed};
use headwater_sim::{Damage, Fault, Lie, Setup, Verdict, World};

use crate::mutants::{assert_race_catches, assert_script_catches};
use crate::pending::child_of;
use crate::script::{Script, funded, with_liar};

const LIAR: usize = 2;
const HONEST: [usize; 2] = [0, 1];

fn lie(lie: Lie) -> Fault {
    Fault::Lie { head: 0, lie, victims: u16::MAX }
}

/// A payment has waited for four seconds.
fn stalled_by(lie: Fault) -> Verdict<World> {
    let mut world = with_liar()?;
    world.trade(2)?;
    world.run_blocks(1)?;
    world.inject(lie)?;
    assert_eq!(world.pay(0, 8)?, None);
    Ok(world)
}

fn assert_names(world: &mut World, node: usize, owed: (usize, Owed), named: &[usize]) -> Verdict {
    let (status, (member, what)) = (world.status_of(node)?, owed);
    assert_eq!((status.condition, &status.waiting_for[..]), (Condition::Stalled, named));
    assert_eq!(status.owed, [Debt { member, what }]);
    Ok(())
}

fn assert_only_the_liar_owes(mut world: World, what: Owed) -> Verdict {
    HONEST.into_iter().try_for_each(|node| assert_names(&mut world, node, (LIAR, what), &[LIAR]))
}

#[test]
fn two_versions_of_one_seal_are_a_stall_in_their_authors_name() {
    assert_script_catches("hide-seals", || {
        assert_only_the_liar_owes(stalled_by(lie(Lie::TwoLeaders))?, Owed::OneSeal)
    });
}

#[test]
fn whoever_was_given_an_unsigned_version_knows_its_author() -> Verdict {
    assert_only_the_liar_owes(stalled_by(lie(Lie::UnsignedSeals))?, Owed::OneSeal)?;
    // The other has only its word for it, as for a seal that is kept from it.
    let mut world = stalled_by(Fault::Lie { head: 0, lie: Lie::UnsignedSeals, victims: 1 << 1 })?;
    assert_names(&mut world, 1, (LIAR, Owed::OneSeal), &[LIAR])?;
    assert_names(&mut world, 0, (1, Owed::Signature), &[1, LIAR])
}

#[test]
fn a_liar_that_feigns_a_restart_between_its_seals_is_still_named() -> Verdict {
    let mut world = stalled_by(lie(Lie::TwoRuns))?;
    assert_names(&mut world, 0, (1, Owed::Signature), &[1, LIAR])?;
    assert_names(&mut world, 1, (0, Owed::Signature), &[0, LIAR])
}

#[test]
fn a_seal_that_its_author_never_signed_proves_nothing() {
    assert_script_catches("trust-shown-seals", || {
        let mut world = World::funded(Setup { members: 5, liars: 1, ..Setup::default() }, 1)?;
        world.inject(lie(Lie::FalseSeals))?;
        assert_eq!(world.pay(0, 8)?, None);
        for node in 0..4 {
            assert_eq!(world.status_of(node)?.owed, [Debt { member: 4, what: Owed::Signature }]);
        }
        Ok(())
    });
}

#[test]
fn a_seal_from_before_a_restart_puts_no_debt_on_its_author() {
    // The liar garbles some of the seals that it shows, and may happen to garble both.
    assert_race_catches("blame-resealing", |seed| {
        let mut world = World::funded(Setup { liars: 1, ..Setup::default() }, seed)?;
        world.run_blocks(20)?;
        world.back_up(LIAR);
        // Only the liar gets both seals, and its core then forgets them.
        world.inject(Fault::Cut { from: 0, to: 1 })?;
        world.inject(Fault::Cut { from: 1, to: 0 })?;
        assert_eq!(world.pay(0, 1)?, None);
        HONEST
            .into_iter()
            .try_for_each(|node| world.inject(Fault::Crash { node, loses_power: true }))?;
        world.inject(Fault::LoseData { node: LIAR, damage: Damage::OldCopy })?;
        world.heal_all()?;
        world.inject(lie(Lie::FalseSeals))?;
        assert_eq!(world.pay(0, 8)?, None);
        for node in HONEST {
            assert_eq!(world.status_of(node)?.owed, [Debt { member: LIAR, what: Owed::Signature }]);
        }
        Ok(())
    });
}

#[test]
fn under_traffic_a_frozen_height_is_never_put_on_an_honest_member() {
    assert_script_catches("one-age-for-all-debts", || {
        for told in [Lie::FrozenHeight, Lie::LowHeight] {
            let usual = Setup::default();
            let terms = Terms { stall_limit_blocks: 20, ..usual.terms };
            let mut world = World::funded(Setup { liars: 1, delay_us: 10_000, terms, ..usual }, 1)?;
            let withdrawal = world.withdrawal(&[5]);
            world.answer_to(0, &withdrawal)?;
            world.run_blocks(5)?;
            world.inject(lie(told))?;
            world.watch_names(told, 40)?;
        }
        Ok(())
    });
}

#[test]
fn a_false_report_about_another_member_makes_nobody_unready() {
    assert_script_catches("believe-reports", || {
        let mut world = with_liar()?;
        world.inject(lie(Lie::FalseBlame))?;
        world.restart(LIAR)?;
        world.run_blocks(20)?;
        for node in HONEST {
            let status = world.status_of(node)?;
            assert_eq!((status.condition, status.waiting_for), (Condition::Saving, vec![]));
            assert_eq!(status.peer_reports[0].member, LIAR);
        }
        Ok(())
    });
}

#[test]
fn a_member_that_says_it_cannot_vote_is_named_until_it_does() -> Verdict {
    let mut world = with_liar()?;
    world.run_blocks(20)?;
    world.inject(lie(Lie::FalseTrouble))?;
    world.restart(LIAR)?;
    world.run_blocks(4)?;
    let status = world.status_of(0)?;
    assert_eq!((status.condition, status.waiting_for), (Condition::Stalled, vec![LIAR]));
    world.trade(1)?;
    let status = world.status_of(0)?;
    assert_eq!((status.condition, status.waiting_for), (Condition::Saving, vec![]));
    Ok(())
}

#[test]
fn two_members_that_both_say_that_they_have_no_link_are_believed() -> Verdict {
    let mut world = funded()?;
    world.run_blocks(20)?;
    world.inject(Fault::Cut { from: 1, to: 2 })?;
    world.run_blocks(50)?;
    let status = world.status_of(0)?;
    assert_eq!((status.condition, status.waiting_for), (Condition::Stalled, vec![1, 2]));
    world.heal_and_finish()
}

#[test]
fn a_member_that_had_sealed_further_ahead_blames_no_honest_one_when_a_stall_ends() {
    assert_race_catches("age-a-seal-through-a-stall", |seed| {
        let mut world =
            World::funded(Setup { liars: 1, delay_us: 10_000, ..Setup::default() }, seed)?;
        world.inject(Fault::Pause { node: LIAR })?;
        for _ in 0..40 {
            let transfers = world.wallets(0).run(headwater_sim::Errand::Pay).concat();
            world.submit(0, transfers);
            world.run_us(3_000)?;
        }
        world.run_us(1_500_000)?;
        world.heal_all()?;
        for _ in 0..1_000 {
            world.run_us(100)?;
            for node in HONEST {
                assert!(world.status_of(node)?.owed.iter().all(|it| it.member == LIAR));
            }
        }
        Ok(())
    });
}

#[test]
fn a_stall_keeps_its_name_while_its_rounds_are_saved() {
    assert_script_catches("forget-a-stalls-name", || {
        let mut world = with_liar()?;
        world.inject(Fault::Pause { node: LIAR })?;
        world.pay(0, 1)?;
        world.run_us(1_500_000)?;
        world.heal_all()?;
        while let status = world.status_of(0)?
            && status.stall_ms >= 1_000
        {
            assert_eq!(status.waiting_for, [LIAR]);
            world.run_us(50)?;
        }
        Ok(())
    });
}

#[test]
fn a_peer_that_sealed_a_stuck_round_first_is_not_named_for_what_it_streams_next() {
    assert_race_catches("excuse-from-the-own-seal", |seed| {
        let mut world = World::funded(Setup { liars: 1, ..Setup::default() }, seed)?;
        // The size of the lie depends on the round's number.
        world.trade(seed as usize)?;
        // Each seals the second round once it has the first, which node 1 does sooner.
        world.inject_for(Fault::Cut { from: LIAR, to: 1 }, 100_000)?;
        world.inject_for(Fault::Cut { from: LIAR, to: 0 }, 300_000)?;
        let parent = world.payment();
        world.send_transfer(1, &parent);
        world.run_us(5_000)?;
        world.inject(lie(Lie::InflatedHeight))?;
        world.run_us(150_000)?;
        let child = child_of(&mut world, &parent, None);
        world.send_transfer(1, &child);
        for _ in 0..200 {
            world.run_us(10_000)?;
            let owed = world.status_of(0)?.owed;
            assert!(owed.iter().all(|it| it.member == LIAR), "{owed:?}");
        }
        Ok(())
    });
}
