//! Answers the engine's questions, at whichever member can.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use headwater_client::api::*;
use headwater_client::{Client, Error};
use headwater_format::{Address, HeadId};
use headwater_http::retry::Retry;
use headwater_store::{Cursor, Movement, MovementKind};
use headwater_wallet_engine::{Coin, Event, Item, ItemKind, Page, Question};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tracing::debug;

use crate::Node;
use crate::config::Remotes;
use crate::core::Handle;
use crate::link::LinkState;
use crate::verifier::{Feed, Lie, Verifier, lie};

const LONGEST_PAUSE: Duration = Duration::from_millis(500);
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
const LEDGER_PATIENCE: Duration = Duration::from_secs(10);
/// With others to turn to.
const SHORT_STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the memory that a listing with no end can take.
const MAX_LISTED: usize = 20_000_000;

#[derive(Clone)]
pub struct Members {
    /// A reload changes their tokens, but not which they are.
    pub(crate) remotes: watch::Receiver<Remotes>,
    pub head: HeadId,
    pub verifier: Arc<Verifier>,
    /// The last lie, which makes the link leave its teller.
    pub(crate) caught: watch::Sender<Option<Caught>>,
    pub link: watch::Receiver<LinkState>,
}

#[derive(Clone)]
pub struct Caught {
    /// None for the one in use.
    pub member: Option<usize>,
    pub lie: Lie,
}

impl Members {
    pub(crate) fn new(
        remotes: watch::Receiver<Remotes>,
        verifier: Arc<Verifier>,
        link: watch::Receiver<LinkState>,
    ) -> Self {
        let (head, caught) = (verifier.head(), Default::default());
        Self { remotes, head, verifier, caught, link }
    }

    /// Each node of a group counts.
    pub fn count(&self) -> usize {
        self.remotes.borrow().nodes.len()
    }

    pub fn client(&self, index: usize) -> Client {
        self.node(index).client
    }

    pub fn node(&self, index: usize) -> Node {
        self.remotes.borrow().nodes[index].clone()
    }

    /// Fails unless the member is in this head. Another head's history would show nothing paid.
    pub async fn status_of(&self, index: usize) -> Result<Status> {
        let patience = if self.count() > 1 { SHORT_STATUS_TIMEOUT } else { STATUS_TIMEOUT };
        let client = self.client(index);
        let status = timeout(patience, client.status()).await;
        let status = status.context("it does not answer")??.member;
        ensure!(status.head == self.head, "it is in head {}, not in the manifest's", status.head);
        Ok(status)
    }

    /// Asks the member in use, and then each other one. The error is the most hopeful of theirs.
    pub async fn ask<T, Asking: Future<Output = Result<T>>>(
        &self,
        ask: impl Fn(Node) -> Asking,
    ) -> Result<T> {
        let (mut link, mut errors) = (self.link.clone(), Vec::new());
        let in_use = link.borrow().member;
        for index in (0..self.count()).map(|it| (it + in_use.unwrap_or(0)) % self.count()) {
            let asking = async {
                if Some(index) != in_use {
                    self.status_of(index).await?;
                }
                ask(self.node(index)).await
            };
            let is_left = |it: &LinkState| Some(index) == in_use && it.member != in_use;
            let answer = tokio::select! {
                answer = asking => answer,
                _ = link.wait_for(is_left) => Err(anyhow!("it has stopped answering")),
            };
            match answer {
                Ok(answer) => return Ok(answer),
                Err(error) => {
                    if let Some(lie) = error.downcast_ref::<Lie>() {
                        self.caught
                            .send_replace(Some(Caught { member: Some(index), lie: lie.clone() }));
                    }
                    errors.push((self.node(index).member, error));
                }
            }
        }
        Err(most_hopeful(errors))
    }
}

/// History is gone only if every member says so. One that does not answer may have it, but any node
/// of a group speaks for those that do not.
fn most_hopeful(errors: Vec<(usize, anyhow::Error)>) -> anyhow::Error {
    let first_kept = |error| api_error(error).and_then(|it| it.history_from);
    let answered: HashSet<_> =
        errors.iter().filter(|(_, error)| first_kept(error).is_some()).map(|it| it.0).collect();
    let rank = |(member, error): &(usize, anyhow::Error)| match api_error(error) {
        Some(ApiError { code: ErrorCode::NotHereYet, .. }) => (0, 0),
        Some(ApiError { history_from: Some(first), .. }) => (2, *first),
        _ if answered.contains(member) => (3, 0),
        _ => (1, 0),
    };
    errors.into_iter().min_by_key(rank).expect("a wallet has a member").1
}

pub fn api_error(error: &anyhow::Error) -> Option<&ApiError> {
    match error.downcast_ref() {
        Some(Error::Api(error)) => Some(error),
        _ => None,
    }
}

