//! Statements and archives from a member that lies.

use std::sync::Once;

use headwater_client::api::Condition;
use headwater_files::ExitKit;
use headwater_reconcile::{Archive, Archiver};
use headwater_wallet::Time;
use serde_json::{Value, json};

use crate::ledger_path::{Passes, put_behind_gateway};
use crate::relay::relay;
use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_can_neither_hide_lines_nor_make_up_a_settlement() {
    let net = Net::funded(spec(2)).await;
    let (folder, honest) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    let (early, last) = (net.send(1, 0, 500).await, net.send(0, 1, 500).await);
    let statement = format!("statement {}", net.address(member(0)));
    let at = |url: &str, command: &str| format!("{command} --url {url} --token-file token");
    let lines = run(&folder, &at(&honest, &statement))["movements"].take();
    let unnamed = try_run_with(None, &folder, &at(&honest, &statement)).unwrap_err();
    assert!(unnamed.contains("needs its head named"), "{unnamed}");

    let hiding = relay(honest.clone(), |path, _, said| {
        if path == "/v1/mentions" {
            said["snapshots"].as_array_mut().unwrap().truncate(1);
        }
    });
    assert_eq!(run(&folder, &at(&hiding.await, &statement))["movements"], lines);

    let settling = relay(honest, move |path, _, said| match path {
        "/v1/status" => (said["condition"], said["saved"]) = (json!("settled"), json!(early)),
        "/v1/horizon" => said["is_settled"] = json!(true),
        _ => {}
    });
    let (settling, ledger) = (settling.await, net.plan().ledger_url());
    for command in [&statement, "archive save books"] {
        assert_fails(&folder, &at(&settling, command), "only the main ledger can show that");
        assert_fails(
            &folder,
            &format!("{} --ledger {ledger}", at(&settling, command)),
            "the main ledger does not",
        );
    }
    assert!(
        run(&folder, "archive verify books --manifest manifest.json")["last"].as_u64()
            >= Some(last)
    );
}

fn ask(net: &Net, url: &str, command: &str) -> Result<Value, String> {
    try_run(&net.folder(member(0)), &format!("{command} --url {url} --token-file token"))
}

fn statement_at(net: &Net, url: &str, options: &str) -> Result<Value, String> {
    ask(net, url, &format!("statement {} {options}", net.address(member(0))))
}

fn honest_url(net: &Net) -> String {
    net.plan().member(member(0)).api_url()
}

#[track_caller]
fn assert_refused(result: Result<Value, String>, why: &str) {
    let error = result.unwrap_err();
    assert!(error.contains(why), "{error}");
}

/// Shows certificates, and nothing by which other members are known to have them.
async fn with_no_holds(net: &Net) -> String {
    let strip = |_: &str, _: &[u8], said: &mut Value| {
        said.get_mut("holds").into_iter().for_each(|holds| *holds = json!([]));
    };
    relay(honest_url(net), strip).await
}

