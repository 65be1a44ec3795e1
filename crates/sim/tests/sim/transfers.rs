//! What clients are told about transfers that compete.

use headwater_format::{Answer, Body, Invalid, Refusal, Rejection};
use headwater_head::{Reply, Request, Tuning};
use headwater_sim::{Errand, Fault, Setup, Verdict, World, forged};

use crate::script::{Script, funded};

#[test]
fn a_bad_witness_never_counts_against_the_same_id_with_a_good_one() -> Verdict {
    let mut world = funded()?;
    let good = world.payment();
    let stranger = good.body.clone().sign([&world.heads[0].cast.firms[0].fuel]);
    for (node, bad) in [(0, forged(good.clone())), (1, stranger)] {
        assert_eq!(
            world.answer_to(node, &bad)?,
            Answer::Refused(Refusal::Invalid(Invalid::BadWitness))
        );
    }
    let answer = world.answer_to(0, &good)?;
    assert!(matches!(answer, Answer::Saved { .. }));
    assert_eq!(world.answer_to(2, &good)?, answer);
    Ok(())
}

#[test]
fn rival_spends_at_overloaded_members_have_one_winner() -> Verdict {
    let tuning = Tuning { max_open_transfers: 4, ..Tuning::default() };
    let mut world = World::funded(Setup { tuning, ..Setup::default() }, 1)?;
    for _ in 0..10 {
        let rivals = [(); 3].map(|()| world.payment());
        let tickets = [0, 1, 2].map(|node| world.send_transfer(node, &rivals[node]));
        (0..10).for_each(|_| world.run_errand(0, Errand::Theft));
        let answers = tickets
            .map(|ticket| world.await_outcome(ticket))
            .into_iter()
            .collect::<Verdict<Vec<_>>>()?;
        let winner = answers.iter().position(|answer| matches!(answer, Answer::Saved { .. }));
        let lost =
            Answer::Rejected(Rejection::Spent { by: rivals[winner.expect("one wins")].id() });
        assert_eq!(answers.iter().filter(|answer| **answer == lost).count(), 2, "{answers:?}");
        world.run_blocks(1)?;
    }
    assert!(world.paths.count("answer: refused, busy") > 0);
    world.trade(3)?;
    world.exit(0)
}

#[test]
fn a_pending_transfer_is_saved_though_every_member_loses_power() -> Verdict {
    (0..20).try_for_each(lose_power_with_a_pending_transfer)
}

fn lose_power_with_a_pending_transfer(seed: u64) -> Verdict {
    let mut world = World::funded(Setup::default(), seed)?;
    world.run_blocks(1)?;
    world.inject(Fault::Pause { node: 1 })?;
    // This one stalls the head. It must not take the entry that the next one spends.
    let mut wallets = world.wallets(0);
    let smallest = wallets.snapshot.entries.iter().min_by_key(|(_, entry)| entry.amount);
    let first = wallets.pay(&smallest.map(|(id, entry)| [(*id, *entry)]).expect("it is funded"));
    world.send_transfer(0, &first);
    world.run_blocks(1)?;
    let payment = world.withdrawal(&[3]);
    let ticket = world.send_transfer(0, &payment);
    world.wait_for("pending", |world| world.heads[0].history.submissions[&ticket].was_pending)?;
    (0..3).for_each(|node| world.crash(node, true));
    (0..3).try_for_each(|node| world.start(node))?;
    world.wait_for("the save", |world| world.heads[0].model.saved_in.contains_key(&payment.id()))
}

#[test]
fn a_pending_transfer_older_than_the_history_is_rejected_once_the_head_settles() -> Verdict {
    let mut world = funded()?;
    while world.nodes.iter().any(|node| node.db().is_some_and(|it| it.rounds().start == 1)) {
        world.trade(30)?;
    }
    (0..3).try_for_each(|node| world.lose_history(node))?;
    world.trade(3)?;
    world.run_blocks(4)?;
    assert!(world.status_of(0)?.history_from > 1);
    let coin = world.wallets(0).snapshot.entries.iter().map(|(id, entry)| (*id, *entry)).next();
    let (coins, mut wallets) = ([coin.expect("the head is funded")], world.wallets(0));
    let body = Body { valid_from: None, valid_until: None, ..wallets.body(&coins) };
    let payment = wallets.sign(body, &coins);
    world.vanish(1);
    let ticket = world.send_transfer(0, &payment);
    world.wait_for("pending", |world| world.heads[0].history.submissions[&ticket].was_pending)?;
    world.exit(0)?;

    let rejected = Answer::Rejected(Rejection::Settled);
    assert_eq!(world.outcome(ticket), Some(rejected));
    assert_eq!(world.answer_to(2, &payment)?, rejected);
    let lookup = world.ask(0, Request::Lookup { id: payment.id() }).expect("the node is up");
    world.run_blocks(1)?;
    let reply = &world.heads[0].history.questions[&lookup].reply;
    assert!(matches!(reply, Some(Reply::Lookup(answer)) if *answer == rejected), "{reply:?}");
    Ok(())
}
