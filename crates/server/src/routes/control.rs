//! Ending or amending the head, and running a group.

use std::time::Duration;

use axum::http::StatusCode;
use axum::{Json, extract::State, routing::post};
use headwater_api::{
    Accepted, Approval, CloseOrder, Confirmation, ErrorCode, Postponement, Retirement,
};
use headwater_format::HeadId;
use headwater_head::{Reply, Request};
use tokio::time::timeout;

use crate::app::{App, Routes, Shared};
use crate::extract::Body;
use crate::problem::{Problem, Result};

/// About eight months of 20-second blocks.
const MAX_POSTPONE_BLOCKS: u64 = 1_000_000;
const STATUS_PATIENCE: Duration = Duration::from_secs(1);
const NOT_DURABLE: &str =
    "But the order could not be made durable: a restart, or one lost disk, may undo it";

/// 200 for an order that is durable, and 202 for one that is only in force.
type Taken = (StatusCode, Json<Accepted>);

pub fn routes() -> Routes {
    Routes::new()
        .route("/v1/head/close", post(close))
        .route("/v1/head/end", post(end))
        .route("/v1/head/postpone", post(postpone))
        .route("/v1/head/approve", post(approve))
        .route("/v1/head/take-back", post(take_back))
        .route("/v1/group/hand-over", post(hand_over))
        .route("/v1/group/retire", post(retire))
}

pub async fn close(State(app): Shared, body: Body) -> Result<Taken> {
    let CloseOrder { confirm, least_snapshot } = body.json()?;
    require_confirmation(&app, confirm)?;
    let request = least_snapshot
        .map_or(Request::Close, |least_snapshot| Request::CloseFrom { least_snapshot });
    let window = app.backend.manifest().terms.window_blocks;
    let message = format!("the head is closing; all are paid after the window of {window} blocks");
    let (code, mut accepted) = order(&app, request, message).await?;
    // The order is taken, so its answer must come even if the status does not.
    let status = timeout(STATUS_PATIENCE, app.status()).await;
    if let Some(advice) = status.ok().and_then(|it| it.ok()?.exit_fuel_advice()) {
        accepted.message += &format!(". But {advice}");
    }
    Ok((code, accepted))
}

async fn end(State(app): Shared, body: Body) -> Result<Taken> {
    require_confirmation(&app, body.json::<Confirmation>()?.confirm)?;
    let message = "this member proposes to end the head; it ends once every member does";
    order(&app, Request::End, message.into()).await
}

async fn postpone(State(app): Shared, body: Body) -> Result<Taken> {
    let Postponement { blocks } = body.json()?;
    if blocks > MAX_POSTPONE_BLOCKS {
        return Err(Problem::bad_request(format!("blocks must be at most {MAX_POSTPONE_BLOCKS}")));
    }
    let message = format!(
        "a stall will not make this member close in the next {blocks} blocks; every other member \
         still may, and `headwater status` shows the soonest"
    );
    order(&app, Request::Postpone { blocks }, message).await
}

async fn approve(State(app): Shared, body: Body) -> Result<Taken> {
    let approval: Approval = body.json()?;
    let (reply, prepared) = tokio::sync::oneshot::channel();
    let _ = app.backend.preparations.send((approval.manifest.clone(), reply)).await;
    let prepared = prepared.await.unwrap_or_else(|_| Err("the node is stopping".into()));
    prepared
        .map_err(|why| Problem::new(ErrorCode::Conflict, format!("nothing was done: {why}")))?;
    let message =
        "this member proposes the manifest; once every member does, it cannot be called off";
    order(&app, Request::Approve(Some(Box::new(approval))), message.into()).await
}

async fn take_back(State(app): Shared) -> Result<Taken> {
    let message = "this member proposes no manifest any more; a round that it has sealed already \
                   could still bring agreement, so look at `headwater status`";
    order(&app, Request::Approve(None), message.into()).await
}

async fn hand_over(State(app): Shared) -> Result<Taken> {
    order(&app, Request::HandOver, "the leader is handing over to another node".into()).await
}

async fn retire(State(app): Shared, body: Body) -> Result<Taken> {
    let Retirement { node } = body.json()?;
    let message = "that node is retired for good; list a new one in its place in [group.nodes]";
    order(&app, Request::Retire { node }, message.into()).await
}

fn require_confirmation(app: &App, confirm: Option<HeadId>) -> Result<()> {
    if confirm == Some(app.head) {
        return Ok(());
    }
    let message = "this ends the head for every member and cannot be undone: \
                   to go ahead, send {\"confirm\": \"HEAD_ID\"} with the id from /v1/status";
    Err(Problem::new(ErrorCode::ConfirmationNeeded, message))
}

async fn order(app: &App, request: Request, message: String) -> Result<Taken> {
    match &request {
        Request::Approve(Some(it)) => {
            tracing::warn!(manifest = %it.manifest.hash(), "an admin gave an approval")
        }
        request => tracing::warn!(?request, "an admin gave an order"),
    }
    let accepted = |reply| match reply {
        Reply::Accepted => Some((StatusCode::OK, message)),
        Reply::AcceptedForNow => Some((StatusCode::ACCEPTED, format!("{message}. {NOT_DURABLE}"))),
        _ => None,
    };
    let (code, message) = app.ask(request, accepted).await?;
    Ok((code, Json(Accepted { message })))
}
