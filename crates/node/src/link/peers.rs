//! Whether this node has links to peers at all. A lone one always has, and a group's while it leads.

use std::time::Duration;

use headwater_group::Event;
use headwater_head::Incarnation;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Identity, Mesh, connect, in_time};
use crate::driver::{Input, Inputs};

const KNOCK_GAP: Duration = Duration::from_millis(200);

pub struct Peers {
    mesh: Mesh,
    identity: Identity,
    network: Handle,
    /// They dial and accept, and keep the links.
    tasks: JoinSet<()>,
}

impl Peers {
    /// Its tasks will run on the calling runtime.
    pub fn new(mesh: Mesh, identity: Identity) -> Self {
        Self { mesh, identity, network: Handle::current(), tasks: JoinSet::new() }
    }

    pub fn start(&mut self, incarnation: Incarnation, inputs: &Inputs) {
        let _network = self.network.enter();
        self.tasks = self.mesh.start(self.identity.as_incarnation(incarnation), inputs.clone());
    }

    pub fn stop(&mut self) {
        self.tasks.abort_all();
    }

    /// Reports callers while this node makes no links. A flood of them counts as a few.
    pub fn report_knocks(&self, inputs: Inputs) {
        let knocks = self.mesh.port().knocks();
        self.network.spawn(async move {
            loop {
                knocks.notified().await;
                let _ = inputs.send(Input::Group(Event::Knocked)).await;
                sleep(KNOCK_GAP).await;
            }
        });
    }

    pub fn knock(&mut self, peer: usize) {
        self.call_all(peer, |_socket| async {});
    }

    /// Reports if any of the peer's nodes shakes hands and then hangs up. That is its core's doing,
    /// so a peer that is too busy to answer a ping does not count as reached.
    pub fn probe(&mut self, peer: usize, incarnation: Incarnation, inputs: &Inputs) {
        let (identity, inputs) = (self.identity.as_incarnation(incarnation), inputs.clone());
        self.call_all(peer, move |socket| async move {
            let Ok(mut session) = Box::pin(identity.dial(socket, peer)).await else { return };
            if in_time(async { Ok(session.stream.read(&mut [0]).await) }).await.is_ok() {
                let _ = inputs.send(Input::Group(Event::Reached { peer })).await;
            }
        });
    }

    fn call_all<F: Future<Output = ()> + Send>(
        &mut self,
        peer: usize,
        talk: impl FnOnce(TcpStream) -> F + Clone + Send + 'static,
    ) {
        while self.tasks.try_join_next().is_some() {}
        for address in self.mesh.addresses_of(peer) {
            let talk = talk.clone();
            let call = async move {
                if let Ok(socket) = connect(&address).await {
                    talk(socket).await;
                }
            };
            self.tasks.spawn_on(call, &self.network);
        }
    }
}
