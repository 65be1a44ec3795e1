//! The engine for one run of a command, which pays named payments from one account.

mod survey;

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::stream::{FuturesUnordered, StreamExt};
use headwater_client::Client;
use headwater_files::{Readers, create_folder};
use headwater_format::{HeadId, Transfer};
use headwater_wallet_engine::*;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::claims::Claims;
use crate::core::{Core, Handle, Ticket};
use crate::journal::{Contents, try_lock};

const PAUSE: Duration = Duration::from_millis(20);

pub struct Command {
    client: Client,
    head: HeadId,
    signer: Signer,
    contents: Contents,
    claims: Claims,
    _lock: File,
}

impl Command {
    /// Keeps its cache under `journal`, and waits until `deadline` for other commands that use it.
    pub async fn open(
        client: Client,
        head: HeadId,
        signer: Signer,
        journal: &Path,
        deadline: Instant,
    ) -> Result<Self> {
        let scope = Scope { head, account: signer.address };
        let folder = Claims::folder(journal, scope);
        create_folder(&folder, Readers::OwnerOnly)?;
        let locking = async {
            loop {
                match try_lock(&folder).transpose() {
                    Some(lock) => return lock,
                    None => sleep(PAUSE).await,
                }
            }
        };
        let _lock = timeout_at(deadline, locking).await;
        let _lock =
            _lock.context("another command is paying from this account: run this one again")??;
        let mut claims = Claims::open(journal, scope)?;
        let mut contents = Contents::of_cache(&folder, head)?;
        contents.memory.rewind_for_lineages();
        let known = contents.memory.lineages.values().flat_map(|it| &it.formers);
        claims.formers = known.chain(signer.formers.iter().flatten()).copied().collect();
        Ok(Self { client, head, signer, contents, claims, _lock })
    }

    /// What was wrong with the cache.
    pub fn damage(&self) -> &[String] {
        &self.contents.damage
    }

    /// Gives each request's last reply. It stops once none has been decided for `patience`.
    ///
    /// `signed` gets each payment's transfer before it leaves, and `decided` the count so far.
    pub async fn run(
        self,
        requests: Vec<Request>,
        patience: Duration,
        mut signed: impl FnMut(&Transfer) + Send + 'static,
        decided: impl FnMut(usize),
    ) -> Result<Vec<Reply>> {
        let keys: Vec<_> = requests.iter().map(|request| IdHash::of(&request.id)).collect();
        let claimed = self.claims.claim(&keys)?;
        let mut replies: Vec<_> = keys
            .iter()
            .map(|key| Err(claimed.refusal(key).unwrap_or(Refusal::CatchingUp)))
            .collect();
        let has_signed = Arc::new(AtomicBool::new(false));
        let signs = has_signed.clone();
        let keeper = Box::new(move |_: &mut _, effects: &Effects| {
            signs.fetch_or(!effects.signed.is_empty(), Relaxed);
            effects.signed.iter().for_each(&mut signed);
            Ok(())
        });
        let core = Core::new(Role::Command, vec![self.signer], self.contents, keeper)?;
        let work = async |core: Handle| {
            let mut link = core.members.link.clone();
            let is_hopeless =
                |it: &crate::link::LinkState| matches!(it.complaint, Some((_, false)));
            tokio::select! {
                done = decide_all(&core, &requests, &mut replies, patience, decided) => done,
                Ok(state) = link.wait_for(is_hopeless) => {
                    bail!(state.complaint.clone().unwrap_or_default().0)
                }
            }
        };
        let outcome = core.run(vec![self.client], self.head, work).await;
        let is_unsigned = |key: &IdHash| claimed.new.contains(key) && !has_signed.load(Relaxed);
        self.claims.release(&free_ids(&keys, &replies, is_unsigned))?;
        outcome.map(|()| replies)
    }
}

/// Those that are not paid in this scope, and that nothing signed so far can pay.
fn free_ids(
    keys: &[IdHash],
    replies: &[Reply],
    is_unsigned: impl Fn(&IdHash) -> bool,
) -> BTreeSet<IdHash> {
    let is_free = |(key, reply): &(&IdHash, &Reply)| match reply.as_ref().map(|it| it.state) {
        Ok(State::Ended { ending: Ending::Rejected(_), .. })
        | Err(Refusal::TooLittle { .. } | Refusal::NotFound) => true,
        Ok(State::Ended { .. }) | Err(Refusal::Conflict(_)) => false,
        _ => is_unsigned(key),
    };
    keys.iter().zip(replies).filter(is_free).map(|(key, _)| *key).collect()
}

/// Asks for each reply that is still [`Refusal::CatchingUp`].
async fn decide_all(
    core: &Handle,
    requests: &[Request],
    replies: &mut [Reply],
    patience: Duration,
    mut decided: impl FnMut(usize),
) -> Result<()> {
    let mut untaken: Vec<_> =
        (0..requests.len()).filter(|index| replies[*index] == Err(Refusal::CatchingUp)).collect();
    let (mut waiting, mut moved_at) = (FuturesUnordered::new(), Instant::now());
    let mut count = requests.len() - untaken.len();
    while count < requests.len() && moved_at.elapsed() <= patience {
        let before = count;
        let batch = untaken.iter().map(|index| requests[*index].clone()).collect();
        let tickets = core.request(batch).await.context("the wallet stopped")?;
        for (index, Ticket { reply, decided }) in
            std::mem::take(&mut untaken).into_iter().zip(tickets)
        {
            match (decided, &reply) {
                (Some(decided), _) => waiting.push(async move { (index, decided.await) }),
                (_, Err(Refusal::CatchingUp | Refusal::Busy)) => untaken.push(index),
                _ => count += 1,
            }
            replies[index] = reply;
        }
        let collecting = async {
            while let Some((index, Ok(reply))) = waiting.next().await {
                replies[index] = requests[index].action.checked(reply);
                count += 1;
            }
            if !untaken.is_empty() {
                std::future::pending().await
            }
        };
        let _ = timeout(5 * PAUSE, collecting).await;
        if count > before {
            moved_at = Instant::now();
            decided(count);
        }
    }
    Ok(())
}
