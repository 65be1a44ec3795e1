//! A URL that shows the ledger's true answers, but old ones.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use axum::body::Bytes;
use axum::http::Uri;
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_ledger_net::*;
use tempfile::TempDir;
use tokio::sync::{Mutex, OnceCell};

const BLOCK_MS: u64 = 300;
const TAPE_BLOCKS: usize = 20;

struct Relay {
    ledger: String,
    is_live: AtomicBool,
    /// The views that the ledger gave to the first query, one for each block. The last comes first.
    tape: OnceCell<Mutex<Vec<Bytes>>>,
    refusal: OnceCell<Bytes>,
}

impl Relay {
    async fn forward(&self, uri: &Uri, body: &Bytes) -> Bytes {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = http.post(format!("{}{uri}", self.ledger)).body(body.clone());
        request.send().await.unwrap().bytes().await.unwrap()
    }

    async fn record(&self, uri: &Uri, body: &Bytes) -> Mutex<Vec<Bytes>> {
        let (client, mut tape) = (LedgerClient::new(&self.ledger, None).unwrap(), Vec::new());
        let mut tip = client.info().await.unwrap().tip();
        while tape.len() < TAPE_BLOCKS {
            tip = client.info_past(tip).await.unwrap().tip();
            tape.insert(0, self.forward(uri, body).await);
        }
        tape.into()
    }

    async fn answer(&self, uri: Uri, body: Bytes) -> Bytes {
        if self.is_live.load(SeqCst) {
            return self.forward(&uri, &body).await;
        }
        if uri.path() == "/v1/offer" {
            return self.refusal.get_or_init(|| self.forward(&uri, &body)).await.clone();
        }
        let mut tape = self.tape.get_or_init(|| self.record(&uri, &body)).await.lock().await;
        tokio::time::sleep(Duration::from_millis(BLOCK_MS)).await;
        if tape.len() > 1 { tape.pop().unwrap() } else { tape[0].clone() }
    }
}

#[tokio::test]
async fn a_replay_at_the_ledgers_own_pace_gives_no_lease() {
    let folder = TempDir::new().unwrap();
    let mut options = ServerOptions::new(folder.path());
    (options.id, options.config.block_ms) = (Some(LEDGER_ID), BLOCK_MS);
    let server = LedgerServer::bind(options).await.unwrap();
    let (is_live, tape, refusal) = Default::default();
    let relay = Arc::new(Relay { ledger: server.url(), is_live, tape, refusal });
    tokio::spawn(server.run(std::future::pending()));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let serving = relay.clone();
    let answer = move |uri, body| async move { serving.answer(uri, body).await };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());

    let manifest = TestHead::new(LEDGER_ID, 0, 2, testkit::terms()).manifest;
    let lease_file = LeaseFile::open(folder.path(), Stamp::known_from(&manifest, None));
    let (client, fuel) = (LedgerClient::new(&url, None).unwrap(), testkit::key("fuel", 0).public());
    let mut views = Views::new(&client, &manifest, fuel).with_lease_file(lease_file);
    for _ in 0..TAPE_BLOCKS {
        let height = views.next().await.tip.height;
        assert!(views.lookout().lease(now()).is_err(), "block {height} gave a lease");
    }
    relay.is_live.store(true, SeqCst);
    while views.lookout().lease(now()).is_err() {
        views.next().await;
    }
}
