//! The ledger's client. A question goes to one endpoint after another until one answers. All calls
//! but the admin's are safe to repeat.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use headwater_format::limits::MAX_TRANSFER_BYTES;
use headwater_format::{
    Address, BlockRef, DepositId, Entry, EntryId, HeadId, HeadView, Header, Invalid, PublicKey,
    Transfer, TransferId, ViewQuery, decode, encode,
};
use headwater_http::Token;
use headwater_http::failover::REPLY_TIMEOUT;
use headwater_http::retry::jittered;
use headwater_ledger::{
    Block, DepositStatus, EntryCursor, EntryPage, Flood, HeadStatus, LedgerEntry, OfferError,
    Offered, Rollback, Supply, TransferStatus,
};
use headwater_lookout::{Stamp, Unusable};
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::endpoints::{Call, Endpoints, Way};
use crate::wire::{
    BlocksQuery, EntriesQuery, InfoQuery, MAX_BLOCKS_BYTES, MAX_ENTRIES, MAX_FORMER_TAGS,
    MAX_WAIT_MS, MineRequest, OfferQuery, RollbackRequest, ViewRequest,
};
use crate::{ConfigChange, Info, RolledBack};

/// Longer than a connection may take.
const SLOW_URL_PATIENCE: Duration = Duration::from_secs(12);
const BUSY_PAUSE: Duration = Duration::from_secs(1);
/// A long poll that outlasts its wait by this much is on a dead connection.
const POLL_GRACE: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub enum LedgerError {
    /// The ledger judged an offered transfer, and did not queue it.
    #[error("the main ledger refused the transfer: {0}")]
    Refused(#[from] OfferError),
    /// The request may or may not have taken effect.
    #[error("cannot reach the main ledger at {url} ({cause}); check that it is running")]
    Unreachable { url: String, cause: String },
    #[error("the main ledger answered {status}: {message}")]
    Failed { status: u16, message: String },
    #[error("{url} does not answer like a main ledger of this version: {cause}")]
    Garbled { url: String, cause: String },
    #[error("cannot use the main ledger at {url}: {why}")]
    Unusable { url: String, why: Unusable },
}

type Answer<T> = Result<T, LedgerError>;

/// Clones share their connections.
#[derive(Debug, Clone)]
pub struct LedgerClient {
    endpoints: Endpoints,
    /// Sets how long to wait, so that a dead connection is noticed within a few blocks. 0 at first.
    block_ms: Arc<AtomicU64>,
}

impl LedgerClient {
    /// `urls` is one URL, or several of one ledger with commas between them. Connects only when
    /// first used. An `https` URL may need the `ca_file` that vouches for it.
    pub fn new(urls: &str, ca_file: Option<&Path>) -> anyhow::Result<Self> {
        Ok(Self { endpoints: Endpoints::new(urls, ca_file)?, block_ms: Arc::default() })
    }

    /// A client that takes answers only from the ledger of `least`, and never one that is older
    /// than `least` or than an answer before it.
    pub fn expecting(&self, least: Stamp) -> Self {
        Self { endpoints: self.endpoints.expecting(least), ..self.clone() }
    }

    /// For a caller with no manifest: expects the ledger that answers first, at its furthest URL.
    pub async fn as_found(&self) -> Answer<Self> {
        let Info { ledger, final_height, .. } = self.info().await?;
        Ok(self.expecting(Stamp { ledger, final_height }))
    }

    /// Waits even for slow URLs, so that no later answer is behind any. For a caller that is in no
    /// hurry, and would be misled for good.
    pub async fn hear_every_url(&self) {
        self.endpoints.ask_each_for_its_tip(SLOW_URL_PATIENCE).await;
    }

    /// Reads the `ca_file`, or the system's authorities, for all later connections of every clone.
    pub fn read_authorities_again(&self) -> anyhow::Result<()> {
        self.endpoints.read_authorities_again()
    }

    /// None until a view has come.
    pub(crate) fn block_time(&self) -> Option<Duration> {
        Some(Duration::from_millis(self.block_ms.load(Relaxed))).filter(|time| !time.is_zero())
    }

    pub(crate) fn by(&self, way: Way) -> Self {
        Self { endpoints: self.endpoints.by(way), ..self.clone() }
    }

    /// Leaves a dispute for [`Self::offer_stranded`], in place of any earlier one.
    pub(crate) fn strand(&self, dispute: Arc<Transfer>) {
        *self.endpoints.first().stranded().lock() = Some(dispute);
    }

    /// For a caller whose connection may be the last that works.
    pub(crate) async fn offer_stranded(&self) {
        let Some(dispute) = self.endpoints.first().stranded().lock().take() else { return };
        let result = self.offer_promptly(&dispute).await;
        tracing::debug!(id = %dispute.id(), ?result, "offered a dispute between two polls");
    }

    /// Gives up within about a block.
    pub(crate) async fn offer_promptly(&self, transfer: &Transfer) -> Answer<Offered> {
        let block = Duration::from_millis(self.block_ms.load(Relaxed).min(MAX_WAIT_MS));
        offer_once(
            &self.endpoints.first(),
            encode(transfer).into(),
            &OfferQuery::default(),
            block + POLL_GRACE,
        )
        .await
    }

    pub(crate) fn each_endpoint(&self) -> impl Iterator<Item = Self> {
        self.endpoints.each().map(|endpoints| Self { endpoints, ..self.clone() })
    }

    /// The one that is asked first.
    pub fn url(&self) -> &str {
        self.endpoints.first().url()
    }

    pub fn admin(&self, token: Token) -> LedgerAdmin {
        LedgerAdmin { client: self.clone(), token }
    }

    pub async fn info(&self) -> Answer<Info> {
        self.get("info").await
    }

    /// Like [`Self::info`], once the tip is not `tip` or about a block has passed.
    pub async fn info_past(&self, tip: BlockRef) -> Answer<Info> {
        let (wait_ms, timeout) = self.poll_times();
        let query = InfoQuery { wait_past: Some(tip.hash), wait_ms: Some(wait_ms) };
        let fill_in = |request: RequestBuilder| request.query(&query).timeout(timeout);
        let info: Info =
            self.poll(Duration::from_millis(wait_ms), Method::GET, "info", fill_in).await?;
        self.block_ms.store(info.config.block_ms, Relaxed);
        Ok(info)
    }

    /// With `wait_past`, answers once the tip is another or about a block has passed.
    pub async fn view(&self, query: &ViewQuery, wait_past: Option<BlockRef>) -> Answer<HeadView> {
        Ok(self.view_with_age(query, wait_past).await?.0)
    }

    /// Also tells the tip's age in ms, if the endpoint has said it in answer to this very call.
    pub(crate) async fn view_with_age(
        &self,
        query: &ViewQuery,
        wait_past: Option<BlockRef>,
    ) -> Answer<(HeadView, Option<u64>)> {
        let (wait_ms, timeout) = self.poll_times();
        let (query, wait_past) = (query.clone(), wait_past.map(|tip| tip.hash));
        let request = &ViewRequest { query, wait_past, wait_ms };
        let wait = Duration::from_millis(wait_past.map_or(0, |_| wait_ms));
        let view =
            self.endpoints.any(wait, |call| async move { call.view(request, timeout).await });
        let (view, age_ms) = view.await?;
        self.block_ms.store(view.block_ms, Relaxed);
        Ok((view, age_ms))
    }

    /// Asks one endpoint only, so that a refusal means that no endpoint has it from this call.
    /// Repeats itself while the ledger has no time for it.
    pub async fn offer(&self, transfer: &Transfer) -> Answer<Offered> {
        self.offer_unless_tagged(transfer, &[]).await
    }

    /// The ledger refuses it if one of these addresses has a live deposit with its tag. It takes
    /// only so many, so the caller must look all of them up first.
    pub async fn offer_unless_tagged(
        &self,
        transfer: &Transfer,
        former_tags: &[(Address, PublicKey)],
    ) -> Answer<Offered> {
        let former_tags = former_tags.chunks(MAX_FORMER_TAGS).next();
        let query =
            OfferQuery { former_tags: former_tags.map(|it| serde_json::json!(it).to_string()) };
        let bytes = encode(transfer);
        if bytes.len() > MAX_TRANSFER_BYTES {
            return Err(OfferError::from(Invalid::TooLarge).into());
        }
        self.endpoints.survey().await;
        let (bytes, began, call) = (Bytes::from(bytes), Instant::now(), self.endpoints.first());
        // A dispute may wait for its turn until the next block.
        let timeout = REPLY_TIMEOUT.max(Duration::from_millis(self.block_ms.load(Relaxed)));
        loop {
            match offer_once(&call, bytes.clone(), &query, timeout).await {
                Err(LedgerError::Failed { status, .. })
                    if status == StatusCode::TOO_MANY_REQUESTS
                        && began.elapsed() < REPLY_TIMEOUT => {}
                outcome => return outcome,
            }
            tokio::time::sleep(jittered(BUSY_PAUSE)).await;
        }
    }

    pub async fn transfer(&self, id: TransferId) -> Answer<TransferStatus> {
        self.get(&format!("transfers/{id}")).await
    }

    /// None if no block on the chain has made it.
    pub async fn deposit(&self, id: DepositId) -> Answer<Option<DepositStatus>> {
        self.get(&format!("deposits/{id}")).await
    }

    /// The deposits from this address, made or queued, whose last witness is `tag`.
    pub async fn tagged_deposits(&self, from: &Address, tag: PublicKey) -> Answer<Vec<Transfer>> {
        self.get(&format!("addresses/{from}/deposits/{tag}")).await
    }

    pub async fn head(&self, id: HeadId) -> Answer<Option<HeadStatus>> {
        self.get(&format!("heads/{id}")).await
    }

    /// The header that the head settled on, if that is final.
    pub async fn settled_header(&self, id: HeadId) -> Answer<Option<Header>> {
        let final_height = self.info().await?.final_height;
        let head = self.head(id).await?;
        let settled = head.filter(|head| head.settled_height.is_some_and(|at| at <= final_height));
        Ok(settled.map(|head| head.certificate.header.clone()))
    }

    /// None if no block has paid it.
    pub async fn withdrawal_is_final(&self, id: HeadId, number: u64) -> Answer<Option<bool>> {
        let head = self.head(id).await?;
        let paid = head.filter(|head| number < head.certificate.header.withdrawals.count);
        Ok(paid.map(|head| number < head.final_withdrawals))
    }

    /// The heads that have not settled, and have `key` as a member's head key or fuel key.
    pub async fn heads_served_by(&self, key: PublicKey) -> Answer<Vec<HeadId>> {
        self.get(&format!("keys/{key}/heads")).await
    }

    /// None if it is spent, or was never made.
    pub async fn entry(&self, id: EntryId) -> Answer<Option<LedgerEntry>> {
        self.get(&format!("entries/{id}")).await
    }

    /// [`Self::entry`] for each id, in order.
    pub async fn entries_by_id(&self, ids: &[EntryId]) -> Answer<Vec<Option<LedgerEntry>>> {
        let mut found = Vec::with_capacity(ids.len());
        for ids in ids.chunks(MAX_ENTRIES) {
            found.append(&mut self.ask(Method::POST, "entries", |it| it.json(ids)).await?);
        }
        Ok(found)
    }

    /// The unspent entries of exactly this address, largest first.
    pub async fn entries(
        &self,
        address: &Address,
        after: Option<EntryCursor>,
        limit: usize,
    ) -> Answer<EntryPage> {
        let (after_amount, after_id) = after.map(|after| (after.amount, after.id)).unzip();
        let query = EntriesQuery { after_amount, after_id, limit: Some(limit) };
        self.ask(Method::GET, &format!("addresses/{address}/entries"), |it| it.query(&query)).await
    }

    /// Every page of [`Self::entries`]. Blocks may pass between pages.
    pub async fn all_entries(&self, address: &Address) -> Answer<Vec<LedgerEntry>> {
        let (mut all, mut after) = (Vec::new(), None);
        loop {
            let EntryPage { entries, next } = self.entries(address, after, MAX_ENTRIES).await?;
            all.extend(entries);
            after = next;
            if after.is_none() {
                return Ok(all);
            }
        }
    }

    /// Some blocks from height `from` up, and none only past the tip. If the first one's parent is
    /// not the block that the caller had before it, the ledger has rolled back.
    pub async fn blocks(&self, from: u64) -> Answer<Vec<Block>> {
        let ask = |call| {
            let call = Call::taking(call, MAX_BLOCKS_BYTES);
            let request = call.request(Method::GET, "blocks").query(&BlocksQuery { from });
            async move { parse(&call, &call.send(request.timeout(REPLY_TIMEOUT)).await?) }
        };
        self.endpoints.any(Duration::ZERO, ask).await
    }

    pub async fn supply(&self) -> Answer<Supply> {
        self.get("supply").await
    }

    /// How long the ledger may hold a long poll, and when to give up on it.
    fn poll_times(&self) -> (u64, Duration) {
        let wait_ms = match self.block_ms.load(Relaxed) {
            0 => MAX_WAIT_MS,
            block_ms => block_ms.saturating_mul(2).min(MAX_WAIT_MS),
        };
        (wait_ms, Duration::from_millis(wait_ms) + POLL_GRACE)
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Answer<T> {
        self.ask(Method::GET, path, |request| request).await
    }

    async fn ask<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        fill_in: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Answer<T> {
        self.poll(Duration::ZERO, method, path, fill_in).await
    }

    async fn poll<T: DeserializeOwned>(
        &self,
        wait: Duration,
        method: Method,
        path: &str,
        fill_in: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Answer<T> {
        let ask = |call| {
            let request = Call::request(&call, method.clone(), path).timeout(REPLY_TIMEOUT);
            let request = fill_in(request);
            async move { parse(&call, &call.send(request).await?) }
        };
        self.endpoints.any(wait, ask).await
    }
}

async fn offer_once(
    call: &Call<'_>,
    transfer: Bytes,
    query: &OfferQuery,
    timeout: Duration,
) -> Answer<Offered> {
    let request = call.request(Method::POST, "offer").query(query).timeout(timeout).body(transfer);
    let outcome = decode::<Result<Offered, OfferError>>(&call.send(request).await?);
    Ok(outcome.map_err(|error| call.garbled(error))??)
}

fn parse<T: DeserializeOwned>(call: &Call, reply: &[u8]) -> Answer<T> {
    serde_json::from_slice(reply).map_err(|error| call.garbled(error))
}

/// The operator's controls. Each is durable when it returns.
#[derive(Debug, Clone)]
pub struct LedgerAdmin {
    client: LedgerClient,
    token: Token,
}

impl LedgerAdmin {
    /// Makes entries that are spendable and final at once, and returns their ids in order.
    pub async fn faucet(&self, entries: &[Entry]) -> Answer<Vec<EntryId>> {
        let mut ids = Vec::with_capacity(entries.len());
        for entries in entries.chunks(MAX_ENTRIES) {
            ids.append(&mut self.post("faucet", &entries).await?);
        }
        Ok(ids)
    }

    pub async fn configure(&self, change: ConfigChange) -> Answer<Info> {
        self.post("config", &change).await
    }

    pub async fn set_block_ms(&self, block_ms: u64) -> Answer<Info> {
        self.configure(ConfigChange { block_ms: Some(block_ms), ..ConfigChange::default() }).await
    }

    /// Makes this many blocks now, besides the regular ones. Subscribers see only the last.
    pub async fn mine(&self, blocks: u64) -> Answer<Info> {
        self.post("mine", &MineRequest { blocks }).await
    }

    /// `Flood::default()` ends a flood.
    pub async fn flood(&self, flood: Flood) -> Answer<Info> {
        self.post("flood", &flood).await
    }

    pub async fn roll_back(&self, rollback: Rollback) -> Answer<RolledBack> {
        let Rollback { depth, erased, fork } = rollback;
        self.post("rollback", &RollbackRequest { depth, erased, fork: Some(fork) }).await
    }

    async fn post<T: DeserializeOwned>(&self, command: &str, body: &impl Serialize) -> Answer<T> {
        let call = self.client.endpoints.first();
        let request = call.request(Method::POST, &format!("admin/{command}")).json(body);
        let request = request.bearer_auth(self.token.secret()).timeout(REPLY_TIMEOUT);
        parse(&call, &call.send_unchecked(request).await?)
    }
}
