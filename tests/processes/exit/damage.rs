//! Leaving, and guarding, with disks that fail and sources that lie.

use headwater_format::Asset;
use std::os::unix::fs::symlink;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use super::*;
use crate::support::BINARY;

/// Flips one bit wherever the file has `bytes`.
fn spoil(path: &Path, bytes: &[u8]) -> Result<()> {
    let mut all = std::fs::read(path)?;
    let places: Vec<_> = (0..all.len()).filter(|&at| all[at..].starts_with(bytes)).collect();
    places.into_iter().for_each(|at| all[at] ^= 1);
    Ok(std::fs::write(path, all)?)
}

pub async fn wait_for_kit(folder: &Path, saved: u64) -> Result<ExitKit> {
    let has_it = || async {
        let kit = ExitKit::read(&folder.join("exit-kit.json"))?;
        ensure!(kit.certificate.number() >= saved, "its kit is behind");
        Ok(kit)
    };
    wait_for(None, has_it).await
}

/// As on a full disk. Also returns what it says at its start.
pub async fn start_with_no_room(
    stage: &Stage,
    tower: &Watchtower,
) -> Result<(tokio::process::Child, Value)> {
    let limit = format!(
        "ulimit -f 0; trap '' XFSZ; exec {BINARY} watch --json --manifest manifest.json --fuel-key fuel.key --data data --listen 127.0.0.1:0 --ledger {}",
        stage.devnet.plan().ledger_url()
    );
    let mut command = tokio::process::Command::new("sh");
    command.args(["-c", &limit]).current_dir(tower.folder.path()).kill_on_drop(true);
    let mut limited = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    let mut lines = BufReader::new(limited.stdout.take().context("it is piped")?).lines();
    let started: Value = serde_json::from_str(&lines.next_line().await?.context("it ended")?)?;
    Ok((limited, started))
}

