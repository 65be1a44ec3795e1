//! Checkpoint files: pieces, each after its length and perhaps packed, and then a list of their hashes.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{CheckpointRef, Hash, decode, encode, hash_of};
use parking_lot::Mutex;

use crate::bulk::Window;
use crate::files::{self, SteppedFile};
use crate::frame::checksum;
use crate::index::LENGTH_BYTES;
use crate::packing::{Packed, WORTH_PACKING, pack};
use crate::{Database, Disk, DiskFile, damaged, is_damage, misuse};

pub const MAX_PIECE_BYTES: usize = 16 << 20;
/// In a piece's length. A checksum of the packed bytes then comes before them.
const IS_PACKED: u32 = 1 << 31;
/// A piece stays as it is unless packing saves one part in so many. Only repeated keys make it worth a
/// load's time, as a wallet's sub-accounts have.
const LEAST_SAVED_SHARE: usize = 8;
/// The list's offset and checksum, which end a complete file.
const FOOTER_BYTES: u64 = 16;
/// A power cut costs a download no more than this.
const SYNCED_BYTES: usize = 16 << 20;
/// No round waits behind a download's writes, and the head waits for their end.
const DOWNLOAD_STEP_BYTES: usize = 4 << 20;
const LONG_DOWNLOAD_PIECES: usize = 256;
const COMPLETE: &str = "checkpoint-";
const PARTIAL: &str = "partial-";
/// An outdated checkpoint, for the next to overwrite. Freeing that much and allocating it again
/// holds up the log's syncs.
const REUSABLE: &str = "headwater-spare-checkpoint";

pub fn piece_hash(piece: &[u8]) -> Hash {
    Hash(blake3::hash(piece).into())
}

/// What members compare, and a header records.
pub fn checkpoint_digest(pieces: &[Hash]) -> Hash {
    hash_of("checkpoint", pieces)
}

fn file_name(prefix: &str, number: u64) -> String {
    format!("{prefix}{number:012}")
}

fn numbers<'a>(prefix: &'a str, names: &'a [String]) -> impl Iterator<Item = u64> + Clone + 'a {
    names.iter().filter_map(move |name| {
        let number = name.strip_prefix(prefix)?.parse().ok()?;
        (file_name(prefix, number) == *name && number < u64::MAX).then_some(number)
    })
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Pieces {
    hashes: Vec<Hash>,
    offsets: Vec<u64>,
}

struct Complete {
    pieces: Pieces,
    digest: Hash,
}

impl Complete {
    fn new(pieces: Pieces) -> Arc<Self> {
        Arc::new(Self { digest: checkpoint_digest(&pieces.hashes), pieces })
    }

    fn read(file: &dyn DiskFile, number: u64) -> io::Result<Arc<Self>> {
        let bad = || damaged("its list of pieces fails its checksum");
        let end = file.size()?.checked_sub(FOOTER_BYTES).ok_or_else(bad)?;
        let footer = file.read_vec(end, FOOTER_BYTES as usize)?;
        let (start, check): (u64, u64) = decode(&footer).map_err(|_| bad())?;
        let length = end.checked_sub(start).filter(|length| *length <= MAX_PIECE_BYTES as u64);
        let list = file.read_vec(start, length.ok_or_else(bad)? as usize)?;
        let pieces = decode(&list).ok().filter(|_| checksum(number, start, &list) == check);
        pieces.map(Self::new).ok_or_else(bad)
    }
}

struct Partial {
    file: SteppedFile,
    pieces: Pieces,
    end: u64,
    unsynced_bytes: usize,
}

impl Partial {
    fn put(&mut self, hash: Hash, stored: &Stored) -> io::Result<()> {
        let flag = if stored.is_packed { IS_PACKED } else { 0 };
        self.file.append(&(stored.bytes.len() as u32 | flag).to_le_bytes())?;
        self.file.append(&stored.bytes)?;
        self.pieces.hashes.push(hash);
        self.pieces.offsets.push(self.end);
        self.end += (LENGTH_BYTES + stored.bytes.len()) as u64;
        self.unsynced_bytes += stored.bytes.len();
        if self.unsynced_bytes >= SYNCED_BYTES {
            self.unsynced_bytes = 0;
            self.file.file.sync()?;
            self.file.file.uncache();
        }
        Ok(())
    }
}

/// A piece as the file has it.
#[derive(Clone)]
struct Stored<'a> {
    is_packed: bool,
    bytes: Cow<'a, [u8]>,
}

