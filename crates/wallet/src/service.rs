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
}

impl Service {
    pub async fn bind(setup: Setup) -> Result<Self> {
        let accounts = setup.addresses();
        let Setup { journal, head, api, members, signers } = setup;
        let engine = Engine::new(head, Journal::open(&journal, head)?, signers)?;
        let server = Server::bind(&api).await.context("`api`")?;
        Ok(Self { server, engine, accounts, members, head })
    }

    pub fn url(&self) -> String {
        self.server.url()
    }

    /// Answers until `shutdown` completes, or the journal fails.
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> Result<()> {
        let Self { server, engine, accounts, members, head } = self;
        let (events, queue) = mpsc::channel(QUEUED_EVENTS);
        let mut engine = spawn_blocking(move || engine.run(queue));
        let linking = link::keep_linked(members, head, events.clone());
        let router = router(server.access(), Desk { events, accounts });
        tokio::select! {
            ended = &mut engine => return ended?,
            () = linking => {}
            () = server.run_router(router, shutdown) => {}
        }
        timeout(STOP_PATIENCE, engine).await.map_or(Ok(()), |ended| ended?)
    }
}
