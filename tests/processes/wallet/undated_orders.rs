//! An order with no date fails at a settlement only if the wallet had it before.

use headwater_client::api::ErrorCode;
use headwater_client::service::{Order, WalletService};
use headwater_devnet::wait_for;
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::json;

use super::firm::{FUNDS, Firm};
use super::heads::{firm_of_two_heads, is_sent_on, send_dated, settle};
use crate::support::*;

#[tokio::test]
async fn an_order_that_failed_with_no_date_is_not_paid_with_its_true_one() {
    let (firm, config, _) = firm_of_two_heads().await;
    let (admin, ledger) = (firm.net.ledger_admin().unwrap(), firm.net.ledger_client());
    let submit = async |id| {
        let (made, order) = (Time::now(), firm.order(id, 7));
        firm.until(Method::POST, "/v1/payments?wait_ms=0", &order, |it| it["status"] == "pending")
            .await;
        (id, made)
    };
    firm.net.member(member(1)).kill();
    let before = submit("before").await;
    admin.set_block_ms(headwater_ledger_net::BY_HAND_BLOCK_MS).await.unwrap();
    firm.net.client(member(0)).unwrap().close(firm.head(0)).await.unwrap();
    let settling = || async {
        admin.mine(1).await?;
        ledger.settled_ms(firm.head(0)).await?.ok_or(anyhow::anyhow!("it has not settled"))
    };
    let settled_ms = wait_for(None, settling).await.unwrap();
    let lead = settled_ms.saturating_sub(Time::now().0) + 1;
    tokio::time::sleep(std::time::Duration::from_millis(lead)).await;
    let unknowing = ("before-it-was-final", Time::now());
    firm.take_unknowingly(&[firm.order(unknowing.0, 7)]).await;
    firm.come_back_late().await;
    assert_eq!(send_dated(&firm, before.0, None).await["code"], "head_settled");
    let later = [unknowing, ("after", Time::now())];
    for (id, _) in later {
        let reply = send_dated(&firm, id, None).await;
        assert!(is_sent_on(&reply), "{reply}");
    }

    let next = firm.serve_next(&config).await;
    for (id, made) in [before].into_iter().chain(later) {
        for created_at in [None, Some(made)] {
            assert_eq!(send_dated(&next, id, created_at).await["error"]["code"], "pruned");
        }
    }
}

#[tokio::test]
async fn a_settled_head_asks_for_the_date_of_a_new_order_and_does_not_say_to_try_again() {
    let (firm, made) = (Firm::start(FUNDS).await, Time::now());
    firm.pay("before", 1).await;
    settle(&firm).await;
    assert_eq!(firm.pay_old("old", 1).await["code"], "head_settled");
    let batch = |whole| json!({ "payments": [firm.order("undated", 7)], "whole": whole });
    let send = async |whole| firm.call(Method::POST, "/v1/batches", &batch(whole)).await;
    for reply in [
        firm.submit("undated", 7).await,
        firm.cancel("undated").await,
        send(false).await["payments"][0].take(),
        send(true).await,
    ] {
        assert_eq!(reply["error"]["code"], "pruned", "{reply}");
        assert!(text(&reply["error"]["message"]).contains("has settled"), "{reply}");
    }
    let batch =
        json!({ "payments": [firm.order("before", 1), firm.order("new", 7)], "whole": true });
    assert_eq!(firm.call(Method::POST, "/v1/batches", &batch).await["error"]["index"], 1);
    let url = firm.url.lock().unwrap().clone();
    let client = WalletService::new(&url, &firm.token, None, firm.head(0)).unwrap();
    let never = tokio::time::Instant::now() + std::time::Duration::from_secs(86_400);
    let refusal = client.pay(&Order::new("undated", 7, firm.payee), never).await.unwrap_err();
    assert_eq!(refusal.code(), Some(ErrorCode::Pruned));
    assert_eq!(send_dated(&firm, "undated", Some(made)).await["code"], "head_settled");
}

#[tokio::test]
async fn an_undated_order_that_came_after_the_settlement_ends_once_it_has_its_date() {
    let (firm, made) = (Firm::start(FUNDS).await, Time::now());
    firm.pay("before", 1).await;
    let (admin, ledger) = (firm.net.ledger_admin().unwrap(), firm.net.ledger_client());
    admin.set_block_ms(headwater_ledger_net::BY_HAND_BLOCK_MS).await.unwrap();
    firm.end().await;
    let settling = || async {
        admin.mine(1).await?;
        ledger.settled_ms(firm.head(0)).await?.ok_or(anyhow::anyhow!("it has not settled"))
    };
    let settled = Time(wait_for(None, settling).await.unwrap());
    let lead = settled.0.saturating_sub(Time::now().0) + 1;
    tokio::time::sleep(std::time::Duration::from_millis(lead)).await;
    firm.take_unknowingly(&["early", "late"].map(|id| firm.order(id, 7))).await;
    firm.come_back_late().await;
    assert_eq!(firm.pay_old("old", 1).await["code"], "head_settled");

    let mut other = firm.order("late", 8);
    other["created_at"] = json!(made);
    assert!(is_sent_on(&firm.call(Method::POST, "/v1/payments", &other).await));
    assert!(is_sent_on(&send_dated(&firm, "late", Some(settled)).await));
    assert_eq!(send_dated(&firm, "early", Some(made)).await["code"], "head_settled");
    firm.crash().await;
    assert_eq!(send_dated(&firm, "early", None).await["code"], "head_settled");
    assert_eq!(send_dated(&firm, "late", None).await["error"]["code"], "pruned");
}
