//! What a firm's books get from a wallet after it has lost a key or a journal.

use anyhow::ensure;
use axum::{Json, Router, routing::post};
use headwater_devnet::wait_for;
use headwater_files::{Readers, write_key, write_new};
use headwater_format::{Address, Output, SecretKey};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::watch;

use super::firm::{FUNDS, Firm, init};
use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_of_key_skips_no_post_but_what_reaches_the_old_address_after_its_sweep() {
    let (seen, posts) = watch::channel(Vec::new());
    let receive = async move |Json(body): Json<Value>| {
        seen.send_modify(|all| all.extend(body["data"]["reference"].as_str().map(String::from)));
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().route("/", post(receive))).into_future());
    let mut firm = Firm::prepare(FUNDS).await;
    write_new(&firm.folder.path().join("secret"), "A".repeat(32), Readers::OwnerOnly).unwrap();
    firm.config["webhook"] = json!({ "url": url, "secret_file": "../secret" });
    let (firm, key) = (firm.started().await, SecretKey::generate());
    let (at, old) = (firm.folder.path(), firm.account);
    let new = Address { account: Some(key.public()), ..old };
    let pay = async |to, reference: &str| {
        let output = Output { reference: reference.into(), ..Output::new(7, to) };
        firm.net.pay(member(1), output).await.unwrap()
    };

    pay(new, "early").await;
    let snapshot = pay(old, "old").await;
    let is_saved = || async {
        let file: Value = headwater_files::read_json(&firm.home.join("journal/webhook.json"))?;
        let cursor = file[0].as_object().and_then(|all| all.values().next()?.as_str());
        ensure!(cursor.and_then(headwater_wallet::engine::read_through) >= Some(snapshot));
        Ok(())
    };
    wait_for(None, is_saved).await.unwrap();
    firm.process.kill();
    pay(old, "unposted").await;
    let (node, token) =
        (firm.net.plan().member(member(0)).api_url(), firm.net.folder(member(0)).join("token"));
    let node = format!("--url {node} --token-file {}", token.display());
    run(at, &format!("sweep --from {old} --to {new} --key desk.key {node}"));
    pay(old, "thief").await;
    pay(new, "late").await;
    std::fs::remove_file(at.join("desk.key")).unwrap();
    write_key(&at.join("desk.key"), &key).unwrap();
    let mut config = firm.config.clone();
    config["accounts"]["desk"]["former"] = json!([old]);
    let config = toml::to_string(&config).unwrap();
    firm.crash_and(|home| std::fs::write(home.join("wallet.toml"), config).unwrap()).await;

    let has_last = || async {
        ensure!(posts.borrow().contains(&"late".into()));
        Ok(())
    };
    wait_for(None, has_last).await.unwrap();
    assert_eq!(*posts.borrow(), ["old", "early", "unposted", "late"]);
}

#[tokio::test]
async fn a_statement_marks_the_payment_ids_that_a_wallet_has_lost() {
    let firm = Firm::start(FUNDS).await;
    for id in ["lost", "named"] {
        assert_eq!(firm.pay(id, 5).await["status"], "saved");
    }
    firm.crash_and(|home| {
        std::fs::remove_dir_all(home.join("journal")).unwrap();
        init(home);
    })
    .await;
    firm.until(Method::GET, "/v1/payments/named", &Value::Null, |it| it["final"] == true).await;
    let command = format!(
        "statement {} --url {} --token-file token --wallet {} --wallet-token-file {}",
        firm.account,
        firm.net.plan().member(member(0)).api_url(),
        firm.url.lock().unwrap(),
        firm.folder.path().join("token").display()
    );
    let statement = run(&firm.net.folder(member(0)), &command);
    let ids = statement["movements"].as_array().unwrap().iter().map(|it| &it["payment_id"]);
    assert_eq!(json!(ids.collect::<Vec<_>>()), json!([null, "?", "named"]));
}
