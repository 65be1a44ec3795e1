//! The wallet takes back its lapsed offers, whatever the member in use lists.

use reqwest::Method;
use serde_json::json;

use super::firm::FUNDS;
use super::liar::Lie;
use super::lies::firm_with_liar;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lapsed_reservation_is_taken_back_although_the_member_in_use_hides_it() {
    let (firm, liar) = firm_with_liar().await;
    liar.tell(Lie::HidesOffers);
    let firm = firm.started().await;
    firm.status_when(|it| it["role"] == "paying").await;
    let until = firm.net.ledger_client().info().await.unwrap().final_height + 150;
    let order = json!({ "id": "stay", "to": firm.payee, "amount": "600", "until": until });
    let made = firm.until(Method::POST, "/v1/reservations", &order, |it| it["final"] == true).await;
    assert_eq!(made["status"], "saved");
    firm.status_when(|it| {
        it["saved"] == 2 && it["accounts"]["desk"]["available"] == *FUNDS.to_string()
    })
    .await;
}
