//! Operators' orders that nobody waits for any more.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use crate::support::{Net, member, spec};

#[tokio::test]
async fn a_frozen_node_carries_out_no_order_whose_caller_has_hung_up() {
    let net = Net::funded(spec(2)).await;
    let (node, client) = (net.member(member(0)), net.client(member(0)).unwrap());
    let url = net.plan().member(member(0)).api_url();
    let token = std::fs::read_to_string(net.folder(member(0)).join("token")).unwrap();
    let order = format!(
        "POST /v1/head/postpone HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {}\r\n\
         Content-Type: application/json\r\nContent-Length: 12\r\n\r\n{{\"blocks\":0}}",
        token.trim()
    );
    client.postpone(500_000).await.unwrap();
    let is_postponed = async || client.status().await.unwrap().member.close_held_by.is_some();
    let send = || {
        let mut socket = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
        socket.write_all(order.as_bytes()).map(|()| socket).unwrap()
    };
    for attempt in 0..30 {
        node.pause();
        drop(send());
        tokio::time::sleep(Duration::from_millis(30)).await;
        node.resume();
        tokio::time::sleep(Duration::from_millis(50)).await;
        assert!(is_postponed().await, "order {attempt} was carried out");
    }
    let _waiting = send();
    net.wait_for_status(member(0), |it| it.close_held_by.is_none()).await;
}
