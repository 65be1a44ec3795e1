//! Stories that take hours, or an order of events that seeds do not reach.

mod crowds;
mod hidden;
mod reuses;
mod stops;

use headwater_format::{Body, Entry, Output};
use headwater_mutants::with_mutant;
use headwater_wallet_engine::{
    Action, Cache, Item, ItemKind, Memo, Memory, Order, Refusal, Request, Role,
};

use super::SECOND_US;
use super::disk::Disk;
use super::world::{World, account};
use crate::dice::Dice;
use crate::{Promise, Verdict};

const HOUR_S: u64 = 3600;
const SERVICE: usize = 0;
const COMMAND: usize = 1;
/// Accounts. A command lists only the side one.
const MAIN: usize = 0;
const SIDE: usize = 1;

impl World {
    fn with_balances(balances: [u64; 2]) -> Verdict<Self> {
        let mut world = World::new(0);
        world.signers = (0..2).map(|number| account(&world.owner, number)).collect();
        (world.is_calm, world.skew_ms) = (true, 0);
        world.wallets.resize_with(2, Default::default);
        for (account, amount) in balances.into_iter().enumerate().filter(|it| it.1 > 0) {
            world.fund(account, amount)?;
        }
        Ok(world)
    }

    fn wait(&mut self, seconds: u64) -> Verdict {
        self.run_us(seconds * SECOND_US)
    }

    fn fund(&mut self, account: usize, amount: u64) -> Verdict {
        self.deposit(Entry::new(amount, self.signers[account].address));
        self.wait(1)
    }

    fn forget_all(&mut self) {
        self.head.forget_through(self.head.saved());
    }

    /// Orders 5 under the id "rent", which is created the first time. Only a command is told when.
    fn order_rent(&mut self, wallet: usize, account: usize) -> Verdict {
        let payee = super::world::account(&self.owner, 9).address;
        let output = Output { reference: "rent".into(), ..Output::new(5, payee) };
        let order = Order { from: self.signers[account].address, output };
        if self.books.invoices.is_empty() {
            self.books.open("rent".into(), order.clone(), Some(self.wall_ms()));
        }
        let origin = self.books.origin(order.from);
        let invoice = self.books.invoices.get_mut("rent").unwrap();
        invoice.orders.push(Order { from: origin, ..order.clone() });
        let action = Action::Pay(Order { from: origin, ..order });
        let created_at_ms = invoice.created_at_ms.filter(|_| wallet == COMMAND);
        self.request(wallet, Request { id: "rent".into(), action, created_at_ms })?;
        self.wait(10)
    }

    fn pay_by_command(&mut self) -> Verdict {
        self.start_with(COMMAND, Role::Command, vec![self.signers[SIDE].clone()]);
        self.order_rent(COMMAND, SIDE)?;
        self.wallets[COMMAND].engine = None;
        Ok(())
    }

    fn stop_service(&mut self) {
        self.wallets[SERVICE].engine = None;
    }

    fn balances(&self) -> [u64; 2] {
        [MAIN, SIDE].map(|account| self.head.balance(self.signers[account].address))
    }
}

#[track_caller]
fn assert_pays_twice_without(rule: &'static str, story: impl FnOnce() -> Verdict<[u64; 2]>) {
    assert_eq!(with_mutant(rule, story).unwrap().unwrap_err().promise, Promise::W1);
}

/// A service pays `paid_after_s` after its start, which is in history that is gone. The side account
/// has `side` until then. A command gets the same id `asked_after_s` later.
fn pay_from_both(side: u64, paid_after_s: u64, asked_after_s: u64) -> Verdict<[u64; 2]> {
    let mut world = World::with_balances([1000, side])?;
    world.start(SERVICE, Role::Service);
    world.wait(paid_after_s)?;
    world.forget_all();
    world.order_rent(SERVICE, MAIN)?;
    world.stop_service();
    world.fund(SIDE, 100)?;
    world.wait(asked_after_s)?;
    world.pay_by_command()?;
    Ok(world.balances())
}

#[test]
fn a_command_sees_a_service_whose_start_is_in_history_that_is_gone() {
    assert_eq!(pay_from_both(1000, HOUR_S + 100, 0).unwrap(), [995, 1100]);
}

#[test]
fn a_command_sees_a_service_that_never_found_money_in_its_account() {
    let story = || pay_from_both(0, HOUR_S + 100, 0);
    assert_eq!(story().unwrap(), [995, 100]);
    assert_pays_twice_without("wallet-lends-nothing", story);
}

#[test]
fn a_command_leaves_an_id_that_a_service_may_have_paid_soon_after_a_sweep_that_is_gone() {
    // The member keeps a day of history, or next to none.
    for asked_after_s in [24 * HOUR_S, 0] {
        let story = || pay_from_both(1000, HOUR_S - 100, asked_after_s);
        assert_eq!(story().unwrap(), [995, 1100]);
        assert_pays_twice_without("wallet-command-trusts-the-edge", story);
    }
}

