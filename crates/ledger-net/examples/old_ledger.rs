//! How an old ledger starts. `old_ledger FOLDER DAYS [ENTRIES]` makes one with full blocks, in which
//! a tenth of the transfers are deposits and a tenth recover them. `old_ledger FOLDER` times its start.

use std::collections::VecDeque;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use headwater_format::{Asset, Body, Deposit, Entry, EntryId, HeadId, Operation, Output, Transfer};
use headwater_ledger::testkit::{self, LEDGER_ID};
use headwater_ledger_net::{
    LedgerClient, LedgerServer, ServerOptions, TransferStatus, generate_chain,
};

const DAY_MS: f64 = 86_400_000.0;
const GRANT: u64 = 1_000_000_000;

fn make(mut options: ServerOptions, days: f64, entries: u64) -> Result<()> {
    let payer = testkit::key("payer", 0);
    let address = testkit::address(&payer);
    options.id = Some(LEDGER_ID);
    options.genesis = vec![Entry::new(GRANT, address); entries as usize];
    let mut coins: VecDeque<_> =
        (0..entries).map(|at| (EntryId::of_genesis(LEDGER_ID, at), GRANT)).collect();
    let witnesses = Body::new(vec![coins[0].0], Vec::new()).sign([&payer]).witnesses;
    let (mut deposits, mut refunds) = (Vec::new(), Vec::new());
    let block = |height| {
        let mut lapsed = std::mem::take(&mut deposits);
        let due = lapsed.iter().copied().map(EntryId::of_refund).collect();
        let mut refunded = std::mem::replace(&mut refunds, due);
        let transfer = |at| {
            let deposit = || {
                let (head, entries) = (HeadId::default(), vec![Entry::new(1, address)]);
                Operation::Deposit(Deposit { head, entries, refund: address, deadline: height })
            };
            let is_deposit = at % 10 == 0;
            let recovery = || lapsed.pop().map(|deposit| Operation::Recover { deposit });
            let operation = is_deposit.then(deposit).or_else(recovery).map(Box::new);
            let (coin, amount) = coins.pop_front().expect("each transfer gives one back");
            let inputs: Vec<_> = [coin].into_iter().chain(refunded.pop()).collect();
            let change = amount + inputs.len() as u64 - 2 - u64::from(is_deposit);
            let body = Body::new(inputs, vec![Output::new(change, address)]);
            let body = Body { fee: 1, operation, ..body };
            let transfer = Transfer { body, witnesses: witnesses.clone() };
            let id = transfer.id();
            coins.push_back((EntryId::of_output(id, 0), change));
            deposits.extend(is_deposit.then_some(id));
            transfer
        };
        (0..options.config.tx_per_block).map(transfer).collect()
    };
    std::fs::create_dir(&options.data_dir)?;
    let blocks = (days * DAY_MS) as u64 / options.config.block_ms;
    generate_chain(&options, (1..=blocks).map(block))
}

async fn start(options: ServerOptions) -> Result<()> {
    let began = Instant::now();
    let server = LedgerServer::bind(options).await?;
    println!("{} blocks: started in {:.2?}", server.info()?.height, began.elapsed());
    let client = LedgerClient::new(&server.url(), None)?;
    tokio::spawn(server.run(std::future::pending()));
    ensure!(client.supply(Asset::COIN).await?.adds_up());
    let first = client.blocks(1).await?.remove(0).transactions;
    let began = Instant::now();
    for included in &first {
        let status = client.transfer(included.id).await?;
        ensure!(status == TransferStatus::Included { height: 1, is_final: true });
    }
    println!("an old transfer's look-up: {:.0?}", began.elapsed() / first.len() as u32);
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let options = ServerOptions::new(arguments.next().context("name a folder")?);
    match (arguments.next(), arguments.next()) {
        (Some(days), entries) => {
            make(options, days.parse()?, entries.map_or(Ok(100_000), |it| it.parse())?)?;
        }
        _ => start(options).await?,
    }
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    println!("most memory: {}", peak.unwrap_or_default().trim());
    Ok(())
}
