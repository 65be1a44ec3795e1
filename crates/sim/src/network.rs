//! Peer links, as TCP gives them: in order, or not at all. Bulk messages keep no order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use headwater_format::{decode, encode};
use headwater_group::Event as AnyEvent;
use headwater_head::{Event, Incarnation, LinkId, Message};

use crate::node::Task;
use crate::world::{Action, World};

const REDIAL_US: u64 = 150_000;
/// A real link to a peer reports each read that brings only part of a message.
const PARTIAL_READ_US: usize = 50_000;

pub enum Packet {
    Hello,
    Bytes(Vec<u8>),
    Closed,
}

/// One end of a connection: its index, and the side.
pub type Socket = (usize, usize);

struct End {
    node: usize,
    run: u64,
    /// None inside a group.
    incarnation: Option<Incarnation>,
    made_us: u64,
    /// What the node's core calls it, from the handshake on.
    link: Option<LinkId>,
    closed: bool,
    /// On their way to this end.
    inbound: VecDeque<Packet>,
    /// How many of those are overdue because of a cut.
    held: usize,
    /// Overdue because of a cut or a pause in reading, or ahead of the handshake.
    held_bulk: Vec<Vec<u8>>,
    is_paused: bool,
}

#[derive(Default)]
pub struct Network {
    connections: Vec<[End; 2]>,
    sockets: BTreeMap<LinkId, Socket>,
    links_made: LinkId,
    /// From one node to another. What is sent meanwhile arrives, stale, when the cut ends.
    pub cuts: BTreeSet<(usize, usize)>,
}

impl Network {
    fn open_sockets(&self, node: usize) -> impl Iterator<Item = Socket> + '_ {
        let sockets = self.sockets.values().copied();
        sockets.filter(move |&(index, side)| self.connections[index][side].node == node)
    }

    fn far_node(&self, (index, side): Socket) -> usize {
        self.connections[index][1 - side].node
    }

    pub fn made_us(&self, link: LinkId) -> Option<u64> {
        self.sockets.get(&link).map(|&(index, side)| self.connections[index][side].made_us)
    }

    /// The node that would get what is sent on a link now, and what it calls that link.
    pub fn far_end(&self, link: LinkId) -> Option<(usize, LinkId)> {
        let &(index, side) = self.sockets.get(&link)?;
        let (near, far) = (&self.connections[index][side], &self.connections[index][1 - side]);
        Some((far.node, far.link?)).filter(|_| !self.cuts.contains(&(near.node, far.node)))
    }

    /// The node at the far end of a link that is still open here.
    pub fn peer_on(&self, link: LinkId) -> Option<usize> {
        self.sockets.get(&link).map(|socket| self.far_node(*socket))
    }
}

impl World {
    /// Dials each peer that has no link, and looks again later if there was one.
    pub fn dial(&mut self, node: usize) {
        let (head, member) = (self.nodes[node].head, self.nodes[node].member);
        let Some(process) = &mut self.nodes[node].process else { return };
        process.will_dial = false;
        let (linked_members, linked_nodes): (Vec<_>, Vec<_>) =
            process.links.values().copied().unzip();
        let (speaks, seats) = (process.incarnation.is_some(), self.heads[head].seats.iter());
        let is_missing =
            |(seat, _): &(usize, _)| speaks && *seat != member && !linked_members.contains(seat);
        let peers = seats.enumerate().filter(is_missing).flat_map(|(_, &peer)| self.machines(peer));
        // Inside a group, the lower of two dials.
        let mates = self.nodes[node].listed.into_iter().flatten();
        let mates = mates.filter(|mate| *mate > node && !linked_nodes.contains(mate));
        for far in peers.chain(mates).collect::<Vec<_>>() {
            self.connect(node, far);
            self.dial_later(node);
        }
    }

    pub(crate) fn dial_later(&mut self, node: usize) {
        let Some(process) = &mut self.nodes[node].process else { return };
        if !std::mem::replace(&mut process.will_dial, true) {
            let delay_us = 4 * self.setup.delay_us + self.dice.within(REDIAL_US / 10..=REDIAL_US);
            self.schedule(node, delay_us, Task::Dial);
        }
    }

    pub(crate) fn has_path(&self, from: usize, to: usize) -> bool {
        let cuts = &self.network.cuts;
        !cuts.contains(&(from, to)) && !cuts.contains(&(to, from)) && !self.nodes[to].paused
    }

