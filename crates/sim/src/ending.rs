//! How a run ends: all is healed and the head must save again, or one honest member is left and
//! must get its money.

use std::collections::BTreeSet;

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{Address, Answer, Chunk, Entry, Phase, Transfer};
use headwater_guard::reserve_amount;
use headwater_head::CloseHold::Unvouched;
use headwater_head::{Condition, Request, Status, Ticket};
use headwater_ledger::Flood;

use crate::history::Submission;
use crate::node::Node;
use crate::{Fault, Fuel, Lie, NO_STALL_LIMIT, Verdict, World};

/// From a close request to the payout, on top of the window.
pub const EXIT_SLACK_BLOCKS: u64 = 8;
/// Time for dead links to be found, for every source to be tried, and for a catch-up.
const RECOVERY_US: u64 = 40_000_000;

/// A process that starts in a stall gets this long to reach its peers, however short the limit is.
const SPARED_US: u64 = 5_000_000;

/// Twice to finality, and the turns of members who have no fuel.
const FUNDING_BLOCKS: u64 = 60;

/// Each lane may make so many records, however small the head.
const SURE_RECORDS: usize = 16;

impl World {
    pub(crate) fn end(&mut self) -> Verdict {
        if self.heads.len() > 1 || self.phase(0).is_none() || self.dice.percent(55) {
            self.paths.reach("ending: healed");
            self.heal_and_finish()
        } else {
            self.leave_one()
        }
    }

    /// Heals every fault and requires progress. Then ends every head, and audits.
    pub fn heal_and_finish(&mut self) -> Verdict {
        self.heal_all()?;
        for head in 0..self.heads.len() {
            self.require_progress(head)?;
            self.require_level_groups(head)?;
            self.require_whole_history(head)?;
            if !self.heads[head].may_close && self.dice.percent(40) {
                self.require_rest(head)?;
            }
        }
        let mut agreeing = Vec::new();
        for head in 0..self.heads.len() {
            if self.heads[head].model.certificates.is_empty() {
                self.paths.reach("ending: closed before it was opened");
                return Ok(());
            }
            if !self.heads[head].may_close && self.dice.percent(70) {
                for node in self.heads[head].seats.clone() {
                    self.insist(node, Request::End);
                }
                if self.setup.fuel == Fuel::Meagre {
                    agreeing.push((head, BTreeSet::new()));
                }
            } else {
                let closer = self.dice.pick(self.intact(head).collect::<Vec<_>>());
                closer.map_or(Ok(()), |node| self.order_close(node))?;
            }
        }
        // Unlike a close, that takes a signature from one that has just paid from its reserve.
        self.await_payouts_while(0, |world| {
            agreeing.retain(|(head, _)| world.phase(*head) == Some(Phase::Open));
            agreeing.iter_mut().try_for_each(|(head, paid)| world.refuel(*head, paid).map(drop))
        })?;
        self.finish()
    }

    /// Waits until every head's settlement is final, and checks all answers and all money.
    pub fn finish(&mut self) -> Verdict {
        let is_final = |world: &Self| world.heads.iter().all(|head| head.books.settled.is_some());
        self.run_until(2 * FINALITY_BLOCKS + self.ledger.flood().blocks, is_final)?;
        self.ledger.set_flood(Flood::default());
        self.let_bidder_in(0);
        self.run_blocks(1)?;
        let is_pruned =
            |node: &Node| node.is_intact() && node.db().is_some_and(|it| it.rounds().start > 1);
        self.paths.reach_if(self.nodes.iter().any(is_pruned), "log cut short");
        // Each member is asked once more, as outcomes and reads now need no peer.
        let mut has_pages = true;
        for head in 0..self.heads.len() {
            for _ in 0..6 {
                self.use_head(head);
            }
            let survivors: Vec<_> = self
                .intact(head)
                .flat_map(|seat| self.machines(seat))
                .filter(|it| {
                    self.nodes[*it].is_intact()
                        && self.nodes[*it].is_up()
                        && !self.nodes[*it].had_rot
                })
                .collect();
            let has_fuel =
                |node: &usize| self.nodes[*node].member == 0 || self.setup.fuel != Fuel::Meagre;
            has_pages &= survivors.iter().any(has_fuel);
            for node in survivors {
                let condition = self.await_condition(node, Condition::Settled)?;
                require!(
                    P4,
                    condition == Some(Condition::Settled),
                    "node {node} is {condition:?} after the settlement"
                );
            }
        }
        self.require_all_answered()?;
        let all_paged = |world: &Self| {
            let mut heads = world.heads.iter().filter_map(|head| world.ledger.head_status(head.id));
            heads.all(|on| {
                on.paid_pages == on.certificate.header.other_owners.page_count()
                    && on.unpaid_lists.is_empty()
            })
        };
        for _ in 0..if has_pages { 60 } else { 0 } {
            if !all_paged(self) {
                self.run_blocks(1)?;
            }
        }
        self.audit(has_pages)
    }

