//! Wrong answers that are still given. Each story demands the right one, and is expected to fail.

use super::*;

#[test]
#[should_panic(expected = "the cancellation is hidden")]
fn a_cancellation_that_turns_up_replaces_a_thiefs_payment() {
    let story = || {
        let mut world = World::scripted(0, true)?;
        world.serve(0)?;
        world.invoice("rent", 5);
        assert!(has_ended(Unpaid::Cancelled)(&world.cancel(0, "rent")?));
        world.lose_history();
        world.pay_as_thief("rent")?;
        world.serve(1)?;
        world.head.gone_through = 0;
        world.wallets[0].disk = Default::default();
        (0..2).try_for_each(|wallet| world.serve(wallet))?;
        assert!(has_ended(Unpaid::Cancelled)(&world.look(0, "rent")?));
        world.look(1, "rent")
    };
    let reply = story().unwrap();
    assert!(has_ended(Unpaid::Cancelled)(&reply), "the cancellation is hidden: {reply:?}");
}

fn assert_failure_stays(rob: impl Fn(&mut World) -> Verdict) {
    let mut world = World::after_failing(0, 1, "rent").unwrap();
    rob(&mut world).unwrap();
    world.serve(0).unwrap();
    let reply = world.look(0, "rent").unwrap();
    assert!(has_ended(Unpaid::Settled)(&reply), "the failure is hidden: {reply:?}");
}

#[test]
#[should_panic(expected = "the failure is hidden")]
fn another_journals_failure_stands_against_a_thiefs_payment() {
    assert_failure_stays(|world| {
        world.pay_as_thief("rent")?;
        world.serve(0)?;
        assert!(has_ended(Unpaid::Settled)(&world.pay(0, "rent", MAIN)?));
        Ok(())
    });
}

#[test]
#[should_panic(expected = "the failure is hidden")]
fn another_journals_failure_stands_against_a_thiefs_cancellation() {
    let note = Note::Unpaid(IdHash::of("rent"), Unpaid::Cancelled);
    assert_failure_stays(|world| {
        world.invoices.all.get_mut("rent").unwrap().forged = Some(true);
        world.link_as_thief(world.address(MAIN), note)
    });
}
