//! Callers' requests, and the replies to them.

use headwater_format::{Address, Answer, Entry, EntryId, HeadId, TransferId};

use crate::{Ending, IdHash, Order, Pocket, Scope, Sender, SeriesId};

/// With this many ids pending, a new one is refused, unless its address has few of them.
pub const MAX_PENDING: usize = 65_536;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Request {
    pub id: String,
    pub action: Action,
    /// When the caller first sent anything for this id.
    pub created_at_ms: Option<u64>,
    /// The last main-ledger height at which a new order may be paid.
    pub valid_until: Option<u64>,
    /// A new withdrawal may share a list with others.
    pub is_bulk: bool,
    /// The customer's token that orders it. A new order is cancelled once that is replaced.
    pub token: Option<SeriesId>,
    /// A pending order is cancelled once none of its senders may pay it, unless it has none at all.
    pub senders: Vec<Sender>,
    /// When it reached the wallet, by the wallet's clock.
    pub arrived_ms: Option<u64>,
    /// It takes no id, whatever its action, and its date and order count for no other request.
    pub only_asks: bool,
    /// It has come in no batch, so somebody may be waiting for just this. It goes ahead of a backlog.
    pub is_lone: bool,
}

impl Request {
    pub fn new(id: String, action: Action) -> Self {
        Self {
            id,
            action,
            created_at_ms: None,
            valid_until: None,
            is_bulk: false,
            token: None,
            senders: Vec::new(),
            arrived_ms: None,
            only_asks: false,
            is_lone: false,
        }
    }

    /// A look that has this order, which can show that a payment is the caller's own.
    pub fn to_look(&self) -> Self {
        Self { only_asks: true, ..self.clone() }
    }

    pub fn is_look(&self) -> bool {
        self.only_asks || self.action == Action::Look
    }
}

/// What is left of a whole batch that another wallet has taken.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rest {
    /// All of it is paid if it is still covered, and else all of it fails.
    Open,
    /// The same, and one of the batch's orders is saved.
    Begun,
    /// One of the batch's orders has had too little.
    Failed,
}

/// A request with its id's hash, which any thread can work out.
pub struct Keyed(pub(crate) IdHash, pub(crate) Request);

impl Keyed {
    pub fn key(&self) -> IdHash {
        self.0
    }
}

