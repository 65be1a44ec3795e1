//! What statements and balances count as a reader's own, and how they book it.

use std::path::PathBuf;

use headwater_client::wallet::Wallet;
use headwater_format::{Address, Body, EntryId, Output, SecretKey, Transfer, encode};
use serde_json::Value;
use tokio::time::{Duration, Instant, sleep};

use crate::support::*;

/// Member 0's folder, and the options that reach its node.
fn place(net: &Net) -> (PathBuf, String) {
    let url = net.plan().member(member(0)).api_url();
    (net.folder(member(0)), format!("--url {url} --token-file token"))
}

fn account(net: &Net, seed: u8) -> Address {
    Address { account: Some(SecretKey::from_seed([seed; 32]).public()), ..net.address(member(0)) }
}

fn noted(amount: u64, to: Address, reference: &str) -> Output {
    Output { reference: reference.into(), ..Output::new(amount, to) }
}

/// Each line's kind, amount and reference.
fn lines(statement: &Value) -> Vec<String> {
    let line = |it: &Value| {
        let reference = it["reference"].as_str().unwrap_or_default();
        format!("{} {} {reference}", text(&it["kind"]), text(&it["amount"])).trim().to_owned()
    };
    statement["movements"].as_array().unwrap().iter().map(line).collect()
}

fn ends(statement: &Value) -> [[&str; 2]; 2] {
    ["opening", "closing"]
        .map(|end| ["balance", "others_balance"].map(|it| text(&statement[end][it])))
}

#[tokio::test]
async fn a_transfer_with_two_payers_is_netted_and_keeps_its_legs_whole() {
    let net = Net::funded(spec(2)).await;
    let ((at, node), client) = (place(&net), net.client(member(0)).unwrap());
    let (a, b) = (account(&net, 1), account(&net, 2));
    let key = net.plan().member(member(0)).funds_key.clone();
    let wallet = Wallet::new(client, key.clone(), net.address(member(0))).unwrap();
    let funding = vec![Output::new(5000, a), Output::new(7000, b)];
    let funding = wallet.prepare_with_change(funding, Instant::now() + Duration::from_secs(120));
    let funding = funding.await.unwrap();
    let from = net.save(member(0), &funding).await.unwrap();
    let mut body = funding.body.clone();
    body.inputs = [0, 1].map(|index| EntryId::of_output(funding.id(), index)).into();
    // Change comes both before and after a leg.
    body.outputs =
        vec![Output::new(4000, a), noted(1000, b, "A"), noted(900, a, "B"), Output::new(6100, b)];
    let swap: Transfer = body.sign([&key]);
    net.save(member(0), &swap).await.unwrap();

    let of = |whose| lines(&run(&at, &format!("statement {whose} --from {from} {node}")));
    assert_eq!(of(a), ["pooled 900 B", "pooled -1000"]);
    assert_eq!(of(b), ["pooled 1000 A", "pooled -900"]);
}

