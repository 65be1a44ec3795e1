//! Work that a member hands out, because it reads the disk or takes a processor for long.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use headwater_format::{
    Answer, Chunk, Hash, Hold, Invalid, Manifest, Receipt, Refusal, Rejection, Transfer, TransferId,
};
use headwater_state::{Checked, check_transfers};
use headwater_store::{Archive, Horizon};

use crate::checkpoints::{self, Progress, Upkeep};
use crate::lanes::{CheckedChunk, ChunkId};
use crate::load::{Loaded, load};
use crate::outcomes::Asker;
use crate::reads::Read;
use crate::tally::{self, Ballot};
use crate::{Fetch, FetchedRound, Found, LinkId, sources};

/// Jobs may run in any order, and at the same time.
pub struct Job(pub(crate) Task);

/// A job's result, for [`crate::Event::Done`].
pub struct Done(pub(crate) Finished);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum JobKind {
    /// Cheaper to run at once than to pass to another thread.
    Quick,
    Compute,
    Disk,
}

pub(crate) enum Task {
    CheckSubmissions {
        batch: u64,
        transfers: Vec<Bytes>,
        is_light: bool,
    },
    CheckChunks {
        chunks: Vec<(ChunkId, Chunk)>,
        is_light: bool,
    },
    CountVotes(Vec<Ballot>),
    /// Freeing a large round's transfers takes a tenth as long as executing them.
    Free(Vec<Vec<CheckedChunk>>),
    Judge {
        asker: Asker,
        cases: Vec<Case>,
        at: Horizon,
    },
    /// With `holds`, a receipt is wanted.
    Lookup {
        read: Box<Read>,
        id: TransferId,
        bytes: Option<Bytes>,
        at: Horizon,
        holds: Option<Vec<Hold>>,
    },
    Load {
        manifest: Arc<Manifest>,
        hash_seed: u64,
        through: u64,
        checkpoint: u64,
    },
    Serve {
        link: LinkId,
        asked: Fetch,
    },
    VerifyRounds {
        manifest: Arc<Manifest>,
        rounds: Vec<FetchedRound>,
    },
    WriteCheckpoint {
        number: u64,
        is_first: bool,
        pieces: Vec<Vec<u8>>,
        is_last: bool,
    },
    ResumeDownload {
        number: u64,
        index: Vec<Hash>,
    },
    StoreDownload {
        number: u64,
        stored: usize,
        wanted: Vec<Hash>,
        pieces: Vec<Vec<u8>>,
    },
    Upkeep,
}

pub(crate) enum Finished {
    Submissions {
        batch: u64,
        checked: Vec<Checked>,
    },
    Chunks(Vec<(ChunkId, CheckedChunk)>),
    Votes(Vec<(Ballot, bool)>),
    Freed,
    Verdicts {
        asker: Asker,
        verdicts: Vec<Answer>,
    },
    Lookup {
        read: Box<Read>,
        found: io::Result<Result<Box<Receipt>, Answer>>,
    },
    Loaded(Box<Loaded>),
    Served {
        link: LinkId,
        asked: Fetch,
        found: io::Result<Found>,
    },
    /// None if they were false.
    VerifiedRounds(Option<Vec<sources::VerifiedRound>>),
    Checkpoint(io::Result<Progress>),
    Upkeep(io::Result<Upkeep>),
}

/// A transfer whose answer depends on history.
pub(crate) struct Case {
    pub bytes: Bytes,
    /// The head's final state shows that it was never applied.
    pub is_left_out: bool,
    skipped: Option<Invalid>,
    /// Stands unless history has a final answer.
    refusal: Option<Refusal>,
}

impl Case {
    pub fn refused(bytes: Bytes, refusal: Refusal) -> Self {
        Self { bytes, is_left_out: false, skipped: None, refusal: Some(refusal) }
    }

    pub fn ran(bytes: &[u8], skipped: Option<Invalid>) -> Self {
        Self { bytes: Bytes::copy_from_slice(bytes), is_left_out: false, skipped, refusal: None }
    }

