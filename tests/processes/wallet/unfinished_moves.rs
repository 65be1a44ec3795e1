//! Moves that are refused or cut short, and what may follow them.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use headwater_format::{Address, Output, SecretKey};
use headwater_wallet::Time;
use serde_json::{Value, json};

use super::feeds::listed;
use super::firm::{Firm, Service};
use super::later_heads::{firm_with_heads, new_key, rekeyed_firm};
use super::liar::{Liar, Lie};
use super::moves::{ended, in_head};
use super::next_heads::NEXT;
use crate::support::*;

/// In the next head, its replaced key has taken back 1000 that were paid in.
async fn firm_with_an_early_spend() -> Firm {
    let firm = rekeyed_firm(2).await;
    firm.net.pay(NEXT, Output::new(1000, firm.account)).await.unwrap();
    let key = firm.folder.path().join("desk.key");
    let thief = format!("--from {} --key {}", firm.account, key.display());
    firm.run_in(1, &format!("pay {} 1000 {thief} --own-member", firm.payee)).unwrap();
    firm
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
#[should_panic(expected = "known issue: a refused move leaves a journal that credits a thief")]
async fn a_wallet_that_starts_after_a_refused_move_credits_no_thief() {
    let firm = firm_with_an_early_spend().await;
    let home = firm.home_with("refused", &firm.config_in(1));
    assert_fails(&home, &firm.move_from(0, "first"), "feed_from");
    if try_run(&home, "wallet serve --check").is_ok() {
        let items = listed(&serve_journal_of(&firm, &home, 1).await, &mut "0".into()).await;
        assert!(
            items.is_empty(),
            "known issue: a refused move leaves a journal that credits a thief"
        );
    }
}

async fn interrupt_after_mark(firm: &Firm, home: &Path, command: &str) {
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
}

#[tokio::test]
#[should_panic(expected = "known issue: a move passes over a head where the wallet has paid")]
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
    second.process.stop().await.unwrap();
    firm.close(1).await;
    let home = firm.home_with("third", &firm.config_in(2));
    if try_run(&home, &command).is_ok() {
        ended(&serve_journal_of(&firm, &home, 2).await, "/v1/payments", order).await;
    }
    let paid = firm.net.client(in_head(2)).unwrap().balance(&payee).await.unwrap().amount;
    assert!(paid == 0, "known issue: a move passes over a head where the wallet has paid");
}

#[tokio::test]
#[should_panic(expected = "known issue: a move forgets a second owner's older balances")]
async fn a_second_owners_balances_outlast_two_heads_that_end_before_its_move() {
    let mut firm = firm_with_heads(4).await;
    let owner = firm.net.address(member(1)).owner;
    let till = Address::new(owner, Some(new_key(&firm, "till.key").public()));
    firm.net.pay(member(1), Output::new(5000, till)).await.unwrap();
    firm.config["accounts"]["till"] = json!({ "key": "../till.key", "owner": owner });
    firm.restart_with(&firm.config).await;
    let mut order = firm.order("any", 1);
    order["account"] = json!("desk");
    ended(&firm, "/v1/payments", order.clone()).await;
    firm.close(0).await;
    (order["id"], order["created_at"]) = (json!("last"), json!(Time(1)));
    ended(&firm, "/v1/payments", order).await;
    firm.process.stop().await.unwrap();
    for (head, from, to) in [(1, "first", "second"), (2, "second", "third")] {
        run(&firm.home_with(to, &firm.config_in(head)), &firm.move_from(head - 1, from));
        firm.close(head).await;
    }
    let (home, command) =
        (firm.home_with("fourth", &firm.config_in(3)), firm.move_from(2, "third"));
    run(&home, &command);
    let key = firm.net.folder(member(1)).join("funds.key").display().to_string();
    let report: Value = run(&home, &command.replace(&firm.owner_key(), &key));
    let balance = firm.net.client(in_head(3)).unwrap().balance(&till).await.unwrap().amount;
    assert!(
        balance == 5000 || report["never_moved_before"] == json!([till]),
        "known issue: a move forgets a second owner's older balances"
    );
}
