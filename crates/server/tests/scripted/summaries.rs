//! What the page says of a member in trouble.

use headwater_client::api::{Condition, LedgerStatus, Membership, NodeStatus, Tone, Unheard};
use headwater_head::Reply;
use headwater_http::Scope;
use headwater_server::Call;

use crate::outages::new_member;
use crate::rig::Rig;

/// A member whose head has been closed on its own best snapshot.
async fn in_a_window() -> NodeStatus {
    let mut rig = Rig::start(|_| {}).await;
    let (client, mut status) = (rig.client(Scope::Read), new_member(&rig.head).status());
    (status.condition, status.unheard, status.obstacle) = (Condition::Closing, None, None);
    status.ledger = Some(LedgerStatus {
        height: 90,
        final_height: 80,
        block_ms: 1000,
        lag_ms: 0,
        is_lost: false,
        offers_fail: false,
        fuel: 1_000_000,
        has_dispute_reserve: true,
        needs_fuel: false,
        exit_fuel_lacking: 0,
        deposits_waiting: 0,
        deposits_uncredited: 0,
        window_blocks_left: Some(20),
        closes_in_blocks: None,
        closed_on: Some(3),
        is_close_stale: false,
        paid_height: None,
    });
    let member = async {
        let Some(Call::Request { reply, .. }) = rig.calls.recv().await else { panic!() };
        let _ = reply.send(Reply::Status(status.into()));
    };
    tokio::join!(client.status(), member).0.unwrap()
}

#[tokio::test]
async fn a_node_that_may_lack_the_newest_snapshot_says_so_in_a_close() {
    let mut node = in_a_window().await;
    assert_eq!(node.summary().tone, Tone::Warn);
    assert!(node.summary().sentences.concat().contains("no later one"));

    node.member.unheard = Some(Unheard { peers: vec![1], watchtower: true });
    node.member.is_tower_out = true;
    let summary = node.summary();
    let text = summary.sentences.concat();
    assert_eq!(summary.tone, Tone::Bad);
    assert!(["may lack", "watchtower is out"].iter().all(|it| summary.headline.contains(it)));
    assert!(text.contains("its watchtower and ") && !text.contains("no later one"), "{text}");
    assert!(summary.countdown.unwrap().note.contains("bring its watchtower back"));
}

#[tokio::test]
async fn a_firm_that_may_stop_its_node_is_not_told_to_keep_it_running() {
    let mut node = in_a_window().await;
    node.member.membership = Membership::Left;
    let summary = node.summary();
    assert!(summary.sentences.concat().contains("can be stopped"));
    assert!(!summary.sentences.concat().contains("The main ledger holds"));
    assert_eq!(summary.countdown, None);
}

#[tokio::test]
async fn a_settled_node_whose_disk_fails_raises_an_alarm() {
    let mut node = in_a_window().await;
    node.member.condition = Condition::Settled;
    assert_ne!(node.summary().tone, Tone::Bad);
    node.member.obstacle = Some("it cannot write to its disk".into());
    assert_eq!(node.summary().tone, Tone::Bad);
}
