use headwater_client::StreamReceiver;
use headwater_client::api::{ErrorCode, Follow, ServerFrame, SnapshotsQuery};
use headwater_format::Certificate;
use headwater_head::{Failure, ReadValue, Reply, Request};
use headwater_http::Scope;
use headwater_server::Call;
use headwater_store::Record;

use crate::rig::Rig;

async fn follow(rig: &Rig, after: Option<u64>, newest_only: bool) -> StreamReceiver {
    let (mut sender, receiver) = rig.client(Scope::Read).stream().await.unwrap();
    sender.follow(Follow { after, newest_only }).await.unwrap();
    receiver
}

async fn next_numbers(stream: &mut StreamReceiver) -> Vec<u64> {
    let ServerFrame::Snapshots(certificates) = stream.next().await.unwrap() else { panic!() };
    certificates.iter().map(Certificate::number).collect()
}

fn after(number: u64) -> SnapshotsQuery {
    SnapshotsQuery { after: Some(number), ..Default::default() }
}

#[tokio::test]
async fn subscribers_never_get_past_saved_or_the_same_snapshot_twice() {
    let mut rig = Rig::start(|_| {}).await;
    for number in 1..=7 {
        rig.log_round(number != 3);
    }
    rig.saved.send_replace(4);
    let (mut every, mut newest) =
        (follow(&rig, Some(1), false).await, follow(&rig, Some(0), true).await);
    assert_eq!(next_numbers(&mut every).await, [2, 4]);
    assert_eq!(next_numbers(&mut newest).await, [4]);
    rig.saved.send_replace(6);
    assert_eq!(next_numbers(&mut every).await, [5, 6]);
    assert_eq!(next_numbers(&mut newest).await, [6]);

    let client = rig.client(Scope::Read);
    let history = client.history(after(1)).await.unwrap();
    let rounds = history.rounds.iter().map(|it| (it.header.number, it.certificate.is_some()));
    assert!(rounds.eq([(2, true), (3, false), (4, true), (5, true), (6, true)]));
    assert_eq!(client.snapshots(after(u64::MAX)).await.unwrap().certificates, []);

    let query = SnapshotsQuery { wait_ms: Some(60_000), ..after(6) };
    let waiting = tokio::spawn(async move { client.snapshots(query).await });
    rig.saved.send_replace(7);
    assert_eq!(waiting.await.unwrap().unwrap().next, 7);
}

#[tokio::test]
async fn a_subscriber_with_no_cursor_waits_out_a_stall_for_the_barrier() {
    let mut rig = Rig::start(|_| {}).await;
    (1..=3).for_each(|_| rig.log_round(true));
    rig.saved.send_replace(1);
    let mut stream = follow(&rig, None, false).await;
    let stalled = Reply::Failed(Failure::Stalled { waiting_for: vec![1] });
    for answer in [stalled, Reply::Read { snapshot: 3, value: ReadValue::Barrier }] {
        let Some(Call::Request { request: Request::Barrier, reply }) = rig.calls.recv().await
        else {
            panic!("expected the barrier")
        };
        reply.send(answer).unwrap();
    }
    rig.saved.send_replace(3);
    assert_eq!(next_numbers(&mut stream).await, [3]);
}

#[tokio::test]
async fn a_cursor_before_history_is_an_error_and_not_a_gap() {
    let mut rig = Rig::start(|_| {}).await;
    (1..=5).for_each(|_| drop(rig.head.certify()));
    rig.log.append(&[Record::Rebase(5)]).unwrap();
    rig.log_round(true);
    rig.saved.send_replace(6);
    let client = rig.client(Scope::Read);
    let owner = rig.head.members[0].funds.public();
    let lacking = client.owner_payments(&owner, &Default::default()).await.unwrap_err();
    assert!(lacking.is_transient() && lacking.code() == Some(ErrorCode::NotHereYet));
    rig.db.pause_filling(6, true).unwrap();
    for error in [
        client.snapshots(after(4)).await.unwrap_err(),
        client.history(after(4)).await.unwrap_err(),
        client.owner_payments(&owner, &Default::default()).await.unwrap_err(),
        follow(&rig, Some(4), false).await.next().await.unwrap_err(),
    ] {
        assert_eq!(error.code(), Some(ErrorCode::Pruned));
        assert!(error.to_string().contains("snapshot 6"), "{error}");
    }
    assert_eq!(client.snapshots(after(5)).await.unwrap().next, 6);
}

#[tokio::test]
async fn a_member_that_joins_streams_nothing_until_it_is_safe() {
    let (exposed, is_exposed) = tokio::sync::watch::channel(true);
    let mut rig = Rig::start_with(|_| {}, |backend| backend.is_exposed = is_exposed).await;
    (1..=2).for_each(|_| rig.log_round(true));
    rig.saved.send_replace(2);
    let mut stream = follow(&rig, Some(0), false).await;
    let a_while = std::time::Duration::from_millis(500);
    assert!(tokio::time::timeout(a_while, stream.next()).await.is_err());
    exposed.send_replace(false);
    assert_eq!(next_numbers(&mut stream).await, [1, 2]);
}
