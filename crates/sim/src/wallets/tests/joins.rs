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

    /// Past the checks, which know the id's first ending where no wallet can.
    fn resend_unchecked(&mut self, wallet: usize, id: &str) -> Reply {
        let request = self.order_for(wallet, id, MAIN);
        self.engine(wallet).request(request).unwrap()
    }

    fn links_of(&self, account: usize) -> Vec<Body> {
        self.head.links[&self.address(account)].iter().map(|it| it.1.body.clone()).collect()
    }

    /// A thief with the key can write all that a wallet would.
    fn write_as_thief(&mut self, links: Vec<Body>) -> Verdict {
        for link in links.into_iter().map(|it| witnessed(it, [owner()])) {
            self.invoices.all.get_mut("rent").unwrap().copies.push(link.id());
            assert!(self.run_now(&link)?);
        }
        Ok(())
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
            let reply = world.resend_unchecked(1, "rent");
            let is_unpaid = reply.is_err() || has_ended(Unpaid::Cancelled)(&reply);
            require!(W2, !is_unpaid, "rent is paid, and reads {reply:?}");
            Ok(reply)
        };
        assert_needs("wallet-lets-any-order-undo-a-payment", Promise::W2, story, is_in_doubt);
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
            assert!(is_in_doubt(&world.engine(1).request(request).unwrap()));
        } else {
            assert!(has_ended(Unpaid::Cancelled)(&world.pay(1, "rent", SIDE)?));
            assert!(matches!(world.engine(1).request(request).unwrap(), Err(Refusal::Conflict(_))));
        }
    }
    Ok(())
}

/// The limit that `journal/decisions/endings-behind-a-gap.md` argues for.
#[test]
fn two_joined_books_have_the_same_links_whichever_of_them_had_the_thief() -> Verdict {
    let [mut cancelled, mut paid] = [World::scripted(0, true)?, World::scripted(0, true)?];
    for world in [&mut cancelled, &mut paid] {
        world.invoice("rent", 5);
    }
    cancelled.start(0, Role::Service, vec![account(SIDE)]);
    let cancellation = cancelled.cancel(0, "rent")?;
    paid.write_as_thief(cancelled.links_of(SIDE))?;
    paid.start(0, Role::Service, vec![account(MAIN)]);
    let payment = paid.pay(0, "rent", MAIN)?;
    cancelled.write_as_thief(paid.links_of(MAIN))?;
    assert!(has_ended(Unpaid::Cancelled)(&cancellation) && is_saved(&payment));

    let mut seen = Vec::new();
    for (mut world, told) in [(cancelled, cancellation), (paid, payment)] {
        world.wallets[0].engine = None;
        world.rekey(SIDE, Some(world.address(MAIN)))?;
        (0..2).try_for_each(|wallet| world.serve(wallet))?;
        // The journal that has told an ending keeps it.
        assert_eq!(world.look(0, "rent")?.map(|it| it.state), told.map(|it| it.state));
        let reply = world.resend_unchecked(1, "rent");
        assert!(is_in_doubt(&reply), "{reply:?}");
        let endings = |links: Vec<Body>| {
            let is_adoption = |it: &Body| {
                let note = it.link().and_then(|it| Note::read(&it.note));
                matches!(note, Some(Note::Book { .. }))
            };
            Vec::from_iter(links.into_iter().take_while(|it| !is_adoption(it)))
        };
        seen.push((
            [MAIN, SIDE].map(|it| endings(world.links_of(it))),
            reply.unwrap().other_payments,
        ));
    }
    assert_eq!(seen[0], seen[1]);
    Ok(())
}

#[test]
fn a_copy_in_a_joined_book_does_not_read_saved() {
    let story = |seed| {
        let copy =
            |world: &mut World| world.pay_as_ordered(&[owner()], world.address(MAIN), "rent");
        let reply = World::after_a_join_with(seed, copy)?.resend_unchecked(1, "rent");
        require!(W2, !is_saved(&reply), "rent was cancelled, and reads saved");
        Ok(reply)
    };
    assert_needs("wallet-believes-a-copy-in-another-book", Promise::W2, story, is_in_doubt);
}

/// Only the book tells the wallet of the side account, which a thief's book could be as well.
#[test]
fn no_cancellation_is_told_beside_an_older_payment_in_a_book_that_was_joined_later() {
    let story = |seed, role| {
        let mut world = World::scripted(seed, true)?;
        world.invoice("rent", 5);
        world.start(0, Role::Service, vec![account(SIDE)]);
        assert!(is_saved(&world.pay(0, "rent", SIDE)?));
        world.wallets[0].engine = None;
        let book = world.address(MAIN);
        world.feign_adoptions(book)?;
        world.link_as_thief(book, Note::Unpaid(IdHash::of("rent"), Unpaid::Cancelled))?;
        world.rekey(SIDE, Some(book))?;
        world.serve(0)?;
        world.start(1, role, vec![account(MAIN)]);
        world.wait(2)?;
        world.look(1, "rent")
    };
    for role in [Role::Command, Role::Service] {
        let story = |seed| story(seed, role);
        assert_needs("wallet-hides-an-older-payment", Promise::W2, story, is_in_doubt);
    }
}

#[test]
#[should_panic(expected = "known issue: a thief's adopted payment stops a cancelled id")]
fn a_cancellation_stays_when_a_thief_adopts_its_own_older_payment() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.invoice("rent", 5);
        let of = Scope { head: world.head.id, account: outsider("planter") };
        world.plant("rent")?;
        assert!(has_ended(Unpaid::Cancelled)(&world.cancel(0, "rent")?));
        world.link_as_thief(world.address(MAIN), Note::Book { of, last: None })?;
        world.serve(1)?;
        world.look_with_date(1, "rent")
    };
    let is_stopped = (0..SEEDS).any(|seed| is_in_doubt(&story(seed).unwrap()));
    assert!(!is_stopped, "known issue: a thief's adopted payment stops a cancelled id");
    assert_always(story, has_ended(Unpaid::Cancelled));
}

#[test]
fn a_cancellation_stands_against_a_copy_from_its_books_account_although_its_adoptions_are_gone() {
    let story = |seed| World::after_a_copy_from(seed, MAIN);
    let rule = "wallet-takes-a-closed-book-for-a-strangers";
    assert_needs(rule, Promise::W3, story, has_ended(Unpaid::Cancelled));
}

#[test]
fn a_copy_from_another_account_does_not_read_saved_although_its_books_adoptions_are_gone() {
    let story = |seed| World::after_a_copy_from(seed, SIDE);
    assert_needs("wallet-believes-a-copy-in-another-book", Promise::W2, story, is_in_doubt);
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
