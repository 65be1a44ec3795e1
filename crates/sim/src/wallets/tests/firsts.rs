//! An ending that follows a gap, or the last head's settlement, may not be its id's first.

use super::*;

impl World {
    pub(super) fn look_with_date(&mut self, wallet: usize, id: &str) -> Verdict<Reply> {
        let look = Request { action: Action::Look, ..self.order_for(wallet, id, MAIN) };
        Ok(self.request(wallet, look)?.expect("it runs"))
    }

    fn last_listed(&mut self, wallet: usize) -> (Option<String>, Reply) {
        let list = self.engine(wallet).list(Place::FIRST, 100);
        list.unwrap().pop().map(|(_, id, report)| (id, Ok(report))).unwrap()
    }

    /// The second wallet lacks all history so far, and then gets it.
    fn rob_behind_a_gap(&mut self, id: &str) -> Verdict<Reply> {
        self.lose_history();
        self.pay_as_thief(id)?;
        self.serve(1)?;
        assert!(is_too_old(&self.look(1, id)?));
        assert_eq!(self.last_listed(1).0, None);
        for reply in [self.send(1, id, MAIN)?, self.look(1, id)?, self.last_listed(1).1] {
            assert!(has_ended(Unpaid::Stopped)(&reply), "{reply:?}");
        }
        self.head.gone_through = 0;
        self.serve(1)?;
        self.look(1, id)
    }
}

#[test]
fn a_cancellation_that_turns_up_replaces_a_thiefs_payment() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.invoice("rent", 5);
        assert!(has_ended(Unpaid::Cancelled)(&world.cancel(0, "rent")?));
        world.rob_behind_a_gap("rent")
    };
    let is_right = has_ended(Unpaid::Cancelled);
    assert_needs("wallet-believes-payments-after-a-gap", Promise::W2, story, &is_right);
    assert_needs("wallet-keeps-a-late-ending", Promise::W3, story, &is_right);
}

#[test]
fn so_does_one_in_a_closed_book() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.invoice("rent", 5);
        assert!(has_ended(Unpaid::Cancelled)(&world.cancel(0, "rent")?));
        world.bind_to_one_book(true)?;
        world.serve(0)?;
        world.rob_behind_a_gap("rent")
    };
    assert_needs("wallet-keeps-a-late-ending", Promise::W3, story, has_ended(Unpaid::Cancelled));
}

#[test]
fn a_payment_just_before_a_closed_book_is_adopted_does_not_hide_its_cancellation() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.serve(0)?;
        world.invoice("rent", 5);
        assert!(has_ended(Unpaid::Cancelled)(&world.cancel(0, "rent")?));
        world.wallets[0].engine = None;
        world.bind_to_one_book(true)?;
        world.pay_as_thief("rent")?;
        (0..2).try_for_each(|wallet| world.serve(wallet))?;
        assert!(has_ended(Unpaid::Cancelled)(&world.look(0, "rent")?));
        world.look(1, "rent")
    };
    let rule = "wallet-believes-links-before-an-adoption";
    assert_needs(rule, Promise::W3, story, has_ended(Unpaid::Cancelled));
}

fn cancelled_as_before(seed: u64, id: &str) -> Verdict<World> {
    let mut world = World::scripted(seed, false)?;
    world.invoice(id, 5);
    let memo = Some(Memo::Cancelled(IdHash::of(id)));
    world.spend_all(world.address(MAIN), &Default::default(), Vec::new(), memo)?;
    world.invoices.all.get_mut(id).unwrap().cancel_in(&world.head);
    Ok(world)
}

#[test]
fn so_does_one_in_an_older_wallets_memos() {
    let story = |seed| {
        let mut world = cancelled_as_before(seed, "rent")?;
        world.upgrade()?;
        world.serve(0)?;
        world.rob_behind_a_gap("rent")
    };
    assert_needs("wallet-keeps-a-late-ending", Promise::W3, story, has_ended(Unpaid::Cancelled));
}

#[test]
fn a_sweep_that_turns_up_shows_that_a_payment_at_a_former_address_was_a_thiefs() {
    let story = |seed| {
        let mut world = cancelled_as_before(seed, "rent")?;
        let former = world.move_account(&mut Past::default(), MAIN)?;
        world.lose_history();
        world.fund_now(former, 7)?;
        let (loot, memo) = (Output::new(1, outsider("thief")), Memo::Paid(IdHash::of("rent")));
        world.spend_all(former, &Default::default(), vec![loot], Some(memo))?;
        world.upgrade()?;
        world.serve(0)?;
        assert!(has_ended(Unpaid::Stopped)(&world.look_with_date(0, "rent")?));
        world.head.gone_through = 0;
        world.serve(0)?;
        world.look(0, "rent")
    };
    let rule = "wallet-believes-payments-after-a-gap";
    assert_needs(rule, Promise::W2, story, has_ended(Unpaid::Cancelled));
}

