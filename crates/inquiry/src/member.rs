//! What the rules need of a wallet's members. Whoever implements this checks signatures and hashes.

// Each caller names its own types, so the compiler sees for itself which futures are `Send`.
#![allow(async_fn_in_trait)]

use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::Result;
use headwater_book::{Coin, Pocket, Proven};
use headwater_format::{Address, AppliedRound, Entry, EntryId, Header, Offered, TransferId};
use headwater_store::{Lens, Movement, Party, Payees};

use crate::Lie;

/// All the nodes that a wallet lists. Each node of a group counts.
pub trait Members {
    type Member: Member;

    fn count(&self) -> usize;
    fn member(&self, index: usize) -> Self::Member;
    /// The node that gets the wallet's transfers, or is being tried for that.
    fn turn(&self) -> usize;
    /// Fails if the node is in another head, or the wallet leaves it meanwhile.
    async fn while_usable<T>(
        &self,
        index: usize,
        asking: impl Future<Output = Result<T>>,
    ) -> Result<T>;
    /// None unless the node answers, or `progress` rises, soon each time. Once that is above 0, a
    /// request that fails is asked again meanwhile.
    async fn unless_silent<T, Asking: Future<Output = Result<T>>>(
        &self,
        index: usize,
        ask: impl Fn() -> Asking,
        progress: impl Fn() -> usize,
    ) -> Option<T>;
    /// The member has got further with one.
    fn note_long_listing(&self, _member: &Self::Member) {}
    fn note_lie(&self, index: usize, lie: &Lie);
    fn lack_in(error: &anyhow::Error) -> Option<Lack>;
    /// See [`headwater_book::Question::PaidOut`].
    async fn paid_out(&self, ids: &[EntryId]) -> Result<Vec<Option<Entry>>>;
}

/// Why a member says that it gives no history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Lack {
    /// Ask again.
    #[error("it is still fetching that history")]
    NotHereYet,
    /// Ask the other members. If all say so, go on from that snapshot.
    #[error("its history begins with snapshot {0}")]
    GoneBefore(u64),
}

/// One node. What it has proven is true, but may be old. The rest may be made up.
pub trait Member: Proofs + Sayings {
    /// The same for all nodes of a group.
    fn number(&self) -> usize;
    /// It is the firm's own, and so hides nothing.
    fn is_own(&self) -> bool;
    /// The user wants every round read, even at the firm's own member, and however long that takes.
    fn reads_all(&self) -> bool;
    /// Whether reading so many rounds would take more than some minutes.
    fn is_long_read(&self, rounds: u64) -> bool;
}

pub struct Round {
    pub applied: AppliedRound,
    pub ids: Vec<TransferId>,
    pub payees: Payees,
}

impl Round {
    pub fn movements(&self, lens: Lens, party: Party) -> impl Iterator<Item = Movement> {
        lens.movements(&self.applied, party).map(|it| self.payees.name(it))
    }
}

pub struct Settlement {
    /// No later snapshot can be saved.
    pub header: Header,
    /// Of the main ledger's block. Those from before 0.8.0 have none.
    pub time_ms: Option<u64>,
}

/// Every member has signed all of this. But a header or a round that is only certified may be one
/// that a liar has hidden from the others, and may never be saved.
pub trait Proofs {
    /// By any member's proof so far. No member that is up to date has saved less.
    fn proven_saved(&self) -> u64;
    /// The snapshot on which the head is known to have settled.
    fn settled(&self) -> Option<u64>;
    /// Whether a header up to that snapshot was seen to have version 3.
    fn has_only_links_from(&self, snapshot: u64) -> bool;

    /// Under a saved header.
    async fn record(&self, account: Address) -> Result<Proven>;
    /// The same, even if the head's keys may have been replaced: the real head refuses a link that
    /// follows a forged record.
    async fn record_to_sign_on(&self, account: Address) -> Result<Proven>;
    /// By the receipt of `id`, which is in that snapshot.
    async fn require_saved(&self, snapshot: u64, id: TransferId) -> Result<()>;
    /// By its receipt, or else by the record of `address`. If the head `is_stalled`, it soon gives up.
    async fn require_saved_through(
        &self,
        snapshot: u64,
        address: Address,
        is_stalled: bool,
    ) -> Result<()>;

