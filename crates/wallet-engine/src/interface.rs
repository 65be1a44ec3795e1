//! What goes into an engine, and what comes out.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use headwater_format::{Address, Answer, EntryId, HeadId, Output, SecretKey, Transfer, TransferId};
use headwater_mutants::mutant;

use crate::memo::LOAN;
use crate::{Ending, IdHash, Memo, Order, Record, Task};

/// With this many ids pending, a new one is refused, unless its account has few of them.
pub const MAX_PENDING: usize = 65_536;

/// Bounds what strangers and thieves can have a wallet read and keep. An account with more unlisted
/// addresses is [`Refusal::Crowded`].
pub const MAX_FORMERS: usize = 64;

#[derive(Clone)]
pub struct Signer {
    pub key: SecretKey,
    pub address: Address,
    /// The account's addresses before a change of key, as the user has listed them. History may show
    /// more, unless the user says that there is no other.
    pub formers: Option<Vec<Address>>,
    pub has_no_other_former: bool,
    /// Addresses that were swept to the account, and are somebody else's.
    pub strangers: Vec<Address>,
    /// By the user's word, snapshots from before this key existed, and before any former one did.
    pub since: u64,
    pub former_since: u64,
}

impl Signer {
    pub fn new(key: SecretKey, address: Address) -> Self {
        let (formers, has_no_other_former, strangers, since, former_since) = Default::default();
        Self { key, address, formers, has_no_other_former, strangers, since, former_since }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Takes over at its start, and stands by once another service has.
    Service,
    /// A service that waits for [`Event::TakeOver`].
    Standby,
    /// Never gives way, as it soon ends. It refuses what it cannot afford, and the id stays free.
    Command,
}

pub struct Config {
    pub role: Role,
    pub signers: Vec<Signer>,
    /// Random, and new at every start.
    pub seed: [u8; 16],
    /// The cache may have lost endings that callers were told.
    pub may_have_forgotten: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Coin {
    pub id: EntryId,
    pub amount: u64,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Request {
    pub id: String,
    pub action: Action,
    /// When the caller first sent anything for this id.
    pub created_at_ms: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
    Pay(Order),
    /// A withdrawal that names no payee, and so is to the account's owner. That can change with its key.
    PayOwner(Order),
    /// An id that has no order is ended in this account, if it is given and has money.
    Cancel(Option<Address>),
    Look,
}

pub type Reply = Result<Report, Refusal>;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Report {
    /// It is from the account's present address.
    pub order: Option<Order>,
    /// The address that the account had when this order was made or ended, if that was another.
    pub former: Option<Address>,
    pub state: State,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum State {
    Pending(Delay),
    Ended { ending: Ending, snapshot: Option<u64>, payout: Option<Payout> },
}

/// What a pending id waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Delay {
    CatchingUp,
    StandingBy,
    /// See [`HeadStatus::needs_ledger`].
    Ledger,
    /// See [`Page::is_far_behind`].
    LongRead,
    /// A saved header's time has yet to reach its `created_at`.
    Clock,
    /// A free entry, to pay with or to write its ending with.
    Entries,
    /// With the member's latest answer.
    Head {
        answer: Option<Answer>,
        is_ending_unpaid: bool,
    },
}

/// A saved withdrawal on the main ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Payout {
    pub number: Option<u64>,
    pub is_final: bool,
}

/// None of these ends an id.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Refusal {
    /// The id belongs to this other order.
    Conflict(Box<Order>),
    NotFound,
    Busy,
    CatchingUp,
    StandingBy,
    /// See [`HeadStatus::needs_ledger`].
    NeedsLedger,
    /// See [`Page::is_far_behind`].
    LongRead,
    /// This address was swept to an account and may have paid the id, but is not listed as its former.
    Unlisted(Box<Address>),
    /// More addresses were swept to this account than are read, and one of those may have paid the id.
    Crowded(Box<Address>),
    /// There is no entry to write an ending with.
    NoMoney,
    /// The id may have ended in history that is gone, which reaches up to this time.
    HistoryGone {
        until_ms: u64,
    },
    /// An account has a new address, from which its ids are paid now.
    Moved(Box<Move>),
    /// Only for a command: a wallet service pays this account's ids, also from other accounts.
    Served,
    /// Only for a command: its journal has the id for another head or account.
    Elsewhere(Box<Scope>),
    /// Only for a command: the account has only this much.
    TooLittle {
        has: u128,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Move {
    pub from: Address,
    pub to: Address,
}

/// Where a command pays its ids.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Scope {
    pub head: HeadId,
    pub account: Address,
}

impl Action {
    pub fn order(&self) -> Option<&Order> {
        match self {
            Self::Pay(order) | Self::PayOwner(order) => Some(order),
            Self::Cancel(_) | Self::Look => None,
        }
    }

