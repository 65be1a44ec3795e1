//! Reading the ledger: a subscriber's view, and look-ups for wallets and auditors.

use std::cmp::Reverse;
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use headwater_format::{
    Address, Amounts, Asset, Certificate, Deposit, DepositId, EntryId, EventKind, FuelEntry,
    HeadEvent, HeadId, HeadOnLedger, HeadView, LifeId, Lives, Manifest, Phase, PublicKey,
    TransferId, ViewQuery,
};
use headwater_mutants::mutant;
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::archive::Key;
use crate::lives::Ending;
use crate::state::{Change, EventKey, HeadRecord, Stage};
use crate::{DepositState, Ledger, LedgerEntry};

const VIEW_FUEL_ENTRIES: usize = 64;
/// A view ends with the first block that takes it to this many events.
const VIEW_EVENTS: usize = 256;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", tag = "state")]
pub enum TransferStatus {
    /// Never offered, or displaced, or erased. Offering it again is safe.
    Unknown,
    Queued,
    Included {
        height: u64,
        is_final: bool,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepositStatus {
    pub deposit: Arc<Deposit>,
    /// The block that made it.
    pub made_height: u64,
    pub state: DepositState,
    /// The block that put it in `state`.
    pub height: u64,
    /// Whether that block is final.
    pub is_final: bool,
}

#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadStatus {
    /// That of the certificate.
    pub manifest: Arc<Manifest>,
    /// By an `Amend`, to follow it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub announced: Option<Arc<Manifest>>,
    pub certificate: Arc<Certificate>,
    /// Of the coin.
    #[serde_as(as = "DisplayFromStr")]
    pub balance: u64,
    #[serde(default, skip_serializing_if = "Amounts::is_empty")]
    pub other_balances: Amounts,
    pub absorbed: u64,
    /// Set from the close until the head settles.
    pub blocks_left: Option<u64>,
    pub settled_height: Option<u64>,
    pub paid_pages: u64,
    /// Final blocks have paid every withdrawal below this number.
    #[serde(default)]
    pub final_withdrawals: u64,
    /// The same, but for `final_unpaid_lists`.
    #[serde(default)]
    pub final_withdrawals_but_lists: u64,
    /// The numbers of the lists that wait for a `Payout`: at the tip, and after the last final block.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unpaid_lists: Vec<u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub final_unpaid_lists: Vec<u64>,
    /// All other fields are of one life, and show it closed once a stay has ended it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lives: Option<Lives>,
}

impl HeadStatus {
    /// The newest that members may have signed under.
    pub fn newest_manifest(&self) -> Manifest {
        let announced = self.announced.as_ref().map(|next| next.alone().after(&self.manifest));
        announced.unwrap_or_else(|| Manifest::clone(&self.manifest))
    }

    /// Whether a final block has paid withdrawal `number`, as the certificate `own` lists it. None
    /// if no block has.
    pub fn withdrawal_is_final(&self, number: u64, own: Option<&Certificate>) -> Option<bool> {
        let [paid, own] = [Some(&*self.certificate), own].map(|it| it?.listed_withdrawal(number));
        let is_anothers = paid.zip(own).is_some_and(|(paid, own)| paid != own);
        let is_paid = number < self.certificate.header.withdrawals.count
            && !is_anothers
            && !self.unpaid_lists.contains(&number);
        is_paid.then_some(self.has_paid_for_good(number))
    }

