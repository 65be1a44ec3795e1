//! A wallet that release 0.9.0 or 0.10.0 has moved from one head into the next.

use std::process::Command;

use anyhow::Result;
use headwater_client::api::HeadMark;
use headwater_files::read_json;
use headwater_format::HeadId;
use headwater_wallet::Time;
use serde_json::{Value, json};

use super::fixture::{Files, SPARE_JOURNAL, Upgraded};
use super::open::Wallet;
use crate::support::{assert_fails, member, run, text};

async fn upgrade(file: &str) -> Result<(Upgraded, Value)> {
    let old = Upgraded::start_on(Files::unpack_file(file)?, "open").await?;
    old.net.members().try_for_each(|(_, node)| node.start())?;
    old.net.wait_until_all_saving().await?;
    let facts = read_json(&old.files.path("facts.json"))?;
    Ok((old, facts))
}

/// Each order with its report, of which only the last is from the second head.
fn told(facts: &Value) -> impl Iterator<Item = (&Value, &Value)> {
    facts["told"].as_array().unwrap().iter().map(|it| (&it[0], &it[1]))
}

async fn balance(old: &Upgraded) -> Result<u64> {
    Ok(old.net.client(member(0))?.balance(&old.facts().addresses["desk"]).await?.amount)
}

/// Moved balances are sweeps, and the payment to the former address is left out.
async fn assert_feed_is_as_it_was(wallet: &Wallet, facts: &Value) -> Result<()> {
    let page = wallet.get("/v1/incoming?sub=all", |it| it["caught_up"] == true).await?;
    let items = |all: &Value| {
        let item = |it: &Value| ["entry", "kind", "amount", "sub"].map(|name| it[name].clone());
        Vec::from_iter(all.as_array().unwrap().iter().map(item))
    };
    let kinds = Vec::from_iter(items(&facts["feed"]).into_iter().map(|it| it[1].clone()));
    assert_eq!(kinds, ["sweep", "sweep", "received"]);
    assert_eq!(items(&page["payments"]), items(&facts["feed"]));
    Ok(())
}

async fn it_keeps_its_statuses_its_feed_and_its_old_addresses(file: &str) -> Result<()> {
    let (old, facts) = upgrade(file).await?;
    let (wallet, before) = (Wallet::start(&old, "journal").await?, balance(&old).await?);
    for (order, report) in told(&facts) {
        let again = wallet.order(order).await?;
        for field in ["status", "code", "transfer"] {
            assert_eq!(again[field], report[field], "{again}");
        }
        let is_old_payment = order["id"] == "wage";
        assert!(!is_old_payment || again["earlier_head"] == facts["first_head"], "{again}");
    }
    assert_feed_is_as_it_was(&wallet, &facts).await?;
    let mut order = json!({ "id": "unseen", "to": old.facts().addresses["bolt"], "amount": "7" });
    assert_eq!(wallet.order(&order).await?["error"]["code"], "pruned");
    order["created_at"] = json!(Time(1));
    assert_eq!(wallet.order(&order).await?["code"], "head_settled");
    (order["id"], order["created_at"]) = (json!("new"), json!(Time::now()));
    assert_eq!(wallet.order(&order).await?["status"], "saved");

    let first_head: HeadId = text(&facts["first_head"]).parse()?;
    let to = old.facts().addresses["desk"].named(first_head);
    old.run("bolt", &format!("pay {to} 2 --key funds.key --id by-old-address")).await?;
    assert_eq!(balance(&old).await?, before - 5);

    // Only its first start has needed a member.
    wallet.process.stop().await?;
    old.net.members().for_each(|(_, node)| node.kill());
    assert_eq!(Wallet::start(&old, "journal").await?.order(&order).await?["status"], "saved");
    Ok(())
}

