//! The wallet's HTTP API. `docs/wallet-openapi.yaml` describes it.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use axum::routing::{get, post};
use axum::{Extension, Json, Router, extract::State};
use headwater_client::api::{Condition, ErrorCode, WaitQuery};
use headwater_format::limits::MAX_REFERENCE_BYTES;
use headwater_format::{Address, Output};
use headwater_http::Scope;
use headwater_http::access::{Access, Grant};
use headwater_http::extract::{self, Body, Path, Query};
use headwater_http::problem::{self, Problem, Result};
use serde::Deserialize;
use serde_with::{DisplayFromStr, serde_as};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout_at};

use crate::engine::{Event, Request, Summary};
use crate::payment::{Order, PaymentId, Report};

const DEFAULT_WAIT_MS: u64 = 10_000;
const CATCH_UP_PAUSE: Duration = Duration::from_millis(50);

pub struct Desk {
    pub events: mpsc::Sender<Event>,
    pub accounts: BTreeMap<String, Address>,
}

type Shared = State<Arc<Desk>>;

#[serde_as]
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OrderBody {
    id: PaymentId,
    account: Option<String>,
    to: Option<Address>,
    #[serde_as(as = "DisplayFromStr")]
    amount: NonZeroU64,
    #[serde(default)]
    reference: String,
}

pub fn router(access: &Access, desk: Desk) -> Router {
    let order = |to_main_ledger| {
        post(
            async move |State(desk): Shared,
                        Extension(grant): Extension<Arc<Grant>>,
                        query,
                        body: Body| {
                let body: OrderBody = body.json()?;
                let (id, order) = (body.id.clone(), desk.order(body, to_main_ledger)?);
                if grant.allow_transfers(1) == 0 {
                    return Err(Problem::rate_limited("transfers_per_s"));
                }
                desk.request(id, Request::Pay(order), query, DEFAULT_WAIT_MS).await
            },
        )
    };
    let cancel = async |State(desk): Shared, Path(id), query| {
        desk.request(id, Request::Cancel, query, DEFAULT_WAIT_MS).await
    };
    let look = async |State(desk): Shared, Path(id), query| {
        desk.request(id, Request::Look, query, 0).await
    };
    let status = async |State(desk): Shared| desk.ask(Event::Summarize).await.map(Json);

    let orders = Router::new()
        .route("/v1/payments", order(false))
        .route("/v1/withdrawals", order(true))
        .route("/v1/payments/{id}/cancel", post(cancel));
    let reads =
        Router::new().route("/v1/payments/{id}", get(look)).route("/v1/status", get(status));
    let all = Router::new()
        .route(
            "/healthz",
            get(async |State(desk): Shared| desk.ask(Event::Summarize).await.map(|_| "ok\n")),
        )
        .route("/readyz", get(ready))
        .merge(access.guard(Scope::Read, reads))
        .merge(access.guard(Scope::Pay, orders));
    problem::with_fallbacks(all).with_state(Arc::new(desk))
}

async fn ready(State(desk): Shared) -> Result<&'static str> {
    match desk.ask(Event::Summarize).await? {
        Summary { condition: Some(Condition::Saving), doubt: Some(doubt), .. } => Err(doubt.into()),
        Summary { condition: Some(Condition::Saving), .. } => Ok("ok\n"),
        _ => Err(Problem::new(
            ErrorCode::NotReady,
            "no member is saving: payments are kept, and wait",
        )),
    }
}

impl Desk {
    fn order(&self, body: OrderBody, to_main_ledger: bool) -> Result<Order> {
        let bad = |message: String| Problem::new(ErrorCode::BadRequest, message);
        let from = match &body.account {
            Some(name) => self.accounts.get(name),
            None => self.accounts.values().next().filter(|_| self.accounts.len() == 1),
        };
        let names = self.accounts.keys();
        let from = *from.ok_or_else(|| bad(format!("`account` must be one of {names:?}")))?;
        // An account key is hot. It should not be able to spend what has left the head.
        let to = body.to.or(to_main_ledger.then_some(Address::owner_only(from.owner)));
        let address = to.ok_or_else(|| bad("a payment needs `to`, the payee's address".into()))?;
        if body.reference.len() > MAX_REFERENCE_BYTES {
            return Err(bad(format!("`reference` has at most {MAX_REFERENCE_BYTES} bytes")));
        }
        let (amount, reference) = (body.amount.get(), body.reference.into_bytes());
        Ok(Order { from, output: Output { amount, address, reference, to_main_ledger } })
    }

    /// Every report is a 200, so that no HTTP status can be mistaken for a failed payment.
    async fn request(
        &self,
        id: PaymentId,
        request: Request,
        Query(query): Query<WaitQuery>,
        default_wait_ms: u64,
    ) -> Result<Json<Report>> {
        let deadline = Instant::now() + extract::wait(query.wait_ms.unwrap_or(default_wait_ms))?;
        let mut report = loop {
            let (id, request) = (id.clone(), request.clone());
            match self.ask(|reply| Event::Request { id, request, reply }).await? {
                Err(error) if error.code == ErrorCode::NotReady && Instant::now() < deadline => {
                    sleep(CATCH_UP_PAUSE).await;
                }
                reply => break reply?,
            }
        };
        let _ = timeout_at(deadline, report.wait_for(|report| report.is_final)).await;
        let report = report.borrow().clone();
        // Meanwhile, history may have shown that the id belongs to another order.
        request.check_retry(&id, report.order.as_ref())?;
        Ok(Json(report))
    }

    async fn ask<T>(&self, event: impl FnOnce(oneshot::Sender<T>) -> Event) -> Result<T> {
        let (reply, replied) = oneshot::channel();
        let _ = self.events.send(event(reply)).await;
        replied.await.map_err(|_| {
            let message = "the wallet is stopping, and may have taken this: send it again later";
            Problem::new(ErrorCode::Stopping, message)
        })
    }
}
