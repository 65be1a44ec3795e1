//! What the log wrote to one segment, from which the store tells how to prepare the next.

/// With appends this large, filling a file with zeros first costs more than it saves.
const LARGE_WRITE_BYTES: u32 = 128 << 10;

#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub bytes: u32,
    pub writes: u32,
}

impl Traffic {
    /// On average.
    pub fn write_bytes(self) -> u32 {
        self.bytes / self.writes.max(1)
    }

    pub fn is_heavy(self) -> bool {
        self.write_bytes() >= LARGE_WRITE_BYTES
    }
}
