//! Each change to a sub-account's token is a link, and a token is good only while its link is the
//! newest of those in an open head. So no journal has a say in whether one was taken away.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::Request;
use axum::http::HeaderMap;
use axum::middleware::Next;
use axum::response::Response;
use headwater_book::{Action, Refusal};
use headwater_client::api::{AS_OF_HEADER, ErrorCode};
use headwater_format::Address;
use headwater_http::access::Grant;
use headwater_http::problem::{Problem, Result};
use headwater_http::{Scope, TokenId};
use tokio::time::{Instant, sleep};

use super::sub_accounts::change;
use super::{ServiceState, bad, stopping, unreadable};
use crate::core::{Handle, Wallet};
use crate::explain_refusal;
use crate::sub_accounts::TokenChange;

const PATIENCE: Duration = Duration::from_secs(10);
const PROBE_PAUSE: Duration = Duration::from_millis(100);

/// Gives a change up when its request ends, also if the caller has hung up.
struct Asking(Handle, TokenChange);

impl Drop for Asking {
    fn drop(&mut self) {
        let (core, change) = (self.0.clone(), self.1.id());
        tokio::spawn(async move { core.inspect(move |wallet| wallet.abandon(change)).await });
    }
}

pub async fn refuse_replaced(
    service: &ServiceState,
    made: TokenChange,
    request: Request,
    next: Next,
) -> Result<Response> {
    require_newest(service, made).await?;
    let is_read = request.method().is_safe();
    let response = next.run(request).await;
    // Another wallet may have taken the token away while the request waited.
    if is_read && response.status().is_success() {
        require_newest(service, made).await?;
    }
    Ok(response)
}

async fn require_newest(service: &ServiceState, made: TokenChange) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    let is_newest = loop {
        if service.name_of(made.address).is_none() {
            break Ok(false);
        }
        if !service.read_book(deadline.saturating_duration_since(Instant::now())).await? {
            break Err(Refusal::CatchingUp);
        }
        let look = move |wallet: &mut Wallet| {
            let verdict = made.is_newest(wallet)?;
            Ok((verdict != Ok(true) || wallet.prove_present()).then_some(verdict))
        };
        match service.inspect(look).await?.map_err(unreadable)? {
            Some(verdict) => break verdict,
            None if Instant::now() >= deadline => break Err(Refusal::CatchingUp),
            None => sleep(PROBE_PAUSE).await,
        }
    };
    let why = match is_newest {
        Ok(true) => return Ok(()),
        Ok(false) => "this token has been taken away",
        Err(Refusal::Settled) => "this token has ended, as its head has settled: ask for a new one",
        Err(Refusal::HistoryGone { .. }) => {
            "this token may have been taken away in history that is gone: ask for a new one"
        }
        // The details are the firm's, and not its customers'.
        Err(_) => {
            let message = "this wallet cannot check the token now: try its partner, or again later";
            return Err(Problem::new(ErrorCode::NotReady, message));
        }
    };
    Err(Problem::new(ErrorCode::Unauthorized, why))
}

/// Refuses the token, and ends its orders.
async fn drop_token(
    service: Arc<ServiceState>,
    address: Address,
    as_of: Option<u64>,
) -> Result<()> {
    change(&service, move |all| all.drop_token(address, as_of)).await?;
    let dropped = service.sub_accounts.dropped_token(address);
    service.inspect(move |wallet| dropped.into_iter().for_each(|it| wallet.drop_token(it))).await
}

/// Succeeds once no wallet takes an earlier token.
pub async fn replace(
    service: &Arc<ServiceState>,
    grant: &Grant,
    address: Address,
    token: Option<(TokenId, Scope)>,
    headers: &HeaderMap,
) -> Result<()> {
    if !grant.has_no_limits() {
        let why = "a customer's token would outlast and outrun this one: use a token with no \
                   `accounts`, and no lowered rate";
        return Err(Problem::new(ErrorCode::Forbidden, why));
    }
    let as_of = headers.get(AS_OF_HEADER).map(|it| it.to_str().ok()?.parse().ok());
    let is_bad = || bad(format!("`{AS_OF_HEADER}` is the status's `book_snapshot`"));
    let as_of: Option<u64> = as_of.map(|it| it.ok_or_else(is_bad)).transpose()?;
    // As a task, so that a caller who hangs up cannot stop it halfway.
    tokio::spawn(drop_token(service.clone(), address, as_of)).await.map_err(|_| stopping())??;
    let new = service.inspect(move |wallet| TokenChange::begin(wallet, address)).await?;
    let _asking = Asking(service.core.clone(), new);
    if let Some(snapshot) = as_of {
        service.inspect(move |wallet| wallet.limit_change(new.id(), snapshot)).await?;
    }
    let request = headwater_book::Request {
        created_at_ms: Some(new.time_ms()),
        ..headwater_book::Request::new(new.id().text(), Action::Cancel)
    };
    let reply = service.settle(grant, &[request], Instant::now() + PATIENCE).await?.remove(0);
    if service.inspect(|it| it.is_settled()).await? {
        let why = "the head has settled, which ends all its tokens: make this one in the next head";
        return token.map_or(Ok(()), |_| Err(Problem::new(ErrorCode::Conflict, why)));
    }
    if as_of.is_some() && reply == Err(Refusal::Busy) {
        let why = "another change of this token has come in between: if this one is still wanted, make it anew";
        return Err(Problem::new(ErrorCode::Conflict, why));
    }
    match reply.map_err(|refusal| explain_refusal("", &refusal))?.state {
        headwater_book::State::Ended { snapshot: Some(snapshot), .. } => {
            change(service, move |all| all.set_token(new, snapshot, token)).await
        }
        _ => Err(Problem::new(
            ErrorCode::NotReady,
            "this wallet refuses the old token, and the head has yet to record that for any other: \
             send the request again",
        )),
    }
}
