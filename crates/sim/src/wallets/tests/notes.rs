//! A thief can write any note, so none makes an address the firm's.

use super::*;

impl World {
    /// Returns the link.
    fn name_heir(
        &mut self,
        book: Address,
        account: Address,
        heir: Option<Address>,
    ) -> Verdict<TransferId> {
        let of = Scope { head: self.head.id, account };
        self.link_as_thief(book, Note::Memos { of, heir, digest: None, vouches: Vouches::ALL })?;
        Ok(self.head.record(book).last)
    }
}

#[test]
fn an_address_that_only_notes_call_former_is_named_and_in_no_feed() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        let (book, own) = (world.address(MAIN), outsider("thief"));
        let links = [world.name_heir(book, own, None)?, world.name_heir(book, own, Some(book))?];
        world.wait(1)?;
        for wallet in 0..2 {
            world.serve(wallet)?;
            assert_eq!(world.engine(wallet).unlisted_formers(book), [own]);
        }
        world.disowned.extend(links);
        world.serve(0)?;
        assert_eq!(world.engine(0).unlisted_formers(book), []);
        world.invoice("rent", 5);
        world.pay(0, "rent", MAIN)
    };
    assert_needs("wallet-believes-any-heir", Promise::W2, story, is_saved);
}

#[test]
fn a_thiefs_heir_does_not_cut_short_the_feed_of_an_address_that_is_given_up_later() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.name_heir(world.address(MAIN), world.address(SIDE), Some(world.address(MAIN)))?;
        world.fund_now(world.address(SIDE), 7)?;
        let paid_in = world.head.saved();
        world.wait(1)?;
        let (former, heir) = (world.replace_side_key(2), world.address(SIDE));
        for wallet in 0..2 {
            world.serve(wallet)?;
            let [(address, end)] = world.engine(wallet).formers(heir).unwrap()[..] else {
                panic!()
            };
            require!(W2, address == former && end > Some(paid_in), "the feed lacks a payment");
        }
        world.invoice("rent", 5);
        world.pay(0, "rent", MAIN)
    };
    assert_needs("wallet-takes-the-first-heir", Promise::W2, story, is_saved);
}

#[test]
fn a_withdrawal_to_the_owner_of_an_unlisted_address_has_no_status() -> Verdict {
    let mut world = World::scripted(0, true)?;
    world.serve(0)?;
    let (book, own) = (world.address(MAIN), outsider("thief"));
    let to = |payee| Output { to_main_ledger: true, ..Output::new(500, payee) };
    world.fund_now(own, 500)?;
    let link = Link::new(book, own, Note::Paid(IdHash::of("payout")).bytes());
    let (last, coin) = (world.head.record(book).last, world.head.coins(own)[0].id);
    let body = link.into_body(world.head.id, last, vec![coin], vec![to(own)]);
    assert!(world.run_now(&witnessed(body, [owner(), own.owner]))?);
    world.name_heir(book, own, Some(book))?;
    world.serve(1)?;
    let order = Action::PayOwner(Order::new(book, to(Address::owner_only(owner()))));
    for (wallet, action) in [(0, Action::Look), (0, order.clone()), (1, order), (1, Action::Look)] {
        let reply = world.engine(wallet).request(Request::new("payout".into(), action)).unwrap();
        assert!(has_rivals(&reply), "{reply:?}");
    }
    Ok(())
}

#[test]
fn a_note_that_names_a_sub_account_counts_as_empty() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.invoice("rent", 5);
        world.serve(0)?;
        let of = Scope { head: world.head.id, account: outsider("thief").sub_account(1) };
        world.link_as_thief(world.address(MAIN), Note::Book { of, last: None })?;
        world.pay(0, "rent", MAIN)
    };
    assert_needs("wallet-follows-any-address", Promise::W3, story, is_saved);
}

