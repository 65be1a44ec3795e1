//! A deposit's id, under another address of the same payer.

use headwater_format::Body;
use serde_json::json;

use super::desk::Desk;
use crate::support::*;

#[tokio::test]
async fn a_deposits_id_is_found_from_a_dead_draft_and_under_a_new_key() {
    let (net, folder) = (Net::funded(spec(2)).await, tempfile::tempdir().unwrap());
    let (desk, funds) = (Desk::new(&net, folder.path()), net.address(member(0)));
    let key = net.folder(member(0)).join("funds.key");
    let (to, ledger) = (net.address(member(1)), net.plan().ledger_url());
    let deposit = |rest: &str| {
        desk.run(&format!("deposit 5000 --to {to} --id a --ledger {ledger} {rest}")).unwrap()
    };
    let prepare = |file: &str| {
        deposit(&format!("--from {funds} --journal drafts --valid-blocks 1 --prepare {file}"));
        let file: serde_json::Value =
            headwater_files::read_json(&folder.path().join(file)).unwrap();
        serde_json::from_value::<Body>(file["transfers"][0]["body"].clone()).unwrap().id()
    };
    prepare("1.json");
    // It takes long enough for the draft to expire for good.
    let made = deposit(&format!("--key {} --journal other", key.display()));
    net.ledger_admin().unwrap().mine(2).await.unwrap();
    assert_eq!(json!(prepare("2.json")), made["id"]);

    desk.account("new", 0).await;
    assert_eq!(deposit(&format!("--key new.key --former {funds}"))["id"], made["id"]);
}

#[tokio::test]
async fn a_prepared_deposit_is_not_sent_once_a_former_address_has_used_its_id() {
    let (net, folder) = (Net::funded(spec(2)).await, tempfile::tempdir().unwrap());
    let (desk, old) = (Desk::new(&net, folder.path()), net.address(member(0)));
    let key = |index| net.folder(member(index)).join("funds.key").display().to_string();
    let (new, ledger) = (net.address(member(1)), net.plan().ledger_url());
    let deposit =
        |rest: &str| desk.run(&format!("deposit 5000 --to {new} --id a --ledger {ledger} {rest}"));
    let prepare = format!("--from {new} --former {old} --journal drafts --prepare 1.json");
    deposit(&prepare).unwrap();
    deposit(&format!("--key {} --journal other", key(0))).unwrap();
    crate::support::run(folder.path(), &format!("sign 1.json --yes --key {}", key(1)));
    let (url, token) =
        (net.plan().member(member(0)).api_url(), net.folder(member(0)).join("token"));
    let send =
        format!("send 1.json --url {url} --token-file {} --ledger {ledger}", token.display());
    crate::support::assert_fails(folder.path(), &send, "its id has been used");
    assert!(deposit(&prepare).unwrap_err().contains("nothing to sign"));
}
