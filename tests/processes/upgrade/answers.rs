//! What 0.6.0 told its clients and its operators still holds.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use headwater_client::Client;
use headwater_client::api::{Payment, Payments, PaymentsQuery};
use headwater_devnet::wait_for;
use headwater_files::{read_json, read_secret};
use headwater_format::{Answer, Output, Receipt, Rejection, TransferId};
use serde::Deserialize;

use super::fixture::{BOLT, FIRMS, Files, Release, Upgraded};
use super::open::{end, trade_past_a_checkpoint, upgrade};
use crate::support::member;

#[derive(Deserialize)]
struct Told {
    skipped: Vec<Taken>,
    pending: Vec<Taken>,
    feed: Payments,
    limited_feed: Payments,
    receipt: Receipt,
    retired: String,
    queue_tx: u32,
}

/// A transfer that a firm answered with `pending`.
#[derive(Deserialize)]
struct Taken {
    firm: String,
    id: TransferId,
    spent_by: Option<TransferId>,
}

fn told(files: &Files) -> Result<Told> {
    read_json(&files.path("facts.json"))
}

/// Every node of the firm that took it must give such an outcome, from the id alone.
async fn check_outcome(
    old: &Upgraded,
    taken: &Taken,
    is_right: impl Fn(&Answer) -> bool,
) -> Result<()> {
    let nodes = old.net.machines().filter(|(id, _)| FIRMS[id.member.member] == taken.firm);
    for (id, process) in nodes {
        let probe = || async {
            let answer = old.net.machine_client(id)?.lookup(taken.id).await?;
            let is_final = matches!(answer, Answer::Saved { .. } | Answer::Rejected(_));
            ensure!(is_final, "{id:?} says {answer:?}");
            Ok(answer)
        };
        let answer = wait_for(Some(process), probe).await?;
        assert!(is_right(&answer), "{id:?} says {answer:?}");
    }
    Ok(())
}

async fn check_skipped(old: &Upgraded) -> Result<()> {
    for taken in &told(&old.files)?.skipped {
        let verdict = Answer::Rejected(Rejection::Spent { by: taken.spent_by.unwrap() });
        check_outcome(old, taken, |answer| *answer == verdict).await?;
    }
    Ok(())
}

#[tokio::test]
async fn verdicts_and_retirements_last_and_what_was_pending_is_saved() -> Result<()> {
    let old = upgrade(Release::V0_6).await?;
    let (net, told) = (&old.net, told(&old.files)?);
    // The second pass reads what this release has written.
    for _ in 0..2 {
        check_skipped(&old).await?;
        for taken in &told.pending {
            check_outcome(&old, taken, |answer| matches!(answer, Answer::Saved { .. })).await?;
        }
        for node in (0..3).map(|number| member(0).machine(number)) {
            let group = net.machine_client(node)?.status().await?.member.group.unwrap();
            assert_eq!(group.retired, [told.retired.as_str()]);
        }
        trade_past_a_checkpoint(&old).await?;
        net.machines().for_each(|(_, process)| process.kill());
        net.start_members()?;
        net.wait_until_all_saving().await?;
    }
    end(&old).await
}

#[tokio::test]
async fn what_was_pending_is_rejected_if_the_head_closed_before_the_upgrade() -> Result<()> {
    let old = Upgraded::start(Release::V0_6, "closed").await?;
    old.net.start_members()?;
    old.settle_on_at_least(old.facts().members[BOLT].certified).await?;
    for taken in &told(&old.files)?.pending {
        let verdict = Answer::Rejected(Rejection::Settled);
        check_outcome(&old, taken, |answer| *answer == verdict).await?;
    }
    check_skipped(&old).await
}

/// The guest's feed from a cursor to its end, without the cursors, whose form may change.
async fn read_on(old: &Upgraded, client: &Client, from: Option<&str>) -> Result<Vec<Payment>> {
    let mut query = PaymentsQuery { from: from.map(Into::into), ..Default::default() };
    let mut items = Vec::new();
    loop {
        let page = wait_for(None, || async {
            Ok(client.payments(&old.facts().addresses["guest"], &query).await?)
        });
        let page = page.await?;
        items.extend(page.payments.iter().map(without_cursor));
        if page.caught_up {
            return Ok(items);
        }
        query.from = Some(page.next);
    }
}

fn without_cursor(item: &Payment) -> Payment {
    Payment { cursor: String::new(), ..item.clone() }
}

