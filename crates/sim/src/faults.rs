//! Faults that last a while: how each begins, and how it is healed.

use headwater_ledger::Flood;
use headwater_store::Disk;

use crate::node::Node;
use crate::tower::Tower;
use crate::world::{Action, World};
use crate::{BadEndpoint, GroupFault, Lie, Listing, NO_STALL_LIMIT, Verdict};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Damage {
    Wipe,
    /// The disk of the last [`World::back_up`], or an empty one.
    OldCopy,
    /// A few flipped bits.
    Rot,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// One way only.
    Cut {
        from: usize,
        to: usize,
    },
    Pause {
        node: usize,
    },
    ClockJump {
        node: usize,
        by_ms: i64,
    },
    Crash {
        node: usize,
        loses_power: bool,
    },
    /// Crashes once it has sent and appended `after` more times.
    CrashAtEffect {
        node: usize,
        after: u64,
        loses_power: bool,
    },
    /// Loses power once its disk has taken `after` more writes, syncs and renames.
    CrashInWrite {
        node: usize,
        after: u64,
    },
    LoseData {
        node: usize,
        damage: Damage,
    },
    /// A bit flips under the running process, which is restarted later.
    SilentRot {
        node: usize,
    },
    SlowDisk {
        node: usize,
    },
    /// The log's syncs neither end nor fail.
    HungDisk {
        node: usize,
    },
    FullDisk {
        node: usize,
    },
    /// Its disk takes no change, also if it restarts meanwhile.
    ReadOnlyDisk {
        node: usize,
    },
    /// One sync fails.
    FailedSync {
        node: usize,
    },
    /// Every sync fails.
    WriteErrors {
        node: usize,
    },
    /// Every read fails, and a start waits.
    ReadErrors {
        node: usize,
    },
    /// The reads of one file fail.
    UnreadableFile {
        node: usize,
    },
    /// A second process takes the member's key and address. Healed by ending the first.
    Twin {
        node: usize,
        has_copy: bool,
    },
    LedgerCut {
        node: usize,
    },
    /// The node's ledger URL answers, but not with the ledger's newest state.
    Endpoint {
        node: usize,
        is: BadEndpoint,
    },
    /// One gateway of the node's ledger URL gives errors, or `is` bad, while another works. That is
    /// no excuse for the node, so it is not healed for a window.
    Gateway {
        node: usize,
        listing: Listing,
        is: Option<BadEndpoint>,
    },
    /// A pause of the whole machine, which its boot clock misses.
    Freeze {
        node: usize,
    },
    TowerDown {
        node: usize,
    },
    /// The watchtower is down, and returns on the disk of the last [`World::back_up`], or an empty one.
    TowerLosesData {
        node: usize,
        has_old_copy: bool,
    },
    Group(GroupFault),
    /// `victims` has a bit for each member that is lied to.
    Lie {
        head: usize,
        lie: Lie,
        victims: u16,
    },
}

impl Fault {
    /// The machine that it strikes.
    pub(crate) fn node(self) -> Option<usize> {
        match self {
            Self::Cut { .. } | Self::Lie { .. } | Self::Gateway { .. } => None,
            Self::Group(fault) => Some(fault.node()),
            Self::Pause { node }
            | Self::ClockJump { node, .. }
            | Self::Crash { node, .. }
            | Self::CrashAtEffect { node, .. }
            | Self::CrashInWrite { node, .. }
            | Self::LoseData { node, .. }
            | Self::SilentRot { node }
            | Self::SlowDisk { node }
            | Self::HungDisk { node }
            | Self::FullDisk { node }
            | Self::ReadOnlyDisk { node }
            | Self::FailedSync { node }
            | Self::WriteErrors { node }
            | Self::ReadErrors { node }
            | Self::UnreadableFile { node }
            | Self::Twin { node, .. }
            | Self::LedgerCut { node }
            | Self::Endpoint { node, .. }
            | Self::Freeze { node }
            | Self::TowerLosesData { node, .. }
            | Self::TowerDown { node } => Some(node),
        }
    }
}

impl World {
    pub fn inject_for(&mut self, fault: Fault, duration_us: u64) -> Verdict {
        self.agenda.after(duration_us, Action::Heal(fault));
        self.inject(fault)
    }

