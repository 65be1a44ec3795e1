//! Firms join and leave a head, as each node of a group sees it.

use super::*;

#[tokio::test]
async fn a_group_saves_with_a_joiner_whose_address_only_a_dead_node_was_given() {
    let mut spec = spec(2);
    spec.groups.insert(member(1));
    let (net, spare) = (Net::funded(spec).await, Plan::new(crate::support::spec(2)).unwrap());
    let [address, api] = [0, 1].map(|it| spare.member(member(it)).peer_address());
    let folder = net.root().join("joiner");
    std::fs::create_dir(&folder).unwrap();
    run(&folder, "keygen funds.key");
    let funds = read_key(&folder.join("funds.key")).unwrap().public();
    let changes = format!("--card {}", card(&folder, "", &address).display());
    let approve = propose(&net, "next.json", &changes);
    let _joiner = start_joiner(&net, &folder, &api, &[0, 1]).await;
    for index in [0, 1] {
        let path = net.machine_folder(member(index).machine(0)).join("node.toml");
        let (settings, line) =
            (std::fs::read_to_string(&path).unwrap(), format!("[peers]\n{funds} = \"{address}\""));
        std::fs::write(path, settings.replace("[peers]", &line)).unwrap();
    }
    wait_for(None, || async { at(&net, 1, &approve).map_err(anyhow::Error::msg) }).await.unwrap();
    net.machine(member(1).machine(0)).kill();
    finish(&net, &approve, 0, 1).await;
}

#[tokio::test]
async fn no_node_of_a_group_that_has_left_asks_for_a_leader() {
    let mut spec = spec(3);
    spec.groups.insert(member(2));
    let net = Net::funded(spec).await;
    let approve = propose(&net, "next.json", "--leave 2");
    let leave = format!("{approve} --most-owned {}", 2 * DEPOSIT);
    wait_for(None, || async { at(&net, 2, &leave).map_err(anyhow::Error::msg) }).await.unwrap();
    at(&net, 1, &approve).unwrap();
    finish(&net, &approve, 0, 1).await;
    let nodes = [0, 1, 2].map(|number| member(2).machine(number));
    // Its status has told the operator to stop them.
    for (stopped, node) in nodes.into_iter().enumerate() {
        let is_released = || async {
            let status = net.machine_client(node)?.status().await?;
            anyhow::ensure!(status.member.is_released() && (stopped < 2 || status.is_leaderless));
            Ok(status)
        };
        let status = wait_for(Some(net.machine(node)), is_released).await.unwrap();
        let said = format!("{:?} {:?}", status.member.obstacle, status.summary());
        assert!(status.member.obstacle.is_none() && !said.contains("leader"), "{said}");
        net.machine(node).kill();
    }
}