    /// The order that the same request made while the account had the address `from`.
    pub fn order_at(&self, from: Address) -> Option<Order> {
        let mut output = self.order()?.output.clone();
        if matches!(self, Self::PayOwner(_)) {
            output.address = Address::owner_only(from.owner);
        }
        Some(Order { from, output })
    }

    /// Refuses a report whose id belongs to another order.
    pub fn checked(&self, reply: Reply) -> Reply {
        let report = reply?;
        let Some((order, first)) = self.order().zip(report.order.as_ref()) else {
            return Ok(report);
        };
        let earlier = report.former.and_then(|former| self.order_at(former));
        let has_its_output = earlier.iter().chain([order]).any(|it| it.output == first.output);
        match has_its_output && order.from == first.from {
            true => Ok(report),
            false => Err(Refusal::Conflict(first.clone().into())),
        }
    }
}

impl State {
    /// A withdrawal is final only once the main ledger has paid it for good.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Ended { payout, .. } if payout.is_none_or(|it| it.is_final))
    }
}

/// What the member in use says of the head.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HeadStatus {
    /// For good, so that nothing more can be saved.
    pub is_settled: bool,
    /// The member says that it has settled, and only the main ledger could show that.
    pub needs_ledger: bool,
    /// The interval for a transfer that is signed now.
    pub valid_from: u64,
    pub valid_until: u64,
}

/// The shell asks members until it can give the event of the same name. Every read is behind the
/// read barrier, and each transfer that is said to be saved is proven so. `account` is the engine's own number for `address`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Question {
    Entries {
        account: usize,
        address: Address,
        sweep: u64,
    },
    /// [`Event::Gone`] answers it too.
    Feed {
        account: usize,
        address: Address,
        from: Option<String>,
        depth: Depth,
    },
    Clock,
    Payouts,
}

/// Which rounds a feed is read from: every one, or only those that a member names.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Depth {
    /// Through this snapshot the address had no key, so there is nothing to hide.
    pub since: u64,
    /// Something was left out, so no member's word will do.
    pub is_forced: bool,
    /// Anyone can have the wallet read such an address, so that must not take long.
    pub is_unlisted: bool,
}

/// Why a page can be taken to lack nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Basis {
    EveryRound,
    OwnMembersWord,
    AnyMembersWord,
}

impl Depth {
    /// `is_long` if reading every round would hold the wallet up.
    pub fn basis(self, is_own_member: bool, is_long: bool) -> Basis {
        match () {
            _ if self.is_unlisted && is_long => Basis::AnyMembersWord,
            _ if self.is_forced => Basis::EveryRound,
            _ if is_own_member => Basis::OwnMembersWord,
            _ if mutant("wallet-skims-at-any-member") => Basis::AnyMembersWord,
            _ => Basis::EveryRound,
        }
    }
}

#[derive(Debug, Clone)]
pub enum Event {
    /// There is a new connection for transfers, and the old one owes no more answers.
    Linked,
    Status(HeadStatus),
    Answers(Vec<(u64, Answer)>),
    /// At least all that the account has in `snapshot`.
    Entries {
        account: usize,
        sweep: u64,
        snapshot: u64,
        coins: Vec<Coin>,
    },
    Feed {
        account: usize,
        page: Page,
    },
    /// History starts at the snapshot `first`, and no header before it is later than `until_ms`.
    Gone {
        account: usize,
        first: u64,
        until_ms: u64,
    },
    /// The highest time of a saved header.
    Clock {
        time_ms: u64,
    },
    /// A certified snapshot, its count of withdrawals, and how many of the head's are paid for good.
    Payouts {
        snapshot: u64,
        count: u64,
        final_below: u64,
    },
    TakeOver,
}

