//! One machine of the group fails, in each way that it can.

use headwater_format::{Asset, EntryId};

use super::*;

#[tokio::test]
async fn it_keeps_saving_when_its_leader_is_killed_or_frozen() {
    let net = &Net::funded(group_spec()).await;
    pay_through(net, async |entrance| {
        for is_frozen in [false, true, false] {
            let leader = leader_with_slack(net).await;
            let (process, rest) = (machine(net, leader), others(leader));
            entrance.set(rest[0]);
            wait_for_progress(net, rest[0]).await;
            if is_frozen {
                process.pause()
            } else {
                process.kill()
            }
            wait_for_progress(net, leader_among(net, &rest).await).await;
            wait_for_machine(net, rest[0], |status| !group_of(status).has_slack).await;
            if is_frozen { process.resume() } else { process.start().unwrap() }
        }
        leader_with_slack(net).await;
        MACHINES.into()
    })
    .await;
}

#[tokio::test]
async fn a_machine_with_an_empty_disk_catches_up_from_a_checkpoint_and_can_lead() {
    let mut spec = group_spec();
    spec.terms.checkpoint_transfers = 50;
    let net = &Net::funded(spec).await;
    pay_through(net, async |_| {
        for lost in MACHINES {
            leader_with_slack(net).await;
            machine(net, lost).kill();
            std::fs::remove_dir_all(net.machine_data_folder(GROUP.machine(lost))).unwrap();
            wait_for_progress(net, others(lost)[0]).await;
            machine(net, lost).start().unwrap();
        }
        leader_with_slack(net).await;
        MACHINES.into()
    })
    .await;
}

#[tokio::test]
async fn all_three_machines_lose_power_at_once() {
    let net = &Net::funded(group_spec()).await;
    pay_through(net, async |_| {
        for _ in 0..2 {
            leader_with_slack(net).await;
            MACHINES.iter().for_each(|&at| machine(net, at).kill());
            MACHINES.iter().for_each(|&at| machine(net, at).start().unwrap());
        }
        leader_with_slack(net).await;
        MACHINES.into()
    })
    .await;
}

#[tokio::test]
async fn all_three_machines_wait_for_logs_that_give_errors() {
    let (net, away) = (&Net::funded(group_spec()).await, tempfile::tempdir().unwrap());
    let mut hidden = Vec::new();
    MACHINES.iter().for_each(|&at| machine(net, at).kill());
    for at in MACHINES {
        let data = net.machine_data_folder(GROUP.machine(at));
        for file in std::fs::read_dir(data).unwrap().map(Result::unwrap).collect::<Vec<_>>() {
            if file.file_name().to_string_lossy().starts_with("log-") {
                // No link can give EIO, but the store takes one that leads nowhere in the same way.
                let place = away.path().join(file.file_name());
                std::fs::copy(file.path(), place.with_added_extension("whole")).unwrap();
                std::fs::remove_file(file.path()).unwrap();
                std::os::unix::fs::symlink(&place, file.path()).unwrap();
                hidden.push(place);
            }
        }
        machine(net, at).start().unwrap();
    }
    for at in MACHINES {
        wait_for_log(machine(net, at), "waits until it can read").await;
    }
    hidden.iter().for_each(|it| std::fs::rename(it.with_added_extension("whole"), it).unwrap());
    leader_among(net, &MACHINES).await;
    assert_eq!(net.balance(GROUP).await.unwrap(), DEPOSIT);
}

#[tokio::test]
async fn a_leader_with_a_slow_disk_hands_over() {
    hands_over_with_syncs_of(Duration::from_millis(500)).await;
}

#[tokio::test]
async fn so_does_one_whose_disk_is_only_sluggish() {
    hands_over_with_syncs_of(Duration::from_millis(40)).await;
}

async fn hands_over_with_syncs_of(delay: Duration) {
    let net = &Net::funded(group_spec()).await;
    pay_through(net, async |_| {
        let leader = leader_with_slack(net).await;
        net.set_sync_delay(GROUP.machine(leader), delay).unwrap();
        wait_for_log(machine(net, leader), "because its disk is slow").await;
        wait_for_progress(net, leader_among(net, &others(leader)).await).await;
        others(leader).into()
    })
    .await;
}

#[tokio::test]
async fn a_follower_that_is_left_alone_contests_and_settles() {
    let net = Net::funded(group_spec()).await;
    let stale = net.client(member(1)).unwrap().latest_snapshot().await.unwrap();
    let saved = net.send(1, 0, 500).await;
    let [last, gone] = others(leader_among(&net, &MACHINES).await);
    wait_for_machine(&net, last, |status| status.saved >= saved).await;
    others(last).into_iter().for_each(|at| machine(&net, at).kill());
    [1, 2].into_iter().for_each(|number| net.member(member(number)).kill());
    assert!(machine(&net, gone).pid().is_none());

    let payout = EntryId::of_member_payout(stale.header.head, 0, Asset::COIN);
    net.close_with(member(1), stale).await.unwrap();
    let find = || async { net.ledger_client().entry(payout).await?.context("unpaid") };
    let paid = wait_for(Some(machine(&net, last)), find).await.unwrap();
    assert_eq!(paid.entry.amount, DEPOSIT + 500);
    wait_for_machine(&net, last, |status| status.condition == Condition::Settled).await;
}

#[tokio::test]
async fn with_one_machine_dead_the_others_restart_without_it() {
    let net = &Net::funded(group_spec()).await;
    pay_through(net, async |entrance| {
        let leader = leader_with_slack(net).await;
        let [dead, follower] = others(leader);
        entrance.set(leader);
        machine(net, dead).kill();
        wait_for_machine(net, leader, |status| group_of(status).pair.len() == 2).await;
        wait_for_log(machine(net, leader), "is out").await;
        wait_for_progress(net, follower).await;
        for (restarted, other) in [(follower, leader), (leader, follower)] {
            entrance.set(other);
            machine(net, restarted).kill();
            machine(net, restarted).start().unwrap();
            wait_for_progress(net, restarted).await;
        }
        machine(net, dead).start().unwrap();
        leader_with_slack(net).await;
        MACHINES.into()
    })
    .await;
}
