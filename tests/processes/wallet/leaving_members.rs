//! A wallet whose only member is leaving. See `journal/bugs/a-wallet-stayed-at-an-amending-member.md`.

use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm};
use crate::amending::{at, propose};
use crate::support::*;

/// Its wallet lists only member 2. Also returns a file that lists the other two.
async fn firm_at_a_leaver() -> (Firm, Value) {
    let mut firm = Firm::prepare_in(spec(3), FUNDS).await;
    let (config, leaver) = (firm.config.clone(), firm.net.plan().member(member(2)).api_url());
    let token = firm.net.folder(member(2)).join("token");
    firm.config["members"] = json!([{ "url": leaver, "token_file": token }]);
    let firm = firm.started().await;
    assert_eq!(firm.pay("before", 1).await["status"], "saved");
    (firm, config)
}

/// Nobody else approves, so it refuses for the rest of the test.
fn begin_to_leave(firm: &Firm) {
    let approve = propose(&firm.net, "next.json", "--leave 2");
    at(&firm.net, 2, &format!("{approve} --most-owned {DEPOSIT}")).unwrap();
}

#[tokio::test]
async fn a_wallet_is_not_ready_while_its_only_member_refuses_for_an_amendment() {
    let (firm, _) = firm_at_a_leaver().await;
    begin_to_leave(&firm);
    // With no order on its way, it learns that only from the member's status.
    firm.status_when(|it| it["condition"] == "stalled").await;
    assert_eq!(firm.submit("rent", 1).await["status"], "pending");
    firm.net.pay(member(0), headwater_format::Output::new(1, firm.account)).await.unwrap();
    let readiness = firm.call(Method::GET, "/readyz", &Value::Null).await;
    assert_eq!(readiness["error"]["code"], "not_ready");
}

#[tokio::test]
async fn a_standby_takes_over_from_a_partner_whose_only_member_refuses_for_an_amendment() {
    let (firm, mut config) = firm_at_a_leaver().await;
    config["partner"] = json!({ "url": *firm.url.lock().unwrap(), "token_file": "../token" });
    let standby = firm.serve("standby", &config, |home| _ = run(home, "wallet init")).await;
    begin_to_leave(&firm);
    // The partner has no work, so its lack of progress cannot be the reason.
    standby.status_when(|it| it["role"] == "paying").await;
    assert_eq!(standby.pay("rent", 1).await["status"], "saved");
}
