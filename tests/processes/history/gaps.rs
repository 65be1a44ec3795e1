//! History with a piece missing or damaged, and what is still served of it.

use std::{fs, sync::Arc};

use headwater_client::api::SnapshotsQuery;
use headwater_store::{PartName, ReadOnlyDisk};

use super::*;

#[tokio::test]
async fn a_new_disk_serves_the_stored_parts_below_a_gap_and_archives_those_above() {
    let mut pair = Pair::start(store_in).await;
    pair.trade_until(|pair| pair.left().len() >= 4).await;
    pair.store_all_that_the_logs_lack().await;
    pair.net.member(member(0)).kill();
    fs::remove_file(stored_folder(&pair.net).join(&pair.left()[2])).unwrap();
    pair.lose_all_but_the_store();

    let (net, (transfer, snapshot)) = (&pair.net, &pair.first);
    let client = net.client(member(0)).unwrap();
    let first = net.wait_for_status(member(0), |it| it.history_from > 1).await.history_from;
    let is_served = || async {
        let answer = client.lookup(transfer.id()).await?;
        assert_ne!(answer, Answer::Forgotten);
        ensure!(answer == Answer::Saved { snapshot: *snapshot }, "{answer:?}");
        Ok(client.receipt(transfer.id()).await?)
    };
    let receipt = wait_for(Some(net.member(member(0))), is_served).await.unwrap();
    assert_eq!(receipt.verify(&net.plan().manifests[0], None), Ok(*snapshot));
    pair.wait_for_trouble("are lost").await;

    net.wait_until_all_saving().await.unwrap();
    let node = format!("--url {} --token-file token", net.plan().member(member(0)).api_url());
    assert_eq!(run(&net.folder(member(0)), &format!("archive save books {node}"))["first"], first);
}

/// The store has only what the node got there by itself. Where the peer's log no longer reaches back to
/// that, the rounds between are destroyed, and the member must say so and serve all the others.
#[tokio::test]
async fn disks_that_are_lost_in_the_midst_of_trading_cost_only_the_rounds_that_nobody_has() {
    for is_store_behind in [false, true] {
        let mut pair = Pair::start(store_in).await;
        pair.trade_until(|pair| pair.left().len() >= 2).await;
        let (left, stored) = (pair.left(), stored_folder(&pair.net));
        pair.store_all_that_the_logs_lack().await;
        let early = files_in(&stored, ".part");
        pair.trade(if is_store_behind { 1200 } else { 300 }).await;
        for (name, is_cut) in [(&left[0], true), (&left[1], false)] {
            pair.net.members().for_each(|(_, process)| process.kill());
            let late = files_in(&stored, ".part").into_iter().filter(|it| !early.contains(it));
            late.filter(|_| is_store_behind).for_each(|path| fs::remove_file(path).unwrap());
            let whole_from = pair.whole_from();
            assert!(whole_from > 1 || !is_store_behind);

            let (object, bytes) = (stored.join(name), fs::read(stored.join(name)).unwrap());
            match is_cut {
                true => fs::write(&object, &bytes[..bytes.len() / 2]).unwrap(),
                false => fs::remove_file(&object).unwrap(),
            }
            pair.lose_all_but_the_store();
            pair.wait_for_trouble("it lacks snapshots").await;
            fs::write(object, bytes).unwrap();
            pair.net.wait_for_status(member(0), |it| it.history_from == whole_from).await;
            if whole_from == 1 {
                pair.assert_remembers(0).await;
                wait_for_history(&pair.net, 0, |history| history.troubles.is_empty()).await;
            } else {
                pair.assert_has_receipt().await;
                pair.assert_serves(name).await;
                pair.wait_for_trouble(&format!("to {} are lost", whole_from - 1)).await;
            }
        }
    }
}

impl Pair {
    /// Of a member that is stopped.
    fn log_start(&self, index: usize) -> u64 {
        let disk = Arc::new(ReadOnlyDisk::new(&self.net.data_folder(member(index))));
        let head = self.net.plan().manifests[0].head_id();
        headwater_store::open(disk, head, Default::default()).unwrap().1.rounds().start
    }

