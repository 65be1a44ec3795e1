//! Finishes the rounds that a release before 0.8 left open. Nothing else in a voter knows of them.
//!
//! Such a round must come out as it did for the members that ran it before the upgrade, because
//! they may have signed it. Its seals alone do not show how: release 0.5 gave version 1 to a round
//! with a single such seal, and later ones did not. So those members say it in their greetings, and
//! nobody runs a round before every peer has greeted it.

#[cfg(test)]
mod tests;

use headwater_format::{Header, Parcel, next_ledger_height, sealed_version};

use crate::message::Message;
use crate::votes::Votes;

#[derive(Default)]
pub(super) struct OldRounds {
    /// The last open round that some peer says that it has run in version 1.
    version_1_through: u64,
}

impl OldRounds {
    pub fn greeting(votes: &Votes) -> Option<Message> {
        let last = votes.signing().rounds().take_while(|round| round.header.is_v1()).last()?;
        Some(Message::RanInVersion1 { through: last.header.number })
    }

    pub fn on_told(&mut self, through: u64) {
        self.version_1_through = self.version_1_through.max(through);
    }

    /// A header with the version and the height that the round after `previous` must keep, if any.
    /// A liar gains nothing by its word, as no round with a seal of this release is among them.
    pub fn pattern(&self, previous: &Header, parcels: &[Parcel]) -> Option<Header> {
        let seals = parcels.iter().map(|parcel| &parcel.seal);
        let could_have =
            sealed_version(seals.clone()) < 3 && seals.clone().any(|it| it.version.number() == 1);
        let ledger_height = next_ledger_height(previous.ledger_height, seals);
        (could_have && previous.number < self.version_1_through)
            .then(|| Header { ledger_height, ..previous.clone() })
    }
}