    fn connect(&mut self, from: usize, to: usize) {
        if !self.has_path(from, to) {
            return;
        }
        let is_inside = self.nodes[from].member == self.nodes[to].member;
        let ends = [from, to].map(|node| {
            let (this, made_us) = (&self.nodes[node], self.now_us());
            this.process.as_ref()?;
            let incarnation = if is_inside { None } else { Some(this.incarnation()?) };
            let (run, inbound) = (this.run, VecDeque::new());
            Some(End {
                node,
                run,
                incarnation,
                made_us,
                link: None,
                closed: false,
                inbound,
                held: 0,
                held_bulk: Vec::new(),
                is_paused: false,
            })
        });
        if let [Some(caller), Some(callee)] = ends {
            let index = self.network.connections.len();
            self.network.connections.push([caller, callee]);
            self.transmit((index, 0), Packet::Hello);
            self.transmit((index, 1), Packet::Hello);
        }
    }

    pub(crate) fn send(&mut self, link: LinkId, message: &Message) {
        if let Some(&(index, side)) = self.network.sockets.get(&link) {
            let [from, to] =
                [side, 1 - side].map(|side| self.network.connections[index][side].node);
            trace!(self, "node {from}: to {to} on {link}: {}", crate::describe::message(message));
            let bytes = encode(message);
            if self.nodes[from].breaks_links_above.is_some_and(|most| bytes.len() > most) {
                return self.reset_links(from, to);
            }
            let longest = &mut self.nodes[from].longest_to_peer;
            *longest = bytes.len().max(*longest);
            let span_us = self.carry_to_peer(from, to, bytes.len());
            let leaves_us = span_us.end;
            self.show_arriving(link, span_us, PARTIAL_READ_US);
            match leaves_us {
                _ if message.is_bulk() => {}
                0 => return self.send_bytes(link, bytes),
                _ => return self.agenda.after(leaves_us, Action::SendBytes(link, bytes)),
            }
            self.fingerprint.mix((self.agenda.now_us(), link, &bytes));
            let delay_us = self.latency_us(self.setup.delay_us);
            self.agenda.after(leaves_us + delay_us, Action::ArriveBulk((index, 1 - side), bytes));
        }
    }

    pub(crate) fn send_bytes(&mut self, link: LinkId, bytes: Vec<u8>) {
        if let Some(&(index, side)) = self.network.sockets.get(&link) {
            self.fingerprint.mix((self.agenda.now_us(), link, &bytes));
            self.transmit((index, 1 - side), Packet::Bytes(bytes));
        }
    }

    fn transmit(&mut self, to: Socket, packet: Packet) {
        self.network.connections[to.0][to.1].inbound.push_back(packet);
        let delay_us = self.latency_us(self.setup.delay_us);
        self.agenda.after(delay_us, Action::Arrive(to));
    }

    /// The oldest packet on its way to `socket` is due.
    pub(crate) fn arrive(&mut self, socket: Socket) {
        let End { node: from, run: far_run, .. } = self.network.connections[socket.0][1 - socket.1];
        let end = &mut self.network.connections[socket.0][socket.1];
        if self.network.cuts.contains(&(from, end.node)) {
            end.held += 1;
        } else if let Some(packet) = end.inbound.pop_front() {
            let (node, run) = (end.node, end.run);
            // A handshake needs both ends.
            end.closed |= matches!(packet, Packet::Hello) && !self.nodes[from].is_running(far_run);
            if self.nodes[node].is_running(run) {
                self.schedule(node, 0, Task::Receive(socket, packet));
            } else if !matches!(packet, Packet::Closed) {
                self.transmit((socket.0, 1 - socket.1), Packet::Closed);
            }
        }
    }

    pub(crate) fn arrive_bulk(&mut self, socket: Socket, bytes: Vec<u8>) {
        let from = self.network.far_node(socket);
        let end = &mut self.network.connections[socket.0][socket.1];
        if end.is_paused || end.link.is_none() || self.network.cuts.contains(&(from, end.node)) {
            end.held_bulk.push(bytes);
        } else if self.nodes[end.node].is_running(end.run) {
            let node = end.node;
            self.schedule(node, 0, Task::Receive(socket, Packet::Bytes(bytes)));
        }
    }

    fn release_bulk(&mut self, socket: Socket) {
        for bytes in std::mem::take(&mut self.network.connections[socket.0][socket.1].held_bulk) {
            self.agenda.after(0, Action::ArriveBulk(socket, bytes));
        }
    }

    pub(crate) fn pause_reading(&mut self, link: LinkId, is_paused: bool) {
        let Some(&socket) = self.network.sockets.get(&link) else { return };
        self.paths.reach_if(is_paused, "a peer was not read until its checks were done");
        self.network.connections[socket.0][socket.1].is_paused = is_paused;
        self.release_bulk(socket);
    }

