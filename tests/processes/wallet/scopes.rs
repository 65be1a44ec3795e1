//! Ids that leave their head or their account, and what a payment shows its payee.

use std::time::{Duration, SystemTime};

use headwater_client::api::Condition;
use headwater_format::Output;
use headwater_http::Token;
use headwater_wallet::Time;
use serde_json::{Value, json};
use tokio::task::block_in_place;

use super::desk::Desk;
use super::firm::{FUNDS, Firm};
use super::liar::{Liar, Lie};
use crate::support::*;

#[tokio::test]
async fn a_journal_keeps_an_id_to_its_head_and_its_account() {
    let (net, next, folder) =
        (Net::funded(spec(2)).await, Net::funded(spec(2)).await, folder_for_processes());
    let (desk, later) = (Desk::new(&net, folder.path()), Desk::new(&next, folder.path()));
    let (first, payee) = (desk.account("first", 1000).await, net.address(member(1)));
    desk.account("second", 1000).await;
    next.pay(member(0), Output::new(1000, first)).await.unwrap();
    desk.sheet(&[("march-a", 100), ("march-b", 101)]);
    desk.run("pay --csv wages.csv --key first.key --journal j").unwrap();
    desk.fails(
        &format!("pay {payee} 1000 --id large --key first.key --journal j"),
        "nothing was paid",
    );

    desk.fails("pay --csv wages.csv --key second.key --journal j", "belongs to");
    let wages = "pay --csv wages.csv --key first.key --journal j";
    let misled = later.node.replace(&next.naming(), &net.naming());
    assert_fails(folder.path(), &format!("{wages} {misled}"), "the member is in head");
    later.fails(&format!("{wages} --check"), "lines are 2 to 3");
    later.fails(wages, "belongs to");
    desk.fails(&format!("pay {payee} 100 --id march-a --key second.key --journal j"), "belongs to");
    assert_eq!(next.client(member(0)).unwrap().balance(&first).await.unwrap().amount, 1000);
    assert_eq!(desk.paid().await, 201);

    // What was never signed may go elsewhere.
    desk.run(&format!("pay {payee} 1000 --id large --key second.key --journal j")).unwrap();
}

/// A member could make a head up, in which nothing was ever paid.
#[tokio::test]
async fn an_id_needs_its_head_named() {
    let (net, folder) = (Net::funded(spec(2)).await, folder_for_processes());
    let mut desk = Desk::new(&net, folder.path());
    desk.node = desk.node.replace(&net.naming(), "");
    let head = net.plan().manifests[0].head_id();
    let (own, payee) = (desk.account("own", 100).await, net.address(member(1)).named(head));
    desk.sheet(&[("wage", 5)]);
    for command in [&format!("pay {payee} 5 --id a"), "withdraw 5 --id b", "pay --csv wages.csv"] {
        let line = format!("{command} --key own.key {}", desk.node);
        let error = try_run_with(None, folder.path(), &line).unwrap_err();
        assert!(error.contains("needs its head named"), "{error}");
    }
    let from = own.named(head);
    desk.run(&format!("pay {payee} 5 --id a --key own.key --from {from} --own-member")).unwrap();
    assert_eq!(desk.paid().await, 5);
}

#[tokio::test]
async fn a_command_leaves_a_service_its_accounts() {
    let mut firm = Firm::prepare(FUNDS).await;
    Desk::new(&firm.net, firm.folder.path()).account("side", 100).await;
    firm.config["accounts"]["side"] = json!({ "key": "../side.key" });
    let firm = firm.started().await;
    let mut order = firm.order("invoice", 5);
    order["account"] = json!("desk");
    firm.until(reqwest::Method::POST, "/v1/payments", &order, |it| it["final"] == true).await;

    let desk = Desk::new(&firm.net, firm.folder.path());
    desk.fails(
        &format!("pay {} 5 --id invoice --key side.key", firm.payee),
        "belongs to a payment",
    );
    desk.fails(&format!("pay {} 5 --id new --key side.key", firm.payee), "through the service");
    desk.sheet(&[("new", 5)]);
    desk.fails("pay --csv wages.csv --key side.key", "through the service");
    assert_eq!((desk.paid().await, &firm.status_when(|_| true).await["conflicts"]), (5, &json!(0)));
}

