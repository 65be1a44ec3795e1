//! A client with several URLs, and one behind a proxy.

use std::time::Duration;

use headwater_client::Client;
use headwater_client::api::ErrorCode;
use headwater_client::service::Order;
use headwater_format::Answer;
use headwater_http::Scope;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::Instant;

use crate::rig::{Rig, all};

const SAVED: Answer = Answer::Saved { snapshot: 7 };

async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

/// Answers 502 `failures` times, and then passes connections on to `url`.
async fn proxy(failures: usize, url: &str) -> String {
    let ((listener, own_url), target) = (listen().await, url.replace("http://", ""));
    tokio::spawn(async move {
        for count in 0.. {
            let (mut client, _) = listener.accept().await.unwrap();
            let target = target.clone();
            tokio::spawn(async move {
                if count >= failures {
                    let mut node = TcpStream::connect(target).await?;
                    return tokio::io::copy_bidirectional(&mut client, &mut node).await.map(drop);
                }
                client.read_u8().await?;
                client.write_all(b"HTTP/1.1 502 Bad Gateway\r\n\r\n<html>").await?;
                client.shutdown().await?;
                client.read_to_end(&mut Vec::new()).await.map(drop)
            });
        }
    });
    own_url
}

async fn assert_delivers(mut rig: Rig, client: Client) {
    let deadline = Instant::now() + Duration::from_secs(600);
    let member = async {
        loop {
            let (taken, answers) = rig.submission().await;
            assert_eq!(taken[0].1, b"payment"[..]);
            let _ = answers.send(all(&taken, SAVED));
        }
    };
    tokio::select! {
        answer = client.deliver(b"payment", deadline) => assert_eq!(answer.unwrap(), SAVED),
        () = member => {}
    }
}

#[tokio::test]
async fn a_proxys_502_is_retried() {
    let rig = Rig::start(|_| {}).await;
    let client = Client::new(&proxy(3, &rig.url).await, rig.token(Scope::Pay).secret(), None)
        .map(|it| it.on_its_word());
    assert_delivers(rig, client.unwrap()).await;
}

#[tokio::test]
async fn calls_streams_and_transfers_go_past_frozen_and_failing_nodes() {
    let mut rig = Rig::start(|_| {}).await;
    let ((_frozen, frozen), failing) = (listen().await, proxy(usize::MAX, &rig.url).await);
    let urls = format!("{frozen}, {failing}/, {}", rig.url);
    let client = || Client::new(&urls, rig.token(Scope::Pay).secret(), None).unwrap().on_its_word();
    let reader = client();
    assert_eq!(reader.manifest().await.unwrap(), rig.head.manifest);
    assert_eq!(reader.url(), rig.url, "it stays with the node that answered");
    assert_eq!(reader.postpone(1).await.unwrap_err().code(), Some(ErrorCode::Forbidden));
    assert!(client().stream().await.is_ok());
    let payer = client();
    // The order has first looked for a node that gives its status.
    assert!(matches!(rig.calls.recv().await, Some(headwater_server::Call::Request { .. })));
    while rig.calls.try_recv().is_ok() {}
    assert_delivers(rig, payer).await;
}

#[tokio::test(start_paused = true)]
async fn calls_to_a_frozen_server_end_a_second_after_their_deadline() {
    let ((_frozen, url), head) = (listen().await, Default::default());
    let key = headwater_format::SecretKey::from_seed([1; 32]);
    let address = headwater_format::Address::owner_only(key.public());
    let service = headwater_client::service::WalletService::new(&url, "t", None, head).unwrap();
    let wallet =
        headwater_client::wallet::Wallet::new(Client::new(&url, "t", None).unwrap(), key, address)
            .unwrap();
    let (began, order) = (Instant::now(), Order { id: "one".into(), ..Default::default() });
    let soon = || Instant::now() + Duration::from_secs(2);
    assert!(service.pay(&order, soon()).await.unwrap_err().is_transient());
    assert!(wallet.prepare(vec![headwater_format::Output::new(1, address)], soon()).await.is_err());
    assert_eq!(began.elapsed().as_secs(), 6);
}

#[tokio::test]
async fn an_order_whose_reply_is_late_is_sent_once() {
    let (listener, url) = listen().await;
    let orders = std::sync::Arc::new(tokio::sync::Semaphore::new(0));
    let counted = orders.clone();
    let reply = move || {
        counted.add_permits(1);
        async {
            tokio::time::sleep(Duration::from_secs(3)).await;
            (axum::http::StatusCode::CONFLICT, r#"{"error":{"code":"conflict","message":""}}"#)
        }
    };
    tokio::spawn(
        axum::serve(
            listener,
            axum::Router::new().route("/v1/group/hand-over", axum::routing::post(reply)),
        )
        .into_future(),
    );
    let client = Client::new(&url, "t", None).unwrap();
    for sent in 1..=2 {
        assert_eq!(client.hand_over().await.unwrap_err().code(), Some(ErrorCode::Conflict));
        assert_eq!(orders.available_permits(), sent);
    }
}
