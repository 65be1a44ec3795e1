//! No journal follows a head unless it is known that the firm has had all its income there.

use headwater_devnet::wait_for;
use headwater_files::{Readers, read_json, write_new};
use headwater_format::{Address, Output, SecretKey};
use reqwest::Method;
use serde_json::{Value, json};

use super::feeds::{Shop, listed};
use super::firm::{Firm, Service, dead_url};
use super::later_heads::{firm_with_heads, new_key};
use super::moves::ended;
use super::next_heads::{NEXT, firm_of_two_heads, settle};
use super::unfinished_moves::firm_with_a_till;
use crate::support::*;

const INIT: &str = "wallet init --after ../first/journal";

pub async fn read_to_the_end(wallet: &Service, query: &str) {
    let mut from = "0".to_owned();
    for _ in 0..2 {
        let path = format!("/v1/incoming?from={from}{query}");
        let page =
            wallet.until(Method::GET, &path, &Value::Null, |it| it["caught_up"] == true).await;
        from = text(&page["next"]).into();
    }
}

fn assert_both_fail(firm: &Firm, name: &str, refusal: &str) {
    let home = firm.home_with(name, &firm.config_in(1));
    for command in [INIT, &firm.move_from(0, "first")] {
        assert_fails(&home, command, refusal);
    }
}

#[tokio::test]
async fn no_payment_is_left_behind_unread_by_a_reader_of_release_0_8() {
    let (firm, config, _) = firm_of_two_heads().await;
    firm.crash_and(|home| _ = std::fs::remove_dir_all(home.join("journal/readers"))).await;
    settle(&firm).await;
    firm.pay_old("late", 1).await;
    // This need not be the program that read before the upgrade.
    read_to_the_end(&firm, "").await;
    firm.process.stop().await.unwrap();
    assert_both_fail(&firm, "refused", "a release before 0.9.0");
    run(&firm.home_with("next", &config), &format!("{INIT} --credited desk"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_with_a_partner_moves_only_with_both_journals() {
    let (firm, config, _) = firm_of_two_heads().await;
    let other = firm.serve("second", &firm.config, |home| _ = run(home, "wallet init")).await;
    let mut paired = firm.config.clone();
    paired["partner"] = json!({ "url": *other.url.lock().unwrap(), "token_file": "../token" });
    firm.restart_with(&paired).await;
    settle(&firm).await;
    firm.stop_at_the_end().await;
    other.stop_at_the_end().await;
    assert_both_fail(&firm, "refused", "had a partner");
    let home = firm.home_with("next", &config);
    assert_fails(&home, "wallet init --after ../second/journal", "the wallet's first");
    run(&home, &format!("{INIT} --after ../second/journal"));
}

#[tokio::test]
async fn neither_an_archive_nor_a_stale_journal_speaks_for_readers() {
    let (firm, config, _) = firm_of_two_heads().await;
    firm.process.stop().await.unwrap();
    settle(&firm).await;
    assert_both_fail(&firm, "refused", "ends before the settlement");
    let (home, archive) = (firm.home_with("next", &config), firm.folder.path().join("archive"));
    firm.run_in(0, &format!("archive save {}", archive.display())).unwrap();
    assert_fails(&home, "wallet init --after ../archive", "--credited desk");
    firm.crash().await;
    firm.stop_at_the_end().await;
    run(&home, INIT);
}

#[tokio::test]
async fn money_for_which_no_reader_has_asked_is_not_left_behind() {
    let (firm, config, _) = firm_of_two_heads().await;
    firm.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [7] })).await;
    firm.net.pay(member(1), Output::new(250, firm.account.sub_account(7))).await.unwrap();
    settle(&firm).await;
    firm.pay_old("late", 1).await;
    read_to_the_end(&firm, "").await;
    firm.process.stop().await.unwrap();
    assert_both_fail(&firm, "refused", "has asked for");
    firm.crash().await;
    firm.pay_old("later", 1).await;
    read_to_the_end(&firm, "&sub=7").await;
    firm.process.stop().await.unwrap();
    run(&firm.home_with("next", &config), &firm.move_from(0, "first"));
}