#[tokio::test]
async fn a_command_leaves_a_service_an_account_that_was_always_empty() {
    let mut firm = Firm::prepare(FUNDS).await;
    let side = Desk::new(&firm.net, firm.folder.path()).account("side", 0).await;
    firm.config["accounts"]["side"] = json!({ "key": "../side.key" });
    let firm = firm.started().await;
    let mut order = firm.order("invoice", FUNDS);
    order["account"] = json!("desk");
    firm.until(reqwest::Method::POST, "/v1/payments", &order, |it| it["final"] == true).await;
    for (account, count) in [("desk", 1), ("side", 0)] {
        let path = format!("/v1/incoming?account={account}");
        let page = firm.call(reqwest::Method::GET, &path, &Value::Null).await;
        assert_eq!(page["payments"].as_array().unwrap().len(), count, "binding it moves no money");
    }
    firm.process.stop().await.unwrap();
    firm.net.pay(member(0), Output::new(100, side)).await.unwrap();

    let elsewhere = tempfile::tempdir().unwrap();
    std::fs::copy(firm.folder.path().join("side.key"), elsewhere.path().join("side.key")).unwrap();
    let desk = Desk::new(&firm.net, elsewhere.path());
    desk.sheet(&[("invoice", 5)]);
    let pay = format!("pay {} 5 --id invoice", firm.payee);
    for command in [&pay, "withdraw 5 --id invoice", "pay --csv wages.csv"] {
        desk.fails(&format!("{command} --key side.key"), "belongs to a payment");
    }
    assert_eq!(desk.paid().await, FUNDS, "it has paid all that it had, once");
}

