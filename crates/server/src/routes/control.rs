//! Ending or amending the head, and running a group.

use std::{sync::Arc, time::Duration};

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::{StatusCode, request::Parts};
use axum::routing::{get, post};
use headwater_api::{
    Accepted, Approval, CLOCK_HEADER, Clock, CloseOrder, Confirmation, ErrorCode, GIVEN_HEADER,
    Postponement, Retirement, StayRequest,
};
use headwater_format::HeadId;
use headwater_head::{Failure, ORDER_LIFE_US, Order, Reply, Request};
use headwater_http::{Caller, Connection};
use headwater_ledger_net::now;
use tokio::{sync::oneshot, time::timeout};

use crate::Call;
use crate::app::{App, Routes, Shared, failed};
use crate::extract::Body;
use crate::problem::{Problem, Result};

/// About eight months of 20-second blocks.
const MAX_POSTPONE_BLOCKS: u64 = 1_000_000;
const STATUS_PATIENCE: Duration = Duration::from_secs(1);
const NOT_DURABLE: &str =
    "But the order could not be made durable: a restart, or one lost disk, may undo it";
const MATES_MAY_STAY: &str = ". If this member is a group and has ordered a stay, its other nodes \
                              may still go on with that: give this order again at one of them";
const NO_REPLY: &str = "the member has not answered in time, so the order may or may not hold: see \
                        `headwater status`, or give it again";

/// 200 for an order that is durable, and 202 for one that is only in force.
type Taken = (StatusCode, Json<Accepted>);

/// Those that a node serves before it has opened its data folder.
pub fn routes_without_data() -> Routes {
    Routes::new().route("/v1/clock", get(clock)).route("/v1/head/close", post(close))
}

pub fn routes() -> Routes {
    routes_without_data()
        .route("/v1/head/stay", post(stay))
        .route("/v1/head/end", post(end))
        .route("/v1/head/postpone", post(postpone))
        .route("/v1/head/approve", post(approve))
        .route("/v1/head/take-back", post(take_back))
        .route("/v1/group/hand-over", post(hand_over))
        .route("/v1/group/retire", post(retire))
}

async fn close(State(app): Shared, given: Given, body: Body) -> Result<Taken> {
    let CloseOrder { confirm, least_snapshot } = body.json()?;
    require_confirmation(&app, confirm)?;
    let request = least_snapshot
        .map_or(Request::Close, |least_snapshot| Request::CloseFrom { least_snapshot });
    let window = app.backend.manifest().terms.window_blocks;
    let message = format!("the head is closing; all are paid after the window of {window} blocks");
    let (code, mut accepted) = order(&app, given, request, message).await?;
    if code == StatusCode::ACCEPTED {
        accepted.message += MATES_MAY_STAY;
    }
    // The order is taken, so its answer must come even if the status does not.
    let status = timeout(STATUS_PATIENCE, app.status()).await;
    if let Some(advice) = status.ok().and_then(|it| it.ok()?.exit_fuel_advice()) {
        accepted.message += &format!(". But {advice}");
    }
    Ok((code, accepted))
}

/// The funds key's consent confirms it.
async fn stay(State(app): Shared, given: Given, body: Body) -> Result<Taken> {
    let StayRequest { order: wanted, least_snapshot } = body.json()?;
    let message = format!(
        "the head is closing; it goes on if all {} stayers order the same before the window ends, \
         and `headwater status` shows who has",
        wanted.stayers.0.len()
    );
    order(&app, given, Request::Stay { order: wanted.into(), least_snapshot }, message).await
}

async fn end(State(app): Shared, given: Given, body: Body) -> Result<Taken> {
    require_confirmation(&app, body.json::<Confirmation>()?.confirm)?;
    let message = "this member proposes to end the head; it ends once every member does";
    order(&app, given, Request::End, message.into()).await
}

async fn postpone(State(app): Shared, given: Given, body: Body) -> Result<Taken> {
    let Postponement { blocks } = body.json()?;
    if blocks > MAX_POSTPONE_BLOCKS {
        return Err(Problem::bad_request(format!("blocks must be at most {MAX_POSTPONE_BLOCKS}")));
    }
    let message = format!(
        "a stall will not make this member close in the next {blocks} blocks; every other member \
         still may, and `headwater status` shows the soonest"
    );
    order(&app, given, Request::Postpone { blocks }, message).await
}

