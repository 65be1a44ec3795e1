//! Statements as they leave a firm: what they prove, what they hide, and how spreadsheets read them.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};

use axum::extract::Request;
use axum::http::StatusCode;
use calamine::{Data, Reader, Xlsx};
use headwater_format::{Address, HeadId, Output, SecretKey};
use serde_json::{Value, json};

use crate::support::*;

const REFERENCES: [&str; 3] = ["März", "=1+1", "007"];

fn customer(net: &Net, seed: u8) -> Address {
    Address { account: Some(SecretKey::from_seed([seed; 32]).public()), ..net.address(member(0)) }
}

/// Member 0 with both of its customers.
fn firm(net: &Net) -> String {
    let (first, second) = (customer(net, 1), customer(net, 2));
    format!("--owner {} --account {first} --account {second}", first.owner)
}

/// Member 1 pays two of member 0's customers, and withdraws to a stranger in between.
async fn traded() -> (Net, String, Address) {
    let net = Net::funded(spec(2)).await;
    let stranger = Address::owner_only(SecretKey::from_seed([3; 32]).public());
    let withdrawal = Output { to_main_ledger: true, ..Output::new(4321, stranger) };
    net.pay(member(1), Output::new(55, customer(&net, 2))).await.unwrap();
    net.pay(member(1), withdrawal).await.unwrap();
    for reference in REFERENCES {
        let output = Output { reference: reference.into(), ..Output::new(10, customer(&net, 1)) };
        net.pay(member(1), output).await.unwrap();
    }
    let node = format!("--url {} --token-file token", net.plan().member(member(0)).api_url());
    (net, node, stranger)
}

#[tokio::test]
async fn a_statement_proves_its_own_part_and_shows_nobody_elses() {
    let (net, node, stranger) = traded().await;
    let at = net.folder(member(0));
    let peer_total = format!("\"{}\"", net.balance(member(1)).await.unwrap());
    let (account, firm) = (customer(&net, 1).to_string(), firm(&net));
    let verify = "statement --verify made.json --manifest manifest.json";
    let mut made = Value::Null;
    for (whose, signed) in [(account, "snapshot"), (firm, "balance")] {
        run(&at, &format!("statement {whose} --out made.json {node}"));
        assert_eq!(run(&at, verify)["signed"], signed);
        let text = std::fs::read_to_string(at.join("made.json")).unwrap();
        for secret in [&peer_total, &stranger.to_string(), "\"4321\"", "member_totals"] {
            assert!(!text.contains(secret), "{secret} is in {text}");
        }
        made = serde_json::from_str(&text).unwrap();
    }
    made["closing"]["balance"] = (DEPOSIT + 86).to_string().into();
    std::fs::write(at.join("made.json"), made.to_string()).unwrap();
    assert_fails(&at, verify, "do not add up");
    made["movements"][1]["amount"] = "56".into();
    for line in &mut made["movements"].as_array_mut().unwrap()[1..] {
        line["balance"] = (text(&line["balance"]).parse::<u64>().unwrap() + 1).to_string().into();
    }
    std::fs::write(at.join("made.json"), made.to_string()).unwrap();
    assert_fails(&at, verify, "not the one that was signed");
}

