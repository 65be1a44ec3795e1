use std::time::Duration;

use headwater_client::{api::Condition, wallet::Wallet};
use headwater_format::{
    Address, Answer, Body, Entry, EntryId, Output, Rejection, SecretKey, ViewQuery, encode,
};
use headwater_ledger_net::{Erased, Rollback};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::Instant;

use super::{Shell, first_entry, funds_key};
use crate::support::{
    BINARY, DEPOSIT, InTime, Net, assert_fails, background, member, run, spec, text, try_run,
    wait_for_log,
};

#[tokio::test]
async fn money_goes_in_round_and_out_by_the_commands() {
    let net = Net::funded(spec(2)).await;
    let Shell { folder, node, payer, ledger } = Shell::at(&net, 0);
    let run = |command: String| run(&folder, &command);
    let fails = |command: String, with| assert_fails(&folder, &command, with);
    let (own, payee) = (net.address(member(0)), net.address(member(1)));
    let desk_key = run("keygen desk.key".into());
    let desk = run(format!("address {} {} {node}", own.owner, text(&desk_key["public_key"])));
    let desk = text(&desk["address"]);
    let as_desk = format!("{node} --key desk.key --from {desk}");
    assert_eq!(run(format!("status {node}"))["exit_amount"], DEPOSIT.to_string());
    assert_eq!(run(format!("deposit 900 --to {desk} {payer} {ledger}"))["stage"], "credited");

    let payment = run(format!("pay {payee} 200 --reference inv-7 {as_desk}"));
    assert_eq!(run(format!("balance {desk} {node}"))["amount"], "700");
    let all = run(format!("balance --owner {} --account {desk} {node}", own.owner));
    assert_eq!(all["amount"], (DEPOSIT + 700).to_string());
    assert_eq!(all["accounts"].as_array().unwrap().len(), 2);
    fails(format!("pay {payee} 701 {as_desk}"), "has 700");
    fails(format!("pay {payee} 1 {node} --key desk.key --from {payee}"), "neither");
    fails(format!("deposit 5 {node} --key desk.key {ledger}"), "this run deposited nothing");

    run(format!("receipt get {} --out receipt.json {node}", text(&payment["id"])));
    std::fs::write(folder.join("transfer.json"), payment["transfer"].to_string()).unwrap();
    let verify = "receipt verify receipt.json --manifest manifest.json --transfer transfer.json";
    assert_eq!(run(verify.into())["snapshot"], payment["snapshot"]);
    let inflated = payment["transfer"].to_string().replace("\"200\"", "\"900\"");
    std::fs::write(folder.join("transfer.json"), inflated).unwrap();
    fails(verify.into(), "NOT for that transfer");
    let receipt = std::fs::read_to_string(folder.join("receipt.json")).unwrap();
    std::fs::write(
        folder.join("receipt.json"),
        receipt.replace(text(&payment["id"]), &"1".repeat(64)),
    )
    .unwrap();
    fails(verify.into(), "NOT valid");

    let on_ledger = || {
        let balance = run(format!("balance --on-ledger --key funds.key {ledger}"));
        text(&balance["amount"]).parse::<u64>().unwrap()
    };
    let before = on_ledger();
    assert_eq!(run(format!("withdraw 300 {as_desk}"))["withdrawal"]["final"], true);
    assert_eq!(on_ledger(), before + 300, "the owner alone is paid");

    fails(format!("close {node}"), "--yes");
    run(format!("close --postpone 50 {node}"));
    run(format!("close --cooperative --yes {}", Shell::at(&net, 1).node));
    let settled = run(format!("close --cooperative --yes --wait {node}"));
    assert_eq!(settled["amount"], (DEPOSIT + 400).to_string());
    assert_eq!(on_ledger(), before + DEPOSIT + 700);
    let status = net.client(member(0)).unwrap().status().await.unwrap();
    assert_eq!(status.who_closed(), ["All members agreed to end the head."]);
    fails(format!("pay {payee} 1 {payer}"), "nothing was paid");
}

