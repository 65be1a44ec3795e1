//! What each token may have the member do at once. Callers with no token share one budget.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};

use axum::extract::{Request, State};
use axum::{Extension, middleware::Next, response::Response};
use headwater_head::Request as Question;
use headwater_http::TokenId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::access::Grant;
use crate::app::Shared;
use crate::credit::Credit;

/// Few, so that one token's reads leave the disk and the cores to the head.
const TOKEN_THREADS: usize = 2;
/// A token waits for a thread only while four others use all of theirs, and then for one turn.
const ALL_THREADS: usize = 4 * TOKEN_THREADS;
/// An eighth of the reads that a member lets wait.
const TOKEN_QUESTIONS: u32 = 1024;
/// A question that walks many entries or reads history counts as this many.
const DEAR_QUESTION: u32 = 32;
/// The member answers these at once, so few need to be under way.
const TOKEN_STATUSES: usize = 4;

tokio::task_local! {
    /// Set around each request, so that no route can forget to charge its caller.
    static CALLER: Arc<Budget>;
}

pub struct Budgets {
    by_token: Mutex<HashMap<TokenId, Arc<Budget>>>,
    strangers: Arc<Budget>,
}

pub struct Budget {
    pub credit: Credit,
    own_threads: Arc<Semaphore>,
    all_threads: Arc<Semaphore>,
    questions: Arc<Semaphore>,
    statuses: Arc<Semaphore>,
}

impl Budgets {
    pub fn new() -> Self {
        let strangers = Budget::new(Arc::new(Semaphore::new(ALL_THREADS)));
        Self { by_token: Mutex::default(), strangers }
    }

    pub fn of_caller(&self) -> Arc<Budget> {
        CALLER.try_with(Arc::clone).unwrap_or_else(|_| self.strangers.clone())
    }

    fn of(&self, token: TokenId) -> Arc<Budget> {
        let mut by_token = self.by_token.lock().unwrap_or_else(PoisonError::into_inner);
        let new = || Budget::new(self.strangers.all_threads.clone());
        by_token.entry(token).or_insert_with(new).clone()
    }
}

impl Budget {
    fn new(all_threads: Arc<Semaphore>) -> Arc<Self> {
        let [own_threads, questions, statuses] =
            [TOKEN_THREADS, TOKEN_QUESTIONS as usize, TOKEN_STATUSES]
                .map(|permits| Arc::new(Semaphore::new(permits)));
        Arc::new(Self { credit: Credit::new(), own_threads, all_threads, questions, statuses })
    }

    /// Charges all that `work` does to this budget.
    pub async fn charge<T>(self: Arc<Self>, work: impl Future<Output = T>) -> T {
        CALLER.scope(self, work).await
    }

    /// A turn on a reader's thread.
    pub async fn thread(&self) -> impl Send + use<> {
        (take(&self.own_threads, 1).await, take(&self.all_threads, 1).await)
    }

    /// A turn to put `question` to the member.
    pub async fn question(&self, question: &Question) -> OwnedSemaphorePermit {
        match question {
            Question::Barrier | Question::Balance { .. } | Question::OwnerTotal { .. } => {
                take(&self.questions, 1).await
            }
            Question::Accounts { .. }
            | Question::Entries { .. }
            | Question::Page { .. }
            | Question::Lookup { .. }
            | Question::Receipt { .. } => take(&self.questions, DEAR_QUESTION).await,
            // These need no peer, so they must not queue behind reads that a stall holds up.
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
