//! What a thief links before a book's first adoptions are complete comes after all that they adopt.

use super::*;
use crate::wallets::disk::{Disk, SharedDisk};
use crate::wallets::world::key;

impl World {
    fn scope(&self, account: Address) -> Scope {
        Scope { head: self.head.id, account }
    }

    fn link_as_stranger(&mut self, role: &'static str, note: Note) -> Verdict {
        let book = outsider(role);
        let (link, last) = (Link::new(book, book, note.bytes()), self.head.record(book).last);
        let body = link.into_body(self.head.id, last, Vec::new(), Vec::new());
        self.run_now(&witnessed(body, [key(role, 0).public()])).map(|is_saved| assert!(is_saved))
    }

    fn adopt_as_thief(&mut self, account: usize, role: &'static str) -> Verdict {
        let note = Note::Book { of: self.scope(outsider(role)), last: None };
        self.link_as_thief(self.address(account), note)
    }

    /// Only the book tells this command of the side account.
    fn look_by_command(&mut self, id: &str) -> Verdict<Reply> {
        self.serve(0)?;
        self.start(1, Role::Command, vec![account(MAIN)]);
        self.wait(2)?;
        self.look(1, id)
    }
}

#[test]
fn a_payment_stands_although_its_book_had_adopted_through_a_thiefs() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.wallets[0].engine = None;
        world.bind_to_one_book(true)?;
        let old_book = Note::Book { of: world.scope(world.address(MAIN)), last: None };
        world.link_as_stranger("thief", old_book)?;
        world.adopt_as_thief(SIDE, "thief")?;
        world.serve(0)?;
        world.invoice("rent", 5);
        assert!(is_saved(&world.pay(0, "rent", MAIN)?));
        world.link_as_stranger("planter", Note::Unpaid(IdHash::of("rent"), Unpaid::Cancelled))?;
        world.adopt_as_thief(SIDE, "planter")?;
        world.link_as_thief(world.address(SIDE), old_book)?;
        world.serve(1)?;
        let look = world.look(1, "rent")?;
        assert_eq!(world.pay(1, "rent", MAIN)?, look);
        Ok(look)
    };
    assert_needs("wallet-misses-a-completion", Promise::W2, story, is_saved);
}

#[test]
fn an_ending_stands_against_a_payment_in_a_book_that_never_adopted_anything() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.signers.push(account(2));
        world.end_and_pay_in_a_new_book("rent", Unpaid::Cancelled)?;
        world.bind_to_one_book(true)?;
        (0..2).try_for_each(|wallet| world.serve(wallet))?;
        world.pay(1, "rent", MAIN)
    };
    assert_needs(
        "wallet-believes-an-unfinished-book",
        Promise::W3,
        story,
        has_ended(Unpaid::Cancelled),
    );
}

#[test]
fn an_old_payment_stands_against_a_thiefs_early_stop_or_adoption_at_a_command() {
    for rule in ["wallet-believes-links-before-an-adoption", "wallet-believes-an-early-adoption"] {
        let story = |seed| {
            let (mut world, rent) = (World::scripted(seed, false)?, IdHash::of("rent"));
            world.pay_as_before("rent", SIDE)?;
            world.upgrade()?;
            if rule.ends_with("early-adoption") {
                world.link_as_stranger("planter", Note::Paid(rent))?;
                world.adopt_as_thief(MAIN, "planter")?;
            } else {
                world.link_as_thief(world.address(MAIN), Note::Unpaid(rent, Unpaid::Stopped))?;
            }
            // What the book adopts after an ending no longer has the first turn.
            world.link_as_thief(world.address(MAIN), Note::Paid(IdHash::of("loot")))?;
            world.look_by_command("rent")
        };
        assert_needs(rule, Promise::W3, story, is_saved);
    }
}

#[test]
fn a_stop_stands_against_a_payment_by_a_thief_who_has_made_the_new_books_adoptions() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.invoice("rent", 5);
        world.invoices.all.get_mut("rent").unwrap().orders.swap(0, seed as usize % 2);
        let [old, new] = [MAIN, SIDE].map(|it| world.address(it));
        world.link_as_thief(old, Note::Unpaid(IdHash::of("rent"), Unpaid::Stopped))?;
        world.wallets[0].engine = None;
        world.bind_to_one_book(true)?;
        let (of, vouches) = (world.scope(new), Vouches::ALL);
        world.link_as_thief(new, Note::Memos { of, heir: None, digest: None, vouches })?;
        world.pay_as_ordered(&[owner()], new, "rent")?;
        (0..2).try_for_each(|wallet| world.serve(wallet))?;
        world.pay(1, "rent", MAIN)
    };
    assert_always(story, has_ended(Unpaid::Stopped));
}