#[tokio::test]
async fn a_replaced_key_does_not_come_back_for_want_of_an_archive() {
    let (firm, config, _) = firm_of_two_heads().await;
    firm.process.stop().await.unwrap();
    firm.run_in(0, &format!("rekey {} --no-key --key {}", firm.account, firm.owner_key())).unwrap();
    settle(&firm).await;
    let (home, init) = (firm.home_with("next", &config), format!("{INIT} --credited desk"));
    assert_fails(&home, &init, "shows whether the first key");
    firm.crash().await;
    firm.stop_at_the_end().await;
    assert_fails(&home, &init, "which was replaced");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_payment_is_left_behind_by_the_reader_of_a_second_wallet_that_is_no_partner() {
    let (firm, config, _) = firm_of_two_heads().await;
    let other = firm.serve("second", &firm.config, |home| _ = run(home, "wallet init")).await;
    read_to_the_end(&other, "").await;
    other.pay("after-the-reader", 1).await;
    firm.net.pay(member(1), Output::new(250, firm.account)).await.unwrap();
    settle(&firm).await;
    firm.stop_at_the_end().await;
    assert_both_fail(&firm, "refused", "the book notes a reader");
    other.stop_at_the_end().await;
    let (home, both) =
        (firm.home_with("next", &config), format!("{INIT} --after ../second/journal"));
    assert_fails(&home, &both, "a reader of /v1/incoming");
    other.crash().await;
    other.pay_old("later", 1).await;
    read_to_the_end(&other, "").await;
    other.process.stop().await.unwrap();
    run(&home, &both);
}

#[tokio::test]
async fn a_journal_that_is_rolled_back_hides_no_reader() {
    let (firm, ..) = firm_of_two_heads().await;
    // Moving a folder changes nothing about those in it, and so stands in for a disk's snapshot.
    let rename = |from: &str, to: &str| std::fs::rename(firm.home.join(from), firm.home.join(to));
    firm.crash_and(|home| {
        rename("journal", "snapshot").unwrap();
        run(home, "wallet init");
    })
    .await;
    read_to_the_end(&firm, "").await;
    firm.pay("after-the-reader", 1).await;
    firm.crash_and(|_| rename("journal", "lost").and(rename("snapshot", "journal")).unwrap()).await;
    settle(&firm).await;
    firm.stop_at_the_end().await;
    assert_both_fail(&firm, "refused", "the book notes a reader");
}

#[tokio::test]
async fn a_token_of_the_file_is_a_reader_even_if_it_has_only_a_sub_account() {
    let (firm, ..) = firm_of_two_heads().await;
    firm.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [7] })).await;
    let token = headwater_http::Token::create(&firm.folder.path().join("shop")).unwrap();
    let grant =
        json!({ "file": "../shop", "scope": "read", "accounts": [firm.account.sub_account(7)] });
    let mut config = firm.config.clone();
    config["api"]["tokens"].as_array_mut().unwrap().push(grant);
    firm.restart_with(&config).await;
    let url = format!("{}/v1/incoming?sub=7", firm.url.lock().unwrap());
    reqwest::Client::new().get(url).bearer_auth(token.secret()).send().await.unwrap();
    settle(&firm).await;
    firm.stop_at_the_end().await;
    assert_both_fail(&firm, "refused", "a reader of /v1/incoming");
}

