//! Which withdrawals a member calls paid.

use headwater_format::{
    Asset, Body, Entry, Operation, Round, RoundInputs, RoundResults, TransferId,
};
use headwater_head::{ReadValue, Reply, Request};
use headwater_http::Scope;
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_ledger_net::{
    BY_HAND_BLOCK_MS, LedgerAdmin, LedgerClient, LedgerServer, ServerOptions,
};
use headwater_server::Call;
use headwater_store::Record;

use crate::rig::Rig;

pub async fn ledger_by_hand() -> (tempfile::TempDir, LedgerClient, LedgerAdmin) {
    let folder = tempfile::tempdir().unwrap();
    let mut options = ServerOptions::new(folder.path());
    (options.id, options.config.block_ms) = (Some(LEDGER_ID), BY_HAND_BLOCK_MS);
    let server = LedgerServer::bind(options).await.unwrap();
    let ledger = LedgerClient::new(&server.url(), None).unwrap();
    let admin = ledger.admin(server.admin_token().clone());
    tokio::spawn(server.run(std::future::pending()));
    (folder, ledger, admin)
}

pub async fn include(
    ledger: &LedgerClient,
    admin: &LedgerAdmin,
    operation: Operation,
) -> TransferId {
    let payer = testkit::key("payer", 0);
    let grant =
        Entry::new(1 + operation.locked_value().of(Asset::COIN) as u64, testkit::address(&payer));
    let body = Body::new(admin.faucet(&[grant]).await.unwrap(), Vec::new());
    let transfer = Body { fee: 1, operation: Some(operation.into()), ..body }.sign([&payer]);
    ledger.offer(&transfer).await.unwrap();
    admin.mine(1).await.unwrap();
    transfer.id()
}

/// What a member says of withdrawal 0, which it has saved for `payee`. Its best certificate is a later
/// one, by which the ledger has paid that withdrawal to payee 0.
async fn is_called_paid(payee: u64) -> bool {
    let (_folder, ledger, admin) = ledger_by_hand().await;
    let include = |operation| include(&ledger, &admin, operation);
    let withdraw = |head: &mut TestHead, payee| {
        head.credit(0, 1000);
        head.withdraw(0, Entry::new(5, testkit::address(&testkit::key("payee", payee))));
        head.certify()
    };

    let mut rig = Rig::start_with(|_| {}, |backend| backend.ledger = ledger.clone()).await;
    let mut rival = TestHead::new(LEDGER_ID, 1, 2, testkit::terms());
    include(rival.open()).await;
    let deposit = include(rival.deposit(0, 1000, 100)).await;
    include(rival.absorb(&[deposit])).await;
    withdraw(&mut rival, 0);
    let (best, approved, absorb) = ([(); 2].map(|()| rival.certify())[1].clone(), vec![], vec![]);
    include(Operation::Sync { certificate: best.clone(), approved, absorb }).await;

    let own = withdraw(&mut rig.head, payee);
    let inputs = RoundInputs { number: 1, parcels: vec![], events: vec![], forged: vec![] };
    let round = Round { header: own.header.clone(), inputs, results: RoundResults::default() };
    rig.log.append(&[Record::Round(round.into()), Record::Certified(own.into())]).unwrap();
    rig.saved.send_replace(1);

    let client = rig.client(Scope::Read);
    let member = async {
        while let Some(Call::Request { reply, request, .. }) = rig.calls.recv().await {
            let _ = reply.send(match request {
                Request::Certificate => Reply::Certificate(Some(best.clone().into())),
                _ => Reply::Read { snapshot: 1, value: ReadValue::Barrier },
            });
        }
    };
    tokio::select! { told = client.withdrawal(0) => told.unwrap().paid, () = member => panic!() }
}

#[tokio::test]
async fn not_one_that_a_later_header_of_another_chain_has_paid_to_somebody_else() {
    assert_eq!([is_called_paid(0).await, is_called_paid(1).await], [true, false]);
}
