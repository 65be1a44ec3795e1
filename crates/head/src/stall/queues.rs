//! How long a peer's messages wait on their way here, without comparing clocks. A round trip would
//! not do, as it cannot tell whose link is full. Nothing here affects safety.

use crate::timing::HEARING_US;

/// Two clocks drift apart by less than one part in this many.
const DRIFT: u64 = 4_096;

#[derive(Default, Clone)]
pub(super) struct Queue {
    /// The least that this clock has been ahead of a ping's, and as of when.
    least: Option<(i128, u64)>,
    pub wait_us: u64,
}

impl Queue {
    pub fn on_ping(&mut self, sent_us: u64, now_us: u64) {
        let ahead = i128::from(now_us) - i128::from(sent_us);
        let drifted = |(least, at_us): (i128, u64)| least + i128::from((now_us - at_us) / DRIFT);
        let least = self.least.map_or(ahead, drifted).min(ahead);
        self.least = Some((least, now_us));
        self.wait_us = u32::try_from(ahead - least).unwrap_or(u32::MAX).into();
    }

    /// None once the next ping is overdue, as the traffic has then ended.
    pub fn recent_wait_us(&self, now_us: u64) -> Option<u64> {
        let (_, at_us) = self.least?;
        (now_us < at_us + self.wait_us + 2 * HEARING_US).then_some(self.wait_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_shows_and_neither_a_clocks_offset_nor_its_drift_does() {
        let mut queue = Queue::default();
        let sent_us = |second: u64| (1 << 60) + second * 999_800;
        (0..3_600).for_each(|second| queue.on_ping(sent_us(second), second * 1_000_000));
        assert_eq!(queue.wait_us, 0);
        queue.on_ping(sent_us(3_600), 3_600_050_000);
        assert!((49_900..=50_000).contains(&queue.wait_us));
    }
}
