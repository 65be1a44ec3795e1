//! Money on its way between the main ledger and the head.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::limits::{APPROVAL_BLOCKS, MAX_APPROVED, MAX_UNPAID};
use headwater_format::{
    Asset, DepositId, Entry, EntryId, EventKind, Hash, Header, List, ListRef, RoundInputs,
    approved_hash, decode, encode, unpaid_hash,
};
use headwater_mutants::mutant;

use crate::book::Book;
use crate::image::{Pieces, damaged};
use crate::records::Charge;

/// The two lists that a header names by their hashes.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Funding {
    unpaid: Vec<Entry>,
    approved: Vec<Approval>,
    /// One for each list in `unpaid`. An image has a piece for each.
    #[borsh(skip)]
    pub lists: Lists,
}

/// The newest lists of withdrawals, oldest first.
#[derive(Clone, Default)]
pub struct Lists(VecDeque<(Hash, Arc<List>)>);

impl Lists {
    pub fn get(&self, hash: Hash) -> Option<List> {
        self.0.iter().find(|it| it.0 == hash).map(|it| List::clone(&it.1))
    }

    pub fn push(&mut self, list: List) {
        if self.0.len() == MAX_UNPAID {
            self.0.pop_front();
        }
        self.0.push_back((list.hash(), list.into()));
    }

    pub fn pieces(&self) -> impl Iterator<Item = Vec<u8>> {
        self.0.iter().map(|it| encode(&*it.1))
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Approval {
    id: DepositId,
    /// The ledger height of the last round in which all members proposed it.
    height: u64,
}

impl Funding {
    pub fn unpaid(&self) -> &[Entry] {
        &self.unpaid
    }

    pub fn approved(&self) -> Vec<DepositId> {
        self.approved.iter().map(|approval| approval.id).collect()
    }

    /// They were for the deposits of a life that has ended.
    pub fn forget_approvals(&mut self) {
        self.approved.retain(|_| mutant("approvals-outlive-a-stay"));
    }

    /// Takes in a round's ledger events, and then its unanimous approvals.
    pub fn open_round(&mut self, inputs: &RoundInputs, header: &mut Header, book: &mut Book) {
        let mut proposed = unanimous_deposits(inputs);
        for event in &inputs.events {
            match &event.kind {
                EventKind::Absorbed { number, id, entries } if *number == header.deposits.count => {
                    // The ledger already holds this money, so no limit of the head may refuse it.
                    for (index, entry) in entries.iter().enumerate() {
                        let id = EntryId::of_deposit(*id, index);
                        book.add(&id, &(*entry).into(), Charge::NONE);
                        *match entry.asset {
                            Asset::COIN => &mut header.deposits.total,
                            asset => &mut header.asset_mut(asset).deposited,
                        } += u128::from(entry.amount);
                    }
                    header.deposits.count += 1;
                    self.approved.retain(|approval| approval.id != *id);
                    proposed.retain(|proposal| proposal != id);
                }
                // Crediting out of turn would pay a deposit twice: here, and by `Settle`.
                EventKind::Absorbed { .. }
                | EventKind::Announced { .. }
                | EventKind::Turned { .. } => {}
                EventKind::WithdrawalsPaid { count } => {
                    let paid = count.saturating_sub(header.withdrawals.first_unpaid);
                    let paid = paid.min(self.unpaid.len() as u64);
                    let lists =
                        self.unpaid.drain(..paid as usize).filter_map(|it| ListRef::in_entry(&it));
                    self.lists.0.drain(..lists.count());
                    header.withdrawals.first_unpaid += paid;
                }
            }
        }
        self.approve(&proposed, header.ledger_height);
    }

    pub fn withdraw(&mut self, entry: Entry, header: &mut Header) {
        self.unpaid.push(entry);
        header.withdrawals.count += 1;
        *match entry.asset {
            Asset::COIN => &mut header.withdrawals.total,
            asset => &mut header.asset_mut(asset).withdrawn,
        } += u128::from(entry.amount);
    }

    pub fn load_lists(&mut self, pieces: &mut Pieces) -> io::Result<()> {
        for ListRef { hash, .. } in self.unpaid.iter().filter_map(ListRef::in_entry) {
            let list = pieces.next().transpose()?.and_then(|it| decode::<List>(&it).ok());
            let list = list.filter(|it| it.hash() == hash);
            self.lists.push(list.ok_or_else(|| damaged("it lacks a list of withdrawals"))?);
        }
        Ok(())
    }

    pub fn close_round(&self, header: &mut Header) {
        // Both lists are empty after most rounds.
        static OF_NONE: LazyLock<[Hash; 2]> =
            LazyLock::new(|| [approved_hash(&[]), unpaid_hash(&[])]);
        header.deposits.approved =
            if self.approved.is_empty() { OF_NONE[0] } else { approved_hash(&self.approved()) };
        header.withdrawals.unpaid =
            if self.unpaid.is_empty() { OF_NONE[1] } else { unpaid_hash(&self.unpaid) };
    }

    fn approve(&mut self, proposed: &[DepositId], height: u64) {
        self.approved.retain_mut(|approval| {
            if proposed.contains(&approval.id) {
                approval.height = height;
            }
            height.saturating_sub(approval.height) < APPROVAL_BLOCKS
        });
        for &id in proposed {
            if self.approved.len() < MAX_APPROVED && self.approved.iter().all(|old| old.id != id) {
                self.approved.push(Approval { id, height });
            }
        }
    }
}

/// In the first member's order. Only the first `MAX_APPROVED` of a seal count, which bounds the work.
fn unanimous_deposits(inputs: &RoundInputs) -> Vec<DepositId> {
    let mut lists = inputs.parcels.iter().map(|parcel| {
        let deposits = &parcel.seal.proposals.deposits;
        &deposits[..deposits.len().min(MAX_APPROVED)]
    });
    let mut common = lists.next().unwrap_or_default().to_vec();
    for list in lists {
        if list != common {
            common.retain(|id| list.contains(id));
        }
    }
    common
}
