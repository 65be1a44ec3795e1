//! Staged upgrades, to a build whose peer protocol differs.

mod hand_over;
mod latecomers;
mod released;
mod trust;

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use headwater_client::Client;
use headwater_client::api::NodeStatus;
use headwater_devnet::{Process, wait_for, write_next_release};
use headwater_format::Address;
use headwater_node::LINK_VERSION;

use crate::amending::{at, with_watchtower};
use crate::support::*;

const AGREEMENT: &str = "headwater-release.json";

fn write_program(path: &Path, bytes: impl AsRef<[u8]>) {
    let _ = std::fs::remove_file(path);
    std::fs::write(path, bytes).unwrap();
    std::fs::set_permissions(path, std::fs::Permissions::from_mode(0o755)).unwrap();
}

/// Writes `next`, which is this program with a later version of the peer protocol.
fn build_next(net: &Net) -> String {
    let next = net.root().join("next");
    let _ = std::fs::remove_file(&next);
    write_next_release(Path::new(BINARY), LINK_VERSION, &next).unwrap();
    headwater_release::with_protocol(LINK_VERSION + 1).to_string()
}

/// Writes a `next` that passes its check, and cannot start.
fn build_dud(net: &Net, release: &str) {
    let cases = format!("upgrade*|*--help) echo release {release} is good;; *) exit 1;;");
    write_program(&net.root().join("next"), format!("#!/bin/sh\ncase \"$*\" in {cases} esac"));
}

fn programs_in(data: &Path) -> Vec<PathBuf> {
    let files = data.read_dir().unwrap().map(|it| it.unwrap().path());
    files.filter(|it| it.to_string_lossy().contains("headwater-release_")).collect()
}

struct Node<'a> {
    process: &'a Process,
    client: Client,
    folder: PathBuf,
}

/// Of all members, in order.
fn nodes(net: &Net) -> Vec<Node<'_>> {
    let machines = net.plan().members().flat_map(|it| net.plan().machines(it.id));
    let node = |id| Node {
        process: net.machine(id),
        client: net.machine_client(id).unwrap(),
        folder: net.machine_folder(id),
    };
    machines.map(|it| node(it.machine_id())).collect()
}

impl Node<'_> {
    fn stage(&self, net: &Net) {
        run(&self.folder, &format!("upgrade stage {}/next", net.root().display()));
    }

    fn copy_program_of(&self, other: &Self) {
        let program = programs_in(&other.data()).remove(0);
        std::fs::hard_link(&program, self.data().join(program.file_name().unwrap())).unwrap();
    }

    fn data(&self) -> PathBuf {
        self.folder.join("data")
    }

    async fn until(&self, is_so: impl Fn(&NodeStatus) -> bool) {
        let probe = || async {
            let status = self.client.status().await?;
            anyhow::ensure!(is_so(&status), "it runs {} with {:?}", status.release, status.upgrade);
            Ok(())
        };
        wait_for(Some(self.process), probe).await.unwrap();
    }

    async fn waits_for(&self, members: &[usize], obstacle: &str) {
        let is_so = |it: &headwater_client::api::UpgradeStatus| {
            it.waiting_for == members
                && it.obstacle.as_deref().unwrap_or_default().contains(obstacle)
        };
        self.until(|it| it.upgrade.as_ref().is_some_and(is_so)).await;
    }

    async fn runs(&self, release: &str) {
        self.until(|it| it.release == release).await;
    }

    fn restart(&self, meanwhile: impl FnOnce()) {
        self.process.kill();
        meanwhile();
        self.process.start().unwrap();
    }
}

