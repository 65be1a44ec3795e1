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

#[tokio::test(flavor = "multi_thread")]
async fn a_url_that_moves_to_another_head_gets_no_rekey_and_no_deposit_there() {
    let (net, heads) = (two_heads().await, [member(0), NEXT]);
    let [old, new] =
        heads.map(|id| net.plan().member(id)).map(|it| (it.api_url(), it.token.clone()));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let moving = format!("http://{}", listener.local_addr().unwrap());
    // It moves as soon as a command has learnt the head.
    let pass_on = async move |request: axum::extract::Request| {
        let (mut parts, body) = request.into_parts();
        let (url, token) = if parts.uri.path().starts_with("/v1/manifest") { &old } else { &new };
        parts.headers.remove("authorization");
        let http = headwater_http::client_builder(url, None).unwrap().build().unwrap();
        let asked =
            http.request(parts.method, format!("{url}{}", parts.uri)).headers(parts.headers);
        let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        let reply = asked.bearer_auth(token).body(body).send().await.unwrap();
        (reply.status(), reply.headers().clone(), reply.bytes().await.unwrap())
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(pass_on)).into_future());
    let (folder, ledger) = (net.folder(member(0)), net.plan().ledger_url());
    let (from, to) = (net.address(member(0)), net.address(member(1)));
    let at = |url: &str| format!("--url {url} --token-file token");
    let (moving, first) = (at(&moving), at(&net.plan().member(member(0)).api_url()));
    // The same address has money in both.
    net.pay(NEXT, Output::new(700, from)).await.unwrap();

    let rekey = format!("rekey {from} --new-key {} --timeout 20", to.owner);
    assert_fails(&folder, &format!("{rekey} --key funds.key {moving}"), "head");
    run(&folder, &format!("{rekey} --prepare rekey.json {first}"));
    run(&folder, "sign rekey.json --key funds.key --yes");
    assert_fails(&folder, &format!("send rekey.json {moving}"), "head");

    let deposit = format!("deposit 5000 --id a --key funds.key --ledger {ledger}");
    let entry = headwater_format::Entry::new(20_000, from);
    net.ledger_admin().unwrap().faucet(&[entry]).await.unwrap();
    assert_fails(&folder, &format!("{deposit} --timeout 1 {moving}"), "still under way");
    let (url, token) = (net.plan().member(NEXT).api_url(), net.folder(NEXT).join("token"));
    let moved = format!("{deposit} --url {url} --token-file {}", token.display());
    assert_fails(&folder, &moved, "another payment");
    run(&folder, &format!("{deposit} {first}"));
    let balance = async |id| net.client(id).unwrap().balance(&from).await.unwrap().amount;
    assert_eq!([balance(member(0)).await, balance(NEXT).await], [DEPOSIT + 5000, 700]);
}