impl<'a> Stored<'a> {
    fn of(piece: &'a [u8], may_pack: bool) -> Self {
        let packed = (may_pack && WORTH_PACKING.contains(&piece.len())).then(|| pack(piece, None));
        match packed.filter(|it| it.len() < piece.len() - piece.len() / LEAST_SAVED_SHARE) {
            Some(packed) => {
                let bytes = [&checksum(0, 0, &packed).to_le_bytes(), &packed[..]].concat();
                Self { is_packed: true, bytes: bytes.into() }
            }
            None => Self { is_packed: false, bytes: piece.into() },
        }
    }

    fn read(file: &dyn DiskFile, offset: u64) -> io::Result<Self> {
        let mut prefix = [0; LENGTH_BYTES];
        file.read_at(offset, &mut prefix)?;
        let prefix = u32::from_le_bytes(prefix);
        let length = ((prefix & !IS_PACKED) as usize).min(MAX_PIECE_BYTES);
        let bytes = file.read_vec(offset + LENGTH_BYTES as u64, length)?.into();
        Ok(Self { is_packed: prefix & IS_PACKED != 0, bytes })
    }

    fn into_piece(self, hash: &Hash) -> io::Result<Vec<u8>> {
        let piece = if self.is_packed { self.unpack() } else { Some(self.bytes.into_owned()) };
        piece.filter(|it| piece_hash(it) == *hash).ok_or_else(|| damaged("it fails its checksum"))
    }

    fn unpack(&self) -> Option<Vec<u8>> {
        let (check, bytes) = self.bytes.split_first_chunk()?;
        let is_sound = u64::from_le_bytes(*check) == checksum(0, 0, bytes);
        Packed::of(bytes).filter(|_| is_sound).map(|(packed, rest)| packed.unpack(rest, &[]))
    }
}

/// A piece that has been hashed and packed, which any thread can do.
pub struct ReadyPiece {
    hash: Hash,
    stored: Stored<'static>,
}

impl ReadyPiece {
    pub fn hash(&self) -> Hash {
        self.hash
    }
}

fn read_piece(file: &dyn DiskFile, offset: u64, hash: &Hash) -> io::Result<Vec<u8>> {
    Stored::read(file, offset)?.into_piece(hash)
}

#[derive(Default)]
pub(crate) struct Checkpoints {
    /// Never held while the disk is touched.
    complete: Mutex<BTreeMap<u64, Arc<Complete>>>,
    /// Complete files that give errors, each with the piece that failed.
    unread: Mutex<BTreeMap<u64, usize>>,
    /// How often one of those has been listed again.
    returns: AtomicU64,
    /// Held by whoever changes a checkpoint file.
    partial: Mutex<BTreeMap<u64, Partial>>,
    /// False in a folder that releases before 0.11.0 must still be able to read.
    pub may_pack: bool,
}

impl Checkpoints {
    pub fn load(disk: &dyn Disk, names: &[String], repairs: &mut Vec<String>) -> Self {
        let checkpoints = Self::default();
        for number in numbers(COMPLETE, names) {
            if let Err(error) = checkpoints.take_in(disk, number, None) {
                repairs.push(format!("checkpoint {number} cannot be used: {error}"));
            }
        }
        checkpoints
    }

    /// Lists the file as complete, if its list of pieces and that `piece` can be read.
    fn take_in(&self, disk: &dyn Disk, number: u64, piece: Option<usize>) -> io::Result<()> {
        let read = disk.open(&file_name(COMPLETE, number)).and_then(|file| {
            let complete = Complete::read(&*file, number)?;
            let Pieces { hashes, offsets } = &complete.pieces;
            if let Some((hash, offset)) = piece.and_then(|it| hashes.get(it).zip(offsets.get(it))) {
                read_piece(&*file, *offset, hash)?;
            }
            Ok(complete)
        });
        match &read {
            Ok(complete) => self.list(number, complete.clone()),
            Err(error) if is_damage(error) => self.set_aside(disk, number),
            Err(_) => _ = self.unread.lock().insert(number, piece.unwrap_or(0)),
        }
        read.map(drop)
    }

