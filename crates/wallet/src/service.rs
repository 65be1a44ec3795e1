//! Starts the wallet service's parts, and stops them.

use std::future::pending;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use futures_util::future::OptionFuture;
use headwater_format::Address;
use headwater_http::Server;
use headwater_wallet_engine::{Effects, Role};
use tracing::error;

use crate::core::{Core, Wallet};
use crate::partner::{learn_ids, stand_by};
use crate::routes::router;
use crate::state::ServiceState;
use crate::webhook::Delivered;
use crate::{Journal, Setup};

/// Listening, with its journal locked, but not yet answering.
pub struct Service {
    setup: Setup,
    server: Server,
    core: Core,
    damage: Vec<String>,
    delivered: Delivered,
}

impl Service {
    pub async fn bind(setup: Setup) -> Result<Self> {
        let addresses = setup.listed();
        let (mut journal, contents) = Journal::open(&setup.journal, setup.head, &addresses)?;
        let mut damage = contents.damage.clone();
        let delivered = Delivered::read(&setup.journal, &mut damage);
        delivered.upgrade(&setup.addresses(), contents.memory.bookmarks.keys().copied())?;
        damage.iter().for_each(|what| error!("the journal was damaged: {what}"));
        let is_read = |address: &Address| {
            addresses.contains(address)
                || contents.memory.lineages.values().any(|it| it.formers.contains(address))
        };
        if let Some(account) = contents.memory.bookmarks.keys().find(|it| !is_read(it)) {
            bail!(
                "this journal has listed {account}, whose ids could be paid again: put it back \
                 under [accounts], or into the `former` of the account that takes its place"
            );
        }
        let keeper = Box::new(move |wallet: &mut Wallet, effects: &Effects| {
            journal.append(&effects.tasks)?;
            if journal.is_full() {
                journal.keep_only(&wallet.save()?)?;
            }
            journal.seal.set(wallet.whole_sum())
        });
        let signers = setup.signers.values().cloned().collect();
        let role = if setup.partner.is_some() { Role::Standby } else { Role::Service };
        let core = Core::new(role, signers, contents, keeper)?;
        let server = Server::bind(&setup.api).await.context("`api`")?;
        server.reload_tokens_from(&setup.path)?;
        Ok(Self { setup, server, core, damage, delivered })
    }

    pub fn url(&self) -> String {
        self.server.url()
    }

    /// Answers until `shutdown` completes, or the journal fails.
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> Result<()> {
        let Self { setup, server, core, damage, delivered } = self;
        let (accounts, listed) = (setup.addresses(), setup.listed());
        let serving = async |core| {
            let service = Arc::new(ServiceState { core, accounts, damage, delivered });
            let router = router(server.access(), service.clone());
            let background = async {
                let standing_by = OptionFuture::from(
                    setup.partner.as_ref().map(|it| stand_by(&service, it, &listed)),
                );
                let posting =
                    OptionFuture::from(setup.webhook.as_ref().map(|it| it.deliver_all(&service)));
                let naming =
                    OptionFuture::from(setup.partner.as_ref().map(|it| learn_ids(&service, it)));
                tokio::join!(standing_by, naming, posting, pending::<()>())
            };
            tokio::select! { () = server.serve(router, shutdown) => {}, _ = background => {} }
            Ok(())
        };
        core.run(setup.members, setup.verifier, serving).await
    }
}
