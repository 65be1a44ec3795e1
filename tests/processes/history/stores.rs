//! Stores that go away, come late, lose objects, or are shared by a group.

use std::fs;

use headwater_files::{ExitKit, KIT_FILE};
use headwater_format::Certificate;

use super::*;

impl Pair {
    pub(super) async fn until(&self, is_so: impl Fn() -> bool) {
        let check = || async { is_so().then_some(()).context("it is not so yet") };
        wait_for(Some(self.net.member(member(0))), check).await.unwrap();
    }

    pub(super) fn restart(&self) {
        self.net.member(member(0)).kill();
        self.net.member(member(0)).start().unwrap();
    }

    /// The names of member 0's parts that have left its disk.
    pub(super) fn left(&self) -> Vec<String> {
        let stored = files_in(&self.net.data_folder(member(0)).join("history"), ".stored");
        let parts = stored.iter().map(|path| path.with_extension("part"));
        let mut left: Vec<_> = parts.filter(|it| !it.exists()).map(|it| name(&it).into()).collect();
        left.sort();
        left
    }

    pub(super) async fn wait_for_trouble(&self, what: &str) {
        wait_for_history(&self.net, 0, |it| it.troubles.iter().any(|it| it.contains(what))).await;
    }
}

/// Leaves an empty folder in the store's place, and returns what puts the store back.
pub(super) fn unmount(net: &Net) -> impl FnOnce() + use<> {
    let [store, away] = ["store", "away"].map(|name| net.folder(member(0)).join(name));
    fs::rename(&store, &away).and_then(|()| fs::create_dir(&store)).unwrap();
    move || fs::remove_dir_all(&store).and_then(|()| fs::rename(away, store)).unwrap()
}

#[tokio::test]
async fn nothing_leaves_the_disk_for_a_bare_mount_point_or_another_store() {
    let mut pair = Pair::start(store_in).await;
    pair.trade_until(|pair| !pair.left().is_empty()).await;
    let mount = unmount(&pair.net);
    pair.trade(300).await;
    pair.wait_for_trouble("not the store").await;
    let left = pair.left();
    pair.restart();
    pair.trade(600).await;
    pair.wait_for_trouble("not the store").await;
    assert_eq!((pair.left(), files_in(&stored_folder(&pair.net), ".part")), (left.clone(), vec![]));
    mount();
    pair.until(|| pair.left().len() > left.len()).await;
    assert!(pair.left().iter().all(|name| stored_folder(&pair.net).join(name).exists()));

    // The operator says that the store is lost, and a peer sends all again.
    drop(unmount(&pair.net));
    let marker = files_in(&pair.net.data_folder(member(0)).join("history"), "");
    let marker = marker.iter().map(|it| name(it)).find(|it| it.starts_with("store-")).unwrap();
    let stored = stored_folder(&pair.net);
    fs::create_dir_all(&stored).and_then(|()| fs::write(stored.join(marker), "")).unwrap();
    pair.restart();
    pair.until(|| files_in(&stored, ".part").iter().any(|path| starts_at_1(path))).await;
    pair.assert_remembers(0).await;
}

#[tokio::test]
async fn a_stored_transfer_is_found_with_no_peer() {
    let mut pair = Pair::start(store_in).await;
    pair.outgrow_the_logs().await;
    pair.trade_until(|pair| pair.has_first(0, ".stored") && !pair.has_first(0, ".part")).await;
    pair.net.member(member(1)).kill();
    // It then has none of that part in memory.
    pair.restart();
    let (client, (transfer, snapshot)) = (pair.net.client(member(0)).unwrap(), &pair.first);
    pair.net.wait_for_status(member(0), |it| it.saved > *snapshot).await;
    let ask = || async {
        let answer = client.lookup(transfer.id()).await.unwrap();
        answer.is_final().then_some(answer).context("the store is slow")
    };
    assert_eq!(wait_for(None, ask).await.unwrap(), Answer::Saved { snapshot: *snapshot });
}

