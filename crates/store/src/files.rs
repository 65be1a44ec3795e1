//! File names, the identity file, and background writes that keep out of the log's way.
//!
//! A file is overwritten or removed only if its content is the store's, or its name is one that no
//! person would choose.

use std::{fmt, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_files::kept_name;
use headwater_format::HeadId;

use crate::{Aligned, Disk, DiskFile, frame::checksum};

/// Goes up in each release that adds a kind of record or frame, so that older ones refuse the folder.
pub const FORMAT_VERSION: u32 = 5;
/// That of releases 0.9.0 and 0.10.0. It has no packed frames or pieces, and no fillers.
pub const PLAIN_VERSION: u32 = 4;
/// Later formats have only added to it.
const OLDEST_VERSION: u32 = 1;
pub const IDENTITY: &str = "identity";
const TRASH_PREFIX: &str = "trash-";
/// Upkeep builds each index file under this name, one at a time.
pub const SCRATCH: &str = "headwater-scratch";
/// The next segment, until it is full of zeros.
pub const SPARE: &str = "headwater-spare";
/// The most that [`write_in_steps`] leaves unsynced. The log's next sync may wait behind this much.
pub const STEP_BYTES: usize = 256 << 10;
/// The most that is freed at once.
const SHRINK_BYTES: u64 = 4 << 20;

/// Lives in the file's name, so one atomic rename voids all that a recycled file holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SegmentId {
    pub sequence: u64,
    /// Secret: never shown in a message.
    pub tag: u64,
}

impl SegmentId {
    pub fn log_name(self) -> String {
        format!("log-{:012}-{:016x}", self.sequence, self.tag)
    }

    pub fn index_name(self) -> String {
        format!("index-{:012}", self.sequence)
    }

    pub fn from_log_name(name: &str) -> Option<Self> {
        let (sequence, tag) = name.strip_prefix("log-")?.split_once('-')?;
        let id = Self { sequence: sequence.parse().ok()?, tag: u64::from_str_radix(tag, 16).ok()? };
        (id.log_name() == name && id.sequence < u64::MAX / 2).then_some(id)
    }
}

impl fmt::Display for SegmentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "log segment {}", self.sequence)
    }
}

pub fn check_owner(version: u32, owner: HeadId, head: HeadId) -> io::Result<()> {
    if !(OLDEST_VERSION..=FORMAT_VERSION).contains(&version) {
        return Err(unknown_version(version));
    }
    if owner != head {
        return Err(crate::misuse(format!(
            "the data directory belongs to head {owner}, not {head}; give each head its own"
        )));
    }
    Ok(())
}

fn unknown_version(version: u32) -> io::Error {
    let text = format!(
        "the data directory has storage format {version}, and this build reads only \
         {OLDEST_VERSION} to {FORMAT_VERSION}; run the release that wrote it, or a later one"
    );
    io::Error::new(io::ErrorKind::Unsupported, text)
}

/// Every version keeps this form: text, and then a line with its checksum.
fn with_checksum(text: &str) -> String {
    format!("{text}check {:016x}\n", checksum(0, 0, text.as_bytes()))
}

/// The folder's version, or None if the identity file cannot be used. An error if it names
/// another head, or an unknown version.
pub fn check_identity(disk: &dyn Disk, head: HeadId) -> io::Result<Option<u32>> {
    let read = disk.open(IDENTITY).and_then(|file| file.read_vec(0, file.size()?.min(4096) as _));
    // Each segment names its head and version too, so this file is not worth waiting for.
    let Ok(bytes) = read else { return Ok(None) };
    let whole = String::from_utf8_lossy(&bytes);
    let text = whole.rfind("check ").map_or("", |end| &whole[..end]);
    let field = |name| text.lines().find_map(|line| line.strip_prefix(name));
    let version = field("headwater storage format ").and_then(|version| version.parse().ok());
    let Some(version) = version.filter(|_| with_checksum(text) == whole) else { return Ok(None) };
    let owner = field("head ").and_then(|owner| owner.parse().ok());
    check_owner(version, owner.unwrap_or_default(), head).map(|()| Some(version))
}

pub fn write_identity(disk: &dyn Disk, head: HeadId, version: u32) -> io::Result<()> {
    let text = with_checksum(&format!("headwater storage format {version}\nhead {head}\n"));
    write_in_steps(&*create_keeping_old(disk, IDENTITY)?, 0, text.as_bytes())
}

