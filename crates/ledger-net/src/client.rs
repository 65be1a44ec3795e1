//! The ledger's client. A question goes to one endpoint after another until one answers. All calls
//! but the admin's are safe to repeat.

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use headwater_format::limits::MAX_TRANSFER_BYTES;
use headwater_format::{
    Address, Asset, BlockRef, Certificate, DepositId, Entry, EntryId, HeadId, HeadView, Header,
    Invalid, LifeId, PublicKey, Transfer, TransferId, Unit, ViewQuery, encode,
};
use headwater_http::failover::REPLY_TIMEOUT;
use headwater_http::retry::jittered;
use headwater_http::{Endless, Endpoints, Pages, ServiceUrl, Token};
use headwater_ledger::{
    Block, DepositStatus, EntryCursor, EntryPage, Flood, HeadStatus, LedgerEntry, OfferError,
    Offered, Pledge, Pledged, Revocation, Rollback, Supply, TransferStatus,
};
use headwater_lookout::{Stamp, Unusable};
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::call::Call;
use crate::gateways::Gateways;
use crate::wire::{
    AssetQuery, BlockPart, BlocksQuery, EntriesQuery, InfoQuery, IssueRequest, KeyQuery,
    MAX_ENTRIES, MAX_FORMER_TAGS, MAX_WAIT_MS, MineRequest, OfferQuery, RollbackRequest,
    ViewRequest,
};
use crate::{ConfigChange, Info, RolledBack};

const MAX_URLS: usize = 8;
/// No ledger can be set up for more transactions.
const MOST_IN_A_BLOCK: usize = 100_000;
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
    #[error("the main ledger refused the transfer ({0}), but a silent gateway may yet pass it on")]
    Unconfirmed(OfferError),
    /// If the request `was_sent`, it may or may not have taken effect.
    #[error("cannot reach the main ledger at {url} ({cause}); check that it is running")]
    Unreachable { url: String, cause: String, was_sent: bool },
    #[error("the main ledger at {url} answered {status}: {message}")]
    Failed { url: String, status: u16, message: String },
    #[error("{url} does not answer like a main ledger of this version: {cause}")]
    Garbled { url: String, cause: String },
    #[error("cannot use the main ledger at {url}: {why}")]
    Unusable { url: String, why: Unusable },
}

impl LedgerError {
    /// Whether the request is known to have had no effect.
    fn is_void(&self) -> bool {
        match self {
            Self::Refused(_) => true,
            Self::Unreachable { was_sent, .. } => !was_sent,
            Self::Failed { status, .. } => *status < 500,
            Self::Unconfirmed(_) | Self::Garbled { .. } | Self::Unusable { .. } => false,
        }
    }
}

pub(crate) type Answer<T> = Result<T, LedgerError>;

/// Clones share their connections.
#[derive(Debug, Clone)]
pub struct LedgerClient {
    pub(crate) gateways: Gateways,
}

impl LedgerClient {
    /// `urls` is one URL, or several of one ledger with commas between them. Connects only when
    /// first used. An `https` URL may need the `ca_file` that vouches for it.
    pub fn new(urls: impl Into<ServiceUrl>, ca_file: Option<&Path>) -> anyhow::Result<Self> {
        Self::at(Endpoints::new(urls, ca_file)?)
    }

    pub fn at(endpoints: Endpoints) -> anyhow::Result<Self> {
        anyhow::ensure!(endpoints.urls().len() <= MAX_URLS, "give at most {MAX_URLS} ledger URLs");
        Ok(Self { gateways: Gateways::new(endpoints) })
    }

    /// A client that takes answers only from the ledger of `least`, and never one that is older
    /// than `least` or than an answer before it.
    pub fn expecting(&self, least: Stamp) -> Self {
        Self { gateways: self.gateways.expecting(least) }
    }

    /// For a caller with no manifest: expects the ledger that answers first, at its furthest URL.
    pub async fn as_found(&self) -> Answer<Self> {
        let Info { ledger, final_height, .. } = self.info().await?;
        Ok(self.expecting(Stamp { ledger, final_height }))
    }

