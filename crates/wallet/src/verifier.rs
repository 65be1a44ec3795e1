//! Takes from a member only what every member has signed. See `journal/decisions/believing-members.md`.

mod book;
mod commands;
mod contact;
mod kept;
mod ledger_word;
mod manifests;
mod pace;
mod payees;
mod plain_spends;
mod recent;
mod sayings;
mod scans;
mod withdrawals;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::OptionFuture;
use headwater_client::Client;
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::{
    Address, BadReceipt, Certificate, HeadId, Header, HeaderProof, HeldRounds, Hold, Manifest,
    TransferId, Unit,
};
use headwater_inquiry::{self as inquiry, Feed, Records, Round, Shown};
pub(crate) use headwater_inquiry::{Depth, Settlement, address_of};
pub use headwater_inquiry::{Lie, lie};
use headwater_ledger_net::{LedgerClient, Stamp};
use headwater_reconcile::{Chain, Lineage, fetch_rounds};
use headwater_store::{Cursor, Lens, Movement, Party, Payees};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use crate::Node;
use crate::incoming::first_kept;
use crate::report::NEEDS_LEDGER;
pub(crate) use contact::Contact;
use kept::Kept;
use ledger_word::LedgerWord;
use pace::Pace;
pub(crate) use sayings::feed_query;

const SHARING_PATIENCE: Duration = Duration::from_millis(200);
const OLD_AFTER_ROUNDS: u64 = 64;

pub struct Verifier {
    /// The main ledger signs nothing. Without a way to it, only what a certificate shows is final.
    word: LedgerWord,
    own_urls: Mutex<BTreeSet<String>>,
    /// Of the heads that the wallet has been in before.
    earlier_units: Mutex<Vec<Unit>>,
    /// For headers that not every present member has signed.
    lineage: Lineage,
    head: HeadId,
    /// Reads every round even at the firm's own member, and however long that takes.
    reads_all: bool,
    /// Proven. An honest member signs one header for each number, so a certified one up to here is saved.
    saved: AtomicU64,
    proving: tokio::sync::Mutex<()>,
    /// When new rounds may next be fetched. It is held meanwhile, so all readers share that.
    news_due: tokio::sync::Mutex<tokio::time::Instant>,
    first_seen: OnceLock<u64>,
    settled: OnceLock<Settlement>,
    /// The lowest snapshot whose certified header was seen to take links, or else the largest number.
    links_from: AtomicU64,
    /// This process has asked for the head's first round, which could lower that.
    has_sought_links: AtomicBool,
    kept: Mutex<Arc<Kept>>,
    pub(crate) records: Records,
    pace: Pace,
    signposts: payees::Signposts,
    plain_spends: Mutex<plain_spends::PlainSpends>,
}

impl Verifier {
    pub fn new(manifest: Manifest, ledger: Option<LedgerClient>, reads_all: bool) -> Self {
        let (head, (saved, settled, kept, records, pace)) =
            (manifest.head_id(), Default::default());
        let ledger = ledger.map(|ledger| ledger.expecting(Stamp::known_from(&manifest, None)));
        Self {
            word: LedgerWord::new(manifest, ledger),
            own_urls: Mutex::default(),
            earlier_units: Mutex::default(),
            lineage: Lineage::new(head),
            head,
            reads_all,
            saved,
            proving: Default::default(),
            news_due: tokio::time::Instant::now().into(),
            first_seen: OnceLock::new(),
            settled,
            links_from: u64::MAX.into(),
            has_sought_links: false.into(),
            kept,
            records,
            pace,
            signposts: Default::default(),
            plain_spends: Default::default(),
        }
    }

    pub fn head(&self) -> HeadId {
        self.head
    }

    /// What the proof that came with a member's answers shows to be saved.
    pub(crate) fn shown_by(&self, client: &Client, proof: Option<HeldRounds>) -> Shown {
        let proof = proof.filter(|_| self.is_confirmed_for(client));
        let shown = proof.map(|it| Shown::by(&it, &self.manifest())).unwrap_or_default();
        self.saved.fetch_max(shown.saved, Relaxed);
        shown
    }