#[test]
fn an_ending_stands_against_that_thief_although_the_new_book_is_a_new_account() {
    for why in [Unpaid::Stopped, Unpaid::Cancelled] {
        let story = |seed| {
            let mut world = World::scripted(seed, true)?;
            world.invoice("rent", 5);
            let side = world.signers.pop().unwrap();
            if seed % 2 == 1 {
                // The payer is in the old book, and is not its account.
                world.signers.push(account(2));
                world.invoices.all.get_mut("rent").unwrap().orders[0].from = account(2).address;
            }
            world.serve(0)?;
            world.invoices.all.get_mut("rent").unwrap().is_cancelled = true;
            world.link_as_thief(world.address(MAIN), Note::Unpaid(IdHash::of("rent"), why))?;
            world.wallets[0].engine = None;
            world.signers.insert(SIDE, side);
            world.bind_to_one_book(true)?;
            let (of, vouches) = (world.scope(world.address(SIDE)), Vouches::ALL);
            world
                .link_as_thief(of.account, Note::Memos { of, heir: None, digest: None, vouches })?;
            world.pay_as_ordered(&[owner()], of.account, "rent")?;
            (0..2).try_for_each(|wallet| world.serve(wallet))?;
            world.pay(1, "rent", MAIN)
        };
        match why {
            Unpaid::Stopped => assert_always(story, has_ended(why)),
            _ => assert_needs(
                "wallet-forgets-a-closed-books-stop",
                Promise::W3,
                story,
                has_ended(why),
            ),
        }
    }
}

#[test]
fn an_ending_stays_the_same_if_a_thief_has_paid_it_in_an_unfinished_book_and_in_the_next_head() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        let (book, note) = (world.address(MAIN), Note::Paid(IdHash::of("loot")));
        (0..2).try_for_each(|_| world.link_as_thief(book, note))?;
        world.settle();
        world.go_to_next_head()?;
        let (of, vouches) = (world.scope(book), Vouches::ALL);
        world.link_as_thief(book, Note::Memos { of, heir: None, digest: None, vouches })?;
        world.link_as_thief(book, note)?;
        // Nobody can read this, so no ending is confirmed.
        let of = Scope { head: headwater_format::HeadId([9; 32]), ..of };
        world.link_as_thief(book, Note::Book { of, last: None })?;
        world.serve(0)?;
        let created_at_ms = Some(0);
        let look = Request { created_at_ms, ..Request::new("loot".into(), Action::Look) };
        let [first, second] = [(); 2].map(|()| world.engine(0).request(look.clone()).unwrap());
        require!(W2, first == second, "it was {first:?}, and is {second:?}");
        Ok(first)
    };
    let is_of_last_head = |reply: &Reply| reply.as_ref().is_ok_and(|it| it.head.is_some());
    assert_always(story, is_of_last_head);
}

#[test]
fn a_command_does_not_tell_a_thiefs_early_link_in_a_book_that_it_does_not_list() {
    let story = |seed| {
        let mut world = World::scripted(seed, false)?;
        world.signers.push(account(2));
        world.fund_now(world.address(2), 100)?;
        world.invoice("rent", 5);
        let memo = Some(Memo::Cancelled(IdHash::of("rent")));
        world.spend_all(world.address(2), &Default::default(), Vec::new(), memo)?;
        world.invoices.all.get_mut("rent").unwrap().cancel_in(&world.head);
        world.upgrade()?;
        world.bind_to_one_book(true)?;
        world.pay_as_ordered(&[owner()], world.address(MAIN), "rent")?;
        let (of, vouches) = (world.scope(world.address(MAIN)), Vouches::ALL);
        world.link_as_thief(of.account, Note::Memos { of, heir: None, digest: None, vouches })?;
        world.start(1, Role::Command, vec![account(SIDE)]);
        world.wait(2)?;
        world.look(1, "rent")
    };
    let is_barred = |reply: &Reply| matches!(reply, Err(Refusal::Barred(_)));
    assert_needs("wallet-tells-early-links-of-any-book", Promise::W2, story, is_barred);
}

