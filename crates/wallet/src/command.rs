//! The engine for one run of a command, which pays named payments from one account.

mod books;
mod progress;
mod survey;

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::stream::{FuturesUnordered, StreamExt};
use headwater_book::*;
use headwater_client::api::ErrorCode;
use headwater_files::{Readers, create_folder};
use headwater_format::TransferId;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::claims::Claims;
use crate::config::Remotes;
use crate::core::{Core, Handle, Ticket};
use crate::journal::{Contents, Kind, Store, try_lock};
use crate::report::explain_correction;
use crate::{Node, Time, Verifier};
pub use books::page_of_book;
pub(crate) use progress::Progress;

const PAUSE: Duration = Duration::from_millis(20);
const SHORTEST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// Takes a line for the user.
pub(crate) type Say = Arc<dyn Fn(String) + Send + Sync>;

/// The member will not carry links for this token. No rerun helps until it has another.
#[derive(Debug, thiserror::Error)]
#[error(
    "an id needs a `pay` token with no `accounts`. If a run with one may have paid it, finish it with one"
)]
pub struct UnfitToken;

pub struct Command {
    nodes: Vec<Node>,
    verifier: Arc<Verifier>,
    signer: Signer,
    disowned: Vec<TransferId>,
    folder: PathBuf,
    claims: Claims,
    say: Say,
    _lock: File,
}

impl Command {
    /// Keeps its cache under `journal`, and waits until `deadline` for other commands that use it.
    pub async fn open(
        nodes: Vec<Node>,
        verifier: Arc<Verifier>,
        signer: Signer,
        journal: &Path,
        deadline: Instant,
        say: Say,
    ) -> Result<Self> {
        let scope = Scope { head: verifier.head(), account: signer.address };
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
        let claims = Claims::open(journal, scope, signer.formers.clone())?;
        Ok(Self { nodes, verifier, signer, disowned: Vec::new(), folder, claims, say, _lock })
    }

    /// See [`Config::disowned`].
    pub fn disowning(self, disowned: Vec<TransferId>) -> Self {
        Self { disowned, ..self }
    }

    fn open_cache(&self, check: impl Fn(Store) -> io::Result<Cache<Store>>) -> Result<Contents> {
        let contents =
            Contents::open(&self.folder, Some(self.verifier.head()), Kind::Command(&check))?;
        for what in &contents.damage {
            (self.say)(format!("the journal was damaged: {what}"));
        }
        Ok(contents)
    }

    /// Gives each request's last reply. It stops once nothing has moved for `patience`.
    ///
    /// `signed` gets each payment's transfer before it leaves.
    pub async fn run(
        self,
        mut requests: Vec<Request>,
        patience: Duration,
        mut signed: impl FnMut(&Unsigned) + Send + 'static,
    ) -> Result<Vec<Reply>> {
        requests.iter_mut().for_each(|it| it.arrived_ms = Some(Time::now().0));
        let keys: Vec<_> = requests.iter().map(|request| IdHash::of(&request.id)).collect();
        let ids = Vec::from_iter(keys.iter().map(|key| (*key, None)));
        let contents = self.open_cache(|rows| Cache::open_for(rows, &ids))?;
        let claimed = self.claims.claim(&keys)?;
        let mut replies: Vec<_> = keys
            .iter()
            .map(|key| Err(claimed.refusal(key).unwrap_or(Refusal::CatchingUp)))
            .collect();
        let has_signed = Arc::new(AtomicBool::new(false));
        let (signs, say) = (has_signed.clone(), self.say.clone());
        let keeper = Box::new(move |_: Option<&_>, effects: &Effects| {
            for payment in effects.transfers.iter().filter(|it| it.is_payment()) {
                signs.store(true, Relaxed);
                signed(payment);
            }
            say_corrections(&say, effects);
            Ok(false)
        });
        let core = Core::new(config(self.signer, self.disowned), contents, keeper)?;
        let progress = Progress::new(patience, &self.say);
        let work = async |core: Handle| {
            let mut link = core.members.link.clone();
            let is_hopeless =
                |it: &crate::link::LinkState| matches!(it.complaint, Some((_, false)));
            let (complaint, _) = tokio::select! {
                done = decide_all(&core, &requests, &mut replies, progress) => return done,
                Ok(state) = link.wait_for(is_hopeless) => state.complaint.clone().unwrap_or_default(),
            };
            let refusal = core.members.client(0).stream().await.err().and_then(|it| it.code());
            ensure!(refusal != Some(ErrorCode::Forbidden), UnfitToken);
            bail!(complaint)
        };
        let outcome = core.run(Remotes::of_command(self.nodes), self.verifier, work).await;
        // What an earlier run signed can be saved at any time.
        let is_unused = |(key, reply): &(&IdHash, &Reply)| {
            let is_refused = matches!(reply, Err(Refusal::TooLittle { .. } | Refusal::Settled));
            claimed.new.contains(key)
                && !is_over(reply)
                && (is_refused || !has_signed.load(Relaxed))
        };
        let unused = keys.iter().zip(&replies).filter(is_unused).map(|it| *it.0);
        self.claims.release(&unused.chain(for_next_head(&requests, &replies)).collect())?;
        outcome.map(|()| replies)
    }
}

