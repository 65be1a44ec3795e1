//! What each token may have the member do at once. Callers with no token share one budget.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};

use axum::extract::{Request, State};
use axum::{Extension, middleware::Next, response::Response};
use headwater_head::Request as Question;
use headwater_http::TokenId;
use headwater_store::Caller;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::access::Grant;
use crate::app::Shared;
use crate::credit::Credit;
use crate::rest::Rest;

/// Few, so that one token's reads leave the disk and the cores to the head.
const TOKEN_THREADS: usize = 2;
/// A token waits for a thread only while four others use all of theirs, and then for one turn.
const ALL_THREADS: usize = 4 * TOKEN_THREADS;
/// What a page of history may take before its size is known.
pub const PAGE_BYTES: usize = 16 << 20;
/// A page on each of its threads, and as much again as one for those that have been read.
const TOKEN_PAGE_BYTES: usize = (TOKEN_THREADS + 1) * PAGE_BYTES;
const ALL_PAGE_BYTES: usize = 4 * TOKEN_PAGE_BYTES;
/// An eighth of the reads that a member lets wait.
const TOKEN_QUESTIONS: u32 = 1024;
/// A question that walks many entries or reads history counts as this many.
const DEAR_QUESTION: u32 = 32;
/// The member answers these at once, so few need to be under way.
const TOKEN_STATUSES: usize = 4;
/// Each call to the ledger takes a connection, and so an open file here and a place there.
const TOKEN_LEDGER_CALLS: usize = 2;
const ALL_LEDGER_CALLS: usize = 4;

tokio::task_local! {
    /// Set around each request, so that no route can forget to charge its caller.
    static CALLER: Arc<Budget>;
}

pub struct Budgets {
    by_token: Mutex<HashMap<TokenId, Arc<Budget>>>,
    strangers: Arc<Budget>,
}

pub struct Budget {
    pub caller: Caller,
    pub credit: Credit,
    pub rest: Rest,
    own_threads: Arc<Semaphore>,
    page_turns: Arc<Semaphore>,
    own_page_bytes: Arc<Semaphore>,
    common: Arc<Common>,
    /// Its unanswered transfers. Changed only under the lock of `common.open`.
    open: AtomicUsize,
    questions: Arc<Semaphore>,
    lookups: Arc<Semaphore>,
    saved_balances: Arc<Semaphore>,
    statuses: Arc<Semaphore>,
    own_ledger_calls: Arc<Semaphore>,
}

struct Common {
    threads: Arc<Semaphore>,
    page_bytes: Arc<Semaphore>,
    ledger_calls: Arc<Semaphore>,
    open: Mutex<OpenTransfers>,
}

/// Bytes for pages of history: of one token's, and of those that all share.
pub struct Room([OwnedSemaphorePermit; 2]);

impl Room {
    /// Gives back all but `bytes`.
    pub fn keep(&mut self, bytes: usize) {
        self.0.iter_mut().for_each(|it| drop(it.split(it.num_permits().saturating_sub(bytes))));
    }

    pub fn add(&mut self, more: Self) {
        self.0.iter_mut().zip(more.0).for_each(|(own, more)| own.merge(more));
    }
}

#[derive(Default)]
struct OpenTransfers {
    total: usize,
    /// Those that have any.
    tokens: usize,
}

impl Budgets {
    pub fn new() -> Self {
        let [threads, page_bytes, ledger_calls] = [ALL_THREADS, ALL_PAGE_BYTES, ALL_LEDGER_CALLS]
            .map(|permits| Arc::new(Semaphore::new(permits)));
        let common = Arc::new(Common { threads, page_bytes, ledger_calls, open: Mutex::default() });
        let strangers = Budget::new(Caller::default(), common);
        Self { by_token: Mutex::default(), strangers }
    }

    pub fn of_caller(&self) -> Arc<Budget> {
        CALLER.try_with(Arc::clone).unwrap_or_else(|_| self.strangers.clone())
    }

    fn of(&self, token: TokenId) -> Arc<Budget> {
        let mut by_token = self.by_token.lock().unwrap_or_else(PoisonError::into_inner);
        let caller = Caller(BuildHasherDefault::<DefaultHasher>::new().hash_one(token));
        let new = || Budget::new(caller, self.strangers.common.clone());
        by_token.entry(token).or_insert_with(new).clone()
    }
}

