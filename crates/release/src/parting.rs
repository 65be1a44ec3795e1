//! A node's state in memory, which outlasts its program and no crash.
//!
//! The next program finds it as its standard input: [`MAGIC`], and then each piece of a checkpoint
//! after its length. It is sealed only once it is whole. A program that starts itself again leaves
//! its settings in the same way.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::AsFd;
use std::sync::Arc;

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, memfd_create};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

const MAGIC: [u8; 16] = *b"headwater-state\0";
const SETTINGS_MAGIC: [u8; 16] = *b"headwater-files\0";
const SEALS: SealFlags = SealFlags::WRITE.union(SealFlags::SHRINK).union(SealFlags::GROW);

#[derive(Debug, Clone)]
pub struct PartingState(pub(crate) Arc<File>);

impl PartingState {
    /// Fails rather than take the memory that the guard may need.
    pub fn write(
        most_bytes: u64,
        pieces: impl Iterator<Item = io::Result<Vec<u8>>>,
    ) -> io::Result<Self> {
        if spare_memory() / 2 < most_bytes {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        Self::sealed(MAGIC, pieces)
    }

    pub(crate) fn of_settings(packed: Vec<u8>) -> io::Result<Self> {
        Self::sealed(SETTINGS_MAGIC, std::iter::once(Ok(packed)))
    }

    fn sealed(
        magic: [u8; 16],
        pieces: impl Iterator<Item = io::Result<Vec<u8>>>,
    ) -> io::Result<Self> {
        let flags = MemfdFlags::ALLOW_SEALING | MemfdFlags::CLOEXEC;
        let mut file = File::from(memfd_create("headwater-state", flags)?);
        file.write_all(&magic)?;
        for piece in pieces {
            let piece = piece?;
            file.write_all(&(piece.len() as u32).to_le_bytes())?;
            file.write_all(&piece)?;
        }
        fcntl_add_seals(&file, SEALS)?;
        Ok(Self(file.into()))
    }

    /// The pieces that the program before this one has left. Only the first call finds them.
    pub fn inherited() -> Option<Pieces> {
        Self::take_input(MAGIC)
    }

    pub(crate) fn inherited_settings() -> Option<Vec<u8>> {
        Self::take_input(SETTINGS_MAGIC)?.next()?.ok()
    }

    fn take_input(magic: [u8; 16]) -> Option<Pieces> {
        let found = Pieces::open(io::stdin().as_fd().try_clone_to_owned().ok()?.into(), magic)?;
        // Or its memory would stay taken.
        nix::unistd::dup2_stdin(File::open("/dev/null").ok()?).ok()?;
        Some(found)
    }
}

/// In bytes, within the limit of this process's control group too.
fn spare_memory() -> u64 {
    let Ok(mut system) = System::new() else { return 0 };
    let own = sysinfo::Pid::from_u32(std::process::id());
    system.refresh_memory();
    let nothing = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, nothing);
    let limits = system.process(own).and_then(|it| it.cgroup_limits());
    let in_group = limits.map_or(u64::MAX, |it| it.total_memory.saturating_sub(it.rss));
    system.available_memory().min(in_group)
}

pub struct Pieces {
    /// None only while it is dropped.
    file: Option<File>,
    bytes_left: u64,
}

impl Pieces {
    fn open(mut file: File, magic: [u8; 16]) -> Option<Self> {
        fcntl_get_seals(&file).ok().filter(|seals| seals.contains(SEALS))?;
        file.rewind().ok()?;
        let bytes_left = file.metadata().ok()?.len();
        let mut this = Self { file: Some(file), bytes_left };
        this.read(magic.len()).ok().filter(|start| *start == magic)?;
        Some(this)
    }

    fn read(&mut self, length: usize) -> io::Result<Vec<u8>> {
        let left = std::mem::take(&mut self.bytes_left).checked_sub(length as u64);
        let (left, file) = left.zip(self.file.as_ref()).ok_or(io::ErrorKind::UnexpectedEof)?;
        let mut bytes = Vec::with_capacity(length);
        file.take(length as u64).read_to_end(&mut bytes)?;
        self.bytes_left = left;
        Ok(bytes)
    }
}

impl Iterator for Pieces {
    type Item = io::Result<Vec<u8>>;

    fn next(&mut self) -> Option<Self::Item> {
        let length = (self.bytes_left > 0).then(|| self.read(4))?;
        let length = length.map(|it| u32::from_le_bytes(it.try_into().expect("four were read")));
        Some(length.and_then(|length| self.read(length as usize)))
    }
}

impl Drop for Pieces {
    /// Freeing that memory takes about as long as reading it, and the head is waiting.
    fn drop(&mut self) {
        let file = self.file.take();
        let _ = std::thread::Builder::new().spawn(move || drop(file));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_state_that_was_written_whole_is_read() {
        let pieces = || [vec![1; 70_000], vec![], vec![2]].into_iter().map(Ok);
        let whole = PartingState::write(0, pieces()).unwrap();
        let read = Pieces::open(whole.0.try_clone().unwrap(), MAGIC).unwrap();
        assert!(read.map(Result::unwrap).eq(pieces().map(Result::unwrap)));

        let broken_off = pieces().chain([Err(io::ErrorKind::Interrupted.into())]);
        assert!(PartingState::write(0, broken_off).is_err());
        assert!(PartingState::write(u64::MAX, pieces()).is_err());
        let mut unsealed = File::from(memfd_create("", MemfdFlags::ALLOW_SEALING).unwrap());
        let mut original = whole.0.try_clone().unwrap();
        original.rewind().and_then(|()| io::copy(&mut original, &mut unsealed)).unwrap();
        assert!(Pieces::open(unsealed, MAGIC).is_none());
    }
}
