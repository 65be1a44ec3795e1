//! A caller can use up its own share of a server, and nobody else's.

use std::net::SocketAddr;

use axum::routing::{any, get, post};
use bytes::Bytes;
use headwater_http::extract::Body;
use headwater_http::{Scope, Server, ServerConfig, Token, TokenConfig};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

const GREEDY: usize = 0;
const MODEST: usize = 1;
const LARGEST_BODY: usize = 256 * 1024;

struct Service {
    address: SocketAddr,
    tokens: [Token; 2],
    _folder: TempDir,
}

struct Caller(BufReader<TcpStream>);

impl Service {
    async fn start(connections: u16) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let files = ["greedy", "modest"].map(|name| folder.path().join(name));
        let tokens = files.each_ref().map(|file| Token::create(file).unwrap());
        let mut config = ServerConfig::new(files.map(|it| TokenConfig::new(it, Scope::Pay)).into());
        config.listen.set_port(0);
        config.limits.connections = connections.try_into().unwrap();
        let server = Server::bind(&config).await.unwrap();
        let large = Bytes::from(vec![0; 16 << 20]);
        let routes = axum::Router::new()
            .route("/small", get(async || ()))
            .route("/large", any(async move || large))
            .route("/body", post(async |_: Body| ()));
        let (address, routes) = (server.address(), server.access().guard(Scope::Read, routes));
        tokio::spawn(server.serve(routes, std::future::pending()));
        Self { address, tokens, _folder: folder }
    }

    async fn connect(&self) -> Caller {
        Caller(BufReader::new(TcpStream::connect(self.address).await.unwrap()))
    }

    /// Sends a request's head, and returns the first status that comes back.
    async fn ask(&self, caller: &mut Caller, token: usize, request: &str, headers: &str) -> u16 {
        let token = self.tokens[token].secret();
        let head = format!("{request} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n{headers}\r\n");
        caller.0.write_all(head.as_bytes()).await.unwrap();
        caller.status().await
    }

    /// Opens connections and leaves them open, until one is told `busy`.
    async fn use_up(&self, token: usize, request: &str, headers: &str) -> Vec<Caller> {
        let mut callers = Vec::new();
        loop {
            let mut caller = self.connect().await;
            if self.ask(&mut caller, token, request, headers).await == 503 {
                return callers;
            }
            callers.push(caller);
            assert!(callers.len() < 300, "there is no bound");
        }
    }
}

impl Caller {
    async fn status(&mut self) -> u16 {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            assert!(self.0.read_line(&mut head).await.unwrap() > 0, "the server hung up");
        }
        head[9..12].parse().unwrap()
    }

    async fn wait_for_hang_up(&mut self) -> usize {
        self.0.read_to_end(&mut Vec::new()).await.unwrap_or(0)
    }
}

#[tokio::test]
async fn callers_with_no_token_displace_only_each_other() {
    let service = Service::start(8).await;
    let mut early = service.connect().await;
    assert_eq!(service.ask(&mut early, MODEST, "GET /small", "").await, 200);
    let mut silent = Vec::new();
    for _ in 0..100 {
        silent.push(service.connect().await);
    }
    // If it had to wait until the silent ones time out, the early one would be closed as idle.
    assert_eq!(service.ask(&mut service.connect().await, MODEST, "GET /small", "").await, 200);
    silent[0].wait_for_hang_up().await;
    assert_eq!(service.ask(&mut early, MODEST, "GET /small", "").await, 200);
}

#[tokio::test]
async fn a_token_with_every_connection_gives_up_half_to_another() {
    let service = Service::start(8).await;
    let mut greedy = service.use_up(GREEDY, "GET /small", "").await;
    let modest = service.use_up(MODEST, "GET /small", "").await;
    assert_eq!((greedy.len(), modest.len()), (8, 4));
    greedy[3].wait_for_hang_up().await;
    assert_eq!(service.ask(&mut greedy[4], GREEDY, "GET /small", "").await, 200);
}

#[tokio::test]
async fn half_sent_bodies_are_bounded_and_leave_room_for_other_tokens() {
    let service = Service::start(4096).await;
    // The server says 100 once it begins to wait for the body.
    let headers = format!("Content-Length: {LARGEST_BODY}\r\nExpect: 100-continue\r\n");
    let greedy = service.use_up(GREEDY, "POST /body", &headers).await;
    assert_eq!(greedy.len() * LARGEST_BODY, 64 << 20);
    let mut modest = service.connect().await;
    assert_eq!(service.ask(&mut modest, MODEST, "POST /body", &headers).await, 100);
    modest.0.write_all(&vec![0; LARGEST_BODY]).await.unwrap();
    assert_eq!(modest.status().await, 200);
}

#[tokio::test]
async fn unread_replies_are_bounded_and_leave_room_for_other_tokens() {
    let service = Service::start(4096).await;
    let mut greedy = service.use_up(GREEDY, "GET /large", "").await;
    assert_eq!(greedy.len(), 4);
    assert_eq!(service.ask(&mut service.connect().await, MODEST, "GET /large", "").await, 200);
    assert!(greedy[0].wait_for_hang_up().await < 16 << 20);
}

#[tokio::test]
async fn a_request_that_was_carried_out_is_never_told_busy() {
    let service = Service::start(4096).await;
    let _greedy = service.use_up(GREEDY, "GET /large", "").await;
    for (request, code) in [("GET /large", "busy"), ("POST /large", "reply_lost")] {
        let mut caller = service.connect().await;
        assert_eq!(service.ask(&mut caller, GREEDY, request, "Connection: close\r\n").await, 503);
        let mut body = String::new();
        caller.0.read_to_string(&mut body).await.unwrap();
        assert!(body.contains(&format!("\"{code}\"")), "{body}");
    }
}

#[tokio::test]
async fn a_client_that_takes_nothing_for_a_minute_is_dropped() {
    let service = Service::start(8).await;
    let mut caller = service.connect().await;
    assert_eq!(service.ask(&mut caller, GREEDY, "GET /large", "").await, 200);
    tokio::time::pause();
    tokio::time::sleep(std::time::Duration::from_secs(600)).await;
    assert!(caller.wait_for_hang_up().await < 16 << 20);
}
