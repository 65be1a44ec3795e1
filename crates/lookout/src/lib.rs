//! What to believe of the main ledger's endpoints, with no I/O and no clock.
//!
//! Nodes, watchtowers and commands all judge replies with a [`Lookout`]. An endpoint may be down,
//! stuck, behind or serving another ledger. None of that proves anything, so it is waited out.

mod lookout;
mod stamp;
#[cfg(test)]
mod tests;

pub use lookout::{LEASE_BLOCKS, Lapse, Lookout, Renewal, Sighting};
pub use stamp::{Stamp, Unusable};

#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub struct Now {
    /// From a clock that never goes back, and runs through suspends.
    pub mono_us: u64,
    pub wall_ms: u64,
}
