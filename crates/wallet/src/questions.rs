//! Answers the engine's questions, at whichever member can.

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

use crate::core::Handle;
use crate::link::LinkState;
use crate::verifier::{Feed, Lie, Verifier};

const LONGEST_PAUSE: Duration = Duration::from_millis(500);
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
/// With others to turn to.
const SHORT_STATUS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Members {
    clients: Arc<[Client]>,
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
    pub fn new(
        clients: Vec<Client>,
        verifier: Arc<Verifier>,
        link: watch::Receiver<LinkState>,
    ) -> Self {
        let (head, caught) = (verifier.head(), Default::default());
        Self { clients: clients.into(), head, verifier, caught, link }
    }

    pub fn count(&self) -> usize {
        self.clients.len()
    }

    pub fn client(&self, index: usize) -> &Client {
        &self.clients[index]
    }

    /// Fails unless the member is in this head. Another head's history would show nothing paid.
    pub async fn status_of(&self, index: usize) -> Result<Status> {
        let patience = if self.count() > 1 { SHORT_STATUS_TIMEOUT } else { STATUS_TIMEOUT };
        let status = timeout(patience, self.client(index).status()).await;
        let status = status.context("it does not answer")??.member;
        ensure!(status.head == self.head, "it is in head {}, not in the manifest's", status.head);
        Ok(status)
    }

    /// Asks the member in use, and then each other one. The error is the most hopeful of theirs.
    pub async fn ask<T, Asking: Future<Output = Result<T>>>(
        &self,
        ask: impl Fn(Client) -> Asking,
    ) -> Result<T> {
        let (mut link, mut errors) = (self.link.clone(), Vec::new());
        let in_use = link.borrow().member;
        for index in (0..self.count()).map(|it| (it + in_use.unwrap_or(0)) % self.count()) {
            let asking = async {
                if Some(index) != in_use {
                    self.status_of(index).await?;
                }
                ask(self.client(index).clone()).await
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
                    errors.push(error);
                }
            }
        }
        Err(most_hopeful(errors))
    }
}

/// History is gone only if every member says so. One that does not answer may have it.
fn most_hopeful(errors: Vec<anyhow::Error>) -> anyhow::Error {
    let rank = |error: &anyhow::Error| match api_error(error) {
        Some(ApiError { code: ErrorCode::NotHereYet, .. }) => (0, 0),
        Some(ApiError { history_from: Some(first), .. }) => (2, *first),
        _ => (1, 0),
    };
    errors.into_iter().min_by_key(rank).expect("a wallet has a member")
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
            let (snapshot, coins) = members.ask(|client| entries(client, address)).await?;
            Ok(Event::Entries { account, sweep, snapshot, coins })
        }
        Question::Feed { account, address, ref from, is_whole } => {
            let from: Cursor =
                from.as_deref().unwrap_or("1").parse().map_err(anyhow::Error::msg)?;
            let read =
                |client| async move { verifier.feed(&client, address, from, is_whole).await };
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
            let date = |client| async move { verifier.time_before(&client, first).await };
            let until_ms = members.ask(date).await?;
            Ok(Event::Gone { account, first, until_ms })
        }
        Question::Clock => {
            let header = members.ask(|it| async move { verifier.latest_header(&it).await }).await?;
            Ok(Event::Clock { time_ms: header.highest_time_ms() })
        }
        Question::Payouts => members.ask(|client| payouts(verifier, client)).await,
    }
}

/// Entries are listed oldest first, so whatever the last page's snapshot has is on some page.
async fn entries(client: Client, address: Address) -> Result<(u64, Vec<Coin>)> {
    let (mut coins, mut after) = (Vec::new(), None);
    loop {
        let page = client.entries(&address, PageQuery { after, limit: Some(MAX_LIMIT) }).await?;
        coins.extend(page.entries.iter().map(|it| Coin { id: it.id, amount: it.amount }));
        after = page.next;
        if after.is_none() {
            return Ok((page.snapshot, coins));
        }
    }
}

fn page(Feed { movements, through, is_last }: Feed) -> Page {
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
    Page { items: movements.into_iter().map(item).collect(), next, through, is_last }
}

async fn payouts(verifier: &Verifier, client: Client) -> Result<Event> {
    let header = verifier.latest_header(&client).await?;
    let (mut final_below, count) = (header.withdrawals.first_unpaid, header.withdrawals.count);
    while final_below < count && verifier.is_paid_for_good(final_below).await? {
        final_below += 1;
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
        assert_eq!(first_of(vec![gone(9), gone(5)]), Some(5));
        assert_eq!(first_of(vec![gone(9), anyhow!("it does not answer")]), None);
    }
}
