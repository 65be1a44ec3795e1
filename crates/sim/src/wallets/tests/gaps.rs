//! A gap in history puts only what follows it in doubt, and no list passes it in silence.

use super::*;

#[test]
fn a_later_gap_leaves_earlier_endings_alone_and_stops_the_list() -> Verdict {
    for seed in 0..SEEDS {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        for id in ["rent", "wage"] {
            world.invoice(id, 5);
        }
        assert!(is_saved(&world.pay(0, "rent", MAIN)?));
        world.serve(1)?;
        let listed = world.engine(1).list(Place::FIRST, 10).unwrap();
        world.wallets[1].engine = None;
        assert!(is_saved(&world.pay(0, "wage", MAIN)?));
        world.lose_history();
        world.serve(1)?;
        assert_eq!(world.engine(1).list(Place::FIRST, 10).unwrap(), listed);
        let (last, first_kept) = world.engine(1).gap_in_list(listed[0].0.next()).unwrap();
        assert!(last >= listed[0].0.snapshot && first_kept > world.head.gone_through);
        let onward = Place { snapshot: first_kept, ..Place::FIRST };
        assert_eq!(world.engine(1).gap_in_list(onward), None);
    }
    Ok(())
}

#[test]
fn history_that_turns_up_is_read_although_its_headers_all_have_one_time() {
    for is_upgraded in [true, false] {
        let story = |seed| {
            let mut world = World::scripted(seed, is_upgraded)?;
            // A header from a clock that is far ahead gives its time to all that follow.
            world.skew_ms = 3_600_000;
            (0..2).try_for_each(|_| world.run_round(&[]).map(drop))?;
            world.skew_ms = 0;
            let mut before = world.head.saved();
            if is_upgraded {
                world.serve(0)?;
                before = world.head.saved();
                world.invoice("rent", 5);
                assert!(is_saved(&world.pay(0, "rent", MAIN)?));
            } else {
                world.pay_as_before("rent", MAIN)?;
                world.upgrade()?;
            }
            world.lose_history();
            world.serve(1)?;
            assert!(is_too_old(&world.pay(1, "rent", MAIN)?));
            world.head.gone_through = before;
            world.serve(1)?;
            let reply = world.pay(1, "rent", MAIN)?;
            require!(W3, !is_too_old(&reply), "it lacks history that is there");
            Ok(reply)
        };
        // What is still gone has the order's time too, and could hide an ending before a link.
        let is_right = if is_upgraded { is_in_doubt } else { is_saved };
        assert_needs("wallet-compares-gaps-by-time", Promise::W3, story, is_right);
    }
}

/// See `journal/decisions/endings-behind-a-gap.md`.
#[test]
fn behind_a_gap_an_older_orders_payment_is_in_doubt_whoever_has_signed_it() -> Verdict {
    for is_thiefs in [false, true] {
        let mut world = World::scripted(0, true)?;
        world.serve(0)?;
        world.invoice("rent", 5);
        world.invoice("other", 5);
        let cancelled = if is_thiefs { "rent" } else { "other" };
        assert!(has_ended(Unpaid::Cancelled)(&world.cancel(0, cancelled)?));
        world.lose_history();
        match is_thiefs {
            true => world.pay_as_ordered(&[owner()], world.address(MAIN), "rent")?,
            false => assert!(is_saved(&world.pay(0, "rent", MAIN)?)),
        }
        world.serve(1)?;
        assert!(is_too_old(&world.look(1, "rent")?));
        assert!(is_in_doubt(&world.pay(1, "rent", MAIN)?));
        assert_eq!(world.head.balance(outsider("payee")), 5);
        let with_history = world.look(0, cancelled)?;
        assert!(has_ended(Unpaid::Cancelled)(&with_history));
        assert_eq!(with_history.unwrap().other_payments.len(), usize::from(is_thiefs));
    }
    Ok(())
}

/// `rent` is made and paid many rounds after all that is gone. No member is the firm's own.
fn paid_long_after_a_gap(seed: u64) -> Verdict<World> {
    let mut world = World::scripted(seed, true)?;
    world.has_own_member = false;
    world.serve(0)?;
    world.lose_history();
    world.wait(1)?;
    world.invoice("rent", 5);
    world.wait(1)?;
    (0..150).try_for_each(|_| world.run_round(&[]).map(drop))?;
    assert!(is_saved(&world.pay(0, "rent", MAIN)?));
    Ok(world)
}

#[test]
fn the_first_payment_after_a_gap_is_saved_at_another_firms_member() {
    // The order comes while the wallet catches up, after that, or after its next start.
    for starts in 0..3 {
        let story = |seed| {
            let mut world = paid_long_after_a_gap(seed)?;
            match starts {
                0 => world.start(1, Role::Service, world.signers.clone()),
                _ => (0..starts).try_for_each(|_| world.serve(1))?,
            }
            let reply = world.pay(1, "rent", MAIN)?;
            require!(W3, is_saved(&reply), "rent is in doubt for rounds that are kept");
            Ok(reply)
        };
        assert_needs("wallet-reads-no-rounds-after-a-gap", Promise::W3, story, is_saved);
    }
}

#[test]
fn a_link_that_a_member_has_hidden_after_a_gap_stays_in_that_gap() {
    let story = |seed| {
        let mut world = paid_long_after_a_gap(seed)?;
        world.invoice("wage", 5);
        assert!(is_saved(&world.pay(0, "wage", MAIN)?));
        world.wallets[0].engine = None;
        // Both members leave these out when they name the book's rounds.
        let (book, gone) = (world.address(MAIN), world.head.gone_through);
        let hidden = gone + 1..=world.invoices.all["rent"].paid.as_ref().unwrap().snapshot;
        let links = world.head.links.get_mut(&book).unwrap();
        let all = links.clone();
        links.retain(|it| !hidden.contains(&it.1.snapshot));
        world.serve(1)?;
        assert_eq!(world.send(1, "rent", MAIN)?, Err(Refusal::CatchingUp));
        world.wait(1)?;
        assert!(is_too_old(&world.pay(1, "rent", MAIN)?));
        let links = world.head.links.get_mut(&book).unwrap();
        links.splice(..all.iter().filter(|it| !hidden.contains(&it.1.snapshot)).count(), all);
        world.serve(1)?;
        world.pay(1, "rent", MAIN)
    };
    assert_needs("wallet-overlooks-hidden-links", Promise::W1, story, is_saved);
}
