//! Readers of feeds who have caught up wait here. One task looks at each new round for all of them,
//! and wakes only those whom it concerns.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use headwater_store::{Database, Topic};
use headwater_threads::blocking;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::sleep;

/// A busy head's snapshots are looked at in batches, not one by one.
const PAUSE: Duration = Duration::from_millis(5);
/// A reader who is further behind does better with the index.
const MOST_ROUNDS: u64 = 128;

struct Subscriber {
    /// With none, every round concerns it.
    topics: Vec<Topic>,
    /// It has nothing to read before this snapshot.
    next: Arc<AtomicU64>,
    /// Dropping this wakes it.
    wake: oneshot::Sender<()>,
}

pub struct Subscriptions(mpsc::UnboundedSender<Subscriber>);

impl Subscriptions {
    pub fn start(db: Database, saved: watch::Receiver<u64>) -> Self {
        let (joining, joined) = mpsc::unbounded_channel();
        tokio::spawn(serve(db, saved, joined));
        Self(joining)
    }

    /// Waits until a saved snapshot from `next` on may have one of `topics`, or `patience` ends.
    /// Returns the snapshot to read on from.
    pub async fn wait(&self, topics: Vec<Topic>, next: u64, patience: impl Future) -> u64 {
        let (next, (wake, woken)) = (Arc::new(AtomicU64::new(next)), oneshot::channel());
        let subscriber = Subscriber { topics, next: next.clone(), wake };
        let is_served = self.0.send(subscriber).is_ok();
        tokio::select! { _ = woken, if is_served => {}, _ = patience => {} }
        next.load(Relaxed)
    }
}

async fn serve(
    db: Database,
    mut saved: watch::Receiver<u64>,
    mut joined: mpsc::UnboundedReceiver<Subscriber>,
) -> Option<()> {
    let mut waiting = Vec::<Subscriber>::new();
    loop {
        waiting.extend(std::iter::from_fn(|| joined.try_recv().ok()));
        let last = *saved.borrow_and_update();
        let is_near = |it: &Subscriber| last.saturating_sub(it.next.load(Relaxed)) < MOST_ROUNDS;
        waiting.retain(|it| !it.wake.is_closed() && is_near(it));
        let first = waiting.iter().map(|it| it.next.load(Relaxed)).min();
        let Some(first) = first.filter(|first| *first <= last) else {
            tokio::select! {
                subscriber = joined.recv() => waiting.push(subscriber?),
                changed = saved.changed(), if !waiting.is_empty() => changed.ok()?,
            }
            continue;
        };
        let db = db.clone();
        let named = blocking(move || last_named(&db, first..=last)).await;
        waiting.retain(|Subscriber { topics, next, .. }| {
            let from = next.load(Relaxed);
            let is_quiet = |topic| named.as_ref().is_some_and(|it| it.get(topic) < Some(&from));
            let stays = from > last || (!topics.is_empty() && topics.iter().all(is_quiet));
            if stays {
                next.fetch_max(last + 1, Relaxed);
            }
            stays
        });
        sleep(PAUSE).await;
    }
}

/// The last of these rounds that has each topic. None if one cannot be read.
fn last_named(db: &Database, rounds: RangeInclusive<u64>) -> Option<HashMap<Topic, u64>> {
    let mut named = HashMap::new();
    for number in rounds {
        named.extend(db.topics_in(number)?.map(|topic| (topic, number)));
    }
    Some(named)
}
