//! One firm's clients cannot use up the head's room for the others.

use std::time::Duration;

use headwater_format::{Answer, Invalid, Output, Refusal, encode};

use crate::support::*;

/// Sends transfers with this one output, and change, until the member refuses one.
async fn fill(net: &Net, number: usize, output: Output) -> Invalid {
    let client = net.client(member(number)).unwrap();
    loop {
        let transfer = net.prepare(member(number), output.clone()).await.unwrap();
        loop {
            match client.submit(&encode(&transfer), Duration::from_secs(60)).await.unwrap() {
                Answer::Saved { .. } => break,
                Answer::Refused(Refusal::Invalid(reason)) => return reason,
                other => assert!(!other.is_final(), "{other:?}"),
            }
        }
    }
}

#[tokio::test]
async fn a_withdrawal_with_an_id_says_that_it_waits_for_a_place() {
    let (net, folder) = (Net::funded(spec(2)).await, tempfile::tempdir().unwrap());
    net.ledger_admin().unwrap().set_block_ms(3_600_000).await.unwrap();
    let withdrawal = Output { to_main_ledger: true, ..Output::new(1, net.address(member(1))) };
    assert_eq!(fill(&net, 0, withdrawal).await, Invalid::UnpaidListFull);
    let (home, url) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    let command = format!(
        "withdraw 5 --id out --no-wait --timeout 10 --key funds.key --journal {} --url {url} \
         --token-file token --own-member {}",
        folder.path().display(),
        net.naming()
    );
    assert_fails(&home, &command, "room among the withdrawals");
}

#[tokio::test]
async fn dust_and_withdrawals_at_one_member_leave_room_at_the_other() {
    let mut spec = spec(2);
    spec.terms.max_entries = 64;
    let net = Net::funded(spec).await;
    net.ledger_admin().unwrap().set_block_ms(3_600_000).await.unwrap();
    let dust = Output::new(1, net.address(member(1)));
    let withdrawal = Output { to_main_ledger: true, ..dust.clone() };
    assert_eq!(fill(&net, 0, dust).await, Invalid::TooManyEntries);
    assert_eq!(fill(&net, 0, withdrawal.clone()).await, Invalid::UnpaidListFull);

    net.send(1, 0, 250).await;
    net.pay(member(1), withdrawal).await.unwrap();
    let lanes = net.wait_for_status(member(1), |_| true).await.lanes;
    let rooms =
        lanes.iter().map(|it| (it.entries, it.withdrawals, it.can_add_entry, it.can_withdraw));
    assert_eq!(rooms.collect::<Vec<_>>(), [(56, 56, false, false), (1, 1, true, true)]);
    assert!(lanes.iter().all(|it| it.records_left == 16));
}
