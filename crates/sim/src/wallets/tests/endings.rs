//! What a caller was told stays true, through restarts, upgrades and the next head.

use super::*;

#[test]
fn an_order_that_was_refused_as_too_old_is_not_paid_with_a_new_date_after_a_restart() {
    // It is refused at once, or given up after the wallet has caught up.
    for wait_s in [2, 0] {
        let story = |seed| {
            let mut world = World::scripted(seed, true)?;
            world.serve(0)?;
            world.invoice("rent", 5);
            assert!(is_saved(&world.pay(0, "rent", MAIN)?));
            world.lose_history();
            world.start(1, Role::Service, world.signers.clone());
            world.wait(wait_s)?;
            assert!(is_too_old(&world.pay(1, "rent", MAIN)?));
            world.serve(1)?;
            let created_at_ms = Some(world.wall_ms());
            let reply =
                world.request(1, Request { created_at_ms, ..world.order_for(1, "rent", MAIN) })?;
            world.wait(5).map(|()| reply.unwrap())
        };
        assert_needs("wallet-takes-a-new-date", Promise::W1, story, is_too_old);
    }
}

#[test]
fn a_wallet_in_doubt_links_no_cancellation_that_a_better_informed_one_would_believe() {
    let story = |seed| {
        let mut world = World::scripted(seed, false)?;
        let former = world.move_account(&mut Past::default(), MAIN)?;
        world.fund_now(former, 100)?;
        let output = world.invoice("rent", 5);
        let payment = world.earmark(&mut Past::default(), former, IdHash::of("rent"), &output)?;
        world.invoices.all.get_mut("rent").unwrap().loose = payment.as_ref().map(|it| it.id());
        world.lose_history();
        world.upgrade()?;
        world.serve(0)?;
        let _ = world.cancel(0, "rent")?;
        world.head.gone_through = 0;
        world.serve(1)?;
        let reply = world.pay(1, "rent", MAIN)?;
        world.run_now(&payment.unwrap()).map(|_| reply)
    };
    assert_needs("wallet-cancels-in-doubt", Promise::W2, story, has_ended(Unpaid::Stopped));
}

#[test]
fn an_order_keeps_its_details_when_another_wallet_cancels_its_id() -> Verdict {
    let mut world = World::scripted(0, true)?;
    world.serve(1)?;
    let first = Order::new(world.address(MAIN), world.invoice("rent", 5));
    assert!(has_ended(Unpaid::Cancelled)(&world.cancel(1, "rent")?));
    world.start(0, Role::Service, world.signers.clone());
    assert!(has_ended(Unpaid::Cancelled)(&world.pay(0, "rent", MAIN)?));
    assert_eq!(world.send(0, "rent", SIDE)?, Err(Refusal::Conflict(first.into())));
    Ok(())
}

#[test]
fn an_id_that_an_older_release_called_cancelled_is_not_pending_while_that_is_written() -> Verdict {
    let mut world = World::scripted(0, true)?;
    world.invoice("rent", 5);
    world.start(1, Role::Service, world.signers.clone());
    world.request(1, Request::new("rent".into(), Action::Cancel))?;
    world.wallets[1].engine = None;
    let disk = world.wallets[0].disk.clone();
    disk.0.borrow_mut().orders = world.wallets[1].disk.copy().orders;
    let mut import = Import::new(Cache::open(disk).unwrap(), world.head.id);
    import.told_early(IdHash::of("rent"));
    import.finish().unwrap();

    world.stalled_until_us = 10 * SECOND_US;
    world.serve(0)?;
    assert_eq!(world.send(0, "rent", MAIN)?, Err(Refusal::CatchingUp));
    world.wait(15)?;
    assert!(has_ended(Unpaid::Cancelled)(&world.send(0, "rent", MAIN)?));
    Ok(())
}

#[test]
fn an_old_journal_cannot_tell_from_its_entries_what_an_empty_account_paid() {
    let story = |seed| {
        let mut world = World::scripted(seed, false)?;
        world.signers[SIDE] = account(2);
        world.wallets[0].disk = world.old_journal(&Past::default(), 7, false);
        world.fund_now(world.address(SIDE), 100)?;
        world.pay_as_before("rent", SIDE)?;
        world.lose_history();
        world.upgrade()?;
        world.serve(0)?;
        world.pay(0, "rent", MAIN)
    };
    assert_needs("wallet-assumes-no-spender", Promise::W1, story, is_too_old);
}

