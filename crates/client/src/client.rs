//! One method for each HTTP route.

use std::{path::Path, sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use headwater_api::*;
use headwater_files::ExitKit;
use headwater_format::{
    AccountReceipt, Address, Ancestor, Answer, AppliedRound, Asset, Certificate, DepositId,
    EntryId, HeadId, Manifest, PublicKey, Receipt, Refusal, SnapshotReceipt, TransferId, decode,
};
use headwater_http::failover::Cause;
use headwater_http::retry::advised;
use headwater_store::Party;
use reqwest::{Method, RequestBuilder, header};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::nodes::{Fetched, Nodes, REPLY_TIMEOUT};
use crate::outcomes::Subject;
use crate::trust::Trust;
use crate::{Error, sizes};

/// For finding the node that is to get an order.
const CHOICE_PATIENCE: Duration = Duration::from_secs(3);

/// Cheap to clone; clones share connections, and which node they use.
///
/// A final answer is given only with proof: see [`Self::with_manifest`] and [`Self::on_its_word`].
#[derive(Clone)]
pub struct Client {
    pub(crate) nodes: Arc<Nodes>,
    token: Arc<str>,
    pub(crate) head: Option<HeadId>,
    pub(crate) trust: Trust,
    asset: Asset,
    /// When its orders count as given, if not at each call.
    given: Option<Instant>,
}

impl Client {
    /// `urls` has one URL, or several with commas between them: nodes that all know `token`. A call
    /// that one of them fails or leaves unanswered goes to the next.
    ///
    /// For an `https` URL, `ca_file` is trusted instead of the system's authorities.
    pub fn new(
        urls: impl Into<headwater_http::ServiceUrl>,
        token: &str,
        ca_file: Option<&Path>,
    ) -> Result<Self, Error> {
        let nodes =
            Nodes::new(urls.into(), ca_file).map_err(|error| Error::Setup(format!("{error:#}")))?;
        Ok(Self {
            nodes: Arc::new(nodes),
            token: token.trim().into(),
            head: None,
            trust: Trust::default(),
            asset: Asset::COIN,
            given: None,
        })
    }

    /// A client whose requests a member of any other head refuses, but for its status and manifest.
    /// It would in time call a transfer expired, and has entries and withdrawals of its own.
    pub fn for_head(&self, head: HeadId) -> Self {
        Self { head: Some(head), ..self.clone() }
    }

    /// A client whose balances, entries, accounts, pages and feeds are of this asset, not of the coin.
    pub fn in_asset(&self, asset: Asset) -> Self {
        Self { asset, ..self.clone() }
    }

    /// A client whose operator's orders count as given now, whatever it asks the member first.
    pub fn ordering_now(&self) -> Self {
        Self { given: Some(Instant::now()), ..self.clone() }
    }

    /// A client whose reads do not wait out their token's rate limit.
    pub fn failing_at_rate_limits(&self) -> Self {
        Self { nodes: Arc::new(self.nodes.failing_at_rate_limits()), ..self.clone() }
    }

    pub fn asset(&self) -> Asset {
        self.asset
    }

    /// The node that the next call tries first.
    pub fn url(&self) -> String {
        self.nodes.current_url().to_string()
    }

    pub fn node_count(&self) -> usize {
        self.nodes.count()
    }

    /// Starts the next call at another node, as this one's replies lead nowhere.
    pub fn move_on(&self) {
        self.nodes.move_on();
    }

    /// A client that asks only the node that the next call would try first.
    pub async fn at_first_node(&self) -> Self {
        Self { nodes: Arc::new(self.nodes.first_alone().await), ..self.clone() }
    }

    /// Such a client for each other node. Each address of a name is one.
    pub fn at_other_nodes(&self) -> Vec<Self> {
        self.nodes.others_alone().map(|it| Self { nodes: Arc::new(it), ..self.clone() }).collect()
    }

    /// If this client asks only one node, the client that it came from will try that one first.
    pub fn prefer_this_node(&self) {
        self.nodes.prefer();
    }

    /// That of a node which is cut off from its group is given only if no other has a better one.
    pub async fn status(&self) -> Result<NodeStatus, Error> {
        let is_stale = |status: &NodeStatus| status.is_out_of_touch().then_some(Cause::Stale);
        Ok(self.nodes.fetch(self.get("/v1/status"), sizes::PLAIN, from_json, is_stale).await?.reply)
    }

    /// The rate and the waits that one node has noted.
    pub async fn last_hour(&self) -> Result<LastHour, Error> {
        self.json(self.get("/v1/last-hour")).await
    }

    /// The head's first manifest, whose hash is the head's id.
    pub async fn manifest(&self) -> Result<Manifest, Error> {
        let manifest: Manifest = self.json(self.get("/v1/manifest")).await?;
        manifest.into_first().map_err(|bad| Error::BadReply(bad.to_string()))
    }

    pub async fn newest_manifest(&self) -> Result<crate::ShownManifest, Error> {
        let newest: Manifest =
            self.json_within(self.get("/v1/manifest/newest"), sizes::MANIFEST).await?;
        newest.check().map_err(|it| Error::BadReply(it.to_string()))?;
        Ok(crate::ShownManifest(newest))
    }

    /// Each call has the member ask its peers again.
    pub async fn horizon(&self, until_ms: u64) -> Result<headwater_api::Horizon, Error> {
        let query = headwater_api::HorizonQuery { until_ms: Some(until_ms) };
        self.json(self.get("/v1/horizon").query(&query)).await
    }

    /// The manifest and the member's best certificate, saved or not.
    pub async fn exit_kit(&self) -> Result<ExitKit, Error> {
        self.json_within(self.get("/v1/exit-kit"), sizes::EXIT_KIT).await
    }

    /// A saved snapshot's number, at or past all that the member had signed.
    pub async fn barrier(&self) -> Result<u64, Error> {
        self.json(self.get("/v1/barrier")).await.map(|barrier: Barrier| barrier.snapshot)
    }

    /// Sends an encoded transfer once. Without an outcome after `wait`, the answer is `Pending` or
    /// `Unknown`. It is not `Refused` for now if a node that was left may have taken it.
    pub async fn submit(&self, transfer: &[u8], wait: Duration) -> Result<Answer, Error> {
        Ok(self.submit_with_advice(transfer, wait).await?.0)
    }

    /// Also gives how long to wait before sending it again, with jitter, or else zero.
    pub async fn submit_with_advice(
        &self,
        transfer: &[u8],
        wait: Duration,
    ) -> Result<(Answer, Duration), Error> {
        let Fetched { reply: (answer, advice), has_open_copy, .. } =
            self.offer(transfer, wait).await?;
        match answer {
            Answer::Refused(why) if why.can_retry() && has_open_copy => {
                Ok((Answer::Unknown, advice))
            }
            _ => {
                let deadline = Instant::now() + REPLY_TIMEOUT;
                Ok((self.proven(answer, Subject::Bytes(transfer), deadline).await?, advice))
            }
        }
    }

    /// One node's own answer, and its advice.
    pub(crate) async fn offer(
        &self,
        transfer: &[u8],
        wait: Duration,
    ) -> Result<Fetched<(Answer, Duration)>, Error> {
        self.refuse_far_heights([transfer]).await?;
        let wait_ms = Some(wait.as_millis().min(MAX_WAIT_MS.into()) as u64);
        // In any other head than the manifest's it could be saved, and never be proven.
        let is_checked = self.head.is_none() && !self.trust.is_believed();
        let known = is_checked.then(|| self.trust.manifest().ok()).flatten();
        let meant = known.map(|it| self.for_head(it.head_id()));
        let request = waiting(meant.as_ref().unwrap_or(self).post("/v1/transfers"), wait_ms)
            .query(&WaitQuery { wait_ms })
            .header(header::CONTENT_TYPE, BINARY)
            .body(transfer.to_vec());
        let Fetched { reply, has_open_copy, from } = self.answer(request).await?;
        let reply = (reply.answer(), advised(reply.retry_after_ms.unwrap_or(0)));
        Ok(Fetched { reply, has_open_copy, from })
    }

    /// An id alone proves no rejection.
    pub async fn lookup(&self, id: TransferId) -> Result<Answer, Error> {
        let answer = self.answer(self.get(&format!("/v1/transfers/{id}"))).await?.reply.answer();
        Ok(self.proven(answer, Subject::Id(id), Instant::now() + REPLY_TIMEOUT).await?)
    }

    /// Not yet verified: see [`Receipt::verify`].
    pub async fn receipt(&self, id: TransferId) -> Result<Receipt, Error> {
        self.json(self.get(&format!("/v1/transfers/{id}/receipt"))).await
    }

    pub async fn balance(&self, address: &Address) -> Result<Balance, Error> {
        self.json(self.get_in_asset(&format!("/v1/addresses/{address}/balance"))).await
    }

    /// The account's money together with its sub-accounts'.
    pub async fn account_balance(&self, account: &Address) -> Result<Balance, Error> {
        let query = BalanceQuery { sub_accounts: true, ..BalanceQuery::default() };
        self.json(self.get_in_asset(&format!("/v1/addresses/{account}/balance")).query(&query))
            .await
    }

    /// The record of this address's account. Not yet verified: see [`AccountReceipt::verify`].
    pub async fn account(&self, address: &Address) -> Result<AccountReceipt, Error> {
        self.json(self.get(&format!("/v1/addresses/{address}/account"))).await
    }

    pub async fn entries(&self, address: &Address, page: PageQuery) -> Result<Entries, Error> {
        self.json(self.get_in_asset(&format!("/v1/addresses/{address}/entries")).query(&page)).await
    }

    /// Not yet verified: each body must hash to its entries' ids.
    pub async fn origins(&self, address: &Address, query: &OriginsQuery) -> Result<Origins, Error> {
        let request = self.get(&format!("/v1/addresses/{address}/origins")).query(query);
        self.page(request, sizes::ORIGINS, from_json, |_| true).await
    }

    /// The entries of many sub-accounts at once.
    pub async fn sub_entries(
        &self,
        account: &Address,
        subs: &[u32],
    ) -> Result<headwater_api::SubEntries, Error> {
        self.list_subs(account, SubEntriesQuery { subs: subs.into(), last_saved: false }).await
    }

    /// The same with no barrier. They are saved, but the head may have spent some, or made more.
    pub async fn saved_sub_entries(
        &self,
        account: &Address,
        subs: &[u32],
    ) -> Result<headwater_api::SubEntries, Error> {
        self.list_subs(account, SubEntriesQuery { subs: subs.into(), last_saved: true }).await
    }

    async fn list_subs(
        &self,
        account: &Address,
        query: SubEntriesQuery,
    ) -> Result<headwater_api::SubEntries, Error> {
        let request = self.get_in_asset(&format!("/v1/addresses/{account}/sub-accounts/entries"));
        self.json(request.query(&query)).await
    }

    /// The open offers that the address has made or can take, in every asset.
    pub async fn offers(&self, address: &Address, page: OffersQuery) -> Result<OpenOffers, Error> {
        self.json(self.get(&format!("/v1/addresses/{address}/offers")).query(&page)).await
    }

    /// The same, with all pages as one.
    pub async fn all_offers(
        &self,
        address: &Address,
        sub_accounts: bool,
    ) -> Result<OpenOffers, Error> {
        self.offers_at(&format!("/v1/addresses/{address}/offers"), sub_accounts).await
    }

    /// Likewise those that any of the owner's addresses has made.
    pub async fn owner_offers(&self, owner: &PublicKey) -> Result<OpenOffers, Error> {
        self.offers_at(&format!("/v1/owners/{owner}/offers"), false).await
    }

    async fn offers_at(&self, path: &str, sub_accounts: bool) -> Result<OpenOffers, Error> {
        let read = |after| {
            let query = OffersQuery { after, limit: Some(MAX_LIMIT), sub_accounts, entries: None };
            self.json::<OpenOffers>(self.get(path).query(&query))
        };
        let mut all = read(None).await?;
        let (mut pages, mut items) = (headwater_http::Pages::begin(), 0);
        while pages.turn(items, all.next).map_err(|it| Error::BadReply(it.to_string()))?.is_some() {
            let page = read(all.next).await?;
            items = page.offers.len() + page.returned.len();
            all.offers.extend(page.offers);
            all.returned.extend(page.returned);
            all.next = page.next;
        }
        Ok(all)
    }

    /// Those of an address's offers that are among `entries`.
    pub async fn named_offers(
        &self,
        address: &Address,
        entries: &[EntryId],
    ) -> Result<OpenOffers, Error> {
        self.offers(address, OffersQuery { entries: Some(entries.into()), ..<_>::default() }).await
    }

    /// Works while the head is stalled, and so may be outdated.
    pub async fn saved_balance(
        &self,
        address: &Address,
        sub_accounts: bool,
    ) -> Result<SavedBalance, Error> {
        self.kept_balance(address, sub_accounts, None).await
    }

    /// That of the earliest snapshot from `kept_from` on for which the member has kept it, or else
    /// the last saved one.
    pub async fn kept_balance(
        &self,
        address: &Address,
        sub_accounts: bool,
        kept_from: Option<u64>,
    ) -> Result<SavedBalance, Error> {
        let query = BalanceQuery { sub_accounts, last_saved: true, kept_from };
        self.json(self.get_in_asset(&format!("/v1/addresses/{address}/balance")).query(&query))
            .await
    }

    /// As [`Self::saved_balance`].
    pub async fn saved_owner_balance(&self, owner: &PublicKey) -> Result<SavedBalance, Error> {
        self.kept_owner_balance(owner, None).await
    }

    pub async fn kept_owner_balance(
        &self,
        owner: &PublicKey,
        kept_from: Option<u64>,
    ) -> Result<SavedBalance, Error> {
        let query = OwnerBalanceQuery { last_saved: true, kept_from };
        self.json(self.get_in_asset(&format!("/v1/owners/{owner}/balance")).query(&query)).await
    }

    pub async fn owner_balance(&self, owner: &PublicKey) -> Result<OwnerBalance, Error> {
        self.json(self.get_in_asset(&format!("/v1/owners/{owner}/balance"))).await
    }

    pub async fn accounts(&self, owner: &PublicKey, page: PageQuery) -> Result<Accounts, Error> {
        self.json(self.get_in_asset(&format!("/v1/owners/{owner}/accounts")).query(&page)).await
    }

    /// As [`Self::accounts`], with their sub-accounts.
    pub async fn all_accounts(
        &self,
        owner: &PublicKey,
        page: PageQuery,
    ) -> Result<Accounts, Error> {
        let query = AccountsQuery { after: page.after, limit: page.limit, sub_accounts: true };
        self.json(self.get_in_asset(&format!("/v1/owners/{owner}/accounts")).query(&query)).await
    }

    pub async fn fanout_page(&self, owner: &PublicKey) -> Result<FanoutPage, Error> {
        self.json(self.get_in_asset(&format!("/v1/owners/{owner}/page"))).await
    }

    pub async fn fanout_page_at(&self, index: u64) -> Result<FanoutPage, Error> {
        self.json(self.get(&format!("/v1/pages/{index}"))).await
    }

    /// The certificate of a saved snapshot.
    pub async fn snapshot(&self, number: u64) -> Result<Certificate, Error> {
        self.json(self.get(&format!("/v1/snapshots/{number}"))).await
    }

    /// Shows that a snapshot is saved. Not yet verified: see [`SnapshotReceipt::verify`].
    pub async fn snapshot_receipt(&self, number: u64) -> Result<SnapshotReceipt, Error> {
        self.json(self.get(&format!("/v1/snapshots/{number}/receipt"))).await
    }

    /// The newest saved snapshot, behind the read barrier.
    pub async fn latest_snapshot(&self) -> Result<Certificate, Error> {
        self.json(self.get("/v1/snapshots/latest")).await
    }

    /// The way from header `from` down to header `to`, or the start of it. Not yet verified.
    pub async fn ancestors(&self, from: u64, to: u64) -> Result<Vec<Ancestor>, Error> {
        self.json(
            self.get(&format!("/v1/snapshots/{from}/ancestors")).query(&AncestorsQuery { to }),
        )
        .await
    }

    pub async fn snapshots(&self, query: SnapshotsQuery) -> Result<Snapshots, Error> {
        let request = waiting(self.get("/v1/snapshots"), query.wait_ms).query(&query);
        let has_moved = |page: &Snapshots| Some(page.next) > query.after;
        self.page(request, sizes::snapshots(query.limit), from_json, has_moved).await
    }

    /// Saved snapshots with the ids that they applied. With `after` set, it needs no peer.
    pub async fn history(&self, query: SnapshotsQuery) -> Result<History, Error> {
        let request = waiting(self.binary("/v1/history"), query.wait_ms).query(&query);
        let has_moved = |page: &History| !page.rounds.is_empty();
        self.page(request, sizes::history(query.limit), from_binary, has_moved).await
    }

    /// What saved rounds applied, with no gaps, up to one that has a certificate. Not yet verified.
    pub async fn rounds(&self, query: SnapshotsQuery) -> Result<Vec<AppliedRound>, Error> {
        let request = waiting(self.binary("/v1/rounds"), query.wait_ms).query(&query);
        self.page(request, sizes::ROUNDS, from_binary, |page: &Vec<_>| !page.is_empty()).await
    }

    /// The snapshots in which a party's money may have moved. It is the member's word.
    pub async fn mentions(
        &self,
        query: headwater_api::MentionsQuery,
    ) -> Result<headwater_api::Mentions, Error> {
        self.json(self.get("/v1/mentions").query(&query)).await
    }

    /// The first few of those rounds, with the headers that lead to certificates. Not yet verified.
    pub async fn excerpts(&self, snapshots: &[u64]) -> Result<Vec<AppliedRound>, Error> {
        let query = headwater_api::ExcerptsQuery { snapshots: snapshots.into() };
        self.page(self.binary("/v1/excerpts").query(&query), sizes::ROUNDS, from_binary, |_| true)
            .await
    }

    /// The payments in and out of this address, and of its sub-accounts if the query asks.
    /// Another firm's member must prove each.
    pub async fn payments(
        &self,
        address: &Address,
        query: &PaymentsQuery,
    ) -> Result<Payments, Error> {
        let is_whole = query.sub_accounts && !address.is_sub_account();
        let party = if is_whole { Party::Account(*address) } else { Party::Address(*address) };
        self.feed(&format!("/v1/addresses/{address}/payments"), party, query).await
    }

    /// The payments in and out of all of an owner's addresses.
    pub async fn owner_payments(
        &self,
        owner: &PublicKey,
        query: &PaymentsQuery,
    ) -> Result<Payments, Error> {
        self.feed(&format!("/v1/owners/{owner}/payments"), Party::Owner(*owner), query).await
    }

    /// A page of a book's links. Not yet verified: each must follow the one before.
    pub async fn links(&self, book: &Address, query: &LinksQuery) -> Result<Links, Error> {
        let request = self.binary(&format!("/v1/addresses/{book}/links"));
        let has_moved = |page: &Links| page.caught_up || !page.links.is_empty();
        self.page(
            waiting(request, query.wait_ms).query(query),
            sizes::LINKS,
            from_binary,
            has_moved,
        )
        .await
    }

    pub async fn deposit(&self, id: DepositId) -> Result<DepositProgress, Error> {
        self.trust.require_believed("a deposit's progress")?;
        self.json(self.get(&format!("/v1/deposits/{id}"))).await
    }

    pub async fn withdrawal(&self, number: u64) -> Result<WithdrawalProgress, Error> {
        self.trust.require_believed("a withdrawal's progress")?;
        self.json(self.get(&format!("/v1/withdrawals/{number}"))).await
    }

    /// Closes the head on the main ledger. `head` confirms it.
    pub async fn close(&self, head: HeadId) -> Result<Accepted, Error> {
        self.final_order(self.post("/v1/head/close").json(&Confirmation { confirm: Some(head) }))
            .await
    }

    /// As [`Self::close`], unless the member lacks that snapshot. One that has not heard every peer
    /// since it started takes only this order.
    pub async fn close_from(&self, head: HeadId, least_snapshot: u64) -> Result<Accepted, Error> {
        let (confirm, least_snapshot) = (Some(head), Some(least_snapshot));
        let order = headwater_api::CloseOrder { confirm, least_snapshot };
        self.final_order(self.post("/v1/head/close").json(&order)).await
    }

    /// Closes the head, and has the member go on in it with these others.
    pub async fn stay(&self, request: &headwater_api::StayRequest) -> Result<Accepted, Error> {
        self.order(self.post("/v1/head/stay").json(request)).await
    }

    /// Proposes to end the head with no window. `head` confirms it.
    pub async fn end(&self, head: HeadId) -> Result<Accepted, Error> {
        self.final_order(self.post("/v1/head/end").json(&Confirmation { confirm: Some(head) }))
            .await
    }

    /// It cannot be taken back, so several nodes may get it.
    async fn final_order(&self, request: RequestBuilder) -> Result<Accepted, Error> {
        let holders = crate::holders::Holders::of_an_order(self.given());
        Ok(self.nodes.order(request, from_json, &holders).await?.reply)
    }

    /// Puts off the member's own close after a stall.
    pub async fn postpone(&self, blocks: u64) -> Result<Accepted, Error> {
        self.order(self.post("/v1/head/postpone").json(&Postponement { blocks })).await
    }

    pub async fn approve(&self, approval: &headwater_api::Approval) -> Result<Accepted, Error> {
        self.order(self.post("/v1/head/approve").json(approval)).await
    }

    pub async fn take_back(&self) -> Result<Accepted, Error> {
        self.order(self.post("/v1/head/take-back")).await
    }

    pub async fn hand_over(&self) -> Result<Accepted, Error> {
        self.order(self.post("/v1/group/hand-over")).await
    }

    pub async fn retire(&self, node: String) -> Result<Accepted, Error> {
        let request = self.post("/v1/group/retire").json(&headwater_api::Retirement { node });
        self.final_order(request).await
    }

    /// For one that is not safe to repeat. A question finds the node to give it to.
    async fn order(&self, request: RequestBuilder) -> Result<Accepted, Error> {
        let given = self.given();
        if self.nodes.has_choice().await {
            let _ = tokio::time::timeout(CHOICE_PATIENCE, self.status()).await;
        }
        self.nodes.fetch_once(request, from_json, given).await
    }

    fn given(&self) -> Instant {
        self.given.unwrap_or_else(Instant::now)
    }

    pub(crate) fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.nodes.request(method, path).bearer_auth(&self.token);
        self.head.iter().fold(request, |it, head| it.header(HEAD_HEADER, head.to_string()))
    }

    pub(crate) fn get(&self, path: &str) -> RequestBuilder {
        self.request(Method::GET, path).timeout(REPLY_TIMEOUT)
    }

    pub(crate) fn post(&self, path: &str) -> RequestBuilder {
        self.request(Method::POST, path).timeout(REPLY_TIMEOUT)
    }

    fn get_in_asset(&self, path: &str) -> RequestBuilder {
        self.get(path).query(&[("asset", self.asset)])
    }

    fn binary(&self, path: &str) -> RequestBuilder {
        self.get(path).header(header::ACCEPT, BINARY)
    }

    async fn json<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T, Error> {
        self.json_within(request, sizes::PLAIN).await
    }

    async fn json_within<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
        most_bytes: usize,
    ) -> Result<T, Error> {
        Ok(self.nodes.fetch(request, most_bytes, from_json, |_| None).await?.reply)
    }

    /// Another node may have the history that this one lacks.
    async fn answer(&self, request: RequestBuilder) -> Result<Fetched<TransferAnswer>, Error> {
        let lacks_history = |reply: &TransferAnswer| match reply.answer() {
            Answer::Forgotten => Some(Cause::Gone),
            Answer::Refused(Refusal::NotHereYet) => Some(Cause::Coming),
            _ => None,
        };
        self.nodes.fetch(request, sizes::PLAIN, from_json, lacks_history).await
    }

    async fn feed(
        &self,
        path: &str,
        party: Party,
        query: &PaymentsQuery,
    ) -> Result<Payments, Error> {
        let request = waiting(self.get_in_asset(path), query.wait_ms).query(query);
        let has_moved = |page: &Payments| page.caught_up || Some(&page.next) != query.from.as_ref();
        let page = self.nodes.fetch(request, sizes::PAYMENTS, from_json, |_| None).await?;
        let is_stuck = !has_moved(&page.reply);
        let proven = self.proven_page(party, query, page.reply).await;
        // Another node may have been asked for the proof.
        if is_stuck || proven.is_err() {
            self.nodes.leave(&page.from);
        }
        proven
    }

    /// A node that is cut off gives empty pages without end, so the next is asked after one.
    pub(crate) async fn page<T>(
        &self,
        request: RequestBuilder,
        most_bytes: usize,
        parse: fn(&[u8]) -> Result<T, String>,
        has_moved: impl FnOnce(&T) -> bool,
    ) -> Result<T, Error> {
        let page = self.nodes.fetch(request, most_bytes, parse, |_| None).await?;
        if !has_moved(&page.reply) {
            self.nodes.leave(&page.from);
        }
        Ok(page.reply)
    }
}

pub(crate) fn from_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, String> {
    serde_json::from_slice(body).map_err(|error| error.to_string())
}

fn from_binary<T: BorshDeserialize>(body: &[u8]) -> Result<T, String> {
    decode(body).map_err(|error| error.to_string())
}

pub(crate) fn waiting(request: RequestBuilder, wait_ms: Option<u64>) -> RequestBuilder {
    request.timeout(REPLY_TIMEOUT + Duration::from_millis(wait_ms.unwrap_or(0)))
}
