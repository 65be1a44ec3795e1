//! The real main ledger: its blocks, its followers, and the strangers who use it.

use headwater_format::{
    Address, Amounts, Asset, Body, Certificate, Deposit, DepositId, Entry, HeadId, Operation,
    Phase, SecretKey, Transfer,
};
use headwater_head::{Event, Message};
use headwater_ledger::{Erased, Rollback};

use crate::node::Task;
use crate::world::{Action, World};
use crate::{Verdict, cast};

const DEPOSIT_FEE: u64 = 50;

/// What replaces the blocks that a rollback erases.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fork {
    /// Empty blocks. The erased transactions return to the queue.
    Requeue,
    /// Empty blocks. The erased transactions are forgotten, and deposits are spent elsewhere.
    Drop,
    /// One block more than was erased, with a chance selection of the erased transactions.
    Shuffle,
    /// One block more than was erased, starting with a liar's stale close.
    StaleClose,
}

/// Each deposit has a key of its own, whose balance tells in the end what became of it.
pub struct Depositor {
    pub transfer: Transfer,
    pub terms: Deposit,
}

impl World {
    pub fn phase(&self, head: usize) -> Option<Phase> {
        self.ledger.head(self.heads[head].id).map(|on_ledger| on_ledger.phase)
    }

    /// The number of the highest certificate that the ledger's tip has for the head.
    pub fn number_on_ledger(&self, head: usize) -> u64 {
        self.ledger.head_status(self.heads[head].id).map_or(0, |on| on.certificate.number())
    }

    pub fn grant(&mut self, key: &SecretKey, amounts: &[u64]) -> Vec<headwater_format::EntryId> {
        let address = Address::owner_only(key.public());
        let entries: Vec<_> = amounts.iter().map(|&amount| Entry::new(amount, address)).collect();
        self.ledger.faucet(&entries).expect("the faucet gives small amounts to sound keys")
    }

    /// An operation paid for by a stranger, and witnessed by `closer` too.
    pub fn paid_for(
        &mut self,
        operation: Operation,
        fee: u64,
        closer: Option<&SecretKey>,
    ) -> Transfer {
        let stranger = self.stranger.clone();
        let body = Body::new(self.grant(&stranger, &[fee]), Vec::new());
        Body { fee, operation: Some(Box::new(operation)), ..body }
            .sign(closer.into_iter().chain([&stranger]))
    }

    /// Locks `entries` for the head, to be absorbed within `blocks`.
    pub fn deposit(&mut self, head: usize, entries: Vec<Entry>, blocks: u64) -> DepositId {
        self.depositors_made += 1;
        let key = cast::key("depositor", self.depositors_made);
        let terms = Deposit {
            head: self.heads[head].id,
            entries,
            refund: Address::owner_only(key.public()),
            deadline: self.ledger.tip().height + blocks,
        };
        let needs =
            Amounts::from_iter([(terms.asset(), terms.value()), (Asset::COIN, DEPOSIT_FEE.into())]);
        let grant = |(asset, amount)| Entry { amount: amount as u64, address: terms.refund, asset };
        let grants: Vec<_> = needs.iter().map(grant).collect();
        let inputs = self.ledger.faucet(&grants).expect("the grants are small");
        let operation = Some(Box::new(Operation::Deposit(terms.clone())));
        let transfer =
            Body { fee: DEPOSIT_FEE, operation, ..Body::new(inputs, Vec::new()) }.sign([&key]);
        let id = transfer.id();
        self.offer(transfer.clone());
        self.heads[head].deposits.insert(id, Depositor { transfer, terms });
        id
    }

    pub fn offer(&mut self, transfer: Transfer) {
        let operation = transfer.body.operation.as_deref();
        if self.takes_no_offers || operation.is_some_and(|operation| (self.censor)(operation)) {
            return;
        }
        let name = operation.map_or("a payment", name_of);
        self.outsiders.overhear(&transfer);
        let outcome = self.ledger.offer(transfer);
        trace!(self, "ledger: offered {name}: {outcome:?}");
    }

    pub(crate) fn mine(&mut self) -> Verdict {
        self.agenda.after(self.setup.block_us(), Action::Block);
        self.blocks_mined += 1;
        let block = self.mine_among_outsiders()?;
        let ours = self.without_bidder(&block).into_iter();
        let operations = ours.filter_map(|tx| tx.transfer.body.operation.as_deref());
        let names: Vec<_> = operations.map(name_of).collect();
        trace!(self, "ledger: block {} {names:?}", block.height);
        names.into_iter().for_each(|name| self.paths.reach(name));
        self.on_new_tip()
    }