/// Returns the number of the snapshot that it settled on, with both nodes stopped.
async fn settled_before_the_log() -> (Pair, u64) {
    let mut pair = Pair::start(store_in).await;
    let old = pair.net.client(member(0)).unwrap().latest_snapshot().await.unwrap();
    assert!(has_first_in_a_segment(&pair));
    pair.outgrow_the_logs().await;
    pair.trade_until(|pair| pair.has_first(0, ".stored") && !pair.has_first(0, ".part")).await;
    // The node would salvage the final rounds from segments that are cut, but not yet reused.
    pair.trade_until(|pair| !has_first_in_a_segment(pair)).await;
    exit_on(&pair.net, &old);
    (pair, old.number())
}

fn has_first_in_a_segment(pair: &Pair) -> bool {
    let first = encode(&pair.first.0);
    let is_segment = |path: &PathBuf| name(path).starts_with("log-");
    let mut segments =
        files_in(&pair.net.data_folder(member(0)), "").into_iter().filter(is_segment);
    // One that was renamed meanwhile may have it.
    segments.any(|it| fs::read(it).map_or(true, |it| it.windows(first.len()).any(|it| it == first)))
}

pub(super) fn exit_on(net: &Net, old: &Certificate) {
    net.members().for_each(|(_, process)| process.kill());
    let kit = ExitKit {
        certificate: old.clone(),
        ..ExitKit::read(&net.data_folder(member(1)).join(KIT_FILE)).unwrap()
    };
    let at = net.folder(member(1));
    std::fs::write(at.join("old.json"), serde_json::to_vec(&kit).unwrap()).unwrap();
    let ledger = net.plan().ledger_url();
    run(
        &at,
        &format!(
            "exit old.json --key head.key --fuel-key fuel.key --ledger {ledger} --yes --least-snapshot 0"
        ),
    );
}

#[tokio::test]
async fn a_node_whose_old_history_has_gone_has_given_the_ledger_a_header_that_it_can_rebuild() {
    let mut pair = Pair::start(|_| "[history]\nkeep_days = 1e-8\n".into()).await;
    let old = pair.net.client(member(0)).unwrap().latest_snapshot().await.unwrap();
    pair.outgrow_the_logs().await;
    pair.trade_until(|pair| !pair.has_first(0, ".part")).await;
    exit_on(&pair.net, &old);
    for _ in 0..2 {
        pair.restart();
        let status = pair.net.wait_for_status(member(0), |it| it.condition == Condition::Settled);
        let status = status.await;
        assert!(status.saved > old.number() && status.halted.is_none(), "{status:?}");
    }
}

#[tokio::test]
async fn a_head_that_settled_before_the_log_is_rebuilt_from_the_store() {
    let (pair, old) = settled_before_the_log().await;
    pair.net.member(member(0)).start().unwrap();
    let status = pair.net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
    assert_eq!(status.saved, old);
}

#[tokio::test]
async fn a_node_settles_once_the_store_that_its_final_state_needs_is_back() {
    let (pair, old) = settled_before_the_log().await;
    let (net, mount) = (&pair.net, unmount(&pair.net));
    net.member(member(0)).start().unwrap();
    net.wait_for_status(member(0), |it| it.halted.is_some()).await;
    mount();
    let status = net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
    assert_eq!((status.saved, status.halted), (old, None));
}

#[tokio::test]
async fn an_empty_node_settles_on_a_snapshot_that_only_its_peers_history_leads_to() {
    let (pair, old) = settled_before_the_log().await;
    let net = &pair.net;
    fs::remove_dir_all(net.data_folder(member(1))).unwrap();
    for index in 0..2 {
        net.member(member(index)).start().unwrap();
        let is_settled =
            net.wait_for_status(member(index), |it| it.condition == Condition::Settled);
        assert_eq!(is_settled.await.saved, old);
    }
}

