//! What a statement's last rows need to know besides its closing balance.

use headwater_format::{Header, TransferId, hash_of};
use jiff::Timestamp;

use crate::holder::Holder;

/// When the main ledger paid the head's balances out.
#[derive(Clone, Copy)]
pub enum PaidOut<'a> {
    NotYet,
    /// The final header, with the settlement's time.
    InPeriod(&'a Header),
    BeforePeriod,
}

#[derive(Clone, Copy)]
pub struct Ending<'a> {
    pub holder: &'a Holder,
    /// Those ends of the period that were given as times.
    pub times: [Option<Timestamp>; 2],
    pub paid_out: PaidOut<'a>,
}

impl Ending<'_> {
    /// No transfer of the head makes the payout, so it has a name of its own.
    pub fn payout_id(&self, header: &Header) -> TransferId {
        TransferId(hash_of("payout", &(header.head, self.holder.party())).0)
    }
}
