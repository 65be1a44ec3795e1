//! A firm that has joined, or one that is leaving, can get all its money out.

use headwater_client::api::{Condition, Membership};
use headwater_files::{ExitKit, KIT_FILE};
use headwater_format::PublicKey;

use super::*;

struct Joiner {
    folder: PathBuf,
    funds: PublicKey,
    process: Process,
    client: Client,
    /// The command that approves its joining.
    approve: String,
    _ports: Plan,
}

async fn joiner(net: &Net, other_changes: &str) -> Joiner {
    joiner_beside(net, &[0, 1], other_changes).await
}

/// Its node runs, with the fuel for the head's present fee.
async fn joiner_beside(net: &Net, stayers: &[usize], other_changes: &str) -> Joiner {
    let ports = Plan::new(spec(2)).unwrap();
    let [address, api] = [0, 1].map(|it| ports.member(member(it)).peer_address());
    let folder = net.root().join("joiner");
    std::fs::create_dir(&folder).unwrap();
    run(&folder, "keygen funds.key");
    let funds = read_key(&folder.join("funds.key")).unwrap().public();
    let changes = format!("--card {} {other_changes}", card(&folder, "", &address).display());
    let approve = propose(net, "next.json", &changes);
    let listed = format!("[peers]\n{funds} = \"{address}\"");
    (0..2).for_each(|index| edit_settings(net, index, |it| it.replace("[peers]", &listed)));
    let (process, client) = start_joiner(net, &folder, &api, stayers).await;
    Joiner { folder, funds, process, client, approve, _ports: ports }
}

/// The founders' kit from before the join, with a number that they made up.
fn forged(net: &Net, mut kit: ExitKit) -> ExitKit {
    let header = &mut kit.certificate.header;
    (header.number, header.ledger_height) = (1_000_000, 1 << 40);
    let sign = |it| header.signed_by(&read_key(&net.folder(member(it)).join("head.key")).unwrap());
    kit.certificate.signatures = [0, 1].map(sign).into();
    kit
}

#[tokio::test]
async fn a_joiner_exits_with_a_kit_from_before_it_joined_whatever_number_that_has() {
    let net = Net::funded(spec(2)).await;
    let old_kit = net.client(member(0)).unwrap().exit_kit().await.unwrap();
    let Joiner { folder, funds, process, client, approve, _ports } = joiner(&net, "").await;
    at(&net, 1, &approve).unwrap();
    finish(&net, &approve, 0, 1).await;
    let saved = net.pay(member(0), Output::new(500, Address::owner_only(funds))).await.unwrap();
    net.members().for_each(|(_, process)| process.kill());
    process.kill();

    let path = folder.join("data").join(KIT_FILE);
    forged(&net, old_kit).write(&path).unwrap();
    let kit = ExitKit::read(&path).unwrap();
    process.start().unwrap();
    let best = wait_for(Some(&process), || async { Ok(client.exit_kit().await?) }).await.unwrap();
    assert!(best.certificate.header.edition() == 1 && best.certificate.number() >= saved);
    process.kill();

    kit.write(&path).unwrap();
    let exit =
        format!("exit data/{KIT_FILE} --key head.key --fuel-key fuel.key --yes --least-snapshot 0");
    assert_eq!(run(&folder, &format!("{exit} {}", ledger(&net)))["amount"], "500");
}

#[tokio::test]
async fn nobody_approves_a_joiner_that_could_not_pay_for_a_dispute() {
    let net = Net::funded(spec(2)).await;
    let joiner = joiner(&net, "--term dispute-fee=1000000").await;
    assert_refused(at(&net, 0, &joiner.approve), "the fuel key of member 2, which joins");
    fuel_times(&net, &joiner.folder.join("fuel.key"), 100).await;
    at(&net, 0, &joiner.approve).unwrap();
}

#[tokio::test]
async fn nobody_approves_a_joiner_whose_watchtower_could_not_pay_for_a_dispute() {
    let net = Net::funded(spec(2)).await;
    let Joiner { folder, process, client, approve, _ports, .. } = joiner(&net, "").await;
    let spare = Plan::new(spec(2)).unwrap();
    let (listen, at_folder) = (spare.member(member(0)).peer_address(), folder.display());
    run(&folder, "keygen tower.key");
    let watch = format!(
        "watch --manifest {at_folder}/manifest.json {} --listen {listen} --data {at_folder}/tower \
         --fuel-key {at_folder}/tower.key --token-file {at_folder}/admin.token",
        ledger(&net)
    );
    let tower = background(&Vec::from_iter(watch.split_whitespace()), &folder.join("tower.log"));
    let settings = std::fs::read_to_string(folder.join("node.toml")).unwrap();
    let listed = format!("[tower]\nurl = 'http://{listen}'\ntoken_file = 'admin.token'\n");
    std::fs::write(folder.join("node.toml"), settings + &listed).unwrap();
    process.kill();
    process.start().unwrap();
    wait_for(Some(&process), || async { Ok(client.status().await?) }).await.unwrap();
    let listens = || async { Ok(tokio::net::TcpStream::connect(&listen).await?) };
    wait_for(Some(&tower), listens).await.unwrap();

    assert_refused(at(&net, 0, &approve), "watchtower's fuel key");
    fuel(&net, &folder.join("tower.key")).await;
    at(&net, 1, &approve).unwrap();
    finish(&net, &approve, 0, 1).await;
}

