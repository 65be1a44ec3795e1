//! Finds the peers to which this node's path may be cut, well before their links are given up.
//!
//! That helps only where one side is a group, whose other nodes may still have a path.

use headwater_mutants::mutant;

use crate::config::LinkId;
use crate::interface::Effect;
use crate::links::Links;
use crate::message::Message;
use crate::outbox::Outbox;
use crate::timing::{KNOCK_GAP_US, PONG_US, QUIET_US, UNLINKED_US};

#[derive(Default, Clone)]
struct Path {
    link: Option<LinkId>,
    /// When the ping went that is still unanswered.
    asked_us: Option<u64>,
    /// The shortest on this link.
    round_trip_us: Option<u64>,
    /// While there is no link, when that will have lasted too long.
    unlinked_by_us: Option<u64>,
    knock_at_us: u64,
}

pub(crate) struct Silence {
    /// In the manifest's order.
    paths: Vec<Path>,
    silent: u16,
}

impl Silence {
    pub fn new(members: usize) -> Self {
        Self { paths: vec![Path::default(); members], silent: 0 }
    }

    /// By bit: the peers that leave a ping unanswered, or have long had no link.
    pub fn silent(&self) -> u16 {
        self.silent
    }

    pub fn on_pong(&mut self, peer: usize, sent_us: u64, now_us: u64) {
        let (path, round_trip_us) = (&mut self.paths[peer], now_us.saturating_sub(sent_us));
        path.asked_us.take_if(|asked_us| *asked_us <= sent_us);
        path.round_trip_us = Some(path.round_trip_us.unwrap_or(u64::MAX).min(round_trip_us));
    }

    pub fn ask(&mut self, peer: usize, links: &Links, out: &mut Outbox) {
        let path = &mut self.paths[peer];
        if path.asked_us.is_none() && path.link.is_some() && path.link == links.link_to(peer) {
            path.asked_us = Some(out.now_us());
            links.send(peer, Message::Ping(out.now_us()), out);
        }
    }

    /// If this member has `waited` for `peer` in vain, that peer's other nodes are told.
    pub fn watch(&mut self, peer: usize, waited: bool, links: &Links, out: &mut Outbox) {
        let (path, link) = (&mut self.paths[peer], links.link_to(peer));
        if path.link != link {
            *path = Path { link, ..Path::default() };
        }
        if waited && links.heard_us(peer).is_some_and(|it| out.reached_or_wake(it + QUIET_US)) {
            self.ask(peer, links, out);
        }
        let path = &mut self.paths[peer];
        let due_us = match link {
            Some(_) => path.asked_us.map(|it| it + PONG_US + path.round_trip_us.unwrap_or(PONG_US)),
            None => Some(*path.unlinked_by_us.get_or_insert(out.now_us() + UNLINKED_US)),
        };
        let is_silent = due_us.is_some_and(|due_us| out.reached_or_wake(due_us));
        self.silent = self.silent & !(1 << peer) | u16::from(is_silent) << peer;
        // With no link it dials all of that peer's nodes anyway.
        let may_knock = waited && link.is_some() && links.is_group(peer) && !mutant("never-knock");
        if is_silent && may_knock && out.reached_or_wake(path.knock_at_us) {
            path.knock_at_us = out.now_us() + KNOCK_GAP_US;
            out.push(Effect::Knock { peer });
        }
    }
}
