//! Work that a member hands out, because it reads the disk or takes a processor for long.
//!
//! A job owns all of its inputs, and touches no part of the member.

pub(crate) mod awaited;
mod chain;
pub(crate) mod checkpoint;
pub(crate) mod checks;
pub(crate) mod compare;
mod earlier_pages;
pub(crate) mod fetch;
pub(crate) mod fill;
pub(crate) mod load;
pub(crate) mod mend;
pub(crate) mod open_rounds;
pub(crate) mod parting;
mod reading;
pub(crate) mod redo;
pub(crate) mod replay;
pub(crate) mod state;
pub(crate) mod stretch;
pub(crate) mod upkeep;
pub(crate) mod verdicts;

use std::any::Any;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use headwater_format::{
    Answer, CheckpointRef, Claim, Hash, Header, Hold, LifeId, Manifest, Page, Receipt, TransferId,
    invalid_claims,
};
use headwater_state::{Checked, Forgeries, check_shared};
use headwater_step::{CheckedChunk, ChunkId, Unchecked};
use headwater_store::{
    Caller, Chosen, Database, Horizon, Payable, ReadyPiece, Skipped, SkippedTransfer,
};

use self::awaited::Awaited;
use self::checkpoint::Downloaded;
use self::fetch::VerifiedRound;
use self::fill::{FillJob, FillProgress, FillStep};
use self::load::Loaded;
use self::mend::{Mended, Need};
use self::parting::Inherited;
use self::redo::{Redone, Rounds, Spent};
use self::replay::Replayed;
use self::state::{FullRound, NextPieces, Plain, Ran, SharedState};
use self::stretch::{Failure, Sound, Wares};
use self::upkeep::Upkeep;
use self::verdicts::{Asker, Lookup, LookupResult, Question};
use crate::config::LinkId;
use crate::message::{Fetch, FetchedRound, Found, Onward};
use crate::request::{ReadValue, Request, Ticket};
use crate::unwritten::Unwritten;

/// Jobs may run in any order, and at the same time.
pub struct Job(pub(crate) Task, pub(crate) u64);

/// A job's result, to be handed back to the member.
pub struct Done(pub(crate) Finished, pub(crate) u64);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum JobKind {
    /// Cheaper to run at once than to pass to another thread.
    Quick,
    /// A few signatures. The thread that votes takes it if no other is free.
    Check,
    Compute,
    /// A round, or a turn of the intake. Each has one at a time, and the head waits for it.
    Execute,
    Intake,
    /// Keeps the head moving, so it must never wait behind the two kinds below.
    Disk,
    /// Reads history for clients.
    ClientDisk,
    /// Reads for a peer that is catching up, or takes in history from one.
    PeerDisk,
}

