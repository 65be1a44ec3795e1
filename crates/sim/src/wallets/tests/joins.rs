//! An id has ended unpaid in one of the firm's books, and a thief pays it in another.

use super::*;

impl World {
    /// The link that makes a thief's book look like a wallet's.
    pub(super) fn feign_adoptions(&mut self, account: Address) -> Verdict {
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
            let is_unpaid = matches!(reply, Ok(_) | Err(Refusal::Conflict(_))) && !is_saved(&reply);
            require!(W2, !is_unpaid, "rent is paid, and reads {reply:?}");
            Ok(reply)
        };
        assert_needs("wallet-lets-any-order-undo-a-payment", Promise::W2, story, has_rivals);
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
            assert!(has_rivals(&world.engine(1).request(request).unwrap()));
        } else {
            assert!(has_ended(Unpaid::Cancelled)(&world.pay(1, "rent", SIDE)?));
            assert!(matches!(world.engine(1).request(request).unwrap(), Err(Refusal::Conflict(_))));
        }
    }
    Ok(())
}

/// So a new journal can only say that it does not know. See `journal/decisions/endings-behind-a-gap.md`.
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
        assert!(has_rivals(&reply), "{reply:?}");
        let endings = |links: Vec<Body>| {
            let is_adoption = |it: &Body| {
                let note = it.link().and_then(|it| Note::read(&it.note));
                matches!(note, Some(Note::Book { .. }))
            };
            Vec::from_iter(links.into_iter().take_while(|it| !is_adoption(it)))
        };
        seen.push(([MAIN, SIDE].map(|it| endings(world.links_of(it))), reply));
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
    assert_needs("wallet-believes-a-copy-in-another-book", Promise::W2, story, has_rivals);
}

/// Only the book tells the wallet of the side account. Its record shows that the firm has closed it.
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
        assert_needs("wallet-knows-only-the-books-that-it-lists", Promise::W3, story, is_saved);
    }
}

#[test]
fn nor_is_a_thiefs_payment_told_as_the_ids_own_there() {
    for is_paid in [true, false] {
        let story = |seed| {
            let mut world = World::scripted(seed, true)?;
            world.invoice("rent", 5);
            world.start(0, Role::Service, vec![account(SIDE)]);
            let _ = if is_paid { world.pay(0, "rent", SIDE)? } else { world.cancel(0, "rent")? };
            world.wallets[0].engine = None;
            world.feign_adoptions(world.address(MAIN))?;
            world.pay_as_thief("rent")?;
            world.rekey(SIDE, Some(world.address(MAIN)))?;
            world.serve(0)?;
            world.start(1, Role::Command, vec![account(MAIN)]);
            world.wait(2)?;
            world.look(1, "rent")
        };
        let names_it =
            |it: &Reply| matches!(it, Err(Refusal::Rivals { payments }) if payments.len() == 1);
        let names_other =
            |it: &Reply| is_saved(it) && it.as_ref().is_ok_and(|it| it.other_payments.len() == 1);
        match is_paid {
            true => assert_always(story, names_other),
            false => assert_always(story, names_it),
        }
    }
}

/// A thief ends `rent` in its own book, and adopts that once the firm has ended the id.
fn after_a_false_join(seed: u64, is_paid: bool, begins: bool, closes: bool) -> Verdict<World> {
    let mut world = World::scripted(seed, true)?;
    world.serve(0)?;
    world.invoice("rent", 5);
    if begins {
        world.begin_planting_as_a_wallet()?;
    }
    world.plant("rent")?;
    let _ = if is_paid { world.pay(0, "rent", MAIN)? } else { world.cancel(0, "rent")? };
    if closes {
        world.join_as_planter(world.address(MAIN))?;
    }
    let of = Scope { head: world.head.id, account: outsider("planter") };
    world.link_as_thief(world.address(MAIN), Note::Book { of, last: None })?;
    Ok(world)
}

