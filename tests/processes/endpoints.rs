//! A ledger URL that is stuck, behind or serving another ledger costs time, and nothing else.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use headwater_client::api::{Condition, Owed, Status};
use headwater_devnet::{MemberId, Plan, Process, wait_for};
use headwater_format::{Answer, Entry, Output, Transfer, encode};
use headwater_ledger_net::LedgerClient;
use serde_json::Value;
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::support::{
    DEPOSIT, Net, background, folder_for_processes, member, spec, text, try_run, wait_for_log,
};

/// A URL that leads to one ledger process after another.
pub struct Relay {
    pub url: String,
    target: watch::Sender<SocketAddr>,
}

impl Relay {
    pub async fn to(url: &str) -> Result<Self> {
        let (listener, target) =
            (TcpListener::bind("127.0.0.1:0").await?, watch::Sender::new(address(url)));
        let (url, mut targets) = (format!("http://{}", listener.local_addr()?), target.subscribe());
        tokio::spawn(async move {
            while let Ok((mut near, _)) = listener.accept().await {
                let far = *targets.borrow_and_update();
                let mut targets = targets.clone();
                tokio::spawn(async move {
                    let Ok(mut far) = TcpStream::connect(far).await else { return };
                    tokio::select! {
                        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
                        _ = targets.changed() => {}
                    }
                });
            }
        });
        Ok(Self { url, target })
    }

    pub fn switch_to(&self, url: &str) {
        self.target.send_replace(address(url));
    }
}

fn address(url: &str) -> SocketAddr {
    url.trim_start_matches("http://").parse().unwrap()
}

/// A ledger process that makes blocks only on command.
pub struct OtherLedger {
    pub url: String,
    _process: Process,
    folder: TempDir,
}

impl OtherLedger {
    /// A true prefix of the devnet's ledger.
    pub async fn copy_of(net: &Net) -> Result<Self> {
        let folder = folder_for_processes();
        std::fs::copy(net.root().join("ledger/journal"), folder.path().join("journal"))?;
        Self::start(folder).await
    }

    /// Of another id, and far longer.
    async fn foreign() -> Result<Self> {
        let ledger = Self::start(folder_for_processes()).await?;
        let token = headwater_http::Token::read(&ledger.folder.path().join("admin.token"))?;
        LedgerClient::new(&ledger.url, None)?.admin(token).mine(10_000).await?;
        Ok(ledger)
    }

    async fn start(folder: TempDir) -> Result<Self> {
        let at = folder.path().display();
        let arguments =
            format!("ledger --json --data {at} --listen 127.0.0.1:0 --block-ms 3600000");
        let process = start(&arguments, &folder.path().join("log"));
        let started: Value = serde_json::from_str(&wait_for_log(&process, "\"url\"").await)?;
        Ok(Self { url: text(&started["url"]).into(), _process: process, folder })
    }
}

fn start(arguments: &str, log: &Path) -> Process {
    background(&arguments.split_whitespace().collect::<Vec<_>>(), log)
}

/// A funded head of two, whose member 1 has the URLs that `urls` makes of the relay's.
async fn relayed(urls: impl Fn(&str, &str) -> String) -> Result<(Net, Relay)> {
    let net = Net::lay_out(Plan::new(spec(2))?);
    let direct = net.plan().ledger_url();
    let (relay, path) = (Relay::to(&direct).await?, net.folder(member(1)).join("node.toml"));
    let config = std::fs::read_to_string(&path)?;
    std::fs::write(path, config.replace(&format!("{direct:?}"), &urls(&relay.url, &direct)))?;
    net.start_ledger().await?;
    net.start_members()?;
    net.fund().await;
    Ok((net, relay))
}

async fn wait_for_lapse(net: &Net, id: MemberId) {
    net.wait_for_status(id, |it| it.obstacle.as_ref().is_some_and(|it| it.contains("ledger")))
        .await;
}

#[tokio::test]
async fn an_endpoint_that_falls_behind_is_waited_out() -> Result<()> {
    let (net, relay) = relayed(|relay, _| format!("{relay:?}")).await?;
    let behind = OtherLedger::copy_of(&net).await?;
    let height = net.ledger_admin()?.mine(15).await?.height;
    net.wait_for_status(member(1), |it| it.ledger.as_ref().unwrap().height >= height).await;
    relay.switch_to(&behind.url);
    wait_for_log(net.member(member(1)), "is behind").await;
    wait_for_lapse(&net, member(1)).await;

    relay.switch_to(&net.plan().ledger_url());
    net.send(0, 1, 5).await;
    net.wait_for_status(member(1), |it| it.condition == Condition::Saving).await;
    Ok(())
}

#[tokio::test]
async fn a_stuck_endpoint_ends_the_lease_and_a_restart_does_not_renew_it() -> Result<()> {
    let (net, relay) = relayed(|relay, _| format!("{relay:?}")).await?;
    let transfer = net.prepare(member(0), Output::new(5, net.address(member(1)))).await?;
    net.ledger_admin()?.set_block_ms(3_600_000).await?;
    let stuck = OtherLedger::copy_of(&net).await?;
    net.member(member(1)).kill();
    relay.switch_to(&stuck.url);
    // As after a reboot. By the stuck endpoint's block time, the old lease would last for hours.
    std::fs::remove_file(net.folder(member(1)).join("data/lease"))?;
    net.member(member(1)).start()?;
    net.ledger_admin()?.set_block_ms(200).await?;

    let before = net.client(member(0))?.status().await?.member.saved;
    let stalls = async {
        net.wait_for_status(member(1), |it| it.condition == Condition::Stalled).await;
        let is_withheld = |it: &Status| it.owed.iter().any(|debt| debt.what == Owed::Seal);
        assert_eq!(net.wait_for_status(member(0), is_withheld).await.saved, before);
        wait_for_lapse(&net, member(1)).await;
    };
    tokio::select! {
        saved = net.save(member(0), &transfer) => panic!("it was answered: {saved:?}"),
        () = stalls => {}
    }
    relay.switch_to(&net.plan().ledger_url());
    net.save(member(0), &transfer).await?;
    Ok(())
}

