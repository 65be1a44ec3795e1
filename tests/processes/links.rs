//! What a member's peer port does with strangers, moved peers and impostors.

use std::time::Duration;

use headwater_client::api::{Condition, ServerFrame};
use headwater_devnet::{Plan, Signal};
use headwater_format::{Answer, Body, EntryId, Output, encode};
use headwater_node::{LINK_MAGIC, LINK_VERSION};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::support::*;

const HANG_UP_PATIENCE: Duration = Duration::from_secs(120);

#[tokio::test]
async fn bad_input_on_the_peer_port_is_named_and_harms_nothing() {
    let net = Net::funded(spec(2)).await;
    let address = net.plan().member(member(0)).peer_address();
    let opening = |version: u16| [&LINK_MAGIC[..], &version.to_le_bytes()].concat();
    let mut silent = Vec::new();
    for _ in 0..10 {
        silent.push(TcpStream::connect(&address).await.unwrap());
    }
    for (input, complaint) in [
        (opening(LINK_VERSION + 1), "upgrade the older of the two"),
        (b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".to_vec(), "does not speak Headwater's"),
        ([opening(LINK_VERSION), vec![0xff; 100_000]].concat(), "corrupt message"),
    ] {
        // Refusals are logged only now and then, so keep asking.
        let mut logged = std::pin::pin!(wait_for_log(net.member(member(0)), complaint));
        loop {
            let mut socket = TcpStream::connect(&address).await.unwrap();
            let hang_up = async {
                let _ = socket.write_all(&input).await;
                let _ = socket.read_to_end(&mut Vec::new()).await;
            };
            timeout(HANG_UP_PATIENCE, hang_up).await.expect("the member kept a bad link open");
            // Never abandoned halfway, as it would then race the next payment for its entry.
            net.send(0, 1, 1).await;
            if futures_util::poll!(&mut logged).is_ready() {
                break;
            }
        }
    }
    net.send(1, 0, 1).await;
}

#[tokio::test]
async fn a_changed_peer_address_is_taken_up_at_sighup() {
    let mut plan = Plan::new(spec(2)).unwrap();
    let [first, second] = [0, 1].map(|number| plan.member(member(number)).peer_address());
    // Each is told that the other is where it is itself.
    plan.member_mut(member(0)).routes.insert(second.clone(), first.clone());
    plan.member_mut(member(1)).routes.insert(first.clone(), second.clone());
    let net = Net::lay_out(plan);
    net.start_ledger().await.unwrap();
    net.start_members().unwrap();
    wait_for_log(net.member(member(0)), "member 0 is at this address").await;

    let path = net.folder(member(0)).join("node.toml");
    let config = std::fs::read_to_string(&path).unwrap();
    let moved = second.replace("127.0.0.1", "localhost");
    let config = config.replace(&format!("1 = \"{first}\""), &format!("1 = \"{moved}\""));
    std::fs::write(&path, config).unwrap();
    net.member(member(0)).signal(Signal::HUP);
    net.wait_until_all_saving().await.unwrap();
}

#[tokio::test]
async fn a_second_process_with_the_same_key_fences_off_the_first() {
    let net = Net::funded(spec(3)).await;
    let (folder, original) = (net.folder(member(1)), net.plan().member(member(1)));
    net.send(1, 0, 10).await;
    let config = std::fs::read_to_string(folder.join("node.toml")).unwrap();
    let on_any_port = |config: String, port| config.replace(&format!(":{port}\""), ":0\"");
    let config = [original.peer_port, original.api_port].into_iter().fold(config, on_any_port);
    let path = folder.join("second.toml");
    std::fs::write(&path, &config).unwrap();
    assert_fails(&folder, "node second.toml", "another process is using it");

    std::fs::write(&path, config.replace("\"data\"", "\"second-data\"")).unwrap();
    let _second = background(&["node", path.to_str().unwrap()], &folder.join("second.log"));
    let status = net.wait_for_status(member(1), |it| it.condition == Condition::Halted).await;
    assert!(status.halted.unwrap().contains("newer process"));
    net.send(0, 2, 5).await;
    net.member(member(1)).kill();
    net.send(2, 0, 1).await;
    assert_eq!(net.balance(member(0)).await.unwrap(), DEPOSIT + 10 - 5 + 1);
}

/// Carries connections to `target` at 1.5 Mbit/s each way, and resets them all at each `reset`. It
/// carries nothing while it `is_held`.
async fn slow_link(
    target: String,
    reset: watch::Receiver<()>,
    is_held: watch::Receiver<bool>,
) -> String {
    const SLICE_BYTES: usize = 3_750;
    async fn trickle(
        mut from: OwnedReadHalf,
        mut to: OwnedWriteHalf,
        mut is_held: watch::Receiver<bool>,
    ) -> std::io::Result<()> {
        let mut slice = vec![0; SLICE_BYTES];
        while let length @ 1.. = from.read(&mut slice).await? {
            tokio::time::sleep(Duration::from_millis(20) * length as u32 / SLICE_BYTES as u32)
                .await;
            is_held.wait_for(|it| !it).await.map_err(std::io::Error::other)?;
            to.write_all(&slice[..length]).await?;
        }
        Ok(())
    }
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let Ok(far) = TcpStream::connect(&target).await else { continue };
            let (near, far, mut reset) = (near.into_split(), far.into_split(), reset.clone());
            reset.mark_unchanged();
            let is_held = is_held.clone();
            tokio::spawn(async move {
                tokio::select! {
                    _ = trickle(near.0, far.1, is_held.clone()) => {}
                    _ = trickle(far.0, near.1, is_held) => {}
                    _ = reset.changed() => {}
                }
            });
        }
    });
    address
}