pub(crate) enum Task {
    CheckSubmissions {
        batch: u64,
        transfers: Vec<Bytes>,
        forgeries: Forgeries,
        is_light: bool,
    },
    CheckChunks {
        chunks: Vec<Unchecked>,
        is_light: bool,
    },
    CheckVotes(Vec<Claim>),
    /// Freeing a large round's transfers takes a tenth as long as executing them.
    Free(Vec<Arc<CheckedChunk>>),
    Execute {
        load: u64,
        state: SharedState,
        round: FullRound,
        /// It was queued behind another, and runs only on such a header.
        after: Option<Plain>,
        certified: u64,
    },
    Replay {
        load: u64,
        state: SharedState,
        rounds: Vec<FetchedRound>,
    },
    Redo {
        load: u64,
        state: SharedState,
        batch: Vec<Rounds>,
        spent: Spent,
    },
    /// Certified rounds of this node's own log.
    ReadLog {
        from: u64,
    },
    /// A turn of the intake. That hands out jobs of its own, so its types cannot be named here.
    Intake(Box<dyn FnOnce() -> Box<dyn Any + Send> + Send>),
    Read {
        state: SharedState,
        requests: Vec<(Ticket, Request)>,
    },
    Judge {
        asker: Asker,
        questions: Vec<Question>,
        at: Horizon,
        /// The newest that ended unsaved, which no file has yet.
        carried: Skipped,
        awaited: Awaited,
    },
    Lookup {
        read: u64,
        lookup: Lookup,
        awaited: Awaited,
    },
    Load {
        manifest: Arc<Manifest>,
        hash_seed: u64,
        through: u64,
        checkpoint: u64,
        only_certified: bool,
        saved: u64,
        /// The snapshot on which the head has finally settled.
        settled: Option<u64>,
        chosen: Option<Arc<Chosen>>,
        inherited: Option<Inherited>,
    },
    EarlierPages {
        life: LifeId,
        last: Box<Header>,
        manifest: Arc<Manifest>,
        hash_seed: u64,
    },
    Serve {
        peer: Option<usize>,
        link: LinkId,
        asked: Fetch,
        /// Nothing of a later snapshot is given.
        last: u64,
        unwritten: Unwritten,
    },
    ServeReceipt {
        peer: usize,
        link: LinkId,
        id: TransferId,
        holds: Vec<Hold>,
    },
    TakeReceipt {
        manifest: Arc<Manifest>,
        receipt: Box<Receipt>,
    },
    VerifyRounds {
        manifest: Arc<Manifest>,
        rounds: Vec<FetchedRound>,
        onward: Option<Onward>,
    },
    CheckStretch {
        haul: u64,
        items: std::ops::Range<u64>,
        wares: Wares,
        manifest: Arc<Manifest>,
        found: Found,
    },
    CompareHeader {
        number: u64,
        hash: Hash,
    },
    WriteCheckpoint(NextPieces),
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
    StoreChecked {
        number: u64,
        stored: usize,
        all: usize,
        pieces: Vec<ReadyPiece>,
    },
    Upkeep {
        on_ledger: Payable,
        saved: u64,
    },
    Mend {
        need: Need,
        rounds: Vec<FetchedRound>,
    },
    Fill(FillJob),
    FileSkipped {
        link: LinkId,
        file: u32,
        transfers: Vec<SkippedTransfer>,
    },
}

pub(crate) enum Finished {
    Submissions {
        batch: u64,
        checked: Vec<Checked>,
    },
    Chunks(Vec<(ChunkId, Option<CheckedChunk>)>),
    /// The places of the false ones.
    Votes(Vec<usize>),
    Freed,
    Executed {
        load: u64,
        ran: Option<Box<Ran>>,
    },
    Replayed {
        load: u64,
        replayed: Replayed,
    },
    Redone {
        load: u64,
        redone: Option<Redone>,
    },
    StretchChecked {
        haul: u64,
        from: u64,
        checked: Result<Sound, Failure>,
    },
    LogRead {
        from: u64,
        found: io::Result<Found>,
    },
    Intake(Box<dyn Any + Send>),
    /// What the state said after that round.
    Read {
        round: u64,
        values: Vec<(Ticket, ReadValue)>,
    },
    Verdicts {
        asker: Asker,
        verdicts: Vec<(Question, Answer)>,
        wanted_receipts: Vec<TransferId>,
    },
    Lookup {
        read: u64,
        found: io::Result<LookupResult>,
        /// The object store may be about to give what it lacked.
        awaits_store: bool,
        wanted_receipts: Vec<TransferId>,
    },
    /// Whether the certified chain has that header, if the disk can tell.
    HeaderCompared {
        number: u64,
        hash: Hash,
        is_own: Option<bool>,
    },
    Loaded(io::Result<Box<Loaded>>),
    EarlierPages {
        life: LifeId,
        pages: Option<Arc<[Page]>>,
    },
    Served {
        peer: Option<usize>,
        link: LinkId,
        asked: Fetch,
        found: io::Result<Found>,
    },
    /// None if they were false.
    VerifiedRounds(Option<Vec<VerifiedRound>>),
    /// The checkpoint, if those were its last pieces.
    CheckpointWritten(io::Result<Option<CheckpointRef>>),
    Downloaded(io::Result<Downloaded>),
    Upkeep(io::Result<Upkeep>),
    Mended(Mended),
    Filled(FillProgress),
    ReceiptTaken,
    /// The mate's file that this node now has all of.
    SkippedFiled(io::Result<(LinkId, u32)>),
}

