//! A caller of another wallet's HTTP API.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use headwater_book::{Ending, State};
use headwater_client::api::{ApiError, ErrorBody, ErrorCode, HEAD_HEADER, MAX_LIMIT};
use headwater_format::{HeadId, TransferId};
use headwater_http::failover::Cause;
use headwater_http::{
    Endpoint, Endpoints, ReadError, ServiceUrl, Token, client_builder, read_reply,
};
use reqwest::{Method, Request, RequestBuilder};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::report::describe;

const TIMEOUT: Duration = Duration::from_secs(30);
/// Several times a full page, or the status of a wallet with the most accounts.
const MAX_REPLY_BYTES: usize = 16 << 20;

#[derive(Clone)]
pub struct RemoteWallet {
    endpoints: Endpoints,
    /// Builds requests, and sends none.
    drafts: reqwest::Client,
    url: ServiceUrl,
    token: Token,
    head: Option<HeadId>,
}

#[derive(Deserialize)]
struct Listing {
    payments: Vec<Listed>,
    next: String,
    caught_up: bool,
}

#[derive(Deserialize)]
pub(crate) struct Listed {
    #[serde(default)]
    payout: ListedPayout,
    pub id: Option<String>,
    status: String,
    code: Option<String>,
    transfer: Option<TransferId>,
    snapshot: Option<u64>,
}

impl Listed {
    pub fn tells(&self, ending: Ending) -> bool {
        let (status, code, _) = describe(&State::Ended { ending, snapshot: None, payout: None });
        match ending {
            Ending::Saved(transfer) => self.transfer == Some(transfer),
            Ending::Unpaid(_) => (status, code) == (&self.status, self.code.as_deref()),
        }
    }
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct ListedPayout {
    place: usize,
}

impl RemoteWallet {
    pub fn new(
        url: impl Into<ServiceUrl>,
        token_file: &Path,
        ca_file: Option<&Path>,
    ) -> Result<Self> {
        let url = url.into();
        let endpoints = Endpoints::new(&url, ca_file)?;
        ensure!(endpoints.urls().len() == 1, "{url}: give one wallet's URL");
        let (drafts, token) = (client_builder(&url, ca_file)?.build()?, Token::read(token_file)?);
        Ok(Self { endpoints, drafts, url, token, head: None })
    }

    /// Has each request name this head.
    pub fn in_head(self, head: HeadId) -> Self {
        Self { head: Some(head), ..self }
    }

    /// Each payment with an id in these snapshots. History has only hashes, so the wallet lacks the
    /// text of an id that it was never told.
    pub async fn payment_ids(
        &self,
        snapshots: RangeInclusive<u64>,
    ) -> Result<HashMap<(TransferId, usize), Option<String>>> {
        let ended = self.ended(snapshots).await?;
        Ok(ended
            .into_iter()
            .filter_map(|it| Some(((it.transfer?, it.payout.place), it.id)))
            .collect())
    }

    /// Those that it knows to have ended in these snapshots, paid or not.
    pub(crate) async fn ended(&self, snapshots: RangeInclusive<u64>) -> Result<Vec<Listed>> {
        let (mut ids, mut from) = (Vec::new(), snapshots.start().to_string());
        // A busy firm's month.
        let (mut pages, mut had) = (headwater_http::Pages::longer(500), 0);
        loop {
            pages.turn(ids.len() - std::mem::replace(&mut had, ids.len()), Some(&from))?;
            let query = [("from", from), ("limit", MAX_LIMIT.to_string())];
            let every_kind = [("all_assets", true), ("offers", true)];
            let asking = self.request(Method::GET, "/v1/payments").query(&query).query(&every_kind);
            let page: Listing = match self.send(asking).await {
                Ok(page) => page,
                // Ids only name transfers here, so one that it lacks stays unnamed.
                Err(error) => {
                    let gone =
                        error.downcast_ref::<ApiError>().filter(|it| it.code == ErrorCode::Pruned);
                    let onward = gone.and_then(|it| it.resume_from.as_deref().cloned());
                    from = onward.filter(|onward| *onward != query[0].1).ok_or(error)?;
                    continue;
                }
            };
            let is_past = page.payments.iter().any(|it| it.snapshot > Some(*snapshots.end()));
            let is_stuck = page.payments.is_empty();
            ids.extend(
                page.payments.into_iter().filter(|it| it.snapshot <= Some(*snapshots.end())),
            );
            if page.caught_up || is_past {
                return Ok(ids);
            }
            ensure!(!is_stuck, "the wallet is behind the head: try again once it has caught up");
            from = page.next;
        }
    }

    pub(crate) fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let mut request = self.url.join(path).request(&self.drafts, method);
        if let Some(head) = self.head {
            request = request.header(HEAD_HEADER, head.to_string());
        }
        request.bearer_auth(self.token.secret())
    }

    /// The request's time-out is for all addresses together. An [`ApiError`] is the wallet's own.
    pub(crate) async fn send<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        let mut request = request.build()?;
        let patience = request.timeout_mut().take().unwrap_or(TIMEOUT);
        let cause_of = |error: &anyhow::Error| match error.downcast_ref::<ApiError>() {
            None => Cause::Connection,
            Some(error) if error.code.http_status() >= 500 => Cause::Server,
            Some(_) => Cause::Request,
        };
        let asking = self.endpoints.ask(Duration::ZERO, |to| self.send_to(to, &request), cause_of);
        timeout(patience, asking).await.ok().flatten().with_context(|| self.silence())?
    }

    fn silence(&self) -> String {
        format!("no wallet answers at {}", self.url)
    }

    async fn send_to<T: DeserializeOwned>(
        &self,
        to: Arc<Endpoint>,
        request: &Request,
    ) -> Result<T> {
        let (silent, request) = (|| self.silence(), request.try_clone().context("it is a stream")?);
        let response =
            to.send(RequestBuilder::from_parts(to.http(), request)).await.with_context(silent)?;
        let is_success = response.status().is_success();
        let body = read_reply(response, MAX_REPLY_BYTES).await.map_err(|why| match why {
            ReadError::TooLong => anyhow!("{} sends more than a wallet would", self.url),
            ReadError::Broken(cause) => cause.context(silent()),
        })?;
        if is_success {
            return serde_json::from_slice(&body).with_context(silent);
        }
        Err(serde_json::from_slice::<ErrorBody>(&body).with_context(silent)?.error.into())
    }
}