#[test]
fn an_older_ending_in_a_thiefs_book_counts_only_from_its_adoption() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.invoice("rent", 5);
        world.plant("rent")?;
        assert!(is_saved(&world.pay(0, "rent", MAIN)?));
        let of = Scope { head: world.head.id, account: outsider("planter") };
        world.link_as_thief(world.address(MAIN), Note::Book { of, last: None })?;
        world.serve(1)?;
        world.look_with_date(1, "rent")
    };
    assert_needs("wallet-dates-strangers-endings", Promise::W3, story, is_saved);
}

#[test]
fn a_thiefs_adoption_does_not_let_a_wallet_with_a_stale_file_stop_an_id() {
    let story = |seed| {
        let (mut world, mut past) = (World::scripted(seed, false)?, Past::default());
        let stale = world.signers.clone();
        world.move_account(&mut past, SIDE)?;
        let output = world.invoice("rent", 5);
        world.earmark(&mut past, world.address(SIDE), IdHash::of("rent"), &output)?;
        world.upgrade()?;
        world.name_heir(world.address(MAIN), world.address(SIDE), None)?;
        world.start(1, Role::Service, stale);
        world.wait(2)?;
        world.serve(0)?;
        world.pay(0, "rent", SIDE)
    };
    assert_needs("wallet-lets-a-note-lift-a-move", Promise::W3, story, is_saved);
}

#[test]
fn a_link_vouches_for_nothing_once_it_is_disowned() {
    let story = |seed| {
        let mut world = World::scripted(seed, false)?;
        world.pay_as_before("rent", SIDE)?;
        world.move_account(&mut Past::default(), SIDE)?;
        world.signers[SIDE].formers.clear();
        world.upgrade()?;
        let link = world.name_heir(world.address(MAIN), world.address(SIDE), None)?;
        world.serve(0)?;
        world.disowned.push(link);
        world.serve(0)?;
        world.pay(0, "rent", SIDE)
    };
    let is_barred = |it: &Reply| matches!(it, Err(Refusal::Barred(Bar::UnlistedFormer(..))));
    assert_needs("wallet-keeps-disowned-vouches", Promise::W1, story, is_barred);
}

#[test]
fn a_disowned_payment_gives_way_to_the_cancellation_in_a_book_that_is_joined() -> Verdict {
    let mut world = World::scripted(0, true)?;
    world.invoice("rent", 5);
    for account_at in [MAIN, SIDE] {
        world.start(account_at, Role::Service, vec![account(account_at)]);
    }
    assert!(has_ended(Unpaid::Cancelled)(&world.cancel(SIDE, "rent")?));
    world.pay_as_thief("rent")?;
    world.rekey(SIDE, Some(world.address(MAIN)))?;
    world.disowned = world.invoices.all["rent"].loot.clone();
    world.serve(0)?;
    let reply = world.look(0, "rent")?;
    assert!(has_ended(Unpaid::Cancelled)(&reply));
    assert_eq!(reply.unwrap().other_payments, world.disowned);
    Ok(())
}

#[test]
fn a_status_that_was_told_stays_when_a_book_with_an_older_ending_is_joined() {
    let story = |seed, has_adopted| {
        let mut world = World::scripted(seed, true)?;
        world.invoice("rent", 5);
        if has_adopted {
            world.name_heir(world.address(SIDE), world.address(SIDE), None)?;
        }
        world.link_as_thief(
            world.address(SIDE),
            Note::Unpaid(IdHash::of("rent"), Unpaid::TooLittle),
        )?;
        world.start(0, Role::Service, vec![account(MAIN)]);
        assert!(has_ended(Unpaid::Cancelled)(&world.cancel(0, "rent")?));
        world.rekey(SIDE, Some(world.address(MAIN)))?;
        world.serve(0)?;
        world.look(0, "rent")
    };
    let stays = has_ended(Unpaid::Cancelled);
    (0..SEEDS).for_each(|seed| assert!(stays(&story(seed, false).unwrap())));
    assert_needs("wallet-takes-back-an-ending", Promise::W2, |seed| story(seed, true), stays);
}

