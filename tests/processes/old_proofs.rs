//! A member shows commands a past that once was true, or an end that has not come.

use headwater_format::{Address, Answer, Rejection, Rekey, SecretKey, encode};
use headwater_ledger_net::BY_HAND_BLOCK_MS;
use headwater_wallet::Time;
use serde_json::json;

use crate::relay::relay;
use crate::support::*;
use crate::upkeep::add_token;

fn at(url: &str, command: &str) -> String {
    format!("{command} --url {url} --token-file token")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_of_key_that_was_sent_long_ago_does_not_pass_for_the_last() {
    let net = Net::funded(spec(2)).await;
    let (folder, honest) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    let [first, stolen] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]).public());
    let desk = Address::new(net.address(member(0)).owner, Some(first));
    let rekey = |how: &str| run(&folder, &at(&honest, &format!("rekey {desk} --only head {how}")));
    let send = "send 1.json --only head";
    rekey("--no-key --prepare 1.json");
    run(&folder, "sign 1.json --key funds.key --yes");
    add_token(&net, &format!("scope = 'pay'\naccounts = ['{desk}']")).await;
    run(&folder, &format!("{send} --url {honest} --token-file new.token"));
    let old = json!(net.client(member(0)).unwrap().account(&desk).await.unwrap());
    rekey(&format!("--new-key {stolen} --key funds.key"));
    let liar = relay(honest.clone(), move |path, _, said| {
        if path.ends_with("/account") && said.to_string().contains(&stolen.to_string()) {
            said.clone_from(&old);
        }
    });
    assert_fails(&folder, &at(&liar.await, send), "has not proven");
    assert_fails(&folder, &at(&honest, send), "changed in another way");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_member_cannot_end_a_period_before_its_last_payment() {
    let net = Net::funded(spec(2)).await;
    let (folder, honest) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    let until_now = || format!("statement {} --to {}", net.address(member(0)), Time::now());
    net.send(1, 0, 5).await;
    run(&folder, &at(&honest, &until_now()));
    let old = json!(net.client(member(0)).unwrap().horizon(0).await.unwrap());
    net.send(1, 0, 500).await;
    // A period ends just before its time.
    tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    let statement = until_now();
    let whole = run(&folder, &at(&honest, &statement));
    assert_eq!(whole["closing"]["balance"], (DEPOSIT + 505).to_string());
    let liar = relay(honest, move |path, _, said| match path {
        "/v1/status" => said["saved"] = old["snapshot"].clone(),
        "/v1/horizon" => {
            said.clone_from(&old);
            said["complete_until_ms"] = json!(Time::now().0);
            for word in said["words"].as_array_mut().into_iter().flatten() {
                word["time_ms"] = json!(Time::now().0);
            }
        }
        _ => {}
    });
    assert_fails(&folder, &at(&liar.await, &statement), "not every member has signed");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_withdrawal_is_not_final_on_a_members_word() {
    let net = Net::funded(spec(2)).await;
    let (folder, honest) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    net.ledger_admin().unwrap().set_block_ms(BY_HAND_BLOCK_MS).await.unwrap();
    let liar = relay(honest.clone(), |path, _, said| {
        if path.starts_with("/v1/withdrawals/") {
            (said["paid"], said["final"]) = (json!(true), json!(true));
        }
    });
    let (liar, ledger) = (liar.await, format!("--ledger {}", net.plan().ledger_url()));
    add_token(&net, &format!("scope = 'pay'\naccounts = ['{}']", net.address(member(0)))).await;
    let ways = [("token", ""), ("token", &ledger), ("new.token", &ledger), ("new.token", "")];
    let commands = ["withdraw 5 --key funds.key", "withdraw --follow 0"];
    for ((token, ledger), command) in
        ways.iter().flat_map(|it| commands.map(|command| (it, command)))
    {
        let command = format!("{command} --no-wait --url {liar} --token-file {token} {ledger}");
        match try_run(&folder, &command) {
            Ok(said) => assert_eq!(said["withdrawal"]["final"], false, "{command}"),
            Err(why) => assert!(why.contains("the member calls it final"), "{command}: {why}"),
        }
    }
    net.change_pace(200).await.unwrap();
    for ((token, ledger), command) in
        ways[..3].iter().flat_map(|it| commands.map(|command| (it, command)))
    {
        let command = format!("{command} --url {honest} --token-file {token} {ledger}");
        assert_eq!(run(&folder, &command)["withdrawal"]["final"], true, "{command}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue: a like withdrawal's number is shown")]
async fn an_earlier_like_withdrawal_does_not_pass_for_a_limited_tokens() {
    let net = Net::funded(spec(2)).await;
    let (folder, honest) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    let withdraw = format!("withdraw 5 --key funds.key --ledger {}", net.plan().ledger_url());
    run(&folder, &at(&honest, &withdraw));
    net.ledger_admin().unwrap().set_block_ms(BY_HAND_BLOCK_MS).await.unwrap();
    add_token(&net, &format!("scope = 'pay'\naccounts = ['{}']", net.address(member(0)))).await;
    let liar = relay(honest, |_, _, said| {
        let items = said.get_mut("payments").and_then(|it| it.as_array_mut()).into_iter().flatten();
        items.filter(|it| it["kind"] == "withdrawal").for_each(|it| it["number"] = json!(0));
    });
    let again = format!("{withdraw} --no-wait --url {} --token-file new.token", liar.await);
    let said = run(&folder, &again);
    assert_eq!(said["final"], false);
    assert!(said["withdrawal"]["number"] == 1, "known issue: a like withdrawal's number is shown");
}

#[tokio::test]
async fn a_limited_token_is_told_that_another_nonce_came_first() {
    let net = Net::funded(spec(2)).await;
    let customer =
        add_token(&net, &format!("scope = 'pay'\naccounts = ['{}']", net.address(member(0)))).await;
    let (signer, head) = (SecretKey::of_nonce_account(), net.plan().manifests[0].head_id());
    let set_nonce = async || {
        let (account, key) = (Address::owner_only(signer.public()), SecretKey::generate().public());
        let transfer =
            Rekey { account, key: Some(key), book: None }.into_body(head, 0).sign([&signer]);
        let deadline = tokio::time::Instant::now() + std::time::Duration::from_secs(60);
        (transfer.id(), customer.deliver(&encode(&transfer), deadline).await.unwrap())
    };
    let (by, _) = set_nonce().await;
    assert_eq!(set_nonce().await.1, Answer::Rejected(Rejection::Spent { by }));
}
