//! The last release is the installed program, and must guard on whatever this one has written since.

use std::os::unix::fs::symlink;

use headwater_client::api::Condition;
use headwater_devnet::{Plan, Spec};
use tempfile::TempDir;

use super::*;

mod stays;

fn old() -> String {
    std::env::var("OLD_BINARY").unwrap()
}

/// For each process that starts from now on.
fn install(bin: &TempDir, program: &str) {
    let installed = bin.path().join("headwater");
    std::fs::remove_file(&installed).and_then(|()| symlink(program, &installed)).unwrap();
}

async fn start_new_ledger_and_install_old(net: &Net, bin: &TempDir) {
    install(bin, BINARY);
    net.start_ledger().await.unwrap();
    install(bin, &old());
}

async fn start_old(spec: Spec) -> (Net, TempDir) {
    let bin = tempfile::tempdir().unwrap();
    let installed = bin.path().join("headwater");
    symlink(BINARY, &installed).unwrap();
    let net = Net::lay_out_for(&installed, Plan::new(spec).unwrap());
    start_new_ledger_and_install_old(&net, &bin).await;
    net.start_members().unwrap();
    net.fund().await;
    (net, bin)
}

/// All run this release as a staged program. Member 0 has paid member 1 twelve coins since its stale kit.
async fn switch(spec: Spec) -> (Net, TempDir) {
    let (net, bin) = start_old(spec).await;
    let nodes = nodes(&net);
    nodes[0].client.exit_kit().await.unwrap().write(&net.root().join("stale.json")).unwrap();
    net.send(0, 1, 5).await;
    let stage = |folder: &Path, target: &[&str]| {
        let mut stage = std::process::Command::new(old());
        stage.args(["upgrade", "stage", BINARY]).args(target).current_dir(folder);
        assert!(stage.output_in_time().unwrap().status.success());
    };
    for firm in 0..net.towers().len() {
        let folder = net.folder(member(firm));
        let kit = folder.join("tower").join(headwater_files::KIT_FILE);
        wait_for(None, || async { Ok(kit.metadata()?) }).await.unwrap();
        stage(&folder, &["tower", "--fuel-key", "tower.key"]);
    }
    nodes.iter().for_each(|node| stage(&node.folder, &[]));
    for node in &nodes {
        node.runs(&headwater_node::release().to_string()).await;
    }
    for tower in net.towers() {
        wait_for_log(tower, "goes over to it").await;
    }
    net.wait_until_all_saving().await.unwrap();
    let saved = net.send(0, 1, 7).await;
    for node in &nodes {
        node.until(|it| it.member.saved >= saved).await;
    }
    drop(nodes);
    (net, bin)
}

/// The same, and all are down.
async fn switched(spec: Spec) -> (Net, TempDir) {
    let (net, bin) = switch(spec).await;
    net.machines().map(|it| it.1).chain(net.towers()).for_each(Process::kill);
    make_kit_stale(&net, &nodes(&net)[1].data());
    (net, bin)
}

/// Only the log or the vault then has the last certificate.
fn make_kit_stale(net: &Net, data: &Path) {
    std::fs::copy(net.root().join("stale.json"), data.join(headwater_files::KIT_FILE)).unwrap();
}

fn damage_program(data: &Path) {
    write_program(&programs_in(data)[0], "damaged");
}

fn count_failed_starts(data: &Path) {
    std::fs::write(data.join("headwater-release.tries"), "...").unwrap();
}

async fn assert_installed_one_contests(net: &Net, process: &Process) {
    process.start().unwrap();
    close_with_stale_kit(net, 12).await;
    let running = std::fs::read_link(format!("/proc/{}/exe", process.pid().unwrap()));
    assert_eq!(running.ok(), std::fs::canonicalize(old()).ok());
}

fn with_a_group(members: usize) -> Spec {
    Spec { groups: [member(1)].into(), ..spec(members) }
}

#[tokio::test]
#[ignore = "needs a build of 0.9.0 or 0.10.0, which OLD_BINARY names"]
async fn it_contests_if_this_one_is_damaged() {
    let (net, _bin) = switched(spec(2)).await;
    damage_program(&nodes(&net)[1].data());
    assert_installed_one_contests(&net, nodes(&net)[1].process).await;
}

