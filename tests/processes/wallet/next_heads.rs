//! A wallet goes on in the next head.

use std::path::Path;

use headwater_client::api::Condition;
use headwater_devnet::{MemberId, Spec};
use headwater_format::Output;
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm, Service, init};
use super::sub_accounts::{assert_is_refused, customer, remove_token, with_copied_list};
use crate::support::*;

pub const NEXT: MemberId = MemberId { head: 1, member: 0 };

/// Has paid "wage" in its first head, and is stopped. The configuration is for the next head.
pub async fn firm_of_two_heads() -> (Firm, Value, Value) {
    let mut firm = Firm::prepare_in(Spec { heads: vec![2, 2], ..spec(2) }, FUNDS).await;
    firm.config["members"].as_array_mut().unwrap().pop();
    let (firm, file) = (firm.started().await, |net: &Net, name| net.folder(NEXT).join(name));
    firm.net.pay(NEXT, Output::new(FUNDS, firm.account)).await.unwrap();
    let (paid, mut config) = (firm.pay("wage", 250).await, firm.config.clone());
    config["manifest"] = json!(file(&firm.net, "manifest.json"));
    let url = firm.net.plan().member(NEXT).api_url();
    config["members"] = json!([{ "url": url, "token_file": file(&firm.net, "token") }]);
    (firm, config, paid)
}

pub async fn settle(firm: &Firm) {
    firm.end().await;
    firm.net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
}

async fn paid_in_next_head(firm: &Firm) -> u64 {
    firm.net.client(NEXT).unwrap().balance(&firm.payee).await.unwrap().amount
}

#[tokio::test]
async fn a_resend_pays_nothing_again_and_a_failed_order_stays_failed() {
    let (firm, config, paid) = firm_of_two_heads().await;
    firm.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [7] })).await;
    firm.process.stop().await.unwrap();
    let home = firm.folder.path().join("early");
    std::fs::create_dir(&home).unwrap();
    std::fs::write(home.join("wallet.toml"), toml::to_string(&config).unwrap()).unwrap();
    assert_fails(&home, "wallet init", "add --after");
    assert_fails(&home, "wallet init --after ../first/journal", "no final settlement");
    assert_fails(&home, "wallet init --after ../first", "neither a journal nor an archive");

    settle(&firm).await;
    firm.crash().await;
    assert_eq!(firm.pay_old("late", 7).await["code"], "head_settled");
    firm.process.stop().await.unwrap();
    let after = |home: &Path| _ = run(home, "wallet init --after ../first/journal");
    let wallet = firm.serve("next", &config, after).await;
    let again = wallet.pay("wage", 250).await;
    assert_eq!((&again["transfer"], &again["earlier_head"]), (&paid["transfer"], &paid["head"]));
    assert_eq!(wallet.pay("late", 7).await["code"], "head_settled");
    pay_anew(&wallet, "new").await;
    assert_eq!(wallet.status_when(|_| true).await["accounts"]["desk"]["sub_accounts"], 1);
    wallet.process.stop().await.unwrap();

    // A journal that lacks the earlier head cannot know what was paid there.
    let bare = firm.serve("bare", &config, |home| _ = run(home, "wallet init")).await;
    let is_refused = |it: &Value| it["error"]["code"] == "pruned";
    bare.until(Method::POST, "/v1/payments", &bare.order("wage", 250), is_refused).await;
    assert_eq!(paid_in_next_head(&firm).await, 7);
}

