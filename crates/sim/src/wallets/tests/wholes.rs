//! A whole batch is paid in full or not at all, whoever else spends.

use super::*;

const WAGES: [&str; 2] = ["wage-0", "wage-1"];

/// The first wallet takes all that the account has for the wages, and dies. The second then pays the rent.
fn robbed(seed: u64, last_wait_ms: u64) -> Verdict<World> {
    let mut world = World::scripted(seed, true)?;
    (0..2).try_for_each(|wallet| world.serve(wallet))?;
    for (id, wait_ms) in WAGES.into_iter().zip([3000, last_wait_ms]) {
        world.invoice(id, 500);
        world.invoices.all.get_mut(id).unwrap().created_at_ms = Some(world.wall_ms() + wait_ms);
    }
    world.request_whole(0, WAGES.map(|id| world.order_for(0, id, MAIN)).into())?;
    world.wait(1)?;
    world.wallets[0].engine = None;
    world.invoice("rent", 450);
    assert!(is_saved(&world.pay(1, "rent", MAIN)?));
    Ok(world)
}

fn last_wage(world: &mut World, wallet: usize) -> Verdict<Reply> {
    world.wait(30)?;
    require!(W2, WAGES.iter().all(|id| world.invoices.all[*id].paid.is_none()), "it is half paid");
    world.look(wallet, WAGES[1])
}

#[test]
fn all_of_a_batch_fails_whose_money_has_gone_at_its_wallet_or_at_the_partner() {
    for wallet in 0..2 {
        let story = |seed| {
            let mut world = robbed(seed, 3000)?;
            let rest = WAGES.map(|id| world.order_for(1, id, MAIN)).into();
            match wallet {
                0 => world.serve(0)?,
                _ => world.hand_over(1, rest, Some(Rest::Open))?,
            }
            last_wage(&mut world, wallet)
        };
        assert_needs(
            "wallet-pays-part-of-a-batch",
            Promise::W2,
            story,
            has_ended(Unpaid::TooLittle),
        );
    }
}

#[test]
fn money_that_comes_after_one_of_its_orders_has_failed_pays_none_of_the_rest() {
    let story = |seed| {
        let mut world = robbed(seed, 20_000)?;
        world.invoice("tax", 100);
        assert!(is_saved(&world.pay(1, "tax", MAIN)?));
        assert!(has_ended(Unpaid::TooLittle)(&world.pay(1, WAGES[0], MAIN)?));
        world.serve(0)?;
        world.fund_now(world.address(MAIN), 5000)?;
        world.serve(0)?;
        last_wage(&mut world, 0)
    };
    assert_needs("wallet-fails-part-of-a-batch", Promise::W2, story, has_ended(Unpaid::TooLittle));
}

#[test]
fn a_batch_with_mixed_dates_is_not_half_paid_if_the_partner_spends_between_them() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        (0..2).try_for_each(|wallet| world.serve(wallet))?;
        WAGES.into_iter().for_each(|id| _ = world.invoice(id, 500));
        world.invoices.all.get_mut(WAGES[1]).unwrap().created_at_ms = Some(world.wall_ms() + 9000);
        world.request_whole(0, WAGES.map(|id| world.order_for(0, id, MAIN)).into())?;
        world.wait(1)?;
        world.serve(0)?;
        world.invoice("rent", 450);
        assert!(is_saved(&world.pay(1, "rent", MAIN)?));
        last_wage(&mut world, 0)
    };
    assert_needs("wallet-begins-a-batch-early", Promise::W2, story, has_ended(Unpaid::TooLittle));
}

#[test]
fn a_batch_with_mixed_dates_does_not_half_fail_before_the_partner_gets_it_with_new_money() {
    let story = |seed| {
        let mut world = robbed(seed, 20_000)?;
        world.serve(0)?;
        world.wallets[0].engine = None;
        world.fund_now(world.address(MAIN), 5000)?;
        world.request_whole(1, WAGES.map(|id| world.order_for(1, id, MAIN)).into())?;
        world.wait(30)?;
        let is_paid = WAGES.map(|id| world.invoices.all[id].paid.is_some());
        require!(W2, is_paid[0] == is_paid[1], "it is half paid");
        world.look(1, WAGES[0])
    };
    (0..SEEDS).for_each(|seed| assert!(is_saved(&story(seed).unwrap())));
}

