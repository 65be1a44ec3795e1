//! History with a piece missing or damaged, and what is still served of it.

use std::fs;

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
