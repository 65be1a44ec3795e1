//! Probes for supervisors and load balancers. They need no token, so they tell almost nothing.

use axum::{Json, extract::State, routing::get};
use headwater_api::ErrorCode;
use serde_json::{Value, json};

use crate::app::{Routes, Shared};
use crate::problem::{Problem, Result};

pub fn routes() -> Routes {
    Routes::new().route("/healthz", get(healthy)).route("/readyz", get(ready))
}

/// The member's core answers. A stalled head is healthy: a restart would not help it.
async fn healthy(State(app): Shared) -> Result<Json<Value>> {
    app.status().await?;
    Ok(Json(json!({ "ok": true })))
}

async fn ready(State(app): Shared) -> Result<Json<Value>> {
    if !app.status().await?.situation().is_ready() {
        let message = "this member is not saving transfers: `headwater status` says why";
        return Err(Problem::new(ErrorCode::NotReady, message));
    }
    Ok(Json(json!({ "ok": true })))
}