#[test]
fn a_rest_takes_no_money_that_is_kept_for_another_batch() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.invoice(WAGES[0], 900);
        world.invoices.all.get_mut(WAGES[0]).unwrap().created_at_ms = Some(world.wall_ms() + 4000);
        world.request_whole(0, vec![world.order_for(0, WAGES[0], MAIN)])?;
        world.wait(1)?;
        world.invoice("bonus", 800);
        world.hand_over(0, vec![world.order_for(0, "bonus", MAIN)], Some(Rest::Open))?;
        world.wait(10)?;
        world.pays_out = true;
        world.wait(30)?;
        require!(W2, is_saved(&world.look(0, WAGES[0])?), "its money was not kept");
        world.look(0, "bonus")
    };
    assert_needs(
        "wallet-covers-whichever-batch-asks",
        Promise::W2,
        story,
        has_ended(Unpaid::TooLittle),
    );
}

#[test]
fn a_batch_that_another_wallet_is_paying_is_not_called_uncovered() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        (0..2).try_for_each(|wallet| world.serve(wallet))?;
        let ids = Vec::from_iter((0..50).map(|it| format!("wage-{it}")));
        for id in &ids {
            world.invoice(id, 20);
            world.invoices.all.get_mut(id).unwrap().created_at_ms = None;
        }
        for (count, id) in ids.iter().enumerate() {
            let _ = world.send(0, id, MAIN)?;
            world.run_us(300)?;
            if count == 5 {
                world.request_whole(
                    1,
                    ids.iter().map(|id| world.order_for(1, id, MAIN)).collect(),
                )?;
            }
        }
        world.wait(5)?;
        require!(W2, world.paths.count("wallet: a whole batch is not covered") == 0, "it is paid");
        world.look(1, &ids[49])
    };
    assert_needs("wallet-refuses-with-no-read", Promise::W2, story, is_saved);
}

#[test]
fn a_batch_is_not_taken_on_money_that_a_member_invents() {
    for rest in [None, Some(Rest::Open)] {
        let story = |seed| {
            let mut world = World::scripted(seed, true)?;
            world.serve(0)?;
            world.wallets[0].padding =
                vec![Coin { id: headwater_format::EntryId([7; 32]), amount: 9000 }];
            [40, 5000]
                .into_iter()
                .zip(WAGES)
                .for_each(|(amount, id)| _ = world.invoice(id, amount));
            world.fund_now(world.address(MAIN), 40)?;
            let batch = [MAIN, SIDE].map(|at| world.order_for(0, WAGES[at], at));
            world.hand_over(0, batch.into(), rest)?;
            last_wage(&mut world, 0)
        };
        let is_right = |reply: &Reply| match rest {
            None => *reply == Err(Refusal::NotFound),
            Some(_) => has_ended(Unpaid::TooLittle)(reply),
        };
        assert_needs("wallet-promises-listed-money", Promise::W2, story, is_right);
    }
}

#[test]
fn the_rest_of_a_batch_that_a_dead_wallet_has_begun_fails_and_is_not_refused() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        (0..2).try_for_each(|wallet| world.serve(wallet))?;
        WAGES.into_iter().for_each(|id| _ = world.invoice(id, 500));
        let batch = Vec::from(WAGES.map(|id| world.order_for(0, id, MAIN)));
        // The book does not show whether an id came in a batch.
        assert!(is_saved(&world.pay(0, WAGES[0], MAIN)?));
        world.wallets[0].engine = None;
        world.invoice("rent", 450);
        assert!(is_saved(&world.pay(1, "rent", MAIN)?));
        world.request_whole(1, batch)?;
        world.wait(3)?;
        world.look(1, WAGES[1])
    };
    assert_needs("wallet-refuses-a-begun-batch", Promise::W2, story, has_ended(Unpaid::TooLittle));
}

