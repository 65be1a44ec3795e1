//! What must not keep a wallet or a command from paying.

use std::collections::HashMap;
use std::path::Path;

use anyhow::Context;
use axum::{Router, http::Uri};
use headwater_devnet::{Signal, wait_for};
use headwater_format::Output;
use headwater_http::Token;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::task::block_in_place;

use super::desk::Desk;
use super::firm::{FUNDS, Firm, dead_url};
use super::liar::{Liar, Lie};
use super::lies::{command, firm_with_liar};
use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_listing_of_more_money_than_there_is_only_costs_its_member_the_wallet() {
    let (firm, liar) = firm_with_liar().await;
    firm.net.pay(member(0), Output::new(1, firm.account)).await.unwrap();
    liar.tell(Lie::Inflates);
    let firm = firm.started().await;
    assert_eq!(firm.pay("rent", 7).await["status"], "saved");
}

fn add_strays(folder: &Path) {
    let inside = folder.read_dir().unwrap().map(|it| it.unwrap().path());
    inside.filter(|it| it.is_dir()).for_each(|it| add_strays(&it));
    std::fs::create_dir(folder.join("@eaDir")).unwrap();
}

#[tokio::test]
async fn strays_in_the_cache_cost_nothing_and_what_the_store_cannot_open_is_set_aside() {
    let firm = Firm::start(FUNDS).await;
    let paid = firm.pay("rent", 7).await;
    firm.crash_and(|home| add_strays(&home.join("journal"))).await;
    assert_eq!(firm.pay("rent", 7).await, paid);
    assert_eq!(firm.status_when(|_| true).await["journal_damage"], json!([]));

    firm.crash_and(|home| std::fs::remove_file(home.join("journal/cache/rows/contents")).unwrap())
        .await;
    assert_eq!(firm.pay("rent", 7).await, paid);
    assert_ne!(firm.status_when(|_| true).await["journal_damage"], json!([]));
}

#[tokio::test]
async fn a_wallet_needs_the_ledger_in_its_file() {
    let mut firm = Firm::prepare(0).await;
    firm.config.as_object_mut().unwrap().remove("ledger");
    let home = firm.folder.path().join("home");
    std::fs::create_dir(&home).unwrap();
    std::fs::write(home.join("wallet.toml"), toml::to_string(&firm.config).unwrap()).unwrap();
    assert_fails(&home, "wallet init", "`ledger`");
}

#[tokio::test]
async fn a_batch_that_is_sent_again_gets_past_its_rate_limit() {
    let mut firm = Firm::prepare(FUNDS).await;
    firm.config["api"]["tokens"][0]["transfers_per_s"] = json!(20);
    let firm = firm.started().await;
    let orders: Vec<_> = (0..50).map(|it| firm.order(&format!("wage-{it}"), 1)).collect();
    let is_paid = |it: &Value| {
        it["payments"].as_array().is_some_and(|all| all.iter().all(|it| it["status"] == "saved"))
    };
    firm.until(Method::POST, "/v1/batches", &json!({ "payments": orders }), is_paid).await;
    assert_eq!(firm.received().await.len(), 50);
}