#[tokio::test]
async fn an_archive_stands_in_for_a_lost_journal() {
    let (firm, config, paid) = firm_of_two_heads().await;
    firm.process.stop().await.unwrap();
    let (url, archive) =
        (firm.net.plan().member(member(0)).api_url(), firm.folder.path().join("archive"));
    let save = format!("archive save {} --url {url} --token-file token", archive.display());
    run(&firm.net.folder(member(0)), &save);
    settle(&firm).await;
    let after = |home: &Path| {
        assert_fails(home, "wallet init --after ../archive", "archive save");
        run(
            &firm.net.folder(member(0)),
            &format!("{save} --ledger {}", firm.net.plan().ledger_url()),
        );
        run(home, "wallet init --after ../archive --credited desk");
    };
    let wallet = firm.serve("next", &config, after).await;
    assert_eq!(wallet.pay("wage", 250).await["transfer"], paid["transfer"]);
    pay_anew(&wallet, "new").await;

    wallet.process.stop().await.unwrap();
    std::fs::remove_dir_all(firm.folder.path().join("next/journal/cache")).unwrap();
    wallet.crash().await;
    assert_eq!(wallet.pay("wage", 250).await["transfer"], paid["transfer"]);
    assert_eq!(send_dated(&wallet, "undated", None).await["error"]["code"], "pruned");
    assert_eq!(paid_in_next_head(&firm).await, 7);
}

#[tokio::test]
async fn an_archive_that_gives_read_errors_for_a_while_is_read_with_no_restart() {
    let (firm, config, paid) = firm_of_two_heads().await;
    firm.process.stop().await.unwrap();
    settle(&firm).await;
    let archive = firm.folder.path().join("archive");
    firm.run_in(0, &format!("archive save {}", archive.display())).unwrap();
    let (manifest, aside) = (archive.join("manifest.json"), firm.folder.path().join("aside"));
    let after = |home: &Path| {
        run(home, "wallet init --after ../archive --credited desk");
        // So the wallet must read the archive itself. A link to itself gives errors even to root.
        std::fs::remove_dir_all(home.join("journal/cache")).unwrap();
        std::fs::rename(&manifest, &aside).unwrap();
        std::os::unix::fs::symlink(&manifest, &manifest).unwrap();
    };
    let wallet = firm.serve("next", &config, after).await;
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert_eq!(wallet.submit("wage", 250).await["error"]["code"], "not_ready");
    std::fs::rename(&aside, &manifest).unwrap();
    assert_eq!(wallet.pay("wage", 250).await["transfer"], paid["transfer"]);
}

#[tokio::test]
async fn a_journal_from_another_ledger_keeps_its_ids_and_doubts_the_rest() {
    let (firm, next) = (Firm::start(FUNDS).await, Firm::prepare(0).await);
    let paid = firm.pay("wage", 250).await;
    firm.process.stop().await.unwrap();
    next.net.pay(member(0), Output::new(FUNDS, firm.account)).await.unwrap();
    let mut config = next.config.clone();
    config["accounts"] = firm.config["accounts"].clone();
    let after = |home: &Path| {
        let init = "wallet init --after ../first/journal --credited desk";
        assert_fails(home, init, "--other-ledger");
        firm.keep_first_key(&next, 0);
        run(home, &format!("{init} --other-ledger"));
    };
    let wallet = firm.serve("next", &config, after).await;
    let mut order = firm.order("wage", 250);
    let again = wallet.until(Method::POST, "/v1/payments", &order, |it| it["final"] == true).await;
    assert_eq!(again["transfer"], paid["transfer"]);
    order["id"] = json!("water");
    wallet.until(Method::POST, "/v1/payments", &order, |it| it["error"]["code"] == "pruned").await;
    let status = wallet.status_when(|it| it["role"] == "paying").await;
    let Time(until_ms) = text(&status["history_gone_until"]).parse().unwrap();
    order["created_at"] = json!(Time(until_ms + 1));
    wallet.until(Method::POST, "/v1/payments", &order, |it| it["status"] == "saved").await;
}

