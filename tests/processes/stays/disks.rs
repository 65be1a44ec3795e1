//! Disks that fail during a stay, or come from before it.

use std::path::Path;
use std::process::Command;

use anyhow::Result;
use headwater_devnet::{Process, Spec};
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use super::{LOST, close_stale, manifest, paid};
use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_watchtower_with_a_disk_from_the_life_before_is_refilled_and_guards_the_new_one()
-> Result<()> {
    let (net, backup) = (Net::funded(Spec { towers: true, ..spec(3) }).await, tempfile::tempdir()?);
    let (tower, data) = (&net.towers()[1], net.folder(member(1)).join("tower"));
    net.send(0, 1, 7).await;
    tower.kill();
    assert!(Command::new("cp").arg("-a").args([&data, backup.path()]).status()?.success());
    tower.start()?;
    net.member(member(LOST)).kill();
    net.stay(&[LOST]).await?;
    net.send(0, 1, 100).await;

    tower.kill();
    std::fs::remove_dir_all(&data)?;
    std::fs::rename(backup.path().join("tower"), &data)?;
    tower.start()?;
    let (saved, life) = (net.send(0, 1, 20).await, manifest(&net).await?.life());
    net.members().for_each(|it| it.1.kill());
    [0, LOST].into_iter().for_each(|it| net.towers()[it].kill());
    assert!(close_stale(&net, life).await? >= saved);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_cannot_write_closes_the_new_life_on_an_order_and_is_paid() -> Result<()> {
    let net = Net::funded(spec(3)).await;
    let (before, client) = (paid(&net, 0).await?, net.client(member(0))?);
    net.member(member(0)).kill();
    let config = net.folder(member(0)).join("node.toml");
    let script = format!("trap '' XFSZ; exec {BINARY} node {} &> >(cat)", config.display());
    let node =
        Process::new(Path::new("bash"), vec!["-c".into(), script.into()], net.root().join("log"));
    node.start()?;
    wait_for_log(&node, "recovered at").await;
    net.member(member(LOST)).kill();
    net.sign_stay(&[LOST]).await?;
    let pid = Pid::from_raw(node.pid().expect("it runs") as i32);
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(0), maximum: None })?;
    net.land_stay().await?;
    net.wait_for_status(member(1), |it| it.edition == 1).await;
    net.member(member(1)).kill();

    wait_for_log(&node, "File too large").await;
    client.close(net.plan().manifests[0].head_id()).await?;
    let is_paid = || async {
        anyhow::ensure!(paid(&net, 0).await? == before + DEPOSIT, "it has yet to be paid");
        Ok(())
    };
    headwater_devnet::wait_for(Some(&node), is_paid).await
}
