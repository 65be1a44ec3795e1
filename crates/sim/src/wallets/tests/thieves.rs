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
            assert!(is_saved(&world.pay(0, "rent", MAIN)?));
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
