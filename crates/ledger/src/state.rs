//! The ledger's state at the tip. Every write leaves a [`Change`] that undoes it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{
    Address, Amounts, Asset, Certificate, Deposit, DepositId, EntryId, EventKind, HeadId, LedgerId,
    LifeId, ListRef, Manifest, PublicKey, Terms, TransferId, Unit,
};
use headwater_mutants::mutant;
use serde::{Deserialize, Serialize};

use crate::amending::KeptVerdict;
use crate::lives::Ending;
use crate::window::Window;
use crate::{LedgerEntry, Rules};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Stage {
    Open,
    Closed { height: u64, window: Window },
    Settled { height: u64 },
    Stayed(Ending),
}

/// One life of a head.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct HeadRecord {
    /// That of the header.
    pub manifest: Arc<Manifest>,
    /// Those before it, from the first.
    pub earlier: Vec<Arc<Manifest>>,
    /// By an `Amend`, to follow it.
    pub announced: Option<Arc<Manifest>>,
    /// The manifest's, as they were when the head closed.
    pub terms: Terms,
    /// Its withdrawal count is the cursor: all below it are paid, or are in `lists`.
    pub certificate: Arc<Certificate>,
    pub stage: Stage,
    pub balance: Amounts,
    pub absorbed: u64,
    /// By withdrawal number. Their sums have left `balance`, and wait for a `Payout`.
    pub lists: BTreeMap<u64, ListRef>,
    #[borsh(skip)]
    pub verdict: KeptVerdict,
}

