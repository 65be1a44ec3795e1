//! `headwater stay`.

use anyhow::{Context, Result};
use headwater_client::api::{Condition, Status};
use headwater_devnet::wait_for;

use super::{LOST, paid};
use crate::support::*;

fn stay(net: &Net, index: usize, arguments: &str) -> Result<serde_json::Value, String> {
    let url = net.plan().member(member(index)).api_url();
    let line = format!("stay --url {url} --token-file token {arguments}");
    try_run(&net.folder(member(index)), &line)
}

#[track_caller]
fn assert_refused(net: &Net, arguments: &str, with: &str) {
    let error = stay(net, 0, arguments).unwrap_err();
    assert!(error.contains(with), "`{arguments}` said {error:?}, without {with:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_command_from_each_operator_pays_out_a_lost_member_and_a_mistake_closes_nothing()
-> Result<()> {
    let net = Net::funded(spec(4)).await;
    run(&net.folder(member(1)), "stay --sign-ahead ahead.json --key funds.key");
    assert_refused(&net, "--without 2 --key funds.key --yes", "not waiting for member 2");
    let before = paid(&net, LOST).await?;
    net.member(member(LOST)).kill();
    net.wait_for_status(member(0), |it| it.unreachable == [LOST]).await;
    for (arguments, why) in [
        ("--without 2 --key funds.key", "add --yes"),
        ("--with-all --key funds.key --yes", "no close to undo"),
        ("--without 0,2 --key funds.key --yes", "is this firm"),
        ("--without 1,2 --key funds.key --yes", "over half"),
        ("--without 4 --key funds.key --yes", "numbers are 0 to 3"),
        ("--without 2 --key head.key --yes", "has not consented"),
        ("--without 2 --key funds.key --yes --least-snapshot 9999", "has only snapshot"),
    ] {
        assert_refused(&net, arguments, why);
    }
    assert_eq!(net.wait_for_status(member(0), |_| true).await.condition, Condition::Stalled);

    stay(&net, 0, "--without 2 --key funds.key --yes").unwrap();
    std::fs::remove_file(net.folder(member(1)).join("funds.key"))?;
    net.wait_for_status(member(1), |it| it.condition == Condition::Closing).await;
    stay(&net, 1, "--without 2 --consents ahead.json --yes").unwrap();
    // The last operator types what its alarm suggests.
    let suggested = wait_for(None, || async {
        let alarms = net.client(member(3))?.status().await?.alarms();
        let arguments = alarms.iter().find_map(|it| it.advice.split_once("`headwater stay "));
        Ok(arguments.and_then(|it| it.1.split_once('`')).context("it has no alarm")?.0.to_owned())
    });
    let after = stay(&net, 3, &format!("{} --yes --wait", suggested.await?)).unwrap();
    assert_eq!([&after["member"], &after["members"]], [2, 3]);
    assert_eq!(paid(&net, LOST).await?, before + DEPOSIT);

    // The same words now name the firm that was member 3.
    net.wait_until_saving(member(0)).await?;
    assert_refused(&net, "--without 2 --key funds.key --yes", "--despite-saving");
    net.send(0, 3, 5).await;
    let outdated = stay(&net, 1, "--with-all --consents ahead.json --yes --despite-saving");
    assert!(outdated.unwrap_err().contains("for another manifest"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn all_can_undo_a_close_and_a_restarted_node_must_name_its_snapshot() -> Result<()> {
    let net = Net::funded(spec(3)).await;
    let (head, saved) = (net.plan().manifests[0].head_id(), net.send(0, 1, 5).await);
    net.client(member(2))?.close(head).await?;
    for index in 0..3 {
        net.wait_for_status(member(index), |it| it.condition == Condition::Closing).await;
        stay(&net, index, "--with-all --key funds.key --yes").unwrap();
    }
    net.wait_for_status(member(0), |it| it.edition == 1 && it.condition == Condition::Saving).await;
    assert!(net.send(2, 0, 5).await > saved + 65);

    [0, LOST].into_iter().for_each(|it| net.member(member(it)).kill());
    net.member(member(0)).start()?;
    let best = net.wait_for_status(member(0), |it| it.edition == 1 && it.ledger.is_some()).await;
    let least = format!("--least-snapshot {}", best.certified.expect("it has saved"));
    assert_refused(&net, "--without 2 --key funds.key --yes", &least);
    stay(&net, 0, &format!("--without 2 --key funds.key --yes {least}")).unwrap();
    net.wait_for_status(member(1), |it| it.condition == Condition::Closing).await;
    stay(&net, 1, "--without 2 --key funds.key --yes --wait").unwrap();
    net.send(1, 0, 5).await;
    assert_eq!(net.balance(member(0)).await?, DEPOSIT + 5);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_wait_fails_if_the_head_goes_on_with_an_earlier_list() -> Result<()> {
    let net = Net::funded(spec(5)).await;
    net.member(member(4)).kill();
    for index in 0..3 {
        net.order_stay(member(index), &[3, 4]).await?;
    }
    let has_all = |it: &Status| it.stay.as_ref().is_some_and(|it| it.signed_by == [0, 1, 2]);
    net.wait_for_status(member(1), has_all).await;

    let error = stay(&net, 0, "--without 4 --key funds.key --yes --wait").unwrap_err();
    assert!(error.contains("another list") && error.contains("member 3, member 4"), "{error}");
    Ok(())
}
