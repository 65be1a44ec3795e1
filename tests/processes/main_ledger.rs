//! What commands believe of the main ledger, and what they pay it.

mod payments;

use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use axum::body::Bytes;
use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use headwater_devnet::{Process, wait_for};
use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{Asset, Entry, HeadId};
use headwater_ledger_net::{BY_HAND_BLOCK_MS, Erased, Flood, Rollback};
use serde_json::Value;

use crate::support::{
    BINARY, DEPOSIT, InTime, Net, background, member, spec, try_run, wait_for_log,
};

/// The arguments with which member 0's firm deposits, through the node at `url`.
fn deposit(net: &Net, amount_and_more: &str, url: &str) -> String {
    let (folder, ledger) = (net.folder(member(0)), net.plan().ledger_url());
    let at = folder.display();
    format!(
        "deposit {amount_and_more} --key {at}/funds.key --manifest {at}/manifest.json \
         --journal {at}/journal --url {url} --token-file {at}/token --ledger {ledger}"
    )
}

async fn with_money() -> Result<Net> {
    let net = Net::funded(spec(2)).await;
    net.ledger_admin()?.faucet(&[Entry::new(10_000_000, net.address(member(0)))]).await?;
    Ok(net)
}

async fn result_of(net: &Net, arguments: String) -> Result<Value, String> {
    let folder = net.folder(member(0));
    tokio::task::spawn_blocking(move || try_run(&folder, &arguments)).await.unwrap()
}

fn start(net: &Net, arguments: &str) -> Process {
    background(&arguments.split_whitespace().collect::<Vec<_>>(), &net.root().join("command.log"))
}

#[tokio::test]
async fn a_member_that_calls_a_deposit_refunded_does_not_get_it_twice() -> Result<()> {
    let net = with_money().await?;
    let honest = net.plan().member(member(0)).api_url();
    let (listener, to) = (tokio::net::TcpListener::bind("127.0.0.1:0").await?, honest.clone());
    let liar = format!("http://{}", listener.local_addr()?);
    let (lied, mut lies) = tokio::sync::mpsc::unbounded_channel();
    let lie = async move |request: Request| {
        let http = headwater_http::client_builder(&to, None).unwrap().build().unwrap();
        let asked = http.get(format!("{to}{}", request.uri())).headers(request.headers().clone());
        let mut body = asked.send().await.unwrap().bytes().await.unwrap();
        if request.uri().path().starts_with("/v1/deposits/") {
            let mut progress: Value = serde_json::from_slice(&body).unwrap();
            (progress["stage"], progress["final"]) = ("refunded".into(), true.into());
            body = Bytes::from(progress.to_string());
            lied.send(()).unwrap();
        }
        ([(CONTENT_TYPE, "application/json")], body)
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(lie)).into_future());

    let lied_to = start(&net, &deposit(&net, "5000 --id invoice", &liar));
    lies.recv().await;
    wait_for(None, || async {
        ensure!(lies.len() > 1 || lied_to.exit_status().is_some(), "it has heard one lie");
        Ok(())
    })
    .await?;
    lied_to.kill();
    result_of(&net, deposit(&net, "5000 --id invoice", &honest)).await.unwrap();
    assert_eq!(net.balance(member(0)).await?, DEPOSIT + 5000);
    Ok(())
}

#[tokio::test]
async fn a_refund_waits_out_a_flood_that_would_cost_more_than_it_is_worth() -> Result<()> {
    let net = with_money().await?;
    let (admin, ledger) = (net.ledger_admin()?, net.ledger_client());
    net.member(member(1)).kill();
    let before = ledger.supply(Asset::COIN).await?.fees;
    let node = net.plan().member(member(0)).api_url();
    admin.set_block_ms(BY_HAND_BLOCK_MS).await?;
    let running = start(&net, &deposit(&net, "5000 --deadline-blocks 5", &node));
    wait_for_log(&running, "not in a block").await;
    admin.mine(1).await?;
    admin.flood(Flood { fee: 1_000_000, blocks: 25 }).await?;
    admin.set_block_ms(200).await?;
    wait_for(None, || async { running.exit_status().context("it runs") }).await?;
    assert!(running.log_tail().contains("refunded"), "{}", running.log_tail());
    assert!(ledger.supply(Asset::COIN).await?.fees - before < 100);
    Ok(())
}