    /// The snapshot from which the store and the stopped peer's log have every round between them.
    fn whole_from(&self) -> u64 {
        let mut first = self.log_start(1);
        let stored = files_in(&stored_folder(&self.net), ".part");
        let stored: Vec<_> =
            stored.iter().map(|it| PartName::parse(name(it)).unwrap().rounds()).collect();
        while let Some(rounds) = stored.iter().find(|rounds| rounds.contains(&(first - 1))) {
            first = rounds.start;
        }
        first
    }

    /// Member 0 gives every round of that part in the end.
    async fn assert_serves(&self, part: &str) {
        let client = self.net.client(member(0)).unwrap();
        for number in PartName::parse(part).unwrap().rounds() {
            let is_served = || async {
                let query =
                    SnapshotsQuery { after: Some(number - 1), limit: Some(1), wait_ms: None };
                ensure!(
                    client
                        .rounds(query)
                        .await?
                        .first()
                        .is_some_and(|it| it.header.number == number)
                );
                Ok(())
            };
            wait_for(Some(self.net.member(member(0))), is_served).await.unwrap();
        }
    }

    async fn assert_has_receipt(&self) {
        let (net, (transfer, snapshot)) = (&self.net, &self.first);
        let client = net.client(member(0)).unwrap();
        let is_served = || async {
            for answer in [
                client.lookup(transfer.id()).await?,
                client.submit(&encode(transfer), Duration::from_secs(10)).await?,
            ] {
                assert!(!matches!(answer, Answer::Rejected(_)), "{answer:?}");
                ensure!(answer == Answer::Saved { snapshot: *snapshot }, "{answer:?}");
            }
            Ok(client.receipt(transfer.id()).await?)
        };
        let receipt = wait_for(Some(net.member(member(0))), is_served).await.unwrap();
        assert_eq!(receipt.verify(&net.plan().manifests[0], None), Ok(*snapshot));
        let feed = client.payments(&net.address(member(1)), &Default::default()).await;
        assert_eq!(feed.unwrap_err().code(), Some(ErrorCode::Pruned), "it skips no gap");
    }
}

#[tokio::test]
async fn a_loss_of_the_oldest_object_is_still_named_after_a_restart() {
    let mut pair = Pair::start(store_in).await;
    pair.outgrow_the_logs().await;
    pair.trade_until(|pair| pair.left().len() >= 2).await;
    let net = &pair.net;
    net.members().for_each(|(_, process)| process.kill());
    fs::remove_file(stored_folder(net).join(&pair.left()[0])).unwrap();
    fs::remove_dir_all(net.data_folder(member(1)).join("history")).unwrap();
    net.members().for_each(|(_, process)| process.start().unwrap());
    net.wait_for_status(member(0), |it| it.history_from > 1).await;
    for _ in 0..2 {
        pair.wait_for_trouble("that it has lost").await;
        pair.restart();
    }
}

#[tokio::test]
async fn damage_that_no_read_or_listing_meets_is_found_and_mended() {
    let mut pair = Pair::start(store_in).await;
    pair.trade_until(|pair| !pair.left().is_empty()).await;
    pair.net.member(member(0)).kill();
    let object = stored_folder(&pair.net).join(&pair.left()[0]);
    let sound = fs::read(&object).unwrap();
    let mut damaged = sound.clone();
    damaged[sound.len() - 10] ^= 1;
    fs::write(&object, damaged).unwrap();
    pair.net.member(member(0)).start().unwrap();
    pair.until(|| fs::read(&object).is_ok_and(|bytes| bytes == sound)).await;
}

#[tokio::test]
async fn segments_that_were_set_aside_fill_a_hole_with_no_peer() {
    let mut pair = Pair::start(|_| String::new()).await;
    let data = pair.net.data_folder(member(0));
    let keep_all = || {
        for path in files_in(&data, "").iter().filter(|path| name(path).starts_with("log-")) {
            // It may have been reused meanwhile, long after its last copy.
            if let Ok(bytes) = fs::read(path) {
                fs::write(data.join(format!("aside-{}", name(path))), bytes).unwrap();
            }
        }
    };
    pair.trade_until(|pair| {
        keep_all();
        pair.is_log_cut(0)
    })
    .await;
    pair.net.members().for_each(|(_, process)| process.kill());
    keep_all();
    assert!(pair.log_start(0) > 1);
    fs::remove_dir_all(data.join("history")).unwrap();
    pair.restart();
    pair.until(|| pair.has_first(0, ".part")).await;
}