    fn judge(&self, archive: &Archive, at: Horizon) -> Answer {
        let Ok((id, _)) = Transfer::decode_with_id(&self.bytes) else {
            return Answer::for_invalid(headwater_format::Flaw::Undecodable.into());
        };
        // History that cannot be read proves nothing either way.
        let verdict = archive.verdict(id, Some(&self.bytes), self.skipped, at);
        match (verdict.unwrap_or(Answer::Unknown), self.refusal) {
            (verdict, _) if verdict.is_unsure() && self.is_left_out => {
                Answer::Rejected(Rejection::Settled)
            }
            (verdict, Some(refusal)) if !verdict.is_final() && !at.settled => {
                Answer::Refused(refusal)
            }
            (verdict, _) => verdict,
        }
    }
}

impl Job {
    pub fn kind(&self) -> JobKind {
        match self.0 {
            Task::CountVotes(_)
            | Task::CheckSubmissions { is_light: true, .. }
            | Task::CheckChunks { is_light: true, .. } => JobKind::Quick,
            Task::CheckSubmissions { .. }
            | Task::CheckChunks { .. }
            | Task::Free(_)
            | Task::VerifyRounds { .. } => JobKind::Compute,
            _ => JobKind::Disk,
        }
    }

    pub fn run(self, archive: &Archive) -> Done {
        Done(match self.0 {
            Task::CheckSubmissions { batch, transfers, .. } => {
                let checked = check_transfers(transfers.iter().map(|bytes| &bytes[..]));
                Finished::Submissions { batch, checked }
            }
            Task::CheckChunks { chunks, .. } => Finished::Chunks(check_chunks(&chunks)),
            Task::CountVotes(ballots) => Finished::Votes(tally::count(ballots)),
            Task::Free(_checked) => Finished::Freed,
            Task::Judge { asker, cases, at } => {
                let verdicts = cases.iter().map(|case| case.judge(archive, at)).collect();
                Finished::Verdicts { asker, verdicts }
            }
            Task::Lookup { read, id, bytes, at, holds } => {
                Finished::Lookup { read, found: look_up(archive, id, bytes.as_deref(), at, holds) }
            }
            Task::Load { manifest, hash_seed, through, checkpoint } => {
                Finished::Loaded(Box::new(load(archive, &manifest, hash_seed, through, checkpoint)))
            }
            Task::Serve { link, asked } => {
                Finished::Served { link, asked, found: sources::find(archive, asked) }
            }
            Task::VerifyRounds { manifest, rounds } => {
                Finished::VerifiedRounds(sources::verify(&manifest, rounds))
            }
            Task::WriteCheckpoint { number, is_first, pieces, is_last } => Finished::Checkpoint(
                checkpoints::write(archive, number, is_first, &pieces, is_last),
            ),
            Task::ResumeDownload { number, index } => {
                Finished::Checkpoint(checkpoints::resume_download(archive, number, &index))
            }
            Task::StoreDownload { number, stored, wanted, pieces } => Finished::Checkpoint(
                checkpoints::store_download(archive, number, stored, &wanted, &pieces),
            ),
            Task::Upkeep => Finished::Upkeep(checkpoints::upkeep(archive)),
        })
    }
}

fn check_chunks(chunks: &[(ChunkId, Chunk)]) -> Vec<(ChunkId, CheckedChunk)> {
    let mut checked = check_transfers(chunks.iter().flat_map(|(_, it)| it.transfers())).into_iter();
    let split = |(id, chunk): &(ChunkId, Chunk)| {
        let transfers = checked.by_ref().take(chunk.count()).collect();
        (*id, CheckedChunk { hash: chunk.hash(), transfers })
    };
    chunks.iter().map(split).collect()
}

fn look_up(
    archive: &Archive,
    id: TransferId,
    bytes: Option<&[u8]>,
    at: Horizon,
    holds: Option<Vec<Hold>>,
) -> io::Result<Result<Box<Receipt>, Answer>> {
    if let Some(holds) = holds
        && let Some(mut receipt) = archive.receipt(id, at, holds)?
    {
        let number = receipt.certificate.number();
        if receipt.holds.iter().any(|hold| hold.number < number) {
            receipt.holds.clear();
        }
        return Ok(Ok(Box::new(receipt)));
    }
    archive.verdict(id, bytes, None, at).map(Err)
}
