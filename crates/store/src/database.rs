//! The readers' side of the store.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::{io, ops::Range};

use headwater_format::{Certificate, Header, Round};
use parking_lot::{Mutex, MutexGuard};

use crate::Caller;
use crate::cache::{Recent, count_old_read};
use crate::checkpoint::Checkpoints;
use crate::files::SegmentId;
use crate::frame::Kind;
use crate::held_rounds::HoldSets;
use crate::history::History;
use crate::segment::{OpenFiles, Reader, Segment};
use crate::skipped::Filed;
use crate::spans::{Span, Spans};
use crate::stand_ins::StandIns;
use crate::upkeep::Stock;
use crate::writer::Staged;
use crate::{Disk, Record, StoreConfig, is_damage};

const CACHED_ROUND_BYTES: u64 = 16 << 20;
const CACHED_CERTIFICATE_BYTES: u64 = 256 << 10;

/// Reads block, but never hold up the [`crate::Log`] while they touch the disk.
///
/// A read that meets damage fails, and the log then starts after the damage. One that meets any
/// other error fails too, and the log keeps all that it has.
#[derive(Clone)]
pub struct Database {
    pub(crate) shared: Arc<Shared>,
    pub(crate) caller: Caller,
}

pub(crate) struct Shared {
    pub disk: Arc<dyn Disk>,
    pub config: StoreConfig,
    catalog: Mutex<Catalog>,
    pub checkpoints: Checkpoints,
    pub history: History,
    pub skipped: Filed,
    pub stand_ins: StandIns,
    pub open_logs: OpenFiles,
    pub open_indexes: OpenFiles,
    pub upkeep_due: AtomicBool,
    /// What the head has settled on.
    pub last: OnceLock<Arc<Certificate>>,
    /// Held for the whole of an upkeep.
    pub upkeeping: Mutex<()>,
}

/// All that the log and the readers share. Nobody touches the disk while holding it.
pub(crate) struct Catalog {
    pub logged: Spans,
    pub stock: Stock,
    pub segments: BTreeMap<SegmentId, Arc<Segment>>,
    /// Segments that give errors, each with the end of its rounds at that time.
    pub unread: BTreeMap<SegmentId, u64>,
    first: Option<Arc<Certificate>>,
    /// Whoever pages through a large old round should not decode it for each page.
    pub last_read: Option<(SegmentId, Arc<Round>)>,
    /// History has copied the rounds below this one.
    pub uncopied: u64,
    /// See [`Database::may_have_lost_records`].
    pub unsure_through: Option<u64>,
    appended_bytes: u64,
    rounds: Recent<Round>,
    certificates: Recent<Certificate>,
    pub hold_sets: HoldSets,
}

impl Catalog {
    fn cached(&self, id: SegmentId, kind: Kind, number: u64) -> Option<Record> {
        if kind != Kind::Round {
            return self.certificates.get(number).map(Record::Certified);
        }
        self.cached_round(id, number).map(Record::Round)
    }

    fn cached_round(&self, id: SegmentId, number: u64) -> Option<Arc<Round>> {
        let last_read = self.last_read.clone();
        let last_read =
            last_read.filter(|(from, round)| (*from, round.header.number) == (id, number));
        self.rounds.get(number).or(last_read.map(|(_, round)| round))
    }
}

impl std::fmt::Debug for Database {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Database(rounds {:?})", self.rounds())
    }
}

impl Database {
    pub(crate) fn new(
        disk: Arc<dyn Disk>,
        config: StoreConfig,
        logged: Spans,
        first: Option<Arc<Certificate>>,
        stock: Stock,
        checkpoints: Checkpoints,
        history: History,
    ) -> io::Result<Self> {
        let skipped = Filed::open(&*disk)?;
        let stand_ins = StandIns::from_names(&disk.list()?);
        // In step with the segments, so that a small store is small in memory too.
        let budget = |most: u64| most.min(config.largest_segment_bytes()) as usize;
        let rounds = Recent::new(budget(CACHED_ROUND_BYTES));
        let certificates = Recent::new(budget(CACHED_CERTIFICATE_BYTES));
        let (segments, last_read, uncopied, appended_bytes) = Default::default();
        let catalog = Catalog {
            logged,
            stock,
            segments,
            unread: BTreeMap::new(),
            first,
            last_read,
            uncopied,
            unsure_through: None,
            appended_bytes,
            rounds,
            certificates,
            hold_sets: HoldSets::default(),
        };
        let shared = Shared {
            disk,
            config,
            catalog: Mutex::new(catalog),
            checkpoints,
            history,
            skipped,
            stand_ins,
            open_logs: OpenFiles::default(),
            open_indexes: OpenFiles::default(),
            upkeep_due: AtomicBool::new(true),
            last: OnceLock::new(),
            upkeeping: Mutex::default(),
        };
        Ok(Self { shared: Arc::new(shared), caller: Caller::default() })
    }

    /// The logged rounds. `1..1` in a new store.
    pub fn rounds(&self) -> Range<u64> {
        self.catalog().logged.rounds.clone()
    }

    /// Since the store was opened, and before packing.
    pub fn appended_bytes(&self) -> u64 {
        self.catalog().appended_bytes
    }

    /// Only if it is in memory.
    pub(crate) fn recent_round(&self, number: u64) -> Option<Arc<Round>> {
        self.catalog().rounds.get(number)
    }

    /// The same, if it is certified.
    pub(crate) fn recent_certified_round(&self, number: u64) -> Option<Arc<Round>> {
        let Catalog { logged, rounds, .. } = &*self.catalog();
        rounds.get(number).filter(|_| logged.certified_rounds().contains(&number))
    }

