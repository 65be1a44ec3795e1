//! Counts the blocks until a stall makes this member close the head.

use super::view::LedgerView;

pub(crate) struct Countdown {
    limit_blocks: u64,
    /// The time and tip at which work that still waits was first noticed.
    noticed: Option<(u64, u64)>,
    postponed_to: u64,
}

impl Countdown {
    pub fn new(limit_blocks: u64) -> Self {
        Self { limit_blocks, noticed: None, postponed_to: 0 }
    }

    pub fn postpone(&mut self, blocks: u64, ledger: &LedgerView) {
        self.postponed_to = ledger.tip().saturating_add(blocks);
    }

    pub fn restart(&mut self) {
        self.noticed = None;
    }

    pub fn on_view(&mut self, oldest_work_us: Option<u64>, ledger: &LedgerView, now_us: u64) {
        self.noticed = oldest_work_us.map(|oldest_us| {
            let standing = self.noticed.filter(|&(noticed_us, _)| oldest_us <= noticed_us);
            standing.unwrap_or((now_us, ledger.tip()))
        });
    }

    /// For a stall that has lasted `stall_us`.
    pub fn blocks_left(&self, stall_us: u64, ledger: &LedgerView) -> Option<u64> {
        let (_, since) = self.noticed?;
        let closes_at = (since + self.limit_blocks).max(self.postponed_to);
        // A burst of blocks is not a stall, so half as many block times must have passed too.
        let by_clock = (self.limit_blocks / 2).saturating_sub(stall_us / ledger.block_us()?.max(1));
        Some(closes_at.saturating_sub(ledger.tip()).max(by_clock))
    }
}
