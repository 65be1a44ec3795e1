//! A head that is closed before all its firms have upgraded.

use anyhow::{Context, Result, ensure};
use headwater_client::api::Condition;
use headwater_devnet::wait_for;

use super::fixture::{BOLT, FIRMS, Release, Upgraded};
use crate::support::{background, member, run};

async fn the_only_firm_that_upgraded_leaves_alone(release: Release) -> Result<()> {
    let old = Upgraded::start(release, "open").await?;
    let (net, certified) = (&old.net, old.facts().members[BOLT].certified);
    net.member(member(BOLT)).start()?;
    net.wait_for_status(member(BOLT), |status| status.certified == Some(certified)).await;
    net.client(member(BOLT))?.close_from(net.plan().manifests[0].head_id(), certified).await?;
    assert_eq!(old.settle_on_at_least(certified).await?, certified);
    old.wait_until_all_paid(certified).await
}

async fn an_old_exit_kit_pays_with_no_node(release: Release) -> Result<()> {
    let old = Upgraded::start(release, "open").await?;
    old.tower.kill();
    let (at, ledger) = (old.files.root().display(), old.net.plan().ledger_url());
    let exit = format!(
        "exit {at}/stale-kit.json {at}/exit-kit.json --key {at}/bolt/head.key \
         --fuel-key {at}/bolt/fuel.key --ledger {ledger} --yes --least-snapshot 0"
    );
    let exit = background(&exit.split(' ').collect::<Vec<_>>(), &old.files.path("exit.log"));
    let saved = old.facts().members[BOLT].saved;
    assert_eq!(old.settle_on_at_least(saved).await?, saved);
    let ended = wait_for(None, || async { exit.exit_status().context("it still runs") }).await?;
    ensure!(ended.success(), "{}", exit.log_tail());
    old.wait_until_paid("bolt", old.facts().wealth("bolt", saved)).await
}

async fn the_watchtower_alone_beats_a_stale_close_from_before_the_upgrade(
    release: Release,
) -> Result<()> {
    let old = Upgraded::start(release, "closed").await?;
    let snapshot = old.settle_on_at_least(old.facts().members[BOLT].saved).await?;
    old.wait_until_paid("bolt", old.facts().wealth("bolt", snapshot)).await
}

async fn members_beat_a_stale_close_from_before_the_upgrade(release: Release) -> Result<()> {
    let old = Upgraded::start(release, "closed").await?;
    old.net.start_members()?;
    let certified = old.facts().members[BOLT].certified;
    assert_eq!(old.settle_on_at_least(certified).await?, certified);
    old.wait_until_all_paid(certified).await?;
    old.check_old_payments(certified).await
}

async fn an_old_data_folder_pays_the_pages_with_no_node(release: Release) -> Result<()> {
    claim_from_the_data_folder(Upgraded::start(release, "settled").await?).await
}

pub async fn claim_from_the_data_folder(old: Upgraded) -> Result<()> {
    let (at, ledger) = (old.files.root().to_owned(), old.net.plan().ledger_url());
    let data = old.net.data_folder(member(BOLT));
    let claim =
        format!("claim --all --key bolt/fuel.key --data {} --ledger {ledger}", data.display());
    tokio::task::spawn_blocking(move || run(&at, &claim)).await?;
    old.wait_until_all_paid(old.facts().ledgers["settled"]["snapshot"].as_u64().unwrap()).await
}

async fn members_pay_the_pages_of_a_head_that_settled_before_the_upgrade(
    release: Release,
) -> Result<()> {
    let old = Upgraded::start(release, "settled").await?;
    old.net.start_members()?;
    let snapshot = old.facts().ledgers["settled"]["snapshot"].as_u64().unwrap();
    old.wait_until_all_paid(snapshot).await?;
    for number in 0..FIRMS.len() {
        old.net.wait_for_status(member(number), |it| it.condition == Condition::Settled).await;
    }
    old.check_old_payments(snapshot).await?;

    // In one fixture its disk was replaced, so peers gave it that state. It must have kept it.
    (0..FIRMS.len()).for_each(|number| old.net.member(member(number)).kill());
    old.net.member(member(BOLT)).start()?;
    old.net.wait_for_status(member(BOLT), |it| it.condition == Condition::Settled).await;
    Ok(())
}

for_each_release!(
    the_only_firm_that_upgraded_leaves_alone,
    an_old_exit_kit_pays_with_no_node,
    the_watchtower_alone_beats_a_stale_close_from_before_the_upgrade,
    members_beat_a_stale_close_from_before_the_upgrade,
    an_old_data_folder_pays_the_pages_with_no_node,
    members_pay_the_pages_of_a_head_that_settled_before_the_upgrade,
);
