//! Commands with the first manifest, while a later amendment is announced and not in force.

use anyhow::Context;
use headwater_ledger_net::BY_HAND_BLOCK_MS;

use super::*;

/// Blocks come only by hand from then on.
async fn announce(net: &Net, approve: &str) {
    let admin = net.ledger_admin().unwrap();
    admin.set_block_ms(BY_HAND_BLOCK_MS).await.unwrap();
    (0..2).for_each(|index| _ = at(net, index, approve).unwrap());
    let is_announced = || async {
        let ledger = net.ledger_client();
        admin.mine((ledger.info().await?.queued > 0).into()).await?;
        let head = ledger.head(net.plan().manifests[0].head_id()).await?;
        head.and_then(|it| it.announced).context("it is not announced")
    };
    wait_for(None, is_announced).await.unwrap();
}

#[tokio::test]
async fn commands_go_by_the_manifest_that_is_in_force() {
    let net = Net::funded(spec(2)).await;
    let approve = propose(&net, "terms.json", "--term min-deposit=2");
    at(&net, 1, &approve).unwrap();
    finish(&net, &approve, 0, 1).await;

    let folder = net.folder(member(1));
    let card = card(&folder, "next-", &net.plan().member(member(1)).peer_address());
    fuel(&net, &folder.join("next-fuel.key")).await;
    let keys = "next_head_key = 'next-head.key'\nnext_fuel_key = 'next-fuel.key'";
    edit_settings(&net, 1, |it| format!("{keys}\n{it}"));
    let approve = propose(&net, "keys.json", &format!("--card {}", card.display()));
    announce(&net, &approve).await;

    let (own, key) = (net.address(member(0)), net.folder(member(0)).join("funds.key"));
    let (pay, key) = (format!("pay {} 1", net.address(member(1))), key.display());
    for command in [
        format!("statement {own}"),
        format!("{pay} --key {key}"),
        format!("{pay} --id rent --key {key}"),
        format!("rekey {own} --no-key --key {key}"),
        "archive save books".into(),
    ] {
        at(&net, 0, &format!("{command} {} {}", net.naming(), ledger(&net))).expect(&command);
    }
}

#[tokio::test]
async fn a_limited_token_changes_a_key_after_a_turn_that_the_ledger_has_not_seen() {
    let net = Net::funded(spec(2)).await;
    let (own, admin) = (net.address(member(0)), net.ledger_admin().unwrap());
    crate::upkeep::add_token(&net, &format!("scope = 'pay'\naccounts = ['{own}']")).await;
    announce(&net, &propose(&net, "terms.json", "--term min-deposit=2")).await;
    admin.flood(headwater_ledger_net::Flood { fee: 1 << 40, blocks: 1_000_000 }).await.unwrap();
    admin.set_block_ms(200).await.unwrap();
    net.wait_for_status(member(0), |it| it.edition == 1).await;
    net.send(0, 1, 1).await;
    let url = net.plan().member(member(0)).api_url();
    let rekey = format!("rekey {own} --no-key --key funds.key --url {url} --token-file new.token");
    run(&net.folder(member(0)), &format!("{rekey} {}", ledger(&net)));
}