    fn await_condition(&mut self, node: usize, wanted: Condition) -> Verdict<Option<Condition>> {
        let limit_us = self.now_us() + RECOVERY_US;
        loop {
            let condition = self.status(node)?.map(|status| status.condition);
            if condition == Some(wanted) || self.now_us() > limit_us {
                return Ok(condition);
            }
            self.run_blocks(1)?;
        }
    }

    fn require_all_answered(&mut self) -> Verdict {
        let unanswered =
            |world: &Self| world.heads.iter().find_map(|head| head.history.unanswered());
        let limit_us = self.now_us() + RECOVERY_US;
        while let Some((ticket, node)) = unanswered(self) {
            require!(P4, self.now_us() < limit_us, "node {node} never answered ticket {ticket}");
            self.run_us(self.setup.block_us() / 4)?;
        }
        for head in &self.heads {
            let id = head.history.refused_yet_saved(&head.model);
            require!(P4, id.is_none(), "every copy of {id:?} was refused, yet it was saved");
        }
        Ok(())
    }

    /// Every member must get a transfer saved, unless the head had a right to close.
    pub fn require_progress(&mut self, head: usize) -> Verdict {
        if self.heads[head].may_close {
            return self.run_blocks(3);
        }
        // Depositors bid low, and offer only once.
        self.run_until(10, |world| {
            world.ledger.queued() < world.setup.ledger.queue_tx as usize / 2
        })?;
        let patience_us = RECOVERY_US + 30 * self.setup.block_us();
        let (mut limit_us, mut paid) = (self.now_us() + patience_us, BTreeSet::new());
        if self.heads[head].model.last_saved().entries.is_empty() {
            self.fund();
        }
        let (seats, mut may_fund) = (self.all_machines(head), true);
        for node in seats.into_iter().filter(|node| !self.nodes[*node].lies).collect::<Vec<_>>() {
            loop {
                let outcome = self.pay(node, 4)?;
                if matches!(outcome, Some(Answer::Saved { .. })) {
                    break;
                }
                let this = &mut self.heads[head];
                if this.may_close {
                    return Ok(());
                }
                let mut open = this.versions.range(this.model.highest_certified() + 1..);
                if this.data_losses > 1 && open.any(|(_, versions)| versions.len() > 1) {
                    this.may_close = true;
                    self.paths.reach("lost data left two versions of a round");
                    return Ok(());
                }
                if self.now_us() > limit_us && self.refuel(head, &mut paid)? {
                    // A deposit may have lapsed while a member waited for that fuel.
                    (limit_us, may_fund) = (self.now_us() + patience_us, true);
                }
                // A withdrawal that was pending may have taken the last coin, so that nothing was sent.
                if self.wallets(head).any_coin().is_none() && std::mem::take(&mut may_fund) {
                    self.fund();
                }
                if self.now_us() > limit_us {
                    let status = self.status(node)?;
                    broken!(Progress, "node {node} saves nothing: {outcome:?}, {status:?}");
                }
                self.run_blocks(1)?;
            }
        }
        // It may be in a round that has run, behind the one that saved the last payment.
        let this = &self.heads[head];
        let mut open = this.versions.range(this.model.highest_certified() + 1..);
        if open.next().is_some() && self.dropped(head).is_some() {
            self.run_blocks(1)?;
        }
        let dropped = self.dropped(head);
        require!(P4, dropped.is_none(), "ticket {dropped:?} was pending, and lost in a restart");
        Ok(())
    }

    fn dropped(&self, head: usize) -> Option<Ticket> {
        let head = &self.heads[head];
        let mut unoffered = head.history.unoffered(&head.model).into_iter();
        unoffered.find(|(_, sent)| !self.may_wait_for_room(sent)).map(|it| it.0)
    }

