//! The one live link to each peer: fencing, greeting, pings, and where each message goes.

use headwater_format::Hold;
use headwater_format::limits::MAX_OPEN_ROUNDS;

use crate::{Effect, Incarnation, LinkId, Member, Message};

const IDLE_PING_US: u64 = 4_000_000;
/// In a stall, a dead link is worth finding quickly.
const STALLED_PING_US: u64 = 1_000_000;
/// A new link is timed a few times, because the first round trip waits behind the greeting.
const EARLY_PINGS: u32 = 4;
const EARLY_PING_US: u64 = 250_000;
/// Counting pings, not time, keeps a member that was itself paused from dropping good links.
const SILENT_PINGS: u32 = 3;

#[derive(Default)]
pub(crate) struct Peer {
    pub link: Option<Link>,
    newest: Option<(LinkId, Incarnation)>,
    /// It has handed back all that it has of this member's, since this member began to recover.
    pub is_heard: bool,
    /// Its newest hold, and the newest whose signature has been checked.
    pub hold: Option<Hold>,
    pub checked_hold: Option<Hold>,
}

impl Peer {
    pub fn newest_link(&self) -> Option<LinkId> {
        self.newest.map(|(link, _)| link)
    }
}

pub(crate) struct Link {
    pub id: LinkId,
    /// Until the greeting has gone out, nothing may be streamed on it.
    pub is_greeted: bool,
    pub hold_sent: u64,
    pub heard_us: u64,
    pub fetches_running: usize,
    pinged_us: u64,
    pings: u32,
    silent_pings: u32,
}

impl Member {
    pub(crate) fn on_link_up(&mut self, id: LinkId, peer: usize, incarnation: Incarnation) {
        if peer == self.me || peer >= self.peers.len() {
            return self.refuse_link(id, "it is not a peer");
        }
        if self.recovery.is_fenced {
            return self.refuse_link(id, "another process has taken this member's place");
        }
        if let Some((newest, known)) = self.peers[peer].newest {
            let is_same_process = known == incarnation;
            // A slow handshake from a process that has since died must not displace its successor.
            if id < newest && (!is_same_process || self.peers[peer].link.is_some()) {
                return self.refuse_link(id, "a newer link exists");
            }
            if !is_same_process {
                self.send(peer, Message::Superseded(incarnation));
            }
        }
        self.disconnect(peer, "a newer link replaces it");
        let now_us = self.now.mono_us;
        let state = &mut self.peers[peer];
        state.newest = Some((id, incarnation));
        state.link = Some(Link {
            id,
            is_greeted: false,
            hold_sent: 0,
            heard_us: now_us,
            fetches_running: 0,
            pinged_us: now_us,
            pings: 0,
            silent_pings: 0,
        });
        // The peer may be back with an older disk. Counting its old hold would save a snapshot
        // that it can no longer enforce.
        (state.hold, state.checked_hold) = (None, None);
        self.votes.forget_signatures_of(peer);
        self.pacer.forget(peer);
    }

    pub(crate) fn on_link_down(&mut self, link: LinkId) {
        if let Some(peer) = self.peer_on(link) {
            self.forget_link(peer);
        }
    }

    pub(crate) fn on_message(&mut self, link: LinkId, message: Message) {
        let Some(peer) = self.peer_on(link) else { return };
        if let Some(link) = &mut self.peers[peer].link {
            link.heard_us = self.now.mono_us;
            link.silent_pings = 0;
        }
        if let Err(offence) = self.take_message(peer, message) {
            self.blame(peer, offence);
        }
    }

