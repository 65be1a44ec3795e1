//! Carries out what a member's core asks for.

use headwater_format::Operation;
use headwater_head::{Effect, Event, JobKind, LinkId, Message};

use crate::node::{JOB_US, Task};
use crate::world::{Action, World};
use crate::{Lie, Verdict};

const SLOW_DISK_US: u64 = 300_000;
/// A long round shows progress this often.
const STEP_US: u64 = 200_000;

impl World {
    fn disk_delay_us(&mut self, node: usize) -> u64 {
        if let Some(us) = self.nodes[node].sync_us.filter(|_| self.nodes[node].has_steady_syncs) {
            return us;
        }
        self.latency_us(if self.nodes[node].has_slow_disk {
            SLOW_DISK_US
        } else {
            self.nodes[node].sync_us.unwrap_or(self.setup.sync_us)
        })
    }

    /// Whether the node is still up after one more send or append.
    pub(crate) fn survives_step(&mut self, node: usize) -> bool {
        match &mut self.nodes[node].fuse {
            Some((0, loses_power)) => {
                let loses_power = *loses_power;
                self.paths.reach("crash between two effects");
                self.crash(node, loses_power);
            }
            Some((left, _)) => *left -= 1,
            None => {}
        }
        self.nodes[node].is_up()
    }

    pub(crate) fn carry_out(&mut self, node: usize, effect: Effect) -> Verdict {
        let (lies, keeps_old_links) =
            (self.nodes[node].lies, self.is_telling(node, Lie::KeepOldLinks));
        if matches!(effect, Effect::Append(_)) && !self.survives_step(node) {
            return Ok(());
        }
        let now = self.nodes[node].clock(self.now_us());
        let Some(process) = &mut self.nodes[node].process else { return Ok(()) };
        match effect {
            Effect::Send { links, message } => return self.send_to_all(node, &links, &message),
            Effect::Disconnect { .. } if keeps_old_links => {}
            Effect::Reading { link, is_paused } => self.pause_reading(link, is_paused),
            Effect::Disconnect { link, why } => {
                trace!(self, "node {node}: drops link {link}: {why}");
                self.close_link(link, true);
            }
            Effect::Executed(round) => {
                self.list_state_at_times(node);
                return self.on_executed(node, &round);
            }
            Effect::Knock { peer } => self.knock(node, peer),
            Effect::Append(record) => {
                let is_first = process.unwritten.is_empty() && !process.is_log_failing;
                process.unwritten.push(record.clone());
                if is_first {
                    let delay_us = self.disk_delay_us(node);
                    self.schedule(node, delay_us, Task::Sync);
                }
                trace!(self, "node {node}: appends {}", crate::describe::record(&record));
                return self.on_append(node, &record);
            }
            Effect::Run(job) if job.kind() == JobKind::Quick => {
                let done = job.run(&process.db);
                self.deliver(node, Event::Done(done));
            }
            Effect::Run(job) => {
                let is_disk =
                    !matches!(job.kind(), JobKind::Compute | JobKind::Execute | JobKind::Intake);
                let delay_us =
                    if is_disk { self.disk_delay_us(node) } else { self.latency_us(JOB_US) };
                let (now_us, processor) = (self.now_us(), self.nodes[node].processor.as_mut());
                let processor = processor.filter(|_| job.kind() == JobKind::Execute);
                let steps = processor.as_ref().filter(|it| !it.is_silent).and_then(|_| job.steps());
                let delay_us = processor.map_or(delay_us, |it| it.run(job.transfers(), now_us));
                for (after_us, steps) in
                    (STEP_US..delay_us).step_by(STEP_US as usize).zip(steps.iter().cycle())
                {
                    self.schedule(node, after_us, Task::Step(steps.clone()));
                }
                self.schedule(node, delay_us, Task::Run(job));
            }
            Effect::Answers(_) | Effect::Reply { .. } | Effect::Saved(_) if lies => {}
            Effect::Answers(answers) => {
                return answers
                    .into_iter()
                    .try_for_each(|(ticket, it)| self.on_answer(node, ticket, it));
            }
            Effect::Reply { ticket, reply } => return self.on_reply(node, ticket, reply),
            Effect::Saved(number) => {
                let before = process.announced.replace(number);
                require!(P3, before < Some(number), "node {node} showed {number} after {before:?}");
                trace!(self, "node {node}: saved {number}");
                return self.on_saved(node, number);
            }
            Effect::Offer(transfer) => {
                let operation = transfer.body.operation.as_deref();
                let closes = matches!(operation, Some(Operation::Close { .. }));
                if closes && self.nodes[node].listed.is_some() {
                    self.check_groups_close(node)?;
                }
                let helps = closes || matches!(operation, Some(Operation::Contest { .. }));
                let hides = self.heads[self.nodes[node].head].plot.tells(Lie::HideCertificates);
                if !(self.nodes[node].is_cut_from_ledger() || lies && (helps || hides)) {
                    let delay_us = self.dice.up_to(self.setup.block_us() / 5);
                    self.agenda.after(delay_us, Action::Offer(transfer));
                }
            }
            Effect::Manifest { .. }
            | Effect::Agreed(_)
            | Effect::Exposed(_)
            | Effect::AskLeaver { .. }
            | Effect::Reseated { .. } => {}
            Effect::Follow(query) => {
                process.poll = Some((query, now));
                self.serve_follower(node);
            }
            Effect::ToTower(contact) => {
                process.for_tower = contact;
                let delay_us = self.latency_us(self.setup.delay_us);
                self.schedule(node, delay_us, Task::CallTower);
            }
            Effect::Notice(notice) => {
                trace!(self, "node {node}: says: {notice}");
                if let Some(path) = crate::describe::path_of_notice(&notice).filter(|_| !lies) {
                    self.paths.reach(path);
                }
                return self.check_blame(node, &notice);
            }
        }
        Ok(())
    }

    fn send_to_all(&mut self, node: usize, links: &[LinkId], message: &Message) -> Verdict {
        for &link in links {
            if !self.survives_step(node) {
                break;
            }
            if self.nodes[node].lies {
                self.send_as_liar(node, link, message);
            } else {
                self.send(link, message);
                self.watch_slices(node, message);
                self.on_send(node, link, message)?;
            }
        }
        Ok(())
    }
}
