//! Firms set up a head with the commands of `docs/operate/join.md`, each in a folder of its own.

mod additions;
mod manual;
mod parts;
mod reloads;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use headwater_client::{Client, api::Condition};
use headwater_devnet::{MemberId, MemberPlan, Plan, wait_for};
use headwater_format::{Entry, MemberCard};
use serde_json::Value;

use crate::support::*;

const CARDS: &str = "../0/card.json ../1/card.json";

/// Makes keys and an unsigned card. The funds key stays in a folder apart.
fn start_card(root: &Path, firm: usize, address: &str) -> PathBuf {
    let folder = root.join(firm.to_string());
    fs::create_dir(&folder).unwrap();
    run(&folder, "keygen head.key");
    run(&folder, "keygen fuel.key");
    let funds = run(&folder, "keygen offline/funds.key");
    let funds = text(&funds["public_key"]);
    run(
        &folder,
        &format!(
            "card new card.json --name Müller&Söhne-{firm} --funds {funds} --address {address}"
        ),
    );
    folder
}

fn sign_card(folder: &Path) {
    run(&folder.join("offline"), "card sign ../card.json");
}

/// Returns each firm's folder, and what `configure` told it.
fn join(root: &Path, plan: &Plan, ledger: &str) -> [(PathBuf, Value); 2] {
    let listed = |firm, of: fn(&MemberPlan) -> Option<String>| {
        plan.machines(member(firm)).filter_map(of).collect::<Vec<_>>().join(",")
    };
    let firms =
        [0, 1].map(|firm| start_card(root, firm, &listed(firm, |it| Some(it.peer_address()))));
    firms.iter().for_each(|folder| sign_card(folder));
    // A set-up that is run again keeps the signature, and changes no card.
    let funds = run(&firms[0], "keygen offline/funds.key --show")["public_key"].take();
    let address = listed(0, |it| Some(it.peer_address()));
    let card = format!("card new card.json --funds {} --address {address}", text(&funds));
    assert_eq!(run(&firms[0], &format!("{card} --name Müller&Söhne-0"))["signed"], true);
    assert_fails(&firms[0], &card, "exists already");
    let made = run(&firms[0], &format!("manifest new {CARDS} --ledger {ledger}"));
    fs::copy(firms[0].join("manifest.json"), firms[1].join("manifest.json")).unwrap();
    assert_eq!(run(&firms[1], "manifest show")["fingerprint"], made["fingerprint"]);
    [0, 1].map(|firm| {
        let api = listed(firm, |it| Some(format!("127.0.0.1:{}", it.api_port)));
        let mut configure = format!("configure {CARDS} --ledger {} --api {api}", plan.ledger_url());
        if plan.spec.groups.contains(&member(firm)) {
            assert_fails(&firms[firm], &configure, "--group: give 3 addresses");
            configure += &format!(" --group {}", listed(firm, MemberPlan::group_address));
        }
        let configured = run(&firms[firm], &configure);
        assert_eq!(run(&firms[firm], &configure), configured);
        (firms[firm].clone(), configured)
    })
}

#[tokio::test]
async fn a_lone_node_and_a_group_open_a_head() {
    // The devnet lends only its ledger and its free ports.
    let mut spec = spec(2);
    spec.groups.insert(member(1));
    let net = Net::lay_out(Plan::new(spec).unwrap());
    net.start_ledger().await.unwrap();
    let mut nodes = Vec::new();
    for (folder, configured) in join(net.root(), net.plan(), &net.plan().ledger_url()) {
        let amount = text(&configured["fuel"]).parse().unwrap();
        let address = text(&configured["fuel_address"]).parse().unwrap();
        net.ledger_admin().unwrap().faucet(&[Entry::new(amount, address)]).await.unwrap();
        for config in configured["files"].as_array().unwrap().iter().map(|it| folder.join(text(it)))
        {
            let node =
                background(&["node", config.to_str().unwrap()], &config.with_extension("log"));
            nodes.push((node, fs::read_to_string(folder.join("read.token")).unwrap()));
        }
    }
    assert_eq!(nodes.len(), 4);
    let machines = [0, 1].into_iter().flat_map(|firm| net.plan().machines(member(firm)));
    for (machine, (node, token)) in machines.zip(&nodes) {
        let client = Client::new(&machine.api_url(), token, None).unwrap();
        let is_saving = || async {
            let status = client.status().await?;
            assert_eq!(status.name_of(1), "Müller&Söhne-1");
            let status = status.member;
            let is_whole = status.group.as_ref().is_none_or(|group| group.has_slack);
            let is_right = status.member == machine.id.member && is_whole;
            ensure!(status.condition == Condition::Saving && is_right, "{status:?}");
            Ok(())
        };
        wait_for(Some(node), is_saving).await.unwrap();
    }
}

