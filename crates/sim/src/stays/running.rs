//! What goes on all through a story: operators tend their nodes, and the ledger and the nodes are heard.

use headwater_format::{Certificate, Changing, Phase};
use headwater_head::{Halt, Notice, Reply, Request};

use super::{FIRST_ORDER, PATIENCE_BLOCKS, Story};
use crate::Verdict;
use crate::members::world::BLOCK_US;

const TICK_US: u64 = 10_000;

impl Story {
    pub(super) fn tick(&mut self) -> Verdict {
        if self.is_paying && self.world.dice.percent(20) {
            self.clients.begin_any(&self.members, &mut self.world);
        }
        let firm = self.world.dice.index(self.world.firms.len());
        if self.world.firm_of(firm) != self.joiner() || self.has_called_joiner {
            self.tend(firm);
        }
        if self.world.dice.percent(10) {
            self.approve(firm);
        }
        self.world.run_us(TICK_US);
        self.check_votes()?;
        self.follow_turn();
        self.follow_ledger()?;
        self.hear_nodes()?;
        self.clients.run((&self.manifest, &self.members), &mut self.world, &mut self.paths)
    }

    /// As its operator and its shell do.
    fn tend(&mut self, node: usize) {
        let (firm, world) = (self.world.firm_of(node), &mut self.world);
        if self.restarting.remove(&node) {
            world.give_way(node);
        }
        if world.firms[node].process.is_none()
            && !self.away.contains(&firm)
            && !self.down.contains(&node)
            && world.dice.percent(30)
        {
            world.start(node);
        }
        if let Some(order) = self.orders.get(&firm).filter(|_| !self.accepted.contains(&firm)) {
            let least_snapshot = Some(self.clients.answered_for.get(&firm).copied().unwrap_or(0));
            let ticket =
                self.request(node, Request::Stay { order: order.clone().into(), least_snapshot });
            self.ordering.insert(ticket, firm);
        }
        if self.world.dice.percent(20) {
            self.world.keep_history(node);
        }
        if let Some(process) = &self.world.firms[node].process
            && let Ok(header) = process.db.saved_header(process.saved)
            && process.saved > 0
            && !self.shown.iter().rev().take(20).any(|it| *it == (node, header.reference()))
        {
            self.shown.push((node, header.reference()));
        }
    }

    fn check_votes(&mut self) -> Verdict {
        for (firm, vote) in std::mem::take(&mut self.world.stay_votes) {
            // A node that is behind may still send its vote on a stay before.
            if !self.votes.insert(vote.first) {
                continue;
            }
            let last_final = self.world.ledger.last_final().height;
            let is_final = match self.on_ledger().phase {
                Phase::Closed { height, .. } => height <= last_final,
                phase => phase != Phase::Open,
            };
            require!(P1, is_final, "firm {firm} signed a stay before the close was final");
        }
        Ok(())
    }

    fn follow_ledger(&mut self) -> Verdict {
        let Some(lives) = self.world.ledger.lives(self.manifest.life()) else { return Ok(()) };
        let ended = lives.ending_of(self.manifest.life());
        let Some(ended) = ended.filter(|it| it.height <= self.world.ledger.last_final().height)
        else {
            return Ok(());
        };
        let saved = self.clients.answered_for.values().max();
        require!(
            P1,
            saved <= Some(&ended.last.number),
            "the head went on from {}, and had saved {saved:?}",
            ended.last.number
        );
        let is_undone = |it: &Certificate| {
            it.number() > ended.last.number && it.header.edition() == ended.last.edition()
        };
        self.paths.reach_if(is_undone(&self.highest()), "a stay undid a certified round");
        let next = lives.manifest_after(ended);
        self.paths.reach_if(ended.last.other_owners.page_count() > 1, "a stay had several pages");
        self.paths.reach_if(next.stays().count() > 1, "a second stay was final");
        self.paths.reach_if(
            next.beginning().is_some_and(|it| it.refunds > 0),
            "a stay refunded a deposit",
        );
        self.paths.reach(match ended.last.changing() {
            Some(Changing::Retiring) => "a stay came while old keys were retiring",
            Some(_) => "a stay cut an amendment short",
            None => "a stay came with no amendment under way",
        });
        let joiner = self.joiner();
        if self.has_called_joiner && !next.includes(&self.world.firms[joiner].manifest) {
            self.vanish(joiner);
        }
        self.take_manifest(next);
        self.order(&[]);
        Ok(())
    }

    fn hear_nodes(&mut self) -> Verdict {
        for (ticket, reply) in self.world.replies.split_off(&FIRST_ORDER) {
            self.accepted
                .extend(self.ordering.remove(&ticket).filter(|_| reply == Reply::Accepted));
        }
        for (firm, notice) in std::mem::take(&mut self.world.notices) {
            match notice {
                Notice::NextLife { first, has_heard } => {
                    let begun = self.manifest.stays().find(|it| it.1.first_signed() == first);
                    let is_in = begun.is_some_and(|it| {
                        self.is_in(firm, it.0) || self.world.firms[firm].manifest.includes(it.0)
                    });
                    require!(
                        P1,
                        is_in,
                        "firm {firm} went on in a life that is not its own for good"
                    );
                    let is_full = self.world.firms[firm].is_full();
                    require!(P5, !is_full, "firm {firm} starts again, and its folder cannot open");
                    self.paths
                        .reach_if(self.world.firms[firm].group.is_some(), "a group's node went on");
                    self.restarting.insert(firm);
                    self.world.firms[firm].has_heard = has_heard.then_some(first);
                }
                Notice::Halted(Halt::NextLife) => {}
                Notice::Halted(Halt::LogFailed(_))
                    if self.world.firms[firm].is_staged || self.world.firms[firm].is_full() => {}
                Notice::Halted(Halt::Left) if self.leavers.contains(&self.world.firm_of(firm)) => {}
                Notice::Halted(_) | Notice::CannotLoad(_) => {
                    broken!(Progress, "firm {firm} says: {notice}")
                }
                Notice::ProtocolBroken { .. }
                | Notice::FalseReply { .. }
                | Notice::FalseTowerReply
                | Notice::HistoryDisputed { .. } => {
                    broken!(Blame, "firm {firm} says: {notice}")
                }
                Notice::FetchingCheckpoint { .. } => self.paths.reach("checkpoint fetched"),
                _ => {}
            }
        }
        Ok(())
    }

    pub(super) fn run_us(&mut self, duration_us: u64) -> Verdict {
        (0..duration_us / TICK_US).try_for_each(|_| self.tick())
    }

    pub(super) fn run_until(
        &mut self,
        what: &str,
        mut is_done: impl FnMut(&mut Self) -> bool,
    ) -> Verdict {
        for _ in 0..2 * PATIENCE_BLOCKS {
            if is_done(self) {
                return Ok(());
            }
            self.run_us(BLOCK_US / 2)?;
        }
        broken!(Progress, "waited in vain for {what}, under edition {}", self.manifest.edition())
    }
}
