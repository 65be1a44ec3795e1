//! What was ordered before a change of key, and what the old key can still do.

use headwater_client::api::Condition;
use headwater_files::read_key;
use headwater_format::{Address, Body, Output};
use headwater_wallet::engine::{IdHash, Memo};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::task::block_in_place;

use super::desk::Desk;
use super::feeds::{listed, names, pay_in};
use super::firm::{Firm, Service, init};
use super::liar::{Liar, Lie};
use crate::support::*;

/// The account is its key's own, and `old` has 1,000.
pub async fn firm_with_keys() -> (Firm, [Address; 2]) {
    let mut firm = Firm::prepare(0).await;
    let desk = Desk::new(&firm.net, firm.folder.path());
    let keys = [desk.account("old", 1000).await, desk.account("new", 0).await];
    firm.config["accounts"]["desk"] = json!({ "key": "../old.key" });
    (firm, keys)
}

/// Sweeps, and returns the configuration with the new key.
pub fn change_key(firm: &Firm, [old, new]: [Address; 2]) -> Value {
    let desk = Desk::new(&firm.net, firm.folder.path());
    desk.run(&format!("sweep --from {old} --to {new} --key old.key")).unwrap();
    let mut config = firm.config.clone();
    config["accounts"]["desk"] = json!({ "key": "../new.key", "former": [old] });
    config
}

#[tokio::test]
async fn no_withdrawal_goes_to_a_replaced_owner_and_one_that_did_is_still_the_same_order() {
    let (firm, keys @ [old, new]) = firm_with_keys().await;
    let firm = firm.started().await;
    let order = |id: &str| json!({ "id": id, "amount": "100" });
    let has_ended = |it: &Value| it["status"] != "pending" && it["error"]["code"] != "not_ready";
    let paid =
        firm.until(Method::POST, "/v1/withdrawals?wait_ms=100", &order("a"), has_ended).await;
    firm.net.members().for_each(|(_, process)| process.kill());
    let open = firm.call(Method::POST, "/v1/withdrawals?wait_ms=0", &order("b")).await;
    assert_eq!(open["status"], "pending");
    firm.process.stop().await.unwrap();
    firm.net.members().for_each(|(_, process)| process.start().unwrap());
    firm.net.wait_until_all_saving().await.unwrap();

    let config = toml::to_string(&change_key(&firm, keys)).unwrap();
    firm.crash_and(|home| std::fs::write(home.join("wallet.toml"), config).unwrap()).await;
    let path = "/v1/withdrawals?wait_ms=100";
    assert_eq!(firm.until(Method::POST, path, &order("b"), has_ended).await["status"], "cancelled");
    let again = firm.until(Method::POST, path, &order("a"), has_ended).await;
    assert_eq!((&again["transfer"], &again["to"]), (&paid["transfer"], &json!(old)));
    assert_eq!(firm.until(Method::POST, path, &order("c"), has_ended).await["to"], json!(new));
    let named = json!({ "id": "a", "amount": "100", "to": new });
    assert_eq!(firm.call(Method::POST, path, &named).await["error"]["code"], "conflict");
}

#[tokio::test]
async fn a_stolen_key_cannot_change_an_ending() {
    let (firm, keys @ [old, _]) = firm_with_keys().await;
    let config = change_key(&firm, keys);
    let wallet = firm.serve("first", &config, init).await;
    assert_eq!(wallet.pay("wage", 5000).await["status"], "failed");

    firm.net.pay(member(0), Output::new(2, old)).await.unwrap();
    let coins =
        firm.net.client(member(0)).unwrap().entries(&old, Default::default()).await.unwrap();
    let reference = Memo::Paid(IdHash::of("wage")).reference([0; 7]);
    let outputs = vec![Output::new(1, wallet.payee), Output { reference, ..Output::new(1, old) }];
    let stolen = read_key(&firm.folder.path().join("old.key")).unwrap();
    let forgery = Body::new(vec![coins.entries[0].id], outputs).sign([&stolen]);
    firm.net.save(member(0), &forgery).await.unwrap();

    for wallet in [wallet, firm.serve("second", &config, init).await] {
        wallet.until(Method::GET, "/v1/payments", &Value::Null, |it| it["caught_up"] == true).await;
        assert_eq!(wallet.pay("wage", 5000).await["status"], "failed");
    }
}

