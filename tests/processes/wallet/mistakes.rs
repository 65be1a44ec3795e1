//! An order that its caller cannot have meant is refused, unless its id is in use already.

use headwater_format::{Address, Output};
use reqwest::Method;
use serde_json::{Value, json};

use super::customers::{ask, customer};
use super::desk::Desk;
use super::firm::{FUNDS, Firm, init};
use super::liar::Lie;
use super::lies::firm_with_liar;
use super::partners::fixed_url;
use crate::support::*;

const UNIX_TIME: u64 = 1_800_000_000;

/// Each with the word that its refusal must have.
async fn mistakes(firm: &Firm) -> Vec<(Value, &'static str)> {
    customer(firm).await;
    firm.net.pay(member(0), Output::new(100, firm.account.sub_account(7))).await.unwrap();
    let (to, named) = (firm.payee, firm.payee.named(firm.head(0)));
    let mut all = vec![
        (json!({ "kind": "reservation", "to": to, "until": UNIX_TIME }), "height"),
        (json!({ "kind": "reservation", "to": to, "until": UNIX_TIME * 1000 }), "height"),
        (json!({ "kind": "reservation", "to": to, "until": 20_270_301 }), "height"),
        (json!({ "kind": "payment", "to": to, "valid_until": UNIX_TIME }), "`valid_until`"),
        (json!({ "kind": "withdrawal", "to": named }), "plain address"),
        (json!({ "kind": "withdrawal", "to": named, "bulk": true }), "plain address"),
        (json!({ "kind": "withdrawal", "sub": 7 }), "sub-account"),
    ];
    for (number, (order, _)) in all.iter_mut().enumerate() {
        (order["id"], order["amount"]) = (json!(format!("order-{number}")), json!("5"));
    }
    all
}

fn path_of(order: &Value) -> String {
    format!("/v1/{}s?wait_ms=0", text(&order["kind"]))
}

/// As a partner hands over what an earlier release has let it take.
async fn hand_over(firm: &Firm, order: &Value) {
    let mut order = order.clone();
    order["ordered_with"] = json!([]);
    firm.until(Method::POST, &path_of(&order), &order, |it| it["status"] == "saved").await;
}

#[tokio::test]
async fn a_mistake_uses_no_id_alone_or_in_a_batch() {
    let firm = Firm::start(FUNDS).await;
    for (order, word) in mistakes(&firm).await {
        let alone = firm.call(Method::POST, &path_of(&order), &order).await;
        assert_eq!(alone["error"]["code"], "bad_request", "{order}: {alone}");
        assert!(text(&alone["error"]["message"]).contains(word), "{alone}");
        for whole in [false, true] {
            let batch = json!({ "whole": whole, "payments": [firm.order("sound", 1), order] });
            let error = firm.call(Method::POST, "/v1/batches", &batch).await["error"].take();
            assert_eq!((text(&error["code"]), &error["index"]), ("bad_request", &json!(1)));
        }
        assert_eq!(firm.pay(text(&order["id"]), 1).await["status"], "saved");
    }
    assert!(!firm.received().await.contains_key("sound"));
}

#[tokio::test]
async fn an_order_that_was_taken_keeps_its_report_although_it_would_now_be_refused() {
    let firm = Firm::start(FUNDS).await;
    let mut orders = Vec::from_iter(mistakes(&firm).await.into_iter().map(|it| it.0));
    let untaken = orders.remove(0);
    for order in &orders {
        hand_over(&firm, order).await;
    }
    let mut config = firm.config.clone();
    config["named_payees"] = json!(true);
    firm.restart_with(&config).await;
    for order in &orders {
        let is_answered = |it: &Value| it["error"]["code"] != "not_ready";
        let reply = firm.until(Method::POST, &path_of(order), order, is_answered).await;
        assert_eq!(reply["status"], "saved", "{order}: {reply}");
    }
    orders.push(untaken);
    let batch = json!({ "payments": orders });
    let replies = firm.call(Method::POST, "/v1/batches?wait_ms=0", &batch).await;
    let (last, taken) = replies["payments"].as_array().unwrap().split_last().unwrap();
    assert!(taken.iter().all(|it| it["status"] == "saved"), "{replies}");
    assert_eq!(last["error"]["code"], "bad_request");
}

#[tokio::test]
async fn a_customer_must_name_its_payee_and_learns_nothing_of_ids_by_a_mistake() {
    let firm = Firm::start(FUNDS).await;
    let (token, prefix) = customer(&firm).await;
    firm.pay("used", 1).await;
    let withdraw = async |id: &str| {
        let order = json!({ "id": id, "amount": "5", "ordered_with": [] });
        ask(&firm, &token, Method::POST, "/v1/withdrawals", &order).await
    };
    let refusal = withdraw(&format!("{prefix}out")).await;
    assert_eq!(refusal["error"]["code"], "bad_request", "{refusal}");
    assert_eq!([withdraw("used").await, withdraw("unused").await], [refusal.clone(), refusal]);
}

#[tokio::test]
async fn a_value_in_the_wrong_form_is_told_the_right_one() {
    let firm = Firm::start(FUNDS).await;
    for (field, value, form) in [
        ("amount", json!("12.50"), "smallest part"),
        ("amount", json!(1250), "smallest part"),
        ("valid_until", json!("2027-03-01T09:30:00Z"), "`ledger_height`"),
        ("created_at", json!(UNIX_TIME), "2027-03-01T09:30:00Z"),
    ] {
        let mut order = firm.order("a", 1);
        order[field] = value;
        let batch = json!({ "payments": [firm.order("b", 1), order] });
        let error = firm.call(Method::POST, "/v1/batches", &batch).await["error"].take();
        assert!(text(&error["message"]).contains(form) && error["index"] == 1, "{error}");
    }
}

