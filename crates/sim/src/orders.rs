//! An operator orders a plain close, and names a snapshot only if the node has a reason to ask for one.

use headwater_head::{Failure, Reply, Request};

use crate::{Verdict, World};

impl World {
    pub fn order_close(&mut self, node: usize) -> Verdict {
        let asked_us = self.now_us();
        if let Some(Reply::Failed(Failure::Unvouched { best })) =
            self.reply_to(node, Request::Close)?
        {
            // By then a group's node has given up on its mates, and answers for itself.
            let is_alone = self.nodes[node].listed.is_some()
                && asked_us + self.setup.tuning.longest_silence_us() <= self.now_us();
            if !is_alone {
                self.check_refusal_to_close(node)?;
            }
            self.paths.reach("an order had to name its snapshot");
            self.reply_to(node, Request::CloseFrom { least_snapshot: best })?;
        }
        Ok(())
    }

    /// A lone node that has held has heard everyone. So has a group whose first three processes have.
    fn check_refusal_to_close(&self, node: usize) -> Verdict {
        let this = &self.nodes[node];
        let has_held = |&it: &usize| self.nodes[it].process.as_ref().is_some_and(|it| it.has_held);
        let is_well = |&it: &usize| {
            let mate = &self.nodes[it];
            mate.run == 1 && mate.process.is_some() && !mate.paused && mate.listed == this.listed
        };
        let has_heard = match this.listed {
            Some(all) => all.iter().all(is_well) && all.iter().any(has_held),
            None => has_held(&node),
        };
        let may_be_behind = self.heads[this.head].data_losses > 0 || this.is_replaced;
        require!(P5, !has_heard || may_be_behind, "node {node} voted, and refuses a plain close");
        Ok(())
    }
}
