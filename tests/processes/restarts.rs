//! Members that stop, crash or lose their disks, while the others keep paying.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use headwater_client::api::Condition;
use headwater_devnet::{Spec, wait_for};
use headwater_files::ExitKit;
use headwater_format::{Answer, Asset, Certificate, Output};
use headwater_store::RealDisk;

use crate::support::*;

const MEMBERS: usize = 3;

/// Each member keeps paying the next while `faults` runs. Then every payment must have counted
/// exactly once, at every member.
async fn pay_through(spec: Spec, faults: impl AsyncFnOnce(&Net)) {
    let net = &Net::funded(spec).await;
    let is_over = &Cell::new(false);
    let payers = join_all((0..MEMBERS).map(|from| async move {
        let payment = Output::new(1, net.address(member((from + 1) % MEMBERS)));
        let mut saved = Vec::new();
        while !is_over.get() {
            let transfer = wait_for(None, || net.prepare(member(from), payment.clone())).await;
            let transfer = transfer.unwrap();
            saved.push((transfer.id(), net.save(member(from), &transfer).await.unwrap()));
        }
        saved
    }));
    let faults = async {
        faults(net).await;
        is_over.set(true);
    };
    let (saved, ()) = tokio::join!(payers, faults);
    for number in 0..MEMBERS {
        let (sent, received) = (saved[number].len(), saved[(number + MEMBERS - 1) % MEMBERS].len());
        let balance = net.balance(member(number)).await.unwrap();
        assert_eq!(balance, DEPOSIT + received as u64 - sent as u64);
        let client = net.client(member(number)).unwrap();
        for &(id, snapshot) in saved.iter().filter_map(|saved| saved.last()) {
            assert_eq!(client.lookup(id).await.unwrap(), Answer::Saved { snapshot });
        }
    }
}

/// Returns once the member has taken part in several more snapshots.
async fn wait_for_progress(net: &Net, number: usize) {
    let is_saving = |it: &headwater_client::api::Status| it.condition == Condition::Saving;
    let from = net.wait_for_status(member(number), is_saving).await.saved;
    net.wait_for_status(member(number), |status| status.saved > from + 20).await;
}

#[tokio::test]
async fn members_restart_one_at_a_time_under_load() {
    pay_through(spec(MEMBERS), async |net| {
        for number in 0..MEMBERS {
            wait_for_progress(net, number).await;
            let saved = net.wait_for_status(member(number), |_| true).await.saved;
            net.member(member(number)).stop().await.unwrap();
            let kit = ExitKit::read(&net.data_folder(member(number)).join("exit-kit.json"));
            assert!(kit.unwrap().certificate.number() >= saved);
            net.member(member(number)).start().unwrap();
            wait_for_progress(net, number).await;
        }
    })
    .await;
}

#[tokio::test]
async fn all_members_lose_power_at_once() {
    pay_through(Spec { disk_faults: true, ..spec(MEMBERS) }, async |net| {
        for _ in 0..3 {
            wait_for_progress(net, 0).await;
            net.members().for_each(|(_, process)| process.kill());
            net.start_members().unwrap();
        }
        wait_for_progress(net, 0).await;
    })
    .await;
}

/// Each file's name, length and time.
fn listing(data: &Path) -> BTreeSet<(OsString, u64, SystemTime)> {
    let files = data.read_dir().unwrap().map(Result::unwrap);
    let known = files.filter_map(|it| Some((it.file_name(), it.metadata().ok()?)));
    known.map(|(name, it)| (name, it.len(), it.modified().unwrap())).collect()
}

