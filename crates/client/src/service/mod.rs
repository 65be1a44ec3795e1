//! A client of a firm's wallet service, which holds the keys and pays each id once.

mod batches;
mod messages;
mod status;
mod sub_accounts;
mod trades;

use std::path::Path;
use std::time::Duration;

use headwater_api::{ErrorCode, MAX_LIMIT};
use headwater_format::HeadId;
use headwater_http::ServiceUrl;
use headwater_http::retry::Backoff;
use reqwest::RequestBuilder;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::{Instant, sleep_until};

pub use messages::*;
pub use status::*;
pub use trades::*;

use crate::client::{from_json, waiting};
use crate::holders::Holders;
use crate::{Client, Error, sizes};

const WAIT: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// No error means that a payment failed, and every call is safe to repeat.
#[derive(Clone)]
pub struct WalletService(Client);

impl WalletService {
    /// `urls` may be two, with a comma between them: a wallet and its partner. One in another head
    /// than `head` takes none of this client's orders, and gives it no report.
    pub fn new(
        urls: impl Into<ServiceUrl>,
        token: &str,
        ca_file: Option<&Path>,
        head: HeadId,
    ) -> Result<Self, Error> {
        Ok(Self(Client::new(urls, token, ca_file)?.for_head(head)))
    }

    /// Sends the order until its report is final, or `deadline` passes.
    pub async fn pay(&self, order: &Order, deadline: Instant) -> Result<Report, Error> {
        self.order("/v1/payments", order, deadline).await
    }

    /// As [`Self::pay`]. It is final only once the main ledger has paid it for good.
    pub async fn withdraw(&self, order: &Order, deadline: Instant) -> Result<Report, Error> {
        self.order("/v1/withdrawals", order, deadline).await
    }

    /// Needs only the order's `id` and `created_at`. The final report is `Saved` if the payment won.
    pub async fn cancel(&self, order: &Order, deadline: Instant) -> Result<Report, Error> {
        let path = format!("{}/cancel", path_of(order)?);
        self.settle(
            &order.id,
            || self.0.post(&path).query(&[("created_at", &order.created_at)]),
            deadline,
        )
        .await
    }

    /// Needs only the order's `id` and `created_at`.
    pub async fn report(&self, order: &Order) -> Result<Report, Error> {
        let request = self.0.get(&path_of(order)?).query(&[("created_at", &order.created_at)]);
        if_for_it(self.call(request).await?, |it: &Report| it.id.as_ref() == Some(&order.id))
    }

    /// One page of the ids that have ended. `from` is a snapshot number, or an earlier `next`.
    pub async fn payments(&self, from: &str) -> Result<Page<Report>, Error> {
        self.page(self.0.get("/v1/payments").query(&[("from", from)]), Some(from)).await
    }

    /// One page of new money. Store its `next` with the credits, also if it is empty.
    pub async fn incoming(&self, query: &IncomingQuery) -> Result<Page<Incoming>, Error> {
        let request = waiting(self.0.get("/v1/incoming"), query.wait_ms).query(query);
        self.page(request, query.from.as_deref()).await
    }

    /// One page of all that came in and went out.
    pub async fn statement(&self, query: &StatementQuery) -> Result<Page<StatementLine>, Error> {
        let request = self.0.get("/v1/statement").query(query);
        self.page_of(query.limit.unwrap_or(MAX_LIMIT), request, query.from.as_deref()).await
    }

    /// With each account's addresses and balances.
    pub async fn status(&self) -> Result<WalletStatus, Error> {
        self.call(self.0.get("/v1/status")).await
    }

    /// From which to work out an order's `valid_until`. None until the wallet knows it.
    pub async fn ledger_height(&self) -> Result<Option<u64>, Error> {
        #[derive(Deserialize)]
        struct Status {
            ledger_height: Option<u64>,
        }
        Ok(self.call::<Status>(self.0.get("/v1/status")).await?.ledger_height)
    }

