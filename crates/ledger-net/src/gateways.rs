//! The endpoints of one ledger, and which of them to ask a single question.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::stream::{self, StreamExt};
use headwater_format::{LedgerId, Transfer};
use headwater_http::failover::{Cause, REPLY_TIMEOUT};
use headwater_http::{Among, Endpoint, Endpoints};
use headwater_lookout::Stamp;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

use crate::call::{Call, Dated};
use crate::scouts::tip_query;
use crate::wire::ViewRequest;
use crate::{LedgerError, ledger_thread};

/// How long a first question waits for the other endpoints, once one has shown a young tip.
const SURVEY_GRACE: Duration = Duration::from_secs(3);
const YOUNG_TIP_BLOCKS: u64 = 2;
/// For a client that runs on, and does not follow every endpoint anyway.
const SURVEY_INTERVAL: Duration = Duration::from_secs(10);
/// A survey that nobody waits for tries so many connections, as a balancer has several gateways.
const MOST_SURVEY_TRIES: usize = 16;

/// Clones share their connections, and what they have learned.
#[derive(Debug, Clone)]
pub(crate) struct Gateways {
    /// It prefers the one that was first with the newest final block.
    pub endpoints: Endpoints,
    expected: Option<Arc<Expected>>,
    /// By endpoint, a dispute that did not get through on a new connection. The poll's may be the
    /// last that works.
    pub stranded: Arc<Mutex<HashMap<usize, Arc<Transfer>>>>,
}

#[derive(Debug)]
struct Expected {
    ledger: LedgerId,
    /// The highest that any reply has shown.
    final_height: AtomicU64,
    /// When the last survey began.
    surveyed: Mutex<Option<Instant>>,
    has_survey: watch::Sender<bool>,
}

impl Gateways {
    pub fn new(endpoints: Endpoints) -> Self {
        Self { endpoints, expected: None, stranded: Arc::default() }
    }

    pub fn expecting(&self, least: Stamp) -> Self {
        let known = self.expected.clone().filter(|known| known.ledger == least.ledger);
        let expected = known.unwrap_or_else(|| {
            let (final_height, surveyed, has_survey) = Default::default();
            Arc::new(Expected { ledger: least.ledger, final_height, surveyed, has_survey })
        });
        expected.final_height.fetch_max(least.final_height, Relaxed);
        Self { expected: Some(expected), ..self.clone() }
    }

    pub fn least(&self) -> Option<Stamp> {
        let Expected { ledger, final_height, .. } = self.expected.as_deref()?;
        Some(Stamp { ledger: *ledger, final_height: final_height.load(Relaxed) })
    }

    pub fn note_final_height(&self, height: u64, shown_by: &Endpoint) {
        let is_news = |it: &Expected| it.final_height.fetch_max(height, Relaxed) < height;
        if self.expected.as_deref().is_some_and(is_news) {
            self.endpoints.prefer(shown_by);
        }
    }

    /// Keeps one task running for each endpoint `among` those, with connections of its own.
    pub fn follow<F, T>(&self, among: Among, task: T) -> impl Future<Output = ()> + use<F, T>
    where
        T: Fn(Call) -> F,
        F: Future<Output = ()> + Send + 'static,
    {
        let this = self.clone();
        self.endpoints.clone().follow(among, move |it| task(Call::new(&this, it.apart())))
    }

    /// Whether more than one endpoint is known, or may yet be.
    pub async fn has_choice(&self) -> bool {
        self.endpoints.urls().len() > 1 || self.endpoints.of_url(0).await.len() > 1
    }

    /// Finds how far the ledger is, on new connections, as an endpoint or a connection that is stuck
    /// would answer just as readily. Only the first survey is waited for.
    async fn survey(&self) {
        let Some(expected) = self.expected.clone() else { return };
        let mut has_survey = expected.has_survey.subscribe();
        let is_first = !*has_survey.borrow();
        // With one endpoint, the first question is itself a survey.
        if is_first && !self.has_choice().await {
            expected.begins_survey();
            expected.has_survey.send_replace(true);
        }
        if expected.begins_survey() {
            let this = self.clone();
            ledger_thread().spawn(async move {
                let (this, is_found) = (&this, this.ask_each_for_its_tip(SURVEY_GRACE).await);
                expected.has_survey.send_replace(true);
                if !is_found {
                    let more = stream::iter(1..MOST_SURVEY_TRIES);
                    let search = more.any(|_| this.ask_each_for_its_tip(Duration::ZERO));
                    let _ = timeout(SURVEY_INTERVAL, search).await;
                }
            });
        }
        let _ = has_survey.wait_for(|has| *has).await;
    }

    /// Returns once all have answered or failed, or `grace` after one has shown a young tip. The
    /// rest are still heard after that. Says whether one has.
    pub async fn ask_each_for_its_tip(&self, grace: Duration) -> bool {
        let (this, (enough, has_enough)) = (self.clone(), oneshot::channel());
        tokio::spawn(async move {
            let of_url = |place| {
                let all = stream::once(this.endpoints.of_url(place)).flat_map(stream::iter);
                all.map(|it| this.has_young_tip(it)).buffer_unordered(usize::MAX).boxed()
            };
            let mut answers = stream::select_all((0..this.endpoints.urls().len()).map(of_url));
            let is_found = answers.by_ref().any(std::future::ready).await;
            let _ = timeout(grace, answers.by_ref().count()).await;
            let _ = enough.send(is_found);
            answers.count().await;
        });
        has_enough.await.unwrap_or(false)
    }

    /// If so, single questions take that connection from now on.
    async fn has_young_tip(&self, endpoint: Arc<Endpoint>) -> bool {
        let request = ViewRequest { query: tip_query(), wait_past: None, wait_ms: 0 };
        let call = Call::new(self, endpoint).on_new_connection();
        let is_young = |Dated { view, tip_age_ms, .. }| {
            tip_age_ms.is_some_and(|ms| ms / YOUNG_TIP_BLOCKS < view.block_ms)
        };
        let has = call.view(&request, REPLY_TIMEOUT).await.is_ok_and(is_young);
        if has {
            call.endpoint.keep();
        }
        has
    }

    /// Asks until one answers. Each may hold the request for `wait`.
    pub async fn any<T, F>(&self, wait: Duration, ask: impl Fn(Call) -> F) -> Result<T, LedgerError>
    where
        F: Future<Output = Result<T, LedgerError>>,
    {
        self.survey().await;
        // A gateway can fail with any status, so only the ledger's own verdict ends the search.
        let cause_of = |error: &LedgerError| match error {
            LedgerError::Refused(_) => Cause::Request,
            LedgerError::Unconfirmed(_) => Cause::Unconfirmed,
            LedgerError::Unreachable { .. } => Cause::Connection,
            _ => Cause::Server,
        };
        let answer = self.endpoints.ask(wait, |it| ask(Call::new(self, it)), cause_of).await;
        answer.unwrap_or_else(|| Err(self.unanswered("it took too long")))
    }

    pub fn unanswered(&self, cause: &str) -> LedgerError {
        let url = self.endpoints.preferred_url().to_string();
        LedgerError::Unreachable { url, cause: cause.into(), was_sent: true }
    }
}

impl Expected {
    fn begins_survey(&self) -> bool {
        let mut surveyed = self.surveyed.lock();
        surveyed.take_if(|began| began.elapsed() >= SURVEY_INTERVAL);
        let is_due = surveyed.is_none();
        surveyed.get_or_insert_with(Instant::now);
        is_due
    }
}
