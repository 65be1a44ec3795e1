//! A payment id's order, and how it ended.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{HeadId, TransferId, hash_of};
use headwater_mutants::mutant;

use crate::memory::Spot;
use crate::old::LATE_RANK;
use crate::{Order, SeriesId};

/// Bounds what a thief could have a wallet keep of one id.
pub(crate) const MAX_OTHER_PAYMENTS: usize = 8;

/// Stands for a payment id in the book.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct IdHash(pub [u8; 16]);

impl IdHash {
    pub fn of(id: &str) -> Self {
        SeriesId::read(id)
            .map_or_else(|| Self(short_hash("wallet id", &id.as_bytes())), SeriesId::key)
    }
}

pub fn short_hash<const BYTES: usize>(domain: &str, value: &impl BorshSerialize) -> [u8; BYTES] {
    let hash = hash_of(domain, value);
    std::array::from_fn(|at| hash.0[at])
}

/// Why an id is never to be paid from now on. Notes and journals store these by position.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Unpaid {
    Cancelled,
    TooLittle,
    /// History that is gone may have paid it before.
    Stopped,
    /// Its `valid_until` has passed.
    Expired,
    /// The head in which it was ordered has settled without it.
    Settled,
    /// The offer that it would take has been taken or taken back, or never was.
    OfferGone,
    /// That offer has other terms than the order says.
    OtherTerms,
    /// A stay has paid out the member that it would pay.
    PayeeLeft,
}

/// An id that the wallet has taken, and the book does not show yet.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Task {
    pub key: IdHash,
    pub id: String,
    /// None if a cancellation came first.
    pub order: Option<Order>,
    pub created_at_ms: Option<u64>,
    /// What to link, unless it has been paid.
    pub verdict: Option<Unpaid>,
    pub valid_until: Option<u64>,
    /// Its money is kept for it.
    pub is_funded: bool,
    /// The same for all that came in one whole batch.
    pub batch: Option<BatchId>,
    /// An order of that batch is saved, whose own task may be gone from the order log.
    pub is_begun: bool,
    /// See [`crate::Request::is_bulk`].
    pub is_bulk: bool,
    /// See [`crate::Request::token`].
    pub token: Option<SeriesId>,
    /// Those of all requests with this order.
    pub senders: Vec<crate::Sender>,
    /// That of the first request.
    pub arrived_ms: Option<u64>,
}

#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct BatchId {
    /// Every wallet gives the same ids the same one.
    pub name: u64,
    /// Its latest `created_at`. All its orders wait for that, or their money could go in between.
    pub due_ms: Option<u64>,
}

impl BatchId {
    /// A link that fails one of a batch's orders has the name as its `valid_until`, which older
    /// wallets ignore. So each is a height that never comes, and that JSON can still carry.
    pub(crate) const FIRST_NAME: u64 = 1 << 52;

    pub(crate) fn name_of(keys: impl Iterator<Item = IdHash>) -> u64 {
        let hash = short_hash("wallet batch", &std::collections::BTreeSet::from_iter(keys));
        Self::FIRST_NAME + u64::from_le_bytes(hash) % Self::FIRST_NAME
    }
}

impl Task {
    /// Nothing is linked for it until a saved header has this time.
    pub(crate) fn due_ms(&self) -> Option<u64> {
        let goes_with_batch = matches!(self.verdict, None | Some(Unpaid::TooLittle))
            && !mutant("wallet-begins-a-batch-early");
        self.created_at_ms.max(self.batch.filter(|_| goes_with_batch).and_then(|it| it.due_ms))
    }

