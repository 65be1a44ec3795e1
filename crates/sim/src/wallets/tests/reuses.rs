//! An address that was swept away is used again.

use headwater_wallet_engine::{MAX_FORMERS, Signer};

use super::stops::has_ended;
use super::*;

impl World {
    /// Sweeps the side account to that key, which becomes its own. Gives the old one.
    fn move_side_to(&mut self, number: usize) -> Verdict<Signer> {
        let old = self.replace_side_key(number);
        self.sweep_to_side(&old).map(|()| old)
    }

    fn serve_side_anew(&mut self, formers: &[&Signer]) -> Verdict {
        self.replace_journal(SERVICE, Disk::default());
        self.serve_side_on(SERVICE, formers)
    }

    fn former_ends(&self) -> Vec<Option<u64>> {
        let ends = self.wallets[SERVICE].engine.as_ref().unwrap().former_ends(0);
        ends.unwrap().into_iter().map(|it| it.1).collect()
    }
}

#[test]
fn an_address_that_was_swept_back_keeps_its_endings_and_its_feed_through_the_next_change() -> Verdict
{
    let mut world = World::with_balances([0, 100])?;
    world.move_side_to(2)?;
    let second = world.move_side_to(SIDE)?;
    let swept_back = world.head.saved();
    world.serve_side_anew(&[&second])?;
    assert!(world.order("large", SIDE, 500)?.is_ok());
    world.wait(2)?;
    assert!(has_ended(world.order("large", SIDE, 500)?));
    world.stop_service();

    let first = world.move_side_to(3)?;
    let moved_on = world.head.saved();
    world.fund(SIDE, 1000)?;
    world.serve_side_anew(&[&first, &second])?;
    assert!(has_ended(world.order("large", SIDE, 500)?));
    assert_eq!(world.former_ends(), [Some(moved_on), Some(swept_back)]);
    Ok(())
}

#[test]
fn a_sweep_back_counts_once_its_sender_is_listed() -> Verdict {
    let mut world = World::with_balances([0, 100])?;
    world.move_side_to(2)?;
    let second = world.move_side_to(SIDE)?;
    world.serve_side_anew(&[])?;
    let side = Signer { formers: Some(vec![second.address]), ..world.signers[SIDE].clone() };
    world.start_with(SERVICE, Role::Service, vec![side]);
    world.wait(5)?;
    assert!(world.order("large", SIDE, 500)?.is_ok());
    world.wait(2)?;
    assert!(has_ended(world.order("large", SIDE, 500)?));
    Ok(())
}

#[test]
fn a_change_of_key_that_is_undone_and_made_again_keeps_the_feed_in_between() -> Verdict {
    let mut world = World::with_balances([0, 100])?;
    world.move_side_to(2)?;
    world.move_side_to(SIDE)?;
    let first = world.move_side_to(2)?;
    let moved_again = world.head.saved();
    world.serve_side_anew(&[&first])?;
    assert_eq!(world.former_ends(), [Some(moved_again)]);
    Ok(())
}

#[test]
fn a_reused_address_keeps_its_feed_if_the_next_key_is_an_earlier_one_too() -> Verdict {
    for path in [&[2, 3, SIDE, 2][..], &[2, SIDE, 3, SIDE, 2], &[2, 3, SIDE, 3, 2]] {
        let mut world = World::with_balances([0, 100])?;
        let mut left = std::collections::BTreeMap::new();
        for number in path {
            let old = world.move_side_to(*number)?;
            left.insert(old.address, (old, Some(world.head.saved())));
        }
        left.remove(&world.signers[SIDE].address);
        let (formers, ends): (Vec<_>, Vec<_>) = left.values().map(|it| (&it.0, it.1)).unzip();
        world.serve_side_anew(&formers)?;
        assert_eq!(world.former_ends(), ends, "{path:?}");
    }
    Ok(())
}

/// The endings that it vouches for may be behind a reader that has not met it.
#[test]
fn the_sender_of_a_sweep_back_counts_in_the_list_of_ended_ids_from_then_on() -> Verdict {
    let mut world = World::with_balances([0, 100])?;
    world.move_side_to(2)?;
    let second = world.move_side_to(SIDE)?;
    let swept_back = world.head.saved();
    world.serve_side_anew(&[&second])?;
    let engine = world.wallets[SERVICE].engine.as_ref().unwrap();
    let sources = engine.list_sources(headwater_wallet_engine::Place::FIRST).unwrap();
    assert!(sources.contains(&(second.address, Some(swept_back))));
    Ok(())
}

