//! More addresses are swept to an account than a wallet reads.

use headwater_wallet_engine::{MAX_FORMERS, Signer};

use super::*;

impl World {
    pub(super) fn sweep_to_side(&mut self, from: &Signer) -> Verdict {
        let (coins, to) = (self.head.coins(from.address), self.signers[SIDE].address);
        let all = Output::new(coins.iter().map(|it| it.amount).sum(), to);
        let all = Output { reference: Memo::Moved.reference([0; 7]), ..all };
        self.offer(Body::new(coins.iter().map(|it| it.id).collect(), vec![all]).sign([&from.key]));
        self.run_us(SECOND_US / 10)
    }

    pub(super) fn sweep_in_strangers(&mut self, count: usize) -> Verdict {
        for number in 0..count {
            let stranger = account(&self.owner, 100 + number);
            self.deposit(Entry::new(1, stranger.address));
            self.run_us(SECOND_US / 10)?;
            self.sweep_to_side(&stranger)?;
        }
        Ok(())
    }

    /// Gives the old one.
    pub(super) fn replace_side_key(&mut self, number: usize) -> Signer {
        let old = std::mem::replace(&mut self.signers[SIDE], account(&self.owner, number));
        let origin = self.books.origin(old.address);
        self.books.origins.insert(self.signers[SIDE].address, origin);
        old
    }

    fn resend_rent_to_a_new_service(&mut self) -> Verdict<[u64; 2]> {
        self.start_with(SERVICE, Role::Service, self.signers.clone());
        self.order_rent(SERVICE, SIDE)?;
        self.start_with(SERVICE, Role::Service, self.signers.clone());
        self.order_rent(SERVICE, SIDE)?;
        Ok(self.balances())
    }
}

/// The side account has paid the rent, and strangers sweep to its new address before it does.
fn overtaken() -> Verdict<World> {
    let mut world = paid_by_command()?;
    let old = world.replace_side_key(2);
    world.sweep_in_strangers(MAX_FORMERS)?;
    world.sweep_to_side(&old)?;
    Ok(world)
}

#[test]
fn strangers_that_overtake_the_old_key_hide_no_id() {
    let story = || overtaken()?.resend_rent_to_a_new_service();
    assert_eq!(story().unwrap(), [0, 1059]);
    assert_pays_twice_without("wallet-forgets-dropped-addresses", story);
}

#[test]
fn strangers_that_come_after_two_changes_of_key_hide_no_id() {
    let story = || {
        let mut world = paid_by_command()?;
        for number in [2, 3] {
            let old = world.replace_side_key(number);
            world.sweep_to_side(&old)?;
        }
        world.sweep_in_strangers(MAX_FORMERS - 1)?;
        world.resend_rent_to_a_new_service()
    };
    assert_eq!(story().unwrap(), [0, 1058]);
    assert_pays_twice_without("wallet-forgets-dropped-addresses", story);
}

#[test]
fn an_id_that_a_crowd_hides_is_not_called_cancelled() -> Verdict {
    let mut world = overtaken()?;
    world.start_with(SERVICE, Role::Service, world.signers.clone());
    let cancel = Request { id: "rent".into(), action: Action::Cancel(None), created_at_ms: None };
    world.request(SERVICE, cancel.clone())?;
    world.wait(10)?;
    assert!(matches!(world.request(SERVICE, cancel)?, Some(Err(Refusal::Crowded(_)))));
    Ok(())
}

#[test]
fn strangers_stop_no_account_that_has_spent() -> Verdict {
    for side in [0, 1000] {
        let mut world = World::with_balances([1000, side])?;
        world.start(SERVICE, Role::Service);
        world.wait(2)?;
        world.wallets[SERVICE].is_frozen = true;
        world.sweep_in_strangers(MAX_FORMERS + 1)?;
        world.thaw(SERVICE);
        world.wait(5)?;
        assert!(world.order("rent", MAIN, 7)?.is_ok());
        assert_eq!(world.order("water", SIDE, 7)?.is_ok(), side > 0);
        world.wait(2)?;
        assert_eq!(world.balances()[MAIN], 993);
    }
    Ok(())
}

