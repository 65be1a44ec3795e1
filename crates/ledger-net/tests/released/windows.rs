//! A ledger that release 0.9.0 left with stale closes at each point of a window, and today's guards.

use std::fs;

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{Asset, Certificate, Entry, Terms, ViewQuery, decode};
use headwater_guard::{Guard, Knowledge, reserve_amount};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_ledger_net::*;
use tempfile::TempDir;

use crate::{fixture, with_ledger_under};

#[derive(Debug)]
pub struct Case {
    window: u64,
    /// In blocks before the journal's end.
    pub closed_ago: u64,
    /// As that release counted them.
    pub blocks_left: u64,
    /// After a bought block under today's rules.
    after_bought: u64,
    /// A whole run is still to come, of either release's kind.
    has_run_ahead: bool,
}

const fn case(window: u64, closed_ago: u64, [left, after]: [u64; 2], has_run_ahead: bool) -> Case {
    Case { window, closed_ago, blocks_left: left, after_bought: after, has_run_ahead }
}

/// The blocks that were bought, counted likewise.
pub const BOUGHT_AGO: [u64; 3] = [3, 15, 27];

pub const CASES: [Case; 8] = [
    case(180, 0, [180, 180], true),
    case(180, 130, [53, 53], true),
    case(180, 163, [20, 26], true),
    case(180, 181, [2, 2], false),
    case(44, 5, [40, 40], true),
    case(44, 22, [24, 26], true),
    case(44, 30, [17, 26], true),
    // The bought blocks have kept this one from its run, though its count is nearly over.
    case(44, 46, [10, 13], true),
];

pub fn config() -> Config {
    Config { block_ms: BY_HAND_BLOCK_MS, ..Config::default() }
}

pub fn heads() -> Vec<TestHead> {
    let head = |(seed, case): (u64, &Case)| {
        TestHead::new(LEDGER_ID, seed, 2, Terms { window_blocks: case.window, ..Terms::default() })
    };
    (0..).zip(&CASES).map(head).collect()
}

fn old_folder() -> TempDir {
    let folder = TempDir::new().unwrap();
    fs::copy(fixture("journal-5eaf240"), folder.path().join("journal")).unwrap();
    folder
}

async fn buy_a_block(admin: &LedgerAdmin) {
    admin.flood(Flood { fee: Terms::default().dispute_fee, blocks: 1 }).await.unwrap();
    admin.mine(1).await.unwrap();
}

async fn blocks_left(url: &str) -> Vec<u64> {
    let (client, mut left) = (LedgerClient::new(url, None).unwrap(), Vec::new());
    for head in heads() {
        left.extend(client.head(head.id).await.unwrap().unwrap().blocks_left);
    }
    left
}

#[tokio::test]
async fn running_windows_keep_their_length_and_go_on_under_the_new_rule() {
    let (folder, after_bought) = (old_folder(), CASES.map(|it| it.after_bought));
    with_ledger_under(config(), &folder, async |url, admin| {
        assert_eq!(blocks_left(url).await, CASES.map(|it| it.blocks_left));
        buy_a_block(&admin).await;
        assert_eq!(blocks_left(url).await, after_bought);
    })
    .await;
    // The next start replays each block under the rule of its time.
    let replayed = with_ledger_under(config(), &folder, async |url, _| blocks_left(url).await);
    assert_eq!(replayed.await, after_bought);
}

/// Each head's watchtower starts after the upgrade with only its reserve, and a liar shows it a newer
/// certificate in every block. In the first `attacks` times 12 blocks, the cheat buys the first two
/// and erases the rest. Returns whether each head paid what member 1 had at the upgrade.
async fn are_paid(attacks: u64) -> Vec<bool> {
    let newest: Vec<Certificate> =
        decode(&fs::read(fixture("certificates-5eaf240")).unwrap()).unwrap();
    with_ledger_under(config(), &old_folder(), async |url, admin| {
        let (client, mut towers) = (LedgerClient::new(url, None).unwrap(), Vec::new());
        for (mut head, newest) in heads().into_iter().zip(newest) {
            let (fuel, terms) = (head.members[1].fuel.clone(), head.manifest.terms);
            let third = Entry::new(reserve_amount(&terms) / 3, testkit::address(&fuel));
            admin.faucet(&[third; 3]).await.unwrap();
            head.header = newest.header;
            towers.push((Guard::new(head.manifest.clone(), fuel, None), head));
        }
        let period = FINALITY_BLOCKS + 2;
        for block in 0..attacks * period + 182 {
            for (guard, head) in &mut towers {
                let (fuel, known_final) = (guard.fuel_key(), None);
                let query = ViewQuery { head: head.id, fuel, events_after: u64::MAX, known_final };
                let (view, best) = (client.view(&query, None).await.unwrap(), head.certify());
                for offer in guard.offers(&view, &Knowledge::of_certificate(Some(&best), false)) {
                    client.offer(&offer).await.unwrap();
                }
            }
            let is_attacked = block < attacks * period;
            match is_attacked && block % period < 2 {
                true => buy_a_block(&admin).await,
                false => _ = admin.mine(1).await.unwrap(),
            }
            if is_attacked && block % period == period - 1 {
                admin.roll_back(Rollback::new(FINALITY_BLOCKS, Erased::Drop)).await.unwrap();
            }
        }
        let mut are_paid = Vec::new();
        for (_, head) in &towers {
            assert!(client.head(head.id).await.unwrap().unwrap().settled_height.is_some());
            let funds = testkit::address(&head.members[1].funds);
            let paid = client.all_entries(&funds, Asset::COIN).await.unwrap();
            are_paid.push(paid.iter().map(|it| it.entry.amount).sum::<u64>() == 400);
        }
        are_paid
    })
    .await
}

#[tokio::test]
async fn every_head_settles_on_what_was_saved() {
    assert_eq!(are_paid(0).await, [true; CASES.len()]);
}

#[tokio::test]
async fn a_window_with_a_run_ahead_outlasts_floods_and_rollbacks_together() {
    assert_eq!(are_paid(8).await, CASES.map(|it| it.has_run_ahead));
}
