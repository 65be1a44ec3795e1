//! `headwater wallet`, against real members.

mod agreement;
pub mod api;
mod balancers;
mod batches;
mod book_changes;
mod causes;
pub mod customers;
mod dead_streams;
mod deposits;
mod desk;
mod endless_orders;
pub mod feeds;
pub mod firm;
mod former_ids;
mod former_owners;
mod formers;
mod group_names;
mod hand_overs;
mod heads;
mod incoming;
mod joining;
mod journals;
mod keys;
mod lagging_gateways;
mod lapses;
mod late_readers;
mod late_token_changes;
mod leaving_members;
pub mod liar;
mod lies;
mod limits;
mod lists;
mod manifests;
mod mistakes;
mod names;
mod new_heads;
mod next_heads;
mod outages;
mod paging;
pub mod partners;
mod progress;
mod rates;
mod records;
mod removed_tokens;
mod rust_client;
mod scopes;
mod statement_ids;
mod stops;
mod sub_accounts;
mod thieves;
mod undated_orders;
mod volumes;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use headwater_client::wallet::Wallet;
use headwater_format::Output;
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::support::*;
use firm::{FUNDS, Firm};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retrying_callers_are_each_paid_once_or_cancelled_through_crashes() {
    const TEAMS: usize = 24;
    const EACH: usize = 50;
    const CRASHES: usize = 8;
    let (firm, done) = (&Firm::start(FUNDS).await, &AtomicUsize::new(0));
    // Two callers send each payment, and a third cancels every fifth.
    let team = async |team: usize| {
        let mut saved = Vec::new();
        for number in 0..EACH {
            let id = format!("invoice-{team}-{number}");
            let cancelling = async {
                if number % 5 == 0 {
                    tokio::time::sleep(Duration::from_millis(team as u64 / 2)).await;
                    firm.cancel(&id).await;
                }
            };
            let (first, second, ()) = tokio::join!(firm.pay(&id, 3), firm.pay(&id, 3), cancelling);
            assert_eq!(first, second);
            match text(&first["status"]) {
                "saved" => saved.push((id, first["transfer"].clone())),
                other => assert_eq!((other, number % 5), ("cancelled", 0), "{first}"),
            }
            done.fetch_add(1, Relaxed);
        }
        saved
    };
    let crashing = async {
        for crash in 1..=CRASHES {
            while done.load(Relaxed) < crash * TEAMS * EACH / (CRASHES + 1) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            firm.crash().await;
        }
    };
    let (saved, ()) = tokio::join!(join_all((0..TEAMS).map(team)), crashing);
    let saved: BTreeMap<_, _> = saved.into_iter().flatten().collect();

    firm.crash().await;
    for (id, transfer) in saved.iter().step_by(20) {
        assert_eq!(firm.pay(id, 3).await["transfer"], *transfer);
    }
    assert_eq!(firm.received().await, saved);
    let left = (FUNDS - 3 * saved.len() as u64).to_string();
    firm.status_when(|it| it["accounts"]["desk"]["available"] == *left && it["pending"] == 0).await;
}

#[tokio::test]
async fn payments_outlast_a_wiped_member_and_fail_only_once_the_head_has_settled() {
    let firm = Firm::start(FUNDS).await;
    let (net, other) = (&firm.net, firm.net.plan().member(member(1)).api_url());
    assert_eq!(firm.pay("before", 1).await["status"], "saved");
    net.member(member(0)).kill();
    std::fs::remove_dir_all(net.data_folder(member(0))).unwrap();
    for id in ["during", "regretted"] {
        assert_eq!(firm.submit(id, 1).await["status"], "pending");
    }
    firm.status_when(|it| it["member"] == *other && it["accounts"]["desk"]["queued"] == 0).await;
    assert_eq!(firm.cancel("regretted").await["status"], "pending");
    firm.crash().await;
    net.member(member(0)).start().unwrap();
    assert_eq!(firm.pay("during", 1).await["status"], "saved");
    let is_paid = firm.pay("regretted", 1).await["status"] == "saved";
    let received = firm.received().await;
    assert_eq!(
        (received.contains_key("regretted"), received.len()),
        (is_paid, 2 + usize::from(is_paid))
    );

    let head = net.plan().manifests[0].head_id();
    for index in [0, 1] {
        net.client(member(index)).unwrap().end(head).await.unwrap();
    }
    firm.status_when(|it| it["condition"] == "closing" || it["condition"] == "settled").await;
    let late = firm.pay_old("late", 1).await;
    assert_eq!((text(&late["status"]), text(&late["code"])), ("failed", "head_settled"));
    firm.crash().await;
    let has_status = |it: &Value| it["status"].is_string();
    assert_eq!(firm.until(Method::GET, "/v1/payments/late", &Value::Null, has_status).await, late);
}

#[tokio::test]
async fn a_balance_shows_new_money_while_an_order_is_pending() {
    let firm = Firm::start(100).await;
    assert_eq!(firm.pay("first", 10).await["status"], "saved");
    let mut early = firm.order("early", 1);
    early["created_at"] = json!(Time(Time::now().0 + 59_000));
    assert_eq!(
        firm.call(Method::POST, "/v1/payments?wait_ms=0", &early).await["status"],
        "pending"
    );
    feeds::pay_in(&firm, firm.account, "new").await;
    let available = |it: &Value| it["accounts"]["desk"]["available"].clone();
    let status = firm.status_when(|it| available(it) != "90").await;
    assert_eq!((available(&status), &status["pending"]), (json!("97"), &json!(1)));
}

