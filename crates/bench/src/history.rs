//! What one host saw of a run. The audit reads nothing else.
//!
//! Times are microseconds from the start of traffic.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{
    Address, Certificate, Entry, Hash, HeadOnLedger, Manifest, Page, TransferId,
};
use serde::{Deserialize, Serialize};

use crate::plan::Plan;

/// The time of what did not happen.
pub const NEVER: u64 = u64::MAX;

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct History {
    pub run: Run,
    /// The heads that this host funded and watched.
    pub heads: Vec<HeadHistory>,
    /// Each change of the ledger's tip: its time and the new height.
    pub tips: Vec<(u64, u64)>,
    pub host: HostRecord,
}

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Run {
    /// The workload file's text.
    pub workload: String,
    pub scale: f64,
    pub host: usize,
    pub hosts: usize,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct HostRecord {
    /// What the driver could not do exactly, and what it did instead.
    pub notes: Vec<String>,
    /// What went wrong outside the audit's rules, such as a member that ended by itself.
    pub failures: Vec<String>,
    /// Of this host's members, while the phases ran.
    pub member_cpu_us: u64,
    pub member_disk_bytes: u64,
    /// For each node, its head and what it sent over its links.
    pub upload_bytes: Vec<(usize, u64)>,
    /// Only files of version 1 have these, which do not say whose they are.
    #[serde(default, rename = "stages")]
    pub unnamed_stages: Vec<StageTime>,
    /// Of the driver itself, over the same time.
    pub driver_cpu_us: u64,
    pub peak_member_rss_mib: f64,
    pub usage: Vec<Usage>,
    /// From the start of traffic. Only the ledger's host has them.
    pub blocks: Vec<BlockUse>,
    /// The longest from a block being due to its being durable, set-up included.
    pub slowest_block_ms: u64,
    /// By the node's name, in the last phase.
    #[serde(default)]
    pub node_stages: Vec<(String, Vec<StageTime>)>,
    /// By head: what the driver could not read at the end, and why.
    #[serde(default)]
    pub unread: Vec<(usize, Unread, String)>,
    /// When this host made a fault, with that one's place in the workload's list.
    #[serde(default)]
    pub strikes: Vec<(usize, u64)>,
}

#[derive(
    Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub enum Unread {
    /// Any after the last that the history has.
    Snapshots,
    Pages,
    BestCertificate {
        member: usize,
    },
}

/// A stage of a round: its name, the rounds that passed it, and their time in microseconds.
pub type StageTime = (String, u64, u64);

/// The most that any one member used at one time.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Usage {
    pub at_s: u64,
    pub rss_mib: f64,
    pub disk_mib: f64,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BlockUse {
    pub height: u64,
    pub outside_tx: usize,
    /// The other transactions, counted by operation.
    pub operations: std::collections::BTreeMap<String, usize>,
    pub largest_tx_bytes: usize,
    /// Payouts count too.
    pub most_outputs: usize,
    pub crowded_out_fee: u64,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct HeadHistory {
    pub head: usize,
    /// The newest, with all before it.
    #[borsh(serialize_with = "write_editions", deserialize_with = "read_editions")]
    pub manifest: Manifest,
    pub plan: Plan,
    /// By key.
    pub addresses: Vec<Address>,
    /// By step.
    pub ids: Vec<TransferId>,
    /// By step.
    pub traces: Vec<Trace>,
    /// Every answer but each step's first `saved`, in order of time.
    pub heard: Vec<Heard>,
    /// The saved snapshots from number 1 on, each fetched from some member.
    pub snapshots: Vec<Snapshot>,
    /// In the order that they began.
    pub probes: Vec<Probe>,
    /// Certificates that members showed, the last of each survivor among them.
    pub sightings: Vec<Sighting>,
    /// The other owners of the last snapshot, as a member lists them.
    pub pages: Vec<Page>,
    pub wallets: Option<crate::wallets::Record>,
    pub ledger: OnLedger,
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Trace {
    /// When it was first handed to a connection.
    pub sent_us: u64,
    pub saved_us: u64,
    pub snapshot: u64,
    pub saved_by: u8,
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Heard {
    pub at_us: u64,
    pub step: u32,
    pub member: u8,
    pub verdict: Verdict,
}

/// An answer, without the reasons that no rule reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    Saved {
        snapshot: u64,
    },
    /// Malformed or unbalanced.
    Faulty,
    Spent,
    /// Expired, or a settlement came first.
    TooLate,
    Refused {
        resend_us: u64,
    },
    Pending,
    Unknown,
    PayeeLeft,
    OwnerLeft,
    InputNeverMade,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Snapshot {
    /// Has no signatures if the member had a certificate only for a later snapshot.
    pub certificate: Certificate,
    /// The transfers that it applied, in order.
    pub ids: Vec<TransferId>,
    pub fetched_us: u64,
}

/// One member's status, then a balance read, then a short spell of following its snapshots.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Probe {
    pub at_us: u64,
    pub member: usize,
    /// The highest that this member had said it signed, before the read.
    pub signed: u64,
    /// The highest that any member had told any client was saved, before the read.
    pub told: u64,
    pub says_closing: bool,
    /// The last snapshot in the member's history, and the bytes up to it. None while it has a hole.
    pub history: Option<(u64, u64)>,
    pub read: Option<Read>,
    pub followed: Vec<u64>,
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Read {
    pub snapshot: u64,
    pub key: u32,
    pub amount: u64,
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Sighting {
    pub member: usize,
    pub number: u64,
    pub header_hash: Hash,
}

/// The main ledger's account of one head at the end, in its last life.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct OnLedger {
    pub height: u64,
    pub head: HeadOnLedger,
    pub payouts: Vec<Payout>,
    /// Every deposit that the driver offered.
    pub deposits: Vec<DepositRecord>,
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Payout {
    pub reason: PaidFor,
    pub entry: Entry,
    pub height: u64,
    /// Whether the ledger shows it as an unspent entry. The driver spends no payout.
    pub is_spendable: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum PaidFor {
    Withdrawal {
        number: u64,
    },
    Member {
        member: usize,
    },
    Owner {
        leaf: u64,
    },
    Refund {
        deposit: TransferId,
    },
    /// Stays count from 0. These two are of the life that it ended, and the two above of the last.
    LeftOut {
        stay: u32,
        member: usize,
    },
    OwnerAtStay {
        stay: u32,
        leaf: u64,
    },
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct DepositRecord {
    pub step: usize,
    pub offered_height: u64,
    pub deadline: u64,
    pub refund: Address,
    pub fate: Fate,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fate {
    /// In no block.
    Absent,
    /// Erased, and its inputs spent elsewhere.
    Dropped,
    /// `recoverable` is whether the ledger took a `Recover` for it, if one was due.
    Locked {
        recoverable: bool,
    },
    Absorbed {
        number: u64,
    },
    Refunded,
}

impl History {
    pub fn height_at(&self, at_us: u64) -> u64 {
        let seen = self.tips.partition_point(|&(since_us, _)| since_us <= at_us);
        self.tips.get(seen.saturating_sub(1)).map_or(0, |&(_, height)| height)
    }
}

impl HeadHistory {
    /// Whether every number in it points at something.
    pub fn is_whole(&self, members: usize) -> bool {
        let (steps, keys) = (self.plan.steps.len(), self.plan.keys.len());
        let probe_fits = |probe: &Probe| probe.read.is_none_or(|read| (read.key as usize) < keys);
        self.plan.is_whole(members)
            && self.manifest.first().members.len() == members
            && self.addresses.len() == keys
            && (self.ids.len(), self.traces.len()) == (steps, steps)
            && self.heard.iter().all(|heard| (heard.step as usize) < steps)
            && self.probes.iter().all(probe_fits)
            && self.ledger.deposits.iter().all(|deposit| deposit.step < steps)
    }

    /// Every `saved` answer: its step, member and snapshot.
    pub fn saved_answers(&self) -> impl Iterator<Item = (usize, u8, u64)> {
        let first = self.traces.iter().enumerate().filter(|(_, trace)| trace.is_saved());
        let later = self.heard.iter().filter_map(|heard| match heard.verdict {
            Verdict::Saved { snapshot } => Some((heard.step as usize, heard.member, snapshot)),
            _ => None,
        });
        first.map(|(step, trace)| (step, trace.saved_by, trace.snapshot)).chain(later)
    }

    /// The snapshot that the ledger paid the head out on.
    pub fn settled_number(&self) -> Option<u64> {
        self.ledger.settled_height().map(|_| self.ledger.head.certificate.number())
    }
}

impl OnLedger {
    pub fn settled_height(&self) -> Option<u64> {
        match self.head.phase {
            headwater_format::Phase::Settled { height, .. } => Some(height),
            _ => None,
        }
    }
}

impl Trace {
    pub fn is_saved(&self) -> bool {
        self.saved_us != NEVER
    }

    /// Its `saved` answer, if it has one.
    pub fn as_heard(&self, step: u32) -> Option<Heard> {
        let (at_us, member) = (self.saved_us, self.saved_by);
        let verdict = Verdict::Saved { snapshot: self.snapshot };
        self.is_saved().then_some(Heard { at_us, step, member, verdict })
    }
}

/// A manifest's own bytes lack its earlier editions.
fn write_editions(manifest: &Manifest, to: &mut impl std::io::Write) -> std::io::Result<()> {
    manifest.editions().rev().try_for_each(|it| BorshSerialize::serialize(it, to))
}

fn read_editions(from: &mut impl std::io::Read) -> std::io::Result<Manifest> {
    let newest = Manifest::deserialize_reader(from)?;
    let earlier = (0..newest.edition()).map(|_| Manifest::deserialize_reader(from));
    let mut earlier = earlier.collect::<Result<Vec<_>, _>>()?;
    earlier.reverse();
    Ok(Manifest { earlier, ..newest })
}
