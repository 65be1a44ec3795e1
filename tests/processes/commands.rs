//! `headwater demo` and `headwater devnet`.

use std::path::Path;

use anyhow::ensure;
use headwater_client::Client;
use headwater_devnet::{Process, wait_for};
use serde_json::Value;

use crate::support::*;

#[test]
fn the_demo_pays_everyone_what_they_are_owed() {
    let report = run(Path::new("."), "demo");
    let accounts = report["accounts"].as_array().unwrap();
    let total = |column: &str| -> u64 {
        accounts.iter().map(|account| text(&account[column]).parse::<u64>().unwrap()).sum()
    };
    assert_eq!(report["problems"], Value::Array(Vec::new()));
    assert_eq!((total("deposited"), total("paid")), (5_000_000, 5_000_000));
}

async fn devnet(log: &Path, more: &[&str]) -> (Process, Value) {
    let arguments = ["--json", "devnet", "--heads", "2", "--members", "2"];
    let process = background(&[&arguments, more].concat(), log);
    let ready = serde_json::from_str(&wait_for_log(&process, "ledger_url").await).unwrap();
    (process, ready)
}

async fn wait_until_nothing_listens(ready: &Value) {
    let members = ready["members"].as_array().unwrap();
    for url in members.iter().map(|member| &member["url"]).chain([&ready["ledger_url"]]) {
        let address = text(url).trim_start_matches("http://");
        let is_gone = || async {
            ensure!(tokio::net::TcpStream::connect(address).await.is_err(), "{url} still listens");
            Ok(())
        };
        wait_for(None, is_gone).await.unwrap();
    }
}

#[tokio::test]
async fn a_devnet_is_funded_and_leaves_nothing_when_it_stops() {
    let folder = tempfile::tempdir().unwrap();
    let (process, ready) = devnet(&folder.path().join("log"), &[]).await;
    let first = &ready["members"][0];
    let init = format!("wallet init --first --config {}", text(&first["wallet_config_file"]));
    assert_eq!(run(folder.path(), &init)["head_addresses"]["desk"], first["desk_address"]);
    let members = ready["members"].as_array().unwrap();
    assert_eq!(members.len(), 4);
    for member in members {
        let token = std::fs::read_to_string(text(&member["token_file"])).unwrap();
        let client = Client::new(text(&member["url"]), &token, None).unwrap();
        let balance = client.balance(&text(&member["address"]).parse().unwrap()).await.unwrap();
        assert_eq!(balance.amount.to_string(), text(&member["balance"]));
    }
    process.stop().await.unwrap();
    assert!(!Path::new(text(&ready["folder"])).exists());
    wait_until_nothing_listens(&ready).await;
}

#[tokio::test]
async fn a_killed_devnet_takes_its_processes_with_it() {
    let folder = tempfile::tempdir().unwrap();
    let kept = folder.path().join("kept");
    let more = ["--folder", kept.to_str().unwrap()];
    let (process, ready) = devnet(&folder.path().join("log"), &more).await;
    process.kill();
    wait_until_nothing_listens(&ready).await;
    assert_fails(folder.path(), "devnet --folder kept", "is not empty");
}

#[test]
fn the_clients_carry_the_products_version() {
    let python: toml::Table = include_str!("../../clients/python/pyproject.toml").parse().unwrap();
    let typescript: serde_json::Value =
        serde_json::from_str(include_str!("../../clients/typescript/package.json")).unwrap();
    assert_eq!(python["project"]["version"].as_str(), Some(env!("CARGO_PKG_VERSION")));
    assert_eq!(typescript["version"], env!("CARGO_PKG_VERSION"));
}
