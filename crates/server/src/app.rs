//! What all routes share, and their ways to reach the member.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use headwater_api::{ApiError, ErrorCode, Status, name_of};
use headwater_format::{Account, Address, Answer, Certificate, HeadId, TransferId};
use headwater_head::{Failure, ReadValue, Reply, Request, Void};
use headwater_http::{Expiries, Pool, Server, access::Access};
use headwater_store::{Database, Party, old_reads_of_this_thread};
use headwater_threads::blocking;
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};

use crate::admission::Admission;
use crate::budget::Budgets;
use crate::gauge::Gauge;
use crate::last_hour::Notes;
use crate::limited::SetKeys;
use crate::metrics::Metrics;
use crate::pace::{self, Pace};
use crate::problem::{Problem, Result};
use crate::subscriptions::Subscriptions;
use crate::{Backend, Call, Limits};

/// The member fails a stalled read well before this.
const REPLY_TIMEOUT: Duration = Duration::from_secs(20);
/// Less than the node waits for its server.
const STOP_GRACE: Duration = Duration::from_millis(1500);

pub type Shared = axum::extract::State<Arc<App>>;
pub type Routes = axum::Router<Arc<App>>;

pub struct App {
    pub backend: Backend,
    pub head: HeadId,
    pub limits: Limits,
    pub access: Access,
    pub expiries: watch::Receiver<Expiries>,
    pub metrics: Metrics,
    pub notes: Notes,
    pub streams: Pool,
    pub budgets: Budgets,
    pub admission: Admission,
    pub gauge: Gauge,
    pub set_keys: SetKeys,
    pub subscriptions: Subscriptions,
    /// The last snapshot that a firm which has left vouches for. It is 0 for any other.
    pub shown_while_exposed: AtomicU64,
    /// The node has yet to open its data folder.
    pub lacks_data: bool,
    pace: Arc<Pace>,
    stopping: watch::Sender<bool>,
}

impl App {
    pub fn new(backend: Backend, server: &Server) -> Self {
        let limits = server.limits();
        Self {
            head: backend.manifest().head_id(),
            admission: Admission::new(backend.tuning, Instant::now()),
            gauge: Gauge::new(backend.db.clone(), backend.data_dir.clone()),
            subscriptions: Subscriptions::start(backend.db.clone(), backend.saved.clone()),
            pace: Arc::new(Pace::new(Instant::now().into(), backend.cores)),
            backend,
            limits,
            access: server.access().clone(),
            expiries: server.expiries(),
            metrics: Metrics::new(),
            notes: Notes::default(),
            streams: Pool::new(limits.streams.get().into()),
            budgets: Budgets::new(),
            set_keys: SetKeys::default(),
            shown_while_exposed: AtomicU64::new(0),
            lacks_data: false,
            stopping: watch::Sender::new(false),
        }
    }

    pub fn stop(&self) {
        self.stopping.send_replace(true);
    }

    pub fn is_stopping(&self) -> bool {
        *self.stopping.borrow() || self.backend.calls.is_closed()
    }

    pub async fn stopped(&self) {
        let mut stopping = self.stopping.subscribe();
        tokio::select! {
            _ = stopping.wait_for(|stopping| *stopping) => {}
            () = self.backend.calls.closed() => {}
        }
    }

    /// Completes a moment after the stop, which transfers under way may use to get their answers.
    pub async fn out_of_time(&self) {
        self.stopped().await;
        let _ = timeout(STOP_GRACE, self.backend.calls.closed()).await;
    }

    pub fn saved(&self) -> u64 {
        let saved = *self.backend.saved.borrow();
        if self.is_exposed() { saved.min(self.shown_while_exposed.load(Relaxed)) } else { saved }
    }

    /// Returns once a snapshot above `number` is saved, `wait` is over, or the node stops.
    pub async fn wait_past(&self, number: u64, wait: Duration) {
        if wait.is_zero() {
            return;
        }
        let mut saved = self.backend.saved.clone();
        tokio::select! {
            _ = saved.wait_for(|saved| *saved > number) => {}
            () = sleep(wait) => {}
            () = self.stopped() => {}
        }
    }

    /// `pick` takes the kind of reply that `request` gets.
    pub async fn ask<T>(
        &self,
        request: Request,
        pick: impl FnOnce(Reply) -> Option<T>,
    ) -> Result<T> {
        let (arrived, (reply, replied)) = (Instant::now(), oneshot::channel());
        let call = async {
            let turn = self.budgets.of_caller().question(&request).await;
            self.backend.calls.send(Call::Request { request, reply }).await.ok()?;
            // The member does the work also if the caller leaves, so the turn lasts until then.
            let (pace, db) = (self.pace.clone(), self.backend.db.clone());
            let waiting = async move {
                let (reply, _turn) = (replied.await.ok()?, turn);
                pace.pay(pace::cost_of(&reply, &db), &db).await;
                Some(reply)
            };
            tokio::spawn(waiting).await.ok()?
        };
        let reply = timeout(REPLY_TIMEOUT, call).await.map_err(|_| failed(Failure::Busy, self))?;
        if reply.as_ref().is_some_and(has_waited_at_barrier) {
            self.metrics.record_read(arrived, Instant::now());
        }
        match reply {
            None => Err(Problem::stopping()),
            Some(Reply::Failed(failure)) => Err(failed(failure, self)),
            Some(reply) => pick(self.shown(reply)).ok_or_else(|| {
                Problem::new(ErrorCode::Other, "the member gave the wrong kind of reply: a bug")
            }),
        }
    }