#[tokio::test]
async fn lost_and_cut_objects_are_found_unasked_and_replaced() {
    let mut pair = Pair::start(store_in).await;
    pair.trade_until(|pair| pair.left().len() >= 5).await;
    let (at, stored, left) = (pair.net.folder(member(0)), stored_folder(&pair.net), pair.left());
    let url = pair.net.plan().member(member(0)).api_url();
    assert_eq!(run(&at, &format!("archive save books --url {url} --token-file token"))["first"], 1);

    pair.net.member(member(0)).kill();
    let half = fs::read(stored.join(&left[2])).map(|it| it[..it.len() / 2].to_vec()).unwrap();
    fs::remove_file(stored.join(&left[0])).unwrap();
    fs::write(stored.join(&left[2]), half).unwrap();
    fs::write(stored.join(&left[4]), "").unwrap();
    pair.net.member(member(0)).start().unwrap();
    pair.until(|| {
        let archive = headwater_reconcile::Archive::open(&stored);
        let is_sound = |path: &PathBuf| {
            fs::read(path).is_ok_and(|bytes| headwater_store::decode_part(&bytes).is_ok())
        };
        archive.is_ok_and(|it| it.snapshots().is_some_and(|all| *all.start() == 1))
            && files_in(&stored, ".part").iter().all(is_sound)
    })
    .await;
    let verify = format!("archive verify {} --manifest manifest.json", stored.display());
    assert_eq!(run(&at, &verify)["replayed"], true);
    pair.assert_remembers(0).await;
}

#[tokio::test]
async fn what_nobody_has_is_gone_until_the_store_has_it_again() {
    let mut pair = Pair::start(store_in).await;
    pair.outgrow_the_logs().await;
    pair.trade_until(|pair| pair.left().len() >= 2).await;
    let (net, first) = (&pair.net, stored_folder(&pair.net).join(&pair.left()[0]));
    let bytes = fs::read(&first).unwrap();
    net.members().for_each(|(_, process)| process.kill());
    fs::remove_file(&first).unwrap();
    fs::remove_dir_all(net.data_folder(member(1)).join("history")).unwrap();
    net.members().for_each(|(_, process)| process.start().unwrap());
    net.wait_for_status(member(0), |it| it.history_from > pair.first.1).await;
    pair.wait_for_trouble("that it has lost").await;
    fs::write(first, bytes).unwrap();
    pair.assert_remembers(0).await;
    wait_for_history(net, 0, |history| history.troubles.is_empty()).await;
}

#[tokio::test]
async fn a_new_disk_says_that_its_store_has_a_gap_until_that_is_mended() {
    let mut pair = Pair::start(store_in).await;
    pair.trade_until(|pair| pair.left().len() >= 2).await;
    let left = pair.left();
    // Only the object before it shows that the second was ever there.
    for (name, is_cut) in [(&left[0], true), (&left[1], false)] {
        // Last, or the logs could move past what is stored, and leave a second gap.
        pair.store_all_that_the_logs_lack().await;
        let object = stored_folder(&pair.net).join(name);
        let bytes = fs::read(&object).unwrap();
        pair.net.member(member(0)).kill();
        if is_cut {
            fs::write(&object, &bytes[..bytes.len() / 2])
        } else {
            fs::remove_file(&object)
        }
        .unwrap();
        pair.lose_all_but_the_store();
        pair.wait_for_trouble("it lacks snapshots").await;
        fs::write(object, bytes).unwrap();
        pair.assert_remembers(0).await;
        wait_for_history(&pair.net, 0, |history| history.troubles.is_empty()).await;
    }
}

#[tokio::test]
async fn a_new_disk_finds_a_store_that_is_mounted_late() {
    let mut pair = Pair::start(store_in).await;
    pair.store_all_that_the_logs_lack().await;
    let mount = unmount(&pair.net);
    pair.lose_all_but_the_store();
    pair.wait_for_trouble("not the store").await;
    pair.net.wait_until_all_saving().await.unwrap();
    pair.trade(300).await;
    let status = pair.net.client(member(0)).unwrap().status().await.unwrap();
    assert_eq!(status.member.history_from, 1, "its store has yet to say that it lacks anything");
    assert_eq!((pair.left(), stored_folder(&pair.net).exists()), (vec![], false));
    mount();
    pair.assert_remembers(0).await;
    wait_for_history(&pair.net, 0, |history| history.troubles.is_empty()).await;
}

