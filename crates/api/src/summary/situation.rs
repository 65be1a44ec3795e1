//! How a member is doing, in one word. The headline, `/readyz`, the overview and the metrics all go by it.

use serde::Serialize;

use super::Tone;
use crate::{Condition, GroupStatus, Membership, NodeRole, Status};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Situation {
    Saving,
    /// Also while its present delay is a brief stall, in which transfers are still taken.
    Slow,
    /// The head saves, but this member takes no transfers.
    Refusing,
    HeldUp,
    OutOfReach,
    Stalled,
    Opening,
    Recovering,
    /// Its group has no leader.
    Stopped,
    Halted,
    Closing,
    /// It is closing, and its operator has ordered a stay.
    Staying,
    PaidOut,
    Settled,
    /// By a stay that is final.
    LeftOut,
    Joining,
    Leaving,
    Left,
}

impl Situation {
    /// A valid transfer that is sent to this member now would be saved.
    pub fn is_ready(self) -> bool {
        matches!(self, Self::Saving | Self::Slow)
    }

    pub fn is_slow(self) -> bool {
        self == Self::Slow
    }

    pub fn is_outsiders(self) -> bool {
        matches!(self, Self::Joining | Self::Leaving | Self::Left)
    }

    pub fn tone(self) -> Tone {
        match self {
            Self::Saving => Tone::Good,
            Self::Stalled | Self::Stopped | Self::Halted => Tone::Bad,
            Self::PaidOut | Self::Settled | Self::LeftOut | Self::Left => Tone::Plain,
            _ => Tone::Warn,
        }
    }

    pub fn title(self) -> &'static str {
        match self {
            Self::Saving => "Saving",
            Self::Slow => "Slow",
            Self::Refusing => "Refusing transfers",
            Self::HeldUp => "Held up",
            Self::OutOfReach => "A member is out of reach",
            Self::Stalled => "Stalled",
            Self::Opening => "Opening",
            Self::Recovering => "Recovering",
            Self::Stopped => "Stopped",
            Self::Halted => "Halted",
            Self::Closing => "Closing",
            Self::Staying => "Closing for a stay",
            Self::PaidOut => "Paid out",
            Self::LeftOut => "Left out of a stay",
            Self::Settled => "Settled",
            Self::Joining => "Joining",
            Self::Leaving => "Leaving the head",
            Self::Left => "Left the head",
        }
    }
}

impl Status {
    pub fn situation(&self) -> Situation {
        self.situation_with(self.group.as_ref().is_some_and(GroupStatus::is_leaderless))
    }

    /// A limited token sees no group, and is told only whether that has a leader.
    pub(super) fn situation_with(&self, is_leaderless: bool) -> Situation {
        let is_refusing = self.amendment.as_ref().is_some_and(|it| it.refuses_transfers);
        let mut lists = self.stay.iter().flat_map(|it| &it.lists);
        let is_staying = lists.any(|it| it.ordered_by.contains(&self.member));
        let is_slow = self.slowness.is_some();
        match (self.membership, self.condition) {
            (Membership::Left, _) if self.is_released() => Situation::Left,
            (Membership::Left, _) => Situation::Leaving,
            (Membership::Joining, Condition::Recovering) => Situation::Joining,
            (_, Condition::Settled) => Situation::Settled,
            (_, Condition::PaidOut) => Situation::LeftOut,
            _ if self.has_paid() => Situation::PaidOut,
            (_, Condition::Closing) if is_staying => Situation::Staying,
            (_, Condition::Closing) => Situation::Closing,
            (_, Condition::Halted) => Situation::Halted,
            _ if is_leaderless && !self.is_retired() => Situation::Stopped,
            (_, Condition::Recovering) => Situation::Recovering,
            (_, Condition::Opening) => Situation::Opening,
            (_, Condition::Saving) if is_refusing => Situation::Refusing,
            (_, Condition::Saving) if is_slow => Situation::Slow,
            (_, Condition::Saving) => Situation::Saving,
            _ if is_slow
                && !is_refusing
                && self.unreachable.is_empty()
                && self.obstacle.is_none() =>
            {
                Situation::Slow
            }
            _ if self.stall_ms >= 1000 => Situation::Stalled,
            _ if !self.unreachable.is_empty() => Situation::OutOfReach,
            _ => Situation::HeldUp,
        }
    }

    pub(super) fn is_retired(&self) -> bool {
        self.group.as_ref().is_some_and(|it| it.role == NodeRole::Retired)
    }
}
