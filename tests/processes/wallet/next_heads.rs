//! A wallet begins in the next head, and pays no id of the one before.

use headwater_devnet::wait_for;
use headwater_files::write_key;
use headwater_format::{Address, Output, SecretKey};
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm, Service, dead_url, init, persist};
use super::heads::{NEXT, firm_of_two_heads, is_sent_on, run_past_stalls, send_dated, settle};
use super::liar::{Liar, Lie};
use super::sub_accounts::{assert_is_refused, customer, remove_token, with_copied_list};
use crate::support::*;

async fn paid_in_next_head(firm: &Firm) -> u64 {
    let client = firm.net.client(NEXT).unwrap();
    persist(|| client.balance(&firm.payee)).await.amount
}

#[track_caller]
fn assert_init_fails(home: &std::path::Path, command: &str, with: &str) {
    let error = run_past_stalls(home, command).unwrap_err();
    assert!(error.contains(with), "`{command}` said {error:?}, without {with:?}");
}

async fn pay_anew(wallet: &Service, id: &str) {
    assert_eq!(send_dated(wallet, id, Some(Time(Time::now().0 + 1))).await["status"], "saved");
}

async fn assert_is_too_old(wallet: &Service, id: &str, created_at: Option<Time>) {
    let reply = send_dated(wallet, id, created_at).await;
    assert_eq!(reply["error"]["code"], "pruned", "{reply}");
}

/// What `pay --id wage` says in the next head.
fn pay_by_hand(firm: &Firm, (from, key): (Address, &str), more: &str) -> Result<Value, String> {
    let key = firm.folder.path().join(key);
    let payer = format!("--from {from} --key {}", key.display());
    firm.run_in(1, &format!("pay {} 7 --id wage {payer} {more}", firm.payee))
}

#[tokio::test]
async fn a_resend_pays_nothing_again_whatever_became_of_it_and_whichever_journal_is_lost() {
    let (firm, config, _) = firm_of_two_heads().await;
    let (home, before) = (firm.home_with("early", &config), Some(Time::now()));
    assert_init_fails(&home, "wallet init", "add --after-head");
    assert_init_fails(&home, &firm.init_after(), "no final payout");
    assert_init_fails(&home, "wallet init --first", "follows an earlier head");
    assert_eq!(send_dated(&firm, "rent", before).await["status"], "saved");
    settle(&firm).await;
    assert_eq!(send_dated(&firm, "late", before).await["code"], "head_settled");

    let wallet = firm.serve_next(&config).await;
    let bare =
        firm.serve("bare", &config, |home| _ = run_past_stalls(home, "wallet init").unwrap()).await;
    wallet.crash_and(|home| std::fs::remove_dir_all(home.join("journal/cache")).unwrap()).await;
    for wallet in [&wallet, &bare] {
        for (id, created_at) in [("wage", None), ("rent", before), ("late", before), ("late", None)]
        {
            assert_is_too_old(wallet, id, created_at).await;
        }
    }
    pay_anew(&wallet, "new").await;
    assert_eq!(paid_in_next_head(&firm).await, 7);
}

#[tokio::test]
async fn an_old_order_that_names_what_the_next_head_lacks_is_not_called_a_mistake() {
    let ((firm, config, _), before) = (firm_of_two_heads().await, Time::now());
    settle(&firm).await;
    let wallet = firm.serve_next(&config).await;
    pay_anew(&wallet, "new").await;
    let old_payee = json!(firm.payee.named(firm.head(0)));
    for (field, value) in [("to", old_payee), ("asset", json!("EUR")), ("account", json!("till"))] {
        for (date, code) in [(before, "pruned"), (Time::now(), "bad_request")] {
            let mut order = wallet.order("wage", 250);
            (order[field], order["created_at"]) = (value.clone(), json!(date));
            let batch = json!({ "payments": [order] });
            for (path, body) in [("/v1/payments", &order), ("/v1/batches", &batch)] {
                let reply = wallet.call(Method::POST, path, body).await;
                assert_eq!(reply["error"]["code"], code, "{order}: {reply}");
            }
        }
    }
}

