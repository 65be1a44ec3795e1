//! The one exchange that nodes of all releases understand, on the peer port or the group port.
//!
//! The caller names version 0 of the peer protocol, sends one frame, and gets one. There is no TLS, as
//! all that counts in them is signed.

use std::time::Duration;

use anyhow::Result;
use headwater_release::words::{Call, MAX_MESSAGE_BYTES, Reply};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::frame::{frame, read_frame};
use super::secure::{MAGIC, try_each};

pub const VERSION: u16 = 0;
const PATIENCE: Duration = Duration::from_secs(3);

/// It ends a handshake as an error would, and is then passed on to be answered.
#[derive(Debug, thiserror::Error)]
#[error("it asks about a release")]
pub struct ReleaseCall {
    pub call: Call,
    socket: BufReader<TcpStream>,
}

impl ReleaseCall {
    pub(super) async fn read(mut socket: BufReader<TcpStream>) -> Result<Self> {
        Ok(Self { call: read_frame(&mut socket, MAX_MESSAGE_BYTES).await?, socket })
    }

    /// It fits any socket's buffer, so this does not wait for the caller.
    pub async fn answer(mut self, reply: &Reply) {
        let _ = timeout(PATIENCE, self.socket.write_all(&frame(reply))).await;
    }

    pub async fn make(address: &str, call: &Call) -> Result<Reply> {
        let talk = |mut socket: TcpStream| async move {
            socket.write_all(&[&MAGIC[..], &VERSION.to_le_bytes(), &frame(call)].concat()).await?;
            socket.read_exact(&mut [0; MAGIC.len() + 2]).await?;
            read_frame(&mut socket, MAX_MESSAGE_BYTES).await
        };
        timeout(PATIENCE, async { try_each(headwater_http::look_up(address).await?, talk).await })
            .await?
    }
}
