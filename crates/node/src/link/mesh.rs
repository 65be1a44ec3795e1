//! The peer port. Both members of a pair dial, and the lower one first.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::handshake::{Identity, Session};
use super::port::{Contact, Parties, Port, Proven, Turn};
use super::pump::Remote;
use crate::driver::Inputs;

/// One for each node of a group, and one for a node that is being moved.
pub const MAX_ADDRESSES: usize = 4;

/// Each member's `host:port`s, by its number.
pub type Addresses = BTreeMap<usize, Vec<String>>;

pub struct Mesh {
    port: Port,
    addresses: watch::Receiver<Addresses>,
}

struct OtherMembers(Identity);

impl Mesh {
    pub fn new(listener: TcpListener, addresses: watch::Receiver<Addresses>) -> Self {
        Self { port: Port::new(listener, 1), addresses }
    }

    pub fn addresses_of(&self, peer: usize) -> Vec<String> {
        self.addresses.borrow().get(&peer).cloned().unwrap_or_default()
    }

    /// See [`Port::start`].
    pub fn start(&self, identity: Identity, inputs: Inputs) -> JoinSet<()> {
        self.port.start(OtherMembers(identity), &self.addresses, inputs)
    }
}

impl Parties for OtherMembers {
    type Name = usize;
    type Book = Addresses;

    const NOUN: &str = "peer";
    const LONGEST_REDIAL: Duration = Duration::from_secs(1);
    /// A peer that restarts dials by itself, so only the end of a long partition is noticed later.
    const GONE_REDIAL: Option<Duration> = Some(Duration::from_secs(6));
    const QUIET_FAILURES: u32 = 3;

    fn slots(&self) -> usize {
        self.0.members() * MAX_ADDRESSES
    }

    fn contact(&self, addresses: &Addresses, slot: usize) -> Option<Contact<usize>> {
        let (me, peer) = (self.0.member(), slot / MAX_ADDRESSES);
        let address = addresses.get(&peer)?.get(slot % MAX_ADDRESSES)?.clone();
        let turn = if me < peer { Turn::First } else { Turn::Second };
        (peer != me).then_some(Contact { name: peer, address, turn })
    }

    async fn accept(&self, socket: TcpStream) -> Result<Proven<usize>> {
        self.0.accept(socket).await.map(proven)
    }

    async fn dial(&self, socket: TcpStream, peer: &usize) -> Result<Proven<usize>> {
        self.0.dial(socket, *peer).await.map(proven)
    }
}

fn proven(Session { stream, peer, incarnation }: Session) -> Proven<usize> {
    Proven { name: peer, remote: Remote::Peer { peer, incarnation }, stream }
}
