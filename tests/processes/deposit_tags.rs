//! In a rollback, a stranger can put another copy of a deposit in its place.

use anyhow::Context;
use headwater_devnet::wait_for;
use headwater_format::{Address, Entry, SecretKey, Witness, hash_of};
use headwater_ledger_net::{BY_HAND_BLOCK_MS, Erased, Rollback};

use crate::support::*;

/// Deposits 1,000 of `funds`, and swaps its last witness for that of another id. Returns how many
/// deposits the ledger then has under each of the two ids.
async fn after_a_swap(funds: u64) -> Vec<usize> {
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
        "deposit 1000 --id jan --fee 1 --key {0}/own.key --token-file {0}/token --url {1} --ledger {2} {3}",
        folder.display(),
        net.plan().member(member(0)).api_url(),
        net.plan().ledger_url(),
        net.naming()
    );
    let deposit = background(&Vec::from_iter(deposit.split(' ')), &folder.join("deposit.log"));
    let offered = || async {
        ledger.tagged_deposits(&payer, tags[0].public()).await?.pop().context("none yet")
    };
    let mut copy = wait_for(Some(&deposit), offered).await.unwrap();
    admin.mine(1).await.unwrap();
    *copy.witnesses.last_mut().unwrap() = Witness::new(&tags[1], copy.id());
    let fork = vec![vec![copy.clone()]];
    admin.roll_back(Rollback { depth: 1, erased: Erased::Requeue, fork }).await.unwrap();
    let mut counts = Vec::new();
    for tag in &tags {
        let found = ledger.tagged_deposits(&payer, tag.public()).await.unwrap();
        counts.push(found.iter().filter(|it| **it == copy).count());
    }
    assert_eq!(counts.iter().sum::<usize>(), 1, "the copy is in the new block");
    counts
}

#[tokio::test]
async fn a_stranger_cannot_swap_a_deposits_id() {
    assert_eq!(after_a_swap(9000).await, [1, 0]);
}

#[tokio::test]
#[should_panic(expected = "known issue: a deposit with no change can lose its id")]
async fn nor_that_of_a_deposit_with_no_change() {
    let counts = after_a_swap(1001).await;
    assert!(counts == [1, 0], "known issue: a deposit with no change can lose its id");
}
