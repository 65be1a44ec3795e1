//! `headwater ledger pay`, with a key at hand or offline.

use std::fs;
use std::path::Path;

use anyhow::ensure;
use headwater_devnet::{Plan, Process, wait_for};
use headwater_files::{read_json, read_key, write_key, write_manifest};
use headwater_format::{
    Address, Asset, Entry, LedgerId, PaymentMark, SecretKey, Transfer, hash_of,
};
use headwater_guard::fuel_plan;
use headwater_ledger_net::{BY_HAND_BLOCK_MS, ConfigChange, Erased, LedgerClient, Rollback};
use serde_json::{Value, json};

use crate::support::*;

struct Payer {
    net: Net,
    ledger: LedgerClient,
    from: Address,
    to: Address,
}

fn new_address() -> Address {
    Address::owner_only(SecretKey::generate().public())
}

impl Payer {
    /// `own.key` has three entries of 2,000,000.
    async fn on(net: Net) -> Self {
        let key = SecretKey::generate();
        write_key(&net.root().join("own.key"), &key).unwrap();
        let from = Address::owner_only(key.public());
        net.ledger_admin().unwrap().faucet(&[Entry::new(2_000_000, from); 3]).await.unwrap();
        let ledger = LedgerClient::new(net.plan().ledger_url().as_str(), None).unwrap();
        Self { net, ledger, from, to: new_address() }
    }

    async fn with_no_head(block_ms: u64) -> Self {
        let mut spec = spec(2);
        spec.ledger.block_ms = block_ms;
        let net = Net::lay_out(Plan::new(spec).unwrap());
        net.start_ledger().await.unwrap();
        Self::on(net).await
    }

    fn root(&self) -> &Path {
        self.net.root()
    }

    fn pay(&self, rest: &str) -> String {
        format!("ledger pay --url {} {} {rest}", self.net.plan().ledger_url(), self.to)
    }

    fn send(&self, file: &str) -> String {
        format!("send {file} --ledger {}", self.net.plan().ledger_url())
    }

    fn start(&self, rest: &str, log: &str) -> Process {
        let command = self.pay(&format!("{rest} --key {}", self.root().join("own.key").display()));
        background(&Vec::from_iter(command.split(' ')), &self.root().join(log))
    }

    async fn entries(&self, address: Address, asset: Asset) -> Vec<u64> {
        let entries = self.ledger.all_entries(&address, asset).await.unwrap();
        entries.iter().map(|it| it.entry.amount).collect()
    }

    async fn received(&self) -> Vec<u64> {
        self.entries(self.to, Asset::COIN).await
    }
}

#[tokio::test]
async fn an_id_is_paid_once_by_runs_at_once_and_later() {
    let payer = Payer::with_no_head(200).await;
    let orders = ["70 --id a", "70 --id a", "70 --id a", "80 --id b", "90 --id c"];
    let runs = orders.iter().enumerate().map(|(at, it)| payer.start(it, &format!("{at}.log")));
    for process in Vec::from_iter(runs) {
        let has_ended = || async { process.exit_status().ok_or(anyhow::anyhow!("it runs")) };
        assert!(wait_for(None, has_ended).await.unwrap().success(), "{}", process.log_tail());
    }
    payer.net.ledger().unwrap().kill();
    payer.net.start_ledger().await.unwrap();
    let again = run(payer.root(), &payer.pay("70 --id a --key own.key --fee 9"));
    assert_eq!((text(&again["status"]), text(&again["fee"])), ("final", "1"));
    for (rest, complaint) in [
        ("71 --id a", "that id was used for another payment"),
        ("9 --id slip --fee 70000", "--fee may be at most 9"),
        ("7000000 --id d", "on the main ledger, and needs 7000001 with the fee"),
    ] {
        assert_fails(payer.root(), &payer.pay(&format!("{rest} --key own.key")), complaint);
    }
    let named = payer.to.named(payer.net.plan().manifests[0].head_id()).to_string();
    let in_head = payer.pay("5 --id e --key own.key").replace(&payer.to.to_string(), &named);
    assert_fails(payer.root(), &in_head, "is for payments in a head");
    assert_eq!(payer.received().await, [90, 80, 70]);

    let admin = payer.net.ledger_admin().unwrap();
    let asset = admin.issue("EUR", 2).await.unwrap().asset;
    admin.faucet(&[Entry { amount: 5000, address: payer.from, asset }]).await.unwrap();
    run(payer.root(), &payer.pay("12.50 --asset EUR --id f --key own.key"));
    assert_eq!(payer.entries(payer.to, asset).await, [1250]);
    assert_eq!(payer.entries(payer.from, asset).await, [3750]);
}

