//! A statement by time ends only where the head has shown that nothing earlier can follow.

use headwater_client::api::Condition;
use headwater_format::Output;
use headwater_wallet::Time;

use crate::support::*;

fn statement_at(net: &Net, url: &str, end: Time) -> String {
    format!("statement {} --to {end} --url {url} --token-file token", net.address(member(0)))
}

#[tokio::test]
async fn a_period_needs_every_members_word_and_asking_for_it_starts_no_countdown() {
    let mut spec = spec(3);
    spec.groups = [member(0)].into();
    let net = Net::funded(spec).await;
    let (at, client) = (net.folder(member(0)), net.client(member(0)).unwrap());
    let urls: Vec<_> = net.plan().machines(member(0)).map(|it| it.api_url()).collect();
    let saved = net.send(1, 0, 5).await;
    for url in &urls {
        let made = run(&at, &statement_at(&net, url, Time::now()));
        assert_eq!(made["closing"]["balance"], (DEPOSIT + 5).to_string());
    }

    // A group passes the read barrier by itself, and notices an idle peer's silence only later.
    let transfer = net.prepare(member(1), Output::new(7, net.address(member(0)))).await.unwrap();
    net.member(member(2)).pause();
    let silent = statement_at(&net, &urls[0], Time::now());
    assert_fails(&at, &silent, "give a snapshot number as --to");
    let status = client.status().await.unwrap().member;
    assert!(status.saved >= saved && status.stall_ms == 0, "{status:?}");

    net.member(member(2)).resume();
    net.save(member(1), &transfer).await.unwrap();
    net.wait_for_status(member(0), |it| it.condition == Condition::Saving).await;
    assert_eq!(run(&at, &silent)["closing"]["balance"], (DEPOSIT + 5).to_string());
}