    /// The model does not say who has room. One that needs what is scarce may wait, if the log still has it.
    fn may_wait_for_room(&self, sent: &Submission) -> bool {
        let saved = self.heads[self.nodes[sent.node].head].model.last_saved();
        let is_crowded = 2 * saved.entries.len() as u64 >= self.setup.terms.max_entries;
        let has_unpaid = saved.header.withdrawals.first_unpaid < saved.header.withdrawals.count;
        let lane = self.nodes[sent.node].member;
        let records = saved.records.values().filter(|(_, maker)| *maker == lane).count();
        let needs_room = |Transfer { body, .. }: &Transfer| {
            (is_crowded && body.outputs.len() > body.inputs.len())
                || (has_unpaid && body.outputs.iter().any(|it| it.to_main_ledger))
                || (body.chained_account().is_some()
                    && records + body.view().accounts().count() > SURE_RECORDS)
        };
        let is_it = |bytes: &[u8]| Transfer::decode_with_id(bytes).ok().map(|it| it.0) == sent.id();
        let has_it = |node: &Node| node.facts.pending.iter().flat_map(Chunk::transfers).any(is_it);
        sent.transfer.as_ref().is_some_and(needs_room) && self.is_kept(sent.node, has_it)
    }

    /// Pays the members that began with little more than their reserve, and cannot sign until a
    /// header is paid for, or have paid for one from their reserve. Returns whether there were any.
    ///
    /// Each is `paid` once. One may reach the header that it owes only after another has been paid.
    fn refuel(&mut self, head: usize, paid: &mut BTreeSet<usize>) -> Verdict<bool> {
        let mut has_paid = false;
        for node in self.heads[head].seats.clone() {
            let has_owed = self.heads[head].owed_a_header.contains(&self.nodes[node].member);
            let asks = |status: Status| {
                status.ledger.is_some_and(|it| it.needs_fuel)
                    && status.obstacle.is_some_and(|why| {
                        why.contains("to publish a header") || (has_owed && why.contains("reserve"))
                    })
            };
            // A liar pays its debt as any member does, and gives no status.
            let key = self.heads[head].cast.firms[self.nodes[node].member].fuel.clone();
            let fuel = self.ledger.balance(&Address::owner_only(key.public()));
            let is_short = has_owed && fuel < reserve_amount(&self.setup.terms);
            let asks = self.status(node)?.map_or(self.nodes[node].lies && is_short, asks);
            if asks && self.setup.fuel == Fuel::Meagre && paid.insert(self.nodes[node].member) {
                trace!(self, "node {node}: is paid, having {fuel} in fuel");
                self.grant(&key, &[self.setup.terms.dispute_fee * 25]);
                has_paid = true;
            }
        }
        Ok(has_paid)
    }

    /// Whether a new deposit is credited in time, and every withdrawal paid.
    fn does_money_move(&mut self, head: usize) -> Verdict<bool> {
        let has_room = self.heads[head].model.last_saved().entries.len() + 20
            < self.setup.terms.max_entries as usize;
        let entry = Entry::new(1, self.heads[head].cast.addresses[0]);
        let deposit = has_room.then(|| self.deposit(head, vec![entry], FUNDING_BLOCKS));
        let is_funded = |world: &Self| {
            let saved = world.heads[head].model.last_saved();
            saved.header.withdrawals.first_unpaid == saved.header.withdrawals.count
                && deposit.is_none_or(|deposit| saved.credited.contains(&deposit))
        };
        self.run_until(FUNDING_BLOCKS, is_funded)
    }

    /// Money must move in and out. Then the head must fall still.
    fn require_rest(&mut self, head: usize) -> Verdict {
        // A member may have paid for a header from its reserve since its last transfer was saved.
        let mut paid = BTreeSet::new();
        while !self.does_money_move(head)? {
            require!(Progress, self.refuel(head, &mut paid)?, "a deposit or a withdrawal is stuck");
        }
        let writes = |world: &Self| {
            world.nodes.iter().filter(|it| it.head == head).map(|it| it.disk.writes()).sum::<u64>()
        };
        for _ in 0..FUNDING_BLOCKS {
            let before = writes(self);
            self.run_blocks(3)?;
            if writes(self) == before {
                self.paths.reach("came to rest");
                return Ok(());
            }
        }
        broken!(Progress, "the idle head keeps writing");
    }