#[tokio::test]
async fn a_command_reports_what_it_paid_and_withdrew_under_the_old_key() {
    let (firm, keys @ [old, _]) = firm_with_keys().await;
    let (desk, payee) = (Desk::new(&firm.net, firm.folder.path()), firm.net.address(member(1)));
    let orders =
        [format!("pay {payee} 5 --id a"), "withdraw 7 --id b --no-wait --timeout 20".into()];
    let run = |order: &str, rest: &str| desk.run(&format!("{order} {rest}")).unwrap();
    let paid = orders.each_ref().map(|order| run(order, "--key old.key --journal j"));
    change_key(&firm, keys);

    desk.fails(&format!("{} --key new.key --journal j", orders[0]), "add --former");
    for journal in ["j", "empty"] {
        for (order, first) in orders.iter().zip(&paid) {
            let again = run(order, &format!("--key new.key --former {old} --journal {journal}"));
            assert_eq!(again["id"], first["id"]);
            assert_eq!(again["withdrawal"]["number"], first["withdrawal"]["number"]);
        }
    }
    desk.sheet(&[("a", 5), ("c", 1)]);
    assert_eq!(run("pay --csv wages.csv", "--key new.key --journal j")["paid"], 2);
    assert_eq!(desk.paid().await, 6);
}

#[tokio::test]
async fn a_used_address_is_swept_to_only_on_purpose_and_then_keeps_its_former() {
    let (firm, [old, new]) = firm_with_keys().await;
    let (at, payee) = (firm.folder.path(), firm.net.address(member(1)));
    let desk = Desk::new(&firm.net, at);
    let node = desk.node.replace(&firm.net.naming(), "");
    desk.sheet(&[("wage", 100)]);
    desk.run("pay --csv wages.csv --key old.key").unwrap();
    desk.run(&format!("sweep --from {old} --to {new} --prepare sweep.json")).unwrap();
    run(at, "sign sweep.json --key old.key --yes");
    firm.net.pay(member(0), Output::new(10, new)).await.unwrap();
    desk.run(&format!("pay {payee} 1 --key new.key")).unwrap();
    assert_fails(at, &format!("send sweep.json {node}"), "has spent before");
    run(at, &format!("send sweep.json --to-used {node}"));

    // The first of these reads no history, and the second journal's cache is lost.
    desk.run(&format!("pay {payee} 1 --key new.key --former {old} --journal a")).unwrap();
    desk.run(&format!("pay --csv wages.csv --key new.key --former {old} --journal b")).unwrap();
    let scope = at.join("b").read_dir().unwrap().next().unwrap().unwrap().path();
    // As release 0.6.0 left it, only the cache knows. The next run notes it again.
    let _ = std::fs::remove_file(scope.join("formers"));
    desk.run("pay --csv wages.csv --key new.key --journal b").unwrap();
    std::fs::write(scope.join("cache/damage"), "a flipped bit").unwrap();
    for journal in ["a", "b"] {
        desk.run(&format!("pay --csv wages.csv --key new.key --journal {journal}")).unwrap();
    }
    assert_eq!(desk.paid().await, 102);
}

