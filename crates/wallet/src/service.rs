//! Starts the wallet service's parts, and stops them.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use futures_util::future::OptionFuture;
use headwater_format::Address;
use headwater_http::{Server, on_hangup};
use headwater_wallet_engine::{Effects, Role};
use tokio::sync::watch;
use tracing::error;

use crate::config::Remotes;
use crate::core::{Core, Wallet};
use crate::incoming::Account;
use crate::partner::{learn_ids, stand_by};
use crate::routes::router;
use crate::state::ServiceState;
use crate::webhook::{Delivered, deliver_all};
use crate::{Journal, Setup, Verifier};

/// Listening, with its journal locked, but not yet answering.
pub struct Service {
    accounts: BTreeMap<String, Account>,
    listed: Vec<Address>,
    named_payees: bool,
    verifier: Arc<Verifier>,
    remotes: watch::Receiver<Remotes>,
    server: Server,
    core: Core,
    damage: Vec<String>,
    delivered: Delivered,
}

impl Service {
    pub async fn bind(setup: Setup) -> Result<Self> {
        let (by_name, addresses) = (setup.addresses(), setup.listed());
        let accounts = setup.signers.iter().map(|(name, it)| (name.clone(), Account::new(it)));
        let accounts: BTreeMap<_, _> = accounts.collect();
        let (reloaded, remotes) = watch::channel(setup.remotes);
        let (path, head) = (setup.path.clone(), setup.head);
        on_hangup("members, partner and webhook", move || {
            let new = reloaded.borrow().read_again(&path, head)?;
            reloaded.send_replace(new);
            Ok(())
        })?;
        let (mut journal, contents) = Journal::open(&setup.journal, setup.head, &addresses)?;
        let mut damage = contents.damage.clone();
        let delivered = Delivered::read(&setup.journal, &mut damage);
        delivered.upgrade(&by_name, contents.memory.bookmarks.keys().copied())?;
        if contents.cache.lacks_notes()? {
            let formers =
                accounts.values().flat_map(|it| it.formers.iter().map(|old| (*old, it.address)));
            delivered.upgrade_formers(formers.filter(|it| contents.memory.is_linked(&it.0)))?;
        }
        damage.iter().for_each(|what| error!("the journal was damaged: {what}"));
        let is_read = |it: &Address| addresses.contains(it) || contents.memory.is_linked(it);
        if let Some(account) = contents.memory.bookmarks.keys().find(|it| !is_read(it)) {
            bail!(
                "this journal has listed {account}, whose ids could be paid again: put it back \
                 under [accounts], or into the `former` of the account that takes its place"
            );
        }
        if let Some(account) =
            contents.memory.partners_accounts().find(|it| !addresses.contains(it))
        {
            bail!(
                "the partner has paid from {account}, whose ids could be paid again: list it as the \
                 partner does. If that was not this wallet's partner, start with a new journal"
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
        let role = if remotes.borrow().partner.is_some() { Role::Standby } else { Role::Service };
        let core = Core::new(role, signers, contents, keeper)?;
        let server = Server::bind(&setup.api).await.context("`api`")?;
        server.reload_tokens_from(&setup.path)?;
        let (verifier, named_payees) = (setup.verifier, setup.named_payees);
        Ok(Self {
            accounts,
            listed: addresses,
            named_payees,
            verifier,
            remotes,
            server,
            core,
            damage,
            delivered,
        })
    }

    pub fn url(&self) -> String {
        self.server.url()
    }

    /// Answers until `shutdown` completes, or the journal fails.
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> Result<()> {
        let Self {
            accounts,
            listed,
            named_payees,
            verifier,
            remotes,
            server,
            core,
            damage,
            delivered,
        } = self;
        let (has_partner, has_webhook) =
            (remotes.borrow().partner.is_some(), remotes.borrow().webhook.is_some());
        let serving = async |core| {
            let awaits_partner = has_partner.into();
            let service = Arc::new(ServiceState {
                core,
                instance: format!("{:016x}", rand::random::<u64>()),
                named_payees,
                accounts,
                damage,
                delivered,
                awaits_partner,
            });
            let router = router(server.access(), service.clone());
            let background = async {
                let standing_by =
                    OptionFuture::from(has_partner.then(|| stand_by(&service, &listed)));
                let posting = OptionFuture::from(has_webhook.then(|| deliver_all(&service)));
                let naming = OptionFuture::from(has_partner.then(|| learn_ids(&service)));
                tokio::join!(standing_by, naming, posting, pending::<()>())
            };
            tokio::select! { () = server.serve(router, shutdown) => {}, _ = background => {} }
            Ok(())
        };
        core.run(remotes, verifier, serving).await
    }
}
