//! An account's record, with the proof of it.

use std::sync::Arc;

use axum::{Extension, Json, extract::State, routing::get};
use headwater_api::ErrorCode;
use headwater_format::{AccountReceipt, HeaderLink};
use headwater_head::{Reply, Request};

use crate::access::Grant;
use crate::addresses::PathAddress;
use crate::app::{Routes, Shared};
use crate::problem::{Problem, Result};

pub fn routes() -> Routes {
    Routes::new().route("/v1/addresses/{address}/account", get(account))
}

async fn account(
    State(app): Shared,
    Extension(grant): Extension<Arc<Grant>>,
    PathAddress(address): PathAddress,
) -> Result<Json<Box<AccountReceipt>>> {
    let receipt = app.ask(Request::Account { address }, |reply| match reply {
        Reply::Account(receipt) => Some(receipt),
        _ => None,
    });
    let mut receipt = receipt.await?.ok_or_else(|| {
        let message = "the headers that prove the record are not here yet: ask again";
        Problem::new(ErrorCode::NotHereYet, message)
    })?;
    let shows_totals = matches!(receipt.snapshot.header(), HeaderLink::Whole(it) if it.number > 0);
    if shows_totals && grant.accounts().is_some() {
        let message = "until the head has upgraded, that proof shows every firm's total";
        return Err(Problem::new(ErrorCode::NotReady, message));
    }
    app.add_descent(&mut receipt.snapshot).await?;
    Ok(Json(receipt))
}
