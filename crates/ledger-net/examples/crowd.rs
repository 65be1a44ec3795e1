//! Loads a running ledger with 3,000 long-polling subscribers in 400 heads of 16 keys. All of them
//! offer each dispute, through a rollback. The ledger may be killed and restarted meanwhile.
//!
//! `cargo run --release -p headwater-ledger-net --example crowd -- URL ADMIN_TOKEN_FILE`

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::future::try_join_all;
use headwater_format::{
    Body, Certificate, Entry, HeadView, Operation, Output, Phase, SecretKey, Transfer, ViewQuery,
};
use headwater_http::Token;
use headwater_ledger::testkit::{self, TestHead};
use headwater_ledger_net::{Erased, LedgerClient, LedgerError, Rollback};

const HEADS: usize = 400;
const SUBSCRIBERS: usize = 3_000;
const FUEL: u64 = 1_000_000;

struct Head {
    keys: TestHead,
    stale: Certificate,
    fresh: Certificate,
}

#[derive(Default)]
struct Log {
    /// When each tip was first seen, by height and hash.
    tips: Vec<((u64, headwater_format::Hash), Instant)>,
    offer_waits: Vec<Duration>,
    failures: usize,
    settled_height: u64,
}

/// The first subscriber of a head closes it stale, and then all of them contest and settle.
fn duty(head: &Head, seat: usize, view: &HeadView) -> Option<Operation> {
    let Some(on_ledger) = &view.head else { return Some(head.keys.open()) };
    match on_ledger.phase {
        Phase::Open if seat == 0 => Some(head.keys.close(0, Some(head.stale.clone()))),
        Phase::Closed { blocks_left: 0, .. } => {
            Some(Operation::Settle { head: head.keys.id, last: None })
        }
        Phase::Closed { .. } if on_ledger.certificate != head.fresh => {
            Some(Operation::Contest { certificate: head.fresh.clone() })
        }
        _ => None,
    }
}

fn paid_for(operation: Operation, fee: u64, view: &HeadView, key: &SecretKey) -> Transfer {
    let fuel = view.fuel[0];
    let change = Output::new(fuel.entry.amount - fee, fuel.entry.address);
    let body = Body::new(vec![fuel.id], vec![change]);
    Body { fee, operation: Some(Box::new(operation)), ..body }.sign([key])
}

async fn follow(client: LedgerClient, head: Arc<Head>, seat: usize) -> Log {
    let (key, fee) = (&head.keys.members[seat].head, head.keys.manifest.terms.dispute_fee);
    let query =
        ViewQuery { head: head.keys.id, fuel: key.public(), events_after: 0, known_final: None };
    let (mut log, mut tip) = (Log::default(), None);
    loop {
        let Ok(view) = client.view(&query, tip).await else {
            log.failures += 1;
            tokio::time::sleep(Duration::from_millis(rand::random_range(100..500))).await;
            continue;
        };
        if tip.replace(view.tip).is_some_and(|old| old != view.tip) {
            log.tips.push(((view.tip.height, view.tip.hash), Instant::now()));
        }
        if let Some(&Phase::Settled { height, .. }) = view.phase() {
            assert_eq!(view.head.map(|head| head.certificate).as_ref(), Some(&head.fresh));
            return Log { settled_height: height, ..log };
        }
        if let Some(operation) = duty(&head, seat, &view) {
            let (transfer, sent) = (paid_for(operation, fee, &view, key), Instant::now());
            match client.offer(&transfer).await {
                Ok(_) | Err(LedgerError::Refused(_)) => log.offer_waits.push(sent.elapsed()),
                Err(_) => log.failures += 1,
            }
        }
    }
}

fn summary(name: &str, mut waits: Vec<Duration>) {
    waits.sort();
    let at = |percent: usize| waits[(waits.len() - 1) * percent / 100].as_millis();
    println!(
        "{name}: {} in all; p50 {} ms, p99 {} ms, max {} ms",
        waits.len(),
        at(50),
        at(99),
        at(100)
    );
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let argument = |index| std::env::args().nth(index).context("give URL and ADMIN_TOKEN_FILE");
    let (url, token) = (argument(1)?, Token::read(argument(2)?.as_ref())?);
    rlimit::increase_nofile_limit(u64::MAX)?;
    let client = LedgerClient::new(&url, None)?;
    let (admin, ledger) = (client.admin(token), client.info().await?.ledger);
    let heads: Vec<_> = (0..HEADS)
        .map(|_| TestHead::new(ledger, rand::random(), 16, testkit::terms()))
        .map(|mut keys| Arc::new(Head { stale: keys.certify(), fresh: keys.certify(), keys }))
        .collect();
    let seats = (0..SUBSCRIBERS).map(|index| (&heads[index % HEADS], index / HEADS));
    let address = |head: &Head, seat: usize| testkit::address(&head.keys.members[seat].head);
    let fuel = seats.clone().map(|(head, seat)| Entry::new(FUEL, address(head, seat)));
    admin.faucet(&fuel.collect::<Vec<_>>()).await?;

    let mut info = client.info().await?;
    let start = info.height;
    let spawn =
        |(head, seat): (&Arc<Head>, _)| tokio::spawn(follow(client.clone(), head.clone(), seat));
    let subscribers: Vec<_> = seats.map(spawn).collect();
    while info.height < start + 10 {
        info = client.info_past(info.tip()).await?;
    }
    let began = Instant::now();
    let erased = admin.roll_back(Rollback::new(10, Erased::Requeue)).await?.erased.len();
    println!("rolled back {erased} transactions in {} ms", began.elapsed().as_millis());

    let logs = try_join_all(subscribers).await?;
    let mut first_seen = BTreeMap::new();
    for &(tip, at) in logs.iter().flat_map(|log| &log.tips) {
        first_seen
            .entry(tip)
            .and_modify(|first: &mut Instant| *first = at.min(*first))
            .or_insert(at);
    }
    let lags = logs.iter().flat_map(|log| &log.tips).map(|(tip, at)| *at - first_seen[tip]);
    summary("views, after the first of their tip", lags.collect());
    summary("offers", logs.iter().flat_map(|log| log.offer_waits.clone()).collect());
    println!("failed requests: {}", logs.iter().map(|log| log.failures).sum::<usize>());
    let settled = logs.iter().map(|log| log.settled_height).max().unwrap_or(start);
    println!("all settled on the newest snapshot after {} blocks", settled - start);
    println!("slowest block: {} ms after it was due", client.info().await?.slowest_block_ms);
    Ok(())
}
