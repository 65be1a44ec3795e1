//! Gives one head its first entries, through a real deposit and real transfers.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use headwater_client::api::Condition;
use headwater_devnet::wait_for;
use headwater_format::{Entry, TransferId};
use tokio::sync::Semaphore;
use tokio::task::{block_in_place, spawn_blocking};

use super::board::Board;
use super::clients::Clients;
use super::ledger::patiently;
use super::network::Entrances;
use super::observer::Observer;
use super::purse::{self, Purse};
use super::relay::Relay;
use super::senders::Senders;
use super::{Stage, network};
use crate::history::{DepositRecord, Fate};
use crate::plan::{Kind, Plan};
use crate::signing::{KeyRing, Signed, Terms};
use crate::wallets::Firms;
use crate::workload::micros;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// For each step of the set-up.
const PATIENCE: Duration = Duration::from_secs(1800);
const FUNDING_DEADLINE_BLOCKS: u64 = 1_000_000;
/// Transfers are signed before the set-up ends, so they stay valid for this long beyond the run.
const SET_UP_ALLOWANCE_S: f64 = 7200.0;

/// A head whose first deposit is credited.
pub struct Funded {
    pub head: usize,
    plan: Plan,
    keys: KeyRing,
    clients: Vec<Entrances>,
    purse: Purse,
    deposits: Vec<(TransferId, DepositRecord)>,
    valid_from: u64,
}

/// Starts the head's nodes on this host, and keeps one of the `turns` until they answer. Thousands
/// that made their files and links all at once would time each other out.
pub async fn start(stage: Arc<Stage>, head: usize, turns: Arc<Semaphore>) -> Result<()> {
    let _turn = turns.acquire().await?;
    let nodes = Vec::from_iter(stage.devnet.machines().filter(|it| it.0.member.head == head));
    block_in_place(|| nodes.iter().try_for_each(|it| it.1.start()))?;
    for (id, process) in nodes {
        let client = stage.devnet.machine_client(id)?;
        let answer = wait_for(Some(process), || async { Ok(client.status().await?) }).await;
        answer.with_context(|| format!("{} did not start", stage.devnet.plan().name(id)))?;
    }
    Ok(())
}

pub async fn fund(stage: Arc<Stage>, head: usize, plan: Plan) -> Result<Funded> {
    let members = stage.devnet.plan().head(head);
    let (keys, plan) = key_ring(&stage, head, plan).await?;
    let clients = network::entrances(&stage, head)?;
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

    let (purse, id) = (Purse::generate(), stage.devnet.plan().manifests[head].head_id());
    let deposit = async |step| {
        let coin = plan.sole_coin(step);
        let entry = Entry {
            asset: plan.asset(step),
            ..Entry::new(coin.amount, keys.addresses[coin.key as usize])
        };
        let grant = purse.grant_for(&stage, entry).await?;
        let offered_height = patiently(|| stage.ledger.info()).await?.height;
        let deadline = offered_height + FUNDING_DEADLINE_BLOCKS;
        let transfer = purse.deposit(id, grant, entry, deadline);
        purse::queue(&stage, &transfer).await?;
        let (refund, fate) = (purse.address(), Fate::Absent);
        anyhow::Ok((
            entry,
            (transfer.id(), DepositRecord { step, offered_height, deadline, refund, fate }),
        ))
    };
    let (entries, deposits): (Vec<_>, _) =
        try_join_all((0..plan.assets).map(deposit)).await?.into_iter().unzip();
    let is_credited = async || {
        for entry in &entries {
            let balance = clients[0].any.in_asset(entry.asset).balance(&entry.address).await?;
            ensure!(balance.amount > 0, "it is not credited");
        }
        Ok(clients[0].any.status().await?.member.snapshot_height)
    };
    let valid_from = until(is_credited).await.context("the first deposit did not arrive")?;
    Ok(Funded { head, plan, keys, clients, purse, deposits, valid_from })
}

pub async fn key_ring(stage: &Stage, head: usize, plan: Plan) -> Result<(KeyRing, Plan)> {
    let members = stage.devnet.plan().head(head);
    let funds: Vec<_> = members.iter().map(|member| member.funds_key.clone()).collect();
    Ok(spawn_blocking(move || (KeyRing::new(&plan, &funds), plan)).await?)
}

/// Signs what this host will send to the head.
pub async fn sign(
    stage: &Arc<Stage>,
    head: usize,
    plan: Plan,
    keys: KeyRing,
    terms: Terms,
) -> Result<Arc<Board>> {
    let stage = Arc::clone(stage);
    let is_sent_here = move |kind, member| match kind {
        Kind::Load => stage.is_home_of(head),
        _ => stage.sends_to(head, member),
    };
    let sign = move || Board::new(Signed::new(plan, keys, terms, is_sent_here));
    Ok(Arc::new(spawn_blocking(sign).await?))
}

/// Signs the head's transfers, and sends those that make its first entries. That takes one of the
/// `turns`, as members need far more memory while they load than afterwards.
pub async fn load(
    stage: Arc<Stage>,
    funded: Funded,
    mut branches: Vec<Relay>,
    turns: Arc<Semaphore>,
) -> Result<Clients> {
    let _turn = turns.acquire().await?;
    let Funded { head, plan, keys, clients: entrances, purse, deposits, valid_from } = funded;
    let workload = &stage.workload;
    let valid_blocks = (workload.duration_s + SET_UP_ALLOWANCE_S) / workload.ledger.block_s;
    let valid_until = patiently(|| stage.ledger.info()).await?.height + valid_blocks as u64;
    let funding = std::array::from_fn(|at| deposits.get(at).map(|it| it.0).unwrap_or_default());
    let terms = Terms { funding, valid_from, valid_until };
    try_join_all(branches.iter_mut().map(|branch| branch.send_terms(terms))).await?;
    let floats = (0..plan.assets).map(|asset| keys.get(plan.float_key(asset))).collect();
    let board = sign(&stage, head, plan, keys, terms).await?;
    let fingerprint = board.signed.fingerprint();
    try_join_all(branches.iter_mut().map(|branch| branch.await_ready(fingerprint))).await?;

    let readers = entrances.iter().map(|member| member.any.clone()).collect();
    let observer = Observer::new(&stage, head, board.clone(), readers);
    let senders = Senders { head, board, entrances };
    let mut loaded = Clients::new(&stage, senders, branches, purse, observer, deposits).await?;
    loaded.send_load(&stage, micros(PATIENCE.as_secs_f64())).await?;
    let board = &loaded.senders.board;
    let unsaved = board.signed.plan.steps_of(Kind::Load).filter(|&s| !board.is_saved(s)).count();
    ensure!(unsaved == 0, "{unsaved} of the transfers that make the first entries were not saved");
    if workload.has_wallets(head) {
        loaded.firms = Some(Firms::set_up(&stage, floats).await?);
    }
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
