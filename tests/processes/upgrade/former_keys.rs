//! A wallet of release 0.7.0 whose key was changed by a sweep.

use anyhow::Result;
use headwater_files::read_json;
use serde_json::{Value, json};

use super::fixture::{Files, Upgraded};
use super::open::Wallet;
use crate::support::{member, run, text};
use crate::wallet::feeds::{Shop, names};
use crate::wallet::liar::{Liar, Lie};

/// `change` gets the wallet's configuration.
async fn upgrade(change: impl FnOnce(&mut toml::Table)) -> Result<(Upgraded, Shop)> {
    upgrade_from("f4c8fd9-wallet.tar.xz", change).await
}

async fn upgrade_from(
    file: &str,
    change: impl FnOnce(&mut toml::Table),
) -> Result<(Upgraded, Shop)> {
    let old = Upgraded::start_on(Files::unpack_file(file)?, "open").await?;
    old.net.start_members()?;
    old.net.wait_until_all_saving().await?;
    let (shop, url) = Shop::start().await;
    configure(&old, |config| {
        config["webhook"]["url"] = url.into();
        change(config)
    })?;
    Ok((old, shop))
}

fn configure(old: &Upgraded, change: impl FnOnce(&mut toml::Table)) -> Result<()> {
    let path = old.files.path("wallet/wallet.toml");
    let mut config = std::fs::read_to_string(&path)?.parse()?;
    change(&mut config);
    Ok(std::fs::write(path, config.to_string())?)
}

fn drop_former(config: &mut toml::Table) {
    config["accounts"]["desk"].as_table_mut().unwrap().remove("former");
}

/// Each id ends as it did, the pending one is paid, and bolt has each payment once.
async fn resend_all(old: &Upgraded, wallet: &Wallet) -> Result<()> {
    for payment in &old.facts().payments {
        let reply = wallet.order(payment.order.as_ref().unwrap()).await?;
        assert_eq!(reply["status"], payment.stage.replace("pending", "saved"), "{reply}");
        assert!(payment.id.is_none_or(|id| reply["transfer"] == json!(id)), "{reply}");
    }
    assert_eq!(old.net.balance(member(1)).await?, 100_001 + 11 + 13 + 14);
    Ok(())
}

