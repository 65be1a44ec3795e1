//! Opening customers' sub-accounts, and their balances and tokens.

use std::num::NonZeroU32;
use std::sync::Arc;

use axum::routing::{get, post};
use axum::{Extension, Json, extract::State, http::HeaderMap};
use headwater_book::{Refusal, Standing};
use headwater_client::api::ErrorCode;
use headwater_format::{Address, HeadAddress, Sum};
use headwater_http::extract::{self, Body, Path, Query};
use headwater_http::problem::{Problem, Result};
use headwater_http::{Scope, Token};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::task::spawn_blocking;

use super::{Caller, Routes, ServiceState, Shared, bad, stopping, tokens, unreadable};
use crate::core::Wallet;
use crate::explain_refusal;
use crate::sub_accounts::{MAX_AT_ONCE, SubAccounts, TokenChange, id_prefix};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Opening {
    account: Option<String>,
    subs: Vec<NonZeroU32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TokenRequest {
    account: Option<String>,
    scope: Scope,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AccountQuery {
    account: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ListQuery {
    account: Option<String>,
    from: Option<u32>,
    limit: Option<usize>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ChangesQuery {
    instance: String,
    count: usize,
}

#[derive(Serialize)]
struct Shown {
    account: String,
    sub: u32,
    address: HeadAddress,
    #[serde(skip_serializing_if = "Option::is_none")]
    available: Option<Option<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    assets: Option<Option<Vec<Sum>>>,
    token_scope: Option<Scope>,
    id_prefix: String,
}

pub fn routes() -> Routes {
    Routes::new()
        .route("/v1/sub-accounts", post(open))
        .route("/v1/sub-accounts/{sub}/token", post(make_token).delete(remove_token))
}

pub fn reads() -> Routes {
    Routes::new().route("/v1/sub-accounts", get(list)).route("/v1/sub-accounts/{sub}", get(one))
}

/// For the partner.
pub fn changes() -> Routes {
    let changes = async |State(service): Shared, Query(query): Query<ChangesQuery>| {
        let count = if query.instance == service.instance { query.count } else { 0 };
        let (changes, count) = service.sub_accounts.changes(count);
        Json(json!({ "instance": service.instance, "changes": changes, "count": count }))
    };
    Routes::new().route("/v1/sub-account-changes", get(changes))
}

async fn open(State(service): Shared, Extension(grant): Caller, body: Body) -> Result<Json<Value>> {
    let Opening { account, subs } = body.json()?;
    let (name, account) = service.whole_account(&grant, account.as_deref())?;
    if !(1..=MAX_AT_ONCE).contains(&subs.len()) {
        return Err(bad(format!("`subs` has from 1 to {MAX_AT_ONCE} numbers")));
    }
    let numbers: Vec<_> = subs.iter().map(|it| it.get()).collect();
    change(&service, move |all| all.open(account, &numbers)).await?;
    let addresses: Vec<_> = subs.iter().map(|it| account.sub_account(it.get())).collect();
    Ok(Json(json!({ "sub_accounts": service.show_subs(name, &addresses).await? })))
}

async fn make_token(
    State(service): Shared,
    Extension(grant): Caller,
    Path(sub): Path<NonZeroU32>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Value>> {
    let TokenRequest { account, scope } = body.json()?;
    let (name, account) = service.whole_account(&grant, account.as_deref())?;
    let address = account.sub_account(sub.get());
    service.require_open(address)?;
    if scope > Scope::Pay {
        return Err(bad("`scope` is `read` or `pay`"));
    }
    let token = Token::generate();
    let id = token.id();
    tokens::replace(&service, &grant, address, Some((id, scope)), &headers).await?;
    Ok(Json(json!({
        "account": name, "sub": sub,
        "token": token.secret(), "scope": scope, "id_prefix": id_prefix(address),
    })))
}

async fn remove_token(
    State(service): Shared,
    Extension(grant): Caller,
    Path(sub): Path<NonZeroU32>,
    Query(query): Query<AccountQuery>,
    headers: HeaderMap,
) -> Result<Json<Shown>> {
    let (name, account) = service.whole_account(&grant, query.account.as_deref())?;
    let address = account.sub_account(sub.get());
    service.require_open(address)?;
    tokens::replace(&service, &grant, address, None, &headers).await?;
    Ok(Json(service.show_subs(name, &[address]).await?.remove(0)))
}

/// A standby refuses it, so that it takes effect at once where payments are made.
pub async fn change<T: Send + 'static>(
    service: &Arc<ServiceState>,
    change: impl FnOnce(&SubAccounts) -> anyhow::Result<T> + Send + 'static,
) -> Result<T> {
    if service.inspect(|wallet| wallet.standing()).await? == Standing::StandingBy {
        return Err(explain_refusal("", &Refusal::StandingBy).into());
    }
    let service = service.clone();
    let written = spawn_blocking(move || change(&service.sub_accounts)).await;
    written.map_err(|_| stopping())?.map_err(|why| {
        Problem::new(ErrorCode::DiskFailure, format!("cannot write the journal: {why:#}"))
    })
}

async fn list(
    State(service): Shared,
    Extension(grant): Caller,
    Query(query): Query<ListQuery>,
) -> Result<Json<Value>> {
    let (name, account) = service.whole_account(&grant, query.account.as_deref())?;
    let limit = extract::limit(query.limit)?;
    let mut numbers = service.sub_accounts.numbers(account, query.from.unwrap_or(0), limit + 1);
    let next = numbers.drain(limit.min(numbers.len())..).next();
    let addresses = numbers.into_iter().map(|it| account.sub_account(it)).collect();
    let _turn = service.reads.take(grant.as_ref().into()).await;
    Ok(Json(json!({ "sub_accounts": service.with_balances(name, addresses).await?, "next": next })))
}

async fn one(
    State(service): Shared,
    Extension(grant): Caller,
    Path(sub): Path<NonZeroU32>,
    Query(query): Query<AccountQuery>,
) -> Result<Json<Shown>> {
    let (name, address) = service.address(&grant, query.account.as_deref(), Some(sub))?;
    service.require_open(address)?;
    let _turn = service.reads.take(grant.as_ref().into()).await;
    Ok(Json(service.with_balances(name, vec![address]).await?.remove(0)))
}

impl ServiceState {
    async fn show_subs(&self, name: &str, addresses: &[Address]) -> Result<Vec<Shown>> {
        let tokens: Vec<_> = addresses.iter().map(|it| self.sub_accounts.token(*it)).collect();
        let scopes = move |wallet: &mut Wallet| {
            let scope = |token: Option<(TokenChange, Scope)>| {
                let Some((made, scope)) = token else { return Ok(None) };
                Ok(match made.is_newest(wallet)? {
                    Ok(false) | Err(Refusal::Settled | Refusal::HistoryGone { .. }) => None,
                    _ => Some(scope),
                })
            };
            tokens.into_iter().map(scope).collect::<std::io::Result<Vec<_>>>()
        };
        let scopes = self.inspect(scopes).await?.map_err(unreadable)?;
        let show = |(&address, token_scope): (&Address, _)| Shown {
            account: name.into(),
            sub: address.number,
            address: address.named(self.core.members.head),
            available: None,
            assets: None,
            token_scope,
            id_prefix: id_prefix(address),
        };
        Ok(addresses.iter().zip(scopes).map(show).collect())
    }

    async fn with_balances(&self, name: &str, addresses: Vec<Address>) -> Result<Vec<Shown>> {
        let patience = super::status::BALANCE_PATIENCE * 10;
        let (funds, assets) =
            tokio::join!(self.funds(&addresses, patience), self.other_assets(&addresses, patience));
        let funds = funds?.into_iter().zip(assets);
        let show = |(shown, (funds, assets)): (Shown, (headwater_book::Funds, _))| Shown {
            assets: Some(assets),
            available: Some(funds.available.map(|it| it.to_string())),
            ..shown
        };
        Ok(self.show_subs(name, &addresses).await?.into_iter().zip(funds).map(show).collect())
    }
}
