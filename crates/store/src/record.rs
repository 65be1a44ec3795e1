//! What a member logs, and the facts that outlive the log's rounds.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Certificate, Chunk, Hash, Hold, Round};

use crate::pending::PendingChunks;
use crate::{Chosen, NextLife, Skipped, Staying, lean_round};

/// Stored by position, so new kinds go last.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// Numbers rise by one from the base. A number at or below the last replaces that round and
    /// drops all later ones, but never a certified one.
    Round(
        #[borsh(serialize_with = "lean_round::write", deserialize_with = "lean_round::read")]
        Arc<Round>,
    ),
    /// For a logged round, the base, or number 0. Rising; may skip numbers.
    Certified(Arc<Certificate>),
    /// A certificate ahead of the log.
    Best(Arc<Certificate>),
    /// The newest full set.
    Holds(Vec<Hold>),
    /// Transfers answered `pending`. `replaces` drops all earlier ones.
    Pending {
        replaces: bool,
        chunks: Vec<Chunk>,
    },
    Closing,
    Ending,
    /// Drops all rounds. The next is this number plus one.
    Rebase(u64),
    /// Drops the rounds above this one, none of which is certified.
    Rewind(u64),
    /// Where a node stands in its group, as of all the records before it.
    Group(Vec<u8>),
    /// Data was lost, so the ledger must get a header with at least this number.
    Publish(u64),
    /// `Pending` transfers that have ended unsaved. `replaces` drops all earlier ones.
    Skipped {
        replaces: bool,
        transfers: Skipped,
    },
    /// What the member may have signed besides its log's rounds, and any doubt. Replaces the last.
    Marks(Vec<u8>),
    /// The reason for the `Closing` that follows. Replaces the last.
    CloseReason(Vec<u8>),
    /// The `Pending` chunks with these hashes have ended, and must not be offered again. Each drops
    /// only the oldest of its kind, as a later one is a new submission.
    Ended(Vec<Hash>),
    /// Replaces the last.
    Postponed(Postponement),
    /// Only `Through(0)` is still written or heeded.
    Vouched(Vouched),
    /// How far the countdown to a close has got. None once the work that began it is done.
    Stall(Option<Stall>),
    /// The nodes that peers' groups have retired. Replaces the last.
    Retirements(Vec<u8>),
    /// Why peers have said that they close, or until then, notes for an amendment. Replaces the last.
    Closers(Vec<u8>),
    /// What the head ended on, by a `Settle` that is final.
    Settled(Arc<Certificate>),
    /// The member has said that no later seal of its will be earlier than this time. Replaces the last.
    Word(u64),
    /// The proofs that peers' processes have been replaced. Replaces the last.
    Successions(Vec<u8>),
    /// Release 0.7 wrote this. It means nothing now.
    PendingSinceDoubt(Option<Vec<Hash>>),
    /// Adds to [`Summary::pending_at`]. Only release 0.7 wrote it.
    PendingAt {
        replaces: bool,
        chunks: Vec<(Hash, [u64; 2])>,
    },
    /// Replaces [`Summary::refusable`].
    Refusable(Option<Vec<Hash>>),
    /// The head's manifests, and the one that the operator has approved. Replaces the last.
    Amending(Vec<u8>),
    /// What the next `Round` is to be made of.
    Chosen(Arc<Chosen>),
    /// Drops an `Ending` that a group never committed.
    NotEnding,
    /// The next start begins that life. Replaces the last.
    NextLife(Arc<NextLife>),
    /// As `Rewind`, for a stay: it drops certified rounds too.
    Undo(u64),
    /// Replaces the last.
    Staying(Staying),
    /// In place of `Settled`, if a stay goes on without this member. As one record, damage cannot
    /// leave only the half which says that the head has ended.
    LeftOut(Arc<Certificate>),
}

/// An operator's order that the member start no close.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Postponement {
    /// Below this height of the main ledger.
    To(u64),
    /// For this many blocks from when the member next sees the ledger.
    For(u64),
}

impl Default for Postponement {
    fn default() -> Self {
        Self::To(0)
    }
}

/// What releases up to 0.7 guessed about their disks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Vouched {
    #[default]
    Unasked,
    NotYet,
    /// Every peer has shown that nothing above this round was certified. With 0, no earlier disk of
    /// this member can have stored any history.
    Through(u64),
    NotByPeers,
}

/// What has been counted of a stall. Time in which nobody ran does not count.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stall {
    pub blocks: u64,
    pub time_us: u64,
    /// The main ledger's height when `blocks` was counted.
    pub height: u64,
    /// The nodes of a group that have had their turn at leading.
    pub turns: Vec<u64>,
    /// Those of `blocks` in which a close was due, and was not postponed.
    pub overdue_blocks: u64,
}

