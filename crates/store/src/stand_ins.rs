//! Certified rounds, from peers or salvaged, which stand in for those that the log cannot give.
//!
//! They have files of their own, so the log is mended without dropping any of it.

use std::collections::BTreeMap;
use std::{io, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Certificate, Header, Parcel, Round, RoundInputs, decode, encode};
use parking_lot::Mutex;
use rangemap::RangeSet;

use crate::files::{self, write_in_steps};
use crate::frame::checksum;
use crate::{Database, Disk, damaged, is_damage};

const PREFIX: &str = "fetched-";
const DRAFT: &str = "headwater-draft-fetched";

/// All that it takes to run a round again.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FetchedRound {
    pub header: Header,
    pub inputs: RoundInputs,
    pub certificate: Option<Arc<Certificate>>,
}

impl From<&Round> for FetchedRound {
    fn from(Round { header, inputs, .. }: &Round) -> Self {
        Self { header: header.clone(), inputs: inputs.clone(), certificate: None }
    }
}

impl FetchedRound {
    /// Whether they are those that its header names.
    pub fn has_its_inputs(&self) -> bool {
        let Self { header, inputs, .. } = self;
        inputs.digest() == header.inputs && inputs.parcels.iter().all(Parcel::matches_seal)
    }
}

/// A file's first and last round.
type FileId = (u64, u64);

#[derive(Default)]
pub(crate) struct StandIns {
    /// False while the file gives errors.
    files: Mutex<BTreeMap<FileId, bool>>,
    /// A replay reads one file's rounds in a row.
    last_read: Mutex<Option<(FileId, Arc<[FetchedRound]>)>>,
    /// Held by whoever writes the draft.
    drafting: Mutex<()>,
    /// The rounds that were last looked for outside the log, and the best certificate at that time.
    pub salvaged: Mutex<Option<(Range<u64>, u64)>>,
}

fn name_of((first, last): FileId) -> String {
    format!("{PREFIX}{first:012}-{last:012}")
}

fn id_of(name: &str) -> Option<FileId> {
    let (first, last) = name.strip_prefix(PREFIX)?.split_once('-')?;
    let id = (first.parse().ok()?, last.parse().ok()?);
    (name_of(id) == name && id.0 <= id.1 && id.1 < u64::MAX).then_some(id)
}

fn read_file(disk: &dyn Disk, id: FileId) -> io::Result<Vec<FetchedRound>> {
    let file = disk.open(&name_of(id))?;
    let bytes = file.read_vec(0, file.size()? as usize)?;
    let whole = (bytes.split_first_chunk())
        .filter(|(check, body)| u64::from_le_bytes(**check) == checksum(id.0, id.1, body));
    let rounds = whole.and_then(|(_, body)| decode(body).ok());
    rounds.ok_or_else(|| damaged(format!("{} fails its checksum", name_of(id))))
}

impl StandIns {
    pub fn from_names(names: &[String]) -> Self {
        let files = names.iter().filter_map(|name| Some((id_of(name)?, true))).collect();
        Self { files: Mutex::new(files), ..Self::default() }
    }

    /// Those of the files that give no errors.
    pub fn rounds(&self) -> RangeSet<u64> {
        let files = self.files.lock();
        files
            .iter()
            .filter(|(_, reads)| **reads)
            .map(|((first, last), _)| *first..last + 1)
            .collect()
    }

    pub fn get(&self, disk: &dyn Disk, number: u64) -> io::Result<Option<FetchedRound>> {
        let mut files = self.files.lock().clone();
        files.retain(|(first, last), _| (*first..=*last).contains(&number));
        let Some((id, _)) = files.into_iter().max_by_key(|(_, reads)| *reads) else {
            return Ok(None);
        };
        let cached = self.last_read.lock().clone().filter(|(cached, _)| *cached == id);
        let rounds = cached.map_or_else(|| self.read(disk, id), |(_, rounds)| Ok(rounds))?;
        Ok(rounds.get((number - id.0) as usize).cloned())
    }

