//! An account's one feed, also at members that lie about it.

use std::sync::{Arc, Mutex};

use anyhow::ensure;
use axum::{Json, Router, routing::post};
use futures_util::future::join_all;
use headwater_devnet::wait_for;
use headwater_files::{Readers, write_new};
use headwater_format::{Address, Output};
use headwater_wallet::engine::old::Memo;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::firm::{FUNDS, Firm, Service, init};
use super::liar::Lie;
use super::lies::{firm_with_liar, newest};
use crate::support::*;

/// Receives the firm's webhook.
pub struct Shop(Arc<Mutex<Vec<Value>>>);

impl Shop {
    /// With its URL.
    pub async fn start() -> (Self, String) {
        let posts = Arc::new(Mutex::new(Vec::new()));
        let seen = posts.clone();
        let receive = async move |Json(body): Json<Value>| seen.lock().unwrap().push(body);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, Router::new().route("/", post(receive))).into_future());
        (Self(posts), url)
    }

    pub async fn of(firm: &mut Firm) -> Self {
        let (shop, url) = Self::start().await;
        write_new(&firm.folder.path().join("secret"), "A".repeat(32), Readers::OwnerOnly).unwrap();
        firm.config["webhook"] = json!({ "url": url, "secret_file": "../secret" });
        shop
    }

    pub fn posts(&self) -> Vec<Value> {
        self.0.lock().unwrap().clone()
    }

    /// The posts so far, once one has this reference.
    pub async fn until(&self, reference: &str) -> Vec<Value> {
        let probe = || async {
            let posts = self.posts();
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
async fn a_reader_that_is_far_behind_keeps_what_each_page_has_read() {
    let (mut firm, liar) = firm_with_liar().await;
    while newest(&firm).await < 200 {
        firm.net.send(1, 1, 1).await;
    }
    firm.config["members"].as_array_mut().unwrap().pop();
    liar.tell(Lie::Dribbles);
    let wallet = firm.serve("slow", &firm.config, init).await;
    assert_eq!(wallet.pay("rent", 1).await["status"], "saved", "paying needs only the book");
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_payer_cannot_pass_its_payment_off_as_a_sweep_or_a_loan() {
    let firm = Firm::start(FUNDS).await;
    let (net, payer) = (&firm.net, member(1));
    for memo in [Memo::Moved, Memo::Lent, Memo::Repaid] {
        let output = Output { reference: memo.reference([0; 7]), ..Output::new(1, firm.account) };
        net.save(payer, &net.prepare(payer, output).await.unwrap()).await.unwrap();
    }
    assert_eq!(names(&listed(&firm, &mut "0".into()).await), ["received"; 4]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batches_have_just_what_the_feed_has_and_in_its_order() {
    let mut firm = Firm::prepare(FUNDS).await;
    let shop = Shop::of(&mut firm).await;
    firm.config["webhook"]["batches"] = json!(true);
    firm.config["members"][0]["own"] = json!(true);
    for reference in ["a", "b"] {
        pay_in(&firm, firm.account, reference).await;
    }
    let firm = firm.started().await;
    for reference in ["c", "d", "e"] {
        pay_in(&firm, firm.account, reference).await;
    }
    let events = || async {
        let posts = shop.posts().into_iter();
        let events = Vec::from_iter(posts.flat_map(|it| it["events"].as_array().unwrap().clone()));
        ensure!(events.len() >= 6, "{events:?}");
        Ok(events)
    };
    let events = wait_for(None, events).await.unwrap();
    let all = ["received", "a", "b", "c", "d", "e"];
    assert_eq!(names(events.iter().map(|it| &it["data"])), all);
    assert_eq!(names(&listed(&firm, &mut "0".into()).await), all);
    assert!(shop.posts().len() < all.len());
}