    /// Does nothing if the fault would break the promises' assumptions.
    pub fn inject(&mut self, fault: Fault) -> Verdict {
        let loses_data = matches!(
            fault,
            Fault::LoseData { .. }
                | Fault::SilentRot { .. }
                | Fault::Twin { .. }
                | Fault::Group(GroupFault::Replace { .. })
        );
        let is_barred = |node: usize| {
            self.nodes[node].is_spared
                || self.nodes[node].is_gone
                || matches!(fault, Fault::Twin { .. }) && self.group_of(node).is_some()
                || loses_data && !self.may_lose_data(node)
        };
        if self.faults.contains(&fault)
            || fault.node().is_some_and(is_barred)
            || !self.is_assumed_possible(fault)
        {
            return Ok(());
        }
        trace!(self, "FAULT {fault:?}");
        self.faults.push(fault);
        self.excuse_stall();
        if let Some(node) = fault.node() {
            self.nodes[node].troubled_until_us = u64::MAX;
            if loses_data {
                self.mark_data_lost(node);
            }
        }
        match fault {
            Fault::Cut { from, to } => _ = self.network.cuts.insert((from, to)),
            Fault::Pause { node } => self.nodes[node].paused = self.nodes[node].is_up(),
            Fault::ClockJump { node, by_ms } => {
                self.nodes[node].clock_skew_ms += by_ms;
                self.nodes[node].has_clock_jumped = true;
            }
            Fault::Crash { node, loses_power } => self.crash(node, loses_power),
            Fault::CrashAtEffect { node, after, loses_power } => {
                self.nodes[node].fuse = Some((after, loses_power));
            }
            Fault::CrashInWrite { node, after } => {
                let this = &mut self.nodes[node];
                this.disk.fail_after_writes(after);
                this.last_write = Some(this.disk.writes() + after);
            }
            Fault::LoseData { node, damage } => self.damage(node, damage),
            Fault::SilentRot { node } => self.rot(node),
            Fault::SlowDisk { node } => self.nodes[node].has_slow_disk = true,
            Fault::HungDisk { node } => self.nodes[node].has_hung_disk = true,
            Fault::FullDisk { node } => {
                let disk = &self.nodes[node].disk;
                disk.set_capacity(Some(disk.used_bytes()));
            }
            Fault::ReadOnlyDisk { node } => self.nodes[node].disk.set_read_only(true),
            Fault::FailedSync { node } => self.nodes[node].disk.fail_next_sync(),
            Fault::WriteErrors { node } => self.nodes[node].disk.set_syncs_failing(true),
            Fault::ReadErrors { node } => self.nodes[node].disk.set_reads_failing(true),
            Fault::UnreadableFile { node } => {
                let disk = &self.nodes[node].disk;
                let names = disk.list().expect("it always lists");
                disk.fail_to_read(self.dice.pick(&names).map(String::as_str));
            }
            Fault::Twin { node, has_copy } => return self.start_twin(node, has_copy),
            Fault::LedgerCut { node } => self.nodes[node].ledger_cut = true,
            Fault::Gateway { node, listing, is } => self.spoil_gateway(node, listing, is),
            Fault::Endpoint { node, is } => self.spoil_endpoint(node, is),
            Fault::Freeze { node } => {
                let (now_us, this) = (self.now_us(), &mut self.nodes[node]);
                // Or a later pause of its next process would set that one's clock back.
                (this.paused, this.frozen_since_us) =
                    (this.is_up(), this.is_up().then_some(now_us));
            }
            Fault::TowerDown { node } => self.set_tower_down(node, true),
            Fault::TowerLosesData { node, has_old_copy } => self.damage_tower(node, has_old_copy),
            Fault::Group(fault) => self.inject_in_group(fault),
            Fault::Lie { head, lie, victims } => {
                self.heads[head].plot.lies.insert((lie, victims));
                self.heads[head].may_close |= !lie.is_survivable();
            }
        }
        Ok(())
    }

