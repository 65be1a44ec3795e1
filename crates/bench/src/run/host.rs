//! One host's part in a run, from starting its processes to its finished history.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use headwater_devnet::MemberId;
use headwater_ledger_net::{BY_HAND_BLOCK_MS, ConfigChange};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::branch::Branch;
use super::clients::Clients;
use super::clock::Clock;
use super::metering::{ask_members, measure};
use super::milestones::{Milestone, Milestones};
use super::operators::Operators;
use super::send_queue::SendQueue;
use super::{Progress, Stage, ledger, members, setup};
use crate::history::HeadHistory;
use crate::plan::Plan;
use crate::workload::{FaultKind, micros};

/// Between the set-up's extra blocks, with a little more for each member that must follow them.
const SET_UP_BLOCK: Duration = Duration::from_millis(40);
/// Each block wakes every node, and 3,000 of them with a block a second starved the ledger on 32 cores.
const SET_UP_BLOCK_PER_MEMBER: Duration = Duration::from_micros(700);
/// From announcing the start until traffic, for hosts to learn of it and clients to connect.
const START_LEAD: Duration = Duration::from_secs(2);
/// The ledger stays up this long after the end, so that every host sees the end.
const LINGER: Duration = Duration::from_secs(3);
const PROGRESS_INTERVAL_US: u64 = 10_000_000;

pub struct Host<'a> {
    pub stage: Arc<Stage>,
    pub milestones: Milestones,
    pub all_hosts: BTreeSet<usize>,
    /// The proxies read it.
    pub clock: Arc<OnceLock<Clock>>,
    pub progress: Progress<'a>,
}

#[derive(Default)]
struct Ready {
    homes: Vec<(Clients, Vec<SendQueue>)>,
    branches: Vec<Branch>,
}

