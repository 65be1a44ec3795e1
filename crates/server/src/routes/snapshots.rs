//! Saved snapshots, one at a time or from a cursor.

use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use axum::{Json, extract::State, routing::get};
use headwater_api::{AncestorsQuery, ErrorCode, SnapshotsQuery};
use headwater_format::{Ancestor, Certificate, SnapshotReceipt};
use headwater_head::{Reply, Request};
use headwater_store::Horizon;

use crate::app::{App, Routes, Shared};
use crate::extract::{self, Path, Query};
use crate::problem::{Problem, Result};

pub fn routes() -> Routes {
    Routes::new()
        .route("/v1/snapshots", get(list))
        .route("/v1/snapshots/latest", get(latest))
        .route("/v1/snapshots/{number}", get(by_number))
        .route("/v1/snapshots/{number}/ancestors", get(ancestors))
        .route("/v1/snapshots/{number}/receipt", get(receipt))
        .route("/v1/history", get(history))
}

async fn latest(State(app): Shared) -> Result<Json<Certificate>> {
    app.latest_certificate().await.map(Json)
}

async fn by_number(State(app): Shared, Path(number): Path<u64>) -> Result<Json<Certificate>> {
    saved_through(&app, number).await?;
    app.certificate(number).await.map(Json)
}

async fn receipt(
    State(app): Shared,
    Path(snapshot): Path<u64>,
) -> Result<Json<Box<SnapshotReceipt>>> {
    saved_through(&app, snapshot).await?;
    if snapshot > 0 {
        // This tells history that is gone from history that is on its way.
        app.read_history(move |db| db.saved_header(snapshot)).await?;
    }
    let receipt = app.ask(Request::SnapshotReceipt { snapshot }, |reply| match reply {
        Reply::SnapshotReceipt(receipt) => Some(receipt),
        _ => None,
    });
    let mut receipt = receipt.await?.ok_or_else(|| {
        let message = "the headers that show it saved are not here yet: ask again";
        Problem::new(ErrorCode::NotHereYet, message)
    })?;
    app.add_descent(&mut receipt.snapshot).await?;
    Ok(Json(receipt))
}

/// Another member may have told the client of `last` a moment before this one knows that it is saved.
pub async fn saved_through(app: &App, last: u64) -> Result<Horizon> {
    if last > app.saved() && last > app.barrier().await? {
        let message = format!("snapshot {last} is not saved yet: try again later");
        return Err(Problem::new(ErrorCode::NotSaved, message));
    }
    Ok(Horizon { saved: app.saved().max(last), settled: false })
}

async fn ancestors(
    State(app): Shared,
    Path(from): Path<u64>,
    Query(AncestorsQuery { to }): Query<AncestorsQuery>,
) -> Result<Json<Vec<Ancestor>>> {
    app.ancestors(from, to).await.map(Json)
}

async fn list(State(app): Shared, Query(query): Query<SnapshotsQuery>) -> Result<Response> {
    let limit = extract::limit(query.limit)?;
    let (after, saved) = await_range(&app, query).await?;
    let snapshots = app.certificates(after, saved, limit).await?;
    app.write_page(snapshots, |it| Json(it).into_response()).await
}

async fn history(
    State(app): Shared,
    Query(query): Query<SnapshotsQuery>,
    headers: HeaderMap,
) -> Result<Response> {
    let limit = extract::limit(query.limit)?;
    let (after, saved) = await_range(&app, query).await?;
    let history = app.history(after, saved, limit).await?;
    app.json_or_binary(&headers, history).await
}

/// The number to start after, and the newest saved one.
pub async fn await_range(app: &App, query: SnapshotsQuery) -> Result<(u64, u64)> {
    let wait = extract::wait(query.wait_ms.unwrap_or(0))?;
    let (after, known_saved) = match query.after {
        Some(after) => (after, 0),
        None => app.barrier().await.map(|newest| (newest.saturating_sub(1), newest))?,
    };
    app.wait_past(after, wait).await;
    Ok((after, app.saved().max(known_saved)))
}
