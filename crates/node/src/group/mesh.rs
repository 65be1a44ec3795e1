//! The group port. Of each pair of nodes, the one whose name sorts first dials. The other does
//! too after a while: nobody dials a node that was retired in its absence, and it must hear of that.
//!
//! It makes two connections, the second for heartbeats. They come up and fail together.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use headwater_group::{Event, GROUP_SIZE};
use headwater_head::LinkId;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, oneshot, watch};
use tokio::task::JoinSet;

use super::handshake::{Session, Shaken};
use super::{Beats, MateIdentity, Nodes};
use crate::driver::{Input, Inputs};
use crate::link::{Beside, Contact, Parties, Port, Proven, Remote, Stream, Turn, connect, in_time};

/// Links to peers count up from 1.
const FIRST_LINK: LinkId = 1 << 63;

struct Mates {
    identity: MateIdentity,
    beats: Beats,
    /// The links that have been accepted, and wait for their second connection.
    halves: Mutex<BTreeMap<Session, oneshot::Sender<Stream>>>,
}

/// Runs until the tasks are dropped.
pub fn link_to_mates(
    identity: MateIdentity,
    listener: TcpListener,
    beats: Beats,
    mut nodes: watch::Receiver<Nodes>,
    inputs: Inputs,
) -> JoinSet<()> {
    let port = Port::new(listener, FIRST_LINK);
    let mut tasks =
        port.start(Mates { identity, beats, halves: Mutex::default() }, &nodes, inputs.clone());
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
    const FIRST_REDIAL: Duration = Duration::ZERO;
    const GONE_REDIAL: Option<Duration> = None;
    const QUIET_FAILURES: u32 = 10;

    fn slots(&self) -> usize {
        GROUP_SIZE - 1
    }

    fn contact(&self, nodes: &Nodes, slot: usize) -> Option<Contact<String>> {
        let me = self.identity.name();
        let (name, address) = nodes.iter().filter(|(name, _)| *name != me).nth(slot)?;
        let turn = if me < name.as_str() { Turn::First } else { Turn::Late };
        Some(Contact { name: name.clone(), address: address.clone(), turn })
    }

    async fn accept(&self, socket: TcpStream) -> Result<Option<Proven<String>>> {
        let shaken = self.identity.accept(socket).await?;
        let mut halves = self.halves.lock().await;
        if let Some(session) = shaken.beside {
            let first = halves.remove(&session).context("its first connection is gone")?;
            let _ = first.send(shaken.stream);
            return Ok(None);
        }
        let (sender, second) = oneshot::channel();
        halves.retain(|_, waiting| !waiting.is_closed());
        halves.insert(shaken.session, sender);
        drop(halves);
        let second = in_time(async { Ok(second.await?) }).await?;
        Ok(Some(self.proven(shaken, second)))
    }

    async fn dial(&self, socket: TcpStream, node: &String) -> Result<Proven<String>> {
        let address = socket.peer_addr()?.to_string();
        let first = self.identity.dial(socket, node, None).await.context("no handshake")?;
        let second = self.identity.dial(connect(&address).await?, node, Some(first.session)).await;
        Ok(self.proven(first, second.context("no handshake for heartbeats")?.stream))
    }
}

impl Mates {
    fn proven(
        &self,
        Shaken { stream, node, proven_by, .. }: Shaken,
        second: Stream,
    ) -> Proven<String> {
        let (beats, replaced) = (self.beats.clone(), self.identity.all_replaced(proven_by));
        let beside: Beside = Box::new(|link, inputs| {
            Box::pin(async move {
                tokio::select! {
                    ended = beats.run(second, link, inputs) => ended,
                    () = replaced => bail!("it has shown only a head key that is now replaced"),
                }
            })
        });
        Proven {
            name: node.clone(),
            remote: Remote::Mate { node },
            stream,
            second: None,
            beside: Some(beside),
        }
    }
}
