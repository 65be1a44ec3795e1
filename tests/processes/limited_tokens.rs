//! A token that is limited to one account learns nothing by naming others' entries.

use std::time::Duration;

use headwater_client::api::{ErrorCode, HeadMark, PaymentsQuery};
use headwater_client::{Client, Error, wallet::Wallet};
use headwater_format::*;
use tokio::time::Instant;

use crate::api::funds_key;
use crate::support::*;
use crate::upkeep::add_token;

#[tokio::test]
async fn others_entries_and_receipts_do_not_exist_for_a_limited_token() {
    let net = Net::funded(spec(2)).await;
    let (key, firm) = (SecretKey::from_seed([9; 32]), net.client(member(0)).unwrap());
    let (own, stranger) = (Address::owner_only(key.public()), net.address(member(1)));
    let customer = add_token(&net, &format!("scope = 'pay'\naccounts = ['{own}']")).await;
    let pay = async |to| {
        let transfer = net.prepare(member(0), Output::new(50, to)).await.unwrap();
        net.save(member(0), &transfer).await.unwrap();
        transfer.id()
    };
    let (refund, wage) = (pay(own).await, pay(stranger).await);
    let mine = EntryId::of_output(refund, 0);
    let (spent, unspent) = (EntryId::of_output(refund, 1), EntryId::of_output(wage, 0));
    let spend = |inputs: &[EntryId], amount| {
        Body::new(inputs.into(), vec![Output::new(amount, stranger)]).sign([&key])
    };
    let offer = async |transfer: &Transfer| {
        customer.submit(&encode(transfer), Duration::from_secs(60)).await.unwrap()
    };

    assert_eq!(offer(&spend(&[mine], 49)).await, Answer::Rejected(Rejection::Unbalanced));
    let purchase = spend(&[mine], 50);
    assert!(matches!(offer(&purchase).await, Answer::Saved { .. }));
    let lost = Answer::Rejected(Rejection::Spent { by: purchase.id() });
    let never = EntryId([1; 32]);
    for other in [never, spent, unspent] {
        for inputs in [&[mine][..], &[mine, other], &[other, mine]] {
            assert_eq!(offer(&spend(inputs, 7)).await, lost, "{inputs:?}");
        }
    }
    let missing = Answer::Refused(Refusal::Invalid(Invalid::InputMissing));
    for inputs in [&[spent][..], &[unspent], &[spent, unspent], &[unspent, spent], &[never]] {
        for amount in [49, 50] {
            let transfer = spend(inputs, amount);
            assert_eq!(offer(&transfer).await, missing, "{inputs:?} for {amount}");
            assert_eq!(customer.lookup(transfer.id()).await.unwrap(), Answer::Unknown);
        }
    }
    let told = firm.submit(&encode(&spend(&[spent], 50)), Duration::from_secs(60)).await;
    assert_eq!(told.unwrap(), Answer::Rejected(Rejection::Spent { by: wage }));

    for id in [refund, purchase.id()] {
        assert_eq!(customer.receipt(id).await.unwrap().id, id);
    }
    assert_eq!(customer.receipt(wage).await.unwrap_err().code(), Some(ErrorCode::Forbidden));
}