impl HeadRecord {
    /// Every withdrawal below this number is paid. The head so keeps a list until its `Payout` is final.
    pub fn withdrawals_paid(&self) -> u64 {
        let first_list = self.lists.keys().next().filter(|_| !mutant("lists-count-as-paid"));
        first_list.copied().unwrap_or(self.certificate.header.withdrawals.count)
    }
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum DepositState {
    /// Locked, and waiting to be absorbed or recovered.
    Open,
    Absorbed {
        number: u64,
    },
    /// Paid to its refund address by `Recover`.
    Recovered,
    /// Absorbed but never credited, and paid to its refund address by `Settle`.
    Refunded {
        number: u64,
    },
    /// Erased by a rollback, and its inputs spent elsewhere.
    Dropped,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DepositRecord {
    pub terms: Arc<Deposit>,
    pub made_height: u64,
    pub state: DepositState,
    pub state_height: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Absorption {
    pub deposit: DepositId,
    /// The value of this deposit and of all that the head absorbed before it.
    pub running_total: Amounts,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Raised {
    pub number: u64,
    /// Their count. All but `lists` are paid.
    pub withdrawals: u64,
    pub lists: Vec<u64>,
}

type AddressKey = (Address, Asset, Reverse<u64>, EntryId);

fn keys_of(head: &HeadRecord) -> impl Iterator<Item = (PublicKey, HeadId)> {
    let (id, members) =
        (head.head_id(), head.manifest.members.iter().filter(|_| !head.has_ended()));
    members.flat_map(move |card| [(card.keys.head, id), (card.keys.fuel, id)])
}

fn address_key(LedgerEntry { id, entry, .. }: &LedgerEntry) -> AddressKey {
    (entry.address, entry.asset, Reverse(entry.amount), *id)
}

/// A head, a height, and the event's place among that head's events in that block.
pub(crate) type EventKey = (HeadId, u64, usize);

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Change {
    Entry(EntryId, Option<LedgerEntry>),
    Head(HeadId, Option<HeadRecord>),
    Deposit(DepositId, Option<DepositRecord>),
    Revocation(Address),
    Number(HeadId, u64),
    Absorption(HeadId, u64),
    Event(EventKey),
    Page(HeadId, u64),
    Transfer(TransferId),
    Withdrawal(EntryId),
}

/// Where the money is. Kept with each write, so that no reader has to add up the state.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Totals {
    pub in_entries: Amounts,
    pub in_deposits: Amounts,
    pub in_heads: Amounts,
}

/// A record that holds money.
trait Holder {
    fn held(&self) -> impl Iterator<Item = (Asset, u128)>;
}

impl Holder for LedgerEntry {
    fn held(&self) -> impl Iterator<Item = (Asset, u128)> {
        std::iter::once((self.entry.asset, self.entry.amount.into()))
    }
}

impl Holder for DepositRecord {
    fn held(&self) -> impl Iterator<Item = (Asset, u128)> {
        let is_open = self.state == DepositState::Open;
        is_open.then(|| (self.terms.asset(), self.terms.value())).into_iter()
    }
}

impl Holder for HeadRecord {
    fn held(&self) -> impl Iterator<Item = (Asset, u128)> {
        self.balance.iter().chain(self.lists.values().map(|list| (list.asset, list.amount.into())))
    }
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct State {
    pub ledger: LedgerId,
    pub rules: Rules,
    /// By number, from the coin. No rollback takes one out.
    pub units: Vec<Unit>,
    pub entries: BTreeMap<EntryId, LedgerEntry>,
    /// Each address's entries of each asset, largest first.
    #[borsh(skip)]
    pub by_address: BTreeSet<AddressKey>,
    /// The accounts whose keys are revoked, with the height of that.
    pub revocations: BTreeMap<Address, u64>,
    /// Here and below, but for `by_key`, each life of a head counts as a head.
    pub heads: BTreeMap<LifeId, HeadRecord>,
    /// The heads that have not settled, by their members' head keys and fuel keys.
    #[borsh(skip)]
    pub by_key: BTreeSet<(PublicKey, HeadId)>,
    /// By head and height, the header that each block raised it to.
    numbers: BTreeMap<(HeadId, u64), Raised>,
    /// The closed heads that have blocks left.
    pub running_windows: BTreeSet<HeadId>,
    pub deposits: BTreeMap<DepositId, DepositRecord>,
    /// Each head's open deposits, by the height that made them.
    pub open_deposits: BTreeSet<(HeadId, u64, DepositId)>,
    /// Each deposit that was ever in a block, by its tag. No rollback takes one out.
    pub tagged_deposits: BTreeSet<(PublicKey, DepositId)>,
    pub first_tags: crate::first_tags::FirstTags,
    /// By their keys. Some may be spent, or erased.
    pub traces: BTreeSet<(PublicKey, EntryId)>,
    /// By head and deposit number.
    pub absorptions: BTreeMap<(HeadId, u64), Absorption>,
    pub events: BTreeMap<EventKey, EventKind>,
    pub paid_pages: BTreeSet<(HeadId, u64)>,
    pub transfer_heights: BTreeMap<TransferId, u64>,
    /// The entries that withdrawals have made, spent or not.
    pub withdrawals: BTreeMap<EntryId, LedgerEntry>,
    changes: Vec<Change>,
    #[borsh(skip)]
    pub totals: Totals,
}

impl State {
    pub fn new(ledger: LedgerId, rules: Rules) -> Self {
        Self { ledger, rules, units: vec![Unit::coin()], ..Self::default() }
    }

    pub fn unit(&self, asset: Asset) -> Option<&Unit> {
        self.units.get(asset.0 as usize)
    }

    /// The value of the first `count` deposits that `head` absorbed, if there are that many.
    pub fn absorbed_total(&self, head: HeadId, count: u64) -> Option<Amounts> {
        let Some(last) = count.checked_sub(1) else { return Some(Amounts::default()) };
        self.absorptions.get(&(head, last)).map(|absorption| absorption.running_total.clone())
    }

    /// The head's header after the block at `height`.
    pub fn raised_at(&self, head: HeadId, height: u64) -> Raised {
        let newest = self.numbers.range((head, 0)..=(head, height)).next_back();
        newest.map(|(_, raised)| raised.clone()).unwrap_or_default()
    }

    pub fn note_header(&mut self, head: HeadId, height: u64, record: &HeadRecord) {
        let (number, withdrawals) =
            (record.certificate.number(), record.certificate.header.withdrawals.count);
        let raised = Raised { number, withdrawals, lists: record.lists.keys().copied().collect() };
        if raised != self.raised_at(head, height) {
            self.numbers.insert((head, height), raised);
            self.changes.push(Change::Number(head, height));
        }
    }

    /// [`Self::raised_at`] stays right from `height` on.
    pub fn forget_headers_replaced_by(&mut self, height: u64) {
        let pairs = self.numbers.keys().zip(self.numbers.keys().skip(1));
        let replaced = pairs.filter(|(old, new)| old.0 == new.0 && new.1 <= height);
        for key in replaced.map(|(old, _)| *old).collect::<Vec<_>>() {
            self.numbers.remove(&key);
        }
    }

    /// Makes what a snapshot leaves out.
    pub fn rebuild_indexes(&mut self) {
        self.by_address = self.entries.values().map(address_key).collect();
        self.by_key = self.heads.values().flat_map(keys_of).collect();
        self.totals = self.count_totals();
    }

    pub fn count_totals(&self) -> Totals {
        Totals {
            in_entries: self.entries.values().flat_map(Holder::held).collect(),
            in_deposits: self.deposits.values().flat_map(Holder::held).collect(),
            in_heads: self.heads.values().flat_map(Holder::held).collect(),
        }
    }

    /// Makes an entry that no rollback erases.
    pub fn grant(&mut self, entry: LedgerEntry) {
        self.swap_entry(entry.id, Some(entry));
    }

    pub fn set_entry(&mut self, id: EntryId, new: Option<LedgerEntry>) {
        let old = self.swap_entry(id, new);
        self.changes.push(Change::Entry(id, old));
    }

    pub fn revoke(&mut self, account: Address, height: u64) {
        self.revocations.insert(account, height);
        self.changes.push(Change::Revocation(account));
    }

    pub fn set_head(&mut self, id: HeadId, new: HeadRecord) {
        let old = self.swap_head(id, Some(new));
        self.changes.push(Change::Head(id, old));
    }

    pub fn set_deposit(&mut self, id: DepositId, new: DepositRecord) {
        let head = new.terms.head;
        if let DepositState::Absorbed { number } = new.state {
            let mut running_total =
                self.absorbed_total(head, number).expect("deposit numbers have no gaps");
            running_total.add(new.terms.asset(), new.terms.value());
            let absorption = Absorption { deposit: id, running_total };
            self.absorptions.insert((head, number), absorption);
            self.changes.push(Change::Absorption(head, number));
        }
        let old = self.swap_deposit(id, Some(new));
        self.changes.push(Change::Deposit(id, old));
    }

    /// Lets `next` go on from the first `count` deposits that the life before it absorbed.
    pub fn pass_absorbed(&mut self, (life, next): (LifeId, LifeId), count: u64) {
        if let Some(last) = count.checked_sub(1) {
            self.absorptions.insert((next, last), self.absorptions[&(life, last)].clone());
            self.changes.push(Change::Absorption(next, last));
        }
    }

    pub fn add_event(&mut self, head: HeadId, height: u64, kind: EventKind) {
        let last = self.events.range((head, height, 0)..=(head, height, usize::MAX)).next_back();
        let key = (head, height, last.map_or(0, |((_, _, place), _)| place + 1));
        self.events.insert(key, kind);
        self.changes.push(Change::Event(key));
    }

    pub fn add_paid_page(&mut self, head: HeadId, index: u64) {
        self.paid_pages.insert((head, index));
        self.changes.push(Change::Page(head, index));
    }

    pub fn add_transfer(&mut self, id: TransferId, height: u64) {
        self.transfer_heights.insert(id, height);
        self.changes.push(Change::Transfer(id));
    }

    pub fn add_withdrawal(&mut self, paid: LedgerEntry) {
        self.withdrawals.insert(paid.id, paid);
        self.changes.push(Change::Withdrawal(paid.id));
    }

    /// The writes since the last call.
    pub fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }

    pub fn undo(&mut self, changes: Vec<Change>) {
        for change in changes.into_iter().rev() {
            match change {
                Change::Entry(id, old) => _ = self.swap_entry(id, old),
                Change::Head(id, old) => _ = self.swap_head(id, old),
                Change::Deposit(id, old) => _ = self.swap_deposit(id, old),
                Change::Revocation(account) => _ = self.revocations.remove(&account),
                Change::Number(head, height) => _ = self.numbers.remove(&(head, height)),
                Change::Absorption(head, number) => _ = self.absorptions.remove(&(head, number)),
                Change::Event(key) => _ = self.events.remove(&key),
                Change::Page(head, index) => _ = self.paid_pages.remove(&(head, index)),
                Change::Withdrawal(id) => _ = self.withdrawals.remove(&id),
                Change::Transfer(id) => _ = self.transfer_heights.remove(&id),
            }
        }
    }

    fn swap_entry(&mut self, id: EntryId, new: Option<LedgerEntry>) -> Option<LedgerEntry> {
        swap(&mut self.entries, &mut self.by_address, &mut self.totals.in_entries, id, new, |it| {
            Some(address_key(it))
        })
    }

    fn swap_head(&mut self, id: HeadId, new: Option<HeadRecord>) -> Option<HeadRecord> {
        let old_keys = self.heads.get(&id).into_iter().flat_map(keys_of);
        old_keys.for_each(|key| _ = self.by_key.remove(&key));
        self.by_key.extend(new.iter().flat_map(keys_of));
        swap(
            &mut self.heads,
            &mut self.running_windows,
            &mut self.totals.in_heads,
            id,
            new,
            |head| {
                matches!(head.stage, Stage::Closed { window, .. } if window.blocks_left() > 0)
                    .then_some(id)
            },
        )
    }

    fn swap_deposit(&mut self, id: DepositId, new: Option<DepositRecord>) -> Option<DepositRecord> {
        swap(
            &mut self.deposits,
            &mut self.open_deposits,
            &mut self.totals.in_deposits,
            id,
            new,
            |record| {
                let key = (record.terms.head, record.made_height, id);
                (record.state == DepositState::Open).then_some(key)
            },
        )
    }
}

/// Replaces or removes a value, and keeps the map's index and total in step.
fn swap<K: Ord, V: Holder, I: Ord>(
    map: &mut BTreeMap<K, V>,
    index: &mut BTreeSet<I>,
    total: &mut Amounts,
    key: K,
    new: Option<V>,
    index_key: impl Fn(&V) -> Option<I>,
) -> Option<V> {
    let old = map.remove(&key);
    if let Some(stale) = old.as_ref().and_then(&index_key) {
        index.remove(&stale);
    }
    for (asset, amount) in old.iter().flat_map(V::held) {
        total.take(asset, amount).expect("the total has each record's money");
    }
    if let Some(new) = new {
        total.extend(new.held());
        index.extend(index_key(&new));
        map.insert(key, new);
    }
    old
}
