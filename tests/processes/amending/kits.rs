//! Anyone can write a kit of a later edition, so one in a data folder proves no manifest.

use headwater_files::{ExitKit, KIT_FILE};
use headwater_format::{HeaderVersion, MemberCard, SecretKey};

use super::*;

/// Of an edition that nobody approved, in which a stranger has every head key.
fn made_up(ExitKit { manifest, mut certificate }: ExitKit) -> ExitKit {
    let key = |seed| SecretKey::from_seed([seed; 32]);
    let mut next = manifest.amended();
    next.members = [0, 10].map(|it| MemberCard::new(&key(it), &key(it + 1), &key(it + 2))).into();
    let HeaderVersion::V3 { manifest, edition, .. } = &mut certificate.header.version else {
        panic!("a new head has version 3")
    };
    (*manifest, *edition) = (next.hash(), 1);
    certificate.signatures = [0, 10].map(|it| certificate.header.signed_by(&key(it))).into();
    ExitKit { manifest: next, certificate }
}

/// `guard` is all that runs of member 1, and is given such a kit in `data`.
async fn contests_despite_a_made_up_kit(net: &Net, tower: &Process, guard: &Process, data: &str) {
    let stale = net.client(member(0)).unwrap().exit_kit().await.unwrap();
    let saved = net.send(0, 1, 5).await;
    net.members().for_each(|(_, process)| process.kill());
    tower.kill();
    let path = net.folder(member(1)).join(data).join(KIT_FILE);
    made_up(stale.clone()).write(&path).unwrap();
    ExitKit::read(&path).unwrap();
    guard.start().unwrap();
    net.close_with(member(0), stale.certificate).await.unwrap();
    let settled = wait_for(Some(guard), || async {
        let head = net.ledger_client().head(stale.manifest.head_id()).await?.unwrap();
        anyhow::ensure!(head.settled_height.is_some());
        Ok(head.certificate.number())
    });
    assert!(settled.await.unwrap() >= saved);
}

#[tokio::test]
async fn a_made_up_edition_in_its_folder_disarms_no_node() {
    let (net, tower) = with_watchtower(spec(2)).await;
    contests_despite_a_made_up_kit(&net, &tower, net.member(member(1)), "data").await;
}

#[tokio::test]
async fn a_made_up_edition_in_its_folder_disarms_no_watchtower() {
    let (net, tower) = with_watchtower(spec(2)).await;
    contests_despite_a_made_up_kit(&net, &tower, &tower, "tower").await;
}
