//! Old and empty journals, against a model of the head that runs transfers when the test says.

use std::fs;
use std::path::Path;

use headwater_client::api::{ErrorCode, Payment, PaymentKind, Unspent};
use headwater_format::{Invalid, Output, Refusal, Transfer, decode};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

use super::tests::{HEAD, own, payee, status};
use super::*;
use crate::mark::MarkReader;
use crate::payment::Stage;

/// One account's view. Each saved transfer has a snapshot to itself.
#[derive(Default)]
struct Head {
    entries: Vec<Unspent>,
    saved: Vec<Transfer>,
    /// How many of `saved` history has lost.
    pruned: usize,
}

impl Head {
    fn run(&mut self, transfer: &Transfer) -> Answer {
        let (id, inputs) = (transfer.id(), &transfer.body.inputs);
        let is_rival = |it: &&Transfer| it.body.inputs.iter().any(|input| inputs.contains(input));
        if let Some(at) = self.saved[self.pruned..].iter().position(|it| it.id() == id) {
            return Answer::Saved { snapshot: (self.pruned + at + 1) as u64 };
        } else if let Some(rival) = self.saved[self.pruned..].iter().find(is_rival) {
            return Answer::Rejected(Rejection::Spent { by: rival.id() });
        } else if self.saved.iter().any(|it| is_rival(&it)) {
            return Answer::Refused(Refusal::Invalid(Invalid::InputMissing));
        }
        self.entries.retain(|entry| !inputs.contains(&entry.id));
        for (index, Output { amount, address, .. }) in transfer.body.outputs.iter().enumerate() {
            let entry = Unspent { id: EntryId::of_output(id, index), amount: *amount };
            self.entries.extend((*address == own().1).then_some(entry));
        }
        self.saved.push(transfer.clone());
        Answer::Saved { snapshot: self.saved.len() as u64 }
    }

    fn search(&self, bookmark: Bookmark) -> Vec<Finding> {
        let start = bookmark.snapshot as usize - 1;
        if start < self.pruned && !bookmark.may_skip {
            return vec![Finding::Gap { history_from: self.pruned as u64 + 1 }];
        }
        let feed = (1..).zip(&self.saved).skip(start.max(self.pruned)).map(|(snapshot, it)| {
            let (inputs, outputs) = (it.body.inputs.clone(), it.body.outputs.clone());
            let (cursor, kind) = (String::new(), PaymentKind::Spent { inputs, outputs });
            Payment { cursor, snapshot, time_ms: 0, id: it.id(), address: own().1, amount: 1, kind }
        });
        let mut marks = MarkReader::default();
        vec![Finding::Endings(feed.filter_map(|item| marks.read(item)).collect()), Finding::End]
    }

    /// Each payment's reference is its id.
    fn payments(&self, id: &str) -> Vec<&Transfer> {
        self.saved.iter().filter(|it| it.body.outputs[0].reference == id.as_bytes()).collect()
    }

    fn receive(&mut self, amount: u64) {
        self.entries.push(Unspent { id: EntryId(rand::random()), amount });
    }

    fn prune(&mut self) {
        self.pruned = self.saved.len();
    }
}

struct Wallet {
    engine: Engine,
    sent: mpsc::UnboundedReceiver<Vec<(u64, Bytes)>>,
    listings: mpsc::UnboundedReceiver<(usize, Address)>,
    searches: mpsc::UnboundedReceiver<Search>,
    folder: TempDir,
}

fn empty_journal() -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    Journal::create(folder.path(), HEAD).unwrap();
    folder
}

fn copy(from: &Path, to: &Path) {
    for item in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let target = to.join(item.file_name());
        if item.path().is_dir() {
            fs::create_dir(&target).unwrap();
            copy(&item.path(), &target);
        } else {
            fs::copy(item.path(), target).unwrap();
        }
    }
}