#[tokio::test]
async fn a_book_that_a_command_has_begun_does_not_excuse_the_service_from_naming_its_past() {
    let (firm, config, _) = firm_of_two_heads().await;
    let (folder, next) = (firm.folder.path(), firm.net.folder(NEXT));
    let (url, from) = (firm.net.plan().member(NEXT).api_url(), firm.account);
    let (key, journal) = (folder.join("desk.key"), folder.join("j"));
    let payer = format!("--from {from} --key {} --journal {}", key.display(), journal.display());
    let node = format!("--url {url} --token-file token --manifest manifest.json");
    run(&next, &format!("pay {} 1 --id float {payer} {node}", firm.payee));
    let home = folder.join("next");
    std::fs::create_dir(&home).unwrap();
    std::fs::write(home.join("wallet.toml"), toml::to_string(&config).unwrap()).unwrap();
    assert_fails(&home, "wallet init", "add --after");
}

#[tokio::test]
async fn a_changed_key_makes_no_new_account_in_the_next_head() {
    let (firm, mut config, _) = firm_of_two_heads().await;
    firm.process.stop().await.unwrap();
    firm.change_key();
    settle(&firm).await;
    config["accounts"]["desk"]["key"] = json!("../new.key");
    let home = firm.folder.path().join("next");
    std::fs::create_dir(&home).unwrap();
    std::fs::write(home.join("wallet.toml"), toml::to_string(&config).unwrap()).unwrap();
    assert_fails(&home, "wallet init --after ../first/journal", &firm.account.to_string());
}

#[tokio::test]
async fn asking_about_an_unknown_id_gets_no_ending_that_the_next_head_would_not_keep() {
    let (firm, config, _) = firm_of_two_heads().await;
    settle(&firm).await;
    assert_eq!(firm.pay_old("late", 7).await["code"], "head_settled");
    let asked = firm.call(Method::GET, "/v1/payments/asked", &Value::Null).await;
    firm.process.stop().await.unwrap();
    let after = |home: &Path| _ = run(home, "wallet init --after ../first/journal");
    let wallet = firm.serve("next", &config, after).await;
    pay_anew(&wallet, "asked").await;
    assert_eq!(asked["error"]["code"], "not_found", "{asked}");
}

/// Sends it until the wallet has a last word, or says that it will have none.
pub async fn send_dated(wallet: &Service, id: &str, created_at: Option<Time>) -> Value {
    let mut order = wallet.order(id, 7);
    order["created_at"] = json!(created_at);
    let is_over =
        |it: &Value| it["final"] == true || is_sent_on(it) || it["error"]["code"] == "pruned";
    wallet.until(Method::POST, "/v1/payments", &order, is_over).await
}

async fn pay_anew(wallet: &Service, id: &str) {
    assert_eq!(send_dated(wallet, id, Some(Time::now())).await["status"], "saved");
}

