//! `headwater ledger` as a real process.

use std::path::Path;
use std::process::Stdio;

use headwater_format::{Address, Asset, Body, Entry, SecretKey};
use headwater_http::Token;
use headwater_ledger_net::{LedgerClient, TransferStatus};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

async fn start(folder: &Path) -> (Child, LedgerClient) {
    let mut child = Command::new(env!("CARGO_BIN_EXE_headwater"))
        .args(["ledger", "--json", "--listen=127.0.0.1:0", "--block-ms=1", "--data"])
        .arg(folder)
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next_line().await.unwrap();
    let started: serde_json::Value = serde_json::from_str(&line.unwrap()).unwrap();
    (child, LedgerClient::new(started["url"].as_str().unwrap(), None).unwrap())
}

#[tokio::test]
async fn a_ledger_killed_while_it_makes_blocks_keeps_all_that_it_showed_or_took() {
    let folder = tempfile::tempdir().unwrap();
    let key = SecretKey::from_seed([1; 32]);
    let coin = Entry::new(5, Address::owner_only(key.public()));
    let (mut child, mut client) = start(folder.path()).await;
    for _ in 0..10 {
        let admin = client.admin(Token::read(&folder.path().join("admin.token")).unwrap());
        let inputs = admin.faucet(&[coin]).await.unwrap();
        let transfer = Body { fee: coin.amount, ..Body::new(inputs, Vec::new()) }.sign([&key]);
        let seen = client.info_past(client.info().await.unwrap().tip()).await.unwrap();
        client.offer(&transfer).await.unwrap();
        child.kill().await.unwrap();

        (child, client) = start(folder.path()).await;
        assert_eq!(client.blocks(seen.height).await.unwrap()[0].hash, seen.hash);
        assert_ne!(client.transfer(transfer.id()).await.unwrap(), TransferStatus::Unknown);
        assert!(client.supply(Asset::COIN).await.unwrap().adds_up());
    }
}
