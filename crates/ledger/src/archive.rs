//! What is final and concerns no rule leaves memory for an [`Archive`], which only look-ups read.
//! So a ledger's size follows its unspent entries and heads, and mining never waits for a disk.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{
    BlockRef, DepositId, Entry, EntryId, EventKind, Hash, HeadId, PublicKey, TransferId, decode,
    encode,
};

use crate::state::{Change, DepositRecord, EventKey};
use crate::{Block, DepositState, Ledger};

/// Sorted rows. A read that fails finds nothing, and whoever owns the archive must then withhold
/// the ledger's answer.
pub trait Archive: Debug + Send + Sync {
    fn get(&self, shelf: Shelf, key: &[u8]) -> Option<Vec<u8>>;
    /// Visits values in the order of their keys, until `visit` returns false.
    fn scan(&self, shelf: Shelf, keys: RangeInclusive<&[u8]>, visit: &mut dyn FnMut(&[u8]) -> bool);
    /// A row that it was given was not found. Unless that read failed, it is damaged.
    fn report_missing(&self);
}

/// Blocks are large and come in order. Apart from the index, they need never be sorted again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shelf {
    Blocks,
    Index,
}

pub type Rows = BTreeMap<Shelf, BTreeMap<Vec<u8>, Vec<u8>>>;

#[derive(Clone, Copy)]
pub(crate) enum Key {
    Block(u64),
    BlockHash(u64),
    TransferHeight(TransferId),
    Deposit(DepositId),
    Tagged(PublicKey, DepositId),
    Event(EventKey),
    Withdrawal(EntryId),
}

impl Key {
    fn shelf(self) -> Shelf {
        if matches!(self, Self::Block(_)) { Shelf::Blocks } else { Shelf::Index }
    }

    fn bytes(self) -> Vec<u8> {
        match self {
            Self::Block(height) => height.to_be_bytes().into(),
            Self::BlockHash(height) => encode(&(b'b', height.to_be_bytes())),
            Self::TransferHeight(id) => encode(&(b't', id)),
            Self::Deposit(id) => encode(&(b'd', id)),
            Self::Tagged(tag, id) => encode(&(b'g', tag, id)),
            Self::Withdrawal(id) => encode(&(b'w', id)),
            Self::Event((head, height, place)) => {
                encode(&(b'e', head, height.to_be_bytes(), (place as u64).to_be_bytes()))
            }
        }
    }
}

/// The blocks that have left memory.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Retired {
    /// After a crash the archive may have more, which are in memory too.
    pub blocks: u64,
    pub fees: u128,
    #[borsh(skip)]
    archive: Option<Arc<dyn Archive>>,
}

fn decoded<T: BorshDeserialize>(value: &[u8]) -> T {
    decode(value).expect("an archive gives back what it was given")
}

impl Retired {
    pub fn get<T: BorshDeserialize>(&self, key: Key) -> Option<T> {
        self.archive.as_ref()?.get(key.shelf(), &key.bytes()).map(|value| decoded(&value))
    }

    /// For a row that must be there.
    pub fn require<T: BorshDeserialize>(&self, key: Key) -> Option<T> {
        let found = self.get(key);
        if found.is_none() {
            self.archive.as_ref()?.report_missing();
        }
        found
    }

    fn scan<T: BorshDeserialize>(&self, first: Key, last: Key, mut visit: impl FnMut(T) -> bool) {
        if let Some(archive) = &self.archive {
            let (shelf, first, last) = (first.shelf(), first.bytes(), last.bytes());
            archive.scan(shelf, &first[..]..=&last[..], &mut |value| visit(decoded(value)));
        }
    }

    pub fn tagged(&self, tag: PublicKey) -> Vec<DepositId> {
        let [first, last] = [0, u8::MAX].map(|byte| Key::Tagged(tag, TransferId([byte; 32])));
        let mut ids = Vec::new();
        self.scan(first, last, |id| {
            ids.push(id);
            true
        });
        ids
    }

    /// Visits a head's events in order, until `visit` returns false.
    pub fn events(
        &self,
        head: HeadId,
        heights: Range<u64>,
        mut visit: impl FnMut(&EventKey, &EventKind) -> bool,
    ) {
        let end = heights.end.min(self.blocks);
        if heights.start < end {
            let (first, last) = ((head, heights.start, 0), (head, end - 1, usize::MAX));
            self.scan(Key::Event(first), Key::Event(last), |(key, kind)| visit(&key, &kind));
        }
    }
}

/// What may leave memory once an archive has its rows.
#[derive(Debug)]
pub struct Retirement {
    /// That of a final block, which stays.
    below: u64,
    deposits: Vec<DepositId>,
}

impl Ledger {
    /// The ledger may go on while the rows are stored, as nothing that it does can change them.
    pub fn plan_retirement(&self) -> (Retirement, Rows) {
        let (below, mut rows) = (self.last_final().height, Rows::new());
        let mut put = |key: Key, value| {
            rows.entry(key.shelf()).or_default().insert(key.bytes(), value);
        };
        for block in self.blocks.iter().take_while(|block| block.height < below) {
            put(Key::Block(block.height), encode(block));
            put(Key::BlockHash(block.height), encode(&block.hash));
            for included in &block.transactions {
                let (id, transfer) = (included.id, &included.transfer);
                put(Key::TransferHeight(id), encode(&block.height));
                if let Some(tag) = self.state.tag_of(id, transfer) {
                    put(Key::Tagged(tag, id), encode(&id));
                }
            }
        }
        for (key, kind) in self.state.events.iter().filter(|((_, height, _), _)| *height < below) {
            put(Key::Event(*key), encode(&(key, kind)));
        }
        for paid in self.state.withdrawals.values().filter(|paid| paid.height < below) {
            put(Key::Withdrawal(paid.id), encode(&paid.entry));
        }
        let credited = self.finally_credited();
        let has_ended = |record: &DepositRecord| match record.state {
            // The rules must know a dropped one, as its inputs may come back.
            DepositState::Open | DepositState::Dropped => false,
            DepositState::Absorbed { number } => number < credited[&record.terms.head],
            DepositState::Recovered | DepositState::Refunded { .. } => record.state_height < below,
        };
        let mut deposits = Vec::new();
        for (id, record) in self.state.deposits.iter().filter(|(_, record)| has_ended(record)) {
            put(Key::Deposit(*id), encode(record));
            deposits.push(*id);
        }
        (Retirement { below, deposits }, rows)
    }