#[test]
fn a_thief_with_two_former_keys_adds_nothing_to_the_feed() -> Verdict {
    let mut world = World::with_balances([0, 100])?;
    let (first, second) = (world.move_side_to(2)?, world.move_side_to(3)?);
    world.serve_side_anew(&[&first, &second])?;
    let ends = world.former_ends();
    world.deposit(Entry::new(1, second.address));
    world.wait(1)?;
    let output =
        Output { reference: Memo::Moved.reference([0; 7]), ..Output::new(1, first.address) };
    let input = world.head.coins(second.address)[0].id;
    world.offer(Body::new(vec![input], vec![output]).sign([&second.key]));
    world.wait(2)?;
    assert_eq!(world.former_ends(), ends);
    Ok(())
}

impl World {
    fn sweep_between(&mut self, from: &Signer, to: &Signer) -> Verdict {
        let side = std::mem::replace(&mut self.signers[SIDE], to.clone());
        let swept = self.sweep_to_side(from);
        self.signers[SIDE] = side;
        swept
    }

    /// A thief with both keys sweeps `sender` to `reused`, pays in there, takes that back, and sweeps the
    /// rest to the side account. Gives the snapshot of his payment.
    fn fake_a_payment(&mut self, reused: &Signer, sender: &Signer) -> Verdict<u64> {
        self.deposit(Entry::new(1, sender.address));
        self.wait(1)?;
        self.sweep_between(sender, reused)?;
        self.deposit(Entry::new(500, reused.address));
        self.wait(1)?;
        let paid_in = self.head.saved();
        let coin = self.head.coins(reused.address).into_iter().find(|it| it.amount == 500).unwrap();
        let back = Output::new(500, account(&self.owner, 9).address);
        self.offer(Body::new(vec![coin.id], vec![back]).sign([&reused.key]));
        self.wait(1)?;
        self.sweep_to_side(reused).map(|()| paid_in)
    }
}

#[test]
fn a_thief_adds_nothing_to_the_feed_of_an_account_that_was_emptied_into_another() -> Verdict {
    // In the last two, the present address was swept to one of the thief's in an earlier turn.
    for path in [&[2, 3][..], &[3, 2, SIDE, 3], &[3, SIDE, 2, 3]] {
        let mut world = World::with_balances([0, 100])?;
        let [main, first, second] = [MAIN, SIDE, 2].map(|it| account(&world.owner, it));
        path.iter().try_for_each(|it| world.move_side_to(*it).map(drop))?;
        let formers = Some(vec![first.address, second.address]);
        let signers = vec![Signer { formers, ..world.signers[SIDE].clone() }, main.clone()];
        let ends_of_a_new_journal = |world: &mut World| {
            world.replace_journal(SERVICE, Disk::default());
            world.start_with(SERVICE, Role::Standby, signers.clone());
            world.wait(5).map(|()| world.former_ends())
        };
        let ends = ends_of_a_new_journal(&mut world)?;
        world.sweep_between(&signers[0], &main)?;
        world.fake_a_payment(&first, &second)?;
        world.wait(5)?;
        assert_eq!(world.former_ends(), ends, "{path:?}");
        assert_eq!(ends_of_a_new_journal(&mut world)?, ends, "{path:?}");
    }
    Ok(())
}

/// Its ending would not be believed after the next change of key.
fn fails_at_an_address_that_was_never_swept_back() -> Verdict<bool> {
    let mut world = World::with_balances([0, 100])?;
    world.move_side_to(2)?;
    let second = world.replace_side_key(SIDE);
    world.fund(SIDE, 100)?;
    world.serve_side_anew(&[&second])?;
    assert!(world.order("large", SIDE, 500)?.is_ok());
    world.wait(5)?;
    let has_failed = has_ended(world.order("large", SIDE, 500)?);
    world.stop_service();
    let first = world.move_side_to(3)?;
    world.fund(SIDE, 1000)?;
    world.serve_side_anew(&[&first, &second])?;
    assert!(world.order("large", SIDE, 500)?.is_ok());
    world.wait(2)?;
    Ok(has_failed)
}