#[tokio::test]
async fn the_wallet_finds_new_money_merges_it_and_notices_another_spender() {
    let firm = Firm::start(10).await;
    let (net, head) = (&firm.net, firm.net.client(member(0)).unwrap());
    assert_eq!(firm.pay("early", 1400).await["code"], "insufficient_funds");
    let (key, deadline) =
        (&net.plan().member(member(0)).funds_key, Instant::now() + Duration::from_secs(120));
    let funder = Wallet::new(head.clone(), key.clone(), net.address(member(0))).unwrap();
    for _ in 0..10 {
        let crumbs = funder
            .prepare_with_change(vec![Output::new(1, firm.account); 150], deadline)
            .await
            .unwrap();
        net.save(member(0), &crumbs).await.unwrap();
    }
    assert_eq!(firm.pay("early", 1400).await["status"], "failed", "an ending is for good");
    assert_eq!(firm.pay("large", 1400).await["status"], "saved");
    let status = firm.status_when(|it| it["accounts"]["desk"]["available"] == "110").await;
    assert!(status["merges"].as_u64() > Some(0) && status["conflicts"] == 0, "{status}");

    // The owner's key moves everything to a new entry, behind the wallet's back.
    let owner = Wallet::new(head, key.clone(), firm.account).unwrap();
    let sweep =
        owner.prepare_with_change(vec![Output::new(110, firm.account)], deadline).await.unwrap();
    net.save(member(0), &sweep).await.unwrap();
    assert_eq!(firm.pay("all", 110).await["status"], "saved");
    assert_eq!(firm.received().await.into_keys().collect::<Vec<_>>(), ["all", "large"]);
}

#[tokio::test]
async fn an_empty_wallet_ends_ids_at_once_and_pays_when_money_comes() {
    let firm = Firm::start(0).await;
    assert_eq!(firm.pay("early", 5).await["code"], "insufficient_funds");
    firm.cancel("regretted").await;
    assert_eq!(firm.pay("regretted", 5).await["status"], "cancelled");
    for id in ["a", "b"] {
        firm.net.pay(member(0), Output::new(5, firm.account)).await.unwrap();
        assert_eq!(firm.pay(id, 5).await["status"], "saved");
    }
}

#[tokio::test]
async fn a_withdrawal_is_final_only_once_the_ledger_has_paid_it_for_good() {
    let firm = Firm::start(FUNDS).await;
    let (ledger, admin) = (firm.net.ledger_client(), firm.net.ledger_admin().unwrap());
    let order = json!({ "id": "w", "amount": "70" });
    let is_numbered = |it: &Value| it["payout"]["number"] == 0;
    // Blocks come a second apart, and finality takes ten.
    admin.set_block_ms(1000).await.unwrap();
    let saved = firm.until(Method::POST, "/v1/withdrawals?wait_ms=100", &order, is_numbered).await;
    let entry = text(&saved["payout"]["entry"]).parse().unwrap();
    let is_final_on_ledger = async || {
        let paid = ledger.entry(entry).await.unwrap();
        let final_height = ledger.info().await.unwrap().final_height;
        paid.is_some_and(|paid| paid.entry.amount == 70 && paid.height <= final_height)
    };
    assert_eq!(saved["status"], "saved");
    let is_called_paid = saved["final"] == true || text(&saved["message"]).starts_with("paid");
    assert!(!is_called_paid || is_final_on_ledger().await, "{saved}");

    admin.set_block_ms(200).await.unwrap();
    firm.crash().await;
    let is_final = |it: &Value| it["final"] == true;
    let paid = firm.until(Method::GET, "/v1/payments/w", &Value::Null, is_final).await;
    assert!(is_final_on_ledger().await, "{paid}");
    assert_eq!((&paid["transfer"], &paid["payout"]["final"]), (&saved["transfer"], &json!(true)));
}

#[tokio::test]
async fn a_balance_that_the_wallet_cannot_learn_is_null_and_has_no_sample() {
    let firm = Firm::start(FUNDS).await;
    firm.status_when(|it| it["accounts"]["desk"]["available"] == *FUNDS.to_string()).await;
    firm.net.members().for_each(|(_, process)| process.kill());
    firm.crash().await;
    let desk = firm.status_when(|_| true).await["accounts"]["desk"].take();
    assert!(desk["available"].is_null() && desk["free_entries"].is_null(), "{desk}");
    let url = format!("{}/metrics", firm.url.lock().unwrap());
    let http = headwater_http::client_builder(&url, None).unwrap().build().unwrap();
    let metrics = http.get(url).bearer_auth(&firm.token).send().await.unwrap().text().await;
    assert!(!metrics.unwrap().contains("headwater_wallet_available{"));
}

#[tokio::test]
async fn a_theft_is_counted_although_the_wallet_never_tries_those_entries() {
    let firm = Firm::start(FUNDS).await;
    assert_eq!(firm.pay("rent", 5).await["status"], "saved");
    let key = headwater_files::read_key(&firm.folder.path().join("desk.key")).unwrap();
    let steal = async |from| {
        let loot = Output::new(70, from);
        firm.net.pay(member(0), loot).await.unwrap();
        let head = firm.net.client(member(0)).unwrap();
        let thief = Wallet::new(head, key.clone(), from).unwrap();
        let deadline = Instant::now() + Duration::from_secs(120);
        let outputs = vec![Output::new(70, firm.payee)];
        let theft = thief.prepare_with_change(outputs, deadline).await.unwrap();
        firm.net.save(member(0), &theft).await.unwrap();
    };
    steal(firm.account).await;
    steal(firm.account.sub_account(7)).await;
    firm.status_when(|it| it["conflicts"] == 2).await;
}
