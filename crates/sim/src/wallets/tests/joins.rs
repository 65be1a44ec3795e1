//! An id has ended unpaid in one of the firm's books, and a thief pays it in another.

use super::*;

impl World {
    /// The link that makes a thief's book look like a wallet's.
    fn feign_adoptions(&mut self, account: Address) -> Verdict {
        let of = Scope { head: self.head.id, account };
        let note = Note::Memos { of, heir: None, digest: None, vouches: Vouches::ALL };
        self.link_as_thief(account, note)
    }

    /// `rent` is cancelled in the side account's book, and looted in the main one, which then adopts it.
    /// The second wallet has a new journal, and disowns the thief's adoption.
    fn after_a_join(seed: u64) -> Verdict<Self> {
        Self::after_a_join_with(seed, |world| world.pay_as_thief("rent"))
    }

    fn after_a_join_with(seed: u64, rob: impl Fn(&mut Self) -> Verdict) -> Verdict<Self> {
        let mut world = World::scripted(seed, true)?;
        world.invoice("rent", 5);
        world.start(0, Role::Service, vec![account(SIDE)]);
        assert!(has_ended(Unpaid::Cancelled)(&world.cancel(0, "rent")?));
        world.wallets[0].engine = None;
        world.feign_adoptions(world.address(MAIN))?;
        world.disowned.push(world.head.record(world.address(MAIN)).last);
        rob(&mut world)?;
        world.rekey(SIDE, Some(world.address(MAIN)))?;
        world.serve(1).map(|()| world)
    }

    /// The reply of a new journal, which lacks the adoptions of the main account's closed book.
    fn after_a_copy_from(seed: u64, payer: usize) -> Verdict<Reply> {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.lose_history();
        world.wait(2)?;
        world.invoice("rent", 5);
        assert!(has_ended(Unpaid::Cancelled)(&world.cancel(0, "rent")?));
        world.invoices.all.get_mut("rent").unwrap().orders.swap(0, payer);
        world.wallets[0].engine = None;
        world.bind_to_one_book(true)?;
        world.feign_adoptions(world.address(SIDE))?;
        world.pay_as_ordered(&[owner()], world.address(SIDE), "rent")?;
        world.serve(1)?;
        world.pay(1, "rent", 0)
    }
}

#[test]
fn a_resend_gets_its_own_ending_although_a_joined_book_pays_another_order() {
    let story = |seed| {
        let mut world = World::after_a_join(seed)?;
        let reply = world.pay(1, "rent", SIDE)?;
        assert_eq!(reply.as_ref().unwrap().other_payments, world.invoices.all["rent"].loot);
        world.serve(1)?;
        assert_eq!(world.look(1, "rent")?, reply);
        Ok(reply)
    };
    let rule = "wallet-stops-an-order-for-another-payment";
    assert_needs(rule, Promise::W3, story, has_ended(Unpaid::Cancelled));
}

#[test]
fn another_order_does_not_fail_an_id_that_one_of_two_honest_books_has_paid() {
    for from in [MAIN, SIDE] {
        let story = |seed| {
            let mut world = World::scripted(seed, true)?;
            world.invoice("rent", 5);
            world.start(0, Role::Service, vec![account(SIDE)]);
            world.wait(2)?;
            let cancellation = Note::Unpaid(IdHash::of("rent"), Unpaid::Cancelled);
            world.link_as_thief(world.address(SIDE), cancellation)?;
            world.wallets[0].disk = Default::default();
            world.start(0, Role::Service, vec![account(MAIN)]);
            assert!(is_saved(&world.pay(0, "rent", MAIN)?));
            world.wallets[0].engine = None;
            world.rekey(SIDE, Some(world.address(MAIN)))?;
            world.serve(1)?;
            let other = Order::new(world.address(from), Output::new(8, outsider("payee")));
            let _ = world.engine(1).request(Request::new("rent".into(), Action::Pay(other)));
            world.pay(1, "rent", MAIN)
        };
        assert_needs("wallet-lets-any-order-undo-a-payment", Promise::W2, story, is_saved);
    }
}

