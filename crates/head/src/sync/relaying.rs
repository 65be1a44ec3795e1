//! A leader speaks for its whole group, so it asks its mates for the history that it lacks before it
//! tells a peer so.
//!
//! Invariant: one request is under way at a time, and each peer has at most a few in the queue.

use std::collections::VecDeque;

use headwater_store::Offer;

use super::Mate;
use crate::config::LinkId;
use crate::interface::Effect;
use crate::message::{Fetch, Found, Message};
use crate::notice::Notice;
use crate::outbox::Outbox;
use crate::timing::OFFER_TIMEOUT_US;

/// The peer is still waiting after both mates have taken this long.
const MATE_TIMEOUT_US: u64 = OFFER_TIMEOUT_US / 3;
/// One for each node of a peer's group.
const MAX_QUEUED: usize = 3;

/// Who waits for the reply to a fetch.
pub(super) struct Asker {
    pub link: LinkId,
    pub asked: Fetch,
    pub is_guest: bool,
    pub is_mate: bool,
}

impl Asker {
    pub fn reply(self, found: Found, out: &mut Outbox) {
        let Self { link, asked, is_guest, is_mate } = self;
        let with = |found| match is_guest {
            true => Message::Served { asked, found },
            false => Message::Fetched { asked, found },
        };
        let mut message = with(found);
        // The asker would drop the link, with the votes on it.
        if !is_mate && !message.fits() {
            out.notify(Notice::CannotServe(format!("{asked:?} is too long for a message")));
            message = with(Found::Nothing);
        }
        out.push(Effect::Send { links: vec![link], message });
    }
}

struct Relay {
    peer: usize,
    asker: Asker,
    /// The best answer so far.
    offer: Offer,
    next_mate: usize,
    /// The link of the mate that was asked last, and when, until it answers.
    awaited: Option<(LinkId, u64)>,
}

#[derive(Default)]
pub(crate) struct Relaying {
    queue: VecDeque<Relay>,
}

impl Relaying {
    /// `offer` is this node's own, which says that it lacks the rounds.
    pub(super) fn push(&mut self, peer: usize, asker: Asker, offer: Offer, out: &mut Outbox) {
        if self.queue.iter().filter(|relay| relay.peer == peer).count() >= MAX_QUEUED {
            return asker.reply(Found::History(Offer::Later), out);
        }
        self.queue.push_back(Relay { peer, asker, offer, next_mate: 0, awaited: None });
    }

    /// Once the head has ended, a mate that is out of reach may never return.
    pub fn advance(&mut self, mates: &[Mate], has_ended: bool, out: &mut Outbox) {
        while let Some(relay) = self.queue.front_mut() {
            if let Some((link, at_us)) = relay.awaited {
                let is_linked = mates.iter().any(|mate| mate.link == Some(link));
                if is_linked && !out.reached_or_wake(at_us + MATE_TIMEOUT_US) {
                    return;
                }
                (relay.awaited, relay.offer) = (None, Offer::Later);
            }
            let mate =
                mates.get(relay.next_mate).filter(|_| !matches!(relay.offer, Offer::Part(_)));
            relay.next_mate += 1;
            match mate.map(|mate| mate.link) {
                Some(Some(link)) => {
                    out.push(Effect::Send {
                        links: vec![link],
                        message: Message::Fetch(relay.asker.asked),
                    });
                    relay.awaited = Some((link, out.now_us()));
                }
                Some(None) if has_ended => {}
                Some(None) => relay.offer = Offer::Later,
                None => {
                    let Relay { asker, offer, .. } = self.queue.pop_front().expect("it is first");
                    asker.reply(Found::History(offer), out);
                }
            }
        }
    }

    pub fn on_fetched(&mut self, link: LinkId, asked: Fetch, found: &Found) {
        let is_for =
            |it: &&mut Relay| it.asker.asked == asked && it.awaited.is_some_and(|it| it.0 == link);
        let Some(relay) = self.queue.front_mut().filter(is_for) else { return };
        relay.awaited = None;
        match found {
            Found::History(Offer::Nothing | Offer::Gone) => {}
            Found::History(offer) => relay.offer = offer.clone(),
            _ => relay.offer = Offer::Later,
        }
    }
}