    /// Fails unless each transfer is saved, in the snapshot beside it.
    pub(crate) async fn confirm(
        self: &Arc<Self>,
        client: &Client,
        claims: BTreeSet<(u64, TransferId)>,
    ) -> Result<()> {
        inquiry::confirm(&self.proofs_of(client), claims).await
    }

    pub(crate) async fn feed(
        self: &Arc<Self>,
        node: &Node,
        of: (Party, Lens),
        from: Cursor,
        depth: Depth,
    ) -> Result<Feed> {
        inquiry::feed(&Contact::new(self, node.clone()), of, from, depth).await
    }

    /// The first few of `wanted`, and at least one. They are certified, but may not be saved.
    async fn rounds(
        &self,
        client: &Client,
        wanted: RangeInclusive<u64>,
    ) -> Result<Vec<Arc<Round>>> {
        let (kept, end) = (self.kept(), self.stop_snapshot().unwrap_or(u64::MAX));
        ensure!(*wanted.start() <= end, "a stay has ended this life with snapshot {end}");
        let has_end = *wanted.end() < u64::MAX;
        let wanted = *wanted.start()..=end.min(*wanted.end());
        let at_hand = kept.recent.run(wanted.clone());
        if !at_hand.is_empty() {
            return Ok(at_hand);
        }
        // Readers who are behind together share each fetch. News must wait for none.
        let is_old = wanted.start().saturating_add(OLD_AFTER_ROUNDS) < self.proven_saved();
        let _turn =
            OptionFuture::from(is_old.then(|| kept.recent.turn_to_fetch(client.url(), &wanted)))
                .await;
        let fetched = kept.recent.run(wanted.clone());
        if !fetched.is_empty() {
            return Ok(fetched);
        }
        let after = wanted.start().checked_sub(1).ok_or_else(|| lie("snapshot 0 is empty"))?;
        let (count, began) = (wanted.end() - after, Instant::now());
        // A node that is cut off gives none, and the client then turns to its next.
        let mut rounds = Vec::new();
        for _ in 0..client.node_count() {
            if rounds.is_empty() {
                rounds = fetch_rounds(client, after, Some(count), true).await?;
            }
        }
        rounds.retain(|it| it.header.number <= end);
        Payees::drop_needless_certificates(&mut rounds);
        let Some(last) = rounds.last() else {
            anyhow::bail!("it has no certificate for snapshot {}", after + 1);
        };
        let mut chain = Chain::new(&*self.manifest_for(client, &last.header).await?, after);
        let checking = spawn_blocking(move || chain.extend(&rounds).map(|ids| (rounds, ids)));
        let (rounds, ids) = checking.await?.map_err(lie)?;
        rounds.iter().for_each(|round| self.note_certified(&round.header));
        let payees = Vec::from_iter((0..rounds.len()).map(|at| Payees::of_first(&rounds[at..])));
        let rounds = rounds.into_iter().zip(ids).zip(payees);
        let rounds = rounds.map(|((applied, ids), payees)| Round { applied, ids, payees });
        let mut rounds: Vec<_> = rounds.map(Arc::new).collect();
        self.note_plain_spends(&rounds);
        kept.recent.keep(&rounds);
        if has_end && (rounds.len() as u64) < count {
            self.pace.note(rounds.len(), began.elapsed());
        }
        rounds.truncate(count as usize);
        if is_old {
            // Accounts that are behind drift further apart than whole rounds can be kept for.
            kept.scans.note(after + 1, &rounds);
        }
        Ok(rounds)
    }

    /// No member seals a round until the one `MAX_OPEN_ROUNDS` before it is saved.
    fn note_certified(&self, header: &Header) {
        self.learn(|known| known.on_certified(header));
        self.saved.fetch_max(header.number.saturating_sub(MAX_OPEN_ROUNDS), Relaxed);
        if header.accounts_root().is_some() {
            self.links_from.fetch_min(header.number.max(1), Relaxed);
        }
    }

