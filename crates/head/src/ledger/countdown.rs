//! Counts the blocks and the time until a stall makes this member close the head.
//!
//! Invariant: a count ends only when the work that began it is done. It is in the log, so the next
//! process or leader carries it on. Time in which nobody was there to count adds nothing.

use headwater_lookout::LEASE_BLOCKS;
use headwater_mutants::mutant;
use headwater_store::{Postponement, Record, Stall, Summary};

use super::view::LedgerView;
use crate::outbox::Outbox;
use crate::timing::{ABSENT_US, RECONNECT_US, STALL_US};

/// A close waits at most this long past the limit for a group's other nodes to try their paths.
const TURN_BLOCKS: u64 = 20;

/// Restarts put off a close that is due by at most so many times what one process is spared.
const SPARED_STARTS: u64 = 4;

/// What a voter waits for.
#[derive(Clone, Copy)]
pub(crate) struct Work {
    pub oldest_us: Option<u64>,
    /// False until it has heard every peer, or it would close just as the last of them came back.
    pub is_counted: bool,
    /// None until it has caught up.
    pub executed: Option<u64>,
    pub is_loaded: bool,
    pub saved: u64,
    /// Its term may end before its work is old enough to be a stall.
    pub is_new_leader: bool,
}

struct Count {
    stall: Stall,
    /// The work that is counted is all that waited then.
    began_us: u64,
    counted_us: u64,
    /// The highest tip that it has seen.
    tip: u64,
    /// False until a block has come. The view before that may be of any age.
    is_counting_blocks: bool,
    trial: Trial,
}

/// The work behind an earlier voter's count may have left no trace, as a read does. So a new round
/// stands for it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Trial {
    None,
    Wanted,
    Round(u64),
}

pub(crate) struct Countdown {
    limit_blocks: u64,
    postponed: Postponement,
    /// At a group's node with no leader, in place of that. It is in no log, as the node may lead next.
    postponed_alone: Option<Postponement>,
    count: Option<Count>,
    logged: Option<Stall>,
    /// The best certificate of the log that the count came from.
    logged_best: u64,
    last_tip: u64,
    /// A process that takes over a count gets some time, as its peers may have just come back.
    spared_until_us: u64,
    /// And some blocks, as it can save nothing before it has a lease.
    spared_blocks: u64,
    /// Until then its view may be a stuck URL's, and a jump from there is no stall.
    has_had_lease: bool,
    outage: Outage,
}

/// Peers may have been without the ledger too, and can save as soon as they are back. Every node of
/// a group watches for itself, as any may lead next.
#[derive(Default)]
struct Outage {
    watched_since_us: Option<u64>,
    is_leased: bool,
    last_tip: u64,
    /// The tip at the last look that found a lease.
    leased_tip: Option<u64>,
    /// Of the blocks that the last look found, those in which it could have saved.
    new_leased_blocks: u64,
    spared_to_height: u64,
    spared_until_us: u64,
}

impl Countdown {
    pub fn new(limit_blocks: u64, facts: &Summary, ledger: &LedgerView, now_us: u64) -> Self {
        let (postponed, count, logged, logged_best, last_tip) = Default::default();
        let (spared_until_us, spared_blocks, has_had_lease, outage) = Default::default();
        let mut countdown = Self {
            limit_blocks,
            postponed,
            postponed_alone: None,
            count,
            logged,
            logged_best,
            last_tip,
            spared_until_us,
            spared_blocks,
            has_had_lease,
            outage,
        };
        countdown.copy(facts, ledger, now_us);
        countdown
    }

