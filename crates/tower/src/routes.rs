//! The watchtower's HTTP interface. Errors are plain text.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::StatusCode;
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router, routing::get};
use headwater_format::{decode, encode};
use headwater_http::{Connection, bearer};

use crate::tower::{NotStored, Shared};
use crate::{CERTIFICATE_PATH, MAX_CERTIFICATE_BYTES, TowerStatus};

type Tower = State<Arc<Shared>>;

pub(crate) fn router(shared: Arc<Shared>) -> Router {
    Router::new()
        .route(CERTIFICATE_PATH, get(best).put(store))
        .route("/v1/exit-kit", get(exit_kit))
        .route("/v1/status", get(status))
        .route_layer(middleware::from_fn_with_state(shared.clone(), authorize))
        .route("/readyz", get(readiness))
        .layer(DefaultBodyLimit::max(MAX_CERTIFICATE_BYTES))
        .with_state(shared)
}

async fn authorize(State(tower): Tower, request: Request, next: Next) -> Response {
    if bearer(request.headers()).is_some_and(|token| tower.token.matches(token)) {
        Connection::of(request.extensions()).admit(tower.token.id());
        return next.run(request).await;
    }
    (StatusCode::UNAUTHORIZED, "send the watchtower's token as `Authorization: Bearer TOKEN`")
        .into_response()
}

async fn store(State(tower): Tower, body: Bytes) -> Result<StatusCode, (StatusCode, String)> {
    let certificate =
        decode(&body).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
    match tokio::task::spawn_blocking(move || tower.store(certificate)).await {
        Ok(Ok(())) => Ok(StatusCode::NO_CONTENT),
        Ok(Err(NotStored::Unwanted(why))) => {
            Err((StatusCode::UNPROCESSABLE_ENTITY, why.to_string()))
        }
        Ok(Err(unready @ NotStored::Unready(_))) => {
            Err((StatusCode::SERVICE_UNAVAILABLE, unready.to_string()))
        }
        Ok(Err(disk)) => {
            tracing::error!("{disk}");
            Err((StatusCode::SERVICE_UNAVAILABLE, disk.to_string()))
        }
        Err(_) => Err((StatusCode::SERVICE_UNAVAILABLE, "the watchtower is stopping".into())),
    }
}

async fn best(State(tower): Tower) -> Response {
    match tower.best.borrow().as_deref() {
        Some(certificate) => encode(certificate).into_response(),
        None => StatusCode::NO_CONTENT.into_response(),
    }
}

async fn exit_kit(State(tower): Tower) -> impl IntoResponse {
    tower.kit().map(Json).ok_or((StatusCode::NOT_FOUND, "the watchtower has no certificate yet"))
}

async fn status(State(tower): Tower) -> Json<TowerStatus> {
    Json(tower.status())
}

async fn readiness(State(tower): Tower) -> StatusCode {
    if tower.status().obstacle.is_none() { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }
}
