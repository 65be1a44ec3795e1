//! A wallet whose only member is leaving. See `journal/bugs/a-wallet-stayed-at-an-amending-member.md`.

use headwater_devnet::wait_for;
use serde_json::json;

use super::firm::{FUNDS, Firm};
use crate::amending::{at, propose};
use crate::support::*;

#[tokio::test]
#[should_panic(expected = "known issue: a wallet is ready at a member that refuses its transfers")]
async fn a_wallet_is_not_ready_while_its_only_member_refuses_for_an_amendment() {
    let mut firm = Firm::prepare_in(spec(3), FUNDS).await;
    let leaver = firm.net.plan().member(member(2)).api_url();
    let token = firm.net.folder(member(2)).join("token");
    firm.config["members"] = json!([{ "url": leaver, "token_file": token }]);
    let firm = firm.started().await;
    assert_eq!(firm.pay("before", 1).await["status"], "saved");

    // Nobody else approves, so it refuses for the rest of the test.
    let approve = propose(&firm.net, "next.json", "--leave 2");
    at(&firm.net, 2, &format!("{approve} --most-owned {DEPOSIT}")).unwrap();
    firm.submit("rent", 1).await;
    wait_for_log(&firm.process, "not through this connection").await;

    let url = format!("{}/readyz", firm.url.lock().unwrap());
    let http = headwater_http::client_builder(&url, None).unwrap().build().unwrap();
    let is_ready = || async { Ok(http.get(&url).send().await?.error_for_status()?) };
    assert!(
        wait_for(Some(&firm.process), is_ready).await.is_err(),
        "known issue: a wallet is ready at a member that refuses its transfers"
    );
}
