//! What a thief's links must not undo.

use super::*;
use crate::wallets::world::key;

#[test]
fn a_thief_ends_no_id_through_an_adopted_book_once_the_key_has_changed() {
    for last in [None, Some(TransferId([9; 32]))] {
        let story = |seed| {
            let mut world = World::scripted(seed, true)?;
            world.serve(0)?;
            let own = outsider("thief");
            let of = Scope { head: world.head.id, account: own };
            world.link_as_thief(world.address(MAIN), Note::Book { of, last })?;
            world.replace_key(MAIN)?;
            world.serve(0)?;
            world.invoice("rent", 5);
            let note = Note::Unpaid(IdHash::of("rent"), Unpaid::Cancelled).bytes();
            let body = Link::new(own, own, note).into_body(of.head, <_>::default(), vec![], vec![]);
            assert!(world.run_now(&witnessed(body, [key("thief", 0).public()]))?);
            world.serve(1)?;
            world.pay(1, "rent", MAIN)
        };
        assert_needs("wallet-adopts-later-links", Promise::W2, story, is_saved);
    }
}

#[test]
fn an_order_stays_failed_although_a_thief_is_first_to_link_its_id_in_the_next_head() {
    let rent = IdHash::of("rent");
    for note in [Note::Unpaid(rent, Unpaid::Cancelled), Note::Paid(rent)] {
        for has_date in [true, false] {
            let story = |seed| {
                let mut world = World::scripted(seed, true)?;
                world.wallets.truncate(1);
                world.invoice("rent", 5);
                world.invoices.all.get_mut("rent").unwrap().created_at_ms.take_if(|_| !has_date);
                world.serve(0)?;
                // With no date, it fails only if it is pending from before the settlement.
                if !has_date {
                    let order = world.order_for(0, "rent", 0);
                    world.request(0, Request { arrived_ms: Some(0), ..order })?;
                }
                world.settle();
                assert!(has_ended(Unpaid::Settled)(&world.pay(0, "rent", MAIN)?));
                world.go_to_next_head()?;
                world.link_as_thief(world.address(MAIN), note)?;
                let link = world.head.record(world.address(MAIN)).last;
                let invoice = world.invoices.all.get_mut("rent").unwrap();
                (invoice.forged, invoice.loot) = (Some(true), vec![link]);
                world.serve(0)?;
                world.pay(0, "rent", MAIN)
            };
            let rule = "wallet-lets-a-thief-forestall";
            assert_needs(rule, Promise::W2, story, has_ended(Unpaid::Settled));
        }
    }
}

#[test]
fn a_journal_that_told_a_failure_does_not_show_a_thiefs_payment_in_a_look() {
    let story = |seed| {
        let mut world = World::after_failing(seed, 0, "rent")?;
        world.pay_as_thief("rent")?;
        world.serve(0)?;
        let reply = world.look(0, "rent")?;
        assert_eq!(Ok(&world.engine(0).list(Place::FIRST, 1).unwrap()[0].2), reply.as_ref());
        Ok(reply)
    };
    assert_needs("wallet-lets-a-thief-forestall", Promise::W2, story, has_ended(Unpaid::Settled));
}

#[test]
fn a_failure_stays_when_a_thief_pays_the_very_order_and_that_payment_is_shown_beside_it() {
    for teller in 0..2 {
        let story = |seed| {
            let mut world = World::after_failing(seed, teller, "rent")?;
            world.pay_as_ordered(&[owner()], world.address(MAIN), "rent")?;
            world.serve(0)?;
            let reply = world.pay(0, "rent", MAIN)?;
            assert_eq!(reply.as_ref().unwrap().other_payments, world.invoices.all["rent"].copies);
            assert_eq!(world.engine(0).summary().counts.conflicts, 1);
            Ok(reply)
        };
        let rule = "wallet-lets-a-payment-undo-a-failure";
        assert_needs(rule, Promise::W2, story, has_ended(Unpaid::Settled));
    }
}

