//! All that one head's clients do: transfers, deposits, close requests and the final reads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::{OptionFuture, join_all, try_join_all};
use headwater_devnet::MemberId;
use headwater_format::{Entry, HeadId, HeadView, LifeId, Phase, TransferId, ViewQuery};
use parking_lot::Mutex;

use super::Stage;
use super::board::Board;
use super::clock::Clock;
use super::ledger::patiently;
use super::observer::Observer;
use super::purse::{self, Grant, Purse};
use super::relay::{Relay, Returns};
use super::send_queue::SendQueue;
use super::senders::{GRACE_US, Senders};
use crate::history::{DepositRecord, Fate, HeadHistory, Heard, OnLedger, Trace};
use crate::plan::Kind;
use crate::wallets::{Figures, Firms};
use crate::workload::{Fault, FaultKind, micros};

/// For a branch to send what its clients heard.
const RETURNS_US: u64 = 120_000_000;
const ASK_AGAIN_DELAY: Duration = Duration::from_millis(100);

pub struct Clients {
    head: usize,
    id: HeadId,
    pub senders: Senders,
    pub firms: Option<Arc<Firms>>,
    /// The other hosts that run some of its clients.
    branches: Vec<Relay>,
    purse: Purse,
    observer: Observer,
    /// By step.
    deposit_grants: BTreeMap<usize, Grant>,
    close_grants: Mutex<Vec<Grant>>,
    deposits: Mutex<Vec<(TransferId, DepositRecord)>>,
    heard: Vec<Heard>,
}

impl Clients {
    pub async fn new(
        stage: &Stage,
        senders: Senders,
        branches: Vec<Relay>,
        purse: Purse,
        observer: Observer,
        first_deposits: Vec<(TransferId, DepositRecord)>,
    ) -> Result<Self> {
        let head = senders.head;
        let (plan, manifest) = (&senders.board.signed.plan, &stage.devnet.plan().manifests[head]);
        let steps: Vec<_> = plan.steps_of(Kind::Deposit).skip(plan.assets).collect();
        let values: Vec<_> = steps.iter().map(|&step| plan.sole_coin(step).amount).collect();
        let deposit_grants = steps.into_iter().zip(purse.grants(stage, &values).await?).collect();
        let stale = stage.workload.faults_of(head).filter(|f| f.kind == FaultKind::StaleClose);
        let values = vec![0; stale.count()];
        let close_grants =
            purse.grants_at(stage, &values, manifest.terms.dispute_fee).await?.into();
        let (id, deposits, heard) = (manifest.head_id(), first_deposits.into(), Vec::new());
        Ok(Self {
            head,
            id,
            senders,
            firms: None,
            branches,
            purse,
            observer,
            deposit_grants,
            close_grants,
            deposits,
            heard,
        })
    }

    pub async fn send_load(&mut self, stage: &Stage, give_up_us: u64) -> Result<()> {
        self.heard = self.senders.send_load(stage, give_up_us).await?;
        Ok(())
    }

    /// Runs until the end checks are done. The history still lacks the ledger's payouts.
    pub async fn run(
        mut self,
        stage: Arc<Stage>,
        clock: Clock,
        send_queues: Vec<SendQueue>,
    ) -> Result<HeadHistory> {
        let end_us = micros(stage.workload.duration_s);
        let branches = std::mem::take(&mut self.branches).into_iter().map(|branch| {
            let (board, give_up_us) = (self.senders.board.clone(), end_us + GRACE_US + RETURNS_US);
            tokio::spawn(hear_out(branch, board, clock.instant(give_up_us)))
        });
        let branches = try_join_all(branches.collect::<Vec<_>>());
        let lines = self.senders.send_traffic(&stage, clock, send_queues);
        let side_work = async {
            let closes = stage.workload.faults_of(self.head).filter(|f| f.kind.asks_to_close());
            let closes = join_all(closes.map(|fault| self.close(&stage, clock, fault)));
            let deposits = self.deposit_grants.iter();
            let deposits = join_all(deposits.map(|(&s, &g)| self.deposit(&stage, clock, s, g)));
            let stays = stage.workload.stays(self.head).into_iter();
            let stays = join_all(stays.map(|(fault, _)| self.stay(&stage, clock, fault)));
            tokio::join!(self.observer.watch(clock), closes, deposits, stays)
        };
        let orders = self.firms.clone().map(|it| tokio::spawn(it.run(stage.clone(), clock)));
        let orders = OptionFuture::from(orders);
        let (heard, returns, figures, ()) = tokio::select! {
            ended = async { tokio::join!(lines, branches, orders, clock.sleep_until(end_us)) } => ended,
            _ = side_work => unreachable!("the observer never stops"),
        };
        self.heard.extend(heard?);
        let mut traces: Vec<_> = self.senders.board.traces().collect();
        for returns in returns? {
            match returns {
                Ok(returns) => returns.merge_into(&mut traces, &mut self.heard),
                Err(error) => stage.fail(format!("head {}: {error:#}", self.head)),
            }
        }
        self.heard.sort_by_key(|heard| heard.at_us);
        self.conclude(&stage, clock, traces, figures.transpose()?.transpose()?).await
    }

