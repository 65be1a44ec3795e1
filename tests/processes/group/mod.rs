//! A member that is a group of three processes, beside two lone ones.

mod failures;
mod operating;
mod overview;

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use headwater_client::Client;
use headwater_client::api::{Condition, GroupStatus, NodeRole, Status};
use headwater_client::wallet::Wallet;
use headwater_devnet::{MemberId, Process, Spec, wait_for};
use headwater_format::{Answer, Output, Refusal, encode};
use tokio::time::Instant;

use crate::support::*;

const GROUP: MemberId = MemberId { head: 0, member: 0 };
const PATIENCE: Duration = Duration::from_secs(20);
const MEMBERS: usize = 3;
const MACHINES: [usize; 3] = [0, 1, 2];

fn group_spec() -> Spec {
    Spec { groups: [GROUP].into(), disk_faults: true, ..spec(MEMBERS) }
}

fn machine(net: &Net, machine: usize) -> &Process {
    net.machine(GROUP.machine(machine))
}

fn client(net: &Net, machine: usize) -> Client {
    net.machine_client(GROUP.machine(machine)).unwrap()
}

fn others(machine: usize) -> [usize; 2] {
    [(machine + 1) % 3, (machine + 2) % 3]
}

async fn wait_for_machine(net: &Net, at: usize, is_wanted: impl Fn(&Status) -> bool) -> Status {
    let client = client(net, at);
    let probe = || async {
        let status = client.status().await?.member;
        ensure!(is_wanted(&status), "machine {at} says {status:?}");
        Ok(status)
    };
    wait_for(Some(machine(net, at)), probe).await.unwrap()
}

fn group_of(status: &Status) -> &GroupStatus {
    status.group.as_ref().unwrap()
}

/// The one of these machines that leads, once one does.
async fn leader_among(net: &Net, machines: &[usize]) -> usize {
    let probe = || async {
        let mut leader = None;
        for &at in machines {
            let status = client(net, at).status().await?.member;
            let leads = group_of(&status).role == NodeRole::Leader;
            leader = leader.or((leads && status.condition == Condition::Saving).then_some(at));
        }
        leader.context("none leads")
    };
    wait_for(None, probe).await.unwrap()
}

/// Returns the leader once all three machines are level, and have saved some more.
async fn leader_with_slack(net: &Net) -> usize {
    for at in MACHINES {
        wait_for_machine(net, at, |status| group_of(status).has_slack).await;
        wait_for_progress(net, at).await;
    }
    leader_among(net, &MACHINES).await
}

async fn wait_for_progress(net: &Net, at: usize) {
    let from = wait_for_machine(net, at, |it| it.condition == Condition::Saving).await.saved;
    wait_for_machine(net, at, |status| status.saved > from + 20).await;
}

/// Where the group's own payer sends its transfers. It moves on only if that machine fails it.
type Entrance = Cell<usize>;

/// After this a group's node must say `unknown`. On a busy machine a restart can take longer.
const GROUPS_DEADLINE: std::time::Duration = std::time::Duration::from_millis(2500);

/// Each member keeps paying the next while `faults` runs. No transfer may be refused, and every
/// one must have counted exactly once. `faults` returns the machines that are left.
async fn pay_through(net: &Net, faults: impl AsyncFnOnce(&Entrance) -> Vec<usize>) {
    let (is_over, entrance) = (&Cell::new(false), &Cell::new(0));
    let payers = join_all((0..MEMBERS).map(|from| async move {
        let payment = Output::new(1, net.address(member((from + 1) % MEMBERS)));
        let key = &net.plan().member(member(from)).funds_key;
        let reader = net.client(member(1)).unwrap();
        let wallet = Wallet::new(reader, key.clone(), net.address(member(from))).unwrap();
        let mut saved = Vec::new();
        while !is_over.get() {
            let prepare = || async {
                Ok(wallet
                    .prepare_with_change(vec![payment.clone()], Instant::now() + PATIENCE)
                    .await?)
            };
            let transfer = wait_for(None, prepare).await.unwrap();
            let send = || async {
                let (at, sent) = (if from == 0 { entrance.get() } else { 0 }, Instant::now());
                let answer = net
                    .machine_client(member(from).machine(at))?
                    .submit(&encode(&transfer), PATIENCE)
                    .await;
                if from == 0 && answer.is_err() && entrance.get() == at {
                    entrance.set((at + 1) % 3);
                }
                match answer? {
                    Answer::Saved { snapshot } => Ok(snapshot),
                    Answer::Pending => anyhow::bail!("it is pending"),
                    // It is refused if no leader ever had it.
                    Answer::Unknown | Answer::Refused(Refusal::Stalled)
                        if from == 0 && sent.elapsed() >= GROUPS_DEADLINE =>
                    {
                        anyhow::bail!("its group had no leader in time")
                    }
                    other => panic!("member {from}, machine {at}, answered {other:?}"),
                }
            };
            saved.push((transfer.id(), wait_for(None, send).await.unwrap()));
        }
        saved
    }));
    let faults = async {
        let left = faults(entrance).await;
        is_over.set(true);
        left
    };
    let (saved, left) = tokio::join!(payers, faults);
    for client in left.into_iter().map(|at| client(net, at)) {
        for number in 0..MEMBERS {
            let (sent, received) = (saved[number].len(), saved[(number + 2) % MEMBERS].len());
            let balance = client.balance(&net.address(member(number))).await.unwrap().amount;
            assert_eq!(balance, DEPOSIT + received as u64 - sent as u64);
            let &(id, snapshot) = saved[number].last().unwrap();
            assert_eq!(client.lookup(id).await.unwrap(), Answer::Saved { snapshot });
        }
    }
}
