//! A wallet relies on an earlier adopter only for what that one could see and do.

use super::*;

/// A standby with the former key has signed a payment of "rent", and history up to then is gone.
fn with_loose_payment(seed: u64) -> Verdict<(World, Past, headwater_format::Transfer)> {
    let (mut world, mut past) = (World::scripted(seed, false)?, Past::default());
    let former = world.move_account(&mut past, MAIN)?;
    world.deposit(former, 100);
    world.wait(1)?;
    let output = world.invoice("rent", 5);
    let payment = world.earmark(&mut past, former, IdHash::of("rent"), &output)?.unwrap();
    world.invoices.all.get_mut("rent").unwrap().loose = Some(payment.id());
    world.lose_history();
    Ok((world, past, payment))
}

#[test]
fn an_earmark_at_a_former_address_stops_its_id_even_if_it_may_have_been_spent() {
    for is_first in [true, false] {
        let story = |seed| {
            let (mut world, past, payment) = with_loose_payment(seed)?;
            world.wallets[0].disk = world.old_journal(&past, 6, false);
            world.upgrade()?;
            if !is_first {
                world.serve(1)?;
            }
            world.serve(0)?;
            let reply = world.pay(0, "rent", MAIN)?;
            assert!(world.run_now(&payment)?);
            Ok(reply)
        };
        let rule = "wallet-takes-unseen-for-spent";
        assert_needs(rule, Promise::W1, story, has_ended(Unpaid::Stopped));
    }
}

#[test]
fn so_does_one_that_the_adopter_could_not_see_at_an_address_that_is_listed_no_more() {
    let story = |seed| {
        let (mut world, _, payment) = with_loose_payment(seed)?;
        world.upgrade()?;
        world.serve(1)?;
        world.head.gone_through = 0;
        world.signers[MAIN].formers.clear();
        world.serve(0)?;
        let reply = world.pay(0, "rent", MAIN)?;
        assert!(world.run_now(&payment)?);
        Ok(reply)
    };
    let rule = "wallet-minds-only-what-it-lists";
    assert_needs(rule, Promise::W1, story, has_ended(Unpaid::Stopped));
}

#[test]
fn a_command_that_could_not_see_a_services_memos_does_not_vouch_for_its_other_accounts() {
    let story = |is_settled: bool, serves: bool, seed| {
        let mut world = World::scripted(seed, false)?;
        world.sweep_as_before(&mut Past::default())?;
        world.pay_as_before("rent", MAIN)?;
        world.lose_history();
        world.upgrade()?;
        world.start(0, Role::Command, vec![account(SIDE)]);
        world.wait(2)?;
        world.head.gone_through = 0;
        if serves {
            world.serve(0)?;
        }
        if is_settled {
            world.settle();
        }
        world.start(1, Role::Command, vec![account(SIDE)]);
        world.wait(2)?;
        world.pay(1, "rent", SIDE)
    };
    let is_barred = |it: &Reply| matches!(it, Err(Refusal::Barred(Bar::Served(..))));
    for (is_settled, promise) in [(false, Promise::W1), (true, Promise::W2)] {
        let alone = |seed| story(is_settled, false, seed);
        assert_needs("wallet-trusts-any-adopter", promise, alone, is_barred);
        assert!(matches!(story(is_settled, true, 0).unwrap(), Err(Refusal::Conflict(_))));
    }
}

#[test]
fn an_adopter_that_could_not_see_a_sweep_does_not_vouch_for_its_sender() {
    // The second wallet knows the main account only from the book, or lists it too.
    for accounts in [vec![SIDE], vec![SIDE, MAIN]] {
        let story = |seed| {
            let mut world = World::scripted(seed, false)?;
            world.pay_as_before("rent", MAIN)?;
            world.move_account(&mut Past::default(), MAIN)?;
            world.signers[MAIN].formers.clear();
            world.lose_history();
            world.upgrade()?;
            let all = world.signers.clone();
            world.start(0, Role::Service, vec![all[SIDE].clone(), all[MAIN].clone()]);
            world.wait(2)?;
            world.head.gone_through = 0;
            world.start(1, Role::Service, accounts.iter().map(|at| all[*at].clone()).collect());
            world.wait(2)?;
            world.pay(1, "rent", SIDE)
        };
        let is_barred = |it: &Reply| matches!(it, Err(Refusal::Barred(Bar::UnlistedFormer(..))));
        assert_needs("wallet-trusts-any-adopter", Promise::W1, story, is_barred);
    }
}

#[test]
fn a_wallet_that_lacks_a_former_address_goes_on_once_another_has_adopted_it() {
    let story = |seed| {
        let mut world = World::scripted(seed, false)?;
        world.pay_as_before("rent", MAIN)?;
        world.move_account(&mut Past::default(), MAIN)?;
        world.upgrade()?;
        let mut signers = world.signers.clone();
        signers[MAIN].formers.clear();
        world.start(0, Role::Service, signers);
        world.wait(2)?;
        assert!(matches!(world.engine(0).standing(), Standing::Barred(Bar::UnlistedFormer(..))));
        world.serve(1)?;
        world.invoice("water", 5);
        world.await_final(0..1, vec!["water".into()])?;
        world.send(0, "rent", MAIN)
    };
    assert_needs("wallet-stays-barred", Promise::W3, story, is_saved);
}
