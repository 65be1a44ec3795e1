//! One file or disk that hangs keeps no certificate from a contest.

use std::os::unix::fs::FileTypeExt;

use super::damage::{start_with_no_room, wait_for_kit};
use super::*;

/// Nobody writes to this pipe, so every read of it hangs.
fn make_hang(file: &Path) -> Result<()> {
    let _ = std::fs::remove_file(file);
    ensure!(std::process::Command::new("mkfifo").arg(file).status()?.success());
    Ok(())
}

#[tokio::test]
async fn a_watchtower_whose_disk_hangs_takes_certificates_however_often_it_is_dialled() -> Result<()>
{
    let (stage, tower) = Stage::with_watchtower().await?;
    let (net, data) = (&stage.devnet, tower.folder.path().join("data"));
    let old_kit = wait_for_kit(&data, 0).await?;
    let (stale, saved) = stage.pay(net.address(HONEST)).await?;
    let newest = net.client(HONEST)?.latest_snapshot().await?;
    stage.kill_nodes();
    tower.process.kill();
    old_kit.write(&data.join("exit-kit.json"))?;
    std::fs::remove_file(data.join("vault"))?;
    // It cannot make its vault, so it reads that file again at each contact.
    let (_limited, started) = start_with_no_room(&stage, &tower).await?;
    let (_, token) = net.plan().member(HONEST).tower.as_ref().context("it has a watchtower")?;
    let client = TowerClient::new(text(&started["url"]), token, None)?;
    // A try that is under way sets the pipe aside, and then nothing hangs.
    let hang = || async {
        make_hang(&data.join("vault"))?;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        ensure!(data.join("vault").metadata()?.file_type().is_fifo(), "the pipe was set aside");
        Ok(())
    };
    wait_for(None, hang).await?;

    let [old, newest] = [old_kit.certificate, newest].map(|it| Contact::of(it.into()));
    for _ in 0..100 {
        wait_for(None, || client.connect()).await?.send(&old).await?;
    }
    let mut connection = wait_for(None, || client.connect()).await?;
    connection.send(&old).await?;
    stage.devnet.close_with(CHEAT, stale).await?;
    connection.send(&newest).await?;
    stage.see_dispute_through(saved).await
}

/// The payment is only in the member's log, as its kit is as old as `old.json`. Then a file of its
/// data folder hangs, and the cheat closes. Returns the snapshot that saved the payment.
async fn closed_while_a_file_hangs(name: &str) -> Result<(Stage, u64)> {
    let stage = Stage::start(Stage::plan()?).await?;
    let (folder, data) = (stage.devnet.folder(HONEST), stage.devnet.data_folder(HONEST));
    stage.save_kit("old.json").await?;
    let (stale, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    stage.kill_nodes();
    std::fs::copy(folder.join("old.json"), data.join("exit-kit.json"))?;
    make_hang(&data.join(name))?;
    stage.devnet.close_with(CHEAT, stale).await?;
    Ok((stage, saved))
}

async fn an_exit_uses_the_log_although_it_hangs(name: &str) -> Result<()> {
    let (stage, saved) = closed_while_a_file_hangs(name).await?;
    let (folder, ledger) = (stage.devnet.folder(HONEST), stage.devnet.plan().ledger_url());
    let at = folder.display();
    let exit = format!(
        "exit {at}/old.json {at}/data/exit-kit.json --key {at}/funds.key --fuel-key {at}/fuel.key --ledger {ledger}"
    );
    let _exit = background(&exit.split(' ').collect::<Vec<_>>(), &folder.join("exit.log"));
    stage.see_dispute_through(saved).await
}

#[tokio::test]
async fn an_exit_uses_the_log_beside_a_kit_that_hangs() -> Result<()> {
    an_exit_uses_the_log_although_it_hangs("exit-kit.json").await
}

#[tokio::test]
async fn an_exit_uses_the_log_although_a_kit_that_was_set_aside_hangs() -> Result<()> {
    an_exit_uses_the_log_although_it_hangs("exit-kit.unread.json").await
}

#[tokio::test]
async fn an_exit_uses_the_log_although_the_note_of_its_end_hangs() -> Result<()> {
    an_exit_uses_the_log_although_it_hangs("rested-at").await
}

#[tokio::test]
async fn a_starting_node_contests_with_its_log_although_the_note_of_its_end_hangs() -> Result<()> {
    let (stage, saved) = closed_while_a_file_hangs("rested-at").await?;
    // The store opens that pipe for writing too, which does not hang. This stops its start.
    make_hang(&stage.devnet.data_folder(HONEST).join("exit-kit.json"))?;
    stage.devnet.member(HONEST).start()?;
    stage.see_dispute_through(saved).await
}

#[tokio::test]
async fn a_start_that_hangs_contests_with_the_next_fuel_key_if_the_old_one_is_empty() -> Result<()>
{
    let (stage, saved) = closed_while_a_file_hangs("exit-kit.json").await?;
    let (net, ledger) = (&stage.devnet, stage.devnet.ledger_client());
    let (folder, next) = (net.folder(HONEST), SecretKey::generate());
    write_key(&folder.join("next-head.key"), &SecretKey::generate())?;
    write_key(&folder.join("next-fuel.key"), &next)?;
    let settings = std::fs::read_to_string(folder.join("node.toml"))?;
    let next_keys = "next_head_key = \"next-head.key\"\nnext_fuel_key = \"next-fuel.key\"\n";
    std::fs::write(folder.join("node.toml"), format!("{next_keys}{settings}"))?;

    let entry = |amount| Entry::new(amount, Address::owner_only(next.public()));
    let reserve = Vec::from_iter(fuel_plan(&net.plan().spec.terms).into_iter().map(entry));
    net.ledger_admin()?.faucet(&reserve).await?;
    let old = read_key(&folder.join("fuel.key"))?;
    let empty = || async {
        let entries = ledger.all_entries(&Address::owner_only(old.public()), Asset::COIN).await?;
        let fee = entries.iter().map(|it| it.entry.amount).sum();
        let body = Body::new(entries.iter().map(|it| it.id).collect(), Vec::new());
        let _ = ledger.offer(&Body { fee, ..body }.sign([&old])).await;
        ensure!(fee == 0, "the old key still has {fee}");
        Ok(())
    };
    wait_for(None, empty).await?;
    net.member(HONEST).start()?;
    stage.see_dispute_through(saved).await
}