#[test]
fn a_thiefs_cancellation_is_not_told_while_the_payment_before_it_is_being_read() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        for _ in 0..100 {
            world.link_as_thief(world.address(MAIN), Note::Nonce(0))?;
        }
        world.invoice("rent", 5);
        assert!(is_saved(&world.pay(0, "rent", MAIN)?));
        world.lose_history();
        world.link_as_thief(
            world.address(MAIN),
            Note::Unpaid(IdHash::of("rent"), Unpaid::Cancelled),
        )?;
        world.serve(1)?;
        assert!(has_ended(Unpaid::Stopped)(&world.pay(1, "rent", MAIN)?));
        world.head.gone_through = 0;
        world.start(1, Role::Service, world.signers.clone());
        for _ in 0..200 {
            world.run_us(200)?;
            let _ = world.send(1, "rent", MAIN)?;
        }
        world.pay(1, "rent", MAIN)
    };
    assert_needs("wallet-tells-doubted-endings-early", Promise::W2, story, is_saved);
}

#[test]
fn disowning_a_link_leaves_the_gap_in_the_accounts_own_memos() {
    let story = |seed| {
        let mut world = World::scripted(seed, false)?;
        world.wallets.truncate(1);
        world.pay_as_before("power", MAIN)?;
        world.lose_history();
        world.settle();
        let of = Scope { head: world.head.id, account: world.address(MAIN) };
        world.go_to_next_head()?;
        let note = Note::Memos { of, heir: None, digest: None, vouches: Vouches::ALL };
        world.link_as_thief(of.account, note)?;
        world.disowned.push(world.head.record(of.account).last);
        (world.first_disk, world.wallets[0].disk) = Default::default();
        world.serve(0)?;
        world.pay(0, "power", MAIN)
    };
    assert_needs("wallet-disowns-endings-that-are-gone", Promise::W1, story, is_too_old);
}

#[test]
fn what_only_a_disowned_link_adopts_is_adopted_again() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.wallets.truncate(1);
        world.serve(0)?;
        world.invoice("rent", 5);
        assert!(is_saved(&world.pay(0, "rent", MAIN)?));
        world.settle();
        world.wait(2)?;
        let of = Scope { head: world.head.id, account: world.address(MAIN) };
        world.go_to_next_head()?;
        world.link_as_thief(of.account, Note::Book { of, last: None })?;
        world.disowned.push(world.head.record(of.account).last);
        world.serve(0)?;
        world.wallets[0].disk = Default::default();
        world.serve(0)?;
        world.pay(0, "rent", MAIN)
    };
    let is_right = |it: &Reply| is_saved(it) || is_too_old(it);
    assert_needs("wallet-rests-on-disowned-links", Promise::W1, story, is_right);
}

#[test]
fn a_thiefs_endings_of_a_pending_id_take_no_more_room_with_each_start() {
    let story = |seed| {
        let (mut world, rent) = (World::scripted(seed, true)?, IdHash::of("rent"));
        world.serve(1)?;
        world.invoice("rent", 5);
        world.link_as_thief(world.address(MAIN), Note::Nonce(0))?;
        world.lose_history();
        world.link_as_thief(world.address(MAIN), Note::Unpaid(rent, Unpaid::Cancelled))?;
        world.pay_as_thief("rent")?;
        world.start(0, Role::Service, world.signers.clone());
        assert!(is_pending(&world.send(0, "rent", MAIN)?));
        let mut sizes = Vec::new();
        for _ in 0..3 {
            world.serve(0)?;
            let record = world.engine(0).cache().record(rent).unwrap();
            sizes.push(headwater_format::encode(&record).len());
        }
        require!(W3, sizes[0] == sizes[2], "its record grows: {sizes:?}");
        world.send(0, "rent", MAIN)
    };
    assert_needs("wallet-doubles-its-rivals", Promise::W3, story, has_ended(Unpaid::Stopped));
}