#[test]
fn no_ending_is_told_that_the_next_key_would_not_believe() {
    fails_at_an_address_that_was_never_swept_back().unwrap();
}

impl World {
    /// The service reads a change of key, and is stopped while that is undone. Gives the second key.
    fn sweep_back_unread(&mut self) -> Verdict<Signer> {
        let first = self.move_side_to(2)?;
        self.serve_side_anew(&[&first])?;
        self.stop_service();
        self.move_side_to(SIDE)
    }

    /// With the journal that it has.
    fn serve_side_on(&mut self, wallet: usize, formers: &[&Signer]) -> Verdict {
        let formers = Some(formers.iter().map(|it| it.address).collect());
        let side = Signer { formers, ..self.signers[SIDE].clone() };
        self.start_with(wallet, Role::Service, vec![side]);
        self.wait(5)
    }

    /// Opens an order that is newer than all history that is gone. Gives it, and its cancellation.
    pub(super) fn open_rent(&mut self) -> [Request; 2] {
        let payee = account(&self.owner, 9).address;
        let output = Output { reference: "rent".into(), ..Output::new(5, payee) };
        let order = Order { from: self.books.origin(self.signers[SIDE].address), output };
        let created_at_ms = Some(self.wall_ms());
        self.books.open("rent".into(), order.clone(), created_at_ms);
        [Action::Pay(order), Action::Cancel(None)].map(|action| Request {
            id: "rent".into(),
            action,
            created_at_ms,
        })
    }

    pub(super) fn ends(&mut self, wallet: usize, request: Request) -> Verdict<bool> {
        assert!(self.request(wallet, request.clone())?.expect("it runs").is_ok());
        self.wait(60)?;
        Ok(has_ended(self.request(wallet, request)?.expect("it runs")))
    }
}

fn cancels_after_a_sweep_back(is_gone: bool) -> Verdict<bool> {
    let mut world = World::with_balances([0, 100])?;
    let second = world.sweep_back_unread()?;
    if is_gone {
        world.forget_all();
    }
    world.serve_side_on(SERVICE, &[&second])?;
    let [_, cancellation] = world.open_rent();
    world.ends(SERVICE, cancellation)
}

/// Another wallet cancels an id, whose memo stays in history. The service gets it under a third key.
fn resend_what_was_cancelled_after_a_sweep_back(is_gone: bool, is_undone: bool) -> Verdict {
    let mut world = World::with_balances([0, 100])?;
    let second = world.sweep_back_unread()?;
    let swept_back = world.head.saved();
    world.serve_side_on(COMMAND, &[&second])?;
    let [order, cancellation] = world.open_rent();
    assert!(world.ends(COMMAND, cancellation)?);
    world.wallets[COMMAND].engine = None;
    let first = world.move_side_to(3)?;
    if is_gone {
        world.head.forget_through(swept_back);
    }
    world.serve_side_on(SERVICE, &[&first, &second])?;
    if is_undone {
        world.stop_service();
        let third = world.move_side_to(SIDE)?;
        world.serve_side_on(SERVICE, &[&second, &third])?;
    }
    assert!(world.ends(SERVICE, order)?);
    Ok(())
}

#[test]
fn a_journal_that_was_stopped_over_a_sweep_back_reads_it_later() -> Verdict {
    assert!(cancels_after_a_sweep_back(false)?);
    resend_what_was_cancelled_after_a_sweep_back(false, false)
}

#[test]
fn a_cancelled_id_is_not_paid_although_the_sweep_back_is_gone() -> Verdict {
    resend_what_was_cancelled_after_a_sweep_back(true, false)
}

#[test]
fn a_cancelled_id_is_not_paid_although_its_address_is_the_present_one_again() -> Verdict {
    resend_what_was_cancelled_after_a_sweep_back(true, true)
}

/// An id is cancelled at a reused address. The service reads that under a third key, while it does not list
/// the sweep back's sender. Gives the order, and both former keys.
fn cancelled_after_an_unlisted_sweep_back(world: &mut World) -> Verdict<(Request, [Signer; 2])> {
    world.move_side_to(2)?;
    let second = world.move_side_to(SIDE)?;
    world.serve_side_anew(&[&second])?;
    world.stop_service();
    world.serve_side_on(COMMAND, &[&second])?;
    let [order, cancellation] = world.open_rent();
    assert!(world.ends(COMMAND, cancellation)?);
    world.wallets[COMMAND].engine = None;
    let first = world.move_side_to(3)?;
    world.serve_side_on(SERVICE, &[&first])?;
    Ok((order, [first, second]))
}

