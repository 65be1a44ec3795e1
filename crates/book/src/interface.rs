//! What goes into an engine, and what comes out. Callers' requests are in `request.rs`.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use headwater_format::{
    Account, Address, Answer, Body, Entry, EntryId, Hash, HeadId, Offered, Output, PublicKey,
    SecretKey, Stop, Transfer, TransferId, Unproven, Witness, decode, encoded_len,
};

use crate::{Bar, IdHash, Listing, OffersSaid, Pocket, Record, Refusal, Reply, Task, Wanted};

/// An account. Its sub-accounts need no listing.
#[derive(Clone)]
pub struct Signer {
    /// Its present key, or its owner's.
    pub key: Arc<SecretKey>,
    pub address: Address,
    /// Its earlier addresses, whose ids the book is to adopt.
    pub formers: Vec<Address>,
    /// By the user's word, snapshots from before this address existed, and before any former one did.
    pub since: u64,
    pub former_since: u64,
    /// The journal follows an earlier head, and was not given this account's ids from there.
    pub lacks_old_ids: bool,
}

impl Signer {
    pub fn new(key: SecretKey, address: Address) -> Self {
        Self {
            key: key.into(),
            address,
            formers: Vec::new(),
            since: 0,
            former_since: 0,
            lacks_old_ids: false,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Service,
    /// A service that signs nothing until [`Event::TakeOver`].
    Standby,
    /// It refuses what it cannot afford, and the id stays free.
    Command,
}

pub struct Config {
    pub role: Role,
    /// In the order of their names, as the first is the book if none is bound.
    pub signers: Vec<Signer>,
    /// Random, and new at every start.
    pub seed: u64,
    /// The cache may have lost endings that callers were told.
    pub may_have_forgotten: bool,
    /// A thief's links and memos, and strangers' sweeps. They then put no id in doubt, bar nothing,
    /// vouch for nothing, and give way to any other ending. An id that they ended stays ended.
    pub disowned: Vec<TransferId>,
}

/// An address in one head.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Scope {
    pub head: HeadId,
    pub account: Address,
}

const DATED: &[u8; 24] = b"headwater: a head ended ";

impl Scope {
    /// Stands for all the ids of a head that has paid the firm out on the header with this hash. No
    /// head has that id, so nobody can read them, and a book that adopts it pays only later orders.
    pub fn of_ended_head(last: Hash, owner: PublicKey) -> Self {
        Self { head: HeadId(last.0), account: Address::carrier(owner) }
    }

    /// The same, for a head that could end no id whose date is after `over_ms`. Its adoption casts
    /// doubt only up to then, so a book can get it at any time, and more than once.
    pub fn of_head_ended_by(over_ms: u64, owner: PublicKey) -> Self {
        let mut name = [0; 32];
        name[..DATED.len()].copy_from_slice(DATED);
        name[DATED.len()..].copy_from_slice(&over_ms.to_le_bytes());
        Self::of_ended_head(Hash(name), owner)
    }

    /// That of [`Self::of_head_ended_by`].
    pub(crate) fn over_ms(&self) -> Option<u64> {
        Some(u64::from_le_bytes(self.head.0.strip_prefix(DATED)?.try_into().ok()?))
    }

    pub fn is_of_ended_head(&self, own_head: HeadId) -> bool {
        self.head != own_head && self.account == Address::carrier(self.account.owner)
    }
}

/// Where ids have ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Source {
    Book(Scope),
    /// What wallets before 0.8.0 wrote at an address.
    Memos(Scope),
    /// A link whose note this release cannot read.
    Unknown(TransferId),
}

/// What the member in use says of the head.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct HeadStatus {
    /// The snapshot on which it has settled for good. Proven.
    pub settled: Option<u64>,
    /// The time of the main ledger's block that settled it, if that has one.
    pub settled_ms: Option<u64>,
    /// The member says that it has settled, and only the main ledger could show that.
    pub needs_ledger: bool,
    /// A final stay that the wallet does not pass. Every proven record is then of the life's last header.
    pub stop: Option<Stop>,
    /// The lowest snapshot whose certified header was seen to have version 3.
    pub links_from: Option<u64>,
    pub is_saving: bool,
    /// The main ledger's final height, or the snapshot's if that is higher.
    pub height: u64,
}

/// What the main ledger says of the firm's payout. The wallet needs no member to hear it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PayoutNews {
    /// The tip shows the firm paid out, though a rollback may still undo that.
    pub is_on_tip: bool,
    /// The time of a block that had the payout before it was final, or 0.
    pub not_final_ms: u64,
}

/// The key by which a wallet goes at a stay.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BookOwner {
    pub key: PublicKey,
    /// The records at this stop have shown that it is the book's.
    pub seen_at: Option<Stop>,
}