impl Wallet {
    fn start(folder: TempDir) -> Self {
        let ((key, address), journal) = (own(), Journal::open(folder.path(), HEAD).unwrap());
        let (to_search, searches) = mpsc::unbounded_channel();
        let ((transfers, sent), (to_list, listings)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let signers = vec![Signer { name: "a".into(), key, address }];
        let mut engine = Engine::new(HEAD, journal, signers, to_search).unwrap();
        let link = Link { url: String::new(), transfers, listings: to_list };
        engine.step([Event::Linked(link)]).unwrap();
        Self { engine, sent, listings, searches, folder }
    }

    /// Caught up, with 1,000 in one entry.
    fn funded() -> (Self, Head) {
        let (mut wallet, mut head) = (Self::start(empty_journal()), Head::default());
        head.receive(1000);
        wallet.settle(&mut head);
        (wallet, head)
    }

    fn back_up(&self) -> TempDir {
        let folder = tempfile::tempdir().unwrap();
        copy(self.folder.path(), folder.path());
        folder
    }

    fn stop(self) -> TempDir {
        self.folder
    }

    fn unsent(&mut self) -> Vec<(u64, Transfer)> {
        let sent = std::iter::from_fn(|| self.sent.try_recv().ok()).flatten();
        sent.map(|(tag, bytes)| (tag, decode(&bytes).unwrap())).collect()
    }

    /// Lets all timers run out, and answers reads.
    fn read(&mut self, head: &Head) {
        let account = &mut self.engine.accounts[0];
        account.listed_at = None;
        if let Progress::Done { bookmarked_at } = &mut account.progress {
            *bookmarked_at = None;
        }
        self.engine.step([status(head.saved.len() as u64)]).unwrap();
        if self.listings.try_recv().is_ok() {
            let listing = Some(Listing { entries: head.entries.clone(), is_complete: true });
            self.engine.step([Event::Listed { account: 0, listing }]).unwrap();
        }
        if let Ok(search) = self.searches.try_recv() {
            let found = head.search(search.bookmark).into_iter();
            self.engine.step(found.map(|finding| Event::Found { account: 0, finding })).unwrap();
        }
    }

    fn deliver(&mut self, head: &mut Head) {
        let answers = self.unsent().iter().map(|(tag, it)| (*tag, head.run(it))).collect();
        self.engine.step([Event::Answers(answers)]).unwrap();
    }

    fn settle(&mut self, head: &mut Head) {
        for _ in 0..10 {
            self.read(head);
            self.deliver(head);
        }
    }

    fn ask(&mut self, id: &str, request: Request) -> Result<Report, ErrorCode> {
        let (reply, mut replied) = oneshot::channel();
        self.engine.step([Event::Request { id: id.parse().unwrap(), request, reply }]).unwrap();
        replied.try_recv().unwrap().map(|it| it.borrow().clone()).map_err(|error| error.code)
    }

    fn order(&mut self, id: &str, amount: u64) -> Result<Stage, ErrorCode> {
        let output = Output { reference: id.into(), ..Output::new(amount, payee()) };
        self.ask(id, Request::Pay(Order { from: own().1, output })).map(|report| report.status)
    }

    fn pay(&mut self, head: &mut Head, id: &str, amount: u64) -> Result<Stage, ErrorCode> {
        self.order(id, amount)?;
        self.settle(head);
        self.order(id, amount)
    }
}

#[test]
fn an_old_or_empty_journal_learns_every_ending_from_history() {
    let (mut wallet, mut head) = Wallet::funded();
    let backup = wallet.back_up();
    let endings = [
        ("part", 400, Stage::Saved),
        ("large", 700, Stage::Failed),
        ("all", 600, Stage::Saved),
        ("unsent", 5, Stage::Cancelled),
    ];
    wallet.ask("unsent", Request::Cancel).unwrap();
    for (id, amount, stage) in endings {
        assert_eq!(wallet.pay(&mut head, id, amount), Ok(stage));
    }
    head.receive(5000);
    for folder in [backup, empty_journal()] {
        let mut wallet = Wallet::start(folder);
        assert_eq!(wallet.ask("part", Request::Look).err(), Some(ErrorCode::NotReady));
        assert_eq!(wallet.order("part", 400), Ok(Stage::Pending));
        assert_eq!(wallet.ask("part", Request::Cancel).err(), Some(ErrorCode::NotReady));
        for (id, amount, stage) in endings {
            assert_eq!(wallet.pay(&mut head, id, amount), Ok(stage), "{id}");
            let transfers: Vec<_> = head.payments(id).iter().map(|it| it.id()).collect();
            assert_eq!(transfers, Vec::from_iter(wallet.ask(id, Request::Look).unwrap().transfer));
        }
        assert_eq!(wallet.order("all", 601), Err(ErrorCode::Conflict));
    }
}

#[test]
fn a_forgotten_transfer_that_is_still_on_its_way_cannot_pay_too() {
    for steps_before_it_lands in 0..8 {
        let (mut wallet, mut head) = Wallet::funded();
        let backup = wallet.back_up();
        wallet.order("late", 10).unwrap();
        let (_, late) = wallet.unsent().remove(0);
        head.receive(5000);
        let mut wallet = Wallet::start(backup);
        wallet.order("late", 10).unwrap();
        for step in 0..steps_before_it_lands {
            if step % 2 == 0 { wallet.read(&head) } else { wallet.deliver(&mut head) }
        }
        head.run(&late);
        assert_eq!(wallet.pay(&mut head, "late", 10), Ok(Stage::Saved));
        assert_eq!(head.payments("late").len(), 1);
    }
}

#[test]
fn with_history_gone_the_newest_journal_goes_on_and_an_older_one_refuses() {
    let (mut wallet, mut head) = Wallet::funded();
    let backup = wallet.back_up();
    // It could pay this from the new entry alone, and leave the backup's entry as it was.
    head.receive(5000);
    wallet.read(&head);
    assert_eq!(wallet.pay(&mut head, "first", 2000), Ok(Stage::Saved));
    wallet.order("second", 10).unwrap();
    head.run(&wallet.unsent()[0].1);
    head.receive(7);
    head.prune();

    let mut wallet = Wallet::start(wallet.stop());
    for id in ["second", "third"] {
        assert_eq!(wallet.pay(&mut head, id, 10), Ok(Stage::Saved));
    }
    for folder in [backup, empty_journal()] {
        let mut wallet = Wallet::start(folder);
        assert_eq!(wallet.pay(&mut head, "first", 2000), Ok(Stage::Pending));
        assert_eq!(wallet.order("third", 10), Err(ErrorCode::NotReady));
        assert_eq!(wallet.engine.accounts[0].standing(), Standing::HistoryGap);
        // Its own fence must not pass for proof at the next start.
        let mut wallet = Wallet::start(wallet.stop());
        assert_eq!(wallet.pay(&mut head, "first", 2000), Ok(Stage::Pending));
    }
    assert_eq!(["first", "second", "third"].map(|id| head.payments(id).len()), [1; 3]);
}

#[test]
fn money_from_outside_is_not_spent_without_outdating_older_journals() {
    let (mut wallet, mut head) = Wallet::funded();
    let backup = wallet.back_up();
    head.receive(5000);
    wallet.read(&head);
    wallet.order("new-money", 2000).unwrap();
    let sent = wallet.unsent();
    assert!(sent.iter().all(|(_, it)| it.body.outputs[0].address == own().1), "it paid at once");
    let answers = sent.iter().map(|(tag, it)| (*tag, head.run(it))).collect();
    wallet.engine.step([Event::Answers(answers)]).unwrap();
    wallet.deliver(&mut head);
    assert_eq!(Wallet::start(backup).pay(&mut head, "new-money", 2000), Ok(Stage::Saved));
    assert_eq!(head.payments("new-money").len(), 1);
}

#[test]
fn a_restored_cancellation_gives_way_to_a_payment_made_while_it_was_forgotten() {
    let (mut wallet, mut head) = Wallet::funded();
    assert_eq!(wallet.ask("forgotten", Request::Cancel).unwrap().status, Stage::Cancelled);
    let backup = wallet.back_up();
    assert_eq!(Wallet::start(empty_journal()).pay(&mut head, "forgotten", 10), Ok(Stage::Saved));

    let mut wallet = Wallet::start(backup);
    assert_eq!(wallet.order("forgotten", 10), Err(ErrorCode::NotReady));
    wallet.settle(&mut head);
    for _ in 0..2 {
        assert_eq!(wallet.order("forgotten", 10), Ok(Stage::Saved));
        wallet = Wallet::start(wallet.stop());
    }
    assert_eq!(head.payments("forgotten").len(), 1);
}

/// As `wallet accept-gap` does, with all that the head has paid.
fn with_gap_accepted(folder: TempDir, head: &Head, ids: &[&str]) -> TempDir {
    let mut journal = Journal::open(folder.path(), HEAD).unwrap();
    for id in ids {
        journal.put_paid(&format!("{id} {}", head.payments(id)[0].id())).unwrap();
    }
    let bookmark = journal.accounts(&[own().1]).unwrap()[0].bookmark;
    journal.put_bookmark(&own().1, Bookmark { may_skip: true, ..bookmark });
    journal.commit().unwrap();
    folder
}

#[test]
fn after_a_gap_a_transfer_that_died_in_it_is_signed_again() {
    let (mut wallet, mut head) = Wallet::funded();
    wallet.order("open", 10).unwrap();
    Wallet::start(empty_journal()).settle(&mut head);
    head.prune();
    let mut wallet = Wallet::start(with_gap_accepted(wallet.stop(), &head, &[]));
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
    let mut wallet = Wallet::start(with_gap_accepted(backup, &head, &["open"]));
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
    assert_eq!(wallet.engine.accounts[0].standing(), Standing::HistoryGap);
}

#[test]
fn an_operator_can_list_a_payment_whose_id_the_journal_has_as_cancelled() {
    let (mut wallet, _) = Wallet::funded();
    wallet.ask("forgotten", Request::Cancel).unwrap();
    wallet.engine.journal.put_paid(&format!("forgotten {}", "ab".repeat(32))).unwrap();
    assert_eq!(wallet.ask("forgotten", Request::Look).unwrap().status, Stage::Saved);
}

#[test]
fn a_journal_from_before_marks_keeps_its_ids_and_is_believed_once() {
    let (mut wallet, mut head) = Wallet::funded();
    assert_eq!(wallet.pay(&mut head, "old", 10), Ok(Stage::Saved));
    wallet.order("open", 10).unwrap();
    wallet.engine.journal.drop_recovery_rows();
    head.prune();
    let mut wallet = Wallet::start(wallet.stop());
    for id in ["old", "open"] {
        assert_eq!(wallet.pay(&mut head, id, 10), Ok(Stage::Saved));
        assert_eq!(head.payments(id).len(), 1);
    }
    let backup = wallet.back_up();
    assert_eq!(wallet.pay(&mut head, "new", 10), Ok(Stage::Saved));
    head.prune();
    assert_eq!(Wallet::start(backup).pay(&mut head, "new", 10), Ok(Stage::Pending));
}

#[test]
fn no_mix_of_restores_delays_and_pruning_pays_twice_or_reports_falsely() {
    for seed in 0..12 {
        let (mut dice, (mut wallet, mut head)) = (StdRng::seed_from_u64(seed), Wallet::funded());
        let (mut backups, mut delayed, mut orders) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..400 {
            match dice.random_range(0..100) {
                0..25 => wallet.read(&head),
                25..50 => wallet.deliver(&mut head),
                50..60 => {
                    let all = head.entries.iter().map(|entry| entry.amount).sum::<u64>().max(1);
                    let amount =
                        if dice.random_ratio(1, 4) { all } else { dice.random_range(1..300) };
                    orders.push((format!("id-{}", orders.len()), amount));
                    let _ = wallet.order(&orders[orders.len() - 1].0, amount);
                }
                60..80 if !orders.is_empty() => {
                    let (id, amount) = &orders[dice.random_range(0..orders.len())];
                    let _ = wallet.order(id, *amount);
                    let request =
                        if dice.random_ratio(1, 4) { Request::Cancel } else { Request::Look };
                    if let Ok(report) = wallet.ask(id, request)
                        && report.is_final
                    {
                        let paid: Vec<_> = head.payments(id).iter().map(|it| it.id()).collect();
                        assert_eq!(paid, Vec::from_iter(report.transfer), "seed {seed}, {id}");
                    }
                }
                80..86 => head.receive(dice.random_range(1..2000)),
                86..92 if !delayed.is_empty() => {
                    head.run(&delayed.swap_remove(dice.random_range(0..delayed.len())));
                }
                92..96 if backups.len() < 2 => backups.push(wallet.back_up()),
                96..99 => {
                    delayed.extend(wallet.unsent().into_iter().map(|(_, transfer)| transfer));
                    let newest = wallet.stop();
                    let restored = backups.pop().filter(|_| dice.random());
                    wallet = Wallet::start(restored.unwrap_or(newest));
                }
                99 if seed % 2 == 1 => head.prune(),
                _ => {}
            }
        }
        (0..orders.len()).for_each(|_| wallet.settle(&mut head));
        for (id, _) in &orders {
            assert!(head.payments(id).len() <= 1, "seed {seed} paid {id} twice");
        }
        assert!(head.pruned > 0 || wallet.engine.open.is_empty(), "seed {seed} left some pending");
    }
}
