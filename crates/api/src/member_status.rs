//! What a member says about itself.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{HeadId, Sum, Unit};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::{
    AmendmentStatus, CloseHold, Closer, Debt, GroupStatus, LifeStatus, PeerReport, StayStatus,
};

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// Has not yet heard from every peer and caught up.
    Recovering,
    /// Waits for the head to be opened on the main ledger.
    Opening,
    /// A valid transfer would be saved now.
    Saving,
    /// Work has waited for over a second, or some member could not vote now.
    Stalled,
    /// Has stopped signing; `halted` says why. The guard still runs.
    Halted,
    Closing,
    /// The `Settle` is final.
    Settled,
    /// A stay that is final has paid this member out, and the head goes on without it.
    PaidOut,
}

impl Condition {
    /// The main ledger has paid this member for good, and its node has the snapshot for that.
    pub fn has_ended(self) -> bool {
        matches!(self, Self::Settled | Self::PaidOut)
    }
}

/// Whether the node's firm is one of the head's members now.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Membership {
    /// The amendment that brings it in is not in force yet.
    Joining,
    #[default]
    Member,
    Left,
}

#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Status {
    pub head: HeadId,
    pub member: usize,
    pub members: usize,
    /// A group's leader does not send this, or the like below, as each node has its own.
    #[serde(default)]
    #[borsh(skip)]
    pub membership: Membership,
    pub condition: Condition,
    pub halted: Option<String>,
    /// What keeps this member itself from signing or holding just now, if anything.
    pub obstacle: Option<String>,
    /// The members that owe something or cannot vote, and those that they say they wait for.
    pub waiting_for: Vec<usize>,
    /// What this member itself has yet to get, and from whom.
    #[serde(default)]
    pub owed: Vec<Debt>,
    /// From each peer that says that all is not well.
    #[serde(default)]
    pub peer_reports: Vec<PeerReport>,
    /// Peers with no link.
    pub unreachable: Vec<usize>,
    /// The members that were the last to sign some round in the last 5 to 10 s, the costliest first.
    #[serde(default)]
    pub lateness: Vec<Lateness>,
    /// Set while rounds or reads keep taking longer than the members' distance explains.
    #[serde(default)]
    pub slowness: Option<Slowness>,
    /// From this member's seal until the round is saved: the mean of the last 5 to 10 s.
    #[serde(default)]
    pub round_us: Option<u64>,
    /// The age of the oldest work.
    pub stall_ms: u64,
    /// The newest snapshot that this member is known to have signed.
    pub signed: u64,
    /// The best certificate's number.
    pub certified: Option<u64>,
    pub saved: u64,
    /// The oldest snapshot whose transfers are still in history.
    pub history_from: u64,
    /// The ledger height that the best certificate has taken in. A safe `valid_from`.
    pub snapshot_height: u64,
    /// None until the main ledger has answered.
    pub ledger: Option<LedgerStatus>,
    pub entries: u64,
    /// One for each member, once the state is loaded.
    #[serde(default)]
    pub lanes: Vec<LaneRoom>,
    /// This member's clients' transfers that have no outcome yet.
    pub open_transfers: usize,
    /// What this member's funds key would be paid by the best certificate, or what it was paid.
    /// It may say nothing: see [`Self::known_exit_amount`].
    #[serde_as(as = "DisplayFromStr")]
    pub exit_amount: u64,
    /// The snapshot that `exit_amount` goes by. For a firm that has left, its last as a member.
    #[serde(default)]
    #[borsh(skip)]
    pub exit_snapshot: Option<u64>,
    /// `Fanout` transactions needed to pay all other owners.
    pub fanout_pages: u64,
    /// Withdrawn, and not yet final on the main ledger.
    #[serde_as(as = "DisplayFromStr")]
    pub withdrawals_in_transit: u128,
    /// The same figures for each asset other than the coin.
    #[serde(default)]
    pub assets: Vec<AssetStatus>,
    /// Whether this member proposes to end the head.
    pub proposes_end: bool,
    /// The peers whose newest seals do.
    #[serde(default)]
    pub peers_proposing_end: Vec<usize>,
    /// That of the manifest by which this status numbers the members. The first is 0.
    #[serde(default)]
    pub edition: u32,
    #[serde(default)]
    pub amendment: Option<AmendmentStatus>,
    #[serde(default)]
    pub stay: Option<StayStatus>,
    /// None in the head's first.
    #[serde(default)]
    pub life: Option<LifeStatus>,
    /// Those that say so, this one included.
    #[serde(default)]
    pub closed_by: Vec<Closer>,
    /// Why it would start no close by itself just now.
    #[serde(default)]
    pub close_held_by: Option<CloseHold>,
    /// A stall has reached the limit, but the main ledger may be all that is missing.
    #[serde(default)]
    pub close_waits_for_ledger: bool,
    /// Set while a snapshot may have been saved that this node lacks, in a close too.
    #[serde(default)]
    pub unheard: Option<Unheard>,
    /// It knows no more than the main ledger does, so its amounts may be far out of date.
    #[serde(default)]
    #[borsh(skip)]
    pub has_no_snapshot: bool,
    /// It has a watchtower, which is not answering or is not ready.
    #[serde(default)]
    pub is_tower_out: bool,
    /// None at a lone node.
    pub group: Option<GroupStatus>,
}

