//! The last release cannot guard after a stay, so no process that it has started may be relied on.

use super::*;

const LOST: usize = 2;

fn restart(process: &Process) {
    process.kill();
    process.start().unwrap();
}

async fn assert_order_is_refused(net: &Net, why: &str) {
    let refusal = net.order_stay(member(1), &[LOST]).await.unwrap_err().to_string();
    assert!(refusal.contains(why), "{refusal}");
}

async fn order_stay(net: &Net) {
    for firm in [1, 0] {
        wait_for(None, || net.order_stay(member(firm), &[LOST])).await.unwrap();
    }
}

/// This release is installed and has started all but member 1's watchtower. The lost member is down.
async fn with_a_staged_tower() -> (Net, TempDir) {
    let (net, bin) = switch(Spec { towers: true, ..spec(3) }).await;
    install(&bin, BINARY);
    [&net.towers()[0], net.member(member(0)), net.member(member(1))].into_iter().for_each(restart);
    net.wait_until_all_saving().await.unwrap();
    net.send(0, 1, 1).await;
    net.member(member(LOST)).kill();
    net.towers()[LOST].kill();
    (net, bin)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs a build of 0.9.0 or 0.10.0, which OLD_BINARY names"]
async fn an_order_names_a_watchtower_that_must_be_restarted() {
    let (net, bin) = with_a_staged_tower().await;
    assert_order_is_refused(&net, "and restart the watchtower.").await;

    // The last release itself runs there, and still serves this one's node.
    let tower = &net.towers()[1];
    tower.kill();
    net.wait_for_status(member(1), |it| it.is_tower_out).await;
    damage_program(&net.folder(member(1)).join("tower"));
    install(&bin, &old());
    tower.start().unwrap();
    net.wait_for_status(member(1), |it| !it.is_tower_out).await;
    assert_order_is_refused(&net, "and restart the watchtower.").await;

    install(&bin, BINARY);
    restart(tower);
    order_stay(&net).await;
    net.wait_for_status(member(0), |it| it.life.is_some()).await;
    net.send(0, 1, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs a build of 0.9.0 or 0.10.0, which OLD_BINARY names"]
async fn a_watchtower_that_was_away_at_the_order_vouches_for_nothing_until_it_is_restarted() {
    let (net, bin) = with_a_staged_tower().await;
    let tower = &net.towers()[1];
    tower.kill();
    order_stay(&net).await;
    install(&bin, &old());
    tower.start().unwrap();
    wait_for_log(net.member(member(1)), "install the new release there, and restart it").await;
    let status = net.wait_for_status(member(1), |it| it.life.is_some() && it.is_tower_out).await;
    assert!(status.saved < status.life.unwrap().first_snapshot);

    install(&bin, BINARY);
    restart(tower);
    net.send(0, 1, 1).await;
}

/// This release is installed and has started all but member 1's last node. The lost member is down.
async fn with_a_staged_mate() -> (Net, TempDir) {
    let (net, bin) = switch(with_a_group(3)).await;
    install(&bin, BINARY);
    let nodes = nodes(&net);
    nodes[0].restart(|| ());
    for node in &nodes[1..3] {
        node.restart(|| ());
        node.until(has_slack).await;
    }
    // It comes back as a follower.
    nodes[3].process.kill();
    net.send(0, 1, 1).await;
    install(&bin, &old());
    nodes[3].process.start().unwrap();
    for node in &nodes[1..4] {
        node.until(has_slack).await;
    }
    install(&bin, BINARY);
    net.member(member(LOST)).kill();
    drop(nodes);
    (net, bin)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs a build of 0.9.0 or 0.10.0, which OLD_BINARY names"]
async fn an_order_names_a_mate_that_must_be_restarted() {
    let (net, _bin) = with_a_staged_mate().await;
    let mate = &nodes(&net)[3];
    let name = mate.client.status().await.unwrap().member.group.unwrap().node;
    assert_order_is_refused(&net, &format!("and restart node {name}.")).await;
    mate.restart(|| ());
    mate.until(has_slack).await;
    order_stay(&net).await;
    mate.until(|it| it.member.life.is_some() && has_slack(it)).await;
    net.send(0, 1, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs a build of 0.9.0 or 0.10.0, which OLD_BINARY names"]
async fn a_mate_that_was_away_at_the_order_keeps_its_fall_back_and_asks_for_a_restart() {
    let (net, bin) = with_a_staged_mate().await;
    let mate = &nodes(&net)[3];
    mate.process.kill();
    order_stay(&net).await;
    install(&bin, &old());
    mate.process.start().unwrap();
    let advice = "install the new release here, and restart the node";
    mate.until(|it| it.member.halted.as_ref().is_some_and(|why| why.contains(advice))).await;
    net.wait_for_status(member(1), |it| it.life.is_some()).await;
    net.send(0, 1, 1).await;

    mate.restart(|| damage_program(&mate.data()));
    mate.until(|it| it.release != headwater_node::release().to_string()).await;

    install(&bin, BINARY);
    mate.restart(|| ());
    let saved = net.send(0, 1, 1).await;
    mate.until(|it| it.member.saved >= saved && has_slack(it)).await;
}
