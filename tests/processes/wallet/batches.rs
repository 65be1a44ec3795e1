//! Many payments at once, by the service and from a file, and lists of them.

use std::collections::BTreeMap;

use headwater_devnet::wait_for;
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm};
use crate::support::*;

fn items(list: &Value) -> &[Value] {
    list["payments"].as_array().unwrap_or_else(|| panic!("{list}"))
}

#[tokio::test]
async fn a_batch_is_paid_once_through_a_crash_and_is_then_listed_and_named_in_statements() {
    let firm = Firm::start(FUNDS).await;
    let mut orders: Vec<_> =
        (0..2500).map(|number| firm.order(&format!("wage-{number}"), 3)).collect();
    let send = async |orders: &[Value], wait_ms| {
        firm.call(
            Method::POST,
            &format!("/v1/batches?wait_ms={wait_ms}"),
            &json!({ "payments": orders }),
        )
        .await
    };
    for (bad, complaint) in [
        (firm.order("wage-0", 3), "`payments[2500]`"),
        (firm.order("x", 0), "payments[2500].amount"),
    ] {
        let refused = send(&[&orders[..], &[bad]].concat(), 0).await;
        assert!(text(&refused["error"]["message"]).contains(complaint), "{refused}");
    }
    assert_eq!(firm.status_when(|_| true).await["pending"], 0);

    orders.push(firm.order("bonus", FUNDS));
    assert_eq!(items(&send(&orders, 0).await).len(), orders.len());
    firm.crash().await;
    let is_final = |it: &Value| items(it).iter().all(|item| item["final"] == true);
    let ended =
        firm.until(Method::POST, "/v1/batches", &json!({ "payments": orders }), is_final).await;
    let by_id = |items: &[Value]| {
        BTreeMap::from_iter(items.iter().map(|it| (text(&it["id"]).to_owned(), it.clone())))
    };
    let mut ended = by_id(items(&ended));

    let (mut listed, mut page) = (Vec::new(), json!({ "next": "0" }));
    while page["caught_up"] != true {
        page = firm
            .call(
                Method::GET,
                &format!("/v1/payments?limit=700&from={}", text(&page["next"])),
                &Value::Null,
            )
            .await;
        listed.extend_from_slice(items(&page));
    }
    assert_eq!((listed.len(), &by_id(&listed)), (ended.len(), &ended));
    assert_eq!(ended.remove("bonus").unwrap()["code"], "insufficient_funds");
    let transfers = ended.into_iter().map(|(id, it)| (id, it["transfer"].clone()));
    assert_eq!(firm.received().await, transfers.collect());

    let (node, url) =
        (firm.net.plan().member(member(0)).api_url(), firm.url.lock().unwrap().clone());
    let wallet = format!(
        "--wallet {url} --wallet-token-file {}",
        firm.folder.path().join("token").display()
    );
    let command = format!("statement {} --url {node} --token-file token {wallet}", firm.account);
    let statement = run(&firm.net.folder(member(0)), &command);
    let paid: Vec<_> = statement["movements"]
        .as_array()
        .unwrap()
        .iter()
        .filter(|it| it["kind"] == "paid")
        .collect();
    assert!(paid.len() == 2500 && paid.iter().all(|it| it["payment_id"] == it["reference"]));
}

