//! An index that has moved to the object store.

use headwater_format::{Refusal, TransferId};

use super::*;

impl Pair {
    /// Only the store then has the first transfer, and the new disk never fetches its part whole.
    pub(super) async fn assert_restored_by_a_volume(&mut self) {
        self.trade_until(|pair| pair.has_first(0, ".volume")).await;
        self.store_all_that_the_logs_lack().await;
        self.lose_all_but_the_store();
        self.assert_remembers(0).await;
        wait_for_history(&self.net, 0, |it| it.missing_snapshots == 0 && it.troubles.is_empty())
            .await;
        let kept = [".volume", ".stored", ".part"].map(|suffix| self.has_first(0, suffix));
        assert_eq!(kept, [true, false, false]);
    }
}

#[tokio::test]
async fn a_new_disk_answers_from_a_volume_and_fills_in_its_peer_from_it() {
    let mut pair = Pair::start(store_in).await;
    pair.assert_restored_by_a_volume().await;
    pair.assert_remembers(1).await;

    // The peer now stands in for all that the store loses.
    let (net, stored) = (&pair.net, stored_folder(&pair.net));
    net.member(member(0)).kill();
    std::fs::remove_dir_all(stored.join("index")).unwrap();
    let first = files_in(&stored, ".part").into_iter().find(|path| starts_at_1(path));
    std::fs::remove_file(first.unwrap()).unwrap();
    net.member(member(0)).start().unwrap();
    pair.assert_remembers(0).await;
}

#[tokio::test]
async fn no_answer_is_wrong_while_a_volume_is_away_or_damaged() {
    let mut pair = Pair::start(store_in).await;
    pair.assert_restored_by_a_volume().await;
    pair.assert_remembers(1).await;
    let mount = stores::unmount(&pair.net);
    pair.restart();
    pair.net.wait_until_all_saving().await.unwrap();
    let (client, transfer) = (pair.net.client(member(0)).unwrap(), &pair.first.0);
    // The peer's receipt stands in for the store.
    let saved = Answer::Saved { snapshot: pair.first.1 };
    let ask = || async {
        let resent = client.submit(&encode(transfer), Duration::from_secs(10)).await?;
        let answers = [resent, client.lookup(transfer.id()).await?];
        let is_wrong = |it| matches!(it, Answer::Rejected(_) | Answer::Unknown | Answer::Forgotten);
        assert!(!answers.into_iter().any(is_wrong), "{answers:?}");
        ensure!(answers == [saved; 2], "{answers:?}");
        Ok(())
    };
    wait_for(Some(pair.net.member(member(0))), ask).await.unwrap();
    let stranger = client.lookup(TransferId([8; 32])).await.unwrap();
    assert_eq!(stranger, Answer::Refused(Refusal::NotHereYet));

    pair.net.member(member(0)).kill();
    mount();
    for volume in files_in(&stored_folder(&pair.net).join("index"), "") {
        for piece in files_in(&volume, "") {
            let bytes = std::fs::read(&piece).unwrap();
            std::fs::write(piece, vec![0; bytes.len()]).unwrap();
        }
    }
    pair.net.member(member(0)).start().unwrap();
    pair.assert_remembers(0).await;
    assert_eq!(client.status().await.unwrap().member.history_from, 1);
}

#[tokio::test]
async fn a_peer_stands_in_for_a_volume_from_before_a_change_of_keys() {
    let mut pair = Pair::start(store_in).await;
    pair.assert_restored_by_a_volume().await;
    pair.assert_remembers(1).await;
    crate::amending::replace_keys_of_member_1(&pair.net).await;
    drop(stores::unmount(&pair.net));
    pair.restart();
    let (client, (transfer, snapshot)) = (pair.net.client(member(0)).unwrap(), &pair.first);
    let ask = || async {
        let answer = client.lookup(transfer.id()).await?;
        ensure!(answer == Answer::Saved { snapshot: *snapshot }, "{answer:?}");
        Ok(())
    };
    wait_for(Some(pair.net.member(member(0))), ask).await.unwrap();
}

#[tokio::test]
#[ignore = "needs SeaweedFS's `weed` on the PATH; `scripts/test s3` runs it"]
async fn a_real_s3_server_keeps_a_volume() {
    let folder = tempfile::tempdir().unwrap();
    let (_server, port) = start_seaweed(folder.path()).await;
    Pair::start(|at| s3_at(port, at)).await.assert_restored_by_a_volume().await;
}

#[tokio::test]
async fn an_old_statement_opens_from_a_kept_balance() {
    let mut pair = Pair::start(store_in).await;
    let (client, own) = (pair.net.client(member(0)).unwrap(), pair.net.address(member(0)));
    pair.trade(700).await;
    let from = client.barrier().await.unwrap();
    let kept = loop {
        pair.trade(100).await;
        let now = client.barrier().await.unwrap();
        let kept = client.kept_balance(&own, false, Some(from)).await.unwrap();
        assert!(now < from + 5000, "it keeps no balances");
        if kept.snapshot < now {
            break kept;
        }
    };
    assert_eq!(kept.amount, DEPOSIT - 1 - PAYEES);
    // Then the empty head is nearer than the present.
    pair.trade(kept.snapshot as usize).await;
    pair.net.send(1, 0, 7).await;
    let (at, url) = (pair.net.folder(member(0)), pair.net.plan().member(member(0)).api_url());
    let period = format!("--from {} --to {}", kept.snapshot - 9, kept.snapshot - 8);
    let statement = run(
        &at,
        &format!(
            "statement --owner {} {period} --url {url} --token-file token --own-member",
            own.owner
        ),
    );
    assert_eq!(statement["basis"], "member");
    assert_eq!(statement["opening"]["others_balance"], PAYEES.to_string());
}