    /// Takes over what another process or leader has logged.
    pub fn copy(&mut self, facts: &Summary, ledger: &LedgerView, now_us: u64) {
        if !mutant("forget-a-postponement") {
            self.postponed = facts.postponed;
        }
        self.logged_best = facts.best.as_ref().map_or(0, |best| best.number());
        if self.logged != facts.stall {
            self.logged.clone_from(&facts.stall);
            self.count = facts.stall.clone().map(|stall| Count {
                tip: ledger.view().map_or(0, |view| view.tip.height.max(stall.height)),
                stall,
                began_us: now_us,
                counted_us: now_us,
                is_counting_blocks: ledger.view().is_some(),
                trial: Trial::Wanted,
            });
        }
    }

    /// This process has just come to be able to close.
    pub fn spare_a_start(&mut self, now_us: u64) {
        if self.logged.is_some() {
            self.spared_until_us = self.spared_until_us.max(now_us + ABSENT_US);
            self.spared_blocks = LEASE_BLOCKS;
        }
    }

    /// A restored log may count a stall that ended long ago.
    pub fn end_if_outdated(&mut self, best: u64, out: &mut Outbox) {
        if best > self.logged_best {
            self.end(out);
        }
    }

    pub fn on_new_role(&mut self, now_us: u64) {
        self.count.take_if(|_| self.logged.is_none());
        if let Some(count) = &mut self.count {
            (count.began_us, count.trial) = (now_us, Trial::Wanted);
        }
    }

    pub fn postpone(&mut self, blocks: u64, ledger: &LedgerView, out: &mut Outbox) {
        self.postponed = postponement(blocks, ledger, out);
        out.append(Record::Postponed(self.postponed));
    }

    pub fn postpone_alone(&mut self, blocks: u64, ledger: &LedgerView, out: &mut Outbox) {
        if mutant("log-a-failed-postponement") {
            return self.postpone(blocks, ledger, out);
        }
        self.postponed_alone = Some(postponement(blocks, ledger, out));
    }

    pub fn on_leader(&mut self) {
        self.postponed_alone = None;
    }

    /// A postponement that was ordered with no view of the ledger runs from the next.
    pub fn start_postponement(&mut self, ledger: &LedgerView, out: &mut Outbox) {
        if let Postponement::For(blocks) = self.postponed
            && is_tip_sure(ledger, out)
        {
            self.postpone(blocks, ledger, out);
        }
        if let Some(Postponement::For(blocks)) = self.postponed_alone {
            self.postpone_alone(blocks, ledger, out);
        }
    }

    pub fn set_limit(&mut self, limit_blocks: u64) {
        self.limit_blocks = limit_blocks;
    }

    pub fn postponed_blocks(&self, ledger: &LedgerView) -> u64 {
        match self.postponed_alone.unwrap_or(self.postponed) {
            Postponement::To(height) => height.saturating_sub(ledger.groups_tip()),
            Postponement::For(blocks) => blocks,
        }
    }

    /// Since when this voter has had an earlier one's work waiting.
    pub fn inherited_since_us(&self) -> Option<u64> {
        self.count.as_ref().filter(|it| it.trial != Trial::None).map(|it| it.began_us)
    }

    pub fn wants_round(&self, round: u64) -> bool {
        self.count.as_ref().is_some_and(|it| it.trial == Trial::Round(round))
    }

    pub fn counted_us(&self) -> u64 {
        self.count.as_ref().map_or(0, |count| count.stall.time_us)
    }

    pub fn turns(&self) -> &[u64] {
        self.count.as_ref().map_or(&[], |count| &count.stall.turns)
    }

    /// While no work waits, turns cost nothing, and are not counted.
    pub fn on_turn(&mut self, node: u64, out: &mut Outbox) {
        if let Some(count) = self.count.as_mut().filter(|it| !it.stall.turns.contains(&node)) {
            count.stall.turns.push(node);
            self.log(out);
        }
    }