#[tokio::test]
async fn a_backup_that_is_restored_in_place_does_not_speak_for_readers() {
    let (firm, ..) = firm_of_two_heads().await;
    let files = || {
        let all = std::fs::read_dir(firm.home.join("journal/readers")).unwrap();
        Vec::from_iter(all.map(|it| it.unwrap().path()))
    };
    let backup = files();
    read_to_the_end(&firm, "").await;
    let newer = files().into_iter().filter(|it| !backup.contains(it));
    firm.crash_and(|_| newer.for_each(|it| std::fs::remove_file(it).unwrap())).await;
    firm.crash().await;
    settle(&firm).await;
    firm.stop_at_the_end().await;
    assert_both_fail(&firm, "refused", "restored from a backup");
}

#[tokio::test]
async fn a_standby_follows_a_move_though_nobody_has_read_an_empty_sub_account() {
    let (firm, config, _) = firm_of_two_heads().await;
    firm.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [7] })).await;
    settle(&firm).await;
    firm.pay_old("late", 1).await;
    read_to_the_end(&firm, "").await;
    firm.process.stop().await.unwrap();
    let standby = firm.home_with("standby", &config);
    assert_fails(&standby, INIT, "has asked for");
    run(&firm.home_with("next", &config), &firm.move_from(0, "first"));
    run(&standby, INIT);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_wallets_webhook_holds_up_a_move_that_lacks_its_journal() {
    let (firm, ..) = firm_of_two_heads().await;
    let mut config = firm.config.clone();
    config["webhook"] = json!({ "url": dead_url().await, "secret_file": "../secret" });
    let secret = format!("whsec_{}", "A".repeat(32));
    write_new(&firm.folder.path().join("secret"), secret, Readers::OwnerOnly).unwrap();
    let other = firm.serve("second", &config, |home| _ = run(home, "wallet init")).await;
    other.pay("after-the-start", 1).await;
    settle(&firm).await;
    firm.stop_at_the_end().await;
    assert_both_fail(&firm, "refused", "the book notes a reader");
}

#[tokio::test]
async fn a_reader_that_has_only_got_errors_holds_up_a_move() {
    let (firm, ..) = firm_of_two_heads().await;
    let reply = firm.call(Method::GET, "/v1/incoming?from=no-cursor", &Value::Null).await;
    assert_eq!(reply["error"]["code"], "bad_request");
    settle(&firm).await;
    firm.stop_at_the_end().await;
    assert_both_fail(&firm, "refused", "a reader of /v1/incoming");
}