impl Finished {
    pub fn names_places(&self) -> bool {
        matches!(self, Self::Chunks(_) | Self::Votes(_))
    }

    /// Whether it is for a module that a change of role replaces: intake, lanes or reads.
    pub fn is_for_one_role(&self) -> bool {
        use Finished::{Chunks, Intake, Lookup, Read, Submissions, Verdicts};
        matches!(
            self,
            Submissions { .. }
                | Chunks(_)
                | Intake(_)
                | Read { .. }
                | Verdicts { .. }
                | Lookup { .. }
        )
    }
}

/// Bytes bound the signatures. These take about a millisecond at most.
fn are_few<T>(items: &[T], bytes: impl Fn(&T) -> usize) -> bool {
    items.iter().map(bytes).sum::<usize>() <= 16 << 10
}

impl Job {
    pub fn kind(&self) -> JobKind {
        match self.0 {
            Task::CheckVotes(_)
            | Task::Fill(FillJob { step: FillStep::Look, .. })
            | Task::CheckSubmissions { is_light: true, .. }
            | Task::CheckChunks { is_light: true, .. } => JobKind::Quick,
            Task::CheckSubmissions { ref transfers, .. } if are_few(transfers, Bytes::len) => {
                JobKind::Check
            }
            Task::CheckChunks { ref chunks, .. } if are_few(chunks, |it| it.chunk.byte_len()) => {
                JobKind::Check
            }
            Task::CheckSubmissions { .. }
            | Task::CheckChunks { .. }
            | Task::Free(_)
            | Task::Read { .. }
            | Task::CheckStretch { .. }
            | Task::VerifyRounds { .. } => JobKind::Compute,
            Task::Execute { .. } | Task::Replay { .. } | Task::Redo { .. } => JobKind::Execute,
            Task::Intake(_) => JobKind::Intake,
            Task::Load { .. }
            | Task::ReadLog { .. }
            | Task::CompareHeader { .. }
            | Task::WriteCheckpoint(_)
            | Task::ResumeDownload { .. }
            | Task::StoreDownload { .. }
            | Task::StoreChecked { .. }
            | Task::Mend { .. }
            | Task::Upkeep { .. } => JobKind::Disk,
            Task::Judge { .. } | Task::Lookup { .. } => JobKind::ClientDisk,
            Task::Serve { .. }
            | Task::ServeReceipt { .. }
            | Task::TakeReceipt { .. }
            | Task::EarlierPages { .. }
            | Task::Fill(_)
            | Task::FileSkipped { .. } => JobKind::PeerDisk,
        }
    }

