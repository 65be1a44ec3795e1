//! In a rollback, a stranger can put another copy of a deposit in its place.

use anyhow::Context;
use headwater_devnet::{Process, wait_for};
use headwater_format::{Address, Entry, SecretKey, Transfer, Witness, hash_of};
use headwater_ledger_net::{BY_HAND_BLOCK_MS, Erased, Rollback};

use crate::support::*;

struct Swapped {
    /// How often the ledger lists the copy under `jan`, and under `feb`.
    counts: Vec<usize>,
    deposit: Process,
    net: Net,
}

/// Deposits 1,000 of `funds`, and puts a copy with the witness of the id `feb` in its place.
async fn after_a_swap(funds: u64, flags: &str) -> Swapped {
    let net = Net::funded(spec(2)).await;
    let (folder, admin, ledger) =
        (net.folder(member(0)), net.ledger_admin().unwrap(), net.ledger_client());
    let payer =
        Address::owner_only(text(&run(&folder, "keygen own.key")["public_key"]).parse().unwrap());
    let head = net.plan().manifests[0].head_id();
    let tags =
        ["jan", "feb"].map(|id| SecretKey::from_seed(hash_of("deposit tag", &(head, payer, id)).0));
    admin.faucet(&[Entry::new(funds, payer)]).await.unwrap();
    admin.set_block_ms(BY_HAND_BLOCK_MS).await.unwrap();
    admin.mine(2).await.unwrap();
    let deposit = format!(
        "deposit 1000 {flags} --fee 1 --key {0}/own.key --token-file {0}/token --url {1} --ledger {2} {3}",
        folder.display(),
        net.plan().member(member(0)).api_url(),
        net.plan().ledger_url(),
        net.naming()
    );
    let deposit =
        background(&Vec::from_iter(deposit.split_whitespace()), &folder.join("deposit.log"));
    wait_for_log(&deposit, "its fee is").await;
    let height = admin.mine(1).await.unwrap().height;
    let block = ledger.blocks(height).await.unwrap().remove(0);
    let made = block.transactions.iter().find(|it| it.transfer.is_witnessed_by(&payer.owner));
    let mut copy = Transfer::clone(&made.unwrap().transfer);
    copy.witnesses.truncate(1);
    copy.witnesses.push(Witness::new(&tags[1], copy.id()));
    let fork = vec![vec![copy.clone()]];
    admin.roll_back(Rollback { depth: 1, erased: Erased::Requeue, fork }).await.unwrap();
    let block = ledger.blocks(height).await.unwrap().remove(0);
    assert!(block.transactions.iter().any(|it| *it.transfer == copy), "the fork has the copy");
    let mut counts = Vec::new();
    for tag in &tags {
        let found = ledger.tagged_deposits(&payer, tag.public()).await.unwrap();
        counts.push(found.iter().filter(|it| **it == copy).count());
    }
    Swapped { counts, deposit, net }
}

#[tokio::test]
async fn a_stranger_cannot_swap_a_deposits_id() {
    assert_eq!(after_a_swap(9000, "--id jan").await.counts, [1, 0]);
}

#[tokio::test]
async fn a_stranger_cannot_give_an_id_to_a_deposit_that_has_none() {
    assert_eq!(after_a_swap(9000, "").await.counts, [0, 0]);
}

#[tokio::test]
async fn nor_that_of_a_deposit_with_no_change() {
    assert_eq!(after_a_swap(1001, "--id jan").await.counts, [1, 0]);
}

#[tokio::test]
async fn a_swapped_deposit_with_no_change_is_not_called_failed() {
    let swapped = after_a_swap(1001, "--id jan").await;
    swapped.net.change_pace(100).await.unwrap();
    let ended = || async { swapped.deposit.exit_status().context("it runs") };
    let status = wait_for(None, ended).await.unwrap();
    let said = std::fs::read_to_string(swapped.deposit.log()).unwrap();
    assert!(!said.contains("nothing was deposited"), "{said}");
    assert!(status.success(), "{said}");
}
