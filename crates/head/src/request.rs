//! What clients and operators ask a member, apart from submitting transfers.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
pub use headwater_api::StayOrder;
use headwater_api::{Horizon, Status};
use headwater_format::{
    Account, AccountProof, AccountReceipt, Address, Answer, Asset, Certificate, Entry, EntryId,
    Hash, Page, PublicKey, Receipt, SnapshotReceipt, TransferId,
};
use headwater_state::OpenOffer;
use headwater_store::{Caller, Party};

/// Chosen by the caller, and returned with the answer or reply.
pub type Ticket = u64;

/// What the member needs to know of the client that submitted some transfers.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sender {
    /// The same for all that one token submits.
    pub caller: Caller,
    /// It has no more waiting than its share, so an overload is not of its making.
    pub is_within_share: bool,
    /// If given, its transfers may spend only at these addresses, and their sub-accounts.
    pub only_at: Option<Arc<[Address]>>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Needs no peer.
    Status,
    /// The best certificate that the member has, saved or not: its exit kit. Needs no peer.
    Certificate,
    /// Only passes the read barrier.
    Barrier,
    Balance {
        address: Address,
        asset: Asset,
    },
    /// All that `owner` would be paid if the head ended now.
    OwnerTotal {
        owner: PublicKey,
        asset: Asset,
    },
    /// The balances of `owner`'s addresses. `after` is the previous reply's `next`.
    Accounts {
        owner: PublicKey,
        asset: Asset,
        after: Option<u64>,
        limit: usize,
        sub_accounts: bool,
    },
    /// Oldest first. `after` is the previous reply's `next`.
    Entries {
        address: Address,
        asset: Asset,
        after: Option<u64>,
        limit: usize,
    },
    /// Who has each of these entries, if it is unspent.
    Holders {
        entries: Vec<EntryId>,
    },
    Lookup {
        id: TransferId,
    },
    Receipt {
        id: TransferId,
    },
    /// The `Fanout` page that pays `owner`.
    Page {
        owner: PublicKey,
        asset: Asset,
    },
    /// Closes on the main ledger, alone. A member that may lack the newest snapshot refuses it.
    Close,
    /// Proposes to end the head. It ends, with no window, once all members propose that.
    End,
    /// Puts off the close after a stall by this many blocks from now.
    Postpone {
        blocks: u64,
    },
    /// Has another node of this member's group lead.
    HandOver,
    /// Says that a node of this member's group is gone for good.
    Retire {
        node: String,
    },
    /// Answered at once with what is known. It has the peers asked, so the next may know more.
    Horizon {
        until_ms: u64,
    },
    /// The balance of `account` together with its sub-accounts'.
    AccountBalance {
        account: Address,
        asset: Asset,
    },
    /// What holds for the account of each of these, whether or not it has a record.
    Records {
        addresses: Vec<Address>,
    },
    /// The record of this address's account, with proof.
    Account {
        address: Address,
    },
    /// The open offers that it has made or can take, oldest first. `after` is the previous reply's `next`.
    Offers {
        address: Address,
        after: Option<u64>,
        limit: usize,
        sub_accounts: bool,
    },
    /// Those of them that are among `entries`, with its sub-accounts'.
    NamedOffers {
        address: Address,
        entries: Vec<EntryId>,
    },
    /// On the newest round that has run, saved or not. It passes no barrier, and needs no peer.
    ExecutedBalance {
        party: Party,
        asset: Asset,
    },
    /// Has the member propose a new manifest. None takes that back.
    Approve(Option<Box<headwater_api::Approval>>),
    /// The open offers of all of an owner's addresses.
    OffersMadeBy {
        owner: PublicKey,
        after: Option<u64>,
        limit: usize,
    },
    /// All the entries of each of these sub-accounts, if it has few.
    SubEntries {
        account: Address,
        asset: Asset,
        subs: Vec<u32>,
    },
    /// As `Close`, on the operator's word that this snapshot, or any later one, will do.
    CloseFrom {
        least_snapshot: u64,
    },
    /// Proof that a snapshot is saved. It passes no barrier, and needs no peer.
    SnapshotReceipt {
        snapshot: u64,
    },
    /// The `Fanout` page with this index.
    PageAt(u64),
    /// As `Close` or `CloseFrom`, and has the member sign a stay with these members.
    Stay {
        order: Box<StayOrder>,
        least_snapshot: Option<u64>,
    },
    /// As `SubEntries`, with no barrier: those that are saved, and that no round has spent so far.
    SavedSubEntries {
        account: Address,
        asset: Asset,
        subs: Vec<u32>,
    },
    /// As `Barrier`, for a caller that goes on to read only this owner's history.
    BarrierOf {
        owner: PublicKey,
    },
}

impl Request {
    /// Whether it changes what the member's seals propose.
    pub fn is_proposal(&self) -> bool {
        matches!(self, Self::End | Self::Approve(_))
    }

    pub fn is_close(&self) -> bool {
        matches!(self, Self::Close | Self::CloseFrom { .. })
    }

    /// Whether only an operator may ask it.
    pub fn is_order(&self) -> bool {
        self.is_proposal()
            || self.is_close()
            || matches!(
                self,
                Self::Postpone { .. } | Self::HandOver | Self::Retire { .. } | Self::Stay { .. }
            )
    }

