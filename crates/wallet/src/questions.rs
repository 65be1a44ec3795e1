//! Answers the engine's questions, at whichever member can.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use headwater_client::api::*;
use headwater_client::{Client, Error};
use headwater_format::{Address, HeadId};
use headwater_http::retry::Retry;
use headwater_wallet_engine::{Coin, Event, Item, ItemKind, Page, Question, read_through};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::core::Handle;
use crate::link::LinkState;

const LONGEST_PAUSE: Duration = Duration::from_millis(500);
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
/// With others to turn to.
const SHORT_STATUS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Members {
    clients: Arc<[Client]>,
    pub head: HeadId,
    pub link: watch::Receiver<LinkState>,
}

impl Members {
    pub fn new(clients: Vec<Client>, head: HeadId, link: watch::Receiver<LinkState>) -> Self {
        Self { clients: clients.into(), head, link }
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
    pub async fn ask<T, Asking: Future<Output = Result<T, Error>>>(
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
                Ok(ask(self.client(index).clone()).await?)
            };
            let is_left = |it: &LinkState| Some(index) == in_use && it.member != in_use;
            let answer = tokio::select! {
                answer = asking => answer,
                _ = link.wait_for(is_left) => Err(anyhow!("it has stopped answering")),
            };
            match answer {
                Ok(answer) => return Ok(answer),
                Err(error) => errors.push(error),
            }
        }
        Err(most_hopeful(errors))
    }

    pub async fn feed(&self, address: Address, query: &PaymentsQuery) -> Result<Payments> {
        self.ask(|client| async move { client.payments(&address, query).await }).await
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
    match *question {
        Question::Entries { account, address, sweep } => {
            let (snapshot, coins) = members.ask(|client| entries(client, address)).await?;
            Ok(Event::Entries { account, sweep, snapshot, coins })
        }
        Question::Feed { account, address, ref from } => {
            let query =
                PaymentsQuery { from: from.clone(), limit: Some(MAX_LIMIT), ..Default::default() };
            let error = match members.feed(address, &query).await {
                Ok(payments) => return Ok(Event::Feed { account, page: page(payments)? }),
                Err(error) => error,
            };
            let Some(&ApiError { history_from: Some(first), history_from_ms, .. }) =
                api_error(&error)
            else {
                return Err(error);
            };
            let until_ms = history_from_ms
                .context("the member does not say how late the history that is gone reaches")?;
            Ok(Event::Gone { account, first, until_ms })
        }
        Question::Clock => Ok(Event::Clock { time_ms: members.ask(clock).await? }),
        Question::Payouts => members.ask(payouts).await,
    }
}

/// Entries are listed oldest first, so whatever the last page's snapshot has is on some page.
async fn entries(client: Client, address: Address) -> Result<(u64, Vec<Coin>), Error> {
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

fn page(Payments { payments, next, caught_up }: Payments) -> Result<Page> {
    let item = |Payment { snapshot, id, amount, kind, .. }| {
        let kind = match kind {
            PaymentKind::Spent { inputs, outputs } => ItemKind::Spent { inputs, outputs },
            PaymentKind::Withdrawal { number, .. } => ItemKind::Withdrawal { number },
            PaymentKind::Received { entry, reference, from } => {
                ItemKind::received(Coin { id: entry, amount }, &reference, &from)
            }
            PaymentKind::Deposit { entry, .. } | PaymentKind::Change { entry, .. } => {
                ItemKind::Entry(Coin { id: entry, amount })
            }
        };
        Item { snapshot, transfer: id, kind }
    };
    let through = read_through(&next).context("a feed's cursor names no snapshot")?;
    Ok(Page { items: payments.into_iter().map(item).collect(), next, through, is_last: caught_up })
}

async fn clock(client: Client) -> Result<u64, Error> {
    Ok(client.latest_snapshot().await?.header.highest_time_ms())
}

async fn payouts(client: Client) -> Result<Event, Error> {
    let header = client.latest_snapshot().await?.header;
    let (mut final_below, count) = (header.withdrawals.first_unpaid, header.withdrawals.count);
    // A head that is stalled or closed takes in no news, so its header may lag the ledger.
    while final_below < count && client.withdrawal(final_below).await?.is_final {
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
