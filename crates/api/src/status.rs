//! A member's status, with what only its server knows.

use serde::{Deserialize, Serialize};

use crate::{Situation, Status};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    #[serde(flatten)]
    pub member: Status,
    /// By member: the firms' names, as this node's operator has them.
    #[serde(default)]
    pub names: Vec<Option<String>>,
    pub version: String,
    /// With the version of its peer protocol, such as `0.8.0+5`.
    #[serde(default)]
    pub release: String,
    pub upgrade: Option<crate::UpgradeStatus>,
    /// A later release that other nodes have staged and ask this one for, which has not.
    #[serde(default)]
    pub awaited_release: Option<String>,
    pub recent: Recent,
    /// When the head was slow or stalled in the last hour, the newest first.
    #[serde(default)]
    pub spells: Vec<crate::Spell>,
    /// To peers and to the other nodes of its group, since the process started.
    #[serde(default)]
    pub link_bytes_sent: u64,
    #[serde(default)]
    pub stages: Vec<StageTime>,
    /// None if the system would not say.
    pub disk: Option<DiskSpace>,
    #[serde(default)]
    pub history: HistoryStatus,
    /// The token is limited to some accounts, so the firm's and the head's figures are zeroed.
    #[serde(default)]
    pub is_limited: bool,
    /// Where to pay this member's fuel key, on the main ledger.
    #[serde(default)]
    pub fuel_address: Option<headwater_format::Address>,
    /// Another head that has not settled has this member's fuel key.
    #[serde(default)]
    pub shares_fuel_key: bool,
    /// The member is a group, and this node knows of no leader. A limited token sees this too.
    #[serde(default)]
    pub is_leaderless: bool,
}

/// How long rounds have spent in one stage at this node, since the process started.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageTime {
    pub stage: String,
    pub rounds: u64,
    pub total_us: u64,
}

impl NodeStatus {
    /// A sentence to append, or nothing.
    pub(crate) fn waits_for(&self, members: &[usize]) -> String {
        let names: Vec<_> = members.iter().map(|&member| self.name_of(member)).collect();
        if names.is_empty() {
            String::new()
        } else {
            format!(" It waits for {}.", names.join(", "))
        }
    }

    /// What this node's callers wait. With none, or in a stall, it goes by what the member sees of the head.
    pub fn wait_ms(&self) -> Option<f64> {
        self.member.wait_ms(&self.recent)
    }

    pub fn name_of(&self, member: usize) -> String {
        name_of(&self.names, member)
    }
}

pub fn name_of(names: &[Option<String>], member: usize) -> String {
    names.get(member).cloned().flatten().unwrap_or_else(|| format!("member {member}"))
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct HistoryStatus {
    /// The time of the oldest part. None until there is one.
    pub since_ms: Option<u64>,
    /// The newest snapshot in a part. Later ones are still in the log.
    pub written_through: u64,
    /// Those that are still to be filled in.
    pub missing_snapshots: u64,
    /// On the member's disk, with the index.
    pub bytes: u64,
    /// Of the parts in the object store. None if there is no store.
    pub stored_bytes: Option<u64>,
    /// Of deleted objects that the store still keeps, as under Object Lock.
    #[serde(default)]
    pub unerased_bytes: u64,
    /// At the rate of the last day, or of an eighth of `keep_days`. None if the disk would never fill.
    pub days_until_full: Option<f64>,
    /// Why writing it, or using the object store, fails just now.
    pub troubles: Vec<String>,
    /// The log's end was broken at a start, and no later round has been certified.
    #[serde(default)]
    pub may_have_lost_records: bool,
    /// These are from an earlier call, and the last of `troubles` says why.
    #[serde(default)]
    pub are_figures_old: bool,
}

impl HistoryStatus {
    /// What to tell the operator, above all before a close.
    pub fn possible_loss(&self) -> Option<&'static str> {
        self.may_have_lost_records.then_some(
            "The log's last write was broken at a start, as after a power cut. If the disk damaged \
             it instead, the newest certificate or a pending transfer is lost. Send pending \
             transfers again, and let the peers link before you close.",
        )
    }
}

/// This node's own clients' transfers and reads, over the last few seconds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Recent {
    pub saved_per_s: f64,
    /// From arrival at the server to `saved`. None if nothing was saved.
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    /// Of a read that the peers or the group must confirm. Each counts for the time since the one
    /// before, as a caller whose read waits sends no others. None if there was none.
    #[serde(default)]
    pub read_p50_ms: Option<f64>,
    #[serde(default)]
    pub read_p99_ms: Option<f64>,
}

impl Status {
    /// See [`NodeStatus::wait_ms`].
    pub fn wait_ms(&self, callers: &Recent) -> Option<f64> {
        if self.situation() == Situation::Stalled {
            return Some(self.stall_ms as f64);
        }
        let heads_us = self.slowness.as_ref().map(|it| it.delay_us).max(self.round_us);
        callers.wait_ms().or(heads_us.map(|us| us as f64 / 1000.0))
    }
}

impl Recent {
    /// What a caller waits who reads and then pays. None if there were no callers.
    pub fn wait_ms(&self) -> Option<f64> {
        self.read_p50_ms.into_iter().chain(self.p50_ms).reduce(|read, save| read + save)
    }

    /// The same at the 99th percentile of each.
    pub fn worst_ms(&self) -> Option<f64> {
        self.read_p99_ms.into_iter().chain(self.p99_ms).reduce(|read, save| read + save)
    }
}

/// Of the file system that holds the member's data.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub total_bytes: u64,
}
