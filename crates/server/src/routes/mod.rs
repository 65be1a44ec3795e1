//! Every route, and the scope that it needs.

mod balances;
mod control;
mod funding;
mod health;
pub mod page;
mod payments;
mod prometheus;
mod rounds;
mod snapshots;
mod status;
mod transfers;
mod websocket;

use std::sync::Arc;

use axum::extract::{MatchedPath, Request};
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::Response;

use crate::app::{App, Routes};
use crate::budget::charge_token;
use crate::limited::keep_to_accounts;
use crate::{Scope, extract, problem};

/// How the routes end that take query parameters. Those refuse unknown ones themselves.
const WITH_QUERY: [&str; 8] = [
    "/transfers",
    "/entries",
    "/accounts",
    "/snapshots",
    "/history",
    "/rounds",
    "/payments",
    "/stream",
];

pub fn router(app: Arc<App>) -> axum::Router {
    let charge = from_fn_with_state(app.clone(), charge_token);
    let guard = |scope, routes: Routes| {
        let routes = routes.route_layer(from_fn(refuse_stray_query));
        let routes = routes.route_layer(charge.clone()).route_layer(from_fn(keep_to_accounts));
        app.access.guard_by_account(scope, routes)
    };
    let reads = status::routes()
        .merge(prometheus::routes())
        .merge(transfers::read_routes())
        .merge(balances::routes())
        .merge(snapshots::routes())
        .merge(rounds::routes())
        .merge(payments::routes())
        .merge(funding::routes())
        .merge(websocket::routes());
    let all = health::routes()
        .merge(page::routes())
        .merge(guard(Scope::Read, reads))
        .merge(guard(Scope::Pay, transfers::pay_routes()))
        .merge(guard(Scope::Admin, control::routes()));
    problem::with_fallbacks(all).with_state(app)
}

async fn refuse_stray_query(
    route: MatchedPath,
    request: Request,
    next: Next,
) -> problem::Result<Response> {
    if !WITH_QUERY.iter().any(|end| route.as_str().ends_with(end)) {
        extract::require_no_query(request.uri())?;
    }
    Ok(next.run(request).await)
}
