//! Who has what, behind the read barrier.

use std::sync::Arc;

use axum::{Extension, Json, extract::State, routing::get};
use headwater_api::{
    Accounts, AccountsQuery, Balance, BalanceQuery, Barrier, Entries, FanoutPage, Horizon,
    HorizonQuery, OwnerBalance, PageQuery, Unspent,
};
use headwater_format::PublicKey;
use headwater_head::{ReadValue, Reply, Request};

use crate::access::Grant;
use crate::addresses::PathAddress;
use crate::app::{Routes, Shared};
use crate::extract::{self, Path, Query};
use crate::limited::cursors::Seal;
use crate::problem::{Problem, Result};

pub fn routes() -> Routes {
    Routes::new()
        .route("/v1/barrier", get(barrier))
        .route("/v1/horizon", get(horizon))
        .route("/v1/addresses/{address}/balance", get(balance))
        .route("/v1/addresses/{address}/entries", get(entries))
        .route("/v1/owners/{owner}/balance", get(owner_balance))
        .route("/v1/owners/{owner}/accounts", get(accounts))
        .route("/v1/owners/{owner}/page", get(fanout_page))
}

async fn barrier(State(app): Shared) -> Result<Json<Barrier>> {
    Ok(Json(Barrier { snapshot: app.barrier().await? }))
}

async fn horizon(State(app): Shared, Query(query): Query<HorizonQuery>) -> Result<Json<Horizon>> {
    app.ask(
        Request::Horizon { until_ms: query.until_ms.unwrap_or(u64::MAX) },
        |reply| match reply {
            Reply::Horizon(horizon) => Some(Json(horizon)),
            _ => None,
        },
    )
    .await
}

async fn balance(
    State(app): Shared,
    PathAddress(address): PathAddress,
    Query(query): Query<BalanceQuery>,
) -> Result<Json<Balance>> {
    let request = match query.sub_accounts && !address.is_sub_account() {
        true => Request::AccountBalance { account: address },
        false => Request::Balance { address },
    };
    app.read(request, |snapshot, value| {
        let ReadValue::Balance { amount, entries } = value else { return None };
        Some(Json(Balance { snapshot, address, amount, entries }))
    })
    .await
}

async fn entries(
    State(app): Shared,
    Extension(grant): Extension<Arc<Grant>>,
    PathAddress(address): PathAddress,
    Query(PageQuery { after, limit }): Query<PageQuery>,
) -> Result<Json<Entries>> {
    let seal = grant.accounts().map(|_| Seal { key: &app.backend.cursor_key, address });
    let (after, limit) = (open_cursor(after, seal.as_ref())?, extract::limit(limit)?);
    app.read(Request::Entries { address, after, limit }, |snapshot, value| {
        let ReadValue::Entries { entries, next } = value else { return None };
        let entries = entries.into_iter().map(|(id, amount)| Unspent { id, amount }).collect();
        let next = next.map(|next| seal.map_or(next.into(), |seal| seal.close(next)));
        Some(Json(Entries { snapshot, entries, next }))
    })
    .await
}

fn open_cursor(after: Option<u128>, seal: Option<&Seal>) -> Result<Option<u64>> {
    let open = |after: u128| seal.map_or(after.try_into().ok(), |seal| seal.open(after));
    let unknown = "this member never gave such a token that cursor: start the list again";
    after.map(|after| open(after).ok_or_else(|| Problem::bad_request(unknown))).transpose()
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
    Query(AccountsQuery { after, limit, sub_accounts }): Query<AccountsQuery>,
) -> Result<Json<Accounts>> {
    let (after, limit) = (open_cursor(after, None)?, extract::limit(limit)?);
    app.read(Request::Accounts { owner, after, limit, sub_accounts }, |snapshot, value| {
        let ReadValue::Accounts { accounts, next } = value else { return None };
        Some(Json(Accounts { snapshot, accounts, next: next.map(Into::into) }))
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
