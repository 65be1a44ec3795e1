//! Statements, archives and the payout by account, from real members.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::ensure;
use headwater_client::wallet::Wallet;
use headwater_devnet::wait_for;
use headwater_format::{Address, AppliedRound, Output, SecretKey};
use headwater_store::{decode_part, encode_part};
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::support::*;

const FORMULA: &str = "=HYPERLINK(\"a\",\"b\")";

/// Member 0's folder, the options that reach its node, and an account of its own.
fn desk_of(net: &Net) -> (PathBuf, String, Address) {
    let (folder, url) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    let node = format!("--url {url} --token-file {}", folder.join("token").display());
    let account = Some(SecretKey::from_seed([9; 32]).public());
    (folder, node, Address { account, ..net.address(member(0)) })
}

async fn spend(net: &Net, from: Address, outputs: Vec<Output>) -> u64 {
    let key = net.plan().member(member(0)).funds_key.clone();
    let wallet =
        Wallet::new(net.client(member(0)).unwrap(), key, from).unwrap().at_own_member(true);
    let transfer = wallet
        .prepare_with_change(outputs, Instant::now() + Duration::from_secs(120))
        .await
        .unwrap();
    net.save(member(0), &transfer).await.unwrap()
}

/// The opening balance, each movement's kind and amount, and the closing balance.
fn gist(statement: &Value) -> String {
    let movements = statement["movements"].as_array().unwrap().iter();
    let movements: String =
        movements.map(|it| format!("{} {}, ", text(&it["kind"]), text(&it["amount"]))).collect();
    format!(
        "{}, {movements}{}",
        text(&statement["opening"]["balance"]),
        text(&statement["closing"]["balance"])
    )
}

fn files_of(archive: &Path) -> Vec<PathBuf> {
    let all = std::fs::read_dir(archive).unwrap().map(|file| file.unwrap().path());
    let mut files: Vec<_> = all.filter(|path| path.extension() == Some("part".as_ref())).collect();
    files.sort();
    files
}

/// Changes the last round that has a transfer, and mends the file's checksum.
fn doctor(sound: &[u8], change: impl Fn(&mut AppliedRound)) -> Vec<u8> {
    let mut rounds = decode_part(sound).unwrap().1;
    let is_fit =
        |round: &&mut AppliedRound| round.header.transfer_count > 0 && round.certificate.is_some();
    change(rounds.iter_mut().rfind(is_fit).unwrap());
    encode_part(&rounds).unwrap().1
}

#[tokio::test]
async fn of_last_files_with_the_same_rounds_the_one_that_ends_with_a_certificate_counts() {
    let net = Net::funded(spec(2)).await;
    let (at, node, desk) = desk_of(&net);
    spend(&net, net.address(member(0)), vec![Output::new(1000, desk)]).await;
    run(&at, &format!("archive save books {node}"));
    let newest = files_of(&at.join("books")).pop().unwrap();
    let mut rounds = decode_part(&std::fs::read(newest).unwrap()).unwrap().1;
    rounds.iter_mut().for_each(|round| round.certificate = None);
    let (name, bytes) = encode_part(&rounds).unwrap();
    // So many that one of them is likely to be listed first.
    for digest in 0..50 {
        let name = format!("{}-{digest:016x}.part", name.to_string().rsplit_once('-').unwrap().0);
        std::fs::write(at.join("books").join(name), &bytes).unwrap();
    }
    let statement = run(&at, &format!("statement {desk} --archive books"));
    assert_eq!(text(&statement["closing"]["balance"]), "1000");
}