#[tokio::test]
async fn a_payment_that_timed_out_or_was_killed_is_made_once() {
    let net = Net::funded(spec(3)).await;
    let Shell { folder, payer, .. } = Shell::at(&net, 0);
    let pay = format!("pay {} 10 {payer} {}", net.address(member(1)), net.naming());
    // With no ledger, a member cannot show whose a deposit's entry is.
    net.send(0, 0, 1).await;
    let paid = async || DEPOSIT - net.balance(member(0)).await.unwrap();
    // With no lease, an idle head still serves the reads that build the payment, but cannot save it.
    net.ledger().unwrap().pause();
    net.wait_for_status(member(0), |status| status.obstacle.is_some()).await;
    assert_fails(&folder, &format!("{pay} --timeout 1"), "run the same command again");
    let second = background(&pay.split(' ').collect::<Vec<_>>(), &folder.join("pay.log"));
    wait_for_log(&second, "an earlier run").await;
    assert_fails(&folder, &pay, "another process");
    second.kill();
    net.ledger().unwrap().resume();
    assert_eq!(run(&folder, &pay)["resumed"], true);
    assert_eq!(paid().await, 10);

    assert_eq!(run(&folder, &pay)["resumed"], false);
    let named = format!("{pay} --id salary");
    assert_eq!(run(&folder, &named)["id"], run(&folder, &named)["id"]);
    assert_fails(&folder, &format!("{named} --reference other"), "another payment");
    std::thread::scope(|scope| {
        for id in 0..6 {
            let (folder, pay) = (&folder, format!("{pay} --id batch-{id}"));
            scope.spawn(move || run(folder, &pay));
        }
    });
    assert_eq!(paid().await, 90);
}

#[tokio::test]
async fn paying_with_a_read_token_names_the_scope_first() {
    let net = Net::funded(spec(2)).await;
    let Shell { folder, payer, .. } = Shell::at(&net, 0);
    let config = std::fs::read_to_string(folder.join("node.toml")).unwrap();
    net.member(member(0)).kill();
    std::fs::write(folder.join("node.toml"), config.replace("\"admin\"", "\"read\"")).unwrap();
    net.member(member(0)).start().unwrap();
    net.wait_until_all_saving().await.unwrap();
    let error = try_run(&folder, &format!("pay {} 1 {payer}", net.address(member(1)))).unwrap_err();
    assert!(error.starts_with("this needs a token with the pay scope"), "{error}");
}

#[tokio::test]
async fn the_wallet_merges_entries_that_one_transfer_cannot_hold() {
    let net = Net::funded(spec(2)).await;
    let (own, payee) =
        (net.address(member(0)), Address::owner_only(SecretKey::generate().public()));
    let crumbs = vec![Output::new(DEPOSIT / 250, own); 250];
    let split = Body::new(vec![first_entry(&net, 0).await], crumbs);
    net.save(member(0), &split.sign([funds_key(&net, 0)])).await.unwrap();
    net.pay(member(0), Output::new(DEPOSIT, payee)).await.unwrap();
    let client = net.client(member(1)).unwrap();
    assert_eq!(client.balance(&payee).await.unwrap().amount, DEPOSIT);
}

