//! A listing leaves out another wallet's entry, which is older than all history that is left.

use super::*;

/// The first wallet has not read the second one's sweep.
fn two_that_pay() -> Verdict<World> {
    let mut world = World::with_balances([0, 1000])?;
    world.liar.is_believed = false;
    let side = world.signers[SIDE].clone();
    world.start_with(SERVICE, Role::Service, vec![side.clone()]);
    world.wait(5)?;
    world.wallets[SERVICE].is_frozen = true;
    let hidden = world.head.coins(side.address);
    world.forget_all();
    world.fund(SIDE, 100)?;
    let mut shown = world.head.coins(side.address);
    shown.retain(|it| !hidden.contains(it));
    world.liar.listing = Some((world.head.saved(), shown));
    world.start_with(COMMAND, Role::Service, vec![side]);
    world.wait(5)?;
    world.liar.listing = None;
    Ok(world)
}

#[test]
fn a_wallet_sweeps_again_once_an_entry_that_its_listing_lacked_is_spent() {
    let story = || -> Verdict<usize> {
        let mut world = two_that_pay()?;
        let address = world.signers[SIDE].address;
        let hidden = world.head.coins(address).into_iter().find(|it| it.amount == 1000).unwrap();
        let body = Body::new(vec![hidden.id], vec![Output::new(1000, address)]);
        world.offer(body.sign([&world.owner]));
        world.wait(5)?;
        Ok(world.head.memos(address).filter(|it| matches!(it, Memo::Sweep { .. })).count())
    };
    assert_eq!(story().unwrap(), 3);
    assert_eq!(with_mutant("wallet-ignores-hidden-entries", story).unwrap().unwrap(), 2);
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(
        expected = "known issue: two wallets pay from entries that a listing kept apart"
    )]
    fn an_id_is_paid_once_although_a_listing_hides_entries_older_than_history() {
        let mut world = two_that_pay().unwrap();
        world.order_rent(COMMAND, SIDE).unwrap();
        world.filling_until_us = u64::MAX;
        world.thaw(SERVICE);
        let resent = world.order_rent(SERVICE, SIDE);
        assert!(
            resent.is_ok(),
            "known issue: two wallets pay from entries that a listing kept apart"
        );
    }
}
