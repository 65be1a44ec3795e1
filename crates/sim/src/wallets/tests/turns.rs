//! Nothing waits for ever behind what keeps coming.

use headwater_format::{EntryId, Offer, Offered};

use super::*;

impl World {
    fn with_two_copies(seed: u64) -> Verdict<Self> {
        let mut world = World::scripted(seed, true)?;
        (0..2).try_for_each(|wallet| world.serve(wallet)).map(|()| world)
    }

    /// Gives wallet 0 so many orders, one in each `gap_us`. They have no invoices, whose checks
    /// would take too long. Returns how many it did not sign at once.
    fn keep_busy(&mut self, orders: std::ops::Range<u32>, gap_us: u64) -> Verdict<usize> {
        let mut held = 0;
        for count in orders {
            let (from, id) = (self.address(MAIN), format!("load-{count}"));
            self.wallets[0].load.insert(IdHash::of(&id));
            let order = Action::Pay(Order::new(from, Output::new(1, from)));
            assert!(self.engine(0).request(Request::new(id, order)).unwrap().is_ok());
            self.tell(0, Event::Answers(Vec::new()))?;
            held += usize::from(self.engine(0).funds(from).queued > 0);
            self.run_us(gap_us)?;
        }
        Ok(held)
    }

    /// Whether wallet 1, of which nothing has told wallet 0, pays while that takes these orders.
    fn is_paid_beside(&mut self, orders: u32, gap_us: u64) -> Verdict<bool> {
        self.wallets[1].lag_us = 30_000;
        self.invoice("rent", 5);
        self.keep_busy(0..500, gap_us)?;
        assert!(is_pending(&self.send(1, "rent", SIDE)?));
        self.keep_busy(500..orders, gap_us)?;
        Ok(self.invoices.all["rent"].paid.is_some())
    }
}

#[test]
fn a_busy_wallet_leaves_another_a_turn() {
    let is_paid = |seed| World::with_two_copies(seed)?.is_paid_beside(5000, 1000);
    assert!((0..3).all(|seed| is_paid(seed).unwrap()));
    for rule in ["wallet-keeps-its-turn", "wallet-never-rings"] {
        assert_eq!(with_mutant(rule, || is_paid(0).unwrap()), Some(false));
    }
}

#[test]
fn the_bell_takes_the_owners_key_as_well_as_the_accounts() -> Verdict {
    let mut world = World::scripted(0, true)?;
    world.serve(0)?;
    let as_owner = |it: &Signer| Signer { key: super::super::world::key("owner", 0), ..it.clone() };
    world.start(1, Role::Service, world.signers.iter().map(as_owner).collect());
    world.wait(2)?;
    assert!(world.is_paid_beside(1500, 5000)?);
    Ok(())
}

#[test]
fn another_wallet_gets_its_turn_although_the_busy_ones_member_hides_the_bell() {
    let is_paid = || {
        let mut world = World::with_two_copies(0)?;
        world.wallets[0].hears_no_bell = true;
        world.is_paid_beside(5100, 20_000)
    };
    assert!(is_paid().unwrap());
    assert_eq!(with_mutant("wallet-pauses-only-for-a-bell", || is_paid().unwrap()), Some(false));
}

#[test]
fn a_busy_wallet_that_is_alone_signs_each_order_at_once() -> Verdict {
    let mut world = World::with_two_copies(0)?;
    world.keep_busy(0..100, 10_000)?;
    assert_eq!(world.keep_busy(100..3000, 10_000)?, 0);
    Ok(())
}

#[test]
fn a_list_gets_its_place_before_withdrawals_that_came_later() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.fill_the_unpaid_list()?;
        for id in ["bulk-0", "bulk-1"] {
            world.withdrawal(id, 1).is_bulk = true;
            let _ = world.send(0, id, MAIN)?;
        }
        for id in (0..40).map(|it| format!("plain-{it}")) {
            world.withdrawal(&id, 1);
            let _ = world.send(0, &id, SIDE)?;
            world.head.pay_out_below(world.head.paid_out + 1);
            world.wait(1)?;
        }
        let reply = world.look(0, "bulk-1")?;
        require!(W3, !is_pending(&reply), "later withdrawals have taken every place");
        Ok(reply)
    };
    assert_needs("wallet-lets-lists-go-last", Promise::W3, story, is_saved);
}

#[test]
fn one_addresss_backlog_of_withdrawals_holds_up_no_other_address() {
    for is_bulk in [false, true] {
        let story = |seed| {
            let mut world = World::scripted(seed, true)?;
            world.serve(0)?;
            world.fill_the_unpaid_list()?;
            for id in (0..30).map(|it| format!("backlog-{it}")) {
                world.withdrawal(&id, 1);
                let _ = world.send(0, &id, SIDE)?;
            }
            world.withdrawal("own", 1).is_bulk = is_bulk;
            let _ = world.send(0, "own", MAIN)?;
            world.wait(31)?;
            // The member may have some of the backlog already, which it has called pending.
            for _ in 0..9 {
                world.head.pay_out_below(world.head.paid_out + 1);
                world.wait(5)?;
            }
            let reply = world.look(0, "own")?;
            require!(W3, !is_pending(&reply), "the backlog has taken every place");
            Ok(reply)
        };
        assert_needs("wallet-withdraws-by-arrival", Promise::W3, story, is_saved);
    }
}

