//! History that no member keeps, and the operator's word for it.

use super::*;

#[test]
fn after_a_gap_a_transfer_that_died_in_it_is_signed_again() {
    let (mut wallet, mut head) = Wallet::funded();
    wallet.order("open", 10).unwrap();
    Wallet::start(empty_journal()).settle(&mut head);
    head.prune();
    let mut wallet = Wallet::start(with_gap_accepted(wallet.stop(), &mut head, &[]));
    for (id, amount) in [("open", 10), ("rest", 990)] {
        assert_eq!(wallet.pay(&mut head, id, amount), Ok(Stage::Saved), "{id}");
        assert_eq!(head.payments(id).len(), 1);
    }
}

#[test]
fn change_that_was_spent_in_a_gap_is_not_spent_again() {
    let (mut wallet, mut head) = Wallet::funded();
    wallet.order("open", 10).unwrap();
    let backup = wallet.back_up();
    assert_eq!(wallet.pay(&mut head, "open", 10), Ok(Stage::Saved));
    Wallet::start(wallet.stop()).settle(&mut head);
    head.prune();
    let mut wallet = Wallet::start(with_gap_accepted(backup, &mut head, &["open"]));
    assert_eq!(wallet.pay(&mut head, "new", 10), Ok(Stage::Saved));
}

#[test]
fn a_transfer_that_was_saved_but_never_answered_is_not_taken_for_dead() {
    let (mut wallet, mut head) = Wallet::funded();
    wallet.order("open", 10).unwrap();
    head.run(&wallet.unsent()[0].1);
    wallet.read(&head);
    head.prune();
    // Its change goes too, so only the pruned snapshot could show the payment.
    let mut other = Wallet::start(empty_journal());
    other.settle(&mut head);
    let mut wallet = Wallet::start(wallet.stop());
    assert_eq!(wallet.pay(&mut head, "open", 10), Ok(Stage::Pending));
    assert_eq!(head.payments("open").len(), 1);
    assert_eq!(wallet.standing(), Standing::HistoryGap);
}

#[test]
fn an_operator_can_list_a_payment_whose_id_the_journal_has_as_cancelled() {
    let (mut wallet, _) = Wallet::funded();
    wallet.ask("forgotten", Request::Cancel).unwrap();
    let list = PaidList::parse(&format!("forgotten {}", "ab".repeat(32))).unwrap();
    list.record(&mut wallet.engine.journal).unwrap();
    assert_eq!(wallet.ask("forgotten", Request::Look).unwrap().status, Stage::Saved);
}

#[test]
fn an_acceptance_serves_its_own_journal_however_late_and_no_outdated_copy() {
    let (mut wallet, mut head) = Wallet::funded();
    assert_eq!(wallet.pay(&mut head, "before", 10), Ok(Stage::Saved));
    head.prune();
    let folder = with_gap_accepted(empty_journal(), &mut head, &["before"]);
    let backup = copy_of(&folder);
    head.prune();
    assert_eq!(Wallet::start(folder).pay(&mut head, "after", 10), Ok(Stage::Saved));
    head.prune();
    let mut wallet = Wallet::start(backup);
    assert_eq!(wallet.pay(&mut head, "after", 10), Ok(Stage::Pending));
    assert_eq!((wallet.standing(), head.payments("after").len()), (Standing::HistoryGap, 1));
}

#[test]
fn accepting_a_gap_pays_nothing_so_its_list_can_still_be_mended() {
    let (mut wallet, mut head) = Wallet::funded();
    assert_eq!(wallet.pay(&mut head, "omitted", 10), Ok(Stage::Saved));
    head.prune();
    let mut wallet = Wallet::start(empty_journal());
    assert_eq!(wallet.pay(&mut head, "omitted", 10), Ok(Stage::Pending));
    let folder = with_gap_accepted(wallet.stop(), &mut head, &[]);
    let mistyped = PaidList::parse(&format!("omited {}", head.payments("omitted")[0].id()));
    record(&folder, &head, &mistyped.unwrap()).unwrap();
    let mut wallet = Wallet::start(with_gap_accepted(folder, &mut head, &["omitted"]));
    assert_eq!(wallet.pay(&mut head, "omitted", 10), Ok(Stage::Saved));
    assert_eq!(head.payments("omitted").len(), 1);
}

#[test]
fn a_list_that_history_or_the_journal_contradicts_is_refused_whole() {
    let (mut wallet, mut head) = Wallet::funded();
    wallet.pay(&mut head, "known", 10).unwrap();
    let backup = wallet.back_up();
    wallet.pay(&mut head, "pruned", 10).unwrap();
    head.prune();
    wallet.pay(&mut head, "kept", 10).unwrap();
    let [known, pruned, kept] = ["known", "pruned", "kept"].map(|id| head.payments(id)[0].id());
    let parsed = |text: String| PaidList::parse(&text);
    for (list, complaint) in [
        (Ok(PaidList::default()), "incomplete"),
        (parsed(format!("pruned {pruned}")), "incomplete"),
        (parsed(format!("pruned {kept}\nkept {pruned}")), "another id than pruned"),
        (parsed(format!("pruned {known}\nkept {kept}")), "another id than pruned"),
        (parsed(format!("known {pruned}\nkept {kept}")), "another transfer"),
        (parsed(format!("pruned {pruned}\nkept {pruned}")), "line 2"),
    ] {
        let error = list.and_then(|list| record(&backup, &head, &list)).unwrap_err();
        assert!(error.to_string().contains(complaint), "{error}");
    }
    let mut wallet = Wallet::start(with_gap_accepted(backup, &mut head, &["pruned", "kept"]));
    for (id, transfer) in [("pruned", pruned), ("kept", kept)] {
        assert_eq!(wallet.ask(id, Request::Look).unwrap().transfer, Some(transfer));
    }
}

