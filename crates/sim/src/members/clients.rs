//! Clients that pass coins among the firms, and send each transfer until it is saved.

use std::collections::BTreeMap;

use headwater_format::{
    Account, Address, Answer, Body, EntryId, Link, Output, Transfer, TransferId, encode,
};
use headwater_head::{Event, Sender, Ticket};
use headwater_ledger::testkit::{address, key};

use super::world::{BLOCK_US, Firm, World};
use crate::Verdict;

pub const COIN: u64 = 1_000_003;
const RESEND_US: u64 = 5 * BLOCK_US;

struct Open {
    transfer: Transfer,
    /// None if the coin leaves the head.
    payee: Option<usize>,
    due_us: u64,
}

#[derive(Default)]
pub struct Clients {
    /// Each with the firm that owns it.
    pub coins: Vec<(EntryId, usize)>,
    open: BTreeMap<TransferId, Open>,
    /// By ticket.
    sent: Vec<TransferId>,
    /// A payee may send it to its own firm, to hear that it is saved.
    last_paid: Option<Transfer>,
    pub saved_in: BTreeMap<TransferId, u64>,
    /// By firm, the highest snapshot that it has answered for.
    pub answered_for: BTreeMap<usize, u64>,
    /// The firms that have refused a transfer, or kept one waiting.
    pub unhelpful: Vec<usize>,
    /// What has been withdrawn in a list.
    pub listed: u64,
}

pub fn list_payee() -> Address {
    address(&key("list payee", 0))
}

fn submit(transfer: &Transfer, firm: usize, sent: &mut Vec<TransferId>, world: &mut World) {
    let transfers = vec![(sent.len() as Ticket, encode(transfer).into())];
    world.tell(firm, Event::Submit { transfers, sender: Sender::default() });
    sent.push(transfer.id());
}

impl Clients {
    pub fn are_done(&self) -> bool {
        self.open.is_empty()
    }

    pub fn begin_payment(&mut self, world: &mut World) {
        if !self.coins.is_empty() {
            let (coin, payer) = self.coins.swap_remove(world.dice.index(self.coins.len()));
            let payee = world.dice.index(world.firms.len());
            let output = Output::new(COIN, address(&world.firms[payee].keys.funds));
            let transfer =
                Body::new(vec![coin], vec![output]).sign([&world.firms[payer].keys.funds]);
            self.open.insert(transfer.id(), Open { transfer, payee: Some(payee), due_us: 0 });
        }
    }

    /// Withdraws a coin as a list, to [`list_payee`]. Call it once, as it makes a book's first link.
    pub fn begin_list(&mut self, world: &mut World) {
        let Some((coin, payer)) = self.coins.pop() else { return };
        let Firm { keys, manifest, .. } = &world.firms[payer];
        let (from, to) = (address(&keys.funds), list_payee());
        let outputs =
            [1, COIN - 1].map(|it| Output { to_main_ledger: true, ..Output::new(it, to) });
        let (link, last) = (Link::new(from, from, Vec::new()), Account::initial(&from).last);
        let body = link.into_body(manifest.head_id(), last, vec![coin], outputs.into());
        let transfer = body.sign([&keys.funds]);
        self.open.insert(transfer.id(), Open { transfer, payee: None, due_us: 0 });
        self.listed = COIN;
    }

    pub fn pay_at(&mut self, firm: usize, world: &mut World) {
        self.begin_payment(world);
        self.open.values().for_each(|it| submit(&it.transfer, firm, &mut self.sent, world));
    }

    pub fn run(&mut self, world: &mut World) -> Verdict {
        let now_us = world.now().mono_us;
        for (firm, ticket, answer) in std::mem::take(&mut world.answers) {
            let id = self.sent[ticket as usize];
            match answer {
                Answer::Saved { snapshot } => {
                    let earlier = *self.saved_in.entry(id).or_insert(snapshot);
                    require!(
                        P4,
                        earlier == snapshot,
                        "{id:?} was saved in {earlier} and {snapshot}"
                    );
                    let highest = self.answered_for.entry(firm).or_default();
                    *highest = snapshot.max(*highest);
                    if let Some(Open { transfer, payee: Some(payee), .. }) = self.open.remove(&id) {
                        self.coins.push((EntryId::of_output(id, 0), payee));
                        self.last_paid = Some(transfer).filter(|_| payee == super::JOINER);
                    }
                }
                Answer::Rejected(why) => {
                    require!(P4, world.sole_guard.is_some(), "firm {firm} rejected {id:?}: {why}");
                }
                _ => {
                    self.unhelpful.push(firm);
                    let refused = self.open.get_mut(&id).filter(|_| answer != Answer::Pending);
                    refused.into_iter().for_each(|it| it.due_us = now_us + BLOCK_US / 10);
                }
            }
        }
        if let Some(transfer) = self.last_paid.take() {
            submit(&transfer, super::JOINER, &mut self.sent, world);
        }
        for open in self.open.values_mut().filter(|it| it.due_us <= now_us) {
            let firm = world.dice.index(world.firms.len());
            submit(&open.transfer, firm, &mut self.sent, world);
            open.due_us = now_us + if world.firms[firm].process.is_some() { RESEND_US } else { 0 };
        }
        Ok(())
    }
}
