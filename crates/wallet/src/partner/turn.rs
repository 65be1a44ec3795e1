//! When a standby takes over.

use std::time::Duration;

use headwater_http::retry::jittered;
use tokio::time::Instant;

pub const PATIENCE: Duration = Duration::from_secs(3);

/// What a standby has just seen of its partner.
#[derive(Clone, Copy, PartialEq)]
pub enum Partner {
    Paying,
    /// It stands by too, could take over, and has the lower `instance`.
    GoesFirst,
    NotPaying,
}

pub struct Turn {
    due: Instant,
    last_seen: Partner,
}

impl Turn {
    pub fn new() -> Self {
        let due = Instant::now() + jittered(PATIENCE);
        Self { due, last_seen: Partner::NotPaying }
    }

    /// For as long as this wallet pays, or could not.
    pub fn put_off(&mut self) {
        *self = Self::new();
    }

    /// If so, the caller takes over.
    pub fn has_come(&mut self, partner: Partner) -> bool {
        let is_news = std::mem::replace(&mut self.last_seen, partner) != partner;
        match partner {
            Partner::Paying => *self = Self::new(),
            // Only once, as something may keep the partner from ever taking over.
            Partner::GoesFirst if is_news => self.due = Instant::now() + 2 * PATIENCE,
            _ => return Instant::now() >= self.due,
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::partner::INTERVAL;

    /// Whether each of two takes over, when the first is ready `ticks` looks before or after the other.
    async fn start(ticks: i32) -> [bool; 2] {
        let (mut turns, mut pays) = ([Turn::new(), Turn::new()], [false; 2]);
        for tick in 0..100 {
            let (is_ready, paid) = ([tick >= -ticks, tick >= ticks], pays);
            for own in [0, 1] {
                let partner = match () {
                    _ if paid[1 - own] => Partner::Paying,
                    _ if own == 1 && is_ready[0] => Partner::GoesFirst,
                    _ => Partner::NotPaying,
                };
                match is_ready[own] && !paid[own] {
                    true => pays[own] = turns[own].has_come(partner),
                    false => turns[own].put_off(),
                }
            }
            sleep(INTERVAL).await;
        }
        pays
    }

    #[tokio::test(start_paused = true)]
    async fn of_two_that_start_together_only_one_takes_over() {
        for ticks in (-20..=20).cycle().take(2000) {
            let [first, second] = start(ticks).await;
            assert_ne!(first, second, "{ticks} looks apart");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_partner_that_goes_first_is_not_waited_for_for_ever() {
        let mut turn = Turn::new();
        assert!(!turn.has_come(Partner::GoesFirst));
        sleep(2 * PATIENCE).await;
        assert!(turn.has_come(Partner::GoesFirst));
    }
}
