//! The group port. Of each pair of nodes, the one whose name sorts first dials.

use std::time::Duration;

use anyhow::{Context, Result};
use headwater_group::{Event, GROUP_SIZE};
use headwater_head::LinkId;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::{MateIdentity, Nodes};
use crate::driver::{Input, Inputs};
use crate::link::{Contact, Parties, Port, Proven, Remote, Stream, Turn};

/// Links to peers count up from 1.
const FIRST_LINK: LinkId = 1 << 63;

struct Mates(MateIdentity);

/// Runs until the tasks are dropped.
pub fn link_to_mates(
    identity: MateIdentity,
    listener: TcpListener,
    mut nodes: watch::Receiver<Nodes>,
    inputs: Inputs,
) -> JoinSet<()> {
    let port = Port::new(listener, FIRST_LINK);
    let mut tasks = port.start(Mates(identity), &nodes, inputs.clone());
    tasks.spawn(async move {
        let _listening = port;
        while nodes.changed().await.is_ok() {
            let names = nodes.borrow_and_update().keys().cloned().collect();
            let _ = inputs.send(Input::Group(Event::Listed(names))).await;
        }
        std::future::pending().await
    });
    tasks
}

impl Parties for Mates {
    type Name = String;
    type Book = Nodes;

    const NOUN: &str = "node";
    /// A node that is back cannot start before it is dialled.
    const LONGEST_REDIAL: Duration = Duration::from_millis(250);
    const GONE_REDIAL: Option<Duration> = None;
    const QUIET_FAILURES: u32 = 10;

    fn slots(&self) -> usize {
        GROUP_SIZE - 1
    }

    fn contact(&self, nodes: &Nodes, slot: usize) -> Option<Contact<String>> {
        let me = self.0.name();
        let (name, address) = nodes.iter().filter(|(name, _)| *name != me).nth(slot)?;
        let turn = if me < name.as_str() { Turn::First } else { Turn::Never };
        Some(Contact { name: name.clone(), address: address.clone(), turn })
    }

    async fn accept(&self, socket: TcpStream) -> Result<Option<Proven<String>>> {
        self.0.accept(socket).await.map(|(stream, node)| Some(proven(stream, node)))
    }

    async fn dial(&self, socket: TcpStream, node: &String) -> Result<Proven<String>> {
        Ok(proven(self.0.dial(socket, node).await.context("no handshake")?, node.clone()))
    }
}

fn proven(stream: Stream, node: String) -> Proven<String> {
    Proven { name: node.clone(), remote: Remote::Mate { node }, stream, second: None }
}