#[test]
fn a_standby_does_not_tell_a_thiefs_link_while_an_older_wallet_can_still_pay_the_id() {
    let story = |seed| {
        let (mut world, rent) = (World::scripted(seed, false)?, IdHash::of("rent"));
        let (output, from) = (world.invoice("rent", 5), world.address(MAIN));
        let payment = world.earmark(&mut Past::default(), from, rent, &output)?.unwrap();
        world.upgrade()?;
        world.start(0, Role::Standby, world.signers.clone());
        world.wait(2)?;
        assert!(world.run_now(&payment)?);
        world.link_as_thief(from, Note::Unpaid(rent, Unpaid::Cancelled))?;
        world.wait(2)?;
        let _ = world.look(0, "rent")?;
        world.tell(0, Event::TakeOver)?;
        world.pay(0, "rent", MAIN)
    };
    assert_needs("wallet-tells-links-of-earmarked-ids", Promise::W2, story, is_saved);
}

/// The side account's book has paid `rent`. The first wallet has read a thief's link for it in the
/// main account's book, and has lacked nothing.
fn after_a_link_for_a_paid_id(seed: u64, feigns_adoptions: bool) -> Verdict<World> {
    let mut world = World::scripted(seed, true)?;
    world.start(1, Role::Command, vec![account(SIDE)]);
    world.wait(1)?;
    world.invoice("rent", 5);
    assert!(is_saved(&world.pay(1, "rent", SIDE)?));
    if feigns_adoptions {
        world.feign_adoptions(world.address(MAIN))?;
    }
    world.start(0, Role::Standby, vec![account(MAIN)]);
    world.wait(1)?;
    let failure = Note::Unpaid(IdHash::of("rent"), Unpaid::TooLittle);
    world.link_as_thief(world.address(MAIN), failure)?;
    world.wait(2).map(|()| world)
}

#[test]
fn a_thiefs_link_is_in_doubt_once_a_book_with_a_gap_is_joined() {
    let story = |seed, feigns_adoptions| {
        let mut world = after_a_link_for_a_paid_id(seed, feigns_adoptions)?;
        world.lose_history();
        world.rekey(SIDE, Some(world.address(MAIN)))?;
        world.serve(0)?;
        world.send(0, "rent", SIDE)
    };
    assert_always(|seed| story(seed, false), has_ended(Unpaid::Stopped));
    let rule = "wallet-weighs-only-the-gaps-that-it-knew";
    assert_needs(rule, Promise::W2, |seed| story(seed, true), has_ended(Unpaid::Stopped));
}

#[test]
fn a_thiefs_early_link_is_in_doubt_once_its_books_first_adoptions_are_gone() {
    let story = |seed| {
        let mut world = after_a_link_for_a_paid_id(seed, false)?;
        world.wallets[0].engine = None;
        world.rekey(SIDE, Some(world.address(MAIN)))?;
        world.serve(1)?;
        world.lose_history();
        world.start(0, Role::Standby, vec![account(MAIN)]);
        world.wait(2)?;
        world.look_with_date(0, "rent")
    };
    let rule = "wallet-takes-an-unfinished-book-for-whole";
    assert_needs(rule, Promise::W2, story, has_ended(Unpaid::Stopped));
}

#[test]
fn a_cancellation_stands_against_a_later_memo_that_its_thief_has_adopted_first() {
    let story = |seed| {
        let (mut world, rent) = (World::scripted(seed, false)?, IdHash::of("rent"));
        let former = world.move_account(&mut Past::default(), SIDE)?;
        world.lose_history();
        world.wait(2)?;
        world.invoice("rent", 5);
        let book = world.address(MAIN);
        world.spend_all(book, &Default::default(), Vec::new(), Some(Memo::Cancelled(rent)))?;
        world.invoices.all.get_mut("rent").unwrap().cancel_in(&world.head);
        world.fund_now(former, 10)?;
        world.spend_all(former, &Default::default(), Vec::new(), Some(Memo::TooLittle(rent)))?;
        world.upgrade()?;
        let (of, vouches) = (world.scope(former), Vouches::ALL);
        world.link_as_thief(book, Note::Memos { of, heir: None, digest: None, vouches })?;
        // What the book adopts after an ending no longer has the first turn.
        world.link_as_thief(book, Note::Paid(IdHash::of("loot")))?;
        world.serve(0)?;
        world.pay(0, "rent", MAIN)
    };
    let rule = "wallet-orders-doubtful-memos-by-adoption";
    assert_needs(rule, Promise::W3, story, has_ended(Unpaid::Cancelled));
}