#[tokio::test]
async fn a_limited_tokens_cursors_count_only_its_own_payments() {
    let net = Net::funded(spec(2)).await;
    let (own, stranger) =
        (Address::owner_only(SecretKey::from_seed([9; 32]).public()), net.address(member(1)));
    let customer = add_token(&net, &format!("scope = 'read'\naccounts = ['{own}']")).await;
    let firm = net.client(member(0)).unwrap();
    let wallet = Wallet::new(firm.clone(), funds_key(&net, 0).clone(), net.address(member(0)));
    let outputs = [(1, stranger), (2, own), (3, stranger), (4, own), (5, own)];
    let outputs = outputs.map(|(amount, to)| Output::new(amount, to)).to_vec();
    let deadline = Instant::now() + Duration::from_secs(120);
    let transfer = wallet.unwrap().prepare(outputs.clone(), deadline).await.unwrap();
    assert_eq!(transfer.body.outputs.len(), outputs.len(), "a receipt would show the change");
    let snapshot = net.save(member(0), &transfer).await.unwrap();
    let page = async |client: &Client, from: &str, limit| {
        let query = PaymentsQuery { from: Some(from.into()), limit, ..Default::default() };
        client.payments(&own, &query).await
    };
    let amounts = async |client, from: &str| -> Vec<u64> {
        page(client, from, None).await.unwrap().payments.iter().map(|it| it.amount).collect()
    };

    let mark = HeadMark::of(firm.manifest().await.unwrap().head_id());
    let mut from = "1".to_owned();
    for (count, amount) in [(1, 2), (2, 4), (3, 5)] {
        let found = page(&customer, &from, Some(1)).await.unwrap();
        let cursor = format!("{snapshot}.n{}", mark.put_on(count as u64));
        assert_eq!((found.payments[0].amount, &found.payments[0].cursor), (amount, &cursor));
        assert_eq!(amounts(&firm, &cursor).await, [2, 4, 5][count..]);
        from = found.next;
    }
    assert!(amounts(&customer, &from).await.is_empty());

    // A right guess at a position gets the same answer as a wrong one, also after a restart.
    let stored = page(&firm, "1", None).await.unwrap().payments.remove(0).cursor;
    let restart = async || {
        net.member(member(0)).kill();
        net.member(member(0)).start().unwrap();
        net.wait_until_all_saving().await.unwrap();
    };
    restart().await;
    let refusal = async |from| page(&customer, from, None).await.unwrap_err().to_string();
    let wrong = format!("{snapshot}.999");
    assert_eq!(refusal(&stored).await, refusal(&wrong).await);
    let Err(Error::Api(refusal)) = page(&customer, &stored, None).await else { panic!() };
    assert_eq!(amounts(&customer, &refusal.resume_from.unwrap()).await, [2, 4, 5]);

    // What it stored under an earlier release still works, but no position beside that.
    let (_, position) = stored.split_once('.').unwrap();
    let stored = format!("{snapshot}.{}", HeadMark::take_off(position.parse().unwrap()).1);
    std::fs::remove_file(net.data_folder(member(0)).join("upgraded-at")).unwrap();
    restart().await;
    assert_eq!(amounts(&customer, &stored).await, [4, 5]);
    let guess = page(&customer, &wrong, None).await;
    assert_eq!(guess.unwrap_err().code(), Some(ErrorCode::BadRequest));
}

#[tokio::test]
async fn history_that_is_gone_does_not_show_whether_a_strangers_entry_is_spent() {
    let mut spec = spec(2);
    spec.terms.checkpoint_transfers = 1;
    let net = Net::funded(spec).await;
    let (key, stranger) = (SecretKey::from_seed([9; 32]), SecretKey::from_seed([8; 32]));
    let own = Address::owner_only(key.public());
    let wage = Output::new(50, Address::owner_only(stranger.public()));
    let wage = net.prepare(member(0), wage).await.unwrap();
    net.save(member(0), &wage).await.unwrap();
    lose_history(&net).await;
    let customer = add_token(&net, &format!("scope = 'pay'\naccounts = ['{own}']")).await;
    for input in [wage.body.inputs[0], EntryId::of_output(wage.id(), 0), EntryId([1; 32])] {
        let probe = Body::new(vec![input], vec![Output::new(50, own)]).sign([&key]);
        let answer = customer.submit(&encode(&probe), Duration::from_secs(60)).await;
        assert_eq!(answer.unwrap(), Answer::Forgotten);
        assert_eq!(customer.lookup(probe.id()).await.unwrap(), Answer::Forgotten);
    }
}
