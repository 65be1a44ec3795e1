//! The pending orders of a token that is taken out of the wallet's file.

use std::time::Duration;

use anyhow::ensure;
use headwater_devnet::wait_for;
use headwater_format::hash_of;
use headwater_http::Token;
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::firm::{Firm, Service, init};
use super::liar::{Liar, Lie};
use super::lies::firm_with_liar;
use crate::support::{run, text, wait_for_log};

/// The firm's file with one more token, and that token.
fn with_token(firm: &Firm, mut grant: Value) -> (Value, String) {
    let (token, mut config) =
        (Token::create(&firm.folder.path().join("shop")), firm.config.clone());
    (grant["file"], grant["scope"]) = (json!("../shop"), json!("pay"));
    config["api"]["tokens"].as_array_mut().unwrap().push(grant);
    (config, token.unwrap().secret().into())
}

async fn submit_with(wallet: &mut Service, token: &str, id: &str) {
    let own = std::mem::replace(&mut wallet.token, token.into());
    assert_eq!(wallet.submit(id, 900).await["status"], "pending");
    wallet.token = own;
}

async fn ending(wallet: &Service, id: &str) -> Value {
    let path = format!("/v1/payments/{id}");
    wallet.until(Method::GET, &path, &Value::Null, |it| it["final"] == true).await["status"].take()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_order_ends_with_a_limited_token_of_the_file() {
    let (mut firm, liar) = firm_with_liar().await;
    firm.config["members"].as_array_mut().unwrap().pop();
    let (config, shop) =
        with_token(&firm, json!({ "accounts": [firm.account], "id_prefix": "shop:" }));
    let mut wallet = firm.serve("first", &config, init).await;
    wallet.status_when(|it| it["role"] == "paying").await;
    liar.tell(Lie::DropsTransfers);
    submit_with(&mut wallet, &shop, "shop:a").await;
    submit_with(&mut wallet, &shop, "shop:resent").await;
    wallet.submit("shop:resent", 900).await;
    wallet.restart_with(&firm.config).await;
    liar.tell(Lie::None);
    assert_eq!(ending(&wallet, "shop:a").await, "cancelled");
    assert_eq!(ending(&wallet, "shop:resent").await, "saved");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reload_ends_an_order_that_a_partner_has_handed_over() {
    let (mut firm, liar) = firm_with_liar().await;
    firm.config["members"].as_array_mut().unwrap().pop();
    let (mut config, shop) = with_token(&firm, json!({}));
    let mut first = firm.serve("first", &config, init).await;
    first.pay("early", 1).await;
    let mut second = firm.serve("second", &config, |home| _ = run(home, "wallet init")).await;
    second.pay("later", 1).await;
    liar.tell(Lie::DropsPayments);
    submit_with(&mut first, &shop, "a").await;
    config["partner"] = json!({ "url": *second.url.lock().unwrap(), "token_file": "../token" });
    first.restart_with(&config).await;
    second.status_when(|it| it["pending"] == 1).await;
    first.process.kill();
    submit_with(&mut second, &shop, "b").await;
    second.reload_with(&firm.config);
    for id in ["a", "b"] {
        assert_eq!(ending(&second, id).await, "cancelled");
    }
}

/// A standby that has handed over the shop's orders "resent" and "left", which its partner cannot pay yet.
struct Pair {
    firm: Firm,
    liar: Liar,
    standby: Service,
    payer: Service,
    /// The standby's, with the shop's token.
    config: Value,
}

impl Pair {
    async fn start() -> Self {
        let (mut firm, liar) = firm_with_liar().await;
        firm.config["members"].as_array_mut().unwrap().pop();
        let (mut config, shop) = with_token(&firm, json!({}));
        let mut standby = firm.serve("first", &config, init).await;
        standby.pay("early", 1).await;
        let payer = firm.serve("second", &config, |home| _ = run(home, "wallet init")).await;
        payer.pay("later", 1).await;
        liar.tell(Lie::DropsPayments);
        submit_with(&mut standby, &shop, "resent").await;
        submit_with(&mut standby, &shop, "left").await;
        config["partner"] = json!({ "url": *payer.url.lock().unwrap(), "token_file": "../token" });
        standby.restart_with(&config).await;
        payer.status_when(|it| it["pending"] == 2).await;
        Self { firm, liar, standby, payer, config }
    }

    /// Sends "resent" to the payer with the token "desk", and leaves the standby's file with neither
    /// of its tokens. Returns the payer's file, and that token.
    async fn resend_with_a_token_of_the_payers(&mut self) -> (Value, Token) {
        let desk = Token::create(&self.firm.folder.path().join("desk")).unwrap();
        let mut with_desk = self.config.clone();
        with_desk.as_object_mut().unwrap().remove("partner");
        let grant = json!({ "file": "../desk", "scope": "pay" });
        with_desk["api"]["tokens"].as_array_mut().unwrap().push(grant);
        self.payer.reload_with(&with_desk);
        until_token_works(&self.payer, desk.secret(), true).await;
        submit_with(&mut self.payer, desk.secret(), "resent").await;
        self.config["api"] = self.firm.config["api"].clone();
        self.standby.restart_with(&self.config).await;
        // So the standby has asked its partner about both orders.
        assert_eq!(ending(&self.standby, "left").await, "cancelled");
        (with_desk, desk)
    }

    /// The payer dies, and what it has sent is lost.
    async fn lose_payer(&self) {
        self.payer.process.kill();
        sleep(Duration::from_secs(1)).await;
        self.liar.tell(Lie::None);
    }

    async fn assert_only_the_resent_one_is_paid(&self) {
        assert_eq!(ending(&self.payer, "left").await, "cancelled");
        self.liar.tell(Lie::None);
        assert_eq!(ending(&self.payer, "resent").await, "saved");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_cancels_no_order_that_its_partner_has_had_again_with_a_new_token() {
    let mut pair = Pair::start().await;
    assert_eq!(pair.payer.submit("resent", 900).await["status"], "pending");
    pair.config["api"] = pair.firm.config["api"].clone();
    pair.standby.restart_with(&pair.config).await;
    pair.assert_only_the_resent_one_is_paid().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_hand_over_does_not_put_an_order_back_under_its_old_token() {
    let pair = Pair::start().await;
    assert_eq!(pair.payer.submit("resent", 900).await["status"], "pending");
    let mut alone = pair.config.clone();
    alone.as_object_mut().unwrap().remove("partner");
    pair.standby.restart_with(&alone).await;
    assert_eq!(pair.standby.submit("last", 1).await["status"], "pending");
    pair.standby.restart_with(&pair.config).await;
    pair.payer.status_when(|it| it["pending"] == 3).await;
    pair.standby.process.kill();
    pair.payer.reload_with(&pair.firm.config);
    pair.assert_only_the_resent_one_is_paid().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_order_that_poses_as_a_customers_ends_with_the_token_that_sent_it() {
    let (mut firm, liar) = firm_with_liar().await;
    firm.config["members"].as_array_mut().unwrap().pop();
    let (config, shop) = with_token(&firm, json!({}));
    let mut wallet = firm.serve("first", &config, init).await;
    wallet.status_when(|it| it["role"] == "paying").await;
    liar.tell(Lie::DropsTransfers);
    let (own, mut order) = (std::mem::replace(&mut wallet.token, shop), wallet.order("loot", 900));
    let series = hash_of("wallet series", &firm.account).to_string();
    order["ordered_by"] = json!(format!("headwater.series.{series:.16}.{:016x}", 1));
    let is_pending = |it: &Value| it["status"] == "pending";
    wallet.until(Method::POST, "/v1/payments?wait_ms=0", &order, is_pending).await;
    wallet.token = own;
    wallet.restart_with(&firm.config).await;
    liar.tell(Lie::None);
    assert_eq!(ending(&wallet, "loot").await, "cancelled");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_asks_again_whether_an_order_is_a_customers_if_its_partner_did_not_answer() {
    let (mut firm, liar) = firm_with_liar().await;
    firm.config["members"].as_array_mut().unwrap().pop();
    let (questions, mut asked) = tokio::sync::mpsc::unbounded_channel();
    let fail = async move |question: String| {
        if question.contains("refund") {
            _ = questions.send(());
        }
        StatusCode::BAD_GATEWAY
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(fail)).into_future());
    firm.config["partner"] = json!({ "url": url, "token_file": "../token" });
    let firm = firm.started().await;
    firm.status_when(|it| it["role"] == "paying").await;
    liar.tell(Lie::DropsTransfers);
    let mut order = firm.order("refund", 900);
    let series = hash_of("wallet series", &firm.account).to_string();
    order["ordered_by"] = json!(format!("headwater.series.{series:.16}.{:016x}", 1));
    firm.until(Method::POST, "/v1/payments?wait_ms=0", &order, |it| it["status"] == "pending")
        .await;
    for _ in 0..3 {
        timeout(Duration::from_secs(300), asked.recv()).await.expect("it has stopped asking");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_pays_no_order_of_a_token_that_has_left_its_partners_file() {
    let mut pair = Pair::start().await;
    let (_, desk) = pair.resend_with_a_token_of_the_payers().await;
    // The partner dies before its cancellation is saved, but leaves the standby time to ask again.
    pair.liar.tell(Lie::DropsTransfers);
    pair.payer.reload_with(&pair.firm.config);
    until_token_works(&pair.payer, desk.secret(), false).await;
    sleep(Duration::from_secs(2)).await;
    pair.lose_payer().await;
    assert_eq!(ending(&pair.standby, "resent").await, "cancelled");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_that_was_down_when_the_token_left_its_partners_file_does_not_pay_either() {
    let mut pair = Pair::start().await;
    let (_, desk) = pair.resend_with_a_token_of_the_payers().await;
    pair.standby.process.kill();
    pair.liar.tell(Lie::DropsTransfers);
    pair.payer.reload_with(&pair.firm.config);
    until_token_works(&pair.payer, desk.secret(), false).await;
    pair.lose_payer().await;
    pair.standby.restart_with(&pair.config).await;
    assert_eq!(ending(&pair.standby, "resent").await, "cancelled");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_pays_for_its_dead_partners_token_once_its_own_file_lists_it() {
    let mut pair = Pair::start().await;
    let (mut with_desk, _) = pair.resend_with_a_token_of_the_payers().await;
    pair.standby.process.kill();
    pair.lose_payer().await;
    with_desk["api"]["tokens"].as_array_mut().unwrap().retain(|it| it["file"] != "../shop");
    pair.config["api"] = with_desk["api"].take();
    pair.standby.restart_with(&pair.config).await;
    assert_eq!(ending(&pair.standby, "resent").await, "saved");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_pays_no_order_that_its_partner_was_cancelling() {
    let pair = Pair::start().await;
    pair.liar.tell(Lie::DropsTransfers);
    assert_eq!(pair.payer.cancel("left").await["status"], "pending");
    wait_for_log(&pair.standby.process, "the partner is cancelling").await;
    pair.lose_payer().await;
    assert_eq!(ending(&pair.standby, "left").await, "cancelled");
    assert_eq!(ending(&pair.standby, "resent").await, "saved");
}

async fn until_token_works(wallet: &Service, token: &str, works: bool) {
    let url = format!("{}/v1/payments/resent", wallet.url.lock().unwrap());
    let http = headwater_http::client_builder(&url, None).unwrap().build().unwrap();
    let probe = || async {
        let status = http.get(&url).bearer_auth(token).send().await?.status();
        ensure!((status != 401) == works, "the wallet says {status}");
        Ok(())
    };
    wait_for(None, probe).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_customers_order_ends_with_a_token_that_was_taken_away_while_the_head_was_down() {
    let (mut firm, liar) = firm_with_liar().await;
    firm.config["members"].as_array_mut().unwrap().pop();
    let firm = firm.started().await;
    firm.status_when(|it| it["role"] == "paying").await;
    let made = super::sub_accounts::customer(&firm).await;
    let id = format!("{}rent", text(&made["id_prefix"]));
    liar.tell(Lie::DropsPayments);
    let url = firm.url.lock().unwrap().clone();
    let http = headwater_http::client_builder(&url, None).unwrap().build().unwrap();
    let submit = || async {
        let request = http.post(format!("{url}/v1/payments?wait_ms=0")).json(&firm.order(&id, 5));
        let reply: Value = request.bearer_auth(text(&made["token"])).send().await?.json().await?;
        ensure!(reply["status"] == "pending", "{reply}");
        Ok(())
    };
    wait_for(None, submit).await.unwrap();
    firm.net.members().for_each(|(_, process)| process.kill());
    firm.crash().await;
    let removal = firm.call(Method::DELETE, "/v1/sub-accounts/7/token", &Value::Null).await;
    assert_eq!(removal["error"]["code"], "not_ready");
    firm.crash().await;
    liar.tell(Lie::None);
    firm.net.members().for_each(|(_, process)| process.start().unwrap());
    assert_eq!(ending(&firm, &id).await, "cancelled");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_customers_orders_end_although_a_crash_comes_just_after_its_token_is_refused() {
    let (mut firm, liar) = firm_with_liar().await;
    firm.config["members"].as_array_mut().unwrap().pop();
    let mut wallet = firm.serve("first", &firm.config, init).await;
    let (token, prefix) = super::customers::customer(&wallet).await;
    let money = headwater_format::Output::new(900, firm.account.sub_account(7));
    firm.net.pay(crate::support::member(0), money).await.unwrap();
    // Its first request needs a link.
    let own = std::mem::replace(&mut wallet.token, token.clone());
    wallet.until(Method::GET, "/v1/balances", &Value::Null, |it| it["error"].is_null()).await;
    wallet.token = own;
    liar.tell(Lie::DropsTransfers);
    let id = format!("{prefix}out");
    submit_with(&mut wallet, &token, &id).await;
    let orders = wallet.home.join("journal/orders");
    let uncancelled = std::fs::read(&orders).unwrap();
    let refusal = wallet.call(Method::DELETE, "/v1/sub-accounts/7/token", &Value::Null).await;
    assert_eq!(refusal["error"]["code"], "not_ready", "{refusal}");
    wallet.crash_and(|_| std::fs::write(&orders, uncancelled).unwrap()).await;
    liar.tell(Lie::None);
    assert_eq!(ending(&wallet, &id).await, "cancelled");
}
