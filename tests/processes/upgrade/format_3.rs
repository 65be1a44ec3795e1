//! An open head of an earlier release goes on in version 3, with its addresses and money.

use std::time::Duration;

use anyhow::{Result, ensure};
use headwater_devnet::wait_for;
use headwater_files::read_key;
use headwater_format::{
    Answer, Body, Invalid, Output, Refusal, Rekey, SecretKey, Transfer, encode,
};

use super::fixture::Release;
use super::open::{end, finish_the_wallets_order, trade_past_a_checkpoint, upgrade};
use crate::support::member;

async fn an_old_account_takes_a_new_key_that_outlasts_a_lost_disk(release: Release) -> Result<()> {
    let old = upgrade(release).await?;
    let (net, account) = (&old.net, old.facts().addresses["desk"]);
    let client = net.client(member(1))?;
    let submit =
        async |transfer: Transfer| client.submit(&encode(&transfer), Duration::from_secs(30)).await;
    // Nobody sends anything.
    let has_upgraded = || async {
        let header = client.latest_snapshot().await?.header;
        ensure!(header.version_number() == 3, "the newest header is {header:?}");
        Ok(header.head)
    };
    let head = wait_for(Some(net.member(member(1))), has_upgraded).await?;
    // Its key is about to be replaced.
    finish_the_wallets_order(&old).await?;

    let key = |name| read_key(&old.files.path(name));
    let (owner, first, new) =
        (key("acme/funds.key")?, key("wallet/desk.key")?, SecretKey::generate());
    let rekey = Rekey { account, key: Some(new.public()), book: None }.into_body(head, 0);
    assert!(matches!(submit(rekey.sign([&owner])).await?, Answer::Saved { .. }));

    trade_past_a_checkpoint(&old).await?;
    net.member(member(1)).kill();
    std::fs::remove_dir_all(net.data_folder(member(1)))?;
    net.member(member(1)).start()?;
    net.wait_until_all_saving().await?;

    let entry = client.entries(&account, Default::default()).await?.entries.remove(0);
    let body = Body::new(vec![entry.id], vec![Output::new(entry.amount, account.sub_account(7))]);
    let refused = Answer::Refused(Refusal::Invalid(Invalid::BadWitness));
    assert_eq!(submit(body.clone().sign([&first])).await?, refused);
    assert!(matches!(submit(body.sign([&new])).await?, Answer::Saved { .. }));
    // The sub-account's money is paid to its owner.
    end(&old).await
}

for_each_release!(an_old_account_takes_a_new_key_that_outlasts_a_lost_disk,);
