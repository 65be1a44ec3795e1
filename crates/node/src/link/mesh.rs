//! The peer port. Both members of a pair dial, and the lower one first.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;

use super::ends::{Remote, Second};
use super::handshake::{Identity, Session};
use super::parties::{Contact, Parties, Proven, Turn};
use super::port::Port;
use super::secure::{Binding, Stream};
use crate::driver::Inputs;

/// One for each node of a group, and one for a node that is being moved.
pub const MAX_ADDRESSES: usize = 4;

/// Each member's `host:port`s, by its number.
pub type Addresses = BTreeMap<usize, Vec<String>>;

pub struct Mesh {
    port: Port,
    addresses: watch::Receiver<Addresses>,
}

struct OtherMembers {
    identity: Identity,
    /// The links that peers have dialled, by their first connection, until they have a second.
    joinable: Mutex<BTreeMap<(usize, Binding), oneshot::Sender<Stream>>>,
}

impl Mesh {
    pub fn new(listener: TcpListener, addresses: watch::Receiver<Addresses>) -> Self {
        Self { port: Port::new(listener, 1), addresses }
    }

    pub fn addresses_of(&self, peer: usize) -> Vec<String> {
        self.addresses.borrow().get(&peer).cloned().unwrap_or_default()
    }

    pub fn port(&self) -> &Port {
        &self.port
    }

    /// See [`Port::start`].
    pub fn start(&self, identity: Identity, inputs: Inputs) -> JoinSet<()> {
        self.port.start(
            OtherMembers { identity, joinable: Mutex::default() },
            &self.addresses,
            inputs,
        )
    }
}

impl Parties for OtherMembers {
    type Name = usize;
    type Book = Addresses;

    const NOUN: &str = "peer";
    const LONGEST_REDIAL: Duration = Duration::from_secs(1);
    /// A group's next leader dials by itself, and two dials that cross can undo each other.
    const FIRST_REDIAL: Duration = Duration::from_millis(300);
    /// A peer that restarts dials by itself, so only the end of a long partition is noticed later.
    /// That must be before a member that is back from an outage closes: see `RECONNECT_US`.
    const GONE_REDIAL: Option<Duration> = Some(Duration::from_secs(3));
    const QUIET_FAILURES: u32 = 3;

    fn slots(&self) -> usize {
        self.identity.members() * MAX_ADDRESSES
    }

    fn contact(&self, addresses: &Addresses, slot: usize) -> Option<Contact<usize>> {
        let (me, peer) = (self.identity.member(), slot / MAX_ADDRESSES);
        let address = addresses.get(&peer)?.get(slot % MAX_ADDRESSES)?.clone();
        let turn = if me < peer { Turn::First } else { Turn::Second };
        (peer != me).then_some(Contact { name: peer, address, turn })
    }

    async fn accept(&self, socket: TcpStream) -> Result<Option<Proven<usize>>> {
        let session = self.identity.accept(socket).await?;
        let mut joinable = self.joinable.lock().expect("a panic aborts the process");
        joinable.retain(|_, link| !link.is_closed());
        if let Some(first) = session.joins {
            let link = joinable.remove(&(session.peer, first));
            let _ = link.context("it brought bulk data for no link")?.send(session.stream);
            return Ok(None);
        }
        let (link, second) = oneshot::channel();
        joinable.insert((session.peer, session.binding), link);
        Ok(Some(proven(session, Box::pin(async { Ok(second.await?) }))))
    }

    async fn dial(&self, socket: TcpStream, &peer: &usize) -> Result<Proven<usize>> {
        let (identity, at) = (self.identity.clone(), socket.peer_addr()?);
        let session = identity.dial(socket, peer).await?;
        let first = Some(session.binding);
        let second = async move {
            let socket = TcpStream::connect(at).await?;
            Ok(Box::pin(identity.dial_joining(socket, peer, first)).await?.stream)
        };
        Ok(proven(session, Box::pin(second)))
    }
}

fn proven(Session { stream, peer, incarnation, .. }: Session, second: Second) -> Proven<usize> {
    Proven {
        name: peer,
        remote: Remote::Peer { peer, incarnation },
        stream,
        second: Some(second),
        beside: None,
    }
}
