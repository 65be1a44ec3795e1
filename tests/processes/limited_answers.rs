//! A limited token spends only where it may, and no way of asking shows it more.

use std::time::Duration;

use headwater_client::Client;
use headwater_client::api::{Condition, ErrorCode, PageQuery};
use headwater_format::*;

use crate::support::*;
use crate::upkeep::add_token;

const MISSING: Answer = Answer::Refused(Refusal::Invalid(Invalid::InputMissing));

async fn customer_of(net: &Net, address: Address) -> Client {
    add_token(net, &format!("scope = 'pay'\naccounts = ['{address}']")).await
}

/// Returns a new entry of 50 at `to`, and the one that the firm spent for it.
async fn give(net: &Net, to: Address) -> (EntryId, EntryId) {
    let transfer = net.prepare(member(0), Output::new(50, to)).await.unwrap();
    net.save(member(0), &transfer).await.unwrap();
    (EntryId::of_output(transfer.id(), 0), transfer.body.inputs[0])
}

async fn offer(client: &Client, transfer: &Transfer) -> Answer {
    client.submit(&encode(transfer), Duration::from_secs(60)).await.unwrap()
}

#[tokio::test]
async fn a_limited_token_spends_at_no_other_address_of_its_key() {
    let net = Net::funded(spec(2)).await;
    let (key, other) = (SecretKey::from_seed([9; 32]), SecretKey::from_seed([8; 32]).public());
    let own = Address::owner_only(key.public());
    let as_owner = Address::new(key.public(), Some(other));
    let as_account = Address::new(other, Some(key.public()));
    let (customer, firm) = (customer_of(&net, own).await, net.client(member(0)).unwrap());
    let spend = |entry, to| Body::new(vec![entry], vec![Output::new(50, to)]).sign([&key]);
    for unlisted in [as_owner, as_account] {
        let theft = spend(give(&net, unlisted).await.0, own);
        assert_eq!(offer(&customer, &theft).await, MISSING);
        assert!(matches!(offer(&firm, &theft).await, Answer::Saved { .. }), "it is valid");
    }

    // In a stall the inputs are in no state yet.
    let first = spend(give(&net, own).await.0, own);
    let second = spend(EntryId::of_output(first.id(), 0), as_owner);
    let third = spend(EntryId::of_output(second.id(), 0), own);
    net.member(member(1)).kill();
    for chained in [&first, &second] {
        let wait = Duration::from_secs(1);
        while customer.submit(&encode(chained), wait).await.unwrap() != Answer::Pending {}
    }
    assert!(matches!(offer(&customer, &third).await, Answer::Refused(_)));
    net.member(member(1)).start().unwrap();
    net.save(member(0), &second).await.unwrap();
    assert_eq!(firm.balance(&as_owner).await.unwrap().amount, 50);
}

#[tokio::test]
async fn a_strangers_entry_gets_the_answer_of_a_missing_one_however_it_is_named() {
    let net = Net::funded(spec(2)).await;
    let (key, stranger) = (SecretKey::from_seed([9; 32]), SecretKey::from_seed([8; 32]));
    let own = Address::owner_only(key.public());
    let customer = customer_of(&net, own).await;
    let (unspent, spent) = give(&net, Address::owner_only(stranger.public())).await;
    let assert_alike = async |when: &str| {
        for (more_inputs, is_forged) in [(0, false), (0, true), (60, false), (60, true)] {
            let mut answers = Vec::new();
            for entry in [EntryId([0; 32]), unspent, spent] {
                let more = (1..=more_inputs).map(|byte| EntryId([byte; 32]));
                let inputs = [entry].into_iter().chain(more).collect();
                let mut probe = Body::new(inputs, vec![Output::new(50, own)]).sign([&key]);
                probe.witnesses[0].signature.0[40] ^= u8::from(is_forged);
                answers.push(offer(&customer, &probe).await);
            }
            let case = format!("{when}, {more_inputs} more inputs, forged: {is_forged}");
            assert_eq!(answers, [answers[0]; 3], "{case}");
        }
    };
    assert_alike("open").await;
    net.member(member(1)).kill();
    assert_alike("with a peer away").await;
    net.member(member(1)).start().unwrap();
    let head = customer.manifest().await.unwrap().head_id();
    net.client(member(0)).unwrap().close(head).await.unwrap();
    net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
    assert_alike("settled").await;
}

#[tokio::test]
async fn a_limited_tokens_list_of_entries_does_not_count_others() {
    let net = Net::funded(spec(2)).await;
    let own = Address::owner_only(SecretKey::from_seed([9; 32]).public());
    let (customer, firm) = (customer_of(&net, own).await, net.client(member(0)).unwrap());
    let entries = [give(&net, own).await.0, give(&net, own).await.0];
    let page = async |client: &Client, after| {
        client.entries(&own, PageQuery { after, limit: Some(1) }).await
    };
    let plain = page(&firm, None).await.unwrap().next;
    let sealed = page(&customer, None).await.unwrap().next;
    assert_ne!(sealed, plain);
    for guess in [plain, sealed.map(|it| it + 1)] {
        assert_eq!(page(&customer, guess).await.unwrap_err().code(), Some(ErrorCode::BadRequest));
    }
    net.member(member(0)).kill();
    net.member(member(0)).start().unwrap();
    net.wait_until_all_saving().await.unwrap();
    assert_eq!(page(&customer, sealed).await.unwrap().entries[0].id, entries[1]);
}
