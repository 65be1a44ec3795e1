//! Watches what a close that a member starts by itself rests on.

use headwater_format::decode;
use headwater_head::{CloseReason, Reply, Request};

use crate::Verdict;
use crate::world::World;

/// An order is counted from the node's own view of the ledger, which may be a lease old.
const STALE_VIEW_BLOCKS: u64 = 5;
const LONGEST_POSTPONEMENT: u64 = 60;

impl World {
    /// A lone node is about to log why it closes.
    pub(crate) fn check_close(&mut self, node: usize, reason: &[u8]) -> Verdict {
        let (this, why) = (&self.nodes[node], decode::<CloseReason>(reason));
        let is_own = matches!(why, Ok(CloseReason::Stalled | CloseReason::Rival));
        let Some(process) = this.process.as_ref().filter(|_| is_own && !this.lies) else {
            return Ok(());
        };
        require!(P5, !process.core.is_fenced(), "node {node} closed after it was replaced");
        let height = self.ledger.tip().height;
        let is_postponed = height < this.postponed_to
            && self.rollbacks == 0
            && matches!(why, Ok(CloseReason::Stalled));
        require!(P5, !is_postponed, "node {node} closed at {height}, within its postponement");
        self.check_has_what_was_saved(node)
    }

    /// After a second loss, or beside a liar, the peers that it heard may have known no better.
    fn check_has_what_was_saved(&self, node: usize) -> Verdict {
        let (this, head) = (&self.nodes[node], &self.heads[self.nodes[node].head]);
        let best = this.process.as_ref().map_or(0, |it| it.best_logged).max(this.durable_best);
        let may_lack = head.data_losses > 1 || self.setup.liars > 0 || this.is_replaced;
        require!(
            P1,
            may_lack || best >= head.model.saved,
            "node {node} closed on old snapshot {best}"
        );
        Ok(())
    }

    /// A group's node offers a `Close`. Its reason alone shows nothing, as a deposed leader takes that back.
    pub(crate) fn check_groups_close(&self, node: usize) -> Verdict {
        let (this, height) = (&self.nodes[node], self.ledger.tip().height);
        let why = this.facts.close_reason.as_ref().and_then(|it| decode(it).ok());
        if !this.facts.closing || why != Some(CloseReason::Stalled) {
            return Ok(());
        }
        let is_postponed = height < this.postponed_to && self.rollbacks == 0;
        require!(
            P5,
            !is_postponed,
            "node {node} closed at {height}, within its group's postponement"
        );
        // A node that only follows its group's close may be behind.
        let has_saved = |&it: &usize| self.check_has_what_was_saved(it).is_ok();
        require!(P1, self.machines(node).iter().any(has_saved), "node {node}'s group closed early");
        Ok(())
    }

    /// An operator puts off any close, which binds the member for as long as it has its data.
    pub(crate) fn postpone_at_random(&mut self, node: usize) -> Verdict {
        if self.nodes[node].lies || self.nodes[node].has_lost_data {
            return Ok(());
        }
        let blocks = self.dice.within(10..=LONGEST_POSTPONEMENT);
        self.postpone(node, blocks)
    }

    /// The world then checks that the member starts no close for that long.
    pub fn postpone(&mut self, node: usize, blocks: u64) -> Verdict {
        let (machines, height) = (self.machines(node), self.ledger.tip().height);
        machines.iter().for_each(|&it| self.nodes[it].postponed_to = 0);
        let is_misled = machines.iter().any(|&it| {
            self.nodes[it].troubled_until_us.saturating_add(8 * self.setup.block_us())
                > self.now_us()
        });
        let reply = self.reply_to(node, Request::Postpone { blocks })?;
        let is_grouped = machines.len() > 1;
        let is_too_late = is_grouped && machines.iter().any(|&it| self.nodes[it].facts.closing);
        if reply == Some(Reply::Accepted)
            && !is_misled
            && !is_too_late
            && !self.nodes[node].has_lost_data
        {
            self.paths.reach(if is_grouped {
                "group: a close was postponed"
            } else {
                "a close was postponed"
            });
            let until = height + blocks - STALE_VIEW_BLOCKS;
            machines.iter().for_each(|&it| self.nodes[it].postponed_to = until);
        }
        machines.iter().for_each(|&it| self.nodes[it].has_postponed = true);
        Ok(())
    }

    /// A lone node's operator takes back any postponement.
    pub(crate) fn end_postponement(&mut self, node: usize) {
        if self.nodes[node].listed.is_none() && std::mem::take(&mut self.nodes[node].has_postponed)
        {
            self.nodes[node].postponed_to = 0;
            self.ask(node, Request::Postpone { blocks: 0 });
        }
    }

    /// A group's is left to run out, as it may have no leader to take it back.
    pub(crate) fn await_groups_postponement(&mut self, node: usize) -> Verdict {
        let is_postponed = self.machines(node).into_iter().any(|it| self.nodes[it].has_postponed);
        if self.nodes[node].listed.is_none() || !is_postponed {
            return Ok(());
        }
        let is_closed = |world: &Self| world.phase(0) != Some(headwater_format::Phase::Open);
        self.run_until(LONGEST_POSTPONEMENT + STALE_VIEW_BLOCKS, is_closed).map(drop)
    }
}
