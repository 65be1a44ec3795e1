//! A token that is limited to one account learns nothing by naming others' entries.

use std::time::Duration;

use headwater_client::api::ErrorCode;
use headwater_format::*;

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
    for (inputs, amount) in [(&[mine][..], 7), (&[mine, spent], 7), (&[mine, unspent], 7)] {
        assert_eq!(offer(&spend(inputs, amount)).await, lost);
    }
    let missing = Answer::Refused(Refusal::Invalid(Invalid::InputMissing));
    for inputs in [&[spent][..], &[unspent], &[spent, mine], &[unspent, mine], &[EntryId([1; 32])]]
    {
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
