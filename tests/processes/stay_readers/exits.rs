//! Those who are paid out get every coin, and a stayer can still leave alone.

use anyhow::Result;
use headwater_format::Output;
use headwater_ledger_net::{Erased, Rollback};
use serde_json::json;

use super::*;

const EXIT: &str = "--key head.key --fuel-key fuel.key";

async fn keep_kit(net: &Net, of: usize, at: usize, name: &str) -> Result<()> {
    let kit = net.client(member(of))?.exit_kit().await?;
    Ok(std::fs::write(net.folder(member(at)).join(name), json!(kit).to_string())?)
}

fn kill_nodes(net: &Net) {
    net.members().for_each(|(_, process)| process.kill());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lost_firm_returns_two_stays_later_and_has_every_coin() -> Result<()> {
    let net = with_money(with_euros(5)).await?;
    let (lost, desk) = (net.address(member(4)).owner, Desk::of(&net, 4));
    keep_kit(&net, 4, 4, "old.json").await?;
    net.send(0, 4, 7).await;
    let before = on_ledger(&net, lost, Asset::COIN).await?;
    let first = stay(&net, &[4]).await?;
    net.send(0, 1, 5).await;
    stay(&net, &[3]).await?;
    keep_kit(&net, 0, 4, "later.json").await?;

    std::fs::rename(net.data_folder(member(4)), desk.folder.join("lost"))?;
    for kit in ["old.json", "later.json"] {
        let paid = desk.run(&format!("exit {kit} {EXIT}")).unwrap();
        assert_eq!(paid["snapshot"], first.beginning().unwrap().after.number);
        assert_eq!(paid["amount"], (DEPOSIT + 7).to_string());
        assert_eq!(paid["assets"][0]["amount"], DEPOSIT.to_string());
        assert_eq!(paid["is_by_stay"], true);
    }
    assert_eq!(on_ledger(&net, lost, Asset::COIN).await?, before + DEPOSIT + 7);
    assert_eq!(on_ledger(&net, lost, EUR).await?, DEPOSIT);

    let fuel = net.plan().member(member(4)).fuel_key.public();
    let back = format!(
        "ledger pay {} --old-fuel --id back --key fuel.key --manifest manifest.json --url {}",
        net.address(member(4)),
        net.plan().ledger_url()
    );
    try_run(&desk.folder, &back).unwrap();
    assert_eq!(on_ledger(&net, fuel, Asset::COIN).await?, 0);
    assert_says(try_run(&net.folder(member(0)), &back), "still guards the head");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exit_that_meets_a_stay_which_a_rollback_erases_ends_with_the_settlement() -> Result<()>
{
    let net = with_money(with_euros(3)).await?;
    keep_kit(&net, LOST, LOST, "kit.json").await?;
    let last = net.client(member(0))?.latest_snapshot().await?;
    kill_nodes(&net);
    land_stay(&net, &last, &[LOST]).await?;
    let desk = Desk::of(&net, LOST);
    let forecast = &desk.run(&format!("exit kit.json {EXIT} --dry-run")).unwrap()["forecast"];
    assert_eq!((&forecast["steps"], &forecast["is_by_stay"]), (&json!([]), &json!(true)));
    assert_eq!(forecast["blocks_until_final"], FINALITY_BLOCKS);

    let exit = desk.in_background(&format!("exit kit.json {EXIT}"));
    let rollback = Rollback { depth: 1, erased: Erased::Drop, fork: vec![Vec::new()] };
    net.ledger_admin()?.roll_back(rollback).await?;
    net.ledger_admin()?.set_block_ms(net.plan().spec.ledger.block_ms).await?;
    let paid = exit.await.unwrap();
    assert_eq!(
        (&paid["amount"], &paid["is_by_stay"]),
        (&json!(DEPOSIT.to_string()), &json!(false))
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stayer_closes_the_new_life_with_a_kit_of_the_old_one_and_only_if_it_says_so()
-> Result<()> {
    let net = with_money(with_euros(3)).await?;
    let (owner, desk) = (net.address(member(1)).owner, Desk::of(&net, 1));
    net.send(0, 1, 9).await;
    keep_kit(&net, 1, 1, "kit.json").await?;
    let last = net.client(member(0))?.latest_snapshot().await?;
    kill_nodes(&net);
    let before = on_ledger(&net, owner, Asset::COIN).await?;
    let next = land_stay(&net, &last, &[LOST]).await?;
    assert_says(desk.run(&format!("exit kit.json {EXIT}")), "add --yes");

    let exit = desk.in_background(&format!("exit kit.json {EXIT} --yes --least-snapshot 0"));
    make_final(&net).await?;
    let paid = exit.await.unwrap();
    assert_eq!(paid["snapshot"], next.beginning().unwrap().first_signed());
    assert_eq!(paid["is_by_stay"], false);
    assert_eq!(on_ledger(&net, owner, Asset::COIN).await?, before + DEPOSIT + 9);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stayers_exit_uses_the_newest_certificate_of_the_new_life() -> Result<()> {
    let net = with_money(with_euros(3)).await?;
    stay(&net, &[LOST]).await?;
    let saved = net.send(0, 1, 30).await;
    kill_nodes(&net);
    let paid = Desk::of(&net, 1)
        .run(&format!("exit data/exit-kit.json {EXIT} --yes --least-snapshot 0"))
        .unwrap();
    assert!(paid["snapshot"].as_u64() >= Some(saved));
    assert_eq!(paid["amount"], (DEPOSIT + 30).to_string());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outside_owner_claims_the_pages_of_two_stays_whose_stayers_pay_none() -> Result<()> {
    let net = with_money(with_euros(3)).await?;
    let (owner, others) = (funded_key(&net, "own.key").await?.public(), SecretKey::generate());
    let before = on_ledger(&net, owner, Asset::COIN).await?;
    let pay = async |amount, owner, asset| {
        net.pay(member(0), Output { asset, ..Output::new(amount, Address::owner_only(owner)) })
            .await
    };
    pay(40, owner, Asset::COIN).await?;
    pay(3, owner, EUR).await?;
    let last = net.client(member(0))?.latest_snapshot().await?;
    kill_nodes(&net);
    let next = land_stay(&net, &last, &[LOST]).await?;
    let (lost, stayer) = (Desk::of(&net, LOST), Desk::of(&net, 0));
    assert_says(lost.run("claim --key own.key --data data"), "not yet final");
    make_final(&net).await?;
    let paid = lost.run("claim --key own.key --data data").unwrap();
    assert_eq!((&paid["amount"], &paid["assets"][0]["amount"]), (&json!("40"), &json!("3")));

    [0, 1].iter().try_for_each(|&it| net.member(member(it)).start())?;
    wait_for_life(&net, &next).await?;
    assert_says(stayer.ask("claim --key own.key"), "paid already");
    pay(500, owner, Asset::COIN).await?;
    pay(6, others.public(), EUR).await?;
    let last = net.client(member(0))?.latest_snapshot().await?;
    kill_nodes(&net);
    land_stay(&net, &last, &[]).await?;
    make_final(&net).await?;
    assert_says(lost.run("claim --key own.key --data data"), "gets only as far as");
    let all = stayer.run("claim --key funds.key --data data --all").unwrap();
    assert_eq!((&all["amount"], &all["assets"][0]["amount"]), (&json!("540"), &json!("9")));
    assert_eq!(stayer.run("claim --key own.key --data data").unwrap()["amount"], "540");
    assert_eq!(on_ledger(&net, others.public(), EUR).await?, 6);
    assert_eq!(on_ledger(&net, owner, EUR).await?, 3);
    let fees = before + 540 - on_ledger(&net, owner, Asset::COIN).await?;
    assert!(fees < 40, "{fees}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs a build of 0.9.0, which OLD_BINARY names"]
async fn the_lost_firm_has_every_coin_with_release_0_9_0_and_cannot_end_the_new_life() -> Result<()>
{
    let net = with_money(Spec { heads: vec![3, 2], ..with_euros(3) }).await?;
    let (lost, desk) = (net.address(member(LOST)), Desk::of(&net, LOST));
    keep_kit(&net, LOST, LOST, "kit.json").await?;
    net.send(0, LOST, 7).await;
    let before = on_ledger(&net, lost.owner, Asset::COIN).await?;
    stay(&net, &[LOST]).await?;
    let old = |command: String| {
        let mut run = std::process::Command::new("timeout");
        run.arg("15").arg(std::env::var("OLD_BINARY").unwrap()).arg("--json");
        run.current_dir(&desk.folder).args(format!("{command} {}", desk.ledger).split_whitespace());
        let output = run.output_in_time().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default()
    };
    // It waits for ever for a settlement.
    old(format!("exit kit.json {EXIT} --yes"));
    net.send(0, 1, 5).await;
    assert_eq!(
        old(format!("balance {lost} --on-ledger"))["amount"],
        (before + DEPOSIT + 7).to_string()
    );

    let other = headwater_devnet::MemberId { head: 1, member: 0 };
    let (url, folder) =
        (net.plan().member(other).api_url(), net.folder(other).display().to_string());
    let there = format!(
        "--key funds.key --url {url} --token-file {folder}/token --manifest {folder}/manifest.json"
    );
    for amount in [format!("{}", before + DEPOSIT), "10000.00 --asset EUR".into()] {
        assert_eq!(old(format!("deposit {amount} {there}"))["stage"], "credited");
    }
    Ok(())
}
