//! What was ordered before a change of key, and what the old key can still do.

use headwater_files::read_key;
use headwater_format::{Address, Body, Output};
use headwater_wallet::engine::{IdHash, Memo};
use reqwest::Method;
use serde_json::{Value, json};

use super::desk::Desk;
use super::firm::{Firm, init};
use crate::support::*;

/// The account is its key's own, and `old` has 1,000.
async fn firm_with_keys() -> (Firm, [Address; 2]) {
    let mut firm = Firm::prepare(0).await;
    let desk = Desk::new(&firm.net, firm.folder.path());
    let keys = [desk.account("old", 1000).await, desk.account("new", 0).await];
    firm.config["accounts"]["desk"] = json!({ "key": "../old.key" });
    (firm, keys)
}

/// Sweeps, and returns the configuration with the new key.
fn change_key(firm: &Firm, [old, new]: [Address; 2]) -> Value {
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
    for scope in at.join("b").read_dir().unwrap() {
        let _ = std::fs::write(scope.unwrap().path().join("cache/damage"), "a flipped bit");
    }
    for journal in ["a", "b"] {
        desk.run(&format!("pay --csv wages.csv --key new.key --journal {journal}")).unwrap();
    }
    assert_eq!(desk.paid().await, 102);
}