    fn take_message(&mut self, peer: usize, message: Message) -> Result<(), &'static str> {
        match message {
            Message::Certificates(certificates) => self.on_certificates(peer, certificates)?,
            Message::Chunk(chunk) => self.on_chunk(peer, chunk)?,
            Message::Seal { seal, signature } => self.on_seal(peer, seal, signature)?,
            Message::Part { member, part } => self.on_part(peer, member.into(), part)?,
            Message::Synced => self.peers[peer].is_heard = true,
            Message::Signature { number, signature } => {
                self.check_round_is_near(number)?;
                self.votes.add_signature(number, peer, signature);
            }
            Message::Hold(hold) => {
                let state = &mut self.peers[peer];
                if state.hold.is_none_or(|known| known.number < hold.number) {
                    state.hold = Some(hold);
                }
            }
            Message::Ping(sent_us) => self.send(peer, Message::Pong(sent_us)),
            Message::Pong(sent_us) => {
                let round_trip_us = self.now.mono_us.checked_sub(sent_us);
                self.pacer.on_round_trip(peer, round_trip_us.ok_or("it answered no ping")?);
                self.reads.on_pong(sent_us);
            }
            Message::Superseded(by) => self.on_superseded(peer, by),
            Message::Fetch(asked) => self.serve_fetch(peer, asked)?,
            Message::Fetched { asked, found } => self.on_fetched(peer, asked, found),
        }
        Ok(())
    }

    /// An honest peer is at most a window past a round that this member signed.
    pub(crate) fn check_round_is_near(&self, round: u64) -> Result<(), &'static str> {
        let is_near = round <= self.votes.best_number().saturating_add(2 * MAX_OPEN_ROUNDS);
        is_near.then_some(()).ok_or("it named a round too far ahead")
    }

    pub(crate) fn tend_links(&mut self) {
        let now_us = self.now.mono_us;
        let is_stalled = self.is_stalled();
        for peer in self.other_members() {
            let Some(link) = &self.peers[peer].link else { continue };
            if !link.is_greeted && self.state.is_some() {
                self.greet(peer);
            }
            let Some(link) = &self.peers[peer].link else { continue };
            let is_early = link.pings < EARLY_PINGS && link.silent_pings == 0;
            let gap_us = match (is_early, is_stalled) {
                (true, _) => EARLY_PING_US,
                (false, true) => STALLED_PING_US,
                (false, false) => IDLE_PING_US,
            };
            // Aligned, so that an idle member wakes once for all of its peers.
            let due_us = (link.pinged_us + gap_us).next_multiple_of(gap_us / 2);
            // Pongs queue behind a large reply, which has a time-out of its own.
            let is_silent =
                link.silent_pings >= SILENT_PINGS && !self.catch_up.awaits_reply_on(link.id);
            if !self.is_due(due_us) {
                continue;
            }
            if is_silent {
                self.disconnect(peer, "it has gone silent");
            } else if let Some(link) = &mut self.peers[peer].link {
                link.pinged_us = now_us;
                link.pings = link.pings.saturating_add(1);
                link.silent_pings += 1;
                self.send(peer, Message::Ping(now_us));
                self.is_due(now_us + gap_us);
            }
        }
    }

    pub(crate) fn peer_on(&self, link: LinkId) -> Option<usize> {
        self.peers.iter().position(|peer| peer.link.as_ref().is_some_and(|live| live.id == link))
    }

    pub(crate) fn send(&mut self, peer: usize, message: Message) {
        if let Some(link) = &self.peers[peer].link {
            self.effects.push(Effect::Send { links: vec![link.id], message });
        }
    }

    pub(crate) fn broadcast(&mut self, message: Message) {
        self.broadcast_where(message, |_| true);
    }

    /// Sends on each greeted link that `wants` it.
    pub(crate) fn broadcast_where(
        &mut self,
        message: Message,
        mut wants: impl FnMut(&mut Link) -> bool,
    ) {
        let live = self.peers.iter_mut().filter_map(|peer| peer.link.as_mut());
        let wanted = live.filter_map(|link| (link.is_greeted && wants(link)).then_some(link.id));
        let links: Vec<LinkId> = wanted.collect();
        if !links.is_empty() {
            self.effects.push(Effect::Send { links, message });
        }
    }

    /// Drops the link of a peer that broke the protocol.
    pub(crate) fn blame(&mut self, peer: usize, offence: &str) {
        self.warn(format!("member {peer} broke the protocol: {offence}"));
        self.disconnect(peer, offence);
    }

    pub(crate) fn disconnect(&mut self, peer: usize, why: &str) {
        if let Some(link) = &self.peers[peer].link {
            self.refuse_link(link.id, why);
            self.forget_link(peer);
        }
    }

    fn forget_link(&mut self, peer: usize) {
        self.peers[peer].link = None;
        self.lanes.drop_tail(peer);
    }

    fn refuse_link(&mut self, link: LinkId, why: &str) {
        self.effects.push(Effect::Disconnect { link, why: why.to_owned() });
    }
}