#[test]
fn a_covered_batch_is_paid_although_one_of_its_ids_has_failed_before() -> Verdict {
    let mut world = World::scripted(0, true)?;
    world.serve(0)?;
    [5000, 5].into_iter().zip(WAGES).for_each(|(amount, id)| _ = world.invoice(id, amount));
    assert!(has_ended(Unpaid::TooLittle)(&world.pay(0, WAGES[0], MAIN)?));
    world.request_whole(0, WAGES.map(|id| world.order_for(0, id, MAIN)).into())?;
    world.wait(3)?;
    assert!(is_saved(&world.look(0, WAGES[1])?));
    Ok(())
}

#[test]
fn a_batch_with_a_saved_id_takes_no_money_that_is_kept_for_another() -> Verdict {
    let mut world = World::scripted(0, true)?;
    world.serve(0)?;
    world.invoice("rent", 100);
    assert!(is_saved(&world.pay(0, "rent", MAIN)?));
    world.invoice(WAGES[0], 900);
    world.invoices.all.get_mut(WAGES[0]).unwrap().created_at_ms = Some(world.wall_ms() + 4000);
    world.request_whole(0, vec![world.order_for(0, WAGES[0], MAIN)])?;
    world.wait(1)?;
    world.invoice("bonus", 800);
    world.request_whole(0, ["rent", "bonus"].map(|id| world.order_for(0, id, MAIN)).into())?;
    world.wait(10)?;
    assert!(is_saved(&world.look(0, WAGES[0])?));
    assert!(has_ended(Unpaid::TooLittle)(&world.look(0, "bonus")?));
    Ok(())
}

fn make_withdrawal(world: &mut World, id: &str, amount: u64, is_bulk: bool) {
    world.invoice(id, amount);
    let invoice = world.invoices.all.get_mut(id).unwrap();
    (invoice.orders[MAIN].output.to_main_ledger, invoice.is_bulk) = (true, is_bulk);
}

/// Wallet 0 fills the head's places for withdrawals.
fn crowded(seed: u64) -> Verdict<World> {
    let mut world = World::scripted(seed, true)?;
    world.pays_out = false;
    (0..2).try_for_each(|wallet| world.serve(wallet))?;
    for id in (0..headwater_format::limits::MAX_UNPAID).map(|it| format!("out-{it}")) {
        make_withdrawal(&mut world, &id, 1, false);
        let _ = world.send(0, &id, MAIN)?;
    }
    world.wait(2).map(|()| world)
}

/// The other wallet pays the rent, and then there is room. All the wages must be paid.
fn last_wage_after_rent(world: &mut World) -> Verdict<Reply> {
    world.wait(2)?;
    world.invoice("rent", 200);
    assert!(is_saved(&world.pay(1, "rent", MAIN)?));
    world.wait(10)?;
    world.pays_out = true;
    world.wait(30)?;
    let [first, last] = WAGES.map(|id| world.invoices.all[id].paid.is_some());
    require!(W2, first == last, "it is half paid");
    world.look(0, WAGES[1])
}

#[test]
fn a_waiting_withdrawal_leaves_a_batch_its_money() {
    for is_bulk in [false, true] {
        let story = |seed| {
            let mut world = crowded(seed)?;
            for id in ["plain", WAGES[0], WAGES[1]] {
                make_withdrawal(&mut world, id, 300, is_bulk);
            }
            let _ = world.send(0, "plain", MAIN)?;
            world.request_whole(0, WAGES.map(|id| world.order_for(0, id, MAIN)).into())?;
            last_wage_after_rent(&mut world)
        };
        assert_needs("wallet-promises-money-twice", Promise::W2, story, is_saved);
    }
}

