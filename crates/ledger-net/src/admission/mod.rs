//! Checks offers, so that no load of them holds up a block for long or keeps a dispute out of one.
//!
//! A false dispute costs its sender nothing, and a window runs on while a true one is unchecked. So
//! a dispute's witnesses are checked first, in order of arrival. They show a key with money on the
//! ledger, and each such key has one turn at a time at the check of the certificate. A block waits
//! for the disputes that came before it, but not so long that members' leases could lapse.

use std::collections::HashMap;
use std::convert::Infallible;
use std::num::NonZeroU32;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use headwater_format::PublicKey;
use headwater_ledger::{Candidate, OfferError, Offered, Screened, Tag, Unverified, Verified};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::server::MAX_CONNECTIONS;
use crate::service::{Failure, Service};
use crate::threads::{Threads, joined};

/// Offers other than disputes that may wait to be checked: at most 64 MiB, and a second or two.
const MAX_WAITING_OFFERS: usize = 4_096;
/// A guard's dispute has its fuel key's, and at most the closer's.
const USUAL_WITNESSES: usize = 2;

type Outcome = Result<Result<Offered, OfferError>, Failure>;
type PayerLock = tokio::sync::Mutex<()>;

pub(crate) struct Admission {
    service: Arc<Service>,
    per_s: NonZeroU32,
    rate: DefaultDirectRateLimiter,
    places: Semaphore,
    threads: Threads,
    witness_threads: Threads,
    /// For disputes with more than the usual witnesses, which can cost sixty times as much.
    many_witness_threads: Threads,
    dispute_threads: Threads,
    dispute_places: Arc<Semaphore>,
    payers: Mutex<HashMap<PublicKey, Weak<PayerLock>>>,
    /// Each dispute that the next block must wait for holds a sender.
    unchecked: Mutex<(mpsc::Sender<Infallible>, mpsc::Receiver<Infallible>)>,
}

impl Admission {
    pub fn new(service: Arc<Service>, per_s: NonZeroU32, cores: usize) -> Self {
        Self {
            service,
            per_s,
            rate: RateLimiter::direct(Quota::per_second(per_s)),
            places: Semaphore::new(MAX_WAITING_OFFERS),
            threads: Threads::new(cores.div_ceil(2).min(8)),
            witness_threads: Threads::new(cores.div_ceil(4).min(4)),
            many_witness_threads: Threads::new(1),
            dispute_threads: Threads::new(cores.div_ceil(4).min(4)),
            dispute_places: Arc::new(Semaphore::new(MAX_CONNECTIONS.into())),
            payers: Mutex::default(),
            unchecked: Mutex::new(mpsc::channel()),
        }
    }

    /// A transfer is also refused if one of the `former_tags` has been used.
    pub async fn offer(&self, candidate: Candidate, former_tags: Vec<Tag>) -> Outcome {
        if candidate.is_dispute() {
            return self.offer_dispute(candidate).await;
        }
        let _place = self.places.try_acquire().map_err(|_| {
            Failure::Busy(format!("{MAX_WAITING_OFFERS} offers are waiting to be checked"))
        })?;
        (self.rate.check())
            .map_err(|_| Failure::Busy(format!("it takes {} offers a second", self.per_s)))?;
        let service = self.service.clone();
        self.threads.run(move || check(&service, candidate, &former_tags, Unverified::verify)).await
    }

    /// Makes blocks on the operator's order.
    pub fn check_and_mine(&self, blocks: u64) -> Result<(), Failure> {
        self.await_checks()?;
        self.service.mine(blocks)
    }

    /// Blocks the thread until every dispute that has come so far is checked, or for half a block time.
    pub fn await_checks(&self) -> Result<(), Failure> {
        let block_ms = self.service.read(|ledger| ledger.config().block_ms)?;
        let (sender, earlier) = std::mem::replace(&mut *self.unchecked.lock(), mpsc::channel());
        drop(sender);
        let _ = earlier.recv_timeout(Duration::from_millis(block_ms) / 2);
        Ok(())
    }

    async fn offer_dispute(&self, candidate: Candidate) -> Outcome {
        let hold_block = || self.unchecked.lock().0.clone();
        let mut hold = hold_block();
        // What needs no signature to be refused, such as a member's probe, waits for nothing.
        let unverified = match screen(&self.service, candidate.clone()) {
            Continue(unverified) => unverified,
            Break(outcome) => return outcome,
        };
        let threads = match candidate.witness_count() {
            ..=USUAL_WITNESSES => &self.witness_threads,
            _ => &self.many_witness_threads,
        };
        let witnessed = match threads.run(move || unverified.verify_witnesses()).await {
            Ok(witnessed) => witnessed,
            Err(error) => return Ok(Err(error)),
        };
        let lock = self.lock_of(witnessed.payer);
        let turn = match lock.clone().try_lock_owned() {
            Ok(turn) => turn,
            Err(_) => {
                // A payer's own backlog holds up no block.
                drop(hold);
                let turn = lock.lock_owned().await;
                hold = hold_block();
                turn
            }
        };
        // Anyone can repeat a true dispute. Once one copy is in, the others give their turn back.
        if let Break(outcome) = screen(&self.service, candidate.clone()) {
            return outcome;
        }
        let place = self.dispute_places.clone().acquire_owned().await;
        let (service, threads) = (self.service.clone(), self.dispute_threads.clone());
        // From here on it is checked even if its sender gives up waiting.
        let work =
            move || (check(&service, candidate, &[], |_| witnessed.verify()), hold, turn, place).0;
        joined(tokio::spawn(async move { threads.run(work).await })).await
    }

    fn lock_of(&self, payer: PublicKey) -> Arc<PayerLock> {
        let mut payers = self.payers.lock();
        if payers.len() == payers.capacity() {
            payers.retain(|_, lock| lock.strong_count() > 0);
            let in_use = payers.len();
            payers.reserve(in_use);
        }
        payers.get(&payer).and_then(Weak::upgrade).unwrap_or_else(|| {
            let lock = Arc::default();
            payers.insert(payer, Arc::downgrade(&lock));
            lock
        })
    }
}

/// Screens it only now: by its turn most duplicates have lost, and cost no signature.
fn check(
    service: &Service,
    candidate: Candidate,
    former_tags: &[Tag],
    verify: impl FnOnce(Unverified) -> Result<Verified, OfferError>,
) -> Outcome {
    match screen(service, candidate).map_continue(verify) {
        Continue(Ok(verified)) => service.admit(verified, former_tags),
        Continue(Err(error)) => Ok(Err(error)),
        Break(outcome) => outcome,
    }
}

fn screen(service: &Service, candidate: Candidate) -> ControlFlow<Outcome, Unverified> {
    match service.read(|ledger| ledger.screen(candidate)) {
        Ok(Ok(Screened::New(unverified))) => Continue(unverified),
        Ok(Ok(Screened::Known(offered))) => Break(Ok(Ok(offered))),
        Ok(Err(error)) => Break(Ok(Err(error))),
        Err(failure) => Break(Err(failure)),
    }
}

#[cfg(test)]
mod tests;