impl Host<'_> {
    /// `plans` has one for each head that has its home or a branch here.
    pub async fn run(&self, plans: Vec<(usize, Plan)>) -> Result<Vec<HeadHistory>> {
        let stage = &self.stage;
        // Before the ledger starts, as branches call once that answers.
        let has_branches =
            |head| stage.is_home_of(head) && !stage.placement.branches(head).is_empty();
        let listener = match plans.iter().any(|(head, _)| has_branches(*head)) {
            true => Some(stage.meeting.listen().await?),
            false => None,
        };
        stage.devnet.start_ledger().await?;
        let is_rejoining = self.milestones.has_started().await?;
        let heads = if is_rejoining {
            let advice = "clients cannot rejoin it, so start all hosts again with empty folders";
            ensure!(plans.is_empty(), "this run has begun before: {advice}");
            Ready::default()
        } else {
            let set_up = tokio::select! {
                heads = self.set_up(plans, listener) => heads,
                crash = self.first_crash() => Err(crash),
            };
            if set_up.is_err() && self.all_hosts.len() > 1 {
                let _ = self.milestones.reach(Milestone::Failed).await;
            }
            set_up?
        };
        let clock = Clock::starting_at(self.milestones.start_unix_ms().await?);
        self.clock.get_or_init(|| clock);
        if is_rejoining {
            self.rejoin(clock)?;
        }

        let mut background = self.faults(clock);
        let (subscriber, meter) = (Arc::clone(stage), Arc::clone(stage));
        background.spawn(async move { ledger::follow_tip(&subscriber, clock).await });
        let metering = tokio::spawn(measure(meter, clock));
        let uploads = tokio::spawn(ask_members(Arc::clone(stage), clock));
        let histories = self.traffic(heads, clock).await?;
        uploads.await?;
        metering.await??;
        background.shutdown().await;
        self.finish(histories).await
    }

    async fn first_crash(&self) -> anyhow::Error {
        loop {
            if let Some(crash) = self.stage.crashes().into_iter().next() {
                return anyhow::anyhow!(crash);
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    async fn set_up(
        &self,
        plans: Vec<(usize, Plan)>,
        listener: Option<TcpListener>,
    ) -> Result<Ready> {
        let (stage, milestones, began) = (&self.stage, &self.milestones, Instant::now());
        let say = |what: &str| (self.progress)(&format!("{what} ({:.1?})", began.elapsed()));
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let turns = Arc::new(Semaphore::new(cores));
        stage.devnet.start_towers()?;
        let start = |head| setup::start(stage.clone(), head, turns.clone());
        each(0..stage.workload.head_count(), start).await?;
        milestones.reach(Milestone::Up).await?;
        say(&format!("started {} nodes", stage.devnet.members().count()));

        let (at_home, elsewhere): (Vec<_>, Vec<_>) =
            plans.into_iter().partition(|(head, _)| stage.is_home_of(*head));
        let homes = async {
            let count = at_home.iter().map(|(head, _)| stage.placement.branches(*head).len()).sum();
            let mut branches = match listener {
                Some(listener) => stage.meeting.gather(listener, count).await?,
                None => BTreeMap::new(),
            };
            let funded =
                each(at_home, |(head, plan)| setup::fund(stage.clone(), head, plan)).await?;
            milestones.reach(Milestone::Funded).await?;
            // Loading is slow, and while blocks race a slow round would count as a long stall.
            milestones.wait_for(Milestone::Funded, &self.all_hosts).await?;
            say("heads are open and funded");
            let load = |head: setup::Funded| {
                let branches = branches.remove(&head.head).unwrap_or_default();
                setup::load(stage.clone(), head, branches, turns.clone())
            };
            let with_traffic = |clients: Clients| {
                let send_queues = clients.senders.schedule_traffic(stage);
                (clients, send_queues)
            };
            Ok(each(funded, load).await?.into_iter().map(with_traffic).collect())
        };
        let clients = async {
            let branches =
                each(elsewhere, |(head, plan)| Branch::set_up(stage.clone(), head, plan));
            let (homes, branches) = tokio::try_join!(homes, branches)?;
            milestones.reach(Milestone::Loaded).await?;
            say("heads are loaded, and traffic is signed");
            Ok(Ready { homes, branches })
        };
        Ok(tokio::try_join!(clients, self.lead_set_up())?.0)
    }

    /// The ledger's host hurries the blocks until all heads are funded, and names the start.
    async fn lead_set_up(&self) -> Result<()> {
        let (stage, milestones) = (&self.stage, &self.milestones);
        if !stage.devnet.plan().ledger_is_local() {
            return Ok(());
        }
        milestones.wait_for(Milestone::Up, &self.all_hosts).await?;
        let members = stage.devnet.plan().all_machines().count() as u32;
        stage.admin.set_block_ms(BY_HAND_BLOCK_MS).await?;
        let hurry = async {
            loop {
                tokio::time::sleep(SET_UP_BLOCK + SET_UP_BLOCK_PER_MEMBER * members).await;
                if let Err(error) = ledger::patiently(|| stage.admin.mine(1)).await {
                    return error;
                }
            }
        };
        tokio::select! {
            funded = milestones.wait_for(Milestone::Funded, &self.all_hosts) => funded?,
            error = hurry => bail!(error),
        }
        stage.admin.set_block_ms(stage.workload.ledger.block_ms()).await?;
        milestones.wait_for(Milestone::Loaded, &self.all_hosts).await?;
        let background_tx = Some(stage.workload.ledger.background_tx as u32);
        stage.admin.configure(ConfigChange { background_tx, ..ConfigChange::default() }).await?;
        milestones.announce_start(START_LEAD).await
    }

    /// After this host was lost in mid-run.
    fn rejoin(&self, clock: Clock) -> Result<()> {
        let (stage, now_us) = (&self.stage, clock.now_us());
        for (id, process) in stage.devnet.members() {
            if stage.workload.vanishes_us(id.head, id.member).is_none_or(|at_us| now_us < at_us) {
                process.start()?;
            }
        }
        let (host, now_s) = (self.milestones.this_host, now_us / 1_000_000);
        stage.note(format!("host {host} rejoined at {now_s} s; its figures count from then"));
        (self.progress)(&format!("rejoined the run at {now_s} s"));
        Ok(())
    }

    /// Schedules the faults of this host's processes. Proxies and clients see to the others.
    fn faults(&self, clock: Clock) -> JoinSet<()> {
        let mut tasks = JoinSet::new();
        let to_come = self.stage.workload.faults.iter().enumerate();
        for (index, fault) in to_come.filter(|(_, fault)| fault.at_us() >= clock.now_us()) {
            let mut targets = Vec::new();
            if fault.kind.is_on_ledger() || fault.kind.is_change() {
                targets.extend(self.stage.devnet.ledger().map(|_| None));
            } else if !matches!(fault.kind, FaultKind::Close | FaultKind::End | FaultKind::Stay) {
                let ids: BTreeSet<_> = self.stage.devnet.members().map(|(id, _)| id).collect();
                let is_hit = |id: &MemberId| {
                    let is_planned = fault.kind == FaultKind::Partition
                        && !self.stage.workload.has_groups(id.head);
                    !is_planned && fault.hits(*id)
                };
                targets.extend(ids.into_iter().filter(is_hit).map(Some));
            }
            for target in targets {
                let stage = Arc::clone(&self.stage);
                tasks.spawn(async move {
                    let fault = &stage.workload.faults[index];
                    let outcome = match target {
                        Some(id) => members::inflict(stage.clone(), clock, index, id).await,
                        None if fault.kind.is_change() => {
                            Operators::change(&stage, clock, index).await
                        }
                        None => ledger::inflict(&stage, clock, index).await,
                    };
                    if let Err(error) = outcome {
                        let (kind, at_s) = (fault.kind, fault.at_s);
                        stage.fail(format!("the {kind} at {at_s} s could not be made: {error:#}"));
                    }
                });
            }
        }
        tasks
    }

    async fn traffic(
        &self,
        Ready { homes, branches }: Ready,
        clock: Clock,
    ) -> Result<Vec<HeadHistory>> {
        let stage = &self.stage;
        let boards: Vec<_> =
            homes.iter().map(|(it, _)| Arc::downgrade(&it.senders.board)).collect();
        let saved =
            || boards.iter().filter_map(|it| Some(it.upgrade()?.saved_count())).sum::<u64>();
        let loaded = saved();
        let end_us = micros(stage.workload.duration_s);
        let tell = async {
            let ticks =
                (clock.now_us() / PROGRESS_INTERVAL_US + 1..).map(|n| n * PROGRESS_INTERVAL_US);
            for at_us in ticks.take_while(|&at_us| at_us + 1_000_000 < end_us) {
                clock.sleep_until(at_us).await;
                let saved = saved().saturating_sub(loaded);
                let (at_s, height) = (at_us / 1_000_000, stage.height());
                (self.progress)(&format!("{at_s:4} s: {saved} saved, ledger at block {height}"));
            }
            clock.sleep_until(end_us).await;
            Ok(())
        };
        let homes = each(homes, |(head, send_queues)| head.run(stage.clone(), clock, send_queues));
        let branches = each(branches, |branch| branch.run(stage.clone(), clock));
        Ok(tokio::try_join!(homes, branches, tell)?.0)
    }

    async fn finish(&self, mut histories: Vec<HeadHistory>) -> Result<Vec<HeadHistory>> {
        let stage = &self.stage;
        let has_ledger = stage.devnet.plan().ledger_is_local();
        if has_ledger || !histories.is_empty() {
            let ids: Vec<_> = histories.iter().map(|head| head.manifest.head_id()).collect();
            let manifests = Vec::from_iter(histories.iter().map(|head| &head.manifest));
            let mut chain = ledger::read_chain(stage, &manifests).await?;
            for (head, id) in histories.iter_mut().zip(&ids) {
                head.ledger.payouts = chain.payouts.remove(id).unwrap_or_default();
                head.ledger.payouts.retain(|payout| payout.height <= head.ledger.height);
            }
            let first_height = stage.tips.borrow().first().map_or(0, |&(_, height)| height);
            chain.blocks.retain(|block| has_ledger && block.height > first_height);
            let mut record = stage.record.lock();
            (record.blocks, record.slowest_block_ms) = (chain.blocks, chain.slowest_block_ms);
        }
        let crashes = stage.crashes();
        stage.record.lock().failures.extend(crashes);
        if self.all_hosts.len() > 1 {
            // Other hosts' clients may still be reading from this one's members or ledger.
            let wait = async {
                self.milestones.reach(Milestone::Done).await?;
                let homes = stage.placement.homes.iter().copied().collect();
                self.milestones.wait_for(Milestone::Done, &homes).await
            };
            if let Err(error) = wait.await {
                (self.progress)(&format!("not waiting for the other hosts: {error:#}"));
            }
            tokio::time::sleep(if has_ledger { LINGER } else { Duration::ZERO }).await;
        }
        Ok(histories)
    }
}

/// Runs `work` on all the items at once, each in a task of its own.
async fn each<I: IntoIterator, T, F>(items: I, mut work: impl FnMut(I::Item) -> F) -> Result<Vec<T>>
where
    T: Send + 'static,
    F: Future<Output = Result<T>> + Send + 'static,
{
    let tasks: Vec<_> = items.into_iter().map(|item| tokio::spawn(work(item))).collect();
    try_join_all(tasks.into_iter().map(async |task| task.await.context("a task failed")?)).await
}
