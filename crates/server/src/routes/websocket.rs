//! Turns a request into a WebSocket.

use std::sync::Arc;

use axum::extract::ws::{WebSocketUpgrade, rejection::WebSocketUpgradeRejection};
use axum::{Extension, extract::State, response::Response, routing::get};
use headwater_api::{ErrorCode, MAX_FRAME_BYTES, READ_BUFFER_BYTES};

use crate::app::{Routes, Shared};
use crate::problem::{Problem, Result};
use crate::{access::Grant, stream};

pub fn routes() -> Routes {
    Routes::new().route("/v1/stream", get(upgrade))
}

async fn upgrade(
    State(app): Shared,
    Extension(grant): Extension<Arc<Grant>>,
    upgrade: std::result::Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<Response> {
    let upgrade =
        upgrade.map_err(|why| Problem::bad_request(format!("use a WebSocket client: {why}")))?;
    let slot = app.stream_slots.clone().try_acquire_owned().map_err(|_| {
        let message = "too many WebSockets are open: close one, or raise api.limits.streams";
        Problem::new(ErrorCode::Busy, message)
    })?;
    let upgrade = upgrade
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_message_size(MAX_FRAME_BYTES);
    Ok(upgrade.on_upgrade(async move |socket| {
        stream::converse(app, grant, socket).await;
        drop(slot);
    }))
}
