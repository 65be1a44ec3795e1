//! What a member has to tell its operator.

pub use headwater_api::CloseReason;
use thiserror::Error;

use crate::message::Offence;

#[derive(Debug, Clone, PartialEq, Eq, Error)]
pub enum Notice {
    #[error("recovered at round {round}")]
    Recovered { round: u64 },
    #[error("took over the state of round {round} from the last release")]
    Inherited { round: u64 },
    #[error("the head has gone over to manifest {edition}, under which this is member {member}")]
    Reseated { edition: u32, member: usize },
    #[error("builds its state anew from the disk")]
    Reloading,
    #[error("fetching checkpoint {number} from peers")]
    FetchingCheckpoint { number: u64 },
    #[error("filling in history from snapshot {first} to {last}")]
    FillingIn { first: u64, last: u64 },
    #[error("history is filled in")]
    HistoryFilledIn,
    #[error("history starts at snapshot {first}")]
    HistoryStarts { first: u64 },
    #[error("the head has settled on snapshot {snapshot}")]
    Settled { snapshot: u64 },
    #[error("this member has stopped signing, because {0}")]
    Halted(Halt),
    #[error("the trouble with the disk has passed, and this member signs again")]
    Resumed,
    #[error("the state cannot be loaded just now, which will be tried again: {0}")]
    CannotLoad(String),
    #[error("the head is closing, because {0}")]
    Closing(CloseReason),

    #[error("the head has ended on snapshot {snapshot}, which undoes later ones that were saved")]
    Undone { snapshot: u64 },
    #[error("the log was repaired: {0}")]
    LogRepaired(String),
    #[error("the disk cannot give the rounds from {first} on, so others are asked for a copy")]
    LogCutOff { first: u64 },
    #[error("a copy of rounds that the disk cannot give cannot be kept: {0}")]
    CannotMend(String),
    #[error("rounds above {after} will be fetched from peers: {why}")]
    RoundsLost { after: u64, why: String },
    #[error("checkpoint {number} cannot be used, and is set aside: {why}")]
    CheckpointDamaged { number: u64, why: String },
    #[error("checkpoint {number} cannot be put away: {why}")]
    CheckpointStuck { number: u64, why: String },
    #[error("history that a peer asked for cannot be read: {0}")]
    CannotServe(String),
    #[error("history cannot be filled in: {0}")]
    CannotFillIn(String),
    #[error(
        "members {peers:?} have different records of version 1 snapshot {number}, so one of them \
         has changed it, and it is taken from neither"
    )]
    HistoryDisputed { number: u64, peers: [usize; 2] },

    #[error("a certificate has appeared for a round that this member lacks")]
    FellBehind,
    #[error("certificate {number} outranks this member's own version of it")]
    Outranked { number: u64 },
    #[error("member {peer} did not sign this member's snapshot {number}")]
    OtherVersionSigned { peer: usize, number: u64 },
    #[error("member {peer} broke the protocol: {offence}")]
    ProtocolBroken { peer: usize, offence: Offence },
    #[error("member {peer} sent {what} that no certificate backs")]
    FalseReply { peer: usize, what: ReplyKind },
    #[error("the watchtower gave a false certificate, or marks that no member could have made")]
    FalseTowerReply,
    #[error(
        "rounds {from} to {through} could not be rebuilt as they were signed before, so nothing \
         more is saved until a header at or above {through} is final on the main ledger"
    )]
    InDoubt { from: u64, through: u64 },
    #[error("this member has lost data, so it will put header {least} or later on the main ledger")]
    DataLost { least: u64 },
    #[error(
        "this member has lost data, and its approval of a manifest may have been taken back since: \
         if it still stands, run `headwater amend approve` again"
    )]
    ApprovalLost,
    /// The shell must then open the store again, and make a new member of it. If this one `has_heard`
    /// the stayers, it tells that one so, by a way that no backup can have.
    #[error("the head goes on from snapshot {first}, once this node has started again")]
    NextLife { first: u64, has_heard: bool },
}

impl Notice {
    pub fn is_serious(&self) -> bool {
        !matches!(
            self,
            Self::Recovered { .. }
                | Self::Inherited { .. }
                | Self::Reloading
                | Self::Resumed
                | Self::Reseated { .. }
                | Self::FillingIn { .. }
                | Self::HistoryFilledIn
                | Self::HistoryStarts { .. }
                | Self::FetchingCheckpoint { .. }
                | Self::Settled { .. }
        )
    }
}

/// Why a member signs and holds nothing. Errors of the disk are retried, and may pass.
#[derive(Debug, Clone, PartialEq, Eq, Error)]
pub enum Halt {
    #[error("it has left the head: stop its node once its status shows no amendment")]
    Left,
    #[error(
        "the head's manifest gives it keys that this node lacks: name them as `head_key` and \
         `fuel_key`, and start it again"
    )]
    LacksKeys,
    #[error("its log cannot be written: {0}")]
    LogFailed(String),
    #[error("a checkpoint cannot be written: {0}")]
    CheckpointFailed(String),
    #[error("its history cannot be kept: {0}")]
    UpkeepFailed(String),
    #[error("member {peer} reports a newer process with this member's head key")]
    Superseded { peer: usize },
    #[error("certified round {round} gives another result here")]
    Diverged { round: u64 },
    #[error("its log cannot rebuild the final snapshot, and no peer has sent it yet")]
    FinalStateLost,
    #[error("the main ledger erased a final block")]
    FinalityBroken,
    #[error("all members have signed a snapshot {number} that is not on its chain")]
    Rival { number: u64 },
    #[error("it found before its last start that {0}")]
    Alarmed(CloseReason),
    #[error("a stay has begun the head's next life, for which this node must start again")]
    NextLife,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Error)]
pub enum ReplyKind {
    #[error("rounds")]
    Rounds,
    #[error("a checkpoint index")]
    CheckpointIndex,
    #[error("a checkpoint piece")]
    CheckpointPiece,
    #[error("history")]
    History,
}