    fn list(&self, number: u64, complete: Arc<Complete>) {
        self.complete.lock().insert(number, complete);
        let mut unread = self.unread.lock();
        self.returns.fetch_add(unread.remove(&number).is_some().into(), Ordering::SeqCst);
    }

    fn forget(&self, number: u64) {
        self.complete.lock().remove(&number);
        self.unread.lock().remove(&number);
    }

    pub fn complete(&self) -> Vec<CheckpointRef> {
        let complete = self.complete.lock();
        complete.iter().map(|(&number, it)| CheckpointRef { number, digest: it.digest }).collect()
    }

    fn get(&self, number: u64) -> Option<Arc<Complete>> {
        self.complete.lock().get(&number).cloned()
    }

    /// Makes a damaged checkpoint a partial one, so that only the rest need be fetched again.
    fn set_aside(&self, disk: &dyn Disk, number: u64) {
        self.forget(number);
        // If this fails, the next start finds the same damage.
        let _ = disk.rename(&file_name(COMPLETE, number), &file_name(PARTIAL, number));
    }
}

impl Database {
    /// The complete ones, rising.
    pub fn checkpoints(&self) -> Vec<CheckpointRef> {
        self.shared.checkpoints.complete()
    }

    /// Those that are left out of [`Self::checkpoints`] for as long as they give errors.
    pub fn unread_checkpoints(&self) -> Vec<u64> {
        self.shared.checkpoints.unread.lock().keys().copied().collect()
    }

    /// If this has moved, a checkpoint that was left out a moment ago may be back.
    pub fn checkpoints_returned(&self) -> u64 {
        self.shared.checkpoints.returns.load(Ordering::SeqCst)
    }

    pub(crate) fn read_checkpoints_again(&self) {
        let checkpoints = &self.shared.checkpoints;
        let mut partials = checkpoints.partial.lock();
        let unread = checkpoints.unread.lock().clone();
        for (number, piece) in unread {
            let read = checkpoints.take_in(&*self.shared.disk, number, Some(piece));
            if read.is_err_and(|error| is_damage(&error)) {
                // It has taken the place of any that was being written.
                partials.remove(&number);
            }
        }
    }

    /// Starts or resumes checkpoint `number`. Keeps the longest prefix of pieces already written
    /// that matches `keep`, and returns its length. A complete one of that number stays till the end.
    pub fn begin_checkpoint(&self, number: u64, keep: &[Hash]) -> io::Result<usize> {
        let (disk, name) = (&*self.shared.disk, file_name(PARTIAL, number));
        let mut partials = self.shared.checkpoints.partial.lock();
        // Its last step is only in memory. Each piece is checked below, so an error does no harm.
        let _ = partials.remove(&number).map(|mut old| old.file.sync());
        let file = match files::open_to_overwrite(disk, &name) {
            Err(error) if is_damage(&error) => reuse_or_create(disk, &name)?,
            other => other?,
        };
        let is_long_download = keep.len() >= LONG_DOWNLOAD_PIECES;
        let step_bytes = if is_long_download { DOWNLOAD_STEP_BYTES } else { self.step_bytes() };
        let file = SteppedFile::new(file, step_bytes).direct();
        let mut partial = Partial { file, pieces: Pieces::default(), end: 0, unsynced_bytes: 0 };
        for hash in keep {
            match Stored::read(&*partial.file.file, partial.end) {
                // A sync of it may have failed, and no later one would write it. Packed anew, it might
                // grow over the next.
                Ok(stored) if stored.clone().into_piece(hash).is_ok() => {
                    partial.put(*hash, &stored)?
                }
                _ => break,
            }
        }
        let kept = partial.pieces.hashes.len();
        partials.insert(number, partial);
        Ok(kept)
    }

    /// The log's next sync may wait behind all of them. After an error, begin again.
    pub fn put_pieces(&self, number: u64, pieces: &[impl AsRef<[u8]>]) -> io::Result<()> {
        if pieces.iter().any(|piece| piece.as_ref().len() > MAX_PIECE_BYTES) {
            return Err(misuse(format!("a checkpoint piece is over {MAX_PIECE_BYTES} bytes")));
        }
        let may_pack = self.shared.checkpoints.may_pack;
        self.add_to_partial(number, |partial| {
            let put = |piece| partial.put(piece_hash(piece), &Stored::of(piece, may_pack));
            pieces.iter().map(AsRef::as_ref).try_for_each(put)
        })
    }

