//! An outsider who tries to keep others out of blocks with bids that it never has to pay.

use headwater_format::limits::MAX_INPUTS;
use headwater_format::{
    Body, Entry, EntryId, Operation, Output, Phase, SecretKey, Terms, Transfer,
};

use super::{TestHead, address, key, terms};
use crate::{Ledger, TransferStatus};

/// How many heads of its own it uses at a time.
const OWN_HEADS: u64 = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Move {
    /// Payments, each from an entry of its own. A brief one is valid for the next block only.
    Pay { count: u64, fee: u64, is_brief: bool },
    /// Replaces each `group` of its queued payments by one that outbids them.
    Merge { group: usize },
    /// A dispute of one of its heads, with a higher number than the last. If it `suspends`, it
    /// outbids the queued payments for their inputs. Otherwise it bids `fee`.
    Dispute { head: usize, settles: bool, suspends: bool, fee: u64 },
    /// A still higher header, which voids that head's queued `Settle`.
    Sync { head: usize, fee: u64 },
}

impl Move {
    /// `below(n)` gives any number below `n`. Fees fall on both sides of `dispute_fee`.
    pub fn draw(mut below: impl FnMut(u64) -> u64, dispute_fee: u64, queue_tx: u64) -> Self {
        let fees = [1, dispute_fee - 1, dispute_fee, dispute_fee + 1, 3 * dispute_fee];
        let (fee, head) = (fees[below(5) as usize].max(1), below(OWN_HEADS) as usize);
        match below(4) {
            0 => Self::Pay { count: 1 + below(queue_tx + 2), fee, is_brief: below(2) == 0 },
            1 => Self::Merge { group: 1 + below(queue_tx) as usize },
            2 => Self::Dispute { head, settles: below(3) > 0, suspends: below(3) > 0, fee },
            _ => Self::Sync { head, fee },
        }
    }

    /// Fills the queue at `fee`, and then tries to take all of it back for a fee of 1.
    pub fn jam(fee: u64, queue_tx: u64) -> [Self; 4] {
        [
            Self::Pay { count: queue_tx, fee, is_brief: true },
            Self::Merge { group: MAX_INPUTS },
            Self::Dispute { head: 0, settles: true, suspends: true, fee: 1 },
            Self::Sync { head: 0, fee: 1 },
        ]
    }
}

#[derive(Debug, Clone)]
pub struct Bidder {
    key: SecretKey,
    /// Empty, and with a dispute fee of 1.
    heads: Vec<TestHead>,
    heads_made: u64,
    payments: Vec<Transfer>,
}

impl Default for Bidder {
    fn default() -> Self {
        Self { key: key("bidder", 0), heads: Vec::new(), heads_made: 0, payments: Vec::new() }
    }
}

impl Bidder {
    pub fn has_paid_for(&self, transfer: &Transfer) -> bool {
        transfer.is_witnessed_by(&self.key.public())
    }

    /// Offers to open heads in place of those that are missing or have settled.
    pub fn open_heads(&mut self, ledger: &mut Ledger, fee: u64) {
        let phase = |ledger: &Ledger, head: &TestHead| ledger.head(head.id).map(|it| it.phase);
        self.heads.retain(|head| !matches!(phase(ledger, head), Some(Phase::Settled { .. })));
        while (self.heads.len() as u64) < OWN_HEADS {
            self.heads_made += 1;
            let terms = Terms { dispute_fee: 1, ..terms() };
            self.heads.push(TestHead::new(ledger.id(), u64::MAX - self.heads_made, 2, terms));
        }
        let unopened = self.heads.iter().filter(|head| phase(ledger, head).is_none());
        for open in unopened.map(TestHead::open).collect::<Vec<_>>() {
            let _ = self.offer(ledger, Vec::new(), Body { fee, ..carrying(open) }, None);
        }
    }

    /// Whatever the ledger refuses is left at that.
    pub fn make(&mut self, ledger: &mut Ledger, chosen: Move) {
        self.payments.retain(|it| ledger.transfer(&it.id()) == TransferStatus::Queued);
        let payment = |fee| Body { fee, ..Body::new(Vec::new(), Vec::new()) };
        match chosen {
            Move::Pay { count, fee, is_brief } => {
                let valid_until = is_brief.then(|| ledger.tip().height + 1);
                for _ in 0..count {
                    let body = Body { valid_until, ..payment(fee) };
                    self.payments.extend(self.offer(ledger, Vec::new(), body, None));
                }
            }
            Move::Merge { group } => {
                for rivals in self.payments.clone().chunks(group.min(MAX_INPUTS - 1)) {
                    let (inputs, fee) = outbid(rivals);
                    self.payments.extend(self.offer(ledger, inputs, payment(fee), None));
                }
            }
            Move::Dispute { head, settles, suspends, fee } => {
                let Some(head) = self.heads.get_mut(head) else { return };
                head.header.last = settles;
                let (certificate, closer) = (Some(head.certify()), head.members[0].head.clone());
                let dispute = match settles {
                    true => Operation::Settle { head: head.id, last: certificate },
                    false => head.close(0, certificate),
                };
                let rivals = &self.payments[..self.payments.len().min(MAX_INPUTS - 1)];
                let (inputs, fee) = if suspends { outbid(rivals) } else { (Vec::new(), fee) };
                self.offer(ledger, inputs, Body { fee, ..carrying(dispute) }, Some(&closer));
            }
            Move::Sync { head, fee } => {
                let Some(head) = self.heads.get_mut(head) else { return };
                head.header.last = false;
                let sync = head.absorb(&[]);
                self.offer(ledger, Vec::new(), Body { fee, ..carrying(sync) }, None);
            }
        }
    }

    /// Spends `inputs`, and a new grant that covers the fee. Returns the transfer if it was queued.
    fn offer(
        &self,
        ledger: &mut Ledger,
        mut inputs: Vec<EntryId>,
        body: Body,
        closer: Option<&SecretKey>,
    ) -> Option<Transfer> {
        let address = address(&self.key);
        let held: u64 = inputs.iter().filter_map(|id| Some(ledger.entry(id)?.entry.amount)).sum();
        inputs.extend(ledger.faucet(&[Entry::new(body.fee + 1, address)]).ok()?);
        let body = Body { inputs, outputs: vec![Output::new(held + 1, address)], ..body };
        let transfer = body.sign([&self.key].into_iter().chain(closer));
        ledger.offer(transfer.clone()).ok().map(|_| transfer)
    }
}

fn carrying(operation: Operation) -> Body {
    Body { operation: Some(Box::new(operation)), ..Body::new(Vec::new(), Vec::new()) }
}

/// An input of each, and the least fee that beats them all.
fn outbid(rivals: &[Transfer]) -> (Vec<EntryId>, u64) {
    let inputs = rivals.iter().map(|rival| rival.body.inputs[0]).collect();
    (inputs, 1 + rivals.iter().map(|rival| rival.body.fee).sum::<u64>())
}
