//! What one token's streams, and its questions for the ledger, cost others at ten times the size.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use headwater_client::api::{Follow, ServerFrame};
use headwater_format::{Answer, TransferId};
use headwater_http::Scope;
use headwater_ledger_net::LedgerClient;

use crate::returned_offers::{list_after_settlement, maker};
use crate::rig::{Rig, all, take_answers};

/// It is slow and has nothing. Also returns the most calls that it has had open at once.
async fn counting_ledger() -> (LedgerClient, Arc<AtomicUsize>) {
    let (open, most) = <(Arc<AtomicUsize>, Arc<AtomicUsize>)>::default();
    let counted = most.clone();
    let answer = move || async move {
        counted.fetch_max(open.fetch_add(1, Relaxed) + 1, Relaxed);
        tokio::time::sleep(Duration::from_millis(20)).await;
        open.fetch_sub(1, Relaxed);
        axum::Json(())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    // In a task of its own, a call is counted out also if its caller gives up.
    let routes = axum::Router::new().fallback(|| async { tokio::spawn(answer()).await.unwrap() });
    tokio::spawn(async { axum::serve(listener, routes).await });
    (LedgerClient::new(&url, None).unwrap(), most)
}

#[tokio::test]
async fn a_tokens_questions_reach_the_ledger_a_few_at_a_time() {
    for (route, callers) in
        ["deposit", "withdrawal", "offers"].into_iter().flat_map(|it| [(it, 10), (it, 100)])
    {
        let (ledger, most) = counting_ledger().await;
        let mut rig = Rig::start_with(|_| {}, |backend| backend.ledger = ledger).await;
        let client = rig.client(Scope::Read);
        let ask = async |_| match route {
            "deposit" => drop(client.deposit(TransferId([1; 32])).await),
            "withdrawal" => drop(client.withdrawal(0).await),
            _ => drop(client.all_offers(&maker(), false).await),
        };
        tokio::select! {
            _ = join_all((0..callers).map(&ask)) => {}
            () = list_after_settlement(&mut rig) => panic!(),
        }
        // Its two turns, and two calls that it may just have given up.
        let most = most.load(Relaxed);
        assert!((1..=4).contains(&most), "{callers} callers of {route} made {most} calls at once");
    }
}

#[tokio::test]
async fn subscribers_that_are_far_behind_ask_the_member_nothing_and_get_short_frames() {
    for (rounds, subscribers) in [(200, 5), (2000, 50)] {
        let mut rig = Rig::start(|_| {}).await;
        (0..rounds).for_each(|_| rig.log_round(true));
        rig.saved.send_replace(rounds);
        let follow = async |scope| {
            let (mut sender, receiver) = rig.client(scope).stream().await.unwrap();
            sender.follow(Follow { after: Some(0), newest_only: false }).await.unwrap();
            (sender, receiver)
        };
        let _unread = join_all((0..subscribers).map(|_| follow(Scope::Read))).await;
        let ((mut sender, mut receiver), mut got) = (follow(Scope::Pay).await, 0);
        while got < rounds {
            let ServerFrame::Snapshots(frame) = receiver.next().await.unwrap() else { panic!() };
            assert!(frame.len() <= 64, "one turn read {} certificates", frame.len());
            got += frame.len() as u64;
        }
        assert!(rig.calls.is_empty());
        sender.submit(&[(1, b"paid")]).await.unwrap();
        let (taken, answers) = rig.submission().await;
        answers.send(all(&taken, Answer::Saved { snapshot: 1 })).unwrap();
        take_answers(&mut receiver, 1).await;
    }
}