    /// It was first made no later than this. A task of release 0.8.0 may have neither time.
    pub fn made_by_ms(&self) -> Option<u64> {
        self.created_at_ms.or(self.arrived_ms)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ending {
    Saved(TransferId),
    Unpaid(Unpaid),
}

/// What the book shows of one id.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// The book has only its hash, so this is None until a caller has named it.
    pub id: Option<String>,
    /// The book has it only if it was paid.
    pub order: Option<Order>,
    pub ending: Ending,
    pub snapshot: Option<u64>,
    /// A withdrawal's number.
    pub withdrawal: Option<u64>,
    /// Its place in the list that has this number.
    pub place: Option<u8>,
    /// The head in which it ended, if that is not the journal's.
    pub head: Option<HeadId>,
    pub(crate) origin: Origin,
    /// When it was read, the wallet lacked history up to this time, which may have an earlier ending.
    pub(crate) doubted_until_ms: Option<u64>,
    pub(crate) spot: Spot,
    /// Its id's other payments. Until it is confirmed, also the first other ending from each source.
    pub(crate) rivals: Vec<Record>,
    /// It is known to be its id's own, so it is told with no date.
    pub(crate) is_confirmed: bool,
}

/// Where an ending stands in the book. Endings are not always read in that order, as history that
/// was gone can turn up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Origin {
    /// See [`crate::memory::Progress::turn`]. It `is_own` if its book is one of the wallet's accounts.
    Link { turn: u64, is_own: bool },
    /// Memos that were adopted in one turn have no order of their own. The lowest `rank` stands.
    Memo { turn: u64, rank: u8 },
    /// The journal of an earlier release has it.
    Journal,
    /// Its head settled without it, so no link shows it.
    Settlement,
}

impl Record {
    pub(crate) fn new(ending: Ending, snapshot: Option<u64>, origin: Origin) -> Self {
        let (id, order, withdrawal, place, head, doubted_until_ms) = Default::default();
        let (spot, rivals, is_confirmed) = Default::default();
        Self {
            id,
            order,
            ending,
            snapshot,
            withdrawal,
            place,
            head,
            origin,
            doubted_until_ms,
            spot,
            rivals,
            is_confirmed,
        }
    }

    pub(crate) fn confirmed(self) -> Self {
        let rivals = self.other_payments().cloned().collect();
        Self { doubted_until_ms: None, rivals, is_confirmed: true, ..self }
    }

    /// That rival, with this record among its own.
    pub(crate) fn behind_rival(mut self, at: usize) -> Self {
        let mut rivals = std::mem::take(&mut self.rivals);
        let first = std::mem::replace(&mut rivals[at], self);
        Self { rivals, ..first }
    }

    pub(crate) fn other_payments(&self) -> impl Iterator<Item = &Self> {
        let all = self.rivals.iter().filter(|it| it.is_paid() && it.ending != self.ending);
        all.take(MAX_OTHER_PAYMENTS)
    }

    pub(crate) fn transfer(&self) -> Option<TransferId> {
        match self.ending {
            Ending::Saved(transfer) => Some(transfer),
            Ending::Unpaid(_) => None,
        }
    }

    /// Whether callers may have been told it, and it is not `stopped`, which alone can change.
    pub(crate) fn is_for_good(&self) -> bool {
        self.is_confirmed && !self.is_stopped() && !mutant("wallet-takes-back-an-ending")
    }

    /// Whether it has done what `order` asks, from any account.
    pub(crate) fn pays(&self, order: &Order) -> bool {
        let is_it = |it: &Order| it.output == order.output && it.takes == order.takes;
        self.is_paid() && self.order.as_ref().is_some_and(is_it)
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.ending == Ending::Unpaid(Unpaid::Stopped)
    }

    pub(crate) fn is_older_than(&self, other: &Self) -> bool {
        if self.head == other.head { self.snapshot < other.snapshot } else { other.head.is_none() }
    }

    pub(crate) fn is_link(&self) -> bool {
        matches!(self.origin, Origin::Link { .. })
    }

    pub(crate) fn is_timely_memo(&self) -> bool {
        matches!(self.origin, Origin::Memo { rank, .. } if rank < LATE_RANK)
    }

    /// For a journal of the next head, in which all of this head's endings share the first turn.
    pub(crate) fn leave_head(&mut self, head: HeadId) {
        self.head.get_or_insert(head);
        if let Origin::Link { turn, .. } | Origin::Memo { turn, .. } = &mut self.origin {
            *turn = 0;
        }
        self.rivals.iter_mut().for_each(|it| it.leave_head(head));
    }

    pub fn is_paid(&self) -> bool {
        matches!(self.ending, Ending::Saved(_))
    }

    pub(crate) fn is_withdrawn(&self) -> bool {
        self.is_paid() && self.order.as_ref().is_some_and(|order| order.output.to_main_ledger)
    }