#[tokio::test]
async fn a_new_fuel_key_needs_a_reserve_for_the_old_fee_too() {
    let net = Net::funded(spec(2)).await;
    let folder = net.folder(member(1));
    let card = card(&folder, "new-", &net.plan().member(member(1)).peer_address());
    let approve =
        propose(&net, "next.json", &format!("--card {} --term dispute-fee=50", card.display()));
    let next_keys = "next_head_key = \"new-head.key\"\nnext_fuel_key = \"new-fuel.key\"\n";
    edit_settings(&net, 1, |settings| format!("{next_keys}{settings}"));
    let terms = headwater_files::read_manifest(&net.root().join("next.json")).unwrap().terms;
    let address = Address::owner_only(read_key(&folder.join("new-fuel.key")).unwrap().public());
    let entries = Vec::from_iter(fuel_plan(&terms).into_iter().map(|it| Entry::new(it, address)));
    net.ledger_admin().unwrap().faucet(&entries).await.unwrap();
    assert_refused(at(&net, 1, &approve), "the higher of the old and new dispute fees");
    fuel(&net, &folder.join("new-fuel.key")).await;
    at(&net, 1, &approve).unwrap();
}

#[tokio::test]
async fn a_leaver_is_not_ready_from_its_approval_until_it_takes_that_back() {
    let net = Net::funded(spec(3)).await;
    let url = format!("{}/readyz", net.plan().member(member(2)).api_url());
    let http = reqwest::Client::new();
    let readiness = async || http.get(&url).send().await.unwrap().status().as_u16();
    let approve = propose(&net, "next.json", "--leave 2");
    at(&net, 2, &format!("{approve} --most-owned {DEPOSIT}")).unwrap();
    assert_eq!(readiness().await, 503);
    at(&net, 2, "amend take-back").unwrap();
    let is_ready = || async {
        anyhow::ensure!(readiness().await == 200, "it is not ready");
        Ok(())
    };
    wait_for(None, is_ready).await.unwrap();
}

#[tokio::test]
async fn a_node_that_has_not_heard_its_peer_closes_only_on_a_named_snapshot() {
    let net = Net::funded(spec(2)).await;
    let saved = net.send(1, 0, 400).await;
    net.members().for_each(|(_, process)| process.kill());
    net.member(member(0)).start().unwrap();
    let best = net.wait_for_status(member(0), |it| it.ledger.is_some()).await.certified.unwrap();
    let refusal = at(&net, 0, "close --yes").unwrap_err();
    assert!(refusal.contains(&format!("--least-snapshot {best}")) && refusal.contains("curl"));
    assert_refused(at(&net, 0, "close --yes --least-snapshot 1000000"), "has only snapshot");
    let paid = at(&net, 0, &format!("close --yes --wait --least-snapshot {saved}")).unwrap();
    assert_eq!(paid["amount"], (DEPOSIT + 400).to_string());
}

#[tokio::test]
async fn an_exit_waits_for_a_ledger_that_is_down_at_its_start() {
    let net = Net::funded(spec(2)).await;
    copy_kit(&net, 0).await;
    net.members().for_each(|(_, process)| process.kill());
    let (kit, folder) = (net.root().join("old-kit.json"), net.folder(member(0)));
    let (kit, keys, ledger) = (kit.display(), folder.display(), ledger(&net));
    let command = format!(
        "exit {kit} --key {keys}/head.key --fuel-key {keys}/fuel.key {ledger} --yes --least-snapshot 0"
    );
    net.ledger().unwrap().kill();
    let exit = background(&Vec::from_iter(command.split_whitespace()), &folder.join("exit.log"));
    wait_for_log(&exit, "cannot reach the main ledger").await;
    net.ledger().unwrap().start().unwrap();
    wait_for_log(&exit, &format!("paid {DEPOSIT}")).await;
}

