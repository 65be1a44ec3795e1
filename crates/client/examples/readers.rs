//! Reads a busy member's feeds. `readers URL TOKEN_FILE PID` shows what 1,000 idle readers cost that
//! process, and how fast 16 readers who start at the head's first snapshot catch up.

use std::collections::HashMap;
use std::error::Error;
use std::time::{Duration, Instant};

use headwater_client::Client;
use headwater_client::api::{FROM_NOW, MAX_LIMIT, PaymentsQuery, SnapshotsQuery};
use headwater_format::{Address, SecretKey};
use tokio::task::JoinSet;
use tokio::time::sleep;

const SPELL: Duration = Duration::from_secs(5);
const TICKS_PER_S: f64 = 100.0;

async fn cores_of(pid: &str) -> f64 {
    let ticks = || -> f64 {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).expect("it is running");
        stat.split(' ').skip(13).take(2).filter_map(|it| it.parse::<f64>().ok()).sum()
    };
    let before = ticks();
    sleep(SPELL).await;
    (ticks() - before) / TICKS_PER_S / SPELL.as_secs_f64()
}

async fn idle(client: Client, address: Address) {
    let mut query =
        PaymentsQuery { from: Some(FROM_NOW.into()), wait_ms: Some(30_000), ..Default::default() };
    while let Ok(page) = client.payments(&address, &query).await {
        query.from = Some(page.next);
    }
}

/// How many times faster than the head it reads, and how many items a second.
async fn catch_up(client: Client, address: Address) -> (f64, f64) {
    let mut query = PaymentsQuery { limit: Some(MAX_LIMIT), ..Default::default() };
    let (began, mut times) = (Instant::now(), Vec::new());
    while began.elapsed() < SPELL {
        let page = client.payments(&address, &query).await.expect("a page");
        times.extend(page.payments.iter().map(|payment| payment.time_ms));
        query.from = Some(page.next);
        if page.caught_up {
            break;
        }
    }
    // The head's set-up is no traffic.
    let read_ms: u64 = times.windows(2).map(|it| it[1] - it[0]).filter(|gap| *gap < 1000).sum();
    let seconds = began.elapsed().as_secs_f64();
    (read_ms as f64 / 1e3 / seconds, times.len() as f64 / seconds)
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [url, token_file, pid] = &arguments[..] else { Err("give URL TOKEN_FILE PID")? };
    let client = Client::new(url, std::fs::read_to_string(token_file)?.trim(), None)?.on_its_word();

    let (before, mut readers) = (cores_of(pid).await, JoinSet::new());
    let nobody = Address::owner_only(SecretKey::from_seed([1; 32]).public());
    (1..=1000).for_each(|at| _ = readers.spawn(idle(client.clone(), nobody.sub_account(at))));
    sleep(Duration::from_secs(1)).await;
    let during = cores_of(pid).await;
    let failed = std::iter::from_fn(|| readers.try_join_next()).count();
    println!("idle: {before:.2} cores alone, {during:.2} with {} readers", 1000 - failed);
    drop(readers);

    let after = Some(client.barrier().await?.saturating_sub(300));
    let rounds = client.rounds(SnapshotsQuery { after, limit: Some(300), wait_ms: None }).await?;
    let mut counts = HashMap::<_, u64>::new();
    for applied in rounds.iter().flat_map(|round| &round.transfers) {
        *counts.entry(applied.transfer.body.outputs[0].address).or_default() += 1;
    }
    let mut busiest: Vec<_> = counts.keys().copied().collect();
    busiest.sort_by_key(|address| std::cmp::Reverse(counts[address]));
    for first in [32, 0] {
        let readers = busiest[first..][..16].iter().map(|it| catch_up(client.clone(), *it));
        let paces = JoinSet::from_iter(readers).join_all().await;
        let slowest = paces.iter().map(|it| it.0).fold(f64::MAX, f64::min);
        let items: f64 = paces.iter().map(|it| it.1).sum();
        println!("behind, from rank {first}: slowest {slowest:.1} x, all {items:.0} items/s");
    }
    println!("rank 20: {}", busiest[20]);
    Ok(())
}
