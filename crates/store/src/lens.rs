//! What a reader of movements has asked to see. No program then credits an asset that it does not know.

use headwater_format::{AppliedRound, Asset};

use crate::movement::all_movements;
use crate::{Movement, MovementKind, Party};

/// Through any lens, the changes of an address in one asset add up to its balance.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Lens {
    /// None for every asset.
    pub asset: Option<Asset>,
    pub offers: bool,
}

impl Lens {
    pub const ALL: Self = Self { asset: None, offers: true };

    /// With no offers.
    pub const fn of(asset: Asset) -> Self {
        Self { asset: Some(asset), offers: false }
    }

    /// The party's movements in `round`: deposits, and then each transfer's debits and outputs.
    pub fn movements(self, round: &AppliedRound, party: Party) -> impl Iterator<Item = Movement> {
        all_movements(round, party).filter_map(move |mut it| self.show(&mut it).then_some(it))
    }

    /// Takes out of it what is not asked for. False if that is all of it.
    pub fn show(self, movement: &mut Movement) -> bool {
        let is_asked = |asset| self.asset.is_none_or(|asked| asked == asset);
        match &mut movement.kind {
            MovementKind::Spent { outputs, .. } => {
                outputs.retain(|it| is_asked(it.asset) && (self.offers || it.offer.is_none()));
            }
            _ if self.offers => {}
            MovementKind::Offered { .. } | MovementKind::OfferEnded { .. } => return false,
            // Of the kinds that this reader knows, that is the one which is in, and not new.
            MovementKind::Returned { entry, reference, .. } => {
                let (entry, reference, from) =
                    (*entry, std::mem::take(reference), vec![movement.address]);
                movement.kind = MovementKind::Received { entry, reference, from, is_change: true };
            }
            _ => {}
        }
        is_asked(movement.asset)
    }
}