#[tokio::test]
async fn one_workbook_has_several_accounts_with_true_texts_numbers_and_times() {
    let (net, node, _) = traded().await;
    let (at, head) = (net.folder(member(0)), net.plan().manifests[0].head_id());
    let (first, second) = (customer(&net, 1).named(head), customer(&net, 2));
    assert_fails(
        &at,
        &format!("statement {} {node}", second.named(HeadId([7; 32]))),
        "is for head",
    );
    let command =
        format!("statement {first} {second} --out books.xlsx --manifest manifest.json {node}");
    let made = std::process::Command::new(BINARY)
        .current_dir(&at)
        .args(command.split(' '))
        .output_in_time();
    assert!(made.unwrap().status.success());

    let mut book: Xlsx<_> = calamine::open_workbook(at.join("books.xlsx")).unwrap();
    let cells = book.worksheet_range("Sheet1").unwrap();
    let rows: Vec<_> = cells.rows().collect();
    let kinds: Vec<_> = rows.iter().map(|row| row[0].to_string()).collect();
    assert_eq!(
        kinds.join(" "),
        "kind opening received received received closing opening received closing"
    );
    for (row, reference) in rows[2..].iter().zip(REFERENCES) {
        assert_eq!((&row[6], &row[8]), (&Data::Float(10.0), &Data::String(reference.into())));
    }
    assert_eq!((&rows[5][7], &rows[8][7]), (&Data::Float(30.0), &Data::Float(55.0)));
    assert!(book.worksheet_formula("Sheet1").unwrap().is_empty());
    let Data::DateTime(time) = &rows[2][2] else { panic!("{:?} is not a time", rows[2][2]) };
    let (year, month, day, hour, minute, ..) = time.to_ymd_hms_milli();
    let exact = &run(&at, &format!("statement {first} {node}"))["movements"][0]["time"];
    assert!(text(exact).starts_with(&format!("{year}-{month:02}-{day:02}T{hour:02}:{minute:02}")));
}