    /// Requires every head's `Settle` within the window, the slack and `extra_blocks`. A block that
    /// outsiders bought adds itself and the run that it broke, and a rollback adds K + 1. Returns
    /// the blocks taken.
    pub fn await_payouts(&mut self, extra_blocks: u64) -> Verdict<u64> {
        self.await_payouts_while(extra_blocks, |_| Ok(()))
    }

    /// As [`World::await_payouts`], calling `meddle` in every block.
    pub fn await_payouts_while(
        &mut self,
        extra_blocks: u64,
        meddle: impl FnMut(&mut Self) -> Verdict,
    ) -> Verdict<u64> {
        self.await_payouts_within(|_| extra_blocks, meddle)
    }

    /// As [`World::await_payouts_while`], when a stall is to close head 0. Holds that are still on
    /// their way may save a snapshot, and the stall begins only after that.
    pub fn await_payouts_after_stall(
        &mut self,
        meddle: impl FnMut(&mut Self) -> Verdict,
    ) -> Verdict<u64> {
        let seen_saved =
            |world: &Self| world.nodes.iter().filter_map(|it| it.process.as_ref()?.announced).max();
        let (start, mut saved, mut busy_blocks) = (self.blocks_mined, seen_saved(self), 0);
        let spared_until_us = self.nodes.iter().filter_map(|it| it.process.as_ref()).map(|it| {
            (it.started_us + SPARED_US)
                .max(it.outage_ended_us.map_or(0, |us| us + headwater_head::RECONNECT_US))
        });
        let spared_us = spared_until_us.max().unwrap_or(0).saturating_sub(self.now_us());
        let spared_blocks = spared_us.div_ceil(self.setup.block_us());
        let extra_blocks = |world: &Self| {
            if seen_saved(world) > saved && world.phase(0) == Some(Phase::Open) {
                (saved, busy_blocks) = (seen_saved(world), world.blocks_mined - start);
            }
            busy_blocks + world.setup.terms.stall_limit_blocks.max(spared_blocks) + 2
        };
        self.await_payouts_within(extra_blocks, meddle)
    }

    fn await_payouts_within(
        &mut self,
        mut extra_blocks: impl FnMut(&Self) -> u64,
        mut meddle: impl FnMut(&mut Self) -> Verdict,
    ) -> Verdict<u64> {
        let excused =
            |world: &Self| world.outsiders.delay_blocks + world.rollbacks * (FINALITY_BLOCKS + 1);
        let (start, excused_before) = (self.blocks_mined, excused(self));
        let bound = self.setup.terms.window_blocks + EXIT_SLACK_BLOCKS;
        loop {
            meddle(self)?;
            let is_unpaid =
                |head: &usize| !matches!(self.phase(*head), Some(Phase::Settled { .. }));
            let (unpaid, taken) =
                ((0..self.heads.len()).find(is_unpaid), self.blocks_mined - start);
            let Some(head) = unpaid else { return Ok(taken) };
            let is_in_time = taken < bound + extra_blocks(self) + excused(self) - excused_before;
            require!(P5, is_in_time, "head {head} is {:?} after {taken} blocks", self.phase(head));
            self.run_blocks(1)?;
        }
    }

    fn leave_one(&mut self) -> Verdict {
        let survivor =
            self.dice.pick(self.intact(0).collect::<Vec<_>>()).expect("one is always intact");
        self.hatch_plot(0);
        if self.setup.liars > 0 && self.dice.percent(60) {
            let lie = self.dice.one_of(&[Lie::HideCertificates, Lie::WithholdHolds]);
            self.inject(Fault::Lie { head: 0, lie, victims: u16::MAX })?;
        }
        // The others go at any point of a round.
        for _ in 0..self.dice.index(6) {
            self.use_head(0);
            let pause_us = self.dice.up_to(4 * self.setup.delay_us + 4 * self.setup.sync_us);
            self.run_us(pause_us)?;
        }
        let survivors = self.survivors_of(survivor);
        for node in (0..self.nodes.len()).filter(|node| !survivors.contains(node)) {
            if !self.nodes[node].lies || self.dice.percent(30) {
                self.vanish(node);
            }
        }
        let member = self.nodes[survivor].member;
        self.spare(survivors[0])?;
        // That may have put another machine in its place.
        let survivor = self.heads[0].seats[member];
        let waits_for_stall = self.begin_lone_exit(survivor)?;
        let mut meddles_left = self.dice.index(4);
        let window_blocks = self.setup.terms.window_blocks;
        let meddle = |world: &mut Self| {
            let is_eventful = !matches!(world.phase(0), Some(Phase::Closed { blocks_left, .. }) if blocks_left + 3 < window_blocks);
            if meddles_left == 0 || !world.dice.percent(if is_eventful { 30 } else { 3 }) {
                return Ok(());
            }
            meddles_left -= 1;
            match world.dice.index(5) {
                0 | 1 => world.roll_back_at_random(true),
                2 | 3 => {
                    world.flood_at_random(2 * window_blocks);
                    Ok(())
                }
                _ => world.restart_survivor(survivor),
            }
        };
        match waits_for_stall {
            true => self.await_payouts_after_stall(meddle)?,
            false => self.await_payouts_while(0, meddle)?,
        };
        self.finish()
    }