#[tokio::test]
async fn commands_refuse_the_same_mistakes_and_report_what_an_earlier_run_did() {
    let firm = Firm::start(FUNDS).await;
    let (desk, to) = (Desk::new(&firm.net, firm.folder.path()), firm.payee);
    let (named, sub) = (to.named(firm.head(0)), firm.account.sub_account(7));
    let orders = mistakes(&firm).await;
    hand_over(&firm, &orders[0].0).await;
    firm.process.stop().await.unwrap();

    let payer = format!("--key desk.key --from {}", firm.account);
    let reserve = |id| format!("trade reserve {to} 5 --until {UNIX_TIME} --id {id} {payer}");
    desk.fails(&reserve("new"), "height");
    assert_eq!(desk.run(&reserve("order-0")).unwrap()["outcome"], "saved");

    let owner = Address::owner_only(firm.account.owner);
    for (id, from, mistake, meant, word) in [
        ("out-1", firm.account, format!("--to {named}"), to, "plain address"),
        ("out-2", sub, String::new(), owner, "sub-account"),
    ] {
        let withdraw = format!("withdraw 5 --no-wait --key desk.key --from {from}");
        desk.fails(&format!("{withdraw} {mistake}"), word);
        desk.fails(&format!("{withdraw} {mistake} --id {id}"), word);
        let first = desk.run(&format!("{withdraw} --to {meant} --id {id}")).unwrap();
        for journal in ["", "--journal new"] {
            let again = desk.run(&format!("{withdraw} {mistake} --id {id} {journal}")).unwrap();
            assert_eq!(again["id"], first["id"]);
        }
    }

    let withdraw_file = |payee: String| {
        let rows = format!("id,to,amount\nout-row-a,{payee},6\n");
        std::fs::write(firm.folder.path().join("out.csv"), rows).unwrap();
        desk.run(&format!("withdraw --csv out.csv --no-wait {payer}"))
    };
    let refusal = withdraw_file(named.to_string()).unwrap_err();
    assert!(refusal.contains("line 2") && refusal.contains("plain address"), "{refusal}");
    let first = withdraw_file(to.to_string()).unwrap()["payments"][0]["transfer"].take();
    assert_eq!(withdraw_file(named.to_string()).unwrap()["payments"][0]["transfer"], first);

    let funds = firm.net.folder(member(0)).join("funds.key");
    let deposit = format!(
        "deposit 5 --key {} --from {owner} --ledger {}",
        funds.display(),
        firm.net.plan().ledger_url()
    );
    desk.fails(&format!("{deposit} --deadline-blocks {UNIX_TIME}"), "number of blocks");
    desk.fails(
        &format!("{deposit} --prepare d.json --valid-blocks {UNIX_TIME}"),
        "number of blocks",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_order_is_called_a_mistake_while_the_partner_may_have_taken_it() {
    let (mut firm, liar) = firm_with_liar().await;
    let (mut strict, (url, target)) = (firm.config.clone(), fixed_url().await);
    strict["members"].as_array_mut().unwrap().remove(0);
    firm.config["members"].as_array_mut().unwrap().pop();
    let firm = firm.started().await;
    firm.pay("early", 1).await;
    liar.tell(Lie::DropsPayments);
    assert_eq!(firm.submit("rent", 5).await["status"], "pending");
    strict["named_payees"] = json!(true);
    strict["partner"] = json!({ "url": url, "token_file": "../token" });
    let second = firm.serve("second", &strict, init).await;
    let refusal = async |order: &Value, code: &str, word: &str| {
        let is_judged = |it: &Value| {
            let message = it["error"]["message"].as_str().unwrap_or_default();
            it["error"]["code"] == "bad_request" || (code == "not_ready" && message.contains(word))
        };
        let reply = second.until(Method::POST, "/v1/payments", order, is_judged).await;
        assert_eq!(reply["error"]["code"], code, "{reply}");
    };
    second.status_when(|it| it["role"] == "paying").await;
    let (mut stray, unused) = (firm.order("rent", 5), firm.order("unused", 5));
    stray["account"] = json!("till");
    for order in [&firm.order("rent", 5), &stray, &unused] {
        refusal(order, "not_ready", "does not answer").await;
    }

    // Only the questions about pending orders get through, so that it goes on paying.
    let near = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    target.send_replace(format!("http://{}", near.local_addr().unwrap()));
    let pass_on = {
        let (url, token) = (firm.url.lock().unwrap().clone(), firm.token.clone());
        async move |axum::Json(body): axum::Json<Value>| {
            let http = headwater_http::client_builder(&url, None).unwrap().build().unwrap();
            let asking = http.post(format!("{url}/v1/order-tokens")).bearer_auth(token).json(&body);
            asking.send().await.unwrap().text().await.unwrap()
        }
    };
    let router = axum::Router::new().route("/v1/order-tokens", axum::routing::post(pass_on));
    tokio::spawn(axum::serve(near, router).into_future());
    for order in [&firm.order("rent", 5), &firm.order("rent", 6), &stray] {
        refusal(order, "not_ready", "has this id").await;
    }
    refusal(&unused, "bad_request", "").await;
}