impl Budget {
    fn new(caller: Caller, common: Arc<Common>) -> Arc<Self> {
        let [questions, lookups, saved_balances] =
            [(); 3].map(|()| Arc::new(Semaphore::new(TOKEN_QUESTIONS as usize)));
        let [own_threads, page_turns, own_page_bytes, statuses, own_ledger_calls] =
            [TOKEN_THREADS, TOKEN_THREADS, TOKEN_PAGE_BYTES, TOKEN_STATUSES, TOKEN_LEDGER_CALLS]
                .map(|permits| Arc::new(Semaphore::new(permits)));
        let (credit, open) = (Credit::new(), AtomicUsize::new(0));
        Arc::new(Self {
            caller,
            credit,
            rest: Rest::default(),
            own_threads,
            page_turns,
            own_page_bytes,
            common,
            open,
            questions,
            lookups,
            saved_balances,
            statuses,
            own_ledger_calls,
        })
    }

    pub fn count_open(&self, added: usize, removed: usize) {
        let mut all = self.common.open.lock().unwrap_or_else(PoisonError::into_inner);
        let before = self.open.load(Relaxed);
        let after = before + added - removed;
        self.open.store(after, Relaxed);
        all.total = all.total + added - removed;
        all.tokens = all.tokens + usize::from(after > 0) - usize::from(before > 0);
    }

    /// Whether an overload is other tokens' doing. At the mean and not half of it, two greedy
    /// tokens would take turns at being modest.
    pub fn is_within_share(&self) -> bool {
        let all = self.common.open.lock().unwrap_or_else(PoisonError::into_inner);
        2 * self.open.load(Relaxed) * all.tokens < all.total
    }

    /// Charges all that `work` does to this budget.
    pub async fn charge<T>(self: Arc<Self>, work: impl Future<Output = T>) -> T {
        CALLER.scope(self, work).await
    }

    /// A turn on a reader's thread: one of this token's, and one of those that all share.
    pub async fn thread(&self) -> (OwnedSemaphorePermit, OwnedSemaphorePermit) {
        (take(&self.own_threads, 1).await, take(&self.common.threads, 1).await)
    }

    /// Comes before a page's room, so that none lies idle behind readers that rest on their threads.
    pub async fn page_turn(&self) -> OwnedSemaphorePermit {
        take(&self.page_turns, 1).await
    }

    pub async fn room(&self, bytes: usize) -> Room {
        let bytes = bytes.min(PAGE_BYTES) as u32;
        Room([take(&self.own_page_bytes, bytes).await, take(&self.common.page_bytes, bytes).await])
    }

    /// A turn to call the ledger: one of this token's, and one of those that all share.
    pub async fn ledger_call(&self) -> (OwnedSemaphorePermit, OwnedSemaphorePermit) {
        (take(&self.own_ledger_calls, 1).await, take(&self.common.ledger_calls, 1).await)
    }

    /// A turn to put `question` to the member.
    pub async fn question(&self, question: &Question) -> OwnedSemaphorePermit {
        match question {
            Question::Barrier
            | Question::BarrierOf { .. }
            | Question::Balance { .. }
            | Question::AccountBalance { .. }
            | Question::OwnerTotal { .. } => take(&self.questions, 1).await,
            Question::Accounts { .. }
            | Question::Entries { .. }
            | Question::SubEntries { .. }
            | Question::OffersMadeBy { .. }
            | Question::Offers { .. }
            | Question::NamedOffers { .. }
            | Question::Records { .. }
            | Question::Account { .. }
            | Question::Holders { .. }
            | Question::Page { .. } => take(&self.questions, DEAR_QUESTION).await,
            // The rest need no peer, or none for a final answer. So they must not queue behind reads
            // that a stall holds up.
            Question::Lookup { .. }
            | Question::Receipt { .. }
            | Question::SnapshotReceipt { .. } => take(&self.lookups, DEAR_QUESTION).await,
            Question::ExecutedBalance { .. } => take(&self.saved_balances, 1).await,
            Question::SavedSubEntries { .. } => take(&self.saved_balances, DEAR_QUESTION).await,
            _ => take(&self.statuses, 1).await,
        }
    }
}

async fn take(turns: &Arc<Semaphore>, count: u32) -> OwnedSemaphorePermit {
    turns.clone().acquire_many_owned(count).await.expect("it is never closed")
}

/// The layer around all routes that need a token.
pub async fn charge_token(
    State(app): Shared,
    Extension(grant): Extension<Arc<Grant>>,
    request: Request,
    next: Next,
) -> Response {
    app.budgets.of(grant.token()).charge(next.run(request)).await
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use headwater_http::Token;

    use super::*;

    #[tokio::test]
    async fn one_tokens_reads_of_history_leave_threads_for_others() {
        let budgets = Budgets::new();
        let budget = |secret: &str| budgets.of(secret.repeat(16).parse::<Token>().unwrap().id());
        let greedy = budget("a");
        let turns: Vec<_> = (0..100).filter_map(|_| greedy.thread().now_or_never()).collect();
        assert_eq!(turns.len(), TOKEN_THREADS);
        assert!(budget("b").thread().now_or_never().is_some());
    }
}
