//! A command says that nothing was paid only if no life of the head has saved its transfer, or can.

use std::time::Duration;

use headwater_client::wallet::Wallet;
use headwater_client::{Journal, Signed};
use headwater_format::{Answer, Body, Output, Rejection};
use serde_json::json;
use tokio::time::Instant;

use super::*;
use crate::relay::relay;
use crate::wallet::liar::{Liar, Lie};

const OPEN: &str = "may be saved";
const UNPAID: &str = "nothing was paid";

/// A payment with no id that an earlier run has signed, in member 0's folder.
struct Unfinished {
    signed: Signed,
    command: String,
}

impl Unfinished {
    async fn new(net: &Net, key_file: &str, amount: u64, to: Address) -> Result<Self> {
        let folder = net.folder(member(0));
        let key = headwater_files::read_key(&folder.join(key_file))?;
        let (from, head) = (Address::owner_only(key.public()), net.plan().manifests[0].head_id());
        let wallet = Wallet::open(net.client(member(0))?, key, from).await?;
        let deadline = Instant::now() + Duration::from_secs(60);
        let (split, transfer) =
            wallet.prepare_with_split(Output::new(amount, to), deadline).await?;
        let signed = Signed { split: Some(split), ..transfer.into() };
        let details =
            format!("pay {amount} to {to} with reference '', from {from}, in head {head}");
        Journal::open(&folder.join(format!("{key_file}.journal")), None, details, Duration::MAX)?
            .record(&signed)?;
        Ok(Self { signed, command: format!("pay {to} {amount} --key {key_file} --resume") })
    }

    /// At a member that passes nothing on, says `why`, and changes its other replies by `edit`.
    async fn rerun(
        &self,
        net: &Net,
        why: Rejection,
        edit: impl Fn(&str, &mut Value) + Send + Sync + 'static,
    ) -> Result<Value, String> {
        let (liar, desk) = (Liar::start(net).await, Desk::of(net, 0));
        liar.tell(Lie::Answers(Answer::Rejected(why)));
        let url = relay(liar.url, move |path, _, said| edit(path, said)).await;
        let _ = std::fs::remove_file(desk.folder.join("next.json"));
        desk.run("amend fetch next.json")?;
        let options = format!("--url {url} --token-file token --manifest next.json");
        desk.in_background(&format!("{} {options}", self.command)).await
    }
}

fn calling_latest(old: &Certificate) -> impl Fn(&str, &mut Value) + use<> {
    let old = json!(old);
    move |path, said| {
        if path.ends_with("/snapshots/latest") {
            *said = old.clone();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payee_has_left_only_for_a_transfer_that_no_round_before_the_stay_has() -> Result<()> {
    let net = Net::funded(spec(3)).await;
    let (lost, old) = (net.address(member(LOST)), net.client(member(0))?.latest_snapshot().await?);
    let saved = Unfinished::new(&net, "funds.key", 250, lost).await?;
    for transfer in saved.signed.split.iter().chain([&saved.signed.transfer]) {
        net.save(member(0), transfer).await?;
    }
    let unsent = Unfinished::new(&net, "funds.key", 7, lost).await?;
    stay(&net, &[LOST]).await?;

    assert_says(saved.rerun(&net, Rejection::PayeeLeft, calling_latest(&old)).await, OPEN);
    assert_says(unsent.rerun(&net, Rejection::PayeeLeft, |_, _| {}).await, UNPAID);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_has_left_only_for_a_transfer_whose_money_the_stay_has_paid_out() -> Result<()> {
    let net = Net::funded(spec(3)).await;
    let outsider = Address::owner_only(funded_key(&net, "own.key").await?.public());
    let payee = net.address(member(1));
    net.pay(member(0), Output::new(100, outsider)).await?;
    let old = net.client(member(0))?.latest_snapshot().await?;
    net.send(1, 0, 1).await;
    let paid_out = Unfinished::new(&net, "own.key", 5, payee).await?;
    let stayers = Unfinished::new(&net, "funds.key", 5, payee).await?;
    stay(&net, &[LOST]).await?;
    net.pay(member(1), Output::new(100, outsider)).await?;
    let later = Unfinished::new(&net, "own.key", 6, payee).await?;

    for can_be_saved in [stayers, later] {
        assert_says(can_be_saved.rerun(&net, Rejection::OwnerLeft, |_, _| {}).await, OPEN);
    }
    assert_says(paid_out.rerun(&net, Rejection::OwnerLeft, calling_latest(&old)).await, OPEN);
    assert_says(paid_out.rerun(&net, Rejection::OwnerLeft, |_, _| {}).await, UNPAID);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rival_stands_in_the_way_only_once_no_stay_can_undo_it() -> Result<()> {
    let net = Net::funded(spec(2)).await;
    net.ledger_admin()?.set_block_ms(BY_HAND_BLOCK_MS).await?;
    let beaten = Unfinished::new(&net, "funds.key", 5, net.address(member(1))).await?;
    net.save(member(0), beaten.signed.split.as_ref().context("it has one")?).await?;
    let outputs = vec![Output::new(5, net.address(member(0)))];
    let rival = Body { outputs, ..beaten.signed.transfer.body.clone() };
    net.save(member(0), &rival.sign([&net.plan().member(member(0)).funds_key])).await?;

    let hide_holds = |path: &str, said: &mut Value| {
        if path.ends_with("/receipt") {
            said["holds"] = json!([]);
        }
    };
    assert_says(beaten.rerun(&net, Rejection::Unbalanced, hide_holds).await, OPEN);
    assert_says(beaten.rerun(&net, Rejection::Unbalanced, |_, _| {}).await, UNPAID);
    Ok(())
}
