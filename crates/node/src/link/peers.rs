//! Whether this node has links to peers at all. A lone one always has, and a group's while it leads.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures_util::future::select_ok;
use headwater_format::limits::MAX_MEMBERS;
use headwater_format::{Manifest, SecretKey};
use headwater_group::Event;
use headwater_head::{CALL_US, Fetch, Incarnation, Leaver, LinkId, Message, call_link};
use tokio::io::AsyncWriteExt;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::frame::{frame, is_refusal, read_frame, read_message};
use super::{Identity, Mesh, connect, in_time};
use crate::driver::{Input, Inputs};

const KNOCK_GAP: Duration = Duration::from_millis(200);
/// For the address at which a peer answered the last call.
const HEAD_START: Duration = Duration::from_millis(500);
const STILL_CALLING_GAP: Duration = Duration::from_secs(1);
pub(super) const MAX_WELCOME_BYTES: usize = 64 << 10;

pub struct Peers {
    mesh: Mesh,
    identity: Identity,
    network: Handle,
    /// They dial and accept, and keep the links.
    tasks: JoinSet<()>,
    /// By member: where it answered the last call.
    answered: Vec<watch::Sender<Option<String>>>,
    /// Who it is to its peers, while it makes links.
    speaking_as: Option<Incarnation>,
    /// Links with lower ids were begun under another manifest.
    first_link: LinkId,
}

impl Peers {
    /// Its tasks will run on the calling runtime.
    pub fn new(mesh: Mesh, identity: Identity) -> Self {
        let answered = (0..MAX_MEMBERS).map(|_| watch::Sender::default()).collect();
        Self {
            mesh,
            identity,
            network: Handle::current(),
            tasks: JoinSet::new(),
            answered,
            speaking_as: None,
            first_link: 0,
        }
    }

    pub fn start(&mut self, incarnation: Incarnation, inputs: &Inputs) {
        let _network = self.network.enter();
        self.speaking_as = Some(incarnation);
        self.tasks = self.mesh.start(self.identity.as_incarnation(incarnation), inputs.clone());
    }

    pub fn stop(&mut self) {
        self.tasks.abort_all();
        self.speaking_as = None;
    }

    /// Makes all links anew under `manifest`. A group's leader keeps its term, and signs that anew: a
    /// peer hands it back to a later leader, which believes only the present key.
    pub fn reseat(
        &mut self,
        manifest: Arc<Manifest>,
        key: SecretKey,
        lone: Incarnation,
        inputs: &Inputs,
    ) {
        self.tasks.abort_all();
        let again = |was: Incarnation| {
            was.term.map_or(lone, |term| lone.in_term(term, manifest.head_id(), &key))
        };
        let incarnation = self.speaking_as.map(again);
        self.identity = self.identity.under(manifest, key);
        self.first_link = self.mesh.port().next_link();
        if let Some(incarnation) = incarnation {
            self.start(incarnation, inputs);
        }
    }

    pub fn is_outdated(&self, link: LinkId) -> bool {
        link < self.first_link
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
        for address in self.mesh.addresses_of(peer) {
            self.spawn(async move { _ = connect(&address).await });
        }
    }

    /// Carries out a group's `Effect::Call` with whichever of the peer's nodes answers first. The
    /// welcome is its core's doing, so a peer that is too busy to answer a ping gives none.
    pub fn call(
        &mut self,
        peer: usize,
        incarnation: Incarnation,
        message: Option<Message>,
        inputs: &Inputs,
    ) {
        let (identity, inputs) = (self.identity.as_incarnation(incarnation), inputs.clone());
        let (addresses, answered) = (self.mesh.addresses_of(peer), self.answered[peer].clone());
        let call = async move {
            let first = answered.borrow().clone().filter(|it| addresses.contains(it));
            let dial = |address: String| {
                let gives_way = first.as_ref().is_some_and(|first| *first != address);
                let identity = &identity;
                Box::pin(async move {
                    // The other nodes of a group would take a call for a knock.
                    sleep(if gives_way { HEAD_START } else { Duration::ZERO }).await;
                    let mut stream = identity.dial(connect(&address).await?, peer).await?.stream;
                    let welcome = in_time(read_frame(&mut stream, MAX_WELCOME_BYTES)).await?;
                    anyhow::Ok((address, stream, welcome))
                })
            };
            ensure!(!addresses.is_empty(), "it has no address");
            let ((address, mut stream, welcome), _) =
                select_ok(addresses.into_iter().map(dial)).await?;
            answered.send_replace(Some(address));
            let report =
                async |message| inputs.send(Input::Group(Event::Called { peer, message })).await;
            _ = report(welcome).await;
            if let Some(message) = message {
                stream.write_all(&frame(&message)).await?;
                stream.flush().await?;
                // While this call lasts, a second would only share the line with it.
                let mut reply = std::pin::pin!(read_message(&mut stream));
                let reply = loop {
                    match timeout(STILL_CALLING_GAP, &mut reply).await {
                        Ok(Err(error)) if is_refusal(&error) => {
                            warn!(peer, %error, "the reply in a call was refused");
                            let event = headwater_head::Event::Refused { link: call_link(peer) };
                            _ = inputs.send(event.into()).await;
                            return Err(error);
                        }
                        Ok(reply) => break reply?,
                        Err(_) => {
                            let event = headwater_head::Event::Receiving { link: call_link(peer) };
                            _ = inputs.send(event.into()).await;
                        }
                    }
                };
                _ = report(reply).await;
            }
            Ok(())
        };
        self.spawn(async { _ = timeout(Duration::from_micros(CALL_US), call).await });
    }

    pub fn ask_leaver(
        &mut self,
        leaver: Leaver,
        addresses: Vec<String>,
        fetch: Fetch,
        inputs: &Inputs,
    ) {
        let (asking, inputs) = (super::leavers::ask(leaver, addresses, fetch), inputs.clone());
        self.spawn(async move { _ = inputs.send(asking.await.into()).await });
    }

    fn spawn(&mut self, task: impl Future<Output = ()> + Send + 'static) {
        while self.tasks.try_join_next().is_some() {}
        self.tasks.spawn_on(task, &self.network);
    }
}
