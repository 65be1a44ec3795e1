//! What a client concludes from the ledger's answers.

use headwater_format::{Address, Asset, Body, Entry, EntryId, Operation, PublicKey};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_ledger_net::*;
use tempfile::TempDir;

struct Running {
    client: LedgerClient,
    admin: LedgerAdmin,
    _folder: TempDir,
}

impl Running {
    async fn new() -> Self {
        let folder = TempDir::new().unwrap();
        let mut options = ServerOptions::new(folder.path());
        (options.id, options.config.block_ms) = (Some(LEDGER_ID), BY_HAND_BLOCK_MS);
        let server = LedgerServer::bind(options).await.unwrap();
        let client = LedgerClient::new(&server.url(), None).unwrap();
        let admin = client.admin(server.admin_token().clone());
        tokio::spawn(server.run(std::future::pending()));
        Self { client, admin, _folder: folder }
    }

    async fn include(&self, operation: Operation) -> headwater_format::TransferId {
        let payer = testkit::key("payer", 0);
        let grant = Entry::new(
            1 + operation.locked_value().of(Asset::COIN) as u64,
            testkit::address(&payer),
        );
        let body = Body::new(self.admin.faucet(&[grant]).await.unwrap(), Vec::new());
        let transfer = Body { fee: 1, operation: Some(operation.into()), ..body }.sign([&payer]);
        self.client.offer(&transfer).await.unwrap();
        self.admin.mine(1).await.unwrap();
        transfer.id()
    }

    /// A head that has just paid its first withdrawal.
    async fn withdraw_to(&self, address: Address) -> TestHead {
        let mut head = TestHead::new(LEDGER_ID, 0, 2, testkit::terms());
        self.include(head.open()).await;
        let deposit = self.include(head.deposit(0, 1000, 100)).await;
        self.include(head.absorb(&[deposit])).await;
        head.credit(0, 1000);
        head.withdraw(0, Entry::new(5, address));
        let (certificate, approved, absorb) = (head.certify(), Vec::new(), Vec::new());
        self.include(Operation::Sync { certificate, approved, absorb }).await;
        head
    }
}

#[tokio::test]
async fn a_first_url_that_is_stuck_is_not_believed_over_one_that_is_ahead() {
    let (stuck, current) = (Running::new().await, Running::new().await);
    stuck.admin.mine(20).await.unwrap();
    current.admin.mine(50).await.unwrap();
    let urls = format!("{},{}", stuck.client.url(), current.client.url());
    let head = TestHead::new(LEDGER_ID, 0, 2, testkit::terms());
    let client = LedgerClient::new(&urls, None).unwrap();
    let views = Views::new(&client, &head.manifest, testkit::key("fuel", 0).public());
    assert_eq!(views.look().await.unwrap().tip.height, 50);
}

#[tokio::test]
async fn a_withdrawal_is_final_with_its_block_whether_or_not_it_is_spent() {
    let (ledger, payee) = (Running::new().await, testkit::key("payee", 0));
    let head = ledger.withdraw_to(testkit::address(&payee)).await;
    let spend = Body { fee: 5, ..Body::new(vec![EntryId::of_withdrawal(head.id, 0)], Vec::new()) };
    ledger.client.offer(&spend.sign([&payee])).await.unwrap();
    for (blocks, is_final) in [(9, false), (1, true)] {
        ledger.admin.mine(blocks).await.unwrap();
        assert_eq!(
            ledger.client.withdrawal_is_final(head.id, 0, None).await.unwrap(),
            Some(is_final)
        );
        let paid = ledger.client.paid_withdrawals(&[EntryId::of_withdrawal(head.id, 0)]).await;
        assert_eq!(
            paid.unwrap()[0].map(|it| it.address),
            is_final.then(|| testkit::address(&payee))
        );
    }
    assert_eq!(ledger.client.withdrawal_is_final(head.id, 1, None).await.unwrap(), None);
}