#[test]
fn a_begun_batch_keeps_its_money_from_an_older_one() {
    let story = |seed| {
        let mut world = crowded(seed)?;
        world.invoice("bonus", 300);
        world.invoices.all.get_mut("bonus").unwrap().created_at_ms = Some(world.wall_ms() + 12_000);
        world.request_whole(0, vec![world.order_for(0, "bonus", MAIN)])?;
        world.wait(1)?;
        world.invoice(WAGES[0], 300);
        make_withdrawal(&mut world, WAGES[1], 300, false);
        world.request_whole(0, WAGES.map(|id| world.order_for(0, id, MAIN)).into())?;
        let reply = last_wage_after_rent(&mut world)?;
        assert!(has_ended(Unpaid::TooLittle)(&world.look(0, "bonus")?));
        Ok(reply)
    };
    assert_needs("wallet-prefers-no-begun-batch", Promise::W2, story, is_saved);
}

/// `middle` has the first wage and the rent paid, and leaves wallet 0 with the other wage. The money
/// then covers that, or an older batch.
fn assert_stays_begun(middle: impl Fn(&mut World) -> Verdict) {
    let story = |seed| {
        let mut world = crowded(seed)?;
        world.invoice("bonus", 300);
        world.invoices.all.get_mut("bonus").unwrap().created_at_ms = Some(world.wall_ms() + 40_000);
        world.request_whole(0, vec![world.order_for(0, "bonus", MAIN)])?;
        world.wait(6)?;
        world.invoice("rent", 200);
        world.invoice(WAGES[0], 300);
        make_withdrawal(&mut world, WAGES[1], 300, false);
        middle(&mut world)?;
        world.wait(10)?;
        assert!(["rent", WAGES[0]].iter().all(|id| world.invoices.all[*id].paid.is_some()));
        world.pays_out = true;
        world.wait(60)?;
        require!(W2, world.invoices.all[WAGES[1]].paid.is_some(), "it is half paid");
        world.look(0, "bonus")
    };
    assert_needs("wallet-forgets-a-begun-batch", Promise::W2, story, has_ended(Unpaid::TooLittle));
}

#[test]
fn a_batch_stays_begun_through_a_restart_with_a_shortened_log() {
    assert_stays_begun(|world| {
        world.request_whole(0, WAGES.map(|id| world.order_for(0, id, MAIN)).into())?;
        world.wait(8)?;
        let tasks = world.engine(0).save().unwrap();
        world.wallets[0].engine = None;
        world.wallets[0].disk.0.borrow_mut().orders = order_log::commit(world.head.id, 0, &tasks);
        let _ = world.pay(1, "rent", MAIN)?;
        world.serve(0)
    });
}

#[test]
fn a_batch_stays_begun_when_it_is_sent_to_another_wallet() {
    assert_stays_begun(|world| {
        world.invoices.all.get_mut(WAGES[1]).unwrap().created_at_ms =
            Some(world.wall_ms() + 20_000);
        let _ = world.pay(1, WAGES[0], MAIN)?;
        world.request_whole(0, WAGES.map(|id| world.order_for(0, id, MAIN)).into())?;
        world.wait(2)?;
        world.pay(1, "rent", MAIN).map(drop)
    });
}

#[test]
fn a_batch_stays_begun_when_it_is_handed_over() {
    assert_stays_begun(|world| {
        [WAGES[0], "rent"].into_iter().try_for_each(|id| world.pay(1, id, MAIN).map(drop))?;
        world.hand_over(0, vec![world.order_for(0, WAGES[1], MAIN)], Some(Rest::Begun))
    });
}

#[test]
fn a_withdrawal_that_is_failing_keeps_no_money_from_the_next_order() {
    let story = |seed| {
        let mut world = crowded(seed)?;
        make_withdrawal(&mut world, "plain", 900, true);
        world.invoices.all.get_mut("plain").unwrap().created_at_ms = None;
        let _ = world.send(0, "plain", MAIN)?;
        world.wait(1)?;
        let tasks = world.engine(0).save().unwrap();
        world.wallets[0].engine = None;
        world.wallets[0].disk.0.borrow_mut().orders = order_log::commit(world.head.id, 0, &tasks);
        world.invoice("rent", 200);
        assert!(is_saved(&world.pay(1, "rent", MAIN)?));
        world.start(0, Role::Service, world.signers.clone());
        world.invoice("tip", 1);
        let reply = world.pay(0, "tip", MAIN)?;
        require!(W2, !has_ended(Unpaid::TooLittle)(&reply), "its money is there");
        Ok(reply)
    };
    assert_needs("wallet-keeps-a-failures-money", Promise::W2, story, is_saved);
}

