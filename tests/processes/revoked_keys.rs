//! A change of key has two halves: the head's, and a revocation on the main ledger.

use std::path::PathBuf;

use headwater_client::api::Condition;
use headwater_devnet::{Process, wait_for};
use headwater_files::read_key;
use headwater_format::{
    Address, Body, Deposit, Entry, HeadId, Invalid, Operation, Output, SecretKey, Terms, hash_of,
};
use headwater_ledger_net::{BY_HAND_BLOCK_MS, Erased, Flood, LedgerError, OfferError, Rollback};

use crate::support::*;

struct Desk {
    net: Net,
    folder: PathBuf,
    address: Address,
    node: String,
    ledger: String,
}

impl Desk {
    async fn start() -> Self {
        Self::in_net(Net::funded(spec(2)).await).await
    }

    async fn in_net(net: Net) -> Self {
        let (folder, url) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
        let first = text(&run(&folder, "keygen old.key")["public_key"]).parse().unwrap();
        let address = Address::new(net.address(member(0)).owner, Some(first));
        net.pay(member(0), Output::new(100, address)).await.unwrap();
        let node = format!("--url {url} --token-file {}/token", folder.display());
        Self { ledger: format!("--ledger {}", net.plan().ledger_url()), net, folder, address, node }
    }

    fn rekey(&self, options: &str) -> String {
        let Self { address, node, folder, .. } = self;
        format!("rekey {address} --no-key --key {}/funds.key {node} {options}", folder.display())
    }

    fn in_background(&self, command: &str) -> Process {
        let command = format!("{command} {}", self.net.naming());
        background(&Vec::from_iter(command.split(' ')), &self.folder.join("rekey.log"))
    }

    fn old_key_spends_in_the_head(&self) -> bool {
        let (to, from) = (self.net.head_address(member(1)), self.address);
        let pay = format!("pay {to} 1 --key old.key --from {from} {}", self.node);
        try_run(&self.folder, &pay)
            .map_err(|it| assert!(it.contains("nothing was paid"), "{it}"))
            .is_ok()
    }

    async fn old_key_spends_on_the_ledger(&self) -> bool {
        let income = [Entry::new(500, self.address)];
        let inputs = self.net.ledger_admin().unwrap().faucet(&income).await.unwrap();
        let loot = vec![Output::new(499, self.net.address(member(1)))];
        let theft = Body { fee: 1, ..Body::new(inputs, loot) };
        let key = read_key(&self.folder.join("old.key")).unwrap();
        match self.net.ledger_client().offer(&theft.sign([&key])).await {
            Err(LedgerError::Refused(OfferError::Invalid(Invalid::BadWitness))) => false,
            offered => offered.map(|_| true).unwrap(),
        }
    }
}

#[tokio::test]
async fn a_replaced_key_spends_nothing_on_the_main_ledger() {
    let desk = Desk::start().await;
    assert!(desk.old_key_spends_in_the_head() && desk.old_key_spends_on_the_ledger().await);
    run(&desk.folder, &desk.rekey(&desk.ledger));
    assert!(!desk.old_key_spends_in_the_head() && !desk.old_key_spends_on_the_ledger().await);
    assert!(desk.net.ledger_client().revocation(&desk.address).await.unwrap().unwrap().is_final);
    desk.net.ledger().unwrap().kill();
    desk.net.start_ledger().await.unwrap();
    assert!(!desk.old_key_spends_on_the_ledger().await);
    assert_eq!(run(&desk.folder, &desk.rekey(&desk.ledger))["revoked"], true);
}

#[tokio::test]
async fn each_half_is_done_while_the_other_cannot_be_and_is_not_called_the_whole() {
    let desk = Desk::start().await;
    let Desk { net, folder, address, ledger, .. } = &desk;
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let waiting = desk
        .in_background(&desk.rekey(&format!("--ledger http://{}", silent.local_addr().unwrap())));
    wait_for_log(&waiting, "the member shows the key as changed").await;
    assert!(!desk.old_key_spends_in_the_head() && waiting.exit_status().is_none());
    assert_fails(folder, &desk.rekey(""), "only the head's half");

    net.members().for_each(|(_, node)| node.kill());
    assert!(desk.old_key_spends_on_the_ledger().await);
    run(folder, &format!("rekey {address} --only ledger --prepare 1.json {ledger}"));
    assert_fails(folder, "sign 1.json --key old.key --yes", "not the account's owner key");
    run(folder, "sign 1.json --key funds.key --yes");
    run(folder, &format!("send 1.json {ledger}"));
    assert!(!desk.old_key_spends_on_the_ledger().await);
}

#[tokio::test]
async fn a_file_that_was_signed_offline_has_both_halves() {
    let desk = Desk::start().await;
    let Desk { folder, node, ledger, .. } = &desk;
    // As release 0.8.0 wrote it.
    run(folder, &desk.rekey("--only head --prepare 1.json"));
    run(folder, "sign 1.json --key funds.key --yes");
    assert_fails(folder, &format!("send 1.json {node} {ledger}"), "the file has no revocation");
    run(folder, &desk.rekey("--prepare 2.json"));
    assert!(text(&run(folder, "sign 2.json --key funds.key --yes")["signed"]).contains("ledger"));
    assert!(desk.old_key_spends_on_the_ledger().await);
    desk.net.ledger_admin().unwrap().flood(Flood { fee: 50, blocks: 1_000_000 }).await.unwrap();
    let sponsor = desk.net.folder(member(1)).join("funds.key");
    run(folder, &format!("send 2.json {node} {ledger} --fee-key {}", sponsor.display()));
    assert!(!desk.old_key_spends_on_the_ledger().await);
}

