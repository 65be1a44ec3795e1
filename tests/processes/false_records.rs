//! Statements and archives from a member that lies.

use serde_json::json;

use crate::relay::relay;
use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_can_neither_hide_lines_nor_make_up_a_settlement() {
    let net = Net::funded(spec(2)).await;
    let (folder, honest) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    let (early, last) = (net.send(1, 0, 500).await, net.send(0, 1, 500).await);
    let statement = format!("statement {}", net.address(member(0)));
    let at = |url: &str, command: &str| format!("{command} --url {url} --token-file token");
    let lines = run(&folder, &at(&honest, &statement))["movements"].take();
    let unnamed = try_run_with(None, &folder, &at(&honest, &statement)).unwrap_err();
    assert!(unnamed.contains("needs its head named"), "{unnamed}");

    let hiding = relay(honest.clone(), |path, _, said| {
        if path == "/v1/mentions" {
            said["snapshots"].as_array_mut().unwrap().truncate(1);
        }
    });
    assert_eq!(run(&folder, &at(&hiding.await, &statement))["movements"], lines);

    let settling = relay(honest, move |path, _, said| match path {
        "/v1/status" => (said["condition"], said["saved"]) = (json!("settled"), json!(early)),
        "/v1/horizon" => said["is_settled"] = json!(true),
        _ => {}
    });
    let (settling, ledger) = (settling.await, net.plan().ledger_url());
    for command in [&statement, "archive save books"] {
        assert_fails(&folder, &at(&settling, command), "only the main ledger can show that");
        assert_fails(
            &folder,
            &format!("{} --ledger {ledger}", at(&settling, command)),
            "the main ledger does not",
        );
    }
    assert!(
        run(&folder, "archive verify books --manifest manifest.json")["last"].as_u64()
            >= Some(last)
    );
}