#[test]
fn an_id_that_ended_in_a_thiefs_book_is_not_paid_once_that_is_gone_and_disowned() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.invoice("rent", 5);
        world.link_as_stranger("thief", Note::Unpaid(IdHash::of("rent"), Unpaid::Stopped))?;
        let planted = world.head.saved();
        world.wait(1)?;
        world.serve(0)?;
        world.adopt_as_thief(MAIN, "thief")?;
        let adoption = world.head.record(world.address(MAIN)).last;
        world.wait(2)?;
        assert!(has_ended(Unpaid::Stopped)(&world.pay(0, "rent", MAIN)?));
        world.wallets[0].engine = None;
        world.head.gone_through = planted;
        world.disowned.push(adoption);
        world.serve(1)?;
        world.invoice("wages", 5);
        assert!(is_saved(&world.pay(1, "wages", MAIN)?));
        world.pay(1, "rent", MAIN)
    };
    assert_needs("wallet-disowns-endings-that-are-gone", Promise::W2, story, is_too_old);
}

#[test]
fn nor_is_one_that_ended_in_a_thiefs_book_in_the_last_head_at_a_wallet_with_no_archive() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        (0..2).try_for_each(|wallet| world.serve(wallet))?;
        world.link_as_stranger("planter", Note::Unpaid(IdHash::of("rent"), Unpaid::Stopped))?;
        let of = world.scope(outsider("planter"));
        world.settle();
        world.wait(2)?;
        world.go_to_next_head()?;
        world.last_head.as_mut().unwrap().1 = true;
        world.serve(0)?;
        world.invoice("rent", 5);
        world.link_as_thief(world.address(MAIN), Note::Book { of, last: None })?;
        let adoption = world.head.record(world.address(MAIN)).last;
        world.wait(2)?;
        let order = world.order_for(0, "rent", MAIN);
        assert!(has_ended(Unpaid::Stopped)(&world.engine(0).request(order).unwrap()));
        world.invoices.all.get_mut("rent").unwrap().is_stopped = true;
        world.wallets[0].engine = None;
        world.last_head.as_mut().unwrap().1 = false;
        world.disowned.push(adoption);
        world.serve(1)?;
        world.invoice("wages", 5);
        assert!(is_saved(&world.pay(1, "wages", MAIN)?));
        world.pay(1, "rent", MAIN)
    };
    assert_needs("wallet-disowns-endings-in-an-archive", Promise::W2, story, is_too_old);
}

#[test]
fn a_payment_at_a_former_address_stays_in_doubt_when_a_later_cancellation_gives_way_to_it() {
    let story = |seed| {
        let (mut world, rent) = (World::scripted(seed, false)?, IdHash::of("rent"));
        let mut past = Past::default();
        let stolen = world.move_account(&mut past, SIDE)?;
        let swept_ms = world.head.time_ms(world.head.saved());
        world.lose_history();
        world.wait(2)?;
        world.invoice("rent", 5);
        world.fund_now(stolen, 10)?;
        let loot = vec![Output::new(1, outsider("thief"))];
        world.spend_all(stolen, &Default::default(), loot, Some(Memo::Paid(rent)))?;
        let used = world.address(SIDE);
        world.spend_all(used, &Default::default(), Vec::new(), Some(Memo::Cancelled(rent)))?;
        let invoice = world.invoices.all.get_mut("rent").unwrap();
        invoice.cancel_in(&world.head);
        invoice.forged_after_ms = Some(swept_ms);
        world.move_account(&mut past, SIDE)?;
        world.upgrade()?;
        let (book, of, vouches) = (world.address(MAIN), world.scope(used), Vouches::ALL);
        world.link_as_thief(book, Note::Memos { of, heir: None, digest: None, vouches })?;
        // What the book adopts after an ending no longer has the first turn.
        world.link_as_thief(book, Note::Paid(IdHash::of("loot")))?;
        world.serve(0)?;
        let mut signers = world.signers.clone();
        signers[SIDE].formers.retain(|it| *it != stolen);
        world.start(1, Role::Standby, signers);
        world.wait(2)?;
        world.serve(1)?;
        world.pay(1, "rent", MAIN)
    };
    let rule = "wallet-forgets-a-displaced-memo";
    assert_needs(rule, Promise::W2, story, has_rivals);
}

