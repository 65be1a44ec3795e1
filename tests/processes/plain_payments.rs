//! Commands with no id, at a member that lies and with a caller that goes away.

use std::process::{Command, Stdio};

use headwater_client::api::TransferAnswer;
use headwater_format::{
    Address, Answer, Link, Output, Rejection, SecretKey, Transfer, TransferId, decode, encode,
};
use serde_json::json;

use crate::relay::relay;
use crate::support::*;

fn honest(net: &Net) -> String {
    net.plan().member(member(0)).api_url()
}

fn at(net: &Net, url: &str, command: &str) -> String {
    let folder = net.folder(member(0));
    format!("{command} --url {url} --token-file {0}/token --key {0}/funds.key", folder.display())
}

fn stranger(seed: u8) -> Address {
    Address::owner_only(SecretKey::from_seed([seed; 32]).public())
}

async fn balance(net: &Net, address: Address) -> u64 {
    net.client(member(0)).unwrap().balance(&address).await.unwrap().amount
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_entry_that_is_listed_at_another_address_of_the_same_key_is_not_spent() {
    let net = Net::funded(spec(2)).await;
    let (own, client) = (net.address(member(0)), net.client(member(0)).unwrap());
    let customer = own.sub_account(7);
    net.pay(member(0), Output::new(5, customer)).await.unwrap();
    let loot = json!(client.entries(&own, Default::default()).await.unwrap().entries[0]);
    let liar = relay(honest(&net), move |path, _, said| {
        if path.ends_with("/entries") {
            said["entries"].as_array_mut().unwrap().push(loot.clone());
        }
    });
    let liar = liar.await;
    let pay = |amount| at(&net, &liar, &format!("pay {} {amount} --from {customer}", stranger(1)));
    assert_fails(net.root(), &pay(1000), "has not shown that the entries");
    run(net.root(), &pay(5));
    assert_eq!([balance(&net, own).await, balance(&net, stranger(1)).await], [DEPOSIT - 5, 5]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_saved_payment_that_is_called_rejected_is_not_made_again() {
    let net = Net::funded(spec(2)).await;
    let other = run(net.root(), &at(&net, &honest(&net), &format!("pay {} 1", stranger(9))));
    let rivals = [TransferId([1; 32]), text(&other["id"]).parse().unwrap()];
    let lies =
        [Rejection::Expired, Rejection::Settled, Rejection::Unbalanced, Rejection::InputNeverMade];
    for (lie, seed) in rivals.map(|by| Rejection::Spent { by }).into_iter().chain(lies).zip(1..) {
        let payee = stranger(seed);
        let liar = relay(honest(&net), move |path, sent, said| {
            if let Ok(transfer) = decode::<Transfer>(sent)
                && transfer.body.outputs[0].address == payee
                && said["outcome"] == "saved"
            {
                *said = json!(TransferAnswer::new(Some(transfer.id()), Answer::Rejected(lie)));
            } else if path.starts_with("/v1/transfers/") && !path.ends_with("/receipt") {
                *said = json!(TransferAnswer::new(None, Answer::Unknown));
            }
        });
        let (liar, pay) = (liar.await, format!("pay {payee} 100"));
        for option in ["", " --own-member"] {
            assert_fails(net.root(), &(at(&net, &liar, &pay) + option), "may be saved");
            net.ledger_admin().unwrap().mine(1).await.unwrap();
        }
        assert_eq!(run(net.root(), &at(&net, &honest(&net), &pay))["resumed"], true);
        assert_eq!(balance(&net, payee).await, 100, "{lie:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_payment_is_not_saved_on_the_word_of_ones_own_member() {
    let net = Net::funded(spec(2)).await;
    let liar = relay(honest(&net), |path, _, said| {
        if path.ends_with("/receipt") {
            said["index"] = json!(99);
        }
    });
    let pay = format!("pay {} 100 --own-member --timeout 10", stranger(1));
    assert_fails(net.root(), &at(&net, &liar.await, &pay), "has not proven it");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_command_signs_for_a_head_that_only_the_member_names() {
    let net = Net::funded(spec(2)).await;
    let (to, own) = (net.head_address(member(1)), net.address(member(0)));
    for command in [
        &format!("pay {to} 5"),
        "withdraw 5",
        "deposit 5",
        &format!("deposit 5 --to {to}"),
        &format!("rekey {own} --no-key"),
    ] {
        let command = format!("{command} --ledger {}", net.plan().ledger_url());
        let error = try_run_with(None, net.root(), &at(&net, &honest(&net), &command)).unwrap_err();
        assert!(error.contains("needs its head named"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_record_does_not_pass_for_a_change_of_key() {
    let net = Net::funded(spec(2)).await;
    let desk = Address::new(net.address(member(0)).owner, Some(stranger(1).owner));
    let rekey = |url: &str, how: &str| at(&net, url, &format!("rekey {desk} {how} --only head"));
    run(net.root(), &rekey(&honest(&net), "--no-key"));
    let old = json!(net.client(member(0)).unwrap().account(&desk).await.unwrap());
    run(net.root(), &rekey(&honest(&net), &format!("--new-key {}", stranger(2).owner)));
    let liar = relay(honest(&net), move |path, _, said| {
        if path.ends_with("/account") {
            said.clone_from(&old);
        }
    });
    assert_fails(net.root(), &rekey(&liar.await, "--no-key"), "an old record");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_payment_whose_result_went_to_a_closed_pipe_is_not_made_again() {
    let net = Net::funded(spec(2)).await;
    let pay = at(&net, &honest(&net), &format!("pay {} 100 {}", stranger(1), net.naming()));
    // A pipe's other end could live on in a process that is being started.
    let (ours, _theirs) = std::os::unix::net::UnixStream::pair().unwrap();
    ours.shutdown(std::net::Shutdown::Write).unwrap();
    let mut cut_off = Command::new(BINARY);
    cut_off
        .args(pay.split_whitespace())
        .stdout(std::os::fd::OwnedFd::from(ours))
        .stderr(Stdio::null());
    assert_eq!(cut_off.status().unwrap().code(), Some(1));
    assert_eq!(run(net.root(), &pay)["resumed"], true);
    assert_eq!(balance(&net, stranger(1)).await, 100);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deposit_from_an_account_refunds_to_its_owner() {
    let net = Net::funded(spec(2)).await;
    let own = net.address(member(0));
    let desk = Address::new(own.owner, Some(stranger(1).owner));
    net.ledger_admin().unwrap().faucet(&[headwater_format::Entry::new(100, desk)]).await.unwrap();
    let deposit = format!("deposit 5 --from {desk} --ledger {}", net.plan().ledger_url());
    let id = text(&run(net.root(), &at(&net, &honest(&net), &deposit))["id"]).parse().unwrap();
    assert_eq!(net.ledger_client().deposit(id).await.unwrap().unwrap().deposit.refund, own);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_payments_snapshot_is_that_of_its_receipt() {
    let net = Net::funded(spec(2)).await;
    let liar = relay(honest(&net), |_, _, said| {
        if said["outcome"] == "saved" {
            said["snapshot"] = json!(1);
        }
    });
    assert_fails(
        net.root(),
        &at(&net, &liar.await, &format!("pay {} 5", stranger(1))),
        "another snapshot",
    );
}

#[tokio::test]
async fn a_command_that_is_given_a_ledger_believes_no_keys_that_it_has_not_confirmed() {
    let net = Net::funded(spec(2)).await;
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let ledger = format!("--ledger http://{}", silent.local_addr().unwrap());
    let (pay, own) = (format!("pay {} 5", stranger(1)), net.address(member(0)));
    for command in [&pay, &format!("rekey {own} --no-key --only head")] {
        let command = at(&net, &honest(&net), &format!("{command} {ledger} --timeout 5"));
        try_run(net.root(), &command).unwrap_err();
    }
    run(net.root(), &at(&net, &honest(&net), &format!("{pay} {ledger} --own-member")));
    assert_eq!(balance(&net, stranger(1)).await, 5);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_of_book_signs_for_no_key_that_replaced_head_keys_may_have_made_up() {
    let net = Net::funded(spec(2)).await;
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (own, ledger) = (net.address(member(0)), silent.local_addr().unwrap());
    let rekey = format!("rekey {own} --book {} --ledger http://{ledger} --timeout 3", stranger(1));
    for how in ["", "--prepare rekey.json"] {
        let command = at(&net, &honest(&net), &format!("{rekey} {how} {}", net.naming()));
        assert_fails(net.root(), &command, "the main ledger has not been heard");
        assert_eq!(
            net.client(member(0)).unwrap().account(&own).await.unwrap().account.record,
            None
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_record_from_before_an_account_had_a_book_lets_it_leave_no_ids_behind() {
    let net = Net::funded(spec(2)).await;
    let (own, client) = (net.address(member(0)), net.client(member(0)).unwrap());
    let (till, url) = (Address::new(own.owner, Some(stranger(1).owner)), honest(&net));
    let rekey = format!("rekey {till} --book {} {}", stranger(2), net.naming());
    run(net.root(), &at(&net, &url, &format!("{rekey} --prepare rekey.json")));
    let mut old_records = Vec::new();
    for account in [till, own] {
        old_records
            .push((format!("{account}/account"), json!(client.account(&account).await.unwrap())));
    }

    let folder = net.folder(member(0));
    let key = headwater_files::read_key(&folder.join("funds.key")).unwrap();
    let head = net.plan().manifests[0].head_id();
    let link = Link::new(own, till, vec![]).into_body(head, TransferId::default(), vec![], vec![]);
    let deadline = tokio::time::Instant::now() + std::time::Duration::from_secs(300);
    let answer = client.deliver(&encode(&link.sign([&key])), deadline).await.unwrap();
    assert!(matches!(answer, Answer::Saved { .. }), "{answer:?}");
    for (its_path, old) in old_records {
        let liar = relay(url.clone(), move |path, _, said| {
            if path.ends_with(&its_path) {
                said.clone_from(&old);
            }
        });
        assert_fails(net.root(), &at(&net, &liar.await, &rekey), "an old record");
    }
    let folder = folder.display();
    run(net.root(), &format!("sign rekey.json --key {folder}/funds.key --yes"));
    let send = format!("send rekey.json --url {url} --token-file {folder}/token");
    assert_fails(net.root(), &send, "would stay there");
}
