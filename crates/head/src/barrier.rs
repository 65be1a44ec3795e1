//! Confirms that no other process has taken this member's place.
//!
//! A successor must replace every link before it signs, and an honest peer answers only on its
//! newest. But any peer may lie, so all must answer. A watchtower is asked as well, which holds even
//! if they all lie. It is not enough by itself, as a successor may have another. A group is.

use headwater_mutants::mutant;

use crate::config::Identity;
use crate::links::Links;
use crate::message::Message;
use crate::outbox::Outbox;
use crate::timing::PING_AGAIN_US;

pub(crate) struct Barrier {
    me: usize,
    /// By member, when the newest ping was sent that it has answered.
    answered_us: Vec<Option<u64>>,
    /// By member, the first ping that it has left unanswered. That outlasts the read.
    owed_us: Vec<Option<u64>>,
    pinged_us: Option<u64>,
    vouched_us: Option<u64>,
    has_tower: bool,
    /// When the newest question was put that the watchtower has answered.
    tower_us: Option<u64>,
}

impl Barrier {
    pub fn new(identity: &Identity) -> Self {
        let (answered_us, owed_us) =
            (vec![None; identity.members()], vec![None; identity.members()]);
        Self {
            me: identity.me,
            answered_us,
            owed_us,
            pinged_us: None,
            vouched_us: None,
            has_tower: false,
            tower_us: None,
        }
    }

    pub fn reseat(&mut self, identity: &Identity) {
        let Self { vouched_us, has_tower, .. } = *self;
        *self = Self { vouched_us, has_tower, ..Self::new(identity) };
    }

    pub fn ask_tower_too(&mut self) {
        self.has_tower = true;
    }

    pub fn has_tower(&self) -> bool {
        self.has_tower
    }

    pub fn tower_us(&self) -> Option<u64> {
        self.tower_us
    }

    pub fn on_tower(&mut self, asked_us: u64) {
        self.tower_us = self.tower_us.max(Some(asked_us));
    }

    /// When the newest question was put.
    pub fn asked_us(&self) -> Option<u64> {
        self.pinged_us
    }

    /// This process was still the member's only one at that time.
    pub fn confirmed_us(&self) -> Option<u64> {
        let peers = (0..).zip(&self.answered_us).filter(|(peer, _)| *peer != self.me);
        let answers = peers.map(|(_, answered_us)| *answered_us);
        let by_peers = if mutant("trust-one-pong") { answers.max() } else { answers.min() };
        let by_tower = if self.has_tower { self.tower_us } else { Some(u64::MAX) };
        by_peers.flatten().min(by_tower).max(self.vouched_us)
    }

    pub fn owed_since_us(&self, peer: usize) -> Option<u64> {
        self.owed_us[peer]
    }

    pub fn on_pong(&mut self, peer: usize, sent_us: u64) {
        self.owed_us[peer].take_if(|owed_us| *owed_us <= sent_us);
        self.answered_us[peer] = self.answered_us[peer].max(Some(sent_us));
    }

    pub fn on_vouched(&mut self, asked_us: u64) {
        self.vouched_us = self.vouched_us.max(Some(asked_us));
    }

    /// Asks the peers that have not answered since `since_us`, one round of pings at a time.
    pub fn confirm(&mut self, since_us: u64, links: &Links, out: &mut Outbox) {
        let unanswered = self.pinged_us.filter(|&at_us| self.confirmed_us() < Some(at_us));
        if self.confirmed_us() < Some(since_us)
            && unanswered.is_none_or(|at_us| out.reached_or_wake(at_us + PING_AGAIN_US))
        {
            let now_us = out.now_us();
            let is_needed = |peer: usize| self.answered_us[peer] < Some(since_us);
            links.broadcast_where(Message::Ping(now_us), is_needed, out);
            for peer in (0..self.owed_us.len()).filter(|&peer| peer != self.me && is_needed(peer)) {
                self.owed_us[peer].get_or_insert(now_us);
            }
            self.pinged_us = Some(now_us);
            out.wake_by(now_us + PING_AGAIN_US);
        }
    }
}
