//! Starts the wallet's parts, and stops them.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use headwater_client::Client;
use headwater_format::{Address, HeadId};
use headwater_server::Server;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::engine::Engine;
use crate::history::{Search, serve_searches};
use crate::routes::{Desk, router};
use crate::{Journal, Setup, link};

const QUEUED_EVENTS: usize = 4096;
/// Stopping is safe at any moment, so the journal's tidy close is not worth a long wait.
const STOP_PATIENCE: Duration = Duration::from_secs(1);

/// Listening, with its journal locked, but not yet answering.
pub struct Service {
    server: Server,
    engine: Engine,
    accounts: BTreeMap<String, Address>,
    members: Vec<Client>,
    head: HeadId,
    searches: mpsc::UnboundedReceiver<Search>,
}

impl Service {
    pub async fn bind(setup: Setup) -> Result<Self> {
        let accounts = setup.addresses();
        let Setup { journal, head, api, members, signers } = setup;
        let (to_search, searches) = mpsc::unbounded_channel();
        let engine = Engine::new(head, Journal::open(&journal, head)?, signers, to_search)?;
        let server = Server::bind(&api).await.context("`api`")?;
        Ok(Self { server, engine, accounts, members, head, searches })
    }

    pub fn url(&self) -> String {
        self.server.url()
    }

    /// Answers until `shutdown` completes, or the journal fails.
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> Result<()> {
        let Self { server, engine, accounts, members, head, searches } = self;
        let (events, queue) = mpsc::channel(QUEUED_EVENTS);
        let mut engine = spawn_blocking(move || engine.run(queue));
        let linking = link::keep_linked(&members, head, events.clone());
        let searching = serve_searches(&members, head, searches, events.clone());
        let router = router(server.access(), Desk { events, accounts });
        tokio::select! {
            ended = &mut engine => return ended?,
            // The searches end when the engine does, whose result is then the one to give.
            _ = futures_util::future::join(linking, searching) => {}
            () = server.run_router(router, shutdown) => {}
        }
        timeout(STOP_PATIENCE, engine).await.map_or(Ok(()), |ended| ended?)
    }
}
