//! What a firm's books get from a wallet after it has lost its journal.

use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm, Service, init};
use crate::support::*;

#[tokio::test]
async fn a_statement_marks_the_payment_ids_that_a_wallet_has_lost() {
    let firm = Firm::start(FUNDS).await;
    for id in ["lost", "named"] {
        assert_eq!(firm.pay(id, 5).await["status"], "saved");
    }
    firm.crash_and(|home| {
        std::fs::remove_dir_all(home.join("journal")).unwrap();
        init(home);
    })
    .await;
    firm.until(Method::GET, "/v1/payments/named", &Value::Null, |it| it["final"] == true).await;
    let statement = statement_with_ids(&firm, &firm);
    let ids = statement["movements"].as_array().unwrap().iter().map(|it| &it["payment_id"]);
    assert_eq!(json!(ids.collect::<Vec<_>>()), json!([null, "?", "named"]));
}

pub fn statement_with_ids(firm: &Firm, wallet: &Service) -> Value {
    let command = format!(
        "statement {} --url {} --token-file token --wallet {} --wallet-token-file {}",
        firm.account,
        firm.net.plan().member(member(0)).api_url(),
        wallet.url.lock().unwrap(),
        firm.folder.path().join("token").display()
    );
    run(
        &firm.net.folder(member(0)),
        &format!("{command} --ledger {}", firm.net.plan().ledger_url()),
    )
}
