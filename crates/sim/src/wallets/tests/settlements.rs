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