#[tokio::test]
#[ignore = "needs a build of 0.9.0 or 0.10.0, which OLD_BINARY names"]
async fn it_contests_if_this_one_keeps_failing() {
    let (net, _bin) = switched(spec(2)).await;
    count_failed_starts(&nodes(&net)[1].data());
    assert_installed_one_contests(&net, nodes(&net)[1].process).await;
}

#[tokio::test]
#[ignore = "needs a build of 0.9.0 or 0.10.0, which OLD_BINARY names"]
async fn it_contests_at_any_one_node_of_a_group() {
    for (at, spoil) in (1..).zip([damage_program, count_failed_starts, damage_program]) {
        let (net, _bin) = switched(with_a_group(2)).await;
        let node = &nodes(&net)[at];
        make_kit_stale(&net, &node.data());
        spoil(&node.data());
        assert_installed_one_contests(&net, node.process).await;
    }
}

#[tokio::test]
#[ignore = "needs a build of 0.9.0 or 0.10.0, which OLD_BINARY names"]
async fn it_contests_at_a_watchtower() {
    for spoil in [damage_program, count_failed_starts] {
        let (net, _bin) = switched(Spec { towers: true, ..spec(2) }).await;
        let data = net.folder(member(1)).join("tower");
        make_kit_stale(&net, &data);
        spoil(&data);
        assert_installed_one_contests(&net, &net.towers()[1]).await;
    }
}

#[tokio::test]
#[ignore = "needs a build of 0.9.0 or 0.10.0, which OLD_BINARY names"]
async fn it_contests_after_this_one_has_taken_an_order_to_close_with_no_ledger() {
    let (net, bin) = switched(spec(2)).await;
    net.start_members().unwrap();
    net.wait_until_all_saving().await.unwrap();
    close_with_no_ledger(&net, &bin).await;
    assert_installed_one_contests(&net, nodes(&net)[1].process).await;
}

#[tokio::test]
#[ignore = "needs a build of 0.9.0 or 0.10.0, which OLD_BINARY names"]
async fn it_contests_at_a_follower_after_a_leader_with_this_one_installed_has_taken_that_order() {
    let (net, bin) = switch(with_a_group(2)).await;
    install(&bin, BINARY);
    for node in &nodes(&net)[2..] {
        node.restart(|| ());
        node.until(has_slack).await;
    }
    let staged = &nodes(&net)[1];
    install(&bin, &old());
    staged.process.kill();
    net.wait_until_saving(member(0)).await.unwrap();
    nodes(&net)[2].until(|it| it.member.condition == Condition::Saving).await;
    staged.process.start().unwrap();
    staged.until(has_slack).await;
    close_with_no_ledger(&net, &bin).await;
    assert_installed_one_contests(&net, staged.process).await;
}

#[tokio::test]
#[ignore = "needs a build of 0.9.0 or 0.10.0, which OLD_BINARY names"]
async fn its_nodes_save_with_watchtowers_of_this_one() {
    let (net, bin) = start_old(Spec { towers: true, ..spec(2) }).await;
    install(&bin, BINARY);
    net.towers().iter().for_each(Process::kill);
    net.start_towers().unwrap();
    net.send(0, 1, 5).await;
}

fn has_slack(node: &NodeStatus) -> bool {
    node.member.group.as_ref().is_some_and(|it| it.has_slack)
}

/// Member 1 does. All are then down, and its first node's staged program is damaged.
async fn close_with_no_ledger(net: &Net, bin: &TempDir) {
    let nodes = nodes(net);
    net.ledger().unwrap().kill();
    for node in &nodes[1..] {
        node.until(|it| it.member.ledger.as_ref().is_none_or(|it| it.is_lost)).await;
    }
    nodes[1].client.close(net.plan().manifests[0].head_id()).await.unwrap();
    nodes[1].until(|it| it.member.condition == Condition::Closing).await;
    nodes.iter().for_each(|node| node.process.kill());
    make_kit_stale(net, &nodes[1].data());
    damage_program(&nodes[1].data());
    start_new_ledger_and_install_old(net, bin).await;
}
