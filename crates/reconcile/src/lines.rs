//! A round's movements as a bookkeeper sees them: one line for each payment, and none for change.

use headwater_format::{Address, AppliedRound, Asset, Offered, Output, TransferId};
use headwater_store::{Lens, Movement, MovementKind, Party, Payees};

pub struct Line {
    pub kind: &'static str,
    /// The transfer, or the deposit.
    pub id: TransferId,
    /// Which of the transfer's withdrawals it is, as each may have an order of its own. Otherwise 0.
    pub place: usize,
    pub address: Address,
    pub counterparties: Vec<Address>,
    /// What it adds to the balance.
    pub amount: i128,
    pub reference: Vec<u8>,
    /// It changes what the address has in open offers, and not its balance.
    pub is_of_offers: bool,
    /// Another address ended an offer by this transfer, so the order behind it is that one's.
    pub is_by_other_side: bool,
}

impl Line {
    /// The settlement has paid the party's `balance` to its owner.
    pub fn of_payout(id: TransferId, party: Party, balance: i128) -> Self {
        let address = match party {
            Party::Address(address) | Party::Account(address) => address,
            Party::Owner(owner) => Address::owner_only(owner),
            Party::Everyone => unreachable!("a statement has a holder"),
        };
        Self {
            kind: "paid_out",
            id,
            place: 0,
            address,
            counterparties: vec![Address::owner_only(address.owner)],
            amount: -balance,
            reference: Vec::new(),
            is_of_offers: false,
            is_by_other_side: false,
        }
    }
}

/// For each transfer and address, their amounts add up to the change in that address's balance. An
/// owner's total counts its open offers too, so only its lines show those.
///
/// They are those of the first of `rounds`. The rest are the checked ones after it.
pub fn lines(rounds: &[AppliedRound], party: Party, asset: Asset) -> Vec<Line> {
    let lens = Lens { asset: Some(asset), offers: true };
    let (payees, mut lines) = (Payees::of_first(rounds), Vec::new());
    let all: Vec<_> = lens.movements(&rounds[0], party).map(|it| payees.name(it)).collect();
    for transfer in all.chunk_by(|one, next| one.id == next.id) {
        let (mut payers, mut places) = (Vec::new(), 0..);
        let ended_by = transfer.iter().find_map(|it| match it.kind {
            MovementKind::OfferEnded { by, .. } => Some(by),
            _ => None,
        });
        for movement @ Movement { id, address, kind, .. } in transfer {
            let (id, address, change) = (*id, *address, movement.change());
            let in_offers =
                if let Party::Owner(_) = party { movement.change_in_offers() } else { 0 };
            let is_of_offers = in_offers != 0;
            let mut line = |kind, counterparties, amount, reference: &[u8]| {
                let reference = reference.into();
                lines.push(Line {
                    kind,
                    id,
                    place: (kind == "withdrawal").then(|| places.next()).flatten().unwrap_or(0),
                    address,
                    counterparties,
                    amount,
                    reference,
                    is_of_offers,
                    is_by_other_side: ended_by.is_some_and(|by| by != address),
                });
            };
            match kind {
                MovementKind::Deposit { .. } => line("deposit", vec![], change, &[]),
                MovementKind::Received { reference, from, is_change, .. }
                    if !payers.contains(&address) && !is_change =>
                {
                    let kind = if address.is_carried_by(from) { "moved" } else { "received" };
                    line(kind, from.clone(), change, reference);
                }
                MovementKind::Returned { reference, .. } => {
                    line("returned", vec![], change, reference)
                }
                MovementKind::Offered { offer, reference, .. } if is_of_offers => {
                    line("offered", vec![offer.taker], in_offers, reference);
                }
                MovementKind::OfferEnded { offer, .. } if is_of_offers => {
                    line("offer_ended", vec![offer.taker], in_offers, &[]);
                }
                MovementKind::Spent { outputs, .. } if change != 0 => {
                    let is_back = |it: &&Output| {
                        it.address == address && !it.to_main_ledger && it.offer.is_none()
                    };
                    let (back, away): (Vec<_>, Vec<_>) = outputs.iter().partition(is_back);
                    if sum(outputs) == -change {
                        let mut payees =
                            transfer.iter().map(Movement::payees).filter(|it| !it.is_empty());
                        for it in away {
                            let (kind, others) = match &it.offer {
                                Some(offer) => ("offered", vec![offer.taker]),
                                None if it.to_main_ledger => {
                                    ("withdrawal", payees.next().expect("its payer sees each"))
                                }
                                None => ("paid", vec![it.address]),
                            };
                            line(kind, others, -sum([it]), &it.reference);
                        }
                        continue;
                    }
                    // An offer has paid for the rest, and what came of that has lines of its own.
                    if transfer.iter().any(|it| matches!(it.kind, MovementKind::OfferEnded { .. }))
                    {
                        let is_change = |it: &&Movement| {
                            matches!(it.kind, MovementKind::Received { is_change: true, .. })
                        };
                        let paid = change
                            + transfer.iter().filter(is_change).map(Movement::change).sum::<i128>();
                        if paid != 0 {
                            line("paid", away.iter().map(|it| it.address).collect(), paid, &[]);
                        }
                        continue;
                    }
                    payers.push(address);
                    // With several payers, nothing says who paid which output. So none of this is
                    // `received`: the address may have paid it itself.
                    let (bare, noted): (Vec<_>, Vec<_>) =
                        back.into_iter().partition(|it| it.reference.is_empty());
                    for it in noted {
                        line("pooled", vec![], sum([it]), &it.reference);
                    }
                    let rest = change + sum(bare);
                    if rest != 0 {
                        line("pooled", vec![], rest, &[]);
                    }
                }
                _ => {}
            }
        }
    }
    lines
}

/// For an offer that the settlement gave back. No transfer did, so they have the offer's own id.
pub fn lines_at_end(offered: &Offered, party: Party) -> impl Iterator<Item = Line> {
    let line = |kind, counterparties, amount| Line {
        place: 0,
        kind,
        id: TransferId(offered.entry.0),
        address: offered.maker,
        counterparties,
        amount,
        reference: Vec::new(),
        is_of_offers: amount < 0,
        is_by_other_side: false,
    };
    let amount = i128::from(offered.amount);
    let ended = matches!(party, Party::Owner(_))
        .then(|| line("offer_ended", vec![offered.offer.taker], -amount));
    ended.into_iter().chain([line("returned", vec![], amount)])
}

fn sum<'a>(outputs: impl IntoIterator<Item = &'a Output>) -> i128 {
    outputs.into_iter().map(|it| i128::from(it.amount)).sum()
}
