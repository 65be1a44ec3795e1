//! Keeps the faults within what the promises assume.
//!
//! One member of each head is always honest with all its data, and it reaches the ledger while the
//! window still has room. Nothing else is spared.

use std::io;
use std::sync::Arc;

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{CheckpointRef, HeadId, Phase};
use headwater_head::{Condition, Request, Status};
use headwater_store::{Database, FakeDisk, StoreConfig};

use crate::world::World;
use crate::{Fault, Verdict};

/// With this much of the window left and a stale snapshot winning, one member is let through.
const RESCUE_BLOCKS: u64 = 8;

/// Whether reading all that a restart or a peer would need meets damage that the member has not.
fn has_hidden_damage(disk: &FakeDisk, head: HeadId, config: StoreConfig) -> bool {
    let read_all = || {
        let (_, db, _) = headwater_store::open(Arc::new(disk.copy()), head, config)?;
        for number in db.rounds() {
            db.round(number)?;
            db.certificate(number)?;
        }
        while db.scrub_history()? {}
        if db.newest_hole().is_some() {
            return Err(io::ErrorKind::InvalidData.into());
        }
        for CheckpointRef { number, .. } in db.checkpoints() {
            for piece in 0..db.checkpoint_index(number)?.map_or(0, |index| index.len()) {
                db.piece(number, piece)?;
            }
        }
        io::Result::Ok(())
    };
    read_all().is_err()
}

/// A member that replayed past a checkpoint without writing it cannot bring a peer back yet.
fn has_certified_checkpoint(db: &Database) -> bool {
    let newest = db.certified().and_then(|number| db.certificate(number).ok()?);
    let wanted = newest.map(|it| it.header.checkpoint).filter(|it| it.number > 0);
    wanted.is_none_or(|wanted| db.checkpoints().contains(&wanted))
}

/// A log that has just restarted from a checkpoint shows no hole until it has a certified round.
fn has_whole_history(db: &Database) -> bool {
    db.certified().is_some() && db.newest_hole().is_none()
}

impl World {
    /// Whether the node may lose data now. From then until it has recovered, it counts as a liar.
    pub(crate) fn may_lose_data(&self, node: usize) -> bool {
        let has_other = || self.intact(self.nodes[node].head).any(|other| other != node);
        !self.nodes[node].is_spared && self.may_group_lose_data(node).unwrap_or_else(has_other)
    }

    /// For faults that the promises allow only apart from some other.
    pub(crate) fn is_assumed_possible(&self, fault: Fault) -> bool {
        match fault {
            // One of a machine's two clocks counts every pause.
            Fault::Freeze { node } => !self.nodes[node].has_clock_jumped,
            Fault::ClockJump { node, .. } => {
                self.nodes[node].frozen_us == 0 && self.nodes[node].frozen_since_us.is_none()
            }
            _ => true,
        }
    }

    pub(crate) fn check_recovered(&mut self, node: usize) {
        if self.nodes[node].has_lost_data && !self.nodes[node].lies {
            self.ask(node, Request::Status);
        }
        self.tend_replacement(node);
    }

    /// A member has recovered once it has a certificate for every round that it ever signed, and all
    /// of history. Until then, it may have signed two versions of one.
    pub(crate) fn on_status(&mut self, node: usize, status: &Status) {
        let (head, member) = (self.nodes[node].head, self.nodes[node].member);
        let same_key = self.nodes.iter().filter(|it| (it.head, it.member) == (head, member));
        let is_alone = same_key.filter(|it| !it.is_gone).count() == 1;
        let is_alone = self.has_rejoined(node, status).unwrap_or(is_alone);
        let (this, head) = (&mut self.nodes[node], &self.heads[head]);
        if this.has_lost_data
            && is_alone
            && !this.has_rot
            && matches!(status.condition, Condition::Saving | Condition::Stalled)
            && this.durable_best >= head.model.saved.max(head.highest_signed[member])
            && this.db().is_some_and(has_certified_checkpoint)
            && this.db().is_some_and(has_whole_history)
            && !(this.had_rot && has_hidden_damage(&this.disk, head.id, self.setup.store))
        {
            this.has_lost_data = false;
            self.paths.reach("recovered after losing data");
            self.note_whole_node(node);
        }
    }

    /// Whether the window is near its end, and the last saved snapshot is not yet safe on the ledger.
    fn is_at_risk(&self, head: usize) -> bool {
        let is_late = match self.phase(head) {
            Some(Phase::Closed { blocks_left, .. }) => blocks_left <= RESCUE_BLOCKS,
            Some(Phase::Settled { .. }) => true,
            _ => false,
        };
        is_late && self.heads[head].books.highest < self.heads[head].model.saved
    }

    /// Outlasting a rollback takes K + 1 blocks of the window.
    pub(crate) fn may_roll_back(&self) -> bool {
        const { assert!(RESCUE_BLOCKS <= FINALITY_BLOCKS) };
        !(0..self.heads.len()).any(|head| self.is_at_risk(head))
    }

    pub(crate) fn keep_assumptions(&mut self, head: usize) -> Verdict {
        let is_losing = self.number_on_ledger(head) < self.heads[head].model.saved;
        let intact: Vec<_> = self.intact(head).filter(|node| !self.nodes[*node].is_gone).collect();
        if !is_losing
            || !self.is_at_risk(head)
            || intact.iter().any(|node| self.nodes[*node].is_spared)
        {
            return Ok(());
        }
        let Some(guardian) = self.dice.pick(intact) else { return Ok(()) };
        trace!(self, "node {guardian} is let through to the ledger");
        self.paths.reach("a member reached the ledger late in the window");
        self.spare(guardian)
    }
}
