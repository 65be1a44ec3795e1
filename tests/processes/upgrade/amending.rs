//! A head that release 0.8.0 left in the middle of an amendment.

use anyhow::Result;
use headwater_files::read_json;
use serde_json::Value;

use super::fixture::{BOLT, FIRMS, Files, Upgraded};
use crate::support::{member, text};

async fn upgraded_at(step: &str) -> Result<Upgraded> {
    let old = Upgraded::start_on(Files::unpack_amending(step)?, step).await?;
    let (path, key) =
        (old.net.folder(member(BOLT)).join("node.toml"), old.files.path("bolt/new-head.key"));
    let settings = std::fs::read_to_string(&path)?;
    std::fs::write(path, format!("next_head_key = '{}'\n{settings}", key.display()))?;
    Ok(old)
}

async fn ends_and_loses_nothing(step: &str) -> Result<()> {
    let old = upgraded_at(step).await?;
    let (net, saved) = (&old.net, old.facts().members[BOLT].saved);
    net.start_members()?;
    if step == "approving" {
        net.wait_until_all_saving().await?;
        let facts: Value = read_json(&old.files.path("facts.json"))?;
        old.run("crux", text(&facts["approve"])).await?;
    }
    for number in 0..FIRMS.len() {
        net.wait_for_status(member(number), |it| it.edition == 1 && it.amendment.is_none()).await;
    }
    let last = net.send(0, 0, 1).await;
    for firm in FIRMS {
        std::fs::copy(old.files.path("next.json"), old.files.path(firm).join("manifest.json"))?;
    }
    old.check_old_payments(saved).await?;
    net.client(member(BOLT))?.close_from(net.plan().manifests[0].head_id(), last).await?;
    old.wait_until_all_paid(old.settle_on_at_least(last).await?).await
}

async fn lets_one_firm_leave_alone(step: &str) -> Result<()> {
    let old = upgraded_at(step).await?;
    let (net, saved) = (&old.net, old.facts().members[BOLT].saved);
    old.tower.kill();
    net.member(member(BOLT)).start()?;
    net.wait_for_status(member(BOLT), |it| it.certified >= Some(saved)).await;
    if step != "closed" {
        net.client(member(BOLT))?.close_from(net.plan().manifests[0].head_id(), saved).await?;
    }
    old.wait_until_all_paid(old.settle_on_at_least(saved).await?).await
}

macro_rules! at_steps {
    ($name:ident: $($step:ident),*) => {
        mod $name {$(
            #[tokio::test]
            async fn $step() -> anyhow::Result<()> {
                super::$name(stringify!($step)).await
            }
        )*}
    };
}

at_steps!(ends_and_loses_nothing: approving, announcing, retiring);
at_steps!(lets_one_firm_leave_alone: approving, announcing, retiring, closed);

#[tokio::test]
async fn the_watchtower_alone_beats_a_stale_close() -> Result<()> {
    let old = upgraded_at("closed").await?;
    let snapshot = old.settle_on_at_least(old.facts().members[BOLT].saved).await?;
    old.wait_until_paid("bolt", old.facts().wealth("bolt", snapshot)).await
}
