//! Journals and payments of earlier versions.

use headwater_format::Body;

use super::*;
use crate::payment::{EndedRecord, Ending};

/// Pays 10 from the first entry with no mark, as 0.1.0 or the owner's key does.
fn unmarked(head: &Head, id: &str) -> (Order, Transfer) {
    let (coin, (key, from)) = (head.entries[0], own());
    let output = Output { reference: id.into(), ..Output::new(10, payee()) };
    let outputs = vec![output.clone(), Output::new(coin.amount - 10, from)];
    (Order { from, output }, Body::new(vec![coin.id], outputs).sign([&key]))
}

fn pay_unmarked(head: &mut Head, id: &str) {
    head.run(&unmarked(head, id).1);
}

/// It has paid "old" after another key's payment, and has signed "open".
fn journal_of_0_1_0() -> (TempDir, Head, Transfer) {
    let (folder, mut head) = (empty_journal(), Head::default());
    head.receive(1000);
    pay_unmarked(&mut head, "owner");
    let mut journal = Journal::open(folder.path(), HEAD).unwrap();
    let (order, transfer) = unmarked(&head, "old");
    head.run(&transfer);
    let ending = Ending::Saved { transfer: transfer.id(), snapshot: Some(2) };
    journal.put_ended(&"old".parse().unwrap(), EndedRecord { order: Some(order), ending });
    let (order, open) = unmarked(&head, "open");
    let record = OpenRecord { order, arrival: 1, transfer: Some(open.clone()), cancellation: None };
    journal.put_open(&"open".parse().unwrap(), &record);
    journal.store_as_0_1_0();
    (folder, head, open)
}

#[track_caller]
fn assert_pays_each_once(folder: TempDir, head: &mut Head, ids: &[&str]) {
    let mut wallet = Wallet::start(folder);
    for id in ids {
        assert_eq!(wallet.pay(head, id, 10), Ok(Stage::Saved), "{id}");
        assert_eq!(head.payments(id).len(), 1, "{id}");
    }
}

/// Also at a second start.
#[track_caller]
fn assert_stops(mut folder: TempDir, head: &mut Head, id: &str) -> TempDir {
    for _ in 0..2 {
        let mut wallet = Wallet::start(folder);
        assert_eq!(wallet.pay(head, id, 10), Ok(Stage::Pending));
        assert_eq!(wallet.standing(), Standing::HistoryGap);
        folder = wallet.stop();
    }
    folder
}

#[test]
fn the_newest_journal_of_0_1_0_needs_only_the_history_since_its_last_payment() {
    for is_open_saved in [false, true] {
        let (folder, mut head, open) = journal_of_0_1_0();
        head.prune();
        if is_open_saved {
            head.run(&open);
        }
        assert_pays_each_once(folder, &mut head, &["old", "open", "new"]);
    }
}

#[test]
fn a_backup_of_0_1_0_learns_marked_payments_from_history_or_stops() {
    let (folder, mut head, _) = journal_of_0_1_0();
    let backups = [copy_of(&folder), copy_of(&folder)];
    assert_pays_each_once(folder, &mut head, &["open", "marked"]);
    let [first, second] = backups;
    assert_pays_each_once(first, &mut head, &["marked", "old", "open"]);
    head.prune();
    let second = assert_stops(second, &mut head, "marked");
    let accepted = with_gap_accepted(second, &mut head, &["open", "marked"]);
    assert_pays_each_once(accepted, &mut head, &["marked", "old", "open", "new"]);
}

#[test]
fn a_backup_of_0_1_0_stops_at_a_payment_with_no_mark_until_the_list_has_it() {
    let (backup, mut head, open) = journal_of_0_1_0();
    head.run(&open);
    pay_unmarked(&mut head, "later");
    pay_unmarked(&mut head, "not-the-wallets");
    let backup = assert_stops(backup, &mut head, "later");
    let error = record(&backup, &head, &head.list(&["later"])).unwrap_err();
    assert!(error.to_string().contains("incomplete"), "{error}");
    let [later, other] = ["later", "not-the-wallets"].map(|id| head.payments(id)[0].id());
    record(&backup, &head, &PaidList::parse(&format!("later {later}\n- {other}")).unwrap())
        .unwrap();
    let accepted = with_gap_accepted(backup, &mut head, &[]);
    assert_pays_each_once(accepted, &mut head, &["later", "open", "new"]);
}

#[test]
fn an_empty_journal_stops_at_payments_with_no_mark_only_before_the_first_mark() {
    let (_lost, mut head, _) = journal_of_0_1_0();
    assert_stops(empty_journal(), &mut head, "old");

    let (mut wallet, mut head) = Wallet::funded();
    assert_eq!(wallet.pay(&mut head, "marked", 10), Ok(Stage::Saved));
    pay_unmarked(&mut head, "owner");
    assert_pays_each_once(empty_journal(), &mut head, &["marked", "new"]);
}

#[test]
fn a_payment_with_no_mark_that_is_saved_after_the_list_was_checked_refuses_it() {
    for listed in [&["early"][..], &[]] {
        let mut head = Head::default();
        head.receive(1000);
        pay_unmarked(&mut head, "early");
        let (folder, result) =
            try_to_accept(empty_journal(), &mut head, listed, |head| pay_unmarked(head, "late"));
        let error = result.unwrap_err().to_string();
        assert!(error.contains(&head.payments("late")[0].id().to_string()), "{error}");
        let folder = assert_stops(folder, &mut head, "late");
        let accepted = with_gap_accepted(folder, &mut head, &["early", "late"]);
        assert_pays_each_once(accepted, &mut head, &["early", "late", "new"]);
    }
}

fn as_0_2_0(mut wallet: Wallet, snapshot: u64, may_skip: bool) -> TempDir {
    wallet.engine.journal.store_as_0_2_0(&own().1, snapshot, may_skip);
    wallet.stop()
}

#[test]
fn a_journal_of_0_2_0_keeps_its_ids_and_its_proof_but_not_its_acceptance() {
    let (mut wallet, mut head) = Wallet::funded();
    assert_eq!(wallet.pay(&mut head, "old", 10), Ok(Stage::Saved));
    wallet.order("open", 10).unwrap();
    let folder = as_0_2_0(wallet, head.saved.len() as u64 + 1, true);
    let backup = copy_of(&folder);
    head.prune();
    assert_pays_each_once(folder, &mut head, &["old", "open", "new"]);
    head.prune();
    assert_stops(backup, &mut head, "new");
}

#[test]
fn a_payment_that_the_bookmark_of_0_2_0_has_passed_is_not_taken_for_dead() {
    let (mut wallet, mut head) = Wallet::funded();
    let transfer = wallet.sign_all(&mut head);
    head.run(&transfer);
    head.receive(5000);
    head.prune();
    let mut wallet = Wallet::start(as_0_2_0(wallet, head.saved.len() as u64 + 1, false));
    assert_eq!(wallet.pay(&mut head, "all", 1000), Ok(Stage::Pending));
    assert!(wallet.engine.doubt().unwrap().message.contains("from snapshot 1 on"));
    let mut wallet = Wallet::start(with_gap_accepted(wallet.stop(), &mut head, &["all"]));
    assert_eq!(wallet.pay(&mut head, "all", 1000), Ok(Stage::Saved));
    assert_eq!(head.payments("all").len(), 1);
}
