//! A workload with stays, and the audit of what they paid.

use headwater_bench::audit::audit;
use headwater_bench::files::read_history;
use headwater_bench::history::{HeadHistory, Heard, History, PaidFor, Verdict};
use headwater_bench::plan::Kind;
use serde_json::json;

use super::{payout, report, start, workload};

#[test]
fn a_head_that_loses_a_member_passes_the_audit_unless_a_payout_or_an_answer_is_wrong() {
    let folder = tempfile::tempdir().unwrap();
    let report = report(start(folder.path(), &["bench", &workload("stays"), "--history", "h"]));
    assert_eq!(report["violations"], json!([]));
    assert!(report["stay_blocks"].as_u64().unwrap() >= 44 + 10, "{report}");
    let history = read_history(&folder.path().join("h")).unwrap().unwrap();
    let assert_breaks = |words: &str, change: fn(&mut HeadHistory)| {
        let mut history = history.clone();
        change(&mut history.heads[0]);
        let violations = audit(&history).unwrap().violations;
        assert!(violations.iter().any(|it| it.contains(words)), "no {words:?} in {violations:#?}");
    };
    const MEMBER: PaidFor = PaidFor::LeftOut { stay: 0, member: 1 };
    const OWNER: PaidFor = PaidFor::OwnerAtStay { stay: 0, leaf: 0 };
    assert_breaks("stay 0 paid member 1", |head| payout(head, MEMBER).entry.amount -= 1);
    assert_breaks("stay 0 paid owner", |head| payout(head, OWNER).entry.amount += 1);
    assert_breaks("1 owners unpaid", |head| head.ledger.payouts.retain(|it| it.reason != OWNER));
    assert_breaks("which was not owed", |head| {
        let stayers = PaidFor::LeftOut { stay: 0, member: 0 };
        let copy = headwater_bench::history::Payout { reason: stayers, ..*payout(head, MEMBER) };
        head.ledger.payouts.push(copy);
    });
    rejections_go_by_whose_money_is_involved(&history);
}

fn rejections_go_by_whose_money_is_involved(history: &History) {
    const LOST: Option<usize> = Some(1);
    const ORDERED_US: u64 = 6_000_000;
    let (plan, traces) = (&history.heads[0].plan, &history.heads[0].traces);
    let member = |coin: usize| plan.keys[plan.coins[coin].key as usize].member();
    // The lost member may have died before it told a client of a transfer that was saved.
    let is_applied = |step: usize| {
        let head = &history.heads[0];
        head.snapshots.iter().any(|it| it.ids.contains(&head.ids[step]))
    };
    let unsaved = |pays_the_lost: bool, spends_its_money: bool| {
        let spends = |it: &u32| match member(*it as usize) {
            LOST => spends_its_money,
            payer => payer.is_some() && !spends_its_money,
        };
        let fits = |&step: &usize| {
            !is_applied(step)
                && plan.outputs(step).any(|it| member(it) == LOST) == pays_the_lost
                && plan.inputs(step).iter().all(spends)
                && plan.parents(step).all(|it| traces[it].saved_us < ORDERED_US)
        };
        plan.steps_of(Kind::Payment).find(fits).unwrap()
    };
    let (to_it, from_it) = (unsaved(true, false), unsaved(false, true));
    let rival = plan.steps_of(Kind::Contested).find(|&it| traces[it].is_saved()).unwrap() + 1;
    for (step, verdict, at_us, is_true) in [
        (to_it, Verdict::PayeeLeft, ORDERED_US, true),
        (to_it, Verdict::PayeeLeft, ORDERED_US - 1, false),
        (to_it, Verdict::OwnerLeft, ORDERED_US, false),
        (to_it, Verdict::TooLate, ORDERED_US, false),
        (to_it, Verdict::InputNeverMade, ORDERED_US, false),
        (from_it, Verdict::OwnerLeft, ORDERED_US, true),
        (from_it, Verdict::OwnerLeft, ORDERED_US - 1, false),
        (from_it, Verdict::PayeeLeft, ORDERED_US, false),
        (rival, Verdict::OwnerLeft, ORDERED_US, false),
        (rival, Verdict::TooLate, ORDERED_US, false),
    ] {
        let mut history = history.clone();
        let head = &mut history.heads[0];
        head.heard.push(Heard { at_us, step: step as u32, member: 0, verdict });
        let is_clean = |history: &History| audit(history).unwrap().violations.is_empty();
        assert_eq!(is_clean(&history), is_true, "{verdict:?} for step {step} at {at_us}");

        // A payment that had waited since long before the loss breaks no rule, and misses a limit.
        history.heads[0].plan.steps[step].due_us = 0;
        assert_eq!(is_clean(&history), is_true, "{verdict:?} for the late step {step}");
        let missed = audit(&history).unwrap().missed;
        assert!(!is_true || missed.iter().any(|it| it.contains("were not saved")), "{missed:?}");
    }
}
