//! Before version 3, strangers could sweep to an account as its former keys did.

use super::*;

/// More than older wallets read.
const CROWD: usize = 65;

impl World {
    pub(super) fn sweep_in_strangers(&mut self, to: Address) -> Verdict<Vec<TransferId>> {
        let sweep = |stranger: Signer| {
            self.fund_now(stranger.address, 1)?;
            self.send_all(stranger.address, to, Memo::Moved)
        };
        (100..100 + CROWD).map(account).map(sweep).collect()
    }
}

fn awaits_former(reply: &Reply) -> bool {
    matches!(reply, Err(Refusal::Barred(Bar::UnlistedFormer(..))))
}

/// The side account has paid the rent, and has got a new key. Its file does not list the old one.
fn with_forgotten_key(seed: u64) -> Verdict<(World, Address)> {
    let mut world = World::scripted(seed, false)?;
    world.pay_as_before("rent", SIDE)?;
    let old = world.replace_side_key(2);
    world.signers[SIDE].formers.clear();
    Ok((world, old))
}

#[test]
fn strangers_that_overtake_the_old_key_hide_no_id_from_any_account_or_standby() -> Verdict {
    for (seed, role) in (0..10).zip([Role::Service, Role::Standby].into_iter().cycle()) {
        let (mut world, old) = with_forgotten_key(seed)?;
        world.disowned = world.sweep_in_strangers(world.address(SIDE))?;
        world.send_all(old, world.address(SIDE), Memo::Moved)?;
        world.upgrade()?;
        world.wallets[0].is_lied_to = true;
        world.start(0, role, world.signers.clone());
        world.wait(5)?;
        world.wallets[0].is_lied_to = false;
        world.serve(0)?;
        for account in [SIDE, MAIN] {
            assert!(awaits_former(&world.pay(0, "rent", account)?));
        }
        assert!(awaits_former(&world.cancel(0, "rent")?));
        world.signers[SIDE].formers.push(old);
        world.serve(0)?;
        assert!(is_saved(&world.cancel(0, "rent")?));
    }
    Ok(())
}

#[test]
fn strangers_that_come_after_two_changes_of_key_hide_no_id() -> Verdict {
    let (mut world, first) = with_forgotten_key(0)?;
    world.send_all(first, world.address(SIDE), Memo::Moved)?;
    world.move_side_to(3)?;
    world.disowned = world.sweep_in_strangers(world.address(SIDE))?;
    world.upgrade()?;
    world.serve(0)?;
    assert!(awaits_former(&world.pay(0, "rent", SIDE)?));
    world.signers[SIDE].formers.push(first);
    world.serve(0)?;
    assert!(is_saved(&world.pay(0, "rent", SIDE)?));
    Ok(())
}

#[test]
fn a_key_that_was_swept_to_an_idle_former_address_is_not_overlooked() -> Verdict {
    let (mut world, forgotten) = with_forgotten_key(0)?;
    let idle = world.replace_side_key(3);
    world.send_all(forgotten, idle, Memo::Moved)?;
    world.upgrade()?;
    world.serve(0)?;
    assert!(awaits_former(&world.pay(0, "rent", MAIN)?));
    Ok(())
}

#[test]
fn nor_is_one_that_was_swept_to_an_address_that_had_only_repaid_a_loan() {
    let story = |seed| {
        let (mut world, old) = with_forgotten_key(seed)?;
        world.fund_now(world.address(SIDE), 1)?;
        world.send_all(world.address(SIDE), world.address(MAIN), Memo::Repaid)?;
        world.send_all(old, world.address(SIDE), Memo::Moved)?;
        world.upgrade()?;
        world.serve(0)?;
        world.pay(0, "rent", SIDE)
    };
    assert_needs("wallet-counts-loans-as-use", Promise::W1, story, awaits_former);
}

#[test]
fn strangers_stop_no_account_that_has_spent_and_none_once_they_are_disowned() -> Verdict {
    // At the main account, at an unused one, and at a former address that was never used.
    for number in [MAIN, 3, 2] {
        let mut world = World::scripted(0, false)?;
        world.pay_as_before("water", MAIN)?;
        world.signers[SIDE] = account(2);
        world.replace_side_key(3);
        let sweeps = world.sweep_in_strangers(account(number).address)?;
        world.disowned.extend(sweeps.into_iter().filter(|_| number != MAIN));
        world.upgrade()?;
        world.serve(0)?;
        world.invoice("rent", 7);
        assert!(is_saved(&world.pay(0, "rent", MAIN)?));
    }
    Ok(())
}