#[tokio::test]
async fn a_result_that_cannot_be_written_is_a_failure_and_the_rerun_pays_nothing() -> Result<()> {
    let net = Net::funded(spec(2)).await;
    let node = format!("--url {} --token-file token", net.plan().member(member(0)).api_url());
    let pay = format!(
        "pay {} 7 --key funds.key --journal journal {node} {}",
        net.address(member(1)),
        net.naming()
    );
    for arguments in [&format!("status {node}"), &pay] {
        let mut command = Command::new(BINARY);
        command.current_dir(net.folder(member(0))).args(arguments.split_whitespace()).env_clear();
        let full = std::fs::File::options().write(true).open("/dev/full")?;
        let output = command.stdin(Stdio::null()).stdout(full).output_in_time()?;
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        assert!(
            String::from_utf8_lossy(&output.stderr).contains("cannot be written"),
            "{output:?}"
        );
    }
    result_of(&net, pay).await.unwrap();
    assert_eq!(net.balance(member(1)).await?, DEPOSIT + 7);
    Ok(())
}

#[tokio::test]
async fn a_deposits_id_outlives_its_journal() -> Result<()> {
    let net = with_money().await?;
    let node = net.plan().member(member(0)).api_url();
    let with_no_journal = async |order: &str| {
        let _ = std::fs::remove_dir_all(net.folder(member(0)).join("journal"));
        result_of(&net, deposit(&net, order, &node)).await
    };
    let first = with_no_journal("5000 --id march").await.unwrap();
    assert_eq!(with_no_journal("5000 --id march").await.unwrap(), first);
    assert!(with_no_journal("6000 --id march").await.unwrap_err().contains("another deposit"));
    with_no_journal("5000 --id april").await.unwrap();
    assert_eq!(net.balance(member(0)).await?, DEPOSIT + 10_000);
    Ok(())
}

#[tokio::test]
async fn no_deposit_is_prepared_from_an_address_of_another_head() -> Result<()> {
    let net = with_money().await?;
    let (plan, elsewhere) = (net.plan(), net.address(member(0)).named(HeadId([9; 32])));
    let (node, ledger) = (plan.member(member(0)).api_url(), plan.ledger_url());
    let prepare = format!(
        "deposit 5000 --from {elsewhere} --prepare deposit.json --url {node} --token-file token --ledger {ledger}"
    );
    assert!(result_of(&net, prepare).await.unwrap_err().contains("--from"));
    Ok(())
}

#[tokio::test]
async fn resuming_prepares_no_new_deposit() -> Result<()> {
    let net = with_money().await?;
    let (plan, from, folder) = (net.plan(), net.address(member(0)), net.folder(member(0)));
    let (node, ledger) = (plan.member(member(0)).api_url(), plan.ledger_url());
    let prepare = format!(
        "deposit 5000 --from {from} --prepare deposit.json --url {node} --token-file token --ledger {ledger}"
    );
    crate::support::assert_fails(&folder, &format!("{prepare} --resume"), "nothing to resume");
    assert!(!folder.join("deposit.json").exists());
    Ok(())
}

#[tokio::test]
async fn a_frozen_ledger_is_held_to_a_deposits_timeout() -> Result<()> {
    let net = with_money().await?;
    net.ledger().context("it is local")?.pause();
    let node = net.plan().member(member(0)).api_url();
    let error = result_of(&net, deposit(&net, "5000 --timeout 1", &node)).await.unwrap_err();
    assert!(error.contains("has not answered in time"), "{error}");
    Ok(())
}

