//! A node says when its fuel will not do.

use headwater_format::{Asset, MemberCard};
use headwater_ledger::testkit::{self, TestHead};

use super::*;

async fn wait_for_alarm(net: &Net, brief: &str) -> Result<()> {
    let is_raised = || async {
        let alarms = net.client(HONEST)?.status().await?.alarms();
        ensure!(alarms.iter().any(|alarm| alarm.brief == brief), "it has only {alarms:?}");
        Ok(())
    };
    wait_for(Some(net.member(HONEST)), is_raised).await
}

#[tokio::test]
async fn a_node_whose_last_fee_went_to_a_contest_asks_for_one_to_settle() -> Result<()> {
    let stage = Stage::start(Stage::plan()?).await?;
    let (net, ledger) = (&stage.devnet, stage.devnet.ledger_client());
    let (stale, saved) = stage.pay(net.address(HONEST)).await?;
    net.members().filter(|(id, _)| *id != HONEST).for_each(|(_, node)| node.kill());
    let fuel = read_key(&net.folder(HONEST).join("fuel.key"))?;
    let (address, amount) = (Address::owner_only(fuel.public()), net.plan().spec.terms.dispute_fee);
    let entries = ledger.all_entries(&address, Asset::COIN).await?;
    let fee = entries.iter().map(|it| it.entry.amount).sum::<u64>() - amount;
    let body =
        Body::new(entries.iter().map(|it| it.id).collect(), vec![Output::new(amount, address)]);
    ledger.offer(&Body { fee, ..body }.sign([&fuel])).await?;
    net.wait_for_status(HONEST, |it| it.ledger.as_ref().unwrap().fuel == amount).await;

    net.close_with(CHEAT, stale).await?;
    stage.wait_for_dispute(saved).await?;
    net.wait_for_status(HONEST, |it| it.ledger.as_ref().unwrap().fuel == 0).await;
    wait_for_alarm(net, "fuel is low").await?;
    net.ledger_admin()?.faucet(&[Entry::new(amount, address)]).await?;
    net.wait_for_status(HONEST, |it| !it.ledger.as_ref().unwrap().needs_fuel).await;
    stage.see_dispute_through(saved).await
}

#[tokio::test]
async fn a_node_notices_a_later_head_with_its_fuel_key() -> Result<()> {
    let stage = Stage::start(Stage::plan()?).await?;
    let net = &stage.devnet;
    let fuel = read_key(&net.folder(HONEST).join("fuel.key"))?;
    let TestHead { mut manifest, members, .. } =
        TestHead::new(net.plan().manifests[0].ledger, 0, 2, testkit::terms());
    manifest.members[0] = MemberCard::new(&members[0].head, &fuel, &members[0].funds);
    let open = TestHead::of(manifest, members).open();
    let payer = SecretKey::generate();
    let grant = Entry::new(1, Address::owner_only(payer.public()));
    let body = Body::new(net.ledger_admin()?.faucet(&[grant]).await?, Vec::new());
    net.ledger_client()
        .offer(&Body { fee: 1, operation: Some(open.into()), ..body }.sign([&payer]))
        .await?;
    wait_for_alarm(net, "the fuel key is shared").await
}
