//! Probes behind a balancer, where a gateway may keep one for longer than the lease lasts.

use std::time::Duration;

use axum::http::Uri;
use bytes::Bytes;
use headwater_format::{HeadId, PublicKey, ViewQuery};
use headwater_ledger_net::{LedgerClient, LedgerServer, Polls, ServerOptions};
use headwater_lookout::LEASE_BLOCKS;
use tokio::sync::watch;

/// Each probe is answered only once the next has come, so the order decides and no clock does.
#[tokio::test]
async fn a_probe_that_hangs_does_not_hold_up_the_next() {
    let folder = tempfile::tempdir().unwrap();
    let mut options = ServerOptions::new(folder.path());
    options.config.block_ms = 500;
    let server = LedgerServer::bind(options).await.unwrap();
    let direct = server.url();
    tokio::spawn(server.run(std::future::pending()));
    let http = headwater_http::client_builder(&direct, None).unwrap().build().unwrap();
    let (arrivals, probes) = watch::channel(0);
    let balance = move |uri: Uri, body: Bytes| async move {
        if uri.path() == "/v1/offer" {
            arrivals.send_modify(|count| *count += 1);
            arrivals.subscribe().changed().await.unwrap();
        }
        http.post(format!("{direct}{uri}")).body(body).send().await.unwrap().bytes().await.unwrap()
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = LedgerClient::new(&format!("http://{}", listener.local_addr().unwrap()), None);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(balance)).into_future());

    let (head, fuel) = (HeadId([1; 32]), PublicKey([0; 32]));
    let queries = watch::Sender::new(None);
    let mut polls = Polls::start(&client.unwrap(), &queries.subscribe());
    for views in 0.. {
        queries.send_replace(Some(ViewQuery {
            head,
            fuel,
            events_after: u64::MAX,
            known_final: None,
        }));
        let sighting = tokio::time::timeout(Duration::from_secs(60), polls.next()).await;
        if sighting.expect("no view came").offer_answered.is_some() {
            return;
        }
        let is_early = views < 4 * LEASE_BLOCKS || *probes.borrow() < 3;
        assert!(is_early, "probes go one at a time");
    }
}
