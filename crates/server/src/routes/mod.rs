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

use axum::middleware::{from_fn, from_fn_with_state};

use crate::app::{App, Routes};
use crate::budget::charge_token;
use crate::limited::keep_to_accounts;
use crate::{Scope, problem};

pub fn router(app: Arc<App>) -> axum::Router {
    let charge = from_fn_with_state(app.clone(), charge_token);
    let guard = |scope, routes: Routes| {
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