    /// Starts the exit in one of four ways. Returns whether it is left to a stall.
    fn begin_lone_exit(&mut self, survivor: usize) -> Verdict<bool> {
        // A member and its watchtower are assumed not to lose their data both at once.
        let has_tower = self.tower_of(survivor).is_some_and(|tower| !tower.has_lost_data());
        let limit = self.setup.terms.stall_limit_blocks;
        if self.dice.percent(50)
            && let Some(close) = self.stale_close(0)
        {
            self.offer(close.clone());
            // The liars see to it that their close stays on the ledger.
            self.heads[0].plot.standing_close = Some(close);
            if has_tower && self.dice.percent(50) {
                self.paths.reach("ending: only a watchtower is left");
                self.vanish(survivor);
            } else {
                self.paths.reach("ending: one member meets a stale close");
            }
            return Ok(false);
        }
        if limit < NO_STALL_LIMIT
            && self.setup.liars == 0
            && self.is_stalled_on_a_transfer(survivor)?
            && !self.pages_its_operator(survivor)?
        {
            self.paths.reach("ending: one member closes after a stall");
            self.paths.reach_if(
                self.group_of(survivor).is_some(),
                "ending: a group closes after a stall",
            );
            return Ok(true);
        }
        if has_tower && self.dice.percent(40) {
            self.paths.reach("ending: one member, with only its watchtower's certificate");
            // Until it has recovered, no member is honest, so it may only leave.
            self.liars(0).into_iter().for_each(|liar| self.vanish(liar));
            self.wipe(survivor)?;
            self.run_blocks(1)?;
        } else {
            self.paths.reach("ending: one member closes");
        }
        self.order_close(survivor)?;
        Ok(false)
    }

    fn is_stalled_on_a_transfer(&mut self, node: usize) -> Verdict<bool> {
        self.await_replacement(node)?;
        self.await_groups_postponement(node)?;
        self.go_on_with_two(node)?;
        self.run_blocks(1)?;
        self.pay(node, 1)?;
        Ok(self
            .status(node)?
            .is_some_and(|status| status.open_transfers > 0 && status.halted.is_none()))
    }

    /// Whether the member says that only an order will close the head. One that has voted has heard
    /// every peer, so it has no such excuse.
    fn pages_its_operator(&mut self, node: usize) -> Verdict<bool> {
        // A node that has just restarted gets some time to hear from its mates.
        self.run_blocks(if self.group_of(node).is_some() { 3 } else { 0 })?;
        let is_held = self.status(node)?.and_then(|it| it.close_held_by) == Some(Unvouched);
        let this = &self.nodes[node];
        let has_voted =
            this.listed.is_none() && this.process.as_ref().is_some_and(|it| it.has_held);
        let may_be_behind = self.heads[this.head].data_losses > 0;
        require!(P5, !is_held || !has_voted || may_be_behind, "node {node} voted, and won't close");
        self.paths.reach_if(is_held, "ending: a restarted member needs its operator's order");
        Ok(is_held)
    }

    /// Once the close is under way, as a restart leaves that to the operator.
    fn restart_survivor(&mut self, node: usize) -> Verdict {
        if self.nodes[node].is_gone || self.phase(0) == Some(Phase::Open) {
            return Ok(());
        }
        self.paths.reach("the last member restarted during the exit");
        self.crash(node, true);
        self.start(node)
    }
}
