//! The server's end of a WebSocket. Whatever a client sends either asks for work, or is paid for.

use std::future::poll_fn;

use axum::extract::FromRequestParts;
use axum::http::{Request, request::Parts};
use axum::{body::Body, response::Response};
use futures_util::{SinkExt, StreamExt};
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper_util::rt::TokioIo;
use tokio::task::coop::consume_budget;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};
use tokio_tungstenite::tungstenite::{Error, Message};

use super::meter::{Allowance, Meter};
use crate::problem::Problem;

/// An idle message counts as one more frame for each so many bytes. With fewer, one burst over a
/// token's rate would stop its socket for minutes.
const BYTES_PER_FRAME: usize = 64 << 10;

/// A request for a WebSocket.
pub struct Upgrade {
    response: Response,
    switched: OnUpgrade,
}

pub struct Served {
    socket: WebSocketStream<Meter<TokioIo<Upgraded>>>,
    owes_pong: bool,
}

impl<S: Sync> FromRequestParts<S> for Upgrade {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let refuse = |why: String| Problem::bad_request(format!("use a WebSocket client: {why}"));
        let response =
            create_response_with_body(&Request::from_parts(parts.clone(), ()), Body::empty);
        let response = response.map_err(|why| refuse(why.to_string()))?;
        let switched = parts.extensions.remove();
        let switched = switched.ok_or_else(|| refuse("this connection cannot switch".into()))?;
        Ok(Self { response, switched })
    }
}

impl Upgrade {
    /// Gives the socket to `converse`, on a task of its own, once the response has left.
    pub fn accept<F: Future<Output = ()> + Send>(
        self,
        most_message_bytes: usize,
        read_buffer_bytes: usize,
        allowance: Allowance,
        converse: impl FnOnce(Served) -> F + Send + 'static,
    ) -> Response {
        let config = WebSocketConfig::default()
            .read_buffer_size(read_buffer_bytes)
            .max_frame_size(Some(most_message_bytes))
            .max_message_size(Some(most_message_bytes));
        tokio::spawn(async move {
            let Ok(io) = self.switched.await else { return };
            let io = Meter::new(TokioIo::new(io), allowance);
            let socket = WebSocketStream::from_raw_socket(io, Role::Server, Some(config)).await;
            converse(Served { socket, owes_pong: false }).await;
        });
        self.response
    }
}

impl Served {
    /// The next binary or text message. None once the client has closed. Cancel-safe.
    pub async fn recv(&mut self) -> Option<Result<Message, Error>> {
        loop {
            // Frames that are read already would otherwise keep the thread.
            consume_budget().await;
            // So a client that does not read its pongs is not read either.
            if self.owes_pong {
                if let Err(error) = self.socket.flush().await {
                    return Some(Err(error));
                }
                self.owes_pong = false;
            }
            poll_fn(|context| self.socket.get_mut().poll_paid(context)).await;
            match self.socket.next().await? {
                Ok(control) if !control.is_binary() && !control.is_text() => {
                    self.owes_pong = control.is_ping();
                    self.charge_idle(control.len());
                }
                other => return Some(other),
            }
        }
    }

    /// For a message of that length which brought no work, and so met no other limit.
    pub fn charge_idle(&mut self, bytes: usize) {
        self.socket.get_mut().charge(1 + (bytes / BYTES_PER_FRAME) as u32);
    }

    /// It leaves with the next [`Self::send`].
    pub async fn feed(&mut self, message: Message) -> Result<(), Error> {
        self.socket.feed(message).await
    }

    pub async fn send(&mut self, message: Message) -> Result<(), Error> {
        self.socket.send(message).await
    }
}
