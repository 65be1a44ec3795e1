//! A member's disputes get out to the ledger, or it knows that they would not, and saves nothing.

use std::process::Command;

use anyhow::{Result, ensure};
use headwater_client::api::Status;
use headwater_devnet::{Plan, wait_for};
use headwater_format::Output;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::support::{Net, background, member, spec, wait_for_log};

#[derive(Clone, Copy, PartialEq)]
pub enum Passes {
    All,
    OnlyReads,
    /// Ends all connections but the poll's, and lets no new one be made.
    OnlyThePoll,
    Nothing,
}

/// A funded head of two, whose member 1 reaches the ledger by name, through a gateway.
async fn behind_gateway() -> Result<(Net, watch::Sender<Passes>)> {
    // Too long to miss on a slow machine.
    let mut spec = spec(2);
    spec.terms.window_blocks = 900;
    let net = Net::lay_out(Plan::new(spec)?);
    let gateway = put_behind_gateway(&net).await?;
    net.start_ledger().await?;
    net.start_members()?;
    net.fund().await;
    Ok((net, gateway))
}

/// For member 1, from its next start on.
pub async fn put_behind_gateway(net: &Net) -> Result<watch::Sender<Passes>> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let (direct, path) = (net.plan().ledger_url(), net.folder(member(1)).join("node.toml"));
    let url = format!("http://localhost:{}", listener.local_addr()?.port());
    std::fs::write(&path, std::fs::read_to_string(&path)?.replace(&direct, &url))?;
    let (gateway, passes) = watch::channel(Passes::All);
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            if matches!(*passes.borrow(), Passes::All | Passes::OnlyReads) {
                tokio::spawn(pass_on(near, direct.replace("http://", ""), passes.clone()));
            }
        }
    });
    Ok(gateway)
}

async fn pass_on(
    mut near: TcpStream,
    to: String,
    mut passes: watch::Receiver<Passes>,
) -> Result<()> {
    let mut far = TcpStream::connect(to).await?;
    let (mut up, mut down, mut has_polled) = ([0; 4096], [0; 4096], false);
    loop {
        tokio::select! {
            len = near.read(&mut up) => {
                let bytes = &up[..len?];
                let is_offer = bytes.starts_with(b"POST /v1/offer");
                ensure!(!(bytes.is_empty() || is_offer && *passes.borrow() == Passes::OnlyReads));
                has_polled |= bytes.starts_with(b"POST /v1/view");
                far.write_all(bytes).await?;
            }
            len = far.read(&mut down) => {
                let bytes = &down[..len?];
                ensure!(!bytes.is_empty());
                near.write_all(bytes).await?;
            }
            changed = passes.changed() => {
                changed?;
                let passes = *passes.borrow();
                ensure!(passes != Passes::Nothing && (has_polled || passes != Passes::OnlyThePoll));
            }
        }
    }
}

async fn saves_nothing_while_the_gateway_passes(passes: Passes) -> Result<()> {
    let (net, gateway) = behind_gateway().await?;
    let transfer = net.prepare(member(0), Output::new(5, net.address(member(1)))).await?;
    gateway.send_replace(passes);
    let is_cut_off = |it: &Status| it.ledger.as_ref().is_some_and(|it| it.offers_fail);
    let before = net.wait_for_status(member(1), is_cut_off).await.certified;
    wait_for_log(net.member(member(1)), "cannot use the main ledger for offers").await;
    let alarms = net.client(member(1))?.status().await?.alarms();
    assert!(alarms.iter().any(|alarm| alarm.brief.contains("ledger")), "{alarms:?}");

    let stalls = async {
        let status = net.wait_for_status(member(1), |it| it.certified > before).await;
        let later = status.ledger.unwrap().height + 3;
        net.wait_for_status(member(1), |it| it.ledger.as_ref().unwrap().height >= later).await;
    };
    tokio::select! {
        saved = net.save(member(0), &transfer) => panic!("it was answered: {saved:?}"),
        () = stalls => {}
    }
    gateway.send_replace(Passes::All);
    net.save(member(0), &transfer).await?;
    Ok(())
}

#[tokio::test]
async fn a_member_whose_offers_are_turned_away_says_so_and_saves_nothing() -> Result<()> {
    saves_nothing_while_the_gateway_passes(Passes::OnlyReads).await
}

#[tokio::test]
async fn a_member_that_can_make_no_new_connection_says_so_and_saves_nothing() -> Result<()> {
    saves_nothing_while_the_gateway_passes(Passes::OnlyThePoll).await
}

#[tokio::test]
async fn a_contest_gets_out_on_the_last_connection() -> Result<()> {
    let (net, gateway) = behind_gateway().await?;
    let folder = net.folder(member(0));
    let kit = tempfile::tempdir()?;
    net.client(member(0))?.exit_kit().await?.write(&kit.path().join("stale.json"))?;
    let saved = net.send(0, 1, 5).await;
    net.member(member(0)).kill();
    gateway.send_replace(Passes::OnlyThePoll);
    let (at, url) = (folder.display(), net.plan().ledger_url());
    let exit = format!(
        "exit {}/stale.json --key {at}/funds.key --fuel-key {at}/fuel.key --yes --least-snapshot 0 --ledger {url}",
        kit.path().display()
    );
    let _exit = background(&exit.split_whitespace().collect::<Vec<_>>(), &folder.join("exit.log"));
    let head = net.client(member(1))?.status().await?.member.head;
    let is_contested = || async {
        let on_ledger = net.ledger_client().head(head).await?.unwrap().certificate.number();
        ensure!(on_ledger >= saved, "the ledger has snapshot {on_ledger}");
        Ok(())
    };
    wait_for(Some(net.member(member(1))), is_contested).await
}

#[tokio::test]
async fn writes_that_hang_do_not_keep_a_member_from_the_ledger() -> Result<()> {
    let (net, gateway) = behind_gateway().await?;
    // Nobody reads the pipe, so each write of the lease waits for ever.
    let (pipe, data) = (net.folder(member(1)).join("pipe"), net.data_folder(member(1)));
    ensure!(Command::new("mkfifo").arg(&pipe).status()?.success());
    std::fs::rename(pipe, data.join("lease"))?;
    let follows = async |blocks| {
        let later = net.ledger_client().info().await.unwrap().height + blocks;
        net.wait_for_status(member(1), |it| it.ledger.as_ref().unwrap().height >= later).await;
    };
    net.ledger_admin()?.set_block_ms(50).await?;
    follows(60).await;
    gateway.send_replace(Passes::Nothing);
    wait_for_log(net.member(member(1)), "cannot use the main ledger;").await;
    gateway.send_replace(Passes::All);
    follows(3).await;
    Ok(())
}