#[tokio::test]
async fn an_owner_has_only_its_plain_address_and_the_accounts_that_are_listed() {
    let mut spec = spec(2);
    spec.terms.checkpoint_transfers = 200;
    let net = Net::funded(spec).await;
    let ((at, node), owner) = (place(&net), net.address(member(0)).owner);
    let (desk, strangers) = (account(&net, 1), account(&net, 2));
    let pay = async |amount, to| net.pay(member(1), noted(amount, to, "bill")).await.unwrap();
    pay(30, desk).await;
    pay(400, strangers).await;
    std::fs::write(at.join("desks"), format!("\u{feff}{desk}\r\n\r\n")).unwrap();
    let whose = format!("--owner {owner} --accounts-file desks");
    let balance = run(&at, &format!("balance {whose} {node}"));
    let shown = ["amount", "others_amount", "total"].map(|it| text(&balance[it]));
    assert_eq!(shown, ["1000030", "400", "1000430"]);
    assert_eq!(run(&at, &format!("balance --owner {owner} {node}"))["amount"], "1000000");
    let foreign = net.address(member(1));
    assert_fails(&at, &format!("statement {whose} --account {foreign} {node}"), "another owner");

    let check = |options: &str, basis: &str| {
        let statement = run(&at, &format!("statement {whose} {options}"));
        assert_eq!(lines(&statement), ["others_received 0 bill", "received 2 bill"]);
        assert_eq!(statement["movements"][0]["others_amount"], "50");
        assert_eq!(statement["basis"], basis);
        std::fs::write(at.join("made.json"), statement.to_string()).unwrap();
        let verified = run(&at, "statement --verify made.json --manifest manifest.json");
        assert_eq!(verified["signed"], "balance");
        statement
    };
    let trade = async || {
        let from = net.send(1, 1, 1).await;
        pay(50, strangers).await;
        let to = pay(2, desk).await;
        pay(7, desk).await;
        pay(100, strangers).await;
        format!("--from {from} --to {to}")
    };
    let statement = check(&format!("{} {node}", trade().await), "history");
    assert_eq!(ends(&statement), [["1000030", "400"], ["1000032", "450"]]);

    lose_history(&net).await;
    let (period, expected) = (trade().await, [["1000039", "550"], ["1000041", "600"]]);
    assert_eq!(ends(&check(&format!("{period} {node} --own-member"), "member")), expected);
    run(&at, &format!("archive save books {node}"));
    let archived = format!("{period} --archive books");
    assert_fails(&at, &format!("statement {whose} {archived}"), "--opening-balance");
    assert_eq!(ends(&check(&format!("{archived} --opening-balance 1000039"), "given")), expected);
}

#[tokio::test]
async fn a_file_names_the_addresses_of_many_statements() {
    let net = Net::funded(spec(2)).await;
    let (at, node) = place(&net);
    net.pay(member(1), Output::new(30, account(&net, 200))).await.unwrap();
    let all: String = (1..=200).map(|seed| format!("{}\n", account(&net, seed))).collect();
    std::fs::write(at.join("customers"), &all).unwrap();
    let command = format!("statement --addresses-file customers --out all.json {node}");
    assert_eq!(run(&at, &command)["closing"], "30");
    assert_eq!(std::fs::read_to_string(at.join("all.json")).unwrap().lines().count(), 200);
    std::fs::write(at.join("customers"), all + "hw1x\n").unwrap();
    assert_fails(&at, &command, "customers: line 201");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owners_balance_is_of_one_snapshot_while_money_moves_between_its_pages() {
    let net = Net::funded(spec(2)).await;
    let ((at, node), owner) = (place(&net), net.address(member(0)).owner);
    let (key, desk) = (SecretKey::from_seed([1; 32]), account(&net, 1));
    let funding = net.prepare(member(1), Output::new(5000, desk)).await.unwrap();
    net.save(member(1), &funding).await.unwrap();
    let (mut coin, mut left) = (EntryId::of_output(funding.id(), 0), 5000);
    let mut spend = |mut outputs: Vec<Output>| {
        left -= outputs.len() as u64;
        outputs.insert(0, Output::new(left, desk));
        let transfer = Body::new(vec![coin], outputs).sign([&key]);
        coin = EntryId::of_output(transfer.id(), 0);
        transfer
    };
    let to_sub = |number| Output::new(1, desk.sub_account(number));
    for first in (1..1200).step_by(100) {
        net.save(member(0), &spend((first..first + 100).map(to_sub).collect())).await.unwrap();
    }
    let (mut sender, _answers) = net.client(member(0)).unwrap().stream().await.unwrap();
    let command = format!("balance --owner {owner} --account {desk} {node}");
    let reading = std::thread::spawn(move || [(); 20].map(|()| run(&at, &command)));
    // They wait for no answer, so that one round follows another.
    for tag in (0..1800).take_while(|_| !reading.is_finished()) {
        sender.submit(&[(tag, encode(&spend(vec![to_sub(1), to_sub(1200)])))]).await.unwrap();
        sleep(Duration::from_millis(1)).await;
    }
    for balance in reading.join().unwrap() {
        assert_eq!(["amount", "total"].map(|it| text(&balance[it])), ["1005000"; 2]);
    }
}