#[tokio::test]
async fn a_copy_that_lacks_the_key_to_note_a_new_reader_gives_it_no_page() {
    let (firm, ..) = firm_of_two_heads().await;
    let other = firm.serve("second", &firm.config, |home| _ = run(home, "wallet init")).await;
    read_to_the_end(&other, "").await;
    other.pay("after-the-reader", 1).await;
    let rekey = format!("rekey {} --no-key --only head --key {}", firm.account, firm.owner_key());
    firm.run_in(0, &rekey).unwrap();
    other.status_when(|it| it["role"] == "replaced").await;
    let reply = other.call(Method::GET, "/v1/incoming?all_assets=true", &Value::Null).await;
    assert!(text(&reply["error"]["message"]).contains("lacks the key"), "{reply}");
    read_to_the_end(&other, "").await;
    read_to_the_end(&firm, "&all_assets=true").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_that_no_move_could_know_of_is_not_let_past_its_unread_income() {
    let (firm, config, _) = firm_of_two_heads().await;
    let other = firm.serve("second", &firm.config, |home| _ = run(home, "wallet init")).await;
    for amount in [250, 350] {
        firm.net.pay(member(1), Output::new(amount, firm.account)).await.unwrap();
    }
    settle(&firm).await;
    other.pay_old("late", 1).await;
    let page = other.call(Method::GET, "/v1/incoming?limit=1", &json!({})).await;
    assert_eq!(page["caught_up"], false, "{page}");
    firm.stop_at_the_end().await;
    let next = firm.serve("next", &config, |home| _ = run(home, &firm.move_from(0, "first"))).await;
    let copy = firm.serve("copy", &config, |home| _ = run(home, "wallet init")).await;
    for (wallet, query) in [(&next, ""), (&next, "?from=0"), (&next, "?from=1"), (&copy, "")] {
        let reply = first_page(wallet, query).await;
        assert_eq!(reply["error"]["code"], "pruned", "{reply}");
        let moved = listed(wallet, &mut text(&reply["error"]["resume_from"]).into()).await;
        assert_eq!(moved.last().unwrap()["kind"], "sweep");
    }
    let unread = listed(&other, &mut text(&page["next"]).into()).await;
    assert_eq!(Vec::from_iter(unread.iter().map(|it| text(&it["amount"]))), ["250", "350"]);
}

#[tokio::test]
async fn a_reader_is_not_forgotten_in_a_head_that_ends_before_it_asks() {
    let firm = firm_with_heads(3).await;
    firm.close(0).await;
    firm.pay_old("late", 1).await;
    read_to_the_end(&firm, "").await;
    firm.process.stop().await.unwrap();
    run(&firm.home_with("second", &firm.config_in(1)), &firm.move_from(0, "first"));
    firm.net.pay(NEXT, Output::new(777, firm.account)).await.unwrap();
    firm.close(1).await;
    let home = firm.home_with("third", &firm.config_in(2));
    assert_fails(&home, &firm.move_from(1, "second"), "has asked for");
}

pub async fn first_page(wallet: &Service, query: &str) -> Value {
    let is_answer = |it: &Value| it["error"]["code"] != "not_ready";
    wallet.until(Method::GET, &format!("/v1/incoming{query}"), &Value::Null, is_answer).await
}

#[tokio::test]
async fn the_next_head_has_a_gap_only_for_a_feed_that_was_neither_read_nor_vouched_for() {
    let (firm, config, _) = firm_of_two_heads().await;
    settle(&firm).await;
    firm.pay_old("late", 1).await;
    read_to_the_end(&firm, "&sub=all").await;
    firm.process.stop().await.unwrap();
    let next = firm.serve("next", &config, |home| _ = run(home, INIT)).await;
    for query in ["", "?sub=all"] {
        assert!(first_page(&next, query).await["payments"].is_array());
    }
    assert_eq!(first_page(&next, "?all_assets=true").await["error"]["code"], "pruned");
    assert!(first_page(&next, "?all_assets=true&from=now").await["payments"].is_array());
    let vouch = format!("{INIT} --credited desk");
    let vouched = firm.serve("vouched", &config, |home| _ = run(home, &vouch)).await;
    assert!(first_page(&vouched, "?all_assets=true").await["payments"].is_array());
}

/// Stops it once its journal shows that its webhook has posted all of the first head.
async fn stop_once_posted(firm: &Firm, wallet: &Service) {
    wallet.pay_old("late", 1).await;
    let last = firm.net.ledger_client().settled_header(firm.head(0)).await.unwrap().unwrap().number;
    let is_posted = || async {
        let places: Value = read_json(&wallet.home.join("journal/webhook.json"))?;
        let place = text(&places[0][firm.account.to_string()]).split('.').next().unwrap();
        anyhow::ensure!(place.parse::<u64>()? > last, "it is at {place}");
        Ok(())
    };
    wait_for(None, is_posted).await.unwrap();
    wallet.process.stop().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_receivers_posts_do_not_stand_for_anothers() {
    let (mut firm, mut config, _) = firm_of_two_heads().await;
    let shop = Shop::of(&mut firm).await;
    firm.restart_with(&firm.config).await;
    let mut second = firm.config.clone();
    second["webhook"]["url"] = json!(dead_url().await);
    let other = firm.serve("second", &second, |home| _ = run(home, "wallet init")).await;
    other.pay("after-the-start", 1).await;
    settle(&firm).await;
    other.stop_at_the_end().await;
    stop_once_posted(&firm, &firm).await;
    config["webhook"] = firm.config["webhook"].clone();
    let home = firm.home_with("next", &config);
    assert_fails(&home, INIT, "the book notes a reader");
    let both = format!("{INIT} --after ../second/journal");
    assert_fails(&home, &both, "may not have posted");
    let (mended, url) = Shop::start().await;
    second["webhook"]["url"] = json!(url);
    other.restart_with(&second).await;
    stop_once_posted(&firm, &other).await;
    run(&home, &both);
    assert_eq!(mended.posts().len(), shop.posts().len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_receiver_that_may_lack_the_last_heads_income_is_told_of_a_gap() {
    let (mut firm, mut config, _) = firm_of_two_heads().await;
    let known = Shop::of(&mut firm).await;
    firm.restart_with(&firm.config).await;
    settle(&firm).await;
    stop_once_posted(&firm, &firm).await;
    config["webhook"] = firm.config["webhook"].clone();
    let _next = firm.serve("next", &config, |it| _ = run(it, &firm.move_from(0, "first"))).await;
    let (unknown, url) = Shop::start().await;
    config["webhook"]["url"] = json!(url);
    let _copy = firm.serve("copy", &config, |home| _ = run(home, INIT)).await;
    let moved = format!("moved from head {:.16}", firm.head(0).to_string());
    assert!(known.until(&moved).await.iter().all(|it| it["type"] != "history.gone"));
    assert_eq!(unknown.until(&moved).await[0]["type"], "history.gone");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_webhook_that_is_widened_after_a_move_is_told_of_a_gap_unless_it_was_as_wide_before() {
    for (option, was_wide) in
        [("sub_accounts", false), ("all_assets", false), ("sub_accounts", true)]
    {
        let (mut firm, mut config, _) = firm_of_two_heads().await;
        let shop = Shop::of(&mut firm).await;
        firm.config["webhook"][option] = json!(was_wide);
        firm.restart_with(&firm.config).await;
        settle(&firm).await;
        stop_once_posted(&firm, &firm).await;
        config["webhook"] = firm.config["webhook"].clone();
        let next = firm.serve("next", &config, |it| _ = run(it, &firm.move_from(0, "first"))).await;
        shop.until(&format!("moved from head {:.16}", firm.head(0).to_string())).await;
        config["webhook"][option] = json!(true);
        next.restart_with(&config).await;
        let later = Output { reference: "later".into(), ..Output::new(1, firm.account) };
        firm.net.pay(NEXT, later).await.unwrap();
        let posts = shop.until("later").await;
        assert_eq!(posts.iter().any(|it| it["type"] == "history.gone"), !was_wide, "{option}");
    }
}

#[tokio::test]
async fn a_journal_does_not_speak_for_the_readers_of_a_later_heads_archive() {
    let firm = firm_with_heads(3).await;
    firm.close(0).await;
    firm.pay_old("late", 1).await;
    read_to_the_end(&firm, "&sub=all&all_assets=true").await;
    firm.process.stop().await.unwrap();
    run(&firm.home_with("lost", &firm.config_in(1)), &firm.move_from(0, "first"));
    firm.net.pay(NEXT, Output::new(777, firm.account)).await.unwrap();
    firm.close(1).await;
    let archive = firm.folder.path().join("archive");
    firm.run_in(1, &format!("archive save {}", archive.display())).unwrap();
    let (home, init) =
        (firm.home_with("third", &firm.config_in(2)), "wallet init --after ../archive");
    assert_fails(&home, init, "--credited desk");
    let refusal = try_run(&home, &format!("{init} --after ../first/journal"))
        .expect_err("an older journal vouches for a later head");
    assert!(refusal.contains("--credited desk"), "{refusal}");
}

#[tokio::test]
async fn a_reader_of_single_sub_accounts_has_a_gap_in_each_that_it_has_not_finished() {
    let (firm, config, _) = firm_of_two_heads().await;
    firm.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [7] })).await;
    settle(&firm).await;
    firm.pay_old("late", 1).await;
    for query in ["", "&sub=7"] {
        read_to_the_end(&firm, query).await;
    }
    firm.process.stop().await.unwrap();
    let next = firm.serve("next", &config, |home| _ = run(home, &firm.move_from(0, "first"))).await;
    assert!(first_page(&next, "?sub=7").await["payments"].is_array());
    next.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [8] })).await;
    assert_one_gap(&next, "sub=8", "0").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sub_account_that_had_money_has_a_gap_though_no_given_journal_had_opened_it() {
    let (firm, config, _) = firm_of_two_heads().await;
    let other = firm.serve("second", &firm.config, |home| _ = run(home, "wallet init")).await;
    other.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [8] })).await;
    for number in [7, 8] {
        firm.net.pay(member(1), Output::new(250, firm.account.sub_account(number))).await.unwrap();
    }
    let mut order = other.order("all-of-it", 250);
    order["sub"] = json!(8);
    assert_eq!(ended(&other, "/v1/payments", order).await["status"], "saved");
    other.process.stop().await.unwrap();
    settle(&firm).await;
    firm.stop_at_the_end().await;
    let blind = firm.serve("blind", &config, |home| _ = run(home, INIT)).await;
    let next = firm.serve("next", &config, |home| _ = run(home, &firm.move_from(0, "first"))).await;
    let standby = firm.serve("standby", &config, |home| _ = run(home, INIT)).await;
    for wallet in [&blind, &next, &standby] {
        wallet.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [7, 8] })).await;
        for number in [7, 8] {
            assert_one_gap(wallet, &format!("sub={number}"), "0").await;
        }
    }
}

