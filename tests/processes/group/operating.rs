//! What an operator does to a group while the head trades.

use std::path::Path;

use headwater_client::api::NodeTrouble;
use headwater_devnet::{MACHINE_NAMES, Plan, Signal};

use super::*;
use crate::support::background;

fn edit_config(folder: &Path, edit: impl FnOnce(&mut toml::Table)) {
    let file = folder.join("node.toml");
    let mut config = std::fs::read_to_string(&file).unwrap().parse().unwrap();
    edit(&mut config);
    std::fs::write(file, config.to_string()).unwrap();
}

fn order(net: &Net, at: usize, action: &str) -> Result<serde_json::Value, String> {
    let url = net.plan().machine(GROUP.machine(at)).api_url();
    try_run(&net.folder(GROUP), &format!("group {action} --url {url} --token-file token"))
}

#[tokio::test]
async fn all_three_machines_restart_in_turn_and_each_leader_hands_over_first() {
    let net = &Net::funded(group_spec()).await;
    pay_through(net, async |_| {
        let leader = leader_with_slack(net).await;
        order(net, others(leader)[0], "hand-over").unwrap();
        wait_for_log(machine(net, leader), "because its operator asked").await;
        for _ in MACHINES {
            let leader = leader_with_slack(net).await;
            machine(net, leader).stop().await.unwrap();
            machine(net, leader).start().unwrap();
        }
        leader_with_slack(net).await;
        let logs = MACHINES.map(|at| std::fs::read_to_string(machine(net, at).log()).unwrap());
        assert!(logs.concat().contains("because it is stopping"));
        MACHINES.into()
    })
    .await;
}

#[tokio::test]
async fn a_machine_is_retired_and_replaced_and_never_taken_back() {
    let net = &Net::funded(group_spec()).await;
    pay_through(net, async |entrance| {
        let gone = leader_with_slack(net).await;
        let ([first, second], name) = (others(gone), MACHINE_NAMES[gone]);
        let retire = format!("retire {name}");
        assert!(order(net, first, &retire).unwrap_err().contains("stop it first"));
        assert!(order(net, first, "retire z").unwrap_err().contains("no node of that name"));
        entrance.set(second);

        // A node that was down when another went cannot know what it has missed.
        machine(net, first).kill();
        machine(net, gone).kill();
        machine(net, first).start().unwrap();
        let is_waiting = |it: &Status| it.obstacle.as_ref().is_some_and(|it| it.contains("retire"));
        wait_for_machine(net, first, is_waiting).await;
        order(net, second, &retire).unwrap();
        wait_for_progress(net, first).await;

        // The same files, ports and old disk, under a new name.
        for at in MACHINES {
            edit_config(&net.machine_folder(GROUP.machine(at)), |config| {
                let nodes = config["group"]["nodes"].as_table_mut().unwrap();
                let address = nodes.remove(name).unwrap();
                nodes.insert("new".into(), address);
                if at == gone {
                    config["group"]["name"] = "new".into();
                }
            });
            machine(net, at).signal(Signal::HUP);
        }
        machine(net, gone).start().unwrap();
        leader_with_slack(net).await;
        let status = wait_for_machine(net, gone, |_| true).await;
        assert_eq!(group_of(&status).retired, [name]);
        machine(net, first).kill();
        wait_for_progress(net, gone).await;
        vec![second, gone]
    })
    .await;
}

#[tokio::test]
async fn a_machine_that_was_retired_in_its_absence_learns_of_it_though_nobody_dials_it() {
    let net = &Net::funded(group_spec()).await;
    let gone = MACHINES.into_iter().max_by_key(|at| MACHINE_NAMES[*at]).unwrap();
    let name = MACHINE_NAMES[gone];
    let reserved = tokio::net::TcpSocket::new_v4().unwrap();
    reserved.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let vacant = reserved.local_addr().unwrap();
    wait_for_machine(net, gone, |status| group_of(status).has_slack).await;
    machine(net, gone).kill();
    for at in others(gone) {
        let retire = async || order(net, at, &format!("retire {name}")).map_err(anyhow::Error::msg);
        headwater_devnet::wait_for(None, retire).await.unwrap();
        // The operator has yet to start the new node, at an address of its own.
        edit_config(&net.machine_folder(GROUP.machine(at)), |config| {
            let nodes = config["group"]["nodes"].as_table_mut().unwrap();
            nodes.remove(name);
            nodes.insert("new".into(), vacant.to_string().into());
        });
        machine(net, at).stop().await.unwrap();
        machine(net, at).start().unwrap();
    }
    machine(net, gone).start().unwrap();
    wait_for_machine(net, gone, |it| group_of(it).retired == [name]).await;
}

#[tokio::test]
async fn two_nodes_under_one_name_show_at_the_others() {
    let net = &Net::funded(group_spec()).await;
    let has_slack = |status: &Status| group_of(status).has_slack;
    wait_for_machine(net, 1, has_slack).await;
    let folder = net.machine_folder(GROUP.machine(0));
    edit_config(&folder, |config| {
        config["data"] = "twin".into();
        config["listen"] = "127.0.0.1:0".into();
        config["api"]["listen"] = "127.0.0.1:0".into();
        config["group"]["listen"] = "127.0.0.1:0".into();
    });
    let file = folder.join("node.toml");
    let twin = background(&["node", file.to_str().unwrap()], &folder.join("twin.log"));
    let shows_it = |it: &Status| group_of(it).nodes[0].trouble == Some(NodeTrouble::Twin);
    for at in others(0) {
        assert!(!has_slack(&wait_for_machine(net, at, shows_it).await));
    }
    twin.kill();
    wait_for_machine(net, 1, has_slack).await;
}

