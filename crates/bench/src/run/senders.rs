//! This host's connections to one head's members.

use std::sync::Arc;

use anyhow::Result;
use futures_util::future::try_join_all;

use super::Stage;
use super::board::Board;
use super::clock::Clock;
use super::line::{self, Line};
use super::network::Entrances;
use super::send_queue::SendQueue;
use crate::history::{Heard, NEVER};
use crate::plan::Kind;
use crate::workload::micros;

/// Wide transfers that one connection may have out while a head is loaded.
const LOAD_WINDOW: usize = 8;
const LOAD_RETRY_US: u64 = 2_000_000;
/// After `duration_s`, for answers to the last transfers.
pub const GRACE_US: u64 = 30_000_000;

pub struct Senders {
    pub head: usize,
    pub board: Arc<Board>,
    /// By member.
    pub entrances: Vec<Entrances>,
}

impl Senders {
    pub async fn send_load(&self, stage: &Stage, give_up_us: u64) -> Result<Vec<Heard>> {
        let is_load = |kind| kind == Kind::Load;
        let send_queues =
            SendQueue::for_lines(&self.board, |_| true, is_load, LOAD_RETRY_US, LOAD_WINDOW);
        let clock = Clock::starting_now();
        let mut heard =
            self.run_lines(stage, clock, send_queues, give_up_us, |_| give_up_us).await?;
        heard.iter_mut().for_each(|heard| heard.at_us = 0);
        self.board.backdate();
        Ok(heard)
    }

    /// For the members whose clients run on this host.
    pub fn schedule_traffic(&self, stage: &Stage) -> Vec<SendQueue> {
        let retry_us = micros(stage.workload.traffic.retry_ms / 1e3);
        let is_here = |member| stage.sends_to(self.head, member);
        let is_traffic = |kind| !matches!(kind, Kind::Load | Kind::Deposit);
        let mut send_queues =
            SendQueue::for_lines(&self.board, is_here, is_traffic, retry_us, usize::MAX);
        send_queues.iter_mut().for_each(SendQueue::schedule_duplicates);
        send_queues
    }

    pub async fn send_traffic(
        &self,
        stage: &Stage,
        clock: Clock,
        send_queues: Vec<SendQueue>,
    ) -> Result<Vec<Heard>> {
        let end_us = micros(stage.workload.duration_s);
        // A second more, for answers that were on their way when the member vanished.
        let gone_us = |member| Some(stage.workload.vanishes_us(self.head, member)? + 1_000_000);
        let give_up_us = |member| gone_us(member).unwrap_or(NEVER).min(end_us + GRACE_US);
        self.run_lines(stage, clock, send_queues, end_us, give_up_us).await
    }

    async fn run_lines(
        &self,
        stage: &Stage,
        clock: Clock,
        send_queues: Vec<SendQueue>,
        wind_up_us: u64,
        give_up_us: impl Fn(usize) -> u64,
    ) -> Result<Vec<Heard>> {
        let workload = &stage.workload;
        let gap_us = line::gap_us(workload.top_rate() * workload.group(self.head).rate_scale);
        let spawn = |send_queue: SendQueue| {
            let (index, member) = (send_queue.line, usize::from(send_queue.member));
            let (board, nodes) = (self.board.clone(), self.entrances[member].each.clone());
            let give_up_us = give_up_us(member);
            let line = Line { board, index, nodes, clock, gap_us, wind_up_us, give_up_us };
            stage.punctual.spawn(line.run(send_queue))
        };
        let lines = try_join_all(send_queues.into_iter().map(spawn)).await?;
        Ok(lines.into_iter().collect::<Result<Vec<_>>>()?.concat())
    }
}
