//! `sweep`, and what is prepared online, signed offline and sent online.

use std::fs;
use std::path::Path;

use headwater_files::{read_json, read_key};
use headwater_format::{Address, Entry, Output};
use serde_json::Value;

use super::{Shell, spend};
use crate::support::*;

/// More than a page, and more than move alone.
const ENTRIES: u64 = 1200;
const TOTAL: u64 = ENTRIES * (ENTRIES + 1) / 2;

fn account(net: &Net, name: &str) -> Address {
    let key = run(&net.folder(member(0)), &format!("keygen {name}.key"));
    Address { account: Some(text(&key["public_key"]).parse().unwrap()), ..net.address(member(0)) }
}

/// An account with one entry of each amount from 1 to [`ENTRIES`].
async fn filled_account(net: &Net) -> Address {
    let (old, client) = (account(net, "old"), net.client(member(0)).unwrap());
    let key = super::funds_key(net, 0).clone();
    let wallet =
        headwater_client::wallet::Wallet::new(client, key, net.address(member(0))).unwrap();
    let outputs: Vec<_> = (1..=ENTRIES).map(|amount| Output::new(amount, old)).collect();
    for outputs in outputs.chunks(150) {
        let transfer =
            wallet.prepare_with_change(outputs.into(), tokio::time::Instant::now()).await.unwrap();
        net.save(member(0), &transfer).await.unwrap();
    }
    old
}

async fn balance(net: &Net, address: Address) -> u64 {
    net.client(member(0)).unwrap().balance(&address).await.unwrap().amount
}

/// Returns what the signer was shown.
fn sign(folder: &Path, file: &str) -> String {
    text(&run(folder, &format!("sign {file} --key funds.key --yes"))["signed"]).to_owned()
}

#[tokio::test]
async fn a_sweep_takes_all_that_a_racing_spender_does_not() {
    let net = Net::funded(spec(2)).await;
    let Shell { folder, node, .. } = Shell::at(&net, 0);
    let (old, new, other) = (filled_account(&net).await, account(&net, "new"), account(&net, "x"));
    let sweep = |to| format!("sweep --from {old} --to {to} --key old.key {node}");
    assert_fails(&folder, &sweep(old), "the old key can spend from --to too");
    assert_fails(&folder, &sweep(new).replace("old.key", "new.key"), "cannot spend");

    std::thread::scope(|scope| {
        let rival = scope.spawn(|| run(&folder, &sweep(other)));
        assert_eq!(run(&folder, &sweep(new))["left"], "0");
        rival.join().unwrap();
    });
    let swept = balance(&net, new).await;
    assert_eq!((swept + balance(&net, other).await, balance(&net, old).await), (TOTAL, 0));

    assert_eq!(run(&folder, &sweep(new))["amount"], "0");
    net.pay(member(1), Output::new(7, old)).await.unwrap();
    assert_eq!(run(&folder, &sweep(new))["amount"], "7");
    assert_eq!(balance(&net, new).await, swept + 7);
}

#[tokio::test]
async fn a_sweep_is_signed_offline_and_outlasts_entries_that_are_spent_meanwhile() {
    let net = Net::funded(spec(2)).await;
    let Shell { folder, node, .. } = Shell::at(&net, 0);
    let (old, new) = (filled_account(&net).await, account(&net, "new"));
    let prepare = |file| format!("sweep --from {old} --to {new} --prepare {file} {node}");
    let send = |file| format!("send {file} {node}");
    run(&folder, &prepare("1.json"));
    assert_fails(&folder, &send("1.json"), "not signed yet");
    assert_fails(&folder, "sign 1.json --key new.key --yes", "cannot spend");
    assert_fails(&folder, "sign 1.json --key funds.key", &format!("move {TOTAL} (entries: 1200)"));
    assert_fails(&folder, "sign funds.key --key funds.key", "not a file that --prepare wrote");

    let mut changed: Value = read_json(&folder.join("1.json")).unwrap();
    changed["transfers"][5]["body"]["outputs"][0]["address"] = old.to_string().into();
    fs::write(folder.join("changed.json"), changed.to_string()).unwrap();
    assert_fails(&folder, "sign changed.json --key funds.key --yes", "a sweep to one address");
    let shown = sign(&folder, "1.json");
    assert!(shown.contains(&format!("{} (this key)", new.owner)), "{shown}");
    assert!(shown.contains(&format!("{} (ANOTHER key", new.account.unwrap())), "{shown}");

    // The smallest entry shares its transfer, and the largest does not.
    let (client, key) =
        (net.client(member(0)).unwrap(), read_key(&folder.join("old.key")).unwrap());
    let file: Value = read_json(&folder.join("1.json")).unwrap();
    let largest = text(&file["transfers"][0]["body"]["inputs"][0]).parse().unwrap();
    let smallest = client.entries(&old, Default::default()).await.unwrap().entries[0];
    assert_eq!(smallest.amount, 1);
    for (entry, amount) in [(largest, ENTRIES), (smallest.id, 1)] {
        net.save(member(0), &spend(entry, amount, net.address(member(1)), &key)).await.unwrap();
    }
    let held_up: u64 = (2..=(ENTRIES - 128) % 128).sum();
    for _ in 0..2 {
        assert_fails(&folder, &send("1.json"), &format!("{held_up} is still at the old address"));
    }
    assert_fails(&folder, &prepare("1.json"), "exists already");
    run(&folder, &prepare("2.json"));
    sign(&folder, "2.json");
    assert_eq!(run(&folder, &send("2.json"))["amount"], *held_up.to_string());
    assert_eq!(balance(&net, new).await, TOTAL - ENTRIES - 1);
    assert_fails(&folder, &prepare("3.json"), "nothing to move");
}