    pub fn roll_back(&mut self, depth: u64, fork: Fork) -> Verdict {
        let tip = self.ledger.tip().height;
        let depth = depth.min(tip - self.ledger.last_final().height);
        let mut rollback = Rollback::new(
            depth,
            if fork == Fork::Requeue { Erased::Requeue } else { Erased::Drop },
        );
        if matches!(fork, Fork::Shuffle | Fork::StaleClose) {
            rollback.fork.push(Vec::new());
        }
        if fork == Fork::StaleClose {
            rollback.fork[0] =
                (0..self.heads.len()).filter_map(|head| self.stale_close(head)).collect();
        }
        if fork == Fork::Shuffle {
            let erased = self.ledger.blocks_from(tip - depth + 1);
            for included in erased.flat_map(|block| block.transactions.clone()) {
                let place = self.dice.index(rollback.fork.len() + 1);
                if let Some(block) = rollback.fork.get_mut(place) {
                    block.push(Transfer::clone(&included.transfer));
                }
            }
        }
        trace!(self, "ledger: rollback of {depth} from {tip}, {fork:?}");
        let erased = self.ledger.roll_back(&rollback).expect("the depth is within the open blocks");
        self.rollbacks += 1;
        for included in erased.iter().flat_map(|it| self.without_bidder(it)).collect::<Vec<_>>() {
            self.paths.reach(match included.transfer.body.operation.as_deref() {
                Some(Operation::Open { .. }) => "rollback erased an Open",
                Some(Operation::Deposit(_)) => "rollback erased a Deposit",
                Some(Operation::Sync { .. }) => "rollback erased a Sync",
                Some(Operation::Close { .. }) => "rollback erased a Close",
                Some(Operation::Contest { .. }) => "rollback erased a Contest",
                Some(Operation::Settle { .. }) => "rollback erased a Settle",
                _ => continue,
            });
        }
        self.on_new_tip()
    }

    /// Fills the queue with cheap payments, and with dear ones of which only one can ever land.
    pub fn stuff_queue(&mut self) {
        let (stranger, dear) = (self.stranger.clone(), 2 * self.setup.terms.dispute_fee);
        let count = self.setup.ledger.queue_tx.min(40);
        let shared = self.grant(&stranger, &[dear]);
        for number in 0..u64::from(count) {
            let cheap = self.dice.up_to(self.setup.terms.dispute_fee - 1);
            let inputs = self.grant(&stranger, &[cheap]);
            self.offer(Body { fee: cheap, ..Body::new(inputs, Vec::new()) }.sign([&stranger]));
            let rival = Body {
                fee: dear,
                valid_until: Some(u64::MAX - number),
                ..Body::new(shared.clone(), Vec::new())
            };
            self.offer(rival.sign([&stranger]));
        }
    }

    fn on_new_tip(&mut self) -> Verdict {
        self.tip_made_us = self.now_us();
        self.fingerprint.mix(self.ledger.tip().hash);
        self.follow_manifests();
        self.read_final_blocks()?;
        for head in 0..self.heads.len() {
            let is_closed = self.phase(head).is_some_and(|phase| phase != Phase::Open);
            let closed_since_us = &mut self.heads[head].closed_since_us;
            *closed_since_us = closed_since_us.or(Some(self.agenda.now_us())).filter(|_| is_closed);
            self.dispute_dishonestly(head);
            self.keep_assumptions(head)?;
        }
        for node in 0..self.nodes.len() {
            self.serve_follower(node);
            self.run_tower(node);
            self.check_recovered(node);
        }
        self.check_answer_times()
    }

    /// Has a liar that kept `certificate` hidden send it to `node` after all.
    pub fn show_certificate(&mut self, liar: usize, node: usize, certificate: Certificate) {
        self.tell(liar, node, Message::Certificates(vec![certificate.into()]));
    }

    pub fn tell(&mut self, liar: usize, node: usize, message: Message) {
        let link = self.nodes[node].link_to(liar).expect("the two are linked");
        self.schedule(node, 0, Task::Event(Event::Message { link, message }));
    }

    pub(crate) fn head_named(&self, id: HeadId) -> usize {
        self.heads.iter().position(|head| head.id == id).expect("only the cast's heads exist")
    }
}

fn name_of(operation: &Operation) -> &'static str {
    match operation {
        Operation::Open { .. } => "ledger: Open",
        Operation::Deposit(_) => "ledger: Deposit",
        Operation::Sync { .. } => "ledger: Sync",
        Operation::Recover { .. } => "ledger: Recover",
        Operation::Close { .. } => "ledger: Close",
        Operation::Contest { .. } => "ledger: Contest",
        Operation::Settle { last: None, .. } => "ledger: Settle",
        Operation::Settle { .. } => "ledger: Settle with no window",
        Operation::Stay(_) => "ledger: Stay",
        Operation::Amend { .. } => "ledger: Amend",
        Operation::Fanout { .. } => "ledger: Fanout",
        Operation::Payout { .. } => "ledger: Payout",
        Operation::Rekey(_) | Operation::Link(_) => panic!("the ledger took what is for heads"),
    }
}
