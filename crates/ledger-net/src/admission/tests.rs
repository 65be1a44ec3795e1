use futures_util::FutureExt;
use headwater_format::{Body, Entry, Invalid, Operation, SecretKey, Transfer};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_ledger::{TransferStatus, Violation};
use tempfile::TempDir;
use tokio::task::JoinHandle;

use super::*;
use crate::ServerOptions;

/// An open head that can be settled, on a ledger with one thread for each kind of check.
struct Rig {
    admission: Arc<Admission>,
    settle: Operation,
    _folder: TempDir,
}

impl Rig {
    async fn new() -> Self {
        let folder = TempDir::new().unwrap();
        let options = ServerOptions { id: Some(LEDGER_ID), ..ServerOptions::new(folder.path()) };
        let service = Arc::new(Service::open(&options).unwrap());
        let admission = Arc::new(Admission::new(service, NonZeroU32::MAX, 1));
        let mut head = TestHead::new(LEDGER_ID, 0, 2, testkit::terms());
        head.header.last = true;
        let settle = Operation::Settle { head: head.id, last: Some(head.certify()) };
        let rig = Self { admission, settle, _folder: folder };
        rig.send(rig.paid(&testkit::key("opener", 0), head.open())).await.unwrap().unwrap();
        rig.admission.check_and_mine(1).unwrap();
        rig
    }

    fn paid(&self, payer: &SecretKey, operation: Operation) -> Transfer {
        let fee = testkit::terms().dispute_fee;
        let grant = Entry::new(fee, testkit::address(payer));
        let body = Body::new(self.admission.service.faucet(vec![grant]).unwrap(), Vec::new());
        Body { fee, operation: Some(Box::new(operation)), ..body }.sign([payer])
    }

    fn send(&self, transfer: Transfer) -> JoinHandle<Result<Offered, OfferError>> {
        let (admission, candidate) = (self.admission.clone(), Candidate::new(transfer).unwrap());
        tokio::spawn(async move { admission.offer(candidate, Vec::new()).await.unwrap() })
    }

    /// Keeps the thread for full checks busy until the sender is dropped.
    async fn stall_checks(&self) -> mpsc::Sender<()> {
        let ((stall, stalled), threads) = (mpsc::channel(), self.admission.dispute_threads.clone());
        let (begin, begun) = tokio::sync::oneshot::channel();
        tokio::spawn(async move { threads.run(move || (begin.send(()), stalled.recv())).await });
        begun.await.unwrap();
        stall
    }

    fn awaiting_check(&self) -> usize {
        usize::from(MAX_CONNECTIONS) - self.admission.dispute_places.available_permits()
    }
}

#[tokio::test]
async fn a_dispute_with_a_false_witness_never_waits_for_a_full_check() {
    let rig = Rig::new().await;
    let _stall = rig.stall_checks().await;
    let mut forged = rig.paid(&testkit::key("member", 0), rig.settle.clone());
    forged.witnesses[0].signature.0[0] ^= 1;
    assert_eq!(rig.send(forged).await.unwrap(), Err(Invalid::BadWitness.into()));
}

#[tokio::test]
async fn a_true_dispute_passes_false_ones_and_is_in_the_next_block_though_its_sender_left() {
    let rig = Rig::new().await;
    let stall = rig.stall_checks().await;
    let mut forged = rig.settle.clone();
    if let Operation::Settle { last: Some(certificate), .. } = &mut forged {
        certificate.signatures.reverse();
    }
    let junk = rig.paid(&testkit::key("outsider", 0), forged);
    let junk: Vec<_> = (0..200).map(|_| rig.send(junk.clone())).collect();
    let honest = rig.paid(&testkit::key("member", 0), rig.settle.clone());
    let sender = rig.send(honest.clone());
    while rig.admission.payers.lock().len() < 2 {
        tokio::task::yield_now().await;
    }
    assert_eq!(rig.awaiting_check(), 2);
    sender.abort();
    assert!(sender.await.is_err());

    let admission = rig.admission.clone();
    let mining = tokio::task::spawn_blocking(move || admission.check_and_mine(1));
    // Time for a block that did not wait to be made.
    tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    drop(stall);
    mining.await.unwrap().unwrap();
    let status = rig.admission.service.read(|ledger| ledger.transfer(&honest.id())).unwrap();
    assert!(matches!(status, TransferStatus::Included { height: 2, .. }), "{status:?}");
    // Those whose turn came after the true one lose to it, with no signature checked.
    let answers = futures_util::future::try_join_all(junk).await.unwrap();
    let is_forged = |it: &_| matches!(it, Err(OfferError::Contract(Violation::Certificate(_))));
    assert!(answers.iter().all(Result::is_err) && answers.iter().any(is_forged), "{answers:?}");
}

#[tokio::test]
async fn offers_beyond_the_waiting_places_are_refused_until_one_is_done() {
    let rig = Rig::new().await;
    let deposit = TestHead::new(LEDGER_ID, 0, 2, testkit::terms()).deposit(0, 1, 9);
    let candidate = Candidate::new(rig.paid(&testkit::key("payer", 0), deposit)).unwrap();
    let mut places = rig.admission.places.acquire_many(MAX_WAITING_OFFERS as u32).await.unwrap();
    let refusal = rig.admission.offer(candidate.clone(), Vec::new()).now_or_never();
    assert!(matches!(refusal, Some(Err(Failure::Busy(_)))));
    drop(places.split(1));
    assert!(rig.admission.offer(candidate, Vec::new()).await.is_ok());
}

#[tokio::test]
async fn a_copy_with_any_witness_spoilt_never_takes_its_payers_turn() {
    let rig = Rig::new().await;
    let _stall = rig.stall_checks().await;
    let (payer, closer) = (testkit::key("fuel", 0), testkit::key("member", 0));
    let mut copy = rig.paid(&payer, rig.settle.clone()).body.sign([&payer, &closer]);
    copy.witnesses[1].signature.0[0] ^= 1;
    let sent = rig.send(copy);
    while !sent.is_finished() {
        assert_eq!(rig.awaiting_check(), 0);
        tokio::task::yield_now().await;
    }
    assert_eq!(sent.await.unwrap(), Err(Invalid::BadWitness.into()));
}

#[tokio::test]
async fn unchecked_disputes_hold_up_neither_a_block_for_long_nor_a_refusal_that_needs_no_check() {
    let rig = Rig::new().await;
    let quick = crate::ConfigChange { block_ms: Some(100), ..Default::default() };
    rig.admission.service.configure(quick).unwrap();
    let _stall = rig.stall_checks().await;
    let mut dispute = rig.paid(&testkit::key("member", 0), rig.settle.clone());
    rig.send(dispute.clone());
    while rig.awaiting_check() == 0 {
        tokio::task::yield_now().await;
    }
    let admission = rig.admission.clone();
    let mining = tokio::task::spawn_blocking(move || admission.check_and_mine(1));
    let mined = tokio::time::timeout(Duration::from_secs(30), mining).await;
    mined.expect("the block waits for ever").unwrap().unwrap();

    dispute.body.inputs = vec![Default::default()];
    let refusal = rig.admission.offer(Candidate::new(dispute).unwrap(), Vec::new()).now_or_never();
    assert!(matches!(refusal, Some(Ok(Err(OfferError::Invalid(Invalid::InputMissing))))));
}