    async fn deposit(&self, stage: &Stage, clock: Clock, step: usize, grant: Grant) {
        let (signed, refund) = (&self.senders.board.signed, self.purse.address());
        clock.sleep_until(signed.plan.steps[step].due_us).await;
        let coin = signed.plan.sole_coin(step);
        let entry = Entry::new(coin.amount, signed.addresses[coin.key as usize]);
        let offered_height = stage.height();
        let deadline = offered_height + stage.workload.ledger.deposit_deadline_blocks;
        let transfer = self.purse.deposit(self.life(stage).await, grant, entry, deadline);
        let record = DepositRecord { step, offered_height, deadline, refund, fate: Fate::Absent };
        self.deposits.lock().push((transfer.id(), record));
        if let Err(error) = purse::queue(stage, &transfer).await {
            stage.fail(format!("head {}: a deposit could not be made: {error:#}", self.head));
        }
    }

    /// The newest that is final. If the ledger does not say, neither will it take what is for that life.
    async fn life(&self, stage: &Stage) -> LifeId {
        if stage.workload.stays(self.head).is_empty() {
            return self.id;
        }
        let newest = patiently(|| stage.ledger.newest_life(self.id)).await;
        newest.ok().flatten().map_or(self.id, |it| it.manifest.life())
    }

    /// Every other member's operator orders it.
    async fn stay(&self, stage: &Stage, clock: Clock, fault: &Fault) {
        clock.sleep_until(fault.at_us()).await;
        let (head, life) = (self.head, self.life(stage).await);
        let is_there = |&member: &usize| {
            stage.workload.vanishes_us(head, member).is_none_or(|at| at > fault.at_us())
        };
        let order = async |member| {
            let id = MemberId { head, member };
            let Err(error) = stage.devnet.order_stay(id, &fault.members).await else { return };
            stage.note(format!("head {head}: `stay` had to be repeated: {error:#}"));
            while self.life(stage).await == life
                && stage.devnet.order_stay(id, &fault.members).await.is_err()
            {
                tokio::time::sleep(ASK_AGAIN_DELAY).await;
            }
        };
        join_all((0..self.senders.entrances.len()).filter(is_there).map(order)).await;
    }

    async fn close(&self, stage: &Stage, clock: Clock, fault: &Fault) {
        clock.sleep_until(fault.at_us()).await;
        let mut members =
            (0..self.senders.entrances.len()).filter(|&member| fault.hits_member(member));
        if fault.kind == FaultKind::StaleClose {
            return self.close_stale(stage, fault, members.next().unwrap_or(0)).await;
        }
        // Only then may a member refuse a plain order, which a workload means in any case.
        let may_have_missed_a_peer = stage
            .workload
            .faults_of(self.head)
            .any(|it| !it.kind.is_on_ledger() && !it.kind.asks_to_close());
        let ask = async |member: usize| {
            let client = &self.senders.entrances[member].any;
            for attempt in 0.. {
                let outcome = match fault.kind {
                    FaultKind::End => client.end(self.id).await,
                    _ if attempt > 0 && may_have_missed_a_peer => {
                        client.close_from(self.id, 0).await
                    }
                    _ => client.close(self.id).await,
                };
                let Err(error) = outcome else { return };
                if attempt == 0 {
                    let (head, kind) = (self.head, fault.kind);
                    stage.note(format!("head {head}: `{kind}` had to be repeated: {error}"));
                }
                tokio::time::sleep(ASK_AGAIN_DELAY).await;
            }
        };
        let is_there = |&member: &usize| {
            stage.workload.vanishes_us(self.head, member).is_none_or(|at| at > fault.at_us())
        };
        join_all(members.filter(is_there).map(ask)).await;
    }

