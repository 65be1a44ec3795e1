//! Journals that earlier releases wrote, and for `f09cd06` a contest that it refused and its view.
//!
//! To make a release's files again: `HEADWATER_RELEASED=path/to/its/headwater cargo test -p
//! headwater-ledger-net --test released -- --ignored record_COMMIT`

mod record;
mod windows;

use std::fs;
use std::path::{Path, PathBuf};

use headwater_format::{Asset, HeadView, Phase, UNBROKEN_RUN_BLOCKS, decode};
use headwater_ledger_net::*;
use tempfile::TempDir;

fn fixture(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/released").join(name)
}

/// Sends the bytes of a fixture.
async fn send(url: &str, path: &str, name: &str) -> reqwest::Response {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = http.post(format!("{url}/v1/{path}")).body(fs::read(fixture(name)).unwrap());
    request.send().await.unwrap()
}

async fn post(url: &str, path: &str, name: &str) -> Vec<u8> {
    send(url, path, name).await.error_for_status().unwrap().bytes().await.unwrap().into()
}

async fn with_ledger<T>(folder: &TempDir, using: impl AsyncFnOnce(&str, LedgerAdmin) -> T) -> T {
    with_ledger_under(record::config(), folder, using).await
}

async fn with_ledger_under<T>(
    config: Config,
    folder: &TempDir,
    using: impl AsyncFnOnce(&str, LedgerAdmin) -> T,
) -> T {
    let options = ServerOptions { config, ..ServerOptions::new(folder.path()) };
    let server = LedgerServer::bind(options).await.unwrap();
    let url = server.url();
    let admin = LedgerClient::new(&url, None).unwrap().admin(server.admin_token().clone());
    let (stop, stopped) = tokio::sync::oneshot::channel::<()>();
    let running = tokio::spawn(server.run(async { _ = stopped.await }));
    let result = using(&url, admin).await;
    drop(stop);
    running.await.unwrap().unwrap();
    result
}

async fn view(url: &str) -> HeadView {
    decode(&post(url, "view?version=2", "view-request").await).unwrap()
}

#[tokio::test]
async fn an_old_journal_replays_and_a_contest_then_lands_under_the_new_rules() {
    let folder = TempDir::new().unwrap();
    fs::copy(fixture("journal"), folder.path().join("journal")).unwrap();
    let after = with_ledger(&folder, async |url, admin| {
        // Today's view only adds to the end of that release's.
        let replayed = post(url, "view?version=2", "view-request").await;
        assert!(replayed.starts_with(&fs::read(fixture("view")).unwrap()));
        assert_eq!(send(url, "view", "view-request").await.status(), 400);
        let stale = view(url).await.head.unwrap();
        assert!(matches!(stale.phase, Phase::Closed { blocks_left: 1, .. }));

        // The queue is full of dearer bids, so the release refused this.
        assert_eq!(post(url, "offer", "contest").await, [1, 0]);
        // The two blocks that those four fill do not count, and a whole run must follow.
        admin.mine(2 + UNBROKEN_RUN_BLOCKS - 1).await.unwrap();
        let after = view(url).await;
        let head = after.head.as_ref().unwrap();
        assert!(matches!(head.phase, Phase::Closed { blocks_left: 1, .. }));
        assert_eq!(head.certificate.number(), stale.certificate.number() + 1);
        after
    })
    .await;
    assert_eq!(with_ledger(&folder, async |url, _| view(url).await).await, after);
}

#[tokio::test]
async fn a_sync_that_an_old_ledger_displaced_stays_out_of_its_chain() {
    let folder = TempDir::new().unwrap();
    fs::copy(fixture("journal-e7cabca"), folder.path().join("journal")).unwrap();
    // The second start also replays the change of rules.
    for height in [3, 4] {
        let view = with_ledger(&folder, async |url, admin| {
            admin.mine(1).await.unwrap();
            view(url).await
        });
        let view = view.await;
        assert_eq!((view.tip.height, view.head.unwrap().certificate.number()), (height, 1));
    }
}

#[tokio::test]
async fn payments_that_an_old_ledger_forgot_with_no_record_stay_out_of_its_chain() {
    let folder = TempDir::new().unwrap();
    fs::copy(fixture("journal-b6a8f960"), folder.path().join("journal")).unwrap();
    for height in [17, 18] {
        let supply = with_ledger(&folder, async |url, admin| {
            assert_eq!(admin.mine(1).await.unwrap().height, height);
            LedgerClient::new(url, None).unwrap().supply(Asset::COIN).await.unwrap()
        });
        assert_eq!(supply.await.fees, 3, "of five transfers, two were forgotten");
    }
}
