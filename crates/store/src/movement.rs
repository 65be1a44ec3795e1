//! What a round did to each address. Pure, so that an archive can be checked offline.

use std::{cell::LazyCell, fmt, slice, str::FromStr};

use headwater_format::{
    Address, AppliedRound, AppliedTransfer, Entry, EntryId, EventKind, HeadEvent, Header, Output,
    PublicKey, Transfer, TransferId,
};

/// Positions that each ledger event and each transfer has to itself: more than its most movements.
const STEP_POSITIONS: u64 = 1000;
/// Past a transfer's debits and outputs: the change of outputs that are also partly new money.
const SPLIT_CHANGE_POSITION: usize = 500;

/// A place in a head's history, the same at every member. Written `snapshot.position`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Cursor {
    pub snapshot: u64,
    /// Rises within the snapshot, with gaps.
    pub position: u64,
}

impl Cursor {
    pub fn start_of(snapshot: u64) -> Self {
        Self { snapshot, position: 0 }
    }

    /// Where to go on from, once the movement here is dealt with.
    pub fn after(self) -> Self {
        Self { position: self.position.saturating_add(1), ..self }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.snapshot, self.position)
    }
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (snapshot, position) = text.split_once('.').unwrap_or((text, "0"));
        match (snapshot.parse(), position.parse()) {
            (Ok(snapshot), Ok(position)) => Ok(Self { snapshot, position }),
            _ => Err("a cursor is a snapshot number, a dot and a position, such as 12.3000"),
        }
    }
}

/// Whose movements are wanted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Party {
    /// Exactly this address: an account without its sub-accounts, or one sub-account.
    Address(Address),
    /// This account with all its sub-accounts.
    Account(Address),
    /// With any account, or none.
    Owner(PublicKey),
    Everyone,
}

