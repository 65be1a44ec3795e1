//! What a leader has sent to one follower, and not yet seen acknowledged.

use std::collections::VecDeque;

pub(super) const MAX_UNACKNOWLEDGED_ENTRIES: usize = 4_096;
const MAX_UNACKNOWLEDGED_BYTES: usize = 64 << 20;

#[derive(Debug, Default)]
pub(super) struct Stream {
    /// Each entry's index and size.
    sent: VecDeque<(u64, usize)>,
    bytes: usize,
}

impl Stream {
    pub fn on_sent(&mut self, index: u64, bytes: usize) {
        self.sent.push_back((index, bytes));
        self.bytes += bytes;
    }

    pub fn on_acknowledged(&mut self, through: u64) {
        while let Some((_, bytes)) = self.sent.pop_front_if(|(index, _)| *index <= through) {
            self.bytes -= bytes;
        }
    }

    /// Such a follower would fill its own memory or the leader's, and must catch up instead.
    pub fn is_overrun(&self) -> bool {
        // One full round with its debits can be longer than the limit by itself.
        let longest = || self.sent.iter().map(|it| it.1).max().unwrap_or(0);
        self.sent.len() >= MAX_UNACKNOWLEDGED_ENTRIES
            || (self.bytes > MAX_UNACKNOWLEDGED_BYTES
                && self.bytes - longest() > MAX_UNACKNOWLEDGED_BYTES)
    }
}

#[test]
fn no_one_entry_overruns_a_follower() {
    let mut stream = Stream::default();
    let overruns =
        [100, headwater_head::MAX_MESSAGE_BYTES, 100, MAX_UNACKNOWLEDGED_BYTES].map(|bytes| {
            stream.on_sent(1, bytes);
            stream.is_overrun()
        });
    assert_eq!(overruns, [false, false, false, true]);
}
