//! What the wallet has paid, and what has come in.

use std::time::Duration;

use axum::{Extension, Json, extract::State, routing::get};
use headwater_client::api::{ErrorCode, FROM_NOW};
use headwater_format::Address;
use headwater_http::extract::{self, Query};
use headwater_http::problem::{Problem, Result};
use headwater_store::Cursor;
use headwater_wallet_engine::{Place, Refusal};
use serde::{Deserialize, Serialize};
use serde_with::skip_serializing_none;
use tokio::time::{Instant, sleep};

use super::{Caller, Routes, Shared, unreadable};
use crate::incoming::{Coverage, Feed, Incoming};
use crate::questions::api_error;
use crate::report::{LONG_READ, PaymentJson};
use crate::state::ServiceState;
use crate::{Node, cursors, explain_refusal};

/// How long a list waits for the feeds to be read to their ends.
const READ_PATIENCE: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(5);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ListQuery {
    from: Option<String>,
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

#[derive(Serialize)]
struct IncomingPage {
    payments: Vec<Incoming>,
    next: String,
    caught_up: bool,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    left_out: Vec<Address>,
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
    let first = query.from.map_or(Ok(Place::FIRST), |it| cursors::read_ended(&it, head))?;
    let is_read = read_feeds(&service).await?;
    let (found, moved) =
        service.inspect(move |it| (it.list(first, limit), it.moved_away())).await?;
    // Its cursor would pass the ids that end at the new address.
    if let Some(moved) = moved {
        return Err(explain_refusal("", &Refusal::Moved(moved.into())).into());
    }
    let found = found.map_err(unreadable)?;
    let next = found.last().map_or(first, |(last, ..)| last.next());
    let payments: Vec<_> =
        found.into_iter().map(|(_, id, it)| PaymentJson::new(id, &it, head)).collect();
    let (next, caught_up) =
        (Some(cursors::write_ended(next, head)), is_read && payments.len() < limit);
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
    let (name, _) = service.account(&grant, query.account.as_deref())?;
    let (limit, wait) = (extract::limit(query.limit)?, extract::wait(query.wait_ms.unwrap_or(0))?);
    let members = &service.core.members;
    let (from, had) = query.from.as_deref().map(Coverage::take_off).transpose()?.unzip();
    let from = match from {
        None => Default::default(),
        Some(FROM_NOW) => {
            let latest = |it: Node| async move { members.verifier.latest_header(&it.client).await };
            Cursor::start_of(members.ask(latest).await.map_err(no_feed)?.number + 1)
        }
        Some(cursor) => cursors::read_incoming(cursor, members.head)?,
    };
    let feed = Feed::of(&service, name).await.map_err(no_feed)?;
    let coverage = Coverage::carry_on(had.flatten(), from, &feed.sources, &feed.left_out);
    // It reads first, as a wallet that has a replaced key must send no reader back.
    let wait = if coverage.is_ok() { wait } else { Duration::ZERO };
    let page = feed.read(from, limit, wait).await.map_err(no_feed)?;
    let ending = coverage?.to_string();
    if page.is_far_behind && page.payments.is_empty() {
        return Err(Problem::new(ErrorCode::NotReady, LONG_READ));
    }
    let next = cursors::write_incoming(page.next, members.head) + &ending;
    let caught_up = page.caught_up;
    Ok(Json(IncomingPage { payments: page.payments, next, caught_up, left_out: feed.left_out }))
}

fn no_feed(error: anyhow::Error) -> Problem {
    match api_error(&error) {
        Some(error) if matches!(error.code, ErrorCode::Conflict | ErrorCode::Pruned) => {
            error.clone().into()
        }
        _ => Problem::new(ErrorCode::NotReady, format!("there is no feed just now: {error:#}")),
    }
}
