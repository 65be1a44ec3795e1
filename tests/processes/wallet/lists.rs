//! Bulk withdrawals.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Context;
use headwater_client::service::{BatchItem, Order, WalletService};
use headwater_devnet::wait_for;
use headwater_files::{ExitKit, write_key};
use headwater_format::{Address, Asset, BY_HAND_BLOCK_MS, Body, Entry, Operation, SecretKey};
use headwater_ledger::HeadStatus;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::firm::{Firm, init};
use super::records::statement_with_ids;
use crate::support::*;

const FUNDS: u64 = 100_000;

fn payees(count: usize) -> Vec<Address> {
    (0..count).map(|_| Address::owner_only(SecretKey::generate().public())).collect()
}

fn batch(name: &str, payees: &[Address]) -> Value {
    let order = |(at, to)| json!({ "id": format!("{name}-{at}"), "kind": "withdrawal", "bulk": true, "to": to, "amount": "3" });
    json!({ "payments": payees.iter().enumerate().map(order).collect::<Vec<_>>() })
}

fn all_have(reply: &Value, field: &str, value: Value) -> bool {
    reply["payments"].as_array().is_some_and(|all| all.iter().all(|it| it[field] == value))
}

async fn on_ledger(firm: &Firm, is_so: impl Fn(&HeadStatus) -> bool) -> HeadStatus {
    let (ledger, head) = (firm.net.ledger_client(), firm.net.plan().manifests[0].head_id());
    wait_for(None, || async { ledger.head(head).await?.filter(&is_so).context("not yet") })
        .await
        .unwrap()
}

async fn assert_paid_once(firm: &Firm, payees: &[Address], entries: &[Value]) {
    assert_eq!(payees.len(), entries.len());
    for (payee, entry) in payees.iter().zip(entries) {
        let has = firm.net.ledger_client().all_entries(payee, Asset::COIN).await.unwrap();
        assert_eq!(
            Vec::from_iter(has.iter().map(|it| (json!(it.id), it.entry.amount))),
            [(entry.clone(), 3)]
        );
    }
}

