//! What a node does in its first life, it does in a later one.

use anyhow::Result;
use headwater_client::api::{Condition, DepositStage};
use headwater_format::{Operation, Output, encode};

use super::{LOST, paid};
use crate::amending::{at, finish, propose};
use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn an_amended_life_ends_in_another_stay() -> Result<()> {
    let net = Net::funded(spec(4)).await;
    net.member(member(3)).kill();
    net.stay(&[3]).await?;
    let approve = propose(&net, "next.json", "--term min-deposit=5");
    for index in [0, LOST] {
        at(&net, index, &approve).unwrap();
    }
    let payments = finish(&net, &approve, 1, 2).await.len() as u64;

    let before = paid(&net, LOST).await?;
    net.member(member(LOST)).kill();
    net.stay(&[LOST, 3]).await?;
    net.send(1, 0, 1).await;
    assert_eq!(paid(&net, LOST).await?, before + DEPOSIT);
    assert_eq!(net.balance(member(1)).await?, DEPOSIT + payments - 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stayer_that_waits_for_a_peer_tells_nothing_false_of_the_ended_life() -> Result<()> {
    let net = Net::funded(spec(3)).await;
    let (client, lost) = (net.client(member(0))?, net.address(member(LOST)));
    let last = net.send(0, LOST, 7).await;
    net.member(member(LOST)).kill();
    net.sign_stay(&[LOST]).await?;
    net.member(member(1)).kill();
    net.land_stay().await?;
    net.wait_for_status(member(0), |it| it.edition == 1 && it.certified > Some(last)).await;

    for _ in 0..20 {
        match client.saved_balance(&lost, false).await {
            Ok(it) => assert_eq!(it.amount, if it.snapshot > last { 0 } else { DEPOSIT + 7 }),
            Err(error) => assert!(error.is_transient(), "{error}"),
        }
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    net.member(member(1)).start()?;
    net.wait_for_status(member(0), |it| it.condition == Condition::Saving).await;
    assert_eq!(client.saved_balance(&lost, false).await?.amount, 0);

    let blocks = net.ledger_client().blocks(0).await?;
    let transfers = blocks.iter().flat_map(|it| &it.transactions).map(|it| &it.transfer);
    let mut deposits =
        transfers.filter(|it| matches!(it.body.operation.as_deref(), Some(Operation::Deposit(_))));
    let deposit = client.deposit(deposits.next().expect("it was funded").id()).await?;
    assert_eq!((deposit.stage, deposit.is_final), (DepositStage::Credited, true));
    Ok(())
}

/// Until the ledger has so many more blocks.
async fn pass_blocks(net: &Net, blocks: u64) {
    let height = || async { net.ledger_client().info().await.unwrap().height };
    let end = height().await + blocks;
    while height().await < end {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stall_closes_the_new_life_if_a_stayer_vanishes_once_it_has_signed() {
    let mut spec = spec(3);
    spec.terms.stall_limit_blocks = 60;
    let net = Net::funded(spec).await;
    let waiting = net.prepare(member(0), Output::new(5, net.address(member(1)))).await.unwrap();
    net.member(member(LOST)).kill();
    net.sign_stay(&[LOST]).await.unwrap();
    net.member(member(1)).kill();
    net.land_stay().await.unwrap();
    net.wait_for_status(member(0), |it| it.edition == 1 && it.ledger.is_some()).await;

    let client = net.client(member(0)).unwrap();
    _ = client.submit(&encode(&waiting), std::time::Duration::from_secs(1)).await;
    net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_from_between_a_close_and_a_stay_does_not_close_the_new_life() {
    let (net, backup) = (Net::funded(spec(3)).await, tempfile::tempdir().unwrap());
    let (data, kept) = (net.data_folder(member(0)), backup.path().join("data"));
    net.member(member(LOST)).kill();
    net.order_stay(member(1), &[LOST]).await.unwrap();
    net.wait_for_status(member(0), |it| it.condition == Condition::Closing).await;
    pass_blocks(&net, 3).await;
    net.hold_blocks().await.unwrap();
    net.client(member(0)).unwrap().close(net.plan().manifests[0].head_id()).await.unwrap();
    net.member(member(0)).kill();
    let copied = std::process::Command::new("cp").arg("-a").args([&data, &kept]).status();
    assert!(copied.unwrap().success());
    net.member(member(0)).start().unwrap();
    net.wait_for_status(member(0), |it| it.ledger.is_some()).await;
    net.stay(&[LOST]).await.unwrap();
    net.send(0, 1, 5).await;

    net.member(member(0)).kill();
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(&kept, &data).unwrap();
    net.member(member(0)).start().unwrap();
    net.wait_for_status(member(0), |it| it.edition == 1).await;
    // Longer than a node doubts such a close.
    pass_blocks(&net, 80).await;
    assert_eq!(net.wait_for_status(member(1), |_| true).await.condition, Condition::Saving);
    net.send(0, 1, 5).await;
}