#[test]
fn a_cancelled_id_waits_until_the_sender_of_a_sweep_back_is_listed_and_then_stays_cancelled()
-> Verdict {
    let mut world = World::with_balances([0, 100])?;
    let (order, [first, second]) = cancelled_after_an_unlisted_sweep_back(&mut world)?;
    let doubt = Refusal::Unlisted(second.address.into());
    assert_eq!(world.request(SERVICE, order.clone())?, Some(Err(doubt)));
    world.forget_all();
    world.serve_side_on(SERVICE, &[&first, &second])?;
    assert!(has_ended(world.request(SERVICE, order)?.expect("it runs")));
    assert_eq!(world.balances()[SIDE], 100);
    Ok(())
}

#[test]
fn a_verdict_after_a_strangers_sweep_back_holds_no_id_once_he_is_disowned() -> Verdict {
    let mut world = World::with_balances([0, 100])?;
    let (order, [first, second]) = cancelled_after_an_unlisted_sweep_back(&mut world)?;
    let (formers, strangers) = (Some(vec![first.address]), vec![second.address]);
    let side = Signer { formers, strangers, ..world.signers[SIDE].clone() };
    world.start_with(SERVICE, Role::Service, vec![side]);
    world.wait(5)?;
    let look = Request { action: Action::Look, ..order };
    assert_eq!(world.request(SERVICE, look)?, Some(Err(Refusal::NotFound)));
    Ok(())
}

#[test]
fn a_command_sees_the_service_of_a_reused_address_whose_sweep_back_is_listed_late() -> Verdict {
    let mut world = World::with_balances([0, 100])?;
    world.move_side_to(2)?;
    let (second, third) = (world.move_side_to(3)?, world.move_side_to(SIDE)?);
    world.serve_side_anew(&[&second, &third])?;
    world.stop_service();
    let first = world.move_side_to(4)?;
    for formers in [&[&first, &second][..], &[&first, &second, &third]] {
        let formers = Some(formers.iter().map(|it| it.address).collect());
        let side = Signer { formers, ..world.signers[SIDE].clone() };
        world.start_with(COMMAND, Role::Command, vec![side]);
        world.wait(5)?;
    }
    let [order, _] = world.open_rent();
    assert_eq!(world.request(COMMAND, order)?, Some(Err(Refusal::Served)));
    Ok(())
}

#[test]
fn a_cancellation_that_beats_a_payment_at_a_swept_address_is_written_where_it_is_believed()
-> Verdict {
    let mut world = World::with_balances([100, 100])?;
    world.move_side_to(2)?;
    let second = world.replace_side_key(SIDE);
    world.fund(SIDE, 100)?;
    let serve = |world: &mut World, formers: &[&Signer]| {
        let mut signers = world.signers.clone();
        signers[SIDE].formers = Some(formers.iter().map(|it| it.address).collect());
        world.replace_journal(SERVICE, Disk::default());
        world.start_with(SERVICE, Role::Service, signers);
        world.wait(5)
    };
    serve(&mut world, &[&second])?;
    // The head holds up a withdrawal, so that the cancellation wins.
    world.head.takes_no_withdrawals = true;
    let (from, payee) = (world.signers[SIDE].address, account(&world.owner, 9).address);
    let output = Output { reference: "rent".into(), to_main_ledger: true, ..Output::new(5, payee) };
    world.books.open("rent".into(), Order { from, output: output.clone() }, None);
    let request = |action| Request { id: "rent".into(), action, created_at_ms: None };
    let order = request(Action::Pay(Order { from, output }));
    world.request(SERVICE, order.clone())?;
    world.wait(1)?;
    assert!(world.ends(SERVICE, request(Action::Cancel(None)))?);
    world.stop_service();
    world.head.takes_no_withdrawals = false;

    let first = world.move_side_to(3)?;
    serve(&mut world, &[&first, &second])?;
    assert!(world.ends(SERVICE, order)?);
    assert_eq!(world.balances(), [100, 100]);
    Ok(())
}

