//! What each member owns of each asset, and what all other owners do together.

use headwater_format::{Asset, Header};

use crate::records::{OTHERS, OwnerRecord};

/// The coin comes first. An asset stays, once the head has held it.
pub struct Totals(Vec<(Asset, [u64; OTHERS as usize + 1])>);

impl Default for Totals {
    fn default() -> Self {
        Self(vec![(Asset::COIN, [0; _])])
    }
}

impl Totals {
    #[inline]
    pub fn add(&mut self, owner: &OwnerRecord, amount: u64) {
        let row = self.0.iter().position(|(asset, _)| asset.0 == owner.asset.get()).unwrap_or_else(
            || {
                self.0.push((Asset(owner.asset.get()), [0; _]));
                self.0.len() - 1
            },
        );
        let total = &mut self.0[row].1[owner.member.get() as usize];
        *total = total.wrapping_add(amount);
    }

    pub fn write(&self, members: usize, header: &mut Header) {
        for &(asset, totals) in &self.0 {
            let totals = (totals[..members].to_vec(), totals[OTHERS as usize]);
            if asset.is_coin() {
                (header.member_totals, header.other_owners.total) = totals;
            } else {
                let row = header.asset_mut(asset);
                (row.member_totals, row.other_total) = totals;
            }
        }
    }
}