async fn it_pays_no_old_id_again_once_its_cache_or_its_journal_is_lost(file: &str) -> Result<()> {
    let (old, facts) = upgrade(file).await?;
    let (home, before) = (old.files.path("wallet"), balance(&old).await?);
    std::fs::remove_dir_all(home.join(SPARE_JOURNAL).join("cache"))?;
    for is_new in [false, true] {
        if is_new {
            std::fs::remove_dir_all(home.join(SPARE_JOURNAL))?;
            run(&home, "wallet init");
        }
        let wallet = Wallet::start(&old, SPARE_JOURNAL).await?;
        for (order, report) in told(&facts) {
            let again = wallet.order(order).await?;
            let is_unknown = again["error"]["code"] == "pruned" || again["status"] == "stopped";
            let is_same = ["status", "transfer"].iter().all(|it| again[it] == report[it]);
            assert!(is_same || (is_unknown && order["id"] != "fresh"), "{again}");
        }
        assert_feed_is_as_it_was(&wallet, &facts).await?;
        wallet.process.stop().await?;
    }
    assert_eq!(balance(&old).await?, before);
    Ok(())
}

async fn its_feed_begins_at_feed_from_and_no_journal_is_made_while_its_first_key_can_spend(
    file: &str,
) -> Result<()> {
    let (old, facts) = upgrade(file).await?;
    let (home, tip) = (old.files.path("wallet"), &facts["feed"][2]);
    let start = HeadMark::of(old.net.plan().manifests[0].head_id()).put_on(0);
    let mut config = std::fs::read_to_string(home.join("wallet.toml"))?.parse::<toml::Table>()?;
    let desk = config["accounts"]["desk"].as_table_mut().unwrap();
    desk.insert("feed_from".into(), format!("{}.{start}", tip["snapshot"]).into());
    std::fs::write(home.join("wallet.toml"), config.to_string())?;
    let wallet = Wallet::start(&old, SPARE_JOURNAL).await?;
    let page = wallet.get("/v1/incoming?sub=all", |it| it["caught_up"] == true).await?;
    let entries = page["payments"].as_array().unwrap().iter().map(|it| &it["entry"]);
    assert_eq!(Vec::from_iter(entries), [&tip["entry"]]);

    wallet.process.stop().await?;
    std::fs::remove_dir_all(home.join(SPARE_JOURNAL))?;
    let desk = old.facts().addresses["desk"];
    let first_key = desk.account.unwrap();
    old.run("acme", &format!("rekey {desk} --new-key {first_key} --key funds.key")).await?;
    assert_fails(&home, "wallet init", "can spend again");
    Ok(())
}

async fn one_whose_move_has_not_finished_is_left_as_it_is(file: &str) -> Result<()> {
    let (old, _) = upgrade(file).await?;
    let home = old.files.path("wallet");
    // That points the first wallet's file at this run's member and ledger.
    Wallet::start(&old, "journal").await?.process.stop().await?;
    let read = |name| anyhow::Ok(std::fs::read_to_string(home.join(name))?.parse::<toml::Table>()?);
    let (mut config, mut till) = (read("wallet.toml")?, read("till.toml")?);
    config.extend(["journal", "accounts"].map(|it| till.remove_entry(it).unwrap()));
    std::fs::write(home.join("wallet.toml"), config.to_string())?;
    let mut pack = Command::new("tar");
    pack.args(["-c", "--sort=name", "till-journal"]).current_dir(&home);
    let before = pack.output()?.stdout;
    for serve in ["wallet serve --check", "wallet serve"] {
        assert_fails(&home, serve, "run that command again with the release that began it");
    }
    assert!(!before.is_empty() && pack.output()?.stdout == before);
    Ok(())
}

macro_rules! for_both_releases {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            #[tokio::test]
            async fn v0_9_0() -> anyhow::Result<()> {
                super::$name("5eaf240-moved.tar.xz").await
            }

            #[tokio::test]
            async fn v0_10_0() -> anyhow::Result<()> {
                super::$name("b6a8f96-moved.tar.xz").await
            }
        }
    )*};
}

for_both_releases! {
    it_keeps_its_statuses_its_feed_and_its_old_addresses,
    it_pays_no_old_id_again_once_its_cache_or_its_journal_is_lost,
    its_feed_begins_at_feed_from_and_no_journal_is_made_while_its_first_key_can_spend,
    one_whose_move_has_not_finished_is_left_as_it_is,
}
