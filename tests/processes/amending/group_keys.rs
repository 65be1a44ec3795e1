//! A group replaces its keys, and its nodes do not all have the same settings or data.

use headwater_client::api::NodeRole;

use super::*;

/// Returns the command that approves member 1's new card, and the lines of settings for its keys.
async fn group_with_new_card() -> (Net, String, [String; 2]) {
    let mut spec = spec(2);
    spec.groups.insert(member(1));
    let net = Net::funded(spec).await;
    let folder = net.folder(member(1));
    let card = card(&folder, "new-", &addresses(&net, 1));
    let approve = propose(&net, "next.json", &format!("--card {}", card.display()));
    fuel(&net, &folder.join("new-fuel.key")).await;
    let line = |it| format!("{it}_key = \"{}/new-{it}.key\"\n", folder.display());
    (net, approve, ["head", "fuel"].map(line))
}

fn with_next_keys(settings: &str, [head, fuel]: &[String; 2]) -> String {
    format!("next_{head}next_{fuel}{settings}")
}

/// As an operator leaves them after the amendment.
fn with_only_new_keys(net: &Net, settings: &str, keys: &[String; 2]) -> String {
    let is_old = |line: &&str| {
        ["next_", "head_key", "fuel_key", "manifest"].iter().any(|it| line.starts_with(it))
    };
    let rest = String::from_iter(settings.split_inclusive('\n').filter(|it| !is_old(it)));
    format!("manifest = \"{}/next.json\"\n{}{rest}", net.root().display(), keys.concat())
}

#[tokio::test]
async fn no_node_approves_keys_that_two_of_them_lack() {
    let (net, approve, keys) = group_with_new_card().await;
    let machines = Vec::from_iter(net.plan().machines(member(1)));
    let token = net.folder(member(1)).join("token");
    let is_refused_at = async |url: String, words: &str| {
        let command = format!("{approve} --url {url} --token-file {}", token.display());
        let is_refused = || async {
            let refusal = try_run(net.root(), &command).expect_err("two nodes lack the keys");
            anyhow::ensure!(refusal.contains(words), "{refusal}");
            Ok(())
        };
        wait_for(None, is_refused).await.unwrap();
    };
    let path = net.machine_folder(machines[0].machine_id()).join("node.toml");
    let settings = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, with_next_keys(&settings, &keys)).unwrap();
    net.machine(machines[0].machine_id()).signal(rustix::process::Signal::HUP);
    is_refused_at(machines[0].api_url(), "lacks the new keys").await;
    for machine in &machines[1..] {
        is_refused_at(machine.api_url(), "this node lacks the new keys").await;
    }
    std::fs::write(&path, with_only_new_keys(&net, &settings, &keys)).unwrap();
    is_refused_at(machines[0].api_url(), "lacks the new keys").await;
}

#[tokio::test]
async fn a_group_that_then_loses_all_its_disks_recovers_from_its_peer() {
    let (net, approve, keys) = group_with_new_card().await;
    let nodes = Vec::from_iter(net.plan().machines(member(1)).map(|it| it.machine_id()));
    edit_settings(&net, 1, |settings| with_next_keys(&settings, &keys));
    nodes.iter().for_each(|&it| net.machine(it).signal(rustix::process::Signal::HUP));
    // More terms than the turns of a stall would reach.
    let client = net.client(member(1)).unwrap();
    let has_aged = || async {
        let group = client.status().await?.member.group.expect("it is one");
        anyhow::ensure!(group.has_slack);
        if group.term < 12 {
            client.hand_over().await?;
            anyhow::bail!("it is in term {}", group.term);
        }
        Ok(())
    };
    wait_for(None, has_aged).await.unwrap();
    wait_for(None, || async { at(&net, 1, &approve).map_err(anyhow::Error::msg) }).await.unwrap();
    finish(&net, &approve, 0, 1).await;

    edit_settings(&net, 1, |settings| with_only_new_keys(&net, &settings, &keys));
    nodes.iter().for_each(|&it| net.machine(it).kill());
    for &node in &nodes {
        std::fs::remove_dir_all(net.machine_data_folder(node)).unwrap();
        net.machine(node).start().unwrap();
    }
    net.wait_until_all_saving().await.unwrap();
    net.send(0, 1, 1).await;
}