#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct AssetStatus {
    #[serde(flatten)]
    pub unit: Unit,
    #[serde_as(as = "DisplayFromStr")]
    pub exit_amount: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub withdrawals_in_transit: u128,
    #[serde_as(as = "DisplayFromStr")]
    pub deposits_waiting: u128,
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Lateness {
    pub member: usize,
    /// Of all rounds.
    pub last_percent: u64,
    /// How long after all other signatures its own came in those, on average.
    pub by_us: u64,
}

impl Lateness {
    /// What it adds to the average round.
    pub fn cost_us(&self) -> u64 {
        self.by_us.saturating_mul(self.last_percent) / 100
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Slowness {
    /// Those that cause it, which may include this one. Empty if none stands out.
    pub members: Vec<usize>,
    /// How long the slow rounds and answers have taken, on average.
    pub delay_us: u64,
    /// Since the first of them began, and since the last ended.
    pub first_ago_us: u64,
    pub last_ago_us: u64,
}

/// Those that a node has not heard since it started. If it names none, no mate vouches for the node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Unheard {
    pub peers: Vec<usize>,
    pub watchtower: bool,
}

impl Status {
    /// By which the next round would judge intervals. An idle head's own may be far behind.
    pub fn next_height(&self) -> u64 {
        self.ledger.as_ref().map_or(0, |it| it.final_height).max(self.snapshot_height)
    }

    /// What an exit pays besides the coin.
    pub fn other_exit_amounts(&self) -> Vec<Sum> {
        let held = self.assets.iter().filter(|it| it.exit_amount > 0);
        held.map(|it| it.unit.sum(it.exit_amount)).collect()
    }

    /// Why it would start no close by itself just now, for people.
    pub fn why_no_close(&self) -> Option<String> {
        let cut_off =
            "it does not get through to the main ledger, which may be all that stalls the head";
        let held = self.close_held_by.map(|hold| hold.to_string());
        held.or(self.close_waits_for_ledger.then(|| cut_off.to_owned()))
    }

    /// What an operator must do before an order to close can be carried out, if anything.
    pub fn exit_fuel_advice(&self) -> Option<String> {
        let lacking = self.ledger.as_ref()?.exit_fuel_lacking;
        (lacking > 0).then(|| {
            format!(
                "the fuel key lacks {lacking} for closing and settling. The order is kept, and goes \
                 on once that is paid. Or use `headwater exit --fuel-key`"
            )
        })
    }

