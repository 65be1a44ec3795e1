//! What many readers at once make a node hold.

use std::time::Duration;

use futures_util::future::join_all;
use headwater_client::api::PaymentsQuery;
use headwater_devnet::Process;
use headwater_format::{Address, Answer, Body, EntryId, Output, PublicKey, encode};
use tokio::time::Instant;

use super::{first_entry, funds_key};
use crate::support::*;

const PAYROLLS: u64 = 340;
const STAFF: u64 = 299;
const READERS: usize = 200;
/// What `docs/operate/access.md` gives one token for pages and buffers, and as much again for its
/// threads' work and the allocator.
const MOST_MIB: u64 = 2 * (48 + 64);

fn peak_mib(process: &Process) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", process.pid().unwrap()));
    let status = status.unwrap();
    let kib = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
    kib.parse::<u64>().unwrap() >> 10
}

#[tokio::test]
async fn readers_of_the_widest_pages_take_no_more_memory_for_being_many() {
    let net = Net::funded(spec(2)).await;
    let (client, own) = (net.client(member(0)).unwrap(), net.address(member(0)));
    let (mut coin, mut left) = (first_entry(&net, 0).await, DEPOSIT);
    for _ in 0..PAYROLLS {
        left -= STAFF;
        let staff = Output::new(1, Address::owner_only(PublicKey([7; 32])));
        let outputs = [vec![Output::new(left, own)], vec![staff; STAFF as usize]].concat();
        let payroll = Body::new(vec![coin], outputs).sign([funds_key(&net, 0)]);
        let deadline = Instant::now() + Duration::from_secs(120);
        let answer = client.deliver(&encode(&payroll), deadline).await.unwrap();
        assert!(matches!(answer, Answer::Saved { .. }), "{answer:?}");
        coin = EntryId::of_output(payroll.id(), 0);
    }
    let (client, before) = (client.on_its_word(), peak_mib(net.member(member(0))));
    let query = PaymentsQuery { limit: Some(1000), ..Default::default() };
    let read = async |_| client.payments(&own, &query).await.is_ok_and(|it| !it.caught_up);
    // Some may be refused room for their replies, or give up.
    assert!(join_all((0..READERS).map(&read)).await.contains(&true));
    let more = peak_mib(net.member(member(0))) - before;
    assert!(more <= MOST_MIB, "{READERS} readers took {more} MiB");
}
