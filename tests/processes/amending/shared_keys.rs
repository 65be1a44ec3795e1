//! A firm gives the same new keys to two heads, whose amendments overlap.

use headwater_devnet::MemberId;
use headwater_files::read_manifest;

use super::*;

/// Gives the firm the keys in the root folder as its next ones. Returns the command that approves them.
fn propose_shared_keys(net: &Net, firm: MemberId) -> String {
    let folder = net.folder(firm);
    for key in ["new-head.key", "new-fuel.key"] {
        std::fs::copy(net.root().join(key), folder.join(key)).unwrap();
    }
    card(&folder, "new-", &net.plan().member(firm).peer_address());
    let settings = std::fs::read_to_string(folder.join("node.toml")).unwrap();
    let next_keys = "next_head_key = \"new-head.key\"\nnext_fuel_key = \"new-fuel.key\"\n";
    std::fs::write(folder.join("node.toml"), format!("{next_keys}{settings}")).unwrap();
    let file = folder.join("next.json").display().to_string();
    let options = format!("--manifest manifest.json --card new-card.json {}", ledger(net));
    let proposal = run(&folder, &format!("amend propose {file} {options}"));
    format!("amend approve {file} --fingerprint {}", text(&proposal["fingerprint"]))
}

#[tokio::test]
async fn two_amendments_that_are_approved_at_once_bring_no_key_into_both_heads() {
    let mut spec = spec(2);
    spec.heads.push(2);
    let net = Net::funded(spec).await;
    run(net.root(), "keygen new-head.key");
    run(net.root(), "keygen new-fuel.key");
    fuel_times(&net, &net.root().join("new-fuel.key"), 2).await;
    let firms = [0, 1].map(|head| MemberId { head, member: 1 });
    let commands = firms.map(|firm| propose_shared_keys(&net, firm));

    // With no block for ten minutes, neither is announced before all have approved both.
    net.change_pace(600_000).await.unwrap();
    for (head, approve) in commands.iter().enumerate() {
        for id in [1, 0].map(|member| MemberId { head, member }) {
            let url = net.plan().member(id).api_url();
            let command = format!("{approve} --url {url} --token-file token");
            let answer = try_run(&net.folder(id), &command);
            if answer.is_err() {
                return assert_refused(answer, "already serves head");
            }
        }
    }
    net.change_pace(net.plan().spec.ledger.block_ms).await.unwrap();

    let mut keys = Vec::new();
    for firm in firms {
        net.wait_for_status(firm, |it| it.edition == 1 && it.amendment.is_none()).await;
        let folder = net.folder(firm);
        run(&folder, &format!("amend fetch newest.json --manifest manifest.json {}", ledger(&net)));
        keys.push(read_manifest(&folder.join("newest.json")).unwrap().members[1].keys.fuel);
    }
    assert!(keys[0] != keys[1], "two amendments share a key");
}

#[tokio::test]
async fn a_joiners_keys_serve_a_head_from_its_first_approval_also_after_the_ledgers_restart() {
    let mut two_heads = spec(2);
    two_heads.heads.push(2);
    let (net, spare) = (Net::funded(two_heads).await, Plan::new(spec(2)).unwrap());
    let [address, api] = [0, 1].map(|it| spare.member(member(it)).peer_address());
    let folder = net.root().join("joiner");
    std::fs::create_dir(&folder).unwrap();
    let funds = run(&folder, "keygen funds.key");
    let change = format!("--card {}", card(&folder, "", &address).display());
    let approve = propose(&net, "next.json", &change);
    let listed = format!("[peers]\n{} = \"{address}\"", text(&funds["public_key"]));
    edit_settings(&net, 0, |it| it.replace("[peers]", &listed));
    let _joiner = start_joiner(&net, &folder, &api, &[0, 1]).await;
    at(&net, 0, &approve).unwrap();

    net.ledger().unwrap().kill();
    net.start_ledger().await.unwrap();
    let other =
        format!("amend propose next.json --manifest manifest.json {change} {}", ledger(&net));
    let answer = try_run(&net.folder(MemberId { head: 1, member: 0 }), &other);
    assert_refused(answer, "already serves head");
}
