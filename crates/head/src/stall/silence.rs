//! Finds the peers to which this node's path may be cut, well before their links are given up.
//!
//! That helps only where one side is a group, whose other nodes may still have a path.

use headwater_format::limits::MAX_MEMBERS;
use headwater_mutants::mutant;

use super::queues::Queue;
use crate::config::LinkId;
use crate::interface::Effect;
use crate::links::Links;
use crate::message::Message;
use crate::outbox::Outbox;
use crate::timing::{HEARING_US, KNOCK_GAP_US, PONG_US, QUIET_US, UNLINKED_US};

const QUEUE_GROWTH: u64 = 3;

#[derive(Default, Clone)]
struct Path {
    link: Option<LinkId>,
    /// When the ping went that is still unanswered.
    asked_us: Option<u64>,
    /// When the peer last said that this member's messages are arriving, and when it was last told so.
    heard_by_us: u64,
    told_us: u64,
    /// How long it said that this member's messages wait on their way, and how long its own do.
    queued_us: u64,
    inbound: Queue,
    /// The shortest on this link.
    round_trip_us: Option<u64>,
    /// While there is no link, when that will have lasted too long.
    unlinked_by_us: Option<u64>,
    knock_at_us: u64,
}

impl Path {
    /// The pong waits behind all that the peer has sent, and that queue may still be growing.
    fn pong_due_us(&self) -> Option<u64> {
        let queue_us = (QUEUE_GROWTH * self.inbound.wait_us).min(UNLINKED_US);
        let since_us = self.asked_us?.max(self.heard_by_us);
        Some(since_us + PONG_US + self.round_trip_us.unwrap_or(PONG_US) + queue_us)
    }
}

pub(crate) struct Silence {
    /// In the manifest's order.
    paths: Vec<Path>,
    silent: u16,
    pub received_bytes: [u64; MAX_MEMBERS],
}

impl Silence {
    pub fn new(members: usize) -> Self {
        Self { paths: vec![Path::default(); members], silent: 0, received_bytes: <_>::default() }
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

    /// On a slow link a group's leader would take its own backlog for a cut path.
    pub fn on_traffic(&mut self, peer: usize, bytes: usize, links: &Links, out: &mut Outbox) {
        self.received_bytes[peer] += bytes as u64;
        let path = &mut self.paths[peer];
        if path.told_us + HEARING_US <= out.now_us() {
            path.told_us = out.now_us();
            links.send(peer, Message::Hearing { queued_us: path.inbound.wait_us as u32 }, out);
        }
    }

    pub fn on_ping(&mut self, peer: usize, sent_us: u64, now_us: u64) {
        self.paths[peer].inbound.on_ping(sent_us, now_us);
    }

    pub fn on_hearing(&mut self, peer: usize, queued_us: u32, now_us: u64) {
        (self.paths[peer].heard_by_us, self.paths[peer].queued_us) = (now_us, queued_us.into());
    }

    /// How long messages have lately waited on their way to each peer, and on their way from each.
    pub fn queues(&self, now_us: u64) -> impl Iterator<Item = (usize, [Option<u64>; 2])> {
        self.paths.iter().enumerate().filter(|(_, it)| it.link.is_some()).map(move |(peer, it)| {
            let outbound = (now_us < it.heard_by_us + UNLINKED_US).then_some(it.queued_us);
            (peer, [outbound, it.inbound.recent_wait_us(now_us)])
        })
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
            Some(_) => path.pong_due_us(),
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::config::tests::{process, two_members};
    use crate::config::{Identity, Now};

    /// Whether a leader takes its peer for silent, while its ping waits 5 s behind other bytes.
    fn is_ever_silent(do_bytes_arrive: bool) -> bool {
        let (config, head) = two_members();
        let (identity, out) = (Arc::new(Identity::new(&config)), &mut Outbox::new(Now::default()));
        let leader = process(&head, 1, 0).in_term(2, identity.head, &head.members[1].head);
        let mut links = Links::new(identity);
        links.accept(1, 1, leader, out).unwrap();
        let (mut own, mut peers) = (Silence::new(2), Silence::new(2));
        (0..5_000_000).step_by(20_000).any(|mono_us| {
            out.set_now(Now { mono_us, ..Now::default() });
            if do_bytes_arrive {
                peers.on_traffic(1, 1, &links, out);
            }
            let is_told =
                |it: &Effect| matches!(it, Effect::Send { message: Message::Hearing { .. }, .. });
            if out.take_effects().iter().any(is_told) {
                own.on_hearing(1, 0, mono_us);
            }
            own.watch(1, true, &links, out);
            own.silent() != 0
        })
    }

    #[test]
    fn a_path_is_not_silent_while_the_peer_gets_its_bytes() {
        assert!(is_ever_silent(false) && !is_ever_silent(true));
    }
}