#[test]
fn a_command_sees_an_old_service_whose_start_is_in_history_that_is_gone() {
    // The service swept the side account each hour, or lent to it while it was empty.
    for is_empty in [false, true] {
        let story = |seed| {
            let mut world = World::scripted(seed, false)?;
            world.sweep_as_before(&mut Past::default())?;
            world.lose_history();
            world.wait(3700)?;
            match is_empty {
                true => {
                    _ = world.send_all(world.address(SIDE), world.address(MAIN), Memo::Repaid)?
                }
                false => world.sweep_as_before(&mut Past::default())?,
            }
            world.pay_as_before("rent", MAIN)?;
            world.fund_now(world.address(SIDE), 100)?;
            world.upgrade()?;
            world.start(0, Role::Command, vec![account(SIDE)]);
            world.wait(2)?;
            world.pay(0, "rent", SIDE)
        };
        let is_barred = |it: &Reply| matches!(it, Err(Refusal::Barred(Bar::Served(..))));
        assert_needs("wallet-command-pays-for-a-service", Promise::W1, story, is_barred);
    }
}

/// Release 0.5.0 left such a cache: past history that is gone, with no note of that.
#[test]
fn a_command_does_not_believe_how_far_an_old_command_has_read() {
    let story = |is_of_command: bool| {
        let mut world = World::scripted(0, false)?;
        world.pay_as_before("rent", MAIN)?;
        world.lose_history();
        let old = world.new_disk();
        old.store(with_sum(world.old_memory(&Past::default(), 5)), true).unwrap();
        let mut import =
            Import::new(Cache::open(world.wallets[0].disk.clone()).unwrap(), world.head.id);
        if is_of_command { import.cache_of_command(&old) } else { import.cache(&old) }.unwrap();
        import.finish().unwrap();
        world.upgrade()?;
        world.start(0, Role::Command, world.signers.clone());
        world.wait(2)?;
        world.pay(0, "rent", MAIN)
    };
    assert!(is_too_old(&story(true).unwrap()));
    assert_eq!(story(false).unwrap_err().promise, Promise::W1);
}

impl World {
    fn resend_in_next_head(&mut self, id: &str) -> Verdict<Reply> {
        self.go_to_next_head()?;
        self.serve(0)?;
        self.pay(0, id, MAIN)
    }
}

#[test]
fn an_order_that_is_newer_than_a_gap_stays_failed_in_the_next_head() {
    let story = |seed| {
        let mut world = World::scripted(seed, false)?;
        world.lose_history();
        world.upgrade()?;
        world.invoice("rent", 5);
        world.serve(0)?;
        world.settle();
        world.wait(1)?;
        assert!(has_ended(Unpaid::Settled)(&world.pay(0, "rent", MAIN)?));
        world.resend_in_next_head("rent")
    };
    assert_needs("wallet-hands-on-no-date", Promise::W3, story, has_ended(Unpaid::Settled));
}

#[test]
fn so_does_one_whose_cancellation_was_pending_in_another_journal() -> Verdict {
    for seed in 0..SEEDS {
        let mut world = World::scripted(seed, true)?;
        world.invoice("rent", 5);
        world.start(0, Role::Service, world.signers.clone());
        world.request(0, Request::new("rent".into(), Action::Cancel))?;
        world.wallets[0].engine = None;
        world.wait(1)?;
        world.settle();
        world.serve(1)?;
        assert!(has_ended(Unpaid::Settled)(&world.pay(1, "rent", MAIN)?));
        assert!(has_failed(&world.resend_in_next_head("rent")?));
    }
    Ok(())
}

/// With neither the archive nor a journal that saw the end, it may have been paid.
fn has_failed(reply: &Reply) -> bool {
    has_ended(Unpaid::Settled)(reply) || has_ended(Unpaid::Stopped)(reply)
}

/// An older release failed an order whatever its date.
#[test]
fn so_does_one_that_was_pending_with_a_date_after_the_settlement() {
    for rule in ["wallet-moves-orders-to-the-next-head", "wallet-hands-on-verdicts"] {
        let story = |seed| {
            let mut world = World::scripted(seed, true)?;
            world.wallets.truncate(1);
            world.serve(0)?;
            world.invoice("rent", 5);
            world.invoices.all.get_mut("rent").unwrap().created_at_ms =
                Some(world.wall_ms() + 2000);
            let mut request = world.order_for(0, "rent", MAIN);
            if rule == "wallet-hands-on-verdicts" {
                request.action = Action::Cancel;
            }
            assert!(is_pending(&world.request(0, request)?.unwrap()));
            world.settle();
            world.go_to_next_head()?;
            world.invoices.all.get_mut("rent").unwrap().told = Some(Unpaid::Settled);
            world.serve(0)?;
            world.pay(0, "rent", MAIN)
        };
        assert_needs(rule, Promise::W2, story, has_failed);
    }
}

#[test]
fn so_does_one_of_a_head_that_never_saved_a_round_at_a_wallet_with_no_journal() -> Verdict {
    for seed in 0..SEEDS {
        let mut world = World::scripted(seed, true)?;
        world.head = Head::new(0, 1_000_000, false);
        world.invoice("rent", 5);
        world.wait(1)?;
        world.settle();
        world.go_to_next_head()?;
        world.serve(0)?;
        world.wallets[1].disk = Default::default();
        world.serve(1)?;
        assert!(has_ended(Unpaid::Settled)(&world.pay(1, "rent", MAIN)?));
    }
    Ok(())
}