#[test]
fn a_payment_is_confirmed_for_good_by_its_date_or_the_partner() -> Verdict {
    let behind_a_gap = || {
        let mut world = World::scripted(0, true)?;
        world.serve(0)?;
        world.lose_history();
        Ok(world)
    };
    let worlds: [fn() -> Verdict<World>; 2] = [behind_a_gap, || World::after_failing(0, 0, "old")];
    let ways: [fn(&mut World) -> Verdict; 3] = [
        |world| world.send(1, "rent", MAIN).map(drop),
        |world| world.look_with_date(1, "rent").map(drop),
        |world| {
            world.engine(1).learn_from_partner("rent", |_| true).unwrap();
            world.wait(1)
        },
    ];
    for (world, confirm) in worlds.into_iter().flat_map(|it| ways.map(|way| (it(), way))) {
        let mut world = world?;
        world.serve(0)?;
        world.invoice("rent", 5);
        let paid = world.pay(0, "rent", MAIN)?;
        assert!(is_saved(&paid) && world.look(0, "rent")? == paid);
        world.serve(1)?;
        world.engine(1).learn_from_partner("rent", |_| false).unwrap();
        assert!(world.look(1, "rent")?.is_err());
        assert_eq!(world.last_listed(1), (None, paid.clone()));
        confirm(&mut world)?;
        world.serve(1)?;
        assert_eq!(world.look(1, "rent")?, paid);
        assert_eq!(world.last_listed(1), (Some("rent".into()), paid));
    }
    Ok(())
}

#[test]
fn a_stranger_confirms_nothing_by_asking_with_a_new_date() {
    let story = |seed| {
        let mut world = World::after_failing(seed, 1, "rent")?;
        world.pay_as_thief("rent")?;
        world.serve(0)?;
        let look = Request::new("rent".into(), Action::Look).to_look();
        let look = Request { created_at_ms: Some(world.wall_ms()), ..look };
        assert!(is_saved(&world.engine(0).request(look).unwrap()));
        world.look_with_date(0, "rent")
    };
    assert_needs("wallet-believes-any-asker", Promise::W2, story, has_ended(Unpaid::Settled));
}

fn assert_failure_stays(rob: impl Fn(&mut World) -> Verdict) {
    let story = |seed| {
        let mut world = World::after_failing(seed, 1, "rent")?;
        rob(&mut world)?;
        world.serve(0)?;
        let order = world.order_for(0, "rent", MAIN).action;
        for action in [Action::Look, Action::Cancel, order] {
            let reply = world.request(0, Request::new("rent".into(), action))?;
            assert!(matches!(reply, Some(Err(Refusal::Undated { .. }))), "{reply:?}");
        }
        assert_eq!(world.last_listed(0).0, None);
        assert!(has_ended(Unpaid::Settled)(&world.look_with_date(0, "rent")?));
        let reply = world.send(0, "rent", MAIN)?;
        world.serve(0)?;
        assert_eq!(world.last_listed(0), (Some("rent".into()), reply));
        world.look(0, "rent")
    };
    assert_needs("wallet-tells-undated-endings", Promise::W2, story, has_ended(Unpaid::Settled));
}

#[test]
fn a_strangers_book_of_the_last_head_that_a_thief_adopts_is_not_believed() {
    let story = |seed| {
        let mut world = World::scripted(seed, true)?;
        world.invoice("rent", 5);
        let of = Scope { head: world.head.id, account: account(2).address };
        world.link_as_thief(of.account, Note::Unpaid(IdHash::of("rent"), Unpaid::Cancelled))?;
        world.invoices.all.get_mut("rent").unwrap().ended_ms = None;
        world.wait(1)?;
        world.settle();
        // So that the operator does not list it.
        let planted = world.head.links.remove(&of.account).unwrap();
        world.go_to_next_head()?;
        world.last_head.as_mut().unwrap().0.links.insert(of.account, planted);
        world.link_as_thief(world.address(MAIN), Note::Book { of, last: None })?;
        let invoice = world.invoices.all.get_mut("rent").unwrap();
        invoice.end_in(&world.head);
        world.serve(0)?;
        world.pay(0, "rent", MAIN)
    };
    assert_needs("wallet-inherits-from-strangers", Promise::W2, story, has_ended(Unpaid::Settled));
}

#[test]
fn another_journals_failure_stands_against_a_thiefs_payment() {
    assert_failure_stays(|world| world.pay_as_thief("rent"));
}

#[test]
fn another_journals_failure_stands_against_a_thiefs_cancellation() {
    let note = Note::Unpaid(IdHash::of("rent"), Unpaid::Cancelled);
    assert_failure_stays(|world| {
        world.link_as_thief(world.address(MAIN), note)?;
        world.invoices.all.get_mut("rent").unwrap().forged = Some(true);
        Ok(())
    });
}
