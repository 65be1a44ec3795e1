//! A head whose members had pruned their early history before the upgrade.

use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use headwater_devnet::wait_for;
use headwater_format::Answer;
use serde_json::{Value, json};

use super::closed::claim_from_the_data_folder;
use super::fixture::{BOLT, FIRMS, Files, Payment, Upgraded};
use super::open::{ALL, Wallet, end, pays_each_old_id_once, trade_past_a_checkpoint};
use crate::support::member;

async fn upgrade(empty_disk: Option<usize>) -> Result<Upgraded> {
    let old = Upgraded::start_on(Files::unpack_pruned()?, "open").await?;
    if let Some(number) = empty_disk {
        std::fs::remove_dir_all(old.net.data_folder(member(number)))?;
    }
    old.net.start_members()?;
    old.net.wait_until_all_saving().await?;
    Ok(old)
}

fn payment(old: &Upgraded, amount: u64) -> &Payment {
    old.facts().payments.iter().find(|it| it.amount == amount).unwrap()
}

/// It must not tell anyone to try again, as no try can end otherwise.
fn assert_says(done: Result<Value>, advice: &str) {
    let error = done.unwrap_err().to_string();
    assert!(error.contains(advice) && !error.contains("again"), "{error}");
}

#[tokio::test]
async fn members_say_what_is_gone_and_commands_pay_nothing_twice() -> Result<()> {
    let old = upgrade(Some(2)).await?;
    let (gone, kept) = (payment(&old, 5_000), payment(&old, 80));
    for number in 0..FIRMS.len() {
        let client = old.net.client(member(number))?;
        let is_truthful = || async {
            let answers =
                [client.lookup(gone.id.unwrap()).await?, client.lookup(kept.id.unwrap()).await?];
            assert!(!answers.contains(&Answer::Unknown), "member {number} says {answers:?}");
            let saved = Answer::Saved { snapshot: kept.snapshot.unwrap() };
            ensure!(answers == [Answer::Forgotten, saved], "it says {answers:?}");
            Ok(())
        };
        wait_for(Some(old.net.member(member(number))), is_truthful).await?;
    }
    for payment in &old.facts().payments {
        let Some(command) = &payment.command else { continue };
        let done = old.run(&payment.payer, &format!("{command} --timeout 20")).await;
        if payment.stage == "unheard" {
            assert_says(done, "only if a statement shows");
        } else {
            assert_eq!(done?["snapshot"].as_u64(), payment.snapshot, "{command}");
        }
    }
    for funding in old.facts().deposits.iter().chain(&old.facts().withdrawals) {
        match old.run(&funding.firm, &funding.command).await {
            done if funding.amount == 700 => {
                assert_says(done, "--ledger");
                let command =
                    format!("{} --ledger {}", funding.command, old.net.plan().ledger_url());
                let done = old.run(&funding.firm, &command).await?;
                assert!(done["final"] == true && done["withdrawal"].is_null(), "{done}");
            }
            done => _ = done?,
        }
    }
    // What is gone may hold a service's payment of any id that has no later `--created-at`.
    let (acme, bolt) = (old.facts().addresses["acme"], old.facts().addresses["bolt"]);
    let now = headwater_wallet::Time(UNIX_EPOCH.elapsed()?.as_millis() as u64);
    for (firm, to) in [("acme", bolt), ("bolt", acme)] {
        let pay = format!("pay {to} 9 --key funds.key --id from-{firm}");
        assert_says(old.run(firm, &pay).await, "--created-at");
        old.run(firm, &format!("{pay} --created-at {now}")).await?;
    }
    let statement =
        old.run("crux", &format!("statement {bolt} --out statement.json --own-member")).await?;
    assert_eq!(statement["closing"], old.net.balance(member(BOLT)).await?.to_string());
    trade_past_a_checkpoint(&old).await?;
    end(&old).await?;
    old.wait_until_all_paid(ALL).await
}

#[tokio::test]
async fn a_wallet_whose_journal_is_current_needs_no_history() -> Result<()> {
    pays_each_old_id_once(upgrade(None).await?, "journal").await
}

#[tokio::test]
async fn a_wallet_on_an_outdated_backup_refuses_what_it_may_have_paid() -> Result<()> {
    let old = upgrade(None).await?;
    let wallet = Wallet::start(&old, "old-journal").await?;
    let order = |amount| payment(&old, amount).order.as_ref().unwrap();
    assert_eq!(wallet.order(order(11)).await?["status"], "saved");
    assert_eq!(wallet.order(order(12)).await?["error"]["code"], "pruned");
    let (to, now) = (
        old.facts().addresses["acme"],
        headwater_wallet::Time(UNIX_EPOCH.elapsed()?.as_millis() as u64).to_string(),
    );
    let later = json!({ "id": "later", "to": to, "amount": "1", "created_at": now });
    assert_eq!(wallet.order(&later).await?["status"], "saved");
    end(&old).await
}

#[tokio::test]
async fn a_stale_close_from_before_the_upgrade_loses() -> Result<()> {
    let old = Upgraded::start_on(Files::unpack_pruned()?, "closed").await?;
    old.net.start_members()?;
    let certified = old.facts().members[BOLT].certified;
    assert_eq!(old.settle_on_at_least(certified).await?, certified);
    old.wait_until_all_paid(certified).await
}

#[tokio::test]
async fn a_pruned_data_folder_pays_the_pages_with_no_node() -> Result<()> {
    claim_from_the_data_folder(Upgraded::start_on(Files::unpack_pruned()?, "settled").await?).await
}
