//! Calls from the nodes of a peer's group that do not lead. Each is welcomed, and may fetch once.
//!
//! Invariant: a peer has a bounded number of them, each for a bounded time.

use crate::config::LinkId;
use crate::interface::Effect;
use crate::outbox::Outbox;
use crate::timing::CALL_US;

/// Each of two followers may be trying its path, catching up and filling in history.
const MAX_GUESTS: usize = 6;
/// Between the ids of links to peers and those of links to mates.
const FIRST_CALL_LINK: LinkId = 1 << 62;

/// What a member that has no link to `peer` sends on, to have its node call that.
pub fn call_link(peer: usize) -> LinkId {
    FIRST_CALL_LINK + peer as LinkId
}

/// The peer to call with what is sent on this link, if it stands for one.
pub fn called_on(link: LinkId) -> Option<usize> {
    link.checked_sub(FIRST_CALL_LINK).and_then(|it| u8::try_from(it).ok()).map(usize::from)
}

struct Guest {
    link: LinkId,
    peer: usize,
    /// The last snapshot that it may fetch.
    last: u64,
    until_us: u64,
    has_asked: bool,
}

/// Oldest first.
#[derive(Default)]
pub struct Guests(Vec<Guest>);

impl Guests {
    pub fn admit(&mut self, link: LinkId, (peer, last): (usize, u64), out: &mut Outbox) {
        self.0.push(Guest { link, peer, last, until_us: out.now_us() + CALL_US, has_asked: false });
        if let Some(oldest) = self.0.iter().rev().filter(|it| it.peer == peer).nth(MAX_GUESTS) {
            self.send_away(oldest.link, out);
        }
    }

    pub fn has(&self, link: LinkId) -> bool {
        self.0.iter().any(|guest| guest.link == link)
    }

    pub fn last_for(&self, link: LinkId) -> u64 {
        self.0.iter().find(|guest| guest.link == link).map_or(u64::MAX, |guest| guest.last)
    }

    /// Whose guest it is, the first time that it asks.
    pub fn on_asked(&mut self, link: LinkId) -> Option<usize> {
        let guest = self.0.iter_mut().find(|guest| guest.link == link)?;
        (!std::mem::replace(&mut guest.has_asked, true)).then_some(guest.peer)
    }

    pub fn on_link_down(&mut self, link: LinkId) {
        self.0.retain(|guest| guest.link != link);
    }

    pub fn send_away(&mut self, link: LinkId, out: &mut Outbox) {
        if self.has(link) {
            self.on_link_down(link);
            out.push(Effect::Disconnect { link, why: "its call is over".to_owned() });
        }
    }

    pub fn send_away_overdue(&mut self, out: &mut Outbox) {
        while let Some(oldest) = self.0.first().filter(|it| out.reached_or_wake(it.until_us)) {
            self.send_away(oldest.link, out);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Now;

    #[test]
    fn a_peer_has_few_guests_for_a_short_time_and_each_asks_once() {
        let (mut guests, out) = (Guests::default(), &mut Outbox::new(Now::default()));
        guests.admit(0, (2, 0), out);
        (1..=100).for_each(|link| guests.admit(link, (1, 0), out));
        assert_eq!((guests.0.len(), out.take_effects().len()), (1 + MAX_GUESTS, 100 - MAX_GUESTS));
        assert_eq!([0, 0, 1].map(|link| guests.on_asked(link)), [Some(2), None, None]);
        out.set_now(Now { mono_us: CALL_US, ..Now::default() });
        guests.send_away_overdue(out);
        assert!(guests.0.is_empty());
    }
}
