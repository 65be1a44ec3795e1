//! Addresses that an account has had, or that a thief says it has had.

use headwater_files::write_key;
use headwater_format::{Address, Output, SecretKey};
use headwater_wallet::engine::{Note, Scope, Vouches};
use reqwest::Method;
use serde_json::{Value, json};

use super::desk::Desk;
use super::feeds::{listed, names, pay_in};
use super::firm::{FUNDS, Firm, init};
use super::thieves::link_as_thief;
use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_thiefs_notes_put_no_address_into_the_feed() {
    let firm = Firm::start(FUNDS).await;
    let desk = Desk::new(&firm.net, firm.folder.path());
    let own = desk.account("thief", 9000).await;
    assert_eq!(firm.pay("before", 1).await["status"], "saved");
    let of = Scope { head: firm.net.plan().manifests[0].head_id(), account: own };
    for heir in [None, Some(firm.account)] {
        let note = Note::Memos { of, heir, digest: None, vouches: Vouches::ALL };
        link_as_thief(&firm, member(0), note).await;
    }
    firm.status_when(|it| it["accounts"]["desk"]["unlisted_formers"] == json!([own])).await;
    desk.run(&format!("pay {} 300 --id gift --key thief.key", firm.account)).unwrap();
    let has_gift = |it: &Value| {
        it["payments"].as_array().is_some_and(|all| all.iter().any(|it| it["amount"] == "300"))
    };
    let page = firm.until(Method::GET, "/v1/incoming", &Value::Null, has_gift).await;
    let items = page["payments"].as_array().unwrap().iter();
    let items =
        Vec::from_iter(items.map(|it| format!("{} {}", text(&it["kind"]), text(&it["amount"]))));
    assert_eq!(items, [format!("received {FUNDS}"), "received 300".into()]);
    assert_eq!(page["left_out"], json!([own]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_former_addresss_offer_is_listed_and_is_taken_back_once_that_is_an_account_again() {
    let firm = Firm::start(FUNDS).await;
    let desk = Desk::new(&firm.net, firm.folder.path());
    let new: Address = desk.account("new", 100).await;
    let until = firm.net.ledger_client().info().await.unwrap().final_height + 150;
    let order = json!({ "id": "stay", "to": firm.payee, "amount": "600", "until": until });
    let made = firm.until(Method::POST, "/v1/reservations", &order, |it| it["final"] == true).await;
    firm.process.stop().await.unwrap();
    firm.as_owner(&format!("{} --book {new}", firm.account)).unwrap();
    let mut config = firm.config.clone();
    config["accounts"] = json!({ "till": { "key": "../new.key", "former": [firm.account] } });
    firm.restart_with(&config).await;
    let listed = firm.until(Method::GET, "/v1/offers", &Value::Null, |it| it["offers"].is_array());
    assert_eq!(listed.await["offers"], json!([made["offer"]]));

    config["accounts"] =
        json!({ "till": { "key": "../new.key" }, "desk": firm.config["accounts"]["desk"] });
    firm.restart_with(&config).await;
    firm.status_when(|it| it["accounts"]["desk"]["available"] == *FUNDS.to_string()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_paid_order_of_an_account_that_was_taken_out_stops_no_start_once_the_cache_is_lost() {
    let mut firm = Firm::prepare(FUNDS).await;
    Desk::new(&firm.net, firm.folder.path()).account("till", 5).await;
    let without = firm.config.clone();
    firm.config["accounts"]["till"] = json!({ "key": "../till.key" });
    let firm = firm.started().await;
    let mut order = firm.order("old", 5);
    order["account"] = json!("till");
    firm.until(Method::POST, "/v1/payments", &order, |it| it["status"] == "saved").await;
    firm.process.stop().await.unwrap();
    firm.restart_with(&without).await;
    assert_eq!(firm.pay("new", 5).await["status"], "saved");
    firm.crash_and(|_| std::fs::remove_dir_all(firm.home.join("journal/cache")).unwrap()).await;
    assert_eq!(firm.pay("newer", 5).await["status"], "saved");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_is_sent_back_for_an_address_that_is_listed_late() {
    let firm = Firm::start(FUNDS).await;
    firm.pay("invoice", 5).await;
    firm.process.stop().await.unwrap();
    pay_in(&firm, firm.account, "early").await;
    let new = Desk::new(&firm.net, firm.folder.path()).account("new", 0).await;
    firm.as_owner(&format!("{} --book {new}", firm.account)).unwrap();
    let (mut config, mut cursor) = (firm.config.clone(), "0".into());
    config["accounts"]["desk"] = json!({ "key": "../new.key", "former": [firm.account] });
    firm.restart_with(&config).await;
    firm.status_when(|it| it["role"] == "paying").await;
    pay_in(&firm, new, "late").await;

    let mut unlisted = config.clone();
    unlisted["accounts"]["desk"] = json!({ "key": "../new.key" });
    let second = firm.serve("second", &unlisted, init).await;
    second.status_when(|it| it["role"] == "paying").await;
    assert_eq!(names(&listed(&second, &mut cursor).await), ["late"]);
    second.restart_with(&config).await;
    second.status_when(|it| it["role"] == "paying").await;
    let (path, is_answer) =
        (format!("/v1/incoming?from={cursor}"), |it: &Value| it["error"]["code"] != "not_ready");
    let reply = second.until(Method::GET, &path, &Value::Null, is_answer).await;
    assert_eq!(reply["error"]["code"], "conflict", "{reply}");
    cursor = text(&reply["error"]["resume_from"]).into();
    assert_eq!(names(&listed(&second, &mut cursor).await), ["received", "early"]);
}

#[tokio::test]
async fn what_reaches_a_former_address_late_is_new_money_when_it_is_swept() {
    let firm = Firm::start(FUNDS).await;
    let (old, key, owner) = (firm.account, SecretKey::generate(), firm.owner_key());
    firm.pay("wage", 100).await;
    firm.process.stop().await.unwrap();
    write_key(&firm.folder.path().join("new.key"), &key).unwrap();
    let (new, mut config) = (Address::owner_only(key.public()), firm.config.clone());
    config["accounts"]["desk"] = json!({ "key": "../new.key", "former": [old] });
    firm.run_in(0, &format!("rekey {old} --book {new} --key {owner}")).unwrap();
    firm.restart_with(&config).await;
    firm.status_when(|it| it["role"] == "paying").await;
    firm.net.pay(member(1), Output::new(50, old)).await.unwrap();
    for amount in [FUNDS - 110, 40, 20] {
        firm.run_in(0, &format!("pay {new} {amount} --from {old} --key {owner}")).unwrap();
    }
    let page =
        firm.until(Method::GET, "/v1/incoming", &Value::Null, |it| it["caught_up"] == true).await;
    let items = page["payments"].as_array().unwrap().iter();
    let items =
        Vec::from_iter(items.map(|it| (text(&it["kind"]), text(&it["amount"]).parse().unwrap())));
    let (received, sweep) = ("received", "sweep");
    assert_eq!(
        items,
        [(received, FUNDS), (sweep, FUNDS - 110), (received, 30), (sweep, 10), (received, 20)]
    );
}

#[tokio::test]
async fn money_that_passes_through_a_second_former_address_is_credited_once() {
    let firm = Firm::start(FUNDS).await;
    let (mut addresses, mut keys) = (vec![firm.account], vec![firm.owner_key()]);
    firm.status_when(|it| it["role"] == "paying").await;
    for name in ["second.key", "third.key"] {
        let (key, file, mut config) =
            (SecretKey::generate(), firm.folder.path().join(name), firm.config.clone());
        write_key(&file, &key).unwrap();
        config["accounts"]["desk"] = json!({ "key": file, "former": addresses });
        let (old, new) = (addresses[addresses.len() - 1], Address::owner_only(key.public()));
        firm.process.stop().await.unwrap();
        firm.run_in(0, &format!("rekey {old} --book {new} --key {}", keys[keys.len() - 1]))
            .unwrap();
        firm.restart_with(&config).await;
        firm.status_when(|it| it["role"] == "paying").await;
        addresses.push(new);
        keys.push(file.display().to_string());
    }
    firm.net.pay(member(1), Output::new(50, addresses[0])).await.unwrap();
    for (pair, key) in addresses.windows(2).zip(keys) {
        firm.run_in(0, &format!("pay {} {} --from {} --key {key}", pair[1], FUNDS + 50, pair[0]))
            .unwrap();
    }
    let page =
        firm.until(Method::GET, "/v1/incoming", &Value::Null, |it| it["caught_up"] == true).await;
    let received =
        page["payments"].as_array().unwrap().iter().filter(|it| it["kind"] == "received");
    assert_eq!(
        Vec::from_iter(received.map(|it| text(&it["amount"]).parse::<u64>().unwrap())),
        [FUNDS, 50],
        "{page}"
    );
}