    async fn close_stale(&self, stage: &Stage, fault: &Fault, member: usize) {
        let saved_by_us = fault.at_us().saturating_sub(micros(fault.value));
        let stale = {
            let snapshots = &self.observer.seen.lock().snapshots;
            let old = snapshots.partition_point(|snapshot| snapshot.fetched_us <= saved_by_us);
            snapshots.get(old.saturating_sub(1)).map(|snapshot| snapshot.certificate.clone())
        };
        let grant = self.close_grants.lock().pop().expect("each stale close has a grant");
        let key = &stage.devnet.plan().head(self.head)[member].head_key;
        let transfer = self.purse.close(self.life(stage).await, grant, key, stale);
        if let Err(error) = stage.ledger.offer(&transfer).await {
            stage.note(format!("head {}: the stale close was put off: {error}", self.head));
        }
        purse::insist(stage, &transfer).await;
    }

    /// The ledger's view at the end. Members give a settled head's last snapshots only once the
    /// `Settle` is final, so this waits for that, and likewise for a stay.
    async fn last_view(&self, stage: &Stage) -> Result<HeadView> {
        let fuel = self.purse.address().owner;
        loop {
            let head = self.life(stage).await;
            let query = ViewQuery { head, fuel, events_after: u64::MAX, known_final: None };
            let view = patiently(|| stage.ledger.view(&query, None)).await?;
            let is_settled = matches!(view.phase(), Some(Phase::Settled { .. }));
            if (!is_settled || view.final_certificate().is_some()) && view.ending().is_none() {
                return Ok(view);
            }
            stage.next_tip().await;
        }
    }

    async fn conclude(
        self,
        stage: &Stage,
        clock: Clock,
        traces: Vec<Trace>,
        figures: Option<Figures>,
    ) -> Result<HeadHistory> {
        let Self { head, observer, .. } = &self;
        let view = self.last_view(stage).await?;
        let (height, on_ledger) = (view.tip.height, view.head.context("the ledger lost the head")?);
        let mut deposits = self.deposits.lock().clone();
        for (id, record) in &mut deposits {
            let is_over = height > record.deadline || on_ledger.phase != Phase::Open;
            record.fate = self.purse.fate(stage, *id, height, is_over).await?;
        }
        let is_closed = matches!(on_ledger.phase, Phase::Closed { .. });
        let told = self.firms.as_ref().map_or(0, |it| it.last_snapshot());
        self.senders.board.told.fetch_max(told, Relaxed);
        observer.catch_up(if is_closed { 0 } else { on_ledger.certificate.number() }, clock).await;
        let pages = if is_closed { Vec::new() } else { observer.pages(clock).await };
        observer.sight_all(clock).await;
        let mut seen = std::mem::take(&mut *observer.seen.lock());
        let unread = seen.unread.into_iter().map(|(what, why)| (*head, what, why));
        stage.record.lock().unread.extend(unread);
        seen.probes.sort_by_key(|probe| probe.at_us);
        let mut wallets = None;
        if let Some((firms, figures)) = self.firms.as_ref().zip(figures) {
            let survivor = *stage.workload.survivors(*head).first().context("no member is left")?;
            let history = (&self.senders.entrances[survivor].any, seen.snapshots.len() as u64);
            wallets = Some(firms.conclude(stage, figures, history).await?);
        }

        let Self { head, senders, observer, heard, .. } = self;
        drop(observer);
        let mut signed = Arc::into_inner(senders.board).context("a line is left")?.signed;
        deposits.iter().for_each(|(id, record)| signed.ids[record.step] = *id);
        let deposits = deposits.into_iter().map(|(_, record)| record).collect();
        let amended = on_ledger.amended.as_ref().map(|it| it.manifest.clone());
        Ok(HeadHistory {
            head,
            manifest: amended.unwrap_or_else(|| stage.devnet.plan().manifests[head].clone()),
            plan: signed.plan,
            addresses: signed.addresses,
            ids: signed.ids,
            traces,
            heard,
            snapshots: seen.snapshots,
            probes: seen.probes,
            sightings: seen.sightings,
            pages,
            wallets,
            ledger: OnLedger { height, head: on_ledger, payouts: Vec::new(), deposits },
        })
    }
}

async fn hear_out(mut branch: Relay, board: Arc<Board>, deadline: Instant) -> Result<Returns> {
    let returns = tokio::time::timeout_at(deadline.into(), branch.trade_news(&board)).await;
    returns.with_context(|| format!("host {} did not say what its clients heard", branch.host))?
}
