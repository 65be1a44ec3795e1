//! The work on the state: running a round, reading, and listing a checkpoint.
//!
//! A job holds the state's lock for all of its work on it, so each sees one whole, numbered round.
//! Listing a checkpoint takes no lock.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use headwater_api::LaneRoom;
use headwater_api::MAX_SUB_ENTRIES;
use headwater_format::{
    Account, Address, Asset, CheckpointRef, Chunk, HeadEvent, Header, Parcel, Round, lane_order,
};
use headwater_mutants::mutant;
use headwater_state::{Checked, Image, Room, State, check_transfers};
use headwater_step::{CheckedChunk, Executed};
use headwater_store::{Chosen, Database, Party};
use parking_lot::RwLock;

use super::checkpoint::Pieces;
use crate::request::{ReadValue, Request, SubLists};

const MAX_PAGE_ITEMS: usize = 1_000;
/// About the depth of the records' tree.
const PROOF_COST: usize = 20;

/// Each load makes a new one, so a job that was handed the old one changes nothing that counts.
pub(crate) type SharedState = Arc<RwLock<State>>;

/// What a member knows of its state without taking the lock.
#[derive(Clone)]
pub(crate) struct View {
    pub header: Header,
    pub entry_count: u64,
    pub rooms: Vec<LaneRoom>,
    pub pending_checkpoint: Option<u64>,
    /// The work since the last one fell due, as a share of what makes the next one due.
    pub checkpoint_age: f64,
    pub image: Option<Image>,
}

impl View {
    pub fn of(state: &State) -> Self {
        let room = |member| {
            let Room { entries, withdrawals } = state.room_used_by(member);
            let can_add_entry = state.has_room(member, Room { entries: 1, withdrawals: 0 });
            let can_withdraw = state.has_room(member, Room { entries: 0, withdrawals: 1 });
            let records_left = state.records_left(member);
            LaneRoom { member, entries, withdrawals, can_add_entry, can_withdraw, records_left }
        };
        Self {
            header: state.header().clone(),
            entry_count: state.entry_count(),
            rooms: (0..state.header().member_totals.len()).map(room).collect(),
            pending_checkpoint: state.pending_checkpoint(),
            checkpoint_age: state.checkpoint_age(),
            image: state.image().cloned(),
        }
    }
}

/// All of a round that has yet to run.
pub(crate) struct FullRound {
    /// In the manifest's order.
    pub parcels: Vec<Parcel>,
    pub events: Vec<HeadEvent>,
    /// In the order of execution.
    pub checked: Vec<Arc<CheckedChunk>>,
    /// It keeps this header's version and height, as an earlier release has run it so.
    pub pattern: Option<Box<Header>>,
}

/// All that the next round depends on, of a header that neither ends nor changes the head.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Plain {
    pub number: u64,
    pub ledger_height: u64,
    edition: u32,
}

impl Plain {
    pub fn of(header: &Header) -> Option<Self> {
        let (&Header { number, ledger_height, last, .. }, edition) = (header, header.edition());
        (!last && header.changing().is_none()).then_some(Self { number, ledger_height, edition })
    }

    /// With the next number.
    pub fn next(self, ledger_height: u64) -> Self {
        Self { number: self.number + 1, ledger_height, ..self }
    }

    pub(super) fn is_true_of(self, header: &Header) -> bool {
        match mutant("queue-behind-any-header") {
            true => header.number == self.number,
            false => Self::of(header) == Some(self),
        }
    }
}

pub(crate) struct Ran {
    pub executed: Executed,
    pub view: View,
    /// Handed back, so that the thread that executes need not free them.
    pub checked: Vec<Arc<CheckedChunk>>,
}

impl FullRound {
    /// Whether it costs less than so many usual transfers.
    pub fn is_below(&self, work: usize) -> bool {
        let transfers = self.checked.iter().flat_map(|chunk| &chunk.transfers);
        transfers.take(work).map(Checked::work).sum::<usize>() < work
    }

