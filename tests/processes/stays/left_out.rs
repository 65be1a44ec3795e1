//! The node of a firm that a stay has paid out.

use anyhow::Result;
use headwater_client::api::{Condition, PaymentsQuery, Situation};
use headwater_devnet::wait_for;
use headwater_files::Payout;
use headwater_format::{Answer, Output, encode};

use super::{LOST, paid};
use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn it_comes_back_to_its_payout_and_leaves_all_else_to_the_stayers() -> Result<()> {
    let net = Net::funded(spec(3)).await;
    net.send(0, LOST, 7).await;
    let late = net.prepare(member(0), Output::new(5, net.address(member(1)))).await?;
    let before = paid(&net, LOST).await?;
    net.member(member(LOST)).kill();
    net.stay(&[LOST]).await?;
    net.save(member(0), &late).await?;

    net.member(member(LOST)).start()?;
    let status = net.wait_for_status(member(LOST), |it| it.condition == Condition::PaidOut).await;
    assert_eq!((status.exit_amount, paid(&net, LOST).await?), (DEPOSIT + 7, before + DEPOSIT + 7));
    let file = net.data_folder(member(LOST)).join(Payout::file_name(None));
    let payout = wait_for(None, || async { Payout::read(&file) }).await?;
    let entry = net.ledger_client().entry(payout.ledger_entry.expect("it was paid")).await?;
    assert_eq!(entry.map(|it| it.entry), Some(payout.total));

    let client = net.client(member(LOST))?;
    assert_eq!(
        client.submit(&encode(&late), std::time::Duration::from_secs(5)).await?,
        Answer::Unknown
    );
    assert_eq!(client.lookup(late.id()).await?, Answer::Unknown);
    assert_eq!(net.balance(member(LOST)).await?, DEPOSIT + 7);
    let others = client.balance(&net.address(member(0))).await.unwrap_err().to_string();
    assert!(others.contains("ask another member"), "{others}");
    for (index, situation) in [(0, Situation::Saving), (LOST, Situation::LeftOut)] {
        let node = net.client(member(index))?.status().await?;
        assert_eq!((node.situation(), node.alarms()), (situation, Vec::new()));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn it_calls_nothing_up_to_date_but_its_own_feed() -> Result<()> {
    let net = Net::funded(spec(3)).await;
    net.send(0, LOST, 7).await;
    net.member(member(LOST)).kill();
    net.stay(&[LOST]).await?;
    net.send(0, 1, 5).await;
    net.member(member(LOST)).start()?;
    net.wait_for_status(member(LOST), |it| it.condition == Condition::PaidOut).await;

    let (client, query) = (net.client(member(LOST))?, PaymentsQuery::default());
    let stayers = client.payments(&net.address(member(1)), &query).await?;
    assert!(!stayers.caught_up, "{stayers:?}");
    let owner = net.address(member(1)).owner;
    assert!(!client.owner_payments(&owner, &query).await?.caught_up);
    for error in [client.barrier().await.unwrap_err(), client.latest_snapshot().await.unwrap_err()]
    {
        assert!(error.to_string().contains("ask another member"), "{error}");
    }
    let own = net.address(member(LOST));
    let is_caught_up = || async {
        anyhow::ensure!(client.payments(&own, &query).await?.caught_up, "its own feed goes on");
        Ok(())
    };
    wait_for(None, is_caught_up).await?;

    let (url, ledger) = (client.url(), net.plan().ledger_url());
    let statement = |of: usize| {
        let source = format!("--url {url} --token-file token --ledger {ledger} --out {of}.json");
        try_run(
            &net.folder(member(LOST)),
            &format!("statement {} {source}", net.address(member(of))),
        )
    };
    assert_eq!(text(&statement(LOST).unwrap()["closing"]), (DEPOSIT + 7).to_string());
    assert!(statement(1).unwrap_err().contains("another member"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn it_comes_back_to_its_payout_with_an_empty_disk() {
    let net = Net::funded(spec(3)).await;
    net.send(0, LOST, 7).await;
    net.member(member(LOST)).kill();
    net.stay(&[LOST]).await.unwrap();
    std::fs::remove_dir_all(net.data_folder(member(LOST))).unwrap();
    net.member(member(LOST)).start().unwrap();
    net.wait_for_status(member(LOST), |it| it.exit_amount == DEPOSIT + 7).await;

    let file = net.data_folder(member(LOST)).join(Payout::file_name(None));
    let payout = wait_for(None, || async { Payout::read(&file) }).await.unwrap();
    assert_eq!(payout.total.amount, DEPOSIT + 7);
    assert_eq!(net.balance(member(LOST)).await.unwrap(), DEPOSIT + 7);
}