    pub fn run(self, db: &Database) -> Done {
        let finished = match self.0 {
            Task::CheckSubmissions { batch, transfers, forgeries, .. } => {
                let checked = check_shared(transfers, forgeries);
                Finished::Submissions { batch, checked }
            }
            Task::CheckChunks { chunks, .. } => Finished::Chunks(checks::check_chunks(&chunks)),
            Task::CheckVotes(claims) => Finished::Votes(invalid_claims(&claims)),
            Task::Free(_checked) => Finished::Freed,
            Task::Execute { load, state, round, after, certified } => {
                let mut state = state.write();
                let fits = after.is_none_or(|it| it.is_true_of(state.header()));
                let ran = fits.then(|| Box::new(round.run(&mut state, certified)));
                Finished::Executed { load, ran }
            }
            Task::Replay { load, state, rounds } => {
                Finished::Replayed { load, replayed: replay::run(&state, rounds) }
            }
            Task::Redo { load, state, batch, spent } => {
                Finished::Redone { load, redone: redo::run(&state, batch, spent) }
            }
            Task::CheckStretch { haul, items, wares, manifest, found } => {
                let (from, checked) =
                    (items.start, stretch::check(db, &manifest, (&wares, items), found));
                Finished::StretchChecked { haul, from, checked }
            }
            Task::StoreChecked { number, stored, all, pieces } => {
                Finished::Downloaded(checkpoint::store_checked(db, number, (stored, all), &pieces))
            }
            Task::ReadLog { from } => Finished::LogRead { from, found: fetch::read_log(db, from) },
            Task::Intake(turn) => Finished::Intake(turn()),
            Task::Read { state, requests } => {
                let state = state.read();
                let read = |(ticket, request)| (ticket, state::read(&state, &request));
                let values = requests.into_iter().map(read).collect();
                Finished::Read { round: state.header().number, values }
            }
            Task::Judge { asker, questions, at, carried, awaited } => {
                let judge = |it: &Question| match awaited.may_go_on() {
                    true => it.judge(db, at, &carried),
                    false => Answer::Unknown,
                };
                let answers: Vec<_> = questions.iter().map(judge).collect();
                let verdicts = questions.into_iter().zip(answers).collect();
                Finished::Verdicts { asker, verdicts, wanted_receipts: db.wanted_receipts() }
            }
            Task::Lookup { read, lookup, awaited } => {
                let ended = db.downloads_ended();
                let found =
                    if awaited.may_go_on() { lookup.run(db) } else { Ok(Err(Answer::Unknown)) };
                let awaits_store = db.is_downloading() || db.downloads_ended() != ended;
                Finished::Lookup {
                    read,
                    found,
                    awaits_store,
                    wanted_receipts: db.wanted_receipts(),
                }
            }
            Task::Load {
                manifest,
                hash_seed,
                through,
                checkpoint,
                only_certified,
                saved,
                settled,
                chosen,
                inherited,
            } => {
                db.read_again();
                let through = through.min(load::last_to_load(db, only_certified));
                let from = load::Source { db, manifest: &manifest, hash_seed };
                let loaded = match settled {
                    Some(last) => load::load_final(from, through, last, checkpoint),
                    None => inherited
                        .and_then(|it| it.load(from, through, checkpoint))
                        .map_or_else(|| load::load(from, through, checkpoint), Ok)
                        .and_then(|it| it.keeping_saved(db, checkpoint, saved.min(through))),
                };
                let loaded = loaded.and_then(|it| it.with_open_rounds(from, settled));
                Finished::Loaded(
                    loaded.map(|it| Box::new(it.with_chosen(chosen, through, settled))),
                )
            }
            Task::EarlierPages { life, last, manifest, hash_seed } => Finished::EarlierPages {
                life,
                pages: earlier_pages::rebuild(db, &manifest, hash_seed, &last),
            },
            Task::ServeReceipt { peer, link, id, holds } => {
                let receipt = db.for_caller(Caller::PEERS).receipt_for_peer(id, holds);
                let found =
                    receipt.map(|it| it.map(Box::new).map_or(Found::Nothing, Found::Receipt));
                Finished::Served { peer: Some(peer), link, asked: Fetch::Receipt { id }, found }
            }
            Task::TakeReceipt { manifest, receipt } => {
                db.take_receipt(&manifest, &receipt);
                Finished::ReceiptTaken
            }
            Task::Serve { peer, link, asked, last, unwritten } => Finished::Served {
                peer,
                link,
                asked,
                found: fetch::find(db, unwritten, asked, last),
            },
            Task::VerifyRounds { manifest, rounds, onward } => {
                Finished::VerifiedRounds(fetch::verify(&manifest, rounds, onward.as_ref()))
            }
            Task::CompareHeader { number, hash } => {
                let is_own = chain::certified_hash(db, number).map(|own| own == hash);
                Finished::HeaderCompared { number, hash, is_own }
            }
            Task::WriteCheckpoint(pieces) => Finished::CheckpointWritten(pieces.write(db)),
            Task::ResumeDownload { number, index } => {
                Finished::Downloaded(checkpoint::resume_download(db, number, &index))
            }
            Task::StoreDownload { number, stored, wanted, pieces } => Finished::Downloaded(
                checkpoint::store_download(db, number, stored, &wanted, pieces),
            ),
            Task::Fill(step) => Finished::Filled(step.run(db)),
            Task::FileSkipped { link, file, transfers } => {
                Finished::SkippedFiled(db.file_skipped(&transfers).map(|()| (link, file)))
            }
            Task::Mend { need, rounds } => Finished::Mended(mend::run(db, need, rounds)),
            Task::Upkeep { on_ledger, saved } => {
                Finished::Upkeep(upkeep::run(db, on_ledger, saved))
            }
        };
        Done(finished, self.1)
    }
}