    pub fn heal(&mut self, fault: Fault) -> Verdict {
        let Some(place) = self.faults.iter().position(|active| *active == fault) else {
            return Ok(());
        };
        trace!(self, "HEAL {fault:?}");
        self.faults.remove(place);
        self.orders.on_healed(fault, self.now_us());
        if let Some(node) =
            fault.node().filter(|_| self.faults.iter().all(|it| it.node() != fault.node()))
        {
            self.nodes[node].troubled_until_us = self.now_us();
        }
        match fault {
            Fault::Cut { from, to } => self.mend(from, to),
            Fault::Pause { node } => return self.resume(node),
            Fault::ClockJump { node, by_ms } => self.nodes[node].clock_skew_ms -= by_ms,
            Fault::Crash { node, .. } | Fault::LoseData { node, .. } => return self.start(node),
            Fault::CrashAtEffect { node, .. } => {
                self.nodes[node].fuse = None;
                return self.start(node);
            }
            Fault::CrashInWrite { node, .. } if self.nodes[node].last_write.is_none() => {
                return self.start(node);
            }
            Fault::CrashInWrite { node, .. } | Fault::SilentRot { node } => {
                return self.restart(node);
            }
            Fault::FailedSync { .. } => {}
            Fault::FullDisk { node } => self.nodes[node].disk.set_capacity(None),
            Fault::ReadOnlyDisk { node } => self.nodes[node].disk.set_read_only(false),
            Fault::WriteErrors { node } => self.nodes[node].disk.set_syncs_failing(false),
            Fault::ReadErrors { node } => {
                self.nodes[node].disk.set_reads_failing(false);
                return self.start_if_waiting(node);
            }
            Fault::UnreadableFile { node } => {
                self.nodes[node].disk.fail_to_read(None);
                return self.start_if_waiting(node);
            }
            Fault::SlowDisk { node } => self.nodes[node].has_slow_disk = false,
            Fault::HungDisk { node } => {
                self.nodes[node].has_hung_disk = false;
                let syncs = std::mem::take(&mut self.nodes[node].hung);
                syncs.into_iter().for_each(|sync| self.schedule(node, 0, sync));
            }
            Fault::Twin { node, .. } => return self.end_twin(node),
            Fault::LedgerCut { node } => {
                self.nodes[node].ledger_cut = false;
                self.serve_follower(node);
            }
            Fault::Gateway { node, .. } => {
                self.nodes[node].outage = None;
                self.serve_follower(node);
            }
            Fault::Endpoint { node, .. } => {
                self.nodes[node].false_view = None;
                self.serve_follower(node);
            }
            Fault::Freeze { node } => return self.resume(node),
            Fault::TowerDown { node } | Fault::TowerLosesData { node, .. } => {
                self.set_tower_down(node, false);
            }
            Fault::Group(fault) => return self.heal_in_group(fault),
            Fault::Lie { head, lie, victims } => self.end_lie(head, lie, victims),
        }
        Ok(())
    }

    fn start_if_waiting(&mut self, node: usize) -> Verdict {
        if std::mem::take(&mut self.nodes[node].awaits_disk) { self.start(node) } else { Ok(()) }
    }

    /// Something has happened that can stall a head for longer than a short limit.
    pub(crate) fn excuse_stall(&mut self) {
        let has_limit = self.setup.terms.stall_limit_blocks < NO_STALL_LIMIT;
        self.heads.iter_mut().for_each(|head| head.may_close |= has_limit);
    }

    pub fn heal_all(&mut self) -> Verdict {
        self.ledger.set_flood(Flood::default());
        self.let_bidder_in(0);
        self.faults.clone().into_iter().try_for_each(|fault| self.heal(fault))
    }

    pub fn restart(&mut self, node: usize) -> Verdict {
        self.crash(node, false);
        self.start(node)
    }

    pub fn back_up(&mut self, node: usize) {
        self.nodes[node].backup = Some(self.nodes[node].disk.copy());
        self.tower_of(node).into_iter().for_each(Tower::back_up);
    }

    /// The machine goes for good.
    pub fn vanish(&mut self, node: usize) {
        self.crash(node, true);
        self.nodes[node].is_gone = true;
        if self.machines(node).into_iter().all(|machine| self.nodes[machine].is_gone) {
            let (machines, head) = (self.machines(node), self.nodes[node].head);
            machines.into_iter().for_each(|machine| self.heads[head].history.forget(machine));
        }
    }