    /// Whether it asks for the present of some key other than `own`. The past, and the pages of a payout, stay true.
    pub fn asks_of_others(&self, own: PublicKey) -> bool {
        match self {
            Self::Balance { address, .. }
            | Self::Entries { address, .. }
            | Self::Account { address }
            | Self::Offers { address, .. }
            | Self::NamedOffers { address, .. }
            | Self::AccountBalance { account: address, .. }
            | Self::SubEntries { account: address, .. }
            | Self::SavedSubEntries { account: address, .. }
            | Self::ExecutedBalance {
                party: Party::Address(address) | Party::Account(address),
                ..
            } => address.owner != own,
            Self::OwnerTotal { owner, .. }
            | Self::Accounts { owner, .. }
            | Self::OffersMadeBy { owner, .. }
            | Self::BarrierOf { owner }
            | Self::ExecutedBalance { party: Party::Owner(owner), .. } => *owner != own,
            Self::Records { addresses } => addresses.iter().any(|it| it.owner != own),
            Self::Barrier | Self::Holders { .. } | Self::ExecutedBalance { .. } => true,
            _ => false,
        }
    }

    /// Whether its reply may have to pass the read barrier.
    pub fn is_read(&self) -> bool {
        !self.is_order() && !matches!(self, Self::Status | Self::Certificate)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    Status(Box<Status>),
    Certificate(Option<Box<Certificate>>),
    /// A read, true of the saved snapshot `snapshot`.
    Read {
        snapshot: u64,
        value: ReadValue,
    },
    Lookup(Answer),
    /// Without a receipt, what a look-up says.
    Receipt(Result<Box<Receipt>, Answer>),
    /// An operator's order was taken, and is durable.
    Accepted,
    Failed(Failure),
    Horizon(Horizon),
    /// It has taken effect but could not be made durable, so a restart or one lost disk may undo it.
    AcceptedForNow,
    /// None if the headers that prove it are not at hand.
    Account(Option<Box<AccountReceipt>>),
    /// No `Read`, as that round may never be saved.
    Executed {
        round: u64,
        value: ReadValue,
    },
    /// None if the headers that prove it are not at hand.
    SnapshotReceipt(Option<Box<SnapshotReceipt>>),
    /// No `Read`, as it leaves out what a round after `snapshot` spends.
    SavedSubEntries {
        snapshot: u64,
        lists: SubLists,
    },
}

/// Each sub-account's entries with their amounts, or None if it has many.
pub type SubLists = Vec<Option<Vec<(EntryId, u64)>>>;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReadValue {
    Barrier,
    Balance {
        amount: u64,
        entries: u64,
    },
    OwnerTotal(u64),
    Accounts {
        accounts: Vec<Entry>,
        next: Option<u64>,
    },
    Entries {
        entries: Vec<(EntryId, u64)>,
        next: Option<u64>,
    },
    Holders(Vec<Option<Address>>),
    Page(Option<Page>),
    Records(Vec<Account>),
    /// Never sent: the reply is a [`Reply::Account`] that is made from it.
    Proof(Box<AccountProof>),
    Offers {
        offers: Vec<OpenOffer>,
        next: Option<u64>,
    },
    /// With the hash of that round's header. The round may never be saved.
    Executed {
        amount: u64,
        header: Hash,
    },
    SubEntries(SubLists),
    /// Never sent. It has the number of the newest of those entries, and of the last that was made.
    NumberedSubEntries {
        lists: SubLists,
        newest: u64,
        last: u64,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Failure {
    #[error("the head is not saving")]
    Stalled { waiting_for: Vec<usize> },
    #[error("the member has too many requests waiting; try again shortly")]
    Busy,
    #[error("the member cannot read its history: {0}")]
    Disk(String),
    #[error("this node is behind its group; try again later, or ask another")]
    Behind,
    #[error("{0}")]
    Group(String),
    #[error("nothing was done: {0}")]
    Amendment(String),
    /// Check that `best` has all that was saved, and send [`Request::CloseFrom`].
    #[error(
        "nothing was done: this node has not heard every peer, its watchtower and the main ledger \
         since it started, or has been replaced, or has no other node of its group to vouch for it. \
         So its snapshot, {best}, may not be the newest, and a close would undo any later one"
    )]
    Unvouched { best: u64 },
    /// Wait until the member has caught up, or exit with a newer kit.
    #[error(
        "nothing was done: this node has only snapshot {best}, and the order wants {least}. Let it \
         catch up, or use `headwater exit` with a newer kit"
    )]
    SnapshotTooOld { best: u64, least: u64 },
    /// Only a present member can end the head.
    #[error(
        "nothing was done: this firm has left the head, and cannot end it. It holds any remainder \
         as an outside owner, and can spend that through a member"
    )]
    HasLeft,
    /// See in the status whether it holds, or repeat it.
    #[error(
        "the group lost its leader while that had the order, so it may or may not hold: see \
         `headwater status` once there is a leader, or give it again"
    )]
    InDoubt,
    /// Ask another member.
    #[error(
        "this member is joining, leaving or replacing its key, or has left. Others could sign \
         without it, so it vouches for no snapshot since they agreed on that: ask another member"
    )]
    Exposed,
    /// [`Self::InDoubt`], for a close that this node would not carry out by itself.
    #[error(
        "the group's leader has had the order and has not answered, so the head may still close \
         once that node is back. This node did not close alone, as its snapshot, {best}, may not be the \
         newest. If your books show that it is, run `headwater close --least-snapshot {best}`"
    )]
    CloseInDoubt { best: u64 },
    #[error(
        "nothing was done: {0}. See `headwater status`, and give it again if you still mean it"
    )]
    Void(Void),
    /// Ask another member.
    #[error(
        "a stay has paid this member out, and the head goes on without it. It shows only what its \
         own funds key had: ask another member"
    )]
    LeftOut,
}

/// Why an operator's order may no longer be its last word.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Void {
    #[error("the order was held up for too long on its way")]
    Late,
    #[error("an order that was given after this one arrived first")]
    Overtaken,
    #[error("the group has changed its leader since the order was given")]
    NewLeader,
    #[error("the node has restarted since the order was given")]
    Restarted,
}