    /// It touches no disk.
    pub fn ready_piece(&self, piece: Vec<u8>) -> ReadyPiece {
        let (hash, Stored { is_packed, bytes }) =
            (piece_hash(&piece), Stored::of(&piece, self.shared.checkpoints.may_pack));
        let bytes = if is_packed { bytes.into_owned() } else { piece };
        ReadyPiece { hash, stored: Stored { is_packed, bytes: bytes.into() } }
    }

    /// As [`Self::put_pieces`], for pieces that match a checkpoint's index.
    pub fn put_ready_pieces(&self, number: u64, pieces: &[ReadyPiece]) -> io::Result<()> {
        self.add_to_partial(number, |partial| {
            pieces.iter().try_for_each(|it| partial.put(it.hash, &it.stored))
        })
    }

    fn add_to_partial(
        &self,
        number: u64,
        add: impl FnOnce(&mut Partial) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut partials = self.shared.checkpoints.partial.lock();
        let partial = partials.get_mut(&number).ok_or_else(|| not_begun(number))?;
        add(partial).inspect_err(|_| _ = partials.remove(&number))
    }

    /// Durable on return.
    pub fn finish_checkpoint(&self, number: u64) -> io::Result<CheckpointRef> {
        let (disk, checkpoints) = (&*self.shared.disk, &self.shared.checkpoints);
        let mut partials = checkpoints.partial.lock();
        let Partial { mut file, pieces, end, .. } =
            partials.remove(&number).ok_or_else(|| not_begun(number))?;
        let mut tail = encode(&pieces);
        tail.extend(encode(&(end, checksum(number, end, &tail))));
        file.append(&tail)?;
        file.sync()?;
        files::shrink_in_steps(&*file.file, end + tail.len() as u64)?;
        disk.rename(&file_name(PARTIAL, number), &file_name(COMPLETE, number))?;
        disk.sync_directory()?;
        let complete = Complete::new(pieces);
        let digest = complete.digest;
        checkpoints.list(number, complete);
        self.ask_for_upkeep();
        Ok(CheckpointRef { number, digest })
    }

    /// Takes back those that a crash left partial, or an earlier release after a read error.
    pub(crate) fn complete_sound_checkpoints(&self, names: &[String]) {
        let complete = |number| {
            let file = self.shared.disk.open(&file_name(PARTIAL, number))?;
            let Pieces { hashes, offsets } = Complete::read(&*file, number)?.pieces.clone();
            let mut pieces = hashes.iter().zip(&offsets);
            pieces.try_for_each(|(hash, offset)| read_piece(&*file, *offset, hash).map(drop))?;
            if self.begin_checkpoint(number, &hashes)? < hashes.len() {
                return Err(io::Error::other("it cannot be read a second time"));
            }
            self.finish_checkpoint(number)
        };
        for number in numbers(PARTIAL, names) {
            if self.shared.checkpoints.get(number).is_none() && complete(number).is_err() {
                self.shared.checkpoints.partial.lock().remove(&number);
            }
        }
    }

    /// The hashes of a complete checkpoint's pieces.
    pub fn checkpoint_index(&self, number: u64) -> io::Result<Option<Vec<Hash>>> {
        Ok(self.shared.checkpoints.get(number).map(|complete| complete.pieces.hashes.clone()))
    }

    /// One read for all these pieces. Ask [`Self::piece`] for any that it leaves out.
    pub fn sound_pieces(&self, number: u64, indexes: Range<usize>) -> Vec<Option<Vec<u8>>> {
        let complete = self.shared.checkpoints.get(number);
        let window = complete.as_ref().and_then(|complete| {
            let file = self.shared.disk.open(&file_name(COMPLETE, number)).ok()?;
            let offset = |index| complete.pieces.offsets.get(index).copied();
            Window::on(file, offset(indexes.start)?..offset(indexes.end).unwrap_or(u64::MAX)).ok()
        });
        let read = |index| {
            let Pieces { hashes, offsets } = &complete.as_ref()?.pieces;
            read_piece(window.as_ref()?, *offsets.get(index)?, hashes.get(index)?).ok()
        };
        indexes.map(read).collect()
    }