/// All that a member needs from its log at a start, besides rounds. Pruning takes none of it.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// The highest certificate in any record, also past damage.
    pub best: Option<Arc<Certificate>>,
    /// Certificate 0, which opens the head again if a rollback erases its opening.
    pub first: Option<Arc<Certificate>>,
    pub holds: Vec<Hold>,
    pub pending: PendingChunks,
    pub closing: bool,
    pub ending: bool,
    /// The newest `Group` record. Release 0.4 lacked this and the next, so they are stored last.
    #[borsh(skip)]
    pub group: Option<Vec<u8>>,
    /// The highest `Publish` record.
    #[borsh(skip)]
    pub least_to_publish: Option<u64>,
    #[borsh(skip)]
    pub skipped: Skipped,
    /// The newest `Marks` record, also past damage.
    #[borsh(skip)]
    pub marks: Option<Vec<u8>>,
    /// The newest `CloseReason` record. It means nothing without `closing`.
    #[borsh(skip)]
    pub close_reason: Option<Vec<u8>>,
    #[borsh(skip)]
    pub postponed: Postponement,
    #[borsh(skip)]
    pub stall: Option<Stall>,
    #[borsh(skip)]
    pub retirements: Option<Vec<u8>>,
    #[borsh(skip)]
    pub closers: Option<Vec<u8>>,
    #[borsh(skip)]
    pub settled: Option<Arc<Certificate>>,
    #[borsh(skip)]
    pub word_ms: u64,
    #[borsh(skip)]
    pub successions: Option<Vec<u8>>,
    #[borsh(skip)]
    pub amending: Option<Vec<u8>>,
    /// The `pending` chunks that a release before 0.8 logged, and may have refused since. None stands
    /// for all of them. Each leaves the list when it ends.
    #[borsh(skip)]
    pub refusable: Option<Vec<Hash>>,
    /// What the holds showed to be saved when the newest of those was logged, if that is known.
    #[borsh(skip)]
    pub pending_after: Option<u64>,
    /// The final height and the time at which release 0.7 logged chunks while it was catching up.
    #[borsh(skip)]
    pub pending_at: Vec<(Hash, [u64; 2])>,
    /// The newest `Chosen` record, unless the log's rounds have changed since.
    #[borsh(skip)]
    pub chosen: Option<Arc<Chosen>>,
    /// The newest `NextLife` record. Once a store is open for writing, it is the member's present life.
    #[borsh(skip)]
    pub life: Option<Arc<NextLife>>,
    #[borsh(skip)]
    pub staying: Staying,
    #[borsh(skip)]
    pub is_left_out: bool,
    /// The folder is in the format of releases 0.9.0 and 0.10.0, which must still be able to guard from it.
    #[borsh(skip)]
    pub is_plain: bool,
    /// This start found that records which had been synced are gone.
    #[borsh(skip)]
    pub is_damaged: bool,
    /// What this start cut or dropped, for the operator.
    #[borsh(skip)]
    pub repairs: Vec<String>,
}

impl Summary {
    /// As far as the holds show.
    pub fn saved(&self) -> u64 {
        self.holds.iter().map(|hold| hold.number).min().unwrap_or(0)
    }

    pub fn apply(&mut self, record: &Record) {
        self.salvage(record);
        match record {
            Record::Group(trailer) => self.group = Some(trailer.clone()),
            Record::Chosen(chosen) => self.chosen = Some(chosen.clone()),
            Record::Round(_) | Record::Rewind(_) | Record::Rebase(_) | Record::Undo(_) => {
                self.chosen = None
            }
            Record::Holds(holds) => self.holds.clone_from(holds),
            Record::Refusable(chunks) => self.refusable.clone_from(chunks),
            Record::PendingAt { chunks, .. } => self.pending_at.extend(chunks),
            Record::Pending { replaces, chunks } => {
                if *replaces {
                    self.pending.clear();
                }
                self.pending.extend(chunks.iter().cloned());
                if self.refusable.is_none() {
                    self.pending_after = (!replaces).then(|| self.saved());
                }
            }
            Record::Ended(hashes) => {
                for hash in hashes {
                    self.pending.end(*hash);
                    self.refusable
                        .as_mut()
                        .and_then(|all| all.extract_if(.., |it| it == hash).next());
                }
                self.pending_at.retain(|at| self.pending.has(at.0) || !hashes.contains(&at.0));
            }
            Record::Stall(stall) => self.stall.clone_from(stall),
            Record::Skipped { replaces: true, transfers } => self.skipped = transfers.clone(),
            Record::Skipped { transfers, .. } => self.skipped.add(transfers),
            _ => {}
        }
    }

    /// Takes only what stays true whatever came before the record.
    pub(crate) fn salvage(&mut self, record: &Record) {
        match record {
            Record::Certified(certificate) | Record::Best(certificate) => {
                self.end_life_before(certificate);
                if certificate.number() == 0 {
                    self.first = Some(certificate.clone());
                }
                if self.best.as_ref().is_none_or(|best| best.rank() < certificate.rank()) {
                    self.best = Some(certificate.clone());
                }
            }
            Record::NextLife(life) => self.life = Some(life.clone()),
            Record::Staying(all) => self.staying.clone_from(all),
            Record::LeftOut(last) => (self.settled, self.is_left_out) = (Some(last.clone()), true),
            Record::Word(time_ms) => self.word_ms = *time_ms,
            // A group's leader that has none clears its followers' with an empty one.
            Record::Amending(all) => self.amending = (!all.is_empty()).then(|| all.clone()),
            Record::Successions(all) => self.successions = Some(all.clone()),
            Record::Closers(all) => self.closers = Some(all.clone()),
            Record::Settled(last) => self.settled = Some(last.clone()),
            Record::Retirements(all) => self.retirements = Some(all.clone()),
            Record::Marks(marks) => self.marks = Some(marks.clone()),
            Record::CloseReason(why) => self.close_reason = Some(why.clone()),
            Record::Postponed(postponed) => self.postponed = *postponed,
            Record::Closing => self.closing = true,
            Record::Ending => self.ending = true,
            Record::NotEnding => self.ending = false,
            Record::Publish(least) => {
                self.least_to_publish = self.least_to_publish.max(Some(*least));
            }
            _ => {}
        }
    }
}