#[tokio::test]
async fn a_payment_outlasts_kills_and_rollbacks() {
    let payer = Payer::with_no_head(BY_HAND_BLOCK_MS).await;
    let admin = payer.net.ledger_admin().unwrap();
    let in_a_block = async |process: &Process| {
        let probe = || async {
            ensure!(payer.ledger.info().await?.queued > 0, "it is not offered");
            admin.mine(1).await?;
            let found = payer.ledger.all_entries(&payer.to, Asset::COIN).await?;
            ensure!(!found.is_empty(), "it is in no block");
            Ok(found[0].height)
        };
        wait_for(Some(process), probe).await.unwrap()
    };
    let mut process = payer.start("70 --id a", "pay.log");
    for (is_killed, erased) in
        [(true, Erased::Drop), (false, Erased::Drop), (true, Erased::Requeue)]
    {
        let height = in_a_block(&process).await;
        if is_killed {
            process.kill();
        }
        let depth = payer.ledger.info().await.unwrap().height - height + 1;
        let done = admin.roll_back(Rollback::new(depth, erased)).await.unwrap();
        assert_eq!(done.erased.len(), 1);
        if is_killed {
            process = payer.start("70 --id a", "pay.log");
        }
    }
    in_a_block(&process).await;
    admin.mine(12).await.unwrap();
    wait_for_log(&process, "It is final").await;
    assert_eq!(payer.received().await, [70]);
}

#[tokio::test]
async fn an_offline_key_signs_what_it_is_shown_and_each_id_is_paid_once() {
    let payer = Payer::with_no_head(200).await;
    let (root, naming) = (payer.root(), payer.net.naming());
    let prepare = |rest: &str, file: &str| {
        run(root, &payer.pay(&format!("{rest} --from {} --prepare {file}", payer.from)))
    };
    let sign = |file: &str| format!("sign {file} --key own.key --yes");
    let fuel = format!("--fuel {naming} --id fuel");
    prepare(&fuel, "one.json");
    assert_fails(root, &payer.send("one.json"), "not signed yet");
    // The second file spends another entry.
    let admin = payer.net.ledger_admin().unwrap();
    admin.faucet(&[Entry::new(1_900_000, payer.from)]).await.unwrap();
    prepare(&fuel, "two.json");
    prepare("1800000 --id rival", "rival.json");

    let good: Value = read_json(&root.join("one.json")).unwrap();
    for (field, value) in [
        ("/id", json!("another")),
        ("/transfers/0/body/fee", json!("0")),
        ("/transfers/0/body/outputs/0/reference", json!("01")),
    ] {
        let mut changed = good.clone();
        *changed.pointer_mut(field).expect(field) = value;
        fs::write(root.join("changed.json"), changed.to_string()).unwrap();
        assert_fails(root, &sign("changed.json"), "prepare it again");
    }
    let mut plan = fuel_plan(&payer.net.plan().manifests[0].terms);
    let shown = run(root, &sign("one.json"))["signed"].take();
    let paid = format!("pay {} to {}", plan.iter().sum::<u64>(), payer.to);
    for part in [&paid, "(ANOTHER key)", "the id \"fuel\"", "pay change of", "a fee of 1;"] {
        assert!(text(&shown).contains(part), "{shown}");
    }
    // Preparing it again keeps the signature.
    prepare(&fuel, "one.json");
    ["two.json", "rival.json"].iter().for_each(|file| _ = run(root, &sign(file)));
    let sent = run(root, &payer.send("two.json"));
    for file in ["two.json", "one.json"] {
        assert_eq!(run(root, &payer.send(file)), sent);
    }
    assert_fails(root, &payer.send("rival.json"), "has spent an entry that the file needs");
    prepare("5 --id late --valid-blocks 1", "late.json");
    run(root, &sign("late.json"));
    admin.mine(2).await.unwrap();
    assert_fails(root, &payer.send("late.json"), "has expired");
    plan.reverse();
    assert_eq!(payer.received().await, plan);
}

