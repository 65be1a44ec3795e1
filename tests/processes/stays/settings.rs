//! A stay's restart goes on with the settings that the node runs with, whatever its files say.

use std::fs;
use std::net::TcpListener;

use anyhow::{Result, ensure};
use headwater_client::Client;
use headwater_devnet::{MachineId, Signal, Spec, wait_for};
use headwater_http::Token;

use super::{LOST, paid};
use crate::amending::{at, card, edit_settings, finish, fuel, propose};
use crate::support::*;

fn ruin_files(net: &Net, id: MachineId) -> Result<()> {
    let folder = net.machine_folder(id);
    fs::write(folder.join("node.toml"), "mistake = 1")?;
    for name in ["manifest.json", "head.key", "fuel.key", "token"] {
        fs::remove_file(folder.join(name))?;
    }
    Ok(())
}

/// Returns once the node has tried to read its tokens for the first time.
async fn reload(net: &Net, index: usize) {
    net.member(member(index)).signal(Signal::HUP);
    wait_for_log(net.member(member(index)), "read api.tokens again").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_files_are_ruined_sends_its_operators_close() -> Result<()> {
    let net = Net::funded(spec(3)).await;
    let (node, before) = (net.member(member(0)), paid(&net, 0).await?);
    ruin_files(&net, member(0).machine(0))?;
    net.member(member(LOST)).kill();
    net.sign_stay(&[LOST]).await?;
    net.client(member(0))?.close(net.plan().manifests[0].head_id()).await?;
    net.land_stay().await?;
    let is_paid = || async {
        net.ledger_admin()?.mine(1).await?;
        ensure!(paid(&net, 0).await? == before + DEPOSIT, "it has yet to be paid");
        Ok(())
    };
    wait_for(Some(node), is_paid).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_whose_files_are_ruined_saves_in_the_new_life() -> Result<()> {
    let net = Net::funded(Spec { groups: [member(1)].into(), ..spec(3) }).await;
    let nodes = [0, 1, 2].map(|it| member(1).machine(it));
    for id in nodes {
        net.wait_until_machine_saves(id).await?;
        ruin_files(&net, id)?;
    }
    net.member(member(LOST)).kill();
    net.stay(&[LOST]).await?;
    net.send(0, 1, 1).await;
    for id in nodes {
        net.wait_until_machine_saves(id).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_reload_took_outlasts_two_stays_and_a_port_that_it_left_is_not_tried() -> Result<()>
{
    let net = Net::funded(spec(4)).await;
    let (folder, plan) = (net.folder(member(1)), net.plan().member(member(1)));
    let (old, held) = (Token::create(&folder.join("other"))?, TcpListener::bind("127.0.0.1:0")?);
    let tokens = "[{ file = 'token', scope = 'admin' }, { file = 'other', scope = 'read' }]";
    let set_api = |name: &str, value: toml::Value| {
        edit_settings(&net, 1, |text| {
            let mut settings: toml::Table = text.parse().unwrap();
            settings["api"][name] = value.clone();
            settings.to_string()
        })
    };
    net.member(member(1)).stop().await?;
    set_api("tokens", tokens.parse()?);
    net.member(member(1)).start()?;
    net.wait_until_all_saving().await?;

    fs::remove_file(folder.join("other"))?;
    let new = Token::create(&folder.join("other"))?;
    set_api("listen", held.local_addr()?.to_string().into());
    reload(&net, 1).await;
    fs::remove_file(folder.join("other"))?;
    for gone in [&[3][..], &[LOST, 3]] {
        net.member(member(gone[0])).kill();
        net.stay(gone).await?;
        let client = |token: &Token| Client::new(plan.api_url().as_str(), token.secret(), None);
        client(&new)?.status().await?;
        client(&old)?.status().await.expect_err("that token was taken away");
    }
    net.send(0, 1, 1).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_an_amendment_brought_outlasts_settings_that_lack_it() -> Result<()> {
    let net = Net::funded(spec(3)).await;
    let folder = net.folder(member(1));
    let card = card(&folder, "new-", &net.plan().member(member(1)).peer_address());
    let next_keys = "next_head_key = 'new-head.key'\nnext_fuel_key = 'new-fuel.key'\n";
    edit_settings(&net, 1, |settings| format!("{next_keys}{settings}"));
    fuel(&net, &folder.join("new-fuel.key")).await;
    let approve = propose(&net, "next.json", &format!("--card {}", card.display()));
    for index in [1, LOST] {
        at(&net, index, &approve).unwrap();
    }
    finish(&net, &approve, 0, 1).await;

    edit_settings(&net, 1, |settings| settings.replace(next_keys, ""));
    reload(&net, 1).await;
    net.member(member(LOST)).kill();
    net.stay(&[LOST]).await?;
    net.send(1, 0, 1).await;
    Ok(())
}
