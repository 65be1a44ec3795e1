//! A hostile bidder on the main ledger, and the delay that it and floods may cause.

use std::sync::Arc;

use headwater_format::{Body, Certificate, Operation, Phase, RUN_BEGINS_AT, RUN_ENDS_AT, Transfer};
use headwater_ledger::testkit::{Bidder, Move};
use headwater_ledger::{Block, Included, TransferStatus};

use crate::{Verdict, World};

/// Keeps a run quick on a ledger with a long queue.
const MOST_BIDS: u32 = 40;

#[derive(Default)]
pub(crate) struct Outsiders {
    bidder: Bidder,
    bidding_blocks: u64,
    /// What the blocks that outsiders bought have added to the bound on an exit.
    pub delay_blocks: u64,
    /// The `Sync`s that were offered since the last block.
    syncs: Vec<Transfer>,
}

impl Outsiders {
    pub fn overhear(&mut self, transfer: &Transfer) {
        self.syncs.extend(synced(transfer).map(|_| transfer.clone()));
    }
}

fn synced(transfer: &Transfer) -> Option<&Certificate> {
    match transfer.body.operation.as_deref()? {
        Operation::Sync { certificate, .. } => Some(certificate),
        _ => None,
    }
}

impl World {
    /// It has the last word before each of the next `blocks` blocks.
    pub fn let_bidder_in(&mut self, blocks: u64) {
        self.outsiders.bidding_blocks = blocks;
    }

    pub(crate) fn without_bidder<'a>(&self, block: &'a Block) -> Vec<&'a Included> {
        let bidder = &self.outsiders.bidder;
        block.transactions.iter().filter(|it| !bidder.has_paid_for(&it.transfer)).collect()
    }

    /// Mines a block, and requires that it counts toward every window unless it was paid for.
    pub(crate) fn mine_among_outsiders(&mut self) -> Verdict<Arc<Block>> {
        let mut syncs = std::mem::take(&mut self.outsiders.syncs);
        syncs.retain(|sync| self.ledger.transfer(&sync.id()) == TransferStatus::Queued);
        if self.outsiders.bidding_blocks > 0 {
            syncs.iter().for_each(|sync| self.squat(sync));
        }
        self.bid();
        let (fee, config) = (self.setup.terms.dispute_fee, self.ledger.config());
        let (flood, before) = (self.ledger.flood(), self.windows());
        let block = self.ledger.mine();
        for certificate in syncs.iter().filter_map(synced).filter(|_| block.crowded_out_fee == 0) {
            let (head, number) = (self.head_named(certificate.header.head), certificate.number());
            let is_in = self.number_on_ledger(head) >= number;
            // A rival chain may rule it out, and a close may take its fuel.
            let is_excused = self.may_fork(head) || self.phase(head) != Some(Phase::Open);
            require!(P5, is_in || is_excused, "a block with room left out a Sync of {number}");
        }
        let is_flooded = block.outside_tx > config.background_tx;
        let is_bought = block.tx_count() == config.tx_per_block
            && block.transactions.iter().all(|included| included.transfer.body.fee >= fee)
            && (!is_flooded || flood.fee >= fee);

        let mut broken_run = 0;
        for (before, after) in before.into_iter().zip(self.windows()) {
            let Some((before @ 1.., after)) = before.zip(after) else { continue };
            let most = match is_bought {
                true if before > RUN_ENDS_AT => before.max(RUN_BEGINS_AT),
                true => before,
                false => before - 1,
            };
            require!(P5, after <= most, "a window went from {before} blocks to {after}");
            broken_run = broken_run.max(after.saturating_sub(before));
        }
        self.paths.reach_if(broken_run > 0, "a bought block broke a window's run");
        // Blocks that the heads fill by themselves must fit into the slack.
        let has_bidder = self.without_bidder(&block).len() < block.transactions.len();
        if is_bought && (has_bidder || flood.blocks > 0 && flood.fee >= fee) {
            self.outsiders.delay_blocks += 1 + broken_run;
        }
        Ok(block)
    }

    fn windows(&self) -> Vec<Option<u64>> {
        let blocks_left = |head| match self.phase(head)? {
            Phase::Closed { blocks_left, .. } => Some(blocks_left),
            _ => None,
        };
        (0..self.heads.len()).map(blocks_left).collect()
    }

    /// Outbids a queued `Sync`: with the lowest header that the ledger takes, or with the same
    /// one, which it then takes back.
    fn squat(&mut self, honest: &Transfer) {
        let Some(same) = synced(honest) else { return };
        let (head, fee) = (self.head_named(same.header.head), honest.body.fee + 1);
        let (model, next) = (&self.heads[head].model, self.number_on_ledger(head) + 1);
        let is_known = next < same.number() && next <= model.saved && !self.may_fork(head);
        let lower =
            model.certificates.get(&next).filter(|_| is_known && fee % 2 == next % 2).cloned();
        let takes_back = lower.is_none();
        let certificate = lower.unwrap_or_else(|| same.clone());
        let sync = Operation::Sync { certificate, approved: Vec::new(), absorb: Vec::new() };
        let squat = self.paid_for(sync, fee, None);
        let mut inputs = squat.body.inputs.clone();
        if self.ledger.offer(squat).is_err() {
            return;
        }
        if !takes_back {
            return self.paths.reach("an outsider outbid a Sync with a lower one");
        }
        self.paths.reach("an outsider outbid a Sync, and took its own back");
        let stranger = self.stranger.clone();
        inputs.extend(self.grant(&stranger, &[1]));
        self.offer(Body { fee: fee + 1, ..Body::new(inputs, Vec::new()) }.sign([&stranger]));
    }

    fn bid(&mut self) {
        let Some(blocks) = self.outsiders.bidding_blocks.checked_sub(1) else { return };
        self.outsiders.bidding_blocks = blocks;
        let fee = self.setup.terms.dispute_fee;
        let bids = self.setup.ledger.queue_tx.min(MOST_BIDS).into();
        let moves = if self.dice.percent(30) {
            self.paths.reach("a bidder took dear bids back");
            Move::jam(fee + 1, bids).to_vec()
        } else {
            let count = self.dice.index(5);
            (0..count).map(|_| Move::draw(|n| self.dice.within(0..=n - 1), fee, bids)).collect()
        };
        trace!(self, "ledger: the bidder makes {moves:?}");
        self.outsiders.bidder.open_heads(&mut self.ledger, fee);
        moves.into_iter().for_each(|it| self.outsiders.bidder.make(&mut self.ledger, it));
    }
}
