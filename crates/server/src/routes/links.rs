//! A book's links. They are read from the database, at the reader's own pace.

use std::sync::Arc;

use axum::http::HeaderMap;
use axum::{Extension, extract::State, response::Response, routing::get};
use headwater_api::{ErrorCode, Links, LinksQuery, MAX_LINKS};
use headwater_format::{Address, EntryId, TransferId};
use headwater_store::{Bookmark, Database, Horizon, LinkPage};
use tokio::time::{Instant, timeout};

use crate::access::Grant;
use crate::addresses::PathAddress;
use crate::app::{App, Routes, Shared};
use crate::extract::{self, Query};
use crate::history::BARRIER_TIMEOUT;
use crate::pages::{Held, decoded_bytes};
use crate::problem::{Problem, Result};

pub fn routes() -> Routes {
    Routes::new().route("/v1/addresses/{address}/links", get(links))
}

/// A book's newest link, as of a snapshot behind the read barrier.
#[derive(Clone, Copy)]
struct End {
    snapshot: u64,
    last: TransferId,
}

async fn links(
    State(app): Shared,
    Extension(grant): Extension<Arc<Grant>>,
    PathAddress(book): PathAddress,
    Query(query): Query<LinksQuery>,
    headers: HeaderMap,
) -> Result<Response> {
    if book.is_sub_account() {
        return Err(Problem::bad_request("a book is an account, and that is a sub-account"));
    }
    let page = page(&app, book, query).await?;
    // A book may have the payments of accounts that are none of this token's.
    let mut payers = page.links.iter().filter_map(|it| it.body.link()).map(|link| link.from);
    payers.try_for_each(|from| grant.require_account(&from))?;
    app.json_or_binary(&headers, page).await
}

async fn page(app: &App, book: Address, query: LinksQuery) -> Result<Held<Links>> {
    let limit = query.limit.unwrap_or(MAX_LINKS);
    if !(1..=MAX_LINKS).contains(&limit) {
        return Err(Problem::bad_request(format!("limit must be from 1 to {MAX_LINKS}")));
    }
    if query.after.is_some() && query.from.is_some() {
        return Err(Problem::bad_request("give `after` or `from`, not both"));
    }
    let deadline = Instant::now() + extract::wait(query.wait_ms.unwrap_or(0))?;
    let left = || deadline.saturating_duration_since(Instant::now());
    let end = timeout(BARRIER_TIMEOUT, end_of(app, book)).await.ok().and_then(Result::ok);
    let mut from = query.from.map(|snapshot| Bookmark { snapshot, tip: None });
    loop {
        let at = Horizon { saved: app.saved(), settled: false };
        let current = end.filter(|end| end.snapshot <= at.saved);
        if from.is_none() {
            from = locate(app, book, query.after.unwrap_or_default(), current, at).await?;
        }
        let read = move |db: &Database| match from {
            Some(from) => db.links(book, from, limit, at),
            None => Ok(LinkPage { links: Vec::new(), next: at.saved + 1 }),
        };
        let found = app.read_page(read, |it| it.links.iter().map(decoded_bytes).sum()).await?;
        let mut next = found.next;
        if !found.links.is_empty() || left().is_zero() || app.is_stopping() {
            let caught_up = current.is_some() && next > at.saved;
            return Ok(found.map(|it| Links { links: it.links, caught_up }));
        }
        if next > at.saved {
            // A link that is yet to be located may turn up in history at any time.
            let topic = from.map(|_| app.backend.db.topic_of_book(book));
            next = app.wait_for_more(Vec::from_iter(topic), next, left()).await;
        }
        from = from.map(|from| Bookmark { snapshot: next, ..from });
    }
}

async fn end_of(app: &App, book: Address) -> Result<End> {
    let (snapshot, records) = app.records(vec![book]).await?;
    // In a group, the leader has answered, and this node's history may be a moment behind.
    if let Some(before) = snapshot.checked_sub(1) {
        app.wait_past(before, BARRIER_TIMEOUT).await;
    }
    Ok(End { snapshot, last: records.first().map(|record| record.last).unwrap_or_default() })
}

/// Where the links that follow `after` start. None if there is none so far, and nothing shows
/// whether there should be.
async fn locate(
    app: &App,
    book: Address,
    after: TransferId,
    end: Option<End>,
    at: Horizon,
) -> Result<Option<Bookmark>> {
    // This needs no history, so a reader that has kept up is never told that some is gone.
    if let Some(end) = end.filter(|end| end.last == after) {
        return Ok(Some(Bookmark { snapshot: end.snapshot + 1, tip: None }));
    }
    let tip = EntryId::of_tip(app.head, &book, after);
    match app.read_history(move |db| db.link_at(tip, at)).await {
        Ok(Some(found)) => Ok(Some(found)),
        Err(Problem(error)) if error.code == ErrorCode::DiskFailure => Err(Problem(error)),
        _ if end.is_none() => Ok(None),
        Ok(None) => {
            let message = format!("that book has no saved link {after}: read it from its start");
            Err(Problem::new(ErrorCode::NotFound, message))
        }
        Err(lack) => Err(lack),
    }
}
