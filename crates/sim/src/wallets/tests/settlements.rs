//! No link shows that a settlement has failed an id, and that must stay all the same.

use super::*;

#[test]
fn a_failure_that_damage_has_lost_is_not_pending_at_a_member_that_hides_the_settlement() {
    for (role, has_gap) in [(Role::Service, false), (Role::Command, false), (Role::Service, true)] {
        let story = |seed| {
            let mut world = World::scripted(seed, true)?;
            world.serve(0)?;
            if has_gap {
                // They take several pages.
                (0..100)
                    .try_for_each(|_| world.link_as_thief(world.address(MAIN), Note::Nonce(0)))?;
                world.lose_history();
                world.wait(2)?;
            }
            world.invoice("rent", 5);
            world.wait(1)?;
            world.settle();
            world.wait(1)?;
            assert!(has_ended(Unpaid::Settled)(&world.pay(0, "rent", MAIN)?));
            world.wallets[0].disk.0.borrow_mut().forget_rows();
            world.wallets[0].disk.0.borrow_mut().orders.clear();
            world.serve(0)?;
            if has_gap {
                // It stops as soon as it goes back for history that has turned up.
                world.head.gone_through = 0;
                world.start(0, role, world.signers.clone());
                world.run_us(100)?;
                while world.engine(0).summary().gone_until_ms.is_some() {
                    world.run_us(100)?;
                }
            }
            let settled = world.head.settled.take();
            world.start(0, role, world.signers.clone());
            world.stalled_until_us = u64::MAX / 2;
            world.wait(2)?;
            assert_eq!(world.send(0, "rent", MAIN)?, Err(Refusal::CatchingUp));
            world.head.settled = settled;
            world.pay(0, "rent", MAIN)
        };
        let rule = match has_gap {
            true => "wallet-forgets-the-settlement-as-it-rereads",
            false => "wallet-forgets-the-settlement",
        };
        assert_needs(rule, Promise::W2, story, has_ended(Unpaid::Settled));
    }
}

#[test]
fn a_failure_that_a_look_with_no_date_was_told_outlasts_a_later_doubt() {
    let story = |seed| {
        let mut world = World::after_failing(seed, 1, "rent")?;
        world.pay_as_thief("rent")?;
        // Behind a gap, the journal learns only the order's date.
        world.lose_history();
        world.serve(0)?;
        assert!(!has_ended(Unpaid::Settled)(&world.send(0, "rent", MAIN)?));
        world.head.gone_through = 0;
        world.serve(0)?;
        assert!(has_ended(Unpaid::Settled)(&world.look(0, "rent")?));
        let of = Scope { head: headwater_format::HeadId([9; 32]), account: outsider("thief") };
        world.link_as_thief(world.address(MAIN), Note::Book { of, last: None })?;
        world.wait(3)?;
        world.look(0, "rent")
    };
    let rule = "wallet-keeps-no-failure-from-a-look";
    assert_needs(rule, Promise::W2, story, has_ended(Unpaid::Settled));
}

#[test]
fn a_failure_that_only_a_look_was_told_needs_no_date_again_beside_a_thiefs_payment() {
    let story = |seed| {
        let mut world = World::after_failing(seed, 1, "rent")?;
        world.pay_as_ordered(&[owner()], world.address(MAIN), "rent")?;
        world.serve(0)?;
        assert!(has_ended(Unpaid::Settled)(&world.look_with_date(0, "rent")?));
        world.look(0, "rent")
    };
    let rule = "wallet-keeps-no-failure-from-a-look";
    assert_needs(rule, Promise::W2, story, has_ended(Unpaid::Settled));
}

#[test]
fn a_failure_that_a_caller_was_told_outlasts_a_power_cut() {
    let count_lost = || {
        let mut world = World::scripted(0, true).unwrap();
        let ids = Vec::from_iter((0..20).map(|it| format!("rent-{it}")));
        ids.iter().for_each(|id| _ = world.invoice(id, 5));
        world.serve(0).unwrap();
        world.settle();
        world.wait(2).unwrap();
        let is_lost = |id: &&String| {
            assert!(has_ended(Unpaid::Settled)(&world.send(0, id, MAIN).unwrap()));
            let mut disk = world.wallets[0].disk.copy();
            disk.lose_power(&mut world.dice);
            let cache = Cache::open(super::super::disk::SharedDisk::new(disk)).unwrap();
            cache.record(IdHash::of(id)).unwrap().is_none()
        };
        ids.iter().filter(is_lost).count()
    };
    assert_eq!(count_lost(), 0);
    assert!(with_mutant("wallet-syncs-a-failure-later", count_lost) > Some(0));
}

#[test]
fn no_order_is_taken_between_a_settlement_and_its_finality() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        (world.head.settled_ms, world.stalled_until_us) = (Some(world.wall_ms()), u64::MAX / 2);
        world.head.is_settling = true;
        world.wait(1)?;
        world.invoice("late", 5);
        // It comes after the last block that the wallet sees before the settlement is final.
        let reply = world.send(0, "late", MAIN)?;
        world.settle();
        world.wait(5)?;
        require!(W3, world.engine(0).summary().pending == 0, "an order can never end");
        Ok(reply)
    };
    let is_refused = |it: &Reply| *it == Err(Refusal::Settling);
    assert_needs("wallet-takes-orders-while-settling", Promise::W3, story, is_refused);
}

#[test]
fn an_order_that_is_taken_before_the_wallet_hears_of_the_settlement_fails_also_after_a_restart() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        (world.head.settled_ms, world.stalled_until_us) = (Some(world.wall_ms()), u64::MAX / 2);
        world.wait(1)?;
        world.invoice("late", 5);
        assert!(is_pending(&world.send(0, "late", MAIN)?));
        world.head.is_settling = true;
        world.wait(2)?;
        world.wallets[0].engine = None;
        world.settle();
        world.wait(1)?;
        world.invoice("next", 5);
        world.serve(0)?;
        require!(W3, world.engine(0).summary().pending == 0, "an order can never end");
        assert_eq!(world.pay(0, "next", MAIN)?, Err(Refusal::Settled));
        world.pay(0, "late", MAIN)
    };
    let rule = "wallet-fails-only-what-the-settlement-has-overtaken";
    assert_needs(rule, Promise::W3, story, has_ended(Unpaid::Settled));
}

#[test]
fn an_id_that_has_failed_is_not_pending_until_the_next_head_links_that() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.wallets.truncate(1);
        world.serve(0)?;
        world.invoice("rent", 5);
        world.wait(1)?;
        world.settle();
        world.wait(1)?;
        assert!(has_ended(Unpaid::Settled)(&world.pay(0, "rent", MAIN)?));
        world.go_to_next_head()?;
        world.start(0, Role::Service, world.signers.clone());
        for _ in 0..200 {
            let reply = world.look(0, "rent")?;
            let is_pending = reply.is_ok_and(|it| matches!(it.state, State::Pending(_)));
            require!(W2, !is_pending, "rent had failed, and is pending");
            world.run_us(SECOND_US / 100)?;
        }
        world.look(0, "rent")
    };
    let rule = "wallet-calls-a-failed-id-pending";
    assert_needs(rule, Promise::W2, story, has_ended(Unpaid::Settled));
}
