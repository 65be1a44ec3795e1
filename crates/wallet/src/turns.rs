//! Turns at something that callers share, of which no token gets all.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use headwater_http::TokenId;
use headwater_http::access::Grant;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Whom work is for.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Taker {
    /// The webhook, which has turns of its own.
    Wallet,
    Firm(TokenId),
    Limited(TokenId),
}

impl From<&Grant> for Taker {
    fn from(grant: &Grant) -> Self {
        grant.accounts().map_or(Self::Firm(grant.token()), |_| Self::Limited(grant.token()))
    }
}

pub struct Turns {
    count: usize,
    shared: Arc<Semaphore>,
    /// Each taker waits here first, so only its share of the count is ever in the shared queue.
    shares: Mutex<HashMap<Taker, Weak<Semaphore>>>,
}

/// It ends when it is dropped.
pub struct Turn {
    _own: OwnedSemaphorePermit,
    _shared: Option<OwnedSemaphorePermit>,
}

impl Turns {
    pub fn new(count: usize) -> Self {
        Self { count, shared: Semaphore::new(count).into(), shares: Mutex::default() }
    }

    pub async fn take(&self, taker: Taker) -> Turn {
        let wait =
            async |turns: Arc<Semaphore>| turns.acquire_owned().await.expect("it stays open");
        let _own = wait(self.share_of(taker)).await;
        let _shared = match taker {
            Taker::Wallet => None,
            _ => Some(wait(self.shared.clone()).await),
        };
        Turn { _own, _shared }
    }

    pub fn take_if_free(&self, taker: Taker) -> Option<Turn> {
        futures_util::FutureExt::now_or_never(self.take(taker))
    }

    fn share_of(&self, taker: Taker) -> Arc<Semaphore> {
        let mut shares = self.shares.lock();
        if let Some(share) = shares.get(&taker).and_then(Weak::upgrade) {
            return share;
        }
        let share = Arc::new(Semaphore::new(match taker {
            Taker::Wallet | Taker::Firm(_) => self.count,
            Taker::Limited(_) => self.count.div_ceil(8),
        }));
        if shares.len() == shares.capacity() {
            shares.retain(|_, share| share.strong_count() > 0);
        }
        shares.insert(taker, Arc::downgrade(&share));
        share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_customer_takes_every_turn_and_no_crowd_takes_the_webhooks() {
        let turns = Turns::new(32);
        let all_of = |taker| Vec::from_iter(std::iter::from_fn(|| turns.take_if_free(taker)));
        let takers = [
            Taker::Limited(TokenId::from_bytes([1; 32])),
            Taker::Firm(TokenId::from_bytes([2; 32])),
            Taker::Wallet,
        ];
        let held = takers.map(all_of);
        assert_eq!(held.each_ref().map(Vec::len), [4, 28, 32]);
    }
}
