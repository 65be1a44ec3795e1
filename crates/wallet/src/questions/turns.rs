//! Bounds the listings that are under way, as each takes a connection. Each node has its own turns, so
//! a slow one holds none that another needs.

use anyhow::{Context, Result, bail};
use tokio::sync::{Semaphore, SemaphorePermit, watch};

use crate::link::LinkState;

const AT_EACH_NODE: usize = 256;

pub struct Turns(Vec<Semaphore>);

impl Turns {
    pub fn new(nodes: usize) -> Self {
        Self((0..nodes).map(|_| Semaphore::new(AT_EACH_NODE)).collect())
    }

    /// Any node can give that, so it waits only for the one in use, and only while that is in use.
    pub async fn for_first_opinion(
        &self,
        node: usize,
        mut link: watch::Receiver<LinkState>,
    ) -> Result<SemaphorePermit<'_>> {
        if let Ok(turn) = self.0[node].try_acquire() {
            return Ok(turn);
        }
        tokio::select! {
            turn = self.0[node].acquire() => turn.context("stopping"),
            _ = link.wait_for(|it| it.turn != node) => bail!("it is busy with other listings"),
        }
    }

    /// The wait is the wallet's own, so it must not count as the node's silence.
    pub async fn for_second_opinion(&self, node: usize) -> Option<SemaphorePermit<'_>> {
        self.0[node].acquire().await.ok()
    }
}

#[test]
fn second_opinions_that_never_end_hold_up_no_listing_at_another_node() {
    use futures_util::FutureExt;

    let (turns, (state, link)) = (Turns::new(2), watch::channel(LinkState::default()));
    let held = Vec::from_iter(std::iter::from_fn(|| turns.for_second_opinion(1).now_or_never()));
    assert_eq!(held.len(), AT_EACH_NODE);
    let ask = |node| Box::pin(turns.for_first_opinion(node, link.clone()).map(|it| it.is_ok()));
    assert_eq!([0, 1].map(|node| ask(node).now_or_never()), [Some(true), Some(false)]);
    state.send_modify(|it| it.turn = 1);
    let mut waiting = ask(1);
    assert_eq!(waiting.as_mut().now_or_never(), None);
    state.send_modify(|it| it.turn = 0);
    assert_eq!(waiting.now_or_never(), Some(false));
}