/// The shell asks members until it can give the event of the same name, once.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Question {
    Record(Address),
    /// The links that follow `after`, of which none is before `snapshot`. Zeros stand for the start.
    /// [`Event::Unreadable`] answers it too.
    Links {
        book: Scope,
        after: TransferId,
        snapshot: u64,
    },
    /// Whether this head's book has a link in these rounds, which are saved. Each must be read.
    Rounds {
        book: Address,
        first: u64,
        last: u64,
    },
    /// What the address spent from the snapshot `first` on. Unless the engine `can_check` that
    /// nothing is left out, that takes the firm's own member, or every round after `since`.
    /// [`Event::Unreadable`] answers it too.
    Spends {
        of: Scope,
        first: u64,
        since: u64,
        can_check: bool,
    },
    Entries {
        pocket: Pocket,
        wanted: Wanted,
    },
    /// Whether these are open. `address` is a side of each. Orders fail by it, as by a decisive listing.
    Offers {
        ticket: u64,
        address: Address,
        offers: Vec<Offered>,
        /// Even if the member in use shows them all.
        asks_all: bool,
    },
    Clock,
    /// Only a certificate that has this root over its accounts' records answers it.
    Payouts {
        snapshot: u64,
        accounts: Hash,
    },
    /// For the main ledger: what final blocks have paid under these ids of withdrawals.
    PaidOut(Vec<EntryId>),
}

#[derive(Debug, Clone)]
pub enum Event {
    /// There is a new connection for transfers, and the old one owes no more answers.
    Connected,
    /// That connection is gone, so a transfer with no answer is not stuck.
    Disconnected,
    Status(HeadStatus),
    PayoutNews(PayoutNews),
    /// Each `saved` is proven, with its snapshot.
    Answers(Vec<(u64, Answer)>),
    Record(Address, Proven),
    Links(Links),
    /// No link up to the last of those rounds is in a header later than `until_ms`, which is None if
    /// they are gone.
    Rounds {
        has_link: bool,
        until_ms: Option<u64>,
    },
    Spends(Spends),
    /// The question was about another head, and nothing at hand has its history.
    Unreadable,
    Entries(Pocket, Unproven<Listing>),
    /// From behind the read barrier. The member in use is last.
    Offers {
        ticket: u64,
        said: Unproven<Vec<OffersSaid>>,
    },
    /// The highest time of a saved header.
    Clock {
        time_ms: u64,
    },
    /// That certificate's count of withdrawals, and how many are paid for good, as it lists them.
    /// None if no member gives it.
    Payouts(Option<(u64, u64)>),
    /// One for each id that was asked about, or none at all if the ledger does not answer.
    PaidOut(Vec<Option<Entry>>),
    TakeOver,
    StandBy,
}

/// An account's record, proven under a saved header.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Proven {
    /// [`Account::initial`] if it is proven to have none.
    pub record: Account,
    pub snapshot: u64,
    /// That header's salted root over all records.
    pub accounts: Hash,
    /// The highest time up to that header.
    pub time_ms: u64,
}

/// The engine checks that they form a chain.
#[derive(Debug, Clone, Default)]
pub struct Links {
    /// Every member says that the next link is gone, and `links` starts with the first that is kept.
    /// No link between is in a header later than this.
    pub gone_until_ms: Option<u64>,
    /// With that, if the member may have left out some that it keeps: its first round, and that one's time.
    pub kept_from: Option<(u64, u64)>,
    pub links: Vec<SavedLink>,
    /// The book's record from behind the read barrier, if `links` goes up to its `last`.
    pub end: Option<Proven>,
}

/// All of it is proven.
#[derive(Debug, Clone)]
pub struct SavedLink {
    pub snapshot: u64,
    /// The highest time up to that header.
    pub time_ms: u64,
    pub first_withdrawal: Option<u64>,
    pub body: Body,
}

#[derive(Debug, Clone, Default)]
pub struct Spends {
    /// Every member says that history is gone through `through`, and no header in it is later than this.
    pub gone_until_ms: Option<u64>,
    /// With that: the first header that is kept has version 3.
    pub ends_memos: bool,
    pub spends: Vec<Spend>,
    /// The sweeps that came in before the first of those, each with an address that it came from.
    pub swept_in: Vec<(TransferId, Address)>,
    /// The page ends with this whole snapshot, which is certified.
    pub through: u64,
    /// Nothing that was saved before the question is left to read.
    pub is_last: bool,
    /// Reading the rest would take more than some minutes, which the user has not asked for.
    pub is_far_behind: bool,
}

/// A transfer that took entries from an address. All of it is proven.
#[derive(Debug, Clone)]
pub struct Spend {
    pub snapshot: u64,
    pub transfer: TransferId,
    pub inputs: Vec<EntryId>,
    pub outputs: Vec<Output>,
    pub first_withdrawal: Option<u64>,
}

/// Any thread can sign it.
#[derive(Clone)]
pub struct Unsigned {
    /// Its answers carry this.
    pub tag: u64,
    pub id: TransferId,
    /// Its body.
    pub(crate) encoded: Bytes,
    pub(crate) keys: crate::flights::Keys,
}

