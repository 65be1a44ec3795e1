//! Checks offers, so that no load of them holds up a block for long or keeps a dispute out of one.
//!
//! A false dispute costs its sender nothing, and a window runs on while a true one is unchecked. So
//! a dispute first shows one true signature, of a key with money on the ledger. Each such key has
//! one turn at a time at the full check, and a block waits for the disputes that came before it.

use std::collections::HashMap;
use std::convert::Infallible;
use std::num::NonZeroU32;
use std::sync::{Arc, Weak, mpsc};

use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use headwater_format::PublicKey;
use headwater_ledger::{Candidate, OfferError, Offered, Screened};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::server::MAX_CONNECTIONS;
use crate::service::{Failure, Service};
use crate::threads::{Threads, joined};

/// Offers other than disputes that may wait to be checked: at most 64 MiB, and a second or two.
const MAX_WAITING_OFFERS: usize = 4_096;

type Outcome = Result<Result<Offered, OfferError>, Failure>;
type PayerLock = tokio::sync::Mutex<()>;

pub(crate) struct Admission {
    service: Arc<Service>,
    per_s: NonZeroU32,
    rate: DefaultDirectRateLimiter,
    places: Semaphore,
    threads: Threads,
    payer_threads: Threads,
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
            payer_threads: Threads::new(cores.div_ceil(4).min(4)),
            dispute_threads: Threads::new(cores.div_ceil(4).min(4)),
            dispute_places: Arc::new(Semaphore::new(MAX_CONNECTIONS.into())),
            payers: Mutex::default(),
            unchecked: Mutex::new(mpsc::channel()),
        }
    }

    pub async fn offer(&self, candidate: Candidate) -> Outcome {
        if candidate.disputed_head().is_some() {
            return self.offer_dispute(candidate).await;
        }
        let _place = self.places.try_acquire().map_err(|_| {
            Failure::Busy(format!("{MAX_WAITING_OFFERS} offers are waiting to be checked"))
        })?;
        (self.rate.check())
            .map_err(|_| Failure::Busy(format!("it takes {} offers a second", self.per_s)))?;
        let service = self.service.clone();
        self.threads.run(move || check(&service, candidate)).await
    }

    /// Makes blocks, once every dispute that has come so far is checked. This blocks the thread.
    pub fn check_and_mine(&self, blocks: u64) -> Result<(), Failure> {
        let (sender, earlier) = std::mem::replace(&mut *self.unchecked.lock(), mpsc::channel());
        drop(sender);
        let Err(mpsc::RecvError) = earlier.recv();
        self.service.mine(blocks)
    }

    async fn offer_dispute(&self, candidate: Candidate) -> Outcome {
        let hold_block = || self.unchecked.lock().0.clone();
        let (mut hold, service, copy) = (hold_block(), self.service.clone(), candidate.clone());
        let prove_payer = move || {
            Ok::<_, Failure>(match service.read(|ledger| ledger.screen(copy))? {
                Ok(Screened::New(unverified)) => unverified.verify_payer().map_err(Err),
                Ok(Screened::Known(offered)) => Err(Ok(offered)),
                Err(error) => Err(Err(error)),
            })
        };
        let lock = match self.payer_threads.run(prove_payer).await? {
            Ok(payer) => self.lock_of(payer),
            Err(answer) => return Ok(answer),
        };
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
        let place = self.dispute_places.clone().acquire_owned().await;
        let (service, threads) = (self.service.clone(), self.dispute_threads.clone());
        // From here on it is checked even if its sender gives up waiting.
        let work = move || (check(&service, candidate), hold, turn, place).0;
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
fn check(service: &Service, candidate: Candidate) -> Outcome {
    Ok(match service.read(|ledger| ledger.screen(candidate))? {
        Ok(Screened::New(unverified)) => match unverified.verify() {
            Ok(verified) => service.admit(verified)?,
            Err(error) => Err(error),
        },
        Ok(Screened::Known(offered)) => Ok(offered),
        Err(error) => Err(error),
    })
}

#[cfg(test)]
mod tests;
