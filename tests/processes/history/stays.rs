//! An object store holds the history of several lives.

use headwater_format::SecretKey;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_new_disk_gets_two_lives_from_the_store_which_is_an_archive_of_both() {
    let mut pair = Pair::start(store_in).await;
    let owner = Address::owner_only(SecretKey::generate().public());
    pair.net.pay(member(1), Output::new(777, owner)).await.unwrap();
    pair.trade_until(|pair| pair.has_first(0, ".stored")).await;
    pair.net.stay(&[]).await.unwrap();
    pair.assert_restored_from_store().await;
    pair.trade(5).await;

    let (at, stored) = (pair.net.folder(member(0)), stored_folder(&pair.net));
    let ledger = format!("--ledger {}", pair.net.plan().ledger_url());
    assert_eq!(run(&at, &format!("balance --on-ledger {owner} {ledger}"))["amount"], "777");
    let manifest = pair.net.client(member(0)).unwrap().newest_manifest().await.unwrap();
    let json = serde_json::to_vec(&manifest.on_its_word()).unwrap();
    std::fs::write(at.join("newest.json"), json).unwrap();
    let verify = format!("archive verify {} --manifest newest.json", stored.display());
    assert_eq!(run(&at, &verify)["replayed"], true);
    assert!(!stored.join("settlement.json").exists());
    wait_for_history(&pair.net, 0, |it| it.troubles.is_empty() && it.missing_snapshots == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn history_of_an_earlier_life_expires_once_its_pages_are_paid() {
    let mut pair = Pair::start(|folder| store_in(folder) + "keep_days = 1e-8\n").await;
    let owner = Address::owner_only(SecretKey::generate().public());
    pair.net.pay(member(1), Output::new(777, owner)).await.unwrap();
    pair.outgrow_the_logs().await;
    let last = pair.net.client(member(0)).unwrap().latest_snapshot().await.unwrap().number();
    pair.net.stay(&[]).await.unwrap();

    let stored = stored_folder(&pair.net);
    let is_old = |path: &PathBuf| name(path)[..12].parse::<u64>().unwrap() <= last;
    pair.trade_until(|_| newest_in(&stored, ".part") > last + 65).await;
    pair.trade_until(|_| !files_in(&stored, ".part").iter().any(is_old)).await;
    let paid = format!("balance --on-ledger {owner} --ledger {}", pair.net.plan().ledger_url());
    assert_eq!(run(pair.net.root(), &paid)["amount"], "777");
    replace_disk(&pair.net, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_volume_that_spans_one_stay_outlasts_the_next() {
    let mut pair = Pair::start(store_in).await;
    // The first transfer's receipt then needs only the first manifest.
    pair.trade(70).await;
    pair.net.stay(&[]).await.unwrap();
    pair.trade_until(|pair| pair.has_first(0, ".volume")).await;
    pair.net.stay(&[]).await.unwrap();
    pair.assert_restored_by_a_volume().await;
}