#[test]
fn a_service_that_waits_hours_for_history_after_its_sweep_sweeps_again() -> Verdict {
    // Only some orders of events let it die between a payment and its next sweep.
    (0..20).try_for_each(wait_for_history_and_pay)
}

fn wait_for_history_and_pay(seed: u64) -> Verdict {
    let mut world = World::with_balances([1000, 1000])?;
    world.dice = Dice::new(seed);
    world.start(SERVICE, Role::Service);
    while world.head.served.len() < 2 {
        world.run_us(100)?;
    }
    world.filling_until_us = world.now_us() + 2 * HOUR_S * SECOND_US;
    let swept = world.head.saved();
    world.wait(2 * HOUR_S - 15)?;
    world.order_rent(SERVICE, MAIN)?;
    while world.balances()[MAIN] == 1000 {
        world.run_us(100)?;
    }
    world.stop_service();
    world.head.forget_through(swept);
    world.pay_by_command()?;
    assert_eq!(world.balances(), [995, 1000]);
    Ok(())
}

#[test]
fn a_stopped_service_cannot_tell_from_its_entries_what_an_empty_account_paid() {
    let story = || {
        let mut world = World::with_balances([1000, 0])?;
        world.start(SERVICE, Role::Service);
        world.wait(10)?;
        world.stop_service();
        world.forget_all();
        world.wait(2 * HOUR_S)?;
        world.fund(SIDE, 100)?;
        world.pay_by_command()?;
        world.forget_all();
        world.start(SERVICE, Role::Service);
        world.order_rent(SERVICE, MAIN)?;
        Ok(world.balances())
    };
    assert_eq!(story().unwrap(), [1000, 95]);
    assert_pays_twice_without("wallet-vouches-for-empty-accounts", story);
}

#[test]
fn an_address_that_has_only_been_lent_to_still_takes_over_the_ids_of_a_sweep() {
    let story = || {
        let mut world = World::with_balances([1000, 100])?;
        world.pay_by_command()?;
        let old = std::mem::replace(&mut world.signers[SIDE], account(&world.owner, 2));
        let new = world.signers[SIDE].address;
        world.books.origins.insert(new, old.address);
        world.start(SERVICE, Role::Service);
        world.wait(10)?;
        let all = Output { reference: Memo::Moved.reference([0; 7]), ..Output::new(95, new) };
        let inputs = world.head.coins(old.address).iter().map(|coin| coin.id).collect();
        world.offer(Body::new(inputs, vec![all]).sign([&old.key]));
        world.wait(10)?;
        world.order_rent(SERVICE, SIDE)?;
        Ok(world.balances())
    };
    assert_eq!(story().unwrap(), [1000, 95]);
    assert_pays_twice_without("wallet-counts-loans-as-use", story);
}

#[test]
fn one_unit_is_enough_to_lend_to_any_number_of_empty_accounts() -> Verdict {
    for funds in [1, 1000] {
        let mut world = World::with_balances([funds, 0])?;
        let count = if funds == 1 { 5 } else { 256 };
        world.signers = (0..count).map(|number| account(&world.owner, number)).collect();
        world.start(SERVICE, Role::Service);
        world.wait(3)?;
        for signer in &world.signers[1..] {
            let feed = world.head.page(signer.address, None, 10).unwrap();
            assert_eq!(feed.items.len(), 2, "one loan, and its return");
        }
        let summary = world.wallets[SERVICE].engine.as_ref().unwrap().summary();
        assert_eq!(summary.accounts[MAIN].available, u128::from(funds));
    }
    Ok(())
}

#[test]
fn an_order_that_was_refused_as_too_old_is_not_paid_with_a_new_date() {
    let dated = COMMAND;
    // It is refused at once, or given up after the wallet has caught up.
    for wait_s in [5, 0] {
        let story = || {
            let mut world = World::with_balances([1000, 1000])?;
            world.start(dated, Role::Service);
            world.order_rent(dated, MAIN)?;
            world.wait(10)?;
            world.head.begin_round(world.wall_ms());
            world.forget_all();
            world.replace_journal(dated, Disk::default());
            world.start(dated, Role::Service);
            world.wait(wait_s)?;
            world.order_rent(dated, MAIN)?;

            world.start(dated, Role::Service);
            world.wait(5)?;
            let action = Action::Pay(world.books.invoices["rent"].orders[0].clone());
            let created_at_ms = Some(world.wall_ms());
            world.request(dated, Request { id: "rent".into(), action, created_at_ms })?;
            world.wait(10)?;
            Ok(world.balances())
        };
        assert_eq!(story().unwrap(), [995, 1000]);
        assert_pays_twice_without("wallet-takes-a-new-date", story);
    }
}