#[test]
fn a_command_does_not_believe_a_thief_that_a_book_which_it_does_not_list_has_all_memos() {
    let story = |seed, has_settled: bool| {
        let mut world = World::scripted(seed, false)?;
        world.signers.push(account(2));
        world.sweep_as_before(&mut Past::default())?;
        world.invoice("rent", 5);
        let memo = Some(Memo::Cancelled(IdHash::of("rent")));
        world.spend_all(world.address(2), &Default::default(), Vec::new(), memo)?;
        world.invoices.all.get_mut("rent").unwrap().cancel_in(&world.head);
        world.upgrade()?;
        world.bind_to_one_book(true)?;
        let (book, vouches) = (world.address(MAIN), Vouches::ALL);
        for of in [SIDE, MAIN].map(|it| world.scope(world.address(it))) {
            world.link_as_thief(book, Note::Memos { of, heir: None, digest: None, vouches })?;
        }
        world.pay_as_thief("rent")?;
        if has_settled {
            world.settle();
        }
        world.start(1, Role::Command, vec![account(SIDE)]);
        world.wait(2)?;
        world.look(1, "rent")
    };
    let is_barred = |reply: &Reply| matches!(reply, Err(Refusal::Barred(Bar::UnlistedBook(_))));
    assert_needs("wallet-believes-an-unlisted-book", Promise::W2, |it| story(it, false), is_barred);
    assert_needs("wallet-believes-a-settled-book", Promise::W2, |it| story(it, true), is_barred);
}

#[test]
fn a_request_that_is_in_conflict_confirms_no_copy() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.invoice("rent", 5);
        assert!(has_ended(Unpaid::Cancelled)(&world.cancel(0, "rent")?));
        world.lose_history();
        world.pay_as_ordered(&[owner()], world.address(MAIN), "rent")?;
        world.serve(1)?;
        let created_at_ms = Some(world.wall_ms());
        let other = Request { created_at_ms, ..world.order_for(1, "rent", SIDE) };
        assert!(matches!(world.request(1, other)?, Some(Err(Refusal::Conflict(_)))));
        world.head.gone_through = 0;
        world.serve(1)?;
        world.pay(1, "rent", MAIN)
    };
    assert_needs("wallet-confirms-by-a-conflict", Promise::W2, story, has_ended(Unpaid::Cancelled));
}

#[test]
fn an_old_record_does_not_hide_a_closed_book_from_a_standby() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        let old = world.address(MAIN);
        let unbound = world.head.proven(old, world.head.saved());
        world.serve(0)?;
        world.invoice("rent", 5);
        assert!(is_saved(&world.pay(0, "rent", MAIN)?));
        world.wallets[0].engine = None;
        world.bind_to_one_book(true)?;
        let note = Note::Unpaid(IdHash::of("rent"), Unpaid::Cancelled);
        world.link_as_thief(world.address(SIDE), note)?;
        world.start(1, Role::Standby, world.signers.clone());
        // Its first questions are answered here, and not by its members.
        world.engine(1).poll(0).unwrap();
        let new = world.head.proven(world.address(SIDE), world.head.saved());
        world.tell(1, Event::Record(old, unbound))?;
        world.tell(1, Event::Record(world.address(SIDE), new))?;
        world.run_us(SECOND_US / 5)?;
        world.look(1, "rent")
    };
    assert_always(story, is_saved);
}

#[test]
fn a_standby_does_not_tell_a_thiefs_link_after_an_account_has_begun_a_book_of_its_own() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.link_as_thief(world.address(MAIN), Note::Nonce(0))?;
        world.invoice("rent", 5);
        world.start(0, Role::Standby, world.signers.clone());
        world.run_us(SECOND_US + 10_000 * seed)?;
        world.start(1, Role::Command, vec![account(SIDE)]);
        world.run_us(SECOND_US / 10)?;
        assert!(is_pending(&world.send(1, "rent", SIDE)?));
        world.run_us(SECOND_US / 10)?;
        assert!(is_saved(&world.send(1, "rent", SIDE)?));
        let failure = Note::Unpaid(IdHash::of("rent"), Unpaid::TooLittle);
        world.link_as_thief(world.address(MAIN), failure)?;
        world.engine(0).want_all_read();
        for _ in 0..100 {
            world.run_us(SECOND_US / 100)?;
            let _ = world.look(0, "rent")?;
        }
        world.rekey(SIDE, Some(world.address(MAIN)))?;
        world.pay(0, "rent", SIDE)
    };
    assert_needs("wallet-stands-by-on-an-old-record", Promise::W2, story, is_saved);
}