/// Strangers sweep to the first address before the account comes back to it from a third. Gives the
/// second and the third key.
fn sweep_back_behind_a_crowd(world: &mut World) -> Verdict<[Signer; 2]> {
    world.move_side_to(2)?;
    let second = world.move_side_to(3)?;
    let third = world.replace_side_key(SIDE);
    world.sweep_in_strangers(MAX_FORMERS)?;
    world.sweep_to_side(&third).map(|()| [second, third])
}

#[test]
fn strangers_leave_room_for_a_sweep_back() -> Verdict {
    let mut world = World::with_balances([0, 100])?;
    let [second, third] = sweep_back_behind_a_crowd(&mut world)?;
    world.serve_side_anew(&[&second, &third])?;
    let [_, cancellation] = world.open_rent();
    assert!(world.ends(SERVICE, cancellation)?);
    Ok(())
}

#[test]
fn strangers_that_the_wallet_reads_leave_room_for_a_sweep_back() -> Verdict {
    let mut world = World::with_balances([0, 100])?;
    world.sweep_in_strangers(MAX_FORMERS)?;
    world.move_side_to(2)?;
    let (second, first) = (world.replace_side_key(SIDE), world.signers[SIDE].clone());
    for number in (200..200 + MAX_FORMERS).chain(100..100 + MAX_FORMERS) {
        let stranger = account(&world.owner, number);
        world.deposit(Entry::new(1, stranger.address));
        world.run_us(SECOND_US / 10)?;
        world.sweep_between(&stranger, &first)?;
    }
    world.sweep_to_side(&second)?;
    world.serve_side_anew(&[&second])?;
    let [_, cancellation] = world.open_rent();
    assert!(world.ends(SERVICE, cancellation)?);
    Ok(())
}

/// What becomes of two payments to a reused address, if its sweep does not hand both over.
enum Meanwhile {
    Nothing,
    FirstIsSpent,
    SecondIsLeftBehind,
    SecondIsSpentDuringTheSweep,
    SweptElsewhere,
}

/// The other former address is swept to the next key first. Gives which payments are ever in the feed,
/// while a new journal reads that address more slowly than the reused one.
fn feed_of_a_reused_address_that_is_swept_last(meanwhile: Meanwhile) -> Verdict<[bool; 2]> {
    let mut world = World::with_balances([0, 100])?;
    world.move_side_to(2)?;
    let other = world.move_side_to(SIDE)?;
    (0..30).for_each(|_| world.deposit(Entry::new(1, other.address)));
    world.wait(1)?;
    let reused = world.replace_side_key(3);
    world.sweep_to_side(&other)?;
    let mut paid_in = [0; 2];
    for (snapshot, amount) in paid_in.iter_mut().zip([7, 8]) {
        world.deposit(Entry::new(amount, reused.address));
        world.wait(1)?;
        *snapshot = world.head.saved();
    }
    let (present, outsider) = (world.signers[SIDE].address, account(&world.owner, 9).address);
    let mut send = |amounts: &[u64], address, reference| {
        let mut coins = world.head.coins(reused.address);
        coins.retain(|it| amounts.contains(&it.amount));
        let output = Output { reference, ..Output::new(amounts.iter().sum(), address) };
        let body = Body::new(coins.iter().map(|it| it.id).collect(), vec![output]);
        world.offer(body.sign([&reused.key]));
        world.wait(1)
    };
    let moved = Memo::Moved.reference([0; 7]);
    match meanwhile {
        Meanwhile::Nothing => {
            [100, 8, 7].into_iter().try_for_each(|it| send(&[it], present, moved.clone()))?
        }
        Meanwhile::FirstIsSpent => {
            send(&[7], outsider, Vec::new())?;
            send(&[100, 8], present, moved)?
        }
        Meanwhile::SecondIsLeftBehind => send(&[100, 7], present, moved)?,
        Meanwhile::SecondIsSpentDuringTheSweep => {
            send(&[7], present, moved.clone())?;
            send(&[8], outsider, Vec::new())?;
            send(&[100], present, moved)?
        }
        Meanwhile::SweptElsewhere => send(&[100, 7, 8], other.address, moved)?,
    }
    world.page_items = 1;
    let formers = Some(vec![reused.address, other.address]);
    world.start_with(
        SERVICE,
        Role::Service,
        vec![Signer { formers, ..world.signers[SIDE].clone() }],
    );
    let mut furthest = None;
    for _ in 0..5000 {
        world.run_us(1000)?;
        let ends = world.wallets[SERVICE].engine.as_ref().unwrap().former_ends(0);
        furthest = furthest.max(ends.and_then(|it| it[0].1));
    }
    assert_eq!(world.former_ends()[0], furthest, "the feed was too long for a while");
    Ok(paid_in.map(|snapshot| furthest >= Some(snapshot)))
}

