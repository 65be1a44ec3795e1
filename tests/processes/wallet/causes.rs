//! An error or a delay names its true cause, and the order that it is about.

use headwater_files::write_key;
use headwater_format::{Address, Output, SecretKey};
use headwater_http::Token;
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::{Value, json};

use super::customers::ask;
use super::firm::{FUNDS, Firm};
use crate::support::*;

async fn refusal_of_whole(firm: &Firm, orders: &[Value]) -> Value {
    let batch = json!({ "whole": true, "payments": orders });
    ask(firm, &firm.token, Method::POST, "/v1/batches", &batch).await["error"].take()
}

#[tokio::test]
async fn a_whole_batch_names_all_who_are_short_and_any_other_order_that_stops_it() {
    let firm = Firm::start(FUNDS).await;
    firm.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [1, 2, 3] })).await;
    for (sub, amount) in [(1, 5), (2, 7), (3, 1)] {
        firm.net.pay(member(0), Output::new(amount, firm.account.sub_account(sub))).await.unwrap();
    }
    firm.pay("used", 1).await;
    let fee =
        |(id, sub): (&str, u32)| json!({ "id": id, "sub": sub, "to": firm.payee, "amount": "5" });

    let error = refusal_of_whole(&firm, &[("a", 1), ("b", 3), ("c", 2), ("d", 2)].map(fee)).await;
    assert_eq!((text(&error["code"]), &error["index"]), ("insufficient_funds", &json!(1)));
    let short = json!([
        { "account": "desk", "sub": 3, "has": "1", "needs": "5" },
        { "account": "desk", "sub": 2, "has": "7", "needs": "10" },
    ]);
    assert_eq!(error["short"], short);
    assert!(text(&error["message"]).contains("sub-account 3 of desk"), "{error}");

    for (second, code) in [(("used", 2), "conflict"), (("e", 9), "not_found")] {
        let error = refusal_of_whole(&firm, &[("a", 1), second].map(fee)).await;
        assert_eq!((text(&error["code"]), &error["index"]), (code, &json!(1)), "{error}");
    }
}

#[tokio::test]
async fn in_a_stall_every_order_blames_the_stall() {
    let firm = Firm::start(FUNDS).await;
    firm.pay("before", 1).await;
    firm.net.member(member(1)).kill();
    let mut dated = firm.order("dated", 1);
    dated["created_at"] = json!(Time(Time::now().0 + 1000));
    for order in [dated, firm.order("undated", 1)] {
        let is_stalled = |it: &Value| it["status"] == "pending" && it["code"] == "stalled";
        firm.until(Method::POST, "/v1/payments?wait_ms=0", &order, is_stalled).await;
    }
    let error = refusal_of_whole(&firm, &[firm.order("whole", 1)]).await;
    assert_eq!(error["code"], "not_ready");
    assert!(text(&error["message"]).contains("no member is saving"), "{error}");
}

#[tokio::test]
async fn a_limited_token_is_not_told_which_other_account_bars_the_wallet() {
    let mut firm = Firm::prepare(FUNDS).await;
    let (key, owner) = (SecretKey::generate(), firm.account.owner);
    let book = Address::new(owner, Some(key.public()));
    write_key(&firm.folder.path().join("book.key"), &key).unwrap();
    firm.config["accounts"]["book"] = json!({ "key": "../book.key", "owner": owner });
    let token = Token::create(&firm.folder.path().join("shop")).unwrap();
    let limited = json!({ "file": "../shop", "scope": "pay", "accounts": [firm.account], "id_prefix": "shop:" });
    firm.config["api"]["tokens"].as_array_mut().unwrap().push(limited);
    let firm = firm.started().await;
    firm.status_when(|it| it["role"] == "paying" && it["book"] == json!(book)).await;

    let (node, new_key) = (firm.net.plan().member(member(0)).api_url(), SecretKey::generate());
    let rekey = format!(
        "rekey {book} --new-key {} --only head --key funds.key --url {node} --token-file token",
        new_key.public()
    );
    run(&firm.net.folder(member(0)), &rekey);
    firm.status_when(|it| it["role"] == "replaced").await;
    let mut order = firm.order("shop:a", 1);
    order["account"] = json!("desk");
    let for_firm = firm.call(Method::POST, "/v1/payments", &order).await;
    assert!(for_firm.to_string().contains(&book.to_string()), "{for_firm}");
    let for_shop = ask(&firm, token.secret(), Method::POST, "/v1/payments", &order).await;
    let for_anyone = ask(&firm, "none", Method::GET, "/readyz", &Value::Null).await;
    for reply in [for_shop, for_anyone] {
        assert!(!text(&reply["error"]["message"]).contains(&book.to_string()), "{reply}");
    }
}
