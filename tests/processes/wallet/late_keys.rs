//! A wallet learns of a change of key late, or after its history is gone.

use reqwest::Method;
use serde_json::{Value, json};

use super::desk::Desk;
use super::feeds::{Shop, listed, names, pay_in};
use super::firm::{Firm, Service, init};
use super::keys::{change_key, firm_with_keys};
use super::liar::{Liar, Lie};
use super::lies::newest;
use crate::support::*;

pub async fn restart_with(wallet: &Service, config: &Value) {
    let text = toml::to_string(config).unwrap();
    wallet.crash_and(|home| std::fs::write(home.join("wallet.toml"), text).unwrap()).await;
}

/// Waits for the cursor to be refused, and reads from where that says.
pub async fn read_again(wallet: &Service, cursor: &str, code: &str) -> Vec<Value> {
    let (path, is_refused) =
        (format!("/v1/incoming?from={cursor}"), |it: &Value| it["error"]["code"] == code);
    let refusal = wallet.until(Method::GET, &path, &Value::Null, is_refused).await;
    let (_, from) = text(&refusal["error"]["message"]).split_once("from=").unwrap();
    listed(wallet, &mut from.split(',').next().unwrap().into()).await
}

/// The configuration, with only a member that has no history before `first`.
pub async fn with_history_from(firm: &Firm, first: u64) -> (Value, Liar) {
    let (forgetful, mut config) = (Liar::start(&firm.net).await, firm.config.clone());
    forgetful.tell(Lie::Pruned(first));
    config["members"].as_array_mut().unwrap().pop();
    config["members"][0]["url"] = json!(forgetful.url);
    (config, forgetful)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_is_sent_back_for_a_former_address_that_is_listed_late() {
    let (firm, keys @ [old, new]) = firm_with_keys().await;
    let mut cursor = "0".into();
    pay_in(&firm, old, "before").await;
    let config = change_key(&firm, keys);
    pay_in(&firm, new, "after").await;
    let mut forgetful = config.clone();
    forgetful["accounts"]["desk"] = json!({ "key": "../new.key" });
    let wallet = firm.serve("first", &forgetful, init).await;
    assert!(!names(&listed(&wallet, &mut cursor).await).contains(&"before"));
    restart_with(&wallet, &config).await;
    assert!(names(&read_again(&wallet, &cursor, "conflict").await).contains(&"before"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn both_readers_get_what_a_reused_address_took_in_before_a_late_sweep() {
    let (mut firm, keys @ [old, new]) = firm_with_keys().await;
    let (shop, desk) = (Shop::of(&mut firm).await, Desk::new(&firm.net, firm.folder.path()));
    let mut config = change_key(&firm, keys);
    desk.run(&format!("sweep --from {new} --to {old} --to-used --key new.key")).unwrap();
    pay_in(&firm, old, "reused").await;
    let third = desk.account("third", 0).await;
    pay_in(&firm, third, "early").await;
    config["accounts"]["desk"] = json!({ "key": "../third.key", "former": [old, new] });
    let (wallet, mut cursor) = (firm.serve("first", &config, init).await, "0".into());
    wallet.status_when(|it| it["role"] == "paying").await;
    assert!(!names(&listed(&wallet, &mut cursor).await).contains(&"reused"));
    shop.until("early").await;

    desk.run(&format!("sweep --from {old} --to {third} --to-used --key old.key")).unwrap();
    shop.until("reused").await;
    let later = listed(&wallet, &mut cursor).await;
    assert!(names(&later).contains(&"reused") && !names(&later).contains(&"early"), "{later:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_that_missed_the_sweep_gives_no_feed_and_remembers_its_partners_key() {
    let (firm, keys @ [old, _]) = firm_with_keys().await;
    let partner = firm.serve("partner", &change_key(&firm, keys), init).await;
    partner.status_when(|it| it["role"] == "paying").await;
    let first = pay_in(&firm, old, "thief").await;
    let (mut config, _member) = with_history_from(&firm, first).await;
    let url = partner.url.lock().unwrap().clone();
    config["partner"] = json!({ "url": url, "token_file": "../token" });
    let stale = firm.serve("stale", &config, init).await;
    let is_told = |it: &Value| {
        assert!(it["payments"].is_null(), "{it}");
        it.to_string().contains("the new key")
    };
    stale.until(Method::GET, &format!("/v1/incoming?from={first}"), &Value::Null, is_told).await;
    wait_for_log(&stale.process, "will not take over").await;
    stale.process.kill();
    partner.process.kill();
    assert_fails(&stale.home, "wallet serve", "the partner has paid from");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_is_added_after_a_long_stop_needs_no_history_from_before_its_since() {
    let firm = firm_with_keys().await.0.started().await;
    firm.pay("rent", 5).await;
    firm.status_when(|it| it["role"] == "paying").await;
    firm.process.stop().await.unwrap();
    firm.net.send(1, 1, 1).await;
    firm.net.send(1, 1, 1).await;
    let (mut config, _member) = with_history_from(&firm, firm.net.send(1, 1, 1).await).await;
    config["accounts"]["till"] = json!({ "key": "../new.key", "since": newest(&firm).await });
    restart_with(&firm, &config).await;
    assert!(firm.status_when(|it| it["role"] == "paying").await["history_gone_until"].is_null());
}

mod known_issues {
    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    #[should_panic(expected = "known issue: an old key's feed goes on past a sweep that is gone")]
    async fn an_old_key_gives_no_feed_although_its_sweep_is_gone_and_no_partner_answers() {
        let (firm, keys @ [old, _]) = firm_with_keys().await;
        change_key(&firm, keys);
        let first = pay_in(&firm, old, "thief").await;
        let (config, _member) = with_history_from(&firm, first).await;
        let stale = firm.serve("stale", &config, init).await;
        stale.status_when(|it| it["role"] == "paying" || it["role"] == "replaced").await;
        let (path, has_read) = (format!("/v1/incoming?from={first}"), |it: &Value| {
            it["payments"][0].is_object() || it.to_string().contains("the new key")
        });
        let page = stale.until(Method::GET, &path, &Value::Null, has_read).await;
        assert!(
            page["payments"].is_null(),
            "known issue: an old key's feed goes on past a sweep that is gone"
        );
    }
}