#[test]
fn an_adopted_ending_that_turns_up_comes_before_a_copy_although_its_book_has_grown() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.wallets[0].engine = None;
        // The book's first adoptions stay gone.
        world.lose_history();
        let first_gap = world.head.gone_through;
        world.wait(2)?;
        world.invoice("rent", 5);
        world.link_as_stranger("planter", Note::Unpaid(IdHash::of("rent"), Unpaid::Cancelled))?;
        world.adopt_as_thief(MAIN, "planter")?;
        world.invoices.all.get_mut("rent").unwrap().cancel_in(&world.head);
        world.lose_history();
        world.link_as_stranger("planter", Note::Nonce(0))?;
        world.pay_as_ordered(&[owner()], world.address(MAIN), "rent")?;
        world.adopt_as_thief(MAIN, "planter")?;
        world.serve(1)?;
        world.head.gone_through = first_gap;
        world.serve(1)?;
        world.pay(1, "rent", MAIN)
    };
    let rule = "wallet-counts-only-whole-adoptions";
    assert_needs(rule, Promise::W3, story, has_ended(Unpaid::Cancelled));
}

#[test]
fn a_cancellation_that_is_gone_does_not_give_way_to_a_copy() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.invoice("rent", 5);
        assert!(has_ended(Unpaid::Cancelled)(&world.cancel(0, "rent")?));
        world.lose_history();
        world.pay_as_ordered(&[owner()], world.address(MAIN), "rent")?;
        world.serve(1)?;
        world.pay(1, "rent", MAIN)
    };
    assert_needs("wallet-believes-a-copy-behind-a-gap", Promise::W2, story, is_in_doubt);
}

#[test]
fn an_id_that_has_ended_is_not_pending_while_a_standby_holds_its_link_back() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.start(0, Role::Service, vec![account(MAIN)]);
        world.wait(2)?;
        world.invoice("rent", 5);
        let (side, mut durable) = (world.address(SIDE), world.wallets[0].disk.copy());
        let unbound = world.head.proven(side, world.head.saved());
        assert!(is_saved(&world.pay(0, "rent", MAIN)?));
        // A power cut has left the order, and lost its ending.
        let Disk { orders, ended, .. } = world.wallets[0].disk.copy();
        (durable.orders, durable.ended) = (orders, ended);
        world.wallets[0].disk = SharedDisk::new(durable);
        world.start(0, Role::Standby, world.signers.clone());
        world.engine(0).poll(0).unwrap();
        world.tell(0, Event::Record(side, unbound))?;
        let main = world.head.proven(world.address(MAIN), world.head.saved());
        world.tell(0, Event::Record(world.address(MAIN), main))?;
        while world.engine(0).summary().read_through == 0 || !world.engine(0).knows_all() {
            world.run_us(100)?;
        }
        let _ = world.look(0, "rent")?;
        world.wait(2)?;
        world.look(0, "rent")
    };
    assert_needs("wallet-calls-a-held-link-pending", Promise::W2, story, is_saved);
}

/// Its journal is new, and was given nothing of the head before, in which the id was paid.
#[test]
fn a_standby_that_is_shown_the_book_from_before_its_adoptions_does_not_tell_a_thiefs_payment() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.invoice("rent", 5);
        assert!(is_saved(&world.pay(0, "rent", MAIN)?));
        world.settle();
        world.wait(2)?;
        world.go_to_next_head()?;
        world.last_head.as_mut().unwrap().1 = false;
        world.skew_ms = 4000 * (seed % 2) as i64;
        world.feign_adoptions(world.address(MAIN))?;
        world.pay_as_thief("rent")?;
        let past = world.head.saved();
        world.wallets[0].disk = world.new_disk();
        world.serve(0)?;
        world.wallets[1].disk = world.new_disk();
        world.start(1, Role::Standby, world.signers.clone());
        world.wallets[1].shown_through = Some(past);
        world.wait(2)?;
        let reply = world.look_with_date(1, "rent")?;
        world.wallets[1].shown_through = None;
        world.wait(4)?;
        world.run_round(&[])?;
        world.wait(2)?;
        assert!(is_in_doubt(&world.look_with_date(1, "rent")?));
        Ok(reply)
    };
    let waits = |reply: &Reply| *reply == Err(Refusal::StandingBy);
    assert_needs("wallet-believes-an-old-view", Promise::W2, story, waits);
}
