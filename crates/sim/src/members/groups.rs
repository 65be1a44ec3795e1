//! Firms that are groups. A firm's own place in the world is its first node, and the two others
//! come after all firms.

use std::collections::BTreeMap;

use headwater_format::LifeId;
use headwater_group::{Beat, Config, Effect, Event, Lead, Pulse};
use headwater_head::{self as head, Incarnation, LinkId, Message};

use super::world::{Firm, LINK_US, Task, World};
use crate::group::{config_of, name_of};

const FIRST_CALL: LinkId = 1 << 40;
const FIRST_MATES_LINK: LinkId = 1 << 50;

/// What a process has only as a node of a group.
pub struct Grouped {
    life: LifeId,
    lead: Option<Lead>,
    mates: BTreeMap<LinkId, Mate>,
}

impl Grouped {
    pub fn in_life(life: LifeId) -> Self {
        Self { life, lead: None, mates: BTreeMap::new() }
    }
}

struct Mate {
    node: usize,
    pulse: Pulse,
    arrived: Option<Beat>,
}

/// A follower's call to a peer.
pub struct Call {
    caller: usize,
    peer: usize,
    /// What it sends once it has been welcomed.
    message: Option<Message>,
}

impl World {
    pub fn make_group(&mut self, firm: usize) {
        let nodes = [firm, self.firms.len(), self.firms.len() + 1];
        let Firm { keys, manifest, .. } = &self.firms[firm];
        let more = [(); 2].map(|()| Firm::new(keys.clone(), manifest, self.dice.any()));
        self.firms.extend(more);
        nodes.into_iter().for_each(|it| self.firms[it].group = Some(nodes));
    }

    pub fn firm_of(&self, node: usize) -> usize {
        self.firms[node].group.map_or(node, |nodes| nodes[0])
    }

    pub fn firm_count(&self) -> usize {
        (0..self.firms.len()).filter(|&it| self.firm_of(it) == it).count()
    }

    pub fn nodes_of(&self, firm: usize) -> Vec<usize> {
        self.firms[firm].group.map_or(vec![firm], Vec::from)
    }

    /// The node that links to peers, in the highest term.
    pub fn voice_of(&self, firm: usize) -> Option<usize> {
        let term = |node: usize| Some((self.firms[node].process.as_ref()?.voice?.term, node));
        self.nodes_of(firm).into_iter().filter_map(term).max().map(|it| it.1)
    }

    /// A leader is chosen more often than its followers.
    pub fn any_node(&mut self, firm: usize) -> usize {
        let Some(nodes) = self.firms[firm].group else { return firm };
        let leader = self.voice_of(firm).filter(|_| self.dice.percent(40));
        leader.unwrap_or_else(|| self.dice.one_of(&nodes))
    }

    pub(super) fn group_config(&self, node: usize) -> Option<Config> {
        Some(config_of(node, self.firms[node].group?))
    }

    fn grouped(&mut self, node: usize) -> Option<&mut Grouped> {
        self.firms[node].process.as_mut()?.grouped.as_mut()
    }

    /// As in a handshake, both must be in one life.
    pub(super) fn link_mates(&mut self) {
        for a in 0..self.firms.len() {
            for b in self.firms[a].group.into_iter().flatten().filter(|&b| b < a) {
                let Some(life) = self.grouped(b).map(|it| it.life) else { continue };
                let is_due =
                    |it: &mut Grouped| it.life == life && it.mates.values().all(|it| it.node != b);
                if !self.grouped(a).is_some_and(is_due) {
                    continue;
                }
                let link = FIRST_MATES_LINK + self.new_link();
                for (near, node) in [(a, b), (b, a)] {
                    let mate = Mate { node, pulse: Pulse::default(), arrived: None };
                    self.grouped(near).expect("it runs").mates.insert(link, mate);
                    self.tell_group(near, Event::LinkUp { link, node: name_of(node) });
                }
            }
        }
    }

