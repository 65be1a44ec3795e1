//! An account's one feed, through changes of key and at members that lie about it.

use std::sync::{Arc, Mutex};

use anyhow::ensure;
use axum::{Json, Router, routing::post};
use futures_util::future::join_all;
use headwater_devnet::wait_for;
use headwater_files::{Readers, read_json, write_new};
use headwater_format::{Address, Output};
use headwater_wallet::engine::read_through;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::desk::Desk;
use super::firm::{FUNDS, Firm, Service, init};
use super::keys::{change_key, firm_with_keys};
use super::liar::{Liar, Lie};
use super::lies::{firm_with_liar, newest, pay};
use crate::support::*;

/// Receives the firm's webhook.
pub struct Shop(Arc<Mutex<Vec<Value>>>);

impl Shop {
    pub async fn of(firm: &mut Firm) -> Self {
        let posts = Arc::new(Mutex::new(Vec::new()));
        let seen = posts.clone();
        let receive = async move |Json(body): Json<Value>| seen.lock().unwrap().push(body);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, Router::new().route("/", post(receive))).into_future());
        write_new(&firm.folder.path().join("secret"), "A".repeat(32), Readers::OwnerOnly).unwrap();
        firm.config["webhook"] = json!({ "url": url, "secret_file": "../secret" });
        Self(posts)
    }

    /// The posts so far, once one has this reference.
    pub async fn until(&self, reference: &str) -> Vec<Value> {
        let probe = || async {
            let posts = self.0.lock().unwrap().clone();
            ensure!(posts.iter().any(|it| it["data"]["reference"] == reference), "{posts:?}");
            Ok(posts)
        };
        wait_for(None, probe).await.unwrap()
    }
}

pub async fn pay_in(firm: &Firm, to: Address, reference: &str) -> u64 {
    let output = Output { reference: reference.into(), ..Output::new(7, to) };
    firm.net.pay(member(1), output).await.unwrap()
}

/// Each item's reference, or else its kind.
pub fn names<'a>(items: impl IntoIterator<Item = &'a Value>) -> Vec<&'a str> {
    items.into_iter().map(|it| it["reference"].as_str().unwrap_or(text(&it["kind"]))).collect()
}

