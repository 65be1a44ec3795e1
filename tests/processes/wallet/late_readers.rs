//! Readers that are behind share the fetching of old rounds, however far apart they drift.

use headwater_client::wallet::Wallet;
use headwater_files::write_key;
use headwater_format::{Address, Body, EntryId, Output, SecretKey};
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::Firm;
use super::liar::Liar;
use crate::support::*;

const NAMES: [&str; 3] = ["north", "south", "west"];
/// With so many coins in each, the transfers are half again as large as the wallet's cache of rounds.
const TRANSFERS: u64 = 1700;
const COINS: u64 = 110;

/// Each transfer pays each account.
async fn pay_all(firm: &Firm, accounts: [Address; 3]) {
    let (own, key) = (firm.net.address(member(1)), &firm.net.plan().member(member(1)).funds_key);
    let payer = Wallet::new(firm.net.client(member(1)).unwrap(), key.clone(), own).unwrap();
    let deadline = tokio::time::Instant::now() + std::time::Duration::from_secs(120);
    let purse = Output::new(3 * TRANSFERS + COINS + 1, own);
    let first = payer.prepare_with_change(vec![purse], deadline).await.unwrap();
    firm.net.save(member(1), &first).await.unwrap();
    let mut coins = vec![EntryId::of_output(first.id(), 0)];
    for left in (0..TRANSFERS).rev() {
        let kept = [3 * left + 1].into_iter().chain([1; COINS as usize]);
        let outputs =
            kept.map(|it| Output::new(it, own)).chain(accounts.map(|it| Output::new(1, it)));
        let transfer = Body::new(coins, outputs.collect()).sign([key]);
        coins = (0..=COINS).map(|at| EntryId::of_output(transfer.id(), at as _)).collect();
        firm.net.save(member(1), &transfer).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn accounts_that_are_behind_fetch_each_old_round_once() {
    let mut firm = Firm::prepare(0).await;
    let accounts = NAMES.map(|name| {
        let (key, owner) = (SecretKey::generate(), firm.account.owner);
        write_key(&firm.folder.path().join(format!("{name}.key")), &key).unwrap();
        firm.config["accounts"][name] = json!({ "key": format!("../{name}.key"), "owner": owner });
        Address::new(owner, Some(key.public()))
    });
    let (front, token_file) =
        (Liar::start(&firm.net).await, &firm.config["members"][0]["token_file"]);
    firm.config["members"] = json!([{ "url": front.url, "token_file": token_file, "own": true }]);
    pay_all(&firm, accounts).await;
    let firm = firm.started().await;
    let read = async |name: &str, from: &str| {
        let path = format!("/v1/incoming?account={name}&limit=100&from={from}");
        firm.until(Method::GET, &path, &Value::Null, |it| it["payments"].is_array()).await
    };
    let newest = super::lies::newest(&firm).await.to_string();
    for name in NAMES {
        read(name, &newest).await;
    }

    // Each catches up before the next begins.
    let mut fetched = Vec::new();
    for name in NAMES {
        let (before, mut snapshots) = (front.rounds_given(), Vec::new());
        let mut page = json!({ "next": "0" });
        while page["caught_up"] != true {
            page = read(name, text(&page["next"])).await;
            let payments = page["payments"].as_array().unwrap();
            snapshots.extend(payments.iter().map(|it| it["snapshot"].as_u64().unwrap()));
        }
        assert!(snapshots.len() as u64 == TRANSFERS && snapshots.is_sorted_by(|a, b| a < b));
        fetched.push(front.rounds_given() - before);
    }
    // The newest rounds are not old, and are shared only while the cache has them.
    assert!(fetched[1] + fetched[2] < TRANSFERS / 4, "rounds fetched for each: {fetched:?}");
}
