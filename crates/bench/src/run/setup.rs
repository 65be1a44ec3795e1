//! Gives one head its first entries, through a real deposit and real transfers.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use headwater_client::api::Condition;
use headwater_devnet::MemberPlan;
use headwater_format::{Entry, TransferId};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use super::board::Board;
use super::clients::Clients;
use super::clock::Clock;
use super::ledger::patiently;
use super::network::Entrances;
use super::observer::Observer;
use super::purse::{self, Purse};
use super::{Stage, network};
use crate::history::{DepositRecord, Fate, NEVER};
use crate::plan::{Kind, Plan};
use crate::signing::{KeyRing, Signed};
use crate::workload::micros;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// For each step of the set-up.
const PATIENCE: Duration = Duration::from_secs(1800);
const FUNDING_DEADLINE_BLOCKS: u64 = 1_000_000;
/// Transfers are signed before the set-up ends, so they stay valid for this long beyond the run.
const SET_UP_ALLOWANCE_S: f64 = 7200.0;

/// A head whose first deposit is credited.
pub struct Funded {
    head: usize,
    plan: Plan,
    keys: KeyRing,
    clients: Vec<Entrances>,
    purse: Purse,
    deposit: (TransferId, DepositRecord),
    valid_from: u64,
}

pub async fn fund(stage: Arc<Stage>, head: usize, plan: Plan) -> Result<Funded> {
    let members = stage.devnet.plan().head(head);
    let funds: Vec<_> = members.iter().map(|member| member.funds_key.clone()).collect();
    let (keys, plan) = spawn_blocking(move || (KeyRing::new(&plan, &funds), plan)).await?;
    let clients = {
        let _runtime = stage.punctual.enter();
        let client =
            |member: &MemberPlan| network::entrances(&stage.devnet, member.id, &stage.workload);
        members.iter().map(client).collect::<Result<Vec<_>>>()?
    };
    let machines = members.iter().flat_map(|member| stage.devnet.plan().machines(member.id));
    for (machine, client) in machines.zip(clients.iter().flat_map(|member| &member.each)) {
        let is_saving = async || {
            let status = client.status().await?.member;
            ensure!(status.condition == Condition::Saving, "it is {:?}", status.condition);
            Ok(())
        };
        until(is_saving).await.with_context(|| {
            format!("{} is not saving", stage.devnet.plan().name(machine.machine_id()))
        })?;
    }

    let purse = Purse::new(stage.devnet.plan().manifests[head].head_id());
    let coin = plan.sole_coin(0);
    let entry = Entry { amount: coin.amount, address: keys.addresses[coin.key as usize] };
    let grant = purse.grants(&stage, &[entry.amount]).await?[0];
    let offered_height = patiently(|| stage.ledger.info()).await?.height;
    let deadline = offered_height + FUNDING_DEADLINE_BLOCKS;
    let transfer = purse.deposit(grant, entry, deadline);
    purse::queue(&stage, &transfer).await?;
    let is_credited = async || {
        ensure!(clients[0].any.balance(&entry.address).await?.amount > 0, "it is not credited");
        Ok(clients[0].any.status().await?.member.snapshot_height)
    };
    let valid_from = until(is_credited).await.context("the first deposit did not arrive")?;
    let refund = purse.address();
    let record = DepositRecord { step: 0, offered_height, deadline, refund, fate: Fate::Absent };
    Ok(Funded { head, plan, keys, clients, purse, deposit: (transfer.id(), record), valid_from })
}

/// Signs all of the head's transfers, and sends those that make its first entries. That
/// takes one of the `turns`, as members need far more memory while they load than afterwards.
pub async fn load(stage: Arc<Stage>, funded: Funded, turns: Arc<Semaphore>) -> Result<Clients> {
    let _turn = turns.acquire().await?;
    let Funded { head, plan, keys, clients, purse, deposit, valid_from } = funded;
    let workload = &stage.workload;
    let valid_blocks = (workload.duration_s + SET_UP_ALLOWANCE_S) / workload.ledger.block_s;
    let valid_until = patiently(|| stage.ledger.info()).await?.height + valid_blocks as u64;
    let sign = move || Board::new(Signed::new(plan, keys, deposit.0, (valid_from, valid_until)));
    let board = Arc::new(spawn_blocking(sign).await?);

    let vanishes_us = (0..clients.len()).map(|m| workload.vanishes_us(head, m).unwrap_or(NEVER));
    let heads = stage.client_heads.len();
    let readers = clients.iter().map(|member| member.any.clone()).collect();
    let observer = Observer::new(board.clone(), readers, vanishes_us.collect(), heads);
    let mut loaded = Clients::new(&stage, head, board, clients, purse, observer, deposit).await?;
    let give_up_us = micros(PATIENCE.as_secs_f64());
    loaded.send_load(&stage, Clock::starting_now(), give_up_us).await?;
    let board = &loaded.board;
    let unsaved = board.signed.plan.steps_of(Kind::Load).filter(|&s| !board.is_saved(s)).count();
    ensure!(unsaved == 0, "{unsaved} of the transfers that make the first entries were not saved");
    Ok(loaded)
}

/// Repeats `attempt` until it succeeds, or returns its last error.
async fn until<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    let deadline = tokio::time::Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Err(_) if tokio::time::Instant::now() < deadline => {}
            outcome => return outcome,
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