#[tokio::test]
async fn only_a_listed_address_ends_ids_and_no_id_that_another_has_ended_is_paid() {
    let (firm, keys @ [old, _]) = firm_with_keys().await;
    let (desk, payee) = (Desk::new(&firm.net, firm.folder.path()), firm.net.address(member(1)));
    let paid = desk.run(&format!("pay {payee} 5 --id a --reference a --key old.key")).unwrap();
    let other = desk.account("other", 0).await;
    desk.run(&format!("pay {other} 1 --id b --key old.key")).unwrap();
    let mut config = change_key(&firm, keys);
    config["accounts"]["desk"] = json!({ "key": "../new.key" });
    let wallet = firm.serve("first", &config, init).await;
    assert_eq!(wallet.pay("c", 5).await["status"], "saved");
    let look = wallet.call(Method::GET, "/v1/payments/a", &Value::Null).await;
    for reply in [look, wallet.submit("a", 5).await, wallet.cancel("b").await] {
        assert_eq!(reply["error"]["code"], "not_ready");
        assert!(text(&reply["error"]["message"]).contains("`former`"), "{reply}");
    }

    let restart = async |setting: &str| {
        let mut config = config.clone();
        config["accounts"]["desk"][setting] = json!([old]);
        let config = toml::to_string(&config).unwrap();
        wallet.crash_and(|home| std::fs::write(home.join("wallet.toml"), config).unwrap()).await;
    };
    restart("not_former").await;
    assert_eq!(wallet.pay("b", 5).await["status"], "saved");
    restart("former").await;
    assert_eq!(wallet.pay("a", 5).await["transfer"], paid["id"]);
    assert_eq!(wallet.pay("b", 5).await["status"], "saved");
    assert_eq!(firm.received().await.len(), 3);
}

#[tokio::test]
async fn ids_that_an_ended_head_never_paid_are_free_also_if_the_old_key_had_taken_them() {
    let ((firm, keys @ [old, new]), next) = (firm_with_keys().await, Net::funded(spec(2)).await);
    let (desk, later) =
        (Desk::new(&firm.net, firm.folder.path()), Desk::new(&next, firm.folder.path()));
    let pay = format!("pay {} 5 --id wage --journal j", firm.net.address(member(1)));
    let liar = Liar::start(&firm.net).await;
    liar.tell(Lie::DropsPayments);
    let url = firm.net.plan().member(member(0)).api_url();
    let (at, line) = (
        firm.folder.path().to_owned(),
        format!("{pay} --key old.key --timeout 5 {}", desk.node.replace(&url, &liar.url)),
    );
    tokio::task::spawn_blocking(move || try_run(&at, &line)).await.unwrap().unwrap_err();
    change_key(&firm, keys);
    firm.end().await;
    firm.net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
    desk.fails(&format!("{pay} --key new.key --former {old}"), "nothing was paid");

    next.pay(member(0), Output::new(10, new)).await.unwrap();
    later.run(&format!("{pay} --key new.key")).unwrap();
}

