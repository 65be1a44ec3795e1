//! A wallet leaves a cut-off node as soon as another of its group is saving, before any payment waits.

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::firm::{FUNDS, Firm};
use super::names::{name_for, restart_under_name_server};
use crate::support::*;

#[derive(Default, Clone, Copy)]
struct Group {
    /// The node that got the wallet's newest stream.
    in_use: Option<usize>,
    cut_off: Option<usize>,
    /// How often the other node has said since then that it is saving.
    invitations: usize,
}

/// Gives a status of its own, and passes all else on to a real member.
#[derive(Clone)]
struct Node {
    number: usize,
    member: String,
    status: Value,
    group: watch::Sender<Group>,
}

impl Node {
    async fn start(self) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(self.clone().serve(near));
            }
        });
        url
    }

    async fn serve(self, mut near: TcpStream) -> Result<()> {
        let mut far = TcpStream::connect(&self.member).await?;
        loop {
            let (mut asked, mut said) = (Vec::with_capacity(1 << 16), Vec::with_capacity(1 << 16));
            let count = tokio::select! {
                count = near.read_buf(&mut asked) => count?,
                count = far.read_buf(&mut said) => count?,
            };
            if count == 0 {
                return Ok(());
            } else if asked.starts_with(b"GET /v1/status") {
                (asked, said) = (Vec::new(), self.status_reply().into_bytes());
            } else if asked.starts_with(b"GET /v1/stream") {
                self.group.send_modify(|it| it.in_use = Some(self.number));
            }
            far.write_all(&asked).await?;
            near.write_all(&said).await?;
        }
    }

    fn status_reply(&self) -> String {
        let (mut status, cut_off) = (self.status.clone(), self.group.borrow().cut_off);
        if cut_off == Some(self.number) {
            status["condition"] = json!("stalled");
            status["group"] = json!({
                "node": "a", "role": "joining", "term": 1, "has_slack": false,
                "nodes": [], "retired": [],
            });
        } else {
            status["condition"] = json!("saving");
            self.group.send_modify(|it| it.invitations += usize::from(cut_off.is_some()));
        }
        let body = status.to_string();
        format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len())
    }
}

/// Whether an idle wallet moves its stream before it has had so many invitations.
async fn leaves_within(invitations: usize, url_of: impl AsyncFn(&str, &str) -> String) -> bool {
    let firm = Firm::start(FUNDS).await;
    let (client, group) = (firm.net.client(member(0)).unwrap(), watch::Sender::default());
    let (member, status) = (client.url().replace("http://", ""), client.status().await.unwrap());
    let node = Node { number: 0, member, status: json!(status), group: group.clone() };
    let (first, second) = (node.clone().start().await, Node { number: 1, ..node }.start().await);
    let mut config = firm.config.clone();
    config["members"].as_array_mut().unwrap().truncate(1);
    config["members"][0]["url"] = url_of(&first, &second).await.into();
    let wallet = restart_under_name_server(&firm, &config).await;
    assert_eq!(firm.pay("before", 1).await["status"], "saved");

    group.send_modify(|it| it.cut_off = Some(it.in_use.expect("it has paid on a stream")));
    let verdict = || async {
        let now = *group.borrow();
        let has_left = now.in_use != now.cut_off;
        (has_left || now.invitations >= invitations).then_some(has_left).context("it stays")
    };
    headwater_devnet::wait_for(Some(&wallet), verdict).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_leaves_a_cut_off_node_if_each_has_a_url() {
    assert!(leaves_within(usize::MAX, async |first, second| format!("{first},{second}")).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_leaves_a_cut_off_node_if_the_group_has_one_name() {
    assert!(leaves_within(20, name_for).await, "a name's other addresses are no mates");
}