    pub(crate) fn certified_rounds(&self) -> Range<u64> {
        self.catalog().logged.certified_rounds()
    }

    /// The highest certificate that is still part of the log.
    pub fn certified(&self) -> Option<u64> {
        let catalog = self.catalog();
        let (certified, has_first) = (catalog.logged.certified, catalog.first.is_some());
        drop(catalog);
        let rounds = self.replayable_rounds();
        ((rounds.start == 1 && has_first) || rounds.contains(&certified)).then_some(certified)
    }

    pub fn round(&self, number: u64) -> io::Result<Option<Arc<Round>>> {
        Ok(match self.record(Kind::Round, number)? {
            Some(Record::Round(round)) => Some(round),
            _ => None,
        })
    }

    /// Whether the disk has more free than the log needs for itself.
    pub fn has_room(&self) -> bool {
        self.shared.config.require_room(&*self.shared.disk).is_ok()
    }

    /// Certificate 0 is kept for good; the others as long as their rounds.
    pub fn certificate(&self, number: u64) -> io::Result<Option<Arc<Certificate>>> {
        if number == 0 {
            return Ok(self.catalog().first.clone());
        }
        let logged = self.record(Kind::Certified, number).map(|record| match record {
            Some(Record::Certified(certificate)) => Some(certificate),
            _ => None,
        });
        self.or_stand_in(number, logged, |round| round.certificate)
    }

    /// From the certificate if there is one, which is far smaller than the round.
    pub fn header(&self, number: u64) -> io::Result<Option<Header>> {
        Ok(match self.certificate(number)? {
            Some(certificate) => Some(certificate.header.clone()),
            None => self.replayable(number)?.map(|round| round.header),
        })
    }

    fn record(&self, kind: Kind, number: u64) -> io::Result<Option<Record>> {
        loop {
            let mut catalog = self.catalog();
            let Some(span) = catalog.logged.span_of(kind, number).cloned() else {
                return Ok(None);
            };
            if let Some(record) = catalog.cached(span.id, kind, number) {
                return Ok(Some(record));
            }
            let (id, start) = (span.id, catalog.logged.rounds.start);
            let reader = self.reader(&mut catalog, span);
            drop(catalog);
            match reader.record(kind, number) {
                // Pruned or rebased meanwhile, or the damage lies before this record.
                Err(error)
                    if is_damage(&error)
                        && (self.span(id).is_none()
                            || (start + 1..=number).contains(&self.rounds().start)) => {}
                Ok(Some(Record::Round(round))) => {
                    count_old_read();
                    self.keep_last_read(id, &round);
                    return Ok(Some(Record::Round(round)));
                }
                other => return other,
            }
        }
    }

    pub(crate) fn keep_last_read(&self, id: SegmentId, round: &Arc<Round>) {
        let _freed_after_unlocking = self.catalog().last_read.replace((id, round.clone()));
    }

    pub(crate) fn catalog(&self) -> MutexGuard<'_, Catalog> {
        self.shared.catalog.lock()
    }

    pub(crate) fn reader(&self, catalog: &mut Catalog, span: Span) -> Reader<'_> {
        Reader { db: self, segment: catalog.segments.entry(span.id).or_default().clone(), span }
    }

    pub(crate) fn span(&self, id: SegmentId) -> Option<Span> {
        let spans = &self.catalog().logged.spans;
        spans.binary_search_by_key(&id, |span| span.id).ok().map(|index| spans[index].clone())
    }

    /// Only if the cached round is the one in that segment, and not one that replaced it.
    pub(crate) fn cached_round(&self, id: SegmentId, number: u64) -> Option<Arc<Round>> {
        let catalog = self.catalog();
        catalog.logged.span_of(Kind::Round, number).filter(|span| span.id == id)?;
        catalog.cached_round(id, number)
    }

    /// Segment `id` has lost round `number`, or its certificate.
    pub(crate) fn forget_through(&self, id: SegmentId, number: u64) {
        let logged = &mut self.catalog().logged;
        let holds =
            |span: &Span| span.rounds.contains(&number) || span.certificates.contains(&number);
        if logged.spans.iter().any(|span| span.id == id && holds(span)) {
            logged.forget_below(number + 1);
            self.ask_for_upkeep();
        }
    }

    /// Shows readers the frames that have just become durable.
    pub(crate) fn publish(
        &self,
        id: SegmentId,
        frames: impl Iterator<Item = Staged>,
        first: &Option<Arc<Certificate>>,
    ) {
        let catalog = &mut *self.catalog();
        catalog.first.clone_from(first);
        let segment = catalog.segments.entry(id).or_default().clone();
        for Staged { frame, plain_bytes: bytes, record } in frames {
            segment.note(frame);
            catalog.logged.apply(id, &frame);
            let uncopied = catalog.uncopied;
            catalog.appended_bytes += bytes as u64;
            match (frame.kind, record) {
                (_, Some(Record::Round(round))) => {
                    catalog.rounds.push(frame.number, bytes, round, uncopied)
                }
                (Kind::Certified, Some(Record::Certified(certificate))) => {
                    catalog.certificates.push(frame.number, bytes, certificate, uncopied);
                }
                (_, Some(Record::Holds(holds))) => catalog.hold_sets.push(holds),
                (Kind::Rebase, _) => {
                    catalog.rounds.clear();
                    catalog.certificates.clear();
                }
                (Kind::Opening, _) => {
                    catalog.stock.opened(id);
                    self.ask_for_upkeep();
                }
                _ => {}
            }
        }
    }
}