#[tokio::test]
async fn a_reload_reads_the_members_tokens_again() {
    let mut firm = Firm::prepare(FUNDS).await;
    let token = firm.folder.path().join("member.token");
    Token::create(&token).unwrap();
    firm.config["members"].as_array_mut().unwrap().pop();
    firm.config["members"][0]["token_file"] = json!(token);
    let firm = firm.started().await;
    wait_for_log(&firm.process, "cannot use this member").await;
    std::fs::copy(firm.net.folder(member(0)).join("token"), token).unwrap();
    firm.process.signal(Signal::HUP);
    assert_eq!(firm.pay("rent", 7).await["status"], "saved");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_several_urls_one_that_answers_and_does_not_save_is_left() {
    let mut firm = Firm::prepare(FUNDS).await;
    let (stuck, sound) =
        (Liar::start(&firm.net).await, firm.net.plan().member(member(0)).api_url());
    stuck.tell(Lie::IsCutOff);
    let both = format!("{},{sound}", stuck.url);
    firm.config["members"].as_array_mut().unwrap().pop();
    firm.config["members"][0]["url"] = json!(both);
    let firm = firm.started().await;
    assert_eq!(firm.pay("rent", 7).await["status"], "saved");

    let mut desk = Desk::new(&firm.net, firm.folder.path());
    desk.node = desk.node.replace(&sound, &both);
    desk.account("own", 10).await;
    block_in_place(|| desk.run(&format!("pay {} 3 --id a --key own.key", firm.payee))).unwrap();
}

#[tokio::test]
async fn a_commands_time_out_covers_its_first_request() {
    let firm = Firm::prepare(0).await;
    let desk = Desk::new(&firm.net, firm.folder.path());
    let own = desk.account("own", 10).await;
    firm.net.member(member(0)).pause();
    for command in ["withdraw 1".into(), format!("rekey {own} --no-key")] {
        desk.fails(&format!("{command} --key own.key --timeout 2"), "not answered for 2 s");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commands_time_out_covers_a_dead_read_though_the_member_answers_others() {
    let (firm, liar) = firm_with_liar().await;
    liar.tell(Lie::HangsOnEntries);
    let failure = command(&firm, &liar, "withdraw 1 --timeout 2").unwrap_err();
    assert!(failure.contains("not answered for 2 s"), "{failure}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_withdrawals_rerun_leaves_a_node_that_lacks_its_round() {
    let (firm, behind) = firm_with_liar().await;
    let mut desk = Desk::new(&firm.net, firm.folder.path());
    desk.account("own", 10).await;
    let withdraw = "withdraw 3 --id a --no-wait --key own.key";
    let first = desk.run(withdraw).unwrap();
    behind.tell(Lie::HasNoRounds);
    desk.node = desk.node.replace("--url ", &format!("--url {},", behind.url));
    assert_eq!(block_in_place(|| desk.run(withdraw)).unwrap()["id"], first["id"]);
}

/// Says for ever what the ledger says now of itself and of the head.
async fn stuck_ledger(net: &Net) -> String {
    let (ledger, mut replies) = (net.plan().ledger_url(), HashMap::new());
    let http = headwater_http::client_builder(&ledger, None).unwrap().build().unwrap();
    for path in ["info".into(), format!("heads/{}", net.plan().manifests[0].head_id())] {
        for uri in [format!("/v1/{path}"), format!("/v1/{path}?stamp=1")] {
            let reply = http.get(format!("{ledger}{uri}")).send().await.unwrap();
            replies.insert(uri, reply.error_for_status().unwrap().bytes().await.unwrap());
        }
    }
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let replay = async move |uri: Uri| replies[&uri.to_string()].clone();
    tokio::spawn(axum::serve(listener, Router::new().fallback(replay)).into_future());
    url
}

#[tokio::test]
async fn a_first_ledger_url_that_is_stuck_hides_no_settlement() {
    let mut firm = Firm::prepare(FUNDS).await;
    let (ledger, stuck) = (firm.net.plan().ledger_url(), stuck_ledger(&firm.net).await);
    firm.config["ledger"] = json!([stuck, ledger]);
    let (head, client) = (firm.net.plan().manifests[0].head_id(), firm.net.ledger_client());
    firm.end().await;
    let has_settled = || async { client.settled_header(head).await?.context("not yet") };
    wait_for(None, has_settled).await.unwrap();
    let firm = firm.started().await;
    assert_eq!(firm.pay_old("late", 1).await["code"], "head_settled");
}

#[tokio::test]
async fn a_reader_of_the_list_sees_each_id_that_fails_after_the_settlement() {
    let firm = Firm::start(FUNDS).await;
    firm.end().await;
    firm.status_when(|it| it["condition"] == "settled").await;
    let mut path = "/v1/payments".to_owned();
    for number in 0..12 {
        let failed = firm.pay_old(&format!("late-{number}"), 1).await;
        let page = firm.call(Method::GET, &path, &Value::Null).await;
        assert_eq!(page["payments"], json!([failed]));
        path = format!("/v1/payments?from={}", text(&page["next"]));
        if number == 5 {
            firm.crash().await;
        }
    }
}

#[tokio::test]
async fn a_reader_that_goes_to_and_fro_between_two_wallets_sees_what_each_has_failed() {
    let firm = Firm::start(FUNDS).await;
    firm.pay("paid", 1).await;
    let other = firm.serve("other", &firm.config, |home| _ = run(home, "wallet init")).await;
    other.pay("paid", 1).await;
    firm.end().await;
    let wallets = [&*firm, &other];
    for (wallet, ids) in wallets.into_iter().zip([["a", "both", "b"], ["c", "both", "d"]]) {
        wallet.status_when(|it| it["condition"] == "settled").await;
        for id in ids {
            assert_eq!(wallet.pay_old(id, 1).await["code"], "head_settled");
        }
    }
    let (mut from, mut seen) = (json!("0"), Vec::new());
    for wallet in wallets.into_iter().cycle().take(16) {
        let path = format!("/v1/payments?limit=1&from={}", text(&from));
        let mut page = wallet.call(Method::GET, &path, &Value::Null).await;
        if let Some(payments) = page["payments"].as_array() {
            seen.extend(payments.iter().map(|it| text(&it["id"]).to_owned()));
            from = page["next"].take();
        } else {
            seen.push(text(&page["error"]["code"]).into());
            from = page["error"]["resume_from"].take();
        }
    }
    seen.sort();
    assert_eq!(seen, ["a", "b", "both", "both", "c", "conflict", "d", "paid"]);
}

#[tokio::test]
async fn a_withdrawal_becomes_final_in_a_stall() {
    let firm = Firm::start(FUNDS).await;
    let (order, path) = (json!({ "id": "out", "amount": "7" }), "/v1/withdrawals?wait_ms=50");
    let admin = firm.net.ledger_admin().unwrap();
    admin.set_block_ms(1000).await.unwrap();
    let saved = firm.until(Method::POST, path, &order, |it| it["payout"]["number"] == 0).await;
    let is_paid = || async {
        let entry =
            firm.net.ledger_client().entry(text(&saved["payout"]["entry"]).parse()?).await?;
        anyhow::Context::context(entry, "it is in no block")
    };
    headwater_devnet::wait_for(None, is_paid).await.unwrap();
    firm.net.member(member(1)).kill();
    admin.set_block_ms(100).await.unwrap();
    firm.until(Method::POST, path, &order, |it| it["final"] == true).await;
}

#[tokio::test]
async fn cancellations_of_new_ids_count_towards_the_rate_limit() {
    let mut firm = Firm::prepare(FUNDS).await;
    firm.config["api"]["tokens"][0]["transfers_per_s"] = json!(1);
    let firm = firm.started().await;
    let cancel = async |number| firm.cancel(&format!("unused-{number}")).await;
    let replies = futures_util::future::join_all((0..200).map(cancel)).await;
    assert!(replies.iter().any(|it| it["error"]["code"] == "rate_limited"));
}

#[tokio::test]
async fn a_dead_ledger_hides_no_withdrawal_that_a_certificate_shows_paid() {
    let mut firm = Firm::prepare(FUNDS).await;
    firm.config["ledger"] = json!(dead_url().await);
    firm.config["members"][0]["own"] = json!(true);
    let (desk, own) = (Desk::new(&firm.net, firm.folder.path()), firm.account);
    let withdraw =
        |rest| desk.run(&format!("withdraw 7 --key desk.key --from {own} {rest}")).unwrap();
    assert_eq!(withdraw("--id paid")["final"], true);
    firm.net.ledger_admin().unwrap().set_block_ms(60_000).await.unwrap();
    withdraw("--id unpaid --no-wait");
    let firm = firm.started().await;
    firm.until(Method::GET, "/v1/payments/paid", &Value::Null, |it| it["final"] == true).await;
}