    /// `archive` has the rows of this retirement, and of all before it.
    pub fn retire(
        &mut self,
        Retirement { below, deposits }: Retirement,
        archive: Arc<dyn Archive>,
    ) {
        let credited = self.finally_credited();
        let blocks = self.blocks.drain(..(below - self.retired.blocks) as usize);
        let fees = self.retired.fees + blocks.map(|block| block.fees()).sum::<u128>();
        self.retired = Retired { blocks: below, fees, archive: Some(archive) };
        self.grants = Vec::new();
        self.forget_spent_traces();
        let state = &mut self.state;
        deposits.iter().for_each(|id| _ = state.deposits.remove(id));
        let stays = |id: &_| state.transfer_heights.get(id).is_none_or(|height| *height >= below);
        state.first_tags.included.retain(|id, _| stays(id));
        state.transfer_heights.retain(|_, height| *height >= below);
        state.tagged_deposits.retain(|(_, id)| state.transfer_heights.contains_key(id));
        state.events.retain(|(_, height, _), _| *height >= below);
        state.withdrawals.retain(|_, paid| paid.height >= below);
        // The last credited one has the running total.
        state.absorptions.retain(|(head, number), _| number + 1 >= credited[head]);
        state.forget_headers_replaced_by(below);
    }

    /// How many deposits each head's header will credit at least, whatever is rolled back.
    fn finally_credited(&self) -> BTreeMap<HeadId, u64> {
        let present = self.state.heads.iter().map(|(id, head)| (id, Some(head)));
        let earlier = self.undo.iter().flatten().rev().filter_map(|change| match change {
            Change::Head(id, old) => Some((id, old.as_ref())),
            _ => None,
        });
        let mut credited = BTreeMap::new();
        for (id, head) in present.chain(earlier) {
            credited.insert(*id, head.map_or(0, |it| it.certificate.header.deposits.count));
        }
        credited
    }

    /// All that is in memory. Its layout follows the types, so it may differ in another release.
    pub fn snapshot(&self) -> Vec<u8> {
        encode(self)
    }

    /// None unless this is a snapshot, and `archive` has the blocks that it lacks.
    pub fn from_snapshot(snapshot: &[u8], archive: Arc<dyn Archive>) -> Option<Self> {
        let mut ledger: Self = decode(snapshot).ok()?;
        ledger.retired.archive = Some(archive);
        ledger.state.rebuild_indexes();
        ledger.fees = ledger.count_fees();
        let first = &ledger.blocks[0];
        let on_both_shelves = |height| {
            ledger
                .block_hash(height)
                .filter(|it| Some(*it) == ledger.block(height).map(|it| it.hash))
        };
        let spans =
            |last| on_both_shelves(0).is_some() && on_both_shelves(last) == Some(first.parent);
        first.height.checked_sub(1).is_none_or(spans).then_some(ledger)
    }

    /// The newest block that the archive has beyond those that have left memory. A crash before a
    /// snapshot leaves some. So does a copy of a running ledger's folder, whose journal may lack them.
    pub fn archived_ahead(&self) -> Option<BlockRef> {
        let at = |height| {
            let block = || self.retired.get::<Block>(Key::Block(height)).map(|block| block.hash);
            Some(BlockRef {
                height,
                hash: self.retired.get(Key::BlockHash(height)).or_else(block)?,
            })
        };
        (self.retired.blocks..).map_while(at).last()
    }

    pub fn has_final(&self, BlockRef { height, hash }: BlockRef) -> bool {
        height <= self.last_final().height && self.block_hash(height) == Some(hash)
    }

    pub fn block(&self, height: u64) -> Option<Arc<Block>> {
        match height.checked_sub(self.retired.blocks) {
            Some(at) => self.blocks.get(usize::try_from(at).ok()?).cloned(),
            None => self.retired.require(Key::Block(height)),
        }
    }

    pub fn blocks_from(&self, height: u64) -> impl Iterator<Item = Arc<Block>> {
        (height..=self.tip().height).map_while(|height| self.block(height))
    }

    pub(crate) fn block_hash(&self, height: u64) -> Option<Hash> {
        if height < self.retired.blocks {
            return self.retired.require(Key::BlockHash(height));
        }
        self.block(height).map(|block| block.hash)
    }

    /// The entry that a final block has made for a withdrawal, whether or not it is spent.
    pub fn paid_withdrawal(&self, id: &EntryId) -> Option<Entry> {
        match self.state.withdrawals.get(id) {
            Some(paid) => (paid.height <= self.last_final().height).then_some(paid.entry),
            None => self.retired.get(Key::Withdrawal(*id)),
        }
    }

    pub(crate) fn transfer_height(&self, id: &TransferId) -> Option<u64> {
        let recent = self.state.transfer_heights.get(id).copied();
        recent.or_else(|| self.retired.get(Key::TransferHeight(*id)))
    }
}