    /// Memos are older than that snapshot. So a head that has never had any is not read for them.
    pub(crate) async fn links_from(&self, client: &Client) -> Option<u64> {
        let known = || self.first_with_links();
        if known() != Some(1) && !self.has_sought_links.load(Relaxed) {
            let is_first_look = known().is_none();
            // Signing must not wait for the ledger, if the journal knows enough.
            if (is_first_look || self.is_confirmed_for(client))
                && self.newest_header(client).await.is_ok()
                && known() > Some(1)
            {
                let first = self.rounds(client, 1..=1).await;
                let is_gone = |error: &anyhow::Error| first_kept(error).is_some();
                self.has_sought_links.store(first.as_ref().err().is_none_or(is_gone), Relaxed);
            }
        }
        known()
    }

    fn first_with_links(&self) -> Option<u64> {
        Some(self.links_from.load(Relaxed)).filter(|first| *first < u64::MAX)
    }

    pub(crate) fn has_only_links_from(&self, snapshot: u64) -> bool {
        self.links_from.load(Relaxed) <= snapshot
    }

    /// Whether its round is from before version 3. That is exact for a movement of [`Self::feed`],
    /// which has seen the round's header.
    pub(crate) fn has_memos(&self, movement: &Movement) -> bool {
        !self.has_only_links_from(movement.cursor.snapshot)
    }

    /// Where the head was when this journal first saw it under release 0.9.0 or later.
    pub(crate) fn first_seen(&self) -> Option<u64> {
        self.first_seen.get().copied()
    }

    /// No member that is up to date has saved less.
    pub(crate) fn proven_saved(&self) -> u64 {
        self.settled().or_else(|| self.stop_snapshot()).unwrap_or_else(|| self.saved.load(Relaxed))
    }

    /// The main ledger's tip, unless the ledger has not been heard lately.
    pub(crate) fn heard_height(&self) -> Option<u64> {
        self.word.refresh();
        self.word.known.borrow().height()
    }

    /// Whether the main ledger answers now.
    pub(crate) async fn ask_ledger(&self) -> bool {
        self.word.is_renewed().await
    }

    /// For a service, whose callers ask for the height and must not wait for the ledger.
    pub(crate) async fn keep_asking_ledger(&self) {
        self.word.keep_asking().await
    }

    pub(crate) fn settled(&self) -> Option<u64> {
        self.settled.get().map(|it| it.header.number)
    }

    pub(crate) fn settled_ms(&self) -> Option<u64> {
        self.settled.get()?.time_ms
    }

    /// That, or else the time of the snapshot on which it settled.
    pub(crate) fn ended_ms(&self) -> u64 {
        self.settled.get().map_or(0, |it| it.time_ms.unwrap_or(it.header.time_ms))
    }

    /// None until it is final.
    pub(crate) async fn settlement_of(&self, head: HeadId) -> Result<Option<Settlement>> {
        let ledger = self.ledger()?;
        let Some(header) = ledger.settled_header(head).await? else { return Ok(None) };
        let time_ms = ledger.settled_ms(head).await?.context("the ledger has lost a settlement")?;
        Ok(Some(Settlement { header, time_ms: (time_ms > 0).then_some(time_ms) }))
    }

    /// Its header, if all members of its time have signed it. It follows any amendment.
    pub async fn certified(&self, client: &Client, certificate: Certificate) -> Result<Header> {
        let manifest = self.manifest_for(client, &certificate.header).await?;
        certificate.verify_in_its_edition(&manifest).map_err(lie)?;
        self.note_certified(&certificate.header);
        Ok(certificate.header)
    }

    /// Fails unless holds, a later certificate or the settlement show that snapshot saved. Its own
    /// certificate is not enough: a liar may have hidden that, and a close then refunds its deposits.
    /// The proof may be that of an account's record, and `address` is any that the token may read.
    pub async fn require_saved_through(
        &self,
        client: &Client,
        snapshot: u64,
        address: Address,
    ) -> Result<()> {
        if snapshot > self.proven_saved() {
            // One proof serves all accounts' feeds, unless its member is slow.
            let _turn = tokio::time::timeout(SHARING_PATIENCE, self.proving.lock()).await;
            if snapshot > self.proven_saved()
                && self.prove_snapshot(client, snapshot).await.is_err()
            {
                self.record(client, address.account()).await?;
            }
        }
        ensure!(snapshot <= self.proven_saved(), "it does not prove snapshot {snapshot} saved");
        Ok(())
    }