#[derive(Debug, Clone)]
pub struct Page {
    pub items: Vec<Item>,
    pub next: String,
    /// The last snapshot that is wholly before `next`.
    pub through: u64,
    /// Nothing that was saved before the question is left to read.
    pub is_last: bool,
    pub basis: Basis,
    /// Reading the rest would take more than some minutes, which the user has not asked for.
    pub is_far_behind: bool,
}

/// The last snapshot that is wholly before a feed's cursor.
pub fn read_through(cursor: &str) -> Option<u64> {
    Some(cursor.split('.').next()?.parse::<u64>().ok()?.saturating_sub(1))
}

/// A transfer's `Spent` comes before its other items.
#[derive(Debug, Clone)]
pub struct Item {
    pub snapshot: u64,
    pub transfer: TransferId,
    pub kind: ItemKind,
}

#[derive(Debug, Clone)]
pub enum ItemKind {
    Spent {
        /// What it took from this address.
        amount: u64,
        inputs: Vec<EntryId>,
        outputs: Vec<Output>,
    },
    /// A new entry: a deposit, a payment or change.
    Entry(Coin),
    /// A new entry with [`Memo::Moved`], and its one payer.
    MovedIn(Coin, Address),
    /// The same with [`Memo::Lent`].
    Borrowed(Coin, Address),
    Withdrawal {
        number: u64,
    },
}

impl ItemKind {
    pub fn received(coin: Coin, reference: &[u8], payers: &[Address]) -> Self {
        match (Memo::in_reference(reference), payers) {
            (Some(Memo::Moved), &[payer]) => Self::MovedIn(coin, payer),
            (Some(Memo::Lent), &[payer]) if coin.amount == LOAN => Self::Borrowed(coin, payer),
            _ => Self::Entry(coin),
        }
    }
}

/// `tasks` must be durable before anything else here, or any [`Reply`], leaves.
#[derive(Default)]
pub struct Effects {
    pub tasks: Vec<Task>,
    /// Each with the tag that its answers carry.
    pub transfers: Vec<(u64, Bytes)>,
    pub questions: Vec<Question>,
    /// Ids that are no longer pending.
    pub decided: Vec<(IdHash, Reply)>,
    /// Only for a command: the payments among `transfers` that are new.
    pub signed: Vec<Transfer>,
    pub notices: Vec<Notice>,
}

/// What an operator should hear of.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Notice {
    CaughtUp,
    /// Something that the wallet did not sign spent this account's entries.
    OtherSpender {
        account: usize,
    },
    Replaced,
    /// `from` was swept to `to`, and is not listed. Its ids are refused.
    Succeeds(Move),
    /// See [`Page::is_far_behind`].
    LongRead(Address),
    /// The wallet pays no more, as it does not list `to`.
    Left(Move),
    HistoryGone {
        until_ms: u64,
    },
    /// The address's feed has left something out, or began with entries from history that is gone.
    ReadsWhole {
        address: Address,
        from: u64,
    },
    /// The member's listing or feed does not fit all the rounds that it has shown.
    FalseListing(Address),
    /// An older release's cache had this, and history shows otherwise.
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
    /// It follows history and signs nothing.
    StandingBy {
        was_replaced: bool,
    },
}

/// Since the start.
#[derive(Debug, Clone, Copy, Default)]
pub struct Counts {
    pub saved: u64,
    pub cancelled: u64,
    pub failed: u64,
    /// Times that another spender took the wallet's entries.
    pub conflicts: u64,
    pub merges: u64,
    pub corrected: u64,
    /// Pages of a feed that got further, but not to its end, and those of an older release's cache.
    pub old_pages: u64,
}

#[derive(Debug, Clone)]
pub struct Summary {
    pub standing: Standing,
    pub pending: usize,
    pub counts: Counts,
    pub gone_until_ms: Option<u64>,
    /// The last snapshot that has been read whole, for every account.
    pub read_through: u64,
    pub accounts: Vec<AccountSummary>,
}

#[derive(Debug, Clone, Copy)]
pub struct AccountSummary {
    pub available: u128,
    pub free_entries: usize,
    pub queued: usize,
}
