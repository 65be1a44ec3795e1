//! A token gets no more than it was granted, and for no longer.

use headwater_format::Output;
use headwater_http::Token;
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::{Value, json};

use super::api::OPENAPI;
use super::feeds::{names, pay_in};
use super::firm::{FUNDS, Firm, Service, init};
use crate::api::openapi::Checker;
use crate::support::*;

const TOKEN: &str = "/v1/sub-accounts/7/token";

pub async fn ask(wallet: &Service, token: &str, method: Method, path: &str, body: &Value) -> Value {
    let api = Checker::of(OPENAPI, wallet.url.lock().unwrap().clone(), token.into());
    serde_json::from_str(&api.send(method, path, token, body.to_string()).await.1).unwrap()
}

/// Opens sub-account 7. Returns its token and the prefix of its ids.
pub async fn customer(wallet: &Service) -> (String, String) {
    let is_done = |it: &Value| it["error"].is_null();
    wallet.until(Method::POST, "/v1/sub-accounts", &json!({ "subs": [7] }), is_done).await;
    let made = wallet.until(Method::POST, TOKEN, &json!({ "scope": "pay" }), is_done).await;
    (text(&made["token"]).into(), text(&made["id_prefix"]).into())
}

#[tokio::test]
async fn a_token_with_any_limit_makes_and_removes_no_customers_token() {
    let mut firm = Firm::prepare(FUNDS).await;
    let limits = [("accounts", json!([firm.account])), ("transfers_per_s", json!(1))];
    let tokens = limits.map(|(name, limit)| {
        let entry = json!({ "file": format!("../{name}"), "scope": "pay", name: limit });
        firm.config["api"]["tokens"].as_array_mut().unwrap().push(entry);
        Token::create(&firm.folder.path().join(name)).unwrap()
    });
    let firm = firm.started().await;
    let (own, _) = customer(&firm).await;
    for token in tokens {
        for method in [Method::POST, Method::DELETE] {
            let reply = ask(&firm, token.secret(), method, TOKEN, &json!({ "scope": "pay" })).await;
            assert_eq!(reply["error"]["code"], "forbidden", "{reply}");
        }
    }
    assert!(ask(&firm, &own, Method::GET, "/v1/balances", &Value::Null).await["error"].is_null());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_waiting_reader_sees_nothing_once_another_copy_has_taken_its_token_away() {
    let (firm, null) = (Firm::start(FUNDS).await, Value::Null);
    let (token, _) = customer(&firm).await;
    let copy = firm.serve("copy", &firm.config, init).await;
    copy.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [7] })).await;
    let revoking = async {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        copy.until(Method::DELETE, TOKEN, &null, |it| it["sub"] == 7).await;
        pay_in(&firm, firm.account.sub_account(7), "later").await;
    };
    let reading = ask(&firm, &token, Method::GET, "/v1/incoming?wait_ms=60000", &null);
    assert_eq!(tokio::join!(reading, revoking).0["error"]["code"], "unauthorized");
}

