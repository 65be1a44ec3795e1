//! One member shows a later manifest that its head never had.

use headwater_files::{read_key, read_manifest};
use headwater_format::{
    AppliedRound, Asset, Certificate, Changing, HeaderVersion, Manifest, MemberCard, SecretKey,
};
use headwater_reconcile::fetch_rounds;

use crate::support::*;
use crate::wallet::liar::{Liar, Lie};

fn at(net: &Net, url: &str, command: &str) -> String {
    format!("{command} --url {url} --token-file {}", net.folder(member(0)).join("token").display())
}

/// The round after `after`, under a manifest in which a puppet of member 0 has replaced member 1.
async fn coup(net: &Net, after: u64) -> (Manifest, AppliedRound) {
    let client = net.client(member(0)).unwrap();
    let [head, fuel, funds] = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
    let mut made_up = client.manifest().await.unwrap().amended();
    made_up.members[1] = MemberCard::new(&head, &fuel, &funds);
    let mut round = fetch_rounds(&client, after, Some(1), true).await.unwrap().remove(0);
    let HeaderVersion::V3 { manifest, edition, changing, .. } = &mut round.header.version else {
        panic!("a new head has version 3")
    };
    (*manifest, *edition) = (made_up.hash(), 1);
    *changing = Some(Box::new(Changing::Announcing { next: made_up.hash() }));
    let own = read_key(&net.folder(member(0)).join("head.key")).unwrap();
    let signatures = [own, head].map(|key| round.header.signed_by(&key)).into();
    let header = round.header.clone();
    round.certificate = Some(Certificate { header, signatures, unpaid: Vec::new() });
    (made_up, round)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_manifest_that_one_member_has_made_up_enters_no_archive_and_proves_no_key() {
    let net = Net::funded(spec(2)).await;
    let (root, honest) = (net.root(), net.plan().member(member(0)).api_url());
    let archived = run(root, &at(&net, &honest, "archive save archive"))["last"].as_u64().unwrap();
    let saved = net.send(0, 1, 5).await;
    let ((made_up, round), liar) = (coup(&net, archived).await, Liar::start(&net).await);
    liar.show(made_up);
    liar.tell(Lie::Forges(Box::new(round)));

    assert_fails(root, &at(&net, &liar.url, "archive save archive"), "false history");
    assert_eq!(read_manifest(&root.join("archive/manifest.json")).unwrap().edition(), 0);
    assert!(run(root, &at(&net, &honest, "archive save archive"))["last"].as_u64() >= Some(saved));

    let rekey = format!("rekey {} --no-key --prepare rekey.json", net.head_address(member(0)));
    assert_fails(root, &at(&net, &liar.url, &rekey), "give the main ledger's URL");
    let rekey = format!("{rekey} --ledger {}", net.plan().ledger_url());
    assert_fails(root, &at(&net, &liar.url, &rekey), "the main ledger does not show");
}

#[tokio::test]
async fn an_archive_with_a_made_up_manifest_gives_no_statement() {
    let net = Net::funded(spec(2)).await;
    let (root, honest) = (net.root(), net.plan().member(member(0)).api_url());
    let archived = run(root, &at(&net, &honest, "archive save archive"))["last"].as_u64().unwrap();
    net.send(0, 1, 5).await;
    let (made_up, round) = coup(&net, archived).await;
    let (name, part) = headwater_store::encode_part(&[round]).unwrap();
    std::fs::write(root.join(format!("archive/{name}")), part).unwrap();
    std::fs::write(root.join("archive/manifest.json"), headwater_files::pretty_json(&made_up))
        .unwrap();
    let statement =
        format!("statement {} --archive archive {}", net.address(member(1)), net.naming());
    assert_fails(root, &statement, "does not prove it");
}

/// An amendment has added `euro`, with 2 decimals. The payer has the first manifest, and no ledger.
pub async fn cannot_change_an_assets_decimals(net: &Net, euro: Asset) {
    let (client, liar) = (net.client(member(0)).unwrap(), Liar::start(net).await);
    let mut made_up = client.newest_manifest().await.unwrap().on_its_word();
    made_up.assets[0].unit.decimals = 3;
    liar.show(made_up);
    let (key, to) = (net.folder(member(0)).join("funds.key"), net.head_address(member(1)));
    let pay = format!("pay {to} 0.10 --asset EUR --key {} {}", key.display(), net.naming());
    let (root, pay) = (net.root().to_owned(), at(net, &liar.url, &pay));
    let paid = tokio::task::spawn_blocking(move || try_run(&root, &pay)).await.unwrap();
    assert!(paid.as_ref().is_err_and(|it| it.contains("give the main ledger's URL")), "{paid:?}");
    assert_eq!(net.balance_in(member(1), euro).await.unwrap(), 0);
}
