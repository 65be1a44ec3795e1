//! Bounds the memory that unanswered requests hold. Tokens share it as they do connections.

use axum::extract::{FromRequest, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use headwater_book::MAX_PENDING;
use headwater_http::extract::Body;
use headwater_http::problem::{Problem, Result};
use headwater_http::{Connection, Pool, Share};

use super::orders::{BATCHES, MAX_BATCH_BYTES};
use super::{ServiceState, Shared};

/// About what one waiting order takes, with its copies and its reply.
const ORDER_BYTES: usize = 2 << 10;

/// Counted in orders, so 256 MiB.
pub fn new() -> Pool {
    Pool::new(2 * MAX_PENDING)
}

impl ServiceState {
    pub(super) fn room_for(&self, connection: &Connection, orders: usize) -> Result<Share> {
        let share = connection.take(&self.room, orders);
        share.ok_or_else(|| Problem::over_share("room for unanswered requests"))
    }
}

/// It reads the body first, so that the checks which follow hold for the moment of the order.
pub async fn hold_body(State(service): Shared, request: Request, next: Next) -> Result<Response> {
    let (parts, body) = request.into_parts();
    let unread = Request::from_parts(parts.clone(), body);
    let Body(body) = match parts.uri.path() == BATCHES {
        true => Body::up_to(MAX_BATCH_BYTES, unread).await?,
        false => Body::from_request(unread, &()).await?,
    };
    let (connection, size) = (Connection::of(&parts.extensions), body.len() / ORDER_BYTES);
    let _share = (size > 0).then(|| service.room_for(connection, size)).transpose()?;
    Ok(next.run(Request::from_parts(parts, body.into())).await)
}
