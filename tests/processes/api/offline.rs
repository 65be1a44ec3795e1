//! What is prepared online, signed offline and sent online.

use std::fs;
use std::path::Path;

use headwater_files::read_json;
use headwater_format::{Address, Entry, Output};
use serde_json::Value;

use super::Shell;
use crate::support::*;

fn account(net: &Net, name: &str) -> Address {
    let key = run(&net.folder(member(0)), &format!("keygen {name}.key"));
    Address { account: Some(text(&key["public_key"]).parse().unwrap()), ..net.address(member(0)) }
}

async fn balance(net: &Net, address: Address) -> u64 {
    net.client(member(0)).unwrap().balance(&address).await.unwrap().amount
}

/// Returns what the signer was shown.
fn sign(folder: &Path, file: &str) -> String {
    text(&run(folder, &format!("sign {file} --key funds.key --yes"))["signed"]).to_owned()
}

#[tokio::test]
async fn a_change_of_key_is_signed_offline_in_advance_and_takes_effect_once() {
    let net = Net::funded(spec(2)).await;
    let Shell { folder, node, ledger, .. } = Shell::at(&net, 0);
    let (desk, [new, newer]) =
        (account(&net, "old"), ["new", "newer"].map(|it| account(&net, it).account.unwrap()));
    net.pay(member(0), Output::new(100, desk)).await.unwrap();
    let pay =
        |key| format!("pay {} 1 --key {key}.key --from {desk} {node}", net.address(member(1)));
    let send = format!("send 1.json {node} {ledger}");
    run(&folder, &format!("rekey {desk} --new-key {new} --prepare 1.json {node}"));
    assert_fails(&folder, &send, "not signed yet");
    assert_fails(&folder, "sign 1.json --key old.key --yes", "not the account's owner key");
    assert_fails(&folder, "sign 1.json --key funds.key", &format!("{new} (ANOTHER key"));
    assert_fails(&folder, "sign funds.key --key funds.key", "not a file that --prepare wrote");

    // The head that the signer is shown must be the one that is signed for.
    let mut changed: Value = read_json(&folder.join("1.json")).unwrap();
    changed["head"] = "11".repeat(32).into();
    fs::write(folder.join("changed.json"), changed.to_string()).unwrap();
    assert_fails(&folder, "sign changed.json --key funds.key --yes", "prepare it again");
    sign(&folder, "1.json");
    run(&folder, &pay("old"));

    for _ in 0..2 {
        assert_eq!(run(&folder, &send)["rekeys"], 1);
    }
    assert_fails(&folder, &pay("old"), "nothing was paid");
    run(&folder, &pay("new"));
    let rekey = |account: Address, rest: &str| {
        format!("rekey {account} {rest} --key funds.key {node} {ledger}")
    };
    for rekeys in [2, 3] {
        let report = run(&folder, &rekey(desk, &format!("--new-key {newer}")));
        assert_eq!(
            (text(&report["key"]), &report["rekeys"]),
            (&*newer.to_string(), &rekeys.into())
        );
    }
    assert_fails(&folder, &send, "changed in another way");
    assert_fails(&folder, &rekey(desk.sub_account(1), "--no-key"), "give the account's address");
    assert!(run(&folder, &rekey(desk, "--no-key"))["key"].is_null());
    assert_fails(&folder, &pay("newer"), "nothing was paid");
    assert_eq!(balance(&net, desk).await, 98);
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
    assert_fails(&folder, &format!("{} --fee 5001", prepare("a", "1.json")), "at most 5000");

    run(&folder, &prepare("a", "1.json"));
    let shown = sign(&folder, "1.json");
    let head = headwater_files::fingerprint(net.plan().manifests[0].head_id());
    assert!(shown.starts_with(&format!("deposit 5000 into the head {head}\ncredit it to {desk}")));
    assert!(shown.contains(&format!("once for the id \"a\" of {funds}")), "{shown}");
    let mut changed: serde_json::Value =
        headwater_files::read_json(&folder.join("1.json")).unwrap();
    changed["id"] = "b".into();
    std::fs::write(folder.join("changed.json"), changed.to_string()).unwrap();
    assert_fails(&folder, "sign changed.json --key funds.key --yes", "prepare it again");
    changed["id"].take();
    std::fs::write(folder.join("changed.json"), changed.to_string()).unwrap();
    assert!(sign(&folder, "changed.json").contains("NO id"));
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