async fn check_feed(old: &Upgraded, client: &Client, before: &Payments) -> Result<()> {
    let (all, known) = (read_on(old, client, None).await?, before.payments.len());
    assert!(known > 0 && all.len() > known);
    for (at, item) in before.payments.iter().enumerate() {
        assert_eq!(all[at], without_cursor(item));
        assert_eq!(read_on(old, client, Some(&item.cursor)).await?, all[at + 1..]);
    }
    assert_eq!(read_on(old, client, Some(&before.next)).await?, all[known..]);
    Ok(())
}

#[tokio::test]
async fn feeds_go_on_from_their_old_cursors_and_receipts_are_the_same() -> Result<()> {
    let old = Upgraded::start(Release::V0_6, "open").await?;
    let (net, told, guest) = (&old.net, told(&old.files)?, old.facts().addresses["guest"]);
    let (path, token) =
        (net.folder(member(BOLT)).join("node.toml"), old.files.path("bolt/customer.token"));
    let mut config: toml::Table = std::fs::read_to_string(&path)?.parse()?;
    let limited = toml::toml! {
        file = (token.display().to_string())
        scope = "read"
        accounts = [(guest.to_string())]
    };
    config["api"]["tokens"].as_array_mut().unwrap().push(limited.into());
    std::fs::write(&path, config.to_string())?;
    net.start_members()?;
    net.wait_until_all_saving().await?;
    for taken in &told.pending {
        check_outcome(&old, taken, |answer| matches!(answer, Answer::Saved { .. })).await?;
    }
    net.pay(member(BOLT), Output::new(1, guest)).await?;

    for (id, _) in net.machines() {
        let client = net.machine_client(id)?;
        check_feed(&old, &client, &told.feed).await?;
        assert_eq!(client.balance(&guest).await?.amount, 301);
        // Which later certificate backs it depends on those that this node's history has kept.
        let (mut receipt, manifest) =
            (client.receipt(told.receipt.id).await?, client.manifest().await?);
        assert_eq!(receipt.verify(&manifest, None), Ok(told.feed.payments[0].snapshot));
        assert_eq!(receipt.snapshot.links[0], told.receipt.snapshot.links[0]);
        receipt.snapshot = told.receipt.snapshot.clone();
        assert_eq!(receipt, told.receipt);
    }
    let url = net.plan().member(member(BOLT)).api_url();
    check_feed(
        &old,
        &Client::new(&url, &read_secret(&token)?, None)?.on_its_word(),
        &told.limited_feed,
    )
    .await
}

/// A reader may take a cursor to a node that is not upgraded yet. Release 0.6.0 reads two 64-bit
/// numbers, and skips all in that snapshot before the second.
#[tokio::test]
async fn a_node_of_the_last_release_refuses_a_new_cursor() -> Result<()> {
    let old = upgrade(Release::V0_6).await?;
    let (client, guest) = (old.net.client(member(BOLT))?, old.facts().addresses["guest"]);
    let read = || async { Ok(client.payments(&guest, &PaymentsQuery::default()).await?) };
    let page = wait_for(None, read).await?;
    assert!(!page.payments.is_empty());
    for cursor in page.payments.iter().map(|item| &item.cursor).chain([&page.next]) {
        let (_, position) = cursor.split_once('.').unwrap();
        assert!(position.parse::<u64>().is_err(), "0.6.0 would misread {cursor}");
    }
    Ok(())
}

#[tokio::test]
async fn a_reader_waits_with_an_old_cursor_that_is_ahead_of_a_stalled_head() -> Result<()> {
    let old = upgrade(Release::V0_6).await?;
    old.net.member(member(2)).kill();
    let (wait, began) = (Duration::from_secs(4), Instant::now());
    let (from, wait_ms) = (Some("1000000.0".into()), Some(wait.as_millis() as u64));
    let query = PaymentsQuery { from, wait_ms, ..Default::default() };
    let page =
        old.net.client(member(BOLT))?.payments(&old.facts().addresses["guest"], &query).await?;
    assert!(page.payments.is_empty() && !page.caught_up);
    assert!(began.elapsed() >= wait, "it would poll without a pause");
    Ok(())
}

#[tokio::test]
async fn the_ledger_keeps_a_setting_that_its_operator_changed() -> Result<()> {
    let old = Upgraded::start(Release::V0_6, "settled").await?;
    let config = old.net.ledger_client().info().await?.config;
    assert_eq!(config.queue_tx, told(&old.files)?.queue_tx);
    Ok(())
}
