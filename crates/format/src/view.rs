//! What the main ledger tells a subscriber about one head.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::FINALITY_BLOCKS;
use crate::{
    Amounts, Asset, Certificate, Deposit, DepositId, Entry, EntryId, Hash, LedgerId, LifeId,
    ListRef, Lives, Manifest, PublicKey, Terms,
};

/// A window needs this many counted blocks in a row. That is the longest replacement after a
/// rollback, a block in which to notice it, and one to contest in.
pub const UNBROKEN_RUN_BLOCKS: u64 = FINALITY_BLOCKS + 3;

/// The blocks left in a window when that run ends. From here on a bought block winds nothing back,
/// and a contest that is offered here still outlasts any rollback.
pub const RUN_ENDS_AT: u64 = UNBROKEN_RUN_BLOCKS;

/// The blocks left when the run begins. A bought block during the run winds the window back to here.
pub const RUN_BEGINS_AT: u64 = RUN_ENDS_AT + UNBROKEN_RUN_BLOCKS;

/// The longest block time, for a ledger whose operator makes the blocks.
pub const BY_HAND_BLOCK_MS: u64 = 3_600_000;

/// Stands where a view has the count of absorbed deposits.
const MORE_FOLLOWS: u64 = u64::MAX;

/// What polls and leases go by. Blocks by hand keep no pace, and a window that the operator passes
/// must wait for every lease. So those leases are short, and each answer renews them.
pub fn pace_ms(block_ms: u64) -> u64 {
    if block_ms == BY_HAND_BLOCK_MS { 1000 } else { block_ms }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ViewQuery {
    /// A view is of one life. Once a stay has ended that, it stays closed.
    pub head: LifeId,
    /// The subscriber's fuel key, whose entries the view lists.
    pub fuel: PublicKey,
    /// Asks for the final events above this height.
    pub events_after: u64,
    /// The last final block that the subscriber saw, to find out if it was erased.
    pub known_final: Option<BlockRef>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockRef {
    pub height: u64,
    pub hash: Hash,
}

/// The ledger's state at one tip. A rollback is just another tip.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeadView {
    pub ledger: LedgerId,
    pub block_ms: u64,
    pub tip: BlockRef,
    pub last_final: BlockRef,
    /// The query's `known_final` is not on this chain: the ledger's guarantee is broken.
    pub final_erased: bool,
    pub min_fee: u64,
    /// The highest valid bid left out of the tip block for lack of room, or 0.
    pub crowded_out_fee: u64,
    /// None until the head is opened, or the stay that begins this life is final.
    pub head: Option<HeadOnLedger>,
    /// Unspent deposits to this head, oldest first. Those that it could absorb come first if the
    /// list is cut short.
    pub deposits: Vec<(DepositId, Deposit)>,
    /// The largest unspent entries of the fuel key's owner-only address.
    pub fuel: Vec<FuelEntry>,
    /// Every final event above `events_after` and up to `events_through`, in order.
    pub events: Vec<HeadEvent>,
    /// The final height, unless there were too many events for one view.
    pub events_through: u64,
    pub events_after: u64,
    /// The highest number that a final block has given the head's header.
    pub final_number: u64,
    /// The unspent entries of a few coins that the fuel key has paid itself, with their amounts. None
    /// if the ledger does not say. They follow the view on the wire, as release 0.8.0 lacks them.
    #[borsh(skip)]
    pub own_traces: Option<Vec<(EntryId, u64)>>,
    /// None until a stay. On the wire it follows those.
    #[borsh(skip)]
    pub lives: Option<Arc<Lives>>,
}

impl HeadView {
    /// The head's newest manifest, if it is later than `known`.
    pub fn manifest_after(&self, known: &Manifest) -> Option<&Manifest> {
        let newest = &self.head.as_ref()?.amended.as_ref()?.manifest;
        (newest.edition() > known.edition() && newest.includes(known)).then_some(newest)
    }

    /// What a dispute would go by at this tip.
    pub fn terms(&self, manifest: &Manifest) -> Terms {
        let amended = self.head.as_ref().and_then(|head| head.amended.as_ref());
        amended.map_or(manifest.first().terms, |amended| amended.terms)
    }

    pub fn phase(&self) -> Option<&Phase> {
        self.head.as_ref().map(|head| &head.phase)
    }

    /// Whether the tip shows the head closed or settled.
    pub fn shows_close(&self) -> bool {
        self.phase().is_some_and(|phase| *phase != Phase::Open)
    }

    /// The certificate that the head ended on, once that can no longer change.
    pub fn final_certificate(&self) -> Option<&Certificate> {
        let head = self.head.as_ref()?;
        matches!(head.phase, Phase::Settled { height, .. } if height <= self.last_final.height)
            .then_some(&head.certificate)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FuelEntry {
    pub id: EntryId,
    pub entry: Entry,
    /// The block that made it.
    pub height: u64,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HeadOnLedger {
    /// The highest that any operation has shown. Its withdrawals are all paid, but for `lists`.
    pub certificate: Certificate,
    pub phase: Phase,
    /// The value that the ledger holds for the head.
    pub balance: Amounts,
    /// Deposits absorbed so far, which is the next deposit number.
    pub absorbed: u64,
    /// None until an `Amend`.
    pub amended: Option<Arc<Amended>>,
    /// Those that wait for a `Payout`, by their withdrawal numbers. Their sums are not in `balance`.
    pub lists: BTreeMap<u64, ListRef>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Amended {
    /// The newest that was announced, with all before it. The header may be of the one before.
    pub manifest: Manifest,
    /// What disputes go by: the terms of the header's manifest, or those that the head closed under.
    pub terms: Terms,
}

/// Other assets, manifests and lists come last, and only if there are any, so that nodes before 0.8.0 can read the rest.
impl BorshSerialize for HeadOnLedger {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let coins = u64::try_from(self.balance.of(Asset::COIN)).map_err(io::Error::other)?;
        (&self.certificate, &self.phase, coins).serialize(writer)?;
        match self.balance.without_coin() {
            others if others.is_empty() && self.amended.is_none() && self.lists.is_empty() => {
                self.absorbed.serialize(writer)
            }
            others => {
                let amended = self.amended.as_deref();
                let amended = amended.map(|it| (Vec::from_iter(it.manifest.editions()), it.terms));
                (MORE_FOLLOWS, self.absorbed, others, amended, &self.lists).serialize(writer)
            }
        }
    }
}

impl BorshDeserialize for HeadOnLedger {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (certificate, phase, coins) = <(_, _, u64)>::deserialize_reader(reader)?;
        let (absorbed, mut balance, amended, lists) = match u64::deserialize_reader(reader)? {
            MORE_FOLLOWS => <_>::deserialize_reader(reader)?,
            absorbed => (absorbed, Amounts::default(), None, BTreeMap::new()),
        };
        balance.add(Asset::COIN, coins);
        let amended = amended.and_then(|(editions, terms)| {
            Some(Arc::new(Amended { manifest: Manifest::of_editions(editions)?, terms }))
        });
        Ok(Self { certificate, phase, balance, absorbed, amended, lists })
    }
}

/// Whether a count of deposits or withdrawals, with their sums, could have grown from `old` to `new`.
/// Each is above zero, so the sums rise exactly when the count does.
pub fn can_grow((old_count, old): (u64, &Amounts), (new_count, new): (u64, &Amounts)) -> bool {
    old_count <= new_count && new.covers(old) && (old_count == new_count) == (old == new)
}

impl HeadOnLedger {
    /// The manifest that the header names as next, once an `Amend` has shown it.
    pub fn announced(&self) -> Option<&Manifest> {
        let (next, newest) = (self.certificate.header.next()?, &self.amended.as_ref()?.manifest);
        (newest.hash() == next).then_some(newest)
    }

    pub fn takes_manifest_of(&self, certificate: &Certificate) -> bool {
        let hash = certificate.header.manifest_hash();
        hash == self.certificate.header.manifest_hash()
            || self.announced().is_some_and(|next| next.hash() == hash)
    }

    /// Whether `certificate`'s header could replace the ledger's. A higher number is not enough: it
    /// must follow on from the deposits and withdrawals that the ledger has seen.
    pub fn accepts(&self, certificate: &Certificate) -> bool {
        let (old, new) = (&self.certificate.header, &certificate.header);
        let (credited, mut absorbed) = ((new.deposits.count, &new.deposited()), old.withdrawn());
        absorbed.extend(self.balance.iter());
        new.rank() > old.rank()
            && self.takes_manifest_of(certificate)
            && can_grow((old.deposits.count, &old.deposited()), credited)
            && can_grow(credited, (self.absorbed, &absorbed))
            && certificate.withdrawals_after(old).is_some()
            && self.lists.keys().all(|it| *it >= new.withdrawals.first_unpaid)
            && certificate.lists_as_paid(&self.certificate)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    Open,
    /// Closed at `height`. At `blocks_left` 0, the next block can `Settle` and cannot `Contest`.
    /// Until then a block that does not count can raise it, to at most [`RUN_BEGINS_AT`].
    Closed {
        height: u64,
        blocks_left: u64,
    },
    Settled {
        height: u64,
        paid_pages: BTreeSet<u64>,
    },
}

/// A final ledger event that a head's execution takes in.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeadEvent {
    pub height: u64,
    pub kind: EventKind,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EventKind {
    Absorbed {
        number: u64,
        id: DepositId,
        entries: Vec<Entry>,
    },
    /// Every withdrawal numbered below `count` is paid.
    WithdrawalsPaid {
        count: u64,
    },
    /// An `Amend` has announced the manifest with this hash.
    Announced {
        manifest: Hash,
    },
    /// The ledger has taken its first header of this manifest, and so takes none of the one before.
    Turned {
        manifest: Hash,
    },
}
