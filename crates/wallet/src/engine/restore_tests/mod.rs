//! Old and empty journals, against a model of the head that runs transfers when the test says.

mod accounts;
mod gaps;
mod upgrades;

use std::fs;
use std::path::Path;

use headwater_client::api::{ErrorCode, Payment, PaymentKind, Unspent};
use headwater_format::{Invalid, Output, Refusal, SecretKey, Transfer, decode};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

use super::tests::{HEAD, own, payee, status};
use super::*;
use crate::PaidList;
use crate::history::Query;
use crate::mark::MarkReader;
use crate::payment::Stage;

/// A second account.
fn side() -> (SecretKey, Address) {
    let key = SecretKey::from_seed([5; 32]);
    (key.clone(), Address::owner_only(key.public()))
}

/// Each saved transfer has a snapshot to itself.
#[derive(Default)]
struct Head {
    entries: Vec<Unspent>,
    side_entries: Vec<Unspent>,
    spent_by_side: HashSet<TransferId>,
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
        if self.side_entries.extract_if(.., |entry| inputs.contains(&entry.id)).count() > 0 {
            self.spent_by_side.insert(id);
        }
        for (index, Output { amount, address, .. }) in transfer.body.outputs.iter().enumerate() {
            let entry = Unspent { id: EntryId::of_output(id, index), amount: *amount };
            self.entries.extend((*address == own().1).then_some(entry));
            self.side_entries.extend((*address == side().1).then_some(entry));
        }
        self.saved.push(transfer.clone());
        Answer::Saved { snapshot: self.saved.len() as u64 }
    }

    fn search(&self, query: Query) -> Vec<Finding> {
        let start = query.from as usize - 1;
        let gap =
            (start < self.pruned).then(|| Finding::Gap { history_from: self.pruned as u64 + 1 });
        if gap.is_some() && !query.may_skip {
            return Vec::from_iter(gap);
        }
        let (address, is_side) = (query.address, query.address == side().1);
        let kept = (1..).zip(&self.saved).skip(start.max(self.pruned));
        let spent = kept.filter(|(_, it)| self.spent_by_side.contains(&it.id()) == is_side);
        let feed = spent.map(|(snapshot, it)| {
            let (inputs, outputs) = (it.body.inputs.clone(), it.body.outputs.clone());
            let (cursor, kind) = (String::new(), PaymentKind::Spent { inputs, outputs });
            Payment { cursor, snapshot, time_ms: 0, id: it.id(), address, amount: 1, kind }
        });
        let mut marks = MarkReader::default();
        let spends = Finding::Spends(feed.filter_map(|item| marks.read(item)).collect());
        gap.into_iter().chain([spends, Finding::End { saved: self.saved.len() as u64 }]).collect()
    }

    /// Each payment's reference is its id.
    fn payments(&self, id: &str) -> Vec<&Transfer> {
        self.saved.iter().filter(|it| it.body.outputs[0].reference == id.as_bytes()).collect()
    }

    /// As an operator would write it.
    fn list(&self, ids: &[&str]) -> PaidList {
        let lines = ids.iter().map(|id| format!("{id} {}\n", self.payments(id)[0].id()));
        PaidList::parse(&lines.collect::<String>()).unwrap()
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

fn copy_of(original: &TempDir) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    copy(original.path(), folder.path());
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
        Self::start_to(Task::Serve, folder)
    }

    fn start_to(task: Task, folder: TempDir) -> Self {
        Self::start_with(task, folder, &[own()]).unwrap()
    }

    fn start_with(task: Task, folder: TempDir, keys: &[(SecretKey, Address)]) -> Result<Self> {
        let journal = Journal::open(folder.path(), HEAD)?;
        let (to_search, searches) = mpsc::unbounded_channel();
        let ((transfers, sent), (to_list, listings)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let signer =
            |(key, address): (_, Address)| Signer { name: address.to_string(), key, address };
        let signers = keys.iter().cloned().map(signer).collect();
        let mut engine = Engine::new(task, HEAD, journal, signers, to_search)?;
        let link = Link { url: String::new(), transfers, listings: to_list };
        engine.step([Event::Linked(link)]).unwrap();
        Ok(Self { engine, sent, listings, searches, folder })
    }

    /// Caught up, with 1,000 in one entry.
    fn funded() -> (Self, Head) {
        let (mut wallet, mut head) = (Self::start(empty_journal()), Head::default());
        head.receive(1000);
        wallet.settle(&mut head);
        (wallet, head)
    }

    fn back_up(&self) -> TempDir {
        copy_of(&self.folder)
    }

    fn standing(&self) -> Standing {
        self.engine.accounts[0].standing()
    }

    fn stop(self) -> TempDir {
        self.folder
    }

    fn unsent(&mut self) -> Vec<(u64, Transfer)> {
        let sent = std::iter::from_fn(|| self.sent.try_recv().ok()).flatten();
        sent.map(|(tag, bytes)| (tag, decode(&bytes).unwrap())).collect()
    }

    fn read(&mut self, head: &Head) {
        self.try_read(head).unwrap();
    }

    /// Lets all timers run out, and answers reads.
    fn try_read(&mut self, head: &Head) -> Result<()> {
        self.list(head);
        while let Ok(Search { account, query, .. }) = self.searches.try_recv() {
            let found = head.search(query).into_iter();
            self.engine.step(found.map(|finding| Event::Found { account, finding }))?;
        }
        Ok(())
    }

    /// As `read`, but searches of history stay unanswered.
    fn list(&mut self, head: &Head) {
        for account in &mut self.engine.accounts {
            account.listed_at = None;
            if let Progress::Done { bookmarked_at, .. } = &mut account.progress {
                *bookmarked_at = None;
            }
        }
        self.engine.step([status(head.saved.len() as u64)]).unwrap();
        for _ in 0..self.listings.len() {
            let (account, address) = self.listings.try_recv().unwrap();
            let entries = if address == side().1 { &head.side_entries } else { &head.entries };
            let listing = Some(Listing { entries: entries.clone(), is_complete: true });
            self.engine.step([Event::Listed { account, listing }]).unwrap();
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

    /// The payment "all", which leaves no change. It is signed, and never reaches the head.
    fn sign_all(&mut self, head: &mut Head) -> Transfer {
        self.order("all", 1000).unwrap();
        self.deliver(head);
        let (_, transfer) = self.unsent().remove(0);
        assert_eq!(transfer.body.outputs[0].reference, b"all");
        transfer
    }

    /// The payment is saved and pruned before the wallet hears of it, so it asks in vain.
    fn pay_all_unheard(&mut self, head: &mut Head) {
        let transfer = self.sign_all(head);
        head.run(&transfer);
        head.prune();
        for _ in 0..10 {
            self.engine.send_all_again();
            self.settle(head);
        }
    }

    fn pay(&mut self, head: &mut Head, id: &str, amount: u64) -> Result<Stage, ErrorCode> {
        self.order(id, amount)?;
        self.settle(head);
        self.order(id, amount)
    }
}

/// As `wallet accept-gap` does before it catches up. Gives the history that the list has passed.
fn check_and_record(folder: &TempDir, head: &Head, list: &PaidList) -> Result<Vec<Finding>> {
    let mut journal = Journal::open(folder.path(), HEAD)?;
    let bookmark = journal.accounts(&[own().1])?[0].bookmark;
    let findings = head.search(Query { address: own().1, from: bookmark.snapshot, may_skip: true });
    list.check(&journal, bookmark, &findings)?;
    list.record(&mut journal).map(|()| findings)
}

fn record(folder: &TempDir, head: &Head, list: &PaidList) -> Result<()> {
    check_and_record(folder, head, list).map(drop)
}

/// As `wallet accept-gap` does, with `--none-paid` if there are no ids. `meanwhile` comes between
/// the check of the list and the fence.
fn try_to_accept(
    folder: TempDir,
    head: &mut Head,
    ids: &[&str],
    meanwhile: impl FnOnce(&mut Head),
) -> (TempDir, Result<()>) {
    let list = if ids.is_empty() { PaidList::default() } else { head.list(ids) };
    let findings = check_and_record(&folder, head, &list).unwrap();
    meanwhile(head);
    let mut wallet = Wallet::start_to(Task::AcceptGap, folder);
    wallet.engine.accept_checked(0, findings).unwrap();
    for _ in 0..20 {
        let result = wallet.try_read(head);
        if result.is_err() || wallet.engine.is_done() {
            return (wallet.stop(), result);
        }
        wallet.deliver(head);
    }
    panic!("it never caught up");
}

fn with_gap_accepted(folder: TempDir, head: &mut Head, ids: &[&str]) -> TempDir {
    let (folder, result) = try_to_accept(folder, head, ids, |_| {});
    result.unwrap();
    folder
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
        assert_eq!(wallet.standing(), Standing::HistoryGap);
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

#[test]
fn an_id_that_history_shows_as_failed_does_not_take_the_details_of_a_later_order() {
    let (mut wallet, mut head) = Wallet::funded();
    assert_eq!(wallet.pay(&mut head, "large", 2700), Ok(Stage::Failed));
    let mut wallet = Wallet::start(empty_journal());
    assert_eq!(wallet.pay(&mut head, "large", 28), Ok(Stage::Failed));
    assert_eq!(wallet.ask("large", Request::Look).unwrap().amount, None);
    assert_eq!(wallet.order("large", 2700), Ok(Stage::Failed));
}

/// An operator accepts the gap with a true list, and starts the wallet.
fn operated(wallet: Wallet, head: &mut Head, orders: &[(String, u64)]) -> Wallet {
    let ids = orders.iter().map(|(id, _)| id.as_str());
    let paid: Vec<_> = ids.filter(|id| !head.payments(id).is_empty()).collect();
    Wallet::start(with_gap_accepted(wallet.stop(), head, &paid))
}

#[test]
fn no_mix_of_restores_delays_and_pruning_pays_twice_or_reports_falsely() {
    for seed in 0..12 {
        let (mut dice, (mut wallet, mut head)) = (StdRng::seed_from_u64(seed), Wallet::funded());
        let (mut backups, mut delayed, mut orders) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..400 {
            if wallet.standing() == Standing::HistoryGap && dice.random_ratio(1, 10) {
                wallet = operated(wallet, &mut head, &orders);
                backups.push(wallet.back_up());
            }
            match dice.random_range(0..100) {
                0..25 => wallet.read(&head),
                25..44 => wallet.deliver(&mut head),
                44..46 => delayed.extend(wallet.unsent().into_iter().map(|(_, transfer)| transfer)),
                46..50 => wallet.engine.send_all_again(),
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
                86..96 if seed % 4 == 1 => head.prune(),
                _ => {}
            }
        }
        for _ in 0..orders.len() {
            wallet.engine.send_all_again();
            wallet.settle(&mut head);
            if wallet.standing() == Standing::HistoryGap {
                wallet = operated(wallet, &mut head, &orders);
            }
        }
        for (id, _) in &orders {
            assert!(head.payments(id).len() <= 1, "seed {seed} paid {id} twice");
        }
        assert!(wallet.engine.open.is_empty(), "seed {seed} left some pending");
    }
}
