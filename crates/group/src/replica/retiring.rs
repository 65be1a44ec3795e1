//! An operator's order to retire a node. It is confirmed once two disks have it, and peers keep it too.

use headwater_head::{self as head, Failure, GroupNews, Reply, Ticket};
use headwater_mutants::mutant;

use super::Replica;
use crate::consensus::Seat;
use crate::timing::RETIRING_US;

const UNCONFIRMED: &str = "this node has retired that one, but two disks do not have that yet, so a \
    restart or one lost disk may undo it; give the order again once another node is running";

pub(super) struct Order {
    ticket: Ticket,
    node: String,
    /// How many of this node's records must be durable. None until the roster has been logged.
    records: Option<u64>,
    until_us: u64,
}

impl Replica {
    pub(super) fn retire(&mut self, ticket: Ticket, node: String) {
        if let Some(refusal) = self.why_not_retire(&node) {
            let reply = Reply::Failed(Failure::Group(refusal.to_owned()));
            return self.out.pass_on(head::Effect::Reply { ticket, reply });
        }
        self.mates.retire(&node, &mut self.out);
        let until_us = self.now.mono_us + RETIRING_US;
        self.retiring.push(Order { ticket, node, records: None, until_us });
    }

    fn why_not_retire(&self, node: &str) -> Option<&'static str> {
        let roster = self.mates.roster();
        let seat = Seat::BOTH.into_iter().find(|&seat| self.mates.name(seat) == Some(node));
        Some(match seat {
            _ if node == self.mates.me() => "that is this node: stop it, and ask another",
            _ if roster.retired().contains(node) => return None,
            None => "the group has no node of that name",
            Some(seat) if self.mates.link(seat).is_some() => "that node is running: stop it first",
            Some(_) if roster.seated().len() < crate::GROUP_SIZE => {
                "the group would have one node left: first list a new one in place of the last"
            }
            Some(_) => return None,
        })
    }

    /// Call it before the member's poll, which could act on the greeting that brought the news.
    pub(super) fn exchange_retirements(&mut self) {
        let told = self.member.outlook().retired.difference(self.mates.roster().retired());
        for node in told.cloned().collect::<Vec<_>>() {
            self.mates.retire(&node, &mut self.out);
            self.start_if_heard();
            self.note_deposed();
        }
        let retired = self.mates.roster().retired();
        if retired.len() > self.member.outlook().retired.len() {
            self.tell(GroupNews::Retired(retired.clone()));
        }
    }

    /// Call it after the roster was handed to the log.
    pub(super) fn answer_retirements(&mut self) {
        let Self { retiring, mates, out, .. } = self;
        retiring.retain_mut(|Order { ticket, node, records, until_us }| {
            let is_synced = *records.get_or_insert(out.appended()) <= out.durable();
            let disks = usize::from(is_synced) + mates.disks_that_retire(node);
            let reply = match disks >= 2 || mutant("retire-on-one-disk") {
                true => Reply::Accepted,
                false if out.is_due(*until_us) => {
                    Reply::Failed(Failure::Group(UNCONFIRMED.to_owned()))
                }
                false => return true,
            };
            out.pass_on(head::Effect::Reply { ticket: *ticket, reply });
            false
        });
    }
}
