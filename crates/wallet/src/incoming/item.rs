//! One item of an account's feed, as callers see it.

use std::num::NonZeroU32;

use headwater_book::old::Memo;
use headwater_client::service::{Offer, Outcome};
use headwater_format::{
    Address, EntryId, HeadId, Manifest, Offered, TransferId, Unit, hash_of, reference_text,
};
use headwater_store::{Cursor, Movement, MovementKind};
use serde::Serialize;
use serde_with::{DisplayFromStr, hex::Hex, serde_as, skip_serializing_none};

use crate::{Time, cursors};

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Deposit,
    Received,
    /// From a former address of the account, or from one that says it is. It may all be credited already.
    Sweep,
    /// No money, but snapshots whose history is gone. Only the webhook has these, as it cannot fail.
    Gap,
    /// No money either: an offer to the address, and the end of one that it made or could take.
    Offered,
    OfferEnded,
}

fn outcome(Offered { maker, amount, offer, .. }: Offered, by: Address, returned: u64) -> Outcome {
    match (offer.price, returned < amount) {
        _ if by == maker && offer.until.is_some() => Outcome::Lapsed,
        _ if by == maker => Outcome::Retracted,
        (Some(_), true) => Outcome::Accepted,
        (Some(_), false) => Outcome::Declined,
        (None, true) => Outcome::Captured,
        (None, false) => Outcome::Released,
    }
}

#[serde_as]
#[skip_serializing_none]
#[derive(Clone, Default, Serialize)]
struct Trade {
    offer: Option<Box<Offer>>,
    outcome: Option<Outcome>,
    #[serde_as(as = "Option<DisplayFromStr>")]
    returned: Option<u64>,
}

#[serde_as]
#[derive(Clone, Serialize)]
pub struct Incoming {
    /// No other has the same.
    pub entry: EntryId,
    account: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    sub: Option<NonZeroU32>,
    kind: Kind,
    #[serde_as(as = "DisplayFromStr")]
    amount: u64,
    /// None for the coin.
    #[serde(flatten)]
    unit: Option<Unit>,
    #[serde(flatten)]
    trade: Trade,
    from: Vec<Address>,
    reference: Option<String>,
    #[serde_as(as = "Hex")]
    reference_hex: Vec<u8>,
    transfer: TransferId,
    snapshot: u64,
    pub time: Time,
    /// It depends on the reader, so the feed fills it in.
    pub cursor: String,
    #[serde(skip)]
    pub at: Cursor,
    #[serde(skip)]
    pub address: Address,
}

impl Incoming {
    /// None for what is not new to the address. Only a round from before version 3 `has_memos`.
    /// Since then, a reference that reads like one is just its payer's choice.
    pub fn of(
        movement: Movement,
        (account, formers): (&str, &[Address]),
        manifest: &Manifest,
        has_memos: bool,
    ) -> Option<Self> {
        let Movement { cursor: at, time_ms, id: transfer, address, asset, amount, kind } = movement;
        let (mut trade, show) = (Trade::default(), |it| Some(Offer::new(it, manifest).into()));
        let (kind, entry, reference_hex, from) = match kind {
            MovementKind::Deposit { entry, .. } => (Kind::Deposit, entry, Vec::new(), Vec::new()),
            MovementKind::Received { entry, reference, from, is_change: false }
                if !(has_memos && Memo::is_loan(amount, &reference)) =>
            {
                // What a customer had at a former address, or in an earlier head, was credited there.
                let is_former = |it: &Address| {
                    (it.number == address.number)
                        && formers.iter().any(|former| former.account() == it.account())
                };
                let is_sweep = (has_memos && Memo::in_reference(&reference) == Some(Memo::Moved))
                    || from.iter().all(|it| *it == address || is_former(it))
                    || address.is_carried_by(&from);
                (if is_sweep { Kind::Sweep } else { Kind::Received }, entry, reference, from)
            }
            MovementKind::Offered { entry, reference, maker, offer } if maker != address => {
                trade.offer = show(Offered { entry, maker, asset, amount, offer: *offer });
                (Kind::Offered, entry, reference, vec![maker])
            }
            MovementKind::OfferEnded { entry, maker, offer, by, returned } => {
                let offered = Offered { entry, maker, asset, amount, offer: *offer };
                let outcome = Some(outcome(offered, by, returned));
                trade = Trade { offer: show(offered), outcome, returned: Some(returned) };
                let name = EntryId(hash_of("wallet offer's end", &(entry, address)).0);
                (Kind::OfferEnded, name, Vec::new(), vec![by])
            }
            _ => return None,
        };
        Some(Self {
            entry,
            account: account.into(),
            sub: NonZeroU32::new(address.number),
            kind,
            // So a reader that credits every item credits no offer.
            amount: if trade.offer.is_some() { 0 } else { amount },
            unit: (!asset.is_coin()).then(|| manifest.unit(asset)),
            trade,
            from,
            reference: reference_text(&reference_hex).map(Into::into),
            reference_hex,
            transfer,
            snapshot: at.snapshot,
            time: Time(time_ms),
            cursor: String::new(),
            at,
            address,
        })
    }

    pub fn is_sweep_from(&self, account: Address) -> bool {
        matches!(self.kind, Kind::Sweep) && self.from.iter().any(|it| it.account() == account)
    }

    /// The parts of a sweep of which `new` was never credited. They share a place in the feed, so the
    /// new money comes first: a reader that stops between them misses nothing that it must credit.
    pub fn with_new_money(mut self, new: u64) -> impl Iterator<Item = Self> {
        let amount = new.min(self.amount);
        let received = (amount > 0).then(|| {
            let entry = EntryId(hash_of("wallet sweep's surplus", &self.entry).0);
            Self { entry, kind: Kind::Received, amount, ..self.clone() }
        });
        self.amount -= amount;
        let rest = (amount == 0 || self.amount > 0).then_some(self);
        received.into_iter().chain(rest)
    }

    /// Stands for what came in from `at` on, and before the snapshot `first`, which was no later than `time`.
    pub fn gap(
        (account, address): (&str, Address),
        at: Cursor,
        (first, time): (u64, Time),
        head: HeadId,
    ) -> Self {
        let name = hash_of("wallet gap", &(head, address, at.snapshot, first)).0;
        Self {
            entry: EntryId(name),
            account: account.into(),
            sub: None,
            kind: Kind::Gap,
            amount: 0,
            unit: None,
            trade: Trade::default(),
            from: Vec::new(),
            reference: None,
            reference_hex: Vec::new(),
            transfer: TransferId(name),
            snapshot: at.snapshot.max(1),
            time,
            cursor: cursors::write_incoming(Cursor::start_of(first), head),
            at,
            address,
        }
    }

    /// The narrowest reader that gets it: whether that has asked for other assets, and for offers.
    pub fn sort(&self) -> (bool, bool) {
        (self.unit.is_some(), self.trade.offer.is_some())
    }

    /// The `type` of its post.
    pub fn event(&self) -> &'static str {
        match self.kind {
            Kind::Offered => "offer.made",
            Kind::OfferEnded => "offer.ended",
            // A receiver that knows only the coin must not take it for that.
            Kind::Deposit | Kind::Received if self.unit.is_some() => "asset.incoming",
            Kind::Deposit | Kind::Received => "payment.incoming",
            Kind::Sweep => "account.swept",
            Kind::Gap => "history.gone",
        }
    }
}
