//! Keeps a link to both other nodes. Of each pair, the one whose name sorts first dials.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use headwater_group::{Event, GROUP_SIZE};
use headwater_head::LinkId;
use headwater_http::retry::Backoff;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::{MateIdentity, Nodes};
use crate::driver::{Input, Inputs};
use crate::link::{Remote, connect, describe, pump};

/// Links to peers count up from 1.
const FIRST_LINK: LinkId = 1 << 63;
const MAX_HANDSHAKES: usize = 64;
/// A node that is back cannot start before it is dialled.
const LONGEST_REDIAL: Duration = Duration::from_millis(250);
/// A link that ends sooner counts as a failed dial.
const STEADY_LINK: Duration = Duration::from_secs(1);
/// Nodes start at different times, so a first failure is not worth a warning.
const QUIET_FAILURES: u32 = 10;
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(1);

struct Mates {
    identity: MateIdentity,
    inputs: Inputs,
    next_link: AtomicU64,
}

/// Runs until the tasks are dropped.
pub fn link_to_mates(
    identity: MateIdentity,
    listener: TcpListener,
    nodes: watch::Receiver<Nodes>,
    inputs: Inputs,
) -> JoinSet<()> {
    let mates = Arc::new(Mates { identity, inputs, next_link: FIRST_LINK.into() });
    let mut tasks = JoinSet::new();
    for place in 0..GROUP_SIZE - 1 {
        tasks.spawn(mates.clone().keep_dialling(place, nodes.clone()));
    }
    tasks.spawn(mates.clone().keep_accepting(listener));
    tasks.spawn(mates.report_changes(nodes));
    tasks
}

impl Mates {
    /// Taken before the handshake, so that a slow old connection never outranks a newer one.
    fn new_link_id(&self) -> LinkId {
        self.next_link.fetch_add(1, Relaxed)
    }

    async fn report_changes(self: Arc<Self>, mut nodes: watch::Receiver<Nodes>) {
        while nodes.changed().await.is_ok() {
            let names = nodes.borrow_and_update().keys().cloned().collect();
            let _ = self.inputs.send(Input::Group(Event::Listed(names))).await;
        }
    }

    async fn keep_accepting(self: Arc<Self>, listener: TcpListener) {
        let (handshakes, mut tasks) = (Arc::new(Semaphore::new(MAX_HANDSHAKES)), JoinSet::new());
        let mut log_at = Instant::now();
        while let Ok(permit) = handshakes.clone().acquire_owned().await {
            let Ok((socket, from)) = listener.accept().await else {
                sleep(LONGEST_REDIAL).await;
                continue;
            };
            while tasks.try_join_next().is_some() {}
            let (mates, link, may_log) =
                (self.clone(), self.new_link_id(), log_at <= Instant::now());
            if may_log {
                log_at = Instant::now() + REFUSAL_LOG_INTERVAL;
            }
            tasks.spawn(async move {
                let accepted = Box::pin(mates.identity.accept(socket)).await;
                drop(permit);
                match accepted {
                    Ok((stream, node)) => {
                        Box::pin(pump(link, stream, Remote::Mate { node }, &mates.inputs)).await;
                    }
                    Err(error) if may_log => {
                        warn!(%from, why = describe(&error), "refused a link inside the group");
                    }
                    Err(_) => {}
                }
            });
        }
    }

    /// Dials the node at this `place` among those whose names sort after this one's.
    async fn keep_dialling(self: Arc<Self>, place: usize, mut nodes: watch::Receiver<Nodes>) {
        let pick = |nodes: &Nodes| {
            let mut later = nodes.iter().filter(|(name, _)| name.as_str() > self.identity.name());
            later.nth(place).map(|(name, address)| (name.clone(), address.clone()))
        };
        loop {
            let target = pick(&nodes.borrow_and_update());
            tokio::select! {
                () = self.dial_for_ever(target.clone()) => {}
                changed = nodes.wait_for(|nodes| pick(nodes) != target) => if changed.is_err() {
                    return;
                }
            }
        }
    }

    async fn dial_for_ever(&self, target: Option<(String, String)>) {
        let Some((node, address)) = target else { return std::future::pending().await };
        let (mut backoff, mut failures) = (Backoff::new(LONGEST_REDIAL), 0u32);
        loop {
            let began = Instant::now();
            match Box::pin(self.dial(&node, &address)).await {
                Ok(()) if began.elapsed() >= STEADY_LINK => {
                    failures = 0;
                    backoff.reset();
                    continue;
                }
                Err(error) if failures == QUIET_FAILURES => {
                    warn!(
                        node,
                        address,
                        why = describe(&error),
                        "cannot link to a node; still trying"
                    );
                }
                _ => {}
            }
            failures = failures.saturating_add(1);
            backoff.wait().await;
        }
    }

    /// Returns once the link has ended.
    async fn dial(&self, node: &str, address: &str) -> Result<()> {
        let (socket, link) = (connect(address).await?, self.new_link_id());
        let stream = self.identity.dial(socket, node).await.context("no handshake")?;
        let (remote, inputs) = (Remote::Mate { node: node.to_owned() }, self.inputs.clone());
        // As a task, it ends by itself once the replica has no seat for that node.
        Ok(tokio::spawn(async move { pump(link, stream, remote, &inputs).await }).await?)
    }
}
