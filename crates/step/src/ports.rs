//! All that the step asks of the member that runs it.

use std::sync::Arc;

use headwater_format::{Certificate, Claim, Hold};

use crate::checks::Unchecked;
use crate::message::Message;

/// Rises in the order in which connections were accepted or made.
pub type LinkId = u64;

/// A place in the log. Whatever a record backs must wait until its place is durable.
/// The default is the start, and so stands for what an earlier process wrote.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogPosition(pub u64);

pub enum Record {
    /// Of a round in the log.
    Certified(Arc<Certificate>),
    /// Ahead of the log.
    Best(Arc<Certificate>),
    /// Every member's.
    Holds(Vec<Hold>),
}

pub enum Effect {
    /// While it is paused, no more bulk data is to be read from the link.
    Reading {
        link: LinkId,
        is_paused: bool,
    },
    /// The result goes to [`Lanes::on_checked`](crate::Lanes::on_checked).
    CheckChunks {
        chunks: Vec<Unchecked>,
        is_light: bool,
    },
    /// The places of the false ones go to [`Tally::on_votes_checked`](crate::Tally::on_votes_checked).
    CheckVotes(Vec<Claim>),
    /// Clients may be told of this snapshot.
    Saved(u64),
    /// The head has ended on this snapshot, below one that was called saved.
    Undone {
        snapshot: u64,
    },
    OtherVersionSigned {
        peer: usize,
        number: u64,
    },
}

/// The member's clocks, its log, and where effects go.
pub trait Out {
    fn now_us(&self) -> u64;

    fn wall_ms(&self) -> u64;

    fn wake_by(&mut self, at_us: u64);

    fn send(&mut self, links: Vec<LinkId>, message: Message);

    fn push(&mut self, effect: Effect);

    fn append(&mut self, record: Record) -> LogPosition;

    fn is_durable(&self, position: LogPosition) -> bool;

    /// What must happen with or without its record should wait no longer.
    fn cannot_write(&self) -> bool;

    /// Whether the time `at_us` has come. If not, the member wakes then.
    #[must_use]
    fn reached_or_wake(&mut self, at_us: u64) -> bool;
}

/// The one live link to each peer.
pub trait Peers {
    fn link_to(&self, peer: usize) -> Option<LinkId>;

    /// The peers that have had their greeting, before which nothing may be streamed to them.
    fn greeted(&self) -> impl Iterator<Item = (usize, LinkId)>;

    fn send(&self, peer: usize, message: Message, out: &mut impl Out) {
        if let Some(link) = self.link_to(peer) {
            out.send(vec![link], message);
        }
    }

    fn broadcast(&self, message: Message, out: &mut impl Out) {
        self.broadcast_where(message, |_| true, out);
    }

    /// Sends to each greeted peer that `wants` it.
    fn broadcast_where(
        &self,
        message: Message,
        mut wants: impl FnMut(usize) -> bool,
        out: &mut impl Out,
    ) {
        let links: Vec<_> = self.greeted().filter(|it| wants(it.0)).map(|it| it.1).collect();
        if !links.is_empty() {
            out.send(links, message);
        }
    }
}
