//! WebSockets. A client opens one with its HTTP client, so that it has the same TLS and proxy rules.

mod meter;
mod served;

use reqwest::{RequestBuilder, Response, Upgraded, header};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::client::generate_key;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};
pub use tokio_tungstenite::tungstenite::{Error, Message};

pub use meter::Allowance;
pub use served::{Served, Upgrade};

/// Bounds the pongs that wait for a server which pings and never reads. Any frame of ours fits.
const MOST_UNSENT_BYTES: usize = 4 << 20;

pub type Socket = WebSocketStream<Upgraded>;

/// Turns a `GET` into a request for a WebSocket.
pub fn request(get: RequestBuilder) -> RequestBuilder {
    get.header(header::CONNECTION, "upgrade")
        .header(header::UPGRADE, "websocket")
        .header(header::SEC_WEBSOCKET_VERSION, "13")
        .header(header::SEC_WEBSOCKET_KEY, generate_key())
}

/// Takes the response to a [`request`].
pub async fn accept(response: Response, read_buffer_bytes: usize) -> reqwest::Result<Socket> {
    let config = WebSocketConfig::default()
        .read_buffer_size(read_buffer_bytes)
        .max_write_buffer_size(MOST_UNSENT_BYTES);
    Ok(Socket::from_raw_socket(response.upgrade().await?, Role::Client, Some(config)).await)
}
