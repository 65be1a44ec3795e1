//! `archive save --follow` while the main ledger is away.

use std::sync::{Arc, Once};

use anyhow::{Context, ensure};
use headwater_client::api::Condition;
use headwater_devnet::wait_for;
use headwater_files::SETTLEMENT_FILE;

use crate::relay::relay;
use crate::support::*;

#[tokio::test]
async fn a_followed_archive_outlasts_a_ledger_outage_at_the_settlement() {
    let net = Arc::new(Net::funded(spec(2)).await);
    for index in [0, 1] {
        net.client(member(index)).unwrap().end(net.plan().manifests[0].head_id()).await.unwrap();
    }
    net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;

    // The ledger stops just before the command, with its archive open, hears of the settlement.
    let at = net.folder(member(0));
    let books = at.join("books");
    let (shared, opened, outage) = (Arc::downgrade(&net), books.clone(), Once::new());
    let url = relay(net.plan().member(member(0)).api_url(), move |path, _, _| {
        if path == "/v1/status" && opened.exists() {
            outage.call_once(|| shared.upgrade().unwrap().ledger().unwrap().kill());
        }
    });
    let follow = format!(
        "archive save {} --follow --url {} --token-file {} --ledger {}",
        books.display(),
        url.await,
        at.join("token").display(),
        net.plan().ledger_url()
    );
    let follower = background(&Vec::from_iter(follow.split(' ')), &at.join("archive.log"));
    let has_met_outage = || async {
        let log = std::fs::read_to_string(follower.log())?;
        ensure!(log.contains("cannot reach the main ledger"), "{log}");
        Ok(())
    };
    wait_for(None, has_met_outage).await.unwrap();
    net.start_ledger().await.unwrap();

    let has_ended = || async { follower.exit_status().context("it still runs") };
    let status = wait_for(None, has_ended).await.unwrap();
    assert!(status.success(), "{}", follower.log_tail());
    assert!(books.join(SETTLEMENT_FILE).exists());
}