#[tokio::test]
async fn a_slow_link_that_is_reset_with_a_megabyte_in_flight_recovers() {
    const TRANSFERS: u64 = 68;
    let (mut plan, reset) = (Plan::new(spec(2)).unwrap(), watch::Sender::new(()));
    let is_held = watch::Sender::new(false);
    for (from, to) in [(0, 1), (1, 0)] {
        let address = plan.member(member(to)).peer_address();
        let route = slow_link(address.clone(), reset.subscribe(), is_held.subscribe()).await;
        plan.member_mut(member(from)).routes.insert(address, route);
    }
    let net = Net::lay_out(plan);
    net.start_ledger().await.unwrap();
    net.start_members().unwrap();
    net.fund().await;

    // A chain of the largest transfers: 1 MB, which takes 5 s here. Silence counts after 4 s.
    let (client, address) = (net.client(member(0)).unwrap(), net.address(member(0)));
    let mut entry = client.entries(&address, Default::default()).await.unwrap().entries[0].id;
    let link = |tag: u64| {
        let mut outputs = vec![Output::new(1, address); 300];
        outputs[0].amount = DEPOSIT - 299 * (tag + 1);
        let body = Body::new(vec![entry], outputs);
        entry = EntryId::of_output(body.id(), 0);
        (tag, encode(&body.sign([&net.plan().member(member(0)).funds_key])))
    };
    let transfers: Vec<_> = (0..TRANSFERS).map(link).collect();
    let small = net.prepare(member(1), Output::new(1, address)).await.unwrap();
    let (mut sender, mut receiver) = client.stream().await.unwrap();
    // Or a slow machine would save the first before the last is pending.
    is_held.send_replace(true);
    sender.submit(&transfers).await.unwrap();
    let mut latest = std::collections::BTreeMap::new();
    let mut until_all = async |is_wanted: fn(&Answer) -> bool| {
        while (latest.values().filter(|answer| is_wanted(answer)).count() as u64) < TRANSFERS {
            let ServerFrame::Answers(answers) = receiver.next().await.unwrap() else { panic!() };
            for (tag, answer) in answers {
                assert!(matches!(answer, Answer::Pending | Answer::Saved { .. }), "{answer:?}");
                latest.insert(tag, answer);
            }
        }
    };
    let recovery = async {
        until_all(|answer| *answer == Answer::Pending).await;
        reset.send_replace(());
        is_held.send_replace(false);
        // With work of its own, the other member looks for silence four times as often.
        let saved = until_all(|answer| matches!(answer, Answer::Saved { .. }));
        tokio::join!(net.save(member(1), &small), saved).0.unwrap();
    };
    timeout(HANG_UP_PATIENCE, recovery).await.expect("it stalled for good");
    wait_for_log(net.member(member(0)), "link down").await;
}
