//! Movements as a feed lists them. A node writes them so, and a client checks them so.

use std::collections::BTreeSet;

use headwater_api::{Payment, PaymentKind};
use headwater_format::Manifest;

use crate::{Cursor, Movement, MovementKind};

/// A reader that has not asked for them may be unable to parse their addresses, and anyone can pay
/// it from one. So another party's sub-account shows as its account.
pub fn hide_sub_accounts(movements: &mut Vec<Movement>) {
    movements.retain(|movement| !movement.address.is_sub_account());
    for movement in movements {
        match &mut movement.kind {
            MovementKind::Spent { outputs, .. } => {
                outputs.iter_mut().for_each(|it| it.address = it.address.account());
            }
            MovementKind::Received { from, .. } | MovementKind::Withdrawal { from, .. } => {
                let mut named = BTreeSet::new();
                from.iter_mut().for_each(|payer| *payer = payer.account());
                from.retain(|payer| named.insert(*payer));
            }
            // A reader of offers knows sub-accounts, and must pay the maker's exact address.
            _ => {}
        }
    }
}

pub fn payment(
    Movement { cursor, time_ms, id, address, asset, amount, kind }: Movement,
    manifest: &Manifest,
    written: impl Fn(Cursor) -> String,
) -> Payment {
    let kind = match kind {
        MovementKind::Deposit { number, entry } => PaymentKind::Deposit { number, entry },
        MovementKind::Received { entry, reference, is_change: true, .. } => {
            PaymentKind::Change { entry, reference }
        }
        MovementKind::Received { entry, reference, from, .. } => {
            PaymentKind::Received { entry, reference, from }
        }
        MovementKind::Spent { inputs, outputs } => PaymentKind::Spent { inputs, outputs },
        MovementKind::Withdrawal { number, place, reference, from, .. } => {
            PaymentKind::Withdrawal { number, place, reference, from }
        }
        MovementKind::Returned { entry, reference, offer } => {
            PaymentKind::Returned { entry, reference, offer }
        }
        MovementKind::Offered { entry, reference, maker, offer } => {
            PaymentKind::Offered { entry, reference, maker, offer }
        }
        MovementKind::OfferEnded { entry, maker, offer, by, returned } => {
            PaymentKind::OfferEnded { entry, maker, offer, by, returned }
        }
    };
    let unit = (!asset.is_coin()).then(|| manifest.unit(asset));
    let (snapshot, cursor) = (cursor.snapshot, written(cursor.after()));
    Payment { cursor, snapshot, time_ms, id, address, amount, unit, kind }
}
