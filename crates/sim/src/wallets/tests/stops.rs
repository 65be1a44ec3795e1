//! What must not keep a wallet from ending its ids.

use super::*;

fn serving(seed: u64) -> Verdict<World> {
    let mut world = World::scripted(seed, true)?;
    world.serve(0).map(|()| world)
}

#[test]
fn a_heap_of_new_entries_holds_up_no_payment_and_is_merged_as_payments_go_on() -> Verdict {
    let mut world = serving(0)?;
    let address = world.address(MAIN);
    (0..20_000).for_each(|_| world.deposit(address, 1));
    world.wait(1)?;
    world.invoice("refund", 7);
    assert!(is_pending(&world.send(0, "refund", MAIN)?));
    // One after the other, the merges would take over 150 rounds.
    world.run_us(SECOND_US / 10)?;
    assert!(is_saved(&world.send(0, "refund", MAIN)?));
    for id in (0..150).map(|it| it.to_string()) {
        world.invoice(&id, 1);
        assert!(is_saved(&world.pay(0, &id, MAIN)?));
    }
    assert!(world.head.coins(address).len() < 1100);
    Ok(())
}

#[test]
fn a_false_height_neither_ends_an_order_nor_holds_it_up() -> Verdict {
    let mut world = serving(0)?;
    world.invoice("rent", 7);
    let invoice = world.invoices.all.get_mut("rent").unwrap();
    (invoice.created_at_ms, invoice.valid_until) = (None, Some(1000));
    let status = HeadStatus { height: 1 << 40, ..world.status_for(0) };
    world.tell(0, Event::Status(status))?;
    assert!(is_saved(&world.pay(0, "rent", MAIN)?));
    Ok(())
}

#[test]
fn an_empty_listing_hides_no_later_money() -> Verdict {
    let mut world = serving(0)?;
    for (id, is_covered) in [("all", true), ("more", false)] {
        world.invoice(id, 1000);
        assert_eq!(is_saved(&world.pay(0, id, MAIN)?), is_covered);
    }
    world.fund_now(world.address(MAIN), 7)?;
    world.invoice("rent", 7);
    assert!(is_saved(&world.pay(0, "rent", MAIN)?));
    Ok(())
}

#[test]
fn a_withdrawal_of_all_that_lacks_room_holds_up_no_ending_and_can_be_cancelled() -> Verdict {
    let mut world = serving(0)?;
    world.pays_out = false;
    let side = world.address(SIDE);
    let piece = Output { to_main_ledger: true, ..Output::new(1, outsider("payee")) };
    while world.spend_all(side, &Default::default(), vec![piece.clone()], None)?.is_some() {}
    world.invoice("out", 1000);
    world.invoices.all.get_mut("out").unwrap().orders[MAIN].output.to_main_ledger = true;
    assert!(is_pending(&world.pay(0, "out", MAIN)?));
    for (id, account) in [("here", MAIN), ("there", SIDE)] {
        world.invoice(id, 5000);
        assert!(has_ended(Unpaid::TooLittle)(&world.pay(0, id, account)?));
    }
    assert!(has_ended(Unpaid::Cancelled)(&world.cancel(0, "out")?));
    world.pays_out = true;
    world.wait(10)?;
    assert_eq!(world.head.balance(world.address(MAIN)), 1000);
    Ok(())
}

#[test]
fn a_settlement_fails_a_pending_order_whatever_held_it_up() -> Verdict {
    let hindrances: [fn(&mut World) -> Verdict; 3] = [
        |world| world.tell(0, Event::StandBy),
        |world| world.replace_key(MAIN),
        |world| world.run_round(&[]).map(|_| world.lose_history()),
    ];
    for hinder in hindrances {
        let mut world = serving(0)?;
        world.stalled_until_us = 1000 * SECOND_US;
        world.invoice("rent", 7);
        assert!(is_pending(&world.send(0, "rent", MAIN)?));
        hinder(&mut world)?;
        assert!(is_pending(&world.pay(0, "rent", MAIN)?));
        world.settle();
        world.wait(2)?;
        assert_eq!(world.engine(0).summary().pending, 0);
        assert!(has_ended(Unpaid::Settled)(&world.send(0, "rent", MAIN)?));
    }
    Ok(())
}

#[test]
fn one_account_cannot_take_the_room_of_all() -> Verdict {
    let mut world = serving(0)?;
    let [main, side] = [MAIN, SIDE].map(|it| world.address(it));
    let mut order = |id: usize, from| {
        let action = Action::Pay(Order::new(from, Output::new(1, from)));
        world.engine(0).request(Request::new(id.to_string(), action)).unwrap()
    };
    assert!((0..MAX_PENDING).all(|id| order(id, main).is_ok()));
    assert_eq!(order(MAX_PENDING, main), Err(Refusal::Busy));
    assert!(order(MAX_PENDING, side).is_ok());
    Ok(())
}

#[test]
fn a_stream_of_cancellations_holds_up_no_payment_and_takes_no_entry() -> Verdict {
    let mut world = serving(0)?;
    let coins = |world: &World| [MAIN, SIDE].map(|it| world.head.coins(world.address(it)));
    let before = coins(&world);
    world.invoice("most", 999);
    for number in 0..4000 {
        world.invoice(&number.to_string(), 1);
        world.request(0, Request::new(number.to_string(), Action::Cancel))?;
        assert!(number > 500 || coins(&world) == before);
        if number >= 500 && is_saved(&world.send(0, "most", MAIN)?) {
            return Ok(());
        }
        world.run_us(30)?;
    }
    panic!("the payment still waits")
}

#[test]
fn a_standby_that_returns_after_history_has_gone_reads_on() -> Verdict {
    let mut world = serving(0)?;
    world.wallets[0].engine = None;
    world.serve(1)?;
    for id in ["water", "rent"] {
        world.lose_history();
        world.wait(1)?;
        world.invoice(id, 5);
        assert!(is_saved(&world.pay(1, id, MAIN)?));
    }
    world.start(0, Role::Standby, world.signers.clone());
    world.wait(5)?;
    assert!(is_saved(&world.look_with_date(0, "rent")?));
    Ok(())
}

#[test]
fn a_standby_that_has_missed_no_link_needs_no_history_when_it_takes_over() -> Verdict {
    let mut world = serving(0)?;
    world.wallets[0].engine = None;
    world.invoice("rent", 7);
    world.fund_now(world.address(MAIN), 1)?;
    world.lose_history();
    world.start(0, Role::Standby, world.signers.clone());
    world.wait(5)?;
    world.tell(0, Event::TakeOver)?;
    assert!(is_saved(&world.pay(0, "rent", MAIN)?));
    Ok(())
}

#[test]
fn two_wallets_that_start_across_each_other_both_go_on_paying() -> Verdict {
    for seed in 0..2000 {
        let mut world = World::scripted(seed, true)?;
        (world.is_calm, world.longest_delay_us) = (false, 300_000);
        world.spend_as_owner();
        for wallet in 0..2 {
            world.start(wallet, Role::Service, world.signers.clone());
            world.invoice(&wallet.to_string(), 5);
            assert!(is_pending(&world.send(wallet, &wallet.to_string(), MAIN)?));
            world.run_us(seed % 100 * 5000)?;
        }
        world.wait(10)?;
        for wallet in 0..2 {
            let Summary { standing, pending, .. } = world.engine(wallet).summary();
            assert_eq!((standing, pending), (Standing::Current, 0), "seed {seed}");
        }
    }
    Ok(())
}
