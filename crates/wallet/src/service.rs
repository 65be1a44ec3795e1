//! Starts the wallet service's parts, and stops them.

use std::collections::BTreeMap;
use std::future::pending;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use headwater_book::{Config, Effects, Role, Signer, Task};
use headwater_http::{Server, on_hangup};
use tokio::sync::watch;
use tracing::error;

use crate::config::{RELOADED, Remotes, read_authorities_again};
use crate::core::Core;
use crate::incoming::Account;
use crate::routes::{room, router};
use crate::state::ServiceState;
use crate::sub_accounts::SubAccounts;
use crate::turns::Turns;
use crate::webhook::{Delivered, deliver_all};
use crate::{Journal, Setup, Verifier, callers, keys, learnt, partner, records};

/// Listening, with its journal locked, but not yet answering.
pub struct Service {
    path: PathBuf,
    folder: PathBuf,
    accounts: BTreeMap<String, Account>,
    named_payees: bool,
    verifier: Arc<Verifier>,
    remotes: watch::Receiver<Remotes>,
    server: Server,
    core: Core,
    damage: Vec<String>,
    delivered: Delivered,
    sub_accounts: SubAccounts,
}

impl Service {
    pub async fn bind(setup: Setup) -> Result<Self> {
        let (by_name, listed) = (setup.addresses(), setup.listed());
        setup.require_finished_move().await?;
        setup.require_known_addresses().await?;
        let (mut journal, mut contents) = Journal::open(&setup.journal, setup.head, &listed)?;
        setup.require_binding()?;
        contents.tasks.retain(|it| !crate::lapses::is_dated_ahead(it));
        let earlier = setup.recall_earlier_heads(&mut contents.cache).await?;
        let Setup {
            settings,
            journal: folder,
            head,
            named_payees,
            disowned,
            api,
            verifier,
            mut signers,
            new_accounts,
            unnamed_accounts: _,
            feed_starts,
            remotes,
        } = setup;
        for (name, signer) in &mut signers {
            let is_new = new_accounts.contains(name);
            // Its cache may just have been set aside.
            signer.lacks_old_ids = !is_new && crate::earlier_heads::lacks_ids_of(&folder, signer)?;
            earlier.drop_old_since(signer, is_new);
        }
        let account = |(name, signer): (&String, &Signer)| {
            let start = feed_starts.get(name).copied().or(earlier.feed_start(signer.address));
            (name.clone(), Account::new(signer, head, start))
        };
        let accounts = signers.iter().map(account).collect();
        let role = if remotes.partner.is_some() { Role::Standby } else { Role::Service };
        let path = settings.path().to_owned();
        let (file, ledger) = (path.clone(), verifier.ledger()?.clone());
        on_hangup("the main ledger's authorities", move || read_authorities_again(&file, &ledger))?;
        let ((reloaded, remotes), file) = (watch::channel(remotes), path.clone());
        let trusting = verifier.clone();
        on_hangup("members, partner and webhook", move || {
            let new = reloaded.borrow().read_again(&file, head)?;
            trusting.note_own(&new.nodes);
            reloaded.send_replace(new);
            Ok(())
        })?;
        let mut damage = contents.damage.clone();
        let delivered = Delivered::read(&folder, &mut damage)?;
        delivered.upgrade(&by_name, contents.old_addresses.iter().copied())?;
        let sub_accounts = SubAccounts::read(&folder, head, &mut damage)?;
        let mut formers = signers.values().flat_map(|signer| &signer.formers);
        formers.try_for_each(|former| sub_accounts.drop_all_tokens(*former))?;
        keys::remember(&folder, &by_name, &mut damage)?;
        if let Some(why) = learnt::recall(&folder, &verifier)? {
            damage.push(format!("its manifests are lost, and are proven again ({why:#})"));
        }
        if let Some(why) = records::recall(&folder, &verifier)? {
            damage.push(format!("its accounts' records are lost, and are proven again ({why:#})"));
        }
        damage.iter().for_each(|what| error!("the journal was damaged: {what}"));
        let keeper = Box::new(move |kept: Option<&[Task]>, effects: &Effects| {
            kept.into_iter().try_for_each(|it| journal.keep_only(it))?;
            journal.append(&effects.tasks).map(|()| journal.is_full())
        });
        let (signers, may_have_forgotten) =
            (signers.into_values().collect(), contents.may_have_forgotten);
        let mut core = Core::new(
            Config { role, signers, seed: rand::random(), may_have_forgotten, disowned },
            contents,
            keeper,
        )?;
        core.wallet().note_start(crate::Time::now().0);
        core.wallet().await_ledger();
        // A crash may have come before their orders were cancelled.
        sub_accounts.dropped_tokens().into_iter().for_each(|it| core.wallet().drop_token(it));
        verifier.watch_spends(by_name.into_values(), core.wallet().book_snapshot());
        core.wallet().set_earlier_formers(earlier.formers);
        let server = Server::bind(&api).await.context("`api`")?;
        server.reload_from(settings, RELOADED)?;
        let access = server.access().clone();
        let may_pay = move |caller, from: &_| callers::may_pay(&access, caller, from);
        core.wallet().judge_callers_by(may_pay, role == Role::Standby);
        Ok(Self {
            path,
            folder,
            accounts,
            named_payees,
            verifier,
            remotes,
            server,
            core,
            damage,
            delivered,
            sub_accounts,
        })
    }