#[tokio::test]
async fn a_prepared_deposit_adds_nothing_once_another_journal_has_used_its_id() {
    let net = Net::funded(spec(2)).await;
    let Shell { folder, node, ledger, payer } = Shell::at(&net, 0);
    let (funds, desk) = (net.address(member(0)), account(&net, "desk"));
    let deposit = format!("deposit 5000 --to {desk} --id a {ledger}");
    let prepare =
        |file| format!("{deposit} --journal books --from {funds} --prepare {file} {node}");
    let grant = async |amount| {
        let entry = headwater_format::Entry::new(amount, funds);
        net.ledger_admin().unwrap().faucet(&[entry]).await.unwrap()
    };
    grant(20_000).await;
    run(&folder, &prepare("1.json"));
    // The second spends another entry.
    grant(6_000).await;
    let made = run(&folder, &format!("{deposit} {payer}"));
    sign(&folder, "1.json");
    assert_fails(&folder, &format!("send 1.json {node} {ledger}"), "its id has been used");
    run(&folder, &prepare("2.json"));
    assert_eq!(run(&folder, &format!("send 2.json {node} {ledger}")), made);
    assert_eq!(run(&folder, &format!("{deposit} --journal books {payer}")), made);
    assert_eq!(balance(&net, desk).await, 5000);
}

#[tokio::test]
async fn a_deposit_is_signed_offline_and_made_once_for_its_id() {
    let net = Net::funded(spec(2)).await;
    let Shell { folder, node, ledger, payer } = Shell::at(&net, 0);
    let (funds, desk) = (net.address(member(0)), account(&net, "desk"));
    let deposit = |id| format!("deposit 5000 --to {desk} --id {id} --journal books {ledger}");
    let prepare = |id, file| format!("{} --from {funds} --prepare {file} {node}", deposit(id));
    let send = |file| format!("send {file} {node} {ledger}");
    assert_fails(&folder, &prepare("a", "1.json").replace("--journal books", ""), "--journal");

    run(&folder, &prepare("a", "1.json"));
    let shown = sign(&folder, "1.json");
    let head = headwater_files::fingerprint(net.plan().manifests[0].head_id());
    assert!(shown.starts_with(&format!("deposit 5000 into the head {head}\ncredit it to {desk}")));
    run(&folder, &prepare("a", "1.json"));
    assert_fails(&folder, &format!("{} --timeout 0", send("1.json")), "still under way");
    let first = run(&folder, &send("1.json"));
    assert_eq!(first["stage"], "credited");

    run(&folder, &prepare("a", "2.json"));
    sign(&folder, "2.json");
    assert_eq!(run(&folder, &send("2.json")), first);
    assert_eq!(run(&folder, &format!("{} {payer}", deposit("a"))), first);
    assert_fails(&folder, &prepare("a", "3.json").replace("t 5000", "t 6000"), "another payment");
    assert_eq!(balance(&net, desk).await, 5000);

    // A file that came back too late frees its id.
    run(&folder, &format!("{} --valid-blocks 1", prepare("b", "late.json")));
    sign(&folder, "late.json");
    net.ledger_admin().unwrap().mine(12).await.unwrap();
    assert_fails(&folder, &send("late.json"), "prepare it again");
    run(&folder, &prepare("b", "4.json"));
    // The key itself finishes what was only prepared, and the file then adds nothing.
    let second = run(&folder, &format!("{} {payer}", deposit("b")));
    sign(&folder, "4.json");
    assert_eq!(run(&folder, &send("4.json")), second);
    assert_eq!(balance(&net, desk).await, 10_000);
}

#[tokio::test]
async fn only_one_of_two_prepared_deposits_of_a_whole_balance_succeeds() {
    let net = Net::funded(spec(2)).await;
    let Shell { folder, node, ledger, .. } = Shell::at(&net, 0);
    let address = text(&run(&folder, "keygen whole.key")["address"]).parse().unwrap();
    let admin = net.ledger_admin().unwrap();
    admin.faucet(&[Entry::new(5010, address)]).await.unwrap();
    // Both are prepared on one block.
    let block_ms = net.ledger_client().info().await.unwrap().config.block_ms;
    admin.set_block_ms(600_000).await.unwrap();
    admin.mine(1).await.unwrap();
    for file in ["a.json", "b.json"] {
        run(
            &folder,
            &format!("deposit 5000 --fee 10 --from {address} --prepare {file} {node} {ledger}"),
        );
        run(&folder, &format!("sign {file} --key whole.key --yes"));
    }
    admin.set_block_ms(block_ms).await.unwrap();
    assert_eq!(run(&folder, &format!("send a.json {node} {ledger}"))["stage"], "credited");
    assert_fails(&folder, &format!("send b.json {node} {ledger}"), "a like deposit");
}
