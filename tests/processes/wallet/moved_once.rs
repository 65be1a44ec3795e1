//! Balances move once, and whatever is in them has been credited once.

use headwater_devnet::{Spec, wait_for};
use headwater_files::write_key;
use headwater_format::{Address, Output, SecretKey};
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm};
use crate::support::*;

async fn firm_with_heads(count: usize) -> Firm {
    Firm::prepare_in(Spec { heads: vec![2; count], ..spec(2) }, FUNDS).await.started().await
}

#[tokio::test]
async fn an_older_heads_balances_do_not_move_again_whatever_journal_is_lost() {
    let firm = firm_with_heads(3).await;
    firm.close(0).await;
    firm.process.stop().await.unwrap();
    run(&firm.home_with("second", &firm.config_in(1)), &firm.move_from(0, "first"));
    // Nothing that this run is given names the second head.
    let slip = format!("{} --journal lost --first-move", firm.move_from(0, "first"));
    let third = firm.home_with("third", &firm.config_in(2));
    assert_fails(&third, &slip, "into another head");
    firm.close(1).await;
    assert_fails(&third, &slip, "into another head");
    run(&third, &firm.move_from(1, "second"));
    assert_eq!(firm.owned_in(2).await, FUNDS);
}

#[tokio::test]
async fn a_move_whose_new_head_ends_halfway_goes_on_from_there() {
    let firm = firm_with_heads(3).await;
    firm.close(0).await;
    firm.process.stop().await.unwrap();
    let first_move = firm.move_from(0, "first");
    firm.interrupt_after_deposit(&firm.home_with("second", &firm.config_in(1)), &first_move);
    let is_credited = || async {
        anyhow::ensure!(firm.owned_in(1).await == FUNDS, "it is under way");
        Ok(())
    };
    wait_for(None, is_credited).await.unwrap();
    firm.close(1).await;
    let third = firm.home_with("third", &firm.config_in(2));
    assert_fails(&third, &first_move, "move from it");
    assert_eq!(run(&third, &firm.move_from(1, "second"))["amount"], FUNDS.to_string());
    firm.run_in(2, &format!("pay {} 1 --key funds.key", firm.account.named(firm.head(0)))).unwrap();
    assert_eq!(firm.owned_in(2).await, FUNDS + 1);
}

#[tokio::test]
async fn no_payment_is_left_behind_unread() {
    let firm = firm_with_heads(2).await;
    let read = async |path: &str| {
        firm.until(Method::GET, path, &Value::Null, |it| it["caught_up"] == true).await
    };
    let onward = |page: Value| format!("/v1/incoming?from={}", text(&page["next"]));
    let cursor = onward(read("/v1/incoming").await);
    firm.net.pay(member(1), Output::new(250, firm.account)).await.unwrap();
    firm.close(0).await;
    firm.pay("late", 1).await;
    // This page may never have arrived.
    let cursor = onward(read(&cursor).await);
    firm.process.stop().await.unwrap();
    let (home, command) = (firm.home_with("next", &firm.config_in(1)), firm.move_from(0, "first"));
    let init = "wallet init --after ../first/journal";
    for command in [&command, init] {
        assert_fails(&home, command, "a reader of /v1/incoming");
    }
    run(&firm.home_with("vouched", &firm.config_in(1)), &format!("{init} --credited desk"));

    firm.restart_with(&firm.config).await;
    firm.pay("later", 1).await;
    assert_eq!(read(&cursor).await["payments"], json!([]));
    firm.process.stop().await.unwrap();
    run(&home, &command);
}

#[tokio::test]
async fn what_reaches_a_former_address_late_is_new_money_when_it_is_swept() {
    let firm = firm_with_heads(1).await;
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