/// Its reader has had only the account's own coin in the first head. With that reader's cursor in the next.
async fn narrow_reader() -> (Firm, Service, String) {
    let (firm, config, _) = firm_of_two_heads().await;
    firm.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [7] })).await;
    settle(&firm).await;
    firm.pay_old("late", 1).await;
    read_to_the_end(&firm, "").await;
    firm.process.stop().await.unwrap();
    let next = firm.serve("next", &config, |home| _ = run(home, &firm.move_from(0, "first"))).await;
    let page = next.until(Method::GET, "/v1/incoming", &Value::Null, |it| it["caught_up"] == true);
    let cursor = text(&page.await["next"]).into();
    (firm, next, cursor)
}

async fn assert_one_gap(wallet: &Service, query: &str, from: &str) {
    let gap = first_page(wallet, &format!("?{query}&from={from}")).await;
    assert_eq!(gap["error"]["code"], "pruned", "{gap}");
    let onward = format!("?{query}&from={}", text(&gap["error"]["resume_from"]));
    assert!(first_page(wallet, &onward).await["payments"].is_array());
}

#[tokio::test]
async fn a_widened_cursor_is_not_let_past_a_gap() {
    let (_firm, wallet, cursor) = narrow_reader().await;
    for wider in ["sub=all", "all_assets=true"] {
        let reply = first_page(&wallet, &format!("?{wider}&from={cursor}")).await;
        assert_eq!(reply["error"]["code"], "conflict", "{reply}");
        assert_one_gap(&wallet, wider, text(&reply["error"]["resume_from"])).await;
    }
}

