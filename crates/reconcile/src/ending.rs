//! What a statement's last rows need to know besides its closing balance.

use headwater_format::{Header, LifeId, TransferId, hash_of};
use jiff::Timestamp;

use crate::holder::Holder;
use crate::lines::Line;

/// Stands for a settlement's time that nobody can tell. It is past every date, so it is shown as none.
pub const UNKNOWN_MS: u64 = u64::MAX - 1;

pub fn undated_settlement(last: &Header) -> String {
    format!(
        "nothing at hand says when the head was paid out: set --ledger or HEADWATER_LEDGER_URL, add \
         --own-member if your own firm saved the archive with a ledger, or end before the payout with --to {}",
        last.number
    )
}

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
    /// The settlement pays only members. Any other owner waits for its page.
    pub is_of_member: bool,
    pub life: LifeId,
}

impl Ending<'_> {
    /// No transfer of the head makes the payout, so it has a name of its own.
    pub fn payout(&self, balance: i128) -> Line {
        let (party, kind) =
            (self.holder.party(), if self.is_of_member { "paid_out" } else { "claimable" });
        let id = TransferId(hash_of("payout", &(self.life, party)).0);
        Line { kind, ..Line::of_payout(id, party, balance) }
    }
}
