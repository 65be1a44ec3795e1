//! Times payments, swaps and reservations between two wallet services, and checks the balances.
//!
//!     cargo run --release --example trades -- target/release/headwater

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use headwater_client::service::*;
use headwater_devnet::{Devnet, MemberId, Plan, Spec};
use headwater_format::{Address, Asset, Unit};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const FUNDS: u64 = 1 << 40;
const FIRMS: [MemberId; 2] = [MemberId { head: 0, member: 0 }, MemberId { head: 0, member: 1 }];
/// Each open call has a connection of its own.
static CALLS: [Semaphore; 2] = [const { Semaphore::const_new(512) }; 2];

#[derive(Parser)]
struct Args {
    binary: PathBuf,
    #[arg(long, default_value_t = 16)]
    members: usize,
    /// Trades a second
    #[arg(long, value_delimiter = ',', default_value = "100,2000,10000")]
    rates: Vec<u32>,
    #[arg(long, default_value_t = 5)]
    seconds: u32,
    /// Orders in one request
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    batch: u32,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Trade {
    Payment,
    Swap,
    Reservation,
}

#[derive(Clone)]
struct Pair {
    wallets: [WalletService; 2],
    batches: [Batches; 2],
    taker: Address,
    batch: u32,
}

#[derive(Clone)]
struct Batches {
    http: reqwest::Client,
    url: String,
    token: String,
}

impl Batches {
    async fn send(&self, kind: Option<&str>, orders: &[impl Serialize]) -> Result<Vec<BatchItem>> {
        let mut orders = Vec::from_iter(orders.iter().map(|it| json!(it)));
        orders.iter_mut().for_each(|it| it["kind"] = json!(kind));
        let request = self.http.post(&self.url).bearer_auth(&self.token);
        let mut reply: Value =
            request.json(&json!({ "payments": orders })).send().await?.json().await?;
        serde_json::from_value(reply["payments"].take()).with_context(|| reply.to_string())
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let (args, folder) = (Args::parse(), tempfile::tempdir()?);
    let (mut spec, binary) = (Spec::new(vec![args.members]), args.binary.canonicalize()?);
    (spec.ledger.block_ms, spec.history_mib) = (500, Some(512));
    spec.assets = vec![Unit { asset: Asset(1), code: "EUR".into(), decimals: 2 }];
    let net = Devnet::start(&binary, folder.path(), Plan::new(spec)?).await?;
    net.wait_until_all_saving().await?;
    net.deposit_in(&[Asset::COIN, Asset(1)], &FIRMS.map(|it| (it, FUNDS))).await?;
    let ((_first, maker, makers), (_second, taker, takers)) =
        (serve(&binary, &net, FIRMS[0]).await?, serve(&binary, &net, FIRMS[1]).await?);
    let pair = Pair {
        wallets: [maker, taker],
        batches: [makers, takers],
        taker: net.address(FIRMS[1]),
        batch: args.batch,
    };
    let mut count = pair.run(Trade::Swap, 7, 1).await?.len() as u128;
    let mut swaps = count;
    for rate in args.rates {
        for trade in [Trade::Payment, Trade::Swap, Trade::Reservation] {
            let began = Instant::now();
            let waits = pair.run(trade, rate, args.seconds).await?;
            count += waits.len() as u128;
            swaps += if trade == Trade::Swap { waits.len() as u128 } else { 0 };
            let done = waits.len() as f64 / began.elapsed().as_secs_f64();
            show(&format!("{trade:?} at {rate}/s: {done:.0}/s"), waits);
        }
    }
    let mut reads = HashMap::<_, Vec<_>>::new();
    for _ in 0..100 {
        let began = Instant::now();
        let balances = pair.wallets[1].balances(None, None).await?;
        let middle = Instant::now();
        ensure!(pair.wallets[1].offers(None, None, None).await?.offers.is_empty());
        reads.entry("balances").or_default().push(middle - began);
        reads.entry("offers").or_default().push(middle.elapsed());
        let due = [u128::from(FUNDS) - swaps, u128::from(FUNDS) + count];
        ensure!(balances.iter().map(|it| it.amount).eq(due), "{balances:?} are not {due:?}");
    }
    reads.into_iter().for_each(|(name, waits)| show(name, waits));
    Ok(())
}

fn show(name: &str, mut waits: Vec<Duration>) {
    waits.sort();
    let [p50, p99] = [50, 99].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!("{name}, p50 {p50:.1?}, p99 {p99:.1?}");
}

async fn serve(
    binary: &Path,
    net: &Devnet,
    firm: MemberId,
) -> Result<(Child, WalletService, Batches)> {
    let (folder, plan) = (net.folder(firm), net.plan().member(firm));
    let file = json!({
        "journal": "journal",
        "manifest": "manifest.json",
        "ledger": net.plan().ledger_url(),
        "api": { "listen": "127.0.0.1:0", "tokens": [{ "file": "token", "scope": "pay" }] },
        "members": [{ "url": plan.api_url(), "token_file": "token", "own": true }],
        "accounts": { "desk": { "key": "funds.key" } },
    });
    std::fs::write(folder.join("wallet.toml"), toml::to_string(&file)?)?;
    let start = |arguments: &[&str]| {
        let mut command = Command::new(binary);
        command.current_dir(&folder).args(["--json", "wallet"]).args(arguments);
        command.stdout(Stdio::piped()).stderr(Stdio::null()).kill_on_drop(true).spawn()
    };
    ensure!(start(&["init", "--first"])?.wait().await?.success(), "wallet init failed");
    let mut child = start(&["serve"])?;
    let line =
        BufReader::new(child.stdout.as_mut().context("no output")?).lines().next_line().await?;
    let started: Value = serde_json::from_str(&line.context("the wallet stopped")?)?;
    let (url, head) =
        (started["url"].as_str().context("no URL")?, net.plan().manifests[0].head_id());
    let (http, token) = (headwater_http::client_builder(url, None)?.build()?, plan.token.clone());
    let batches = Batches { http, url: format!("{url}/v1/batches?wait_ms=60000"), token };
    Ok((child, WalletService::new(url, &plan.token, None, head)?, batches))
}

impl Pair {
    /// Each wait is from when the maker's order was due until the last leg is saved.
    async fn run(&self, trade: Trade, rate: u32, seconds: u32) -> Result<Vec<Duration>> {
        let mut query = IncomingQuery {
            from: Some("now".into()),
            all_assets: true,
            offers: true,
            ..<_>::default()
        };
        (query.from, query.wait_ms) =
            (Some(self.wallets[1].incoming(&query).await?.next), Some(1000));
        let (began, count) = (Instant::now(), rate * seconds);
        let due = move |number: u32| began + Duration::from_secs(number.into()) / rate;
        let deadline = began + Duration::from_secs(u64::from(seconds) + 60);
        let finish = move |items: Vec<BatchItem>| {
            let wait = |item| match item {
                BatchItem::Report(it) if it.status == OrderStatus::Saved => {
                    Ok(due(it.reference.unwrap_or_default().parse()?).elapsed())
                }
                other => anyhow::bail!("{other:?}"),
            };
            items.into_iter().map(wait).collect::<Result<Vec<_>>>()
        };
        let (first, second) = match trade {
            Trade::Payment => ("payment", None),
            Trade::Swap => ("offer", Some("accept")),
            Trade::Reservation => ("reservation", Some("capture")),
        };
        let order = |number: u32| Order {
            asset: Some("EUR".into()),
            reference: Some(number.to_string()),
            price: (trade == Trade::Swap).then(|| Price { amount: 1, asset: "COIN".into() }),
            until: second.map(|_| 1_000_000),
            ..Order::new(format!("{first}-{rate}-{number}"), 1, self.taker)
        };
        let making = async {
            let mut calls = JoinSet::new();
            for start in (0..count).step_by(self.batch as usize) {
                let end = count.min(start + self.batch);
                if due(end - 1) > Instant::now() {
                    sleep_until(due(end - 1)).await;
                }
                let (turn, maker) = (CALLS[0].acquire().await?, self.batches[0].clone());
                let orders = Vec::from_iter((start..end).map(order));
                calls.spawn(async move {
                    let _turn = turn;
                    finish(maker.send(Some(first), &orders).await?)
                });
            }
            calls.join_all().await.into_iter().collect::<Result<Vec<_>>>()
        };
        // The taker learns of each offer only from its own wallet's feed.
        let taking = async {
            let (mut calls, mut seen) = (JoinSet::new(), 0);
            while second.is_some() && seen < count as usize {
                ensure!(Instant::now() < deadline, "the feed lacks offers");
                let page = self.wallets[1].incoming(&query).await?;
                query.from = Some(page.next);
                let decide = |Incoming { kind, offer, reference, .. }| {
                    let offer = offer.filter(|_| kind == IncomingKind::Offered)?;
                    Some(Decision { reference, ..Decision::new(offer.entry.to_string(), offer) })
                };
                for some in Vec::from_iter(page.items.into_iter().filter_map(decide))
                    .chunks(self.batch as usize)
                {
                    seen += some.len();
                    let (decisions, taker) = (some.to_vec(), self.batches[1].clone());
                    calls.spawn(async move {
                        let _turn = CALLS[1].acquire().await?;
                        finish(taker.send(second, &decisions).await?)
                    });
                }
            }
            calls.join_all().await.into_iter().collect::<Result<Vec<_>>>()
        };
        let (made, taken) = tokio::try_join!(making, taking)?;
        Ok(if trade == Trade::Payment { made } else { taken }.concat())
    }
}
