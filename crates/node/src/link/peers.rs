//! Whether this node has links to peers at all. A lone one always has, and a group's while it leads.

use headwater_group::Event;
use headwater_head::Incarnation;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use super::{Identity, Mesh, connect};
use crate::driver::{Input, Inputs};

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

    /// Reports if any of the peer's nodes shakes hands. The handshake has a time limit.
    pub fn probe(&mut self, peer: usize, incarnation: Incarnation, inputs: &Inputs) {
        let _network = self.network.enter();
        while self.tasks.try_join_next().is_some() {}
        for address in self.mesh.addresses_of(peer) {
            let (identity, inputs) = (self.identity.as_incarnation(incarnation), inputs.clone());
            self.tasks.spawn(async move {
                let Ok(socket) = connect(&address).await else { return };
                if Box::pin(identity.dial(socket, peer)).await.is_ok() {
                    let _ = inputs.send(Input::Group(Event::Reached { peer })).await;
                }
            });
        }
    }
}
