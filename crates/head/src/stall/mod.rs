//! Whatever a member owes and withholds is a stall in its name. These parts find the debts that
//! no round shows, and keep an honest member from being blamed for another's.

mod heights;
mod proposals;
mod reminders;
mod silence;
mod standings;

use heights::OwedHeights;
use proposals::OwedProposals;
use reminders::Reminders;
pub(crate) use silence::{QUIET_US, Silence};
use standings::Standings;

pub(crate) struct Stalls {
    pub heights: OwedHeights,
    pub proposals: OwedProposals,
    pub reminders: Reminders,
    pub silence: Silence,
    pub standings: Standings,
}

impl Stalls {
    pub fn new(members: usize) -> Self {
        let (heights, proposals, reminders) = Default::default();
        Self {
            heights,
            proposals,
            reminders,
            silence: Silence::new(members),
            standings: Standings::new(members),
        }
    }
}
