//! The driver's dealings with the main ledger as a whole: its tip, its faults and its blocks.

use std::time::{Duration, Instant};

use anyhow::Result;
use foldhash::HashMap;
use headwater_format::{HeadId, Manifest, Operation, encoded_len};
use headwater_ledger_net::{Block, Erased, Flood, Included, LedgerError, PayoutReason, Rollback};

use super::Stage;
use super::clock::Clock;
use crate::history::{BlockUse, PaidFor, Payout};
use crate::workload::FaultKind;

/// Long enough for the ledger to be restarted, and for a call that timed out to be made again.
const PATIENCE: Duration = Duration::from_secs(90);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Repeats a call while the ledger cannot be reached.
pub async fn patiently<T, F>(call: impl Fn() -> F) -> Result<T, LedgerError>
where
    F: Future<Output = Result<T, LedgerError>>,
{
    let began = Instant::now();
    loop {
        match call().await {
            Err(LedgerError::Unreachable { .. }) if began.elapsed() < PATIENCE => {}
            outcome => return outcome,
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Records each new tip, until dropped.
pub async fn follow_tip(stage: &Stage, clock: Clock) {
    let mut tip = Default::default();
    loop {
        match stage.ledger.info_past(tip).await {
            Ok(info) if info.tip() != tip => {
                tip = info.tip();
                stage.tips.send_modify(|tips| tips.push((clock.now_us(), info.height)));
            }
            Ok(_) => {}
            Err(_) => tokio::time::sleep(RETRY_DELAY).await,
        }
    }
}

pub async fn inflict(stage: &Stage, clock: Clock, index: usize) -> Result<()> {
    let fault = &stage.workload.faults[index];
    clock.sleep_until(fault.at_us()).await;
    stage.note_strike(index, clock);
    let value = fault.value as u64;
    if fault.kind == FaultKind::Flood {
        let blocks = (fault.for_s / stage.workload.ledger.block_s).round() as u64;
        stage.admin.flood(Flood { fee: value, blocks }).await?;
        return Ok(());
    }
    let erased = if fault.kind == FaultKind::Rollback { Erased::Requeue } else { Erased::Drop };
    let info = stage.ledger.info().await?;
    let depth = value.min(info.height - info.final_height);
    if depth < value {
        stage.note(format!("the rollback at {} s erased only {depth} blocks", fault.at_s));
    }
    stage.admin.roll_back(Rollback::new(depth, erased)).await?;
    Ok(())
}

/// What the whole chain shows.
#[derive(Default)]
pub struct Chain {
    pub blocks: Vec<BlockUse>,
    pub payouts: HashMap<HeadId, Vec<Payout>>,
    /// Before the chain was read, as that can itself hold up a block.
    pub slowest_block_ms: u64,
}

/// Lists the payouts of `heads` only.
pub async fn read_chain(stage: &Stage, heads: &[&Manifest]) -> Result<Chain> {
    // By life: its head, and the stay that ended it.
    let mut lives = HashMap::default();
    for manifest in heads {
        let (head, stays) = (manifest.head_id(), manifest.stays().count() as u32);
        let all = [head].into_iter().chain(manifest.stays().map(|it| it.0.life()));
        lives.extend(all.zip((0..).map(|stay| (head, (stay < stays).then_some(stay)))));
    }
    let (mut chain, mut paid) = (Chain::default(), Vec::new());
    let info = patiently(|| stage.ledger.info()).await?;
    chain.slowest_block_ms = info.slowest_block_ms;
    while chain.blocks.len() as u64 <= info.height {
        let from = chain.blocks.len() as u64;
        let blocks = patiently(|| stage.ledger.blocks(from)).await?;
        anyhow::ensure!(!blocks.is_empty(), "the ledger has lost block {from}");
        for block in blocks {
            chain.blocks.push(block_use(&block));
            let payouts = block.transactions.iter().flat_map(|included| &included.payouts);
            let ours = payouts.filter(|payout| lives.contains_key(&payout.head));
            paid.extend(ours.map(|payout| (*payout, block.height)));
        }
    }
    let ids: Vec<_> = paid.iter().map(|(payout, _)| payout.id).collect();
    let unspent = patiently(|| stage.ledger.entries_by_id(&ids)).await?;
    for ((payout, height), unspent) in paid.into_iter().zip(unspent) {
        let (head, stay) = lives[&payout.head];
        let reason = match payout.reason {
            PayoutReason::Withdrawal { number } | PayoutReason::Listed { number, .. } => {
                PaidFor::Withdrawal { number }
            }
            PayoutReason::Member { member } => {
                stay.map_or(PaidFor::Member { member }, |stay| PaidFor::LeftOut { stay, member })
            }
            PayoutReason::Owner { leaf } => {
                stay.map_or(PaidFor::Owner { leaf }, |stay| PaidFor::OwnerAtStay { stay, leaf })
            }
            PayoutReason::Refund { deposit } => PaidFor::Refund { deposit },
        };
        let is_spendable = unspent.is_some_and(|found| found.entry == payout.entry);
        let record = Payout { reason, entry: payout.entry, height, is_spendable };
        chain.payouts.entry(head).or_default().push(record);
    }
    Ok(chain)
}

fn block_use(block: &Block) -> BlockUse {
    let mut used = BlockUse {
        height: block.height,
        outside_tx: block.outside_tx as usize + block.diverted.len(),
        crowded_out_fee: block.crowded_out_fee,
        ..BlockUse::default()
    };
    for Included { transfer, payouts, .. } in &block.transactions {
        let name = match transfer.body.operation.as_deref() {
            None => "transfer",
            Some(Operation::Open { .. }) => "open",
            Some(Operation::Deposit(_)) => "deposit",
            Some(Operation::Sync { .. }) => "sync",
            Some(Operation::Recover { .. }) => "recover",
            Some(Operation::Close { .. }) => "close",
            Some(Operation::Contest { .. }) => "contest",
            Some(Operation::Settle { .. }) => "settle",
            Some(Operation::Amend { .. }) => "amend",
            Some(Operation::Payout { .. }) => "payout",
            Some(Operation::Stay(_)) => "stay",
            Some(Operation::Fanout { .. }) => "fanout",
            Some(Operation::Rekey(_)) => "revocation",
            Some(Operation::Link(_)) => "only for a head",
        };
        *used.operations.entry(name.to_owned()).or_default() += 1;
        used.largest_tx_bytes = used.largest_tx_bytes.max(encoded_len(&**transfer));
        used.most_outputs = used.most_outputs.max(transfer.body.outputs.len() + payouts.len());
    }
    used
}
