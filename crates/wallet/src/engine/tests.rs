//! The orders of events that real members rarely produce, with the test as the member.

use headwater_client::api::Unspent;
use headwater_format::{EntryId, Invalid, Output, Refusal, Rejection, SecretKey, Transfer, decode};
use serde_json::json;
use tempfile::TempDir;

use super::*;
use crate::payment::Stage;

pub const HEAD: HeadId = HeadId([1; 32]);
const COIN: Unspent = Unspent { id: EntryId([2; 32]), amount: 100 };
const SAVED: Answer = Answer::Saved { snapshot: 9 };

struct Rig {
    engine: Engine,
    sent: mpsc::UnboundedReceiver<Vec<(u64, Bytes)>>,
    folder: TempDir,
}

pub fn own() -> (SecretKey, Address) {
    let key = SecretKey::from_seed([3; 32]);
    (key.clone(), Address::owner_only(key.public()))
}

pub fn payee() -> Address {
    Address::owner_only(SecretKey::from_seed([4; 32]).public())
}

pub fn status(saved: u64) -> Event {
    let status = json!({
        "head": HEAD, "member": 0, "members": 2, "condition": "saving", "waiting_for": [],
        "unreachable": [], "stall_ms": 0, "signed": 0, "saved": saved, "history_from": 1,
        "snapshot_height": 0, "entries": 0, "open_transfers": 0, "exit_amount": "0",
        "fanout_pages": 0, "withdrawals_in_transit": "0", "proposes_end": false,
    });
    Event::Status(serde_json::from_value(status).unwrap())
}

fn spent_by(transfer: &Transfer) -> Answer {
    Answer::Rejected(Rejection::Spent { by: transfer.id() })
}

impl Rig {
    /// With one payment of 60 on its way.
    fn paying() -> (Self, u64, Transfer) {
        let folder = tempfile::tempdir().unwrap();
        Journal::create(folder.path(), HEAD).unwrap();
        let mut rig = Self::start(folder);
        rig.list(&[COIN]);
        rig.request(Request::Pay(Order { from: own().1, output: Output::new(60, payee()) }));
        let (tag, transfer) = rig.sole_transfer();
        (rig, tag, transfer)
    }