/// A URL for the ledger that holds up offers. The first sets the flag, and clearing it lets them pass.
async fn gate_to(direct: &str) -> Result<(String, tokio::sync::watch::Sender<Option<bool>>)> {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let (slow, far) = (format!("http://{}", listener.local_addr()?), direct.replace("http://", ""));
    let is_held = tokio::sync::watch::Sender::new(None);
    let gate = is_held.clone();
    let pass_on = async move |mut near: tokio::net::TcpStream| -> Result<()> {
        let mut ledger = tokio::net::TcpStream::connect(&far).await?;
        let (mut up, mut down) = ([0; 4096], [0; 4096]);
        loop {
            tokio::select! {
                len = near.read(&mut up) => {
                    let Ok(len @ 1..) = len else { break };
                    if up.starts_with(b"POST /v1/offer") {
                        gate.send_modify(|it| _ = it.get_or_insert(true));
                        gate.subscribe().wait_for(|it| *it == Some(false)).await?;
                        // The ledger hangs up on a connection that is idle for long.
                        ledger = tokio::net::TcpStream::connect(&far).await?;
                    }
                    ledger.write_all(&up[..len]).await?;
                }
                len = ledger.read(&mut down) => {
                    let len @ 1.. = len? else { return Ok(()) };
                    near.write_all(&down[..len]).await?;
                }
            }
        }
        // So what was held is carried out, even if its sender has given up.
        std::future::pending().await
    };
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let pass_on = pass_on.clone();
            tokio::spawn(async move { pass_on(near).await });
        }
    });
    Ok((slow, is_held))
}

#[tokio::test]
async fn two_journals_that_both_find_an_id_unused_deposit_once() -> Result<()> {
    let net = Net::funded(spec(2)).await;
    let (node, direct) = (net.plan().member(member(0)).api_url(), net.plan().ledger_url());
    let (slow, is_held) = gate_to(&direct).await?;
    let (admin, address) = (net.ledger_admin()?, net.address(member(0)));
    let order = deposit(&net, "5000 --id march", &node);

    admin.faucet(&[Entry::new(20_000, address)]).await?;
    let late = result_of(&net, order.replace(&direct, &slow).replace("/journal", "/other"));
    let early = async {
        is_held.subscribe().wait_for(Option::is_some).await.unwrap();
        // So it spends another entry.
        admin.faucet(&[Entry::new(6_000, address)]).await.unwrap();
        let made = result_of(&net, order.clone()).await;
        is_held.send_replace(Some(false));
        made
    };
    let (late, early) = tokio::join!(late, early);
    assert_eq!(net.balance(member(0)).await?, DEPOSIT + 5000);
    assert_eq!(late.unwrap(), early.unwrap());
    Ok(())
}

#[tokio::test]
async fn two_journals_that_deposit_a_whole_balance_under_one_id_both_succeed() -> Result<()> {
    let net = Net::funded(spec(2)).await;
    let (admin, address) = (net.ledger_admin()?, net.address(member(0)));
    admin.set_block_ms(BY_HAND_BLOCK_MS).await?;
    admin.faucet(&[Entry::new(5001, address)]).await?;
    admin.mine(FINALITY_BLOCKS + 1).await?;
    let (node, direct) = (net.plan().member(member(0)).api_url(), net.plan().ledger_url());
    let (slow, is_held) = gate_to(&direct).await?;
    let entries = net.ledger_client().all_entries(&address, Asset::COIN).await?;
    let all = entries.iter().map(|it| it.entry.amount).sum::<u64>() - 1;
    let order = deposit(&net, &format!("{all} --fee 1 --id march"), &node);
    let other = order.replace(&direct, &slow).replace("/journal", "/other");
    let late = background(&other.split_whitespace().collect::<Vec<_>>(), &net.root().join("late"));
    wait_for(Some(&late), || async { is_held.borrow().context("it has offered nothing") }).await?;
    let early = start(&net, &order);
    wait_for_log(&early, "its fee").await;
    is_held.send_replace(Some(false));
    // Both have signed the same bytes, so the ledger's copy is as much the late run's own.
    wait_for_log(&late, "its fee").await;
    assert_eq!(wait_for_log(&late, "deposit ").await, wait_for_log(&early, "deposit ").await);
    admin.set_block_ms(200).await?;
    for run in [early, late] {
        let ended = wait_for(None, || async { run.exit_status().context("it runs") }).await?;
        assert!(ended.success(), "{}", run.log_tail());
    }
    assert_eq!(net.balance(member(0)).await?, DEPOSIT + all);
    Ok(())
}