/// In small pages. It moves the cursor on.
pub async fn listed(wallet: &Service, cursor: &mut String) -> Vec<Value> {
    let mut all = Vec::new();
    loop {
        let path = format!("/v1/incoming?limit=2&from={cursor}");
        let page =
            wallet.until(Method::GET, &path, &Value::Null, |it| it["next"].is_string()).await;
        all.extend_from_slice(page["payments"].as_array().unwrap());
        *cursor = text(&page["next"]).into();
        if page["caught_up"] == true {
            return all;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_former_address_is_in_the_feed_up_to_its_first_sweep_whatever_the_journal() {
    let (mut firm, keys @ [old, new]) = firm_with_keys().await;
    let shop = Shop::of(&mut firm).await;
    pay_in(&firm, old, "before").await;
    let config = change_key(&firm, keys);
    pay_in(&firm, old, "thief").await;
    pay_in(&firm, new, "between").await;
    change_key(&firm, keys);
    pay_in(&firm, new, "after").await;

    let wallet = firm.serve("first", &config, init).await;
    let expected = ["received", "before", "sweep", "sweep", "between", "sweep", "after"];
    assert_eq!(names(&listed(&wallet, &mut "0".into()).await), expected);
    let posts = shop.until("after").await;
    assert_eq!(names(posts.iter().map(|it| &it["data"])), expected);
    for post in posts {
        assert_eq!(post["type"] == "payment.incoming", post["data"]["kind"] == "received");
    }

    // A thief may have taken all that reached an address that was never swept.
    let robbed = Desk::new(&firm.net, firm.folder.path()).account("robbed", 5).await;
    let mut config = config.clone();
    config["accounts"]["desk"]["former"] = json!([old, robbed]);
    let wallet = firm.serve("second", &config, init).await;
    assert_eq!(names(&listed(&wallet, &mut "0".into()).await), expected);
    assert_eq!(
        wallet.call(Method::GET, "/v1/incoming", &Value::Null).await["left_out"],
        json!([robbed])
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_is_sent_back_for_a_former_address_that_was_swept_late() {
    let (firm, [old, new]) = firm_with_keys().await;
    pay_in(&firm, old, "before").await;
    pay_in(&firm, new, "new").await;
    let mut config = firm.config.clone();
    config["accounts"]["desk"] = json!({ "key": "../new.key", "former": [old] });
    let wallet = firm.serve("early", &config, init).await;
    let mut cursor = "0".to_owned();
    let items = listed(&wallet, &mut cursor).await;
    assert_eq!(names(&items), ["new"]);

    let desk = Desk::new(&firm.net, firm.folder.path());
    desk.run(&format!("sweep --from {old} --to {new} --to-used --key old.key")).unwrap();
    for cursor in [&cursor, text(&items[0]["cursor"])] {
        let path = format!("/v1/incoming?from={cursor}");
        let refusal = loop {
            let page = wallet.call(Method::GET, &path, &Value::Null).await;
            if page["left_out"].is_null() {
                break page;
            }
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        };
        assert_eq!(refusal["error"]["code"], "conflict", "{refusal}");
        assert!(text(&refusal["error"]["message"]).contains("from=0"));
    }
    assert!(names(&listed(&wallet, &mut "0".into()).await).contains(&"before"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_member_can_hide_repeat_or_hold_back_an_incoming_payment() {
    let (mut firm, liar) = firm_with_liar().await;
    let shop = Shop::of(&mut firm).await;
    let hidden = pay_in(&firm, firm.account, "hidden").await;
    pay_in(&firm, firm.account, "shown").await;
    liar.tell(Lie::Hides(hidden..hidden + 1));
    let (firm, mut cursor) = (firm.started().await, "0".into());
    assert_eq!(names(&listed(&firm, &mut cursor).await), ["received", "hidden", "shown"]);
    assert_eq!(shop.until("shown").await.len(), 3);

    liar.tell(Lie::Replays);
    assert!(listed(&firm, &mut cursor).await.is_empty());

    firm.status_when(|it| it["role"] == "paying").await;
    liar.tell(Lie::StandsAt(newest(&firm).await));
    pay_in(&firm, firm.account, "late").await;
    assert_eq!(shop.until("late").await.len(), 4);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn both_readers_are_told_of_history_that_is_gone() {
    let (mut firm, liar) = firm_with_liar().await;
    let shop = Shop::of(&mut firm).await;
    firm.config["members"].as_array_mut().unwrap().pop();
    let first = pay_in(&firm, firm.account, "kept").await;
    liar.tell(Lie::Pruned(first));
    let firm = firm.started().await;
    let posts = shop.until("kept").await;
    assert_eq!((text(&posts[0]["type"]), text(&posts[0]["data"]["amount"])), ("history.gone", "0"));
    let refused = firm.call(Method::GET, "/v1/incoming", &Value::Null).await;
    assert_eq!(refused["error"]["history_from"], first);
}

#[tokio::test]
async fn a_cursor_of_another_head_is_refused() {
    let (firm, next) = (Firm::start(FUNDS).await, Firm::start(FUNDS).await);
    for path in ["/v1/incoming", "/v1/payments"] {
        let page = firm.call(Method::GET, path, &Value::Null).await;
        let again = format!("{path}?from={}", text(&page["next"]));
        assert!(firm.call(Method::GET, &again, &Value::Null).await["next"].is_string());
        assert_eq!(next.call(Method::GET, &again, &Value::Null).await["error"]["code"], "conflict");
    }
    let is_refused = |it: &Value| it["error"]["code"] == "conflict";
    next.until(Method::GET, "/v1/incoming?from=900000.0", &Value::Null, is_refused).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_that_would_take_long_is_refused_and_each_setting_that_it_names_helps() {
    let (mut firm, liar) = firm_with_liar().await;
    // At two seconds each, they take over five minutes.
    while newest(&firm).await < 170 {
        firm.net.send(1, 1, 1).await;
    }
    liar.tell(Lie::Dribbles);
    let refused = pay(&firm, &liar, "rent", "").unwrap_err();
    assert!(refused.contains("--own-member") && refused.contains("--since"), "{refused}");
    let paid = pay(&firm, &liar, "rent", "--own-member").unwrap();
    let since = format!("--journal new --since {}", newest(&firm).await);
    assert_eq!(pay(&firm, &liar, "rent", &since).unwrap()["id"], paid["id"]);

    firm.config["members"].as_array_mut().unwrap().pop();
    let wallet = firm.serve("slow", &firm.config, init).await;
    wait_for_log(&wallet.process, "own = true").await;
    let is_told = |it: &Value| it.to_string().contains("own = true");
    wallet.until(Method::POST, "/v1/payments?wait_ms=0", &wallet.order("water", 1), is_told).await;
    wallet.process.kill();
    firm.config["members"][0]["own"] = json!(true);
    assert_eq!(firm.started().await.pay("water", 1).await["status"], "saved");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_that_is_far_behind_keeps_what_each_page_has_read() {
    let (mut firm, liar) = firm_with_liar().await;
    while newest(&firm).await < 200 {
        firm.net.send(1, 1, 1).await;
    }
    firm.config["members"].as_array_mut().unwrap().pop();
    liar.tell(Lie::Dribbles);
    let wallet = firm.serve("slow", &firm.config, init).await;
    wait_for_log(&wallet.process, "own = true").await;
    let mut cursor = "0".to_owned();
    for _ in 0..4 {
        let path = format!("/v1/incoming?from={cursor}");
        let page = wallet.call(Method::GET, &path, &Value::Null).await;
        assert!(page["next"].as_str().is_some_and(|it| it != cursor), "{page}");
        cursor = text(&page["next"]).to_owned();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn waiting_readers_share_a_few_connections_to_the_member() {
    let (firm, member) = firm_with_liar().await;
    let (firm, mut cursor) = (firm.started().await, "0".into());
    listed(&firm, &mut cursor).await;
    let path = format!("/v1/incoming?from={cursor}&wait_ms=3000");
    let readers = join_all((0..250).map(|_| firm.call(Method::GET, &path, &Value::Null)));
    let counting = async {
        while member.open_requests() < 200 {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        pages = readers => assert!(pages.iter().all(|it| it["payments"] == json!([]))),
        () = counting => panic!("each reader has a request of its own at the member"),
    }
}

#[tokio::test]
async fn a_wallet_that_still_has_the_old_key_gives_no_feed_and_no_list() {
    let (firm, keys @ [old, new]) = firm_with_keys().await;
    let firm = firm.started().await;
    let mut before = "1".to_owned();
    listed(&firm, &mut before).await;
    firm.process.stop().await.unwrap();
    change_key(&firm, keys);
    let after = pay_in(&firm, new, "customer").await;
    pay_in(&firm, old, "thief").await;
    for path in
        [format!("incoming?from={after}"), format!("incoming?from={before}"), "payments".into()]
    {
        firm.crash().await;
        let path = format!("/v1/{path}");
        let is_told = |it: &Value| {
            assert!(it["caught_up"] != true && it["payments"][0].is_null(), "{path}: {it}");
            it.to_string().contains("was swept to")
        };
        firm.until(Method::GET, &path, &Value::Null, is_told).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_key_needs_no_history_from_before_its_since() {
    let (mut firm, keys @ [_, new]) = firm_with_keys().await;
    let (shop, forgetful) = (Shop::of(&mut firm).await, Liar::start(&firm.net).await);
    firm.config["members"].as_array_mut().unwrap().pop();
    firm.config["members"][0]["url"] = json!(forgetful.url);
    let firm = firm.started().await;
    let first = pay_in(&firm, keys[0], "before").await;
    shop.until("before").await;
    // A stop saves how far the wallet has read, but not how far it has posted.
    let saved = || async {
        let (cursors, _): (Value, Value) = read_json(&firm.home.join("journal/webhook.json"))?;
        let cursor = cursors[keys[0].to_string()].as_str().and_then(read_through);
        ensure!(cursor >= Some(first));
        Ok(())
    };
    wait_for(None, saved).await.unwrap();
    firm.pay("rent", 5).await;
    firm.until(Method::GET, "/v1/payments", &Value::Null, |it| it["caught_up"] == true).await;
    firm.process.stop().await.unwrap();
    forgetful.tell(Lie::Pruned(first));
    let since = newest(&firm).await;
    let mut config = change_key(&firm, keys);
    config["accounts"]["desk"]["since"] = json!(since);
    let text = toml::to_string(&config).unwrap();
    firm.crash_and(|home| std::fs::write(home.join("wallet.toml"), text).unwrap()).await;
    assert!(firm.status_when(|it| it["role"] == "paying").await["history_gone_until"].is_null());
    assert_eq!(firm.pay("water", 5).await["status"], "saved");
    pay_in(&firm, new, "after").await;
    assert!(shop.until("after").await.iter().all(|it| it["type"] != "history.gone"));

    // Its `since` might be another head's.
    config["accounts"]["desk"] = json!({ "key": "../new.key", "since": since, "former": [] });
    let fresh = firm.serve("fresh", &config, init).await;
    assert!(fresh.status_when(|it| it["role"] == "paying").await["history_gone_until"].is_string());
}
