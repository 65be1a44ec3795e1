//! Every route, and the scope that it needs.

mod accounts;
mod balances;
mod control;
mod excerpts;
mod funding;
mod health;
mod links;
mod origins;
pub mod page;
mod payments;
mod prometheus;
mod rounds;
mod snapshots;
mod status;
mod transfers;
mod websocket;

use std::sync::Arc;

use axum::extract::{MatchedPath, Request, State};
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::Response;
use axum::routing::get;
use headwater_api::{ApiError, HEAD_HEADER};
use headwater_format::HeadId;

use crate::app::{App, Routes};
use crate::budget::charge_token;
use crate::limited::keep_to_accounts;
use crate::problem::Problem;
use crate::{Scope, exposure, extract, problem};

/// How the routes end that take query parameters. Those refuse unknown ones themselves.
const WITH_QUERY: [&str; 17] = [
    "/origins",
    "/mentions",
    "/excerpts",
    "/ancestors",
    "/horizon",
    "/transfers",
    "/entries",
    "/accounts",
    "/balance",
    "/page",
    "/offers",
    "/links",
    "/snapshots",
    "/history",
    "/rounds",
    "/payments",
    "/stream",
];

fn guarded(app: &Arc<App>, scope: Scope, routes: Routes) -> Routes {
    let charge = from_fn_with_state(app.clone(), charge_token);
    let own_head = from_fn_with_state(app.head, refuse_other_heads);
    let routes = routes.route_layer(from_fn(refuse_stray_query)).route_layer(own_head);
    let routes = routes.route_layer(charge).route_layer(from_fn(keep_to_accounts));
    app.access.guard_by_account(scope, routes)
}

pub fn without_data(app: Arc<App>) -> axum::Router {
    let reads = prometheus::routes().route("/v1/status", get(status::status));
    let orders = control::routes_without_data();
    let all = guarded(&app, Scope::Read, reads).merge(guarded(&app, Scope::Admin, orders));
    all.merge(page::routes()).with_state(app)
}

pub fn router(app: Arc<App>) -> axum::Router {
    let guard = |scope, routes| guarded(&app, scope, routes);
    let past = transfers::read_routes()
        .merge(balances::horizon_route())
        .merge(snapshots::routes())
        .merge(rounds::routes())
        .merge(excerpts::routes())
        .merge(payments::routes())
        .route_layer(from_fn_with_state(app.clone(), exposure::refuse_unless_left));
    let present = accounts::routes()
        .merge(balances::routes())
        .merge(links::routes())
        .merge(origins::routes())
        .merge(funding::routes())
        .route_layer(from_fn_with_state(app.clone(), exposure::refuse));
    let saved = past.merge(present);
    let reads =
        saved.merge(status::routes()).merge(prometheus::routes()).merge(websocket::routes());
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

/// A transfer does not name its head, and any other would in time call it expired, saved or not.
/// Nor does an address or a withdrawal's number. A status and a manifest say themselves whose they are.
async fn refuse_other_heads(
    State(head): State<HeadId>,
    request: Request,
    next: Next,
) -> problem::Result<Response> {
    let says_whose =
        matches!(request.uri().path(), "/v1/status" | "/v1/manifest" | "/v1/manifest/newest");
    if let Some(named) = request.headers().get(HEAD_HEADER).filter(|_| !says_whose) {
        let named = named.to_str().ok().and_then(|text| text.parse::<HeadId>().ok());
        let named =
            named.ok_or_else(|| Problem::bad_request("Headwater-Head must be a head's id"))?;
        if named != head {
            let message = format!("that is for head {named}: only a member of it can answer");
            return Err(ApiError::elsewhere(head, message).into());
        }
    }
    Ok(next.run(request).await)
}