    /// Waits even for slow URLs, so that no later answer is behind any. For a caller that is in no
    /// hurry, and would be misled for good.
    pub async fn hear_every_url(&self) {
        self.gateways.ask_each_for_its_tip(SLOW_URL_PATIENCE).await;
    }

    /// Reads the `ca_file` that the settings now name for `urls`, or the system's authorities, for
    /// all later connections of every clone.
    pub fn read_authorities_again(
        &self,
        urls: &ServiceUrl,
        ca_file: Option<&Path>,
    ) -> anyhow::Result<()> {
        self.gateways.endpoints.read_authorities_again(urls, ca_file)
    }

    pub fn ca_file(&self) -> Option<std::path::PathBuf> {
        self.gateways.endpoints.ca_file()
    }

    /// None until a view has come.
    pub(crate) fn block_time(&self) -> Option<Duration> {
        let block_ms = self.gateways.endpoints.block_ms();
        (block_ms > 0).then(|| Duration::from_millis(block_ms))
    }

    /// Gives up within about a block.
    pub(crate) async fn offer_promptly(&self, call: &Call, transfer: &Transfer) -> Answer<Offered> {
        let block = Duration::from_millis(self.gateways.endpoints.block_ms().min(MAX_WAIT_MS));
        call.offer(encode(transfer).into(), &OfferQuery::default(), block + POLL_GRACE).await
    }

    /// A dispute may wait for its turn until the next block.
    pub(crate) fn offer_timeout(&self) -> Duration {
        REPLY_TIMEOUT.max(self.block_time().unwrap_or_default())
    }

    /// The one that is asked first.
    pub fn url(&self) -> String {
        self.gateways.endpoints.preferred_url().to_string()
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
        self.gateways.endpoints.set_block_ms(info.config.block_ms);
        Ok(info)
    }

    /// With `wait_past`, answers once the tip is another or about a block has passed.
    pub async fn view(&self, query: &ViewQuery, wait_past: Option<BlockRef>) -> Answer<HeadView> {
        let (wait_ms, timeout) = self.poll_times();
        let (query, wait_past) = (query.clone(), wait_past.map(|tip| tip.hash));
        let request = &ViewRequest { query, wait_past, wait_ms };
        let wait = Duration::from_millis(wait_past.map_or(0, |_| wait_ms));
        let view = self.gateways.any(wait, |call| async move { call.view(request, timeout).await });
        Ok(view.await?.view)
    }

