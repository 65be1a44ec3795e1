//! Who counts as an account's former address, and what a rerun under the new key finds.

use headwater_files::read_key;
use headwater_format::{Address, Answer, Body, Output, SecretKey};
use headwater_wallet::engine::{MAX_FORMERS, Memo};
use serde_json::json;
use tokio::task::block_in_place;

use super::desk::Desk;
use super::firm::{FUNDS, Firm, init};
use super::keys::{change_key, firm_with_keys};
use super::liar::{Liar, Lie};
use crate::support::*;

/// Pays the key's address 1, and spends one of its entries with the memo.
async fn spend_one(firm: &Firm, key: &SecretKey, to: Address, memo: Memo) {
    let from = Address::owner_only(key.public());
    firm.net.pay(member(0), Output::new(1, from)).await.unwrap();
    let coins =
        firm.net.client(member(0)).unwrap().entries(&from, Default::default()).await.unwrap();
    let output =
        Output { reference: memo.reference([0; 7]), ..Output::new(coins.entries[0].amount, to) };
    let transfer = Body::new(vec![coins.entries[0].id], vec![output]).sign([key]);
    firm.net.save(member(0), &transfer).await.unwrap();
}

#[tokio::test]
async fn a_stolen_key_cannot_pass_the_account_off_as_a_services() {
    let (firm, keys @ [old, _]) = firm_with_keys().await;
    change_key(&firm, keys);
    let stolen = read_key(&firm.folder.path().join("old.key")).unwrap();
    spend_one(&firm, &stolen, old, Memo::Sweep { wallet: [0; 8], is_service: true }).await;
    let (desk, payee) = (Desk::new(&firm.net, firm.folder.path()), firm.net.address(member(1)));
    desk.run(&format!("pay {payee} 5 --id a --key new.key")).unwrap();
    desk.run(&format!("pay {payee} 5 --id b --key new.key --former {old} --journal j")).unwrap();
}

#[tokio::test]
async fn a_sweep_is_refused_where_history_could_tie_no_more_addresses() {
    let (firm, [old, new]) = firm_with_keys().await;
    for _ in 0..MAX_FORMERS {
        spend_one(&firm, &SecretKey::generate(), new, Memo::Moved).await;
    }
    let desk = Desk::new(&firm.net, firm.folder.path());
    desk.fails(&format!("sweep --from {old} --to {new} --key old.key"), "has taken 64 sweeps");
}

/// `sweep` refuses such a target, so the old key's transfer stands for one that had passed that check.
#[tokio::test]
async fn sweeps_that_overtake_the_old_keys_do_not_hide_its_ids() {
    let (firm, [old, new]) = firm_with_keys().await;
    let (desk, payee) = (Desk::new(&firm.net, firm.folder.path()), firm.net.address(member(1)));
    desk.run(&format!("pay {payee} 5 --id rent --key old.key")).unwrap();
    for _ in 0..MAX_FORMERS {
        spend_one(&firm, &SecretKey::generate(), new, Memo::Moved).await;
    }
    let old_key = read_key(&firm.folder.path().join("old.key")).unwrap();
    spend_one(&firm, &old_key, new, Memo::Moved).await;
    let pay = |rest: &str| format!("pay {payee} 5 --key new.key {rest}");
    desk.fails(&pay("--id rent"), "too many to read");
    desk.run(&pay(&format!("--id rent --former {old} --no-other-former"))).unwrap();
    assert_eq!(desk.paid().await, 5);
    desk.run(&pay("--id water")).unwrap();

    let mut config = firm.config.clone();
    config["accounts"]["desk"] =
        json!({ "key": "../new.key", "former": [old], "no_other_former": true });
    assert_eq!(firm.serve("told", &config, init).await.pay("gas", 5).await["status"], "saved");
    assert_eq!(desk.paid().await, 15);
}

#[tokio::test]
async fn a_journal_is_told_of_a_stranger_once_and_keeps_the_last_word() {
    let firm = Firm::start(FUNDS).await;
    firm.status_when(|it| it["role"] == "paying").await;
    firm.process.stop().await.unwrap();
    let (desk, stranger) = (Desk::new(&firm.net, firm.folder.path()), firm.account);
    let own = desk.account("own", 10).await;
    desk.run(&format!("sweep --from {stranger} --to {own} --key desk.key")).unwrap();
    let pay = |rest: &str| format!("pay {} 1 --key own.key {rest}", firm.payee);
    desk.run(&pay(&format!("--id a --not-former {stranger}"))).unwrap();
    desk.run(&pay("--id b")).unwrap();
    desk.fails(&pay(&format!("--id c --former {stranger}")), "a wallet service has used");
    desk.fails(&pay("--id c"), "a wallet service has used");
}