#[tokio::test]
async fn a_round_that_is_certified_after_the_lease_has_ended_is_not_held() -> Result<()> {
    let (net, relay) = relayed(|relay, _| format!("{relay:?}")).await?;
    let transfer = net.prepare(member(0), Output::new(5, net.address(member(1)))).await?;
    let nowhere = tokio::net::TcpSocket::new_v4()?;
    nowhere.bind(([127, 0, 0, 1], 0).into())?;
    // The lease lasts until the test ends it.
    net.ledger_admin()?.set_block_ms(3_600_000).await?;
    net.ledger_admin()?.mine(1).await?;
    let has_pace = |ms| {
        move |it: &Status| {
            it.obstacle.is_none() && it.ledger.as_ref().is_some_and(|it| it.block_ms == ms)
        }
    };
    net.wait_for_status(member(1), has_pace(3_600_000)).await;
    let before = net.client(member(1))?.barrier().await?;
    seal_with_the_peer_paused(&net, member(1), member(0), &transfer).await?;
    net.ledger_admin()?.set_block_ms(200).await?;
    net.wait_for_status(member(1), has_pace(200)).await;
    relay.switch_to(&nowhere.local_addr()?.to_string());
    wait_for_lapse(&net, member(1)).await;

    net.member(member(0)).resume();
    let status =
        net.wait_for_status(member(0), |it| it.owed.iter().any(|it| it.what == Owed::Hold)).await;
    assert!(status.certified > Some(before) && status.certified > Some(status.saved));
    relay.switch_to(&net.plan().ledger_url());
    net.save(member(0), &transfer).await?;
    Ok(())
}

/// Has `sealer` seal a round that cannot be certified until `peer` is resumed.
async fn seal_with_the_peer_paused(
    net: &Net,
    sealer: MemberId,
    peer: MemberId,
    transfer: &Transfer,
) -> Result<()> {
    net.member(peer).pause();
    let (client, bytes) = (net.client(sealer)?, encode(transfer));
    let is_pending = || async {
        let answer = client.submit(&bytes, std::time::Duration::from_secs(1)).await?;
        ensure!(answer == Answer::Pending, "{answer:?}");
        Ok(())
    };
    wait_for(None, is_pending).await
}

#[tokio::test]
async fn a_restarted_member_saves_before_the_next_block() -> Result<()> {
    let net = Net::funded(spec(2)).await;
    net.ledger_admin()?.set_block_ms(3_600_000).await?;
    net.send(0, 1, 5).await;
    net.member(member(1)).kill();
    net.member(member(1)).start()?;
    net.send(0, 1, 5).await;
    assert_eq!(net.balance(member(1)).await?, DEPOSIT + 10);
    Ok(())
}

#[tokio::test]
async fn one_good_url_among_bad_ones_is_enough() -> Result<()> {
    let foreign = OtherLedger::foreign().await?;
    let urls = |relay: &str, direct: &str| format!("{:?}", [&foreign.url, relay, direct]);
    let (net, relay) = relayed(urls).await?;
    let stuck = OtherLedger::copy_of(&net).await?;
    relay.switch_to(&stuck.url);
    net.deposit(&[(member(1), 7)]).await?;
    net.send(1, 0, DEPOSIT + 7).await;
    Ok(())
}

#[tokio::test]
async fn a_deposit_and_an_exit_outlast_another_ledger_at_their_url() -> Result<()> {
    let (net, foreign) = (Net::funded(spec(2)).await, OtherLedger::foreign().await?);
    let (direct, folder, admin) =
        (net.plan().ledger_url(), net.folder(member(0)), net.ledger_admin()?);
    let (relay, at) = (Relay::to(&direct).await?, folder.display());
    let outlast = async |command: &str, under_way: &str, log: &str| {
        admin.set_block_ms(3_600_000).await?;
        let running = start(command, &folder.join(log));
        wait_for_log(&running, under_way).await;
        relay.switch_to(&foreign.url);
        wait_for_log(&running, "another main ledger").await;
        relay.switch_to(&direct);
        admin.set_block_ms(200).await?;
        let ended = wait_for(None, || async { running.exit_status().context("it runs") }).await?;
        ensure!(ended.success(), "{}", running.log_tail());
        Ok(())
    };

    admin.faucet(&[Entry::new(10_000, net.address(member(0)))]).await?;
    let deposit = format!(
        "deposit 1000 --id top-up --key {at}/funds.key --journal {at}/journal --url {} \
         --token-file {at}/token --manifest {at}/manifest.json --ledger {}",
        net.plan().member(member(0)).api_url(),
        relay.url
    );
    outlast(&deposit, "not in a block", "deposit.log").await?;
    let again = (folder.clone(), deposit);
    tokio::task::spawn_blocking(move || try_run(&again.0, &again.1)).await?.unwrap();
    assert_eq!(net.balance(member(0)).await?, DEPOSIT + 1000);

    net.client(member(0))?.exit_kit().await?.write(&folder.join("kit.json"))?;
    let exit = format!(
        "exit {at}/kit.json --key {at}/funds.key --fuel-key {at}/fuel.key --yes --least-snapshot 0"
    );
    outlast(&format!("{exit} --ledger {}", relay.url), "blocks to go", "exit.log").await
}