    /// A refusal means that no endpoint has it from this call. Repeats itself while the ledger has
    /// no time for it.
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
        let (bytes, query, began) = (&Bytes::from(bytes), &query, Instant::now());
        let open_copies = &AtomicUsize::new(0);
        let offer = |call: Call| async move {
            open_copies.fetch_add(1, Relaxed);
            let outcome = call.offer(bytes.clone(), query, self.offer_timeout()).await;
            open_copies
                .fetch_sub(outcome.as_ref().is_err_and(LedgerError::is_void).into(), Relaxed);
            match outcome {
                Err(LedgerError::Refused(why)) if open_copies.load(Relaxed) > 0 => {
                    self.gateways.endpoints.prefer(&call.endpoint);
                    Err(LedgerError::Unconfirmed(why))
                }
                outcome => outcome,
            }
        };
        loop {
            match self.gateways.any(Duration::ZERO, offer).await {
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

    /// The transaction itself. None if no block on the chain has it.
    pub async fn included(&self, id: TransferId) -> Answer<Option<Transfer>> {
        let TransferStatus::Included { height, .. } = self.transfer(id).await? else {
            return Ok(None);
        };
        let block = self.blocks(height).await?.into_iter().take(1);
        let found = block.flat_map(|it| it.transactions).find(|it| it.id == id);
        Ok(found.map(|it| Transfer::clone(&it.transfer)))
    }

    /// None if no block on the chain has made it.
    pub async fn deposit(&self, id: DepositId) -> Answer<Option<DepositStatus>> {
        self.get(&format!("deposits/{id}")).await
    }

    /// The deposits from this address, made or queued, that the ledger has under `tag`.
    pub async fn tagged_deposits(&self, from: &Address, tag: PublicKey) -> Answer<Vec<Transfer>> {
        self.get(&format!("addresses/{from}/deposits/{tag}")).await
    }

    /// None while the key in the address can spend.
    /// The same for payments. It fails at a ledger that does not know their tags.
    pub async fn tagged_payments(&self, from: &Address, tag: PublicKey) -> Answer<Vec<Transfer>> {
        self.get(&format!("addresses/{from}/payments/{tag}")).await
    }

    pub async fn revocation(&self, account: &Address) -> Answer<Option<Revocation>> {
        self.get(&format!("addresses/{account}/revocation")).await
    }

    /// A head's id names its first life. See [`Self::newest_life`].
    pub async fn head(&self, id: LifeId) -> Answer<Option<HeadStatus>> {
        self.get(&format!("heads/{id}")).await
    }

    /// The header that the head settled on, if that is final. A stay is no such end.
    pub async fn settled_header(&self, id: HeadId) -> Answer<Option<Header>> {
        let final_height = self.info().await?.final_height;
        let head = self.newest_life(id).await?;
        let settled = head.filter(|head| head.settled_height.is_some_and(|at| at <= final_height));
        Ok(settled.map(|head| head.certificate.header.clone()))
    }

    /// The time of the block that settled the head. Blocks from before 0.8.0 have 0.
    pub async fn settled_ms(&self, id: HeadId) -> Answer<Option<u64>> {
        let Some(height) = self.newest_life(id).await?.and_then(|it| it.settled_height) else {
            return Ok(None);
        };
        Ok(self.blocks(height).await?.first().map(|it| it.time_ms))
    }

    /// See [`HeadStatus::withdrawal_is_final`].
    pub async fn withdrawal_is_final(
        &self,
        id: HeadId,
        number: u64,
        own: Option<&Certificate>,
    ) -> Answer<Option<bool>> {
        Ok(self.newest_life(id).await?.and_then(|head| head.withdrawal_is_final(number, own)))
    }

    /// The heads that have `key` as a member's head key or fuel key, or have its pledge, until a final block ends that.
    pub async fn heads_served_by(&self, key: PublicKey) -> Answer<Vec<HeadId>> {
        self.get(&format!("keys/{key}/heads")).await
    }

    /// As [`Self::heads_served_by`], for a caller that then waits until this tip is final.
    pub async fn heads_served_at_tip(&self, key: PublicKey) -> Answer<Vec<HeadId>> {
        let query = KeyQuery { at_tip: true };
        self.ask(Method::GET, &format!("keys/{key}/heads"), |it| it.query(&query)).await
    }

    /// Durable when it returns.
    pub async fn pledge(&self, pledge: &Pledge) -> Answer<Pledged> {
        self.ask(Method::POST, "pledges", |it| it.json(pledge)).await
    }

    /// None if it is spent, or was never made.
    pub async fn entry(&self, id: EntryId) -> Answer<Option<LedgerEntry>> {
        self.get(&format!("entries/{id}")).await
    }

    /// [`Self::entry`] for each id, in order.
    pub async fn entries_by_id(&self, ids: &[EntryId]) -> Answer<Vec<Option<LedgerEntry>>> {
        self.for_each_id("entries", ids).await
    }

    /// For each id, the entry that a final block has made for that withdrawal, spent or not.
    pub async fn paid_withdrawals(&self, ids: &[EntryId]) -> Answer<Vec<Option<Entry>>> {
        self.for_each_id("withdrawals", ids).await
    }

    async fn for_each_id<T: DeserializeOwned>(
        &self,
        path: &str,
        ids: &[EntryId],
    ) -> Answer<Vec<T>> {
        let mut found = Vec::with_capacity(ids.len());
        for ids in ids.chunks(MAX_ENTRIES) {
            found.append(&mut self.ask(Method::POST, path, |it| it.json(ids)).await?);
        }
        Ok(found)
    }

    /// The unspent entries of exactly this address, largest first.
    pub async fn entries(
        &self,
        address: &Address,
        asset: Asset,
        after: Option<EntryCursor>,
        limit: usize,
    ) -> Answer<EntryPage> {
        let (after_amount, after_id) = after.map(|after| (after.amount, after.id)).unzip();
        let query = EntriesQuery { asset, after_amount, after_id, limit: Some(limit) };
        self.ask(Method::GET, &format!("addresses/{address}/entries"), |it| it.query(&query)).await
    }

    /// Every page of [`Self::entries`]. Blocks may pass between pages.
    pub async fn all_entries(&self, address: &Address, asset: Asset) -> Answer<Vec<LedgerEntry>> {
        let (mut all, mut after, mut pages) = (Vec::new(), None, Pages::begin());
        loop {
            let EntryPage { entries, next } =
                self.entries(address, asset, after, MAX_ENTRIES).await?;
            pages.turn(entries.len(), next.map(|it| it.id)).map_err(|it| self.endless(it))?;
            all.extend(entries);
            after = next;
            if after.is_none() {
                return Ok(all);
            }
        }
    }

    fn endless(&self, list: Endless) -> LedgerError {
        self.gateways.unanswered(&list.to_string())
    }

    /// Some blocks from height `from` up, and none only past the tip. If the first one's parent is
    /// not the block that the caller had before it, the ledger has rolled back.
    pub async fn blocks(&self, from: u64) -> Answer<Vec<Block>> {
        let page = async |from, skip| -> Answer<Vec<BlockPart>> {
            let query = BlocksQuery { from, skip: Some(skip), lives: Some(1) };
            self.ask(Method::GET, "blocks", |request| request.query(&query)).await
        };
        let (mut parts, mut pages) = (page(from, 0).await?, Pages::begin());
        while let Some(last) = parts.last_mut().filter(|last| last.transactions_left > 0) {
            let Block { height, hash, transactions, .. } = &mut last.block;
            let place = Some((*hash, transactions.len()));
            pages.turn(0, place).map_err(|it| self.endless(it))?;
            if transactions.len() > MOST_IN_A_BLOCK {
                return Err(self.gateways.unanswered("it sends a block with no end"));
            }
            match page(*height, transactions.len()).await?.into_iter().next() {
                Some(rest) if rest.block.hash == *hash => {
                    if rest.transactions_left >= last.transactions_left {
                        return Err(self.gateways.unanswered("it does not send a block's rest"));
                    }
                    transactions.extend(rest.block.transactions);
                    last.transactions_left = rest.transactions_left;
                }
                // A rollback has replaced it.
                _ => parts = page(from, 0).await?,
            }
        }
        Ok(parts.into_iter().map(|part| part.block).collect())
    }

    /// Every asset, from the coin.
    pub async fn units(&self) -> Answer<Vec<Unit>> {
        self.get("assets").await
    }

    pub async fn supply(&self, asset: Asset) -> Answer<Supply> {
        self.ask(Method::GET, "supply", |it| it.query(&AssetQuery { asset })).await
    }

    /// How long the ledger may hold a long poll, and when to give up on it.
    pub(crate) fn poll_times(&self) -> (u64, Duration) {
        let wait_ms = match self.gateways.endpoints.block_ms() {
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
            async move { call.send(request, |reply| call.parse(reply)).await }
        };
        self.gateways.any(wait, ask).await
    }
}

/// The operator's controls. Each is durable when it returns.
#[derive(Debug, Clone)]
pub struct LedgerAdmin {
    client: LedgerClient,
    token: Token,
}

impl LedgerAdmin {
    /// Lists an asset, so that the faucet can grant it. It is safe to repeat.
    pub async fn issue(&self, code: &str, decimals: u8) -> Answer<Unit> {
        self.post("assets", &IssueRequest { code: code.into(), decimals }).await
    }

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
        let gateways = &self.client.gateways;
        // It is not safe to repeat, so a question finds the endpoint to send it to.
        if gateways.has_choice().await {
            self.client.info().await?;
        }
        let call = Call::new(gateways, gateways.endpoints.first().await);
        let request = call.request(Method::POST, &format!("admin/{command}")).json(body);
        let request = request.bearer_auth(self.token.secret()).timeout(REPLY_TIMEOUT);
        call.parse(&call.send_unchecked(request).await?)
    }
}