#[tokio::test]
async fn a_lone_member_becomes_a_group() {
    let net = &Net::lay_out(Plan::new(group_spec()).unwrap());
    let as_group = std::fs::read(net.folder(GROUP).join("node.toml")).unwrap();
    edit_config(&net.folder(GROUP), |config| _ = config.remove("group"));
    net.start_ledger().await.unwrap();
    net.start_members().unwrap();
    net.wait_until_saving(GROUP).await.unwrap();
    net.deposit(&[0, 1, 2].map(|number| (member(number), DEPOSIT))).await.unwrap();
    assert!(order(net, 0, "hand-over").unwrap_err().contains("lone node"));
    net.send(0, 1, 5).await;
    net.send(1, 0, 5).await;

    machine(net, 0).stop().await.unwrap();
    std::fs::write(net.folder(GROUP).join("node.toml"), as_group).unwrap();
    machine(net, 0).start().unwrap();
    pay_through(net, async |_| {
        leader_with_slack(net).await;
        machine(net, 0).kill();
        wait_for_progress(net, 1).await;
        vec![1, 2]
    })
    .await;
}

#[tokio::test]
async fn a_group_that_was_rebuilt_from_nothing_outranks_what_peers_remember() {
    let net = &Net::funded(group_spec()).await;
    for _ in 0..3 {
        let leader = leader_among(net, &MACHINES).await;
        wait_for_machine(net, leader, |status| group_of(status).has_slack).await;
        machine(net, leader).stop().await.unwrap();
        machine(net, leader).start().unwrap();
        net.wait_until_machine_saves(GROUP.machine(leader)).await.unwrap();
    }
    net.send(1, 0, 7).await;
    let term = group_of(&wait_for_machine(net, 0, |_| true).await).term;
    MACHINES.iter().for_each(|&at| machine(net, at).kill());
    for at in MACHINES {
        std::fs::remove_dir_all(net.machine_data_folder(GROUP.machine(at))).unwrap();
        machine(net, at).start().unwrap();
    }
    net.send(1, 0, 7).await;
    let status = wait_for_machine(net, 0, |it| it.condition == Condition::Saving).await;
    assert!(group_of(&status).term > term);
    assert_eq!(net.balance(GROUP).await.unwrap(), DEPOSIT + 14);
}

#[tokio::test]
async fn an_idle_machine_writes_its_lease_only_when_it_stops() {
    let net = &Net::funded(group_spec()).await;
    let at = others(leader_among(net, &MACHINES).await)[0];
    let lease = || std::fs::read(net.machine_data_folder(GROUP.machine(at)).join("lease")).ok();
    let height = |status: &Status| status.ledger.as_ref().map_or(0, |ledger| ledger.height);
    // The last rounds of the funding may still be on their way.
    let idle = || async {
        let (before, from) = (lease(), height(&client(net, at).status().await?.member));
        wait_for_machine(net, at, |status| height(status) > from + 5).await;
        ensure!(lease() == before, "it writes for each block");
        Ok(before)
    };
    let kept = wait_for(None, idle).await.unwrap();
    assert!(kept.is_some(), "it kept one while the head was saving");
    machine(net, at).stop().await.unwrap();
    assert!(lease().is_some_and(|last| Some(last) != kept));
}

#[tokio::test]
async fn every_machine_shows_who_proposes_the_end_also_after_its_restart() {
    let net = &Net::funded(group_spec()).await;
    wait_for_machine(net, 0, |it| group_of(it).has_slack).await;
    let [follower, _] = others(leader_among(net, &MACHINES).await);
    let peer = net.plan().members().map(|it| it.id).find(|id| *id != GROUP).unwrap();
    net.client(peer).unwrap().end(net.plan().manifests[0].head_id()).await.unwrap();
    for at in MACHINES {
        wait_for_machine(net, at, |it| it.peers_proposing_end.len() == 1).await;
    }
    machine(net, follower).stop().await.unwrap();
    machine(net, follower).start().unwrap();
    wait_for_machine(net, follower, |it| it.peers_proposing_end.len() == 1).await;
}

#[tokio::test]
async fn a_command_that_waits_for_its_first_reply_undoes_no_later_order() {
    let net = &Net::funded(group_spec()).await;
    let url = net.plan().machine(GROUP.machine(leader_among(net, &MACHINES).await)).api_url();
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (folder, held) = (net.folder(GROUP), format!("http://{}", proxy.local_addr().unwrap()));
    let command = format!("close --postpone 900 --url {held} --token-file token");
    let earlier = tokio::task::spawn_blocking(move || try_run(&folder, &command));
    let (mut caller, _) = proxy.accept().await.unwrap();
    // Orders that are given within one round trip may take effect either way.
    tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    try_run(&net.folder(GROUP), &format!("close --postpone 1 --url {url} --token-file token"))
        .unwrap();
    tokio::spawn(async move {
        loop {
            let mut node =
                tokio::net::TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut caller, &mut node).await },
            );
            caller = proxy.accept().await.unwrap().0;
        }
    });
    let refusal = earlier.await.unwrap().unwrap_err();
    assert!(refusal.starts_with("nothing was done"), "{refusal}");
}
