//! No process stays behind in the old release.

use headwater_client::api::Condition;
use headwater_files::{pretty_json, read_json, read_key};
use headwater_release::words::{Agreement, Question};

use super::*;

#[tokio::test]
async fn a_restored_watchtower_and_a_node_that_dials_nobody_are_told() {
    let (net, tower) = with_watchtower(spec(2)).await;
    let (release, nodes) = (build_next(&net), nodes(&net));
    let stage = format!("upgrade stage {}/next tower --fuel-key tower.key", net.root().display());
    run(&nodes[1].folder, &stage);
    nodes.iter().for_each(|node| node.stage(&net));
    nodes[1].runs(&release).await;
    nodes[0].runs(&release).await;

    let towers = nodes[1].folder.join("tower").join(AGREEMENT);
    for _ in 0..2 {
        wait_for(Some(&tower), || async { Ok(towers.metadata()?) }).await.unwrap();
        tower.kill();
        std::fs::remove_file(&towers).unwrap();
        tower.start().unwrap();
    }
    wait_for(Some(&tower), || async { Ok(towers.metadata()?) }).await.unwrap();

    nodes[0].process.kill();
    // As after a change of members, the other's agreement is no longer good.
    nodes[1].restart(|| {
        let path = nodes[1].data().join(AGREEMENT);
        let mut agreement: Agreement = read_json(&path).unwrap();
        agreement.signatures.pop();
        std::fs::write(path, pretty_json(&agreement)).unwrap();
    });
    nodes[0].restart(|| {
        std::fs::remove_file(nodes[0].data().join(AGREEMENT)).unwrap();
        let (path, peer) =
            (nodes[0].folder.join("node.toml"), net.plan().member(member(1)).peer_address());
        let settings = std::fs::read_to_string(&path).unwrap();
        let kept = Vec::from_iter(settings.lines().filter(|line| !line.contains(&peer)));
        assert_eq!(kept.len() + 1, settings.lines().count());
        std::fs::write(path, kept.join("\n")).unwrap();
    });
    nodes[0].runs(&release).await;
    net.send(0, 1, 1).await;
}

#[tokio::test]
async fn a_program_is_not_taken_back_if_an_earlier_yes_completes_an_agreement() {
    let net = Net::funded(spec(2)).await;
    let (release, nodes) = (build_next(&net), nodes(&net));
    nodes[0].stage(&net);
    nodes[0].waits_for(&[1], "").await;
    nodes[1].process.kill();
    nodes[1].stage(&net);
    let head = nodes[0].client.status().await.unwrap().member.head;
    let question = Question { head, release: release.clone(), nonce: Default::default() };
    let yes = |it: &Node| question.yes(None, &read_key(&it.folder.join("head.key")).unwrap());
    let agreement = Agreement { signatures: nodes.iter().map(yes).collect(), question };
    std::fs::write(nodes[1].data().join(AGREEMENT), pretty_json(&agreement)).unwrap();

    // It waits for as long as this test does not poll it.
    let folder = headwater_release::Folder(nodes[0].data());
    let mut taking_back = std::pin::pin!(folder.take_back());
    assert!(futures_util::FutureExt::now_or_never(&mut taking_back).is_none());
    nodes[0].waits_for(&[0, 1], "being taken back").await;
    nodes[1].process.start().unwrap();
    nodes[0].runs(&release).await;
    assert_eq!(taking_back.await.unwrap(), []);
    net.send(0, 1, 1).await;
}

/// Two releases may speak one protocol, and then nothing shows that a peer has not gone over.
#[tokio::test]
async fn a_node_that_is_linked_is_told_too() {
    let net = Net::funded(spec(2)).await;
    let (release, nodes) = (headwater_node::release().to_string(), nodes(&net));
    let head = net.plan().manifests[0].head_id();
    let question = Question { head, release: release.clone(), nonce: Default::default() };
    let yes = |it: &Node| question.yes(None, &read_key(&it.folder.join("head.key")).unwrap());
    let agreement = Agreement { signatures: nodes.iter().map(yes).collect(), question };
    let path = nodes[0].data().join(AGREEMENT);
    nodes[0].restart(|| std::fs::write(path, pretty_json(&agreement)).unwrap());

    // This program under a lower version, with the same protocol.
    let (mut bytes, version) = (std::fs::read(BINARY).unwrap(), env!("CARGO_PKG_VERSION"));
    let lower = format!("0.0.{}", "1".repeat(version.len() - "0.0.".len()));
    let places = Vec::from_iter(memchr::memmem::find_iter(&bytes, version));
    places.into_iter().for_each(|at| bytes[at..][..lower.len()].copy_from_slice(lower.as_bytes()));
    let (old, settings) = (net.root().join("old"), nodes[1].folder.join("node.toml"));
    write_program(&old, bytes);

    // It dials nobody, and so asks nobody.
    nodes[1].process.kill();
    let (text, peer) =
        (std::fs::read_to_string(&settings).unwrap(), net.plan().member(member(0)).peer_address());
    let kept = Vec::from_iter(text.lines().filter(|line| !line.contains(&peer)));
    std::fs::write(&settings, kept.join("\n")).unwrap();
    let process = Process::new(&old, vec!["node".into(), settings.into()], net.root().join("log"));
    process.start().unwrap();
    let behind = Node { process: &process, ..nodes.into_iter().nth(1).unwrap() };
    behind.until(|it| it.release != release && it.member.condition == Condition::Saving).await;
    let mut stage = std::process::Command::new(&old);
    stage.args(["upgrade", "stage", BINARY]).current_dir(&behind.folder);
    assert!(stage.output_in_time().unwrap().status.success());
    behind.runs(&release).await;
}
