//! Whose calls this node's member is working on. It gets tickets of its own for them, since those
//! of three nodes may be the same.

use std::collections::BTreeMap;

use headwater_format::Answer;
use headwater_head::{Event, LinkId, Ticket};

use crate::calls::Calling;

/// The link to the node that took the call, or None for this one.
pub(crate) type Origin = Option<LinkId>;

/// For a request whose reply is dropped.
pub(crate) const NOBODY: Ticket = 0;

#[derive(Default)]
pub(crate) struct Callers {
    next: Ticket,
    open: BTreeMap<Ticket, (Origin, Ticket)>,
    /// Those that only ask this node's own history.
    recalls: BTreeMap<Ticket, (Origin, Ticket)>,
}

impl Callers {
    pub fn admit(&mut self, origin: Origin, calling: Calling) -> Event {
        let mut own = |ticket| {
            self.next += 1;
            self.open.insert(self.next, (origin, ticket));
            self.next
        };
        match calling {
            Calling::Submit { transfers, sender } => {
                let transfers =
                    transfers.into_iter().map(|(ticket, bytes)| (own(ticket), bytes)).collect();
                Event::Submit { transfers, sender }
            }
            Calling::Request(ticket, request) => Event::Request { ticket: own(ticket), request },
            Calling::Order(ticket, order) => Event::Order { ticket: own(ticket), order },
        }
    }

    pub fn admit_recall(&mut self, origin: Origin, ticket: Ticket) -> Ticket {
        self.next += 1;
        self.recalls.insert(self.next, (origin, ticket));
        self.next
    }

    pub fn take_recall(&mut self, own: Ticket) -> Option<(Origin, Ticket)> {
        self.recalls.remove(&own)
    }

    pub fn sort(
        &mut self,
        answers: Vec<(Ticket, Answer)>,
    ) -> BTreeMap<Origin, Vec<(Ticket, Answer)>> {
        let mut sorted = BTreeMap::<_, Vec<_>>::new();
        for (own, answer) in answers {
            let caller = match answer {
                Answer::Pending => self.open.get(&own).copied(),
                _ => self.open.remove(&own),
            };
            if let Some((origin, ticket)) = caller {
                sorted.entry(origin).or_default().push((ticket, answer));
            }
        }
        sorted
    }

    pub fn take(&mut self, own: Ticket) -> Option<(Origin, Ticket)> {
        self.open.remove(&own)
    }

    /// Forgets a call of this node's own, and returns the member's ticket for it.
    pub fn take_back(&mut self, ticket: Ticket) -> Option<Ticket> {
        self.open.extract_if(.., |_, caller| *caller == (None, ticket)).next().map(|it| it.0)
    }

    /// The member has changed its role, and dropped them.
    pub fn forget_all(&mut self) {
        self.open.clear();
        self.recalls.clear();
    }
}
