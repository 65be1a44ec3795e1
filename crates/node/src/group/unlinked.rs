//! What a node can say of its group while its start waits for the data folder, and it has no links.

use std::time::Duration;

use futures_util::future::select_ok;
use headwater_format::HeadId;
use headwater_head::{GroupNode, GroupStatus, NodeRole, NodeTrouble};
use headwater_release::words::{Call, Question};

use super::GroupConfig;
use crate::link::ReleaseCall;

const CALL_INTERVAL: Duration = Duration::from_secs(2);

impl GroupConfig {
    /// Completes once it is as `expected` whether some mate answers, as any does that has its folder open.
    pub(crate) async fn until_a_mate_runs(&self, head: HeadId, expected: bool) {
        let (release, nonce) = Default::default();
        let call = Call::Ask(Question { head, release, nonce });
        loop {
            let mates = self.nodes.iter().filter(|(name, _)| **name != self.name);
            let calls = Vec::from_iter(mates.map(|(_, at)| Box::pin(ReleaseCall::make(at, &call))));
            if select_ok(calls).await.is_ok() == expected {
                return;
            }
            tokio::time::sleep(CALL_INTERVAL).await;
        }
    }

    /// It is true while no mate answers.
    pub(crate) fn unlinked_status(&self) -> GroupStatus {
        let node = |name: &String| {
            let is_own = *name == self.name;
            GroupNode {
                name: name.clone(),
                role: if is_own { NodeRole::Starting } else { NodeRole::Unreachable },
                lag_rounds: is_own.then_some(0),
                trouble: is_own.then_some(NodeTrouble::Halted),
            }
        };
        GroupStatus {
            node: self.name.clone(),
            role: NodeRole::Starting,
            term: 0,
            has_slack: false,
            is_tower_out: false,
            pair: Vec::new(),
            nodes: self.nodes.keys().map(node).collect(),
            retired: Vec::new(),
        }
    }
}
