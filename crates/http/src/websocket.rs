//! Opening a WebSocket with an HTTP client, so that it has the same TLS and proxy rules.

use reqwest::{RequestBuilder, Response, Upgraded, header};
use tokio_tungstenite::WebSocketStream;
pub use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::client::generate_key;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};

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
    let config = WebSocketConfig::default().read_buffer_size(read_buffer_bytes);
    Ok(Socket::from_raw_socket(response.upgrade().await?, Role::Client, Some(config)).await)
}
