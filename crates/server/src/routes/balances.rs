//! Who has what, behind the read barrier.

use axum::{Json, extract::State, routing::get};
use headwater_api::{
    Accounts, Balance, Barrier, Entries, FanoutPage, OwnerBalance, PageQuery, Unspent,
};
use headwater_format::PublicKey;
use headwater_head::{ReadValue, Request};

use crate::addresses::PathAddress;
use crate::app::{Routes, Shared};
use crate::extract::{self, Path, Query};
use crate::problem::Result;

pub fn routes() -> Routes {
    Routes::new()
        .route("/v1/barrier", get(barrier))
        .route("/v1/addresses/{address}/balance", get(balance))
        .route("/v1/addresses/{address}/entries", get(entries))
        .route("/v1/owners/{owner}/balance", get(owner_balance))
        .route("/v1/owners/{owner}/accounts", get(accounts))
        .route("/v1/owners/{owner}/page", get(fanout_page))
}

async fn barrier(State(app): Shared) -> Result<Json<Barrier>> {
    Ok(Json(Barrier { snapshot: app.barrier().await? }))
}

async fn balance(State(app): Shared, PathAddress(address): PathAddress) -> Result<Json<Balance>> {
    app.read(Request::Balance { address }, |snapshot, value| {
        let ReadValue::Balance { amount, entries } = value else { return None };
        Some(Json(Balance { snapshot, address, amount, entries }))
    })
    .await
}

async fn entries(
    State(app): Shared,
    PathAddress(address): PathAddress,
    Query(PageQuery { after, limit }): Query<PageQuery>,
) -> Result<Json<Entries>> {
    let limit = extract::limit(limit)?;
    app.read(Request::Entries { address, after, limit }, |snapshot, value| {
        let ReadValue::Entries { entries, next } = value else { return None };
        let entries = entries.into_iter().map(|(id, amount)| Unspent { id, amount }).collect();
        Some(Json(Entries { snapshot, entries, next }))
    })
    .await
}

async fn owner_balance(
    State(app): Shared,
    Path(owner): Path<PublicKey>,
) -> Result<Json<OwnerBalance>> {
    app.read(Request::OwnerTotal { owner }, |snapshot, value| {
        let ReadValue::OwnerTotal(amount) = value else { return None };
        Some(Json(OwnerBalance { snapshot, owner, amount }))
    })
    .await
}

async fn accounts(
    State(app): Shared,
    Path(owner): Path<PublicKey>,
    Query(PageQuery { after, limit }): Query<PageQuery>,
) -> Result<Json<Accounts>> {
    let limit = extract::limit(limit)?;
    app.read(Request::Accounts { owner, after, limit }, |snapshot, value| {
        let ReadValue::Accounts { accounts, next } = value else { return None };
        Some(Json(Accounts { snapshot, accounts, next }))
    })
    .await
}

async fn fanout_page(State(app): Shared, Path(owner): Path<PublicKey>) -> Result<Json<FanoutPage>> {
    app.read(Request::Page { owner }, |snapshot, value| {
        let ReadValue::Page(page) = value else { return None };
        Some(Json(FanoutPage { snapshot, page }))
    })
    .await
}
