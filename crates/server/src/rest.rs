//! Bounds the processor time that one token's refusals take from an overloaded member.
//!
//! Clients come back within a second, so refusals would otherwise grow with their backlog, without
//! end. A socket that rests leaves that backlog with its client.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use tokio::time::Instant;

/// For each of the node's cores. Refusing then takes about a thirtieth of them.
const REFUSAL_GAP: Duration = Duration::from_micros(10);
/// After a calm, the refusals of this long cost no rest.
const SAVED_UP: Duration = Duration::from_millis(50);
/// Shorter than an overloaded member's queue, which so never runs dry.
const LONGEST: Duration = Duration::from_millis(200);

/// Has the time by which all refusals so far are paid for.
#[derive(Default)]
pub struct Rest(Mutex<Option<Instant>>);

impl Rest {
    /// Until when a socket that has just had so many refusals is not read.
    pub fn after(&self, refusals: usize, cores: usize, now: Instant) -> Option<Instant> {
        let mut paid_at = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let earliest = now.checked_sub(SAVED_UP).unwrap_or(now);
        let start = paid_at.map_or(earliest, |it| it.max(earliest));
        let end = start + REFUSAL_GAP * refusals as u32 / cores.max(1) as u32;
        Some(*paid_at.insert(end.min(now + LONGEST))).filter(|it| *it > now)
    }
}

#[test]
fn a_flood_is_refused_at_a_rate_that_follows_the_cores_and_a_burst_at_once() {
    for cores in [1, 8] {
        let (rest, start) = (Rest::default(), Instant::now() + SAVED_UP);
        assert_eq!(rest.after(4096, cores, start), None);
        let end = (0..1000).fold(start, |now, _| rest.after(400, cores, now).unwrap_or(now));
        assert_eq!(end + SAVED_UP - start, REFUSAL_GAP * 404_096 / cores as u32);
        assert_eq!(rest.after(1 << 20, cores, end), Some(end + LONGEST));
    }
}
