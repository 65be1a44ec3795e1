//! Bounds the memory that unanswered requests hold. Tokens share it as they do connections.

use axum::extract::Request;
use headwater_book::MAX_PENDING;
use headwater_http::extract::{Body, MAX_BODY_BYTES};
use headwater_http::problem::{Problem, Result};
use headwater_http::{Connection, Pool, Share};

use super::ServiceState;
use super::orders::{BATCHES, MAX_BATCH_BYTES};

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

    /// It reads the body first, so that the checks which follow hold for the moment of the order.
    pub(super) async fn hold_body(&self, request: Request) -> Result<(Request, Option<Share>)> {
        let most = if request.uri().path() == BATCHES { MAX_BATCH_BYTES } else { MAX_BODY_BYTES };
        let (parts, body) = request.into_parts();
        let Body(body) = Body::read(most, &parts.extensions, body).await?;
        let (connection, size) = (Connection::of(&parts.extensions), body.len() / ORDER_BYTES);
        let share = (size > 0).then(|| self.room_for(connection, size)).transpose()?;
        Ok((Request::from_parts(parts, body.into()), share))
    }
}