#[tokio::test]
async fn a_run_whose_offer_expires_on_its_way_follows_the_deposit_that_has_its_id() -> Result<()> {
    let net = with_money().await?;
    let (node, direct) = (net.plan().member(member(0)).api_url(), net.plan().ledger_url());
    let (slow, is_held) = gate_to(&direct).await?;
    let order = deposit(&net, "5000 --id march --timeout 300", &node);
    let late = result_of(&net, order.replace(&direct, &slow).replace("/journal", "/other"));
    let early = async {
        is_held.subscribe().wait_for(Option::is_some).await.unwrap();
        result_of(&net, order.clone()).await
    };
    let (late, early) = tokio::join!(late, early);
    assert_eq!(late.unwrap(), early.unwrap());
    assert_eq!(net.balance(member(0)).await?, DEPOSIT + 5000);
    Ok(())
}

/// Member 0's key stands for the old one, and member 1's for the new.
#[tokio::test]
async fn an_id_is_deposited_once_although_the_old_key_uses_it_during_a_send() {
    let net = with_money().await.unwrap();
    let (node, direct) = (net.plan().member(member(0)).api_url(), net.plan().ledger_url());
    let (slow, is_held) = gate_to(&direct).await.unwrap();
    let (old, new) = (net.address(member(0)), net.address(member(1)));
    let (order, at) =
        (format!("5000 --id march --to {new}"), format!("--url {node} --token-file token"));
    let prepare = format!(
        "deposit {order} --from {new} --former {old} --journal drafts --prepare 1.json \
         --valid-blocks 5000 {} {at} --ledger {direct}",
        net.naming()
    );
    result_of(&net, prepare).await.unwrap();
    let key = net.folder(member(1)).join("funds.key");
    result_of(&net, format!("sign 1.json --yes --key {}", key.display())).await.unwrap();

    let sending = start(
        &net,
        &format!(
            "send {0}/1.json --url {node} --token-file {0}/token --ledger {slow}",
            net.folder(member(0)).display()
        ),
    );
    let has_offered = || async { is_held.borrow().context("it has offered nothing") };
    wait_for(Some(&sending), has_offered).await.unwrap();
    let unspent = net.ledger_client().all_entries(&new, Asset::COIN).await.unwrap();
    result_of(&net, deposit(&net, &order, &node)).await.unwrap();
    is_held.send_replace(Some(false));
    let ended = wait_for(None, || async { sending.exit_status().context("it runs") }).await;
    assert!(!ended.unwrap().success(), "{}", sending.log_tail());
    assert!(sending.log_tail().contains("has been used since"), "{}", sending.log_tail());
    // A second deposit would be credited only later, but be in the next block.
    net.ledger_admin().unwrap().mine(1).await.unwrap();
    assert_eq!(net.ledger_client().all_entries(&new, Asset::COIN).await.unwrap(), unspent);
    assert_eq!(net.balance(member(1)).await.unwrap(), DEPOSIT + 5000);
}

#[tokio::test]
async fn a_run_that_follows_the_old_keys_deposit_yields_to_one_by_the_new_key() -> Result<()> {
    let net = with_money().await?;
    let (old, new, admin) = (net.address(member(0)), net.address(member(1)), net.ledger_admin()?);
    admin.faucet(&[Entry::new(10_000_000, new)]).await?;
    admin.set_block_ms(BY_HAND_BLOCK_MS).await?;
    admin.mine(FINALITY_BLOCKS + 1).await?;
    let (node, direct) = (net.plan().member(member(0)).api_url(), net.plan().ledger_url());
    let (slow, is_held) = gate_to(&direct).await?;
    let order = deposit(&net, &format!("5000 --id march --to {new}"), &node);
    let by_new_key = |name: &str, ledger: &str| {
        let key = |of| net.folder(member(of)).join("funds.key").display().to_string();
        let order = order.replace(&key(0), &key(1)).replace("/journal", &format!("/{name}"));
        let order = format!("{} --former {old}", order.replace(&direct, ledger));
        let log = net.root().join(format!("{name}.log"));
        background(&order.split_whitespace().collect::<Vec<_>>(), &log)
    };

    let by_old_key = start(&net, &order);
    wait_for_log(&by_old_key, "its fee").await;
    by_old_key.kill();
    admin.mine(1).await?;
    let first = by_new_key("first", &slow);
    wait_for_log(&first, "locked on").await;
    admin.roll_back(Rollback { depth: 1, erased: Erased::Drop, fork: vec![Vec::new(); 2] }).await?;
    wait_for(Some(&first), || async { is_held.borrow().context("it has offered nothing") }).await?;
    let second = by_new_key("second", &direct);
    wait_for_log(&second, "its fee").await;
    admin.mine(1).await?;
    is_held.send_replace(Some(false));
    wait_for(Some(&first), || async {
        let log = first.log_tail();
        ensure!(log.contains("not in a block") || log.contains("still trying"), "it waits");
        Ok(())
    })
    .await?;
    admin.set_block_ms(200).await?;
    for run in [first, second] {
        let ended = wait_for(None, || async { run.exit_status().context("it runs") }).await?;
        assert!(ended.success(), "{}", run.log_tail());
    }
    assert_eq!(net.balance(member(1)).await?, DEPOSIT + 5000);
    Ok(())
}