    /// What a packet means to the core that reads it.
    pub(crate) fn receive(&mut self, socket: Socket, packet: Packet) -> Option<AnyEvent> {
        let ends = &mut self.network.connections[socket.0];
        let (from, incarnation) = (ends[1 - socket.1].node, ends[1 - socket.1].incarnation);
        let end = Some(&mut ends[socket.1]).filter(|end| !end.closed)?;
        let own = self.nodes[end.node].process.as_ref()?.incarnation;
        match packet {
            // A leader's handshakes end with its term.
            Packet::Hello if end.incarnation.is_some_and(|shaken| Some(shaken) != own) => {
                end.closed = true;
                self.transmit((socket.0, 1 - socket.1), Packet::Closed);
                None
            }
            Packet::Hello => {
                self.network.links_made += 1;
                let (link, peer) = (self.network.links_made, self.nodes[from].member);
                end.link = Some(link);
                self.network.sockets.insert(link, socket);
                self.nodes[end.node].process.as_mut()?.links.insert(link, (peer, from));
                self.release_bulk(socket);
                Some(match incarnation {
                    Some(incarnation) => {
                        let incarnation = self.as_in_handshake(from, incarnation);
                        AnyEvent::Member(Event::LinkUp { link, peer, incarnation })
                    }
                    None => AnyEvent::LinkUp { link, node: crate::group::name_of(from) },
                })
            }
            Packet::Bytes(bytes) if incarnation.is_none() => {
                let message = decode(&bytes).expect("a message decodes as it was encoded");
                Some(AnyEvent::Message { link: end.link?, message: self.as_from_mate(message) })
            }
            Packet::Bytes(bytes) => {
                let (link, node) = (end.link?, end.node);
                let Some(message) = self.take_from_peer(from, node, bytes) else {
                    self.deliver(node, Event::Refused { link });
                    self.close_link(link, true);
                    return Some(AnyEvent::Member(Event::LinkDown { link }));
                };
                Some(AnyEvent::Member(Event::Message { link, message }))
            }
            Packet::Closed => {
                let link = end.link?;
                self.close_link(link, false);
                Some(incarnation.map_or(AnyEvent::LinkDown { link }, |_| {
                    AnyEvent::Member(Event::LinkDown { link })
                }))
            }
        }
    }

    /// As a real link decodes it. None if it is refused.
    pub(crate) fn take_from_peer(
        &mut self,
        from: usize,
        to: usize,
        bytes: Vec<u8>,
    ) -> Option<Message> {
        if self.nodes[to].refuses_above.is_some_and(|most| bytes.len() > most) {
            return None;
        }
        let may_be_false = self.nodes[from].lies || self.extremes.is_some();
        match Message::decode_shared(&bytes.into()) {
            Ok(message) => Some(self.as_from_peer(from, message)),
            Err(_) if may_be_false => None,
            Err(why) => panic!("node {to} refuses a message of honest node {from}: {why}"),
        }
    }

    /// After a power loss the peer is not told: it finds out by silence, or when it next sends.
    pub(crate) fn close_link(&mut self, link: LinkId, tell_peer: bool) {
        let Some((index, side)) = self.network.sockets.remove(&link) else { return };
        let end = &mut self.network.connections[index][side];
        end.closed = true;
        let node = end.node;
        if let Some(process) = &mut self.nodes[node].process {
            process.links.remove(&link);
        }
        self.dial_later(node);
        if tell_peer {
            self.transmit((index, 1 - side), Packet::Closed);
        }
    }

    /// Resets the connections between two nodes. Each end loses some of what was on its way.
    pub fn reset_links(&mut self, node: usize, peer: usize) {
        let sockets = self.network.open_sockets(node);
        let sockets: Vec<_> = sockets.filter(|at| self.network.far_node(*at) == peer).collect();
        for (index, _) in sockets {
            for side in 0..2 {
                let inbound = &mut self.network.connections[index][side].inbound;
                inbound.truncate(self.dice.index(inbound.len() + 1));
                self.transmit((index, side), Packet::Closed);
            }
        }
    }

    pub(crate) fn mend(&mut self, from: usize, to: usize) {
        self.network.cuts.remove(&(from, to));
        for (index, ends) in self.network.connections.iter_mut().enumerate() {
            for (side, end) in ends.iter_mut().enumerate().filter(|(_, end)| end.node == to) {
                self.paths.reach_if(end.held > 0, "stale messages delivered");
                for _ in 0..std::mem::take(&mut end.held) {
                    self.agenda.after(self.dice.up_to(REDIAL_US), Action::Arrive((index, side)));
                }
                for bytes in std::mem::take(&mut end.held_bulk) {
                    let arrival = Action::ArriveBulk((index, side), bytes);
                    self.agenda.after(self.dice.up_to(REDIAL_US), arrival);
                }
            }
        }
    }
}