#[tokio::test]
async fn a_process_with_only_the_old_key_is_put_out_at_the_turn() {
    let (net, approve, keys) = group_with_new_card().await;
    let nodes = Vec::from_iter(net.plan().machines(member(1)).map(|it| it.machine_id()));
    let path = net.machine_folder(nodes[2]).join("node.toml");
    let old_settings = std::fs::read(&path).unwrap();
    edit_settings(&net, 1, |settings| with_next_keys(&settings, &keys));
    nodes.iter().for_each(|&it| net.machine(it).signal(rustix::process::Signal::HUP));
    wait_for(None, || async { at(&net, 1, &approve).map_err(anyhow::Error::msg) }).await.unwrap();
    let both_see_it_as = async |role| {
        for &node in &nodes[..2] {
            let sees = || async {
                let group =
                    net.machine_client(node)?.status().await?.member.group.expect("it is one");
                anyhow::ensure!(group.nodes[2].role == role, "{group:?}");
                Ok(())
            };
            wait_for(Some(net.machine(node)), sees).await.unwrap();
        }
    };
    net.machine(nodes[2]).kill();
    both_see_it_as(NodeRole::Unreachable).await;
    std::fs::write(&path, old_settings).unwrap();
    net.machine(nodes[2]).start().unwrap();
    both_see_it_as(NodeRole::Follower).await;
    finish(&net, &approve, 0, 1).await;
    both_see_it_as(NodeRole::Unreachable).await;
}

/// What the first node of member 1 makes of the third.
async fn role_of_third(net: &Net) -> anyhow::Result<NodeRole> {
    let status = net.machine_client(member(1).machine(0))?.status().await?;
    Ok(status.member.group.expect("it is one").nodes[2].role)
}

#[tokio::test]
async fn a_node_that_is_restored_after_the_turn_lets_nobody_in_with_the_old_key() {
    let (net, approve, keys) = group_with_new_card().await;
    let nodes = [0, 1, 2].map(|number| member(1).machine(number));
    let (first, path) = (net.machine(nodes[0]), net.machine_folder(nodes[2]).join("node.toml"));
    let old_settings = std::fs::read(&path).unwrap();
    edit_settings(&net, 1, |settings| with_next_keys(&settings, &keys));
    let backup = |node| net.machine_folder(node).join("backup");
    let copy = |from: PathBuf, to: PathBuf| {
        let copied = std::process::Command::new("cp").arg("-a").args([from, to]).status();
        assert!(copied.unwrap().success());
    };
    for node in nodes {
        let kit = net.machine_data_folder(node).join(headwater_files::KIT_FILE);
        wait_for(Some(net.machine(node)), || async { Ok(kit.metadata()?) }).await.unwrap();
        net.machine(node).stop().await.unwrap();
        copy(net.machine_data_folder(node), backup(node));
        net.machine(node).start().unwrap();
    }
    net.wait_until_all_saving().await.unwrap();
    wait_for(None, || async { at(&net, 1, &approve).map_err(anyhow::Error::msg) }).await.unwrap();
    finish(&net, &approve, 0, 1).await;

    std::fs::write(&path, old_settings).unwrap();
    let is_refused_after_a_restore = async || {
        nodes.iter().for_each(|&it| net.machine(it).kill());
        std::fs::write(first.log(), "").unwrap();
        for node in [nodes[2], nodes[0]] {
            std::fs::remove_dir_all(net.machine_data_folder(node)).unwrap();
            copy(backup(node), net.machine_data_folder(node));
            net.machine(node).start().unwrap();
            let answers = || async { Ok(net.machine_client(node)?.status().await?) };
            wait_for(Some(net.machine(node)), answers).await.unwrap();
        }
        let was_linked = || async {
            let log = std::fs::read_to_string(first.log())?;
            let was_linked = log.contains("link up node=");
            anyhow::ensure!(was_linked || log.contains("expected=\"node\""));
            Ok(was_linked)
        };
        assert!(!wait_for(Some(first), was_linked).await.unwrap());
    };
    is_refused_after_a_restore().await;
    net.ledger().unwrap().stop().await.unwrap();
    is_refused_after_a_restore().await;
}

#[tokio::test]
async fn a_next_key_that_is_taken_out_of_the_settings_lets_nobody_in() {
    let (net, _, keys) = group_with_new_card().await;
    let nodes = [0, 1, 2].map(|number| member(1).machine(number));
    let reload =
        || nodes[..2].iter().for_each(|&it| net.machine(it).signal(rustix::process::Signal::HUP));
    let is_linked = async |expected: bool| {
        let is_so = || async {
            anyhow::ensure!((role_of_third(&net).await? != NodeRole::Unreachable) == expected);
            Ok(())
        };
        wait_for(Some(net.machine(nodes[0])), is_so).await.unwrap();
    };
    net.machine(nodes[2]).kill();
    is_linked(false).await;
    edit_settings(&net, 1, |settings| with_next_keys(&settings, &keys));
    reload();
    let path = net.machine_folder(nodes[2]).join("node.toml");
    let settings = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, with_only_new_keys(&net, &settings, &keys)).unwrap();
    net.machine(nodes[2]).start().unwrap();
    is_linked(true).await;

    edit_settings(&net, 1, |settings| settings.replace(&with_next_keys("", &keys), ""));
    reload();
    is_linked(false).await;
}