/// A command has paid from 1,000 in the side account. Its wallet is left with no journal.
fn paid_by_command() -> Verdict<World> {
    let mut world = World::with_balances([0, 1000])?;
    world.pay_by_command()?;
    world.replace_journal(COMMAND, Disk::default());
    Ok(world)
}

#[test]
fn a_feed_cannot_begin_in_the_middle_of_an_accounts_money() {
    let story = || {
        let mut world = paid_by_command()?;
        world.liar.hidden_snapshots.extend(1..=world.head.saved());
        world.pay_by_command()?;
        Ok(world.balances())
    };
    assert_eq!(story().unwrap(), [0, 995]);
    assert_pays_twice_without("wallet-needs-no-origin", story);
}

#[test]
fn money_that_has_all_left_an_account_cannot_be_hidden() {
    let story = || {
        let mut world = World::with_balances([0, 5])?;
        world.liar.is_believed = false;
        world.pay_by_command()?;
        world.replace_journal(COMMAND, Disk::default());
        world.liar.hidden_snapshots.extend(1..=world.head.saved());
        world.fund(SIDE, 1000)?;
        world.pay_by_command()?;
        Ok(world.balances())
    };
    assert_eq!(story().unwrap(), [0, 1000]);
    assert_pays_twice_without("wallet-skims-at-any-member", story);
}

/// The unlisted half of a split could be another wallet's earmark, whose payment a liar holds back.
#[test]
fn a_listing_cannot_pass_an_entry_off_as_later_money() {
    let story = || -> Verdict<bool> {
        let mut world = World::with_balances([0, 200])?;
        let address = world.signers[SIDE].address;
        let inputs = vec![world.head.coins(address)[0].id];
        world.offer(Body::new(inputs, vec![Output::new(100, address); 2]).sign([&world.owner]));
        world.wait(1)?;
        let mut coins = world.head.coins(address);
        coins.pop();
        (world.liar.is_behind_until_listing, world.liar.listing) = (true, Some((0, coins)));
        world.pay_by_command()?;
        Ok(world.paths.count("wallet: caught up") > 0)
    };
    assert!(!story().unwrap());
    assert!(with_mutant("wallet-believes-a-listings-date", story).unwrap().unwrap());
}

#[test]
fn a_listing_of_spent_entries_excuses_no_history_that_is_gone() {
    let story = || {
        let mut world = World::with_balances([0, 1000])?;
        let side = vec![world.signers[SIDE].clone()];
        world.start_with(SERVICE, Role::Service, side.clone());
        world.wait(5)?;
        world.stop_service();
        let held = world.head.coins(side[0].address);
        world.start_with(COMMAND, Role::Service, side.clone());
        world.order_rent(COMMAND, SIDE)?;
        world.wallets[COMMAND].engine = None;
        world.forget_all();

        world.liar.listing = Some((world.head.saved(), held));
        world.start_with(SERVICE, Role::Service, side);
        world.wait(5)?;
        world.liar.listing = None;
        world.order_rent(SERVICE, SIDE)?;
        Ok(world.balances())
    };
    assert_eq!(story().unwrap(), [0, 995]);
    assert_pays_twice_without("wallet-believes-held-entries", story);
}

#[test]
fn a_former_address_cannot_be_shown_without_its_payments() {
    for hides_the_move in [false, true] {
        let story = || {
            let mut world = paid_by_command()?;
            let paid_in = world.head.saved();
            let old = std::mem::replace(&mut world.signers[SIDE], account(&world.owner, 2));
            let new = world.signers[SIDE].address;
            world.books.origins.insert(new, old.address);
            let all = Output { reference: Memo::Moved.reference([0; 7]), ..Output::new(995, new) };
            let inputs = world.head.coins(old.address).iter().map(|coin| coin.id).collect();
            world.offer(Body::new(inputs, vec![all]).sign([&old.key]));
            world.wait(1)?;
            let payment = world.head.page(old.address, None, 100).unwrap().items.into_iter();
            let is_payment = |it: &Item| matches!(it.kind, ItemKind::Spent { amount: 5, .. });
            let hidden =
                payment.filter(|it| is_payment(it) || (hides_the_move && it.snapshot > paid_in));
            world.liar.hidden_spends.extend(hidden.map(|it| it.transfer));
            world.liar.hidden_snapshots.extend((1..=paid_in).filter(|_| hides_the_move));
            world.pay_by_command()?;
            Ok(world.balances())
        };
        assert_eq!(story().unwrap(), [0, 995]);
        assert_pays_twice_without("wallet-takes-formers-as-whole", story);
    }
}