    /// Taken as caught up.
    fn start(folder: TempDir) -> Self {
        let ((key, address), journal) = (own(), Journal::open(folder.path(), HEAD).unwrap());
        let mut engine = Engine::new(
            Task::Serve,
            HEAD,
            journal,
            vec![Signer { name: "a".into(), key, address }],
            mpsc::unbounded_channel().0,
        )
        .unwrap();
        engine.accounts[0].has_caught_up = true;
        engine.become_current(0);
        let ((transfers, sent), (listings, _)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        engine.step([Event::Linked(Link { url: String::new(), transfers, listings })]).unwrap();
        Self { engine, sent, folder }
    }

    fn restart(self) -> Self {
        drop(self.engine);
        Self::start(self.folder)
    }

    fn list(&mut self, entries: &[Unspent]) {
        self.engine.accounts[0].listed_at = None;
        let listing = Some(Listing { entries: entries.into(), is_complete: true });
        self.engine.step([status(0), Event::Listed { account: 0, listing }]).unwrap();
    }

    fn request(&mut self, request: Request) -> Report {
        let (reply, mut replied) = oneshot::channel();
        self.engine.step([Event::Request { id: "p".parse().unwrap(), request, reply }]).unwrap();
        replied.try_recv().unwrap().unwrap().borrow().clone()
    }

    fn answer(&mut self, tag: u64, answer: Answer) -> Stage {
        self.engine.step([Event::Answers(vec![(tag, answer)])]).unwrap();
        self.request(Request::Look).status
    }

    #[track_caller]
    fn sole_transfer(&mut self) -> (u64, Transfer) {
        let sent: Vec<_> = std::iter::from_fn(|| self.sent.try_recv().ok()).flatten().collect();
        assert_eq!(sent.len(), 1);
        (sent[0].0, decode(&sent[0].1).unwrap())
    }
}

#[test]
fn nothing_is_sent_or_answered_unless_its_commit_succeeds() {
    let (mut rig, ..) = Rig::paying();
    rig.engine.journal.fail_commits(rig.folder.path());
    let (id, (reply, mut replied)) = ("p".parse().unwrap(), oneshot::channel());
    assert!(rig.engine.step([Event::Request { id, request: Request::Cancel, reply }]).is_err());
    assert!(rig.sent.is_empty() && replied.try_recv().is_err());
}

#[test]
fn only_a_proof_ends_a_payment_and_its_change_is_one() {
    let (mut rig, tag, transfer) = Rig::paying();
    let refused = |why| Answer::Refused(Refusal::Invalid(why));
    for answer in [
        Answer::Pending,
        Answer::Unknown,
        refused(Invalid::InputMissing),
        refused(Invalid::BadWitness),
    ] {
        assert_eq!(rig.answer(tag, answer), Stage::Pending);
    }
    let mut rig = rig.restart();
    let (tag, again) = rig.sole_transfer();
    assert_eq!(again, transfer);
    rig.list(&[COIN]);
    assert_eq!(rig.engine.accounts[0].purse.free_entries(), 0, "its input is reserved");
    rig.list(&[Unspent { id: EntryId::of_output(transfer.id(), 1), amount: 40 }]);
    assert_eq!(rig.answer(tag, Answer::Unknown), Stage::Saved);
    assert_eq!(rig.engine.accounts[0].purse.worth(), 40);
}

#[test]
fn an_expired_transfer_is_replaced_and_not_taken_for_a_lack_of_funds() {
    let (mut rig, tag, first) = Rig::paying();
    rig.list(&[COIN]);
    assert_eq!(rig.answer(tag, Answer::Rejected(Rejection::Expired)), Stage::Pending);
    rig.list(&[COIN]);
    let (tag, second) = rig.sole_transfer();
    assert_ne!(second.id(), first.id());
    assert_eq!(rig.answer(tag, SAVED), Stage::Saved);
    assert_eq!(rig.restart().request(Request::Look).transfer, Some(second.id()));
}

#[test]
fn a_cancellation_that_loses_reports_the_payment() {
    let (mut rig, _, payment) = Rig::paying();
    rig.request(Request::Cancel);
    let mut rig = rig.restart();
    let (rival, cancellation) = rig.sole_transfer();
    assert_eq!(cancellation.body.inputs, payment.body.inputs);
    assert_eq!(rig.answer(rival, spent_by(&payment)), Stage::Pending);
    let (tag, again) = rig.sole_transfer();
    assert_eq!((again, rig.answer(tag, SAVED)), (payment, Stage::Saved));
    assert_eq!(rig.engine.accounts[0].purse.worth(), 40);
}

#[test]
fn a_cancellation_that_wins_returns_the_money_whichever_answer_comes_first() {
    for is_payment_first in [true, false] {
        let (mut rig, tag, _) = Rig::paying();
        rig.request(Request::Cancel);
        let (rival, cancellation) = rig.sole_transfer();
        let mut answers = [(rival, SAVED), (tag, spent_by(&cancellation))];
        answers.rotate_left(is_payment_first.into());
        for (tag, answer) in answers {
            assert_eq!(rig.answer(tag, answer), Stage::Cancelled);
        }
        let purse = &rig.engine.accounts[0].purse;
        assert_eq!((purse.worth(), purse.free_entries(), rig.engine.flights.len()), (100, 1, 0));
    }
}

#[test]
fn another_wallet_with_the_key_signs_another_transfer_for_a_like_payment_of_everything() {
    let [first, second] = [(); 2].map(|()| {
        let folder = tempfile::tempdir().unwrap();
        Journal::create(folder.path(), HEAD).unwrap();
        let mut rig = Rig::start(folder);
        rig.list(&[COIN]);
        let output = Output { reference: b"rent".into(), ..Output::new(COIN.amount, payee()) };
        rig.request(Request::Pay(Order { from: own().1, output: output.clone() }));
        loop {
            let (tag, transfer) = rig.sole_transfer();
            if rig.answer(tag, SAVED) == Stage::Saved {
                assert_eq!(transfer.body.outputs, [output]);
                return transfer.id();
            }
        }
    });
    assert_ne!(first, second);
}