#[tokio::test]
async fn a_watchtower_that_cannot_write_contests_with_a_vault_that_it_reads_late() -> Result<()> {
    let (stage, tower) = Stage::with_watchtower().await?;
    let (data, link) = (tower.folder.path().join("data"), tower.folder.path().join("link"));
    let old_kit = wait_for_kit(&data, 0).await?;
    let (stale, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    stage.kill_nodes();
    tower.process.kill();
    old_kit.write(&data.join("exit-kit.json"))?;
    // A link that leads to itself gives errors, until the file is put there.
    std::fs::rename(data.join("vault"), link.with_extension("whole"))?;
    symlink(&link, data.join("vault"))?;
    symlink(&link, &link)?;
    let _limited = start_with_no_room(&stage, &tower).await?;
    std::fs::rename(link.with_extension("whole"), link)?;
    stage.see_the_tower_alone_win(stale, saved).await
}

#[tokio::test]
async fn a_watchtower_that_cannot_write_still_contests_and_is_not_ready() -> Result<()> {
    let (stage, tower) = Stage::with_watchtower().await?;
    let data = tower.folder.path().join("data");
    wait_for_kit(&data, 0).await?;
    let vault = std::fs::read(data.join("vault"))?;
    let (stale, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    let newest = stage.devnet.client(HONEST)?.exit_kit().await?.certificate;
    tower.process.kill();
    // It is behind, as a group's can be, and has no room for any file, as on a full disk.
    std::fs::write(data.join("vault"), vault)?;
    std::fs::remove_file(data.join("exit-kit.json"))?;
    let (_limited, started) = start_with_no_room(&stage, &tower).await?;

    let client = TowerClient::new(text(&started["url"]), &read_secret(&data.join("token"))?, None)?;
    assert!(client.best().await?.is_some_and(|best| best.number() < saved));
    let mut connection = client.connect().await?;
    connection.send(&Contact::of(newest.into())).await?;
    assert!(connection.reply().await.is_err(), "it acknowledged what it could not write");
    stage.see_the_tower_alone_win(stale, saved).await
}

#[tokio::test]
async fn a_watchtower_with_a_damaged_vault_contests_with_its_kit() -> Result<()> {
    let (stage, tower) = Stage::with_watchtower().await?;
    let (stale, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    stage.kill_nodes();
    let data = tower.folder.path().join("data");
    let kit = wait_for_kit(&data, saved).await?;
    tower.process.kill();
    spoil(&data.join("vault"), &kit.certificate.signatures[0].signature.0)?;
    tower.process.start()?;
    stage.see_the_tower_alone_win(stale, saved).await
}

#[tokio::test]
async fn a_watchtower_with_no_vault_takes_up_a_kit_that_it_could_not_read_at_its_start()
-> Result<()> {
    let (stage, tower) = Stage::with_watchtower().await?;
    let (stale, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    stage.kill_nodes();
    let (data, away) = (tower.folder.path().join("data"), tempfile::tempdir()?);
    wait_for_kit(&data, saved).await?;
    tower.process.kill();
    std::fs::remove_file(data.join("vault"))?;
    let mend = hide(&data.join("exit-kit.json"), away.path())?;
    tower.process.start()?;
    let (url, token) = stage.devnet.plan().member(HONEST).tower.as_ref().context("it has one")?;
    let client = TowerClient::new(url, token, None)?;
    assert!(wait_for(Some(&tower.process), || client.best()).await?.is_none());
    mend();
    stage.see_the_tower_alone_win(stale, saved).await
}

#[tokio::test]
async fn a_watchtower_does_not_write_an_old_vault_over_a_kit_that_it_cannot_read() -> Result<()> {
    let (stage, tower) = Stage::with_watchtower().await?;
    let (data, away) = (tower.folder.path().join("data"), tempfile::tempdir()?);
    wait_for_kit(&data, 0).await?;
    let old_vault = std::fs::read(data.join("vault"))?;
    let (stale, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    stage.kill_nodes();
    wait_for_kit(&data, saved).await?;
    tower.process.kill();
    std::fs::write(data.join("vault"), old_vault)?;
    let mend = hide(&data.join("exit-kit.json"), away.path())?;
    tower.process.start()?;
    let has_tried = || async {
        let is_replaced = !data.join("exit-kit.json").is_symlink();
        let log = std::fs::read_to_string(tower.process.log())?;
        ensure!(is_replaced || log.contains("may be better"), "it has yet to try");
        Ok(is_replaced)
    };
    assert!(!wait_for(Some(&tower.process), has_tried).await?, "the kit is overwritten");
    mend();
    stage.see_the_tower_alone_win(stale, saved).await
}

#[tokio::test]
async fn a_node_whose_token_hangs_at_its_start_contests() -> Result<()> {
    let stage = Stage::start(Stage::plan()?).await?;
    let (stale, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    stage.kill_nodes();
    let token = stage.devnet.folder(HONEST).join("token");
    std::fs::remove_file(&token)?;
    ensure!(std::process::Command::new("mkfifo").arg(&token).status()?.success());
    stage.devnet.member(HONEST).start()?;
    stage.devnet.close_with(CHEAT, stale).await?;
    stage.see_dispute_through(saved).await?;
    stage.devnet.member(HONEST).stop().await
}

async fn contests_although_a_file_hangs(name: &str) -> Result<()> {
    let (stage, tower) = Stage::with_watchtower().await?;
    let (stale, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    let data = tower.folder.path().join("data");
    wait_for_kit(&data, saved).await?;
    tower.process.kill();
    std::fs::remove_file(data.join(name))?;
    ensure!(std::process::Command::new("mkfifo").arg(data.join(name)).status()?.success());
    tower.process.start()?;
    stage.see_the_tower_alone_win(stale, saved).await?;
    tower.process.stop().await
}

#[tokio::test]
async fn a_watchtower_whose_vault_hangs_at_its_start_contests_with_its_kit() -> Result<()> {
    contests_although_a_file_hangs("vault").await
}

#[tokio::test]
async fn a_watchtower_whose_kit_hangs_at_its_start_contests_with_its_vault() -> Result<()> {
    contests_although_a_file_hangs("exit-kit.json").await
}

#[tokio::test]
async fn a_watchtower_whose_token_hangs_at_its_start_contests() -> Result<()> {
    contests_although_a_file_hangs("token").await
}

#[tokio::test]
async fn a_watchtower_with_a_damaged_token_contests_and_lets_nobody_in() -> Result<()> {
    let (stage, tower) = Stage::with_watchtower().await?;
    let (stale, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    stage.kill_nodes();
    tower.process.kill();
    let (url, token) = stage.devnet.plan().member(HONEST).tower.as_ref().context("it has one")?;
    let file = tower.folder.path().join("data/token");
    std::fs::write(&file, [0; 65])?;
    tower.process.start()?;
    wait_for_log(&tower.process, "lets nobody in").await;
    stage.see_the_tower_alone_win(stale, saved).await?;

    let client = TowerClient::new(url, token, None)?;
    assert!(client.best().await.is_err_and(|error| error.to_string().contains("503")));
    std::fs::write(&file, token)?;
    wait_for(Some(&tower.process), || client.best()).await.map(drop)
}

#[tokio::test]
async fn a_node_that_could_not_read_its_folder_keeps_its_kit_and_contests_once_it_can() -> Result<()>
{
    for (readable_again, has_kit) in [("log-", true), ("exit-kit.json", true), ("log-", false)] {
        let stage = Stage::start(Stage::plan()?).await?;
        let (stale, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
        let (node, data) = (stage.devnet.member(HONEST), stage.devnet.data_folder(HONEST));
        node.stop().await?;
        stage.kill_nodes();
        if !has_kit {
            std::fs::remove_file(data.join("exit-kit.json"))?;
        }
        // Links that lead to themselves give errors, until their files are put there.
        let (away, mut names) = (tempfile::tempdir()?, Vec::new());
        for entry in std::fs::read_dir(&data)?.collect::<Result<Vec<_>, _>>()? {
            let name = entry.file_name().to_string_lossy().into_owned();
            if name.starts_with("log-") || name == "exit-kit.json" {
                let link = away.path().join(&name);
                std::fs::copy(entry.path(), link.with_added_extension("whole"))?;
                std::fs::remove_file(entry.path())?;
                symlink(&link, entry.path())?;
                symlink(&link, &link)?;
                names.push(name);
            }
        }
        node.start()?;
        wait_for_log(node, "waits until it can read").await;
        stage.devnet.close_with(CHEAT, stale).await?;

        for name in names.iter().filter(|name| name.starts_with(readable_again)) {
            let link = away.path().join(name);
            std::fs::rename(link.with_added_extension("whole"), link)?;
        }
        stage.see_dispute_through(saved).await?;
        assert_eq!(stage.payouts(stage.devnet.address(HONEST)).await?, [PAYMENT]);
    }
    Ok(())
}

#[tokio::test]
async fn a_watchtower_on_an_empty_disk_has_its_token_again() -> Result<()> {
    let (stage, tower) = Stage::with_watchtower().await?;
    tower.process.kill();
    std::fs::remove_dir_all(tower.folder.path().join("data"))?;
    tower.process.start()?;
    let (_, token) = stage.devnet.plan().member(HONEST).tower.as_ref().context("it has one")?;
    let made = wait_for(None, || async { read_secret(&tower.folder.path().join("data/token")) });
    assert_eq!(made.await?, *token);
    stage.pay(stage.devnet.address(HONEST)).await.map(drop)
}

#[tokio::test]
async fn a_watchtower_on_an_empty_disk_never_has_a_token_that_was_replaced() -> Result<()> {
    let (stage, tower) = Stage::with_watchtower().await?;
    let (data, new) = (tower.folder.path().join("data"), "0123456789abcdef".repeat(3) + "\n");
    let file = data.join("token");
    let old = read_secret(&file)?;
    let token_on_empty_disk = async || {
        tower.process.kill();
        std::fs::remove_dir_all(&data)?;
        tower.process.start()?;
        wait_for(None, || async { read_secret(&file) }).await
    };
    tower.process.kill();
    std::fs::write(&file, &new)?;
    std::fs::write(tower.process.log(), "")?;
    tower.process.start()?;
    wait_for_log(&tower.process, "token_file").await;
    assert_eq!(token_on_empty_disk().await?, new);

    // As where the fuel key's folder cannot be written.
    let head = stage.devnet.plan().manifests[0].head_id().to_string();
    std::fs::remove_file(tower.folder.path().join(format!("fuel.key.{}.token", &head[..10])))?;
    assert!(![old, new].contains(&token_on_empty_disk().await?));
    wait_for_log(&tower.process, "made a new token").await;
    Ok(())
}

#[tokio::test]
async fn an_exit_uses_all_that_is_sound_and_names_what_is_damaged() -> Result<()> {
    let stage = Stage::start(Stage::plan()?).await?;
    stage.save_kit("old.json").await?;
    stage.pay(stage.devnet.address(HONEST)).await?;
    let newest = stage.devnet.client(HONEST)?.exit_kit().await?;
    stage.kill_nodes();
    let (data, mut forged) = (stage.devnet.data_folder(HONEST), newest.clone());
    forged.certificate.signatures.reverse();
    let dry_run = async |kits: &str| {
        let result = stage.result_of(&format!("exit {kits} --key funds.key --dry-run")).await?;
        anyhow::Ok((text(&result["forecast"]["amount"]).to_owned(), result["warnings"].to_string()))
    };
    let kit = data.join("exit-kit.json");
    forged.write(&kit)?;
    assert_eq!(dry_run("data/exit-kit.json").await?.0, PAYMENT.to_string());
    std::fs::write(&kit, "{")?;
    let (amount, warnings) = dry_run("data/exit-kit.json old.json").await?;
    assert_eq!(amount, PAYMENT.to_string());
    assert!(warnings.contains("a kit is damaged"), "{warnings}");
    assert!(dry_run("old.json mistyped.json").await.is_err());

    let is_log = |path: &PathBuf| {
        path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"log-"))
    };
    for log in files_in(&data)?.into_keys().filter(is_log) {
        spoil(&log, &newest.certificate.signatures[0].signature.0)?;
    }
    let (_, warnings) = dry_run("data/exit-kit.json old.json").await?;
    assert!(warnings.contains("its log is damaged"), "{warnings}");
    Ok(())
}

#[tokio::test]
async fn an_exit_uses_a_kit_that_the_node_has_set_aside() -> Result<()> {
    let stage = Stage::start(Stage::plan()?).await?;
    std::fs::create_dir(stage.devnet.folder(HONEST).join("left"))?;
    stage.save_kit("left/exit-kit.json").await?;
    stage.pay(stage.devnet.address(HONEST)).await?;
    stage.save_kit("left/exit-kit.unread.json").await?;
    stage.kill_nodes();
    let result = stage.result_of("exit left/exit-kit.json --key funds.key --dry-run").await?;
    assert_eq!(text(&result["forecast"]["amount"]), PAYMENT.to_string());
    Ok(())
}

#[tokio::test]
async fn an_exit_goes_on_without_files_whose_reads_hang() -> Result<()> {
    let stage = Stage::start(Stage::plan()?).await?;
    let (stale, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    stage.save_kit("new.json").await?;
    stage.kill_nodes();
    // Nobody writes to these pipes. One is a kit, and one lies beside a sound kit.
    let folder = stage.devnet.folder(HONEST);
    std::fs::create_dir(folder.join("tower"))?;
    std::fs::copy(folder.join("new.json"), folder.join("tower/exit-kit.json"))?;
    let mut pipes = std::process::Command::new("mkfifo");
    ensure!(pipes.args(["hung.json", "tower/vault"]).current_dir(&folder).status()?.success());
    stage.devnet.close_with(CHEAT, stale).await?;
    let (at, ledger) = (folder.display(), stage.devnet.plan().ledger_url());
    let exit = format!(
        "exit {at}/hung.json {at}/tower/exit-kit.json --key {at}/funds.key --fuel-key {at}/fuel.key --ledger {ledger}"
    );
    let exit = background(&exit.split(' ').collect::<Vec<_>>(), &folder.join("exit.log"));
    wait_for_log(&exit, "hung.json is slow to read").await;
    stage.see_dispute_through(saved).await
}

#[tokio::test]
async fn a_source_that_shows_certificates_one_by_one_costs_four_contests_at_most() -> Result<()> {
    let stage = Stage::start(Plan::new(spec(3))?).await?;
    let (net, mut kits) = (&stage.devnet, Vec::new());
    stage.save_kit("old.json").await?;
    for _ in 0..12 {
        net.send(0, 1, 1).await;
        kits.push(net.client(HONEST)?.exit_kit().await?);
    }
    stage.kill_nodes();
    let (listener, asked) =
        (tokio::net::TcpListener::bind("127.0.0.1:0").await?, Arc::new(AtomicUsize::new(0)));
    let url = format!("http://{}", listener.local_addr()?);
    let drip = async move || axum::Json(kits[asked.fetch_add(1, SeqCst).min(11)].clone());
    let liar = axum::Router::new().route("/v1/exit-kit", axum::routing::get(drip));
    tokio::spawn(axum::serve(listener, liar).into_future());

    let fees = async || anyhow::Ok(net.ledger_client().supply(Asset::COIN).await?.fees);
    let before = fees().await?;
    let exit = "exit old.json --key head.key --fuel-key fuel.key --yes --least-snapshot 0";
    stage.result_of(&format!("{exit} --ask-node {url},token")).await?;
    let disputes = (fees().await? - before) / u128::from(net.plan().spec.terms.dispute_fee);
    assert!(disputes <= 6, "it paid for {disputes} disputes");
    Ok(())
}

#[tokio::test]
async fn a_stopped_nodes_kit_has_all_that_was_saved() -> Result<()> {
    let stage = Stage::start(Stage::plan()?).await?;
    let net = &stage.devnet;
    // A request that never ends keeps the node running for as long as a stop allows.
    let api = net.plan().member(HONEST).api_url().replace("http://", "");
    let mut unfinished = tokio::net::TcpStream::connect(api).await?;
    let token = read_secret(&net.folder(HONEST).join("token"))?;
    let request = format!(
        "POST /v1/transfers HTTP/1.1\r\nhost: node\r\nauthorization: Bearer {token}\r\n\
         content-type: application/octet-stream\r\ncontent-length: 99\r\n\r\n"
    );
    unfinished.write_all(request.as_bytes()).await?;
    let mut saved = net.send(0, 0, 1).await;
    let paying = async {
        loop {
            saved = net.send(0, 0, 1).await;
        }
    };
    tokio::select! { stopped = net.member(HONEST).stop() => stopped?, () = paying => {} };
    let kit = ExitKit::read(&net.data_folder(HONEST).join("exit-kit.json"))?;
    assert!(kit.certificate.number() >= saved, "{} of {saved}", kit.certificate.number());
    Ok(())
}

#[tokio::test]
async fn a_node_that_hangs_while_it_opens_its_folder_still_contests() -> Result<()> {
    let stage = Stage::start(Stage::plan()?).await?;
    let net = &stage.devnet;
    let old = net.client(HONEST)?.exit_kit().await?;
    let (stale, saved) = stage.pay(net.address(HONEST)).await?;
    stage.kill_nodes();
    let data = net.data_folder(HONEST);
    old.write(&data.join("exit-kit.json"))?;
    // A start reads this file, and nobody writes to the pipe.
    std::fs::remove_file(data.join("upgraded-at"))?;
    ensure!(std::process::Command::new("mkfifo").arg(data.join("upgraded-at")).status()?.success());
    net.member(HONEST).start()?;
    net.close_with(CHEAT, stale).await?;
    stage.see_dispute_through(saved).await?;
    assert_eq!(stage.payouts(net.address(HONEST)).await?, [PAYMENT]);
    Ok(())
}

#[tokio::test]
async fn what_a_source_showed_before_a_stage_counts_though_it_is_gone_by_then() -> Result<()> {
    let stage = Stage::start(Stage::plan()?).await?;
    let (net, mut kits) = (&stage.devnet, Vec::new());
    stage.save_kit("old.json").await?;
    for _ in 0..3 {
        net.send(0, 1, 1).await;
        kits.push(net.client(HONEST)?.exit_kit().await?);
    }
    stage.kill_nodes();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let (url, asked) =
        (format!("http://{}", listener.local_addr()?), Arc::new(AtomicUsize::new(0)));
    let (last, counted) = (kits[2].certificate.number(), asked.clone());
    let answer = async move || axum::Json(kits.get(counted.fetch_add(1, SeqCst)).cloned());
    let source = axum::Router::new().route("/v1/exit-kit", axum::routing::get(answer));
    tokio::spawn(axum::serve(listener, source).into_future());

    let exit = format!(
        "exit old.json --key head.key --fuel-key fuel.key --yes --least-snapshot 0 --ask-node {url},token"
    );
    let ledger_does = async {
        stage.wait_for_dispute(0).await?;
        wait_for(None, || async {
            (asked.load(SeqCst) > 3).then_some(()).context("it has stopped asking")
        })
        .await?;
        stage.wait_for_contest_in_the_run(last).await?;
        stage.see_dispute_through(last).await
    };
    let (left, ()) = tokio::try_join!(stage.result_of(&exit), ledger_does)?;
    assert_eq!(left["amount"], "3");
    Ok(())
}

/// Puts a link that leads to itself in the file's place, which gives errors until `mend` is called.
fn hide(file: &Path, away: &Path) -> Result<impl FnOnce() + use<>> {
    let link = away.join(file.file_name().context("it has a name")?);
    std::fs::copy(file, link.with_added_extension("whole"))?;
    std::fs::remove_file(file)?;
    symlink(&link, file)?;
    symlink(&link, &link)?;
    Ok(move || std::fs::rename(link.with_added_extension("whole"), link).unwrap())
}

#[tokio::test]
async fn a_node_takes_up_a_kit_that_it_could_not_read_at_its_start_with_no_close() -> Result<()> {
    let stage = Stage::start(Stage::plan()?).await?;
    let (_, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    let (node, data) = (stage.devnet.member(HONEST), stage.devnet.data_folder(HONEST));
    node.stop().await?;
    stage.kill_nodes();
    let (away, kit) = (tempfile::tempdir()?, ExitKit::read(&data.join("exit-kit.json"))?);
    std::fs::remove_dir_all(&data)?;
    std::fs::create_dir(&data)?;
    kit.write(&data.join("exit-kit.json"))?;
    let mend = hide(&data.join("exit-kit.json"), away.path())?;
    node.start()?;
    wait_for_log(node, "waits until it can read").await;
    mend();
    stage.devnet.wait_for_status(HONEST, |it| it.certified >= Some(saved)).await;
    Ok(())
}

/// Nothing shows that its log is old, so its start does not wait for the kit.
#[tokio::test]
async fn a_running_node_takes_up_a_better_kit_once_it_can_read_it_with_no_close() -> Result<()> {
    let stage = Stage::start(Stage::plan()?).await?;
    let (net, away) = (&stage.devnet, tempfile::tempdir()?);
    let (node, data, own) = (net.member(HONEST), net.data_folder(HONEST), net.root().join("own"));
    node.stop().await?;
    std::fs::rename(&data, &own)?;
    ensure!(std::process::Command::new("cp").arg("-a").args([&own, &data]).status()?.success());
    node.start()?;
    net.wait_until_all_saving().await?;
    let (_, saved) = stage.pay(net.address(HONEST)).await?;
    node.stop().await?;
    stage.kill_nodes();
    std::fs::copy(data.join("exit-kit.json"), own.join("exit-kit.json"))?;
    std::fs::remove_dir_all(&data)?;
    std::fs::rename(own, &data)?;
    let mend = hide(&data.join("exit-kit.json"), away.path())?;
    node.start()?;
    assert!(net.wait_for_status(HONEST, |it| it.ledger.is_some()).await.certified < Some(saved));
    mend();
    net.wait_for_status(HONEST, |it| it.certified >= Some(saved)).await;
    Ok(())
}

#[tokio::test]
async fn a_node_whose_kit_hangs_contests_with_its_log() -> Result<()> {
    let stage = Stage::start(Stage::plan()?).await?;
    let (stale, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    stage.kill_nodes();
    let kit = stage.devnet.data_folder(HONEST).join("exit-kit.json");
    let _ = std::fs::remove_file(&kit);
    ensure!(std::process::Command::new("mkfifo").arg(&kit).status()?.success());
    stage.devnet.member(HONEST).start()?;
    stage.devnet.close_with(CHEAT, stale).await?;
    stage.see_dispute_through(saved).await
}

#[tokio::test]
async fn an_exit_reads_a_kit_again_after_an_error() -> Result<()> {
    let stage = Stage::start(Stage::plan()?).await?;
    stage.save_kit("old.json").await?;
    let (_, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    stage.save_kit("new.json").await?;
    stage.kill_nodes();
    let (folder, away) = (stage.devnet.folder(HONEST), tempfile::tempdir()?);
    let mend = hide(&folder.join("new.json"), away.path())?;
    let (at, url) = (folder.display(), stage.devnet.plan().ledger_url());
    let exit = format!(
        "exit {at}/old.json {at}/new.json --key {at}/funds.key --fuel-key {at}/fuel.key --yes --least-snapshot 0 --ledger {url}"
    );
    let exit = background(&exit.split(' ').collect::<Vec<_>>(), &folder.join("exit.log"));
    wait_for_log(&exit, "a kit is damaged").await;
    mend();
    stage.see_dispute_through(saved).await
}

/// Stops both members after a saved payment, and puts its payer back on an older backup.
async fn stage_with_payer_on_a_backup() -> Result<(Stage, u64)> {
    let stage = Stage::start(Stage::plan_with(spec(2))?).await?;
    let net = &stage.devnet;
    let (payers, backup) = (net.data_folder(CHEAT), net.root().join("backup"));
    net.member(CHEAT).stop().await?;
    let mut copy = std::process::Command::new("cp");
    ensure!(copy.arg("-a").args([&payers, &backup]).status()?.success());
    net.member(CHEAT).start()?;
    net.wait_until_all_saving().await?;
    let (_, saved) = stage.pay(net.address(HONEST)).await?;
    wait_for_kit(&net.data_folder(HONEST), saved).await?;
    net.member(HONEST).stop().await?;
    stage.kill_nodes();
    std::fs::remove_dir_all(&payers)?;
    std::fs::rename(backup, payers)?;
    Ok((stage, saved))
}

fn segments_in(data: &Path) -> Result<Vec<std::path::PathBuf>> {
    let is_segment = |name: &std::ffi::OsStr| name.to_string_lossy().starts_with("log-");
    Ok(files_in(data)?.into_keys().filter(|it| it.file_name().is_some_and(is_segment)).collect())
}

async fn start_and_see_it_wait(stage: &Stage) -> Result<()> {
    stage.devnet.start_members()?;
    tokio::select! {
        _ = wait_for_log(stage.devnet.member(HONEST), "waits until it can read") => Ok(()),
        Ok(()) = stage.devnet.wait_until_all_saving() => anyhow::bail!("it saves a second chain"),
    }
}

#[tokio::test]
async fn a_payment_outlasts_a_start_with_no_log_and_a_kit_that_gives_errors() -> Result<()> {
    let ((stage, saved), away) = (stage_with_payer_on_a_backup().await?, tempfile::tempdir()?);
    let (net, data) = (&stage.devnet, stage.devnet.data_folder(HONEST));
    let kit = ExitKit::read(&data.join("exit-kit.json"))?;
    segments_in(&data)?.into_iter().try_for_each(std::fs::remove_file)?;
    let mend = hide(&data.join("exit-kit.json"), away.path())?;
    start_and_see_it_wait(&stage).await?;
    mend();
    net.wait_for_status(HONEST, |it| it.certified >= Some(saved)).await;
    assert_eq!(net.client(HONEST)?.exit_kit().await?.certificate, kit.certificate);
    Ok(())
}

#[tokio::test]
async fn a_payment_outlasts_a_start_with_no_kit_and_a_log_that_gives_errors() -> Result<()> {
    let ((stage, _), away) = (stage_with_payer_on_a_backup().await?, tempfile::tempdir()?);
    let (net, data) = (&stage.devnet, stage.devnet.data_folder(HONEST));
    let segments = segments_in(&data)?;
    let place = |file: &Path| away.path().join(file.file_name().unwrap());
    std::fs::remove_file(data.join("exit-kit.json"))?;
    for file in &segments {
        // No link can give EIO, but the store takes one that leads nowhere in the same way.
        std::fs::copy(file, place(file).with_added_extension("whole"))?;
        std::fs::remove_file(file)?;
        symlink(place(file), file)?;
    }
    start_and_see_it_wait(&stage).await?;
    net.member(HONEST).stop().await?;
    net.member(HONEST).start()?;
    for file in &segments {
        std::fs::rename(place(file).with_added_extension("whole"), place(file))?;
    }
    net.wait_until_all_saving().await?;
    net.send(0, 0, 1).await;
    assert_eq!(net.balance(HONEST).await?, PAYMENT);
    Ok(())
}

#[tokio::test]
async fn a_start_waits_for_its_log_whatever_the_error() -> Result<()> {
    let ((stage, _), away) = (stage_with_payer_on_a_backup().await?, tempfile::tempdir()?);
    let (net, data) = (&stage.devnet, stage.devnet.data_folder(HONEST));
    std::fs::remove_file(data.join("exit-kit.json"))?;
    let mends: Result<Vec<_>> =
        segments_in(&data)?.iter().map(|file| hide(file, away.path())).collect();
    start_and_see_it_wait(&stage).await?;
    mends?.into_iter().for_each(|mend| mend());
    net.wait_until_all_saving().await?;
    net.send(0, 0, 1).await;
    assert_eq!(net.balance(HONEST).await?, PAYMENT);
    Ok(())
}

#[tokio::test]
async fn a_watchtower_that_cannot_write_its_kit_still_stops_cleanly() -> Result<()> {
    let (_stage, tower) = Stage::with_watchtower().await?;
    tower.process.stop().await?;
    let kit = tower.folder.path().join("data/exit-kit.json");
    std::fs::remove_file(&kit)?;
    std::fs::create_dir(&kit)?;
    std::fs::remove_file(tower.process.log())?;
    tower.process.start()?;
    wait_for_log(&tower.process, "token_file").await;
    tower.process.stop().await
}