/// Two of its nodes must agree that they have heard the members of the new manifest's time.
#[tokio::test]
async fn a_group_closes_by_itself_if_a_joiner_and_its_peer_vanish_at_the_turn() {
    let mut spec = spec(2);
    spec.groups.insert(member(1));
    let net = Net::funded(spec).await;
    let joiner = joiner(&net, "--term stall-limit-blocks=30").await;
    let group = net.client(member(1)).unwrap();
    at(&net, 1, &joiner.approve).unwrap();
    at(&net, 0, "close --postpone 10000").unwrap();
    at(&net, 0, &joiner.approve).unwrap();
    joiner.process.kill();
    let turned = wait_for(None, || async {
        let header = group.exit_kit().await?.certificate.header;
        anyhow::ensure!(header.edition_after() == 1);
        Ok(header)
    });
    let last = turned.await.unwrap();
    net.member(member(0)).kill();
    let settled = wait_for(None, || async {
        let head = net.ledger_client().head(last.head).await?.unwrap();
        anyhow::ensure!(head.settled_height.is_some());
        Ok(head.certificate.number())
    });
    assert!(settled.await.unwrap() >= last.number);
}

#[tokio::test]
async fn a_leaver_archives_all_of_a_head_that_settled_at_its_turn() {
    let net = Net::funded(spec(2)).await;
    let joiner = joiner_beside(&net, &[0], "--leave 1").await;
    at(&net, 1, &format!("{} --most-owned {DEPOSIT}", joiner.approve)).unwrap();
    at(&net, 0, &joiner.approve).unwrap();
    // No round can follow the turn without the joiner.
    joiner.process.kill();
    net.wait_for_status(member(1), |it| it.membership == Membership::Left).await;
    at(&net, 0, "close --yes --least-snapshot 1").unwrap();
    let last = net.wait_for_status(member(1), |it| it.condition == Condition::Settled).await.saved;

    let saved = at(&net, 1, &format!("archive save books {}", ledger(&net))).unwrap();
    assert_eq!(saved["last"], last);
    assert_eq!(run(net.root(), &format!("archive verify books {}", net.naming()))["last"], last);
}

/// Member 1 leaves as another firm joins, and sees the new manifest in force.
async fn replace_member_1(net: &Net) -> Joiner {
    let joiner = joiner_beside(net, &[0], "--leave 1").await;
    at(net, 1, &format!("{} --most-owned {DEPOSIT}", joiner.approve)).unwrap();
    at(net, 0, &joiner.approve).unwrap();
    net.wait_for_status(member(1), |it| it.membership == Membership::Left).await;
    let leaver = net.client(member(1)).unwrap();
    let has_turned = || async {
        anyhow::ensure!(
            leaver.exit_kit().await?.certificate.header.edition() == 1,
            "not in force yet"
        );
        Ok(())
    };
    headwater_devnet::wait_for(Some(net.member(member(1))), has_turned).await.unwrap();
    joiner
}

#[tokio::test]
async fn a_firm_that_left_as_another_joined_archives_its_last_payment() {
    let net = Net::funded(spec(2)).await;
    let paid = net.send(1, 0, 5).await;
    let _joiner = replace_member_1(&net).await;
    // It fails at any leaver of an open head, but must write what there is.
    let said = at(&net, 1, "archive save books --manifest next.json");
    let kept = headwater_reconcile::Archive::open(&net.root().join("books")).unwrap().snapshots();
    assert!(kept.is_some_and(|it| it.contains(&paid)), "{said:?}");
}

#[tokio::test]
async fn a_firm_that_left_as_another_joined_gives_receipts() {
    let net = Net::funded(spec(2)).await;
    let transfer = net.prepare(member(1), Output::new(5, net.address(member(0)))).await.unwrap();
    let snapshot = net.save(member(1), &transfer).await.unwrap();
    let _joiner = replace_member_1(&net).await;
    let leaver = net.client(member(1)).unwrap();
    let newest = headwater_files::read_manifest(&net.root().join("next.json")).unwrap();
    let check = async || {
        let receipt = leaver.receipt(transfer.id()).await.unwrap();
        for manifest in [newest.first(), &newest] {
            assert_eq!(receipt.verify(manifest, None), Ok(snapshot));
        }
    };
    check().await;

    // Also once the ledger shows a certificate from after rounds that it never saw.
    let stayer = net.client(member(0)).unwrap();
    for _ in 0..3 {
        net.send(0, 0, 1).await;
    }
    stayer.close(newest.head_id()).await.unwrap();
    net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
    check().await;
}

