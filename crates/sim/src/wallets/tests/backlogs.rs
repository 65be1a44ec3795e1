//! Lone orders beside a backlog.

use std::ops::Range;

use super::*;

const BACKLOG: u32 = 8000;

impl World {
    fn serving_with(more_money: u64) -> Verdict<Self> {
        let mut world = World::scripted(0, true)?;
        world.deposit(world.address(MAIN), more_money);
        world.wait(1).and_then(|()| world.serve(0)).map(|()| world)
    }

    /// The account pays itself, as such orders need no invoices, whose checks would take too long.
    fn pile_up(&mut self, ids: Range<u32>, is_lone: bool) -> Verdict {
        for id in ids.map(|it| format!("load-{it}")) {
            self.wallets[0].load.insert(IdHash::of(&id));
            let order = Order::new(self.address(MAIN), Output::new(1000, self.address(MAIN)));
            let request = Request { is_lone, ..Request::new(id, Action::Pay(order)) };
            assert!(self.engine(0).request(request).unwrap().is_ok());
        }
        self.tell(0, Event::Answers(Vec::new()))
    }

    fn count_left(&self, ids: Range<u32>) -> usize {
        ids.filter(|it| self.wallets[0].load.contains(&IdHash::of(&format!("load-{it}")))).count()
    }

    /// Sends it once the backlog has begun. Returns how things stand once it is saved.
    fn end_lone_order(&mut self) -> Verdict<Summary> {
        self.pile_up(0..BACKLOG, false)?;
        while self.count_left(0..1) > 0 {
            self.run_us(100)?;
        }
        self.invoice("coffee", 5);
        let request =
            Request { is_lone: true, created_at_ms: None, ..self.order_for(0, "coffee", MAIN) };
        while !self.request(0, request.clone())?.is_some_and(|it| it.unwrap().state.is_final()) {
            self.run_us(100)?;
        }
        assert!(self.invoices.all["coffee"].paid.is_some());
        Ok(self.engine(0).summary())
    }
}

#[test]
fn a_lone_order_goes_ahead_of_its_own_accounts_backlog() {
    let left = || World::serving_with(1 << 30).unwrap().end_lone_order().unwrap().pending;
    assert!(left() > BACKLOG as usize / 2);
    assert_eq!(with_mutant("wallet-lets-no-order-go-ahead", left), Some(0));
}

#[test]
fn a_lone_order_takes_its_turn_if_earlier_orders_may_need_its_money() {
    let left = || World::serving_with(1000).unwrap().end_lone_order().unwrap().pending;
    assert_eq!(left(), 0);
    assert!(
        with_mutant("wallet-lets-a-lone-order-take-others-money", left)
            > Some(BACKLOG as usize / 2)
    );
}

#[test]
fn lone_orders_that_never_stop_leave_a_backlog_its_share() {
    let left = || {
        let mut world = World::serving_with(1 << 30).unwrap();
        world.wallets[0].lag_us = 20_000;
        world.pile_up(0..BACKLOG, false).unwrap();
        for first in (BACKLOG..4 * BACKLOG).step_by(400) {
            world.pile_up(first..first + 400, true).and_then(|()| world.run_us(1000)).unwrap();
        }
        world.count_left(0..BACKLOG)
    };
    let (fair, starved) = (left(), with_mutant("wallet-starves-a-backlog", left).unwrap());
    assert!(fair + 1000 < starved, "{fair}, {starved}");
}

/// The first of a backlog is refused, by a member that needs 40 s to read that backlog once.
/// Returns the seconds until all have ended, and the most transfers that it had yet to read.
fn refuse_first_link() -> (u64, usize) {
    let mut world = World::serving_with(1 << 30).unwrap();
    world.wallets[0].reading_us = SECOND_US / 50;
    world.pile_up(0..2000, false).unwrap();
    while world.wallets[0].unread == 0 {
        world.run_us(100).unwrap();
    }
    // Another spender takes the entries that its first split was to spend.
    let (main, mut most_unread) = (world.address(MAIN), 0);
    let inputs = world.head.coins(main).iter().map(|it| it.id).collect();
    let all = vec![Output::new(world.head.balance(main), main)];
    assert!(world.run_now(&witnessed(Body::new(inputs, all), [owner()])).unwrap());
    for tenths in 0..1200 {
        if world.count_left(0..2000) == 0 {
            return (tenths / 10, most_unread);
        }
        world.run_us(SECOND_US / 10).unwrap();
        most_unread = most_unread.max(world.wallets[0].unread);
    }
    (u64::MAX, most_unread)
}

#[test]
fn what_was_signed_behind_a_refused_link_holds_up_nothing_for_long() {
    let (seconds, unread) = refuse_first_link();
    assert!(seconds <= 42 && unread <= 1300, "{seconds} s, with {unread} to read");
    let without = |rule| with_mutant(rule, refuse_first_link).unwrap();
    assert!(without("wallet-waits-behind-dropped-ones").0 >= 55);
    assert!(without("wallet-forgets-what-it-drops").1 > 1500);
}
