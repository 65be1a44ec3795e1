//! What an archive or a member leaves out must not pass for all there is.

use headwater_format::{Entry, Offer};

use super::*;

#[test]
fn an_archive_that_begins_after_a_books_last_link_does_not_show_that_book_empty() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.invoice("rent", 5);
        assert!(is_saved(&world.pay(0, "rent", MAIN)?));
        world.lose_history();
        world.settle();
        world.wait(2)?;
        world.wallets[1].disk.0.borrow_mut().is_narrow = true;
        world.go_to_next_head()?;
        world.serve(0)?;
        world.wallets[1].disk = Default::default();
        world.serve(1)?;
        world.pay(1, "rent", MAIN)
    };
    assert_needs("wallet-takes-an-archive-for-whole", Promise::W2, story, is_too_old);
}

#[test]
fn a_stopped_id_stays_so_when_a_thief_pays_it_in_a_new_book_that_has_adopted_nothing_yet() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.end_and_pay_in_a_new_book("rent", Unpaid::Stopped)?;
        world.serve(0)?;
        world.serve(1)?;
        world.pay(1, "rent", MAIN)
    };
    assert_needs(
        "wallet-believes-a-copy-in-another-book",
        Promise::W2,
        story,
        has_ended(Unpaid::Stopped),
    );
}

#[test]
fn a_liar_has_no_id_paid_again_by_leaving_out_links() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        let ids = ["water", "rent", "power", "wages"];
        for id in ids {
            world.invoice(id, 5);
            assert!(is_saved(&world.pay(0, id, MAIN)?));
            if id == ids[0] {
                world.lose_history();
                world.wait(1)?;
            }
        }
        world.wallets[0].engine = None;
        for _ in 0..10 {
            (world.wallets[1].disk, world.wallets[1].is_lied_to) = (Default::default(), true);
            world.serve(1)?;
            ids.into_iter().try_for_each(|id| world.send(1, id, MAIN).map(drop))?;
            world.wait(2)?;
        }
        world.send(1, ids[0], MAIN)
    };
    for rule in ["wallet-takes-any-links", "wallet-believes-where-a-gap-ends"] {
        assert_needs(rule, Promise::W1, story, is_too_old);
    }
}

#[test]
fn nor_by_dating_memos_that_are_gone_too_early() {
    let story = |seed| {
        let mut world = World::scripted(seed, false)?;
        (0..8).try_for_each(|_| world.run_round(&[]).map(drop))?;
        world.wait(1)?;
        world.pay_as_before("rent", MAIN)?;
        world.lose_history();
        world.upgrade()?;
        world.wallets[0].is_lied_to = true;
        world.start(0, Role::Service, vec![account(MAIN)]);
        world.wait(5)?;
        world.wallets[0].is_lied_to = false;
        world.pay(0, "rent", MAIN)
    };
    assert_needs("wallet-dates-a-gap-by-any-header", Promise::W1, story, is_too_old);
}

#[test]
fn a_liar_cannot_call_an_open_offer_gone() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        let (maker, taker) = (world.address(SIDE), world.address(MAIN));
        world.wallets[0].is_lied_to = true;
        world.serve(0)?;
        for number in 0..8 {
            let [reserve, capture] = ["reserve", "capture"].map(|it| format!("{it}-{number}"));
            let offer = Offer { taker, price: None, until: Some(1 << 20) };
            let order = Order::offering(Entry::new(5, maker), offer, reserve.clone().into());
            world.insist(reserve, order.unwrap())?;
            let offered = *world.invoices.offers.last().unwrap();
            let order = Order::ending(offered, Kind::Capture, None, capture.clone().into());
            world.insist(capture, order.unwrap())?;
        }
        world.look(0, "capture-7")
    };
    assert_needs("wallet-asks-one-member-for-offers", Promise::W2, story, is_saved);
}

impl World {
    fn insist(&mut self, id: String, order: Order) -> Verdict {
        self.invoice(&id, 5);
        self.invoices.all.get_mut(&id).unwrap().orders = vec![order];
        self.await_final(0..1, vec![id])
    }
}
