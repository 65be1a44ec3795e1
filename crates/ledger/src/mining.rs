//! Selling a block's room to the best bids.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::contract::Plan;
use crate::queue::{Queue, Rank};
use crate::{Block, Candidate, FREE_REVOCATIONS_PER_BLOCK, Ledger, Rules};

impl Ledger {
    /// Makes the next block from the best-paying valid transfers.
    pub fn mine(&mut self) -> Arc<Block> {
        let mut block = self.next_block();
        let mut queue = std::mem::take(&mut self.queue);
        let flood_fee = (self.flood.blocks > 0).then_some(self.flood.fee);
        self.flood.blocks = self.flood.blocks.saturating_sub(1);

        let for_sale = self.config.tx_per_block - self.config.background_tx;
        let (unsold, left_out_fee) = self.fill(&mut block, &queue, for_sale, flood_fee);
        block.outside_tx = self.config.background_tx + flood_fee.map_or(0, |_| unsold);
        let paid = block.transactions.iter().map(|included| included.transfer.body.fee);
        let paid_for_rest = (unsold > 0).then(|| flood_fee.unwrap_or(0));
        block.clearing_fee = paid.chain(paid_for_rest).min().unwrap_or(u64::MAX);
        block.crowded_out_fee =
            left_out_fee.max(flood_fee.unwrap_or(0)).max(queue.take_turned_away_fee());

        let block = self.append(block);
        queue.extract_unless(|candidate| self.plan(candidate).is_ok());
        self.queue = queue;
        self.requeue_orphans();
        block
    }

    /// Includes up to `room` bids that beat the flood. Returns the room that remains, and the best
    /// fee left out or 0.
    fn fill(
        &mut self,
        block: &mut Block,
        queue: &Queue,
        mut room: u32,
        flood_fee: Option<u64>,
    ) -> (u32, u64) {
        let mut bids: BTreeSet<Rank> = queue.ranks().collect();
        // Disputes run last, or one close would cancel any number of dear `Sync`s unpaid.
        let (mut disputes, mut void) = (BTreeSet::new(), BTreeSet::new());
        let (mut left_out_fee, mut free_room) = (0, FREE_REVOCATIONS_PER_BLOCK);
        while let Some(rank) = bids.pop_first() {
            let Some((rank, replaced)) = queue.at_turn_of(rank, &disputes, &self.state) else {
                continue;
            };
            let candidate = queue.get(rank);
            if queue.suspenders(candidate).any(|dispute| !void.contains(&dispute)) {
                continue;
            }
            let Some(plan) = self.plan_at_turn(candidate, queue) else { continue };
            let is_free = candidate.fee() == 0;
            let is_full = room == 0 || (is_free && free_room == 0);
            if is_full || flood_fee.is_some_and(|fee| fee >= candidate.fee()) {
                left_out_fee = candidate.fee();
                break;
            }
            room -= 1;
            free_room -= usize::from(is_free);
            if candidate.is_dispute() {
                room += u32::from(replaced.is_some_and(|settle| disputes.remove(&settle)));
                disputes.insert(rank);
                continue;
            }
            plan.apply(&mut self.state, candidate, block);
            // If that voids its head's dispute, the room goes to the next bid, and the inputs go
            // back to the bids that were suspended.
            if self.state.rules >= Rules::V2
                && let Some(dispute) =
                    self.state.life_of(candidate).and_then(|life| queue.dispute_of(life))
                && self.plan(queue.get(dispute)).is_err()
                && void.insert(dispute)
            {
                room += u32::from(disputes.remove(&dispute));
                bids.extend(queue.suspended_by(queue.get(dispute)));
            }
        }
        disputes.into_iter().for_each(|rank| self.include_if_valid(block, queue.get(rank)));
        (room, left_out_fee)
    }

    /// Bids run in order of fee, so one yields only to better bids that have done all of its work,
    /// and a head's headers land in rising order. It then pays nothing, unless the queue has turned
    /// someone away: copies of one operation must not fill it for a single fee.
    fn plan_at_turn(&self, candidate: &Candidate, queue: &Queue) -> Option<Plan> {
        if self.state.rules < Rules::V3 || !candidate.is_routine_work() {
            return self.plan(candidate).ok();
        }
        self.check_limits(candidate).ok()?;
        let (state, height) = (&self.state, self.tip().height + 1);
        match Plan::of_the_rest(state, candidate, height) {
            Err(_) if queue.turned_away_fee() > 0 && candidate.fee() > 0 => {
                Plan::without_effect(state, candidate, height)
            }
            plan => plan,
        }
        .ok()
    }
}