#[test]
fn a_reused_address_is_in_the_feed_up_to_its_sweep_although_another_is_swept_first() -> Verdict {
    assert_eq!(feed_of_a_reused_address_that_is_swept_last(Meanwhile::Nothing)?, [true; 2]);
    Ok(())
}

/// A thief with both former keys could write each of these.
#[test]
fn a_late_sweep_brings_only_payments_into_the_feed_whose_money_it_hands_over() -> Verdict {
    let feed = feed_of_a_reused_address_that_is_swept_last;
    assert!(!feed(Meanwhile::FirstIsSpent)?[0]);
    assert_eq!(feed(Meanwhile::SecondIsLeftBehind)?, [true, false]);
    assert_eq!(feed(Meanwhile::SecondIsSpentDuringTheSweep)?, [true, false]);
    assert_eq!(feed(Meanwhile::SweptElsewhere)?, [false; 2]);
    Ok(())
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "known issue: a thief's reuse counts at the next change of key")]
    fn a_thief_with_two_former_keys_adds_nothing_to_the_feed_of_the_next_key() {
        let mut world = World::with_balances([0, 100]).unwrap();
        let [first, second] = [2, 3].map(|it| world.move_side_to(it).unwrap());
        let paid_in = world.fake_a_payment(&first, &second).unwrap();
        let third = world.move_side_to(4).unwrap();
        world.serve_side_anew(&[&first, &second, &third]).unwrap();
        let is_left_out = world.former_ends()[0].unwrap() < paid_in;
        assert!(is_left_out, "known issue: a thief's reuse counts at the next change of key");
    }

    #[test]
    #[should_panic(expected = "known issue: a crowd hides a sweep back that is listed late")]
    fn a_cancelled_id_is_not_paid_although_a_crowd_hid_the_sweep_back() {
        let mut world = World::with_balances([0, 100]).unwrap();
        let [second, third] = sweep_back_behind_a_crowd(&mut world).unwrap();
        world.serve_side_on(COMMAND, &[&second, &third]).unwrap();
        let [order, cancellation] = world.open_rent();
        assert!(world.ends(COMMAND, cancellation).unwrap());
        world.wallets[COMMAND].engine = None;
        let first = world.move_side_to(4).unwrap();
        for formers in [&[&first, &second][..], &[&first, &second, &third]] {
            let formers = Some(formers.iter().map(|it| it.address).collect());
            let side = Signer { formers, has_no_other_former: true, ..world.signers[SIDE].clone() };
            world.start_with(SERVICE, Role::Service, vec![side]);
            world.wait(5).unwrap();
        }
        let resent = world.ends(SERVICE, order);
        assert!(resent.is_ok(), "known issue: a crowd hides a sweep back that is listed late");
    }

    #[test]
    #[should_panic(expected = "known issue: a reused address's feed ends at another's sweep")]
    fn a_reused_address_that_goes_on_spending_is_in_the_feed_up_to_its_sweep() {
        let feed = feed_of_a_reused_address_that_is_swept_last(Meanwhile::FirstIsSpent).unwrap();
        assert!(feed[1], "known issue: a reused address's feed ends at another's sweep");
    }

    #[test]
    #[should_panic(expected = "known issue: no ending is written at a swept address")]
    fn an_order_fails_although_only_a_swept_address_has_money() {
        let has_failed = super::fails_at_an_address_that_was_never_swept_back().unwrap();
        assert!(has_failed, "known issue: no ending is written at a swept address");
    }

    #[test]
    #[should_panic(expected = "known issue: no ending is written after a sweep back that is gone")]
    fn a_cancellation_ends_although_the_sweep_back_is_gone() {
        let has_ended = cancels_after_a_sweep_back(true).unwrap();
        assert!(has_ended, "known issue: no ending is written after a sweep back that is gone");
    }
}
