//! A listener that is full of connections from one address, as behind a gateway.

use axum::{Router, routing::get};
use headwater_http::Listener;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const ROOM: u16 = 8;

async fn is_answered(connection: &mut TcpStream) -> bool {
    let (_, mut reply) = (connection.write_all(b"GET / HTTP/1.1\r\n\r\n").await, Vec::new());
    while !reply.ends_with(b"\r\n\r\n") {
        if !connection.read_buf(&mut reply).await.is_ok_and(|count| count > 0) {
            return false;
        }
    }
    true
}

/// Whether the oldest connection, which has carried so many requests, outlasts a crowd of silent ones.
async fn outlasts_a_crowd(requests: usize) -> bool {
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).await.unwrap();
    let (address, router) = (listener.address(), Router::new().route("/", get(async || ())));
    tokio::spawn(listener.serve(router, ROOM, std::future::pending()));
    let (mut oldest, mut crowd) = (TcpStream::connect(address).await.unwrap(), Vec::new());
    for _ in 0..requests {
        assert!(is_answered(&mut oldest).await);
    }
    for _ in 0..2 * ROOM {
        crowd.push(TcpStream::connect(address).await.unwrap());
    }
    assert!(crowd[2].read_u8().await.is_err());
    is_answered(&mut oldest).await
}

#[tokio::test]
async fn a_connection_in_use_outlasts_those_that_a_stuck_relay_keeps_open() {
    assert!(outlasts_a_crowd(2).await);
    assert!(!outlasts_a_crowd(1).await);
}
