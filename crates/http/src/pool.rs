//! A bounded resource, shared fairly: anyone may use what is free, and once nothing is, whoever
//! holds the most gives way.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::TokenId;

const ROOM_POLL: Duration = Duration::from_millis(5);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Holder {
    Token(TokenId),
    Stranger(IpAddr),
}

/// Clones share the resource.
#[derive(Clone)]
pub struct Pool(Arc<Mutex<Holdings>>);

/// Gives its portion back when dropped.
pub struct Share {
    pool: Pool,
    holder: Holder,
    number: u64,
}

struct Holdings {
    capacity: usize,
    used: usize,
    next_number: u64,
    /// None is empty.
    by_holder: HashMap<Holder, Holding>,
}

#[derive(Default)]
struct Holding {
    total: usize,
    /// Oldest first.
    portions: BTreeMap<u64, Portion>,
    /// Those of them that nobody has [used again](Share::note_reuse).
    used_once: BTreeSet<u64>,
}

impl Holding {
    /// A stuck relay keeps its callers' abandoned tries open, and the oldest connection is then one
    /// that works. But new ones keep half of the room, or they would have no time to be used.
    fn first_to_give_way(&self) -> Option<u64> {
        let used_once =
            self.used_once.first().filter(|_| 2 * self.used_once.len() >= self.portions.len());
        used_once.or(self.portions.keys().next()).copied()
    }
}

struct Portion {
    amount: usize,
    since: Instant,
    /// Closes the connection that uses it.
    closer: CancellationToken,
}

impl Pool {
    pub fn new(capacity: usize) -> Self {
        let holdings = Holdings { capacity, used: 0, next_number: 0, by_holder: HashMap::new() };
        Self(Arc::new(Mutex::new(holdings)))
    }

    /// Closes connections of holders who would still have no less than `holder`, if that is what
    /// it takes. None if `holder` has its fair share already.
    pub(crate) fn take(
        &self,
        holder: Holder,
        amount: usize,
        closer: &CancellationToken,
    ) -> Option<Share> {
        let mut all = self.lock();
        let wanted = all.by_holder.get(&holder).map_or(0, |own| own.total) + amount;
        while all.used + amount > all.capacity {
            let (greediest, total, number, oldest) = all.greediest()?;
            if greediest == holder || total - oldest.amount < wanted {
                return None;
            }
            all.remove(greediest, number)?.closer.cancel();
        }
        let number = all.next_number;
        all.next_number += 1;
        all.used += amount;
        let own = all.by_holder.entry(holder).or_default();
        own.total += amount;
        own.used_once.insert(number);
        own.portions
            .insert(number, Portion { amount, since: Instant::now(), closer: closer.clone() });
        Some(Share { pool: self.clone(), holder, number })
    }

    /// Returns once something is free. If need be it closes an old connection of the greediest
    /// holder's, when that has had `grace` to be done.
    pub(crate) async fn make_room(&self, grace: Duration) {
        while !self.lock().make_room(grace) {
            sleep(ROOM_POLL).await;
        }
    }

    fn lock(&self) -> MutexGuard<'_, Holdings> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Holdings {
    /// Who has the most, how much, and its oldest portion. Among equals, the oldest portion decides.
    fn greediest(&self) -> Option<(Holder, usize, u64, &Portion)> {
        let oldest_of_each = self.by_holder.iter().filter_map(|(holder, holding)| {
            let (number, portion) = holding.portions.first_key_value()?;
            Some((*holder, holding.total, *number, portion))
        });
        oldest_of_each.max_by_key(|&(_, total, number, _)| (total, std::cmp::Reverse(number)))
    }

    fn make_room(&mut self, grace: Duration) -> bool {
        if self.used >= self.capacity
            && let Some((holder, ..)) = self.greediest()
            && let Some(number) = self.by_holder[&holder].first_to_give_way()
            && self.by_holder[&holder].portions[&number].since.elapsed() >= grace
            && let Some(portion) = self.remove(holder, number)
        {
            portion.closer.cancel();
        }
        self.used < self.capacity
    }

    fn remove(&mut self, holder: Holder, number: u64) -> Option<Portion> {
        let holding = self.by_holder.get_mut(&holder)?;
        let portion = holding.portions.remove(&number)?;
        holding.used_once.remove(&number);
        holding.total -= portion.amount;
        self.used -= portion.amount;
        if holding.portions.is_empty() {
            self.by_holder.remove(&holder);
        }
        Some(portion)
    }
}

impl Share {
    pub(crate) fn holder(&self) -> Holder {
        self.holder
    }

    /// Its connection has brought a second request, so its caller hears the answers.
    pub(crate) fn note_reuse(&self) {
        if let Some(holding) = self.pool.lock().by_holder.get_mut(&self.holder) {
            holding.used_once.remove(&self.number);
        }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.pool.lock().remove(self.holder, self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holder(number: u8) -> Holder {
        Holder::Stranger([127, 0, 0, number].into())
    }

    /// Takes shares of 1 until it is refused.
    fn grab(pool: &Pool, holder: Holder) -> Vec<(Share, CancellationToken)> {
        let take = || {
            let closer = CancellationToken::new();
            pool.take(holder, 1, &closer).map(|share| (share, closer))
        };
        std::iter::from_fn(take).collect()
    }

    fn kept(shares: &[(Share, CancellationToken)]) -> usize {
        shares.iter().filter(|(_, closer)| !closer.is_cancelled()).count()
    }

    #[test]
    fn one_holder_may_have_everything_until_others_come() {
        let pool = Pool::new(12);
        let first = grab(&pool, holder(1));
        assert_eq!(kept(&first), 12);
        let (second, third) = (grab(&pool, holder(2)), grab(&pool, holder(3)));
        assert_eq!([kept(&first), kept(&second), kept(&third)], [4, 4, 4]);
        assert!(grab(&pool, holder(1)).is_empty());
        drop((first, second, third));
        assert_eq!(kept(&grab(&pool, holder(1))), 12);
    }

    #[tokio::test]
    async fn connections_that_are_used_again_leave_new_ones_half_of_the_room() {
        let pool = Pool::new(5);
        let all = grab(&pool, holder(1));
        all[..3].iter().for_each(|(share, _)| share.note_reuse());
        pool.make_room(Duration::ZERO).await;
        assert!(all[0].1.is_cancelled() && kept(&all) == 4);
    }

    #[tokio::test]
    async fn room_is_made_at_the_cost_of_the_greediest() {
        let pool = Pool::new(4);
        let modest = CancellationToken::new();
        let _share = pool.take(holder(1), 1, &modest);
        let greedy = grab(&pool, holder(2));
        assert!(!pool.lock().make_room(Duration::MAX));
        pool.make_room(Duration::ZERO).await;
        assert!(greedy[0].1.is_cancelled() && kept(&greedy) == 2 && !modest.is_cancelled());
    }
}
