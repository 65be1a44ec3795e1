//! Whatever a member owes and withholds is a stall in its name. These parts find the debts that
//! no round shows, and keep an honest member from being blamed for another's.

mod proposals;
mod reminders;
mod standings;

use proposals::OwedProposals;
use reminders::Reminders;
use standings::Standings;

pub(crate) struct Stalls {
    pub proposals: OwedProposals,
    pub reminders: Reminders,
    pub standings: Standings,
}

impl Stalls {
    pub fn new(members: usize) -> Self {
        let (proposals, reminders) = Default::default();
        Self { proposals, reminders, standings: Standings::new(members) }
    }
}