#[test]
fn a_thiefs_adoption_does_not_end_an_earmark_that_only_an_old_journal_shows() {
    let story = |seed: u64| {
        let (mut world, mut past) = (World::scripted(seed, false)?, Past::default());
        let (account, output) = (world.address(MAIN), world.invoice("rent", 5));
        let payment = world.earmark(&mut past, account, IdHash::of("rent"), &output)?.unwrap();
        world.wallets[0].disk = world.old_journal(&past, 6, false);
        world.lose_history();
        world.upgrade()?;
        let (of, vouches) = (Scope { head: world.head.id, account }, Vouches::ALL);
        world.link_as_thief(account, Note::Memos { of, heir: None, digest: None, vouches })?;
        world.start(0, Role::Service, world.signers.clone());
        world.send(0, "rent", MAIN).map(drop)?;
        // The old payment comes before, during or after the wallet's start.
        world.run_us(seed * seed * 50)?;
        world.run_now(&payment)?;
        world.pay(0, "rent", MAIN)
    };
    assert_needs("wallet-lets-an-adopter-end-its-earmarks", Promise::W1, story, is_saved);
}

#[test]
fn a_thiefs_adoption_does_not_spare_a_payment_that_an_older_wallet_has_signed() {
    let story = |seed| {
        let mut world = World::scripted(seed, false)?;
        let (account, output) = (world.address(MAIN), world.invoice("rent", 5));
        let payment = world.earmark(&mut Past::default(), account, IdHash::of("rent"), &output)?;
        world.lose_history();
        world.upgrade()?;
        let of = Scope { head: world.head.id, account };
        world.link_as_thief(
            account,
            Note::Memos { of, heir: None, digest: None, vouches: Vouches::ALL },
        )?;
        world.serve(0)?;
        let reply = world.cancel(0, "rent")?;
        world.run_now(&payment.unwrap()).map(|_| reply)
    };
    assert_needs(
        "wallet-trusts-the-adopters-sweep",
        Promise::W2,
        story,
        has_ended(Unpaid::Stopped),
    );
}

#[test]
fn disowning_a_link_that_adopts_a_former_address_leaves_its_gap() {
    let story = |seed| {
        let mut world = World::scripted(seed, false)?;
        let former = world.replace_side_key(2);
        world.signers[SIDE].formers.clear();
        world.fund_now(world.address(SIDE), 100)?;
        let (output, memo) = (world.invoice("power", 5), Memo::Paid(IdHash::of("power")));
        world.wallets[0].disk = world.old_journal(&Past::default(), 7, false);
        world.spend_all(former, &Default::default(), vec![output], Some(memo))?;
        world.lose_history();
        world.upgrade()?;
        let (of, heir) =
            (Scope { head: world.head.id, account: former }, Some(world.address(SIDE)));
        world.link_as_thief(
            world.address(MAIN),
            Note::Memos { of, heir, digest: None, vouches: Vouches::ALL },
        )?;
        world.disowned.push(world.head.record(world.address(MAIN)).last);
        world.serve(0)?;
        world.pay(0, "power", MAIN)
    };
    assert_needs("wallet-disowns-endings-that-are-gone", Promise::W1, story, is_too_old);
}

#[test]
fn an_upgraded_journal_names_the_heir_of_an_address_that_a_thief_has_adopted() {
    let story = |seed| {
        let (mut world, mut past) = (World::scripted(seed, false)?, Past::default());
        world.pay_as_before("rent", MAIN)?;
        let of = Scope { head: world.head.id, account: world.move_account(&mut past, MAIN)? };
        world.wallets[0].disk = world.old_journal(&past, 5 + (seed % 3) as u8, false);
        world.upgrade()?;
        let note = Note::Memos { of, heir: None, digest: None, vouches: Vouches::ALL };
        world.link_as_thief(world.address(MAIN), note)?;
        world.serve(0)?;
        world.signers[MAIN].formers.clear();
        world.serve(1)?;
        world.pay(1, "rent", MAIN)
    };
    assert_needs("wallet-keeps-its-heir-to-itself", Promise::W2, story, is_saved);
}