    pub(super) fn beat(&mut self) {
        let now_us = self.now().mono_us;
        for node in 0..self.firms.len() {
            let Some(Grouped { lead, mates, .. }) = self.grouped(node) else { continue };
            let step = |(&link, it): (&LinkId, &mut Mate)| {
                let before = it.pulse.heard();
                let sent = it.pulse.step(it.arrived.take(), *lead, now_us);
                (link, it.node, sent, Some(it.pulse.heard()).filter(|it| *it != before))
            };
            for (link, far, sent, news) in Vec::from_iter(mates.iter_mut().map(step)) {
                if let Some(end) = self.grouped(far).and_then(|it| it.mates.get_mut(&link)) {
                    end.arrived = sent.or(end.arrived);
                }
                news.into_iter()
                    .for_each(|beat| self.tell_group(node, Event::Pulse { link, beat }));
            }
        }
    }

    pub(super) fn cut_mates(&mut self, node: usize) {
        let links = self.grouped(node).map(|it| Vec::from_iter(it.mates.keys().copied()));
        for link in links.unwrap_or_default() {
            self.part_from_mate(node, link);
            self.tell_group(node, Event::LinkDown { link });
        }
    }

    /// Returns the far end, if the link was there.
    pub(super) fn forget_mate(&mut self, node: usize, link: LinkId) -> Option<usize> {
        Some(self.grouped(node)?.mates.remove(&link)?.node)
    }

    fn part_from_mate(&mut self, node: usize, link: LinkId) {
        if let Some(far) = self.forget_mate(node, link) {
            self.after(LINK_US, far, Task::Group(Event::LinkDown { link }));
        }
    }

    pub(super) fn carry_out_any(&mut self, node: usize, effect: Effect) {
        match effect {
            Effect::Member(head::Effect::Send { links, message }) if links[0] >= FIRST_CALL => {
                self.answer_call(node, links[0], message);
            }
            Effect::Member(effect) => self.carry_out(node, effect),
            Effect::Send { link, message } => {
                if let Some(far) = self.grouped(node).and_then(|it| Some(it.mates.get(&link)?.node))
                {
                    self.after(LINK_US, far, Task::Group(Event::Message { link, message }));
                }
            }
            Effect::Disconnect { link, .. } => self.part_from_mate(node, link),
            Effect::Speak(incarnation) => self.set_voice(node, Some(incarnation)),
            Effect::FallSilent => self.set_voice(node, None),
            Effect::Beat(lead) => self.grouped(node).into_iter().for_each(|it| it.lead = lead),
            Effect::Call { peer, incarnation, message } => {
                self.call(Call { caller: node, peer, message }, incarnation);
            }
            Effect::Notice(notice) => self.trace(node, notice),
            Effect::Measure | Effect::Work { .. } => {}
        }
    }

    fn call(&mut self, call: Call, incarnation: Incarnation) {
        let Some(seat) = self.firms[call.caller].process.as_ref().map(|it| it.seat.clone()) else {
            return;
        };
        let has_seat =
            |it: &usize| self.firms[*it].process.as_ref().is_some_and(|it| it.seat == seat);
        let far = self.firm_funded_by(seat.members[call.peer].keys.funds);
        let far = self.voice_of(far).filter(has_seat).filter(|_| !self.dumb.contains_key(&far));
        let own = seat.member_funded_by(&self.firms[call.caller].keys.funds.public());
        if let Some((far, peer)) = far.zip(own) {
            let link = FIRST_CALL + self.new_link();
            self.followers_calls.insert(link, call);
            self.after(LINK_US, far, Task::Event(head::Event::LinkUp { link, peer, incarnation }));
        }
    }

    fn answer_call(&mut self, far: usize, link: LinkId, answer: Message) {
        let Some(Call { caller, peer, message }) = self.followers_calls.remove(&link) else {
            return;
        };
        self.after(LINK_US, caller, Task::Group(Event::Called { peer, message: answer }));
        let next = message.map_or(head::Event::LinkDown { link }, |message| {
            self.followers_calls.insert(link, Call { caller, peer, message: None });
            head::Event::Message { link, message }
        });
        self.after(2 * LINK_US, far, Task::Event(next));
    }
}