#[tokio::test]
async fn a_file_of_ten_thousand_is_paid_once_although_its_command_is_killed() {
    let net = Net::funded(spec(2)).await;
    let (folder, payee) = (net.folder(member(0)), net.address(member(1)));
    let (at, url) = (folder.display(), net.plan().member(member(0)).api_url());
    let payer =
        format!("--url {url} --token-file {at}/token --key {at}/funds.key {}", net.naming());
    let rows: String =
        (0..10_000).map(|number| format!("wage {number};{payee};2;März\r\n")).collect();
    let write = |last_row: &str| {
        let file = format!("\u{feff}Payroll\r\n\r\nId;To;Amount;Reference\r\n{rows}{last_row}");
        std::fs::write(folder.join("wages.csv"), file).unwrap();
    };
    let (pay, paid) = (format!("pay --csv {at}/wages.csv {payer}"), async || {
        net.balance(member(1)).await.unwrap() - DEPOSIT
    });
    write(&format!("boss;{payee};1.500;"));
    assert_fails(&folder, &pay, "line 10004: the amount \"1.500\" could be read in two ways");
    write("");
    assert_eq!(run(&folder, "pay --csv wages.csv --check")["total"], "20000");
    assert_eq!(paid().await, 0);

    write(&format!("boss;{payee};1500;"));
    run(&folder, &format!("pay {payee} 1500 --id boss {payer}"));
    let first = background(&pay.split(' ').collect::<Vec<_>>(), &folder.join("pay.log"));
    wait_for(None, || async {
        anyhow::ensure!(paid().await > 1500);
        Ok(())
    })
    .await
    .unwrap();
    first.kill();
    let done = run(&folder, &pay);
    assert_eq!((&done["paid"], paid().await), (&json!(10_001), 21_500));
    assert_eq!(run(&folder, &format!("{pay} --journal {at}/empty")), done);

    write(&format!("owner;{payee};{DEPOSIT};\r\nlate;{payee};5;"));
    assert_fails(&folder, &pay, "2 payments of 1000005 in all are still to pay");
    assert_eq!(paid().await, 21_500);
}

#[tokio::test]
async fn a_whole_batch_takes_all_of_its_ids_or_none() {
    let firm = Firm::start(100).await;
    firm.pay("paid", 10).await;
    let batch = |orders: &[(&str, u64)]| json!({ "whole": true, "payments": Vec::from_iter(orders.iter().map(|it| firm.order(it.0, it.1))) });
    for (orders, code, cause) in [
        (&[("a", 50), ("b", 41)], "insufficient_funds", "only 90"),
        (&[("a", 50), ("paid", 11)], "conflict", "the id paid"),
    ] {
        let error = &firm.call(Method::POST, "/v1/batches", &batch(orders)).await["error"];
        assert!(error["code"] == code && text(&error["message"]).contains(cause), "{error}");
        let look = firm.call(Method::GET, "/v1/payments/a", &Value::Null).await;
        assert_eq!(look["error"]["code"], "not_found");
    }
    let covered = batch(&[("paid", 10), ("a", 50), ("b", 40)]);
    assert_eq!(items(&firm.call(Method::POST, "/v1/batches?wait_ms=0", &covered).await).len(), 3);
    assert_eq!(firm.pay("rival", 1).await["code"], "insufficient_funds");
    firm.crash().await;
    let is_paid = |it: &Value| {
        it["payments"].as_array().is_some_and(|all| all.iter().all(|it| it["status"] == "saved"))
    };
    firm.until(Method::POST, "/v1/batches", &covered, is_paid).await;
    assert_eq!(firm.received().await.len(), 3);
}

#[tokio::test]
async fn an_order_is_paid_only_until_its_height() {
    let firm = Firm::start(FUNDS).await;
    let status =
        firm.status_when(|it| it["role"] == "paying" && it["ledger_height"].is_u64()).await;
    let height = status["ledger_height"].as_u64().unwrap();
    let order = |id, valid_until: u64| {
        let mut order = firm.order(id, 5);
        order["valid_until"] = json!(valid_until);
        order
    };
    let end = async |order| {
        firm.until(Method::POST, "/v1/payments", &order, |it| it["final"] == true).await
    };
    assert_eq!(end(order("timely", height + 10_000)).await["status"], "saved");

    firm.net.members().for_each(|(_, process)| process.kill());
    let height = firm.net.ledger_client().info().await.unwrap().tip().height;
    let taken = firm.call(Method::POST, "/v1/payments?wait_ms=0", &order("late", height + 5)).await;
    assert_eq!(taken["status"], "pending");
    firm.process.stop().await.unwrap();
    firm.net.ledger_admin().unwrap().mine(30).await.unwrap();
    firm.net.members().for_each(|(_, process)| process.start().unwrap());
    firm.net
        .wait_for_status(member(0), |it| {
            it.ledger.as_ref().is_some_and(|it| it.final_height > height + 5)
        })
        .await;
    firm.crash().await;
    assert_eq!(end(order("late", height + 10_000)).await["code"], "expired");
    assert_eq!(firm.received().await.len(), 1);
}