#[tokio::test]
async fn another_feeds_cursor_is_not_let_past_a_gap() {
    let (_firm, wallet, cursor) = narrow_reader().await;
    assert_one_gap(&wallet, "sub=7", &cursor).await;
}

#[tokio::test]
async fn a_reader_that_has_finished_all_sub_accounts_has_no_gap_in_a_new_one() {
    let (mut firm, mut config, _) = firm_of_two_heads().await;
    let former = Address::owner_only(SecretKey::generate().public());
    config["accounts"]["desk"]["former"] = json!([former]);
    firm.config["accounts"] = config["accounts"].clone();
    firm.restart_with(&firm.config).await;
    firm.pay("after-the-start", 1).await;
    settle(&firm).await;
    firm.pay_old("late", 1).await;
    read_to_the_end(&firm, "&sub=all").await;
    firm.process.stop().await.unwrap();
    let next = firm.serve("next", &config, |home| _ = run(home, &firm.move_from(0, "first"))).await;
    next.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [8] })).await;
    let page = first_page(&next, "?sub=8").await;
    assert!(page["payments"].is_array(), "{page}");
}

/// No journal has opened it, and nobody has read its income of 250, of which a command has `spent` some.
async fn first_page_of_unopened_sub_account(spent: u64) -> Value {
    let (firm, config, _) = firm_of_two_heads().await;
    let (sub, key) = (firm.account.sub_account(7), firm.folder.path().join("desk.key"));
    firm.net.pay(member(1), Output::new(250, sub)).await.unwrap();
    let from = format!("--from {sub} --key {} --own-member", key.display());
    firm.run_in(0, &format!("pay {} {spent} {from}", firm.payee)).unwrap();
    settle(&firm).await;
    firm.stop_at_the_end().await;
    let next = firm.serve("next", &config, |home| _ = run(home, &firm.move_from(0, "first"))).await;
    next.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [7] })).await;
    first_page(&next, "?sub=7").await
}

