//! Journals into which a member had talked release 0.5.0.

use anyhow::Result;
use headwater_files::read_json;
use headwater_format::{Rejection, decode, encode};
use headwater_table::Table;
use headwater_wallet::engine::IdHash;
use serde_json::{Value, json};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::fixture::{Release, Upgraded};
use super::open::{Wallet, upgrade};
use crate::support::{member, text};

/// As that release encoded them.
const CANCELLED: &[u8] = &[1, 0];
const MADE_UP: &[u8] = &{
    let mut saved = [7; 33];
    saved[0] = 0;
    saved
};

/// Writes the record's row, and adds it to the sum of all rows.
fn add_to_cache(folder: &std::path::Path, id: &str, ending: &[u8], snapshot: u64) -> Result<()> {
    let rows = Table::open(&folder.join("cache"), "cache")?;
    let key = encode(&(b'r', IdHash::of(id)));
    let record =
        [&encode(&(Some(id), None::<()>)), ending, &encode(&(Some(snapshot), None::<()>))].concat();
    assert_eq!(rows.get(&key)?, None);
    let sum: u128 = decode(&rows.get(b"s")?.unwrap())?;
    let sum = sum.wrapping_add(xxh3_128_with_seed(&record, xxh3_64(&key)));
    Ok(rows.write(&[(key, record), (b"s".into(), encode(&sum))].into(), true)?)
}

async fn assert_is_saved(old: &Upgraded, transfer: &Value) -> Result<()> {
    let answer = old.net.client(member(0))?.lookup(text(transfer).parse()?).await?;
    assert!(matches!(answer, headwater_format::Answer::Saved { .. }), "{transfer} is {answer:?}");
    Ok(())
}

#[tokio::test]
async fn a_service_takes_back_each_ending_that_history_contradicts() -> Result<()> {
    let old = upgrade(Release::Format2).await?;
    let mut saved = old.facts().payments.iter().filter(|it| it.order.is_some() && it.id.is_some());
    let later = saved.next_back().unwrap();
    let paid = later.order.as_ref().unwrap();
    let lies = [
        (text(&paid["id"]), CANCELLED),
        ("never-sent", MADE_UP),
        ("not-settled", &encode(&(2u8, Rejection::Settled))),
    ];
    for (id, ending) in lies {
        add_to_cache(&old.files.path("wallet/old-journal"), id, ending, 2)?;
    }
    let wallet = Wallet::start(&old, "old-journal").await?;
    assert_eq!(wallet.order(paid).await?["transfer"], json!(later.id));
    for id in ["never-sent", "not-settled"] {
        let order = json!({ "id": id, "to": old.facts().addresses["acme"], "amount": "1" });
        assert_is_saved(&old, &wallet.order(&order).await?["transfer"]).await?;
    }
    let log = std::fs::read_to_string(old.files.path("wallet.log"))?;
    assert_eq!(log.matches("history shows otherwise").count(), lies.len(), "{log}");
    assert!(lies.iter().all(|(id, _)| log.contains(&format!("took id {id} for"))), "{log}");
    Ok(())
}

#[tokio::test]
async fn a_command_reports_no_payment_that_history_lacks() -> Result<()> {
    let old = upgrade(Release::Format2).await?;
    let files = || old.files.path("crux/funds.key.journal").read_dir().unwrap().flatten();
    for cache in files().map(|it| it.path()).filter(|it| it.is_dir()) {
        add_to_cache(&cache, "never-sent", MADE_UP, 2)?;
    }
    let pay = format!("pay {} 1 --key funds.key --id never-sent", old.facts().addresses["acme"]);
    assert_is_saved(&old, &old.run("crux", &pay).await?["id"]).await?;

    let mut by_command = old.facts().payments.iter().filter(|it| it.id.is_some());
    let paid = by_command.find(|it| it.command.as_ref().is_some_and(|it| it.contains("--id")));
    let paid = paid.unwrap();
    for file in old.files.path(&paid.payer).join("funds.key.journal").read_dir()?.flatten() {
        if let Ok(mut record) = read_json::<Value>(&file.path())
            && record["saved_in"] == json!(paid.snapshot)
        {
            record["saved_in"] = json!(1_000_000);
            std::fs::write(file.path(), record.to_string())?;
        }
    }
    let again = old.run(&paid.payer, paid.command.as_ref().unwrap()).await?;
    assert_eq!(json!([again["id"], again["snapshot"]]), json!([paid.id, paid.snapshot]));
    Ok(())
}