    /// A read behind the barrier. `pick` also gets the snapshot that it is true of.
    pub async fn read<T>(
        &self,
        request: Request,
        pick: impl FnOnce(u64, ReadValue) -> Option<T>,
    ) -> Result<T> {
        self.ask(request, |reply| match reply {
            Reply::Read { snapshot, value } => pick(snapshot, value),
            _ => None,
        })
        .await
    }

    pub async fn barrier(&self) -> Result<u64> {
        self.barrier_of(Party::Everyone).await
    }

    /// A member that a stay has left out passes it only for its own funds key.
    pub async fn barrier_of(&self, party: Party) -> Result<u64> {
        self.require_unexposed()?;
        let request = match party {
            Party::Address(it) | Party::Account(it) => Request::BarrierOf { owner: it.owner },
            Party::Owner(owner) => Request::BarrierOf { owner },
            Party::Everyone => Request::Barrier,
        };
        self.read(request, |snapshot, _| Some(snapshot)).await
    }

    /// What holds for each address's account, and the snapshot that it is true of.
    pub async fn records(&self, addresses: Vec<Address>) -> Result<(u64, Vec<Account>)> {
        self.read(Request::Records { addresses }, |snapshot, value| {
            let ReadValue::Records(records) = value else { return None };
            Some((snapshot, records))
        })
        .await
    }

    pub async fn status(&self) -> Result<Status> {
        self.ask(Request::Status, |reply| match reply {
            Reply::Status(status) => Some(*status),
            _ => None,
        })
        .await
    }

    pub async fn lookup(&self, id: TransferId) -> Result<Answer> {
        self.ask(Request::Lookup { id }, |reply| match reply {
            Reply::Lookup(answer) => Some(answer),
            _ => None,
        })
        .await
    }

    /// Saved or not.
    pub async fn best_certificate(&self) -> Result<Option<Certificate>> {
        self.ask(Request::Certificate, |reply| match reply {
            Reply::Certificate(best) => Some(best.map(|best| *best)),
            _ => None,
        })
        .await
    }

    pub async fn with_db<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Database) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let db = self.backend.db.clone();
        self.off_thread(move || read(&db)).await
    }

    /// Runs a reader's blocking or heavy work where it holds up no answer, in turn with others'.
    pub async fn off_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (own_turn, common_turn) = self.budgets.of_caller().thread().await;
        let (pace, db) = (self.pace.clone(), self.backend.db.clone());
        let working = blocking(move || {
            let (_turn, began, before) = (common_turn, Instant::now(), old_reads_of_this_thread());
            let done = work();
            (done, (old_reads_of_this_thread() > before).then(|| began.elapsed()))
        });
        // A task of its own, so that the token rests also if its client leaves.
        let resting = tokio::spawn(async move {
            let ((done, cost), _turn) = (working.await, own_turn);
            pace.pay(cost.unwrap_or_default(), &db).await;
            done
        });
        resting.await.map_err(|_| Problem::stopping())?
    }
}

/// Replies that need nobody else are always quick, and would hide the others' waits.
fn has_waited_at_barrier(reply: &Reply) -> bool {
    match reply {
        Reply::Read { .. } | Reply::Account(_) | Reply::Failed(Failure::Stalled { .. }) => true,
        Reply::Lookup(answer) | Reply::Receipt(Err(answer)) => *answer == Answer::Unknown,
        _ => false,
    }
}

pub fn failed(failure: Failure, app: &App) -> Problem {
    let text = failure.to_string();
    match failure {
        Failure::Stalled { waiting_for } => {
            let names = app.backend.names.borrow();
            let named: Vec<_> = waiting_for.iter().map(|&it| name_of(&names, it)).collect();
            let text = format!("{text}: it is waiting for {}", named.join(", "));
            let error = ApiError::new(ErrorCode::Stalled, text);
            Problem(ApiError { waiting_for: Some(waiting_for), ..error })
        }
        // An earlier release's command has no such option, so the call itself is spelled out too.
        Failure::Unvouched { best } => {
            let order = serde_json::json!({ "confirm": app.head, "least_snapshot": best });
            let text = format!(
                "{text}. Compare it with your books, or with the other firms' `saved`. To close on it, \
                 run `headwater close --least-snapshot {best}`, or: curl --json '{order}' \
                 --oauth2-bearer \"$(cat admin.token)\" \"$HEADWATER_URL/v1/head/close\""
            );
            Problem::new(ErrorCode::ConfirmationNeeded, text)
        }
        Failure::Busy => Problem::new(ErrorCode::Busy, text),
        Failure::Behind
        | Failure::InDoubt
        | Failure::CloseInDoubt { .. }
        | Failure::Exposed
        | Failure::LeftOut
        | Failure::Void(Void::Late) => Problem::new(ErrorCode::NotReady, text),
        Failure::Group(_)
        | Failure::Amendment(_)
        | Failure::SnapshotTooOld { .. }
        | Failure::Void(_)
        | Failure::HasLeft => Problem::new(ErrorCode::Conflict, text),
        Failure::Disk(why) => Problem::disk_failure(why),
    }
}