/// The payment may have been another wallet's, whose caller must not pay again.
#[test]
fn the_order_that_a_joined_book_has_paid_is_never_called_unpaid() -> Verdict {
    for is_first in [true, false] {
        let mut world = World::after_a_join(0)?;
        let book = world.address(MAIN);
        let link = world.head.links[&book].iter().find(|it| !it.1.body.outputs.is_empty());
        let order = Order::new(book, link.unwrap().1.body.outputs[0].clone());
        let request = Request::new("rent".into(), Action::Pay(order));
        if is_first {
            let mut asks = world.order_for(1, "rent", SIDE);
            asks.only_asks = true;
            assert!(has_ended(Unpaid::Cancelled)(&world.engine(1).request(asks).unwrap()));
            assert!(is_saved(&world.engine(1).request(request).unwrap()));
        } else {
            assert!(has_ended(Unpaid::Cancelled)(&world.pay(1, "rent", SIDE)?));
            assert!(matches!(world.engine(1).request(request).unwrap(), Err(Refusal::Conflict(_))));
        }
    }
    Ok(())
}

/// A thief's cancellation before the firm's payment looks the same: see
/// `journal/decisions/endings-behind-a-gap.md`.
#[test]
#[should_panic(expected = "known issue: an id reads stopped after a join")]
fn a_look_gets_the_first_ending_although_a_joined_book_pays_its_id() {
    let mut world = World::after_a_join(0).unwrap();
    world.disowned.clear();
    world.serve(1).unwrap();
    let reply = world.look(1, "rent");
    let is_right = reply.is_ok_and(|it| has_ended(Unpaid::Cancelled)(&it));
    assert!(is_right, "known issue: an id reads stopped after a join");
}

/// So it does here.
#[test]
#[should_panic(expected = "known issue: a thief's copy reads saved")]
fn a_cancellation_stands_against_a_copy_in_a_joined_book() {
    let copy = |world: &mut World| world.pay_as_ordered(&[owner()], world.address(MAIN), "rent");
    let reply = World::after_a_join_with(0, copy).unwrap().pay(1, "rent", MAIN);
    assert!(reply.is_ok_and(|it| !is_saved(&it)), "known issue: a thief's copy reads saved");
}

#[test]
fn a_cancellation_stands_against_a_copy_from_its_books_account_although_its_adoptions_are_gone() {
    let story = |seed| World::after_a_copy_from(seed, MAIN);
    let rule = "wallet-takes-a-closed-book-for-a-strangers";
    assert_needs(rule, Promise::W2, story, has_ended(Unpaid::Cancelled));
}

/// So does the firm's own payment, in a book that was then joined.
#[test]
#[should_panic(expected = "known issue: a thief's copy reads saved")]
fn a_cancellation_stands_against_a_copy_from_another_account_although_its_adoptions_are_gone() {
    let reply = World::after_a_copy_from(0, SIDE).unwrap();
    assert!(!is_saved(&reply), "known issue: a thief's copy reads saved");
}

#[test]
fn a_joined_book_whose_empty_first_link_is_gone_puts_no_id_in_doubt() {
    for has_more in [false, true] {
        let doubts = || {
            let mut world = World::scripted(0, true)?;
            world.start(0, Role::Service, vec![account(MAIN)]);
            world.wait(2)?;
            let side = world.address(SIDE);
            assert!(world.run_now(&witnessed(Link::empty_first(world.head.id, side), [owner()]))?);
            world.wait(2)?;
            world.lose_history();
            if has_more {
                world.link_as_thief(side, Note::Nonce(0))?;
            }
            world.rekey(SIDE, Some(world.address(MAIN)))?;
            world.serve(0)?;
            let summary = world.engine(0).summary();
            assert_eq!(summary.standing, Standing::Current);
            Verdict::Ok(summary.gone_until_ms.is_some())
        };
        assert!(!doubts().unwrap());
        assert_eq!(with_mutant("wallet-misses-an-empty-link", || doubts().unwrap()), Some(true));
    }
}
