//! Archives from a member that serves what replaced keys signed, or hides the newest rounds.

use headwater_files::{SETTLEMENT_FILE, Settlement, pretty_json, write_manifest};
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::{MemberCard, SecretKey};
use headwater_reconcile::Archive;
use headwater_wallet::Time;
use serde_json::json;

use crate::relay::relay;
use crate::support::*;

fn save(url: &str, rest: &str) -> String {
    format!("archive save {rest} --url {url} --token-file token")
}

/// Writes `newest.json`, in which member 1 has new keys. To a reader with that manifest, all that
/// this head signs is the work of former keys.
fn replace_keys(net: &Net) {
    let [head, fuel, funds] = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
    let mut newest = net.plan().manifests[0].amended();
    newest.members[1] = MemberCard::new(&head, &fuel, &funds);
    write_manifest(&net.folder(member(0)).join("newest.json"), &newest).unwrap();
}

#[tokio::test]
async fn a_failed_save_writes_nothing_that_only_former_keys_signed() {
    let net = Net::funded(spec(2)).await;
    let (at, url) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    replace_keys(&net);
    for _ in 0..2 * MAX_OPEN_ROUNDS {
        net.send(1, 0, 1).await;
    }
    try_run(&at, &save(&url, "books --manifest newest.json")).unwrap_err();
    assert_eq!(Archive::open(&at.join("books")).unwrap().snapshots(), None);
}

#[tokio::test]
async fn former_keys_cannot_add_to_an_archive_of_their_time() {
    let net = Net::funded(spec(2)).await;
    let (at, url) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    let last = run(&at, &save(&url, "books"))["last"].as_u64().unwrap();
    replace_keys(&net);
    net.send(1, 0, 500).await;
    assert_fails(&at, &save(&url, "books --manifest newest.json"), "former keys");
    assert_eq!(Archive::open(&at.join("books")).unwrap().snapshots(), Some(1..=last));
}

#[tokio::test]
async fn an_archive_that_only_former_keys_signed_gives_no_statement() {
    let net = Net::funded(spec(2)).await;
    let (at, url) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    run(&at, &save(&url, "books"));
    replace_keys(&net);
    let statement = format!("statement {} --archive books", net.address(member(0)));
    assert_fails(&at, &format!("{statement} --manifest newest.json"), "former keys");

    std::fs::copy(at.join("newest.json"), at.join("books/manifest.json")).unwrap();
    let error = try_run_with(None, &at, &statement).unwrap_err();
    assert!(error.contains("former keys"), "{error}");
    let trusting = run(&at, &format!("{statement} --manifest manifest.json"));
    assert_eq!(trusting["closing"]["balance"], DEPOSIT.to_string());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_that_a_member_cut_short_says_where_it_ends_and_covers_no_more() {
    let net = Net::funded(spec(2)).await;
    let (at, url) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    net.send(1, 0, 5).await;
    let end = run(&at, &save(&url, "books"))["last"].as_u64().unwrap();
    let hidden = net.send(1, 0, 500).await;
    let liar = relay(url.clone(), move |path, _, said| match path {
        "/v1/status" => said["saved"] = json!(end),
        "/v1/horizon" | "/v1/barrier" => said["snapshot"] = json!(end),
        _ => {}
    });
    let saved = run(&at, &save(&liar.await, "books"));
    assert_eq!(saved["last"], end);

    let statement = format!("statement {} --archive books", net.address(member(0)));
    for to in [hidden.to_string(), Time::now().to_string()] {
        assert_fails(&at, &format!("{statement} --to {to}"), "runs only from snapshot");
    }
    let short = run(&at, &statement);
    assert_eq!(short["closing"]["snapshot"], end);
    assert_eq!(short["closing"]["balance"], (DEPOSIT + 5).to_string());
    assert!(short["paid_out"].is_null(), "{short}");
    let header = Archive::open(&at.join("books")).unwrap().last_certificate().unwrap().header;

    run(&at, &save(&url, "books"));
    assert_eq!(run(&at, &statement)["closing"]["balance"], (DEPOSIT + 505).to_string());
    assert_eq!(saved["last_time_ms"], header.time_ms);
}

/// Saves `books`, and passes an early certificate off as its settlement. Returns the command for
/// a statement from it.
async fn with_a_false_settlement(net: &Net) -> String {
    let (at, url) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    let early = net.send(1, 0, 5).await;
    let certificate = net.client(member(0)).unwrap().snapshot(early).await.unwrap();
    net.send(1, 0, 500).await;
    run(&at, &save(&url, "books"));
    let text = pretty_json(&Settlement { certificate });
    std::fs::write(at.join("books").join(SETTLEMENT_FILE), text).unwrap();
    format!("statement {} --archive books", net.address(member(0)))
}

#[tokio::test]
async fn an_archives_settlement_must_be_the_ledgers() {
    let net = Net::funded(spec(2)).await;
    let statement = with_a_false_settlement(&net).await;
    let asking = format!("{statement} --ledger {}", net.plan().ledger_url());
    assert_fails(&net.folder(member(0)), &asking, "the main ledger does not");
}

#[tokio::test]
async fn an_archives_false_settlement_books_no_payout_with_no_ledger() {
    let net = Net::funded(spec(2)).await;
    let statement = with_a_false_settlement(&net).await;
    let at = net.folder(member(0));
    assert_fails(&at, &statement, "only the main ledger can show that");
    assert_fails(
        &at,
        &format!("{statement} --to 2100-01-01"),
        "only the main ledger can show that",
    );

    let said = Archive::open(&at.join("books")).unwrap().snapshots().unwrap().into_inner().1;
    assert!(run(&at, &format!("{statement} --to {said}"))["paid_out"].is_null());
    assert!(!run(&at, &format!("{statement} --own-member"))["paid_out"].is_null());
}
