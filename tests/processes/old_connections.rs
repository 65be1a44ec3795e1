//! Whenever a new connection to the ledger would work, a guard sees the tip within three blocks.
//!
//! With blocks on a timer, real guards must manage that in every trial. With blocks that the test
//! makes, they must get there at all. The tests of `poll` in `crates/ledger-net` use virtual time.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use headwater_devnet::{PATIENCE, Plan, wait_for};
use headwater_ledger_net::{BY_HAND_BLOCK_MS, LedgerClient, Views};
use headwater_tower::TowerClient;
use tokio::time::{sleep, timeout};

use crate::balancer::{Balancer, Failure};
use crate::support::*;

const FAILURES: [Failure; 4] = [Failure::Hangs, Failure::Trickles, Failure::Errs, Failure::Sticks];
/// Long beside the pauses of a busy machine.
const BLOCK_MS: u64 = 1000;
const TIMED_TRIALS: usize = 3;
const TRIALS: usize = 2;
const NEVER: Duration = Duration::from_secs(60);

/// Between two answers of a process that the machine is not holding up.
const USUAL_GAP: Duration = Duration::from_millis(200);

/// `trial` gives how many blocks late the tip was seen. A late one does not count if the machine held
/// a process up meanwhile, so a guard that is always late, or always hangs, never passes.
async fn assert_in_time(
    failure: Failure,
    mut trial: impl AsyncFnMut() -> Result<u64>,
    ask_all: impl AsyncFn() -> Result<()>,
) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while Instant::now() < deadline {
        let (lag, stood) = with_standstills(trial(), &ask_all).await?;
        println!("{failure:?}: {lag} blocks late, and processes stood for {stood:?}");
        if lag < 3 {
            return Ok(());
        }
        ensure!(stood > USUAL_GAP, "{failure:?}: it was seen {lag} blocks late");
    }
    anyhow::bail!("{failure:?}: it was never seen in time")
}

/// Also gives for how long this process, or one that `ask_all` asks, did not answer.
async fn with_standstills(
    trial: impl Future<Output = Result<u64>>,
    ask_all: impl AsyncFn() -> Result<()>,
) -> Result<(u64, Duration)> {
    let (stood, last_answer) = (Cell::new(Duration::ZERO), Cell::new(Instant::now()));
    let note_gap = || {
        let gap = last_answer.replace(Instant::now()).elapsed();
        stood.set(stood.get() + gap.saturating_sub(USUAL_GAP));
    };
    let watch = async {
        loop {
            ask_all().await?;
            note_gap();
            sleep(USUAL_GAP / 10).await;
        }
    };
    let lag = tokio::select! { lag = trial => lag?, failed = watch => return failed };
    note_gap();
    Ok((lag, stood.get()))
}

