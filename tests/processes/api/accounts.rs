//! An account's record through a node: its proof, and what a `Rekey` does to keys and tokens.

use std::time::Duration;

use headwater_client::Client;
use headwater_client::api::{Condition, ErrorCode, LinksQuery};
use headwater_client::wallet::{Wallet, WalletError};
use headwater_format::*;
use serde_json::{Value, json};

use super::openapi::Checker;
use super::{Shell, funds_key, spend};
use crate::support::*;
use crate::upkeep::add_token;

const BAD_WITNESS: Answer = Answer::Refused(Refusal::Invalid(Invalid::BadWitness));

pub fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

/// An account of member 0's, with the key of that seed.
pub fn account(net: &Net, seed: u8) -> Address {
    Address::new(net.address(member(0)).owner, Some(key(seed).public()))
}

pub fn manifest(net: &Net) -> &Manifest {
    &net.plan().manifests[0]
}

/// Member 1 pays it.
pub async fn fund(net: &Net, amount: u64, to: Address) -> EntryId {
    let payment = net.prepare(member(1), Output::new(amount, to)).await.unwrap();
    net.save(member(1), &payment).await.unwrap();
    EntryId::of_output(payment.id(), 0)
}

pub async fn offer(client: &Client, transfer: &Transfer) -> Result<Answer, Option<ErrorCode>> {
    client.submit(&encode(transfer), Duration::from_secs(60)).await.map_err(|error| error.code())
}

pub async fn proven(net: &Net, client: &Client, address: Address) -> Option<Account> {
    client.account(&address).await.unwrap().verify(manifest(net), &address, None).unwrap().1
}

pub fn rekey(net: &Net, account: Address, seed: u8, rekeys: u32) -> Transfer {
    let rekey = Rekey { account, key: Some(key(seed).public()), book: None };
    rekey.into_body(manifest(net).head_id(), rekeys).sign([funds_key(net, 0)])
}

#[tokio::test]
async fn every_member_proves_a_record_or_that_there_is_none() {
    let net = Net::funded(spec(2)).await;
    let (desk, other) = (account(&net, 1), account(&net, 9));
    let clients = [0, 1].map(|index| net.client(member(index)).unwrap());
    assert_eq!(proven(&net, &clients[1], desk).await, None);

    // By hand, and with an address as it is handed out.
    let (change, checker) = (rekey(&net, desk, 2, 0), Checker::new(&net));
    let mut named = json!(change);
    named["body"]["operation"]["rekey"]["account"] = json!(desk.named(manifest(&net).head_id()));
    let answer = checker.call("/v1/transfers", "/v1/transfers?wait_ms=60000", &named).await;
    assert_eq!((text(&answer["outcome"]), &answer["id"]), ("saved", &json!(change.id())));
    let record = Account { key: Some(key(2).public()), rekeys: 1, ..Account::initial(&desk) };
    for client in &clients {
        assert_eq!(proven(&net, client, desk).await, Some(record));
        assert_eq!(proven(&net, client, desk.sub_account(7)).await, Some(record));
        assert_eq!(proven(&net, client, other).await, None);
    }
    for address in [desk, other] {
        let path = format!("/v1/addresses/{address}/account");
        checker.call("/v1/addresses/{address}/account", &path, &Value::Null).await;
    }
    let saved = clients[1].receipt(change.id()).await.unwrap().verify(manifest(&net), None);
    assert_eq!(json!(saved.unwrap()), answer["snapshot"]);
    let lost = Answer::Rejected(Rejection::Spent { by: change.id() });
    assert_eq!(offer(&clients[1], &rekey(&net, desk, 3, 0)).await, Ok(lost));

    let honest = clients[1].account(&desk).await.unwrap();
    let verdict = |lie: fn(&mut AccountReceipt), address| {
        let mut receipt = honest.clone();
        lie(&mut receipt);
        receipt.verify(manifest(&net), &address, None).unwrap_err()
    };
    assert_eq!(verdict(|_| {}, other), BadAccountProof.into());
    assert_eq!(verdict(|it| it.account.record = None, desk), BadAccountProof.into());
    // A certificate alone may have been hidden from the others.
    assert_eq!(verdict(|it| it.holds.clear(), desk), BadReceipt::NeedsSettlement);
    assert_eq!(verdict(|it| _ = it.holds.pop(), desk), BadReceipt::Holds);
}