#[test]
fn a_sender_whose_history_is_gone_puts_ids_in_doubt_only_once_it_is_listed() -> Verdict {
    let (mut world, old) = with_forgotten_key(0)?;
    world.invoice("water", 7);
    world.wallets[0].disk = world.old_journal(&Past::default(), 7, false);
    world.lose_history();
    world.send_all(old, world.address(SIDE), Memo::Moved)?;
    world.invoice("power", 7);
    world.upgrade()?;
    world.serve(0)?;
    assert!(is_saved(&world.pay(0, "water", MAIN)?));
    world.signers[SIDE].formers.push(old);
    world.serve(0)?;
    assert!(is_too_old(&world.pay(0, "power", MAIN)?));
    Ok(())
}

#[test]
fn a_liar_cannot_show_an_address_without_its_payments_although_all_its_money_has_left() {
    for is_first in [true, false] {
        let story = |seed| {
            let mut world = World::scripted(seed, false)?;
            world.pay_as_before("rent", SIDE)?;
            world.move_side_to(2)?;
            world.upgrade()?;
            if !is_first {
                world.serve(1)?;
            }
            world.wallets[0].is_lied_to = true;
            world.serve(0)?;
            world.wallets[0].is_lied_to = false;
            world.reconnect(0);
            world.pay(0, "rent", SIDE)
        };
        assert_needs("wallet-skims-at-any-member", Promise::W1, story, is_saved);
    }
}

impl World {
    /// It follows the head from before version 3, with an unused side account that lists an unused
    /// former address. If a stranger's history `is_gone`, its journal has its own.
    fn followed(seed: u64, role: Role, is_gone: bool) -> Verdict<(Self, Address)> {
        let (mut world, forgotten) = with_forgotten_key(seed)?;
        world.pay_as_before("water", MAIN)?;
        world.replace_side_key(3);
        world.fund_now(account(100).address, 1)?;
        if is_gone {
            world.wallets[0].disk = world.old_journal(&Past::default(), 7, false);
            world.lose_history();
        }
        world.start(0, role, world.signers.clone());
        world.wait(2).map(|()| (world, forgotten))
    }

    fn take_over_and_pay(&mut self, id: &str) -> Verdict<Reply> {
        self.upgrade()?;
        self.tell(0, Event::TakeOver)?;
        self.pay(0, id, MAIN)
    }
}

/// Each role, at an account that has spent, at an unused one, and at its idle former address.
fn followers() -> impl Iterator<Item = (Role, usize)> {
    [Role::Service, Role::Standby].into_iter().flat_map(|role| [MAIN, 3, 2].map(|at| (role, at)))
}

#[test]
fn strangers_that_sweep_while_a_wallet_runs_put_no_id_in_doubt_though_their_history_is_gone()
-> Verdict {
    for ((role, number), is_gone) in followers().flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, _) = World::followed(0, role, is_gone)?;
        world.invoice("power", 7);
        world.invoices.all.get_mut("power").unwrap().created_at_ms = None;
        let sweeps = world.sweep_in_strangers(account(number).address)?;
        let mut reply = world.take_over_and_pay("power")?;
        // At an unused address, nothing tells them from a key that the file has forgotten. The
        // simulator's old journals count every address as used.
        if number != MAIN && !is_gone {
            assert!(is_held_for_former(&reply), "{role:?} {number}: {reply:?}");
            world.disowned = sweeps;
            world.start(0, role, world.signers.clone());
            reply = world.take_over_and_pay("power")?;
        }
        assert!(is_saved(&reply), "{role:?} {number} {is_gone}: {reply:?}");
        assert_eq!(world.engine(0).summary().gone_until_ms, None);
    }
    Ok(())
}

#[test]
fn nor_do_they_hide_a_forgotten_key_from_a_wallet_that_is_paused_or_lied_to() -> Verdict {
    for (seed, (role, number)) in
        (0..).zip(followers().chain(followers()).filter(|it| it.1 != MAIN))
    {
        let (mut world, forgotten) = World::followed(seed, role, false)?;
        match seed < 4 {
            true => world.wallets[0].frozen_until_us = world.agenda.now_us() + SECOND_US,
            false => world.wallets[0].is_lied_to = true,
        }
        let to = account(number).address;
        world.disowned = world.sweep_in_strangers(to)?;
        world.wait(1)?;
        world.send_all(forgotten, to, Memo::Moved)?;
        assert!(is_held_for_former(&world.take_over_and_pay("rent")?));
        world.serve(0)?;
        assert!(is_held_for_former(&world.pay(0, "rent", MAIN)?));
        world.signers[SIDE].formers.push(forgotten);
        world.serve(0)?;
        assert!(is_saved(&world.cancel(0, "rent")?));
    }
    Ok(())
}

fn is_held_for_former(reply: &Reply) -> bool {
    let state = reply.as_ref().map(|it| it.state);
    awaits_former(reply)
        || matches!(state, Ok(State::Pending(Delay::Barred(Bar::UnlistedFormer(..)))))
}