    /// In every role, and before [`Self::advance`].
    pub fn watch_for_outage(&mut self, ledger: &LedgerView, out: &Outbox) {
        let (outage, tip) = (&mut self.outage, ledger.groups_tip());
        let is_leased = ledger.can_send_close(out);
        let was_leased = std::mem::replace(&mut outage.is_leased, is_leased);
        self.has_had_lease |= was_leased;
        let last_tip = std::mem::replace(&mut outage.last_tip, tip);
        // A process that started during the outage has no earlier tip, and may have a count.
        let has_waited =
            *outage.watched_since_us.get_or_insert(out.now_us()) + STALL_US < out.now_us();
        let has_waited = has_waited && self.count.is_some();
        let has_jumped = (last_tip > 0 || has_waited) && last_tip + LEASE_BLOCKS < tip;
        let is_back = is_leased
            && (outage.leased_tip.is_some() || has_waited)
            && !mutant("spare-only-a-jump");
        if is_leased {
            let new = tip.saturating_sub(outage.leased_tip.replace(tip).unwrap_or(0));
            outage.new_leased_blocks = if was_leased { new } else { new.min(1) };
        } else {
            outage.new_leased_blocks = 0;
        }
        if !was_leased && (has_jumped || is_back) {
            // Only an outage that hid blocks may have left peers waiting to reconnect.
            if has_jumped && !mutant("spare-no-jump") {
                outage.spared_until_us = out.now_us() + RECONNECT_US;
            }
            outage.spared_to_height = tip + LEASE_BLOCKS;
        }
    }

    pub fn advance(&mut self, work: Work, ledger: &LedgerView, out: &mut Outbox) {
        let now_us = out.now_us();
        let last_tip = std::mem::replace(&mut self.last_tip, ledger.groups_tip());
        let has_new_block = last_tip != ledger.groups_tip();
        self.spared_blocks -= u64::from(has_new_block && work.is_loaded).min(self.spared_blocks);
        let most_blocks = if self.has_had_lease { u64::MAX } else { 1 };
        if self.count.as_mut().is_some_and(|count| count.is_done(work, out)) {
            self.end(out);
        }
        self.count = self.count.take().or_else(|| {
            Some(Count {
                stall: Stall {
                    time_us: now_us.saturating_sub(work.oldest_us?),
                    ..Stall::default()
                },
                began_us: now_us,
                counted_us: now_us,
                tip: ledger.groups_tip(),
                is_counting_blocks: has_new_block,
                trial: Trial::None,
            })
        });
        let is_postponed = self.postponed_blocks(ledger) > 0;
        let is_overdue =
            self.count.as_ref().and_then(|it| self.left_of(&it.stall, ledger)) == Some(0);
        let Some(count) = &mut self.count else { return };
        let before = count.stall.blocks;
        count.advance(work.is_counted, ledger, most_blocks, now_us);
        let Stall { blocks, overdue_blocks, .. } = &mut count.stall;
        if is_postponed {
            *overdue_blocks = 0;
        } else if is_overdue && work.is_loaded {
            let mut spent = *blocks - before;
            if !mutant("outages-use-the-allowance") {
                spent = spent.min(self.outage.new_leased_blocks);
            }
            *overdue_blocks = (*overdue_blocks + spent).min(most_spared_blocks(ledger));
        }
        let (blocks, overdue_blocks) = (*blocks, *overdue_blocks);
        out.wake_by(now_us + STALL_US);
        let is_due = match &self.logged {
            Some(logged) if logged.overdue_blocks != overdue_blocks => true,
            Some(logged) => logged.blocks < blocks && !self.is_spent(logged, ledger),
            None => count.stall.time_us >= STALL_US || work.is_new_leader,
        };
        if is_due {
            self.log(out);
        }
    }

    fn end(&mut self, out: &mut Outbox) {
        self.count = None;
        self.log(out);
    }

    fn log(&mut self, out: &mut Outbox) {
        let stall = self.count.as_ref().map(|count| count.stall.clone());
        if self.logged != stall {
            self.logged.clone_from(&stall);
            out.append(Record::Stall(stall));
        }
    }

