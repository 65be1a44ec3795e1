//! An HTTP balancer gives each request to the next gateway, and all but one of them hang.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::http::Uri;
use bytes::Bytes;
use headwater_format::{HeadId, PublicKey};
use headwater_ledger::testkit::LEDGER_ID;
use headwater_ledger_net::{LedgerClient, LedgerServer, ServerOptions, Views};
use headwater_lookout::Stamp;

const GATEWAYS: usize = 4;

#[tokio::test]
async fn a_poll_gets_views_though_the_request_after_each_answered_one_hangs() {
    static REQUESTS: AtomicUsize = AtomicUsize::new(0);
    let folder = tempfile::tempdir().unwrap();
    let mut options = ServerOptions::new(folder.path());
    (options.id, options.config.block_ms) = (Some(LEDGER_ID), 500);
    let server = LedgerServer::bind(options).await.unwrap();
    let direct = server.url();
    tokio::spawn(server.run(std::future::pending()));
    let http = headwater_http::client_builder(&direct, None).unwrap().build().unwrap();
    let balance = move |uri: Uri, body: Bytes| async move {
        if !REQUESTS.fetch_add(1, Relaxed).is_multiple_of(GATEWAYS) {
            std::future::pending::<()>().await;
        }
        http.post(format!("{direct}{uri}")).body(body).send().await.unwrap().bytes().await.unwrap()
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = LedgerClient::new(&format!("http://{}", listener.local_addr().unwrap()), None);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(balance)).into_future());

    let least = Stamp { ledger: LEDGER_ID, final_height: 0 };
    let mut views = Views::of_head(&client.unwrap(), least, HeadId([1; 32]), PublicKey([0; 32]));
    // Requests are counted in place of time: one round finds the tip, and the next brings the view.
    // A busy machine can only add to them, so the best three in a row count.
    let mut counts = Vec::new();
    while !matches!(counts[..], [.., first, _, _, last] if last - first <= 3 * 3 * GATEWAYS) {
        assert!(counts.len() < 20, "views came after {counts:?} requests");
        let view = tokio::time::timeout(Duration::from_secs(60), views.next()).await;
        assert!(view.is_ok(), "no view came");
        counts.push(REQUESTS.load(Relaxed));
    }
}
