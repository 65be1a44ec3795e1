//! A workload's faults: when they strike, and whom.

use headwater_devnet::MemberId;
use serde::{Deserialize, Serialize};

use super::micros;

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    #[serde(default)]
    pub for_s: f64,
    pub kind: FaultKind,
    #[serde(default)]
    pub value: f64,
    /// First, last and step.
    #[serde(default = "first_head_only")]
    pub heads: [usize; 3],
    #[serde(default)]
    pub members: Vec<usize>,
    pub machine: Option<Machine>,
    #[serde(default)]
    pub recover_ms: f64,
}

/// Which machines of a group a fault strikes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Machine {
    Leader,
    Follower,
    All,
}

fn first_head_only() -> [usize; 3] {
    [0, 0, 1]
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Pause,
    Kill,
    PowerLoss,
    OldDisk,
    EmptyDisk,
    SlowDisk,
    Partition,
    Vanish,
    HandOver,
    Rollback,
    RollbackDrop,
    Close,
    StaleClose,
    Flood,
    End,
    /// Its `members` are those that are left out.
    Stay,
    Join,
    Leave,
    NewHeadKey,
    NewAccountKey,
    NewTerm,
    NewAsset,
    Upgrade,
}

impl Fault {
    pub fn at_us(&self) -> u64 {
        micros(self.at_s)
    }

    /// An old disk must be copied beforehand.
    pub fn first_touch_us(&self) -> u64 {
        let age_s = if self.kind == FaultKind::OldDisk { self.value } else { 0.0 };
        self.at_us().saturating_sub(micros(age_s))
    }

    pub fn end_us(&self) -> u64 {
        micros(self.at_s + self.for_s)
    }

    pub fn machine(&self) -> Machine {
        self.machine.unwrap_or(if self.kind.is_for_good() { Machine::All } else { Machine::Leader })
    }

    pub fn hits(&self, id: MemberId) -> bool {
        self.hits_head(id.head) && self.hits_member(id.member)
    }

    pub fn hits_head(&self, head: usize) -> bool {
        let [first, last, step] = self.heads;
        self.kind.is_on_ledger()
            || (first..=last).contains(&head) && (head - first).is_multiple_of(step)
    }

    pub fn hits_member(&self, member: usize) -> bool {
        let hits_all = self.members.is_empty() && self.kind != FaultKind::Stay;
        !self.kind.is_on_ledger() && (hits_all || self.members.contains(&member))
    }
}

impl FaultKind {
    pub fn is_on_ledger(self) -> bool {
        matches!(self, Self::Rollback | Self::RollbackDrop | Self::Flood)
    }

    /// Operators make these on purpose.
    pub fn is_change(self) -> bool {
        self.changes_one_member()
            || matches!(self, Self::Join | Self::NewTerm | Self::NewAsset | Self::Upgrade)
    }

    pub fn changes_one_member(self) -> bool {
        matches!(self, Self::Leave | Self::NewHeadKey | Self::NewAccountKey)
    }

    pub fn is_for_good(self) -> bool {
        matches!(self, Self::Vanish | Self::StaleClose)
    }

    pub fn asks_to_close(self) -> bool {
        matches!(self, Self::Close | Self::StaleClose | Self::End)
    }
}

impl std::fmt::Display for FaultKind {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}
