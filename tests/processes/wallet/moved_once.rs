//! Balances move once, and whatever is in them has been credited once.

use headwater_devnet::{Spec, wait_for};
use headwater_files::write_key;
use headwater_format::{Address, Output, SecretKey};
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm};
use super::moves::ended;
use crate::support::*;

async fn firm_with_heads(count: usize) -> Firm {
    Firm::prepare_in(Spec { heads: vec![2; count], ..spec(2) }, FUNDS).await.started().await
}

#[tokio::test]
async fn an_older_heads_balances_do_not_move_again_whatever_journal_is_lost() {
    let firm = firm_with_heads(3).await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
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
    firm.stop_at_the_end().await;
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
    firm.status_when(|it| it["condition"] == "settled").await;
    firm.pay_old("late", 1).await;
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
    firm.pay_old("later", 1).await;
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

#[tokio::test]
async fn commands_pay_no_old_id_after_a_move_but_for_those_that_they_have_freed() {
    let firm = firm_with_heads(2).await;
    let (made, key) = (Time::now(), firm.folder.path().join("desk.key"));
    let pay = |head, id: &str| {
        let payer = format!("--from {} --key {}", firm.account, key.display());
        firm.run_in(head, &format!("pay {} 100 --id {id} --created-at {made} {payer}", firm.payee))
    };
    firm.pay("wage", 100).await;
    firm.close(0).await;
    firm.pay_old("late", 1).await;
    let cancelled = firm.call(Method::POST, "/v1/payments/unseen/cancel", &json!({})).await;
    assert_eq!(cancelled["error"]["code"], "pruned", "a copy with a later date may follow");
    firm.process.stop().await.unwrap();
    assert!(pay(0, "bonus").unwrap_err().contains("nothing was paid"));
    run(&firm.home_with("next", &firm.config_in(1)), &firm.move_from(0, "first"));
    assert!(pay(1, "wage").unwrap_err().contains("history is gone"));
    pay(1, "bonus").unwrap();
    assert_eq!(firm.owned_in(1).await, FUNDS - 200);
}

#[tokio::test]
async fn an_account_that_is_added_after_a_move_leaves_old_ids_in_doubt() {
    let firm = firm_with_heads(2).await;
    let mut order = firm.order("invoice", 1);
    (order["account"], order["created_at"]) = (json!("till"), json!(Time(1)));
    firm.close(0).await;
    firm.pay_old("late", 1).await;
    firm.process.stop().await.unwrap();
    let (mut config, key) = (firm.config_in(1), SecretKey::generate());
    let moving = |home: &std::path::Path| _ = run(home, &firm.move_from(0, "first"));
    let wallet = firm.serve("next", &config, moving).await;
    write_key(&firm.folder.path().join("till.key"), &key).unwrap();
    config["accounts"]["till"] = json!({ "key": "../till.key", "owner": firm.account.owner });
    wallet.restart_with(&config).await;
    let is_answer = |it: &Value| it["final"] == true || it["error"]["code"] == "pruned";
    let answer = wallet.until(Method::POST, "/v1/payments", &order, is_answer).await;
    assert_eq!(answer["error"]["code"], "pruned");
    config["accounts"]["till"]["new"] = json!(true);
    wallet.restart_with(&config).await;
    assert_eq!(ended(&wallet, "/v1/payments", order).await["code"], "head_settled");

    let till = Address::new(firm.account.owner, Some(key.public()));
    let leave = format!("rekey {till} --book {till} --key {}", firm.owner_key());
    assert!(firm.run_in(1, &leave).unwrap_err().contains("would stay there"));
    firm.run_in(1, &format!("{leave} --leave-ids")).unwrap();
}

#[tokio::test]
async fn an_order_from_after_the_settlement_stays_listed_and_is_paid_in_the_next_head() {
    let firm = firm_with_heads(2).await;
    let (admin, ledger) = (firm.net.ledger_admin().unwrap(), firm.net.ledger_client());
    admin.set_block_ms(3_600_000).await.unwrap();
    for index in [0, 1] {
        firm.net.client(member(index)).unwrap().end(firm.head(0)).await.unwrap();
    }
    let settling = || async {
        admin.mine(1).await?;
        ledger.settled_ms(firm.head(0)).await?.ok_or(anyhow::anyhow!("it has not settled"))
    };
    let mut order = firm.order("late", 5);
    order["created_at"] = json!(Time(wait_for(None, settling).await.unwrap()));
    firm.until(Method::POST, "/v1/payments?wait_ms=0", &order, |it| it["status"] == "pending")
        .await;
    admin.set_block_ms(200).await.unwrap();
    let is_sent_on =
        |it: &Value| it["error"]["message"].as_str().is_some_and(|it| it.contains("next head"));
    firm.until(Method::POST, "/v1/payments", &order, is_sent_on).await;
    let pending = firm.call(Method::GET, "/v1/payments?pending=true", &Value::Null).await;
    assert_eq!(pending["payments"][0]["id"], "late");
    assert_eq!(
        firm.call(Method::GET, "/v1/payments/late", &Value::Null).await["status"],
        "pending"
    );
    firm.process.stop().await.unwrap();
    let moving = |home: &std::path::Path| _ = run(home, &firm.move_from(0, "first"));
    let wallet = firm.serve("next", &firm.config_in(1), moving).await;
    assert_eq!(ended(&wallet, "/v1/payments", order).await["status"], "saved");
}

#[tokio::test]
async fn a_move_that_cannot_make_the_least_deposit_says_so_before_it_begins() {
    let mut spec = Spec { heads: vec![2; 2], ..spec(2) };
    spec.terms.min_deposit = 1000;
    let mut firm = Firm::prepare_in(spec, FUNDS).await;
    let key = SecretKey::generate();
    write_key(&firm.folder.path().join("poor.key"), &key).unwrap();
    firm.config["accounts"]["desk"] = json!({ "key": "../poor.key" });
    firm.net.pay(member(0), Output::new(5, Address::owner_only(key.public()))).await.unwrap();
    let firm = firm.started().await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    let command = firm.move_from(0, "first").replace(&firm.owner_key(), "../poor.key");
    assert_fails(&firm.home_with("next", &firm.config_in(1)), &command, "this run moved nothing");
}

#[tokio::test]
async fn money_that_passes_through_a_second_former_address_is_credited_once() {
    let firm = firm_with_heads(1).await;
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

#[tokio::test]
async fn a_move_that_can_go_on_from_two_heads_goes_on_from_one() {
    let firm = firm_with_heads(3).await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    let (direct, admin) = (firm.move_from(0, "first"), firm.net.ledger_admin().unwrap());
    // Its mark cannot become final, so it deposits nothing.
    admin.set_block_ms(3_600_000).await.unwrap();
    assert_fails(
        &firm.home_with("second", &firm.config_in(1)),
        &format!("{direct} --timeout 0"),
        "in time",
    );
    admin.set_block_ms(200).await.unwrap();
    firm.close(1).await;
    let third = firm.home_with("third", &firm.config_in(2));
    firm.interrupt_after_deposit(&third, &direct);
    assert_fails(
        &firm.home_with("other", &firm.config_in(2)),
        &firm.move_from(1, "second"),
        "would count twice",
    );
    run(&third, &direct);
    assert_eq!(firm.owned_in(2).await, FUNDS);
}

#[tokio::test]
async fn a_deposit_with_no_mark_is_not_hidden_by_another_wallets_later_one() {
    let firm = firm_with_heads(3).await;
    write_key(&firm.folder.path().join("till.key"), &SecretKey::generate()).unwrap();
    let [before, after] = [0, 1].map(|head| {
        let mut config = firm.config_in(head);
        config["accounts"]["desk"] = json!({ "key": "../till.key", "owner": firm.account.owner });
        config
    });
    let till = firm.serve("served", &before, super::firm::init).await;
    till.status_when(|it| it["role"] == "paying").await;
    firm.close(0).await;
    for wallet in [&*firm, &till] {
        wallet.stop_at_the_end().await;
    }
    // All that a move by release 0.8.0 leaves on the main ledger.
    let (owner, key) = (firm.account.owner, firm.owner_key());
    let grant = headwater_format::Entry::new(10_000, Address::owner_only(owner));
    firm.net.ledger_admin().unwrap().faucet(&[grant]).await.unwrap();
    firm.run_in(1, &format!("deposit 1000 --to {} --key {key}", Address::carrier(owner))).unwrap();
    run(&firm.home_with("second", &after), &firm.move_from(0, "served"));
    assert_fails(
        &firm.home_with("third", &firm.config_in(2)),
        &firm.move_from(0, "first"),
        "--first-move",
    );
}

#[tokio::test]
async fn an_empty_account_does_not_go_past_the_head_that_it_has_moved_to() {
    let firm = Firm::prepare_in(Spec { heads: vec![2; 3], ..spec(2) }, 0).await.started().await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    run(&firm.home_with("second", &firm.config_in(1)), &firm.move_from(0, "first"));
    // It may have paid ids there, though the move deposited nothing.
    firm.close(1).await;
    let third = firm.home_with("third", &firm.config_in(2));
    assert_fails(&third, &firm.move_from(0, "first"), "into another head");
    run(&third, &firm.move_from(1, "second"));
}

#[tokio::test]
async fn balances_are_not_added_to_those_that_came_from_an_earlier_head() {
    let firm = firm_with_heads(3).await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    run(&firm.home_with("second", &firm.config_in(1)), &firm.move_from(0, "first"));
    firm.close(1).await;
    // As after a move by release 0.8.0, which left no mark, from the first head into the third.
    let signpost = firm.account.signpost(firm.head(0).tag());
    firm.run_in(2, &format!("rekey {signpost} --no-key --key {}", firm.owner_key())).unwrap();
    let third = firm.home_with("third", &firm.config_in(2));
    assert_fails(&third, &firm.move_from(1, "second"), "from an earlier head");
    assert_eq!(firm.owned_in(2).await, 0);
}