#[tokio::test]
async fn statements_archives_and_the_payout_agree() {
    let net = Net::funded(spec(2)).await;
    let ((at, node, desk), own, peer) =
        (desk_of(&net), net.address(member(0)), net.address(member(1)));
    let funded = spend(&net, own, vec![Output::new(1000, desk)]).await;
    run(&at, &format!("archive save books {node}"));
    net.pay(member(1), Output { reference: FORMULA.into(), ..Output::new(30, desk) })
        .await
        .unwrap();
    // The next snapshot must have a later millisecond.
    tokio::time::sleep(Duration::from_millis(2)).await;
    let middle = spend(&net, desk, vec![Output::new(200, peer)]).await;
    run(&at, &format!("archive save books {node}"));
    let follow = format!(
        "archive save {} --follow {node} --ledger {}",
        at.join("books").display(),
        net.plan().ledger_url()
    );
    let subscriber = background(&follow.split(' ').collect::<Vec<_>>(), &at.join("archive.log"));
    spend(&net, desk, vec![Output { to_main_ledger: true, ..Output::new(5, own) }]).await;

    let period = format!("statement {desk} --from {funded} --to {middle}");
    let statement = run(&at, &format!("{period} {node}"));
    assert_eq!(gist(&statement), "1000, received 30, paid -200, 830");
    assert_eq!(statement["movements"][0]["reference"], FORMULA);
    assert_eq!(statement["movements"][1]["counterparties"], json!([peer]));
    let since = text(&statement["movements"][1]["time"]);
    let by_time = run(&at, &format!("statement {desk} --from {since} {node}"));
    assert_eq!(gist(&by_time), "1030, paid -200, withdrawal -5, 825");
    let whole = format!("statement --owner {} --account {desk}", own.owner);
    let expected = "0, deposit 1000000, paid -1000, received 1000, received 30, paid -200, withdrawal -5, 999825";
    assert_eq!(gist(&run(&at, &format!("{whole} {node}"))), expected);
    assert_fails(&at, &format!("{whole} --to 999999 {node}"), "runs only from");
    assert_fails(&at, &format!("{whole} --to 2999-01-01 {node}"), "ends before");

    let as_csv = format!("{period} {node} --out statement.csv --manifest manifest.json");
    let written = std::process::Command::new(BINARY)
        .current_dir(&at)
        .args(as_csv.split(' '))
        .output_in_time();
    assert!(written.unwrap().status.success());
    let csv = std::fs::read_to_string(at.join("statement.csv")).unwrap();
    let kinds: Vec<_> = csv.lines().map(|line| line.split(',').next().unwrap()).collect();
    assert_eq!(kinds, ["\u{feff}kind", "opening", "received", "paid", "closing"]);
    assert!(csv.contains(",30,1030,\"\u{2060}=HYPERLINK(\"\"a\"\",\"\"b\"\")\",0x3d"), "{csv}");

    subscriber.kill();
    subscriber.start().unwrap();
    assert_fails(&at, "payout data", "once its head's settlement is final");
    for index in [0, 1] {
        net.client(member(index)).unwrap().end(net.plan().manifests[0].head_id()).await.unwrap();
    }
    let is_over = || async {
        ensure!(at.join("data/payout.csv").exists() && subscriber.exit_status().is_some());
        Ok(())
    };
    wait_for(None, is_over).await.unwrap();
    assert!(subscriber.exit_status().unwrap().success(), "{}", subscriber.log_tail());
    net.members().for_each(|(_, process)| process.kill());

    let payout = run(&at, "payout data");
    let accounts =
        json!([{ "address": own, "amount": "999000" }, { "address": desk, "amount": "825" }]);
    assert_eq!(payout["accounts"], accounts);
    let paid = net.ledger_client().entry(text(&payout["ledger_entry"]).parse().unwrap()).await;
    assert_eq!(json!(paid.unwrap().unwrap().entry), payout["total"]);

    let verify = "archive verify books --manifest manifest.json";
    let verified = run(&at, verify);
    assert_eq!((&verified["last"], &verified["replayed"]), (&payout["snapshot"], &json!(true)));
    assert_eq!(run(&at, &format!("{period} --archive books")), statement);
    assert_eq!(gist(&run(&at, &format!("{whole} --archive books"))), expected);

    let files = files_of(&at.join("books"));
    let sound = std::fs::read(&files[1]).unwrap();
    for (doctored, complaint) in [
        (sound[..sound.len() - 1].to_vec(), "damaged"),
        (
            doctor(&sound, |it| it.certificate.as_mut().unwrap().signatures[1].signature.0[0] ^= 1),
            "signature up to it is wrong",
        ),
        (doctor(&sound, |it| it.header.time_ms += 1), "another header's"),
        (
            doctor(&sound, |it| it.transfers[0].transfer.body.outputs[0].amount += 1),
            "its transfers",
        ),
        (doctor(&sound, |it| it.transfers[0].debits[0].entry.amount += 1), "record of payers"),
        (doctor(&sound, |it| it.transfers[0].debits[0].entry.address = peer), "record of payers"),
        (doctor(&sound, |it| it.transfers[0].debits[0].entry.address = own), "record of payers"),
    ] {
        std::fs::write(&files[1], doctored).unwrap();
        assert_fails(&at, verify, complaint);
    }
    std::fs::remove_file(&files[1]).unwrap();
    assert_fails(&at, verify, "restore what is missing");
}

#[tokio::test]
async fn pruned_history_is_never_skipped_and_still_gives_a_right_opening_balance() {
    let mut spec = spec(2);
    spec.terms.checkpoint_transfers = 200;
    let net = Net::funded(spec).await;
    let ((at, node, desk), own) = (desk_of(&net), net.address(member(0)));
    spend(&net, own, vec![Output::new(1000, desk)]).await;
    run(&at, &format!("archive save old {node}"));
    lose_history(&net).await;
    let from = spend(&net, desk, vec![Output::new(100, own)]).await;
    let to = spend(&net, desk, vec![Output::new(20, own)]).await;
    spend(&net, desk, vec![Output::new(3, own)]).await;

    assert_fails(&at, &format!("archive save old {node}"), "an archive has no gaps");
    assert_fails(&at, &format!("statement {desk} --from 1 {node}"), "runs only from");
    assert_fails(&at, &format!("statement {desk} --from 2020-01-01 {node}"), "starts after");
    let period = format!("statement {desk} --from {from} --to {to}");
    let statement = run(&at, &format!("{period} {node} --own-member"));
    assert_eq!((&*gist(&statement), text(&statement["basis"])), ("900, paid -20, 880", "member"));

    run(&at, &format!("archive save new {node}"));
    // As an object store has its later parts.
    let (first, nested) = (files_of(&at.join("new")).remove(0), at.join("new/000003"));
    std::fs::create_dir(&nested).unwrap();
    std::fs::rename(&first, nested.join(first.file_name().unwrap())).unwrap();
    assert_eq!(run(&at, "archive verify new --manifest manifest.json")["replayed"], false);
    assert_fails(&at, &format!("{period} --archive new"), "--opening-balance");
    let given = run(&at, &format!("{period} --archive new --opening-balance 900"));
    assert_eq!(gist(&given), gist(&statement));
    let of_owner = format!("statement --owner {} --account {desk} --from {from}", own.owner);
    let served = run(&at, &format!("{of_owner} {node} --own-member"));
    assert_eq!(served["opening"]["balance"], DEPOSIT.to_string());
    let given = run(&at, &format!("{of_owner} --archive new --opening-balance {DEPOSIT}"));
    assert_eq!(gist(&given), gist(&served));
}
