//! Starts the wallet's parts, and stops them.

use std::collections::BTreeMap;
use std::future::{pending, ready};
use std::time::Duration;

use anyhow::{Context, Result};
use headwater_client::Client;
use headwater_format::{Address, HeadId};
use headwater_http::Server;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::config::Signer;
use crate::engine::{Engine, Event, Task};
use crate::history::{self, Query, Search, serve_searches};
use crate::routes::{Desk, router};
use crate::{Journal, PaidList, Setup, link};

const QUEUED_EVENTS: usize = 4096;
/// Stopping is safe at any moment, so the journal's tidy close is not worth a long wait.
const STOP_PATIENCE: Duration = Duration::from_secs(1);

/// Listening, with its journal locked, but not yet answering.
pub struct Service {
    server: Server,
    accounts: BTreeMap<String, Address>,
    core: Core,
}

impl Service {
    pub async fn bind(setup: Setup) -> Result<Self> {
        let accounts = setup.addresses();
        let Setup { journal, head, api, members, signers } = setup;
        let core = Core::new(Task::Serve, Journal::open(&journal, head)?, head, members, signers)?;
        let server = Server::bind(&api).await.context("`api`")?;
        Ok(Self { server, accounts, core })
    }

    pub fn url(&self) -> String {
        self.server.url()
    }

    /// Answers until `shutdown` completes, or the journal fails.
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> Result<()> {
        let Self { server, accounts, core } = self;
        core.run(|events| {
            let router = router(server.access(), Desk { events, accounts });
            server.serve(router, shutdown)
        })
        .await
    }
}

/// Catches every account up, and takes `paid` for whatever history cannot show. It waits for the head.
///
/// With `retires_removed`, it also takes `paid` for the journal's accounts that `setup` lacks.
///
/// The acceptance is never stored, as a copy of the journal would go on using it.
pub async fn accept_gap(setup: Setup, paid: &PaidList, retires_removed: bool) -> Result<()> {
    let Setup { journal, head, members, signers, .. } = setup;
    let mut journal = Journal::open(&journal, head)?;
    let addresses: Vec<_> = signers.iter().map(|signer| signer.address).collect();
    let mut checked = Vec::new();
    for (Signer { name, address, .. }, rows) in signers.iter().zip(journal.accounts(&addresses)?) {
        let query = Query { address: *address, from: rows.bookmark.snapshot, may_skip: true };
        let mut findings = Vec::new();
        let keep = |finding| {
            findings.push(finding);
            ready(())
        };
        history::read(&members, head, query, keep).await;
        paid.check(&journal, rows.bookmark, &findings)
            .with_context(|| format!("account {name}"))?;
        checked.push(findings);
    }
    paid.record(&mut journal)?;
    if retires_removed {
        journal.retire_all_but(&addresses)?;
    }
    let mut core = Core::new(Task::AcceptGap, journal, head, members, signers)?;
    for (account, findings) in checked.into_iter().enumerate() {
        core.engine.accept_checked(account, findings)?;
    }
    core.run(|_| pending()).await
}

/// The engine and its ways to the members.
struct Core {
    engine: Engine,
    members: Vec<Client>,
    head: HeadId,
    searches: mpsc::UnboundedReceiver<Search>,
}

impl Core {
    fn new(
        task: Task,
        journal: Journal,
        head: HeadId,
        members: Vec<Client>,
        signers: Vec<Signer>,
    ) -> Result<Self> {
        let (to_search, searches) = mpsc::unbounded_channel();
        let engine = Engine::new(task, head, journal, signers, to_search)?;
        Ok(Self { engine, members, head, searches })
    }

    /// Until the engine or `callers` ends.
    async fn run<Callers: Future<Output = ()>>(
        self,
        callers: impl FnOnce(mpsc::Sender<Event>) -> Callers,
    ) -> Result<()> {
        let Self { engine, members, head, searches } = self;
        let (events, queue) = mpsc::channel(QUEUED_EVENTS);
        let mut engine = spawn_blocking(move || engine.run(queue));
        let linking = link::keep_linked(&members, head, events.clone());
        let searching = serve_searches(&members, head, searches, events.clone());
        tokio::select! {
            ended = &mut engine => return ended?,
            // The searches end when the engine does, whose result is then the one to give.
            _ = futures_util::future::join(linking, searching) => {}
            () = callers(events) => {}
        }
        timeout(STOP_PATIENCE, engine).await.map_or(Ok(()), |ended| ended?)
    }
}
