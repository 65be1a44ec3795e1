//! Moves that are refused or cut short, and what may follow them.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use headwater_devnet::wait_for;
use headwater_format::{Address, Asset, Output, SecretKey};
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm, Service};
use super::later_heads::{firm_with_heads, new_key, rekeyed_firm, start_of_head};
use super::liar::{Liar, Lie};
use super::moves::{ended, in_head};
use super::next_heads::NEXT;
use crate::support::*;

/// In the next head, its replaced key has taken back 1000 that were paid in.
async fn firm_with_an_early_spend() -> Firm {
    let firm = rekeyed_firm(2).await;
    spend_early(&firm).await;
    firm
}

async fn spend_early(firm: &Firm) {
    firm.net.pay(NEXT, Output::new(1000, firm.account)).await.unwrap();
    let key = firm.folder.path().join("desk.key");
    let thief = format!("--from {} --key {}", firm.account, key.display());
    firm.run_in(1, &format!("pay {} 1000 {thief} --own-member", firm.payee)).unwrap();
}

async fn serve_journal_of(firm: &Firm, home: &Path, head: usize) -> Service {
    let take = |to: &Path| std::fs::rename(home.join("journal"), to.join("journal")).unwrap();
    firm.serve(&format!("serving-{head}"), &firm.config_in(head), take).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn history_that_is_said_to_be_gone_hides_no_early_spend() {
    let firm = firm_with_an_early_spend().await;
    let later = firm.net.pay(NEXT, Output::new(1, firm.payee)).await.unwrap();
    let (liar, mut config) =
        (Liar::before(firm.net.client(NEXT).unwrap()).await, firm.config_in(1));
    liar.tell(Lie::Pruned(later));
    config["members"][0]["url"] = json!(liar.url);
    // The lie is in the member's index of payments, which a wallet reads only at its own.
    config["members"][0]["own"] = json!(true);
    assert_fails(&firm.home_with("refused", &config), &firm.move_from(0, "first"), "feed_from");
}

#[tokio::test]
async fn a_key_that_only_the_new_head_has_replaced_has_nothing_credited_that_it_took_back() {
    let firm = firm_with_heads(2).await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    spend_early(&firm).await;
    let rekey = format!("rekey {} --no-key --only head --key {}", firm.account, firm.owner_key());
    firm.run_in(1, &rekey).unwrap();
    let home = firm.home_with("refused", &firm.config_in(1));
    assert_fails(&home, &firm.move_from(0, "first"), "feed_from");
}

#[tokio::test]
async fn a_key_that_only_the_main_ledger_has_revoked_gets_no_balance() {
    let firm = firm_with_heads(2).await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    let revoke = format!("rekey {} --only ledger --key {}", firm.account, firm.owner_key());
    firm.run_in(0, &revoke).unwrap();
    let home = firm.home_with("next", &firm.config_in(1));
    assert_fails(&home, "wallet init --after ../first/journal", "which was replaced");
    run(&home, &firm.move_from(0, "first"));
    let key = firm.folder.path().join("desk.key");
    let theft = format!("pay {} 1 --from {} --key {}", firm.payee, firm.account, key.display());
    assert!(firm.run_in(1, &theft).unwrap_err().contains("key"));
    assert_eq!(firm.owned_in(1).await, FUNDS);
}

#[tokio::test]
async fn a_key_that_only_the_wallets_file_has_replaced_is_not_set_again() {
    let (firm, key) = (rekeyed_firm(2).await, "third.key");
    new_key(&firm, key);
    let mut config = firm.config_in(1);
    config["accounts"]["desk"]["key"] = json!(format!("../{key}"));
    run(&firm.home_with("next", &config), &firm.move_from(0, "first"));
    let proof = firm.net.client(NEXT).unwrap().account(&firm.account).await.unwrap();
    assert_eq!(proof.account.record.unwrap().key, None);
}

#[tokio::test]
async fn a_wallet_that_starts_after_a_refused_move_credits_no_thief() {
    let firm = firm_with_an_early_spend().await;
    let home = firm.home_with("refused", &firm.config_in(1));
    assert_fails(&home, &firm.move_from(0, "first"), "feed_from");
    for serve in ["wallet serve --check", "wallet serve"] {
        assert_fails(&home, serve, "run it again");
    }
}

#[tokio::test]
async fn a_second_owners_feed_waits_until_its_move_has_looked_for_a_thief() {
    let (firm, till) = firm_of_two_owners(2).await;
    let (file, owner) = (|name| firm.folder.path().join(name), second_owners_key(&firm));
    let key = new_key(&firm, "new.key").public();
    firm.run_in(0, &format!("rekey {till} --new-key {key} --key {owner} --only head")).unwrap();
    let mut config = firm.config.clone();
    config["accounts"]["till"] = json!({ "key": "../new.key", "address": till });
    firm.restart_with(&config).await;
    wind_up(&firm, &firm, 0).await;
    firm.net.pay(NEXT, Output::new(1000, till)).await.unwrap();
    let thief = format!("--from {till} --key {} --own-member", file("till.key").display());
    firm.run_in(1, &format!("pay {} 1000 {thief}", firm.payee)).unwrap();

    let (mut next, command) = (firm.config_in(1), firm.move_from(0, "first"));
    next["accounts"] = config["accounts"].take();
    let (by_first, command) = (&command, command.replace(&firm.owner_key(), &owner));
    let moving = |home: &Path| {
        // The second owner's run is refused, but gives its account the key that the first one's needs.
        assert_fails(home, by_first, "lacks its key");
        assert_fails(home, &command, "feed_from");
        run(home, by_first);
    };
    let wallet = firm.serve("next", &next, moving).await;
    let refusal = try_run(&wallet.home, &command).unwrap_err();
    let feed = &format!("/v1/incoming?account=till&from={}", start_of_head(&wallet).await);
    let is_held = |it: &Value| it["error"]["message"].to_string().contains("replaced key");
    let is_answer = |it: &Value| is_held(it) || it["payments"].is_array();
    assert!(is_held(&wallet.until(Method::GET, feed, &Value::Null, is_answer).await));

    // The refused move has set the key, so the wallet can begin the book that plain `init` needs.
    wallet.status_when(|it| it["role"] == "paying").await;
    assert_fails(&firm.home_with("bare", &next), "wallet init", "feed_from");

    // The wallet runs on, and never reads this file.
    next["accounts"]["till"]["feed_from"] = json!(refusal.split('"').nth(1).unwrap());
    std::fs::write(wallet.home.join("wallet.toml"), toml::to_string(&next).unwrap()).unwrap();
    run(&wallet.home, &command);
    let page =
        wallet.until(Method::GET, feed, &Value::Null, |it| it["payments"][0].is_object()).await;
    assert_eq!(page["payments"][0]["kind"], "sweep");
    let revocation = firm.net.ledger_client().revocation(&till).await.unwrap();
    assert!(revocation.is_some_and(|it| it.is_final));

    // The first owner's move makes this journal, and the second owner's does not run again.
    let other = firm.serve("other", &next, |home| _ = run(home, &firm.move_from(0, "first"))).await;
    assert!(!is_held(&other.until(Method::GET, feed, &Value::Null, is_answer).await));
}

pub async fn interrupt_after_mark(firm: &Firm, home: &Path, command: &str) {
    // The deposit waits until the mark is final, which slow blocks put off.
    let admin = firm.net.ledger_admin().unwrap();
    admin.set_block_ms(3000).await.unwrap();
    let mut moving = Command::new(BINARY);
    moving.current_dir(home).args(command.split_whitespace()).stderr(Stdio::piped());
    let mut moving = moving.spawn().unwrap();
    let mut lines = BufReader::new(moving.stderr.take().unwrap()).lines();
    assert!(lines.any(|it| it.unwrap().starts_with("marking the move")));
    moving.kill().unwrap();
    moving.wait().unwrap();
    admin.set_block_ms(200).await.unwrap();
    let (ledger, mark) = (firm.net.ledger_client(), firm.account.mark_of_move(firm.head(0)));
    let is_marked = || async {
        anyhow::ensure!(
            !ledger.all_entries(&mark, Asset::COIN).await?.is_empty(),
            "it has no mark"
        );
        Ok(())
    };
    wait_for(None, is_marked).await.unwrap();
}

#[tokio::test]
async fn no_id_is_paid_again_from_a_head_that_a_move_has_marked_and_not_funded() {
    let firm = firm_with_heads(3).await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    let (home, command) =
        (firm.home_with("second", &firm.config_in(1)), firm.move_from(0, "first"));
    interrupt_after_mark(&firm, &home, &command).await;
    firm.net.pay(NEXT, Output::new(100, firm.account)).await.unwrap();
    let second = serve_journal_of(&firm, &home, 1).await;
    let payee = Address::owner_only(SecretKey::generate().public());
    let order = json!({ "id": "invoice", "to": payee, "amount": "100", "created_at": Time::now() });
    assert_eq!(ended(&second, "/v1/payments", order.clone()).await["status"], "saved");
    wind_up(&firm, &second, 1).await;
    let home = firm.home_with("third", &firm.config_in(2));
    assert_fails(&home, &command, "--unused");
    run(&home, &firm.move_from(1, "serving-1"));
    assert_eq!(firm.owned_in(2).await, FUNDS);
    let report = ended(&serve_journal_of(&firm, &home, 2).await, "/v1/payments", order).await;
    assert_eq!(report["status"], "saved");
    assert_eq!(firm.net.client(in_head(2)).unwrap().balance(&payee).await.unwrap().amount, 0);
}

#[tokio::test]
async fn a_journal_that_lacks_an_unfinished_moves_debts_does_not_drop_them() {
    let firm = firm_with_heads(3).await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    let command = firm.move_from(0, "first");
    interrupt_after_mark(&firm, &firm.home_with("lost", &firm.config_in(1)), &command).await;
    run(&firm.home_with("standby", &firm.config_in(1)), "wallet init --after ../first/journal");
    firm.close(1).await;
    let home = firm.home_with("third", &firm.config_in(2));
    assert_fails(&home, &firm.move_from(1, "standby"), "did not finish");
    run(&home, &format!("{command} --unused {}", firm.head(1)));
    assert_eq!(firm.owned_in(2).await, FUNDS);
}

/// With the second owner's account, which has 5000.
pub async fn firm_of_two_owners(heads: usize) -> (Firm, Address) {
    firm_with_a_till(heads, 1).await
}

pub async fn firm_with_a_till(heads: usize, owning_member: usize) -> (Firm, Address) {
    let mut firm = firm_with_heads(heads).await;
    let owner = firm.net.address(member(owning_member)).owner;
    let till = Address::new(owner, Some(new_key(&firm, "till.key").public()));
    firm.net.pay(member(1), Output::new(5000, till)).await.unwrap();
    firm.config["accounts"]["till"] = json!({ "key": "../till.key", "owner": owner });
    firm.restart_with(&firm.config).await;
    firm.status_when(|it| it["role"] == "paying").await;
    (firm, till)
}

pub fn second_owners_key(firm: &Firm) -> String {
    firm.net.folder(member(1)).join("funds.key").display().to_string()
}

/// Closes the head, and stops the wallet once it has seen that.
pub async fn wind_up(firm: &Firm, wallet: &Service, head: usize) {
    firm.close(head).await;
    let mut order = firm.order(&format!("last-{head}"), 1);
    (order["account"], order["created_at"]) = (json!("desk"), json!(Time(1)));
    ended(wallet, "/v1/payments", order).await;
    wallet.process.stop().await.unwrap();
}

#[tokio::test]
async fn a_second_owners_balances_outlast_two_heads_that_end_before_its_move() {
    second_owner_moves_after_two_heads(false).await;
}

#[tokio::test]
async fn balances_that_may_have_been_paid_in_by_hand_need_a_choice_however_late() {
    second_owner_moves_after_two_heads(true).await;
}

async fn second_owner_moves_after_two_heads(has_served: bool) {
    let (firm, till) = firm_of_two_owners(4).await;
    let by_second = |command: String| command.replace(&firm.owner_key(), &second_owners_key(&firm));
    wind_up(&firm, &firm, 0).await;
    let moving = |home: &Path| _ = run(home, &firm.move_from(0, "first"));
    if has_served {
        wind_up(&firm, &firm.serve("second", &firm.config_in(1), moving).await, 1).await;
    } else {
        moving(&firm.home_with("second", &firm.config_in(1)));
        firm.close(1).await;
    }
    let third = firm.home_with("third", &firm.config_in(2));
    // The wallet's ids have gone on with the first owner's account.
    assert_fails(&third, &by_second(firm.move_from(0, "first")), "into another head");
    run(&third, &firm.move_from(1, "second"));
    firm.close(2).await;
    let (home, command) =
        (firm.home_with("fourth", &firm.config_in(3)), by_second(firm.move_from(2, "third")));
    if has_served {
        assert_fails(&home, &command, "NEVER brought");
        run(&home, &format!("{command} --arrears bring"));
    } else {
        run(&home, &firm.move_from(2, "third"));
        run(&home, &command);
    }
    assert_eq!(firm.net.client(in_head(3)).unwrap().balance(&till).await.unwrap().amount, 5000);
}

#[tokio::test]
async fn no_journal_passes_over_a_head_into_which_only_the_ids_were_brought() {
    let firm = firm_with_heads(3).await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    let init = "wallet init --after ../first/journal";
    run(&firm.home_with("second", &firm.config_in(1)), init);
    let home = firm.home_with("third", &firm.config_in(2));
    for command in [init, &firm.move_from(0, "first")] {
        assert_fails(&home, command, "--unused");
    }
    run(&home, &format!("{init} --unused {}", firm.head(1)));
}

#[tokio::test]
async fn an_id_stays_failed_through_a_head_in_which_no_wallet_ran() {
    let firm = firm_with_heads(3).await;
    firm.close(0).await;
    assert_eq!(firm.pay_old("invoice", 1).await["status"], "failed");
    firm.process.stop().await.unwrap();
    run(&firm.home_with("second", &firm.config_in(1)), &firm.move_from(0, "first"));
    firm.close(1).await;
    let moving = |home: &Path| _ = run(home, &firm.move_from(1, "second"));
    let report = firm.serve("third", &firm.config_in(2), moving).await.pay_old("invoice", 1).await;
    assert_eq!([&report["status"], &report["code"]], ["failed", "head_settled"]);
}

#[tokio::test]
async fn an_archive_alone_does_not_drop_an_unfinished_moves_debts() {
    let firm = firm_with_heads(3).await;
    firm.pay("invoice", 1).await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    let command = firm.move_from(0, "first");
    interrupt_after_mark(&firm, &firm.home_with("lost", &firm.config_in(1)), &command).await;
    firm.close(1).await;
    let archive = firm.folder.path().join("archive");
    firm.run_in(1, &format!("archive save {}", archive.display())).unwrap();
    let command =
        format!("wallet move --key {} --archive ../archive --credited desk", firm.owner_key());
    let home = firm.home_with("third", &firm.config_in(2));
    assert_fails(&home, &command, "did not finish");
    run(&home, &format!("{command} --arrears drop"));
    let mut order = firm.order("invoice", 1);
    order["created_at"] = json!(Time(1));
    let is_answer = |it: &Value| it["final"] == true || it["error"]["code"] == "pruned";
    let wallet = serve_journal_of(&firm, &home, 2).await;
    let answer = wallet.until(Method::POST, "/v1/payments", &order, is_answer).await;
    assert_eq!(answer["error"]["code"], "pruned", "{answer}");
}

/// Tells only the main ledger. Returns the next head's configuration, with a new key.
pub fn revoke_tills_key(firm: &Firm, till: Address, owner_key: &str) -> Value {
    firm.run_in(0, &format!("rekey {till} --only ledger --key {owner_key}")).unwrap();
    new_key(firm, "new.key");
    let mut config = firm.config_in(1);
    config["accounts"]["till"] = json!({ "key": "../new.key", "address": till });
    config
}

#[tokio::test]
async fn an_account_with_no_key_lets_no_command_pay_anothers_old_id_again() {
    let (firm, till) = firm_with_a_till(2, 0).await;
    let payee = Address::owner_only(SecretKey::generate().public());
    let order = json!({
        "id": "invoice", "account": "desk", "to": payee, "amount": "100", "created_at": Time::now(),
    });
    assert_eq!(ended(&firm, "/v1/payments", order).await["status"], "saved");
    wind_up(&firm, &firm, 0).await;
    let config = revoke_tills_key(&firm, till, &firm.owner_key());
    let wallet = firm.serve("next", &config, |it| _ = run(it, &firm.move_from(0, "first"))).await;
    wallet.status_when(|it| it["role"] == "replaced" || it["role"] == "paying").await;
    let key = firm.folder.path().join("desk.key");
    let pay =
        format!("pay {payee} 100 --id invoice --from {} --key {}", firm.account, key.display());
    let outcome = firm.run_in(1, &pay);
    let paid = firm.net.client(NEXT).unwrap().balance(&payee).await.unwrap().amount;
    assert_eq!(paid, 0, "an account with no key lets an old id be paid again");
    assert!(outcome.unwrap_err().contains("history is gone"));
}

#[tokio::test]
async fn a_second_owners_feed_waits_if_its_key_is_revoked_between_two_runs_of_a_move() {
    let (firm, till) = firm_of_two_owners(2).await;
    wind_up(&firm, &firm, 0).await;
    let (early, command) =
        (firm.home_with("early", &firm.config_in(1)), firm.move_from(0, "first"));
    assert_fails(&early, &format!("{command} --timeout 0"), "run the same command again");
    firm.net.pay(NEXT, Output::new(1000, till)).await.unwrap();
    let key = firm.folder.path().join("till.key");
    let thief = format!("--from {till} --key {} --own-member", key.display());
    firm.run_in(1, &format!("pay {} 1000 {thief}", firm.payee)).unwrap();
    let config = revoke_tills_key(&firm, till, &second_owners_key(&firm));
    let again = |home: &Path| {
        std::fs::rename(early.join("journal"), home.join("journal")).unwrap();
        run(home, &command);
    };
    let wallet = firm.serve("next", &config, again).await;
    let feed = format!("/v1/incoming?account=till&from={}", start_of_head(&wallet).await);
    let is_held = |it: &Value| it["error"]["message"].to_string().contains("replaced key");
    let is_answer = |it: &Value| is_held(it) || it["payments"][0]["kind"] == "received";
    let page = wallet.until(Method::GET, &feed, &Value::Null, is_answer).await;
    assert!(is_held(&page), "a second run leaves a revoked key's feed open: {page}");
}
