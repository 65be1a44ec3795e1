//! Customers' sub-accounts.

use headwater_format::Output;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use super::api::OPENAPI;
use super::desk::Desk;
use super::feeds::{Shop, names, pay_in};
use super::firm::{FUNDS, Firm, Service, init};
use super::partners::fixed_url;
use crate::api::openapi::Checker;
use crate::support::*;

const TOKEN: &str = "/v1/sub-accounts/{sub}/token";

fn checker(wallet: &Service, token: &str) -> Checker {
    Checker::of(OPENAPI, wallet.url.lock().unwrap().clone(), token.into())
}

async fn open(wallet: &Service, subs: impl IntoIterator<Item = u32>) -> Value {
    let body = json!({ "subs": Vec::from_iter(subs) });
    wallet.until(Method::POST, "/v1/sub-accounts", &body, |it| it["sub_accounts"].is_array()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_has_a_balance_a_feed_and_a_statement_and_one_feed_and_webhook_cover_all() {
    let mut firm = Firm::prepare(FUNDS).await;
    let shop = Shop::of(&mut firm).await;
    let (firm, null) = (firm.started().await, Value::Null);
    let [ann, bob] = [7, 8].map(|number| firm.account.sub_account(number));
    let (api, head) = (checker(&firm, &firm.token), firm.net.plan().manifests[0].head_id());
    let opened = api.call("/v1/sub-accounts", "/v1/sub-accounts", &json!({ "subs": [7, 8] })).await;
    assert_eq!(opened["sub_accounts"][0]["address"], json!(ann.named(head)));
    for (to, reference) in [(ann, "ann-1"), (bob, "bob-1"), (ann, "ann-2"), (firm.account, "own")] {
        pay_in(&firm, to, reference).await;
    }
    let order = json!({ "id": "move", "sub": 7, "to": bob, "amount": "4", "reference": "gift" });
    let paid = firm.until(Method::POST, "/v1/payments", &order, |it| it["final"] == true).await;
    assert_eq!((text(&paid["status"]), &paid["sub"]), ("saved", &json!(7)));
    let too_much = json!({ "id": "big", "sub": 7, "to": bob, "amount": "11" });
    let failed =
        firm.until(Method::POST, "/v1/payments", &too_much, |it| it["final"] == true).await;
    assert_eq!(failed["code"], "insufficient_funds", "nobody else's money pays for it");

    for (query, expected) in [
        ("", "received own"),
        ("sub=7", "ann-1 ann-2"),
        ("sub=8", "bob-1 gift"),
        ("sub=all", "received ann-1 bob-1 ann-2 own gift"),
    ] {
        let page = api.call("/v1/incoming", &format!("/v1/incoming?{query}"), &null).await;
        assert_eq!(names(page["payments"].as_array().unwrap()).join(" "), expected);
    }
    let first = api.call("/v1/sub-accounts", "/v1/sub-accounts?limit=1", &null).await;
    assert_eq!((text(&first["sub_accounts"][0]["available"]), &first["next"]), ("10", &json!(8)));
    assert_eq!(
        api.call("/v1/sub-accounts/{sub}", "/v1/sub-accounts/8", &null).await["available"],
        "11"
    );
    let (mut lines, mut page) = (Vec::new(), json!({ "next": "1" }));
    while page["caught_up"] != true {
        let path = format!("/v1/statement?sub=7&limit=2&from={}", text(&page["next"]));
        page = api.call("/v1/statement", &path, &null).await;
        let line = |it: &Value| json!([it["kind"], it["amount"], it["balance"], it["id"]]);
        lines.extend(page["lines"].as_array().unwrap().iter().map(line));
    }
    let expected = json!([
        ["received", "7", "7", null],
        ["received", "7", "14", null],
        ["paid", "4", "10", "move"]
    ]);
    assert_eq!(json!(lines), expected);

    // A receiver that knows nothing of sub-accounts is posted none, and misses none once it asks.
    assert_eq!(shop.until("own").await.len(), 2);
    let mut config = firm.config.clone();
    config["webhook"]["sub_accounts"] = json!(true);
    firm.restart_with(&config).await;
    let posts = shop.until("gift").await;
    let of_subs = posts.iter().map(|it| &it["data"]).filter(|it| it["sub"].is_u64());
    assert_eq!(names(of_subs), ["ann-1", "bob-1", "ann-2", "gift"]);

    let desk = Desk::new(&firm.net, firm.folder.path());
    desk.run(&format!("pay {} 11 --id by-hand --key desk.key --from {bob}", firm.payee)).unwrap();
    assert_eq!(firm.net.balance(member(1)).await.unwrap() + 4 * 7 - DEPOSIT, 11);
}

#[tokio::test]
async fn an_order_whose_body_is_held_back_does_not_outlast_its_token() {
    let (firm, path) = (Firm::start(FUNDS).await, "/v1/sub-accounts/7/token");
    open(&firm, [7]).await;
    let made = firm.call(Method::POST, path, &json!({ "scope": "pay" })).await;
    let order = json!({ "id": made["id_prefix"], "to": firm.payee, "amount": "5" }).to_string();
    let (token, length) = (text(&made["token"]), order.len());
    let headers = format!(
        "POST /v1/payments HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\
         Content-Length: {length}\r\nExpect: 100-continue\r\n\r\n"
    );
    let address = firm.url.lock().unwrap().replace("http://", "");
    let (replies, mut thief) = TcpStream::connect(address).await.unwrap().into_split();
    let mut replies = BufReader::new(replies).lines();
    let mut next_line = async || replies.next_line().await.unwrap().unwrap();
    thief.write_all(headers.as_bytes()).await.unwrap();
    assert_eq!([next_line().await, next_line().await], ["HTTP/1.1 100 Continue", ""]);

    assert_eq!(firm.call(Method::DELETE, path, &Value::Null).await["sub"], 7);
    thief.write_all(order.as_bytes()).await.unwrap();
    // On a slow machine, the wallet may have stopped waiting for the body.
    let status = next_line().await;
    assert!(status.contains(" 503 ") || status.contains(" 408 "), "{status}");
}

#[tokio::test]
async fn a_customers_token_reaches_only_its_own_sub_account_and_ids() {
    let (firm, null) = (Firm::start(FUNDS).await, Value::Null);
    open(&firm, [7, 8]).await;
    firm.net.pay(member(0), Output::new(50, firm.account.sub_account(7))).await.unwrap();
    firm.pay("secret", 4321).await;
    firm.until(Method::POST, "/v1/payments/dropped/cancel", &null, |it| it["final"] == true).await;
    let make = async |scope| {
        checker(&firm, &firm.token)
            .call(TOKEN, "/v1/sub-accounts/7/token", &json!({ "scope": scope }))
            .await
    };
    let made = make("pay").await;
    firm.crash().await;
    let (token, own) = (text(&made["token"]), format!("{}1", text(&made["id_prefix"])));
    let (api, order) =
        (checker(&firm, token), |id: &str| json!({ "id": id, "to": firm.payee, "amount": "5" }));
    let paid = api.call("/v1/payments", "/v1/payments?wait_ms=60000", &order(&own)).await;
    assert_eq!((text(&paid["status"]), &paid["sub"]), ("saved", &json!(7)));
    assert_eq!(
        api.call("/v1/incoming", "/v1/incoming", &null).await["payments"][0]["amount"],
        "50"
    );
    assert_eq!(api.call("/v1/statement", "/v1/statement", &null).await["balance"], "45");

    let (forbidden, mut from_other) = ((403, "forbidden"), order(&format!("{own}0")));
    from_other["sub"] = json!(8);
    for (method, path, body) in [
        (Method::POST, "/v1/payments", &from_other),
        (Method::POST, "/v1/payments", &order("future")),
        (Method::POST, "/v1/payments", &order("dropped")),
        (Method::POST, "/v1/payments/secret/cancel", &null),
        (Method::POST, "/v1/sub-accounts", &json!({ "subs": [9] })),
        (Method::POST, "/v1/sub-accounts/7/token", &json!({ "scope": "pay" })),
        (Method::DELETE, "/v1/sub-accounts/8/token", &null),
        (Method::GET, "/v1/payments/secret", &null),
        (Method::GET, "/v1/incoming?sub=8", &null),
        (Method::GET, "/v1/incoming?sub=all", &null),
        (Method::GET, "/v1/statement?sub=8", &null),
        (Method::GET, "/v1/sub-accounts", &null),
        (Method::GET, "/v1/sub-accounts/8", &null),
        (Method::GET, "/v1/sub-account-changes?instance=&count=0", &null),
        (Method::GET, "/v1/status", &null),
    ] {
        let reply = api.send(method, path, token, body.to_string()).await;
        assert!(!reply.1.contains("4321"), "{reply:?}");
        api.assert_error(reply, forbidden);
    }

    let ahead = api.send(Method::GET, "/v1/statement?from=99999999", token, String::new()).await;
    api.assert_error(ahead, (409, "conflict"));

    let reader = make("read").await;
    let send =
        async |method, path, token| api.send(method, path, token, order(&own).to_string()).await;
    api.assert_error(send(Method::GET, "/v1/incoming", token).await, (401, "unauthorized"));
    api.assert_error(send(Method::POST, "/v1/payments", text(&reader["token"])).await, forbidden);
    assert!(
        firm.call(Method::DELETE, "/v1/sub-accounts/7/token", &null).await["token_scope"].is_null()
    );
    api.assert_error(
        send(Method::GET, "/v1/incoming", text(&reader["token"])).await,
        (401, "unauthorized"),
    );
}

#[tokio::test]
async fn a_mistake_is_named_and_takes_no_id() {
    let firm = Firm::start(FUNDS).await;
    open(&firm, [7]).await;
    let with = |field: &str, value| {
        let mut order = firm.order("a", 5);
        order[field] = value;
        order
    };
    for (path, body, cause) in [
        ("payments", with("sub", json!(0)), "`sub`"),
        ("payments", with("sub", json!(1u64 << 32)), "`sub`"),
        ("payments", with("sub", json!(8)), "sub-account 8 is not open"),
        ("payments", with("valid_until", json!("soon")), "`valid_until`"),
        ("withdrawals", with("to", json!(firm.account.sub_account(7))), "`to` is a sub-account"),
        (
            "batches",
            json!({ "whole": true, "payments": [firm.order("b", 1), with("sub", json!(8))] }),
            "not open",
        ),
        ("sub-accounts", json!({ "subs": [1, 0] }), "`subs[1]`"),
        ("sub-accounts", json!({ "subs": [] }), "`subs`"),
        ("sub-accounts", json!({ "subs": Vec::from_iter(1..=10_001) }), "`subs`"),
        ("sub-accounts/8/token", json!({ "scope": "pay" }), "not open"),
        ("sub-accounts/7/token", json!({ "scope": "admin" }), "`scope`"),
    ] {
        let refusal = firm.call(Method::POST, &format!("/v1/{path}"), &body).await;
        assert!(
            refusal["error"]["message"].as_str().is_some_and(|it| it.contains(cause)),
            "{refusal}"
        );
    }
    assert_eq!(firm.status_when(|_| true).await["accounts"]["desk"]["sub_accounts"], 1);
    for id in ["a", "b"] {
        assert_eq!(firm.pay(id, 9).await["status"], "saved");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_million_fit_in_memory_and_pass_to_a_standby_with_their_tokens() {
    const COUNT: u32 = 1_000_000;
    let (firm, (url, target)) = (Firm::start(FUNDS).await, fixed_url().await);
    for first in (1..=COUNT).step_by(10_000) {
        open(&firm, first..first + 10_000).await;
    }
    let token = firm
        .call(Method::POST, &format!("/v1/sub-accounts/{COUNT}/token"), &json!({ "scope": "read" }))
        .await;
    firm.crash().await;
    target.send_replace(firm.url.lock().unwrap().clone());
    let mut config = firm.config.clone();
    config["partner"] = json!({ "url": url, "token_file": "../token" });
    let standby = firm.serve("second", &config, init).await;
    let last = format!("/v1/sub-accounts/{COUNT}");
    standby.until(Method::GET, &last, &Value::Null, |it| it["token_scope"] == "read").await;
    for wallet in [&*firm, &standby] {
        assert_eq!(wallet.status_when(|_| true).await["accounts"]["desk"]["sub_accounts"], COUNT);
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", wallet.process.pid().unwrap()))
                .unwrap();
        let peak_kib = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
        assert!(peak_kib.parse::<u64>().unwrap() < 1 << 20, "{status}");
    }
    firm.process.kill();
    standby.status_when(|it| it["role"] == "paying").await;
    let own = checker(&standby, text(&token["token"]));
    assert_eq!(own.call("/v1/sub-accounts/{sub}", &last, &Value::Null).await["sub"], COUNT);
}

/// Opens sub-account 7 with money in it, and makes its token.
pub async fn customer(firm: &Firm) -> Value {
    open(firm, [7]).await;
    firm.net.pay(member(0), Output::new(50, firm.account.sub_account(7))).await.unwrap();
    firm.call(Method::POST, "/v1/sub-accounts/7/token", &json!({ "scope": "pay" })).await
}

pub async fn remove_token(wallet: &Service) {
    let path = "/v1/sub-accounts/7/token";
    wallet.until(Method::DELETE, path, &Value::Null, |it| it["sub"] == 7).await;
}

/// Another wallet, which has the first one's sub-accounts and tokens.
pub async fn with_copied_list(firm: &Firm, name: &str) -> Service {
    let copy = |home: &std::path::Path| {
        init(home);
        let list = "journal/sub-accounts";
        std::fs::copy(firm.home.join(list), home.join(list)).unwrap();
    };
    firm.serve(name, &firm.config, copy).await
}

pub async fn assert_is_refused(wallet: &Service, made: &Value) {
    wallet.status_when(|it| it["role"] == "paying").await;
    let (token, id) = (text(&made["token"]), format!("{}1", text(&made["id_prefix"])));
    let (api, order) = (checker(wallet, token), wallet.order(&id, 5));
    for (method, path) in [(Method::POST, "/v1/payments"), (Method::GET, "/v1/statement")] {
        let reply = api.send(method, path, token, order.to_string()).await;
        api.assert_error(reply, (401, "unauthorized"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_token_that_was_taken_away_does_not_work_at_a_standby_that_missed_it() {
    let firm = Firm::start(FUNDS).await;
    let (made, mut config) = (customer(&firm).await, firm.config.clone());
    let (url, target) = fixed_url().await;
    target.send_replace(firm.url.lock().unwrap().clone());
    config["partner"] = json!({ "url": url, "token_file": "../token" });
    let standby = firm.serve("second", &config, init).await;
    let has_it = |it: &Value| it["token_scope"] == "pay";
    standby.until(Method::GET, "/v1/sub-accounts/7", &Value::Null, has_it).await;
    standby.process.kill();
    remove_token(&firm).await;
    target.send_replace(super::firm::dead_url().await);
    firm.process.kill();
    standby.crash().await;
    assert_is_refused(&standby, &made).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_token_that_was_replaced_does_not_come_back_with_a_backup() {
    let firm = Firm::start(FUNDS).await;
    let (made, list) = (customer(&firm).await, firm.home.join("journal/sub-accounts"));
    let (backup, scope) = (std::fs::read(&list).unwrap(), json!({ "scope": "read" }));
    firm.until(Method::POST, "/v1/sub-accounts/7/token", &scope, |it| it["token"].is_string())
        .await;
    firm.process.kill();
    // A journal that has read none of the book, as the oldest backup would be.
    let restore = |home: &std::path::Path| {
        init(home);
        std::fs::write(home.join("journal/sub-accounts"), backup).unwrap();
    };
    assert_is_refused(&firm.serve("restored", &firm.config, restore).await, &made).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_token_is_taken_away_by_a_wallet_that_never_saw_it() {
    let firm = Firm::start(FUNDS).await;
    let made = customer(&firm).await;
    firm.process.kill();
    let other = firm.serve("second", &firm.config, init).await;
    open(&other, [7]).await;
    remove_token(&other).await;
    other.process.kill();
    firm.crash().await;
    assert_is_refused(&firm, &made).await;
    assert!(
        firm.call(Method::GET, "/v1/sub-accounts/7", &Value::Null).await["token_scope"].is_null()
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_two_wallets_that_never_meet_each_replaces_the_others_token_at_once() {
    let firm = Firm::start(FUNDS).await;
    let (mut made, other) = (customer(&firm).await, firm.serve("second", &firm.config, init).await);
    open(&other, [7]).await;
    let (path, scope) = ("/v1/sub-accounts/7/token", json!({ "scope": "pay" }));
    for (maker, replacer) in [(&*firm, &other), (&other, &*firm)].repeat(3) {
        let own = checker(maker, text(&made["token"]));
        assert_eq!(own.call("/v1/statement", "/v1/statement", &Value::Null).await["balance"], "50");
        let new = replacer.until(Method::POST, path, &scope, |it| it["token"].is_string()).await;
        assert_is_refused(maker, &std::mem::replace(&mut made, new)).await;
    }
    // No caller can write such an id.
    let listed = firm.call(Method::GET, "/v1/payments", &Value::Null).await;
    let path = format!("/v1/payments/{}/cancel", text(&listed["payments"][0]["id"]));
    assert_eq!(firm.call(Method::POST, &path, &Value::Null).await["error"]["code"], "bad_request");
}

#[tokio::test]
async fn sub_accounts_that_are_listed_together_each_pay_just_what_they_have() {
    let firm = Firm::start(FUNDS).await;
    firm.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": Vec::from_iter(1..=300) })).await;
    let statuses = async |payments: Vec<Value>| {
        let all = |it: &Value| it["payments"].as_array().cloned().unwrap_or(vec![Value::Null]);
        let are_final = |it: &Value| all(it).iter().all(|it| it["final"] == true);
        let body = json!({ "payments": payments });
        let reply = firm.until(Method::POST, "/v1/batches", &body, are_final).await;
        Vec::from_iter(all(&reply).iter().map(|it| text(&it["status"]).to_owned()))
    };
    // Each gets its own number, and the 40th in too many entries for a shared list.
    let gifts = (1..=300).filter(|sub| *sub != 40).map(|sub| (sub, sub)).chain([(40, 1); 40]);
    let gift = |((sub, amount), number): ((u32, u32), u32)| {
        let to = firm.account.sub_account(sub);
        json!({ "id": format!("in-{number}"), "to": to, "amount": amount.to_string() })
    };
    assert_eq!(statuses(gifts.zip(0..).map(gift).collect()).await, ["saved"; 339]);
    let order = |sub: u32| {
        let mut order = firm.order(&format!("out-{sub}"), (sub + sub % 2).into());
        order["sub"] = json!(sub);
        order
    };
    assert_eq!(statuses((1..=300).map(order).collect()).await, ["failed", "saved"].repeat(150));
}