    /// The first ending in the book stands. `other` was read after this one.
    pub(crate) fn joined_with(mut self, mut other: Self) -> Self {
        // Both can be the same record, whose rivals must not double each time.
        let mut rivals = Vec::new();
        for rival in [&mut self, &mut other].into_iter().flat_map(|it| it.rivals.drain(..)) {
            if !rivals.contains(&rival) || mutant("wallet-doubles-its-rivals") {
                rivals.push(rival);
            }
        }
        let is_read_again = |it: &Self| (it.spot, it.ending) == (other.spot, other.ending);
        let is_same = is_read_again(&self);
        rivals.retain(|it| !is_read_again(it));
        if is_same && self.is_timely_memo() && !other.is_timely_memo() {
            // The sweep before it has turned up.
            return rivals
                .into_iter()
                .fold(Self { origin: other.origin, ..self }, Self::joined_with);
        }
        let is_displaced = other.precedes(&self) && (!self.is_for_good() || other.is_for_good());
        let (mut kept, mut other) = if is_displaced { (other, self) } else { (self, other) };
        kept.id = kept.id.or(other.id.take());
        if kept.ending == other.ending {
            kept.order = kept.order.or_else(|| other.order.clone());
            kept.snapshot = kept.snapshot.or(other.snapshot);
            kept.withdrawal = kept.withdrawal.or(other.withdrawal);
            // A thief can repeat its own link.
            if is_same || other.is_confirmed {
                kept.doubted_until_ms = kept.doubted_until_ms.min(other.doubted_until_ms);
            }
            kept.is_confirmed |= other.is_confirmed;
        }
        let has_room = rivals.iter().filter(|it| it.is_paid()).count() < MAX_OTHER_PAYMENTS;
        let is_alike =
            |it: &&mut Self| it.spot.source == other.spot.source && it.is_paid() == other.is_paid();
        match rivals.iter_mut().find(is_alike) {
            _ if is_same => {}
            _ if other.is_paid() && has_room => rivals.push(other),
            Some(rival) if other.spot < rival.spot => *rival = other,
            Some(_) => {}
            None => rivals.push(other),
        }
        kept.rivals = rivals;
        if kept.is_confirmed {
            return kept.confirmed();
        }
        // A memo that lost to a link may still come before the memo that has displaced it.
        let is_first = |it: &Self| it.memo_order().is_some_and(|it| Some(it) < kept.memo_order());
        match kept.rivals.iter().position(|it| is_displaced && is_first(it)) {
            Some(at) => {
                let rival = kept.rivals.remove(at);
                kept.joined_with(rival)
            }
            None => kept,
        }
    }

    fn memo_order(&self) -> Option<impl Ord + use<>> {
        let Origin::Memo { turn, rank } = self.origin else { return None };
        Some((rank >= LATE_RANK, turn, rank, self.snapshot))
    }

    fn precedes(&self, known: &Self) -> bool {
        use Origin::{Link, Memo};
        match (self.origin, known.origin) {
            _ if mutant("wallet-takes-the-last-ending") => true,
            // Its address may have been a thief's by then.
            (Memo { .. }, Memo { .. })
                if self.doubted_until_ms.is_some()
                    && known.is_confirmed
                    && known.is_timely_memo() =>
            {
                false
            }
            (Memo { .. }, Memo { .. }) => self.memo_order() < known.memo_order(),
            (Memo { turn: 0, rank: 0 }, Link { .. }) if self.head == known.head => true,
            (
                Link { turn, .. } | Memo { turn, .. },
                Link { turn: its, .. } | Memo { turn: its, .. },
            ) => {
                let are_own =
                    [self, known].iter().all(|it| matches!(it.origin, Link { is_own: true, .. }));
                let is_earlier = self.head == known.head && self.snapshot < known.snapshot;
                // Two books that are joined may both have the id, and then money has moved.
                let hides_payment = known.is_paid() && !self.is_paid();
                !hides_payment
                    && (turn < its
                        || (turn == its && (are_own || known.is_stopped()) && is_earlier))
            }
            // It comes last only if history cannot show it.
            (Origin::Journal, _) => true,
            // It failed in the head before.
            (Origin::Settlement, Link { .. }) => !known.is_paid(),
            // It was in doubt, and history has turned up.
            (_, Origin::Settlement) => known.doubted_until_ms.is_some() || known.is_stopped(),
            _ => false,
        }
    }
}
