//! A listing leaves out another wallet's entry, which is older than all history that is left.

use headwater_wallet_engine::Coin;

use super::*;

impl World {
    fn hide_from_listings(&mut self, hidden: &[Coin]) {
        let mut shown = self.head.coins(self.signers[SIDE].address);
        shown.retain(|it| !hidden.contains(it));
        self.liar.listing = Some((self.head.saved(), shown));
    }
}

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
    world.hide_from_listings(&hidden);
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
    use headwater_format::decode;
    use headwater_wallet_engine::{Event, HeadStatus};

    use super::*;
    use crate::wallets::world::VALID_BLOCKS;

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

    /// No wait of the second wallet's would help here.
    #[test]
    #[should_panic(expected = "known issue: a payment that a member held back outlasts a sweep")]
    fn an_id_is_paid_once_although_a_listing_hides_the_entry_of_a_payment_that_is_held_back() {
        let mut world = World::with_balances([0, 1000]).unwrap();
        world.liar.is_believed = false;
        let side = world.signers[SIDE].clone();
        world.start_with(SERVICE, Role::Service, vec![side.clone()]);
        world.wait(5).unwrap();
        world.forget_all();
        let [order, _] = world.open_rent();

        // The member says that the main ledger is far ahead, and passes on nothing that is signed.
        let (now_ms, mut first) =
            (world.now_us() / 1000, world.wallets[SERVICE].engine.take().unwrap());
        let (valid_from, valid_until) = (world.head.height, 1 << 40);
        let status = HeadStatus { is_settled: false, needs_ledger: false, valid_from, valid_until };
        first.handle(now_ms, Event::Status(status)).unwrap();
        first.request(Request { created_at_ms: None, ..order.clone() }).unwrap().unwrap();
        let held_back = first.poll(now_ms).unwrap().transfers;

        let hidden = world.head.coins(side.address);
        world.fund(SIDE, 100).unwrap();
        world.hide_from_listings(&hidden);
        world.start_with(COMMAND, Role::Service, vec![side]);
        world.wait(2 * HOUR_S).unwrap();
        world.head.height += 10 * VALID_BLOCKS;
        world.hide_from_listings(&hidden);
        assert!(world.ends(COMMAND, order).unwrap());

        world.wallets[COMMAND].is_frozen = true;
        let passed_on = held_back.into_iter().try_for_each(|(_, bytes)| {
            world.offer(decode(&bytes).unwrap());
            world.wait(1)
        });
        assert!(
            passed_on.is_ok(),
            "known issue: a payment that a member held back outlasts a sweep"
        );
    }
}
