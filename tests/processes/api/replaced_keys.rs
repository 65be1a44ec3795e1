//! What a head sends to the main ledger for an address whose key it has replaced.

use headwater_files::read_json;
use headwater_format::{Address, Asset};
use serde_json::Value;

use super::Shell;
use crate::support::*;

#[tokio::test]
async fn withdrawals_and_refunds_go_to_the_owner_alone_and_an_id_still_deposits_once() {
    let net = Net::funded(spec(2)).await;
    let Shell { folder, node, ledger, payer } = Shell::at(&net, 0);
    let (owner, old) = (net.address(member(0)), run(&folder, "keygen old.key"));
    let desk = Address { account: Some(text(&old["public_key"]).parse().unwrap()), ..owner };
    let withdraw = format!("withdraw 90000 --to {desk} {payer}");
    let named = owner.named(super::accounts::manifest(&net).head_id());
    let before = run(&folder, &withdraw);
    run(&folder, &format!("rekey {desk} --no-key --key funds.key {node} {ledger}"));
    for (report, address) in
        [(before, desk), (run(&folder, &format!("{withdraw} --id w --from {named}")), owner)]
    {
        let entries = net.ledger_client().all_entries(&address, Asset::COIN).await.unwrap();
        assert!(entries.iter().any(|it| it.id.to_string() == text(&report["withdrawal"]["entry"])));
    }

    let deposit = format!("deposit 5000 --from {desk} --id d {ledger} {payer}");
    run(&folder, &format!("{deposit} --journal first --prepare d.json"));
    let prepared: Value = read_json(&folder.join("d.json")).unwrap();
    assert!(prepared.to_string().contains(&format!(r#""refund":"{owner}""#)));
    let [first, second] =
        ["first", "second"].map(|it| run(&folder, &format!("{deposit} --journal {it}")));
    assert_eq!(first["id"], second["id"]);
}

#[tokio::test]
async fn nothing_goes_back_to_a_key_that_is_replaced_in_the_head_and_not_yet_revoked() {
    let net = Net::funded(spec(2)).await;
    let Shell { folder, node, ledger, payer } = Shell::at(&net, 0);
    let (owner, old) = (net.address(member(0)), run(&folder, "keygen old.key"));
    let desk = Address { account: Some(text(&old["public_key"]).parse().unwrap()), ..owner };
    let withdraw = format!("withdraw 90000 --to {desk} {payer}");
    run(&folder, &withdraw);
    run(&folder, &format!("rekey {desk} --no-key --only head --key funds.key {node}"));
    assert!(net.ledger_client().revocation(&desk).await.unwrap().is_none());
    let named = owner.named(super::accounts::manifest(&net).head_id());
    let report = run(&folder, &format!("{withdraw} --id w --from {named}"));
    let entries = net.ledger_client().all_entries(&owner, Asset::COIN).await.unwrap();
    assert!(entries.iter().any(|it| it.id.to_string() == text(&report["withdrawal"]["entry"])));
    run(&folder, &format!("deposit 5000 --from {desk} {ledger} {payer} --prepare d.json"));
    let prepared: Value = read_json(&folder.join("d.json")).unwrap();
    assert!(prepared.to_string().contains(&format!(r#""refund":"{owner}""#)));
}
