//! Ids and unfinished payments that an account brings from another address, or another wallet's book.

use headwater_format::Answer;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::task::block_in_place;

use super::desk::Desk;
use super::firm::{FUNDS, Firm, Service};
use super::liar::{Liar, Lie};
use crate::support::*;

#[tokio::test]
async fn commands_report_what_a_former_address_paid_and_withdrew() {
    let (net, folder) = (Net::funded(spec(2)).await, tempfile::tempdir().unwrap());
    let desk = Desk::new(&net, folder.path());
    let (old, new) = (desk.account("old", 100).await, desk.account("new", 100).await);
    let pay = format!("pay {} 5", net.address(member(1)));
    let orders = [format!("{pay} --id a"), "withdraw 7 --id b --no-wait".into()];
    let run = |order: &str, rest: &str| desk.run(&format!("{order} {rest}")).unwrap()["id"].take();
    let paid = orders.each_ref().map(|order| run(order, "--key old.key --journal j"));
    desk.run(&format!("rekey {old} --book {new} --key old.key")).unwrap();
    for (order, first) in orders.iter().zip(&paid) {
        for journal in ["j", "lost"] {
            let payer = format!("--key new.key --journal {journal}");
            assert_eq!(run(order, &format!("{payer} --former {old}")), *first);
            assert_eq!(run(order, &payer), *first, "the journal is told once");
        }
    }
    run(&pay, "--id c --key new.key --journal j");
    assert_eq!(desk.paid().await, 10);
    assert_eq!(net.client(member(0)).unwrap().balance(&new).await.unwrap().amount, 95);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unfinished_payment_with_no_id_is_not_made_again_from_a_new_address() {
    let (net, folder) = (Net::funded(spec(2)).await, tempfile::tempdir().unwrap());
    let (desk, mut earlier) = (Desk::new(&net, folder.path()), Desk::new(&net, folder.path()));
    let (old, new) = (desk.account("old", 100).await, desk.account("new", 100).await);
    let slow = Liar::start(&net).await;
    slow.tell(Lie::Answers(Answer::Pending));
    earlier.node = earlier.node.replace(&net.plan().member(member(0)).api_url(), &slow.url);
    for order in [format!("pay {} 10", net.address(member(1))), "withdraw 10 --no-wait".into()] {
        let first = format!("{order} --key old.key --journal j --timeout 2");
        // On a busy machine, time may run out before it has signed.
        while !block_in_place(|| earlier.run(&first)).unwrap_err().contains("may be saved") {}
        for resume in ["", "--resume"] {
            let again = format!("{order} --key new.key --journal j --former {old} {resume}");
            desk.fails(&again, "under a former key");
        }
    }
    assert_eq!(net.client(member(0)).unwrap().balance(&new).await.unwrap().amount, 100);
}

#[tokio::test]
async fn an_account_that_moves_to_another_wallet_pays_no_id_again() {
    let mut firm = Firm::prepare(FUNDS).await;
    let desk = Desk::new(&firm.net, firm.folder.path());
    let (till, shop) = (desk.account("till", 1000).await, desk.account("shop", 1000).await);
    let mut config = firm.config.clone();
    config["accounts"] = json!({ "shop": { "key": "../shop.key" } });
    firm.config["accounts"]["till"] = json!({ "key": "../till.key" });
    let firm = firm.started().await;
    let (desk, second) = (
        Desk::new(&firm.net, firm.folder.path()),
        firm.serve("second", &config, |home| _ = run(home, "wallet init --first")).await,
    );
    let pay = async |wallet: &Service, id, account| {
        let mut order = wallet.order(id, 250);
        order["account"] = json!(account);
        wallet.until(Method::POST, "/v1/payments", &order, |it: &Value| it["final"] == true).await
    };
    let paid = pay(&firm, "invoice", "till").await;
    assert_eq!(paid["status"], "saved");
    assert_eq!(firm.status_when(|_| true).await["book"], json!(firm.account));
    pay(&second, "stock", "shop").await;
    firm.process.stop().await.unwrap();

    let move_till = format!("rekey {till} --book {shop} --key till.key");
    desk.fails(&move_till, "would stay there");
    config["accounts"]["till"] = firm.config["accounts"]["till"].clone();
    second.restart_with(&config).await;
    second.status_when(|it| it["role"] == "replaced").await;

    firm.as_owner(&format!("{} --book {shop}", firm.account)).unwrap();
    // The second wallet does not list that book yet, and would pay the invoice again.
    desk.fails(&move_till, "would stay there");
    let forced = format!("{move_till} --leave-ids {}", desk.node);
    let mut command = std::process::Command::new(BINARY);
    let forced = command.args(forced.split(' ')).current_dir(firm.folder.path()).output();
    assert!(!forced.unwrap().status.success());
    let mut without_till = config.clone();
    without_till["accounts"].as_object_mut().unwrap().remove("till");
    for config in [&mut config, &mut without_till] {
        config["accounts"]["desk"] = firm.config["accounts"]["desk"].clone();
    }
    second.restart_with(&without_till).await;
    pay(&second, "power", "shop").await;
    desk.run(&move_till).unwrap();
    // The second book has its ids only by adoption.
    let third = desk.account("third", 0).await;
    desk.fails(&format!("rekey {till} --book {third} --key till.key"), "would stay there");
    second.restart_with(&config).await;
    assert_eq!(pay(&second, "invoice", "till").await["transfer"], paid["transfer"]);
    assert_eq!(pay(&second, "water", "till").await["status"], "saved");
    assert_eq!(desk.paid().await, 1000);
}

#[tokio::test]
async fn an_account_can_leave_a_book_that_has_never_had_it() {
    let firm = Firm::start(FUNDS).await;
    let desk = Desk::new(&firm.net, firm.folder.path());
    let (till, typo) = (desk.account("till", 0).await, desk.account("typo", 0).await);
    firm.pay("rent", 5).await;
    for book in [typo, firm.account, typo] {
        let moved = desk.run(&format!("rekey {till} --book {book} --key till.key")).unwrap();
        assert_eq!(moved["book"], json!(book));
    }
}