    /// It needs no read barrier. But a limited token gets no such receipt, nor does an ended head prove one.
    async fn prove_snapshot(&self, client: &Client, snapshot: u64) -> Result<()> {
        let receipt = client.snapshot_receipt(snapshot).await?;
        self.require_confirmed(client).await?;
        let saved =
            self.check_proof(client, &receipt.snapshot, |it| receipt.verify(it, None)).await??;
        ensure!(saved.number >= snapshot, "that receipt is of an earlier snapshot");
        self.note_receipt(client, saved.number, (&receipt.snapshot, &receipt.holds)).await
    }

    /// A certificate alone may be one that a liar has hidden from the other members.
    async fn require_saved(&self, client: &Client, snapshot: u64, id: TransferId) -> Result<()> {
        if snapshot <= self.stop_snapshot().unwrap_or_else(|| self.saved.load(Relaxed)) {
            return Ok(());
        }
        let receipt = client.receipt(id).await?;
        self.require_confirmed(client).await?;
        let saved =
            match self.check_proof(client, &receipt.snapshot, |it| receipt.verify(it, None)).await?
            {
                Err(BadReceipt::NeedsSettlement) => self.require_settled(client).await?,
                verdict => verdict.map_err(lie)?,
            };
        if saved < snapshot {
            Err(lie(format!("snapshot {snapshot} is not saved")))?;
        }
        self.note_receipt(client, saved, (&receipt.snapshot, &receipt.holds)).await
    }

    async fn note_receipt(
        &self,
        client: &Client,
        saved: u64,
        (proof, holds): (&HeaderProof, &[Hold]),
    ) -> Result<()> {
        self.saved.fetch_max(saved, Relaxed);
        // One certificate of the present spares a receipt for each page of old history.
        if !proof.links.is_empty() && holds.is_empty() {
            self.newest_header(client).await?;
        }
        Ok(())
    }

    /// For a proof that has no holds. Returns the snapshot on which the head, or its life, has ended.
    async fn require_settled(&self, client: &Client) -> Result<u64> {
        let is_said = client.status().await?.member.condition.has_ended();
        if is_said
            && self.word.is_recent().await
            && let Some(last) = self.stop_snapshot()
        {
            return Ok(last);
        }
        // Even a `last` certificate may be hidden, and the head settled on an earlier one.
        ensure!(!is_said || self.has_ledger(), NEEDS_LEDGER);
        ensure!(is_said && self.has_settled(client).await?, "its proof has no holds");
        self.settled().context("the head has not settled")
    }

    pub fn ledger(&self) -> Result<&LedgerClient> {
        self.word.ledger.as_ref().context(NEEDS_LEDGER)
    }

    pub fn has_ledger(&self) -> bool {
        self.word.ledger.is_some()
    }

    /// Call it when a member says so. With no ledger, only an end that all agreed to can be shown.
    pub(crate) async fn has_settled(&self, client: &Client) -> Result<bool> {
        if self.settled.get().is_some() {
            return Ok(true);
        }
        let on_ledger = self.has_ledger().then(|| self.settlement_of(self.head));
        let settlement = inquiry::settlement(on_ledger, self.newest_header(client)).await?;
        settlement.iter().for_each(|it| self.lineage.trust(it.header.reference()));
        Ok(settlement.map(|it| self.settled.get_or_init(|| it)).is_some())
    }

    /// A time that no header before the snapshot `first` has passed.
    pub(crate) async fn time_before(self: &Arc<Self>, client: &Client, first: u64) -> Result<u64> {
        inquiry::time_before(&self.proofs_of(client), first).await
    }

    /// It may not be saved, but is there in a stall too.
    pub(crate) async fn newest_header(&self, client: &Client) -> Result<Header> {
        match self.stop_header() {
            Some(last) => Ok(last),
            None => self.certified(client, client.exit_kit().await?.certificate).await,
        }
    }

    pub(crate) async fn latest_header(&self, client: &Client) -> Result<Header> {
        match self.stop_header() {
            Some(last) => Ok(last),
            None => self.certified(client, client.latest_snapshot().await?).await,
        }
    }
}
