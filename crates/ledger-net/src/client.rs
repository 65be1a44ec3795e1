//! The ledger's client. Only an offer that the ledger had no time for is sent again by itself. All
//! calls but the admin's are safe to repeat.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use bytes::Bytes;
use headwater_format::limits::MAX_TRANSFER_BYTES;
use headwater_format::{
    Address, BlockRef, DepositId, Entry, EntryId, HeadId, HeadView, Invalid, Transfer, TransferId,
    ViewQuery, decode, encode,
};
use headwater_http::{Token, client_builder};
use headwater_ledger::{
    Block, DepositStatus, EntryCursor, EntryPage, Flood, HeadStatus, LedgerEntry, OfferError,
    Offered, Rollback, Supply, TransferStatus,
};
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::wire::{
    BlocksQuery, EntriesQuery, ErrorBody, InfoQuery, MAX_ENTRIES, MAX_WAIT_MS, MineRequest,
    RollbackRequest, ViewRequest,
};
use crate::{ConfigChange, Info, RolledBack};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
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
}

type Answer<T> = Result<T, LedgerError>;

/// Clones share their connections.
#[derive(Debug, Clone)]
pub struct LedgerClient {
    http: reqwest::Client,
    url: Arc<str>,
    /// Follows the block time, so that a dead connection is noticed within a few blocks.
    wait_ms: Arc<AtomicU64>,
}

impl LedgerClient {
    /// Connects only when first used. An `https` URL may need the `ca_file` that vouches for it.
    pub fn new(url: &str, ca_file: Option<&Path>) -> anyhow::Result<Self> {
        let http = client_builder(url, ca_file)?.timeout(REQUEST_TIMEOUT).build()?;
        Ok(Self {
            http,
            url: url.trim_end_matches('/').into(),
            wait_ms: Arc::new(MAX_WAIT_MS.into()),
        })
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn admin(&self, token: Token) -> LedgerAdmin {
        LedgerAdmin { client: self.clone(), token }
    }

    pub async fn info(&self) -> Answer<Info> {
        self.get("info").await
    }

    /// Like [`Self::info`], once the tip is not `tip` or about a block has passed.
    pub async fn info_past(&self, tip: BlockRef) -> Answer<Info> {
        let (request, wait_ms) = self.long_poll(Method::GET, "info");
        let query = InfoQuery { wait_past: Some(tip.hash), wait_ms: Some(wait_ms) };
        let info: Info = self.json(request.query(&query)).await?;
        self.note_block_time(info.config.block_ms);
        Ok(info)
    }

    /// With `wait_past`, answers once the tip is another or about a block has passed.
    pub async fn view(&self, query: &ViewQuery, wait_past: Option<BlockRef>) -> Answer<HeadView> {
        let (request, wait_ms) = self.long_poll(Method::POST, "view?version=2");
        let (query, wait_past) = (query.clone(), wait_past.map(|tip| tip.hash));
        let body = encode(&ViewRequest { query, wait_past, wait_ms });
        let view: HeadView = self.binary(request.body(body)).await?;
        self.note_block_time(view.block_ms);
        Ok(view)
    }

    pub async fn offer(&self, transfer: &Transfer) -> Answer<Offered> {
        let bytes = encode(transfer);
        if bytes.len() > MAX_TRANSFER_BYTES {
            return Err(OfferError::from(Invalid::TooLarge).into());
        }
        let (bytes, began) = (Bytes::from(bytes), Instant::now());
        loop {
            let request = self.request(Method::POST, "offer").body(bytes.clone());
            match self.binary::<Result<Offered, OfferError>>(request).await {
                Err(LedgerError::Failed { status, .. })
                    if status == StatusCode::TOO_MANY_REQUESTS
                        && began.elapsed() < REQUEST_TIMEOUT => {}
                answer => return Ok(answer??),
            }
            tokio::time::sleep(BUSY_PAUSE.mul_f64(rand::random_range(0.5..1.0))).await;
        }
    }

    pub async fn transfer(&self, id: TransferId) -> Answer<TransferStatus> {
        self.get(&format!("transfers/{id}")).await
    }

    /// None if no block on the chain has made it.
    pub async fn deposit(&self, id: DepositId) -> Answer<Option<DepositStatus>> {
        self.get(&format!("deposits/{id}")).await
    }

    pub async fn head(&self, id: HeadId) -> Answer<Option<HeadStatus>> {
        self.get(&format!("heads/{id}")).await
    }

    /// None if it is spent, or was never made.
    pub async fn entry(&self, id: EntryId) -> Answer<Option<LedgerEntry>> {
        self.get(&format!("entries/{id}")).await
    }

    /// [`Self::entry`] for each id, in order.
    pub async fn entries_by_id(&self, ids: &[EntryId]) -> Answer<Vec<Option<LedgerEntry>>> {
        let mut found = Vec::with_capacity(ids.len());
        for ids in ids.chunks(MAX_ENTRIES) {
            found.append(&mut self.json(self.request(Method::POST, "entries").json(ids)).await?);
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
        let request = self.request(Method::GET, &format!("addresses/{address}/entries"));
        self.json(request.query(&query)).await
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
        self.json(self.request(Method::GET, "blocks").query(&BlocksQuery { from })).await
    }

    pub async fn supply(&self) -> Answer<Supply> {
        self.get("supply").await
    }

    fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}/v1/{path}", self.url))
    }

    fn long_poll(&self, method: Method, path: &str) -> (RequestBuilder, u64) {
        let wait_ms = self.wait_ms.load(Relaxed);
        (self.request(method, path).timeout(Duration::from_millis(wait_ms) + POLL_GRACE), wait_ms)
    }

    fn note_block_time(&self, block_ms: u64) {
        self.wait_ms.store(block_ms.saturating_mul(2).min(MAX_WAIT_MS), Relaxed);
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Answer<T> {
        self.json(self.request(Method::GET, path)).await
    }

    async fn json<T: DeserializeOwned>(&self, request: RequestBuilder) -> Answer<T> {
        serde_json::from_slice(&self.send(request).await?).map_err(|error| self.garbled(&error))
    }

    async fn binary<T: BorshDeserialize>(&self, request: RequestBuilder) -> Answer<T> {
        decode(&self.send(request).await?).map_err(|error| self.garbled(&error))
    }

    async fn send(&self, request: RequestBuilder) -> Answer<Bytes> {
        let unreachable = |error: reqwest::Error| {
            let cause = anyhow::Error::from(error).root_cause().to_string();
            LedgerError::Unreachable { url: self.url.to_string(), cause }
        };
        let response = request.send().await.map_err(unreachable)?;
        let status = response.status();
        let body = response.bytes().await.map_err(unreachable)?;
        if status.is_success() {
            return Ok(body);
        }
        let message = match serde_json::from_slice(&body) {
            Ok(ErrorBody { error }) => error,
            Err(_) => String::from_utf8_lossy(&body).chars().take(200).collect(),
        };
        Err(LedgerError::Failed { status: status.as_u16(), message })
    }

    fn garbled(&self, cause: &dyn Error) -> LedgerError {
        LedgerError::Garbled { url: self.url.to_string(), cause: cause.to_string() }
    }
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

    /// Makes this many blocks now, besides the regular ones. Followers see only the last.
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
        let request = self.client.request(Method::POST, &format!("admin/{command}"));
        self.client.json(request.bearer_auth(self.token.secret()).json(body)).await
    }
}
