//! Pays through a running wallet at a fixed rate over HTTP, and times each payment from when it
//! was due.
//!
//! `cargo run --release -p headwater-wallet --example load -- --token-file FILE --to ADDRESS`

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use clap::Parser;
use headwater_format::Address;
use headwater_http::{Token, client_builder};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep_until};
use tokio::{sync::Semaphore, task::JoinSet};

#[derive(Parser)]
struct Args {
    #[arg(long, default_value = "http://127.0.0.1:7403")]
    url: String,
    #[arg(long)]
    token_file: PathBuf,
    /// Gets 1 with each payment.
    #[arg(long)]
    to: Address,
    #[arg(long, default_value_t = 5000)]
    per_s: u32,
    #[arg(long, default_value_t = 20)]
    seconds: u32,
    #[arg(long, default_value_t = 512)]
    connections: usize,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let Args { url, token_file, to, per_s, seconds, connections } = Args::parse();
    ensure!(per_s > 0 && seconds > 0 && connections > 0, "the numbers must be above zero");
    let (http, token) = (client_builder(&url, None)?.build()?, Token::read(&token_file)?);
    let (slots, mut payments) = (Arc::new(Semaphore::new(connections)), JoinSet::new());
    let (began, to) = (Instant::now(), to.to_string());
    for number in 0..per_s * seconds {
        let due = began + Duration::from_secs(number.into()) / per_s;
        if due > Instant::now() {
            sleep_until(due).await;
        }
        let slot = slots.clone().acquire_owned().await?;
        // Random, as a gateway's ids are: the journal's worst case.
        let order =
            json!({ "id": format!("{:032x}", rand::random::<u128>()), "to": to, "amount": "1" });
        let request =
            http.post(format!("{url}/v1/payments?wait_ms=60000")).bearer_auth(token.secret());
        payments.spawn(async move {
            let report: Value = request.json(&order).send().await?.json().await?;
            drop(slot);
            ensure!(report["status"] == "saved", "{report}");
            Ok(due.elapsed())
        });
    }
    let mut waits = payments.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    let rate = waits.len() as f64 / began.elapsed().as_secs_f64();
    waits.sort();
    let [p50, p99, most] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    let status = http.get(format!("{url}/v1/status")).bearer_auth(token.secret()).send().await?;
    let conflicts = &status.json::<Value>().await?["conflicts"];
    println!(
        "{} saved, {rate:.0}/s, p50 {p50:.1?}, p99 {p99:.1?}, max {most:.1?}, conflicts {conflicts}",
        waits.len()
    );
    Ok(())
}