impl Unsigned {
    pub fn body(&self) -> Body {
        decode(&self.encoded).expect("the engine has encoded it")
    }

    fn witnesses(&self) -> Vec<Witness> {
        self.keys.iter().flatten().map(|key| Witness::new(key, self.id)).collect()
    }

    pub fn signed(&self) -> Transfer {
        Transfer { body: self.body(), witnesses: self.witnesses() }
    }

    /// Whose witnesses it gets.
    pub fn keys(&self) -> impl Iterator<Item = PublicKey> {
        self.keys.iter().flatten().map(|key| key.public())
    }

    pub fn signed_bytes(&self) -> Bytes {
        let witnesses = self.witnesses();
        let mut bytes = Vec::with_capacity(self.encoded.len() + encoded_len(&witnesses));
        bytes.extend_from_slice(&self.encoded);
        witnesses.serialize(&mut bytes).expect("a list grows");
        bytes.into()
    }

    /// Whether it is a link that pays an order.
    pub fn is_payment(&self) -> bool {
        let body = self.body();
        body.link().is_some_and(|it| !it.note.is_empty()) && !body.outputs.is_empty()
    }
}

/// `tasks` must be durable before anything else here, or any [`Reply`], leaves. Only `decided` need
/// not wait, as it rests on the book and the cache.
#[derive(Default)]
pub struct Effects {
    pub tasks: Vec<Task>,
    /// They must reach the member in this order.
    pub transfers: Vec<Unsigned>,
    pub questions: Vec<Question>,
    /// Ids that are no longer pending.
    pub decided: Vec<(IdHash, Reply)>,
    /// When the orders that have just ended reached the wallet. Withdrawals are left out, as they
    /// wait for the main ledger's blocks by design.
    pub ended_arrivals_ms: Vec<u64>,
    /// The outcomes of [`crate::Engine::request_whole`].
    pub batches: Vec<(u64, Result<Vec<Reply>, Refusal>)>,
    pub notices: Vec<Notice>,
    /// There is more to sign. Give it what has come meanwhile, and poll again at once.
    pub is_cut_short: bool,
}

/// What an operator should hear of.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Notice {
    CaughtUp,
    /// Something that the wallet did not sign spent this address's entries.
    OtherSpender(Address),
    /// While it was paying, another holder of its keys linked what it had no order for.
    OtherWriter {
        snapshot: u64,
    },
    /// This transfer pays under an id that has another ending.
    SecondPayment(TransferId),
    Barred(Bar),
    /// See [`Spends::is_far_behind`].
    LongRead(Address),
    HistoryGone {
        until_ms: u64,
    },
    /// This link adopts ids that cannot be read.
    UnreadAdoption {
        link: TransferId,
        snapshot: u64,
    },
    /// The member's links form no chain. The shell should leave it.
    FalseLinks,
    /// The member saves nothing that rests on another's word, so one of them lies. The shell
    /// should leave it, which gives the other a turn to bear its word out.
    DisputedListing,
    /// The member has many transfers to read that have been dropped or sent again. The shell should
    /// connect to it anew, so that the next ones do not wait behind those.
    Clogged,
    /// An older release's journal had this, and history shows otherwise.
    Corrected(Box<Record>),
    /// A pending id was given up, as it may have ended in history that is gone.
    Dropped {
        id: String,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    CatchingUp,
    Current,
    /// It follows the book and signs nothing.
    StandingBy,
    /// It follows the book, and cannot link. It goes on by itself if the bar is lifted.
    Barred(Bar),
}

/// Since the start.
#[derive(Debug, Clone, Copy, Default)]
pub struct Counts {
    pub saved: u64,
    pub cancelled: u64,
    pub failed: u64,
    /// Times that another spender took the wallet's entries, another writer its tip, or either paid an
    /// id that had ended.
    pub conflicts: u64,
    pub merges: u64,
    pub corrected: u64,
    /// Pages that got further, but not to an end.
    pub old_pages: u64,
}

#[derive(Debug, Clone)]
pub struct Summary {
    pub standing: Standing,
    pub book: Option<Address>,
    pub pending: usize,
    /// Of those, the ones that wait for a time or for room in the head, as they would at any wallet.
    pub waiting: usize,
    pub counts: Counts,
    pub gone_until_ms: Option<u64>,
    /// The book has been read through this snapshot.
    pub read_through: u64,
}

/// Of one address, in the coin.
#[derive(Debug, Clone, Copy, Default)]
pub struct Funds {
    /// What is left once all that is signed is saved, less what is kept for pending orders. None
    /// unless the wallet has lately paid from it. What others pay in or spend shows only once an order
    /// needs that, or after [`crate::Engine::refresh_funds`].
    pub available: Option<u128>,
    pub free_entries: usize,
    pub queued: usize,
    pub pending: usize,
}
