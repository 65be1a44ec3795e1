//! What was made for one head is refused by another, and not answered as if it were its own.

use std::time::Duration;

use headwater_client::api::{ErrorCode, PaymentsQuery};
use headwater_devnet::MemberId;
use headwater_format::{Output, encode};

use crate::support::*;

const NEXT: MemberId = MemberId { head: 1, member: 0 };

async fn two_heads() -> Net {
    let mut spec = spec(2);
    spec.heads.push(2);
    Net::funded(spec).await
}

#[tokio::test]
async fn another_heads_cursor_is_refused_whether_it_is_ahead_or_behind() {
    let (net, mut own) = (two_heads().await, 0);
    let page = async |at, from: Option<String>| {
        let query = PaymentsQuery { from, ..Default::default() };
        net.client(at).unwrap().payments(&net.address(member(0)), &query).await
    };
    let stored = page(member(0), None).await.unwrap().next;
    let snapshot: u64 = stored.split_once('.').unwrap().0.parse().unwrap();
    let refusal = async |from| page(NEXT, Some(from)).await.unwrap_err().code();
    assert_eq!(refusal(stored.clone()).await, Some(ErrorCode::Conflict));
    while own <= snapshot {
        own = net.pay(NEXT, Output::new(1, net.address(NEXT))).await.unwrap();
    }
    assert_eq!(refusal(stored.clone()).await, Some(ErrorCode::Conflict));
    assert!(page(member(1), Some(stored)).await.unwrap().caught_up);

    // As release 0.6.0 wrote them.
    assert_eq!(refusal(format!("{}.0", own + 1000)).await, Some(ErrorCode::Conflict));
    for from in [format!("{own}.0"), format!("{}", own + 1000)] {
        assert!(page(NEXT, Some(from)).await.unwrap().caught_up);
    }
}

#[tokio::test]
async fn a_transfer_that_names_its_head_gets_no_answer_from_another() {
    let net = two_heads().await;
    let transfer = net.prepare(member(0), Output::new(5, net.address(member(1)))).await.unwrap();
    let head = net.client(member(0)).unwrap().manifest().await.unwrap().head_id();
    let submit = async |at| {
        net.client(at).unwrap().for_head(head).submit(&encode(&transfer), Duration::ZERO).await
    };
    assert_eq!(submit(NEXT).await.unwrap_err().code(), Some(ErrorCode::Conflict));
    submit(member(0)).await.unwrap();
}

#[tokio::test]
async fn resuming_a_payment_that_the_journal_does_not_have_pays_nothing() {
    let net = Net::funded(spec(2)).await;
    let (url, payee) = (net.plan().member(member(0)).api_url(), net.address(member(1)));
    let pay = format!("pay {payee} 5 --key funds.key --url {url} --token-file token --resume");
    assert_fails(&net.folder(member(0)), &pay, "no unfinished like payment");
    assert_eq!(net.balance(member(1)).await.unwrap(), DEPOSIT);
}
