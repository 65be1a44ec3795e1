//! A member shows commands a past that once was true, or an end that has not come.

use headwater_format::{Address, Answer, EntryId, Rejection, Rekey, SecretKey, Terms, encode};
use headwater_ledger_net::{BY_HAND_BLOCK_MS, Flood};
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
    let ways = [
        ("token", ""),
        ("token", &ledger),
        ("token", "--own-member"),
        ("new.token", &ledger),
        ("new.token", ""),
        ("new.token", "--own-member"),
    ];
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
        ways[..4].iter().flat_map(|it| commands.map(|command| (it, command)))
    {
        let command = format!("{command} --url {honest} --token-file {token} {ledger}");
        assert_eq!(run(&folder, &command)["withdrawal"]["final"], true, "{command}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_earlier_like_withdrawal_does_not_pass_for_a_limited_tokens() {
    let net = Net::funded(spec(2)).await;
    let (folder, honest) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    let withdraw = format!("withdraw 5 --key funds.key --ledger {}", net.plan().ledger_url());
    run(&folder, &at(&honest, &withdraw));
    net.ledger_admin().unwrap().set_block_ms(BY_HAND_BLOCK_MS).await.unwrap();
    add_token(&net, &format!("scope = 'pay'\naccounts = ['{}']", net.address(member(0)))).await;
    let liar = relay(honest.clone(), |_, _, said| {
        let items = said.get_mut("payments").and_then(|it| it.as_array_mut()).into_iter().flatten();
        items.filter(|it| it["kind"] == "withdrawal").for_each(|it| it["number"] = json!(0));
    });
    let again = format!("{withdraw} --url {} --token-file new.token", liar.await);
    let said = run(&folder, &format!("{again} --no-wait"));
    assert_eq!([&said["final"], &said["withdrawal"]["final"]], [false; 2]);
    assert!(said["withdrawal"]["number"].is_null() && said["withdrawal"]["entry"].is_null());

    net.change_pace(200).await.unwrap();
    run(&folder, &at(&honest, &withdraw.replace("withdraw 5", "withdraw --follow 1")));
    let entry = EntryId::of_withdrawal(net.plan().manifests[0].head_id(), 2);
    assert_eq!(
        run(&folder, &again)["withdrawal"],
        json!({ "number": 2, "entry": entry, "paid": true, "final": true })
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_limited_tokens_withdrawal_is_final_while_a_list_is_unpaid() {
    let net = Net::funded(spec(2)).await;
    add_token(&net, &format!("scope = 'pay'\naccounts = ['{}']", net.address(member(0)))).await;
    let (folder, node) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    // Only disputes find room, and a settlement pays no list.
    let flood = Flood { fee: Terms::default().dispute_fee - 1, blocks: 1_000_000 };
    net.ledger_admin().unwrap().flood(flood).await.unwrap();
    let rows = format!("id,to,amount\nout-a,{0},7\nout-b,{0},8\n", net.address(member(1)));
    std::fs::write(folder.join("list.csv"), rows).unwrap();
    run(&folder, &at(&node, "withdraw --csv list.csv --key funds.key --no-wait"));
    let withdraw = format!(
        "withdraw 5 --key {0}/funds.key --token-file {0}/new.token --url {node} --ledger {1} {2}",
        folder.display(),
        net.plan().ledger_url(),
        net.naming()
    );
    let withdraw = background(&Vec::from_iter(withdraw.split(' ')), &folder.join("withdraw.log"));
    wait_for_log(&withdraw, "saved in snapshot").await;
    run(&folder, &at(&node, "close --yes"));
    wait_for_log(&withdraw, "withdrawal 1 is final").await;
    let head = net.ledger_client().head(net.plan().manifests[0].head_id()).await;
    assert_eq!(head.unwrap().unwrap().unpaid_lists, [0]);
}

#[tokio::test]
async fn a_limited_token_is_told_what_a_payment_with_an_id_needs() {
    let net = Net::funded(spec(2)).await;
    add_token(&net, &format!("scope = 'pay'\naccounts = ['{}']", net.address(member(0)))).await;
    let (to, node) = (net.address(member(1)), net.plan().member(member(0)).api_url());
    let pay = format!("pay {to} 5 --id rent --key funds.key --url {node} --token-file new.token");
    let why = try_run(&net.folder(member(0)), &pay).unwrap_err();
    assert!(why.contains("no `accounts`") && !why.contains("the same command again"), "{why}");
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
