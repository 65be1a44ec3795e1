//! Turns a TCP connection into a link with a proven member.
//!
//! 1. Both sides send `headwater-link` and their version, in the clear.
//! 2. They set up TLS.
//! 3. The dialler sends a [`Hello`]. The listener answers with its own, or with why it refuses.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Claim, Domain, Hash, HeadId, Manifest, SecretKey, Signature, hash_of};
use headwater_head::Incarnation;
use rustls::ConnectionCommon;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::frame::{frame, read_frame};

pub const MAGIC: &[u8; 14] = b"headwater-link";
/// Covers the handshake and every peer message.
pub const LINK_VERSION: u16 = 1;
const MAX_HELLO_BYTES: usize = 1024;
const TIME_LIMIT: Duration = Duration::from_secs(10);
/// Rustls by itself would read 4 KiB with each system call.
const READ_BUFFER_BYTES: usize = 64 * 1024;

pub type Stream = TlsStream<BufReader<TcpStream>>;

pub struct Session {
    pub stream: Stream,
    pub peer: usize,
    pub incarnation: Incarnation,
}

/// Who this process is to its peers.
pub struct Identity {
    manifest: Arc<Manifest>,
    head: HeadId,
    member: usize,
    key: SecretKey,
    incarnation: Incarnation,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    introduction: Introduction,
    signature: Signature,
}

/// `from` and `to` differ, so a hello cannot be reflected.
#[derive(BorshSerialize, BorshDeserialize)]
struct Introduction {
    head: HeadId,
    from: u8,
    to: u8,
    incarnation: Incarnation,
}

impl Introduction {
    fn digest(&self, binding: &[u8; 32]) -> Hash {
        hash_of("link", &(LINK_VERSION, binding, self))
    }
}

impl Identity {
    pub fn new(
        manifest: Arc<Manifest>,
        member: usize,
        key: SecretKey,
        incarnation: Incarnation,
    ) -> Result<Self> {
        let (head, (connector, acceptor)) = (manifest.head_id(), super::tls::endpoints()?);
        Ok(Self { manifest, head, member, key, incarnation, connector, acceptor })
    }

    pub fn member(&self) -> usize {
        self.member
    }

    pub fn members(&self) -> usize {
        self.manifest.members.len()
    }

    pub async fn dial(&self, socket: TcpStream, peer: usize) -> Result<Session> {
        in_time(async {
            let socket = exchange_versions(socket).await?;
            // With an address for a name, TLS sends no name.
            let mut tls = self.connector.connect(Ipv4Addr::UNSPECIFIED.into(), socket).await?;
            let binding = binding(tls.get_ref().1)?;
            tls.write_all(&frame(&self.hello(peer, &binding))).await?;
            tls.flush().await?;
            let reply: Result<Hello, String> = read_frame(&mut tls, MAX_HELLO_BYTES).await?;
            let hello = reply.map_err(|why| anyhow!("it refused the link: {why:?}"))?;
            let (from, incarnation) = self.check(hello, &binding)?;
            ensure!(from == peer, "member {from} answered, not member {peer}");
            Ok(Session { stream: tls.into(), peer, incarnation })
        })
        .await
    }

    pub async fn accept(&self, socket: TcpStream) -> Result<Session> {
        in_time(async {
            let mut tls = self.acceptor.accept(exchange_versions(socket).await?).await?;
            let binding = binding(tls.get_ref().1)?;
            let checked = self.check(read_frame(&mut tls, MAX_HELLO_BYTES).await?, &binding);
            let reply = checked.as_ref().map(|(peer, _)| self.hello(*peer, &binding));
            tls.write_all(&frame(&reply.map_err(ToString::to_string))).await?;
            tls.flush().await?;
            let (peer, incarnation) = checked?;
            Ok(Session { stream: tls.into(), peer, incarnation })
        })
        .await
    }

    fn hello(&self, peer: usize, binding: &[u8; 32]) -> Hello {
        let (from, to) = (self.member as u8, peer as u8);
        let introduction =
            Introduction { head: self.head, from, to, incarnation: self.incarnation };
        Hello {
            signature: self.key.sign(Domain::Link, &introduction.digest(binding)),
            introduction,
        }
    }

    fn check(&self, hello: Hello, binding: &[u8; 32]) -> Result<(usize, Incarnation)> {
        let Hello { introduction, signature } = hello;
        let (from, to) = (usize::from(introduction.from), usize::from(introduction.to));
        let same_head = introduction.head == self.head;
        ensure!(same_head, "the two manifests differ: compare their fingerprints");
        let card = self.manifest.members.get(from).context("the head has no such member")?;
        let (hash, key) = (introduction.digest(binding), card.keys.head);
        let proven = Claim { domain: Domain::Link, hash, key, signature }.is_true();
        ensure!(proven, "the signature is not by member {from}'s head key");
        let me = self.member;
        ensure!(to == me && from != me, "member {me} is at this address: check [peers]");
        Ok((from, introduction.incarnation))
    }
}

async fn exchange_versions(mut socket: TcpStream) -> Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    socket.write_all(&[&MAGIC[..], &LINK_VERSION.to_le_bytes()].concat()).await?;
    let mut socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
    let mut magic = [0; MAGIC.len()];
    socket.read_exact(&mut magic).await?;
    ensure!(magic == *MAGIC, "it does not speak Headwater's peer protocol");
    let version = socket.read_u16_le().await?;
    ensure!(
        version == LINK_VERSION,
        "it speaks version {version} of the peer protocol, and this node version {LINK_VERSION}: \
         upgrade the older of the two"
    );
    Ok(socket)
}

/// A secret that only the two ends of this TLS session share (RFC 9266).
fn binding<Side>(connection: &ConnectionCommon<Side>) -> Result<[u8; 32]> {
    Ok(connection.export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None)?)
}

async fn in_time(handshake: impl Future<Output = Result<Session>>) -> Result<Session> {
    tokio::time::timeout(TIME_LIMIT, handshake).await.context("the handshake took too long")?
}

#[cfg(test)]
mod tests {
    use crate::link::tests::identity;

    #[test]
    fn a_hello_is_useless_in_another_session() {
        let (sender, receiver) = (identity(0, 0, 0), identity(0, 1, 1));
        assert!(receiver.check(sender.hello(1, &[1; 32]), &[1; 32]).is_ok());
        assert!(receiver.check(sender.hello(1, &[1; 32]), &[2; 32]).is_err());
    }
}
