//! Answers peers and mates that fetch rounds or checkpoints.
//!
//! Invariant: each peer has a bounded number of reads running, however many links it makes.

use std::collections::BTreeMap;
use std::io;

use headwater_store::Offer;

use super::guests::Guests;
use super::joiners::Joiners;
use super::relaying::{Asker, Relaying};
use crate::config::LinkId;
use crate::interface::Effect;
use crate::jobs::Task;
use crate::links::Links;
use crate::message::{Fetch, Found, Message, Offence};
use crate::notice::Notice;
use crate::outbox::Outbox;
use crate::sizes::MAX_BALLAST_BYTES;

/// An honest peer waits for each reply, but asks again after a time-out.
const MAX_RUNNING_FETCHES: usize = 8;

#[derive(Default)]
pub(crate) struct Serving {
    /// By peer. Mates and joiners have none, and count as one.
    running: BTreeMap<Option<usize>, usize>,
    pub guests: Guests,
    pub joiners: Joiners,
    pub relaying: Relaying,
}

impl Serving {
    pub fn on_fetch(
        &mut self,
        peer: Option<usize>,
        link: LinkId,
        asked: Fetch,
        out: &mut Outbox,
    ) -> Result<(), Offence> {
        let (last, unwritten) = (self.guests.last_for(link), out.stuck_rounds());
        self.run(peer, Task::Serve { peer, link, asked, last, unwritten }, out)
    }

    /// The task's result must go to [`Self::on_served`].
    pub fn run(
        &mut self,
        peer: Option<usize>,
        task: Task,
        out: &mut Outbox,
    ) -> Result<(), Offence> {
        let running = self.running.entry(peer).or_default();
        if *running >= MAX_RUNNING_FETCHES {
            return Err("it asked for too much history at once");
        }
        *running += 1;
        out.run(task);
        Ok(())
    }

    /// On a link that is no peer's own.
    pub fn on_guests_message(&mut self, link: LinkId, message: Message, out: &mut Outbox) {
        match (self.guests.on_asked(link), message) {
            (Some(peer), Message::Fetch(asked))
                if self.on_fetch(Some(peer), link, asked, out).is_ok() => {}
            (Some(_), Message::Ballast { due_us, wanted: wanted @ ..=MAX_BALLAST_BYTES, .. }) => {
                let message =
                    Message::Ballast { due_us, bytes: vec![0; wanted as usize], wanted: 0 };
                out.push(Effect::Send { links: vec![link], message })
            }
            _ => self.guests.send_away(link, out),
        }
    }

    /// It takes the link for a peer's, and so sends much that is of no use yet.
    pub fn on_joiners_message(&mut self, link: LinkId, message: Message, out: &mut Outbox) {
        match message {
            Message::Fetch(asked) => _ = self.on_fetch(None, link, asked, out),
            Message::Level => self.joiners.on_level(link),
            Message::Ping(sent_us) => {
                out.push(Effect::Send { links: vec![link], message: Message::Pong(sent_us) })
            }
            _ => {}
        }
    }

    pub fn on_served(
        &mut self,
        (peer, link): (Option<usize>, LinkId),
        asked: Fetch,
        found: io::Result<Found>,
        links: &Links,
        out: &mut Outbox,
    ) {
        *self.running.entry(peer).or_default() -= 1;
        let found = found.unwrap_or_else(|error| {
            out.notify(Notice::CannotServe(error.to_string()));
            Found::Nothing
        });
        let is_mate = peer.is_none() && !self.joiners.has(link);
        let asker = Asker { link, asked, is_guest: self.guests.has(link), is_mate };
        match (peer, found) {
            (Some(peer), _) if !asker.is_guest && links.link_to(peer) != Some(link) => {}
            (Some(peer), Found::History(lack @ (Offer::Nothing | Offer::Gone))) => {
                self.relaying.push(peer, asker, lack, out);
            }
            (_, found) => asker.reply(found, out),
        }
    }
}