#[tokio::test]
async fn a_limited_token_follows_its_accounts_key() {
    let net = Net::funded(spec(2)).await;
    let (desk, other, payee) = (account(&net, 1), account(&net, 9), net.address(member(1)));
    let customer = add_token(&net, &format!("scope = 'pay'\naccounts = ['{desk}']")).await;
    let (coin, subs) = (fund(&net, 50, desk).await, fund(&net, 50, desk.sub_account(7)).await);
    let foreign = fund(&net, 50, other).await;
    let by = async |seed, input| offer(&customer, &spend(input, 50, payee, &key(seed))).await;
    let forbidden = Err(Some(ErrorCode::Forbidden));
    assert_eq!(by(2, coin).await, forbidden);

    assert_eq!(offer(&customer, &rekey(&net, other, 2, 0)).await, forbidden);
    let (first, second) = (rekey(&net, desk, 3, 0), rekey(&net, desk, 2, 1));
    for change in [&first, &second] {
        assert!(matches!(offer(&customer, change).await, Ok(Answer::Saved { .. })));
        assert_eq!(customer.receipt(change.id()).await.unwrap().id, change.id());
    }
    assert_eq!((by(1, coin).await, by(3, coin).await), (Ok(BAD_WITNESS), forbidden));
    let by_owner = spend(coin, 50, payee, funds_key(&net, 0));
    assert_eq!(offer(&customer, &by_owner).await, forbidden);
    for input in [coin, subs] {
        assert!(matches!(by(2, input).await, Ok(Answer::Saved { .. })));
    }

    // The same key can spend elsewhere, but not through this token.
    let others = rekey(&net, other, 2, 0);
    net.save(member(0), &others).await.unwrap();
    let missing = Ok(Answer::Refused(Refusal::Invalid(Invalid::InputMissing)));
    assert_eq!((by(2, foreign).await, by(2, others.body.inputs[0]).await), (missing, missing));
    assert_eq!(customer.receipt(others.id()).await.unwrap_err().code(), Some(ErrorCode::Forbidden));
    assert_eq!(customer.account(&other).await.unwrap_err().code(), Some(ErrorCode::Forbidden));
    assert_eq!(proven(&net, &customer, desk).await.unwrap().rekeys, 2);
}

#[tokio::test]
async fn a_limited_token_with_a_new_key_gets_its_answers_in_a_stall() {
    let net = Net::funded(spec(2)).await;
    let (desk, payee) = (account(&net, 1), net.address(member(1)));
    let customer = add_token(&net, &format!("scope = 'pay'\naccounts = ['{desk}']")).await;
    let coins = [fund(&net, 50, desk).await, fund(&net, 50, desk).await];
    let [early, late] = coins.map(|coin| spend(coin, 50, payee, &key(2)));
    net.save(member(0), &rekey(&net, desk, 2, 0)).await.unwrap();
    assert!(matches!(offer(&customer, &early).await, Ok(Answer::Saved { .. })));

    net.member(member(1)).kill();
    let answer = customer.submit(&encode(&late), Duration::from_secs(5)).await.unwrap();
    assert!(matches!(answer, Answer::Pending | Answer::Refused(Refusal::Stalled)), "{answer:?}");
}

#[tokio::test]
async fn a_limited_token_submits_the_owners_signature_only_while_the_account_has_no_key() {
    let net = Net::funded(spec(2)).await;
    let (desk, payee) = (account(&net, 1), net.address(member(1)));
    let customer = add_token(&net, &format!("scope = 'pay'\naccounts = ['{desk}']")).await;
    let coins = [fund(&net, 50, desk).await, fund(&net, 50, desk).await];
    let [early, late] = coins.map(|coin| spend(coin, 50, payee, funds_key(&net, 0)));
    let keyless = Rekey { account: desk, key: None, book: None };
    let keyless = keyless.into_body(manifest(&net).head_id(), 0).sign([funds_key(&net, 0)]);
    net.save(member(0), &keyless).await.unwrap();
    assert!(matches!(offer(&customer, &early).await, Ok(Answer::Saved { .. })));
    net.save(member(0), &rekey(&net, desk, 2, 1)).await.unwrap();
    assert_eq!(offer(&customer, &late).await, Err(Some(ErrorCode::Forbidden)));
}

