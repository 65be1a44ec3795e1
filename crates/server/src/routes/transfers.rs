//! Submitting one transfer, and asking what became of it.

use std::sync::Arc;
use std::time::Instant;

use axum::http::{HeaderMap, header::CONTENT_TYPE};
use axum::routing::{get, post};
use axum::{Extension, Json, extract::State};
use bytes::Bytes;
use headwater_api::{
    ApiError, BINARY, ErrorCode, HexTransfer, RetryAfter, TransferAnswer, WaitQuery, explain,
};
use headwater_format::{Answer, HeadId, Receipt, Refusal, Transfer, TransferId, encode};
use headwater_head::{Reply, Request};
use serde::{Deserialize, de::IgnoredAny};

use crate::addresses::json_transfer;
use crate::app::{Routes, Shared};
use crate::extract::{self, Body, Path, Query};
use crate::problem::{Problem, Result};
use crate::submit_one::await_answer;
use crate::{access::Grant, limited};

const NOT_HERE_YET: Answer = Answer::Refused(Refusal::NotHereYet);
const DEFAULT_WAIT_MS: u64 = 10_000;

pub fn pay_routes() -> Routes {
    Routes::new().route("/v1/transfers", post(submit))
}

pub fn read_routes() -> Routes {
    Routes::new()
        .route("/v1/transfers/{id}", get(lookup))
        .route("/v1/transfers/{id}/receipt", get(receipt))
}

/// Every answer is a 200, so that no HTTP status can be mistaken for a failed payment.
async fn submit(
    State(app): Shared,
    Extension(grant): Extension<Arc<Grant>>,
    Query(query): Query<WaitQuery>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<TransferAnswer>> {
    let wait = extract::wait(query.wait_ms.unwrap_or(DEFAULT_WAIT_MS))?;
    let transfer = encoded_transfer(&headers, body, app.head)?;
    let only_at = limited::may_spend_at(&app, &grant, &transfer).await?;
    if grant.allow_transfers(1) == 0 {
        return Err(Problem::rate_limited("transfers_per_s"));
    }
    let id = Transfer::decode_with_id(&transfer).ok().map(|(id, _)| id);
    let answer = await_answer(&app, transfer.clone(), only_at, wait).await?;
    let answer = limited::mask_answer(&app, &grant, &transfer, answer).await;
    let advice = app.admission.advise([answer].into_iter(), Instant::now());
    let retry_after_ms = advice.map(|wait| RetryAfter::new(wait).ms);
    Ok(Json(TransferAnswer { retry_after_ms, ..TransferAnswer::new(id, answer) }))
}

fn encoded_transfer(headers: &HeaderMap, body: Body, head: HeadId) -> Result<Bytes> {
    #[derive(Deserialize)]
    struct Form {
        hex: Option<IgnoredAny>,
    }
    if headers.get(CONTENT_TYPE).is_some_and(|kind| kind == BINARY) {
        Ok(body.0)
    } else if body.json::<Form>()?.hex.is_some() {
        Ok(body.json::<HexTransfer>()?.hex.into())
    } else {
        Ok(encode(&json_transfer(&body, head)?).into())
    }
}

async fn lookup(
    State(app): Shared,
    Extension(grant): Extension<Arc<Grant>>,
    Path(id): Path<TransferId>,
) -> Result<Json<TransferAnswer>> {
    let answer = limited::mask_lookup(&app, &grant, app.lookup(id).await?).await?;
    Ok(Json(TransferAnswer::new(Some(id), answer)))
}

/// Whether more history would give a receipt, or show that there is none.
fn lacks_history(answer: &Answer) -> bool {
    matches!(*answer, Answer::Saved { .. } | NOT_HERE_YET)
}

async fn receipt(
    State(app): Shared,
    Extension(grant): Extension<Arc<Grant>>,
    Path(id): Path<TransferId>,
) -> Result<Json<Box<Receipt>>> {
    let found = app.ask(Request::Receipt { id }, |reply| match reply {
        Reply::Receipt(found) => Some(found),
        _ => None,
    });
    let answer = match found.await? {
        Ok(mut receipt) => {
            limited::require_own_receipt(&app, &grant, &receipt).await?;
            app.add_descent(&mut receipt.snapshot).await?;
            return Ok(Json(receipt));
        }
        Err(answer) => limited::mask_lookup(&app, &grant, answer).await?,
    };
    let message = format!("this member has no receipt for that transfer: {}", explain(answer));
    let code = match answer {
        _ if lacks_history(&answer) => ErrorCode::NotHereYet,
        Answer::Forgotten => ErrorCode::Pruned,
        _ => ErrorCode::NotSaved,
    };
    let answer = Some(Box::new(TransferAnswer::new(Some(id), answer)));
    Err(Problem(ApiError { answer, ..ApiError::new(code, message) }))
}