#[tokio::test]
async fn a_program_that_fails_its_check_is_not_staged() {
    let net = Net::funded(spec(2)).await;
    let node = &nodes(&net)[0];
    for (contents, why) in [
        ("#!/bin/sh\necho 'no such setting' >&2; exit 1", "no such setting"),
        ("#!/bin/sh\necho hello", "does not name a release"),
        ("#!/bin/sh\necho release 0.1.0+1 is old", "not later than"),
        ("\x7fELF for another machine", "nothing was staged"),
    ] {
        write_program(&node.folder.join("bad"), contents);
        assert_fails(&node.folder, "upgrade stage bad", why);
    }
    assert_fails(&node.folder, "upgrade stage missing", "cannot read missing");
    assert_fails(&node.folder, "upgrade take-back", "no release is staged");
    assert_eq!(programs_in(&node.data()), [] as [PathBuf; 0]);

    // The real check, against the data folder of another head.
    run(&node.folder, "upgrade check");
    let other = Net::lay_out(headwater_devnet::Plan::new(spec(2)).unwrap());
    let _ = std::fs::remove_dir(other.data_folder(member(0)));
    std::os::unix::fs::symlink(node.data(), other.data_folder(member(0))).unwrap();
    assert_fails(&other.folder(member(0)), "upgrade check", "`data`");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_that_waited_for_a_lost_member_is_agreed_by_those_who_stay() {
    let net = Net::funded(spec(3)).await;
    let (release, nodes) = (build_next(&net), nodes(&net));
    nodes[1].process.kill();
    nodes[0].stage(&net);
    nodes[0].waits_for(&[1, 2], "").await;
    net.stay(&[1]).await.unwrap();
    nodes[0].waits_for(&[1], "").await;
    nodes[2].stage(&net);
    for node in [&nodes[0], &nodes[2]] {
        node.runs(&release).await;
    }
    net.wait_until_saving(member(2)).await.unwrap();
    net.send(2, 0, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn processes_that_this_release_has_started_need_no_restart_before_a_stay() {
    let net = Net::funded(headwater_devnet::Spec { towers: true, ..spec(3) }).await;
    let (release, nodes) = (build_next(&net), nodes(&net));
    for node in &nodes {
        let kit = node.folder.join("tower").join(headwater_files::KIT_FILE);
        wait_for(None, || async { Ok(kit.metadata()?) }).await.unwrap();
        let next = net.root().join("next");
        run(&node.folder, &format!("upgrade stage {} tower --fuel-key tower.key", next.display()));
        node.stage(&net);
    }
    for (node, tower) in nodes.iter().zip(net.towers()) {
        node.runs(&release).await;
        wait_for_log(tower, "goes over to it").await;
    }
    net.send(0, 1, 1).await;
    nodes[2].process.kill();
    net.stay(&[2]).await.unwrap();
    net.send(0, 1, 1).await;
}

#[tokio::test]
async fn all_go_over_once_the_last_node_and_watchtower_have_staged() {
    let mut spec = spec(3);
    spec.groups.insert(member(2));
    let (net, tower) = with_watchtower(spec).await;
    let (release, nodes) = (build_next(&net), nodes(&net));
    let ids =
        || Vec::from_iter(nodes.iter().map(|it| it.process).chain([&tower]).map(Process::pid));
    let before = ids();

    nodes[0].stage(&net);
    nodes[0].waits_for(&[1, 2], "").await;
    nodes[1].copy_program_of(&nodes[0]);
    nodes[1].waits_for(&[1, 2], "another fuel key").await;
    nodes[1..3].iter().for_each(|it| it.stage(&net));
    nodes[3].copy_program_of(&nodes[2]);
    nodes[1].waits_for(&[1, 2], "watchtower").await;
    nodes[3].waits_for(&[1, 2], "it is not staged at node").await;
    run(&nodes[0].folder, "upgrade take-back");
    nodes[0].until(|it| it.upgrade.is_none()).await;
    nodes[4].copy_program_of(&nodes[2]);
    run(
        &nodes[1].folder,
        &format!("upgrade stage {}/next tower --fuel-key tower.key", net.root().display()),
    );
    nodes[1].waits_for(&[0], "").await;
    assert_eq!(at(&net, 1, "status").unwrap()["upgrade"]["release"], *release);
    nodes[1].until(|it| it.upgrade_in_words().unwrap().contains("is staged. It waits for")).await;
    net.send(0, 1, 1).await;

    nodes[0].stage(&net);
    wait_for_log(nodes[0].process, "goes over to it").await;
    let began = Instant::now();
    for node in &nodes {
        node.runs(&release).await;
    }
    net.wait_until_all_saving().await.unwrap();
    net.send(2, 1, 1).await;
    println!("the head stalled for {:?}", began.elapsed());
    wait_for_log(&tower, "goes over to it").await;
    assert_eq!(ids(), before);
    assert_fails(&nodes[0].folder, "upgrade take-back", "every member has agreed");

    // Each crashes before it has written the agreement, and then after.
    for node in &nodes[1..3] {
        node.restart(|| std::fs::remove_file(node.data().join(AGREEMENT)).unwrap());
        node.runs(&release).await;
        node.restart(|| ());
        node.runs(&release).await;
    }
    tower.kill();
    let towers = nodes[1].folder.join("tower").join(AGREEMENT);
    nodes[1].restart(|| std::fs::remove_file(&towers).unwrap());
    tower.start().unwrap();
    wait_for(Some(&tower), || async { Ok(towers.metadata()?) }).await.unwrap();
    net.wait_until_all_saving().await.unwrap();
    net.send(1, 0, 1).await;
}

#[tokio::test]
async fn a_node_that_crashes_all_through_an_upgrade_comes_back_and_contests() {
    let net = Net::funded(spec(2)).await;
    let (release, nodes) = (build_next(&net), nodes(&net));
    nodes[0].client.exit_kit().await.unwrap().write(&net.root().join("stale.json")).unwrap();
    net.send(0, 1, 5).await;
    nodes[0].stage(&net);
    nodes[1].stage(&net);
    // It lives a little longer each time, so the kills fall on every step until it is through.
    let mut life = Duration::from_millis(20);
    while !nodes[1].client.status().await.is_ok_and(|it| it.release == release) {
        nodes[1].restart(|| ());
        tokio::time::sleep(life).await;
        life = life.mul_f64(1.25);
        assert!(life < Duration::from_secs(30), "it never gets through");
    }
    nodes[0].runs(&release).await;
    net.wait_until_all_saving().await.unwrap();
    net.send(0, 1, 2).await;

    // With no peer to ask, and then with a damaged program too.
    nodes[0].process.kill();
    nodes[1].restart(|| ());
    nodes[1].runs(&release).await;
    nodes[1].restart(|| write_program(&programs_in(&nodes[1].data())[0], "damaged"));
    nodes[1].runs(&headwater_node::release().to_string()).await;
    nodes[1].waits_for(&[0, 1], "damaged").await;
    close_with_stale_kit(&net, 7).await;
}

/// Member 0 does, and must get none of what it has `paid` since.
async fn close_with_stale_kit(net: &Net, paid: u64) {
    let (kit, ledger) = (net.root().join("stale.json"), net.plan().ledger_url());
    let exit = format!(
        "exit {} --key head.key --fuel-key fuel.key --ledger {ledger} --yes --least-snapshot 0",
        kit.display()
    );
    assert_eq!(text(&run(&net.folder(member(0)), &exit)["amount"]), (DEPOSIT - paid).to_string());
    let owner = Address::owner_only(net.address(member(1)).owner);
    let got = net.ledger_client().all_entries(&owner, Default::default()).await.unwrap();
    assert!(got.iter().any(|it| it.entry.amount == DEPOSIT + paid), "{got:?}");
}

#[tokio::test]
async fn the_old_release_contests_if_the_new_one_passes_its_check_and_never_starts() {
    let net = Net::funded(spec(2)).await;
    let nodes = nodes(&net);
    nodes[0].client.exit_kit().await.unwrap().write(&net.root().join("stale.json")).unwrap();
    net.send(0, 1, 5).await;
    build_dud(&net, "99.0.0+9");
    nodes.iter().for_each(|node| node.stage(&net));
    let process = nodes[1].process;
    let supervise = || async {
        process.exit_status().map(|_| process.start()).transpose()?;
        anyhow::ensure!(process.log_tail().contains("keeps failing to start"));
        Ok(())
    };
    wait_for(None, supervise).await.unwrap();
    nodes[0].process.kill();
    close_with_stale_kit(&net, 5).await;
}

#[tokio::test]
async fn a_group_outlasts_a_node_that_dies_in_the_switch() {
    let mut spec = spec(2);
    spec.groups.insert(member(1));
    let net = Net::funded(spec).await;
    let (release, nodes) = (build_next(&net), nodes(&net));
    [0, 2].into_iter().for_each(|node| nodes[node].stage(&net));
    nodes[3].copy_program_of(&nodes[2]);
    build_dud(&net, &release);
    nodes[1].stage(&net);
    for node in [0, 2, 3] {
        nodes[node].runs(&release).await;
    }
    net.send(0, 1, 1).await;
    assert!(nodes[1].process.exit_status().is_some());
}