#[tokio::test]
async fn a_revocation_outbids_a_flood_and_outlasts_a_rollback() {
    let desk = Desk::start().await;
    let (admin, ledger) = (desk.net.ledger_admin().unwrap(), desk.net.ledger_client());
    admin.set_block_ms(BY_HAND_BLOCK_MS).await.unwrap();
    admin.flood(Flood { fee: 50, blocks: 1_000_000 }).await.unwrap();
    let rekey = desk.in_background(&desk.rekey(&desk.ledger).replace("--no-key", "--only ledger"));
    for is_erased in [true, false] {
        let is_in_a_block = || async {
            admin.mine(1).await?;
            anyhow::Context::context(ledger.revocation(&desk.address).await?, "it is in no block")
        };
        wait_for(Some(&rekey), is_in_a_block).await.unwrap();
        if is_erased {
            wait_for_log(&rekey, "waiting until that is final").await;
            admin.roll_back(Rollback::new(1, Erased::Drop)).await.unwrap();
            assert!(desk.old_key_spends_on_the_ledger().await && rekey.exit_status().is_none());
        }
    }
    admin.mine(headwater_format::limits::FINALITY_BLOCKS).await.unwrap();
    let ended = || async { anyhow::Context::context(rekey.exit_status(), "it runs") };
    assert!(wait_for(None, ended).await.unwrap().success());
    assert!(!desk.old_key_spends_on_the_ledger().await);
}

#[tokio::test]
async fn a_fee_key_bids_up_to_the_heads_dispute_fee() {
    for is_offline in [true, false] {
        let (mut spec, usual) = (spec(2), Terms::default().dispute_fee);
        spec.terms.dispute_fee = 2 * usual;
        let desk @ Desk { net, folder, node, ledger, .. } =
            &Desk::in_net(Net::funded(spec).await).await;
        let flood = Flood { fee: usual + 1, blocks: 1_000_000 };
        net.ledger_admin().unwrap().flood(flood).await.unwrap();
        run(folder, &desk.rekey("--prepare 1.json"));
        run(folder, "sign 1.json --key funds.key --yes");
        let key = text(&run(folder, "keygen fee.key")["public_key"]).parse().unwrap();
        let funds = [Entry::new(3 * usual, Address::owner_only(key))];
        let funds = net.ledger_admin().unwrap().faucet(&funds).await.unwrap();
        let command = if is_offline { format!("send 1.json {node}") } else { desk.rekey("") };
        run(folder, &format!("{command} {ledger} --fee-key fee.key --timeout 60"));
        assert!(!desk.old_key_spends_on_the_ledger().await);
        assert!(net.ledger_client().entries_by_id(&funds).await.unwrap()[0].is_none());
    }
}

#[tokio::test]
async fn a_file_is_finished_after_its_head_has_settled() {
    let desk @ Desk { net, folder, node, ledger, .. } = &Desk::start().await;
    run(folder, &desk.rekey("--prepare 1.json"));
    run(folder, "sign 1.json --key funds.key --yes");
    assert_fails(folder, &format!("send 1.json {node}"), "only the head's half");
    run(folder, &format!("close --yes {node}"));
    net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
    assert_eq!(run(folder, &format!("send 1.json {node} {ledger}"))["revoked"], true);
    assert!(!desk.old_key_spends_on_the_ledger().await);
}

#[tokio::test]
async fn a_thiefs_deposit_into_another_head_does_not_stand_for_an_id() {
    let desk @ Desk { net, folder, node, ledger, .. } = &Desk::start().await;
    let (address, admin) = (desk.address, net.ledger_admin().unwrap());
    let (head, entries) = (net.plan().manifests[0].head_id(), vec![Entry::new(5000, address)]);
    let tag = SecretKey::from_seed(hash_of("deposit tag", &(head, address, "top-up")).0);
    let terms = Deposit { head: HeadId([1; 32]), entries, refund: address, deadline: 1_000_000 };
    let inputs = admin.faucet(&[Entry::new(6000, address)]).await.unwrap();
    let operation = Some(Operation::Deposit(terms).into());
    let fake = Body { fee: 1000, operation, ..Body::new(inputs, Vec::new()) };
    let (stolen, own) = (read_key(&folder.join("old.key")).unwrap(), folder.join("funds.key"));
    let deposit = format!(
        "deposit 5000 --id top-up --from {address} --key {} --timeout 60 {node} {ledger}",
        own.display()
    );
    // It takes the place of a deposit that is under way.
    admin.set_block_ms(BY_HAND_BLOCK_MS).await.unwrap();
    let running = desk.in_background(&deposit);
    wait_for_log(&running, "its fee is").await;
    net.ledger_client().offer(&fake.sign([&stolen, &tag])).await.unwrap();
    net.change_pace(100).await.unwrap();
    let ended = || async { anyhow::Context::context(running.exit_status(), "it runs") };
    assert!(!wait_for(None, ended).await.unwrap().success());
    let said = std::fs::read_to_string(folder.join("rekey.log")).unwrap();
    assert!(said.contains("into another head"), "{said}");
    assert_fails(folder, &deposit, "into another head");
}
