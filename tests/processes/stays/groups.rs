//! Members that are groups.

use anyhow::{Result, ensure};
use headwater_client::api::{Condition, NodeRole, Status};
use headwater_devnet::{MachineId, Spec, wait_for};

use super::{LOST, close_stale, manifest};
use crate::support::*;

async fn wait_for_machine(
    net: &Net,
    id: MachineId,
    is_wanted: impl Fn(&Status) -> bool,
) -> Result<Status> {
    let probe = || async {
        let status = net.machine_client(id)?.status().await?.member;
        ensure!(is_wanted(&status), "{id:?} says {status:?}");
        Ok(status)
    };
    wait_for(Some(net.machine(id)), probe).await
}

#[tokio::test(flavor = "multi_thread")]
async fn groups_go_on_through_an_election_and_a_node_that_was_away_follows() -> Result<()> {
    let net = Net::funded(Spec { groups: [member(0), member(1)].into(), ..spec(3) }).await;
    let has_slack = |it: &Status| it.group.as_ref().is_some_and(|it| it.has_slack);
    let mut leader = None;
    for id in [0, 1].into_iter().flat_map(|firm| [0, 1, 2].map(|it| member(firm).machine(it))) {
        let role = wait_for_machine(&net, id, has_slack).await?.group.map(|it| it.role);
        leader = leader.or((role == Some(NodeRole::Leader)).then_some(id));
    }
    let (leader, last) = (leader.expect("member 0 has one"), net.send(0, 1, 7).await);
    net.member(member(LOST)).kill();
    net.sign_stay(&[LOST]).await?;
    let has_signed = |it: &Status| it.stay.as_ref().is_some_and(|it| it.signed_by == [0, 1]);
    wait_for_machine(&net, leader, has_signed).await?;
    net.machine(leader).kill();
    let has_heir = |it: &Status| {
        has_signed(it) && it.group.as_ref().is_some_and(|it| it.role == NodeRole::Leader)
    };
    let heir_has_signed = || async {
        for id in [0, 1, 2].map(|it| member(0).machine(it)).into_iter().filter(|it| *it != leader) {
            if has_heir(&net.machine_client(id)?.status().await?.member) {
                return Ok(());
            }
        }
        anyhow::bail!("no new leader has signed")
    };
    wait_for(None, heir_has_signed).await?;
    net.land_stay().await?;

    let saves = |it: &Status| it.life.is_some() && it.condition == Condition::Saving;
    net.wait_for_status(member(1), saves).await;
    assert!(net.send(1, 0, 100).await > last + 65);
    net.machine(leader).start()?;
    let saved = net.send(1, 0, 20).await;
    wait_for_machine(&net, leader, |it| saves(it) && has_slack(it) && it.saved >= saved).await?;

    // That node alone then guards the new life.
    let life = manifest(&net).await?.life();
    net.machines().filter(|it| it.0 != leader).for_each(|it| it.1.kill());
    assert!(close_stale(&net, life).await? >= saved);
    Ok(())
}