#[tokio::test]
async fn a_sub_account_that_a_command_has_spent_from_has_a_gap() {
    assert_eq!(first_page_of_unopened_sub_account(249).await["error"]["code"], "pruned");
}

#[tokio::test]
async fn a_sub_account_that_a_command_has_emptied_has_a_gap() {
    assert_eq!(first_page_of_unopened_sub_account(250).await["error"]["code"], "pruned");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_account_that_joins_the_file_after_init_has_a_gap_unless_it_is_new() {
    let (mut firm, till) = firm_with_a_till(2, 0).await;
    let shop = Shop::of(&mut firm).await;
    let mut config = firm.config_in(1);
    firm.config["accounts"].as_object_mut().unwrap().remove("till");
    firm.restart_with(&firm.config).await;
    settle(&firm).await;
    stop_once_posted(&firm, &firm).await;
    let next = firm.serve("next", &firm.config_in(1), |home| _ = run(home, INIT)).await;

    let fresh = Address::owner_only(new_key(&firm, "fresh.key").public());
    config["accounts"]["fresh"] = json!({ "key": "../fresh.key", "new": true });
    next.restart_with(&config).await;
    for (account, name) in [(till, "till"), (fresh, "fresh"), (firm.account, "desk")] {
        let income = Output { reference: name.into(), ..Output::new(1, account) };
        firm.net.pay(NEXT, income).await.unwrap();
        shop.until(name).await;
    }
    let gaps = shop.posts().into_iter().filter(|it| it["type"] == "history.gone");
    assert_eq!(Vec::from_iter(gaps.map(|it| it["data"]["account"].clone())), ["till"]);
    let feed = async |name| {
        next.call(Method::GET, &format!("/v1/incoming?account={name}"), &Value::Null).await
    };
    assert_eq!(feed("till").await["error"]["code"], "pruned");
    assert!(feed("fresh").await["payments"].is_array());
}

#[tokio::test]
async fn a_reader_that_stays_at_its_gap_has_a_lag() {
    let (firm, config, _) = firm_of_two_heads().await;
    settle(&firm).await;
    firm.stop_at_the_end().await;
    let next = firm.serve("next", &config, |home| _ = run(home, INIT)).await;
    next.status_when(|it| it["role"] == "paying").await;
    let lags = || async {
        let page = next.call(Method::GET, "/v1/incoming", &Value::Null).await;
        assert_eq!(page["error"]["code"], "pruned");
        let status = next.status_when(|_| true).await;
        anyhow::ensure!(status["accounts"]["desk"]["feed_lag_ms"].as_u64() > Some(1000));
        Ok(())
    };
    wait_for(None, lags).await.unwrap();
}
