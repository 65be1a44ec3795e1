//! What the wallet has paid, and what has come in.

use std::str::FromStr;
use std::time::Duration;

use axum::{Extension, Json, extract::State, routing::get};
use headwater_client::api::ErrorCode;
use headwater_http::extract::{self, Query};
use headwater_http::problem::{Problem, Result};
use headwater_wallet_engine::{IdHash, Place, Refusal};
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, skip_serializing_none};
use tokio::time::{Instant, sleep};

use super::{Caller, Routes, Shared, unreadable};
use crate::explain_refusal;
use crate::incoming::{self, IncomingPage};
use crate::questions::api_error;
use crate::report::PaymentJson;
use crate::state::ServiceState;

/// How long a list waits for the feeds to be read to their ends.
const READ_PATIENCE: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(5);

/// A snapshot, and perhaps a dot and the first hash in it.
#[derive(DeserializeFromStr)]
struct Cursor(Place);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ListQuery {
    from: Option<Cursor>,
    limit: Option<usize>,
    #[serde(default)]
    pending: bool,
}

#[skip_serializing_none]
#[derive(Serialize)]
struct List {
    payments: Vec<PaymentJson>,
    next: Option<String>,
    caught_up: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct IncomingQuery {
    account: Option<String>,
    from: Option<String>,
    limit: Option<usize>,
    wait_ms: Option<u64>,
}

pub fn routes() -> Routes {
    Routes::new().route("/v1/payments", get(list))
}

pub fn incoming_routes() -> Routes {
    Routes::new().route("/v1/incoming", get(list_incoming))
}

async fn list(State(service): Shared, Query(query): Query<ListQuery>) -> Result<Json<List>> {
    let (limit, head) = (extract::limit(query.limit)?, service.core.members.head);
    if query.pending {
        let found = service.inspect(move |wallet| wallet.list_pending(limit)).await?;
        let found = found.ok_or_else(|| explain_refusal("", &Refusal::CatchingUp))?;
        let payments: Vec<_> = found
            .into_iter()
            .map(|(task, it)| PaymentJson::new(Some(task.id), &it, head))
            .collect();
        return Ok(Json(List { caught_up: payments.len() < limit, payments, next: None }));
    }
    let is_read = read_feeds(&service).await?;
    let first = query.from.map_or(Place::FIRST, |cursor| cursor.0);
    let found = service.inspect(move |wallet| wallet.list(first, limit)).await?;
    let found = found.map_err(unreadable)?;
    let Place { snapshot, key } = found.last().map_or(first, |(last, ..)| last.next());
    let hash = u128::from_be_bytes(key.0);
    let payments: Vec<_> =
        found.into_iter().map(|(_, id, it)| PaymentJson::new(id, &it, head)).collect();
    let (next, caught_up) =
        (Some(format!("{snapshot}.{hash:x}")), is_read && payments.len() < limit);
    Ok(Json(List { payments, next, caught_up }))
}

/// Whether all that was saved before the call is now read.
async fn read_feeds(service: &ServiceState) -> Result<bool> {
    let (read, deadline) =
        (service.inspect(|it| it.want_all_read()).await?, Instant::now() + READ_PATIENCE);
    loop {
        let is_read = service.inspect(move |wallet| wallet.has_read_all(read)).await?;
        if is_read || Instant::now() >= deadline {
            return Ok(is_read);
        }
        sleep(PAUSE).await;
    }
}

async fn list_incoming(
    State(service): Shared,
    Extension(grant): Caller,
    Query(query): Query<IncomingQuery>,
) -> Result<Json<IncomingPage>> {
    let (name, address) = service.account(&grant, query.account.as_deref())?;
    let (limit, wait) = (extract::limit(query.limit)?, extract::wait(query.wait_ms.unwrap_or(0))?);
    let page =
        incoming::read(&service.core.members, (name, address), query.from, limit, wait).await;
    page.map(Json).map_err(|error| match api_error(&error) {
        Some(error) if matches!(error.code, ErrorCode::BadRequest | ErrorCode::Pruned) => {
            error.clone().into()
        }
        _ => Problem::new(ErrorCode::NotReady, format!("no member gives the feed now: {error:#}")),
    })
}

fn place(snapshot: u64, hash: u128) -> Place {
    Place { snapshot, key: IdHash(hash.to_be_bytes()) }
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> std::result::Result<Self, Self::Err> {
        let (snapshot, hash) = text.split_once('.').unwrap_or((text, "0"));
        let parts = snapshot.parse().ok().zip(u128::from_str_radix(hash, 16).ok());
        parts
            .map(|(snapshot, hash)| Self(place(snapshot, hash)))
            .ok_or("give a snapshot number, or an earlier `next`")
    }
}
