//! A wallet that starts while `rekey --book` moves one of its accounts, which has no book yet.

use headwater_format::{Address, Body, Transfer, decode};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::desk::Desk;
use super::firm::{FUNDS, Firm, Service};
use crate::relay::relay_after;
use crate::support::*;

/// Its ending, or why the wallet will not pay it.
async fn pay_invoice(wallet: &Service) -> Value {
    let mut order = wallet.order("invoice", 250);
    order["account"] = json!("till");
    let is_decided = |it: &Value| it["final"] == true || it.to_string().contains("another book");
    wallet.until(Method::POST, "/v1/payments", &order, is_decided).await
}

/// The first wallet gets the account, and an order, just before the member gets the command's first
/// transfer that `is_held`. Then the second wallet gets both. Returns how the command ended.
async fn race(
    (is_offline, is_bound): (bool, bool),
    is_held: fn(&Body, Address) -> bool,
) -> Result<Value, String> {
    let firm = Firm::start(FUNDS).await;
    let (folder, desk) = (firm.folder.path(), Desk::new(&firm.net, firm.folder.path()));
    let (till, shop) = (desk.account("till", 1000).await, desk.account("shop", 1000).await);
    let mut config = firm.config.clone();
    config["accounts"] = json!({ "shop": { "key": "../shop.key" } });
    let second = firm.serve("second", &config, |home| _ = run(home, "wallet init --first")).await;
    for wallet in [&*firm, &second] {
        assert_eq!(wallet.pay("stock", 1).await["status"], "saved");
    }
    if is_bound {
        desk.run(&format!("rekey {till} --book {} --key till.key", firm.account)).unwrap();
    }
    let add_till = async |wallet: &Service, mut config: Value| {
        config["accounts"]["till"] = json!({ "key": "../till.key" });
        wallet.restart_with(&config).await;
    };

    let (is_waiting, is_open) = (watch::Sender::new(false), watch::Sender::new(false));
    let (waits, opens) = (is_waiting.clone(), is_open.clone());
    let hold = move |sent: axum::body::Bytes| {
        let (waits, mut opens) = (waits.clone(), opens.subscribe());
        async move {
            if decode::<Transfer>(&sent).is_ok_and(|it| is_held(&it.body, till)) {
                waits.send_replace(true);
                opens.wait_for(|it| *it).await.unwrap();
            }
        }
    };
    let url = relay_after(firm.net.plan().member(member(0)).api_url(), hold, |_, _, _| {}).await;
    let token = firm.net.folder(member(0)).join("token");
    let node = format!("--url {url} --token-file {} --timeout 600", token.display());
    let rekey = format!("rekey {till} --book {shop}");
    let command = if is_offline {
        desk.run(&format!("{rekey} --prepare move.json")).unwrap();
        run(folder, "sign move.json --key till.key --yes");
        format!("send move.json {node}")
    } else {
        format!("{rekey} --key till.key {node} {}", firm.net.naming())
    };
    let folder = folder.to_owned();
    let mut moving = spawn_blocking(move || try_run(&folder, &command));
    let mut is_waiting = is_waiting.subscribe();
    tokio::select! {
        _ = is_waiting.wait_for(|it| *it) => {}
        ended = &mut moving => panic!("{ended:?}"),
    }
    add_till(&firm, firm.config.clone()).await;
    let first = pay_invoice(&firm).await;
    is_open.send_replace(true);
    let moved = moving.await.unwrap();

    if is_bound && is_offline {
        // `send` has no key with which to take the change back.
        let advice = format!("rekey {till} --book {}", firm.account);
        assert!(moved.as_ref().is_err_and(|it| it.contains(&advice)), "{moved:?}");
        desk.run(&format!("{advice} --key till.key")).unwrap();
    }
    add_till(&second, config).await;
    let second = pay_invoice(&second).await;
    assert_eq!(desk.paid().await, 252, "{first}\n{second}\n{moved:?}");
    moved
}

fn names(body: &Body, account: Address) -> bool {
    body.view().accounts().any(|it| it == account)
}

fn changes(body: &Body, account: Address) -> bool {
    body.rekey().is_some_and(|it| it.account == account)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_of_book_notices_a_wallet_that_binds_the_account_first() {
    for is_offline in [false, true] {
        let refusal = race((is_offline, false), names).await.unwrap_err();
        assert!(refusal.contains("would stay there"), "{refusal}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_wallet_binds_an_account_between_the_check_of_its_book_and_the_change() {
    for is_offline in [false, true] {
        race((is_offline, false), changes).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unused_account_goes_back_to_its_book_if_a_wallet_pays_from_it_during_the_change() {
    for is_offline in [false, true] {
        race((is_offline, true), changes).await.unwrap_err();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_prepared_change_moves_an_account_with_no_book_only_if_it_has_the_link() {
    let firm = Firm::prepare(FUNDS).await;
    let (folder, desk) = (firm.folder.path(), Desk::new(&firm.net, firm.folder.path()));
    let (shop, owner) = (desk.account("shop", 0).await, firm.owner_key());
    let (url, token) =
        (firm.net.plan().member(member(0)).api_url(), firm.net.folder(member(0)).join("token"));
    let ledger = firm.net.plan().ledger_url();
    let send = |file: &str, has_link: bool| {
        let rekey = format!("rekey {} --no-key --book {shop}", firm.account);
        desk.run(&format!("{rekey} --prepare {file}")).unwrap();
        if !has_link {
            // As earlier releases could prepare it.
            let mut prepared: Value = headwater_files::read_json(&folder.join(file)).unwrap();
            prepared["transfers"].as_array_mut().unwrap().remove(0);
            std::fs::write(folder.join(file), prepared.to_string()).unwrap();
        }
        run(folder, &format!("sign {file} --key {owner} --yes"));
        let node = format!("--url {url} --token-file {} --ledger {ledger}", token.display());
        try_run(folder, &format!("send {file} {node}"))
    };
    let refusal = send("bare.json", false).unwrap_err();
    assert!(refusal.contains("Prepare the change again"), "{refusal}");
    let done = send("whole.json", true).unwrap();
    assert_eq!([&done["book"], &done["revoked"]], [&json!(shop), &json!(true)]);
}