    pub fn has_paid(&self) -> bool {
        self.condition.has_ended()
            || self.ledger.as_ref().is_some_and(|ledger| ledger.paid_height.is_some())
    }

    /// None while the node has no certificate to go by, as on an empty disk.
    pub fn known_exit_amount(&self) -> Option<u64> {
        let is_known = match self.membership {
            Membership::Member => {
                (self.certified.is_some() && !self.has_no_snapshot) || self.has_paid()
            }
            Membership::Joining | Membership::Left => self.exit_snapshot.is_some(),
        };
        is_known.then_some(self.exit_amount)
    }

    /// It has left, so `exit_amount` is what it owned then, and not what a close would pay it.
    pub fn is_outside_owner(&self) -> bool {
        let closed_on = self.ledger.as_ref().and_then(|ledger| ledger.closed_on);
        self.membership == Membership::Left
            && (closed_on.is_none() || closed_on != self.exit_snapshot)
    }

    /// It has left for good, so its node has nothing more to guard.
    pub fn is_released(&self) -> bool {
        let is_paid =
            |it: &LedgerStatus| it.paid_height.is_some_and(|paid| paid <= it.final_height);
        self.membership == Membership::Left
            && (self.amendment.is_none() || self.ledger.as_ref().is_some_and(is_paid))
    }

    /// The member that a stall will make close first, and in how many blocks. On a tie, this one.
    pub fn soonest_close(&self) -> Option<(usize, u64)> {
        let own = (self.member, self.ledger.as_ref().and_then(|it| it.closes_in_blocks));
        let said = self.peer_reports.iter().map(|it| (it.member, it.standing.closes_in_blocks));
        let all = [own].into_iter().chain(said);
        all.filter_map(|(member, blocks)| Some((member, blocks?))).min_by_key(|(_, blocks)| *blocks)
    }
}

#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct LedgerStatus {
    pub height: u64,
    pub final_height: u64,
    pub block_ms: u64,
    /// Since the tip was last seen to move.
    pub lag_ms: u64,
    /// That is too long ago to rely on.
    #[serde(default)]
    pub is_lost: bool,
    /// It shows its blocks, but this node's transactions do not get through to it.
    #[serde(default)]
    pub offers_fail: bool,
    #[serde_as(as = "DisplayFromStr")]
    pub fuel: u64,
    pub has_dispute_reserve: bool,
    /// The member waits for a payment to the fuel key, and not just for blocks.
    pub needs_fuel: bool,
    /// Locked on the ledger for this head, not yet absorbed, and still in time for that.
    #[serde_as(as = "DisplayFromStr")]
    pub deposits_waiting: u128,
    /// Deposits absorbed, and not yet credited.
    pub deposits_uncredited: u64,
    /// Left of the contest window, while it runs.
    pub window_blocks_left: Option<u64>,
    /// Until this member closes by itself, during a stall.
    pub closes_in_blocks: Option<u64>,
    /// The block that paid the members, final or not.
    #[serde(default)]
    pub paid_height: Option<u64>,
    /// After a close, the snapshot that the ledger would pay by, or has.
    #[serde(default)]
    #[borsh(skip)]
    pub closed_on: Option<u64>,
    /// This member has a better certificate than that one.
    #[serde(default)]
    #[borsh(skip)]
    pub is_close_stale: bool,
    /// What the fuel key must get before this member can close and settle.
    #[serde_as(as = "DisplayFromStr")]
    #[serde(default)]
    #[borsh(skip)]
    pub exit_fuel_lacking: u64,
}

/// How much of the head's room the transfers sent through one member take.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct LaneRoom {
    pub member: usize,
    pub entries: u64,
    /// Those that are not yet final on the main ledger.
    pub withdrawals: u64,
    pub can_add_entry: bool,
    pub can_withdraw: bool,
    /// How many more accounts can get their first link or `Rekey` through this member.
    pub records_left: u64,
}