    async fn order(
        &self,
        path: &str,
        order: &impl Serialize,
        deadline: Instant,
    ) -> Result<Report, Error> {
        let order = json!(order);
        let id = order["id"].as_str().expect("every order has an id");
        self.settle(id, || self.0.post(path).json(&order), deadline).await
    }

    async fn settle(
        &self,
        id: &str,
        request: impl Fn() -> RequestBuilder,
        deadline: Instant,
    ) -> Result<Report, Error> {
        let is_done = |it: &Report| if_for_it(it.is_final, |_| it.id.as_deref() == Some(id));
        self.repeat(request, is_done, &Holders::default(), deadline).await
    }

    /// Until it is done or time is up. A passing error is returned only if no try worked.
    async fn repeat<T: DeserializeOwned>(
        &self,
        request: impl Fn() -> RequestBuilder,
        mut is_done: impl FnMut(&T) -> Result<bool, Error>,
        holders: &Holders,
        deadline: Instant,
    ) -> Result<T, Error> {
        let (mut backoff, mut last) = (Backoff::new(LONGEST_PAUSE), None);
        let nodes = &self.0.nodes;
        loop {
            let wait = WAIT.min(deadline.saturating_duration_since(Instant::now()));
            let wait_ms = wait.as_millis() as u64;
            let request = waiting(request(), Some(wait_ms)).query(&[("wait_ms", wait_ms)]);
            let newest = match nodes.until(deadline, nodes.order(request, from_json, holders)).await
            {
                Ok(it) if is_done(&it.reply)? => return Ok(it.reply),
                Ok(it) => {
                    // A wallet that was replaced or cut off still reports, and only its partner can pay.
                    nodes.leave(&it.from);
                    Ok(it.reply)
                }
                Err(error) if error.is_transient() => last.ok_or(error),
                // The wallet that has taken a whole batch may come back, and pay it.
                Err(error) if error.code() == Some(ErrorCode::InsufficientFunds) => {
                    Ok(last.ok_or(error)?)
                }
                Err(error) => return Err(error),
            };
            if Instant::now() >= deadline {
                return newest;
            }
            last = newest.ok();
            sleep_until(deadline.min(Instant::now() + backoff.next_wait())).await;
        }
    }

    async fn page<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
        from: Option<&str>,
    ) -> Result<Page<T>, Error> {
        self.page_of(MAX_LIMIT, request, from).await
    }

    async fn page_of<T: DeserializeOwned>(
        &self,
        limit: usize,
        request: RequestBuilder,
        from: Option<&str>,
    ) -> Result<Page<T>, Error> {
        let has_moved = |page: &Page<T>| page.caught_up || Some(&page.next[..]) != from;
        let request = request.query(&[("limit", limit)]);
        self.0.page(request, sizes::PAYMENTS, from_json, has_moved).await
    }

    async fn call<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T, Error> {
        Ok(self.0.nodes.fetch(request, sizes::PAYMENTS, from_json, |_| None).await?.reply)
    }
}

/// A reply must name what was asked, in case something on the way has mixed replies up.
fn if_for_it<T>(reply: T, is_for_it: impl FnOnce(&T) -> bool) -> Result<T, Error> {
    is_for_it(&reply)
        .then_some(reply)
        .ok_or_else(|| Error::BadReply("it is to another request".into()))
}

/// An id that a wallet would take needs no escaping. Any other could name another path.
fn path_of(Order { id, .. }: &Order) -> Result<String, Error> {
    let is_plain = id.starts_with(|it: char| it.is_ascii_alphanumeric())
        && id.chars().all(|it| it.is_ascii_alphanumeric() || "._:-".contains(it));
    let why = || format!("{id:?} is no payment id: those have only letters, digits and ._:-");
    is_plain.then(|| format!("/v1/payments/{id}")).ok_or_else(|| Error::Setup(why()))
}
