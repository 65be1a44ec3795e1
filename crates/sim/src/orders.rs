//! An operator orders a plain close, and names a snapshot only if the node has a reason to ask for one.

use std::collections::BTreeMap;

use headwater_head::{Failure, ORDER_LIFE_US, Reply, Request, Ticket, Void};

use crate::history::Question;
use crate::{Fault, Verdict, World};

#[derive(Default)]
pub(crate) struct Orders {
    /// Those that were given amid faults, and have no reply yet.
    open: BTreeMap<Ticket, Request>,
    /// The faults that have ended, and when.
    healed: Vec<(Fault, u64)>,
}

impl Orders {
    pub fn on_healed(&mut self, fault: Fault, now_us: u64) {
        self.healed.push((fault, now_us));
    }
}

impl World {
    pub fn order_close(&mut self, node: usize) -> Verdict {
        let asked_us = self.now_us();
        // The poll that sends a refusal may also have that process's first hold.
        let had_held = Vec::from_iter((0..self.nodes.len()).filter(|&it| self.has_held(it)));
        if let Some(Reply::Failed(Failure::Unvouched { best } | Failure::CloseInDoubt { best })) =
            self.last_word(node, Request::Close)?
        {
            if !self.was_left_to_itself(node, asked_us) {
                self.check_refusal_to_close(node, &had_held)?;
            }
            self.paths.reach("an order had to name its snapshot");
            let reply = self.last_word(node, Request::CloseFrom { least_snapshot: best })?;
            require!(
                P5,
                !matches!(reply, Some(Reply::Failed(_))),
                "node {node} answers {reply:?} to the order that it asked for"
            );
        }
        Ok(())
    }

    /// Gives it once more if another of the world's operators has overtaken it.
    fn last_word(&mut self, node: usize, order: Request) -> Verdict<Option<Reply>> {
        match self.reply_to(node, order.clone())? {
            Some(Reply::Failed(Failure::Void(Void::Overtaken))) => self.reply_to(node, order),
            reply => Ok(reply),
        }
    }

    /// An order to close or end, while the world goes on. The operator heeds what a refusal asks for.
    pub(crate) fn insist(&mut self, node: usize, order: Request) {
        let ticket = self.ask(node, order.clone());
        self.orders.open.extend(ticket.map(|it| (it, order)));
    }

    /// Operators give an overtaken order again, which would hide a member that voids one for no reason.
    pub(crate) fn check_overtaking(&self, node: usize, ticket: Ticket, reply: &Reply) -> Verdict {
        let asked = &self.heads[self.nodes[node].head].history.questions;
        let is_overtaken = *reply == Reply::Failed(Failure::Void(Void::Overtaken));
        let Some(own) = asked.get(&ticket).filter(|_| is_overtaken) else { return Ok(()) };
        let is_rival = |it: &Question| {
            let is_about_machines =
                matches!(it.request, Request::HandOver | Request::Retire { .. });
            it.request.is_order()
                && it.request != own.request
                && !(is_about_machines && own.request.is_close())
                && self.nodes[it.node].member == self.nodes[node].member
                // A slow link makes an order seem older than it is.
                && it.sent_us + ORDER_LIFE_US > own.sent_us
        };
        require!(P5, asked.values().any(is_rival), "nothing has overtaken ticket {ticket}");
        Ok(())
    }

    pub(crate) fn repeat_order_if_refused(&mut self, node: usize, ticket: Ticket, reply: &Reply) {
        let (Some(order), Reply::Failed(why)) = (self.orders.open.remove(&ticket), reply) else {
            return;
        };
        match (why, order) {
            (&(Failure::Unvouched { best } | Failure::CloseInDoubt { best }), Request::Close) => {
                self.insist(node, Request::CloseFrom { least_snapshot: best })
            }
            (Failure::Void(_) | Failure::InDoubt, order) => self.insist(node, order),
            _ => {}
        }
    }

    /// Whether faults have kept a group's node from each of its mates while it had the order, or so
    /// shortly before that it may not have caught up.
    fn was_left_to_itself(&self, node: usize, asked_us: u64) -> bool {
        let silence_us = self.setup.tuning.longest_silence_us();
        let recent = self.orders.healed.iter().filter(|(_, at_us)| at_us + silence_us > asked_us);
        let faults = Vec::from_iter(self.faults.iter().chain(recent.map(|(fault, _)| fault)));
        let is_kept_from = |&mate: &usize| {
            faults.iter().any(|fault| match **fault {
                Fault::Cut { from, to } => [(node, mate), (mate, node)].contains(&(from, to)),
                Fault::Pause { node: paused } => paused == node || paused == mate,
                _ => false,
            })
        };
        let is_alone = |all: [usize; _]| all.iter().filter(|&&it| it != node).all(is_kept_from);
        self.nodes[node].listed.is_some_and(is_alone)
            && (asked_us + silence_us <= self.now_us() || self.leader_of(node).is_none())
    }

    fn has_held(&self, node: usize) -> bool {
        self.nodes[node].process.as_ref().is_some_and(|it| it.has_held)
    }

    /// A lone node that has held has heard everyone. So has a group whose first three processes have.
    fn check_refusal_to_close(&self, node: usize, had_held: &[usize]) -> Verdict {
        let this = &self.nodes[node];
        let has_held = |it: &usize| had_held.contains(it) && self.has_held(*it);
        let is_well = |&it: &usize| {
            let mate = &self.nodes[it];
            mate.run == 1 && mate.process.is_some() && !mate.paused && mate.listed == this.listed
        };
        let has_heard = match this.listed {
            Some(all) => {
                all.iter().all(is_well) && all.iter().any(has_held) && !self.is_unseated(node)
            }
            None => has_held(&node),
        };
        let may_be_behind = self.heads[this.head].data_losses > 0 || this.is_replaced;
        require!(P5, !has_heard || may_be_behind, "node {node} voted, and refuses a plain close");
        Ok(())
    }
}