fn config(signer: Signer, disowned: Vec<TransferId>) -> Config {
    Config {
        role: Role::Command,
        signers: vec![signer],
        seed: rand::random(),
        may_have_forgotten: false,
        disowned,
    }
}

fn say_corrections(say: &Say, effects: &Effects) {
    for notice in &effects.notices {
        if let Notice::Corrected(old) = notice {
            say(explain_correction(old));
        }
    }
}

/// Whether the id is used up, so that no other head or account may pay it.
fn is_over(reply: &Reply) -> bool {
    matches!(
        reply.as_ref().map(|it| it.state),
        Ok(State::Ended { .. }) | Err(Refusal::Conflict(_) | Refusal::Rivals { .. })
    )
}

/// The ids that a settled head has not paid, and that are dated too late for it to fail them.
fn for_next_head(requests: &[Request], replies: &[Reply]) -> impl Iterator<Item = IdHash> {
    let refused = requests.iter().zip(replies).filter(|it| *it.1 == Err(Refusal::Settled));
    refused.filter(|it| it.0.created_at_ms.is_some()).map(|it| IdHash::of(&it.0.id))
}

/// Asks for each reply that is still [`Refusal::CatchingUp`].
async fn decide_all(
    core: &Handle,
    requests: &[Request],
    replies: &mut [Reply],
    mut progress: Progress<'_>,
) -> Result<()> {
    let mut untaken: Vec<_> =
        (0..requests.len()).filter(|index| replies[*index] == Err(Refusal::CatchingUp)).collect();
    // The engine refuses them until it has caught up, which mostly takes a few milliseconds.
    let (mut waiting, mut pause) = (FuturesUnordered::new(), SHORTEST_PAUSE);
    let mut count = requests.len() - untaken.len();
    while count < requests.len() && progress.goes_on(core).await {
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
        let _ = timeout(pause, collecting).await;
        pause = LONGEST_PAUSE.min(pause + pause / 2);
        if before < count && count < requests.len() {
            progress.note(format_args!("{count} of {} done", requests.len()));
        }
    }
    update_delays(core, requests, replies).await;
    Ok(())
}

/// A first reply says only what a request waited for at the start.
async fn update_delays(core: &Handle, requests: &[Request], replies: &mut [Reply]) {
    let is_pending = |it: &Reply| it.as_ref().is_ok_and(|it| matches!(it.state, State::Pending(_)));
    let pending = Vec::from_iter((0..replies.len()).filter(|index| is_pending(&replies[*index])));
    if pending.is_empty() {
        return;
    }
    let looks = pending.iter().map(|index| requests[*index].to_look()).collect();
    let tickets = core.request(looks).await.unwrap_or_default();
    for (index, ticket) in pending.into_iter().zip(tickets).filter(|it| is_pending(&it.1.reply)) {
        replies[index] = ticket.reply;
    }
}
