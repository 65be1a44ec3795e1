//! Times each way of calling a member, on an idle head and on one under WebSocket load.
//!
//!     cargo run --release --example interfaces -- target/release/headwater

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use futures_util::future::try_join_all;
use headwater_client::Client;
use headwater_client::api::{PageQuery, ServerFrame, TransferAnswer};
use headwater_devnet::{Devnet, MemberId, Plan, Spec};
use headwater_format::{Answer, Body, EntryId, Output, SecretKey, Transfer, TransferId, encode};
use tokio::task::JoinSet;

const PAYER: MemberId = MemberId { head: 0, member: 0 };
const LOAD_BURST: usize = 4;

#[derive(Parser)]
struct Args {
    binary: PathBuf,
    #[arg(long, default_value_t = 16)]
    members: usize,
    /// Transfers a second in the background, spread evenly over the members
    #[arg(long, default_value_t = 20_000)]
    rate: usize,
    /// Timed calls of each kind, made by each caller one after another
    #[arg(long, default_value_t = 100)]
    calls: usize,
    #[arg(long, default_value_t = 8)]
    callers: usize,
}

/// Pays one entry to its own address, again and again.
struct Chain {
    key: SecretKey,
    entry: EntryId,
    output: Output,
}

impl Chain {
    fn next(&mut self) -> Transfer {
        let transfer = Body::new(vec![self.entry], vec![self.output.clone()]).sign([&self.key]);
        self.entry = EntryId::of_output(transfer.id(), 0);
        transfer
    }
}

#[derive(Debug, Clone, Copy)]
enum Call {
    SubmitWebSocket,
    SubmitHttpJson,
    Balance,
    Entries100,
    Lookup,
    LookupUnknown,
    Receipt,
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let folder = tempfile::tempdir()?;
    let mut spec = Spec::new(vec![args.members]);
    (spec.ledger.block_ms, spec.history_mib) = (500, Some(512));
    let net = Devnet::start(&args.binary, folder.path(), Plan::new(spec)?).await?;
    net.wait_until_all_saving().await?;
    net.deposit(&[(PAYER, 256)]).await?;

    let (key, output) = (&net.plan().member(PAYER).funds_key, Output::new(1, net.address(PAYER)));
    let whole = net.prepare(PAYER, Output::new(256, output.address)).await?.body.inputs;
    let split = Body::new(whole, vec![output.clone(); 256]).sign([key]);
    net.save(PAYER, &split).await?;
    let mut chains = (0..256).map(|index| {
        let entry = EntryId::of_output(split.id(), index);
        Chain { key: key.clone(), entry, output: output.clone() }
    });
    let mut callers: Vec<Chain> = chains.by_ref().take(args.callers).collect();

    let mut load = JoinSet::new();
    for rate in [0, args.rate] {
        for (member, chain) in (0..args.members).zip(&mut chains).filter(|_| rate > 0) {
            let client = net.client(MemberId { head: 0, member })?;
            load.spawn(keep_loading(client, chain, rate / args.members));
        }
        print!("p50/p99 beside {rate}/s:");
        use Call::*;
        for call in
            [SubmitWebSocket, SubmitHttpJson, Balance, Entries100, Lookup, LookupUnknown, Receipt]
        {
            let timed = callers.iter_mut().map(|chain| time(&net, call, chain, args.calls));
            let mut waits = try_join_all(timed).await?.concat();
            waits.sort();
            let at = |percent: usize| waits[waits.len() * percent / 100].as_secs_f64() * 1e3;
            print!(" {call:?} {:.1}/{:.1}", at(50), at(99));
        }
        println!();
    }
    load.try_join_next().map_or(Ok(()), |ended| ended?)
}

async fn time(net: &Devnet, call: Call, chain: &mut Chain, calls: usize) -> Result<Vec<Duration>> {
    let (client, address, http) = (net.client(PAYER)?, net.address(PAYER), reqwest::Client::new());
    let (mut sender, mut receiver) = client.stream().await?;
    let saved = chain.next();
    net.save(PAYER, &saved).await?;
    let is_saved = |answer| matches!(answer, Answer::Saved { .. });
    let mut waits = Vec::new();
    for _ in 0..calls {
        let start = Instant::now();
        let is_right = match call {
            Call::SubmitWebSocket => {
                sender.submit(&[(0, encode(&chain.next()))]).await?;
                matches!(receiver.next().await?, ServerFrame::Answers(all) if is_saved(all[0].1))
            }
            Call::SubmitHttpJson => {
                let request = http.post(format!("{}/v1/transfers", client.url()));
                let request = request.bearer_auth(&net.plan().member(PAYER).token);
                let reply = request.json(&chain.next()).send().await?;
                is_saved(reply.json::<TransferAnswer>().await?.answer())
            }
            Call::Balance => client.balance(&address).await?.amount == 256,
            Call::Entries100 => {
                let page = PageQuery { after: None, limit: Some(100) };
                client.entries(&address, page).await?.entries.len() == 100
            }
            Call::Lookup => is_saved(client.lookup(saved.id()).await?),
            Call::LookupUnknown => {
                client.lookup(TransferId(rand::random())).await? == Answer::Unknown
            }
            Call::Receipt => client.receipt(saved.id()).await?.id == saved.id(),
        };
        waits.push(start.elapsed());
        ensure!(is_right, "{call:?} got an unexpected answer");
    }
    Ok(waits)
}

async fn keep_loading(client: Client, mut chain: Chain, per_s: usize) -> Result<()> {
    let (mut sender, mut receiver) = client.stream().await?;
    let mut tick = tokio::time::interval(Duration::from_secs(LOAD_BURST as u64) / per_s as u32);
    loop {
        tokio::select! {
            _ = tick.tick() => {
                sender.submit(&[(); LOAD_BURST].map(|()| (0, encode(&chain.next())))).await?;
            }
            frame = receiver.next() => if let ServerFrame::Answers(all) = frame? {
                let is_taken = |answer| matches!(answer, Answer::Saved { .. } | Answer::Pending);
                ensure!(all.iter().all(|(_, answer)| is_taken(*answer)), "the load was not saved");
            }
        }
    }
}
