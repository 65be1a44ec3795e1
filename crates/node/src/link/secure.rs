//! How every link starts: both sides send `headwater-link` and their version in the clear, and then
//! set up TLS. Who is at the other end is yet to be proven.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_http::look_up;
use rustls::ConnectionCommon;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::frame::{frame, read_frame};
use super::release_call::{self, ReleaseCall};

pub const MAGIC: &[u8; 14] = b"headwater-link";
/// Covers the handshakes, and every message to a peer or inside a group.
pub const LINK_VERSION: u16 = 8;
/// What opens each connection. A test alters these bytes in a copy of the program, to have a second
/// build whose protocol differs.
static OPENING: [u8; MAGIC.len() + 2] = {
    let mut bytes = [0; MAGIC.len() + 2];
    let (magic, version) = bytes.split_at_mut(MAGIC.len());
    magic.copy_from_slice(MAGIC);
    version.copy_from_slice(&LINK_VERSION.to_le_bytes());
    bytes
};
const MAX_HELLO_BYTES: usize = 1024;
const CONNECT_LIMIT: Duration = Duration::from_millis(2500);
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// Rustls by itself would read 4 KiB with each system call.
const READ_BUFFER_BYTES: usize = 64 * 1024;

pub type Stream = TlsStream<BufReader<TcpStream>>;
/// A secret that only the two ends of a TLS session share (RFC 9266).
pub type Binding = [u8; 32];

/// The other end hung up before it had named the protocol, as one that only knocks does.
#[derive(Debug)]
pub struct Mute;

impl std::fmt::Display for Mute {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("it hung up")
    }
}

#[derive(Clone)]
pub struct Securer {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

pub struct Secured {
    pub stream: Stream,
    pub binding: Binding,
}

impl Securer {
    pub fn new() -> Result<Self> {
        let (connector, acceptor) = super::tls::endpoints()?;
        Ok(Self { connector, acceptor })
    }

    pub async fn dial(&self, socket: TcpStream) -> Result<Secured> {
        let socket = exchange_versions(socket).await?;
        // With an address for a name, TLS sends no name.
        let tls = self.connector.connect(Ipv4Addr::UNSPECIFIED.into(), socket).await?;
        Ok(Secured { binding: binding(tls.get_ref().1)?, stream: tls.into() })
    }

    pub async fn accept(&self, socket: TcpStream) -> Result<Secured> {
        let tls = self.acceptor.accept(exchange_versions(socket).await?).await?;
        Ok(Secured { binding: binding(tls.get_ref().1)?, stream: tls.into() })
    }
}

impl Secured {
    pub async fn send(&mut self, hello: &impl BorshSerialize) -> Result<()> {
        self.stream.write_all(&frame(hello)).await?;
        Ok(self.stream.flush().await?)
    }

    pub async fn receive<T: BorshDeserialize>(&mut self) -> Result<T> {
        read_frame(&mut self.stream, MAX_HELLO_BYTES).await
    }
}

pub async fn connect(address: &str) -> Result<TcpStream> {
    try_each(look_up(address).await?, async |socket| Ok(socket)).await
}

/// Connects to one address of a name after another, until `talk` succeeds. One that takes the
/// connection may yet be a node that does not lead, or is frozen.
pub async fn try_each<T, F: Future<Output = Result<T>>>(
    targets: Vec<SocketAddr>,
    talk: impl Fn(TcpStream) -> F,
) -> Result<T> {
    let mut last_error = None;
    for target in targets {
        let socket = timeout(CONNECT_LIMIT, TcpStream::connect(target)).await;
        match socket.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(socket) => match talk(socket).await {
                Ok(outcome) => return Ok(outcome),
                Err(error) => last_error = Some(error),
            },
            // Why one that was reached failed says more.
            Err(error) => _ = last_error.get_or_insert(error.into()),
        }
    }
    Err(last_error.context("the name has no address")?)
}

pub async fn in_time<T>(handshake: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(HANDSHAKE_LIMIT, handshake).await.context("the handshake took too long")?
}

pub fn spoken_version() -> u16 {
    let [.., low, high] = *std::hint::black_box(&OPENING);
    u16::from_le_bytes([low, high])
}

async fn exchange_versions(mut socket: TcpStream) -> Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    socket.write_all(&OPENING).await.context(Mute)?;
    let mut socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
    let mut magic = [0; MAGIC.len()];
    socket.read_exact(&mut magic).await.context(Mute)?;
    ensure!(magic == *MAGIC, "it does not speak Headwater's peer protocol");
    let (version, own) = (socket.read_u16_le().await?, spoken_version());
    if version == release_call::VERSION {
        return Err(ReleaseCall::read(socket).await?.into());
    }
    ensure!(
        version == own,
        "it speaks version {version} of the peer protocol, and this node version {own}: \
         upgrade the older of the two"
    );
    Ok(socket)
}

fn binding<Side>(connection: &ConnectionCommon<Side>) -> Result<Binding> {
    Ok(connection.export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None)?)
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn an_address_that_hangs_up_does_not_hide_the_next() {
        let mut targets = Vec::new();
        for greeting in [&b""[..], b"!"] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            targets.push(listener.local_addr().unwrap());
            tokio::spawn(async move { listener.accept().await?.0.write_all(greeting).await });
        }
        let heard = try_each(targets, async |mut socket| Ok(socket.read_u8().await?)).await;
        assert_eq!(heard.unwrap(), b'!');
    }
}
