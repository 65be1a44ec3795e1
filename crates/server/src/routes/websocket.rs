//! Turns a request into a WebSocket.

use std::sync::Arc;

use axum::{Extension, extract::State, response::IntoResponse, routing::get};
use headwater_api::{FORMAT_HEADER, MAX_FRAME_BYTES, READ_BUFFER_BYTES, StreamQuery};
use headwater_http::{Connection, websocket::Upgrade};

use crate::app::{Routes, Shared};
use crate::extract::Query;
use crate::problem::{Problem, Result};
use crate::{access::Grant, stream};

pub fn routes() -> Routes {
    Routes::new().route("/v1/stream", get(upgrade))
}

async fn upgrade(
    State(app): Shared,
    Extension(grant): Extension<Arc<Grant>>,
    Extension(connection): Extension<Connection>,
    Query(query): Query<StreamQuery>,
    upgrade: Upgrade,
) -> Result<impl IntoResponse> {
    let slot = connection.take_slot(&app.streams);
    let slot = slot.ok_or_else(|| Problem::over_share("api.limits.streams"))?;
    let (budget, allowance) = (app.budgets.of_caller(), grant.idle_frames());
    let accepted = upgrade.accept(MAX_FRAME_BYTES, READ_BUFFER_BYTES, allowance, async move |socket| {
        let cut_off = async {
            tokio::select! { () = connection.displaced() => {}, () = app.access.revoked(&grant) => {} }
        };
        budget.charge(stream::converse(app.clone(), grant.clone(), socket, query, cut_off)).await;
        drop(slot);
    });
    Ok(([(FORMAT_HEADER, "3")], accepted))
}
