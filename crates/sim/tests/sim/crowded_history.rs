//! More questions than a member's history can answer in their time. Times are virtual.

use headwater_format::{Answer, Refusal, Transfer, encode};
use headwater_head::{Reply, Request};
use headwater_sim::{Fault, Setup, Verdict, World};

use crate::mutants::assert_script_catches;

const SECOND_US: u64 = 1_000_000;

/// With so many payments saved at node 0, whose history then takes that long over each question.
fn with_slow_history(payments: usize, question_us: u64) -> Verdict<(World, Vec<Transfer>)> {
    let mut setup = Setup::default();
    setup.store.history_bytes = 1 << 30;
    let (mut world, mut last, mut all) = (World::funded(setup, 1)?, None, Vec::new());
    while all.len() < payments {
        world.send_chain(0, &mut last, 1);
        all.extend(last.clone());
    }
    world.run_blocks(4)?;
    world.nodes[0].question_us = Some(question_us);
    Ok((world, all))
}

#[test]
fn resends_that_take_ten_time_outs_are_confirmed_at_nearly_the_full_rate() {
    assert_script_catches("ask-history-all-at-once", || {
        let (mut world, all) = with_slow_history(1_000, 50_000)?;
        let mut open = Vec::from_iter(all.iter().map(|it| (encode(it), None)));
        let (until_us, mut has_been_busy) = (world.now_us() + 85 * SECOND_US, false);
        while !open.is_empty() {
            assert!(world.now_us() < until_us, "{} are not confirmed", open.len());
            let outcome = |it: &Option<_>| it.map_or(Some(Answer::Unknown), |it| world.outcome(it));
            open.retain(|it| !matches!(outcome(&it.1), Some(Answer::Saved { .. })));
            has_been_busy |=
                open.iter().any(|it| outcome(&it.1) == Some(Answer::Refused(Refusal::Busy)));
            let again = Vec::from_iter(open.iter_mut().filter(|it| outcome(&it.1).is_some()));
            let tickets = world.submit(0, again.iter().map(|it| it.0.clone()).collect());
            again.into_iter().zip(tickets).for_each(|(it, ticket)| it.1 = Some(ticket));
            world.run_us(SECOND_US / 2)?;
            let mut sent = world.heads[0].history.submissions.values();
            assert!(sent.all(|it| !it.is_open() || world.now_us() < it.sent_us + 6 * SECOND_US));
        }
        assert!(has_been_busy);
        world.nodes[0].question_us = None;
        world.heal_and_finish()
    });
}

#[test]
fn one_tokens_flood_of_resends_keeps_none_of_anothers_from_being_confirmed() {
    assert_script_catches("one-line-for-all-tokens", || {
        let (mut world, all) = with_slow_history(200, 20_000)?;
        let mut modest = Vec::new();
        for half_second in 0..40 {
            world.submit_as(1, 0, all.iter().map(encode).collect());
            // The first jobs are too long, as nobody knows yet how slow history is.
            if half_second >= 20 {
                modest.extend(world.submit_as(2, 0, vec![encode(&all[half_second])]));
            }
            world.run_us(SECOND_US / 2)?;
        }
        world.run_us(6 * SECOND_US)?;
        let answers = Vec::from_iter(modest.into_iter().map(|it| world.outcome(it)));
        assert!(answers.iter().all(|it| matches!(it, Some(Answer::Saved { .. }))), "{answers:?}");
        world.nodes[0].question_us = None;
        world.heal_and_finish()
    });
}

#[test]
fn questions_that_were_given_up_keep_no_later_one_waiting() {
    assert_script_catches("read-for-nobody", || {
        let (mut world, all) = with_slow_history(100, 200_000)?;
        world.nodes[0].has_hung_history = true;
        all.iter().for_each(|it| _ = world.ask(0, Request::Lookup { id: it.id() }));
        world.run_us(7 * SECOND_US)?;
        world.nodes[0].has_hung_history = false;
        world.inject_for(Fault::HungDisk { node: 0 }, 1)?;
        world.run_us(SECOND_US / 10)?;
        let reply = world.reply_to(0, Request::Lookup { id: all[0].id() })?;
        assert!(matches!(reply, Some(Reply::Lookup(Answer::Saved { .. }))), "{reply:?}");
        Ok(())
    });
}

#[test]
fn look_ups_at_four_times_the_rate_that_history_can_answer_get_most_of_that_rate() {
    assert_script_catches("admit-every-look-up", || {
        let (mut world, all) = with_slow_history(1, 200_000)?;
        let mut tickets = Vec::new();
        for _ in 0..1_200 {
            tickets.extend(world.ask(0, Request::Lookup { id: all[0].id() }));
            world.run_us(50_000)?;
        }
        let replies = tickets.iter().map(|it| &world.heads[0].history.questions[it].reply);
        let answered = replies.filter(|it| matches!(it, Some(Reply::Lookup(_)))).count();
        assert!(answered > 220, "{answered} of a possible 300 were answered");
        Ok(())
    });
}