/// The side account lists a former address that has never spent. `meanwhile` has that as the side
/// account's address, while the service runs.
fn sweep_to_an_idle_former(
    world: &mut World,
    meanwhile: impl FnOnce(&mut World) -> Verdict,
) -> Verdict<Signer> {
    let (idle, mut signers) = (account(&world.owner, 2), world.signers.clone());
    signers[SIDE].formers = Some(vec![idle.address]);
    world.start_with(SERVICE, Role::Service, signers.clone());
    world.wait(5)?;
    let side = std::mem::replace(&mut world.signers[SIDE], idle);
    meanwhile(world)?;
    let idle = std::mem::replace(&mut world.signers[SIDE], side);
    world.wait(5)?;
    world.start_with(SERVICE, Role::Service, signers);
    world.wait(5).map(|()| idle)
}

#[test]
fn strangers_stop_no_account_through_a_former_address_that_has_never_spent() -> Verdict {
    for (count, is_gone) in [(1, true), (MAX_FORMERS + 1, false)] {
        let mut world = World::with_balances([1000, 1000])?;
        sweep_to_an_idle_former(&mut world, |world| {
            if is_gone {
                world.forget_all();
            }
            world.sweep_in_strangers(count)
        })?;
        assert!(world.order("rent", MAIN, 7)?.is_ok() && world.order("water", SIDE, 7)?.is_ok());
        world.wait(2)?;
        assert_eq!(world.balances(), [993, 993]);
    }
    Ok(())
}

#[test]
fn an_idle_former_address_that_is_swept_after_all_brings_in_the_ids_of_its_own() -> Verdict {
    let mut world = paid_by_command()?;
    let forgotten = world.replace_side_key(3);
    world.fund(SIDE, 100)?;
    let idle = sweep_to_an_idle_former(&mut world, |world| world.sweep_to_side(&forgotten))?;
    world.sweep_to_side(&idle)?;
    world.wait(5)?;
    let before = world.balances();
    world.order_rent(SERVICE, SIDE)?;
    assert_eq!(world.balances(), before);
    Ok(())
}

/// The wallet did not read it when it was swept in, as its target was idle or had disowned all others.
#[test]
fn a_key_that_is_listed_late_brings_in_the_gap_in_its_history() -> Verdict {
    for is_disowned in [false, true] {
        let mut world = paid_by_command()?;
        let forgotten = world.replace_side_key(3);
        world.fund(MAIN, 1000)?;
        let sweep_in = |world: &mut World| {
            world.forget_all();
            world.sweep_to_side(&forgotten)
        };
        let mut formers = vec![forgotten.address];
        let mut signers = world.signers.clone();
        if is_disowned {
            signers[SIDE].has_no_other_former = true;
            world.start_with(SERVICE, Role::Service, signers.clone());
            world.wait(5)?;
            sweep_in(&mut world)?;
            world.wait(5)?;
        } else {
            world.fund(SIDE, 100)?;
            formers.push(sweep_to_an_idle_former(&mut world, sweep_in)?.address);
        }
        signers[SIDE].formers = Some(formers);
        world.start_with(SERVICE, Role::Service, signers);
        world.wait(5)?;
        let before = world.balances();
        world.order_rent(SERVICE, SIDE)?;
        assert_eq!(world.balances(), before);
    }
    Ok(())
}

/// It has followed a partner that paid, and has died.
fn standby_with_an_unused_account() -> Verdict<World> {
    let mut world = World::with_balances([1000, 0])?;
    world.start(COMMAND, Role::Service);
    world.start(SERVICE, Role::Standby);
    world.wait(2)?;
    world.wallets[COMMAND].engine = None;
    Ok(world)
}

fn takes_over_and_pays(mut world: World) -> Verdict<bool> {
    world.wait(5)?;
    world.start(SERVICE, Role::Service);
    world.wait(5)?;
    let is_taken = world.order("rent", MAIN, 7)?.is_ok();
    world.wait(2)?;
    Ok(is_taken && world.balances()[MAIN] == 993)
}

#[test]
fn a_crowd_at_an_unused_account_stops_no_other_at_a_standby() -> Verdict {
    let mut world = standby_with_an_unused_account()?;
    world.sweep_in_strangers(MAX_FORMERS + 1)?;
    assert!(takes_over_and_pays(world)?);
    Ok(())
}

#[test]
fn a_stranger_whose_history_is_gone_puts_no_id_in_doubt_at_a_standby() -> Verdict {
    let mut world = standby_with_an_unused_account()?;
    world.forget_all();
    world.sweep_in_strangers(1)?;
    assert!(takes_over_and_pays(world)?);
    Ok(())
}

