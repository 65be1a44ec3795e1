//! The engine for one run of a command, which pays named payments from one account.

mod survey;

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::stream::{FuturesUnordered, StreamExt};
use headwater_client::Client;
use headwater_files::{Readers, create_folder};
use headwater_format::{HeadId, Transfer, hash_of};
use headwater_wallet_engine::*;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::core::{Core, Handle, Ticket};
use crate::journal::{Contents, try_lock};

const PAUSE: Duration = Duration::from_millis(20);

pub struct Command {
    client: Client,
    head: HeadId,
    signer: Signer,
    contents: Contents,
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
        let folder = journal.join(hash_of("account cache", &(head, signer.address)).to_string());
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
        Ok(Self { client, head, signer, contents: Contents::of_cache(&folder, head)?, _lock })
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
        mut signed: impl FnMut(&Transfer) -> Result<()> + Send + 'static,
        decided: impl FnMut(usize),
    ) -> Result<Vec<Reply>> {
        let keeper = Box::new(move |_: &mut _, effects: &Effects| {
            effects.signed.iter().try_for_each(&mut signed)
        });
        let core = Core::new(Role::Command, vec![self.signer], self.contents, keeper)?;
        let work = async |core: Handle| {
            let mut link = core.members.link.clone();
            let is_hopeless =
                |it: &crate::link::LinkState| matches!(it.complaint, Some((_, false)));
            tokio::select! {
                replies = decide_all(&core, requests, patience, decided) => replies,
                Ok(state) = link.wait_for(is_hopeless) => {
                    bail!(state.complaint.clone().unwrap_or_default().0)
                }
            }
        };
        core.run(vec![self.client], self.head, work).await
    }
}

async fn decide_all(
    core: &Handle,
    requests: Vec<Request>,
    patience: Duration,
    mut decided: impl FnMut(usize),
) -> Result<Vec<Reply>> {
    let mut replies = vec![Err(Refusal::CatchingUp); requests.len()];
    let mut untaken: Vec<_> = (0..requests.len()).collect();
    let (mut waiting, mut count, mut moved_at) = (FuturesUnordered::new(), 0, Instant::now());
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
    Ok(replies)
}
