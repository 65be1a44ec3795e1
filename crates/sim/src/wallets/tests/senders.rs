//! An order whose token is taken out at one wallet of a pair.

use super::*;

const OLD: Caller = [1; 32];
const NEW: Caller = [2; 32];

/// `at_partner` is the token with which the partner has the order.
fn ending(seed: u64, at_partner: Sender) -> Verdict<Reply> {
    let (mut world, key) = (World::scripted(seed, true)?, IdHash::of("rent"));
    world.serve(0)?;
    world.engine(0).judge_callers_by(|token, _| token == NEW, true);
    world.invoice("rent", 5);
    world.invoices.all.get_mut("rent").unwrap().is_cancelled = at_partner.token == OLD;
    let senders = vec![Sender::listed(OLD)];
    let reply = world.send_twice(0, Request { senders, ..world.order_for(0, "rent", MAIN) })?;
    require!(W2, is_pending(&reply), "it ends before the partner is asked");
    assert_eq!(world.engine(0).held_orders(), [key].into());
    world.engine(0).add_senders(key, &[at_partner]);
    world.engine(0).cancel_if_held(key);
    world.wait(3)?;
    world.look(0, "rent")
}

#[test]
fn it_is_paid_if_the_partner_has_had_it_with_a_new_token() {
    for judged_by in [Some(NEW), None] {
        let story = |seed| ending(seed, Sender { token: NEW, judged_by });
        assert_needs("wallet-cancels-without-its-partner", Promise::W2, story, is_saved);
    }
}

#[test]
fn it_is_cancelled_although_the_partner_still_lists_that_token() {
    let story = |seed| ending(seed, Sender { token: OLD, judged_by: None });
    assert_needs("wallet-pays-a-held-order", Promise::W2, story, has_ended(Unpaid::Cancelled));
}

#[test]
fn the_partners_word_counts_only_if_it_is_given_while_this_wallet_pays() {
    for is_repeated in [false, true] {
        let story = |seed| {
            let (mut world, key) = (World::scripted(seed, true)?, IdHash::of("rent"));
            world.serve(0)?;
            world.engine(0).judge_callers_by(|_, _| false, true);
            world.invoice("rent", 5);
            world.invoices.all.get_mut("rent").unwrap().is_cancelled = !is_repeated;
            let senders = vec![Sender::listed(OLD)];
            let _ = world.send_twice(0, Request { senders, ..world.order_for(0, "rent", MAIN) })?;
            world.tell(0, Event::StandBy)?;
            world.engine(0).release_if_held(key);
            world.wait(1)?;
            world.tell(0, Event::TakeOver)?;
            world.wait(3)?;
            require!(W2, is_pending(&world.look(0, "rent")?), "it goes by an old word");
            match is_repeated {
                true => world.engine(0).release_if_held(key),
                false => world.engine(0).cancel_if_held(key),
            }
            world.wait(3)?;
            world.look(0, "rent")
        };
        for reply in (0..SEEDS).map(|seed| story(seed).unwrap()) {
            let ends = [is_saved(&reply), has_ended(Unpaid::Cancelled)(&reply)];
            assert_eq!(ends, [is_repeated, !is_repeated]);
        }
    }
}

#[test]
fn an_order_that_its_customer_has_sent_here_too_outlasts_the_token_that_handed_it_over() {
    let asked_and_held = || {
        let (mut world, key) = (World::scripted(0, true).unwrap(), IdHash::of("rent"));
        world.serve(0).unwrap();
        world.invoice("rent", 5);
        let token = Some(SeriesId::new(&world.address(MAIN), 1));
        let own = Request { token, ..world.order_for(0, "rent", MAIN) };
        let engine = world.engine(0);
        engine.judge_callers_by(|_, _| true, true);
        let handed =
            Request { senders: vec![Sender { token: NEW, judged_by: Some(OLD) }], ..own.clone() };
        assert!(is_pending(&engine.request(handed).unwrap()));
        let is_asked = engine.take_unconfirmed_orders().contains(&key);
        assert!(is_pending(&engine.request(own).unwrap()));
        engine.judge_callers_by(|_, _| false, true);
        engine.check_callers();
        (is_asked, engine.held_orders().contains(&key))
    };
    assert_eq!(asked_and_held(), (true, false));
    assert_eq!(
        with_mutant("wallet-ties-customers-to-the-partner", asked_and_held),
        Some((false, true))
    );
}