    /// Until the stall has lasted as long as the manifest allows.
    pub fn blocks_left(&self, ledger: &LedgerView, now_us: u64) -> Option<u64> {
        let spared_us =
            self.spared_until_us.max(self.outage.spared_until_us).saturating_sub(now_us);
        let spared = (spared_us.div_ceil(ledger.groups_block_us()?.max(1)))
            .max(self.spared_blocks)
            .max(self.outage.spared_to_height.saturating_sub(ledger.groups_tip()));
        let stall = &self.count.as_ref()?.stall;
        let most_spared = most_spared_blocks(ledger).saturating_sub(stall.overdue_blocks);
        Some(self.left_of(stall, ledger)?.max(spared.min(most_spared)))
    }

    /// Whether a close may still wait for a mate's turn.
    pub fn has_time_for_turns(&self) -> bool {
        self.count.as_ref().is_some_and(|it| it.stall.blocks < self.limit_blocks + TURN_BLOCKS)
    }

    /// Counting on would change nothing.
    fn is_spent(&self, stall: &Stall, ledger: &LedgerView) -> bool {
        stall.blocks >= self.limit_blocks + TURN_BLOCKS && self.left_of(stall, ledger) == Some(0)
    }

    fn left_of(&self, stall: &Stall, ledger: &LedgerView) -> Option<u64> {
        // A burst of blocks is not a stall, so half as many block times must have passed too.
        let block_times = stall.time_us / ledger.groups_block_us()?.max(1);
        let by_clock = (self.limit_blocks / 2).saturating_sub(block_times);
        Some(self.limit_blocks.saturating_sub(stall.blocks).max(by_clock))
    }
}

fn most_spared_blocks(ledger: &LedgerView) -> u64 {
    let absent_blocks =
        ledger.groups_block_us().map_or(0, |block_us| ABSENT_US.div_ceil(block_us.max(1)));
    SPARED_STARTS * absent_blocks.max(LEASE_BLOCKS)
}

fn postponement(blocks: u64, ledger: &LedgerView, out: &Outbox) -> Postponement {
    match is_tip_sure(ledger, out) {
        true => Postponement::To(ledger.groups_tip().saturating_add(blocks)),
        false => Postponement::For(blocks),
    }
}

/// A first view may be of any age.
fn is_tip_sure(ledger: &LedgerView, out: &Outbox) -> bool {
    (ledger.is_current(out) && ledger.is_leased(out)) || ledger.mates_tip.is_some()
}

impl Count {
    fn is_done(&mut self, work: Work, out: &mut Outbox) -> bool {
        match (self.trial, work.executed) {
            (Trial::Wanted, Some(executed)) => {
                self.trial = Trial::Round(executed + 1);
                out.poll_again();
            }
            (Trial::Round(round), _) if round <= work.saved => self.trial = Trial::None,
            _ => {}
        }
        self.trial == Trial::None && work.oldest_us.is_none_or(|since_us| self.began_us < since_us)
    }

    fn advance(&mut self, is_counted: bool, ledger: &LedgerView, most_blocks: u64, now_us: u64) {
        let gap_us = now_us.saturating_sub(std::mem::replace(&mut self.counted_us, now_us));
        // A leader logs its count once a block, so the next may find it that old.
        let block_us = ledger.groups_block_us().unwrap_or(0);
        match is_counted && gap_us <= block_us.saturating_mul(2).saturating_add(ABSENT_US) {
            true => self.stall.time_us += gap_us,
            false => (self.tip, self.is_counting_blocks) = (ledger.groups_tip(), false),
        }
        if let Some(new @ 1..) = ledger.groups_tip().checked_sub(self.tip) {
            self.stall.blocks += if self.is_counting_blocks { new.min(most_blocks) } else { 0 };
            (self.tip, self.is_counting_blocks) = (ledger.groups_tip(), true);
            self.stall.height = self.tip;
        }
    }
}
