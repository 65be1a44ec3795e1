//! Clients and operators: what they ask of the members.

use std::rc::Rc;

use bytes::Bytes;
use headwater_format::{Answer, Entry, Transfer, encode};
use headwater_head::{Event, Order, Reply, Request, Status, Ticket};

use crate::history::{Question, Truth};
use crate::node::Task;
use crate::traffic::{Errand, Wallets};
use crate::world::World;
use crate::{Fault, Verdict};

const PAGE_ENTRIES: usize = 100;
/// A group's node may say `unknown` for a transfer that has waited this long.
const DEADLINE_US: u64 = 2_500_000;

impl World {
    pub fn wallets(&mut self, head: usize) -> Wallets<'_> {
        let head = &self.heads[head];
        Wallets { cast: &head.cast, snapshot: head.model.last_saved(), dice: &mut self.dice }
    }

    /// Sends transfers on one connection. A member that is down takes none, and gives no tickets.
    pub fn submit(&mut self, node: usize, transfers: Vec<Vec<u8>>) -> Vec<Ticket> {
        self.submit_as(0, node, transfers)
    }

    /// With the token that has that number.
    pub fn submit_as(&mut self, token: u64, node: usize, transfers: Vec<Vec<u8>>) -> Vec<Ticket> {
        if self.nodes[node].process.is_none() {
            return Vec::new();
        }
        let mut batch = Vec::new();
        for bytes in transfers.into_iter().map(Bytes::from) {
            self.tickets += 1;
            let head = &mut self.heads[self.nodes[node].head];
            if let Ok((id, transfer)) = Transfer::decode_with_id(&bytes) {
                let transfer = Rc::new(transfer);
                let made = transfer.body.view().made_entries(head.id, id);
                head.model.makers.extend(made.map(|entry| (entry, transfer.clone())));
            }
            head.history.submit(
                self.tickets,
                node,
                bytes.clone(),
                head.model.saved,
                self.agenda.now_us(),
            );
            trace!(
                self,
                "client: ticket {} to node {node}: {:?}",
                self.tickets,
                head.history.submissions[&self.tickets].id()
            );
            batch.push((self.tickets, bytes));
        }
        let tickets = batch.iter().map(|(ticket, _)| *ticket).collect();
        let mut sender = headwater_head::Sender::default();
        sender.caller.0 = token;
        self.schedule(node, 0, Task::Event(Event::Submit { transfers: batch, sender }));
        self.disregard_liar(node);
        tickets
    }

    /// Sends one transfer to a member that is up.
    pub fn send_transfer(&mut self, node: usize, transfer: &Transfer) -> Ticket {
        self.submit(node, vec![encode(transfer)])[0]
    }

    pub fn ask(&mut self, node: usize, request: Request) -> Option<Ticket> {
        self.ask_by(node, request, 0)
    }

    /// The request takes `delay_us` to reach the member.
    pub fn ask_by(&mut self, node: usize, request: Request, delay_us: u64) -> Option<Ticket> {
        self.ask_as_of(node, request, self.now_us(), delay_us)
    }

    /// The same for an order that was given at that earlier time.
    pub fn ask_as_of(
        &mut self,
        node: usize,
        request: Request,
        given_us: u64,
        delay_us: u64,
    ) -> Option<Ticket> {
        self.nodes[node].process.as_ref()?;
        self.tickets += 1;
        let signed_before = self.signed_by(node);
        let (ticket, head) = (self.tickets, &mut self.heads[self.nodes[node].head]);
        head.may_close |= request.is_close() || request == Request::End;
        let question = Question {
            node,
            request: request.clone(),
            sent_us: self.agenda.now_us(),
            saved_before: head.model.saved,
            signed_before,
            reply: None,
            cut_off: false,
        };
        head.history.questions.insert(ticket, question);
        if request != Request::Status {
            trace!(self, "client: ticket {ticket} to node {node}: {request:?}");
        }
        let given_us = self.nodes[node].clock(given_us).mono_us;
        let event = match request.is_order() {
            true => Event::Order { ticket, order: Order::given_at(given_us, request) },
            false => Event::Request { ticket, request },
        };
        self.schedule(node, delay_us, Task::Event(event));
        self.disregard_liar(node);
        Some(ticket)
    }

    /// The caller of that order leaves.
    pub fn abandon(&mut self, node: usize, ticket: Ticket) {
        self.schedule(node, 0, Task::Event(Event::Abandoned { ticket }));
    }

    /// A liar owes its clients nothing, so what it tells them is not judged.
    fn disregard_liar(&mut self, node: usize) {
        if self.nodes[node].lies {
            self.heads[self.nodes[node].head].history.hang_up(node);
        }
    }

    /// Asks, and waits a few blocks at most for the reply.
    pub fn reply_to(&mut self, node: usize, request: Request) -> Verdict<Option<Reply>> {
        let Some(ticket) = self.ask(node, request) else { return Ok(None) };
        self.await_reply(node, ticket)
    }

    pub fn await_reply(&mut self, node: usize, ticket: Ticket) -> Verdict<Option<Reply>> {
        let head = self.nodes[node].head;
        let reply = |world: &Self| world.heads[head].history.questions[&ticket].reply.clone();
        self.run_until(40, |world| reply(world).is_some())?;
        Ok(reply(self))
    }

    pub fn status(&mut self, node: usize) -> Verdict<Option<Status>> {
        Ok(match self.reply_to(node, Request::Status)? {
            Some(Reply::Status(status)) => Some(*status),
            _ => None,
        })
    }

    /// The answer that ended a submission, if it has come.
    pub fn outcome(&self, ticket: Ticket) -> Option<Answer> {
        self.heads.iter().find_map(|head| head.history.submissions.get(&ticket))?.outcome
    }

    /// Pays from any entry through `node`, and waits up to `blocks` for the outcome.
    pub fn pay(&mut self, node: usize, blocks: u64) -> Verdict<Option<Answer>> {
        let mut wallets = self.wallets(self.nodes[node].head);
        let Some(coin) = wallets.any_coin() else { return Ok(None) };
        // The input and outputs are as many, so that a head at its limit of entries takes it too.
        let mut body = wallets.body(&[coin]);
        body.outputs.truncate(1);
        body.outputs[0].amount = coin.1.amount;
        // A `Rekey` that is still on its way cannot stop the owner.
        let transfer = encode(&body.sign([wallets.cast.secret(coin.1.address.owner)]));
        let Some(&ticket) = self.submit(node, vec![transfer]).first() else { return Ok(None) };
        self.run_until(blocks, |world| world.outcome(ticket).is_some())?;
        Ok(self.outcome(ticket))
    }

    pub fn run_errand(&mut self, head: usize, errand: Errand) {
        for transfers in self.wallets(head).run(errand) {
            let node = self.any_seat(head);
            self.submit(node, transfers);
        }
    }

    pub(crate) fn any_seat(&mut self, head: usize) -> usize {
        let seat = self.dice.one_of(&self.heads[head].seats);
        self.any_machine(seat)
    }

    /// One thing that some client does: a transfer, a read, or sending an old transfer again.
    pub fn use_head(&mut self, head: usize) {
        let node = self.any_seat(head);
        let address = self.dice.one_of(&self.heads[head].cast.addresses);
        let asset = self.heads[head].cast.any_asset(&mut self.dice);
        // Some clients have yet to hear that a second process has taken their member's place.
        for fault in self.faults.clone() {
            if let Fault::Twin { node: replaced, .. } = fault
                && self.nodes[replaced].head == head
            {
                self.ask(replaced, Request::Balance { address, asset });
            }
        }
        let sent = &self.heads[head].history.submissions;
        let how_many = if self.dice.percent(50) { 6 } else { sent.len() };
        let old = self.dice.pick(sent.values().rev().take(how_many));
        let (old_id, old_bytes) = (old.and_then(|old| old.id()), old.map(|old| old.bytes.to_vec()));
        let request = match (self.dice.index(20), old_id) {
            (0..2, _) => Request::Balance { address, asset },
            (2, _) => Request::OwnerTotal { owner: address.owner, asset },
            (3, _) => Request::Entries { address, asset, after: None, limit: PAGE_ENTRIES },
            (4, _) => {
                let outsider = self.heads[head].cast.addresses[self.setup.members];
                Request::Page { owner: outsider.owner, asset }
            }
            (5..7, Some(id)) => Request::Lookup { id },
            (7, Some(id)) => Request::Receipt { id },
            (8..10, _) => {
                self.submit(node, old_bytes.into_iter().collect());
                return;
            }
            (10, _) if self.setup.assets > 0 => {
                Request::Offers { address, after: None, limit: PAGE_ENTRIES, sub_accounts: true }
            }
            (11..17, _) if self.setup.assets > 0 => return self.run_errand(head, Errand::Trade),
            _ => {
                let errand = Errand::draw(&mut self.dice);
                return self.run_errand(head, errand);
            }
        };
        self.ask(node, request);
    }

    pub(crate) fn deposit_at_random(&mut self, head: usize) {
        let asset = self.heads[head].cast.any_asset(&mut self.dice);
        let entry = |_| Entry {
            amount: self.dice.up_to(100_000),
            address: self.dice.one_of(&self.heads[head].cast.addresses),
            asset,
        };
        let entries = (0..2).map(entry).collect();
        let blocks = 1 + self.dice.up_to(40);
        self.deposit(head, entries, blocks);
    }

    pub(crate) fn on_answer(&mut self, node: usize, ticket: Ticket, answer: Answer) -> Verdict {
        trace!(self, "node {node}: ticket {ticket} is {answer:?}");
        self.fingerprint.mix((self.agenda.now_us(), ticket, encode(&answer)));
        match answer {
            Answer::Saved { snapshot } => self.on_saved(node, snapshot)?,
            Answer::Pending => self.check_pending_is_durable(node, ticket)?,
            Answer::Unknown => self.check_may_give_up(node, ticket)?,
            _ => {}
        }
        self.judge(node, |history, truth| history.answer(ticket, answer, truth))
    }

    /// After `pending`, only a node that has nobody left to ask may say `unknown`.
    fn check_may_give_up(&self, node: usize, ticket: Ticket) -> Verdict {
        let head = &self.heads[self.nodes[node].head];
        let sent = &head.history.submissions[&ticket];
        let may_give_up = !sent.was_pending
            || self.is_left_alone(node, sent.sent_us)
            || head.books.settled.is_some();
        require!(P4, may_give_up, "ticket {ticket} was pending, and node {node} gave up on it");
        Ok(())
    }

    pub(crate) fn on_reply(&mut self, node: usize, ticket: Ticket, reply: Reply) -> Verdict {
        match &reply {
            Reply::Status(status) => {
                self.on_status(node, status);
                self.on_group_status(node, status)?;
            }
            _ => trace!(self, "node {node}: ticket {ticket} gets {reply:?}"),
        }
        if let Reply::Read { snapshot, .. } | Reply::Lookup(Answer::Saved { snapshot }) = reply {
            self.on_saved(node, snapshot)?;
        }
        self.check_overtaking(node, ticket, &reply)?;
        self.repeat_order_if_refused(node, ticket, &reply);
        self.judge(node, |history, truth| history.reply(ticket, reply, truth))
    }

    fn judge(
        &mut self,
        node: usize,
        check: impl FnOnce(&mut crate::history::History, &mut Truth) -> Verdict,
    ) -> Verdict {
        let history_from = self.history_from(node);
        let timed_out_before_us =
            match self.group_of(node).is_some() || self.nodes[node].may_miss_historys_time() {
                true => (self.now_us() + 1).saturating_sub(DEADLINE_US),
                false => 0,
            };
        let head = &mut self.heads[self.nodes[node].head];
        let mut truth = Truth {
            manifest: &head.cast.manifest,
            model: &mut head.model,
            settled: head.books.settled,
            history_from,
            timed_out_before_us,
            paths: &mut self.paths,
        };
        check(&mut head.history, &mut truth)
    }
}