async fn approve(State(app): Shared, given: Given, body: Body) -> Result<Taken> {
    let approval: Approval = body.json()?;
    let (reply, prepared) = oneshot::channel();
    let _ = app.backend.preparations.send((approval.manifest.clone(), reply)).await;
    let prepared = prepared.await.unwrap_or_else(|_| Err("the node is stopping".into()));
    prepared
        .map_err(|why| Problem::new(ErrorCode::Conflict, format!("nothing was done: {why}")))?;
    let message =
        "this member proposes the manifest; once every member does, it cannot be called off";
    order(&app, given, Request::Approve(Some(Box::new(approval))), message.into()).await
}

async fn take_back(State(app): Shared, given: Given) -> Result<Taken> {
    let message = "this member proposes no manifest any more; a round that it has sealed already \
                   could still bring agreement, so look at `headwater status`";
    order(&app, given, Request::Approve(None), message.into()).await
}

async fn hand_over(State(app): Shared, given: Given) -> Result<Taken> {
    order(&app, given, Request::HandOver, "the leader is handing over to another node".into()).await
}

async fn retire(State(app): Shared, given: Given, body: Body) -> Result<Taken> {
    let Retirement { node } = body.json()?;
    let message = "that node is retired for good; list a new one in its place in [group.nodes]";
    order(&app, given, Request::Retire { node }, message.into()).await
}

fn require_confirmation(app: &App, confirm: Option<HeadId>) -> Result<()> {
    if confirm == Some(app.head) {
        return Ok(());
    }
    let message = "this ends the head for every member and cannot be undone: \
                   to go ahead, send {\"confirm\": \"HEAD_ID\"} with the id from /v1/status";
    Err(Problem::new(ErrorCode::ConfirmationNeeded, message))
}

async fn order(app: &App, given: Given, request: Request, message: String) -> Result<Taken> {
    match &request {
        Request::Approve(Some(it)) => {
            tracing::warn!(manifest = %it.manifest.hash(), "an admin gave an approval")
        }
        request => tracing::warn!(?request, "an admin gave an order"),
    }
    // A node that was frozen finds the caller's hang-up right behind its order.
    if given.caller.has_hung_up() {
        return Err(Problem::new(
            ErrorCode::Conflict,
            "nothing was done, as the caller has hung up",
        ));
    }
    let is_stay = matches!(request, Request::Stay { .. });
    let (order, (reply, replied)) = (Order::given_at(given.mono_us, request), oneshot::channel());
    let call = async {
        app.backend.calls.send(Call::Order { order, caller: given.caller, reply }).await.ok()?;
        replied.await.ok()
    };
    let silent = |_| Problem::new(ErrorCode::NotReady, NO_REPLY);
    let reply = timeout(Duration::from_micros(ORDER_LIFE_US), call).await.map_err(silent)?;
    let (code, message) = match reply.ok_or_else(Problem::stopping)? {
        Reply::Accepted => (StatusCode::OK, message),
        Reply::AcceptedForNow => (StatusCode::ACCEPTED, format!("{message}. {NOT_DURABLE}")),
        Reply::Failed(failure @ Failure::Unvouched { best }) if is_stay => {
            let text = format!(
                "{failure}. Compare it with your books, or with the other firms' `saved`. To go on \
                 from it, give the order again with `--least-snapshot {best}`"
            );
            return Err(Problem::new(ErrorCode::ConfirmationNeeded, text));
        }
        Reply::Failed(failure) => return Err(failed(failure, app)),
        _ => return Err(Problem::new(ErrorCode::Other, "the member gave no order's reply: a bug")),
    };
    Ok((code, Json(Accepted { message })))
}

async fn clock(State(app): Shared) -> Json<Clock> {
    Json(Clock { now_ms: now().wall_ms, node: app.backend.node.clone() })
}

/// When an order was given: as its header says, or else on its arrival.
struct Given {
    mono_us: u64,
    caller: Caller,
}

impl FromRequestParts<Arc<App>> for Given {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<App>) -> Result<Self> {
        let (now, caller) = (now(), Connection::of(&parts.extensions).caller());
        // A load balancer may have had a mate tell the time, and that one's clock can be far off.
        let is_own = parts.headers.get(CLOCK_HEADER).is_none_or(|it| *it == app.backend.node);
        let Some(given) = parts.headers.get(GIVEN_HEADER).filter(|_| is_own) else {
            return Ok(Self { mono_us: now.mono_us, caller });
        };
        let given_ms: u64 = (given.to_str().ok().and_then(|text| text.parse().ok()))
            .ok_or_else(|| Problem::bad_request("Headwater-Given must be /v1/clock's `now_ms`"))?;
        // The reading was rounded down, and must not date the order before the one that it follows.
        let age_us = now.wall_ms.saturating_sub(given_ms).saturating_sub(1).saturating_mul(1000);
        Ok(Self { mono_us: now.mono_us.saturating_sub(age_us), caller })
    }
}