pub fn is_sent_on(reply: &Value) -> bool {
    reply["error"]["message"].as_str().is_some_and(|it| it.contains("the next head"))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_order_that_failed_only_at_another_wallet_is_not_paid_in_the_next_head() {
    let ((firm, config, _), before) = (firm_of_two_heads().await, Some(Time::now()));
    let other = firm.serve("second", &firm.config, init).await;
    settle(&firm).await;
    assert_eq!(firm.pay_old("late", 7).await["code"], "head_settled");
    assert_eq!(send_dated(&other, "dated", before).await["code"], "head_settled");
    let mut named = other.order("named", 7);
    named["to"] = json!(firm.payee.named(firm.net.plan().manifests[0].head_id()));
    assert!(is_sent_on(&other.call(Method::POST, "/v1/payments", &named).await));
    let since = Some(Time::now());
    let newer = send_dated(&other, "newer", since).await;
    firm.process.stop().await.unwrap();

    let after = |home: &Path| _ = run(home, "wallet init --after ../first/journal");
    let next = firm.serve("next", &config, after).await;
    assert_eq!(send_dated(&next, "dated", before).await["code"], "head_settled");
    assert_eq!(
        next.call(Method::POST, "/v1/payments", &named).await["error"]["code"],
        "bad_request"
    );
    assert_eq!(paid_in_next_head(&firm).await, 0);
    assert!(is_sent_on(&newer), "it got an ending that the next head cannot know: {newer}");
    assert_eq!(send_dated(&next, "newer", since).await["status"], "saved");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_journal_that_is_given_counts_and_nothing_is_paid_that_one_fails_later() {
    let (firm, config, paid) = firm_of_two_heads().await;
    let other = firm.serve("second", &firm.config, init).await;
    firm.serve("behind", &firm.config, init).await.process.stop().await.unwrap();
    other.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [7] })).await;
    settle(&firm).await;
    for (wallet, id) in [(&*firm, "here"), (&other, "there")] {
        assert_eq!(wallet.pay_old(id, 7).await["code"], "head_settled");
        wallet.process.stop().await.unwrap();
    }
    let all = ["first", "second", "behind"].map(|it| format!(" --after ../{it}/journal")).concat();
    let after = |home: &Path| _ = run(home, &format!("wallet init{all}"));
    let next = firm.serve("next", &config, after).await;
    for id in ["here", "there"] {
        assert_eq!(next.pay(id, 7).await["code"], "head_settled");
    }
    assert_eq!(next.pay("wage", 250).await["transfer"], paid["transfer"]);
    assert_eq!(next.status_when(|_| true).await["accounts"]["desk"]["sub_accounts"], 1);

    firm.crash().await;
    assert_eq!(firm.pay_old("later", 7).await["code"], "head_settled");
    assert_eq!(send_dated(&next, "later", None).await["error"]["code"], "pruned");
    pay_anew(&next, "new").await;
    assert_eq!(paid_in_next_head(&firm).await, 7);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_token_that_is_taken_away_after_the_settlement_works_nowhere() {
    let (firm, config, _) = firm_of_two_heads().await;
    let made = customer(&firm).await;
    let other = with_copied_list(&firm, "second").await;
    settle(&firm).await;
    for wallet in [&*firm, &other] {
        assert_eq!(wallet.pay_old("late", 7).await["code"], "head_settled");
    }
    remove_token(&other).await;
    assert_is_refused(&firm, &made).await;
    let (path, scope) = ("/v1/sub-accounts/7/token", json!({ "scope": "pay" }));
    assert!(is_sent_on(&firm.call(Method::POST, path, &scope).await));
    firm.process.stop().await.unwrap();
    let after = |home: &Path| _ = run(home, "wallet init --after ../first/journal");
    let next = firm.serve("next", &config, after).await;
    assert_is_refused(&next, &made).await;
    next.until(Method::POST, path, &scope, |it| it["token"].is_string()).await;
    assert_eq!(
        next.call(Method::GET, "/v1/sub-accounts/7", &Value::Null).await["token_scope"],
        "pay"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_order_with_no_date_and_no_head_stays_failed_without_its_journal() {
    let ((firm, config, _), before) = (firm_of_two_heads().await, Some(Time::now()));
    let other = firm.serve("second", &firm.config, init).await;
    settle(&firm).await;
    assert_eq!(firm.pay_old("late", 7).await["code"], "head_settled");
    assert_eq!(other.pay_old("elsewhere", 7).await["code"], "head_settled");
    firm.process.stop().await.unwrap();
    let after = |home: &Path| _ = run(home, "wallet init --after ../first/journal");
    let next = firm.serve("next", &config, after).await;
    for id in ["elsewhere", "new"] {
        let error = &send_dated(&next, id, None).await["error"];
        assert_eq!(error["code"], "pruned");
        assert!(text(&error["message"]).contains("as `created_at`"), "{error}");
    }
    assert_eq!(send_dated(&next, "elsewhere", before).await["code"], "head_settled");
    assert_eq!(paid_in_next_head(&firm).await, 0);
    pay_anew(&next, "new").await;
    assert_eq!(paid_in_next_head(&firm).await, 7);
}
