//! How a head turns from one manifest to the next: from its rounds' seals and ledger events to
//! its headers' `changing` and manifest. See `journal/amendments.md`.

use crate::{Changing, Hash, Header, HeaderVersion, Manifest};

impl Changing {
    /// Whether only rounds stand before the next step, so that an idle head must run empty ones.
    pub fn wants_rounds(self) -> bool {
        matches!(self, Self::Agreed { .. } | Self::Turning { .. })
    }
}

impl Header {
    /// The new manifest's hash, if this is the last header of the old one.
    pub fn turns_to(&self) -> Option<Hash> {
        match self.changing()? {
            Changing::Turning { next, round } if round <= self.number.saturating_add(1) => {
                Some(next)
            }
            _ => None,
        }
    }

    /// Makes this the start of the first header under `new`. The totals follow their members: a
    /// joiner's are zero, and a leaver's are for the caller to put elsewhere.
    pub fn turn(&mut self, old: &Manifest, new: &Manifest) {
        let reseat = |totals: &mut Vec<u64>| {
            let total_of = |key| old.member_funded_by(key).map_or(0, |place| totals[place]);
            *totals = new.funds_keys().iter().map(total_of).collect();
        };
        reseat(&mut self.member_totals);
        if let HeaderVersion::V3 { manifest, edition, changing, assets, .. } = &mut self.version {
            (*manifest, *edition) = (new.hash(), new.edition());
            *changing = Some(Box::new(Changing::Retiring));
            assets.iter_mut().for_each(|row| reseat(&mut row.member_totals));
        }
    }
}