    pub fn url(&self) -> String {
        self.server.url()
    }

    /// Answers until `shutdown` completes, or the journal fails.
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> Result<()> {
        let Self { path, accounts, named_payees, server, damage, delivered, sub_accounts, .. } =
            self;
        let (reloads, waits) = (server.access().reloads(), self.core.waits.clone());
        let serving = async |core| {
            let service = Arc::new(ServiceState {
                core,
                access: server.access().clone(),
                instance: format!("{:016x}", rand::random::<u64>()),
                named_payees,
                accounts,
                damage,
                delivered,
                sub_accounts,
                reads: Turns::new(32),
                hints: Turns::new(64),
                requests: Turns::new(64),
                room: room::new(),
                started: tokio::time::Instant::now(),
                term: 0.into(),
                unasked: watch::Sender::new(None),
                failures: Default::default(),
                feed_lags: Default::default(),
                waits,
            });
            let router = router(server.access(), service.clone());
            let verifier = &service.core.members.verifier;
            let partnering = only_if(service.partner().is_some(), partner::run(&service));
            let posting = only_if(service.webhook().is_some(), deliver_all(&service));
            // A wallet that ran on without one of these would look healthy.
            let has_ended = |task| Err(anyhow!("the wallet cannot go on {task}: start it again"));
            tokio::select! {
                () = server.serve(router, shutdown) => Ok(()),
                () = partnering => has_ended("following its partner"),
                () = posting => has_ended("posting to its webhook"),
                _ = crate::lapses::take_back_all(&service) => has_ended("taking back offers"),
                _ = keys::follow_changes(&service, &path) => has_ended("following changes of key"),
                _ = callers::follow_reloads(reloads, &service.core) => has_ended("following its tokens"),
                () = verifier.keep_asking_ledger() => has_ended("asking the main ledger"),
                _ = crate::payout_news::keep_telling(&service.core) => has_ended("following the main ledger"),
                never = crate::other_spenders::keep_looking(&service) => match never {},
                why = service.sub_accounts.failure() => Err(why),
                failed = learnt::keep_saving(&self.folder, verifier) => failed,
                never = records::keep_saving(&self.folder, &service.core.members) => match never {},
            }
        };
        self.core.run(self.remotes, self.verifier.clone(), serving).await?;
        records::save(&self.folder, &self.verifier).await;
        learnt::save(&self.folder, &self.verifier.learnt())
    }
}

async fn only_if(is_wanted: bool, task: impl Future<Output = ()>) {
    if is_wanted { task.await } else { pending().await }
}
