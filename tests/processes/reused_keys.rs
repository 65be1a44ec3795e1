//! An amendment brings no key that serves another head.

use headwater_devnet::{MemberId, wait_for};
use headwater_files::{pretty_json, read_manifest};

use crate::amending::at;
use crate::support::*;

#[tokio::test]
async fn no_step_of_an_amendment_takes_a_card_of_another_open_head() {
    let mut spec = spec(2);
    spec.heads.push(2);
    let net = Net::funded(spec).await;
    let [own, other] = [0, 1].map(|head| net.folder(MemberId { head, member: 0 }));
    let manifest_in =
        |folder: &std::path::Path| read_manifest(&folder.join("manifest.json")).unwrap();
    let card = manifest_in(&other).members[0].clone();
    let (file, funds) = (net.root().join("card.json").display().to_string(), card.keys.funds);
    let keys = format!("--head-key head.key --fuel-key fuel.key --funds {funds}");
    run(&other, &format!("card new {file} {keys} --address 127.0.0.1:1"));
    run(&other, &format!("card sign {file}"));
    let (naming, ledger) = (net.naming(), net.plan().ledger_url());
    let complaint = "member 2's head key already serves head";
    let propose = format!("amend propose next.json {naming} --ledger {ledger} --card card.json");
    assert_fails(net.root(), &propose, complaint);

    // As if it had been proposed before the other head opened.
    let mut next = manifest_in(&own).amended();
    next.members.push(card);
    std::fs::write(net.root().join("next.json"), pretty_json(&next)).unwrap();
    let approve = format!("amend approve next.json --fingerprint {}", next.hash().fingerprint());
    let refusal = at(&net, 0, &approve).unwrap_err();
    assert!(refusal.contains(complaint), "{refusal}");

    let at_start = |member| headwater_node::check_keys_unused(net.ledger_client(), &next, [member]);
    // A start only warns if the ledger is slow.
    let refused = || async { at_start(2).await.err().ok_or(anyhow::anyhow!("it is taken")) };
    assert!(wait_for(None, refused).await.unwrap().to_string().contains(complaint));
    at_start(0).await.unwrap();
}