    /// Whichever withdrawal the ledger has under that number.
    pub fn has_paid_for_good(&self, number: u64) -> bool {
        number < self.final_withdrawals.max(self.final_withdrawals_but_lists)
            && !self.final_unpaid_lists.contains(&number)
    }
}

/// The last entry of a page. It need not be unspent when the next page is asked for.
#[serde_as]
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryCursor {
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u64,
    pub id: EntryId,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryPage {
    pub entries: Vec<LedgerEntry>,
    /// Set if there are more.
    pub next: Option<EntryCursor>,
}

/// Where all of one asset is. `granted` is always the sum of the rest.
#[serde_as]
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Supply {
    #[serde_as(as = "DisplayFromStr")]
    pub granted: u128,
    #[serde_as(as = "DisplayFromStr")]
    pub in_entries: u128,
    #[serde_as(as = "DisplayFromStr")]
    pub in_deposits: u128,
    #[serde_as(as = "DisplayFromStr")]
    pub in_heads: u128,
    #[serde_as(as = "DisplayFromStr")]
    pub fees: u128,
}

impl Supply {
    pub fn adds_up(&self) -> bool {
        self.granted == self.in_entries + self.in_deposits + self.in_heads + self.fees
    }
}

impl Ledger {
    pub fn view(&self, query: &ViewQuery) -> HeadView {
        let (tip, last_final) = (self.tip(), self.last_final());
        let (events, events_through) = self.final_events(query.head, query.events_after);
        let fuel = self
            .entries(&Address::owner_only(query.fuel), Asset::COIN, None, VIEW_FUEL_ENTRIES)
            .entries;
        let to_fuel = |LedgerEntry { id, entry, height }| FuelEntry { id, entry, height };
        HeadView {
            ledger: self.id(),
            block_ms: self.config.block_ms,
            tip,
            last_final,
            final_erased: query
                .known_final
                .is_some_and(|known| self.block_hash(known.height) != Some(known.hash)),
            min_fee: self.config.min_fee,
            crowded_out_fee: self.block(tip.height).map_or(0, |block| block.crowded_out_fee),
            head: self.head(query.head),
            deposits: self.listed_deposits(query.head),
            fuel: fuel.into_iter().map(to_fuel).collect(),
            events,
            events_through,
            events_after: query.events_after,
            final_number: self.finally_raised(query.head).number,
            own_traces: self.state.traces_of(query.fuel),
            lives: self.lives(query.head).map(Arc::new),
        }
    }

    /// The heads that have not settled, and have `key` as a member's head key or fuel key, or have its
    /// pledge. An announced manifest does not count, as any head can announce another firm's card.
    pub fn heads_served_by(&self, key: PublicKey) -> Vec<HeadId> {
        let all = (key, HeadId::default())..=(key, HeadId([u8::MAX; 32]));
        let pledged = self.pledged_to(key).filter(|it| !self.state.by_key.contains(&(key, *it)));
        self.state.by_key.range(all).map(|(_, id)| *id).chain(pledged).collect()
    }

    /// As [`Self::heads_served_by`], with those that a rollback could make it serve again.
    pub fn heads_served_until_final(&self, key: PublicKey) -> Vec<HeadId> {
        let earlier = self.undo.iter().flatten().filter_map(|change| match change {
            Change::Head(_, Some(old)) => Some(old),
            _ => None,
        });
        let has_key = |old: &&HeadRecord| {
            let mut cards = old.manifest.members.iter();
            let is_listed = cards.any(|it| [it.keys.head, it.keys.fuel].contains(&key));
            !old.has_ended() && (is_listed || self.pledges.is_for(key, old))
        };
        let mut heads = self.heads_served_by(key);
        for head in earlier.filter(has_key).map(HeadRecord::head_id) {
            heads.extend((!heads.contains(&head)).then_some(head));
        }
        heads
    }

    pub fn head(&self, id: LifeId) -> Option<HeadOnLedger> {
        let head = self.shown_life(id)?;
        let phase = match head.stage {
            Stage::Open => Phase::Open,
            Stage::Closed { height, window } => {
                Phase::Closed { height, blocks_left: window.blocks_left() }
            }
            Stage::Settled { height } => {
                Phase::Settled { height, paid_pages: self.paid_pages(id).collect() }
            }
            Stage::Stayed(Ending { closed_height: height, .. }) => {
                Phase::Closed { height, blocks_left: 0 }
            }
        };
        let certificate = Certificate::clone(&head.certificate);
        Some(HeadOnLedger {
            certificate,
            phase,
            balance: head.balance.clone(),
            absorbed: head.absorbed,
            amended: head.amended(),
            lists: self.state.lists_of(id, head).collect(),
        })
    }

    pub fn head_status(&self, id: LifeId) -> Option<HeadStatus> {
        let head = self.shown_life(id)?;
        let (blocks_left, settled_height) = match head.stage {
            Stage::Open => (None, None),
            Stage::Closed { window, .. } => (Some(window.blocks_left()), None),
            Stage::Settled { height } => (None, Some(height)),
            Stage::Stayed(_) => (Some(0), None),
        };
        let for_good = self.finally_raised(id);
        Some(HeadStatus {
            manifest: Arc::new(head.manifests(None)),
            announced: head.announced.clone(),
            certificate: head.certificate.clone(),
            balance: head.balance.of(Asset::COIN) as u64,
            other_balances: head.balance.without_coin(),
            absorbed: head.absorbed,
            blocks_left,
            settled_height,
            paid_pages: self.paid_pages(id).count() as u64,
            final_withdrawals: for_good.lists.first().copied().unwrap_or(for_good.withdrawals),
            final_withdrawals_but_lists: for_good.withdrawals,
            unpaid_lists: self.state.lists_of(id, head).map(|(number, _)| number).collect(),
            final_unpaid_lists: for_good.lists,
            lives: self.lives(id),
        })
    }

    pub fn entry(&self, id: &EntryId) -> Option<LedgerEntry> {
        self.state.entries.get(id).copied()
    }

    /// The unspent entries of exactly this address and asset, largest first.
    pub fn entries(
        &self,
        address: &Address,
        asset: Asset,
        after: Option<EntryCursor>,
        limit: usize,
    ) -> EntryPage {
        let start = match after {
            Some(EntryCursor { amount, id }) => Excluded((*address, asset, Reverse(amount), id)),
            None => Included((*address, asset, Reverse(u64::MAX), EntryId::default())),
        };
        let end = Included((*address, asset, Reverse(0), EntryId([u8::MAX; 32])));
        let mut found = self.state.by_address.range((start, end));
        let entries: Vec<_> =
            found.by_ref().take(limit).map(|(.., id)| self.state.entries[id]).collect();
        let last = found.next().and(entries.last());
        let next = last.map(|last| EntryCursor { amount: last.entry.amount, id: last.id });
        EntryPage { entries, next }
    }

    /// Of the coin.
    pub fn balance(&self, address: &Address) -> u64 {
        self.balance_in(address, Asset::COIN)
    }

    pub fn balance_in(&self, address: &Address, asset: Asset) -> u64 {
        self.entries(address, asset, None, usize::MAX)
            .entries
            .iter()
            .map(|found| found.entry.amount)
            .sum()
    }

    pub fn transfer(&self, id: &TransferId) -> TransferStatus {
        if let Some(height) = self.transfer_height(id) {
            return TransferStatus::Included { height, is_final: self.is_final(height) };
        }
        // An orphan is not reported: it may never return, so its author should offer it again.
        if self.queue.contains(id) { TransferStatus::Queued } else { TransferStatus::Unknown }
    }

    pub fn deposit(&self, id: &DepositId) -> Option<DepositStatus> {
        let recent = self.state.deposits.get(id).cloned();
        recent.or_else(|| self.retired.get(Key::Deposit(*id))).map(|record| DepositStatus {
            deposit: record.terms,
            made_height: record.made_height,
            state: record.state,
            height: record.state_height,
            is_final: self.is_final(record.state_height),
        })
    }

    pub fn queued(&self) -> usize {
        self.queue.len()
    }

    /// The highest valid bid that the queue has refused or evicted since the last block, or 0.
    pub fn turned_away_fee(&self) -> u64 {
        self.queue.turned_away_fee()
    }

    /// From running totals, so it reads no block, entry, deposit or head.
    pub fn supply(&self, asset: Asset) -> Supply {
        let totals = &self.state.totals;
        Supply {
            granted: self.granted.of(asset),
            in_entries: totals.in_entries.of(asset),
            in_deposits: totals.in_deposits.of(asset),
            in_heads: totals.in_heads.of(asset),
            fees: if asset.is_coin() { self.fees } else { 0 },
        }
    }

    /// For audits. It adds up the whole ledger, and panics unless the running totals agree.
    pub fn counted_supply(&self, asset: Asset) -> Supply {
        assert_eq!(self.state.count_totals(), self.state.totals);
        assert_eq!(self.count_fees(), self.fees);
        self.supply(asset)
    }

    pub(crate) fn count_fees(&self) -> u128 {
        self.retired.fees + self.blocks.iter().map(|block| block.fees()).sum::<u128>()
    }

    pub(crate) fn is_final(&self, height: u64) -> bool {
        height <= self.last_final().height
    }

    pub(crate) fn paid_pages(&self, head: HeadId) -> impl Iterator<Item = u64> + '_ {
        self.state.paid_pages.range((head, 0)..=(head, u64::MAX)).map(|&(_, index)| index)
    }

    /// The events, and the height up to which they are complete.
    fn final_events(&self, head: HeadId, after: u64) -> (Vec<HeadEvent>, u64) {
        let newest = if mutant("events-before-final") { self.tip() } else { self.last_final() };
        let (mut events, final_height) = (Vec::<HeadEvent>::new(), newest.height);
        if after >= final_height {
            return (events, final_height);
        }
        let mut cut_at = None;
        let mut take = |&(_, height, place): &EventKey, kind: &EventKind| {
            if place == 0 && events.len() >= VIEW_EVENTS {
                cut_at.get_or_insert(height - 1);
                return false;
            }
            events.push(HeadEvent { height, kind: kind.clone() });
            true
        };
        self.retired.events(head, after + 1..final_height + 1, &mut take);
        let wanted = (head, after + 1, 0)..(head, final_height + 1, 0);
        self.state.events.range(wanted).all(|(key, kind)| take(key, kind));
        (events, cut_at.unwrap_or(final_height))
    }
}

#[test]
fn the_supply_is_given_without_reading_an_entry() {
    let mut ledger = Ledger::new(Default::default(), Default::default()).unwrap();
    let address = Address::owner_only(headwater_format::SecretKey::generate().public());
    ledger.faucet(&[headwater_format::Entry { amount: 7, address, asset: Asset::COIN }]).unwrap();
    ledger.state.entries.clear();
    assert_eq!(ledger.supply(Asset::COIN).in_entries, 7);
}