#[tokio::test]
async fn a_limited_token_submits_no_link_of_the_owners_but_the_one_before_a_change_of_book() {
    let net = Net::funded(spec(2)).await;
    let (desk, head) = (account(&net, 1), manifest(&net).head_id());
    let customer = add_token(&net, &format!("scope = 'pay'\naccounts = ['{desk}']")).await;
    let noted = Link::new(desk, desk, vec![1]).into_body(head, <_>::default(), vec![], vec![]);
    let by_owner = async |body: Body| offer(&customer, &body.sign([funds_key(&net, 0)])).await;
    for body in [noted, Link::empty_first(head, account(&net, 2))] {
        assert_eq!(by_owner(body).await, Err(Some(ErrorCode::Forbidden)));
    }
    assert!(matches!(by_owner(Link::empty_first(head, desk)).await, Ok(Answer::Saved { .. })));
}

#[tokio::test]
async fn wallets_statements_and_archives_go_on_across_a_rekey() {
    let net = Net::funded(spec(2)).await;
    let (desk, payee, shell) = (account(&net, 1), net.address(member(1)), Shell::at(&net, 0));
    let open = |seed| Wallet::open(net.client(member(0)).unwrap(), key(seed), desk);
    let pay = async |seed, amount| {
        let deadline = tokio::time::Instant::now() + Duration::from_secs(120);
        let wallet = open(seed).await.unwrap();
        let payment = wallet.prepare(vec![Output::new(amount, payee)], deadline).await.unwrap();
        net.save(member(0), &payment).await.unwrap();
    };
    fund(&net, 50, desk).await;
    pay(1, 5).await;
    assert!(matches!(open(2).await, Err(WalletError::WrongKey(_))));
    net.save(member(0), &rekey(&net, desk, 2, 0)).await.unwrap();
    assert!(matches!(open(1).await, Err(WalletError::WrongKey(_))));
    pay(2, 7).await;
    let link = Link::new(desk, desk, vec![1]);
    let link = link.into_body(manifest(&net).head_id(), TransferId::default(), vec![], vec![]);
    net.save(member(0), &link.sign([&key(2)])).await.unwrap();

    run(&shell.folder, &format!("archive save books {}", shell.node));
    let verified = run(&shell.folder, "archive verify books --manifest manifest.json");
    assert_eq!(verified["replayed"], true);
    for source in [&shell.node[..], "--archive books"] {
        let statement = run(&shell.folder, &format!("statement {desk} {source}"));
        let lines = statement["movements"].as_array().unwrap().iter();
        assert!(lines.map(|it| text(&it["amount"])).eq(["50", "-5", "-7"]), "{statement}");
    }
}

#[tokio::test]
async fn after_a_settlement_the_record_is_that_of_the_settled_snapshot() {
    let net = Net::funded(spec(2)).await;
    let (desk, head) = (account(&net, 1), manifest(&net).head_id());
    net.save(member(0), &rekey(&net, desk, 2, 0)).await.unwrap();
    net.member(member(1)).kill();
    let client = net.client(member(0)).unwrap();
    client.close(head).await.unwrap();
    for _start in 0..2 {
        net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
        let settled = net.ledger_client().settled_header(head).await.unwrap().unwrap();
        let receipt = client.account(&desk).await.unwrap();
        let (snapshot, record) = receipt.verify(manifest(&net), &desk, Some(&settled)).unwrap();
        assert_eq!((snapshot, record.unwrap().rekeys), (settled.number, 1));
        assert!(client.links(&desk, &LinksQuery::default()).await.unwrap().caught_up);
        net.member(member(0)).kill();
        net.member(member(0)).start().unwrap();
    }
}
