//! Real nodes and watchtowers follow a stay. No command orders one yet, so the test signs it.

use anyhow::{Result, ensure};
use headwater_devnet::{Spec, wait_for};
use headwater_format::limits::{FINALITY_BLOCKS, MIN_WINDOW_BLOCKS};
use headwater_format::{
    Certificate, HeadId, HeadView, Manifest, Operation, Phase, SecretKey, Stay, Stayers, ViewQuery,
};
use headwater_guard::pay_for;
use headwater_ledger_net::BY_HAND_BLOCK_MS;

use crate::support::*;

const LOST: usize = 2;

/// With the lost member's fuel, which pays for all that the test offers.
async fn view(net: &Net, head: HeadId) -> Result<HeadView> {
    let fuel = net.plan().member(member(LOST)).fuel_key.public();
    let query = ViewQuery { head, fuel, events_after: u64::MAX, known_final: None };
    Ok(net.ledger_client().view(&query, None).await?)
}

async fn offer(net: &Net, operation: Operation, closer: Option<&SecretKey>) -> Result<()> {
    let (plan, view) = (net.plan(), view(net, net.plan().manifests[0].head_id()).await?);
    let body = pay_for(operation, plan.spec.terms.dispute_fee, &view.fuel).expect("it has fuel");
    let transfer = body.sign([&plan.member(member(LOST)).fuel_key].into_iter().chain(closer));
    net.ledger_client().offer(&transfer).await?;
    Ok(())
}

/// Closes the head on `last`, and lands the stay. Returns the next life's manifest.
async fn stay(net: &Net, last: Certificate) -> Result<Manifest> {
    let (admin, plan, head) = (net.ledger_admin()?, net.plan(), last.header.head);
    admin.set_block_ms(BY_HAND_BLOCK_MS).await?;
    net.close_with(member(LOST), last).await?;
    admin.mine(1 + MIN_WINDOW_BLOCKS).await?;
    let (old, on_ledger) = (&plan.manifests[0], view(net, head).await?.head.expect("it is open"));
    let stayers = Stayers::without(old, &[LOST]);
    let (next, header) = on_ledger.next_life(old, &stayers)?;
    let keys = || stayers.places().map(|it| plan.member(member(it)));
    let consents = keys().map(|it| stayers.consent(old, &it.funds_key)).collect();
    let signatures = keys().map(|it| header.signed_by(&it.head_key)).collect();
    let certificate = Certificate { header, signatures, unpaid: Vec::new() };
    let stay = Stay { life: head, stayers, consents, certificate };
    offer(net, Operation::Stay(stay.into()), None).await?;
    admin.mine(1 + FINALITY_BLOCKS).await?;
    admin.set_block_ms(plan.spec.ledger.block_ms).await?;
    Ok(next)
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_go_on_in_the_next_life_and_their_watchtowers_guard_it() -> Result<()> {
    let net = Net::funded(Spec { towers: true, ..spec(3) }).await;
    net.send(0, LOST, 7).await;
    let (last, ledger) = (net.client(member(0))?.latest_snapshot().await?, net.ledger_client());
    net.member(member(LOST)).kill();
    net.towers()[LOST].kill();
    let paid = async |it| {
        anyhow::Ok(
            ledger
                .all_entries(&net.address(member(it)), Default::default())
                .await?
                .iter()
                .map(|it| it.entry.amount)
                .sum::<u64>(),
        )
    };
    let before = [paid(1).await?, paid(LOST).await?];

    let next = stay(&net, last.clone()).await?;
    assert_eq!(paid(LOST).await?, before[1] + DEPOSIT + 7);
    for stayer in [0, 1] {
        net.wait_for_status(member(stayer), |it| it.saved >= last.number() + 65).await;
        net.wait_until_saving(member(stayer)).await?;
    }
    net.send(0, 1, 100).await;
    replace_disk(&net, 1).await;
    let saved = net.send(0, 1, 20).await;

    [0, 1].into_iter().for_each(|it| net.member(member(it)).kill());
    let key = &net.plan().member(member(0)).head_key;
    offer(
        &net,
        Operation::Close { head: next.life(), by: key.public(), certificate: None },
        Some(key),
    )
    .await?;
    let settled = || async {
        let head = view(&net, next.life()).await?.head.expect("it is open");
        ensure!(matches!(head.phase, Phase::Settled { .. }), "it is {:?}", head.phase);
        Ok(head.certificate.number())
    };
    assert!(wait_for(None, settled).await? >= saved);
    assert_eq!(paid(1).await?, before[0] + DEPOSIT + 120);
    Ok(())
}
