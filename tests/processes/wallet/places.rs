//! A stored cursor of `/v1/incoming` meets an address that has payments behind it.

use reqwest::Method;
use serde_json::{Value, json};

use super::desk::Desk;
use super::feeds::{listed, names, pay_in};
use super::firm::init;
use super::keys::{change_key, firm_with_keys};
use super::late_keys::{read_again, restart_with, with_history_from};
use super::lies::newest;
use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_gets_what_the_new_address_took_in_before_the_change_of_key() {
    let (firm, keys @ [old, new]) = firm_with_keys().await;
    let (firm, mut cursor) = (firm.started().await, "0".into());
    for (to, name) in [(new, "one"), (old, "old"), (new, "two"), (new, "three"), (old, "last")] {
        pay_in(&firm, to, name).await;
    }
    let before = listed(&firm, &mut cursor).await;
    assert_eq!(names(&before), ["received", "old", "last"]);
    firm.status_when(|it| it["role"] == "paying").await;
    firm.process.stop().await.unwrap();
    restart_with(&firm, &change_key(&firm, keys)).await;
    pay_in(&firm, new, "after").await;

    let payments =
        |items: &[Value]| names(items.iter().filter(|it| it["kind"] != "sweep")).join(" ");
    let later = listed(&firm, &mut cursor).await;
    assert_eq!(payments(&later), "one two three after");
    assert!(listed(&firm, &mut cursor).await.is_empty());
    for (item, rest) in [(&before[1], "one two three last after"), (&later[0], "two three after")] {
        assert_eq!(payments(&listed(&firm, &mut text(&item["cursor"]).into()).await), rest);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_former_address_that_is_listed_late_and_swept_ahead_of_the_cursor_is_not_skipped() {
    let (firm, [old, new]) = firm_with_keys().await;
    pay_in(&firm, old, "before").await;
    pay_in(&firm, new, "new").await;
    let mut config = firm.config.clone();
    config["accounts"]["desk"] = json!({ "key": "../new.key" });
    let (wallet, mut cursor) = (firm.serve("first", &config, init).await, "0".into());
    assert_eq!(names(&listed(&wallet, &mut cursor).await), ["new"]);
    let desk = Desk::new(&firm.net, firm.folder.path());
    desk.run(&format!("sweep --from {old} --to {new} --to-used --key old.key")).unwrap();
    config["accounts"]["desk"]["former"] = json!([old]);
    restart_with(&wallet, &config).await;

    let again = read_again(&wallet, &cursor, "conflict").await;
    assert_eq!(names(again.iter().filter(|it| it["kind"] != "sweep")), ["received", "before"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_items_cursor_goes_back_no_further_than_its_reader_began() {
    let (firm, [old, new]) = firm_with_keys().await;
    let first = pay_in(&firm, old, "before").await;
    pay_in(&firm, new, "new").await;
    let mut config = firm.config.clone();
    config["accounts"]["desk"] = json!({ "key": "../new.key", "former": [old] });
    let wallet = firm.serve("first", &config, init).await;
    let items = listed(&wallet, &mut first.to_string()).await;
    assert_eq!(names(&items), ["new"]);
    let desk = Desk::new(&firm.net, firm.folder.path());
    desk.run(&format!("sweep --from {old} --to {new} --to-used --key old.key")).unwrap();

    let again = read_again(&wallet, text(&items[0]["cursor"]), "conflict").await;
    assert_eq!(names(again.iter().filter(|it| it["kind"] != "sweep")), ["before"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn history_that_is_gone_stops_a_reader_only_if_the_new_key_may_be_older() {
    let (firm, keys @ [old, new]) = firm_with_keys().await;
    let (firm, mut cursor) = (firm.started().await, "0".into());
    let first = pay_in(&firm, old, "before").await;
    firm.pay("rent", 5).await;
    let since = newest(&firm).await;
    pay_in(&firm, new, "early").await;
    listed(&firm, &mut cursor).await;
    firm.until(Method::GET, "/v1/payments", &Value::Null, |it| it["caught_up"] == true).await;
    firm.process.stop().await.unwrap();
    let (mut config, _member) = with_history_from(&firm, first).await;
    config["accounts"] = change_key(&firm, keys)["accounts"].take();
    config["accounts"]["desk"]["since"] = json!(since);
    restart_with(&firm, &config).await;
    let payments =
        |items: Vec<Value>| names(items.iter().filter(|it| it["kind"] != "sweep")).join(" ");
    assert_eq!(payments(listed(&firm, &mut cursor.clone()).await), "early");

    config["accounts"]["desk"]["since"] = json!(0);
    restart_with(&firm, &config).await;
    assert_eq!(payments(read_again(&firm, &cursor, "pruned").await), "early");
}
