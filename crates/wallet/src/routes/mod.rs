//! The wallet's HTTP API. `docs/wallet-openapi.yaml` describes it.

mod assets;
mod causes;
mod forms;
mod holdings;
mod lists;
mod metrics;
mod order_body;
mod orders;
mod other_assets;
pub mod room;
mod senders;
mod statement;
mod status;
mod sub_accounts;
mod tokens;

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state, map_request_with_state};
use axum::response::Response;
use axum::{Extension, Router};
use headwater_client::api::{ApiError, ErrorCode, HEAD_HEADER};
use headwater_format::Address;
use headwater_http::Scope;
use headwater_http::access::{Access, Grant};
use headwater_http::problem::{self, Problem, Result};
use tokio::time::timeout;

use crate::core::Wallet;
use crate::incoming::Part;
use crate::sealed::Sealing;
use crate::state::ServiceState;

type Shared = State<Arc<ServiceState>>;
type Caller = Extension<Arc<Grant>>;
type Routes = Router<Arc<ServiceState>>;

pub fn router(access: &Access, service: Arc<ServiceState>) -> Router {
    let issuer = service.clone();
    let access = access.with_issued(move |token| issuer.sub_accounts.grant(token));
    let whole = status::routes().merge(lists::routes()).merge(metrics::routes());
    let reads = orders::reads().merge(lists::incoming_routes()).merge(holdings::routes());
    let reads = reads.merge(sub_accounts::reads()).merge(statement::routes());
    let orders = orders::routes().merge(sub_accounts::routes());
    let partners = sub_accounts::changes()
        .merge(senders::routes().route_layer(from_fn_with_state(service.clone(), with_room)));
    let in_head = map_request_with_state(service.clone(), require_head);
    let [whole, partners] = [whole, partners].map(|it| it.layer(in_head.clone()));
    let [orders, reads] = [orders, reads]
        .map(|it| it.route_layer(from_fn_with_state(service.clone(), for_customers)));
    let all = status::open_routes()
        .merge(access.guard(Scope::Read, whole))
        .merge(access.guard(Scope::Pay, partners))
        .merge(access.guard_by_account(Scope::Read, reads))
        .merge(access.guard_by_account(Scope::Pay, orders));
    problem::with_fallbacks(all).with_state(service)
}

/// All the checks of the routes that a customer may call. They are one layer, as each layer costs a
/// lone order about a twentieth of its CPU.
async fn for_customers(
    service: Shared,
    Extension(grant): Caller,
    request: Request,
    next: Next,
) -> Result<Response> {
    let request = require_head(service.clone(), request).await?;
    let (request, _share) = service.hold_body(request).await?;
    match service.sub_accounts.origin(&grant) {
        Some(made) => Box::pin(tokens::refuse_replaced(&service, made, request, next)).await,
        None => Ok(next.run(request).await),
    }
}

async fn with_room(State(service): Shared, request: Request, next: Next) -> Result<Response> {
    let (request, _share) = service.hold_body(request).await?;
    Ok(next.run(request).await)
}

/// An id means nothing in another head, where it could be paid once more.
async fn require_head(State(service): Shared, request: Request) -> Result<Request> {
    let head = service.core.members.head;
    match request.headers().get(HEAD_HEADER).is_none_or(|named| *named == head.to_string()) {
        true => Ok(request),
        false => {
            Err(ApiError::elsewhere(head, format!("this wallet is in another head, {head}")).into())
        }
    }
}

impl ServiceState {
    /// An account's name, and its address or a sub-account's. If the token may use only one, it needs
    /// to name neither.
    fn address(
        &self,
        grant: &Grant,
        name: Option<&str>,
        sub: Option<NonZeroU32>,
    ) -> Result<(&str, Address)> {
        let within = |account| {
            grant.accounts().into_iter().flatten().filter(move |it| it.account() == account)
        };
        let all = self.accounts.iter().map(|(name, account)| (name.as_str(), account.address));
        let own = all
            .filter(|(_, address)| grant.accounts().is_none() || within(*address).next().is_some());
        let account = match name {
            Some(name) => own.clone().find(|(known, _)| *known == name),
            None => own.clone().next().filter(|_| own.clone().count() == 1),
        };
        let (name, account) = account.ok_or_else(|| {
            bad(format!("`account` must be one of {:?}", own.map(|it| it.0).collect::<Vec<_>>()))
        })?;
        let only = within(account).next().filter(|_| within(account).count() == 1);
        let address = sub.map_or(*only.unwrap_or(&account), |sub| account.sub_account(sub.get()));
        grant.require_account(&address).map(|()| (name, address))
    }

    /// For what a sub-account's token may not do.
    fn whole_account(&self, grant: &Grant, name: Option<&str>) -> Result<(&str, Address)> {
        let (name, address) = self.address(grant, name, None)?;
        grant.require_account(&address.account()).map(|()| (name, address.account()))
    }

    /// An account's name, and the part of it that `sub` names: a number, or `all`.
    fn part(&self, grant: &Grant, name: Option<&str>, sub: Option<&str>) -> Result<(&str, Part)> {
        if sub == Some("all") {
            return Ok((self.whole_account(grant, name)?.0, Part::All));
        }
        let sub = sub.map(str::parse).transpose();
        let sub = sub.map_err(|_| bad("`sub` is a sub-account's number, or `all`"))?;
        let (name, address) = self.address(grant, name, sub)?;
        self.require_open(address)?;
        Ok((
            name,
            if address.is_sub_account() { Part::SubAccount(address.number) } else { Part::Own },
        ))
    }

    fn sealing(&self, grant: &Grant, name: &str) -> Sealing {
        let first_seen = self.core.members.verifier.first_seen().unwrap_or(u64::MAX);
        Sealing {
            plain_through: grant.accounts().map(|_| first_seen),
            ..self.accounts[name].sealing
        }
    }

    fn require_open(&self, address: Address) -> Result<()> {
        if address.is_sub_account() && self.sub_accounts.get(address).is_none() {
            let message =
                format!("`sub`: sub-account {} is not open in this wallet", address.number);
            return Err(Problem::new(ErrorCode::NotFound, message));
        }
        Ok(())
    }

    /// Whether all that was saved before the call is now read.
    async fn read_book(&self, patience: Duration) -> Result<bool> {
        match timeout(patience, self.core.read_book()).await {
            Ok(read) => read.map(|()| true).ok_or_else(stopping),
            Err(_) => Ok(false),
        }
    }

    async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut Wallet) -> T + Send + 'static,
    ) -> Result<T> {
        self.core.inspect(look).await.ok_or_else(stopping)
    }
}

fn bad(message: impl Into<String>) -> Problem {
    Problem::new(ErrorCode::BadRequest, message)
}

fn unreadable(why: std::io::Error) -> Problem {
    Problem::new(ErrorCode::DiskFailure, format!("cannot read the journal: {why}"))
}

fn stopping() -> Problem {
    let message = "the wallet is stopping, and may have taken this: send it again later";
    Problem::new(ErrorCode::Stopping, message)
}
