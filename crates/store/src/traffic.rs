//! What the log wrote to one segment, from which the store tells how to prepare the next.

use headwater_mutants::mutant;

/// With appends this large, filling a file with zeros first costs more than it saves.
const LARGE_WRITE_BYTES: u32 = 128 << 10;
/// A log that grows this fast reuses its files within minutes. Zeros would double its writes until then.
const QUICK_BYTES_PER_MS: u64 = 2 << 10;

#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub bytes: u32,
    pub writes: u32,
    /// By the head's clock. Zero if that is not known.
    pub ms: u64,
}

impl Traffic {
    /// On average.
    pub fn write_bytes(self) -> u32 {
        self.bytes / self.writes.max(1)
    }

    pub fn is_heavy(self) -> bool {
        self.write_bytes() >= LARGE_WRITE_BYTES
    }

    pub fn is_quick(self) -> bool {
        let bytes_per_ms = u64::from(self.bytes).checked_div(self.ms);
        bytes_per_ms.is_some_and(|it| it >= QUICK_BYTES_PER_MS) && !mutant("zero-a-quick-log")
    }
}
