//! What only the later release stored: a group, parts of history, and a paid CSV file.

use anyhow::Result;
use headwater_format::Answer;
use serde_json::Value;

use super::fixture::{BOLT, Release, Upgraded};
use super::open::{ALL, end, trade_past_a_checkpoint, upgrade};
use crate::support::{member, text, wait_for_history};

#[tokio::test]
async fn each_node_of_a_group_has_its_old_history_and_any_two_carry_on() -> Result<()> {
    let old = upgrade(Release::Format2).await?;
    let (net, first) = (&old.net, &old.facts().payments[0]);
    for machine in (0..3).map(|number| member(0).machine(number)) {
        net.wait_until_machine_saves(machine).await?;
        let answer = net.machine_client(machine)?.lookup(first.id.unwrap()).await?;
        assert_eq!(answer, Answer::Saved { snapshot: first.snapshot.unwrap() });
    }
    net.machine(member(0).machine(1)).kill();
    trade_past_a_checkpoint(&old).await?;
    end(&old).await
}

#[tokio::test]
async fn a_part_that_only_the_old_object_store_has_is_still_served() -> Result<()> {
    let old = Upgraded::start(Release::Format2, "open").await?;
    let net = &old.net;
    let history = net.data_folder(member(BOLT)).join("history");
    let files = history.read_dir()?.map(|file| file.unwrap().path());
    let parts: Vec<_> = files.filter(|it| it.extension().is_some_and(|it| it == "part")).collect();
    assert!(!parts.is_empty() && parts.iter().all(|it| it.with_extension("stored").exists()));
    // As the release did once its disk had no room for them.
    parts.iter().try_for_each(std::fs::remove_file)?;
    net.start_members()?;
    net.wait_until_all_saving().await?;
    old.check_old_payments(ALL).await?;
    wait_for_history(net, BOLT, |it| it.missing_snapshots == 0 && it.troubles.is_empty()).await;
    Ok(())
}

#[tokio::test]
async fn a_file_that_was_paid_before_the_upgrade_is_not_paid_again() -> Result<()> {
    let old = upgrade(Release::Format2).await?;
    let payroll = old.facts().payroll.as_ref().unwrap();
    let again = old.run("crux", text(&payroll["command"])).await?;
    let paid = |result: &Value| {
        let rows = result["payments"].as_array().unwrap().iter();
        rows.map(|row| ["id", "transfer", "snapshot"].map(|it| row[it].clone())).collect::<Vec<_>>()
    };
    assert!(!paid(&again).is_empty());
    assert_eq!(paid(&again), paid(&payroll["result"]));
    Ok(())
}