#[test]
fn a_command_can_disown_a_services_memo_that_a_thief_wrote_after_the_sweep() -> Verdict {
    let mut world = World::scripted(0, false)?;
    let former = world.move_side_to(2)?;
    world.fund_now(former, 7)?;
    let memo = Some(Memo::Sweep { wallet: [9; 8], is_service: true });
    let forged = world.spend_all(former, &Default::default(), Vec::new(), memo)?.unwrap().id();
    world.upgrade()?;
    world.invoice("rent", 5);
    let run = |world: &mut World| {
        world.start(0, Role::Command, vec![world.signers[SIDE].clone()]);
        world.wait(2)?;
        world.pay(0, "rent", SIDE)
    };
    assert_eq!(run(&mut world)?, Err(Refusal::Barred(Bar::Served(former, Some(forged)))));
    world.disowned.push(forged);
    assert!(is_saved(&run(&mut world)?));
    Ok(())
}

#[test]
fn a_thiefs_note_does_not_lengthen_the_feed_of_an_address_that_was_swept_away() {
    for loses_history in [false, true] {
        let story = |seed| {
            let mut world = World::scripted(seed, false)?;
            let former = world.move_side_to(2)?;
            let swept = world.head.saved();
            world.head.gone_through = if loses_history { swept } else { 0 };
            world.upgrade()?;
            world.name_heir(world.address(MAIN), former, None)?;
            world.fund_now(former, 5000)?;
            world.serve(0)?;
            let heir = world.address(SIDE);
            let is_right = world.engine(0).formers(heir)
                == Some(vec![(former, (!loses_history).then_some(swept))]);
            require!(W2, is_right, "the feed has what a thief paid to a former address");
            world.invoice("rent", 5);
            world.pay(0, "rent", MAIN)
        };
        assert_needs("wallet-believes-a-former-was-in-use", Promise::W2, story, is_saved);
    }
}

#[test]
fn an_address_that_only_a_journal_of_0_6_0_calls_former_is_named_and_in_no_feed() {
    let story = |seed| {
        let (mut world, mut past) = (World::scripted(seed, false)?, Past::default());
        world.pay_as_before("rent", SIDE)?;
        let (sender, heir) = (world.move_account(&mut past, SIDE)?, world.address(SIDE));
        world.wallets[0].disk = world.old_journal(&past, 6, false);
        world.signers[SIDE].formers.clear();
        world.upgrade()?;
        for wallet in 0..2 {
            world.serve(wallet)?;
            require!(W2, world.engine(wallet).formers_of(heir).is_empty(), "nobody has listed it");
            assert_eq!(world.engine(wallet).unlisted_formers(heir), [sender]);
            assert!(is_saved(&world.pay(wallet, "rent", SIDE)?));
        }
        world.signers[SIDE].formers.push(sender);
        world.serve(0)?;
        assert_eq!(world.engine(0).formers_of(heir), [sender].into());
        world.pay(0, "rent", SIDE)
    };
    assert_needs("wallet-lists-an-old-journals-formers", Promise::W2, story, is_saved);
}

#[test]
fn an_address_that_only_a_journal_of_0_6_0_calls_former_makes_no_unpaid_order_saved() -> Verdict {
    for role in [Role::Service, Role::Command] {
        let (mut world, mut past) = (World::scripted(0, false)?, Past::default());
        world.pay_as_before("rent", SIDE)?;
        world.move_account(&mut past, SIDE)?;
        world.wallets[0].disk = world.old_journal(&past, 6, false);
        world.signers[SIDE].formers.clear();
        world.upgrade()?;
        world.serve(0)?;
        world.start(0, role, world.signers.clone());
        world.wait(2)?;
        let own = Order::new(world.address(SIDE), Output::new(5, outsider("landlord")));
        let reply = world.engine(0).request(Request::new("rent".into(), Action::Pay(own))).unwrap();
        assert!(matches!(reply, Err(Refusal::Conflict(_))), "{reply:?}");
        world.invoice("water", 5);
        assert!(is_saved(&world.pay(0, "water", SIDE)?));
    }
    Ok(())
}