#[tokio::test]
async fn a_node_a_group_and_a_watchtower_see_the_tip_whatever_old_connections_do() -> Result<()> {
    let (mut of, spare) = (spec(2), Plan::new(spec(2))?);
    of.groups.insert(member(1));
    of.ledger.block_ms = BLOCK_MS;
    let net = Net::lay_out(Plan::new(of)?);
    let direct = net.plan().ledger_url();
    let balancer = Balancer::before(&direct).await?;
    let mut nodes = Vec::new();
    for (id, _) in net.machines() {
        let path = net.machine_folder(id).join("node.toml");
        std::fs::write(&path, std::fs::read_to_string(&path)?.replace(&direct, &balancer.url))?;
        nodes.push(net.machine_client(id)?);
    }
    net.start_ledger().await?;
    net.start_members()?;
    run(net.root(), "keygen tower.key");
    let (root, listen) = (net.root().display(), spare.member(member(0)).peer_address());
    let watch = format!(
        "watch {} --ledger {} --listen {listen} --fuel-key {root}/tower.key --data {root}/tower",
        net.naming(),
        balancer.url
    );
    let process = background(&Vec::from_iter(watch.split(' ')), &net.root().join("tower.log"));
    wait_for_log(&process, "watching head").await;
    let token = std::fs::read_to_string(net.root().join("tower/token"))?;
    let tower = TowerClient::new(&format!("http://{listen}"), &token, None)?;
    net.wait_until_all_saving().await?;

    // Returns how many blocks have come since.
    let all_see = async |height| {
        let probe = || async {
            for node in &nodes {
                ensure!(node.status().await?.member.ledger.is_some_and(|it| it.height >= height));
            }
            ensure!(tower.status().await?.ledger_height >= Some(height));
            Ok(net.ledger_client().info().await?.height - height)
        };
        wait_for(Some(&process), probe).await
    };
    let ask_all = async || {
        for node in &nodes {
            node.status().await?;
        }
        tower.status().await?;
        Ok(net.ledger_client().info().await.map(drop)?)
    };
    for failure in FAILURES {
        for _ in 0..TIMED_TRIALS {
            let trial = async || {
                all_see(net.ledger_client().info().await?.height + 1).await?;
                balancer.fail_open_connections(failure);
                // A poll that is under way still brings the next block.
                all_see(net.ledger_client().info().await?.height + 2).await
            };
            assert_in_time(failure, trial, &ask_all).await?;
        }
    }
    let admin = net.ledger_admin()?;
    admin.set_block_ms(BY_HAND_BLOCK_MS).await?;
    for failure in FAILURES {
        for _ in 0..TRIALS {
            all_see(admin.mine(1).await?.height).await?;
            balancer.fail_open_connections(failure);
            // A poll that is under way still brings the next block.
            all_see(admin.mine(1).await?.height).await?;
            all_see(admin.mine(1).await?.height).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_single_question_is_not_asked_twice_of_a_gateway_that_has_failed() -> Result<()> {
    let net = Net::lay_out(Plan::new(spec(2))?);
    net.start_ledger().await?;
    let balancer = Balancer::before(&net.plan().ledger_url()).await?;
    let client = LedgerClient::new(&balancer.url, None)?;
    client.info().await?;
    balancer.fail_open_connections(Failure::Errs);
    let _ = client.info().await;
    client.info().await?;
    balancer.fail_open_connections(Failure::Hangs);
    client.info().await?;
    Ok(())
}

/// Other guards' probes go on until they reach the one sound gateway of a round robin. So after
/// each block, all the failed ones are next.
#[tokio::test]
async fn a_poll_and_single_questions_find_the_one_sound_gateway_of_a_round_robin() -> Result<()> {
    const FAILED_GATEWAYS: usize = 4;
    let mut of = spec(2);
    of.ledger.block_ms = BLOCK_MS;
    let net = Net::lay_out(Plan::new(of)?);
    net.start_ledger().await?;
    let balancer = Balancer::before(&net.plan().ledger_url()).await?;
    let (manifest, fuel) = (&net.plan().manifests[0], net.address(member(0)).owner);
    let mut direct = Views::new(net.ledger_client(), manifest, fuel);
    let mut behind = Views::new(&LedgerClient::new(&balancer.url, None)?, manifest, fuel);
    let mut probe_for = async |blocks| {
        for _ in 0..blocks {
            balancer.fail_next_connections(FAILED_GATEWAYS);
            direct.next().await;
        }
    };
    let height = async || anyhow::Ok(net.ledger_client().info().await?.height);
    behind.look().await?;
    behind.next().await;
    for failure in [Failure::Errs, Failure::Hangs, Failure::Trickles] {
        for _ in 0..TIMED_TRIALS {
            let trial = async || {
                let wanted = height().await? + 2;
                balancer.fail_open_connections(failure);
                tokio::select! {
                    () = probe_for(10) => {}
                    () = async { while behind.next().await.tip.height < wanted {} } => {}
                }
                Ok(height().await?.saturating_sub(wanted))
            };
            assert_in_time(failure, trial, async || height().await.map(drop)).await?;
        }
    }
    let admin = net.ledger_admin()?;
    admin.set_block_ms(BY_HAND_BLOCK_MS).await?;
    for failure in [Failure::Errs, Failure::Hangs, Failure::Trickles] {
        balancer.fail_open_connections(failure);
        for _ in 0..2 {
            balancer.fail_next_connections(FAILED_GATEWAYS);
            let wanted = admin.mine(1).await?.height;
            let seeing = async { while behind.next().await.tip.height < wanted {} };
            ensure!(timeout(NEVER, seeing).await.is_ok(), "{failure:?}: it stays blind");
        }
    }
    balancer.fail_open_connections(Failure::Errs);
    let client = behind.client().clone();
    drop(behind);
    for _ in 0..100 {
        sleep(Duration::from_millis(500)).await;
        admin.mine(1).await?;
        balancer.fail_next_connections(FAILED_GATEWAYS);
        if client.info().await.is_ok() {
            return Ok(());
        }
    }
    anyhow::bail!("no single question was answered")
}
