//! What to believe of the main ledger's endpoints, with no I/O and no clock.
//!
//! Nodes, watchtowers and commands all judge replies with a [`Lookout`]. An endpoint may be down,
//! stuck, behind or serving another ledger. None of that proves anything, so it is waited out.

mod lookout;
mod roster;
mod stamp;
#[cfg(test)]
mod tests;

pub use lookout::{LEASE_BLOCKS, Lapse, Lookout, Renewal, Sighting, probe_interval_ms};
pub use roster::{FOLLOWED_ADDRESSES, Roster};
pub use stamp::{Stamp, Unusable};

#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub struct Now {
    /// From a clock that never goes back, and runs through suspends.
    pub mono_us: u64,
    pub wall_ms: u64,
}

impl Now {
    /// The boot clock stands still while a virtual machine is paused, and the wall clock can be set
    /// back. So the one that has run further counts.
    pub fn ms_since(self, then: Self) -> u64 {
        let by_boot_clock = self.mono_us.saturating_sub(then.mono_us) / 1000;
        if headwater_mutants::mutant("lease-by-boot-clock") {
            return by_boot_clock;
        }
        by_boot_clock.max(self.wall_ms.saturating_sub(then.wall_ms))
    }

    fn earlier_by(self, ms: u64) -> Self {
        let mono_us = self.mono_us.saturating_sub(ms.saturating_mul(1000));
        Self { mono_us, wall_ms: self.wall_ms.saturating_sub(ms) }
    }
}
