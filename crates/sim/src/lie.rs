//! The lies that a member can tell. `liar.rs` tells them.

use crate::relays::SliceLie;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lie {
    /// Sends no signature and no certificate, so that only the liars have the newest ones.
    HideCertificates,
    WithholdHolds,
    /// Holds that are forged, or for snapshots far ahead.
    FalseHolds,
    /// Adds sound and unsound transfers to the lane, for some peers only, and signs both versions.
    TwoLanes,
    /// Never admits that a block became final.
    FrozenHeight,
    /// The same, but it signs whatever the others have signed.
    LowHeight,
    InflatedHeight,
    /// Dates its seals a year ahead.
    FutureTime,
    /// Dates them at the time 0. Only scripts tell it.
    PastTime,
    /// Tells a new link of old certificates only, and keeps or forges the parcels it should hand back.
    InRecovery,
    /// Gives false, partial or no history to a member that is catching up.
    InStateTransfer,
    /// Gives it one true round or piece at a time, just before that counts as slow, or as no reply.
    Trickle {
        is_slow: bool,
    },
    /// Sends true rounds, with other amounts in their debits. Only scripts tell it, and the next.
    FalseDebits,
    /// Or with other reasons for the transfers that they skipped.
    FalseReasons,
    /// Claims that a newer process has the member's key.
    FalseTwin,
    /// Replays what a member's processes have said of each other, and has them say more.
    ReplayedTwin,
    /// Changes a byte here and there, and repeats messages.
    Babble,
    /// Streams as much as it may, and seals none of it.
    UnsealedTail,
    /// Approves no deposit, and writes no checkpoint.
    WithholdProposals,
    /// Streams chunks, and seals them into a round that is long over.
    CheckFlood,
    /// Goes on answering pings on links that it should have dropped.
    KeepOldLinks,
    /// Says that it waits for an honest member, and is about to close.
    FalseBlame,
    /// Says that it cannot vote, and does.
    FalseTrouble,
    /// Gives each machine its own version of each seal, for two nodes of one group to sign both.
    TwoLeaders,
    /// The same with another salt for each, as if it had restarted.
    TwoRuns,
    /// The same with false signatures, which prove nothing to others.
    UnsignedSeals,
    /// Signs nothing, and shows seals that honest members never made, or made before a restart.
    FalseSeals,
    /// Seals in version 1, to keep a new head at that version.
    OldSeals,
    /// Sends each part of a beat by itself, and signs a header in another beat for each member.
    SplitBeats,
    /// Gives its votes signatures that are false.
    ForgedBeats,
    /// Signs new headers in the way of version 2.
    OldSignatures,
    /// Seals other chunks than it has sent. Only scripts tell it.
    FalseChunks,
    /// Seals every round that may be open, as soon as it may. Only worlds with slow members tell it.
    RaceAhead,
    Slices(SliceLie),
}

impl Lie {
    /// Those that can be told to any member, at any time.
    pub const ALL: [Self; 28] = [
        Self::HideCertificates,
        Self::WithholdHolds,
        Self::FalseHolds,
        Self::TwoLanes,
        Self::FrozenHeight,
        Self::InflatedHeight,
        Self::FutureTime,
        Self::InRecovery,
        Self::InStateTransfer,
        Self::Trickle { is_slow: false },
        Self::Trickle { is_slow: true },
        Self::FalseTwin,
        Self::Babble,
        Self::UnsealedTail,
        Self::WithholdProposals,
        Self::CheckFlood,
        Self::KeepOldLinks,
        Self::FalseBlame,
        Self::LowHeight,
        Self::ReplayedTwin,
        Self::FalseTrouble,
        Self::TwoLeaders,
        Self::TwoRuns,
        Self::UnsignedSeals,
        Self::FalseSeals,
        Self::SplitBeats,
        Self::ForgedBeats,
        Self::OldSignatures,
    ];

    /// Whether the head must save again once the lie has stopped.
    pub(crate) fn is_survivable(self) -> bool {
        use Lie::*;
        matches!(
            self,
            HideCertificates
                | WithholdHolds
                | FalseHolds
                | FrozenHeight
                | InStateTransfer
                | Trickle { .. }
                | FalseDebits
                | FalseReasons
                | WithholdProposals
                | FalseBlame
                | FalseTrouble
                | ReplayedTwin
                | FalseSeals
                | SplitBeats
                | ForgedBeats
                | OldSignatures
                | RaceAhead
                | Slices(_)
        )
    }

    /// Whether the liar's own core may lack the rounds that its victims run.
    pub(crate) fn signs_anything(self) -> bool {
        use Lie::*;
        matches!(
            self,
            TwoLanes
                | TwoLeaders
                | TwoRuns
                | UnsignedSeals
                | LowHeight
                | InflatedHeight
                | FutureTime
                | PastTime
                | InRecovery
                | OldSeals
        )
    }

    pub(crate) fn path(self) -> &'static str {
        match self {
            Self::HideCertificates => "lie: signature or certificate withheld",
            Self::WithholdHolds => "lie: hold withheld",
            Self::FalseHolds => "lie: false hold",
            Self::TwoLanes => "lie: two lanes",
            Self::FrozenHeight => "lie: frozen height",
            Self::InflatedHeight => "lie: inflated height",
            Self::FutureTime => "lie: future time",
            Self::PastTime => "lie: past time",
            Self::InRecovery => "lie: in recovery",
            Self::InStateTransfer => "lie: in state transfer",
            Self::Trickle { .. } => "lie: trickle",
            Self::FalseDebits | Self::FalseReasons => "lie: false results",
            Self::FalseTwin => "lie: false twin",
            Self::TwoLeaders => "lie: another seal for each machine",
            Self::TwoRuns => "lie: another run for each machine",
            Self::UnsignedSeals => "lie: unsigned seal",
            Self::FalseSeals => "lie: another's seal shown",
            Self::LowHeight => "lie: low height",
            Self::ReplayedTwin => "lie: replayed twin",
            Self::FalseTrouble => "lie: false trouble",
            Self::OldSeals => "lie: version 1 seal",
            Self::SplitBeats => "lie: split beat",
            Self::ForgedBeats => "lie: forged beat",
            Self::OldSignatures => "lie: version 2 signature",
            Self::Babble | Self::FalseChunks => "lie: garbled message",
            Self::UnsealedTail => "lie: unsealed tail",
            Self::WithholdProposals => "lie: proposal withheld",
            Self::CheckFlood => "lie: chunks for an old round",
            Self::KeepOldLinks => "lie: replaced process kept",
            Self::FalseBlame => "lie: false blame",
            Self::RaceAhead => "lie: raced ahead",
            Self::Slices(lie) => lie.path(),
        }
    }
}