#[tokio::test]
async fn a_node_with_a_limit_deletes_nothing_that_its_mates_have_stored() {
    let table = |folder: &Path, machine| {
        let store = folder.with_file_name("store");
        fs::create_dir_all(&store).unwrap();
        match machine {
            2 => format!("[history]\nfolder = {store:?}\nkeep_days = 1e-8"),
            _ => format!("[history]\nfolder = {:?}", folder.with_file_name("late")),
        }
    };
    let mut pair = Pair::start_in(Spec { groups: [member(0)].into(), ..spec(2) }, table).await;
    let (at, head) = (pair.net.folder(member(0)), pair.net.plan().manifests[0].head_id());
    let store = at.with_file_name("store").join(head.to_string());
    let (shared, own) = (store.join("member-0"), store.join("member-0-c"));
    let has_first = || files_in(&own, ".part").iter().any(|path| starts_at_1(path));
    // It stores no part that a mate has stored first, so its mates get the store only after that.
    pair.trade_until(|pair| pair.has_first(0, ".part")).await;
    pair.until(has_first).await;
    std::os::unix::fs::symlink("store", at.with_file_name("late")).unwrap();
    pair.until(|| pair.has_first(0, ".stored")).await;
    assert!(has_first(), "its own copy must expire only after a mate has stored that part");
    pair.trade_until(|pair| pair.left().len() >= 4).await;
    pair.until(|| !has_first()).await;
    assert!(pair.left().iter().all(|name| shared.join(name).exists()));
}

#[tokio::test]
async fn a_groups_node_with_a_limit_deletes_the_parts_that_it_stored_itself() {
    let table = |folder: &Path, machine| match machine {
        0 => store_in(folder) + "keep_days = 1e-8\n",
        _ => String::new(),
    };
    let mut pair = Pair::start_in(Spec { groups: [member(0)].into(), ..spec(2) }, table).await;
    let own = stored_folder(&pair.net).with_file_name("member-0-a");
    let has_first = || files_in(&own, ".part").iter().any(|path| starts_at_1(path));
    pair.trade_until(|pair| pair.has_first(0, ".part")).await;
    pair.until(has_first).await;
    pair.trade_until(|_| !has_first()).await;
}

#[test]
fn a_store_inside_the_data_folder_is_refused_however_it_is_named() {
    let net = Net::lay_out(Plan::new(spec(2)).unwrap());
    let (at, data) = (net.folder(member(0)), net.data_folder(member(0)));
    let (text, inner) = (fs::read_to_string(at.join("node.toml")).unwrap(), name(&data));
    std::os::unix::fs::symlink(inner, at.join("link")).unwrap();
    let absolute = format!("{}/x", data.display());
    for folder in [format!("./{inner}/x"), format!("a/../{inner}/x"), "link/x".into(), absolute] {
        fs::write(at.join("new.toml"), format!("{text}\n[history]\nfolder = {folder:?}")).unwrap();
        assert_fails(&at, "node new.toml --check", "must be outside `data`");
    }
}

#[tokio::test]
async fn a_command_reads_history_that_another_member_called_gone() {
    let mut pair = Pair::start(|_| "[history]\nkeep_days = 1e-8\n".into()).await;
    pair.outgrow_the_logs().await;
    let net = &pair.net;
    net.wait_for_status(member(0), |it| it.history_from > 1).await;
    let (at, payee) = (net.folder(member(1)), net.address(member(0)));
    let pay = |index| {
        let (url, folder) = (net.plan().member(member(index)).api_url(), net.folder(member(index)));
        let member = format!("--url {url} --token-file {}/token", folder.display());
        format!(
            "pay {payee} 1 --id rent --key funds.key --journal journal {member} {}",
            net.naming()
        )
    };
    assert_fails(&at, &pay(0), "history is gone that could show whether rent was paid");
    assert_eq!(run(&at, &pay(1))["resumed"], false);
}