async fn end_together(net: &Net) -> u64 {
    for index in [0, 1] {
        let url = net.plan().member(member(index)).api_url();
        let end = format!("close --cooperative --yes --url {url} --token-file token");
        run(&net.folder(member(index)), &end);
    }
    net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await.saved
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_certificate_alone_puts_no_payment_in_a_statement_or_an_archive() {
    let net = Net::funded(spec(2)).await;
    let (paid, liar) = (net.send(1, 0, 500).await, with_no_holds(&net).await);
    for options in [format!("--to {paid}"), String::new(), "--own-member".into()] {
        assert_refused(statement_at(&net, &liar, &options), "does not prove");
    }
    assert_refused(ask(&net, &liar, "archive save books"), "does not prove");
    let archive = Archive::open(&net.folder(member(0)).join("books")).unwrap();
    assert!(archive.snapshots().is_none_or(|it| !it.contains(&paid)));

    // That goes for the certificate in which all agree to end the head, too.
    let last = end_together(&net).await;
    assert_refused(statement_at(&net, &liar, ""), "--ledger");
    assert_refused(ask(&net, &liar, "archive save books"), "--ledger");
    let ledger = format!("--ledger {}", net.plan().ledger_url());
    assert_eq!(statement_at(&net, &liar, &ledger).unwrap()["closing"]["snapshot"], last);
    assert_eq!(ask(&net, &liar, &format!("archive save books {ledger}")).unwrap()["last"], last);
}

#[tokio::test]
async fn a_snapshot_with_no_transfer_is_proven_while_a_firm_is_down() {
    let net = Net::funded(spec(2)).await;
    let saved = net.client(member(0)).unwrap().barrier().await.unwrap();
    net.members().for_each(|(_, process)| process.kill());
    net.member(member(0)).start().unwrap();
    net.wait_for_status(member(0), |it| it.saved >= saved).await;
    let statement = statement_at(&net, &honest_url(&net), &format!("--to {saved}")).unwrap();
    assert_eq!(statement["closing"]["balance"], DEPOSIT.to_string());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_cannot_cut_a_statement_short() {
    let net = Net::funded(spec(2)).await;
    let early = net.send(1, 0, 5).await;
    net.send(1, 0, 500).await;
    let liar = relay(honest_url(&net), move |path, _, said| match path {
        "/v1/status" => said["saved"] = json!(early),
        "/v1/horizon" | "/v1/barrier" => said["snapshot"] = json!(early),
        _ => {}
    });
    let liar = liar.await;
    assert_refused(statement_at(&net, &liar, ""), "not every member has signed");

    end_together(&net).await;
    let ledger = format!("--ledger {}", net.plan().ledger_url());
    for options in [format!("{ledger} --to {}", Time::now()), ledger] {
        assert_refused(statement_at(&net, &liar, &options), "the head has settled on snapshot");
        let whole = statement_at(&net, &honest_url(&net), &options).unwrap();
        assert_eq!(whole["closing"]["balance"], (DEPOSIT + 505).to_string());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_ledger_is_asked_about_a_settlement_of_which_the_member_says_nothing() {
    let net = Net::funded(spec(2)).await;
    let early = net.send(1, 0, 5).await;
    let certificate = net.client(member(0)).unwrap().snapshot(early).await.unwrap();
    let undone = net.send(1, 0, 500).await;
    let gateway = put_behind_gateway(&net).await.unwrap();
    gateway.send_replace(Passes::Nothing);
    net.members().for_each(|(_, process)| process.kill());
    let (at, manifest) = (net.folder(member(1)), net.plan().manifests[0].clone());
    let (head, ledger) = (manifest.head_id(), format!("--ledger {}", net.plan().ledger_url()));
    ExitKit { manifest, certificate }.write(&at.join("kit.json")).unwrap();
    run(
        &at,
        &format!(
            "exit kit.json --key head.key --fuel-key fuel.key --yes --least-snapshot 0 {ledger}"
        ),
    );
    assert!(net.ledger_client().settled_header(head).await.unwrap().is_some());

    net.member(member(1)).start().unwrap();
    net.wait_for_status(member(1), |it| it.saved >= undone).await;
    let node = format!("--url {} --token-file token", net.plan().member(member(1)).api_url());
    let statement = format!("statement {} --to {undone}", net.address(member(0)));
    for command in [&statement, "archive save books"] {
        assert_fails(&at, &format!("{command} {node} {ledger}"), "has settled on snapshot");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_gains_no_say_by_claiming_that_its_history_starts_late() {
    let net = Net::funded(spec(2)).await;
    let early = net.send(1, 0, 5).await;
    net.send(1, 0, 7).await;
    let liar = relay(honest_url(&net), move |path, _, said| match path {
        "/v1/status" => said["history_from"] = json!(early),
        _ if path.ends_with("/balance") => said["amount"] = json!((9 * DEPOSIT).to_string()),
        _ => {}
    });
    let (liar, given) = (liar.await, format!("--opening-balance {}", DEPOSIT + 5));
    assert_refused(statement_at(&net, &liar, &format!("--from {early}")), "--opening-balance");
    // It would choose the snapshot at which that balance is booked.
    assert_refused(statement_at(&net, &liar, &given), "--from");
    let period = format!("--from {early} {given}");
    let statement = statement_at(&net, &liar, &period).unwrap();
    assert_eq!(statement["closing"]["balance"], (DEPOSIT + 12).to_string());

    end_together(&net).await;
    let to_the_end = format!("{period} --ledger {}", net.plan().ledger_url());
    assert_refused(statement_at(&net, &liar, &to_the_end), "which earlier offers");
}

#[tokio::test]
async fn a_following_archive_outlasts_the_ledgers_absence_at_the_settlement() {
    let net = Net::funded(spec(2)).await;
    let (last, folder) = (end_together(&net).await, net.root().join("books"));
    let (client, ledger) = (net.client(member(0)).unwrap(), net.ledger_client().clone());
    let mut archiver = Archiver::open(client, None, Some(ledger), &folder).await.unwrap();
    net.ledger().unwrap().kill();
    let early = tokio::time::timeout(std::time::Duration::from_secs(3), archiver.follow()).await;
    assert!(early.is_err(), "it gave up: {early:?}");

    net.ledger().unwrap().start().unwrap();
    archiver.follow().await.unwrap();
    assert_eq!(archiver.finish().unwrap().last, Some(last));
    assert!(folder.join(headwater_files::SETTLEMENT_FILE).exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_following_archive_outlasts_a_settlement_that_comes_while_it_reads() {
    let net = Net::funded(spec(2)).await;
    let (last, first_status) = (end_together(&net).await, Once::new());
    // As after a close in the middle of a round, only the settlement shows the last one saved.
    let url = relay(honest_url(&net), move |path, _, said| match path {
        "/v1/status" => first_status.call_once(|| said["condition"] = json!("closing")),
        _ if path.ends_with("/receipt") => said["holds"] = json!([]),
        _ => {}
    });
    let follow = format!("archive save books --follow --ledger {}", net.plan().ledger_url());
    assert_eq!(ask(&net, &url.await, &follow).unwrap()["last"], last);
    assert!(net.folder(member(0)).join("books").join(headwater_files::SETTLEMENT_FILE).exists());
}