#[tokio::test]
async fn a_member_that_is_behind_gives_no_statement_or_archive_that_passes_for_whole() {
    let net = Net::funded(spec(2)).await;
    let (at, data) = (net.folder(member(0)), net.data_folder(member(0)));
    let node = format!("--url {} --token-file token", net.plan().member(member(0)).api_url());
    let statement = format!("statement {} {node}", customer(&net, 1));
    let pay = || net.pay(member(1), Output::new(100, customer(&net, 1)));
    let first = pay().await.unwrap();
    let paid_at = text(&run(&at, &statement)["movements"][0]["time"]).to_owned();
    net.send(0, 0, 1).await;
    let (behind, old) = (net.member(member(0)), data.with_extension("old"));
    behind.kill();
    let copied = std::process::Command::new("cp").arg("-a").args([&data, &old]).status();
    assert!(copied.unwrap().success());
    behind.start().unwrap();
    pay().await.unwrap();
    let end = headwater_wallet::Time::now();

    net.members().for_each(|(_, process)| process.kill());
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(&old, &data).unwrap();
    behind.start().unwrap();
    net.wait_for_status(member(0), |it| it.saved >= first).await;
    let (dated, save) = (format!("{statement} --to {end}"), format!("archive save books {node}"));
    std::thread::scope(|scope| {
        for command in [&statement, &dated, &save] {
            scope.spawn(|| assert_fails(&at, command, "cannot tell whether more than snapshot"));
        }
    });
    let closing = |command: &str| run(&at, command)["closing"]["balance"].clone();
    assert_eq!(closing(&format!("{statement} --to {first}")), "100");
    assert_eq!(closing(&format!("{statement} --to {paid_at}")), "0");
    assert_eq!(closing(&format!("statement {} --archive books", customer(&net, 1))), "100");

    net.member(member(1)).start().unwrap();
    net.wait_until_all_saving().await.unwrap();
    assert_eq!([closing(&statement), closing(&dated)], ["200", "200"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn statements_and_archives_ask_again_for_history_that_is_on_its_way() {
    let (net, node, _) = traded().await;
    let (at, url) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    // As a member with a slow store does, it has each piece of history only at the second time of asking.
    let asked = Arc::new(Mutex::new(HashSet::new()));
    let (member_url, http) = (url.clone(), headwater_http::client_builder(&url, None).unwrap());
    let http = http.build().unwrap();
    let slow_member = move |request: Request| async move {
        let (uri, token) = (request.uri().clone(), request.headers()["authorization"].clone());
        let is_history = ["/rounds", "/payments", "/mentions", "/excerpts"]
            .iter()
            .any(|it| uri.path().ends_with(it));
        if is_history && !asked.lock().unwrap().remove(&uri) {
            asked.lock().unwrap().insert(uri);
            let error = json!({ "error": { "code": "not_here_yet", "message": "ask again" } });
            return (StatusCode::SERVICE_UNAVAILABLE, error.to_string().into());
        }
        let reply = http.get(format!("{member_url}{uri}")).header("authorization", token);
        let reply = reply.send().await.unwrap();
        (reply.status(), reply.bytes().await.unwrap())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = node.replace(&url, &format!("http://{}", listener.local_addr().unwrap()));
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(slow_member)).into_future());

    assert_eq!(run(&at, &format!("archive save books {node}"))["first"], 1);
    let closing = |whose| run(&at, &format!("statement {whose} {node}"))["closing"].clone();
    assert_eq!(closing(customer(&net, 1).to_string())["balance"], "30");
    assert_eq!(closing(firm(&net))["balance"], (DEPOSIT + 85).to_string());
}

#[tokio::test]
async fn a_statement_that_contradicts_itself_or_its_head_does_not_verify() {
    let (net, node, _) = traded().await;
    let (at, firm) = (net.folder(member(0)), firm(&net));
    run(&at, &format!("statement {firm} --out made.json {node}"));
    let made: Value = headwater_files::read_json(&at.join("made.json")).unwrap();
    let assert_refused = |why: &str, edit: &dyn Fn(&mut Value)| {
        let mut edited = made.clone();
        edit(&mut edited);
        std::fs::write(at.join("edited.json"), edited.to_string()).unwrap();
        assert_fails(&at, "statement --verify edited.json --manifest manifest.json", why);
    };
    assert_refused("another head", &|it| it["head"] = "00".repeat(32).into());
    assert_refused("both", &|it| it["address"] = net.address(member(1)).to_string().into());
    assert_refused("do not add up", &|it| it["movements"][0]["balance"] = "999".into());
    assert_refused("do not add up", &|it| it["closing"]["others_balance"] = "1".into());
    assert_refused("out of order", &|it| it["movements"][0]["snapshot"] = 0.into());
    assert_refused("has no time", &|it| {
        (it["movements"], it["closing"]) = (Value::Array(Vec::new()), it["opening"].clone());
        it["closing"]["time"] = "2030-02-01T00:00:00.000Z".into();
    });
    assert_refused("out of order", &|it| {
        let mut line = it["movements"][0].clone();
        line["amount"] = format!("-{}", text(&it["closing"]["balance"])).into();
        line["balance"] = "0".into();
        (it["opening"], it["closing"]) = (it["closing"].clone(), it["opening"].clone());
        it["movements"] = vec![line].into();
    });
}

#[tokio::test]
async fn an_accounts_statement_verifies_only_with_its_proofs_and_says_what_they_leave_open() {
    let (net, node, _) = traded().await;
    let at = net.folder(member(0));
    let verify = "statement --verify made.json --manifest manifest.json";
    run(&at, &format!("statement {} --out made.json {node}", customer(&net, 1)));
    let made: Value = headwater_files::read_json(&at.join("made.json")).unwrap();
    let assert_refused = |why: &str, edit: &dyn Fn(&mut Value)| {
        let mut edited = made.clone();
        edit(&mut edited);
        std::fs::write(at.join("edited.json"), edited.to_string()).unwrap();
        assert_fails(&at, "statement --verify edited.json --manifest manifest.json", why);
    };
    assert_refused("has no proof", &|it| it["closing"]["proof"] = Value::Null);
    // With no closing time, nothing would bound those of the lines.
    assert_refused("not the one that was signed", &|it| it["closing"]["time"] = Value::Null);
    // A head's start needs no proof, so nothing may happen in it.
    assert_refused("out of order", &|it| {
        let mut lines = [it["movements"][0].clone(), it["movements"][0].clone()];
        for (line, (kind, amount, balance)) in
            lines.iter_mut().zip([("returned", "9", "9"), ("offer_ended", "-9", "0")])
        {
            (line["kind"], line["snapshot"]) = (kind.into(), 0.into());
            (line["amount"], line["balance"]) = (amount.into(), balance.into());
        }
        (it["movements"], it["closing"]) = (json!(lines), it["opening"].clone());
    });

    assert_eq!(run(&at, verify)["unproven"], json!(["balances", "lines", "saved"]));
    run(&at, &format!("statement {} --out made.json {node}", firm(&net)));
    assert_eq!(run(&at, verify)["unproven"], json!(["lines", "saved"]));
}