#[test]
fn the_partner_fails_the_rest_of_a_batch_that_a_dead_wallet_had_begun_to_fail() {
    let story = |seed| {
        let mut world = robbed(seed, 3000)?;
        // A twin of this world shows what the wallet signs. Here only its first failure is saved.
        let last = world.head.record(world.address(MAIN)).last;
        let mut twin = robbed(seed, 3000)?;
        twin.serve(0)?;
        let mut links = twin.head.links[&world.address(MAIN)].iter().map(|it| &it.1.body);
        let failure = Note::Unpaid(IdHash::of(WAGES[0]), Unpaid::TooLittle).bytes();
        let first = links.find(|it| it.link().unwrap().note == failure).unwrap();
        let body =
            first.link().unwrap().clone().into_body(world.head.id, last, Vec::new(), Vec::new());
        assert!(
            world
                .run_now(&witnessed(Body { valid_until: first.valid_until, ..body }, [owner()]))?
        );
        world.fund_now(world.address(MAIN), 5000)?;
        world.request_whole(1, WAGES.map(|id| world.order_for(1, id, MAIN)).into())?;
        last_wage(&mut world, 1)
    };
    assert_needs("wallet-revives-a-batch", Promise::W2, story, has_ended(Unpaid::TooLittle));
}

#[test]
fn a_batch_that_waits_for_one_accounts_key_holds_up_no_other_order() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.has_own_member = false;
        world.serve(0)?;
        for id in WAGES {
            world.invoice(id, 5);
            world.invoices.all.get_mut(id).unwrap().created_at_ms = Some(world.wall_ms() + 3000);
        }
        world.request_whole(0, [MAIN, SIDE].map(|at| world.order_for(0, WAGES[at], at)).into())?;
        world.wait(1)?;
        let stale = world.signers.clone();
        world.wallets[0].engine = None;
        world.replace_key(SIDE)?;
        world.start(0, Role::Service, stale);
        world.wait(5)?;
        world.invoice("rent", 1);
        require!(W3, is_saved(&world.pay(0, "rent", MAIN)?), "it waits for another's key");
        assert!(is_pending(&world.look(0, WAGES[0])?));
        world.serve(0)?;
        world.look(0, WAGES[1])
    };
    assert_needs("wallet-proves-with-no-key", Promise::W3, story, is_saved);
}

#[test]
fn an_order_expires_while_its_batch_waits_for_a_later_date() {
    let story = |seed: u64| {
        // The ledger passes its last height after its own date, or before.
        let own_wait_ms = seed % 2 * 5000;
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        for (id, wait_ms) in WAGES.into_iter().zip([own_wait_ms, 50_000]) {
            world.invoice(id, 500);
            world.invoices.all.get_mut(id).unwrap().created_at_ms = Some(world.wall_ms() + wait_ms);
        }
        world.invoices.all.get_mut(WAGES[0]).unwrap().valid_until = Some(world.head.height + 5);
        world.request_whole(0, WAGES.map(|id| world.order_for(0, id, MAIN)).into())?;
        world.wait(1)?;
        assert!(is_pending(&world.look(0, WAGES[0])?));
        world.head.height += 10;
        world.run_round(&[])?;
        world.wait(20)?;
        let reply = world.look(0, WAGES[0])?;
        require!(W3, has_ended(Unpaid::Expired)(&reply), "it has not expired");
        assert!(is_pending(&world.look(0, WAGES[1])?));
        world.wait(40)?;
        world.look(0, WAGES[1])
    };
    assert_needs("wallet-holds-an-expiry-for-its-batch", Promise::W3, story, is_saved);
}