#[tokio::test]
async fn a_command_shares_the_ids_of_a_service_whose_book_is_its_account() {
    let firm = Firm::start(FUNDS).await;
    let desk = Desk::new(&firm.net, firm.folder.path());
    let pay = |id| {
        let payer = format!("--key desk.key --from {}", firm.account);
        desk.run(&format!("pay {} 5 --id {id} --reference {id} {payer}", firm.payee)).unwrap()
    };
    assert_eq!(firm.pay("a", 5).await["transfer"], pay("a")["id"]);
    assert_eq!(pay("b")["id"], firm.pay("b", 5).await["transfer"]);
    assert_eq!(firm.received().await.len(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_id_that_an_ended_head_never_paid_is_not_paid_in_the_next() {
    let before = format!("--created-at {}", Time::now());
    let (firm, next) = (Firm::prepare(FUNDS).await, Net::funded(spec(2)).await);
    let [desk, later, mut cut_off] =
        [&firm.net, &next, &firm.net].map(|it| Desk::new(it, firm.folder.path()));
    let pay = format!(
        "pay {} 5 --id wage --journal j --from {}",
        firm.net.address(member(1)),
        firm.account
    );
    let liar = Liar::start(&firm.net).await;
    liar.tell(Lie::DropsPayments);
    cut_off.node = desk.node.replace(&firm.net.plan().member(member(0)).api_url(), &liar.url);
    block_in_place(|| {
        cut_off.fails(&format!("{pay} --key desk.key --timeout 5"), "same command again")
    });
    next.pay(member(0), Output::new(20, firm.account)).await.unwrap();
    // The book lacks the id, but the member could still pass that link on.
    desk.sheet(&[("wage", 5)]);
    desk.run(&format!(
        "pay --csv wages.csv --check --journal j --key desk.key --from {}",
        firm.account
    ))
    .unwrap();
    later.fails(&format!("{pay} --key desk.key"), "belongs to");

    firm.change_key();
    firm.end().await;
    firm.net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
    desk.fails(&format!("{pay} --key new.key"), "the next one may pay it");
    desk.fails(&format!("{pay} --key new.key {before}"), "nothing was paid");
    later.fails(&format!("{pay} --key desk.key"), "under a new id");
    later.run(&format!("{} --key desk.key", pay.replace("wage", "wage-again"))).unwrap();

    // So it is with a row that was never signed.
    desk.sheet(&[("bonus", 4)]);
    let file = format!("pay --csv wages.csv --journal j --from {}", firm.account);
    desk.fails(&format!("{file} --key new.key {before}"), "nothing was paid");
    later.fails(&format!("{file} --key desk.key"), "under a new id");

    // An id from after the settlement is the next head's, whatever was tried in the old one.
    let after = format!("--created-at {}", Time::now());
    desk.sheet(&[("water", 2)]);
    for order in [format!("{file} {after}"), format!("{} {after}", pay.replace("wage", "rent"))] {
        desk.fails(&format!("{order} --key new.key"), "the next one may pay it");
        later.run(&format!("{order} --key desk.key")).unwrap();
    }
}

#[tokio::test]
async fn a_receipt_shows_the_payment_and_no_change() {
    let firm = Firm::start(FUNDS).await;
    let (desk, payee) = (Desk::new(&firm.net, firm.folder.path()), firm.payee);
    desk.account("own", 1000).await;
    let by_command =
        |id| desk.run(&format!("pay {payee} 5 {id} --key own.key")).unwrap()["id"].clone();
    for id in [firm.pay("a", 5).await["transfer"].clone(), by_command("--id b"), by_command("")] {
        let receipt = firm.net.client(member(1)).unwrap().receipt(text(&id).parse().unwrap()).await;
        let outputs = receipt.unwrap().transfer.unwrap().outputs;
        assert_eq!(
            outputs.iter().map(Output::entry).collect::<Vec<_>>(),
            [Output::new(5, payee).entry()]
        );
    }
}

#[tokio::test]
async fn a_payment_with_no_id_is_not_taken_for_one_that_timed_out_long_ago() {
    let (net, folder) = (Net::funded(spec(3)).await, folder_for_processes());
    let desk = Desk::new(&net, folder.path());
    desk.account("own", 1000).await;
    let pay = format!("pay {} 10 --key own.key --journal j", net.address(member(1)));
    net.ledger().unwrap().pause();
    net.wait_for_status(member(0), |status| status.obstacle.is_some()).await;
    desk.fails(&format!("{pay} --timeout 1"), "run the same command again");
    net.ledger().unwrap().resume();
    for entry in std::fs::read_dir(folder.path().join("j")).unwrap() {
        let last_month = SystemTime::now() - Duration::from_secs(30 * 86_400);
        std::fs::File::open(entry.unwrap().path()).unwrap().set_modified(last_month).unwrap();
    }

    (0..2).for_each(|_| desk.fails(&pay, "--resume"));
    assert_eq!(desk.run(&format!("{pay} --resume")).unwrap()["resumed"], true);
    assert_eq!(desk.run(&pay).unwrap()["resumed"], false);
    assert_eq!(desk.paid().await, 20);
}

#[tokio::test]
async fn an_unfinished_payment_with_no_id_is_not_made_again_in_another_head() {
    let (net, next, folder) =
        (Net::funded(spec(2)).await, Net::funded(spec(2)).await, folder_for_processes());
    let (desk, later) = (Desk::new(&net, folder.path()), Desk::new(&next, folder.path()));
    let own = desk.account("own", 1000).await;
    next.pay(member(0), Output::new(1000, own)).await.unwrap();
    let pay = format!("pay {} 10 --key own.key", net.address(member(1)));
    net.ledger().unwrap().pause();
    net.wait_for_status(member(0), |status| status.obstacle.is_some()).await;
    desk.fails(&format!("{pay} --timeout 1"), "run the same command again");
    net.ledger().unwrap().resume();

    later.fails(&pay, "unfinished in another head");
    assert_eq!(desk.run(&format!("{pay} --resume")).unwrap()["resumed"], true);
    assert_eq!(later.run(&pay).unwrap()["resumed"], false);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_stays_in_its_head_when_a_url_goes_to_another() {
    let (net, next, folder) =
        (Net::funded(spec(2)).await, Net::funded(spec(2)).await, folder_for_processes());
    let (mut desk, moved) = (Desk::new(&net, folder.path()), Liar::start(&net).await);
    let (own, payee) = (desk.account("own", 1000).await, net.address(member(1)));
    next.pay(member(0), Output::new(1000, own)).await.unwrap();
    let url = |net: &Net| net.plan().member(member(0)).api_url();
    let token = Token::read(&next.folder(member(0)).join("token")).unwrap().secret().into();
    moved.tell(Lie::MovesTo { url: url(&next), token });
    let pay = format!("pay {payee} 10");
    desk.node = desk.node.replace(&url(&net), &moved.url);
    let rekey = format!("rekey {own} --new-key {}", payee.owner);
    for command in [&pay, "withdraw 10 --no-wait", "withdraw --follow 0", &rekey] {
        block_in_place(|| desk.fails(&format!("{command} --key own.key"), "is for head"));
    }

    desk.node = desk.node.replace(&moved.url, &format!("{},{}", moved.url, url(&net)));
    block_in_place(|| desk.run(&format!("{pay} --key own.key"))).unwrap();
    assert_eq!(desk.paid().await, 10);
    assert_eq!(next.client(member(0)).unwrap().balance(&own).await.unwrap().amount, 1000);
}
