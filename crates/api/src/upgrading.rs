//! A staged upgrade, as a node's operator sees it.

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpgradeStatus {
    /// The one that is staged at this node.
    pub release: String,
    /// The members that have not staged it everywhere, or do not answer.
    pub waiting_for: Vec<usize>,
    /// Why this member is among them.
    pub obstacle: Option<String>,
}

impl crate::NodeStatus {
    /// What the operator must do, if other nodes wait for this one.
    pub fn upgrade_advice(&self) -> Option<String> {
        let is_staged = |release: &&String| self.upgrade.iter().any(|it| it.release == **release);
        let release = self.awaited_release.as_ref().filter(|it| !is_staged(it))?;
        Some(format!(
            "Other nodes say that they have staged release {release}, which this node has not. If \
             your firm agrees to it, run `headwater upgrade stage`."
        ))
    }

    pub fn upgrade_in_words(&self) -> Option<String> {
        let UpgradeStatus { release, waiting_for, obstacle } = self.upgrade.as_ref()?;
        let mut text = format!("Release {release} is staged.{}", self.waits_for(waiting_for));
        text.extend(obstacle.as_ref().map(|why| format!(" This member is not ready: {why}.")));
        Some(text)
    }
}
