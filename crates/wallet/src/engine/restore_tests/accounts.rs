//! Two accounts, which share their ids.

use super::*;
use crate::payment::{EndedRecord, Ending};

impl Wallet {
    fn start_both(folder: TempDir) -> Self {
        Self::start_with(Task::Serve, folder, &[own(), side()]).unwrap()
    }

    fn both_funded() -> (Self, Head) {
        let (mut wallet, mut head) = (Self::start_both(empty_journal()), Head::default());
        head.receive(1000);
        head.side_entries.push(Unspent { id: EntryId(rand::random()), amount: 1000 });
        wallet.settle(&mut head);
        (wallet, head)
    }

    fn order_from_side(&mut self, id: &str, amount: u64) -> Result<Stage, ErrorCode> {
        let output = Output { reference: id.into(), ..Output::new(amount, payee()) };
        self.ask(id, Request::Pay(Order { from: side().1, output })).map(|report| report.status)
    }

    fn settle_without_history(&mut self, head: &mut Head) {
        for _ in 0..10 {
            self.list(head);
            self.deliver(head);
        }
    }

    fn standings(&self) -> [Standing; 2] {
        [0, 1].map(|index| self.engine.accounts[index].standing())
    }
}

/// The first account has paid "paid" since.
fn outdated_backup() -> (TempDir, Head) {
    let (mut wallet, mut head) = Wallet::both_funded();
    let backup = wallet.back_up();
    assert_eq!(wallet.pay(&mut head, "paid", 10), Ok(Stage::Saved));
    (backup, head)
}

#[test]
fn no_account_pays_or_fails_an_id_while_another_is_catching_up() {
    for amount in [10, 5000] {
        let (backup, mut head) = outdated_backup();
        let mut wallet = Wallet::start_both(backup);
        wallet.order_from_side("paid", amount).unwrap();
        wallet.order_from_side("new", 10).unwrap();
        wallet.settle_without_history(&mut head);
        assert_eq!(wallet.standings(), [Standing::CatchingUp, Standing::Current]);
        assert_eq!(wallet.order_from_side("paid", amount), Ok(Stage::Pending));
        assert_eq!(wallet.ask("paid", Request::Cancel).err(), Some(ErrorCode::NotReady));
        wallet.settle(&mut head);
        assert_eq!(wallet.order_from_side("paid", amount), Err(ErrorCode::Conflict));
        assert_eq!(["paid", "new"].map(|id| head.payments(id).len()), [1, 1]);
    }
}

#[test]
fn a_gap_at_the_start_stops_every_account() {
    let (backup, mut head) = outdated_backup();
    head.prune();
    let mut wallet = Wallet::start_both(backup);
    wallet.order_from_side("paid", 10).unwrap();
    wallet.settle(&mut head);
    assert_eq!(wallet.standings(), [Standing::HistoryGap, Standing::Current]);
    assert_eq!(wallet.order_from_side("new", 10), Err(ErrorCode::NotReady));
    assert_eq!(head.payments("paid").len(), 1);
}

#[test]
fn a_payment_that_was_signed_before_still_ends_while_another_account_is_in_a_gap() {
    let (mut wallet, mut head) = Wallet::both_funded();
    wallet.order_from_side("signed", 10).unwrap();
    let backup = wallet.back_up();
    wallet.unsent();
    wallet.pay(&mut head, "paid", 10).unwrap();
    head.prune();
    let mut wallet = Wallet::start_both(backup);
    wallet.settle(&mut head);
    assert_eq!(wallet.standing(), Standing::HistoryGap);
    assert_eq!(wallet.order_from_side("signed", 10), Ok(Stage::Saved));
}

#[test]
fn a_gap_that_a_running_wallet_meets_stops_only_its_own_account() {
    let (mut wallet, mut head) = Wallet::both_funded();
    wallet.pay_all_unheard(&mut head);
    assert_eq!(wallet.standings(), [Standing::HistoryGap, Standing::Current]);
    assert_eq!(wallet.order_from_side("all", 10), Err(ErrorCode::Conflict));
    wallet.order_from_side("new", 10).unwrap();
    wallet.settle(&mut head);
    assert_eq!(head.payments("new").len(), 1);
}

#[test]
fn a_waiting_caller_is_not_told_that_an_id_is_unpaid_while_another_account_may_have_paid_it() {
    let (mut wallet, mut head) = Wallet::both_funded();
    wallet.order_from_side("paid", 10).unwrap();
    wallet.ask("paid", Request::Cancel).unwrap();
    let backup = wallet.back_up();
    // Its fence kills both the payment and its cancellation.
    let mut forgetful = Wallet::start_both(empty_journal());
    assert_eq!(forgetful.pay(&mut head, "paid", 10), Ok(Stage::Saved));

    let mut wallet = Wallet::start_both(backup);
    let report = wallet.engine.open[&"paid".parse().unwrap()].report.subscribe();
    wallet.settle_without_history(&mut head);
    let mut searches = Vec::from_iter(std::iter::from_fn(|| wallet.searches.try_recv().ok()));
    searches.sort_by_key(|search| search.query.address != side().1);
    for (Search { account, query, .. }, stage) in
        searches.into_iter().zip([Stage::Pending, Stage::Saved])
    {
        let found = head.search(query).into_iter();
        wallet.engine.step(found.map(|finding| Event::Found { account, finding })).unwrap();
        assert_eq!(report.borrow().status, stage);
    }
    assert_eq!(wallet.standings(), [Standing::Current; 2]);
}

#[test]
fn an_account_leaves_the_journal_only_on_the_operators_word() {
    let (backup, mut head) = outdated_backup();
    let never_caught_up = Wallet::start_both(empty_journal());
    let of_0_1_0 = empty_journal();
    let mut journal = Journal::open(of_0_1_0.path(), HEAD).unwrap();
    let order = Some(Order { from: own().1, output: Output::new(1, payee()) });
    journal.put_ended(&"old".parse().unwrap(), EndedRecord { order, ending: Ending::TooLittle });
    journal.store_as_0_1_0();
    drop(journal);
    for folder in [copy_of(&backup), never_caught_up.stop(), of_0_1_0] {
        let error = Wallet::start_with(Task::Serve, folder, &[side()]).err().unwrap();
        assert!(error.to_string().contains("--retire-removed"), "{error}");
    }
    let mut journal = Journal::open(backup.path(), HEAD).unwrap();
    head.list(&["paid"]).record(&mut journal).unwrap();
    journal.retire_all_but(&[side().1]).unwrap();
    drop(journal);
    let mut wallet = Wallet::start_with(Task::Serve, backup, &[side()]).unwrap();
    for id in ["paid", "new"] {
        wallet.order_from_side(id, 10).unwrap();
        wallet.settle(&mut head);
        assert_eq!(head.payments(id).len(), 1);
    }
}

#[test]
fn an_account_that_is_new_to_the_journal_may_have_paid_under_a_later_copy() {
    let (_, mut head) = Wallet::both_funded();
    let mut wallet = Wallet::start_with(Task::Serve, empty_journal(), &[side()]).unwrap();
    wallet.settle(&mut head);
    let backup = wallet.back_up();
    assert_eq!(Wallet::start_both(wallet.stop()).pay(&mut head, "paid", 10), Ok(Stage::Saved));
    let mut wallet = Wallet::start_both(backup);
    wallet.order_from_side("paid", 10).unwrap();
    wallet.settle(&mut head);
    assert_eq!(wallet.order_from_side("paid", 10), Err(ErrorCode::Conflict));
    assert_eq!(head.payments("paid").len(), 1);
}