#[tokio::test]
async fn a_customer_learns_nothing_of_others_from_its_cursors_or_by_trying_ids() {
    let (firm, null) = (Firm::start(FUNDS).await, Value::Null);
    let (token, prefix) = customer(&firm).await;
    for reference in ["first", "second"] {
        pay_in(&firm, firm.account.sub_account(7), reference).await;
    }
    let get = async |path: &str| ask(&firm, &token, Method::GET, path, &null).await;
    let shown = get("/v1/incoming?limit=1").await["payments"][0]["cursor"].clone();
    let place =
        headwater_client::api::HeadMark::take_off_cursor(text(&shown).split('-').next().unwrap());
    assert!(place.1.ends_with(".0"), "{shown} has a position in its round");
    let rest = get(&format!("/v1/incoming?from={}", text(&shown))).await;
    assert_eq!(names(rest["payments"].as_array().unwrap()), ["second"]);
    let made_up = format!("/v1/incoming?from={}.1", rest["payments"][0]["snapshot"]);
    let again = get(&made_up).await["error"]["resume_from"].clone();
    assert_eq!(
        get(&format!("/v1/incoming?from={}", text(&again))).await["payments"][0]["reference"],
        "second"
    );

    for id in ["a", "b"] {
        let order = json!({ "id": prefix.clone() + id, "to": firm.payee, "amount": "1", "until": 1_000_000 });
        let made = ask(&firm, &token, Method::POST, "/v1/reservations?wait_ms=60000", &order).await;
        assert_eq!(made["status"], "saved");
    }
    let next = get("/v1/offers?limit=1").await["next"].clone();
    assert!(text(&next).parse::<u64>().is_err(), "{next} counts the head's offers");
    let rest = get(&format!("/v1/offers?from={}", text(&next))).await;
    assert_eq!(rest["offers"].as_array().unwrap().len(), 1);

    firm.pay("used", 1).await;
    assert_eq!(get("/v1/payments/used").await, get("/v1/payments/unused").await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_customers_waiting_batches_get_only_its_share_of_room() {
    let firm = Firm::start(FUNDS).await;
    let (token, prefix) = customer(&firm).await;
    firm.net.pay(member(0), Output::new(10_000, firm.account.sub_account(7))).await.unwrap();
    // With no blocks, no withdrawal becomes final.
    firm.net.ledger_admin().unwrap().set_block_ms(600_000).await.unwrap();
    let order = |number| json!({ "id": format!("{prefix}{number}"), "kind": "withdrawal", "to": firm.payee, "amount": "1" });
    let batch = json!({ "payments": Vec::from_iter((0..10_000).map(order)) });
    let send = |_| Box::pin(ask(&firm, &token, Method::POST, "/v1/batches?wait_ms=60000", &batch));
    let (first, _, _waiting) = futures_util::future::select_all((0..16).map(send)).await;
    assert_eq!(first["error"]["code"], "busy");
    assert_eq!(firm.pay("own", 1).await["status"], "saved");
}

#[tokio::test]
async fn an_order_ends_with_its_token_also_after_a_restart() {
    let (firm, null) = (Firm::start(FUNDS).await, Value::Null);
    let (token, prefix) = customer(&firm).await;
    pay_in(&firm, firm.account.sub_account(7), "funds").await;
    let copy = firm.serve("copy", &firm.config, init).await;
    copy.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [7] })).await;
    let (liar, mut config) = (super::liar::Liar::start(&firm.net).await, firm.config.clone());
    config["members"] =
        json!([{ "url": liar.url, "token_file": config["members"][0]["token_file"] }]);
    firm.restart_with(&config).await;
    while ask(&firm, &token, Method::GET, "/v1/balances", &null).await["error"]["code"]
        == "not_ready"
    {}
    liar.tell(super::liar::Lie::DropsTransfers);
    let order = json!({ "id": prefix, "to": firm.payee, "amount": "7", "created_at": Time::now() });
    let taken = ask(&firm, &token, Method::POST, "/v1/payments?wait_ms=0", &order).await;
    assert_eq!(taken["status"], "pending", "{taken}");
    firm.process.kill();
    copy.until(Method::DELETE, TOKEN, &null, |it| it["sub"] == 7).await;
    firm.restart_with(&firm.config).await;
    let path = format!("/v1/payments/{prefix}");
    assert_eq!(
        firm.until(Method::GET, &path, &null, |it| it["final"] == true).await["status"],
        "cancelled",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_of_token_that_was_not_answered_replaces_no_later_token() {
    let (mut firm, liar) = super::lies::firm_with_liar().await;
    let mut honest = firm.config.clone();
    honest["members"] = json!([firm.config["members"].as_array_mut().unwrap().pop()]);
    let firm = firm.started().await;
    customer(&firm).await;
    liar.tell(super::liar::Lie::DropsTransfers);
    let refused = firm.call(Method::POST, TOKEN, &json!({ "scope": "pay" })).await;
    assert_eq!(refused["error"]["code"], "not_ready");
    let copy = firm.serve("copy", &honest, init).await;
    let (token, _) = customer(&copy).await;
    liar.tell(super::liar::Lie::None);
    assert_eq!(firm.pay("later", 1).await["status"], "saved");
    let reply = ask(&copy, &token, Method::GET, "/v1/balances", &Value::Null).await;
    assert!(reply["error"].is_null(), "{reply}");
}

#[tokio::test]
async fn a_token_ends_for_good_once_its_address_is_a_former_one() {
    let firm = Firm::start(FUNDS).await;
    let (token, _) = customer(&firm).await;
    let mut moved = firm.config.clone();
    let key = firm.net.folder(member(1)).join("funds.key");
    moved["accounts"]["desk"] = json!({ "key": key, "former": [firm.account] });
    for config in [&moved, &firm.config] {
        firm.restart_with(config).await;
        let reply = ask(&firm, &token, Method::GET, "/v1/balances", &Value::Null).await;
        assert_eq!(reply["error"]["code"], "unauthorized", "{reply}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_account_voids_no_token_though_old_history_is_gone() {
    let (mut firm, liar) = super::lies::firm_with_liar().await;
    firm.config["members"].as_array_mut().unwrap().pop();
    let firm = firm.started().await;
    let (token, prefix) = customer(&firm).await;
    pay_in(&firm, firm.account.sub_account(7), "funds").await;
    firm.pay("before", 1).await;
    firm.process.stop().await.unwrap();
    liar.tell(super::liar::Lie::Pruned(firm.net.send(0, 1, 1).await));
    super::desk::Desk::new(&firm.net, firm.folder.path()).account("till", 0).await;
    let mut config = firm.config.clone();
    config["accounts"]["till"] = json!({ "key": "../till.key" });
    firm.restart_with(&config).await;
    firm.status_when(|it| it["role"] == "paying").await;
    let order = json!({ "id": prefix + "a", "to": firm.payee, "amount": "1" });
    let report = ask(&firm, &token, Method::POST, "/v1/payments?wait_ms=60000", &order).await;
    assert_eq!(report["status"], "saved", "{report}");
}

#[tokio::test]
async fn a_customer_cannot_pass_a_batch_off_as_a_partners_rest() {
    let firm = Firm::start(FUNDS).await;
    let (token, prefix) = customer(&firm).await;
    let order = json!({ "id": prefix + "a", "to": firm.payee, "amount": "1" });
    let batch = json!({ "whole": true, "rest": "open", "payments": [order] });
    let reply = ask(&firm, &token, Method::POST, "/v1/batches", &batch).await;
    assert_eq!(reply["error"]["code"], "bad_request", "{reply}");
}
