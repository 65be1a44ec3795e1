//! What one connection holds of a listener's slots and memory.
//!
//! A connection starts in the doorway, and moves to the tokens' pool when it shows a
//! token. So callers with no token can only ever displace each other.

use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::http::Extensions;
use tokio_util::sync::CancellationToken;

use crate::pool::Holder;
use crate::{Caller, Doorway, Pool, Share, TokenId, Visit};

/// For bodies that are still arriving, and replies that have not been read.
const BUFFER_BYTES: usize = 64 << 20;
/// The limit on connections bounds buffers up to this size well enough.
pub(crate) const FREE_BUFFER_BYTES: usize = 8 << 10;

#[derive(Clone)]
pub(crate) struct Pools {
    pub doorway: Doorway,
    tokens: Pool,
    buffers: Pool,
}

/// In the extensions of each request.
#[derive(Clone)]
pub struct Connection(Arc<Inner>);

struct Inner {
    pools: Pools,
    from: IpAddr,
    caller: Caller,
    closer: CancellationToken,
    slot: Mutex<Option<Share>>,
}

impl Pools {
    pub fn new(strangers: usize, tokens: usize) -> Self {
        let [tokens, buffers] = [tokens, BUFFER_BYTES].map(Pool::new);
        Self { doorway: Doorway::new(strangers), tokens, buffers }
    }
}

impl Connection {
    pub(crate) fn new(pools: &Pools, from: IpAddr, caller: Caller, visit: Visit) -> Self {
        let (closer, slot) = (visit.closer, Mutex::new(Some(visit.share)));
        Self(Arc::new(Inner { pools: pools.clone(), from, caller, closer, slot }))
    }

    pub fn caller(&self) -> Caller {
        self.0.caller.clone()
    }

    pub fn of(request: &Extensions) -> &Self {
        request.get().expect("the listener adds it to each request")
    }

    /// Counts it as the token's. False if the token has its fair share of a full pool.
    pub fn admit(&self, token: TokenId) -> bool {
        let (mut slot, holder) = (self.slot(), Holder::Token(token));
        if slot.as_ref().is_some_and(|slot| slot.holder() == holder) {
            return true;
        }
        let taken = self.0.pools.tokens.take(holder, 1, &self.0.closer);
        taken.map(|taken| *slot = Some(taken)).is_some()
    }

    /// Later connections from this one's address no longer compete with strangers.
    pub fn expect_again(&self, party: &str) {
        self.0.pools.doorway.expect(party, self.0.from);
    }

    /// One slot of another pool, for the token that was admitted last.
    pub fn take_slot(&self, pool: &Pool) -> Option<Share> {
        self.take(pool, 1)
    }

    /// Room to hold a body or a reply. Even the largest must fit beside others.
    pub(crate) fn take_buffer(&self, bytes: usize) -> Option<Share> {
        self.take(&self.0.pools.buffers, bytes.min(BUFFER_BYTES / 4))
    }

    /// Completes when it has to give way. Whoever has taken the socket over must then close it.
    pub async fn displaced(&self) {
        self.0.closer.cancelled().await;
    }

    pub(crate) fn note_reuse(&self) {
        self.slot().iter().for_each(Share::note_reuse);
    }

    pub(crate) fn release_slot(&self) {
        *self.slot() = None;
    }

    /// Some of another pool, for the token that was admitted last.
    pub fn take(&self, pool: &Pool, amount: usize) -> Option<Share> {
        let holder = self.slot().as_ref()?.holder();
        pool.take(holder, amount, &self.0.closer)
    }

    fn slot(&self) -> MutexGuard<'_, Option<Share>> {
        self.0.slot.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
