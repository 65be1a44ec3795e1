//! A wallet's figures agree with what a stay has paid out.

use headwater_client::api::Condition;
use headwater_format::Output;
use reqwest::Method;
use serde_json::json;

use super::wallets::{ended, ending, members};
use super::*;
use crate::wallet::firm::{FUNDS, Firm};

async fn reserve(firm: &Firm, id: &str, amount: u64) -> Value {
    let mut order = firm.order(id, amount);
    order["until"] = json!(90_000);
    let report = ended(firm, "/v1/reservations", &order).await;
    assert_eq!(ending(&report), "saved");
    report
}

/// Each line's kind, amount and balance, read `limit` at a time.
async fn statement(firm: &Firm, limit: usize) -> Vec<String> {
    let (mut lines, mut from) = (Vec::new(), "0".to_owned());
    for _ in 0..200 {
        let path = format!("/v1/statement?from={from}&limit={limit}");
        let page = firm.until(Method::GET, &path, &Value::Null, |it| it["next"].is_string()).await;
        let show = |it: &Value| ["kind", "amount", "balance"].map(|key| text(&it[key])).join(" ");
        lines.extend(page["lines"].as_array().unwrap().iter().map(show));
        if page["caught_up"] == true {
            return lines;
        }
        from = text(&page["next"]).into();
    }
    panic!("the statement has no end: {lines:?}")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_outside_owners_statement_has_its_open_offers_in_the_payout() -> Result<()> {
    let mut firm = Firm::prepare_in(spec(3), 0).await;
    firm.config["accounts"]["desk"] = json!({ "key": "../desk.key" });
    firm.account = Address::owner_only(firm.account.account.unwrap());
    firm.net.pay(member(0), Output::new(1000, firm.account)).await?;
    let firm = firm.started().await;
    let (released, desk) = (reserve(&firm, "released", 40).await, Desk::of(&firm.net, 1));
    let release =
        format!("trade release {} --id back --key funds.key", text(&released["offer"]["entry"]));
    desk.in_background(&format!("{release} {}", desk.node)).await.unwrap();
    reserve(&firm, "room", 300).await;
    reserve(&firm, "car", 20).await;
    stay(&firm.net, &[LOST]).await?;
    firm.net.pay(member(0), Output::new(7, firm.account)).await?;

    let mut config = firm.config.clone();
    desk.run("amend fetch next.json").unwrap();
    config["manifest"] = json!(desk.folder.join("next.json"));
    firm.restart_with(&config).await;
    let expected = [
        "received 1000 1000",
        "offered 40 960",
        "returned 40 1000",
        "offered 300 700",
        "offered 20 680",
        "returned 320 1000",
        "paid_out 1000 0",
        "received 7 7",
    ];
    for limit in [100, 1] {
        assert_eq!(statement(&firm, limit).await, expected);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_left_out_firms_wallet_takes_no_balance_from_the_stayers_life() -> Result<()> {
    let mut firm = Firm::prepare_in(spec(3), FUNDS).await;
    firm.config["members"] = members(&firm.net, &[1, 0]);
    let firm = firm.started().await;
    reserve(&firm, "room", 100).await;
    firm.net.member(member(0)).kill();
    firm.net.stay(&[0]).await?;
    firm.net.member(member(0)).start()?;
    firm.net.wait_for_status(member(0), |it| it.condition == Condition::PaidOut).await;
    firm.status_when(|it| it["condition"] == "paid_out").await;

    let is_given = |it: &Value| it["balances"].is_array();
    let given = firm.until(Method::GET, "/v1/balances", &Value::Null, is_given).await;
    assert_eq!(given["balances"][0]["amount"], FUNDS.to_string());
    let paid_out = FUNDS.to_string();
    firm.status_when(|it| it["accounts"]["desk"]["available"] == paid_out).await;
    Ok(())
}
