//! File names, the identity file, and background writes that keep out of the log's way.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::HeadId;

use crate::{Disk, DiskFile, frame::checksum};

pub const FORMAT_VERSION: u32 = 1;
const IDENTITY: &str = "identity";
const TRASH_PREFIX: &str = "trash-";
/// Upkeep builds each index file under this name, one at a time.
pub const SCRATCH: &str = "scratch";
/// The next segment, until it is full of zeros.
pub const SPARE: &str = "spare";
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
    if version != FORMAT_VERSION {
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
         {FORMAT_VERSION}; run the release that wrote it, or a later one"
    );
    io::Error::new(io::ErrorKind::Unsupported, text)
}

/// Every version keeps this form: text, and then a line with its checksum.
fn with_checksum(text: &str) -> String {
    format!("{text}check {:016x}\n", checksum(0, 0, text.as_bytes()))
}

/// False if the identity file is missing or damaged. An error if it names another head or version.
pub fn check_identity(disk: &dyn Disk, head: HeadId) -> io::Result<bool> {
    let read = disk.open(IDENTITY).and_then(|file| file.read_vec(0, file.size()?.min(4096) as _));
    let bytes = match read {
        Err(error) if crate::is_damage(&error) => return Ok(false),
        other => other?,
    };
    let whole = String::from_utf8_lossy(&bytes);
    let text = whole.rfind("check ").map_or("", |end| &whole[..end]);
    let field = |name| text.lines().find_map(|line| line.strip_prefix(name));
    let version = field("headwater storage format ").and_then(|version| version.parse().ok());
    let Some(version) = version.filter(|_| with_checksum(text) == whole) else { return Ok(false) };
    let owner = field("head ").and_then(|owner| owner.parse().ok());
    check_owner(version, owner.unwrap_or_default(), head).map(|()| true)
}

pub fn write_identity(disk: &dyn Disk, head: HeadId) -> io::Result<()> {
    let text = with_checksum(&format!("headwater storage format {FORMAT_VERSION}\nhead {head}\n"));
    write_in_steps(&*disk.create(IDENTITY)?, 0, text.as_bytes())
}

pub fn write_in_steps(file: &dyn DiskFile, offset: u64, bytes: &[u8]) -> io::Result<()> {
    bytes.chunks(STEP_BYTES).zip((offset..).step_by(STEP_BYTES)).try_for_each(|(step, offset)| {
        file.write_at(offset, step)?;
        file.sync()
    })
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

/// Frees the name at once. [`empty_trash`] frees the space.
pub fn trash(disk: &dyn Disk, name: &str) -> io::Result<()> {
    ignore_missing(disk.rename(name, &format!("{TRASH_PREFIX}{:016x}", disk.secret())))
}

pub fn empty_trash(disk: &dyn Disk) -> io::Result<()> {
    for name in disk.list()?.iter().filter(|name| name.starts_with(TRASH_PREFIX)) {
        let file = disk.open(name)?;
        if file.size()? > SHRINK_BYTES {
            // Or a crash could leave a cut file under its old name.
            disk.sync_directory()?;
            shrink_in_steps(&*file, SHRINK_BYTES)?;
        }
        disk.remove(name)?;
    }
    Ok(())
}

pub fn ignore_missing(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}