#[tokio::test]
async fn no_command_pays_an_old_id_once_init_has_succeeded() {
    let ((firm, mut config, _), before) = (firm_of_two_heads().await, Time::now());
    let key = SecretKey::generate();
    write_key(&firm.folder.path().join("till.key"), &key).unwrap();
    let till = Address::new(firm.account.owner, Some(key.public()));
    firm.net.pay(NEXT, Output::new(FUNDS, till)).await.unwrap();
    config["accounts"]["till"] = json!({ "key": "../till.key", "owner": till.owner });
    firm.close(0).await;
    run_past_stalls(&firm.home_with("next", &config), &firm.init_after()).unwrap();
    for more in [String::new(), format!("--created-at {before}")] {
        let refusal = pay_by_hand(&firm, (firm.account, "desk.key"), &more).unwrap_err();
        assert!(refusal.contains("--created-at"), "{refusal}");
        pay_by_hand(&firm, (till, "till.key"), &more).unwrap_err();
    }
    assert_eq!(paid_in_next_head(&firm).await, 0);
}

#[tokio::test]
async fn a_row_that_has_failed_with_its_head_keeps_its_date_on_any_journal() {
    let ((firm, config, _), before) = (firm_of_two_heads().await, Time::now());
    let folder = firm.folder.path();
    std::fs::write(folder.join("wages.csv"), format!("id,to,amount\nbonus,{},7\n", firm.payee))
        .unwrap();
    let pay = |head, journal: &str, date: &str| {
        let (from, folder) = (firm.account, folder.display());
        let payer = format!("--from {from} --key {folder}/desk.key --journal {folder}/{journal}");
        firm.run_in(head, &format!("pay --csv {folder}/wages.csv {payer} {date}")).unwrap_err()
    };
    let dated = format!("--created-at {before}");
    settle(&firm).await;
    assert!(pay(0, "kept", &dated).contains("nothing was paid"));
    let wallet = firm.serve_next(&config).await;
    for (journal, refusal) in [("kept", "under a new id"), ("lost", "--created-at")] {
        for date in [&dated, ""] {
            let said = pay(1, journal, date);
            assert!(said.contains(refusal), "{said}");
        }
    }
    assert_is_too_old(&wallet, "bonus", Some(before)).await;
    assert_eq!(paid_in_next_head(&firm).await, 0);
}

#[tokio::test]
async fn an_account_that_is_added_later_pays_no_old_id() {
    let ((firm, mut config, _), before) = (firm_of_two_heads().await, Some(Time::now()));
    let desk = config["accounts"]["desk"].take();
    write_key(&firm.folder.path().join("till.key"), &SecretKey::generate()).unwrap();
    config["accounts"] = json!({ "till": { "key": "../till.key" } });
    settle(&firm).await;
    let wallet = firm.serve_next(&config).await;
    config["accounts"]["desk"] = desk;
    wallet.restart_with(&config).await;
    assert_fails(&wallet.home, &firm.init_after(), "without `accounts.desk`");
    let mut order = wallet.order("wage", 250);
    (order["account"], order["created_at"]) = (json!("desk"), json!(before));
    wallet.until(Method::POST, "/v1/payments", &order, |it| it["error"]["code"] == "pruned").await;
    assert_eq!(paid_in_next_head(&firm).await, 0);
}

