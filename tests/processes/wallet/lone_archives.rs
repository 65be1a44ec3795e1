//! What is given of one head says nothing of another, of which there is only an archive.

use std::path::Path;

use headwater_format::Output;
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::Firm;
use super::later_heads::{firm_with_heads, new_key};
use super::moves::in_head;
use super::next_heads::NEXT;
use super::unread_income::{first_page, read_to_the_end};
use crate::support::*;

/// It has read all of its first head.
async fn firm_that_has_read_all() -> Firm {
    let firm = firm_with_heads(3).await;
    firm.pay("wage", 1).await;
    firm.close(0).await;
    firm.pay_old("late", 1).await;
    read_to_the_end(&firm, "&sub=all&all_assets=true").await;
    firm.process.stop().await.unwrap();
    firm
}

fn archive(firm: &Firm, head: usize) -> String {
    let folder = firm.folder.path().join(format!("archive-{head}"));
    firm.run_in(head, &format!("archive save {}", folder.display())).unwrap();
    format!("--after {}", folder.display())
}

#[tokio::test]
async fn an_older_journal_hides_no_gap_in_a_head_where_no_wallet_ran() {
    let firm = firm_that_has_read_all().await;
    firm.net.pay(NEXT, Output::new(777, firm.account)).await.unwrap();
    firm.close(1).await;
    let init = format!("wallet init --after ../first/journal {}", archive(&firm, 1));
    let wallet = firm.serve("third", &firm.config_in(2), |home| _ = run(home, &init)).await;
    assert_eq!(first_page(&wallet, "").await["error"]["code"], "pruned");
}

#[tokio::test]
async fn an_older_journal_hides_no_change_of_key() {
    let firm = firm_that_has_read_all().await;
    let (key, owner) = (new_key(&firm, "new.key").public(), firm.owner_key());
    firm.run_in(1, &format!("rekey {} --new-key {key} --only head --key {owner}", firm.account))
        .unwrap();
    firm.close(1).await;
    let init =
        format!("wallet init --after ../first/journal {} --credited desk", archive(&firm, 1));
    assert_fails(&firm.home_with("third", &firm.config_in(2)), &init, "which was replaced");
}

#[tokio::test]
async fn an_archive_with_no_book_does_not_speak_for_anothers_readers() {
    let firm = firm_that_has_read_all().await;
    firm.net.pay(NEXT, Output::new(1, firm.payee)).await.unwrap();
    firm.close(1).await;
    let init = format!("wallet init {} {}", archive(&firm, 0), archive(&firm, 1));
    assert_fails(&firm.home_with("third", &firm.config_in(2)), &init, "--credited desk");
}

#[tokio::test]
async fn a_later_heads_archive_does_not_stand_for_the_ids_that_a_journal_lacks() {
    let firm = firm_with_heads(4).await;
    firm.pay("wage", 1).await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    let init = |home: &Path| _ = run(home, "wallet init --after ../first/journal");
    let second = firm.serve("second", &firm.config_in(1), init).await;
    // Its ids from the first head may be in another wallet's book.
    new_key(&firm, "till.key");
    let with_till = |head| {
        let mut config = firm.config_in(head);
        config["accounts"]["till"] = json!({ "key": "../till.key" });
        config
    };
    second.restart_with(&with_till(1)).await;
    second.status_when(|it| it["role"] == "paying").await;
    firm.close(1).await;
    let mut order = firm.order("invoice", 1);
    (order["account"], order["created_at"]) = (json!("till"), json!(Time(1)));
    second.process.stop().await.unwrap();
    firm.net.pay(in_head(2), Output::new(1, firm.payee)).await.unwrap();
    firm.close(2).await;
    let (own, later) = (archive(&firm, 1), archive(&firm, 2));
    let init = format!(
        "wallet init --after ../second/journal {own} {later} --credited desk --credited till"
    );
    let wallet = firm.serve("fourth", &with_till(3), |home| _ = run(home, &init)).await;
    let is_answer = |it: &Value| it["final"] == true || it["error"]["code"] == "pruned";
    let answer = wallet.until(Method::POST, "/v1/payments", &order, is_answer).await;
    assert_eq!(answer["error"]["code"], "pruned", "{answer}");
}
