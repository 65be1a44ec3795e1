//! Starts the wallet service's parts, and stops them.

use anyhow::{Context, Result};
use headwater_http::Server;
use headwater_wallet_engine::{Effects, Role};
use tracing::{error, warn};

use crate::core::{Core, Wallet};
use crate::routes::{Desk, router};
use crate::{Journal, Setup};

/// Listening, with its journal locked, but not yet answering.
pub struct Service {
    setup: Setup,
    server: Server,
    core: Core,
    damage: Vec<String>,
}

impl Service {
    pub async fn bind(setup: Setup) -> Result<Self> {
        let addresses: Vec<_> = setup.addresses().into_values().collect();
        let (mut journal, contents) = Journal::open(&setup.journal, setup.head, &addresses)?;
        let damage = contents.damage.clone();
        damage.iter().for_each(|what| error!("the journal was damaged: {what}"));
        for account in contents.memory.bookmarks.keys().filter(|it| !addresses.contains(it)) {
            warn!(%account, "not in `accounts`: an id that it has paid since this journal last listed it can be paid again");
        }
        let keeper = Box::new(move |wallet: &mut Wallet, effects: &Effects| {
            journal.append(&effects.tasks)?;
            if journal.is_full() { journal.keep_only(&wallet.save()?) } else { Ok(()) }
        });
        let signers = setup.signers.values().cloned().collect();
        let core = Core::new(Role::Service, signers, contents, keeper)?;
        let server = Server::bind(&setup.api).await.context("`api`")?;
        Ok(Self { setup, server, core, damage })
    }

    pub fn url(&self) -> String {
        self.server.url()
    }

    /// Answers until `shutdown` completes, or the journal fails.
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> Result<()> {
        let Self { setup, server, core, damage } = self;
        let accounts = setup.addresses();
        let serving = async |core| {
            let router = router(server.access(), Desk { core, accounts, damage });
            server.serve(router, shutdown).await;
            Ok(())
        };
        core.run(setup.members, setup.head, serving).await
    }
}