#[test]
fn a_list_from_both_ends_of_a_backlog_puts_nobody_behind_that() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.fill_the_unpaid_list()?;
        for number in 0..=60 {
            let id = format!("backlog-{number}");
            world.withdrawal(&id, 1).is_bulk = number % 60 == 0;
            let _ = world.send(0, &id, SIDE)?;
        }
        world.wait(31)?;
        for step in 0..10 {
            if step == 5 {
                assert!(is_saved(&world.look(0, "backlog-60")?));
                world.withdrawal("own", 1);
                let _ = world.send(0, "own", MAIN)?;
                world.wait(10)?;
            }
            world.head.pay_out_below(world.head.paid_out + 5);
            world.wait(10)?;
        }
        let reply = world.look(0, "own")?;
        require!(W3, !is_pending(&reply), "the backlog has taken every place");
        Ok(reply)
    };
    assert_needs("wallet-skips-turns", Promise::W3, story, is_saved);
}

#[test]
fn withdrawals_that_end_unpaid_do_not_cost_their_address_its_next_turns() {
    for other_comes_first in [false, true] {
        let story = |seed| {
            let mut world = World::scripted(seed, true)?;
            world.serve(0)?;
            world.fill_the_unpaid_list()?;
            let order = |world: &mut World, name: &str, count, account| {
                (0..count).map(|it| format!("{name}-{it}")).try_for_each(|id| {
                    world.withdrawal(&id, 1);
                    world.send(0, &id, account).map(drop)
                })
            };
            let free_places = |world: &mut World, steps| {
                (0..steps).try_for_each(|_| {
                    world.head.pay_out_below(world.head.paid_out + 5);
                    world.wait(10)
                })
            };
            order(&mut world, "own", 90, MAIN)?;
            order(&mut world, "other", if other_comes_first { 50 } else { 0 }, SIDE)?;
            for id in (0..50).map(|it| format!("own-{it}")) {
                let _ = world.request(0, Request::new(id, Action::Cancel))?;
            }
            world.wait(31)?;
            free_places(&mut world, 2)?;
            order(&mut world, "other", if other_comes_first { 0 } else { 50 }, SIDE)?;
            free_places(&mut world, 7)?;
            let reply = world.look(0, "own-62")?;
            require!(W3, !is_pending(&reply), "the other address has taken every place");
            Ok(reply)
        };
        assert_needs("wallet-keeps-gaps-between-turns", Promise::W3, story, is_saved);
    }
}

#[test]
fn the_record_of_an_account_that_waits_for_a_key_is_read_out_of_turn() {
    let has_seen_it = || {
        let mut world = World::scripted(0, true)?;
        world.signers = (0..40).map(account).collect();
        world.serve(0)?;
        world.replace_key(SIDE)?;
        world.wallets[0].engine.as_mut().unwrap().set_key(account(SIDE).address, account(SIDE).key);
        let rekeys =
            |world: &mut World| world.engine(0).record(account(SIDE).address).unwrap().rekeys;
        world.await_that("it never sees the first change", |world| Ok(rekeys(world) == 1))?;
        world.rekey(SIDE, None)?;
        world.wait(2).map(|()| rekeys(&mut world) == 2)
    };
    assert!(has_seen_it().unwrap());
    assert_eq!(with_mutant("wallet-lets-a-new-key-wait", || has_seen_it().unwrap()), Some(false));
}

#[test]
fn an_offer_that_is_gone_makes_only_its_own_addresss_orders_ask_first() {
    let asks_first = |sub| {
        let mut world = World::scripted(0, true).unwrap();
        world.serve(0).unwrap();
        let capture = |world: &mut World, id: &str, sub| {
            let offer = Offer {
                taker: world.address(MAIN).sub_account(sub),
                price: None,
                until: Some(999),
            };
            let (entry, maker, asset) = (EntryId([1; 32]), outsider("trader"), <_>::default());
            let order = Order::ending(
                Offered { entry, maker, asset, amount: 5, offer },
                Kind::Capture,
                None,
                id.into(),
            );
            let mut invoice = Invoice::default();
            invoice.orders.extend(order);
            world.invoices.open(id.into(), invoice);
            world.send(0, id, 0).unwrap().unwrap().state
        };
        capture(&mut world, "gone", 1);
        world.wait(2).unwrap();
        capture(&mut world, "next", sub) == State::Pending(Delay::Offer)
    };
    assert_eq!([asks_first(1), asks_first(2)], [true, false]);
    assert_eq!(with_mutant("wallet-doubts-all-offers", || asks_first(2)), Some(true));
}

#[test]
fn only_a_standby_leaves_a_chore_to_its_partner() -> Verdict {
    let (mut world, key) = (World::scripted(0, true)?, IdHash::of("chore"));
    world.serve(0)?;
    world.invoice("chore", 5);
    world.invoices.all.get_mut("chore").unwrap().created_at_ms = Some(world.wall_ms() + 9000);
    assert!(is_pending(&world.send(0, "chore", MAIN)?));
    for (event, pending) in [(Event::TakeOver, 1), (Event::StandBy, 0)] {
        world.tell(0, event)?;
        world.engine(0).leave_to_partner(key);
        assert_eq!(world.engine(0).summary().pending, pending);
    }
    Ok(())
}