    /// Heals the member's machines and its watchtower, and keeps further faults from them.
    pub(crate) fn spare(&mut self, node: usize) -> Verdict {
        let machines = self.machines(node);
        machines.iter().for_each(|&machine| self.nodes[machine].is_spared = true);
        let is_own = |fault: &Fault| match *fault {
            Fault::Cut { from, to } => {
                from != to && machines.contains(&from) && machines.contains(&to)
            }
            _ => fault.node().is_some_and(|node| machines.contains(&node)),
        };
        let own = self.faults.iter().copied().filter(is_own);
        own.collect::<Vec<_>>().into_iter().try_for_each(|fault| self.heal(fault))?;
        self.end_postponement(node);
        Ok(())
    }

    /// Restarts on an empty disk, whatever the assumptions say.
    pub fn wipe(&mut self, node: usize) -> Verdict {
        self.mark_data_lost(node);
        self.damage(node, Damage::Wipe);
        self.start(node)
    }

    /// For a script that takes open rounds off a crashed node's disk. Its clients' answers still bind.
    pub fn excuse_open_rounds(&mut self, node: usize) {
        let this = &mut self.nodes[node];
        (this.has_lost_data, this.has_rot) = (true, true);
        self.heads[this.head].data_losses += 1;
    }

    fn mark_data_lost(&mut self, node: usize) {
        (self.nodes[node].has_lost_data, self.nodes[node].postponed_to) = (true, 0);
        if self.group_of(node).is_some() {
            return;
        }
        self.heads[self.nodes[node].head].data_losses += 1;
        self.heads[self.nodes[node].head].history.forget(node);
    }

    pub(crate) fn damage(&mut self, node: usize, damage: Damage) {
        self.crash(node, true);
        let this = &mut self.nodes[node];
        (this.signed, this.logged) = Default::default();
        match (damage, &this.backup) {
            (Damage::Rot, _) => (0..self.dice.up_to(4)).for_each(|_| self.rot(node)),
            (Damage::OldCopy, Some(backup)) => {
                self.paths.reach("restart on an old disk");
                this.disk = backup.copy();
                this.disk.set_capacity(None);
            }
            _ => {
                self.paths.reach("restart on an empty disk");
                this.disk.wipe();
            }
        }
    }

    fn rot(&mut self, node: usize) {
        let flipped = self.nodes[node].disk.rot();
        trace!(self, "node {node}: rot at {flipped:?}");
        self.paths.reach("bit rot");
        (self.nodes[node].has_rot, self.nodes[node].had_rot) = (true, true);
    }

    /// Whatever the assumptions say.
    pub fn start_twin(&mut self, node: usize, has_copy: bool) -> Verdict {
        let Node { head, member, lies, .. } = self.nodes[node];
        let mut twin = Node::new(head, member, lies, &mut self.dice);
        (twin.has_lost_data, self.nodes[node].is_replaced) = (true, true);
        if has_copy {
            (twin.disk, twin.had_rot) = (self.nodes[node].disk.copy(), self.nodes[node].had_rot);
            twin.has_postponed = self.nodes[node].has_postponed;
        }
        twin.disk.set_capacity(None);
        self.paths.reach("second process with the same key");
        self.heads[head].data_losses += 1;
        self.heads[head].seats[member] = self.nodes.len();
        self.nodes.push(twin);
        self.start(self.nodes.len() - 1)
    }

    /// With clocks apart, the second process may be the one that was fenced off.
    fn end_twin(&mut self, node: usize) -> Verdict {
        self.vanish(node);
        let twin = self.heads[self.nodes[node].head].seats[self.nodes[node].member];
        if self.nodes[twin].is_up() && !self.nodes[twin].is_spared {
            self.restart(twin)
        } else {
            Ok(())
        }
    }

    /// What was withheld is sent again on new links.
    fn end_lie(&mut self, head: usize, lie: Lie, victims: u16) {
        self.heads[head].plot.lies.retain(|told| *told != (lie, victims));
        for liar in self.liars(head) {
            self.all_machines(head).into_iter().for_each(|peer| self.reset_links(liar, peer));
        }
    }
}