impl From<Request> for Keyed {
    fn from(request: Request) -> Self {
        Self(IdHash::of(&request.id), request)
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
    Pay(Order),
    /// A withdrawal that names no payee, and so is to the account's owner. A former address may
    /// have had another.
    PayOwner(Order),
    Cancel,
    Look,
}

pub type Reply = Result<Report, Refusal>;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Report {
    /// It is from the account's present address.
    pub order: Option<Order>,
    /// The address that the account had when this order was made or ended, if that was another.
    pub former: Option<Address>,
    /// The earlier head in which it ended. Its transfer, snapshot and payout are that head's.
    pub head: Option<HeadId>,
    pub state: State,
    /// Only a note calls the order's address a former one, so it stands for no account.
    pub is_unlisted: bool,
    /// Transfers that have paid under this id besides its ending, as a thief's can.
    pub other_payments: Vec<TransferId>,
}

/// The entry that the main ledger is to make for a withdrawal.
pub type Payable = (EntryId, Entry);

impl Report {
    /// None unless it is a saved withdrawal whose number is known. `head` is the journal's.
    pub fn payable(&self, head: HeadId) -> Option<Payable> {
        let State::Ended { payout: Some(payout), .. } = self.state else { return None };
        let id = EntryId::of_listed(
            self.head.unwrap_or(head),
            payout.number?,
            payout.place.unwrap_or(0),
        );
        Some((id, self.order.as_ref()?.output.entry()))
    }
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
    Barred(Bar),
    /// See [`crate::HeadStatus::needs_ledger`].
    Ledger,
    /// See [`crate::Spends::is_far_behind`].
    LongRead,
    /// It is from after the settlement, so only a resend to the next head can end it.
    NextHead,
    /// The member in use is not saving, or there is none.
    Stall,
    /// A saved header's time has yet to reach its `created_at`.
    Clock,
    /// Its turn, or a listing of its address's entries.
    Entries,
    /// Others to share its list, until the next block.
    List,
    /// A member's word on whether its offer is open.
    Offer,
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
    /// In its list, if it is in one.
    pub place: Option<u8>,
    pub is_final: bool,
}

/// Why the wallet cannot link, until an operator has done something.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Bar {
    /// The head has another key for this account. The others go on, unless it is the book or is
    /// not bound yet.
    Key(Address),
    /// The accounts are bound to this book, and the wallet does not list it.
    UnlistedBook(Address),
    /// This account is bound to another book than the rest.
    OtherBook(Address),
    /// This book has ids of the wallet's, and can still grow. Its owner must bind it to the wallet's.
    OpenBook(Address),
    /// Before 0.8.0, an account was swept to this address, which has had its ids since. The wallet does
    /// not list it.
    Moved(Address),
    /// Before 0.8.0, this address was swept to a new account, and may have paid that account's ids. The
    /// wallet does not list it.
    UnlistedFormer(Address, TransferId),
    /// Only for a command: this address's memos show a service, which may have other accounts.
    /// It names the memo if that came after a sweep away, and so may be a thief's.
    Served(Address, Option<TransferId>),
    /// A stay has paid out the book's owner, who was no member. Another wallet may go on with the book.
    GoneOn,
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
    Barred(Bar),
    /// See [`crate::HeadStatus::needs_ledger`].
    NeedsLedger,
    /// The main ledger has paid the firm out, and no member has shown that as final. An order that was
    /// taken now might never end.
    Settling,
    /// See [`crate::Spends::is_far_behind`].
    LongRead,
    /// The id may have ended in history that is gone, which reaches up to this time.
    HistoryGone {
        until_ms: u64,
    },
    /// The id has ended, and nothing tells the firm's ending from a thief's. These transfers have paid under it.
    Rivals {
        payments: Vec<TransferId>,
    },
    /// The head has settled without the id, and the next head could not know that it had failed here.
    Settled,
    /// The id has no date, so it may have failed in the head before, which settled at this time.
    Undated {
        settled_ms: u64,
    },
    /// Only for a command: its journal has the id for another head or account.
    Elsewhere(Box<Scope>),
    /// Only for a command: the address has only this much.
    TooLittle {
        has: u128,
    },
    /// Only for a whole batch. There is at least one.
    Uncovered(Vec<Shortfall>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Shortfall {
    pub pocket: Pocket,
    /// What pending orders leave.
    pub has: u128,
    pub needs: u128,
}

impl Action {
    pub fn order(&self) -> Option<&Order> {
        match self {
            Self::Pay(order) | Self::PayOwner(order) => Some(order),
            Self::Cancel | Self::Look => None,
        }
    }

    /// The order that the same request made while the account had the address `from`.
    pub fn order_at(&self, from: Address) -> Option<Order> {
        let mut order = Order { from, ..self.order()?.clone() };
        if matches!(self, Self::PayOwner(_)) {
            order.output.address = Address::owner_only(from.owner);
        }
        Some(order)
    }

    /// Refuses a report whose id belongs to another order.
    pub fn checked(&self, reply: Reply) -> Reply {
        let report = reply?;
        let Some((order, first)) = self.order().zip(report.order.as_ref()) else {
            return Ok(report);
        };
        let earlier = report.former.and_then(|former| self.order_at(former));
        let has_its_output = earlier.iter().chain([order]).any(|it| it.output == first.output);
        // Whoever had that address, this order's own payee has the money.
        let may_be_former = report.is_unlisted && order.from.number == first.from.number;
        match has_its_output
            && (order.from == first.from || may_be_former)
            && order.takes == first.takes
        {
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