#[tokio::test]
async fn a_leaver_that_cannot_tie_its_history_to_the_present_members_says_how_to_get_it() {
    let net = Net::funded(spec(2)).await;
    let paid = net.send(1, 0, 5).await;
    let _joiner = replace_member_1(&net).await;
    net.wait_for_status(member(0), |it| it.edition == 1 && it.amendment.is_none()).await;
    // The close shows the leaver a certificate that links only to rounds which it never saw.
    for _ in 0..700 {
        net.send(0, 0, 1).await;
    }
    let last = net.send(0, 0, 1).await;
    net.client(member(0)).unwrap().close(net.plan().manifests[0].head_id()).await.unwrap();
    let leaver = net.client(member(1)).unwrap();
    let has_seen_it = || async {
        anyhow::ensure!(leaver.exit_kit().await?.certificate.number() >= last, "not yet");
        Ok(())
    };
    wait_for(Some(net.member(member(1))), has_seen_it).await.unwrap();

    let refusal = at(&net, 1, "archive save books --manifest next.json").unwrap_err();
    assert!(refusal.contains("the manifest from before it left"), "{refusal}");
    let old = net.folder(member(1)).join("manifest.json");
    let said = at(&net, 1, &format!("archive save own --manifest {}", old.display()));
    let kept = headwater_reconcile::Archive::open(&net.root().join("own")).unwrap().snapshots();
    assert!(kept.is_some_and(|it| it.contains(&paid)), "{said:?}");
}

#[tokio::test]
async fn a_followed_archive_ends_when_its_firm_has_left() {
    let net = Net::funded(spec(2)).await;
    let (paid, books) = (net.send(1, 0, 5).await, net.root().join("books"));
    let client = net.client(member(1)).unwrap();
    let mut archiver =
        headwater_reconcile::Archiver::open(client, None, None, &books).await.unwrap();
    let following = tokio::time::timeout(std::time::Duration::from_secs(240), archiver.follow());
    let (followed, _joiner) = tokio::join!(following, replace_member_1(&net));
    let error = followed.expect("it still follows").unwrap_err();
    assert!(error.to_string().contains("has left the head"), "{error:#}");
    assert!(archiver.finish().unwrap().last >= Some(paid));
}

#[tokio::test]
async fn a_dated_statement_at_a_leaver_is_made_or_refused_for_good() {
    let net = Net::funded(spec(2)).await;
    net.send(1, 0, 5).await;
    let (account, end) = (net.address(member(1)), headwater_wallet::Time::now());
    let statement = format!("statement {account} --to {end} {}", ledger(&net));
    let is_made = || async { at(&net, 1, &statement).map_err(anyhow::Error::msg) };
    let before = wait_for(None, is_made).await.unwrap();
    let _joiner = replace_member_1(&net).await;
    net.wait_for_status(member(0), |it| it.edition == 1 && it.amendment.is_none()).await;
    let has_left = headwater_client::api::Membership::Left;
    net.wait_for_status(member(1), |it| it.membership == has_left).await;
    let leavers = |statement: &str| match at(&net, 1, statement) {
        Ok(made) => Some(made),
        Err(error) => {
            assert!(error.contains("has left") && !error.contains("try again"), "{error}");
            None
        }
    };
    // It is refused if no snapshot before the agreement is past its end.
    if let Some(made) = leavers(&statement) {
        assert_eq!(made["movements"], before["movements"]);
    }
    for end in ["", "--to 2200-01-01", "--to 999999"] {
        assert_eq!(leavers(&format!("statement {account} {end} {}", ledger(&net))), None);
    }
}

#[tokio::test]
async fn a_leaver_gives_the_statement_of_a_period_that_it_saw_end() {
    let net = Net::funded(spec(2)).await;
    let paid = net.send(1, 0, 5).await;
    let (account, end) = (net.address(member(1)), headwater_wallet::Time::now());
    let is_past = || async {
        net.send(0, 0, 1).await;
        let newest = net.client(member(1))?.latest_snapshot().await?;
        anyhow::ensure!(newest.header.time_ms > end.0);
        Ok(())
    };
    wait_for(None, is_past).await.unwrap();
    let statement = |to: &String| {
        at(&net, 1, &format!("statement {account} --to {to} {}", ledger(&net))).unwrap()
    };
    let ends = [end.to_string(), paid.to_string()];
    let before = ends.each_ref().map(statement);
    let _joiner = replace_member_1(&net).await;
    let has_left = headwater_client::api::Membership::Left;
    net.wait_for_status(member(1), |it| it.membership == has_left).await;
    net.wait_for_status(member(0), |it| it.edition == 1 && it.amendment.is_none()).await;
    for (before, after) in before.iter().zip(ends.each_ref().map(statement)) {
        assert_eq!(after["movements"], before["movements"]);
        assert_eq!(after["closing"]["balance"], before["closing"]["balance"]);
    }
}
