//! What a round did to each address. Pure, so that an archive can be checked offline.

use std::{cell::LazyCell, fmt, slice, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{
    Address, AppliedRound, AppliedTransfer, Asset, Body, Debit, Entry, EntryId, EventKind,
    HeadEvent, Header, Offer, Output, PublicKey, Transfer, TransferId,
};

use crate::Lens;

/// Positions that each ledger event and each transfer has to itself: more than its most movements.
const STEP_POSITIONS: u64 = 1000;
/// Past a transfer's debits and outputs: the second movement of each output that has two.
const SECOND_PART_POSITION: usize = 500;
/// Past those: the taker's side of the offer that the transfer spent.
const ENDED_OFFER_POSITION: usize = 900;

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
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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

    /// What the round adds to its balance. Only an owner's total counts open offers.
    pub fn change_in(self, round: &AppliedRound, asset: Asset) -> i128 {
        let lens = Lens { asset: Some(asset), offers: matches!(self, Self::Owner(_)) };
        lens.movements(round, self).map(|it| it.change() + it.change_in_offers()).sum()
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Movement {
    pub cursor: Cursor,
    pub time_ms: u64,
    /// The transfer, or the deposit.
    pub id: TransferId,
    pub address: Address,
    pub asset: Asset,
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
    /// Shown to the payers and to the `address` that it names. It changes no balance in the head:
    /// the payers' `Spent` covers it. Those of a list share its number, and have a `place`.
    Withdrawal {
        number: u64,
        place: Option<u8>,
        reference: Vec<u8>,
        from: Vec<Address>,
        /// Whom the main ledger pays, once [`crate::Payees`] has named that.
        payee: Option<Address>,
    },
    /// In: what the address had set aside as the entry `offer`. It is not new money.
    Returned { entry: EntryId, reference: Vec<u8>, offer: EntryId },
    /// An offer is made. Its maker and its taker each have this movement, and neither's balance
    /// changes: the maker's `Spent` covers it.
    Offered { entry: EntryId, reference: Vec<u8>, maker: Address, offer: Box<Offer> },
    /// Likewise for an offer that a link from `by` has spent, of which the maker got `returned` back.
    OfferEnded { entry: EntryId, maker: Address, offer: Box<Offer>, by: Address, returned: u64 },
}

impl MovementKind {
    /// How many addresses, inputs and outputs it lists.
    pub fn listed(&self) -> usize {
        match self {
            Self::Received { from, .. } | Self::Withdrawal { from, .. } => from.len(),
            Self::Spent { inputs, outputs } => inputs.len() + outputs.len(),
            _ => 0,
        }
    }
}

impl Movement {
    pub fn entry(&self) -> Entry {
        Entry { amount: self.amount, address: self.address, asset: self.asset }
    }

    /// What this adds to the address's open offers, which count in its owner's total.
    pub fn change_in_offers(&self) -> i128 {
        match self.kind {
            MovementKind::Offered { maker, .. } if maker == self.address => self.amount.into(),
            MovementKind::OfferEnded { maker, .. } if maker == self.address => {
                -i128::from(self.amount)
            }
            _ => 0,
        }
    }

    /// What this adds to the address's balance of its asset.
    pub fn change(&self) -> i128 {
        match self.kind {
            MovementKind::Deposit { .. }
            | MovementKind::Received { .. }
            | MovementKind::Returned { .. } => self.amount.into(),
            MovementKind::Spent { .. } => -i128::from(self.amount),
            MovementKind::Withdrawal { .. }
            | MovementKind::Offered { .. }
            | MovementKind::OfferEnded { .. } => 0,
        }
    }
}

/// The party's movements of the coin, as a reader that knows no offers sees them. See [`Lens`].
pub fn movements(round: &AppliedRound, party: Party) -> impl Iterator<Item = Movement> + '_ {
    Lens::of(Asset::COIN).movements(round, party)
}

/// The party's movements in `round`: deposits, and then each transfer's debits and outputs.
pub(crate) fn all_movements(
    round: &AppliedRound,
    party: Party,
) -> impl Iterator<Item = Movement> + '_ {
    let mut walk = Walk::new(&round.header, &round.events);
    walk.count_back(count_withdrawals(&round.transfers));
    let deposits = walk.deposits(party).into_iter();
    deposits.chain(round.transfers.iter().flat_map(move |it| walk.transfer(party, it)))
}

pub(crate) fn count_withdrawals(transfers: &[AppliedTransfer]) -> u64 {
    transfers.iter().map(|it| it.transfer.body.view().withdrawal_numbers()).sum()
}