impl Party {
    pub fn includes(&self, address: &Address) -> bool {
        match self {
            Self::Address(own) => own == address,
            Self::Account(own) => own.covers(address),
            Self::Owner(owner) => *owner == address.owner,
            Self::Everyone => true,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Movement {
    pub cursor: Cursor,
    pub time_ms: u64,
    /// The transfer, or the deposit.
    pub id: TransferId,
    pub address: Address,
    pub amount: u64,
    pub kind: MovementKind,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum MovementKind {
    /// In: an entry of the deposit with this number.
    Deposit { number: u64, entry: EntryId },
    /// In: an output. It is change as far as the address itself paid into the transfer, and new
    /// money beyond that. An output that is some of each is two movements.
    Received { entry: EntryId, reference: Vec<u8>, from: Vec<Address>, is_change: bool },
    /// Out: all that the transfer took from the address. The lists are the whole transfer's, less
    /// a link's tip, which is no money.
    Spent { inputs: Vec<EntryId>, outputs: Vec<Output> },
    /// Shown to the payers and to `address`, which the main ledger pays. It changes no balance in
    /// the head: the payers' `Spent` covers it.
    Withdrawal { number: u64, reference: Vec<u8>, from: Vec<Address> },
}

impl Movement {
    /// What this adds to the address's balance in the head.
    pub fn change(&self) -> i128 {
        match self.kind {
            MovementKind::Deposit { .. } | MovementKind::Received { .. } => self.amount.into(),
            MovementKind::Spent { .. } => -i128::from(self.amount),
            MovementKind::Withdrawal { .. } => 0,
        }
    }
}

/// The party's movements in `round`: deposits, and then each transfer's debits and outputs.
pub fn movements(round: &AppliedRound, party: Party) -> impl Iterator<Item = Movement> + '_ {
    let mut walk = Walk::new(&round.header, &round.events);
    walk.count_back(count_withdrawals(&round.transfers));
    let deposits = walk.deposits(party).into_iter();
    deposits.chain(round.transfers.iter().flat_map(move |it| walk.transfer(party, it)))
}

pub(crate) fn count_withdrawals(transfers: &[AppliedTransfer]) -> u64 {
    let outputs = transfers.iter().flat_map(|applied| &applied.transfer.body.outputs);
    outputs.filter(|output| output.to_main_ledger).count() as u64
}

fn movement(
    header: &Header,
    step: u64,
    item: usize,
    id: TransferId,
    Entry { amount, address, .. }: Entry,
    kind: MovementKind,
) -> Movement {
    let position = step * STEP_POSITIONS + item as u64;
    let cursor = Cursor { snapshot: header.number, position };
    Movement { cursor, time_ms: header.time_ms, id, address, amount, kind }
}

/// Goes through some of a round's applied transfers, in order.
pub(crate) struct Walk<'a> {
    header: &'a Header,
    events: &'a [HeadEvent],
    next_withdrawal: u64,
}

impl<'a> Walk<'a> {
    pub fn new(header: &'a Header, events: &'a [HeadEvent]) -> Self {
        Self { header, events, next_withdrawal: header.withdrawals.count }
    }

    /// The header counts withdrawals up to the round's end, so those still to come are taken off.
    pub fn count_back(&mut self, withdrawals: u64) {
        self.next_withdrawal = self.next_withdrawal.saturating_sub(withdrawals);
    }

    /// The position of the first transfer that has movements at or after a cursor's position.
    pub fn transfer_at(&self, position: u64) -> u64 {
        (position / STEP_POSITIONS).saturating_sub(self.events.len() as u64)
    }

    pub fn deposits(&self, party: Party) -> Vec<Movement> {
        let mut found = Vec::new();
        for (event, step) in self.events.iter().zip(0..) {
            if let EventKind::Absorbed { number, id, entries } = &event.kind
                && *number < self.header.deposits.count
            {
                let own = entries.iter().enumerate();
                for (index, entry) in own.filter(|(_, it)| party.includes(&it.address)) {
                    let made = EntryId::of_deposit(*id, index);
                    let kind = MovementKind::Deposit { number: *number, entry: made };
                    found.push(movement(self.header, step, index, *id, *entry, kind));
                }
            }
        }
        found
    }

    fn take_withdrawal_number(&mut self) -> u64 {
        let next = self.next_withdrawal.saturating_add(1);
        std::mem::replace(&mut self.next_withdrawal, next)
    }

    pub fn time_ms(&self) -> u64 {
        self.header.time_ms
    }

    /// In place of [`Self::transfer`]. Gives its place, and the number of its first withdrawal.
    pub fn pass(&mut self, applied: &AppliedTransfer) -> (Cursor, Option<u64>) {
        let (first, count) = (self.next_withdrawal, count_withdrawals(slice::from_ref(applied)));
        self.next_withdrawal = first.saturating_add(count);
        let position = self.step_of(applied) * STEP_POSITIONS;
        (Cursor { snapshot: self.header.number, position }, (count > 0).then_some(first))
    }

    fn step_of(&self, applied: &AppliedTransfer) -> u64 {
        self.events.len() as u64 + u64::from(applied.position)
    }

    pub fn transfer(&mut self, party: Party, applied: &AppliedTransfer) -> Vec<Movement> {
        let AppliedTransfer { transfer: Transfer { body, .. }, debits, .. } = applied;
        let (header, step) = (self.header, self.step_of(applied));
        // Most transfers are none of the party's business, and need not be hashed.
        let id = LazyCell::new(|| body.id());
        let payers = || debits.iter().map(|debit| debit.address).collect();

        let mut found = Vec::new();
        for (item, debit) in debits.iter().enumerate() {
            if party.includes(&debit.address) {
                let (inputs, outputs) = (body.money_inputs().to_vec(), body.outputs.clone());
                let kind = MovementKind::Spent { inputs, outputs };
                found.push(movement(header, step, item, *id, *debit, kind));
            }
        }
        let is_payer = !found.is_empty();
        let (changes, mut split_changes) = (changes(&found, &body.outputs), Vec::new());
        for (index, output) in body.outputs.iter().enumerate() {
            let withdrawal = output.to_main_ledger.then(|| self.take_withdrawal_number());
            if !(party.includes(&output.address) || (is_payer && withdrawal.is_some())) {
                continue;
            }
            let part = |item, amount, is_change| {
                let (reference, from) = (output.reference.clone(), payers());
                let kind = match withdrawal {
                    Some(number) => MovementKind::Withdrawal { number, reference, from },
                    None => {
                        let entry = EntryId::of_output(*id, index);
                        MovementKind::Received { entry, reference, from, is_change }
                    }
                };
                movement(header, step, item, *id, Entry { amount, ..output.entry() }, kind)
            };
            let (item, change) = (debits.len() + index, changes.get(index).copied().unwrap_or(0));
            if change == output.amount {
                found.push(part(item, change, true));
                continue;
            }
            found.push(part(item, output.amount - change, false));
            if change > 0 {
                split_changes.push(part(SPLIT_CHANGE_POSITION + index, change, true));
            }
        }
        found.extend(split_changes);
        found
    }
}

/// How much of each output returns what its own address `spent`. Empty if none spent anything.
fn changes(spent: &[Movement], outputs: &[Output]) -> Vec<u64> {
    let mut changes = vec![0; if spent.is_empty() { 0 } else { outputs.len() }];
    for debit in spent {
        let mut left = debit.amount;
        // Wallets put change last.
        for (output, change) in outputs.iter().zip(&mut changes).rev() {
            if output.address == debit.address && !output.to_main_ledger {
                *change = left.min(output.amount);
                left -= *change;
            }
        }
    }
    changes
}
