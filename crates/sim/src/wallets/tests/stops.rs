//! What must not keep a wallet from ending its ids.

use headwater_wallet_engine::{Event, MAX_PENDING, Reply, Standing, State};

use super::*;

impl World {
    /// Gives the reply to an order for a new id, or to its resend.
    pub(super) fn order(&mut self, id: &str, account: usize, amount: u64) -> Verdict<Reply> {
        let payee = super::account(&self.owner, 9).address;
        let output = Output { reference: id.into(), ..Output::new(amount, payee) };
        let order = Order { from: self.books.origin(self.signers[account].address), output };
        if !self.books.invoices.contains_key(id) {
            self.books.open(id.into(), order.clone(), None);
        }
        let request = Request { id: id.into(), action: Action::Pay(order), created_at_ms: None };
        Ok(self.request(SERVICE, request)?.expect("it runs"))
    }
}

pub(super) fn has_ended(reply: Reply) -> bool {
    matches!(reply.map(|it| it.state), Ok(State::Ended { .. }))
}

fn serving(balances: [u64; 2]) -> Verdict<World> {
    let mut world = World::with_balances(balances)?;
    world.page_items = 1000;
    world.start(SERVICE, Role::Service);
    world.wait(2)?;
    Ok(world)
}

#[test]
fn new_money_that_waits_to_be_merged_holds_up_no_payment() -> Verdict {
    let mut world = serving([1000, 1000])?;
    let address = world.signers[MAIN].address;
    (0..20_000).for_each(|_| world.deposit(Entry::new(1, address)));
    let merges =
        |world: &World| world.wallets[SERVICE].engine.as_ref().unwrap().summary().counts.merges;
    let before = merges(&world);
    while merges(&world) == before {
        world.run_us(100)?;
    }
    // One after the other, the merges take over 150 rounds.
    let due_us = world.now_us() + SECOND_US / 10;
    while !has_ended(world.order("refund", MAIN, 7)?) {
        world.run_us(100)?;
    }
    assert!(world.now_us() < due_us, "it is {} µs late", world.now_us() - due_us);
    world.wait(2)?;
    assert!(world.head.coins(address).len() < 1100);
    Ok(())
}

#[test]
fn a_payment_that_was_signed_for_a_false_height_is_swept_away_and_signed_again() -> Verdict {
    let mut world = serving([1000, 1000])?;
    (world.liar.height, world.liar.until_us) = (Some(1 << 40), world.now_us() + 2 * SECOND_US);
    world.wait(1)?;
    assert!(!has_ended(world.order("rent", MAIN, 7)?));
    world.wait(20)?;
    assert!(has_ended(world.order("rent", MAIN, 7)?));
    assert_eq!(world.balances(), [993, 1000]);
    Ok(())
}

#[test]
fn a_false_date_on_an_empty_listing_hides_no_later_money() -> Verdict {
    let mut world = World::with_balances([0, 0])?;
    world.liar.listing = Some((1 << 40, Vec::new()));
    world.start(SERVICE, Role::Service);
    world.wait(2)?;
    world.liar.listing = None;
    world.fund(MAIN, 1000)?;
    world.wait(2)?;
    assert!(world.order("rent", MAIN, 7)?.is_ok());
    world.wait(2)?;
    assert_eq!(world.balances(), [993, 0]);
    Ok(())
}

#[test]
fn an_account_with_no_free_entry_holds_up_no_other_accounts_endings() -> Verdict {
    let mut world = serving([1000, 1000])?;
    world.head.takes_no_withdrawals = true;
    let from = world.signers[MAIN].address;
    let output =
        Output { reference: "out".into(), to_main_ledger: true, ..Output::new(1000, from) };
    world.books.open("out".into(), Order { from, output: output.clone() }, None);
    let action = Action::Pay(Order { from, output });
    world.request(SERVICE, Request { id: "out".into(), action, created_at_ms: None })?;
    for (id, account) in [("waits", MAIN), ("fails", SIDE)] {
        assert!(!has_ended(world.order(id, account, 5000)?));
        world.wait(2)?;
    }
    assert!(has_ended(world.order("fails", SIDE, 5000)?));
    Ok(())
}

#[test]
fn a_wallet_that_was_replaced_ends_its_orders_once_the_head_has_settled() -> Verdict {
    let mut world = serving([1000, 1000])?;
    world.wallets[SERVICE].is_frozen = true;
    world.start(COMMAND, Role::Service);
    world.wait(2)?;
    world.thaw(SERVICE);
    assert!(!has_ended(world.order("rent", MAIN, 7)?));
    world.wait(2)?;
    world.head.is_settled = true;
    world.wait(2)?;
    assert!(has_ended(world.order("rent", MAIN, 7)?));
    Ok(())
}

#[test]
fn a_settlement_fails_a_pending_order_whose_entries_are_older_than_history() -> Verdict {
    let mut world = World::with_balances([1000, 1000])?;
    world.liar.is_believed = false;
    world.start(SERVICE, Role::Service);
    world.wait(5)?;
    world.forget_all();
    world.stalled_until_us = u64::MAX;
    assert!(!has_ended(world.order("rent", MAIN, 7)?));
    (world.head.is_settled, world.stalled_until_us) = (true, 0);
    world.wait(5)?;
    assert!(has_ended(world.order("rent", MAIN, 7)?));
    Ok(())
}

