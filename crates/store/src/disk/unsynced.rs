//! Changes to a file that are not yet on its medium, as a page cache would hold them.

use std::io;

#[derive(Clone)]
pub(super) enum Change {
    Write { offset: u64, bytes: Vec<u8> },
    Resize(u64),
}

#[derive(Clone, Default)]
pub(super) struct Unsynced(pub Vec<Change>);

impl Unsynced {
    pub fn size(&self, synced_size: u64) -> u64 {
        self.0.iter().fold(synced_size, |size, change| match change {
            Change::Write { offset, bytes } => size.max(offset + bytes.len() as u64),
            Change::Resize(size) => *size,
        })
    }

    /// Reads what `read_synced` gives, with the changes laid over it.
    pub fn read_at(
        &self,
        start: u64,
        buffer: &mut [u8],
        synced_size: u64,
        read_synced: impl FnOnce(&mut [u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let end = start.saturating_add(buffer.len() as u64);
        if end > self.size(synced_size) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let place = |offset: u64| (offset.clamp(start, end) - start) as usize;
        let (synced, beyond) = buffer.split_at_mut(place(synced_size));
        beyond.fill(0);
        if !synced.is_empty() {
            read_synced(synced)?;
        }
        for change in &self.0 {
            match change {
                Change::Resize(size) => buffer[place(*size)..].fill(0),
                Change::Write { offset, bytes } => {
                    let target = &mut buffer[place(*offset)..place(offset + bytes.len() as u64)];
                    let skipped = bytes.len().min(start.saturating_sub(*offset) as usize);
                    target.copy_from_slice(&bytes[skipped..][..target.len()]);
                }
            }
        }
        Ok(())
    }
}
