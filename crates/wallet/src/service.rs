//! Starts the wallet service's parts, and stops them.

use std::collections::BTreeMap;
use std::future::pending;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use headwater_book::{Config, Effects, Role, Signer, Task};
use headwater_http::{Server, on_hangup};
use parking_lot::Mutex;
use tokio::sync::watch;
use tracing::error;

use crate::arrival::FeedStart;
use crate::config::Remotes;
use crate::core::Core;
use crate::incoming::Account;
use crate::plain_cursors::PlainCursors;
use crate::readers::{Backlog, Facts, Readers};
use crate::routes::{room, router};
use crate::state::ServiceState;
use crate::sub_accounts::SubAccounts;
use crate::turns::Turns;
use crate::waits::Waits;
use crate::webhook::{Delivered, deliver_all};
use crate::{Journal, Setup, Time, Verifier, callers, keys, last_keys, learnt, partner};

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
    readers: Readers,
    backlog: Backlog,
    has_old_ids: bool,
    waits: Arc<Mutex<Waits>>,
}

impl Service {
    pub async fn bind(setup: Setup) -> Result<Self> {
        let (by_name, listed) = (setup.addresses(), setup.listed());
        let (mut journal, mut contents) = Journal::open(&setup.journal, setup.head, &listed)?;
        setup.require_mark().await?;
        setup.hold_feeds_of_new_keys()?;
        let mut earlier = setup.recall_earlier_heads(&mut contents.cache).await?;
        let Setup {
            path,
            journal: folder,
            head,
            named_payees,
            disowned,
            api,
            verifier,
            mut signers,
            new_accounts,
            feed_starts,
            remotes,
        } = setup;
        let mut has_old_ids = false;
        for (name, signer) in &mut signers {
            let is_new = new_accounts.contains(name);
            // Its cache may just have been set aside.
            let lacks_ids = crate::moving::lacks_ids_of(&folder, signer)?;
            signer.lacks_old_ids = !is_new && lacks_ids;
            has_old_ids |= earlier.settled_ms > 0 && !lacks_ids;
            earlier.drop_old_since(signer, is_new);
            earlier.note_if_late(signer, is_new);
        }
        let account = |(name, signer): (&String, &Signer)| {
            let start = FeedStart::new(&folder, signer.address, feed_starts.get(name).copied());
            (name.clone(), Account::new(signer, head, start))
        };
        let accounts = signers.iter().map(account).collect();
        let role = if remotes.partner.is_some() { Role::Standby } else { Role::Service };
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
        let readers = Readers::open(&folder, role == Role::Standby)?;
        let webhook = remotes.borrow().webhook.clone();
        if let Some(webhook) = webhook {
            readers.note_webhook(&webhook.receiver()).await?;
        }
        keys::remember(&folder, &by_name, &mut damage)?;
        if let Some(why) = learnt::recall(&folder, &verifier)? {
            damage.push(format!("its manifests are lost, and are proven again ({why:#})"));
        }
        damage.iter().for_each(|what| error!("the journal was damaged: {what}"));
        let waits = Arc::<Mutex<Waits>>::default();
        let counted = waits.clone();
        let keeper = Box::new(move |kept: Option<&[Task]>, effects: &Effects| {
            counted.lock().add_ended(&effects.ended_arrivals_ms, Time::now());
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
        core.wallet().set_earlier_formers(earlier.formers);
        for reader in Facts::of([folder.as_path()])?.in_book() {
            core.wallet().enter_reader(reader);
        }
        let server = Server::bind(&api).await.context("`api`")?;
        server.reload_tokens_from(&path)?;
        let access = server.access().clone();
        let may_pay = move |caller, from: &_| callers::may_pay(&access, caller, from);
        core.wallet().judge_callers_by(may_pay, role == Role::Standby);
        Ok(Self {
            path,
            readers,
            backlog: earlier.backlog,
            has_old_ids,
            waits,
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
        let reloads = server.access().reloads();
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
                readers: self.readers,
                backlog: self.backlog,
                plain_cursors: PlainCursors::read(&self.folder)?,
                reads: Turns::new(32),
                hints: Turns::new(64),
                requests: Turns::new(64),
                room: room::new(),
                started: tokio::time::Instant::now(),
                term: 0.into(),
                unasked: watch::Sender::new(None),
                balances: Default::default(),
                failures: Default::default(),
                feed_lags: Default::default(),
                waits: self.waits,
            });
            let router = router(server.access(), service.clone());
            let verifier = &service.core.members.verifier;
            let partnering = only_if(service.partner().is_some(), partner::run(&service));
            let posting = only_if(service.webhook().is_some(), deliver_all(&service));
            // A wallet that ran on without one of these would look healthy.
            let has_ended = |task| Err(anyhow!("the wallet cannot go on {task}: start it again"));
            tokio::select! {
                () = server.serve(router, shutdown) => last_keys::note(&service, &self.folder).await.map(drop),
                failed = last_keys::note_at_end(&service, &self.folder) => failed,
                failed = crate::adopter::note(&service.core, &self.folder), if self.has_old_ids => failed,
                () = partnering => has_ended("following its partner"),
                () = posting => has_ended("posting to its webhook"),
                _ = crate::lapses::take_back_all(&service) => has_ended("taking back offers"),
                _ = keys::follow_changes(&service, &path) => has_ended("following changes of key"),
                _ = callers::follow_reloads(reloads, &service.core) => has_ended("following its tokens"),
                () = verifier.keep_asking_ledger() => has_ended("asking the main ledger"),
                failed = service.plain_cursors.close(&service.core.members), if service.partner().is_none() => failed,
                why = service.sub_accounts.failure() => Err(why),
                failed = learnt::keep_saving(&self.folder, verifier) => failed,
            }
        };
        self.core.run(self.remotes, self.verifier.clone(), serving).await?;
        learnt::save(&self.folder, &self.verifier.learnt())
    }
}

async fn only_if(is_wanted: bool, task: impl Future<Output = ()>) {
    if is_wanted { task.await } else { pending().await }
}