fn entries_in(reply: &Value) -> Vec<Value> {
    reply["payments"].as_array().unwrap().iter().map(|it| it["payout"]["entry"].clone()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_is_paid_once_through_a_rollback_crashes_a_close_and_a_new_journal() {
    let (firm, early, late) = (Firm::start(FUNDS).await, payees(450), payees(150));
    let (admin, head) = (firm.net.ledger_admin().unwrap(), firm.net.plan().manifests[0].head_id());
    let is_saved = |it: &Value| all_have(it, "status", json!("saved"));
    firm.call(Method::POST, "/v1/batches?wait_ms=0", &batch("early", &early)).await;
    firm.crash().await;
    firm.until(Method::POST, "/v1/batches?wait_ms=0", &batch("early", &early), is_saved).await;
    on_ledger(&firm, |it| {
        it.certificate.header.withdrawals.count > 0 && it.unpaid_lists.is_empty()
    })
    .await;
    admin
        .roll_back(
            serde_json::from_value(
                json!({ "depth": 10, "erased": "drop", "fork": vec![json!([]); 10] }),
            )
            .unwrap(),
        )
        .await
        .unwrap();
    firm.until(Method::POST, "/v1/batches?wait_ms=0", &batch("late", &late), is_saved).await;
    firm.net.client(member(1)).unwrap().close(head).await.unwrap();
    firm.process.stop().await.unwrap();

    let second = firm.serve("second", &firm.config, init).await;
    let wallet =
        WalletService::new(&*second.url.lock().unwrap(), &second.token, None, head).unwrap();
    let mut expected = BTreeMap::new();
    for (name, payees) in [("early", early), ("late", late)] {
        let order = |(at, to): (usize, &Address)| Order::new(format!("{name}-{at}"), 3, *to);
        let orders: Vec<_> = payees.iter().enumerate().map(order).collect();
        expected.extend(orders.iter().map(|it| (it.id.clone(), json!([it.to]))));
        let results =
            wallet.withdraw_all(&orders, Instant::now() + Duration::from_secs(120)).await.unwrap();
        let entry = |item| match item {
            BatchItem::Report(report) if report.is_final => json!(report.payout.unwrap().entry),
            other => panic!("{other:?}"),
        };
        assert_paid_once(&firm, &payees, &Vec::from_iter(results.into_iter().map(entry))).await;
    }
    let (mut from, mut lines) = (String::new(), Vec::new());
    loop {
        let path = format!("/v1/statement?limit=70{from}");
        let page =
            second.until(Method::GET, &path, &Value::Null, |it| it["lines"].is_array()).await;
        let out = page["lines"].as_array().unwrap().iter().filter(|it| it["kind"] == "withdrawn");
        lines.extend(out.map(|it| (text(&it["id"]).to_owned(), it["parties"].clone())));
        from = format!("&from={}", text(&page["next"]));
        if page["caught_up"] == true {
            assert_eq!(page["balance"], (FUNDS - 3 * 600).to_string());
            break;
        }
    }
    assert_eq!((lines.len(), &BTreeMap::from_iter(lines)), (600, &expected));
    let statement = statement_with_ids(&firm, &second);
    let out =
        statement["movements"].as_array().unwrap().iter().filter(|it| it["kind"] == "withdrawal");
    let named = out.map(|it| (text(&it["payment_id"]).to_owned(), it["counterparties"].clone()));
    assert_eq!(BTreeMap::from_iter(named), expected);
    let settled = on_ledger(&firm, |it| it.settled_height.is_some()).await;
    assert_eq!(settled.certificate.header.withdrawals.total, 3 * 600);
    assert!(settled.certificate.header.withdrawals.count < 12);
}

#[tokio::test]
async fn only_a_withdrawal_can_be_bulk() {
    let firm = Firm::start(FUNDS).await;
    let mut order = firm.order("rent", 7);
    order["bulk"] = json!(true);
    let error = &firm.call(Method::POST, "/v1/payments", &order).await["error"];
    assert!(text(&error["message"]).contains("`bulk`"), "{error}");
}

fn withdraw_file(firm: &Firm, payees: &[Address]) -> String {
    let rows: String =
        payees.iter().enumerate().map(|(at, to)| format!("wage-of-{at},{to},3\n")).collect();
    let (folder, url) = (firm.folder.path().display(), firm.net.plan().member(member(0)).api_url());
    std::fs::write(firm.folder.path().join("out.csv"), format!("id,to,amount\n{rows}")).unwrap();
    format!(
        "withdraw --csv {folder}/out.csv --from {} --key {folder}/desk.key --url {url} --token-file token --manifest manifest.json",
        firm.account
    )
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_file_is_withdrawn_once() {
    let (firm, payees) = (Firm::prepare(FUNDS).await, payees(201));
    let folder = firm.net.folder(member(0));
    assert_fails(
        &folder,
        &withdraw_file(&firm, &[payees[0].sub_account(1)]),
        "line 2 pays a sub-account",
    );
    let command = withdraw_file(&firm, &payees);
    assert_eq!(run(&folder, &format!("{command} --check"))["due"], "603");
    let (first, again) = (run(&folder, &command), run(&folder, &command));
    assert_eq!(first, again);
    assert_eq!(on_ledger(&firm, |_| true).await.final_withdrawals, 3);
    assert_paid_once(&firm, &payees, &entries_in(&first)).await;
    let alone = format!(
        "withdraw 3 --to {} --id wage-of-7{}",
        payees[7],
        command.split_once("out.csv").unwrap().1
    );
    assert_eq!(run(&folder, &alone)["withdrawal"]["entry"], entries_in(&first)[7]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lists_that_no_node_has_paid_are_claimed_from_their_reports_or_a_data_folder() {
    let (firm, payees) = (Firm::prepare(FUNDS).await, payees(150));
    let (folder, admin) = (firm.net.folder(member(0)), firm.net.ledger_admin().unwrap());
    admin.set_block_ms(BY_HAND_BLOCK_MS).await.unwrap();
    let mut reports = run(&folder, &(withdraw_file(&firm, &payees) + " --no-wait"));
    let last = reports["payments"][149]["snapshot"].as_u64().unwrap();
    let claim = exit_with_no_node(&firm, last).await;
    assert_eq!(on_ledger(&firm, |it| it.settled_height.is_some()).await.unpaid_lists, [0, 1]);

    let entries = entries_in(&reports);
    reports["payments"].as_array_mut().unwrap().pop();
    std::fs::write(folder.join("reports.json"), reports.to_string()).unwrap();
    assert_fails(&folder, &format!("{claim} --lists reports.json"), "[1] stay unpaid");
    assert_eq!(on_ledger(&firm, |_| true).await.final_unpaid_lists, [1]);
    run(&folder, &format!("{claim} --all --data {}", firm.net.data_folder(member(0)).display()));
    assert_paid_once(&firm, &payees, &entries).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_claim_that_is_run_again_ends_only_once_its_lists_are_paid_for_good() {
    let (firm, payees) = (Firm::prepare(FUNDS).await, payees(5));
    let (folder, admin) = (firm.net.folder(member(0)), firm.net.ledger_admin().unwrap());
    admin.set_block_ms(BY_HAND_BLOCK_MS).await.unwrap();
    let reports = run(&folder, &(withdraw_file(&firm, &payees) + " --no-wait"));
    std::fs::write(folder.join("reports.json"), reports.to_string()).unwrap();
    let last = reports["payments"][4]["snapshot"].as_u64().unwrap();
    let claim = exit_with_no_node(&firm, last).await + " --lists reports.json";

    admin.set_block_ms(BY_HAND_BLOCK_MS).await.unwrap();
    let mut first = tokio::process::Command::new(BINARY);
    let first = first.args(claim.split(' ')).current_dir(&folder).kill_on_drop(true).spawn();
    while !on_ledger(&firm, |_| true).await.unpaid_lists.is_empty() {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        admin.mine(1).await.unwrap();
    }
    first.unwrap().kill().await.unwrap();
    admin.set_block_ms(500).await.unwrap();
    run(&folder, &claim);
    assert!(on_ledger(&firm, |_| true).await.final_unpaid_lists.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_that_starts_with_no_node_left_still_lists_what_can_be_claimed() {
    let (firm, payees) = (Firm::start(FUNDS).await, payees(100));
    firm.net.ledger_admin().unwrap().set_block_ms(BY_HAND_BLOCK_MS).await.unwrap();
    let are_saved = |it: &Value| all_have(it, "status", json!("saved"));
    firm.until(Method::POST, "/v1/batches?wait_ms=200", &batch("out", &payees), are_saved).await;
    let is_whole = |it: &Value| it["caught_up"] == true && it["payments"][99].is_object();
    let before = firm.until(Method::GET, "/v1/payments?limit=1000", &json!(null), is_whole).await;
    let claim =
        exit_with_no_node(&firm, before["payments"][99]["snapshot"].as_u64().unwrap()).await;

    firm.process.stop().await.unwrap();
    firm.crash().await;
    let after = firm.call(Method::GET, "/v1/payments?limit=1000", &json!(null)).await;
    assert_eq!((entries_in(&after), &after["caught_up"]), (entries_in(&before), &json!(false)));
    let folder = firm.net.folder(member(0));
    std::fs::write(folder.join("reports.json"), after.to_string()).unwrap();
    run(&folder, &format!("{claim} --lists reports.json"));
    assert!(on_ledger(&firm, |_| true).await.final_unpaid_lists.is_empty());
}

/// Settles on that snapshot. Returns the start of a command that claims.
async fn exit_with_no_node(firm: &Firm, last: u64) -> String {
    let (folder, admin) = (firm.net.folder(member(0)), firm.net.ledger_admin().unwrap());
    let certificate = firm.net.client(member(0)).unwrap().snapshot(last).await.unwrap();
    let manifest = firm.net.plan().manifests[0].clone();
    ExitKit { manifest, certificate }.write(&folder.join("kit.json")).unwrap();
    for (_, node) in firm.net.members() {
        node.stop().await.unwrap();
    }
    admin.set_block_ms(50).await.unwrap();
    let (key, ledger) = (SecretKey::generate(), firm.net.plan().ledger_url());
    write_key(&folder.join("claim.key"), &key).unwrap();
    admin.faucet(&[Entry::new(1000, Address::owner_only(key.public()))]).await.unwrap();
    run(
        &folder,
        &format!(
            "exit kit.json --key head.key --fuel-key fuel.key --yes --least-snapshot 0 --ledger {ledger}"
        ),
    );
    format!("claim --key claim.key --ledger {ledger} --manifest manifest.json")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn in_an_open_head_a_claim_fails_until_the_ledger_has_its_list_and_then_needs_one_fee() {
    let (firm, payees) = (Firm::prepare(FUNDS).await, payees(5));
    let (folder, admin) = (firm.net.folder(member(0)), firm.net.ledger_admin().unwrap());
    admin.set_block_ms(BY_HAND_BLOCK_MS).await.unwrap();
    let reports = run(&folder, &(withdraw_file(&firm, &payees) + " --no-wait"));
    std::fs::write(folder.join("reports.json"), reports.to_string()).unwrap();
    let certificate = firm.net.client(member(0)).unwrap().latest_snapshot().await.unwrap();
    firm.net.members().for_each(|(_, node)| node.kill());
    // It keeps out what the nodes had offered.
    admin.flood(headwater_ledger::Flood { fee: 500, blocks: u64::MAX }).await.unwrap();
    let (key, ledger) = (SecretKey::generate(), firm.net.plan().ledger_url());
    write_key(&folder.join("claim.key"), &key).unwrap();
    let coins = [501, 1].map(|it| Entry::new(it, Address::owner_only(key.public())));
    let coins = admin.faucet(&coins).await.unwrap();
    let claim = format!(
        "claim --key claim.key --ledger {ledger} --manifest manifest.json --lists reports.json"
    );
    assert_fails(&folder, &claim, "lacks the snapshot");

    let sync = Operation::Sync { certificate, approved: Vec::new(), absorb: Vec::new() };
    let body = Body { fee: 501, operation: Some(sync.into()), ..Body::new(vec![coins[0]], vec![]) };
    firm.net.ledger_client().offer(&body.sign([&key])).await.unwrap();
    admin.mine(1).await.unwrap();
    admin.flood(Default::default()).await.unwrap();
    admin.set_block_ms(50).await.unwrap();
    assert_eq!(run(&folder, &claim)["lists"], json!([0]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_claim_outlasts_a_rollback_of_its_lists_snapshot_or_says_that_it_is_gone() {
    use headwater_ledger::{Erased, Flood, Rollback};
    let (firm, payees) = (Firm::prepare(FUNDS).await, payees(5));
    let (folder, admin) = (firm.net.folder(member(0)), firm.net.ledger_admin().unwrap());
    admin.set_block_ms(BY_HAND_BLOCK_MS).await.unwrap();
    let reports = run(&folder, &(withdraw_file(&firm, &payees) + " --no-wait"));
    std::fs::write(folder.join("reports.json"), reports.to_string()).unwrap();
    let certificate = firm.net.client(member(0)).unwrap().latest_snapshot().await.unwrap();
    firm.net.members().for_each(|(_, node)| node.kill());
    let (key, ledger) = (SecretKey::generate(), firm.net.ledger_client());
    write_key(&folder.join("claim.key"), &key).unwrap();
    let own = Address::owner_only(key.public());
    let coins = admin.faucet(&[Entry::new(501, own), Entry::new(1, own)]).await.unwrap();
    let sync = Operation::Sync { certificate, approved: Vec::new(), absorb: Vec::new() };
    let body = Body { fee: 501, operation: Some(sync.into()), ..Body::new(vec![coins[0]], vec![]) };
    let (sync, url) = (body.sign([&key]), firm.net.plan().ledger_url());
    let claim = format!(
        "claim --key claim.key --ledger {url} --manifest manifest.json --lists reports.json"
    );
    let bring_the_snapshot = async || {
        // It keeps out what the nodes had offered.
        admin.flood(Flood { fee: 500, blocks: 1 }).await.unwrap();
        ledger.offer(&sync).await.unwrap();
        admin.mine(1).await.unwrap();
    };
    for comes_back in [false, true] {
        bring_the_snapshot().await;
        let mut command = tokio::process::Command::new(BINARY);
        let command = command.args(claim.split(' ')).current_dir(&folder).kill_on_drop(true);
        let mut claiming = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
        let is_offered = || async {
            anyhow::ensure!(ledger.info().await?.queued > 0, "nothing is offered");
            Ok(())
        };
        wait_for(None, is_offered).await.unwrap();
        admin.mine(1).await.unwrap();
        assert!(on_ledger(&firm, |_| true).await.unpaid_lists.is_empty());
        admin.roll_back(Rollback::new(2, Erased::Drop)).await.unwrap();
        if comes_back {
            // The test passes too if the claim has not seen the rollback by then.
            tokio::time::sleep(Duration::from_secs(1)).await;
            bring_the_snapshot().await;
        }
        while claiming.try_wait().unwrap().is_none() {
            tokio::time::sleep(Duration::from_millis(100)).await;
            admin.mine(1).await.unwrap();
        }
        let ended = claiming.wait_with_output().await.unwrap();
        let said = String::from_utf8_lossy(&ended.stderr);
        assert_eq!(ended.status.success(), comes_back, "{said}");
        assert_eq!(said.contains("a rollback has erased"), !comes_back, "{said}");
    }
    assert!(on_ledger(&firm, |_| true).await.has_paid_for_good(0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_claim_waits_for_a_list_that_a_node_has_only_just_paid() {
    let (firm, payees) = (Firm::prepare(FUNDS).await, payees(5));
    let (folder, admin) = (firm.net.folder(member(0)), firm.net.ledger_admin().unwrap());
    admin.set_block_ms(500).await.unwrap();
    let reports = run(&folder, &(withdraw_file(&firm, &payees) + " --no-wait"));
    std::fs::write(folder.join("reports.json"), reports.to_string()).unwrap();
    on_ledger(&firm, |it| it.withdrawal_is_final(0, None).is_some()).await;
    let ledger = firm.net.plan().ledger_url();
    run(
        &folder,
        &format!(
            "claim --key funds.key --ledger {ledger} --manifest manifest.json --lists reports.json"
        ),
    );
    assert!(on_ledger(&firm, |_| true).await.has_paid_for_good(0));
}