#[tokio::test]
async fn two_like_payments_of_a_whole_balance_are_never_both_reported_saved() {
    let net = Net::funded(spec(2)).await;
    let (client, deadline) =
        (net.client(member(0)).unwrap(), Instant::now() + Duration::from_secs(120));
    let wallet = Wallet::new(client.clone(), funds_key(&net, 0).clone(), net.address(member(0)));
    let all = Output { reference: b"rent".into(), ..Output::new(DEPOSIT, net.address(member(1))) };
    let (wallet, mut payments, mut saved) = (wallet.unwrap(), Vec::new(), 0);
    for _ in 0..2 {
        payments.push(wallet.prepare(vec![all.clone()], deadline).await.unwrap());
    }
    assert_ne!(payments[0].body.inputs, payments[1].body.inputs);
    for payment in payments {
        assert_eq!(payment.body.outputs, std::slice::from_ref(&all));
        let answer = client.deliver(&encode(&payment), deadline).await.unwrap();
        saved += usize::from(matches!(answer, Answer::Saved { .. }));
    }
    assert_eq!(saved, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_one_of_like_deposits_of_a_whole_balance_succeeds_even_if_an_offer_is_lost() {
    let net = Net::funded(spec(2)).await;
    let Shell { folder, node, ledger, .. } = Shell::at(&net, 0);
    let key = run(&folder, "keygen whole.key");
    let address = Address::owner_only(text(&key["public_key"]).parse().unwrap());
    let admin = net.ledger_admin().unwrap();
    admin.faucet(&[Entry::new(5010, address)]).await.unwrap();
    // Both are signed on one block.
    let block_ms = net.ledger_client().info().await.unwrap().config.block_ms;
    admin.set_block_ms(600_000).await.unwrap();
    admin.mine(1).await.unwrap();
    let deposit = |id| format!("deposit 5000 --fee 10 --id {id} --key whole.key {node} {ledger}");
    assert_fails(&folder, &format!("{} --timeout 0", deposit("a")), "still under way");
    assert_fails(&folder, &format!("{} --timeout 0", deposit("b")), "a like deposit");
    let lossy = format!("--ledger {}", ledger_that_loses_offers(&net).await);
    let unheard = format!("{} --timeout 0", deposit("c").replace(&ledger, &lossy));
    assert_fails(&folder, &unheard, "still under way");

    admin.set_block_ms(block_ms).await.unwrap();
    assert_eq!(run(&folder, &deposit("a"))["stage"], "credited");
    assert_fails(&folder, &deposit("c"), "a like deposit");
    for id in ["b", "c"] {
        assert_fails(&folder, &deposit(id), "has 0");
    }
    assert_eq!(run(&folder, &deposit("a"))["stage"], "credited");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_first_run_shows_its_way_through_history_and_outlasts_its_time_out() {
    let net = Net::funded(spec(2)).await;
    let Shell { folder, payer, .. } = Shell::at(&net, 0);
    // Over six pages, which take 2 s each.
    for number in 0..7 {
        let pay = format!("pay {} 1 --id {number} --journal old", net.address(member(1)));
        run(&folder, &format!("{pay} {payer} {}", net.naming()));
        for _ in 0..5 {
            net.send(1, 1, 1).await;
        }
    }
    let url = net.plan().member(member(0)).api_url();
    let slow = proxy(&url, |request| {
        let is_page = String::from_utf8_lossy(request).contains("/v1/rounds");
        Some(Duration::from_secs(if is_page { 2 } else { 0 }))
    });
    let payer = format!("{} {} --own-member", payer.replace(&url, &slow.await), net.naming());
    let pay = format!("--json pay {} 7 --id first --timeout 10 {payer}", net.address(member(1)));
    let mut command = std::process::Command::new(BINARY);
    let output =
        command.current_dir(folder).args(pay.split(' ')).env_clear().output_in_time().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said.contains("reading this account's history"), "{said}");
    assert_eq!(net.balance(member(0)).await.unwrap(), DEPOSIT - 7 - 7);
}

async fn ledger_that_loses_offers(net: &Net) -> String {
    let delay =
        |request: &[u8]| (!request.starts_with(b"POST /v1/offer")).then_some(Duration::ZERO);
    proxy(&net.plan().ledger_url(), delay).await
}

/// The URL of a proxy that holds each request back by its `delay`, and hangs up if it has none.
async fn proxy(target: &str, delay: fn(&[u8]) -> Option<Duration>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let target = target.replace("http://", "");
    tokio::spawn(async move {
        loop {
            let (mut near, _) = listener.accept().await.unwrap();
            let mut far = TcpStream::connect(&target).await.unwrap();
            tokio::spawn(async move {
                let ((mut asked, mut told), (mut replies, mut requests)) =
                    (near.split(), far.split());
                let mut bytes = [0; 4096];
                let forwarding = async {
                    while let Ok(count @ 1..) = asked.read(&mut bytes).await
                        && let Some(delay) = delay(&bytes[..count])
                        && let () = tokio::time::sleep(delay).await
                        && requests.write_all(&bytes[..count]).await.is_ok()
                    {}
                };
                tokio::select! { () = forwarding => {}, _ = tokio::io::copy(&mut replies, &mut told) => {} }
            });
        }
    });
    url
}

#[tokio::test]
async fn a_deposit_that_no_member_takes_outlasts_a_rollback_and_is_refunded() {
    let net = Net::funded(spec(2)).await;
    let Shell { folder, payer, ledger, node } = Shell::at(&net, 0);
    let on_ledger = || {
        let balance = run(&folder, &format!("balance --on-ledger --key funds.key {ledger}"));
        text(&balance["amount"]).parse::<u64>().unwrap()
    };
    let (before, admin) = (on_ledger(), net.ledger_admin().unwrap());
    net.member(member(1)).kill();
    let deposit = format!("deposit 5000 --deadline-blocks 20 {payer} {ledger}");
    assert_fails(&folder, &format!("{deposit} --timeout 0"), "run the same command again");
    admin.mine(1).await.unwrap();
    admin.roll_back(Rollback::new(3, Erased::Requeue)).await.unwrap();
    assert_fails(&folder, &deposit, "still on the main ledger");
    assert!((before - 100..before).contains(&on_ledger()), "it cost only fees");

    run(&folder, &format!("close --yes {node}"));
    net.wait_for_status(member(0), |status| status.condition == Condition::Settled).await;
    assert_fails(&folder, &deposit, "has closed");
}

#[tokio::test]
async fn a_deposit_is_recovered_with_no_member_left() {
    let net = Net::funded(spec(2)).await;
    let Shell { folder, payer, ledger, .. } = Shell::at(&net, 0);
    let admin = net.ledger_admin().unwrap();
    net.member(member(1)).kill();
    assert_fails(&folder, &format!("deposit 5000 --timeout 0 {payer} {ledger}"), "still under way");
    net.member(member(0)).kill();
    admin.mine(1).await.unwrap();
    let (head, fuel) = (net.plan().manifests[0].head_id(), funds_key(&net, 0).public());
    let query = ViewQuery { head, fuel, events_after: 0, known_final: None };
    let id = net.ledger_client().view(&query, None).await.unwrap().deposits[0].0;
    admin.mine(60).await.unwrap();
    let recover = format!("deposit --recover {id} --key funds.key {ledger}");
    assert_fails(&folder, &format!("{recover} --fee 70000"), "--fee may be at most 5000");
    assert_fails(&folder, &recover.replace("funds.key", "fuel.key"), "still guards the head");
    assert_eq!(run(&folder, &recover)["stage"], "refunded");
    let refund = net.ledger_client().entry(EntryId::of_refund(id)).await.unwrap();
    assert_eq!(refund.unwrap().entry.amount, 5000);
}

#[tokio::test]
async fn a_saved_cancellation_proves_its_payment_dead() {
    let net = Net::funded(spec(2)).await;
    let (client, own) = (net.client(member(0)).unwrap(), net.address(member(0)));
    let payment = net.prepare(member(0), Output::new(5, net.address(member(1)))).await.unwrap();
    let coins = client.entries(&own, Default::default()).await.unwrap().entries;
    let wallet = Wallet::new(client.clone(), funds_key(&net, 0).clone(), own).unwrap();
    let cancellation = wallet.cancellation(&coins).await.unwrap();
    net.save(member(1), &cancellation).await.unwrap();
    let answer = client.deliver(&encode(&payment), Instant::now() + Duration::from_secs(120)).await;
    assert_eq!(answer.unwrap(), Answer::Rejected(Rejection::Spent { by: cancellation.id() }));
    assert_eq!(net.balance(member(0)).await.unwrap(), DEPOSIT);
}