    fn read(&self, disk: &dyn Disk, id: FileId) -> io::Result<Arc<[FetchedRound]>> {
        let read = read_file(disk, id).map(Arc::<[_]>::from);
        if read.as_ref().is_err_and(is_damage) {
            // If this fails, the next start finds the same damage.
            let _ = self.remove(disk, id);
        }
        self.files.lock().entry(id).and_modify(|reads| *reads = read.is_ok());
        read.inspect(|rounds| *self.last_read.lock() = Some((id, rounds.clone())))
    }

    pub fn has_unread(&self) -> bool {
        self.files.lock().values().any(|reads| !reads)
    }

    pub fn read_again(&self, disk: &dyn Disk) {
        let files = self.files.lock().clone();
        files.into_iter().filter(|(_, reads)| !reads).for_each(|(id, _)| _ = self.read(disk, id));
    }

    /// Keeps what a replay from `checkpoint` needs.
    pub fn prune(&self, disk: &dyn Disk, checkpoint: u64) -> io::Result<()> {
        let ids: Vec<_> = self.files.lock().keys().copied().collect();
        ids.into_iter().filter(|id| id.1 <= checkpoint).try_for_each(|id| self.remove(disk, id))
    }

    pub fn drop_after(&self, disk: &dyn Disk, last: u64) -> io::Result<()> {
        let ids: Vec<_> = self.files.lock().keys().copied().collect();
        ids.into_iter().filter(|id| id.1 > last).try_for_each(|id| self.remove(disk, id))
    }

    fn remove(&self, disk: &dyn Disk, id: FileId) -> io::Result<()> {
        self.files.lock().remove(&id);
        self.last_read.lock().take();
        files::trash(disk, &name_of(id))
    }
}

impl Database {
    /// Durable on return. The caller has verified that these consecutive rounds are certified.
    pub fn keep_fetched(&self, rounds: &[FetchedRound]) -> io::Result<()> {
        let Some((first, last)) = rounds.first().zip(rounds.last()) else { return Ok(()) };
        let (disk, id) = (&*self.shared.disk, (first.header.number, last.header.number));
        self.shared.config.require_room(disk)?;
        let body = encode(rounds);
        let bytes = [&checksum(id.0, id.1, &body).to_le_bytes()[..], &body].concat();
        let _alone = self.shared.stand_ins.drafting.lock();
        write_in_steps(&*disk.create(DRAFT)?, 0, &bytes)?;
        disk.rename(DRAFT, &name_of(id))?;
        disk.sync_directory()?;
        self.shared.stand_ins.files.lock().insert(id, true);
        Ok(())
    }

    /// Also beyond the log's end.
    pub fn stand_in(&self, number: u64) -> io::Result<Option<FetchedRound>> {
        self.shared.stand_ins.get(&*self.shared.disk, number)
    }

    /// The rounds that [`Self::replayable`] has: the log's, and stand-ins that lead up to them.
    pub fn replayable_rounds(&self) -> Range<u64> {
        let (Range { start, end }, stand_ins) = (self.rounds(), self.shared.stand_ins.rounds());
        stand_ins.get(&(start - 1)).map_or(start, |before| before.start)..end
    }

    /// Without its certificate, unless it is a stand-in.
    pub fn replayable(&self, number: u64) -> io::Result<Option<FetchedRound>> {
        let logged = self.round(number).map(|round| round.as_deref().map(FetchedRound::from));
        self.or_stand_in(number, logged, Some)
    }

    /// What the log has given, or else the same from a stand-in.
    pub(crate) fn or_stand_in<T>(
        &self,
        number: u64,
        logged: io::Result<Option<T>>,
        take: impl FnOnce(FetchedRound) -> Option<T>,
    ) -> io::Result<Option<T>> {
        // The log's own version of a round that it has not seen certified may be another.
        let may_stand_in = || {
            let log = &self.catalog().logged;
            number < log.rounds.start || (logged.is_err() && number <= log.certified)
        };
        if matches!(logged, Ok(Some(_))) || !may_stand_in() {
            return logged;
        }
        self.stand_in(number)?.map_or(logged, |round| Ok(take(round)))
    }
}