#[test]
fn a_payment_with_no_change_ends_after_a_gap_whether_it_died_or_was_saved() {
    for is_saved in [false, true] {
        let (mut wallet, mut head) = Wallet::funded();
        let transfer = wallet.sign_all(&mut head);
        if is_saved {
            head.run(&transfer);
        } else {
            Wallet::start(empty_journal()).settle(&mut head);
        }
        head.prune();
        // The bookmark must not pass it.
        wallet.read(&head);
        let mut wallet = Wallet::start(wallet.stop());
        assert_eq!(wallet.pay(&mut head, "all", 1000), Ok(Stage::Pending));
        assert_eq!(wallet.standing(), Standing::HistoryGap);
        let paid: &[_] = if is_saved { &["all"] } else { &[] };
        let mut wallet = Wallet::start(with_gap_accepted(wallet.stop(), &mut head, paid));
        assert_eq!(wallet.pay(&mut head, "all", 1000), Ok(Stage::Saved));
        assert_eq!(head.payments("all").len(), 1);
    }
}

#[test]
fn a_payment_that_lost_to_a_fence_long_ago_is_signed_again_with_no_operator() {
    let (mut wallet, mut head) = Wallet::funded();
    wallet.sign_all(&mut head);
    let mut wallet = Wallet::start(wallet.stop());
    wallet.read(&head);
    head.run(&wallet.unsent().pop().unwrap().1);
    head.prune();
    assert_eq!(Wallet::start(wallet.stop()).pay(&mut head, "all", 1000), Ok(Stage::Saved));
    assert_eq!(head.payments("all").len(), 1);
}

#[test]
fn a_running_wallet_calls_for_its_operator_if_no_member_can_decide_a_payment() {
    let (mut wallet, mut head) = Wallet::funded();
    wallet.pay_all_unheard(&mut head);
    assert_eq!(wallet.standing(), Standing::HistoryGap);
}

#[test]
fn a_listed_id_does_not_take_the_details_of_a_later_order() {
    let (mut wallet, mut head) = Wallet::funded();
    assert_eq!(wallet.pay(&mut head, "listed", 27), Ok(Stage::Saved));
    head.prune();
    let mut wallet = Wallet::start(empty_journal());
    assert_eq!(wallet.pay(&mut head, "listed", 28), Ok(Stage::Pending));
    let mut wallet = Wallet::start(with_gap_accepted(wallet.stop(), &mut head, &["listed"]));
    let report = wallet.ask("listed", Request::Look).unwrap();
    assert_eq!((report.transfer, report.order), (Some(head.payments("listed")[0].id()), None));
    assert_eq!(wallet.order("listed", 27), Ok(Stage::Saved));
}

#[test]
fn snapshots_that_are_saved_and_pruned_after_the_list_was_checked_are_not_skipped() {
    let (mut wallet, mut head) = Wallet::funded();
    let backup = wallet.back_up();
    wallet.order("late", 10).unwrap();
    let (_, late) = wallet.unsent().remove(0);
    let (folder, result) = try_to_accept(backup, &mut head, &[], |head| {
        head.run(&late);
        head.prune();
    });
    assert!(result.unwrap_err().to_string().contains("pruned"));
    assert_eq!(Wallet::start(folder).pay(&mut head, "late", 10), Ok(Stage::Pending));
}

#[test]
fn marks_that_are_pruned_after_the_list_was_checked_are_kept() {
    let (mut wallet, mut head) = Wallet::funded();
    wallet.pay(&mut head, "marked", 10).unwrap();
    let (folder, result) = try_to_accept(empty_journal(), &mut head, &[], Head::prune);
    result.unwrap();
    assert_eq!(Wallet::start(folder).pay(&mut head, "marked", 10), Ok(Stage::Saved));
    assert_eq!(head.payments("marked").len(), 1);
}

#[test]
fn a_late_payment_whose_earmark_is_pruned_must_be_listed() {
    let (mut wallet, mut head) = Wallet::funded();
    let backup = wallet.back_up();
    let late = wallet.sign_all(&mut head);
    head.prune();
    let (folder, result) = try_to_accept(backup, &mut head, &[], |head| _ = head.run(&late));
    assert!(result.unwrap_err().to_string().contains("incomplete"));
    let error = record(&folder, &head, &head.list(&[])).unwrap_err();
    assert!(error.to_string().contains("incomplete"), "{error}");
    head.receive(5000);
    let mut wallet = Wallet::start(with_gap_accepted(folder, &mut head, &["all"]));
    assert_eq!(wallet.pay(&mut head, "all", 1000), Ok(Stage::Saved));
    assert_eq!(head.payments("all").len(), 1);
}
