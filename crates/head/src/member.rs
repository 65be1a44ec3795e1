//! A member is a [`Keeper`] and, unless it follows its group's leader, a [`Voter`].
//!
//! This module routes events, runs the stages in order, and makes the changes that touch both.
//! Every decision of substance is some module's.

use headwater_store::Summary;

use self::follower::Follower;
pub use self::follower::{GroupLog, Logged};
pub use self::grouped::{GroupNews, Outlook};
use self::keeper::Keeper;
use self::voter::Voter;
use crate::config::{Config, Now};
use crate::interface::Effect;
use crate::orders::{Order, Orders};
use crate::report::Report;
use crate::request::Failure;

pub struct Member {
    keeper: Keeper,
    role: Role,
    orders: Orders,
}

enum Role {
    /// A lone node, or a group's leader.
    Voter(Box<Voter>),
    Follower(Follower),
}

impl Role {
    fn voter(&self) -> Option<&Voter> {
        match self {
            Self::Voter(voter) => Some(voter),
            Self::Follower(_) => None,
        }
    }

    fn voter_mut(&mut self) -> Option<&mut Voter> {
        match self {
            Self::Voter(voter) => Some(voter),
            Self::Follower(_) => None,
        }
    }
}

mod chores;
mod closing;
#[cfg(test)]
mod download_tests;
mod events;
mod follower;
mod grouped;
mod keeper;
mod lives;
mod old_rounds;
mod recovery;
mod returning;
mod running;
#[cfg(test)]
mod tests;
mod turning;
mod voter;

impl Member {
    /// A lone node.
    ///
    /// # Panics
    /// If the head key is not in the manifest.
    pub fn new(config: Config, summary: Summary, now: Now) -> Self {
        let (is_damaged, mut keeper) = (summary.is_damaged, Keeper::new(config, summary, now));
        if is_damaged {
            keeper.amending.on_data_lost(&mut keeper.out);
        }
        let role = Role::Voter(Box::new(Voter::new(&keeper.identity, None)));
        Self { role, keeper, orders: Orders::new(now.mono_us) }
    }

    /// Has its first load try that state. Call it before the first poll.
    pub fn inherit(&mut self, state: crate::Inherited) {
        self.keeper.executor.inherited = Some(state);
    }

    /// None while its state is being loaded.
    pub fn parting(&self) -> Option<crate::Parting> {
        self.keeper.executor.state().cloned().map(crate::Parting)
    }

    /// Fails if that order is void. A group asks this for the orders that it carries out itself.
    pub fn admit(&mut self, now: Now, order: &Order) -> Result<(), Failure> {
        self.orders.admit(order, now.mono_us)
    }

    /// Does all that is now possible. `now` must be read after the events were handled, because
    /// the ledger lease is checked against it.
    pub fn poll(&mut self, now: Now) -> Vec<Effect> {
        self.keeper.out.begin_poll(now);
        self.follow_amendments();
        let fetched = self.keeper.catch_up.take_verified(&mut self.keeper.out);
        self.replay_fetched(fetched);
        self.run_next_batch();
        self.derive_rounds();
        self.recover();
        self.keeper.inherit_hearing();
        self.keeper.hear_peers();
        self.keeper.obey_carried_close();
        self.keeper.drop_taken_events();
        if let Role::Voter(voter) = &mut self.role {
            voter.greet(&mut self.keeper);
            self.keeper.run_intake(Some(&mut voter.lanes));
            voter.execute(&mut self.keeper);
            voter.beat(&mut self.keeper);
        }
        self.certify();
        // The shell must hear of it before the snapshot, which other threads show at once.
        self.keeper.watch_exposure();
        match &mut self.role {
            Role::Voter(voter) => {
                voter.save(&mut self.keeper);
                voter.check(&mut self.keeper);
                voter.choose(&mut self.keeper);
                voter.queue(&mut self.keeper);
            }
            Role::Follower(_) => self.keeper.save_as_logged(),
        }
        self.keeper.feed_tower();
        self.settle();
        self.follow_amendments();
        match &mut self.role {
            Role::Voter(voter) => voter.end_step(&mut self.keeper),
            Role::Follower(_) => self.keeper.run_intake(None),
        }
        if !self.keeper.reads.is_idle() {
            self.keeper.answer_reads(self.role.voter());
        }
        self.keeper.write_in_background();
        self.keeper.executor.watch_job(&mut self.keeper.out);
        if self.keeper.are_chores_due() {
            self.do_chores();
        }
        self.keeper.out.watch_disk(self.role.voter().is_none_or(|voter| voter.term.is_none()));
        self.keeper.check_invariants();
        self.keeper.out.take_effects()
    }

    fn do_chores(&mut self) {
        let steps_us = self.keeper.out.take_wake_up();
        self.keeper.follow_stay(self.role.voter().is_some());
        match &mut self.role {
            Role::Voter(voter) => voter.do_chores(&mut self.keeper),
            Role::Follower(follower) => follower.do_chores(&mut self.keeper),
        }
        self.close_if_due();
        self.keeper.on_chores_done();
        self.keeper.out.wake_by(steps_us);
    }

    /// When to poll again if no event comes first.
    pub fn wake_at_us(&self) -> u64 {
        self.keeper.out.wake_at_us()
    }

    /// Another process has taken this member's place, so this one must make no more links.
    pub fn is_fenced(&self) -> bool {
        self.keeper.life.is_fenced()
    }

    fn report(&self) -> Report<'_> {
        self.keeper.report(self.role.voter())
    }
}
