//! Starts the wallet's parts, and stops them.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use headwater_format::Address;
use headwater_http::Listener;
use headwater_server::access::Access;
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
    listener: Listener,
    access: Access,
    engine: Engine,
    accounts: BTreeMap<String, Address>,
    setup: Setup,
}

impl Service {
    pub async fn bind(mut setup: Setup) -> Result<Self> {
        let access = Access::load(&setup.api.tokens)?;
        let (journal, accounts) = (Journal::open(&setup.journal, setup.head)?, setup.addresses());
        let engine = Engine::new(setup.head, journal, std::mem::take(&mut setup.signers))?;
        let listener =
            Listener::bind(setup.api.listen, setup.api.tls.as_ref()).await.context("`api`")?;
        Ok(Self { listener, access, engine, accounts, setup })
    }

    pub fn url(&self) -> String {
        self.listener.url()
    }

    /// Answers until `shutdown` completes, or the journal fails.
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> Result<()> {
        let Self { listener, access, engine, accounts, setup } = self;
        let (events, queue) = mpsc::channel(QUEUED_EVENTS);
        let mut engine = spawn_blocking(move || engine.run(queue));
        let linking = link::keep_linked(setup.members, setup.head, events.clone());
        let router = router(&access, Desk { events, accounts });
        tokio::select! {
            ended = &mut engine => return ended?,
            () = linking => {}
            () = listener.serve(router, setup.api.limits.connections.get(), shutdown) => {}
        }
        timeout(STOP_PATIENCE, engine).await.map_or(Ok(()), |ended| ended?)
    }
}