#[tokio::test]
async fn a_send_that_follows_the_old_keys_deposit_yields_to_one_by_the_new_key() -> Result<()> {
    let net = with_money().await?;
    let (old, new, admin) = (net.address(member(0)), net.address(member(1)), net.ledger_admin()?);
    admin.faucet(&[Entry::new(10_000_000, new)]).await?;
    admin.set_block_ms(BY_HAND_BLOCK_MS).await?;
    admin.mine(FINALITY_BLOCKS + 1).await?;
    let (node, direct) = (net.plan().member(member(0)).api_url(), net.plan().ledger_url());
    let (slow, is_held) = gate_to(&direct).await?;
    let key = |of| net.folder(member(of)).join("funds.key").display().to_string();
    let run = |name: &str, arguments: String| {
        background(&arguments.split_whitespace().collect::<Vec<_>>(), &net.root().join(name))
    };
    let terms = format!("5000 --id march --to {new} --fee 1");
    let prepare = format!(
        "deposit {terms} --from {new} --former {old} --journal drafts --prepare 1.json \
         --valid-blocks 5 {} --url {node} --token-file token --ledger {direct}",
        net.naming()
    );
    result_of(&net, prepare).await.unwrap();
    result_of(&net, format!("sign 1.json --yes --key {}", key(1))).await.unwrap();

    // The file expires in a crowd, in which the old key's offer still waits.
    let crowded = 5 + FINALITY_BLOCKS + 1;
    admin.flood(Flood { fee: 1_000_000, blocks: crowded }).await?;
    is_held.send_replace(Some(false));
    let at = net.folder(member(0)).display().to_string();
    let send = format!("send {at}/1.json --url {node} --token-file {at}/token --ledger {slow}");
    let sending = run("send.log", send);
    wait_for_log(&sending, "its fee").await;
    let order = deposit(&net, &terms, &node);
    let by_old_key = run("old.log", order.clone());
    wait_for_log(&by_old_key, "its fee").await;
    by_old_key.kill();
    admin.mine(crowded).await?;
    wait_for_log(&sending, "following that one").await;
    admin.mine(1).await?;
    wait_for_log(&sending, "locked on").await;

    is_held.send_replace(None);
    admin.roll_back(Rollback { depth: 1, erased: Erased::Drop, fork: vec![Vec::new(); 2] }).await?;
    wait_for(Some(&sending), || async { is_held.borrow().context("it has offered nothing") })
        .await?;
    let order = order.replace(&key(0), &key(1)).replace("/journal", "/second");
    let second = run("second.log", format!("{order} --former {old}"));
    wait_for_log(&second, "its fee").await;
    admin.mine(1).await?;
    is_held.send_replace(Some(false));
    wait_for(Some(&sending), || async {
        let log = sending.log_tail();
        let since = log.rsplit("locked on").next().unwrap_or_default();
        ensure!(since.contains("not in a block") || since.contains("still trying"), "it waits");
        Ok(())
    })
    .await?;
    admin.set_block_ms(200).await?;
    for run in [sending, second] {
        let ended = wait_for(None, || async { run.exit_status().context("it runs") }).await?;
        assert!(ended.success(), "{}", run.log_tail());
    }
    assert_eq!(net.balance(member(1)).await?, DEPOSIT + 5000);
    Ok(())
}