#[test]
fn an_ending_stays_when_a_thief_adopts_an_older_one_that_no_wallet_would_have() {
    for (rule, begins) in
        [("wallet-takes-any-book-for-a-wallets", false), ("wallet-joins-open-books", true)]
    {
        for is_paid in [false, true] {
            let story = |seed| {
                let mut world = after_a_false_join(seed, is_paid, begins, !begins)?;
                // A service would go by the book's owner.
                world.start(1, Role::Command, vec![account(MAIN)]);
                for _ in 0..200 {
                    world.run_us(SECOND_US / 200)?;
                    let _ = world.look_with_date(1, "rent")?;
                }
                world.look_with_date(1, "rent")
            };
            let is_right = |it: &Reply| match is_paid {
                true => is_saved(it),
                false => has_ended(Unpaid::Cancelled)(it),
            };
            assert_needs(rule, Promise::W3, story, is_right);
        }
    }
}

/// Its links and records are then those of an account with another owner that has truly joined.
#[test]
fn an_ending_stays_when_a_thief_joins_as_an_owner_would() {
    for is_paid in [false, true] {
        let story = |seed| {
            let mut world = after_a_false_join(seed, is_paid, true, true)?;
            world.serve(1)?;
            let reply = world.look_with_date(1, "rent")?;
            assert_eq!(reply.as_ref().unwrap().other_payments, world.invoices.all["rent"].loot);
            Ok(reply)
        };
        let is_right = |it: &Reply| match is_paid {
            true => is_saved(it),
            false => has_ended(Unpaid::Cancelled)(it),
        };
        assert_needs("wallet-weighs-any-owners-ending", Promise::W3, story, is_right);
    }
}

/// The firm has paid `rent` under another owner key, and a thief has ended it in the book that
/// this account then joins. The second wallet's file lacks the account.
fn after_a_true_join(seed: u64, role: Role, is_former: bool, thiefs: Note) -> Verdict<Reply> {
    let mut world = World::scripted(seed, true)?;
    let (book, old) = (world.address(MAIN), outsider("planter"));
    world.invoice("rent", 5);
    world.begin_planting_as_a_wallet()?;
    world.link_as_planter(Note::Paid(IdHash::of("rent")))?;
    world.feign_adoptions(book)?;
    world.link_as_thief(book, thiefs)?;
    world.join_as_planter(book)?;
    let of = Scope { head: world.head.id, account: old };
    world.link_as_thief(book, Note::Book { of, last: None })?;
    let heir = is_former.then_some(book);
    world.link_as_thief(book, Note::Memos { of, heir, digest: None, vouches: Vouches::ALL })?;
    world.start(1, role, vec![account(MAIN)]);
    world.wait(2)?;
    let reply = world.resend_unchecked(1, "rent");
    let has_no_status = matches!(reply, Err(Refusal::Rivals { .. }));
    require!(W2, has_no_status, "rent is paid, and reads {reply:?}");
    Ok(reply)
}

#[test]
fn another_owners_payment_counts_at_a_command_and_if_the_book_calls_its_address_a_former_one() {
    let rent = IdHash::of("rent");
    let (cancels, pays) = (Note::Unpaid(rent, Unpaid::Cancelled), Note::Paid(rent));
    for (rule, role, thiefs) in [
        ("wallet-takes-a-command-for-a-service", Role::Command, cancels),
        ("wallet-hides-an-older-payment", Role::Command, cancels),
        ("wallet-hides-an-older-ending", Role::Command, pays),
        ("wallet-takes-a-former-for-a-stranger", Role::Service, cancels),
    ] {
        let story = |seed| after_a_true_join(seed, role, role == Role::Service, thiefs);
        let count = 1 + usize::from(thiefs == pays);
        let names_all =
            |it: &Reply| matches!(it, Err(Refusal::Rivals { payments }) if payments.len() == count);
        assert_needs(rule, Promise::W2, story, names_all);
    }
}

#[test]
fn a_command_tells_the_firms_ending_once_that_thief_is_disowned() -> Verdict {
    for seed in 0..SEEDS {
        let mut world = after_a_false_join(seed, true, true, true)?;
        let look = |world: &mut World| {
            world.start(1, Role::Command, vec![account(MAIN)]);
            world.wait(2)?;
            world.look_with_date(1, "rent")
        };
        assert!(matches!(look(&mut world)?, Err(Refusal::Rivals { .. })));
        assert!(is_saved(&world.look_with_date(0, "rent")?));
        world.disowned.push(world.head.record(world.address(MAIN)).last);
        assert!(is_saved(&look(&mut world)?));
    }
    Ok(())
}