/// Each start is killed a fifth later than the last, and so loses what it has not synced, until one has
/// recovered. The head's unit tests stop a start at each of its writes.
#[tokio::test]
async fn a_member_that_is_killed_all_through_its_start_is_guarded_once_at_every_moment() {
    let mut spec = Spec { disk_faults: true, ..spec(MEMBERS) };
    spec.terms.checkpoint_transfers = 2_000;
    pay_through(spec, async |net| {
        let (node, data) = (net.member(member(0)), net.data_folder(member(0)));
        let manifest = ExitKit::read(&data.join("exit-kit.json")).unwrap().manifest;
        net.wait_for_status(member(0), |status| status.saved > 250).await;
        let recoveries = || fs::read_to_string(node.log()).unwrap().matches("recovered at").count();
        node.kill();
        let (before, mut life) = (recoveries(), Duration::from_millis(1));
        while recoveries() < before + 2 {
            let saved = net.wait_for_status(member(1), |_| true).await.saved;
            let best = headwater_node::read_log(&data, &manifest, |_| {}).unwrap().best;
            assert!(best.unwrap().number() >= saved, "a guard could not contest after {life:?}");
            let untouched = listing(&data);
            node.start().unwrap();
            tokio::time::sleep(life).await;
            node.pause();
            match RealDisk::open(&data) {
                Ok(_lock) => assert!(listing(&data) == untouched, "it wrote with no lock"),
                Err(error) => assert_eq!(error.kind(), ErrorKind::ResourceBusy),
            }
            node.kill();
            life = life.mul_f64(1.2);
        }
        node.start().unwrap();
        wait_for_progress(net, 0).await;
    })
    .await;
}

#[tokio::test]
async fn a_member_whose_load_never_ends_still_contests_and_settles() {
    let net = Net::funded(spec(2)).await;
    let stale = net.client(member(1)).unwrap().latest_snapshot().await.unwrap();
    let (node, data) = (net.member(member(0)), net.data_folder(member(0)));
    let segments = || {
        listing(&data)
            .into_iter()
            .map(|it| it.0)
            .filter(|it| it.to_string_lossy().starts_with("log-"))
    };
    // The rounds so far are then in a segment that only the load reads.
    let first = data.join(segments().next().unwrap());
    node.stop().await.unwrap();
    node.start().unwrap();
    net.wait_until_all_saving().await.unwrap();
    net.send(1, 0, 500).await;
    net.members().for_each(|(_, process)| process.kill());
    fs::remove_file(&first).unwrap();
    // A link to itself fails every read, even root's.
    std::os::unix::fs::symlink(&first, &first).unwrap();
    node.start().unwrap();
    wait_for_log(node, "the state cannot be loaded just now").await;
    assert_contests(&net, stale).await;
}

#[tokio::test]
async fn a_member_comes_back_with_an_empty_disk() {
    let mut spec = spec(MEMBERS);
    // Also covers the threads of a large machine.
    spec.cores = Some(4);
    pay_through(spec, async |net| {
        wait_for_progress(net, 1).await;
        net.member(member(1)).kill();
        fs::remove_dir_all(net.data_folder(member(1))).unwrap();
        net.member(member(1)).start().unwrap();
        wait_for_progress(net, 1).await;
    })
    .await;
}

#[tokio::test]
async fn a_member_that_cannot_open_its_store_still_contests_and_settles() {
    let net = Net::funded(spec(2)).await;
    let stale = net.client(member(1)).unwrap().latest_snapshot().await.unwrap();
    net.send(1, 0, 500).await;
    net.member(member(1)).kill();
    net.member(member(0)).stop().await.unwrap();
    // A folder in place of each of the store's files fails every read, also for root.
    for file in net.data_folder(member(0)).read_dir().unwrap().map(|file| file.unwrap().path()) {
        if !file.ends_with("exit-kit.json") && !file.is_dir() {
            fs::remove_file(&file).unwrap();
            fs::create_dir(&file).unwrap();
        }
    }
    net.member(member(0)).start().unwrap();
    wait_for_log(net.member(member(0)), "only contests and settles").await;
    assert_contests(&net, stale).await;
}

/// Member 1 closes on a snapshot from before it paid member 0 500 coins.
async fn assert_contests(net: &Net, stale: Certificate) {
    let payout = headwater_format::EntryId::of_member_payout(stale.header.head, 0, Asset::COIN);
    net.close_with(member(1), stale).await.unwrap();
    let find =
        || async { anyhow::Context::context(net.ledger_client().entry(payout).await?, "unpaid") };
    let paid = wait_for(Some(net.member(member(0))), find).await.unwrap();
    assert_eq!(paid.entry.amount, DEPOSIT + 500);
}