    /// No close can settle below `certified`, so the pages before it are of no more use.
    pub fn run(self, state: &mut State, certified: u64) -> Ran {
        let Self { parcels, events, checked, pattern } = self;
        let in_order: Vec<&Checked> = checked.iter().flat_map(|chunk| &chunk.transfers).collect();
        state.forget_pages_below(certified);
        let round = Arc::new(match pattern {
            None => state.execute(parcels, events, &in_order),
            Some(header) => state.execute_again(parcels, events, &in_order, &header),
        });
        Ran { executed: Executed::new(round, state), view: View::of(state), checked }
    }
}

/// Checks and runs a round of which a log has only the inputs. None unless it is the next, and has
/// the chunks that were sealed.
pub(crate) fn run_chosen(state: &mut State, chosen: &Chosen) -> Option<Arc<Round>> {
    let Chosen { previous, parcels, events } = chosen;
    if *previous != state.header().hash() || !parcels.iter().all(Parcel::matches_seal) {
        return None;
    }
    let lanes = lane_order(chosen.number(), parcels.len());
    let checked =
        check_transfers(lanes.flat_map(|it| &parcels[it].chunks).flat_map(Chunk::transfers));
    Some(Arc::new(state.execute(parcels.clone(), events.clone(), &Vec::from_iter(&checked))))
}

/// An order to take the next steps of listing an image, and to store the pieces that they give.
pub(crate) struct NextPieces {
    pub image: Image,
    pub steps: Range<usize>,
}

impl NextPieces {
    /// None if the state has dropped that image for a later one.
    pub fn list(self) -> Option<Pieces> {
        let (Self { image, mut steps }, mut pieces) = (self, Vec::new());
        let (number, is_first, is_last) =
            (image.number, steps.start == 0, steps.end == image.steps);
        steps.all(|_| image.step(&mut pieces)).then_some(Pieces {
            number,
            is_first,
            pieces,
            is_last,
        })
    }

    pub(super) fn write(self, db: &Database) -> io::Result<Option<CheckpointRef>> {
        self.list().map_or(Ok(None), |pieces| pieces.write(db))
    }
}

fn page_size(limit: usize) -> usize {
    limit.clamp(1, MAX_PAGE_ITEMS)
}

/// About how many records it takes to answer. Zero if it asks nothing of the state.
pub(crate) fn read_cost(request: &Request) -> usize {
    match *request {
        Request::Balance { .. } | Request::OwnerTotal { .. } | Request::AccountBalance { .. } => 1,
        Request::ExecutedBalance { .. } => 1,
        Request::Accounts { limit, .. }
        | Request::Entries { limit, .. }
        | Request::Offers { limit, .. }
        | Request::OffersMadeBy { limit, .. } => page_size(limit),
        Request::Holders { ref entries } | Request::NamedOffers { ref entries, .. } => {
            entries.len().max(1)
        }
        Request::SubEntries { ref subs, .. } | Request::SavedSubEntries { ref subs, .. } => {
            1 + subs.len() * MAX_SUB_ENTRIES / 4
        }
        Request::Records { ref addresses } => addresses.len().max(1),
        Request::Account { .. } => PROOF_COST,
        Request::Page { .. } | Request::PageAt(_) => headwater_format::limits::PAGE_OWNERS,
        _ => 0,
    }
}

fn sub_lists(state: &State, account: Address, asset: Asset, subs: &[u32]) -> SubLists {
    let list = |sub: &u32| {
        let (entries, next) =
            state.entries(&account.sub_account(*sub), asset, None, MAX_SUB_ENTRIES);
        next.is_none().then_some(entries)
    };
    subs.iter().map(list).collect()
}

