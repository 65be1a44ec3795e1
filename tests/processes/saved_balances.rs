//! Reads that need no peer, or little of a long history.

use std::time::Duration;

use anyhow::ensure;
use headwater_client::api::PaymentsQuery;
use headwater_devnet::{Spec, wait_for};
use headwater_format::Output;

use crate::support::*;

#[tokio::test]
async fn a_saved_balance_counts_no_round_that_a_stall_has_left_open() {
    for spec in [spec(2), Spec { groups: [member(0)].into(), ..spec(2) }] {
        ask_in_stalls(Net::funded(spec).await).await;
    }
}

async fn ask_in_stalls(net: Net) {
    let (client, own) = (net.client(member(0)).unwrap(), net.address(member(0)));
    let machines = net.plan().machines(member(0));
    let nodes: Vec<_> = machines.map(|it| net.machine_client(it.machine_id()).unwrap()).collect();
    let paying = async {
        loop {
            net.send(0, 1, 1).await;
        }
    };
    let asking = async {
        let mut answers = Vec::new();
        for client in nodes.iter().cycle().take(30) {
            tokio::time::sleep(Duration::from_millis(23)).await;
            net.member(member(1)).pause();
            answers.push(client.saved_balance(&own, false).await.unwrap());
            answers.push(client.saved_owner_balance(&own.owner).await.unwrap());
            net.member(member(1)).resume();
        }
        answers
    };
    let answers = tokio::select! { answers = asking => answers, never = paying => never };
    let (mut query, mut payments) = (PaymentsQuery::default(), Vec::new());
    loop {
        let page = client.payments(&own, &query).await.unwrap();
        payments.extend(page.payments);
        query.from = Some(page.next);
        if page.caught_up {
            break;
        }
    }
    for answer in answers {
        let earlier = payments.iter().filter(|it| it.snapshot <= answer.snapshot);
        assert_eq!(earlier.map(|it| it.change()).sum::<i128>(), answer.amount.into());
    }
}

#[tokio::test]
async fn a_late_statement_is_counted_back_from_a_saved_balance_while_the_peer_is_down() {
    let net = Net::funded(spec(2)).await;
    let (at, url) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    let (client, desk) = (net.client(member(0)).unwrap(), net.address(member(0)).sub_account(7));
    let (node, own) = (format!("--url {url} --token-file token"), net.address(member(0)));
    let query = PaymentsQuery { wait_ms: Some(30_000), ..Default::default() };
    let waiting = async {
        loop {
            if let Some(first) = client.payments(&desk, &query).await.unwrap().payments.pop() {
                return first;
            }
        }
    };
    let paying = async {
        let mut from = 0;
        for _ in 0..300 {
            from = net.send(0, 1, 1).await;
        }
        (from, net.pay(member(0), Output::new(20, desk)).await.unwrap())
    };
    let (seen, (from, to)) = tokio::join!(waiting, paying);
    assert_eq!((seen.snapshot, seen.amount), (to, 20));
    net.send(0, 1, 3).await;
    net.member(member(1)).kill();

    let balance = run(&at, &format!("balance {own} --last-saved {node}"));
    assert_eq!(balance["amount"], (DEPOSIT - 323).to_string());
    assert_eq!(balance["may_be_outdated"], true);
    let command = format!("statement {own} --from {from} --to {to} {node} --own-member");
    let statement = run(&at, &command);
    assert_eq!(statement["basis"], "member");
    assert_eq!(statement["opening"]["balance"], (DEPOSIT - 300).to_string());
    assert_fails(&at, &format!("{command} --opening-balance 5"), "the opening balance is");
}

#[tokio::test]
async fn each_node_of_a_group_gives_a_saved_balance_while_the_peer_is_down() {
    let net = Net::funded(Spec { groups: [member(0)].into(), ..spec(2) }).await;
    let snapshot = net.send(0, 1, 5).await;
    let machines = net.plan().machines(member(0));
    let clients: Vec<_> = machines.map(|it| net.machine_client(it.machine_id()).unwrap()).collect();
    net.member(member(1)).kill();
    for client in clients {
        let has_heard = || async {
            let balance = client.saved_balance(&net.address(member(0)), false).await.unwrap();
            ensure!(balance.snapshot >= snapshot);
            Ok(balance.amount)
        };
        assert_eq!(wait_for(None, has_heard).await.unwrap(), DEPOSIT - 5);
    }
}