    /// Certified, and there in a stall too.
    async fn newest_header(&self) -> Result<Header>;
    /// Certified, and said to be the newest that is saved.
    async fn latest_header(&self) -> Result<Header>;
    /// Certified. The main ledger has paid so many of the first withdrawals that it lists.
    async fn header_with_paid(&self, snapshot: u64) -> Result<(Header, u64)>;

    /// The first few of `wanted`, and at least one. They are certified.
    async fn rounds(&self, wanted: RangeInclusive<u64>) -> Result<Vec<Arc<Round>>>;
    /// The same from `first` on, once the member has saved that. None if that does not happen soon.
    async fn new_rounds(&self, first: u64) -> Option<Result<Vec<Arc<Round>>>>;
    /// These will soon be asked for, so it may begin to fetch them.
    fn expect_read(&self, _wanted: RangeInclusive<u64>) {}
    /// Those of them that need no fetching, which may be none.
    fn rounds_at_hand(&self, wanted: RangeInclusive<u64>) -> Vec<Arc<Round>>;
    /// What the party did in the first few of `wanted`, and the last of those.
    async fn scan(&self, party: Party, wanted: RangeInclusive<u64>)
    -> Result<(Vec<Movement>, u64)>;
    /// The same, if that needs no fetching.
    fn scan_at_hand(
        &self,
        party: Party,
        wanted: RangeInclusive<u64>,
    ) -> Option<(Vec<Movement>, u64)>;
    /// What `pick` finds in these rounds. If it stops early, it also gives the last that it has read.
    async fn sift<T: Send + 'static>(
        &self,
        stretches: Vec<RangeInclusive<u64>>,
        pick: impl Fn(&Round) -> Vec<T> + Copy + Send + Sync + 'static,
    ) -> Result<(Vec<T>, Option<u64>)>;
    /// Says when a page that begins now has taken long enough.
    fn page_timer(&self) -> impl Fn() -> bool;
}

/// Where a page of a book's links begins.
#[derive(Debug, Clone, Copy)]
pub enum LinksFrom {
    Start,
    After(TransferId),
    Snapshot(u64),
}

/// A page of a member's feed, of which only the snapshots are used.
pub struct NamedRounds {
    /// Also the one in which the page stops, if it stops within one.
    pub snapshots: Vec<u64>,
    pub read_through: u64,
    pub is_last: bool,
}

pub type SubLists = Vec<Option<Vec<Coin>>>;

/// Nothing proves any of this.
pub trait Sayings {
    /// Where a listing goes on.
    type Cursor: Clone;

    /// Its newest saved snapshot, and whether that is behind the read barrier.
    async fn end(&self) -> Result<(u64, bool)>;
    /// The snapshot of each link, and whether the page is full.
    async fn named_links(&self, book: Address, from: LinksFrom) -> Result<(Vec<u64>, bool)>;
    /// Those from `first` on in which the party has a movement that the lens shows.
    async fn named_rounds(&self, party: Party, lens: Lens, first: u64) -> Result<NamedRounds>;
    /// Those of the offers with these entries that are open.
    async fn named_offers(&self, address: Address, entries: &[EntryId]) -> Result<Vec<Offered>>;
    async fn balance(&self, pocket: Pocket) -> Result<u64>;
    /// Oldest first, with a cursor if there are more.
    async fn entries(
        &self,
        pocket: Pocket,
        after: Option<Self::Cursor>,
    ) -> Result<(Vec<Coin>, Option<Self::Cursor>)>;
    /// For each of the account's sub-accounts all its entries, or None if it has many.
    async fn sub_entries(&self, account: Pocket, subs: &[u32]) -> Result<SubLists>;
    /// The same with no barrier, and the snapshot that it is of.
    async fn saved_sub_entries(&self, account: Pocket, subs: &[u32]) -> Result<(u64, SubLists)>;
}