/// A cache of release 0.6.0 has a stranger that swept in as if it had been listed.
#[tokio::test]
async fn an_address_that_the_journal_has_as_former_can_be_disowned() {
    let (firm, [stranger, own]) = firm_with_keys().await;
    let (desk, payee) = (Desk::new(&firm.net, firm.folder.path()), firm.net.address(member(1)));
    firm.net.pay(member(0), Output::new(100, own)).await.unwrap();
    desk.run(&format!("pay {payee} 1 --id first --key new.key --former {stranger}")).unwrap();
    desk.run(&format!("pay {stranger} 1 --id a --key old.key")).unwrap();
    desk.run(&format!("pay {payee} 5 --id a --key new.key --not-former {stranger}")).unwrap();

    let mut config = firm.config.clone();
    config["accounts"]["desk"] = json!({ "key": "../new.key", "former": [stranger] });
    let wallet = firm.serve("first", &config, init).await;
    assert_eq!(wallet.pay("second", 1).await["status"], "saved");
    wallet.process.stop().await.unwrap();
    desk.run(&format!("pay {stranger} 1 --id b --key old.key")).unwrap();
    config["accounts"]["desk"] = json!({ "key": "../new.key", "not_former": [stranger] });
    let config = toml::to_string(&config).unwrap();
    wallet.crash_and(|home| std::fs::write(home.join("wallet.toml"), config).unwrap()).await;
    assert_eq!(wallet.pay("b", 5).await["status"], "saved");
    assert_eq!(desk.paid().await, 12);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unfinished_payment_with_no_id_is_not_made_again_under_the_new_key() {
    let (firm, keys @ [old, _]) = firm_with_keys().await;
    let (net, desk) = (&firm.net, Desk::new(&firm.net, firm.folder.path()));
    let orders = [format!("pay {} 10", net.address(member(1))), "withdraw 10".into()];
    let (slow, mut earlier) = (Liar::start(net).await, Desk::new(net, firm.folder.path()));
    slow.tell(Lie::Answers(Answer::Pending));
    earlier.node = earlier.node.replace(&net.plan().member(member(0)).api_url(), &slow.url);
    for order in &orders {
        let order = format!("{order} --key old.key --journal j --timeout 1");
        block_in_place(|| earlier.fails(&order, "run the same command again"));
    }
    change_key(&firm, keys);
    for order in &orders {
        desk.fails(
            &format!("{order} --key new.key --journal j --resume --former {old}"),
            "under a former key",
        );
    }
}

#[tokio::test]
async fn a_deposits_id_is_found_from_a_dead_draft_and_under_a_new_key() {
    let (net, folder) = (Net::funded(spec(2)).await, tempfile::tempdir().unwrap());
    let (desk, funds) = (Desk::new(&net, folder.path()), net.address(member(0)));
    let key = net.folder(member(0)).join("funds.key");
    let (to, ledger) = (net.address(member(1)), net.plan().ledger_url());
    let deposit = |rest: &str| {
        desk.run(&format!("deposit 5000 --to {to} --id a --ledger {ledger} {rest}")).unwrap()
    };
    let prepare = |file: &str| {
        deposit(&format!("--from {funds} --journal drafts --valid-blocks 1 --prepare {file}"));
        let file: serde_json::Value =
            headwater_files::read_json(&folder.path().join(file)).unwrap();
        serde_json::from_value::<Body>(file["transfers"][0]["body"].clone()).unwrap().id()
    };
    prepare("1.json");
    // It takes long enough for the draft to expire for good.
    let made = deposit(&format!("--key {} --journal other", key.display()));
    net.ledger_admin().unwrap().mine(2).await.unwrap();
    assert_eq!(json!(prepare("2.json")), made["id"]);

    desk.account("new", 0).await;
    assert_eq!(deposit(&format!("--key new.key --former {funds}"))["id"], made["id"]);
}

#[tokio::test]
async fn a_prepared_deposit_is_not_sent_once_a_former_address_has_used_its_id() {
    let (net, folder) = (Net::funded(spec(2)).await, tempfile::tempdir().unwrap());
    let (desk, old) = (Desk::new(&net, folder.path()), net.address(member(0)));
    let key = |index| net.folder(member(index)).join("funds.key").display().to_string();
    let (new, ledger) = (net.address(member(1)), net.plan().ledger_url());
    let deposit =
        |rest: &str| desk.run(&format!("deposit 5000 --to {new} --id a --ledger {ledger} {rest}"));
    let prepare = format!("--from {new} --former {old} --journal drafts --prepare 1.json");
    deposit(&prepare).unwrap();
    deposit(&format!("--key {} --journal other", key(0))).unwrap();
    crate::support::run(folder.path(), &format!("sign 1.json --yes --key {}", key(1)));
    let (url, token) =
        (net.plan().member(member(0)).api_url(), net.folder(member(0)).join("token"));
    let send =
        format!("send 1.json --url {url} --token-file {} --ledger {ledger}", token.display());
    crate::support::assert_fails(folder.path(), &send, "its id has been used");
    assert!(deposit(&prepare).unwrap_err().contains("nothing to sign"));
}