async fn feed(wallet: &Wallet, from: &str) -> Result<String> {
    let page =
        wallet.get(&format!("/v1/incoming?from={from}"), |it| it["caught_up"] == true).await?;
    let new_money = page["payments"].as_array().unwrap().iter().filter(|it| it["kind"] != "sweep");
    Ok(names(new_money).join(" "))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn its_journal_keeps_its_ids_its_pending_order_its_posts_and_its_readers_places() -> Result<()>
{
    let (old, shop) = upgrade(|_| {}).await?;
    let wallet = Wallet::start(&old, "journal").await?;
    let facts: Value = read_json(&old.files.path("facts.json"))?;
    let cursor = |name: &str| text(&facts["cursors"][name]);
    wallet.get("/v1/payments/new-2", |it| it["status"] == "saved").await?;
    let ended = wallet
        .get(&format!("/v1/payments?from={}", cursor("ended")), |it| it["caught_up"] == true)
        .await?;
    assert_eq!(json!([ended["payments"][0]["id"], ended["payments"][1]]), json!(["new-2", null]));
    assert_eq!(feed(&wallet, cursor("incoming")).await?, "unposted");
    assert_eq!(feed(&wallet, cursor("before_the_sweep")).await?, "before posted unposted");
    assert_eq!(shop.until("unposted").await.len(), 1);
    resend_all(&old, &wallet).await?;
    assert_eq!(wallet.get("/v1/status", |_| true).await?["journal_damage"], json!([]));

    // The book now has all the ids, but only `former` puts an address into the feed.
    wallet.process.stop().await?;
    let mut accounts = None;
    configure(&old, |config| {
        accounts = Some(config["accounts"].clone());
        drop_former(config);
        config["journal"] = "new-journal".into();
    })?;
    run(&old.files.path("wallet"), "wallet init");
    let wallet = Wallet::start(&old, "new-journal").await?;
    resend_all(&old, &wallet).await?;
    assert_eq!(feed(&wallet, "1").await?, "posted unposted");
    wallet.process.stop().await?;
    configure(&old, |config| config["accounts"] = accounts.unwrap())?;
    let wallet = Wallet::start(&old, "new-journal").await?;
    assert_eq!(feed(&wallet, "1").await?, "funds before posted unposted");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_its_journal_lost_it_pays_nothing_again_and_posts_nothing_of_the_thiefs() -> Result<()>
{
    let (old, shop) = upgrade(|config| config["journal"] = "new-journal".into()).await?;
    run(&old.files.path("wallet"), "wallet init --first");
    let wallet = Wallet::start(&old, "new-journal").await?;
    resend_all(&old, &wallet).await?;
    let posts = shop.until("unposted").await;
    let credited = posts.iter().filter(|it| it["type"] == "payment.incoming");
    let credited = std::collections::BTreeSet::from_iter(names(credited.map(|it| &it["data"])));
    assert_eq!(credited, ["funds", "before", "posted", "unposted"].into());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_missed_the_sweep_pays_nothing_and_credits_no_thief() -> Result<()> {
    let (old, shop) = upgrade(|config| {
        drop_former(config);
        config["accounts"]["desk"]["key"] = "desk.key".into();
    })
    .await?;
    let wallet = Wallet::start(&old, "old-journal").await?;
    wallet.get("/v1/status", |it| it["role"] == "replaced").await?;
    for path in ["/v1/payments/new-1", "/v1/incoming"] {
        let refusal = wallet.get(path, |_| true).await?;
        assert!(
            refusal["error"]["message"].as_str().is_some_and(|it| it.contains("was swept to")),
            "{refusal}"
        );
    }
    assert!(shop.posts().is_empty());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_its_journal_lost_and_its_former_address_left_out_it_pays_nothing() -> Result<()> {
    let mut former = toml::Value::Boolean(false);
    let (old, _) = upgrade(|config| {
        former = config["accounts"]["desk"]["former"].clone();
        drop_former(config);
        config["journal"] = "new-journal".into();
    })
    .await?;
    run(&old.files.path("wallet"), "wallet init --first");
    let wallet = Wallet::start(&old, "new-journal").await?;
    let status = wallet.get("/v1/status", |it| it["role"] != "catching_up").await?;
    assert_eq!(status["role"], "replaced");
    let refusal = wallet.get("/v1/payments/unseen", |_| true).await?;
    assert!(text(&refusal["error"]["message"]).contains("list it as `former`"), "{refusal}");

    wallet.process.stop().await?;
    configure(&old, |config| {
        config["accounts"]["desk"].as_table_mut().unwrap().insert("former".into(), former);
    })?;
    resend_all(&old, &Wallet::start(&old, "new-journal").await?).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sweep_that_is_disowned_stops_nothing() -> Result<()> {
    let (old, _) = upgrade(|config| {
        drop_former(config);
        config["journal"] = "new-journal".into();
    })
    .await?;
    run(&old.files.path("wallet"), "wallet init --first");
    let wallet = Wallet::start(&old, "new-journal").await?;
    wallet.get("/v1/status", |it| it["role"] == "replaced").await?;
    let refusal = wallet.get("/v1/payments/unseen", |_| true).await?;
    let sweep = text(&refusal["error"]["message"]).split(' ').find(|it| it.len() == 64).unwrap();

    wallet.process.stop().await?;
    configure(&old, |config| _ = config.insert("disowned".into(), vec![sweep].into()))?;
    let wallet = Wallet::start(&old, "new-journal").await?;
    wallet.get("/v1/status", |it| it["role"] == "paying").await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_journal_that_met_an_unlisted_sweep_vouches_for_no_history_that_is_gone() -> Result<()> {
    let old = Upgraded::start_on(Files::unpack_file("f4c8fd9-unlisted.tar.xz")?, "open").await?;
    old.net.start_members()?;
    old.net.wait_until_all_saving().await?;
    configure(&old, |config| _ = config.remove("webhook"))?;
    let [before, _, after] = &old.facts().payments[..] else { panic!("it has three orders") };
    let forgetful = Liar::start(&old.net).await;
    forgetful.tell(Lie::Pruned(after.snapshot.unwrap()));
    let wallet = Wallet::start_at(&old, "journal", forgetful.url.clone()).await?;
    let resent = wallet.order(before.order.as_ref().unwrap()).await?;
    assert_eq!(resent["error"]["code"], "pruned", "{resent}");
    assert_eq!(wallet.order(after.order.as_ref().unwrap()).await?["transfer"], json!(after.id));
    assert_eq!(old.net.balance(member(1)).await?, 100_001 + 11 + 13);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn both_readers_get_just_what_a_reused_address_handed_over_in_a_late_sweep() -> Result<()> {
    let (old, shop) = upgrade_from("f4c8fd9-late-sweep.tar.xz", |_| {}).await?;
    let wallet = Wallet::start(&old, "journal").await?;
    assert_eq!(feed(&wallet, "1").await?, "funds before between last");
    let posts = shop.until("last").await;
    let credited = posts.iter().filter(|it| it["type"] == "payment.incoming");
    assert_eq!(names(credited.map(|it| &it["data"])), ["between", "last"]);
    Ok(())
}

/// Release 0.6.0 lacked the row that tells listed addresses from whoever had swept in.
fn make_cache_older(folder: &std::path::Path) -> Result<()> {
    use headwater_format::{decode, encode};
    use headwater_table::Table;
    use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

    let (mut rows, notes) = (std::collections::BTreeMap::new(), &b"mn"[..]);
    Table::open(folder, "cache")?
        .scan(.., |key, row| rows.insert(key.to_vec(), row.to_vec()).is_none())?;
    let hash = xxh3_128_with_seed(&rows.remove(notes).unwrap(), xxh3_64(notes));
    let sum = rows.get_mut(&b"s"[..]).unwrap();
    *sum = encode(&decode::<u128>(sum)?.wrapping_sub(hash));
    std::fs::remove_dir_all(folder)?;
    Ok(Table::open(folder, "cache")?.write(&rows, true)?)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_address_that_only_an_older_journal_has_as_former_is_not_in_the_feed() -> Result<()> {
    let (old, _) = upgrade(drop_former).await?;
    make_cache_older(&old.files.path("wallet/journal/cache"))?;
    let wallet = Wallet::start(&old, "journal").await?;
    let status = wallet.get("/v1/status", |it| it["role"] == "paying").await?;
    assert_eq!(status["journal_damage"], json!([]));
    assert_eq!(feed(&wallet, "1").await?, "posted unposted");
    let unlisted = &status["accounts"]["desk"]["unlisted_formers"];
    assert_eq!(*unlisted, json!([old.facts().addresses["desk"]]));
    resend_all(&old, &wallet).await
}