#[tokio::test]
async fn a_head_key_or_a_fuel_key_serves_one_head_at_a_time() {
    let net = Net::funded(spec(2)).await;
    let (url, id) = (net.plan().ledger_url(), net.plan().ledger_id);
    let combine = |ledger: &str| format!("manifest new {CARDS} --ledger {ledger}");
    // Member 0 copies one of its keys for a second head.
    let [head, fuel, funds] = ["head", "fuel", "funds"].map(|role| {
        let root = net.root().join(role);
        fs::create_dir(&root).unwrap();
        let [folder, other] = [0, 1].map(|firm| start_card(&root, firm, "127.0.0.1:7401"));
        let copy = if role == "funds" { "offline/funds.key".into() } else { format!("{role}.key") };
        fs::copy(net.folder(member(0)).join(format!("{role}.key")), folder.join(copy)).unwrap();
        fs::remove_file(folder.join("card.json")).unwrap();
        let funds = run(&folder, "keygen --show offline/funds.key");
        let funds = text(&funds["public_key"]);
        run(&folder, &format!("card new card.json --funds {funds} --address 127.0.0.1:7401"));
        [&folder, &other].into_iter().for_each(|folder| sign_card(folder));
        folder
    });
    run(&funds, &combine(&url));
    for (folder, role) in [(&head, "head"), (&fuel, "fuel")] {
        let complaint = format!("member 0's {role} key already serves head");
        let configure = format!("configure {CARDS} --ledger {url}");
        assert_fails(folder, &combine(&url), &complaint);
        run(folder, &combine(&id.to_string()));
        assert_fails(folder, &configure, &complaint);
        net.ledger().unwrap().pause();
        run(folder, &configure);
        net.ledger().unwrap().resume();
        assert_fails(folder, "node", &complaint);
        assert!(!folder.join("data").exists());
    }

    end_head(&net).await.unwrap();
    net.wait_for_status(member(0), |status| status.condition == Condition::Settled).await;
    run(&fuel, &format!("{} --out again.json", combine(&url)));
}

#[tokio::test]
async fn a_member_of_an_open_head_starts_even_if_its_key_serves_another() {
    let mut spec = spec(2);
    spec.heads.push(2);
    let mut plan = Plan::new(spec).unwrap();
    let shared = plan.member(member(0)).head_key.clone();
    let twin = plan.member_mut(MemberId { head: 1, member: 0 });
    twin.head_key = shared;
    plan.manifests[1].members[0] = MemberCard::new(&twin.head_key, &twin.fuel_key, &twin.funds_key);
    // With no ledger to ask, both heads get past the check.
    let net = Net::lay_out(plan);
    net.start_members().unwrap();
    for (_, node) in net.members() {
        wait_for_log(node, "cannot check that the keys serve no other head").await;
    }
    net.start_ledger().await.unwrap();
    net.fund().await;
    replace_disk(&net, 0).await;
}

#[test]
fn unsigned_changed_and_repeated_cards_are_refused() {
    let root = tempfile::tempdir().unwrap();
    let [first, second] = [0, 1].map(|firm| start_card(root.path(), firm, "localhost:7401"));
    let combine = |cards: &str| format!("manifest new {cards} --ledger {}", "0".repeat(64));
    sign_card(&first);
    assert_fails(&first, &combine(CARDS), "must run `headwater card sign`");
    assert_fails(&first.join("offline"), "card sign ../../1/card.json", "not the card's funds key");
    assert_fails(&first, &combine("card.json card.json"), "listed twice");
    assert_fails(&first, "keygen head.key", "exists already");

    sign_card(&second);
    assert_fails(&first, &combine(&format!("{CARDS} --window-blocks 5")), "window_blocks must be");
    let mut card: Value = headwater_files::read_json(&second.join("card.json")).unwrap();
    card["keys"]["head"] = run(&second, "keygen other.key")["public_key"].take();
    fs::write(second.join("card.json"), card.to_string()).unwrap();
    assert_fails(&first, &combine(CARDS), "was changed after it was signed");
    fs::write(second.join("card.json"), card.to_string().replace("}", ",}")).unwrap();
    assert_fails(&first, &combine(CARDS), "card.json is not valid JSON: trailing comma");
}

#[test]
fn a_mistake_in_the_configuration_names_its_field() {
    let (root, plan) = (folder_for_processes(), Plan::new(spec(2)).unwrap());
    let [(folder, _), _] = join(root.path(), &plan, &plan.ledger_id.to_string());
    let good = fs::read_to_string(folder.join("node.toml")).unwrap();
    fs::write(folder.join("node.toml"), format!("\u{feff}{}", good.replace('\n', "\r\n"))).unwrap();
    assert_eq!(run(root.path(), "node --check 0/node.toml")["member"], 0);

    for (right, wrong, complaint) in [
        ("# cores = 2", "core = 2", "unknown field `core`"),
        ("# cores = 2", "cores = 0", "`cores` must be from 1"),
        ("# cores = 2", "cores = \"two\"", "`cores`"),
        ("data = \"data\"", "", "missing field `data`"),
        ("data = \"data\"", "data = \"head.key\"", "`data`"),
        ("\"head.key\"", "\"fuel.key\"", "`head_key`: no member"),
        ("\"fuel.key\"", "\"offline/funds.key\"", "`fuel_key`: the manifest gives"),
        ("\"manifest.json\"", "\"missing.json\"", "`manifest`: cannot read"),
        ("\n1 = ", "\n2 = ", "`peers.2`: members are numbered from 0 to 1"),
        ("\n1 = \"", "\n1 = \"http://", "`peers.1`"),
        ("Söhne-1", "Söhne\\u001b[2J", "`names.1`: a name has"),
        ("ledger = \"http://", "ledger = \"ftp://", "`ledger`"),
        ("scope = \"pay\"", "scope = \"all\"", "`api.tokens[1].scope`"),
        ("\"pay.token\"", "\"missing.token\"", "missing.token"),
        ("[api]\nlisten = \"127.0.0.1", "[api]\nlisten = \"0.0.0.0", "without TLS"),
    ] {
        assert!(good.contains(right), "{right}");
        fs::write(folder.join("node.toml"), good.replacen(right, wrong, 1)).unwrap();
        assert_fails(&folder, "node", complaint);
        if complaint != "`data`" {
            assert_fails(&folder, "node --check", complaint);
        }
    }
}