#[test]
fn one_account_cannot_take_the_room_of_all() -> Verdict {
    let mut world = serving([1, 1000])?;
    let (from, created_at_ms) = (world.signers[MAIN].address, Some(u64::MAX));
    let engine = world.wallets[SERVICE].engine.as_mut().unwrap();
    let mut order = |id: usize, from| {
        let action = Action::Pay(Order { from, output: Output::new(1, from) });
        engine.request(Request { id: id.to_string(), action, created_at_ms }).unwrap()
    };
    assert!((0..MAX_PENDING).all(|id| order(id, from).is_ok()));
    assert_eq!(order(MAX_PENDING, from), Err(Refusal::Busy));
    assert!(order(MAX_PENDING, world.signers[SIDE].address).is_ok());
    Ok(())
}

#[test]
fn a_stream_of_cancellations_holds_up_no_earlier_payment() -> Verdict {
    let mut world = serving([1000, 0])?;
    world.wait(2)?;
    for number in 0..4000 {
        let (id, from) = (format!("unused-{number}"), world.signers[MAIN].address);
        world.books.open(id.clone(), Order { from, output: Output::new(1, from) }, None);
        world
            .request(SERVICE, Request { id, action: Action::Cancel(None), created_at_ms: None })?;
        if number >= 500 && has_ended(world.order("most", MAIN, 999)?) {
            return Ok(());
        }
        world.run_us(30)?;
    }
    panic!("the payment still waits")
}

#[test]
fn a_cancellation_for_one_account_takes_no_entry_of_another() -> Verdict {
    let mut world = serving([1000, 1000])?;
    let [main, side] = [MAIN, SIDE].map(|it| world.signers[it].address);
    let before = [main, side].map(|it| world.head.coins(it));
    world.books.open("unused".into(), Order { from: side, output: Output::new(1, side) }, None);
    let action = Action::Cancel(Some(side));
    world.request(SERVICE, Request { id: "unused".into(), action, created_at_ms: None })?;
    world.wait(2)?;
    assert!(world.head.coins(main) == before[0] && world.head.coins(side) != before[1]);
    Ok(())
}

#[test]
fn a_stranger_whose_history_is_gone_puts_no_id_in_doubt_unless_it_is_listed() -> Verdict {
    let mut world = serving([1000, 0])?;
    let (stranger, side) = (account(&world.owner, 7), world.signers[SIDE].address);
    world.deposit(Entry::new(1, stranger.address));
    world.wait(2)?;
    world.forget_all();
    let output = Output { reference: Memo::Moved.reference([0; 7]), ..Output::new(1, side) };
    let input = world.head.coins(stranger.address)[0].id;
    world.offer(Body::new(vec![input], vec![output]).sign([&stranger.key]));
    world.wait(5)?;
    assert!(world.order("rent", MAIN, 7)?.is_ok());
    world.wait(2)?;
    assert_eq!(world.balances(), [993, 1]);

    let mut signers = world.signers.clone();
    signers[SIDE].formers = Some(vec![stranger.address]);
    world.start_with(SERVICE, Role::Service, signers);
    world.wait(5)?;
    assert!(matches!(world.order("water", MAIN, 7)?, Err(Refusal::HistoryGone { .. })));
    Ok(())
}

#[test]
fn a_standby_that_returns_after_history_has_gone_reads_on() -> Verdict {
    let mut world = serving([1000, 1000])?;
    world.wait(2)?;
    world.stop_service();
    world.start(COMMAND, Role::Service);
    world.wait(2)?;
    world.forget_all();
    world.wait(2)?;
    world.order_rent(COMMAND, MAIN)?;
    world.start(SERVICE, Role::Standby);
    world.wait(5)?;
    let look = Request { id: "rent".into(), action: Action::Look, created_at_ms: None };
    assert!(has_ended(world.request(SERVICE, look)?.expect("it runs")));
    Ok(())
}

#[test]
fn a_standby_whose_entries_are_intact_needs_no_history_when_it_takes_over() -> Verdict {
    let mut world = serving([1000, 1000])?;
    world.wait(2)?;
    world.stop_service();
    world.fund(MAIN, 1)?;
    world.forget_all();
    world.start(SERVICE, Role::Standby);
    world.wait(5)?;
    world.tell(SERVICE, Event::TakeOver);
    world.wait(5)?;
    assert!(world.order("rent", MAIN, 7)?.is_ok());
    Ok(())
}

/// One starts while the other sweeps again. True if either pays in the end.
fn sweep_across(seed: u64) -> Verdict<bool> {
    let mut world = serving([1000, 1000])?;
    (world.dice, world.is_calm, world.hiccup_us) = (Dice::new(seed), false, 300_000);
    let (from, owner) = (world.signers[MAIN].address, world.owner.clone());
    let coin = world.head.coins(from)[0];
    world.offer(Body::new(vec![coin.id], vec![Output::new(coin.amount, from)]).sign([&owner]));
    world.run_us(seed % 100 * 5000)?;
    world.start(COMMAND, Role::Service);
    world.wait(10)?;
    let mut engines = world.wallets.iter().flat_map(|it| &it.engine);
    Ok(engines.any(|it| it.standing() == Standing::Current))
}

#[test]
fn of_two_wallets_that_sweep_at_once_one_goes_on_paying() {
    assert!((0..2000).all(|seed| sweep_across(seed).unwrap()));
    let stops = |seed| with_mutant("wallet-stays-replaced", || !sweep_across(seed).unwrap());
    assert!((0..2000).any(|seed| stops(seed) == Some(true)));
}