/// For a plain name whose file was not understood. Damage and a user's file look the same.
pub fn create_keeping_old(disk: &dyn Disk, name: &str) -> io::Result<Arc<dyn DiskFile>> {
    let names = disk.list()?;
    if names.iter().any(|it| it == name) {
        disk.rename(name, &kept_name(name, |it| names.contains(it)))?;
    }
    disk.create(name)
}

/// Whether it is `prefix` and a number, padded as the store does it.
pub fn is_numbered(name: &str, prefix: &str) -> bool {
    let is_number = |it: &str| it.len() >= 12 && it.bytes().all(|it| it.is_ascii_hexdigit());
    name.strip_prefix(prefix).is_some_and(is_number)
}

pub fn write_in_steps(file: &dyn DiskFile, offset: u64, bytes: &[u8]) -> io::Result<()> {
    bytes.chunks(STEP_BYTES).zip((offset..).step_by(STEP_BYTES)).try_for_each(|(step, offset)| {
        file.write_at(offset, step)?;
        file.sync()
    })
}

/// Appends to a new file one step at a time, so the log's next write waits behind no more.
/// What was appended can be read only after [`Self::sync`].
pub struct SteppedFile {
    pub file: Arc<dyn DiskFile>,
    step_bytes: usize,
    /// Where the step begins that is being filled.
    offset: u64,
    step: Vec<u8>,
    is_direct: bool,
}

impl SteppedFile {
    /// A step is a number of whole blocks.
    pub fn new(file: Arc<dyn DiskFile>, step_bytes: usize) -> Self {
        Self { file, step_bytes, offset: 0, step: Vec::new(), is_direct: false }
    }

    /// For a file that is not read soon, unlike an index. Its steps pass the cache, and need no sync.
    pub fn direct(self) -> Self {
        Self { is_direct: true, ..self }
    }

    pub fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let now;
            (now, bytes) = bytes.split_at(bytes.len().min(self.step_bytes - self.step.len()));
            self.step.extend_from_slice(now);
            if self.step.len() == self.step_bytes {
                match self.is_direct {
                    true => self.file.write_blocks(self.offset, &Aligned::padded(&self.step))?,
                    false => self.sync()?,
                }
                self.offset += self.step_bytes as u64;
                self.step.clear();
            }
        }
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.file.write_at(self.offset, &self.step)?;
        self.file.sync()
    }
}

pub fn shrink_in_steps(file: &dyn DiskFile, target: u64) -> io::Result<()> {
    let mut size = file.size()?;
    while size > target {
        size = size.saturating_sub(SHRINK_BYTES).max(target);
        file.resize(size)?;
        file.sync()?;
    }
    Ok(())
}

/// The file, or an empty one in its place if it has another name too.
pub fn open_to_overwrite(disk: &dyn Disk, name: &str) -> io::Result<Arc<dyn DiskFile>> {
    if disk.is_linked(name)? { disk.create(name) } else { disk.open(name) }
}

/// Frees the name at once. [`empty_trash`] frees the space.
pub fn trash(disk: &dyn Disk, name: &str) -> io::Result<()> {
    ignore_missing(disk.rename(name, &trash_name(disk)))
}

pub fn trash_name(disk: &dyn Disk) -> String {
    format!("{TRASH_PREFIX}{:016x}", disk.secret())
}

pub fn empty_trash(disk: &dyn Disk) -> io::Result<()> {
    disk.list()?.iter().filter(|name| is_trash(name)).try_for_each(|name| {
        while !shrink_or_remove(disk, name)? {}
        Ok(())
    })
}

pub fn is_trash(name: &str) -> bool {
    is_numbered(name, TRASH_PREFIX)
}

/// Frees a little of a trashed file. True once it is gone.
pub fn shrink_or_remove(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    if disk.is_linked(name)? {
        return disk.remove(name).map(|()| true);
    }
    let file = disk.open(name)?;
    let size = file.size()?;
    if size <= SHRINK_BYTES {
        return disk.remove(name).map(|()| true);
    }
    // Or a crash could leave a cut file under its old name.
    disk.sync_directory()?;
    shrink_in_steps(&*file, size - SHRINK_BYTES).map(|()| false)
}

pub fn ignore_missing(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}
