//! A journal takes in what is learnt after the move that made it.

use std::path::Path;

use headwater_format::{Address, Output};
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{Firm, Service};
use super::later_heads::{firm_with_heads, new_key, start_of_head};
use super::next_heads::NEXT;
use super::unfinished_moves::*;
use super::unread_income::first_page;
use crate::support::*;

async fn pay_in_and_out(firm: &Firm, till: Address, key: &str) {
    firm.net.pay(NEXT, Output::new(1000, till)).await.unwrap();
    let thief = format!("--from {till} --key {}", firm.folder.path().join(key).display());
    firm.run_in(1, &format!("pay {} 1000 {thief} --own-member", firm.payee)).unwrap();
}

async fn is_held(wallet: &Service) -> bool {
    let feed = format!("/v1/incoming?account=till&from={}", start_of_head(wallet).await);
    let is_held = |it: &Value| it["error"]["message"].to_string().contains("replaced key");
    let is_answer = |it: &Value| is_held(it) || it["payments"].is_array();
    is_held(&wallet.until(Method::GET, &feed, &Value::Null, is_answer).await)
}

#[tokio::test]
async fn a_second_owners_feed_waits_if_its_key_is_replaced_after_the_first_owners_move() {
    let (firm, till) = firm_of_two_owners(2).await;
    wind_up(&firm, &firm, 0).await;
    let early = firm.home_with("early", &firm.config_in(1));
    run(&early, &firm.move_from(0, "first"));
    pay_in_and_out(&firm, till, "till.key").await;
    let config = revoke_tills_key(&firm, till, &second_owners_key(&firm));
    let take = |to: &Path| std::fs::rename(early.join("journal"), to.join("journal")).unwrap();
    assert!(is_held(&firm.serve("next", &config, take).await).await);
}

#[tokio::test]
async fn a_running_wallet_holds_a_feed_in_which_a_move_finds_an_early_spend() {
    let (firm, till) = firm_of_two_owners(2).await;
    wind_up(&firm, &firm, 0).await;
    let (command, owner) = (firm.move_from(0, "first"), second_owners_key(&firm));
    let wallet = firm.serve("next", &firm.config_in(1), |home| _ = run(home, &command)).await;
    assert!(!is_held(&wallet).await);
    pay_in_and_out(&firm, till, "till.key").await;
    firm.run_in(1, &format!("rekey {till} --no-key --only head --key {owner}")).unwrap();
    assert_fails(&wallet.home, &command.replace(&firm.owner_key(), &owner), "feed_from");
    assert!(is_held(&wallet).await);
}

#[tokio::test]
async fn a_feed_waits_again_if_the_key_that_a_move_has_set_is_stolen_too() {
    let (firm, till) = firm_of_two_owners(2).await;
    let (key, owner) = (new_key(&firm, "second.key").public(), second_owners_key(&firm));
    firm.run_in(0, &format!("rekey {till} --new-key {key} --key {owner}")).unwrap();
    let (mut first, mut config) = (firm.config.clone(), firm.config_in(1));
    first["accounts"]["till"] = json!({ "key": "../second.key", "address": till });
    config["accounts"] = first["accounts"].clone();
    firm.restart_with(&first).await;
    wind_up(&firm, &firm, 0).await;
    let (early, command) = (firm.home_with("early", &config), firm.move_from(0, "first"));
    let by_second = format!("{} --timeout 0", command.replace(&firm.owner_key(), &owner));
    assert_fails(&early, &by_second, "run the same command again");
    pay_in_and_out(&firm, till, "second.key").await;
    new_key(&firm, "third.key");
    config["accounts"]["till"]["key"] = json!("../third.key");
    let again = |home: &Path| {
        std::fs::rename(early.join("journal"), home.join("journal")).unwrap();
        run(home, &command);
    };
    assert!(is_held(&firm.serve("next", &config, again).await).await);
}

#[tokio::test]
async fn a_later_run_can_vouch_for_an_accounts_income() {
    let firm = firm_with_heads(2).await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    let command = firm.move_from(0, "first");
    let twice = |home: &Path| {
        run(home, &command);
        run(home, &format!("{command} --credited desk"));
    };
    let page = first_page(&firm.serve("next", &firm.config_in(1), twice).await, "").await;
    assert!(page["payments"].is_array(), "{page}");
}

#[tokio::test]
async fn a_new_key_stops_no_feed_once_the_wallet_has_run() {
    let (firm, till) = firm_of_two_owners(2).await;
    wind_up(&firm, &firm, 0).await;
    let (command, owner) = (firm.move_from(0, "first"), second_owners_key(&firm));
    let mut config = firm.config_in(1);
    let wallet = firm.serve("next", &config, |home| _ = run(home, &command)).await;
    run(&firm.home_with("elsewhere", &config), &command.replace(&firm.owner_key(), &owner));
    let key = new_key(&firm, "new.key").public();
    firm.run_in(1, &format!("rekey {till} --new-key {key} --key {owner}")).unwrap();
    config["accounts"]["till"] = json!({ "key": "../new.key", "address": till });
    wallet.restart_with(&config).await;
    assert!(!is_held(&wallet).await);
}

/// Both owners have moved, the second with the journal in the folder `second_home`. Its account then gets
/// a new key, before the wallet's first start. No key has spent in the new head.
async fn is_held_after_both_moves(second_home: &str) -> bool {
    let (firm, till) = firm_of_two_owners(2).await;
    wind_up(&firm, &firm, 0).await;
    let (command, owner) = (firm.move_from(0, "first"), second_owners_key(&firm));
    let mut config = firm.config_in(1);
    let [early, _] = ["early", "elsewhere"].map(|it| firm.home_with(it, &config));
    run(&early, &command);
    run(&early.with_file_name(second_home), &command.replace(&firm.owner_key(), &owner));
    let key = new_key(&firm, "new.key").public();
    firm.run_in(1, &format!("rekey {till} --new-key {key} --key {owner}")).unwrap();
    config["accounts"]["till"] = json!({ "key": "../new.key", "address": till });
    let take = |to: &Path| std::fs::rename(early.join("journal"), to.join("journal")).unwrap();
    is_held(&firm.serve("next", &config, take).await).await
}

#[tokio::test]
async fn a_new_key_stops_no_feed_of_an_account_that_has_moved_with_this_journal() {
    assert!(!is_held_after_both_moves("early").await);
}

#[tokio::test]
#[should_panic(expected = "known issue: a new key stops a moved account's feed")]
async fn a_new_key_stops_no_feed_of_an_account_that_has_moved_with_another_journal() {
    let is_held = is_held_after_both_moves("elsewhere").await;
    assert!(!is_held, "known issue: a new key stops a moved account's feed");
}