/// The wallet of the side account has told `cancelled`, or that of the main one `saved`.
#[test]
fn a_new_journal_tells_no_status_for_an_id_that_two_joined_books_have_ended() {
    let story = |seed| {
        let mut world = World::after_a_join(seed)?;
        world.disowned.clear();
        world.serve(1)?;
        let look = Request { action: Action::Look, ..world.order_for(1, "rent", SIDE) };
        let reply = world.engine(1).request(look).unwrap();
        require!(W2, reply.is_err(), "rent was cancelled, and reads {reply:?}");
        world.disowned.extend(&world.invoices.all["rent"].loot);
        world.serve(1)?;
        assert!(has_ended(Unpaid::Cancelled)(&world.look_with_date(1, "rent")?));
        Ok(reply)
    };
    assert_needs("wallet-calls-rivals-stopped", Promise::W2, story, has_rivals);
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
    assert_needs("wallet-believes-a-copy-in-another-book", Promise::W2, story, has_rivals);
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

/// The side account's wallet finds its memos adopted, through the main account's book.
#[test]
fn a_payment_stands_although_its_book_had_adopted_the_one_that_it_joins() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        let [main, side] = [MAIN, SIDE].map(|it| world.address(it));
        let [of, book] = [side, main].map(|account| Scope { head: world.head.id, account });
        let memos = Note::Memos { of, heir: None, digest: None, vouches: Vouches::ALL };
        world.link_as_thief(main, memos)?;
        world.feign_adoptions(main)?;
        world.link_as_thief(side, Note::Book { of: book, last: None })?;
        world.start(0, Role::Service, vec![account(SIDE)]);
        world.invoice("rent", 5);
        assert!(is_saved(&world.pay(0, "rent", SIDE)?));
        world.wallets[0].engine = None;
        world.link_as_thief(main, Note::Unpaid(IdHash::of("rent"), Unpaid::Cancelled))?;
        world.rekey(SIDE, Some(main))?;
        world.serve(1)?;
        world.pay(1, "rent", SIDE)
    };
    assert_needs("wallet-skips-a-circle", Promise::W2, story, is_saved);
}

#[test]
fn a_book_that_has_grown_since_a_thief_adopted_it_is_adopted_again() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        let of = Scope { head: world.head.id, account: world.address(SIDE) };
        world.start(0, Role::Service, vec![account(SIDE)]);
        world.wait(2)?;
        world.link_as_thief(world.address(MAIN), Note::Book { of, last: None })?;
        world.invoice("rent", 5);
        assert!(is_saved(&world.pay(0, "rent", SIDE)?));
        world.rekey(SIDE, Some(world.address(MAIN)))?;
        world.serve(0)?;
        world.start(1, Role::Service, vec![account(MAIN)]);
        world.pay(1, "rent", MAIN)
    };
    let is_known = |it: &Reply| matches!(it, Err(Refusal::Conflict(_)));
    assert_needs("wallet-rests-on-an-early-adoption", Promise::W1, story, is_known);
}

/// Each start asks for its gaps again. The side account's book was empty once, which a liar can prove.
#[test]
fn a_liar_does_not_close_the_gap_in_an_adopted_book_by_an_old_record() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        (0..20).try_for_each(|_| world.run_round(&[]).map(drop))?;
        world.invoice("rent", 5);
        world.start(0, Role::Service, vec![account(SIDE)]);
        assert!(is_saved(&world.pay(0, "rent", SIDE)?));
        world.lose_history();
        world.rekey(SIDE, Some(world.address(MAIN)))?;
        world.serve(0)?;
        world.wallets[0].engine = None;
        for is_lied_to in [false, true, true, true, false] {
            world.wallets[1].is_lied_to = is_lied_to;
            world.start(1, Role::Service, vec![account(MAIN)]);
            world.wait(2)?;
        }
        world.pay(1, "rent", MAIN)
    };
    let is_refused = |it: &Reply| matches!(it, Err(Refusal::HistoryGone { .. }));
    assert_needs("wallet-takes-an-end-from-before-an-adoption", Promise::W1, story, is_refused);
}
