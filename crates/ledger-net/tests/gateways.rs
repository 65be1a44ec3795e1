//! A name with several gateways, of which one works.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::http::StatusCode;
use headwater_format::{Body, Entry, HeadId, Transfer, ViewQuery};
use headwater_http::Endpoints;
use headwater_ledger::testkit::{self, LEDGER_ID};
use headwater_ledger_net::*;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::sync::watch;

const FAILURES: [Option<(u16, &str)>; 7] = [
    Some((502, "")),
    Some((429, "")),
    Some((400, r#"{"error":"Bad Request"}"#)),
    Some((200, "<p>Back soon</p>")),
    Some((404, r#"{"error":"Not Found"}"#)),
    Some((302, "")),
    None,
];
const LEAST: Stamp = Stamp { ledger: LEDGER_ID, final_height: 0 };

struct Running {
    address: SocketAddr,
    admin: LedgerAdmin,
    _folder: TempDir,
}

async fn ledger() -> Running {
    let folder = TempDir::new().unwrap();
    let mut options = ServerOptions::new(folder.path());
    (options.id, options.config.block_ms) = (Some(LEDGER_ID), 200);
    let server = LedgerServer::bind(options).await.unwrap();
    let admin = LedgerClient::new(&server.url(), None).unwrap().admin(server.admin_token().clone());
    let address = server.url().replace("http://", "").parse().unwrap();
    tokio::spawn(server.run(std::future::pending()));
    Running { address, admin, _folder: folder }
}

/// It keeps its connections open. With no `failure` it never answers.
async fn failing_gateway(failure: Option<(u16, &'static str)>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let reply = move || async move {
        let Some((status, text)) = failure else { return std::future::pending().await };
        (StatusCode::from_u16(status).unwrap(), text)
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(reply)).into_future());
    address
}

/// Its name server turns the order round at each look-up.
fn client_of(listed: &Arc<Mutex<Vec<SocketAddr>>>) -> LedgerClient {
    let listed = listed.clone();
    let resolve = move |_: &str| {
        let found = listed.lock().clone();
        listed.lock().rotate_left(1);
        Ok(found)
    };
    LedgerClient::at(Endpoints::with_resolver("http://localhost", None, resolve).unwrap()).unwrap()
}

async fn payment(ledger: &Running) -> Transfer {
    let payer = testkit::key("payer", 0);
    let grant = Entry::new(1, testkit::address(&payer));
    let inputs = ledger.admin.faucet(&[grant]).await.unwrap();
    Body { fee: 1, ..Body::new(inputs, Vec::new()) }.sign([&payer])
}

/// Returns once the follower has a lease, and an offer of its own is on the ledger.
async fn follow_and_offer(client: &LedgerClient, payment: Transfer) {
    let (head, fuel) = (HeadId::default(), testkit::key("fuel", 0).public());
    let (queries, mut lookout) = (watch::Sender::new(None), Lookout::new(LEAST));
    let (mut polls, offers) = (Polls::start(client, &queries.subscribe()), Offers::start(client));
    loop {
        let known_final = lookout.known_final();
        queries.send_replace(Some(ViewQuery { head, fuel, events_after: u64::MAX, known_final }));
        let _ = lookout.take(&polls.next().await);
        offers.send(payment.clone());
        let status = client.transfer(payment.id()).await.unwrap();
        if lookout.lease(now()).is_ok() && matches!(status, TransferStatus::Included { .. }) {
            return;
        }
    }
}

#[tokio::test]
async fn no_failure_of_one_gateway_hides_another() {
    let ledger = &ledger().await;
    let past = async |failure| {
        let listed = Arc::new(Mutex::new(vec![failing_gateway(failure).await, ledger.address]));
        assert_eq!(client_of(&listed).info().await.unwrap().ledger, LEDGER_ID);
        listed.lock().sort_by_key(|it| *it == ledger.address);
        client_of(&listed).offer(&payment(ledger).await).await.unwrap();
        follow_and_offer(&client_of(&listed).expecting(LEAST), payment(ledger).await).await;
    };
    futures_util::future::join_all(FAILURES.map(past)).await;
}

#[tokio::test]
async fn a_name_that_moves_is_followed_while_its_old_gateway_still_answers() {
    let ledger = ledger().await;
    let listed = Arc::new(Mutex::new(vec![failing_gateway(FAILURES[0]).await]));
    let client = client_of(&listed).expecting(LEAST);
    let refusal = client.info().await.unwrap_err().to_string();
    assert!(refusal.contains("http://localhost [127.0.0.1] answered 502"), "{refusal}");
    *listed.lock() = vec![ledger.address];
    follow_and_offer(&client, payment(&ledger).await).await;
}

#[tokio::test]
async fn the_last_of_many_gateways_is_found() {
    let (ledger, mut listed) = (ledger().await, Vec::new());
    for failure in FAILURES {
        listed.push(failing_gateway(failure).await);
    }
    listed.push(ledger.address);
    let endpoints = Endpoints::with_resolver("http://localhost", None, move |_| Ok(listed.clone()));
    let client = LedgerClient::at(endpoints.unwrap()).unwrap().expecting(LEAST);
    follow_and_offer(&client, payment(&ledger).await).await;
}

#[tokio::test]
async fn a_refusal_is_not_final_while_another_gateway_may_have_passed_the_offer_on() {
    let ledger = ledger().await;
    let mut unfunded = payment(&ledger).await.body;
    unfunded.inputs = vec![Default::default()];
    let unfunded = unfunded.sign([&testkit::key("payer", 0)]);
    for (failure, is_final) in [(FAILURES[0], false), (None, false), (FAILURES[1], true)] {
        let listed = Arc::new(Mutex::new(vec![failing_gateway(failure).await, ledger.address]));
        let error = client_of(&listed).offer(&unfunded).await.unwrap_err();
        assert_eq!(matches!(error, LedgerError::Refused(_)), is_final, "{error}");
    }
}

#[tokio::test]
async fn an_offer_goes_to_more_gateways_than_are_followed() {
    let (ledger, mut listed) = (ledger().await, Vec::new());
    for _ in 0..headwater_lookout::FOLLOWED_ADDRESSES {
        listed.push(failing_gateway(FAILURES[0]).await);
    }
    listed.push(ledger.address);
    let endpoints = Endpoints::with_resolver("http://localhost", None, move |_| Ok(listed.clone()));
    let endpoints = endpoints.unwrap();
    // No address loses its place within so long a block.
    endpoints.set_block_ms(BY_HAND_BLOCK_MS);
    let (client, payment) = (LedgerClient::at(endpoints).unwrap(), payment(&ledger).await);
    client.transfer(payment.id()).await.unwrap();
    let offers = Offers::start(&client);
    offers.send(payment.clone());
    while client.transfer(payment.id()).await.unwrap() == TransferStatus::Unknown {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
}
