//! Who may use the ledger's cores, so that no load of requests holds up a block or a dispute.

use std::num::NonZeroU32;
use std::sync::Arc;

use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Offers other than disputes that may wait to be checked: at most 64 MiB, and a second or two.
const MAX_WAITING_OFFERS: usize = 4_096;

pub(crate) struct Turns {
    /// Disputes have their own threads, and no limit but that on connections. A block cannot count
    /// a bid that was never checked as left out, so a window would run on while one was refused.
    pub dispute_threads: Arc<Semaphore>,
    pub offer_threads: Arc<Semaphore>,
    pub audit_threads: Arc<Semaphore>,
    pub admin_threads: Arc<Semaphore>,
    offers_per_s: NonZeroU32,
    offer_rate: DefaultDirectRateLimiter,
    offer_places: Arc<Semaphore>,
}

impl Turns {
    pub fn new(offers_per_s: NonZeroU32) -> Self {
        let permits = |count| Arc::new(Semaphore::new(count));
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            dispute_threads: permits(cores.div_ceil(4).min(4)),
            offer_threads: permits(cores.div_ceil(2).min(8)),
            audit_threads: permits(2),
            admin_threads: permits(1),
            offers_per_s,
            offer_rate: RateLimiter::direct(Quota::per_second(offers_per_s)),
            offer_places: permits(MAX_WAITING_OFFERS),
        }
    }

    /// A place to wait in for an offer that is no dispute, or why there is none.
    pub fn place_for_offer(&self) -> Result<OwnedSemaphorePermit, String> {
        let place = self.offer_places.clone().try_acquire_owned().map_err(|_| {
            format!("{MAX_WAITING_OFFERS} offers are waiting to be checked; offer it again shortly")
        })?;
        self.offer_rate.check().map_err(|_| {
            format!("it takes {} offers a second; offer it again shortly", self.offers_per_s)
        })?;
        Ok(place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offers_beyond_the_waiting_places_are_refused_until_one_is_done() {
        let turns = Turns::new(NonZeroU32::new(1_000_000).unwrap());
        let mut places: Vec<_> = std::iter::from_fn(|| turns.place_for_offer().ok()).collect();
        assert_eq!(places.len(), MAX_WAITING_OFFERS);
        places.pop();
        assert!(turns.place_for_offer().is_ok());
    }
}