#[test]
fn a_payment_just_before_the_settlement_cannot_be_hidden_and_called_failed() {
    let story = || {
        let mut world = paid_by_command()?;
        world.liar.hidden_snapshots.extend(2..=world.head.saved());
        let side = world.signers[SIDE].address;
        let ItemKind::Entry(coin) = world.head.page(side, None, 1).unwrap().items[0].kind else {
            unreachable!("its first item is the deposit")
        };
        (world.liar.listing, world.head.is_settled) = (Some((1, vec![coin])), true);
        world.pay_by_command()
    };
    story().unwrap();
    let careless = with_mutant("wallet-skips-the-last-rounds", story);
    assert_eq!(careless.unwrap().unwrap_err().promise, Promise::W2);
}

/// Release 0.5.0 left such a cache: past history that is gone, with no note of that.
fn pay_with_a_cache_that_skipped_history() -> Verdict<u64> {
    let mut world = World::new(0);
    (world.is_calm, world.signers) = (true, vec![account(&world.owner, 0)]);
    let (from, payee) = (world.signers[0].address, account(&world.owner, 1).address);
    world.deposit(Entry::new(1000, from));
    let order =
        Order { from, output: Output { reference: "rent".into(), ..Output::new(5, payee) } };
    world.books.open("rent".into(), order.clone(), None);
    let request = Request { id: "rent".into(), action: Action::Pay(order), created_at_ms: None };
    world.start(0, Role::Service);
    world.request(0, request.clone())?;
    world.run_us(10 * SECOND_US)?;
    world.head.forget_through(world.head.saved());

    world.replace_journal(0, Disk::default());
    world.start(0, Role::Command);
    world.run_us(10 * SECOND_US)?;
    let mut cache = Cache::open(world.wallets[0].disk.clone()).unwrap();
    let Memory { head, bookmarks, .. } = cache.memory().unwrap().unwrap();
    let mut memory = Memory::new(head);
    memory.bookmarks = bookmarks;
    cache.set_memory(&memory).unwrap();
    cache.write(true).unwrap();
    world.wallets[0].disk.0.borrow_mut().seal = None;

    world.start(0, Role::Command);
    world.request(0, request)?;
    world.run_us(10 * SECOND_US)?;
    Ok(world.head.balance(payee))
}

#[test]
fn a_command_does_not_believe_what_the_last_release_read() {
    assert_eq!(pay_with_a_cache_that_skipped_history().unwrap(), 5);
    let careless =
        with_mutant("wallet-believes-old-commands", pay_with_a_cache_that_skipped_history);
    assert_eq!(careless.unwrap().unwrap_err().promise, Promise::W1);
}

#[test]
fn an_order_keeps_its_details_when_another_wallet_cancels_its_id() -> Verdict {
    let mut world = World::new(0);
    (world.is_calm, world.signers) = (true, vec![account(&world.owner, 0)]);
    world.wallets.resize_with(2, Default::default);
    let from = world.signers[0].address;
    world.deposit(Entry::new(1000, from));
    let order = |amount| Order { from, output: Output::new(amount, from) };
    let request = |action| Request { id: "rent".into(), action, created_at_ms: None };
    world.books.open("rent".into(), order(5), None);
    world.start(0, Role::Service);
    world.wallets[0].is_frozen = true;
    world.start(1, Role::Service);
    world.request(1, request(Action::Cancel(None)))?;
    world.run_us(10 * SECOND_US)?;
    world.thaw(0);
    world.request(0, request(Action::Pay(order(5))))?;
    world.run_us(10 * SECOND_US)?;
    let altered = world.request(0, request(Action::Pay(order(6))))?;
    assert_eq!(altered, Some(Err(Refusal::Conflict(order(5).into()))));
    Ok(())
}

#[test]
fn an_id_that_an_older_release_called_failed_is_not_pending_while_that_is_written() -> Verdict {
    let mut world = World::with_balances([1, 0])?;
    world.stalled_until_us = u64::MAX;
    world.start(SERVICE, Role::Service);
    world.order_rent(SERVICE, MAIN)?;
    world.wallets[SERVICE].engine.as_mut().unwrap().save().unwrap();
    let mut cache = Cache::open(world.wallets[SERVICE].disk.clone()).unwrap();
    let mut memory = cache.memory().unwrap().unwrap();
    memory.told_early.insert(headwater_wallet_engine::IdHash::of("rent"));
    cache.set_memory(&memory).unwrap();
    cache.write(true).unwrap();
    world.wallets[SERVICE].disk.0.borrow_mut().seal = None;

    world.start(SERVICE, Role::Service);
    let look = Request { id: "rent".into(), action: Action::Look, created_at_ms: None };
    assert_eq!(world.request(SERVICE, look.clone())?, Some(Err(Refusal::CatchingUp)));
    world.stalled_until_us = 0;
    world.wait(10)?;
    assert!(world.request(SERVICE, look)?.unwrap().unwrap().state.is_final());
    Ok(())
}