fn movement(
    header: &Header,
    step: u64,
    item: usize,
    id: TransferId,
    Entry { amount, address, asset }: Entry,
    kind: MovementKind,
) -> Movement {
    let position = step * STEP_POSITIONS + item as u64;
    let cursor = Cursor { snapshot: header.number, position };
    Movement { cursor, time_ms: header.time_ms, id, address, asset, amount, kind }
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
        let mut found = Vec::new();
        let mut add =
            |item, entry, kind| found.push(movement(header, step, item, *id, entry, kind));
        let own_parts = LazyCell::new(|| own_parts(debits, &body.outputs));
        let ended = debits.iter().find_map(|debit| debit.offer.as_deref());
        let sides = |offered: Entry, offer: &Offer, makers_item: usize, takers_item| {
            let both =
                [(makers_item, offered), (takers_item, Entry { address: offer.taker, ..offered })];
            both.into_iter().filter(|(_, side)| party.includes(&side.address))
        };

        for (item, debit) in debits.iter().enumerate() {
            if let Some(&(entry, offer)) = debit.offer.as_deref() {
                for (item, side) in sides(debit.entry, &offer, item, ENDED_OFFER_POSITION) {
                    let (maker, offer) = (debit.address, offer.into());
                    let by = body.link().map_or(maker, |link| link.from);
                    let returned = own_parts.iter().map(|it| it.returned).sum();
                    add(item, side, MovementKind::OfferEnded { entry, maker, offer, by, returned });
                }
            } else if party.includes(&debit.address) {
                let (inputs, outputs) = (body.money_inputs().to_vec(), body.outputs.clone());
                add(item, debit.entry, MovementKind::Spent { inputs, outputs });
            }
        }
        let list = body.view().makes_list().then(|| self.take_withdrawal_number());
        for (index, output) in body.outputs.iter().enumerate() {
            let items = [debits.len() + index, SECOND_PART_POSITION + index];
            let (made, reference) =
                (|| EntryId::of_output(*id, index), || output.reference.clone());
            if output.to_main_ledger {
                let number = list.unwrap_or_else(|| self.take_withdrawal_number());
                let (place, from) = (list.map(|_| index as u8), payers(body, debits, output));
                if from.iter().chain([&output.address]).any(|it| party.includes(it)) {
                    let kind = MovementKind::Withdrawal {
                        number,
                        place,
                        reference: reference(),
                        from,
                        payee: None,
                    };
                    add(items[0], output.entry(), kind);
                }
            } else if let Some(offer) = &output.offer {
                for (item, side) in sides(output.entry(), offer, items[0], items[1]) {
                    let (entry, reference, maker) = (made(), reference(), output.address);
                    let offer = offer.clone();
                    add(item, side, MovementKind::Offered { entry, reference, maker, offer });
                }
            } else if party.includes(&output.address) {
                let (entry, OwnPart { returned, change }) = (made(), own_parts[index]);
                // An offer's maker pays in only if the link is its own, and then nothing is new.
                let mut items = items.into_iter();
                let mut part = |amount, kind: &dyn Fn() -> MovementKind| {
                    if amount > 0
                        && let Some(item) = items.next()
                    {
                        add(item, Entry { amount, ..output.entry() }, kind());
                    }
                };
                let received = |is_change| {
                    let from = payers(body, debits, output);
                    MovementKind::Received { entry, reference: reference(), from, is_change }
                };
                part(output.amount - returned - change, &|| received(false));
                part(change, &|| received(true));
                if let Some(&(offer, _)) = ended {
                    part(returned, &|| MovementKind::Returned {
                        entry,
                        reference: reference(),
                        offer,
                    });
                }
            }
        }
        found.sort_by_key(|it| it.cursor);
        found
    }
}

/// What a taker does with an offer is its own payment. Only the taker is paid by the maker.
fn payers(body: &Body, debits: &[Debit], output: &Output) -> Vec<Address> {
    let of_its_asset = debits.iter().filter(|debit| debit.asset == output.asset);
    match body.link().map(|link| link.from) {
        None => of_its_asset.map(|debit| debit.address).collect(),
        Some(from) if from != output.address || output.to_main_ledger => vec![from],
        Some(from) => {
            vec![of_its_asset.map(|it| it.address).find(|it| *it != from).unwrap_or(from)]
        }
    }
}

/// What of an output is no new money to its address.
#[derive(Clone, Copy, Default)]
struct OwnPart {
    returned: u64,
    change: u64,
}

/// How much of each output only goes back to the maker of the offer that `body` ends.
pub fn returned_amounts(body: &Body) -> Vec<u64> {
    let ended = body.link().and_then(|link| link.takes.as_deref()).map(|it| Debit {
        entry: Entry { amount: it.amount, address: it.maker, asset: it.asset },
        offer: Some((it.entry, it.offer).into()),
    });
    own_parts(ended.as_slice(), &body.outputs).iter().map(|part| part.returned).collect()
}

/// One for each output.
fn own_parts(debits: &[Debit], outputs: &[Output]) -> Vec<OwnPart> {
    let mut parts = vec![OwnPart::default(); outputs.len()];
    for debit in debits {
        let is_back = |it: &Output| {
            (it.address, it.asset) == (debit.address, debit.asset) && !it.to_main_ledger
        };
        let mut left = debit.amount;
        // Wallets put change last.
        for (output, part) in outputs.iter().zip(&mut parts).rev().filter(|it| is_back(it.0)) {
            let amount = left.min(output.amount - part.returned - part.change);
            *if debit.offer.is_some() { &mut part.returned } else { &mut part.change } += amount;
            left -= amount;
        }
    }
    parts
}
