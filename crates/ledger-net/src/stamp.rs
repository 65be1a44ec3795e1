//! Stamps replies with the ledger's id and final height, for clients that ask.
//!
//! The stamp is in the body, where no proxy drops it or pairs it with another reply.

use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use headwater_format::encode;
use headwater_lookout::Stamp;

use crate::service::Service;

pub(crate) const PARAMETER: &str = "stamp";

pub(crate) async fn stamp(
    State(service): State<Arc<Service>>,
    request: Request,
    next: Next,
) -> Response {
    let mut pairs = request.uri().query().unwrap_or_default().split('&');
    if !pairs.any(|pair| pair.split('=').next() == Some(PARAMETER)) {
        return next.run(request).await;
    }
    // Read first, so that the reply is at least this recent.
    let stamp = service.read(|it| Stamp { ledger: it.id(), final_height: it.last_final().height });
    let response = next.run(request).await;
    let (Ok(stamp), true) = (stamp, response.status().is_success()) else { return response };
    let (mut head, body) = response.into_parts();
    let Ok(body) = to_bytes(body, usize::MAX).await else {
        return StatusCode::INTERNAL_SERVER_ERROR.into_response();
    };
    head.headers.remove(header::CONTENT_LENGTH);
    head.headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/octet-stream"));
    Response::from_parts(head, Body::from([&encode(&stamp)[..], &body].concat()))
}