#[tokio::test]
async fn an_init_that_has_not_dated_the_book_leaves_no_journal_that_starts() {
    let (firm, config, _) = firm_of_two_heads().await;
    firm.close(0).await;
    // Its member answers, and saves nothing.
    let absent = firm.net.member(headwater_devnet::MemberId { member: 1, ..NEXT });
    absent.kill();
    let home = firm.home_with("next", &config);
    let mut init = std::process::Command::new(BINARY);
    let mut init = init.args(firm.init_after().split(' ')).current_dir(&home).spawn().unwrap();
    let is_written = || async {
        anyhow::ensure!(home.join("journal/orders").exists());
        Ok(())
    };
    wait_for(None, is_written).await.unwrap();
    init.kill().unwrap();
    init.wait().unwrap();
    assert_fails(&home, "wallet serve --check", "did not finish");

    let mut unheard = config.clone();
    unheard["members"][0]["url"] = json!(dead_url().await);
    let unheard = firm.home_with("unheard", &unheard);
    assert_fails(&unheard, &firm.init_after(), "wait until a member answers");
    assert_fails(&unheard, "wallet serve --check", "there is no journal");
    for home in [&home, &unheard] {
        assert_fails(home, "wallet init --first", "follows an earlier head");
    }

    absent.start().unwrap();
    firm.net
        .wait_for_status(NEXT, |it| it.condition == headwater_client::api::Condition::Saving)
        .await;
    run_past_stalls(&home, &firm.init_after()).unwrap();
    run(&home, "wallet serve --check");
    pay_by_hand(&firm, (firm.account, "desk.key"), "").unwrap_err();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn init_dates_a_book_whose_first_links_a_member_calls_gone() {
    let ((firm, mut config, _), before) = (firm_of_two_heads().await, Time::now());
    firm.close(0).await;
    let key = firm.folder.path().join("desk.key");
    let payer = format!("--from {} --key {}", firm.account, key.display());
    firm.run_in(1, &format!("pay {} 1 --id float {payer}", firm.payee)).unwrap();
    let client = firm.net.client(NEXT).unwrap();
    let first_kept = firm.net.pay(NEXT, Output::new(1, firm.account)).await.unwrap();
    let liar = Liar::before(client).await;
    liar.tell(Lie::Pruned(first_kept));
    (config["members"][0]["url"], config["members"][0]["own"]) = (json!(liar.url), json!(false));
    let mut rekeyed = config.clone();
    firm.new_key("new");
    rekeyed["accounts"]["desk"] = json!({ "key": "../new.key", "address": firm.account });
    let (home, rekeyed) = (firm.home_with("next", &config), firm.home_with("rekeyed", &rekeyed));
    tokio::task::block_in_place(|| {
        assert_init_fails(&home, "wallet init", "add --after-head");
        assert_init_fails(&rekeyed, &firm.init_after(), "has had another key");
        run_past_stalls(&home, &firm.init_after()).unwrap()
    });
    for date in [String::new(), format!("--created-at {before}")] {
        let refusal = pay_by_hand(&firm, (firm.account, "desk.key"), &date).unwrap_err();
        assert!(refusal.contains("--created-at"), "{refusal}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_same_init_for_a_lost_journal_gives_the_book_no_second_date() {
    let (firm, mut config, _) = firm_of_two_heads().await;
    firm.close(0).await;
    let wallet = firm.serve_next(&config).await;
    pay_anew(&wallet, "first").await;
    let client = firm.net.client(NEXT).unwrap();
    firm.net.pay(NEXT, Output::new(1, firm.account)).await.unwrap();
    let first_kept = persist(|| client.status()).await.member.saved;
    tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    let made = Some(Time::now());
    assert_eq!(send_dated(&wallet, "kept", made).await["status"], "saved");
    wallet.process.stop().await.unwrap();

    let liar = Liar::before(client).await;
    liar.tell(Lie::Pruned(first_kept));
    (config["members"][0]["url"], config["members"][0]["own"]) = (json!(liar.url), json!(true));
    let init = |home: &std::path::Path| {
        tokio::task::block_in_place(|| run_past_stalls(home, &firm.init_after())).unwrap();
    };
    let again = firm.serve("again", &config, init).await;
    let kept = send_dated(&again, "kept", made).await;
    assert_eq!(kept["status"], "saved", "{kept}");
    again.process.stop().await.unwrap();
    let init = |home: &std::path::Path| {
        tokio::task::block_in_place(|| run_past_stalls(home, "wallet init")).unwrap();
    };
    let later = firm.serve("later", &config, init).await;
    assert_eq!(send_dated(&later, "kept", made).await["status"], "saved");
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
    assert_init_fails(&home, "wallet init", "add --after-head");

    let service = firm.serve("service", &config, init).await;
    service.status_when(|it| it["role"] == "paying").await;
    run_past_stalls(&home, "wallet init").unwrap();
}

#[tokio::test]
async fn an_init_that_lacks_a_key_leaves_no_folder_that_passes_for_a_first_start() {
    let (firm, mut config, _) = firm_of_two_heads().await;
    config["accounts"]["desk"]["key"] = json!("../late.key");
    let home = firm.home_with("next", &config);
    assert_init_fails(&home, &firm.init_after(), "late.key");
    firm.new_key("late");
    assert_init_fails(&home, "wallet init --first", "follows an earlier head");
}

#[tokio::test]
async fn an_account_whose_key_was_replaced_is_refused_as_that_key_would_spend_again() {
    let (firm, mut config, _) = firm_of_two_heads().await;
    firm.process.stop().await.unwrap();
    let key = SecretKey::generate();
    write_key(&firm.folder.path().join("new.key"), &key).unwrap();
    let change = format!("--new-key {} --key {}", key.public(), firm.owner_key());
    firm.run_in(0, &format!("rekey {} {change}", firm.account)).unwrap();
    firm.close(0).await;
    assert_init_fails(
        &firm.home_with("first-key", &config),
        &firm.init_after(),
        "give it a new key",
    );
    config["accounts"]["desk"] = json!({ "key": "../new.key", "address": firm.account });
    assert_init_fails(
        &firm.home_with("last-key", &config),
        &firm.init_after(),
        "give it a new key",
    );
}

#[tokio::test]
async fn asking_about_an_unknown_id_gets_no_ending_that_the_next_head_would_not_keep() {
    let (firm, config, _) = firm_of_two_heads().await;
    settle(&firm).await;
    assert_eq!(firm.pay_old("late", 7).await["code"], "head_settled");
    let asked = firm.call(Method::GET, "/v1/payments/asked", &Value::Null).await;
    assert_eq!(asked["error"]["code"], "not_found", "{asked}");
    pay_anew(&firm.serve_next(&config).await, "asked").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_that_runs_on_in_the_old_head_ends_no_id_that_the_next_one_pays() {
    let (firm, config, _) = firm_of_two_heads().await;
    let other = firm.serve("second", &firm.config, init).await;
    settle(&firm).await;
    let next = firm.serve_next(&config).await;
    let since = Time(Time::now().0 + 1);
    assert!(is_sent_on(&send_dated(&other, "newer", Some(since)).await));
    for query in [String::new(), format!("?created_at={since}")] {
        let path = format!("/v1/payments/newer/cancel{query}");
        assert!(is_sent_on(&other.call(Method::POST, &path, &Value::Null).await));
    }
    assert_eq!(send_dated(&next, "newer", Some(since)).await["status"], "saved");
    let mut named = next.order("named", 7);
    (named["to"], named["created_at"]) = (json!(firm.payee.named(firm.head(0))), json!(since));
    let reply = next.call(Method::POST, "/v1/payments", &named).await;
    assert_eq!(reply["error"]["code"], "bad_request");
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
    let next = firm.serve_next(&config).await;
    next.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [7] })).await;
    assert_is_refused(&next, &made).await;
    next.until(Method::POST, path, &scope, |it| it["token"].is_string()).await;
    assert_eq!(
        next.call(Method::GET, "/v1/sub-accounts/7", &Value::Null).await["token_scope"],
        "pay"
    );
}
