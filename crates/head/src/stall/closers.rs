//! Why peers have said that they close. The ledger does not record that, so the log does.

use headwater_api::{CloseReason, Closer};
use headwater_format::{decode, encode};
use headwater_store::{Record, Summary};

use crate::outbox::Outbox;

#[derive(Default)]
pub(crate) struct Closers(Vec<Closer>);

impl Closers {
    pub fn of(facts: &Summary) -> Self {
        Self(facts.closers.as_deref().and_then(|it| decode(it).ok()).unwrap_or_default())
    }

    pub fn reason_of(&self, member: usize) -> Option<CloseReason> {
        self.0.iter().find(|it| it.member == member).map(|it| it.why)
    }

    /// Only a peer's first word is kept, so that it cannot fill the log.
    pub fn note(&mut self, member: usize, why: CloseReason, out: &mut Outbox) {
        if self.reason_of(member).is_none() {
            self.0.push(Closer { member, why });
            out.append(Record::Closers(encode(&self.0)));
        }
    }
}