pub async fn answer_all(core: Handle, mut questions: mpsc::UnboundedReceiver<Question>) {
    let mut asking = JoinSet::new();
    while let Some(question) = questions.recv().await {
        while asking.try_join_next().is_some() {}
        let core = core.clone();
        asking.spawn(async move {
            let mut retry = Retry::new("history", LONGEST_PAUSE);
            loop {
                if let Some(event) = retry.check(answer(&core.members, &question).await).await {
                    return core.tell(event).await;
                }
            }
        });
    }
}

async fn answer(members: &Members, question: &Question) -> Result<Event> {
    let verifier = &*members.verifier;
    match *question {
        Question::Entries { account, address, sweep } => {
            let (snapshot, coins) = members.ask(|it| entries(it.client, address)).await?;
            Ok(Event::Entries { account, sweep, snapshot, coins })
        }
        Question::Feed { account, address, ref from, depth } => {
            let from: Cursor =
                from.as_deref().unwrap_or("1").parse().map_err(anyhow::Error::msg)?;
            let read = |node| async move { verifier.feed(&node, address, from, depth).await };
            let error = match members.ask(read).await {
                Ok(feed) => return Ok(Event::Feed { account, page: page(feed) }),
                Err(error) => error,
            };
            let Some(&ApiError { history_from: Some(first), .. }) = api_error(&error) else {
                return Err(error);
            };
            ensure!(
                first > from.snapshot,
                "it lacks no history from snapshot {first} on, yet gives none"
            );
            let date = |it: Node| async move { verifier.time_before(&it.client, first).await };
            let until_ms = members.ask(date).await?;
            Ok(Event::Gone { account, first, until_ms })
        }
        Question::Clock => {
            let header =
                members.ask(|it| async move { verifier.latest_header(&it.client).await }).await?;
            Ok(Event::Clock { time_ms: header.highest_time_ms() })
        }
        Question::Payouts => members.ask(|it| payouts(verifier, it.client)).await,
    }
}

/// Entries are listed oldest first, so whatever the last page's snapshot has is on some page.
async fn entries(client: Client, address: Address) -> Result<(u64, Vec<Coin>)> {
    let (mut coins, mut after, mut total) = (Vec::new(), None, 0u64);
    loop {
        let page = client.entries(&address, PageQuery { after, limit: Some(MAX_LIMIT) }).await?;
        coins.extend(page.entries.iter().map(|it| Coin { id: it.id, amount: it.amount }));
        // The main ledger holds less than that.
        let sum = page.entries.iter().try_fold(total, |sum, it| sum.checked_add(it.amount));
        total = sum.ok_or_else(|| lie(format!("{address} has more money than there is")))?;
        ensure!(coins.len() <= MAX_LISTED, "it lists over {MAX_LISTED} entries of {address}");
        after = page.next;
        if after.is_none() {
            return Ok((page.snapshot, coins));
        }
    }
}

fn page(Feed { movements, through, end, basis, is_far_behind }: Feed) -> Page {
    let item = |Movement { cursor, id, amount, kind, .. }| {
        let kind = match kind {
            MovementKind::Spent { inputs, outputs } => ItemKind::Spent { amount, inputs, outputs },
            MovementKind::Withdrawal { number, .. } => ItemKind::Withdrawal { number },
            MovementKind::Received { entry, reference, from, is_change: false } => {
                ItemKind::received(Coin { id: entry, amount }, &reference, &from)
            }
            MovementKind::Deposit { entry, .. } | MovementKind::Received { entry, .. } => {
                ItemKind::Entry(Coin { id: entry, amount })
            }
        };
        Item { snapshot: cursor.snapshot, transfer: id, kind }
    };
    let next = Cursor::start_of(through.saturating_add(1)).to_string();
    let items = movements.into_iter().map(item).collect();
    Page { items, next, through, is_last: end.is_some(), basis, is_far_behind }
}

async fn payouts(verifier: &Verifier, client: Client) -> Result<Event> {
    let newest = verifier.newest_certificate(&client).await?;
    let header = &newest.header;
    let (mut final_below, count) = (header.withdrawals.first_unpaid, header.withdrawals.count);
    // What the header shows must not wait for a ledger that is down.
    let asking = async {
        while final_below < count && verifier.is_paid_for_good(&newest, final_below).await? {
            final_below += 1;
        }
        anyhow::Ok(())
    };
    if let Ok(Err(error)) = timeout(LEDGER_PATIENCE, asking).await {
        debug!("the main ledger does not say which withdrawals it has paid: {error:#}");
    }
    Ok(Event::Payouts { snapshot: header.number, count, final_below })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_is_gone_only_as_far_as_every_member_says() {
        let gone = |first| anyhow!(Error::Api(ApiError::pruned(first, 0)));
        let first_of = |errors| api_error(&most_hopeful(errors)).and_then(|it| it.history_from);
        let silent = || anyhow!("it does not answer");
        assert_eq!(first_of(vec![(0, gone(9)), (1, gone(5))]), Some(5));
        assert_eq!(first_of(vec![(0, gone(9)), (1, silent())]), None);
        assert_eq!(first_of(vec![(0, gone(9)), (0, silent())]), Some(9), "they are one group");
    }
}
