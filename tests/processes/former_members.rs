//! All head keys of a head's first manifest have leaked, after one of them was replaced.

use headwater_client::Client;
use headwater_files::{read_key, read_manifest};
use headwater_format::{AppliedRound, Certificate, Hash, TransferId};
use headwater_wallet::{Time, Verifier};

use crate::relay::relay;
use crate::support::*;
use crate::wallet::liar::{Liar, Lie};

/// That snapshot, with its first transfer paying more, and a valid certificate of the first manifest.
async fn forge(net: &Net, snapshot: u64) -> AppliedRound {
    let client = net.client(member(0)).unwrap();
    let rounds = headwater_reconcile::fetch_rounds(&client, snapshot - 1, Some(1), true).await;
    let mut round = rounds.unwrap().remove(0);
    round.transfers[0].transfer.body.outputs[0].amount += 1_000;
    let ids = round.transfers.iter().map(|it| Hash(it.transfer.id().0));
    round.header.transfers_root = round.header.root_over(ids.collect());
    signed_by_former_keys(net, round)
}

fn signed_by_former_keys(net: &Net, round: AppliedRound) -> AppliedRound {
    let sign =
        |it| round.header.signed_by(&read_key(&net.folder(member(it)).join("head.key")).unwrap());
    let (header, signatures) = (round.header.clone(), [0, 1].map(sign).into());
    AppliedRound {
        certificate: Some(Certificate { header, signatures, unpaid: Vec::new() }),
        ..round
    }
}

/// `paid` was saved under the first manifest, and `newest.json` has the second.
pub async fn cannot_make_up_history(net: &Net, paid: TransferId) {
    let (root, honest) = (net.root(), net.client(member(0)).unwrap());
    let newest = read_manifest(&root.join("newest.json")).unwrap();
    let mut receipt = honest.receipt(paid).await.unwrap();
    let snapshot = receipt.verify(&newest, None).unwrap();
    let forged = forge(net, snapshot).await;

    let liar = Liar::start(net).await;
    liar.tell(Lie::Forges(Box::new(forged.clone())));
    let token = std::fs::read_to_string(net.folder(member(0)).join("token")).unwrap();
    let lying = Client::new(liar.url.as_str(), &token, None).unwrap();
    // The second wallet hears of the amendment only from the ledger.
    for (manifest, ledger) in
        [(newest.clone(), None), (newest.through(0), Some(net.ledger_client().clone()))]
    {
        let wallet = Verifier::new(manifest, ledger, false);
        let verdict = wallet.bears_out(&lying, paid, snapshot).await;
        assert!(format!("{verdict:?}").contains("does not lead to"), "{verdict:?}");
        assert!(wallet.bears_out(&honest, paid, snapshot).await.unwrap());
    }

    let ending = relay(liar.url.clone(), move |path, _, said| match path {
        "/v1/status" => (said["history_from"], said["saved"]) = (snapshot.into(), snapshot.into()),
        "/v1/barrier" => said["snapshot"] = snapshot.into(),
        _ => {}
    });
    let (at, url, file) = (net.folder(member(0)), ending.await, root.join("newest.json"));
    let save =
        format!("archive save fork --url {url} --token-file token --manifest {}", file.display());
    let refused = move || assert_fails(&at, &save, "does not lead to");
    tokio::task::spawn_blocking(refused).await.unwrap();

    // A false time on the next snapshot would end the period before the payment.
    let (mut late, to) = (forged.clone(), Time::now());
    late.header.time_ms = to.0 + 1;
    liar.tell(Lie::ForgesOne(Box::new(signed_by_former_keys(net, late))));
    let ending = relay(liar.url.clone(), move |path, _, said| {
        if path == "/v1/status" {
            said["saved"] = snapshot.into();
        }
    });
    let (at, payee, url) = (net.folder(member(0)), net.address(member(1)), ending.await);
    let source = format!("--url {url} --token-file token --ledger {}", net.plan().ledger_url());
    let statement = format!("statement {payee} --to {to} {source}");
    let refused = move || assert_fails(&at, &statement, "does not lead to");
    tokio::task::spawn_blocking(refused).await.unwrap();

    let first = serde_json::json!(newest.through(0));
    let denier = relay(net.plan().member(member(0)).api_url(), move |path, _, said| {
        if path.starts_with("/v1/manifest") {
            said.clone_from(&first);
        }
    });
    let source =
        format!("--url {} --token-file token --ledger {}", denier.await, net.plan().ledger_url());
    let (at, payee, newest_file) =
        (net.folder(member(0)), net.address(member(1)), root.join("newest.json"));
    let despite_the_denial = move || {
        assert_fails(&at, &format!("archive save denied {source}"), "lacks an amendment");
        // Only a statement that is tied to the present keys verifies with those.
        run(&at, &format!("statement {payee} --to {snapshot} --out old.json {source}"));
        run(&at, &format!("statement --verify old.json --manifest {}", newest_file.display()));
    };
    tokio::task::spawn_blocking(despite_the_denial).await.unwrap();

    liar.tell(Lie::ForgesExcerpts(Box::new(forged.clone())));
    let (payee, from) = (net.address(member(1)), snapshot - 1);
    let source = format!("--own-member --url {} --ledger {}", liar.url, net.plan().ledger_url());
    let statement = format!("statement {payee} --from {from} --token-file token {source}");
    let at = net.folder(member(0));
    let refused = move || assert_fails(&at, &statement, "does not lead to");
    tokio::task::spawn_blocking(refused).await.unwrap();

    let (folder, (name, part)) =
        (root.join("forged"), headwater_store::encode_part(&[forged]).unwrap());
    std::fs::create_dir(&folder).unwrap();
    std::fs::copy(root.join("newest.json"), folder.join("manifest.json")).unwrap();
    std::fs::write(folder.join(name.to_string()), part).unwrap();
    assert_fails(root, "archive verify forged --manifest newest.json", "former keys");

    receipt.snapshot.descent = None;
    std::fs::write(root.join("receipt.json"), serde_json::to_vec(&receipt).unwrap()).unwrap();
    assert_fails(root, "receipt verify receipt.json --manifest newest.json", "former keys");
    run(root, &format!("receipt verify receipt.json {}", net.naming()));
}
