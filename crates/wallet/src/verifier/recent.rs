//! The rounds that have passed their checks, and were last used. Answers and all accounts' feeds share them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, Weak};

use headwater_inquiry::Round;
use tokio::sync::{OwnedRwLockWriteGuard, RwLock};

/// Some 30 MB, and over a second of a wallet at its fastest.
const MAX_SIZE: usize = 250_000;
/// A reader takes no more than these, so that it does not count as using all.
const MOST_AT_ONCE: usize = 256;

fn size_of(round: &Round) -> usize {
    let bodies = round.applied.transfers.iter().map(|it| &it.transfer.body);
    4 + bodies.map(|body| 2 + body.inputs.len() + body.outputs.len()).sum::<usize>()
}

#[derive(Default)]
pub struct Recent(Mutex<Kept>);

/// The last round that is being fetched, and a lock that is held until then.
type Fetch = (u64, Weak<RwLock<()>>);

#[derive(Default)]
struct Kept {
    /// Each with the count of uses at its last.
    rounds: BTreeMap<u64, (Arc<Round>, u64)>,
    by_use: BTreeMap<u64, u64>,
    uses: u64,
    size: usize,
    /// By member's URL and first round.
    fetches: BTreeMap<(String, u64), Fetch>,
}

impl Kept {
    fn take_up(&mut self, number: u64) -> Option<Arc<Round>> {
        let (round, used) = self.rounds.get_mut(&number)?;
        self.uses += 1;
        self.by_use.remove(&std::mem::replace(used, self.uses));
        self.by_use.insert(self.uses, number);
        Some(round.clone())
    }
}

impl Recent {
    /// From the first of `wanted`, up to one that is not here.
    pub fn run(&self, wanted: RangeInclusive<u64>) -> Vec<Arc<Round>> {
        let mut kept = self.0.lock().expect("nothing panics under the lock");
        wanted.take(MOST_AT_ONCE).map_while(|number| kept.take_up(number)).collect()
    }

    /// Waits for a fetch from that member which may bring the first of `wanted`. Others then wait for
    /// the caller, until it drops what this returns.
    pub async fn turn_to_fetch(
        &self,
        member: String,
        wanted: &RangeInclusive<u64>,
    ) -> OwnedRwLockWriteGuard<()> {
        let (first, own) = (*wanted.start(), Arc::new(RwLock::new(())));
        let turn = own.clone().write_owned().await;
        let earlier = {
            let mut kept = self.0.lock().expect("nothing panics under the lock");
            kept.fetches.retain(|_, fetch| fetch.1.strong_count() > 0);
            let mut near = kept.fetches.range((member.clone(), 0)..=(member.clone(), first));
            let earlier =
                near.rfind(|(_, fetch)| fetch.0 >= first).and_then(|(_, fetch)| fetch.1.upgrade());
            kept.fetches.insert((member, first), (*wanted.end(), Arc::downgrade(&own)));
            earlier
        };
        if let Some(earlier) = earlier {
            drop(earlier.read().await);
        }
        turn
    }

    pub fn keep(&self, rounds: &[Arc<Round>]) {
        let mut kept = self.0.lock().expect("nothing panics under the lock");
        for round in rounds {
            let number = round.applied.header.number;
            if let Entry::Vacant(place) = kept.rounds.entry(number) {
                place.insert((round.clone(), 0));
                kept.size += size_of(round);
            }
            kept.take_up(number);
        }
        while kept.size > MAX_SIZE
            && let Some((_, number)) = kept.by_use.pop_first()
            && let Some((oldest, _)) = kept.rounds.remove(&number)
        {
            kept.size -= size_of(&oldest);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_reader_waits_only_for_a_fetch_of_its_own_round_at_its_own_member() {
        let recent = Recent::default();
        let _fetching = recent.turn_to_fetch("a".into(), &(10..=20)).await;
        let waits = |(member, first): (&str, u64)| {
            recent.turn_to_fetch(member.into(), &(first..=first)).now_or_never().is_none()
        };
        assert_eq!([("a", 15), ("a", 21), ("b", 15)].map(waits), [true, false, false]);
    }
}