#[tokio::test]
async fn a_sweep_does_not_take_an_address_for_new_that_it_cannot_see() {
    let (firm, [old, new]) = firm_with_keys().await;
    let (liar, at) = (Liar::start(&firm.net).await, firm.folder.path().to_owned());
    liar.tell(Lie::ForbidsFeeds);
    let token = firm.net.folder(member(0)).join("token");
    let sweep = format!(
        "sweep --from {old} --to {new} --key old.key --url {} --token-file {}",
        liar.url,
        token.display()
    );
    let both = move || {
        assert_fails(&at, &sweep, "does not show whether");
        run(&at, &format!("{sweep} --to-used"))
    };
    assert_eq!(tokio::task::spawn_blocking(both).await.unwrap()["amount"], "1000");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sweep_does_not_take_an_address_for_new_whose_history_is_gone() {
    let (firm, [old, new]) = firm_with_keys().await;
    let (mut desk, liar) = (Desk::new(&firm.net, firm.folder.path()), Liar::start(&firm.net).await);
    firm.net.pay(member(0), Output::new(5, new)).await.unwrap();
    desk.run(&format!("pay {old} 5 --id long-ago --key new.key")).unwrap();
    liar.tell(Lie::Pruned(firm.net.send(0, 0, 1).await));
    desk.node = desk.node.replace(&firm.net.plan().member(member(0)).api_url(), &liar.url);
    let sweep = format!("sweep --from {old} --to {new} --key old.key");
    block_in_place(|| {
        desk.fails(&sweep, "history is gone that could show");
        assert_eq!(desk.run(&format!("{sweep} --to-used")).unwrap()["amount"], "1005");
    });
}

#[tokio::test]
async fn a_sweep_that_finds_nothing_succeeds_only_if_an_earlier_one_has_retired_the_address() {
    let (firm, [_, new]) = firm_with_keys().await;
    let desk = Desk::new(&firm.net, firm.folder.path());
    let robbed = desk.account("robbed", 0).await;
    let sweep = format!("sweep --from {robbed} --to {new} --key robbed.key");
    desk.fails(&sweep, "could pay ids again");
    firm.net.pay(member(0), Output::new(1, robbed)).await.unwrap();
    assert_eq!([(); 2].map(|()| desk.run(&sweep).unwrap()["amount"].clone()), ["1", "0"]);
}

#[tokio::test]
async fn a_reader_of_ended_ids_is_sent_back_only_for_an_address_that_ended_some_behind_it() {
    let (firm, keys @ [old, _]) = firm_with_keys().await;
    let (desk, payee) = (Desk::new(&firm.net, firm.folder.path()), firm.net.address(member(1)));
    let paid = desk.run(&format!("pay {payee} 5 --id a --key old.key")).unwrap();
    let whole = change_key(&firm, keys);
    let mut config = whole.clone();
    config["accounts"]["desk"] = json!({ "key": "../new.key" });
    let wallet = firm.serve("first", &config, init).await;
    let read = async |wallet: &Service, from: &str| {
        let has_read = |it: &Value| it["caught_up"] == true || it["error"]["code"] == "conflict";
        wallet
            .until(Method::GET, &format!("/v1/payments?from={from}"), &Value::Null, has_read)
            .await
    };
    let restart = async |config: &Value| {
        let config = toml::to_string(config).unwrap();
        wallet.crash_and(|home| std::fs::write(home.join("wallet.toml"), config).unwrap()).await;
    };
    wallet.pay("b", 5).await;
    let first = read(&wallet, "0").await;
    assert_eq!(first["payments"].as_array().unwrap().len(), 1);

    // An account that has ended nothing yet brings in no id.
    desk.account("till", 0).await;
    config["accounts"]["till"] = json!({ "key": "../till.key" });
    restart(&config).await;
    let idle = read(&wallet, text(&first["next"])).await;
    assert_eq!(idle["payments"], json!([]));

    config["accounts"]["desk"]["former"] = json!([old]);
    restart(&config).await;
    for wallet in [&wallet, &firm.serve("second", &whole, init).await] {
        let refusal = read(wallet, text(&idle["next"])).await;
        assert_eq!(refusal["error"]["code"], "conflict", "{refusal}");
        let from = text(&refusal["error"]["message"]).split(['=', ',']).nth(1).unwrap();
        let again = read(wallet, from).await;
        assert_eq!(again["payments"][0]["transfer"], paid["id"]);
        assert_eq!(read(wallet, text(&again["next"])).await["payments"], json!([]));
    }
}

#[tokio::test]
async fn the_feed_has_what_a_reused_address_hands_over_after_another_was_swept_first() {
    let (firm, keys @ [old, new]) = firm_with_keys().await;
    let (mut config, desk) = (change_key(&firm, keys), Desk::new(&firm.net, firm.folder.path()));
    desk.run(&format!("sweep --from {new} --to {old} --to-used --key new.key")).unwrap();
    let third = desk.account("third", 0).await;
    pay_in(&firm, new, "stray").await;
    desk.run(&format!("sweep --from {new} --to {third} --key new.key")).unwrap();
    pay_in(&firm, old, "between").await;
    desk.run(&format!("sweep --from {old} --to {third} --to-used --key old.key")).unwrap();
    pay_in(&firm, old, "thief").await;
    config["accounts"]["desk"] = json!({ "key": "../third.key", "former": [old, new] });
    let feed = listed(&firm.serve("first", &config, init).await, &mut "0".into()).await;
    assert!(names(&feed).contains(&"between") && !names(&feed).contains(&"thief"), "{feed:?}");
}
