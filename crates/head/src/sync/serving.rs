//! Answers peers that fetch rounds or checkpoints.
//!
//! Invariant: each peer has a bounded number of reads running, however many links it makes.

use std::io;

use headwater_format::limits::MAX_MEMBERS;

use crate::config::LinkId;
use crate::interface::Effect;
use crate::jobs::Task;
use crate::links::Links;
use crate::message::{Fetch, Found, Message, Offence};
use crate::notice::Notice;
use crate::outbox::Outbox;

/// An honest peer waits for each reply, but asks again after a time-out.
const MAX_RUNNING_FETCHES: usize = 8;

#[derive(Default)]
pub(crate) struct Serving {
    running: [usize; MAX_MEMBERS],
}

impl Serving {
    pub fn on_fetch(
        &mut self,
        peer: usize,
        link: LinkId,
        asked: Fetch,
        out: &mut Outbox,
    ) -> Result<(), Offence> {
        if self.running[peer] >= MAX_RUNNING_FETCHES {
            return Err("it asked for too much history at once");
        }
        self.running[peer] += 1;
        out.run(Task::Serve { peer, link, asked });
        Ok(())
    }

    pub fn on_served(
        &mut self,
        (peer, link): (usize, LinkId),
        asked: Fetch,
        found: io::Result<Found>,
        links: &Links,
        out: &mut Outbox,
    ) {
        self.running[peer] -= 1;
        let found = found.unwrap_or_else(|error| {
            out.notify(Notice::CannotServe(error.to_string()));
            Found::Nothing
        });
        if links.is_own_group(peer) || links.link_to(peer) == Some(link) {
            out.push(Effect::Send {
                links: vec![link],
                message: Message::Fetched { asked, found },
            });
        }
    }
}
