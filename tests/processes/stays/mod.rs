//! Real nodes and watchtowers go on after a close, on their operators' orders.

mod afterwards;
mod command;
mod disks;
mod groups;
mod left_out;
mod settings;

use anyhow::{Result, ensure};
use headwater_devnet::{Spec, wait_for};
use headwater_format::{HeadView, LifeId, Manifest, Operation, Phase, ViewQuery};
use headwater_guard::pay_for;

use crate::support::*;

const LOST: usize = 2;

/// With the lost member's fuel, which pays for all that a test offers.
async fn view(net: &Net, head: LifeId) -> Result<HeadView> {
    let fuel = net.plan().member(member(LOST)).fuel_key.public();
    let query = ViewQuery { head, fuel, events_after: u64::MAX, known_final: None };
    Ok(net.ledger_client().view(&query, None).await?)
}

/// What the main ledger holds for that member's funds key.
async fn paid(net: &Net, index: usize) -> Result<u64> {
    let address = net.address(member(index));
    let entries = net.ledger_client().all_entries(&address, Default::default()).await?;
    Ok(entries.iter().map(|it| it.entry.amount).sum())
}

async fn manifest(net: &Net) -> Result<Manifest> {
    Ok(net.client(member(0))?.newest_manifest().await?.on_its_word())
}

/// Member 0's key closes that life on its first header. Returns the snapshot that it settles on.
async fn close_stale(net: &Net, life: LifeId) -> Result<u64> {
    let (plan, fuel) = (net.plan(), view(net, life).await?.fuel);
    let (key, payer) = (&plan.member(member(0)).head_key, &plan.member(member(LOST)).fuel_key);
    let close = Operation::Close { head: life, by: key.public(), certificate: None };
    let body = pay_for(close, plan.spec.terms.dispute_fee, &fuel).expect("it has fuel");
    net.ledger_client().offer(&body.sign([payer, key])).await?;
    let settled = || async {
        let head = view(net, life).await?.head.expect("it is open");
        ensure!(matches!(head.phase, Phase::Settled { .. }), "it is {:?}", head.phase);
        Ok(head.certificate.number())
    };
    wait_for(None, settled).await
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_go_on_in_the_next_life_and_their_watchtowers_guard_it() -> Result<()> {
    let net = Net::funded(Spec { towers: true, ..spec(3) }).await;
    let last = net.send(0, LOST, 7).await;
    net.member(member(LOST)).kill();
    net.towers()[LOST].kill();
    let before = [paid(&net, 1).await?, paid(&net, LOST).await?];

    net.stay(&[LOST]).await?;
    assert_eq!(paid(&net, LOST).await?, before[1] + DEPOSIT + 7);
    assert!(net.send(0, 1, 100).await > last + 65);
    replace_disk(&net, 1).await;
    let (saved, life) = (net.send(0, 1, 20).await, manifest(&net).await?.life());

    [0, 1].into_iter().for_each(|it| net.member(member(it)).kill());
    assert!(close_stale(&net, life).await? >= saved);
    assert_eq!(paid(&net, 1).await?, before[0] + DEPOSIT + 120);
    Ok(())
}