    /// After any error the checkpoint is no longer listed, and after damage it is partial.
    pub fn piece(&self, number: u64, index: usize) -> io::Result<Option<Vec<u8>>> {
        let (disk, checkpoints) = (&*self.shared.disk, &self.shared.checkpoints);
        let Some(complete) = checkpoints.get(number) else { return Ok(None) };
        let Pieces { hashes, offsets } = &complete.pieces;
        let Some((hash, &offset)) = hashes.get(index).zip(offsets.get(index)) else {
            return Ok(None);
        };
        let opened = disk.open(&file_name(COMPLETE, number));
        let error = match opened.and_then(|file| read_piece(&*file, offset, hash)) {
            Ok(piece) => return Ok(Some(piece)),
            Err(error) => error,
        };
        let partials = checkpoints.partial.lock();
        if !checkpoints.get(number).is_some_and(|now| Arc::ptr_eq(&now, &complete)) {
            return Ok(None);
        }
        if !is_damage(&error) {
            checkpoints.unread.lock().insert(number, index);
        } else if !partials.contains_key(&number) {
            checkpoints.set_aside(disk, number);
        }
        checkpoints.complete.lock().remove(&number);
        let text = format!("piece {index} of checkpoint {number} cannot be used: {error}");
        Err(io::Error::new(error.kind(), text))
    }

    /// For a complete one that is damaged, or does not restore.
    pub fn set_checkpoint_aside(&self, number: u64) -> io::Result<()> {
        let _changing = self.shared.checkpoints.partial.lock();
        self.shared.checkpoints.forget(number);
        self.put_aside(&file_name(COMPLETE, number))
    }

    /// Complete or not.
    pub fn drop_checkpoint(&self, number: u64) -> io::Result<()> {
        self.trash_checkpoint(number)?;
        self.ask_for_upkeep();
        self.shared.disk.sync_directory()
    }

    /// Likewise, and durable once the folder is synced.
    pub(crate) fn drop_checkpoints_after(&self, last: u64) -> io::Result<()> {
        let names = self.shared.disk.list()?;
        let mut later =
            numbers(COMPLETE, &names).chain(numbers(PARTIAL, &names)).filter(|it| *it > last);
        later.try_for_each(|number| self.trash_checkpoint(number))
    }

    fn trash_checkpoint(&self, number: u64) -> io::Result<()> {
        let mut partials = self.shared.checkpoints.partial.lock();
        partials.remove(&number);
        self.shared.checkpoints.forget(number);
        files::trash(&*self.shared.disk, &file_name(COMPLETE, number))?;
        files::trash(&*self.shared.disk, &file_name(PARTIAL, number))
    }

    /// Keeps the certified one, all newer, and the newest older one that the log still follows on
    /// from: that is the way back if the certified one rots. So do those that a settlement may need.
    pub(crate) fn prune_checkpoints(&self, certified: u64) -> io::Result<()> {
        let first_round = self.rounds().start;
        let complete = self.checkpoints().into_iter().map(|checkpoint| checkpoint.number);
        let fallback = complete.filter(|&it| it < certified && it + 1 >= first_round).max();
        // A member that is catching up may be writing one that is already out of date.
        let in_hand = self.shared.checkpoints.partial.lock().keys().next_back().copied();
        let names = self.shared.disk.list()?;
        let mut kept = self.pinned_checkpoints(numbers(COMPLETE, &names));
        kept.extend(fallback.into_iter().chain(in_hand));
        let is_outdated = |number: &u64| *number < certified && !kept.contains(number);
        if let Some(number) = numbers(COMPLETE, &names).find(is_outdated)
            && !names.iter().any(|name| name == REUSABLE)
        {
            let _changing = self.shared.checkpoints.partial.lock();
            self.shared.checkpoints.forget(number);
            files::ignore_missing(self.shared.disk.rename(&file_name(COMPLETE, number), REUSABLE))?;
        }
        numbers(COMPLETE, &names)
            .chain(numbers(PARTIAL, &names))
            .filter(is_outdated)
            .try_for_each(|number| self.trash_checkpoint(number))
    }
}

fn reuse_or_create(disk: &dyn Disk, name: &str) -> io::Result<Arc<dyn DiskFile>> {
    if disk.rename(REUSABLE, name).is_err() {
        return disk.create(name);
    }
    // Or a crash could leave the overwritten file under the name that it had when complete.
    disk.sync_directory()?;
    files::open_to_overwrite(disk, name)
}

fn not_begun(number: u64) -> io::Error {
    misuse(format!("checkpoint {number} is not being written"))
}
