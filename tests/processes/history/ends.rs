//! What a store's folder shows of the newest rounds: all that was saved, and no more.

use headwater_files::{
    ExitKit, SETTLED_MS_FILE, SETTLEMENT_FILE, Settlement, pretty_json, read_json,
};
use headwater_reconcile::{Archive, verify};

use super::*;
use crate::ledger_path::{Passes, put_behind_gateway};

async fn wait_until_stored(pair: &Pair, last: u64) {
    let stored = stored_folder(&pair.net);
    let reach = || Some(*Archive::open(&stored).ok()?.snapshots()?.end());
    pair.until(|| reach() == Some(last)).await;
}

#[tokio::test]
async fn the_store_gets_the_last_snapshots_of_a_settled_head() {
    let pair = Pair::start(store_in).await;
    let client = pair.net.client(member(0)).unwrap();
    client.close(pair.net.plan().manifests[0].head_id()).await.unwrap();
    let settled =
        pair.net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
    wait_until_stored(&pair, settled.saved).await;
}

#[tokio::test]
async fn the_store_shows_no_round_that_was_certified_and_never_saved() {
    let mut pair = Pair::start(store_in).await;
    pair.trade(20).await;
    let transfers: Vec<_> = (0..200).map(|_| encode(&pair.next_transfer())).collect();
    let (net, client) = (&pair.net, pair.net.client(member(0)).unwrap());
    let (history, stored) = (net.data_folder(member(0)).join("history"), stored_folder(net));

    // With no lease, as its offers fail, member 1 signs and holds nothing.
    let gateway = put_behind_gateway(net).await.unwrap();
    gateway.send_replace(Passes::OnlyReads);
    net.member(member(1)).kill();
    net.member(member(1)).start().unwrap();
    net.wait_for_status(member(1), |it| it.ledger.as_ref().is_some_and(|it| it.offers_fail)).await;
    let saved = client.status().await.unwrap().member.saved;
    let certificate = client.snapshot(saved).await.unwrap();
    net.member(member(1)).pause();
    for transfer in &transfers {
        client.submit(transfer, Duration::from_millis(1)).await.unwrap();
    }
    net.member(member(1)).resume();
    pair.until(|| newest_in(&history, ".part") > saved).await;
    let unsaved = files_in(&history, ".part").into_iter().max().unwrap();

    net.members().for_each(|(_, process)| process.kill());
    let (at, manifest) = (net.folder(member(1)), net.plan().manifests[0].clone());
    ExitKit { manifest, certificate }.write(&at.join("kit.json")).unwrap();
    let keys = "--key head.key --fuel-key fuel.key --yes --least-snapshot 0";
    run(&at, &format!("exit kit.json {keys} --ledger {}", net.plan().ledger_url()));
    assert!(newest_in(&stored, ".part") <= saved);

    let undone = std::fs::read(&unsaved).unwrap();
    net.member(member(0)).start().unwrap();
    pair.until(|| [SETTLEMENT_FILE, SETTLED_MS_FILE].iter().all(|it| stored.join(it).exists()))
        .await;
    let settled_ms =
        net.ledger_client().settled_ms(net.plan().manifests[0].head_id()).await.unwrap();
    assert_eq!(settled_ms, read_json(&stored.join(SETTLED_MS_FILE)).ok());
    wait_until_stored(&pair, saved).await;

    // As a mate would that has yet to hear of the settlement.
    net.member(member(0)).kill();
    std::fs::write(stored.join(name(&unsaved)), undone).unwrap();
    assert!(newest_in(&stored, ".part") > saved);
    let verified = verify(&Archive::open(&stored).unwrap(), &net.plan().manifests[0]).unwrap();
    assert_eq!(verified.last, saved);
}

#[tokio::test]
async fn an_archive_ends_at_the_settlement_although_it_has_later_snapshots() {
    let mut pair = Pair::start(|_| String::new()).await;
    let settled = pair.first.1;
    let certificate = pair.net.client(member(0)).unwrap().snapshot(settled).await.unwrap();
    pair.trade(3).await;
    let (net, books) = (&pair.net, pair.net.folder(member(0)));
    let url = net.plan().member(member(0)).api_url();
    let save = format!("archive save books --url {url} --token-file token");
    assert!(run(&books, &save)["last"].as_u64() > Some(settled));

    net.members().for_each(|(_, process)| process.kill());
    let (at, manifest) = (net.folder(member(1)), net.plan().manifests[0].clone());
    ExitKit { manifest, certificate }.write(&at.join("kit.json")).unwrap();
    let keys = "--key head.key --fuel-key fuel.key --yes --least-snapshot 0";
    run(&at, &format!("exit kit.json {keys} --ledger {}", net.plan().ledger_url()));
    net.member(member(0)).start().unwrap();
    net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
    let save = format!("{save} --ledger {}", net.plan().ledger_url());
    assert_eq!(run(&books, &save)["last"], settled);
    let archive = Archive::open(&books.join("books")).unwrap();
    assert_eq!(*archive.snapshots().unwrap().end(), settled);
    assert!(archive.rounds_after(settled).unwrap().is_empty());
}

/// This member has yet to hear of the settlement, or the one that told of it lied.
#[tokio::test]
async fn an_archive_takes_nothing_past_its_settlement_and_says_so() {
    let mut pair = Pair::start(|_| String::new()).await;
    let certificate = pair.net.client(member(0)).unwrap().snapshot(pair.first.1).await.unwrap();
    pair.trade(3).await;
    let (folder, url) = (pair.net.folder(member(0)), pair.net.plan().member(member(0)).api_url());
    let save = format!("archive save books --url {url} --token-file token");
    run(&folder, &save);
    let (books, settlement) = (folder.join("books"), pretty_json(&Settlement { certificate }));
    std::fs::write(books.join(SETTLEMENT_FILE), settlement).unwrap();
    let parts = files_in(&books, ".part");
    assert_fails(&folder, &save, SETTLEMENT_FILE);
    assert_eq!(files_in(&books, ".part"), parts);

    std::fs::remove_file(books.join(SETTLEMENT_FILE)).unwrap();
    assert!(run(&folder, &save)["last"].as_u64() > Some(pair.first.1));
}

#[tokio::test]
async fn a_folder_that_nobody_has_filled_since_an_amendment_opens_after_the_settlement() {
    let table = |folder: &Path, machine| match machine {
        0 => store_in(folder) + "keep_days = 30\n",
        _ => String::new(),
    };
    let pair = Pair::start_in(Spec { groups: [member(0)].into(), ..spec(2) }, table).await;
    let (net, first) = (&pair.net, &pair.net.plan().manifests[0]);
    // With `keep_days`, each node fills a folder of its own. The shared one is from before that.
    let shared = stored_folder(net);
    std::fs::create_dir_all(&shared).unwrap();
    headwater_files::write_manifest(&shared.join("manifest.json"), first).unwrap();

    crate::amending::replace_keys_of_member_1(net).await;
    net.client(member(1)).unwrap().close(first.head_id()).await.unwrap();
    pair.until(|| shared.join(SETTLEMENT_FILE).exists()).await;
    assert_eq!(Archive::open(&shared).unwrap().manifest().edition(), 1);
}