#[tokio::test]
async fn a_file_with_another_ledgers_mark_does_not_pay_its_id_again() {
    let payer = Payer::with_no_head(100).await;
    let (root, other) = (payer.root(), LedgerId([7; 32]));
    run(root, &payer.pay("70 --id a --key own.key"));
    run(root, &payer.pay(&format!("70 --id b --from {} --prepare b.json", payer.from)));
    let mut file: Value = read_json(&root.join("b.json")).unwrap();
    (file["id"], file["ledger"]) = (json!("a"), json!(other));
    let mut transfer: Transfer = serde_json::from_value(file["transfers"][0].take()).unwrap();
    let mark = PaymentMark(hash_of("payment id", &(other, payer.from, "a")));
    transfer.body.outputs[1].reference = mark.reference();
    let (own, mut signed) = (transfer.body.outputs[0].reference.clone(), 0);
    transfer.body.outputs[0].name_ledger(other);
    for reference in [transfer.body.outputs[0].reference.clone(), own, Vec::new()] {
        transfer.body.outputs[0].reference = reference;
        file["transfers"][0] = json!(transfer);
        fs::write(root.join("a.json"), file.to_string()).unwrap();
        if try_run(root, "sign a.json --key own.key --yes").is_ok() {
            let mut file: Value = read_json(&root.join("a.json")).unwrap();
            let transfer = serde_json::from_value(file["transfers"][0].take()).unwrap();
            let refusal = payer.ledger.offer(&transfer).await.expect_err("it pays the id again");
            assert!(refusal.to_string().contains("another main ledger"), "{refusal}");
            signed += 1;
        }
    }
    assert_eq!(signed, 1);
}

#[tokio::test]
async fn fuel_is_priced_by_the_ledger_as_it_is_now() {
    let payer = Payer::with_no_head(100).await;
    let mut terms = payer.net.plan().manifests[0].terms;
    terms.dispute_fee *= 2;
    let change = ConfigChange { min_fee: Some(terms.dispute_fee), ..ConfigChange::default() };
    payer.net.ledger_admin().unwrap().configure(change).await.unwrap();
    let fuel = format!("--fuel {} --id fuel --key own.key", payer.net.naming());
    run(payer.root(), &payer.pay(&fuel));
    assert_eq!(payer.received().await, Vec::from_iter(fuel_plan(&terms).into_iter().rev()));
}

#[tokio::test]
async fn fuel_comes_back_only_once_its_head_has_settled_for_good() {
    let payer = Payer::on(Net::funded(spec(2)).await).await;
    let (net, root) = (&payer.net, payer.root());
    let fuel_key = net.folder(member(0)).join("fuel.key");
    let [members, towers] = [fuel_key.to_str().unwrap(), "own.key"]
        .map(|key| payer.pay(&format!("--old-fuel {} --id back --key {key}", net.naming())));
    let part = payer.pay(&format!("5 --id part --key {}", fuel_key.display()));
    assert_fails(root, &members, "still guards the head");
    assert_fails(root, &part, "still guards the head");
    let (url, ledger) = (net.plan().member(member(0)).api_url(), net.plan().ledger_url());
    let deposit = format!("deposit 5000 --key fuel.key --url {url} --token-file token");
    let deposit = format!("{deposit} --ledger {ledger}");
    assert_fails(&net.folder(member(0)), &deposit, "still guards the head");
    assert_fails(root, &towers, "a watchtower with this key may still guard it");

    let mut unopened = net.plan().manifests[0].clone();
    unopened.nonce.0[0] ^= 1;
    write_manifest(&root.join("next/manifest.json"), &unopened).unwrap();
    let mistaken = towers.replace(&net.naming(), "--manifest next/manifest.json");
    assert_fails(root, &mistaken, "a watchtower with this key may still guard it");
    fs::copy(root.join("own.key"), root.join("next/own.key")).unwrap();
    assert_fails(root, &towers.replace("own.key", "next/own.key"), "it may guard that one");

    let head = net.plan().manifests[0].head_id();
    for index in [0, 1] {
        net.client(member(index)).unwrap().end(head).await.unwrap();
    }
    let settled = || async {
        let height = payer.ledger.head(head).await?.and_then(|it| it.settled_height);
        height.ok_or(anyhow::anyhow!("it has not settled"))
    };
    let settled = wait_for(None, settled).await.unwrap();
    let sent = run(root, &members);
    let made = payer.ledger.all_entries(&payer.to, Asset::COIN).await.unwrap();
    assert!(made[0].height > settled + headwater_format::limits::FINALITY_BLOCKS);
    assert_eq!(run(root, &members), sent);
    run(root, &towers);
    for key in [fuel_key, root.join("own.key")] {
        let address = Address::owner_only(read_key(&key).unwrap().public());
        assert!(payer.entries(address, Asset::COIN).await.is_empty());
    }
    assert_eq!(payer.received().await, [5_999_999, made[0].entry.amount]);
}
