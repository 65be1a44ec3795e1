//! Every route, and the scope that it needs.

mod balances;
mod control;
mod funding;
mod health;
mod page;
mod payments;
mod prometheus;
mod rounds;
mod snapshots;
mod status;
mod transfers;
mod websocket;

use crate::app::Routes;
use crate::{Scope, access::Access, problem};

pub fn router(access: &Access) -> Routes {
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
        .merge(access.guard(Scope::Read, reads))
        .merge(access.guard(Scope::Pay, transfers::pay_routes()))
        .merge(access.guard(Scope::Admin, control::routes()));
    problem::with_fallbacks(all)
}