#[test]
fn a_crowd_that_came_before_a_standby_stops_all_its_accounts() -> Verdict {
    let mut world = standby_with_an_unused_account()?;
    world.sweep_in_strangers(MAX_FORMERS + 1)?;
    world.replace_journal(SERVICE, Disk::default());
    world.start(SERVICE, Role::Standby);
    assert!(!takes_over_and_pays(world)?);
    Ok(())
}

#[test]
fn an_id_that_a_crowd_hides_is_not_paid_from_another_account() -> Verdict {
    let mut world = overtaken()?;
    world.fund(MAIN, 1000)?;
    world.start_with(SERVICE, Role::Service, world.signers.clone());
    world.order_rent(SERVICE, MAIN)?;
    assert_eq!(world.balances()[MAIN], 1000);
    Ok(())
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "known issue: another account pays an id that a late crowd hides")]
    fn an_id_that_a_late_crowd_hides_is_not_paid_from_another_account() {
        let mut world = paid_by_command().unwrap();
        let old = world.replace_side_key(2);
        world.fund(MAIN, 1000).unwrap();
        world.start_with(SERVICE, Role::Service, world.signers.clone());
        world.wait(5).unwrap();
        world.wallets[SERVICE].is_frozen = true;
        world.sweep_in_strangers(MAX_FORMERS).unwrap();
        world.sweep_to_side(&old).unwrap();
        world.thaw(SERVICE);
        world.wait(5).unwrap();
        let resent = world.order_rent(SERVICE, MAIN);
        assert!(resent.is_ok(), "known issue: another account pays an id that a late crowd hides");
    }

    #[test]
    #[should_panic(expected = "known issue: a key that was swept to an idle former goes unread")]
    fn an_id_is_paid_once_although_its_key_was_swept_to_an_idle_former() {
        let mut world = paid_by_command().unwrap();
        let forgotten = world.replace_side_key(3);
        world.fund(SIDE, 100).unwrap();
        sweep_to_an_idle_former(&mut world, |world| world.sweep_to_side(&forgotten)).unwrap();
        let resent = world.order_rent(SERVICE, SIDE);
        assert_paid_once(resent, "known issue: a key that was swept to an idle former goes unread");
    }

    #[test]
    #[should_panic(expected = "known issue: a feigned end of a feed makes an early crowd late")]
    fn an_id_is_paid_once_although_a_standby_was_shown_an_early_end_of_a_feed() {
        let story = |is_feigned: bool| {
            let mut world = paid_by_command()?;
            let old = world.replace_side_key(2);
            world.fund(MAIN, 1000)?;
            world.start_with(COMMAND, Role::Service, world.signers.clone());
            world.wait(5)?;
            world.wallets[COMMAND].engine = None;
            world.liar.feeds_end_at = is_feigned.then_some(world.head.saved());
            world.sweep_in_strangers(MAX_FORMERS)?;
            world.sweep_to_side(&old)?;
            world.start_with(SERVICE, Role::Standby, world.signers.clone());
            world.wait(5)?;
            world.liar.feeds_end_at = None;
            world.wait(5)?;
            world.start_with(SERVICE, Role::Service, world.signers.clone());
            world.wait(5)?;
            world.order_rent(SERVICE, MAIN)
        };
        story(false).unwrap();
        let issue = "known issue: a feigned end of a feed makes an early crowd late";
        assert_paid_once(story(true), issue);
    }

    #[test]
    #[should_panic(expected = "known issue: a stranger's gap counts at a wallet that was stopped")]
    fn a_stranger_puts_no_id_in_doubt_through_the_idle_former_of_a_stopped_wallet() {
        let mut world = World::with_balances([1000, 1000]).unwrap();
        let while_stopped = |world: &mut World| {
            world.stop_service();
            for _ in 0..3 {
                world.deposit(Entry::new(1, account(&world.owner, 9).address));
                world.wait(1)?;
            }
            world.forget_all();
            world.sweep_in_strangers(1)
        };
        sweep_to_an_idle_former(&mut world, while_stopped).unwrap();
        let is_taken = world.order("rent", MAIN, 7).unwrap().is_ok();
        assert!(is_taken, "known issue: a stranger's gap counts at a wallet that was stopped");
    }

    /// Any other broken promise is not that issue.
    fn assert_paid_once(resent: Verdict, issue: &str) {
        assert!(!resent.as_ref().is_err_and(|it| it.promise == Promise::W1), "{issue}");
        resent.unwrap();
    }
}