pub(super) fn read(state: &State, request: &Request) -> ReadValue {
    match *request {
        Request::Balance { address, asset } => {
            let (amount, entries) = state.balance(&address, asset);
            ReadValue::Balance { amount, entries }
        }
        Request::ExecutedBalance { party, asset } => {
            let amount = match party {
                Party::Address(address) => state.balance(&address, asset).0,
                Party::Account(account) => state.account_balance(&account, asset).0,
                Party::Owner(owner) => state.owner_total(&owner, asset),
                Party::Everyone => return ReadValue::Barrier,
            };
            ReadValue::Executed { amount, header: state.header().hash() }
        }
        Request::OwnerTotal { owner, asset } => {
            ReadValue::OwnerTotal(state.owner_total(&owner, asset))
        }
        Request::Accounts { owner, asset, after, limit, sub_accounts } => {
            let list = if sub_accounts { State::addresses } else { State::accounts };
            let (accounts, next) = list(state, &owner, asset, after, page_size(limit));
            ReadValue::Accounts { accounts, next }
        }
        Request::Entries { address, asset, after, limit } => {
            let (entries, next) = state.entries(&address, asset, after, page_size(limit));
            ReadValue::Entries { entries, next }
        }
        Request::SubEntries { account, asset, ref subs } => {
            ReadValue::SubEntries(sub_lists(state, account, asset, subs))
        }
        Request::SavedSubEntries { account, asset, ref subs } => {
            let lists = sub_lists(state, account, asset, subs);
            let listed = subs.iter().zip(&lists).filter(|it| it.1.is_some());
            let newest = listed.map(|it| state.newest_entry(&account.sub_account(*it.0), asset));
            let (newest, last) = (newest.max().unwrap_or(0), state.last_entry());
            ReadValue::NumberedSubEntries { lists, newest, last }
        }
        Request::Offers { address, after, limit, sub_accounts } => {
            let (offers, next) = state.offers(&address, sub_accounts, after, page_size(limit));
            ReadValue::Offers { offers, next }
        }
        Request::OffersMadeBy { owner, after, limit } => {
            let (offers, next) = state.offers_made_by(&owner, after, page_size(limit));
            ReadValue::Offers { offers, next }
        }
        Request::NamedOffers { address, ref entries } => {
            let open = entries.iter().filter_map(|id| state.entry(id)?.offered(*id));
            let own = open.filter(|it| it.has_side(&address));
            let offers = own.map(|it| headwater_state::OpenOffer {
                id: it.entry,
                entry: it.money(),
                offer: it.offer,
            });
            ReadValue::Offers { offers: offers.collect(), next: None }
        }
        Request::Holders { ref entries } => ReadValue::Holders(
            entries.iter().map(|id| Some(state.entry(id)?.entry.address)).collect(),
        ),
        Request::PageAt(index) => ReadValue::Page(state.page(index)),
        Request::Page { owner, asset } => ReadValue::Page(state.page_of(&owner, asset)),
        Request::AccountBalance { account, asset } => {
            let (amount, entries) = state.account_balance(&account, asset);
            ReadValue::Balance { amount, entries }
        }
        Request::Records { ref addresses } => {
            let record = |it| state.record(it).unwrap_or(Account::initial(it));
            ReadValue::Records(addresses.iter().map(record).collect())
        }
        Request::Account { address } => ReadValue::Proof(Box::new(state.account_proof(&address))),
        _ => ReadValue::Barrier,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_wide_transfers_are_too_much_for_the_thread_that_votes() {
        let is_small = |count, bytes| {
            let transfers = vec![Checked::recall(&vec![0; bytes]); count];
            let checked = vec![Arc::new(CheckedChunk { hash: Default::default(), transfers })];
            FullRound { parcels: Vec::new(), events: Vec::new(), checked, pattern: None }
                .is_below(256)
        };
        assert!(is_small(255, 400) && !is_small(256, 400));
        assert!(is_small(1, 4_000) && !is_small(10, 4_000));
    }
}
