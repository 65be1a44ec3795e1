//! Measures what watchtowers add to a save, with real processes on this machine.
//!
//! `cargo run --release --example tower_cost -- target/release/headwater`

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use futures_util::future::try_join_all;
use headwater_devnet::{Devnet, MemberId, Plan, Process, Spec};
use headwater_files::{Readers, write_key, write_manifest, write_new};
use headwater_format::{Address, Answer, Entry, Output, SecretKey, encode};
use headwater_guard::fuel_plan;

const TOKEN: &str = "a-token-for-this-measurement";

#[derive(Parser)]
struct Args {
    binary: PathBuf,
    #[arg(long, default_value_t = 5)]
    members: usize,
    /// For each row.
    #[arg(long, default_value_t = 8)]
    seconds: u64,
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let ids: Vec<_> = (0..args.members).map(|member| MemberId { head: 0, member }).collect();
    for towers in [0, 1, args.members] {
        let (folder, mut spec) = (tempfile::tempdir()?, Spec::new(vec![args.members]));
        (spec.ledger.block_ms, spec.cores) = (200, Some(2));
        let mut plan = Plan::new(spec)?;
        let start = |&id| start_tower(&args.binary, folder.path(), &mut plan, id);
        let _towers = ids[..towers].iter().map(start).collect::<Result<Vec<_>>>()?;
        let devnet = Devnet::start(&args.binary, folder.path(), plan).await?;
        devnet.deposit(&ids.iter().map(|&id| (id, 1_000_000)).collect::<Vec<_>>()).await?;
        for payers in [1, args.members] {
            let end = Instant::now() + Duration::from_secs(args.seconds);
            let paying = ids[..payers].iter().map(|&id| pay_until(&devnet, id, end));
            let mut waits = try_join_all(paying).await?.concat();
            waits.sort();
            let [p50, p99] = [50, 99].map(|it| waits[waits.len() * it / 100].as_secs_f64() * 1e3);
            println!("{towers} watchtowers, {payers} payers: p50 {p50:.2} ms, p99 {p99:.2} ms");
        }
    }
    Ok(())
}

/// One payment at a time. Returns each one's wait.
async fn pay_until(devnet: &Devnet, id: MemberId, end: Instant) -> Result<Vec<Duration>> {
    let (client, mut waits) = (devnet.client(id)?, Vec::new());
    while Instant::now() < end {
        let transfer = devnet.prepare(id, Output::new(1, devnet.address(id))).await?;
        let sent = Instant::now();
        let deadline = (sent + Duration::from_secs(60)).into();
        let answer = client.deliver(&encode(&transfer), deadline).await?;
        ensure!(matches!(answer, Answer::Saved { .. }), "{answer:?}");
        waits.push(sent.elapsed());
    }
    Ok(waits)
}

fn start_tower(binary: &Path, root: &Path, plan: &mut Plan, id: MemberId) -> Result<Process> {
    let (folder, fuel) = (root.join(format!("tower-{}", id.member)), SecretKey::generate());
    let entry = |amount| Entry::new(amount, Address::owner_only(fuel.public()));
    plan.spec.extra_genesis.extend(fuel_plan(&plan.spec.terms).into_iter().map(entry));
    write_key(&folder.join("fuel.key"), &fuel)?;
    write_manifest(&folder.join("manifest.json"), &plan.manifests[0])?;
    write_new(&folder.join("token"), TOKEN, Readers::OwnerOnly)?;
    let listen = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?;
    plan.member_mut(id).tower = Some((format!("http://{listen}"), TOKEN.into()));
    let (at, ledger) = (folder.display(), plan.ledger_url());
    let arguments = format!(
        "watch --manifest {at}/manifest.json --fuel-key {at}/fuel.key --data {at} \
         --ledger {ledger} --listen {listen}"
    );
    let process =
        Process::new(binary, arguments.split(' ').map(Into::into).collect(), folder.join("log"));
    process.start()?;
    Ok(process)
}