#[tokio::test]
async fn blocks_stay_readable_though_a_head_pays_a_key_that_anyone_could_sign_for() {
    let (ledger, address) = (Running::new().await, Address::owner_only(PublicKey([0; 32])));
    assert!(address.has_small_order_key());
    let head = ledger.withdraw_to(address).await;
    let block = ledger.client.blocks(0).await.unwrap().pop().unwrap();
    assert_eq!(block.transactions[0].payouts[0].entry.address, address);
    assert!(ledger.client.head(head.id).await.unwrap().is_some());
}

/// A URL that passes nothing on until it is opened.
async fn behind_a_gate(ledger: &Running) -> (String, tokio::sync::watch::Sender<bool>) {
    let gate = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", gate.local_addr().unwrap());
    let far = ledger.client.url().replace("http://", "");
    let (open, is_open) = tokio::sync::watch::channel(false);
    tokio::spawn(async move {
        while let Ok((mut near, _)) = gate.accept().await {
            is_open.clone().wait_for(|is| *is).await.map(drop).unwrap();
            let mut far = tokio::net::TcpStream::connect(&far).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    (url, open)
}

#[tokio::test]
async fn a_caller_that_is_in_no_hurry_waits_for_a_slow_url() {
    let (stuck, current) = (Running::new().await, Running::new().await);
    stuck.admin.mine(1).await.unwrap();
    current.admin.mine(50).await.unwrap();
    let (slow, open) = behind_a_gate(&current).await;
    let urls = format!("{},{slow}", stuck.client.url());
    let client = LedgerClient::new(&urls, None).unwrap().as_found().await.unwrap();
    assert_eq!(client.info().await.unwrap().height, 1);
    tokio::join!(client.hear_every_url(), async { open.send_replace(true) });
    assert_eq!(client.info().await.unwrap().height, 50);
}

#[tokio::test]
async fn a_url_with_no_young_tip_cuts_no_wait_for_a_slow_one_short() {
    let (stuck, current) = (Running::new().await, Running::new().await);
    current.admin.mine(50).await.unwrap();
    let (slow, open) = behind_a_gate(&current).await;
    let urls = format!("{},{slow}", stuck.client.url());
    let client = LedgerClient::new(&urls, None).unwrap().as_found().await.unwrap();
    let (info, _) = tokio::join!(client.info(), async {
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        open.send_replace(true)
    });
    assert_eq!(info.unwrap().height, 50);
}

#[tokio::test]
async fn a_reply_that_no_ledger_would_give_is_not_read_to_its_end() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let huge = axum::Router::new().fallback(async || vec![b' '; 64 << 20]);
    tokio::spawn(axum::serve(listener, huge).into_future());
    let error = LedgerClient::new(&url, None).unwrap().info().await.unwrap_err();
    assert!(error.to_string().contains("reply is too long"), "{error}");
}

#[tokio::test]
async fn a_withdrawal_that_a_rival_header_paid_to_another_is_not_called_paid() {
    let [thief, payee] = [0, 1].map(|it| testkit::address(&testkit::key("payee", it)));
    let ledger = Running::new().await;
    let mut head = ledger.withdraw_to(thief).await;
    let mut own = head.certify();
    for (address, is_final) in [(thief, Some(false)), (payee, None)] {
        own.unpaid[0].address = address;
        let found = ledger.client.withdrawal_is_final(head.id, 0, Some(&own)).await;
        assert_eq!(found.unwrap(), is_final);
    }
}

#[tokio::test]
async fn a_list_of_entries_that_leads_back_to_an_earlier_page_ends() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let page = format!(r#"{{"entries":[],"next":{{"amount":"1","id":"{}"}}}}"#, EntryId::default());
    let routes = axum::Router::new().fallback(async move || page);
    tokio::spawn(axum::serve(listener, routes).into_future());
    let (client, address) =
        (LedgerClient::new(&url, None).unwrap(), Address::owner_only(PublicKey([1; 32])));
    let error = client.all_entries(&address, Asset::COIN).await.unwrap_err();
    assert!(error.to_string().contains("never ends"), "{error}");
}
