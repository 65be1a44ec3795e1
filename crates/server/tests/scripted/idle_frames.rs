//! Frames that bring no transfer cost their sender, and nobody else.

use std::num::NonZeroU32;
use std::time::Duration;

use headwater_client::api::submit_frames;
use headwater_format::Answer;
use headwater_http::Scope;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::rig::{Rig, all, take_answers};

const PING: u8 = 0x89;
const PONG: u8 = 0x8a;
const BINARY: u8 = 0x82;

/// Masked with zeros.
fn frame(first_byte: u8, payload: &[u8]) -> Vec<u8> {
    [&[first_byte, 0x80 | payload.len() as u8, 0, 0, 0, 0], payload].concat()
}

async fn rig_and_socket(requests_per_s: u32) -> (Rig, TcpStream) {
    let rate = requests_per_s.try_into().unwrap();
    let rig = Rig::start(|it| it.tokens[Scope::Pay as usize].requests_per_s = rate).await;
    let mut socket = TcpStream::connect(rig.url.replace("http://", "")).await.unwrap();
    let request = format!(
        "GET /v1/stream HTTP/1.1\r\nHost: node\r\nConnection: upgrade\r\nUpgrade: websocket\r\n\
         Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\
         Authorization: Bearer {}\r\n\r\n",
        rig.token(Scope::Pay).secret()
    );
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut reply = Vec::new();
    while !reply.ends_with(b"\r\n\r\n") {
        reply.push(socket.read_u8().await.unwrap());
    }
    assert!(reply.starts_with(b"HTTP/1.1 101"));
    (rig, socket)
}

/// A transfer behind 4,000 frames of each kind that asks for nothing.
fn floods() -> [(&'static str, Vec<u8>); 6] {
    let payment = submit_frames(&[(1, b"paid")]).next().unwrap();
    let behind = |idle: Vec<u8>| [idle.repeat(4000), frame(BINARY, &payment)].concat();
    let in_pieces = [frame(0x02, &[]), frame(0x00, &[]).repeat(4000), frame(0x80, &payment)];
    [
        ("pings", behind(frame(PING, &[]))),
        ("pongs", behind(frame(PONG, &[]))),
        ("texts", behind(frame(0x81, &[]))),
        ("junk", behind(frame(BINARY, &[]))),
        ("empty lists", behind(frame(BINARY, &[0; 5]))),
        ("empty pieces", in_pieces.concat()),
    ]
}

#[tokio::test]
async fn a_client_that_pings_and_never_reads_is_no_longer_read() {
    let (_rig, mut socket) = rig_and_socket(u32::MAX).await;
    let mebibyte = frame(PING, &[7; 122]).repeat(8192);
    for _ in 0..128 {
        if timeout(Duration::from_secs(2), socket.write_all(&mebibyte)).await.is_err() {
            return;
        }
    }
    panic!("the node holds over 100 MiB of pongs");
}

#[tokio::test]
async fn idle_frames_are_read_only_at_their_tokens_rate() {
    let is_held_up = async |(kind, bytes): (&str, Vec<u8>)| {
        let (mut rig, mut socket) = rig_and_socket(1).await;
        socket.write_all(&bytes).await.unwrap();
        let (mut other, _answers) = rig.client(Scope::Admin).stream().await.unwrap();
        other.submit(&[(1, b"another's")]).await.unwrap();
        assert_eq!(rig.submission().await.0[0].1, b"another's"[..], "{kind}");
        assert!(timeout(Duration::from_secs(2), rig.submission()).await.is_err(), "{kind}");
    };
    futures_util::future::join_all(floods().map(is_held_up)).await;
}

#[tokio::test]
async fn a_transfer_behind_idle_frames_is_not_dropped() {
    for (kind, bytes) in floods() {
        let (mut rig, socket) = rig_and_socket(100_000).await;
        let (mut from, mut to) = socket.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from, &mut tokio::io::sink()).await });
        to.write_all(&bytes).await.unwrap();
        assert_eq!(rig.submission().await.0[0].1, b"paid"[..], "{kind}");
    }
}

#[tokio::test]
async fn a_burst_over_the_rate_costs_its_socket_only_a_few_frames() {
    let mut rig = Rig::start(|config| {
        let token = &mut config.tokens[Scope::Pay as usize];
        (token.requests_per_s, token.transfers_per_s) = (10.try_into().unwrap(), NonZeroU32::MIN);
    })
    .await;
    let (mut sender, mut receiver) = rig.client(Scope::Pay).stream().await.unwrap();
    let member = async {
        loop {
            let (taken, answers) = rig.submission().await;
            answers.send(all(&taken, Answer::Unknown)).unwrap();
        }
    };
    let bursts = async {
        for _ in 0..4 {
            sender.submit(&vec![(0, [0; 200]); 2000]).await.unwrap();
            take_answers(&mut receiver, 2000).await;
        }
    };
    // At one frame for each 512 bytes, the fourth would wait for over two minutes.
    tokio::select! { ended = timeout(Duration::from_secs(60), bursts) => ended.unwrap(), () = member => {} }
}
