//! A map that runs on several threads, and gives its results in order.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::{Arc, mpsc};
use std::thread;

use parking_lot::Mutex;

/// Past this, a load waits for the disk, for memory, or for the one thread that runs rounds.
const MOST_THREADS: usize = 8;
/// For each thread, so that none is idle while the oldest item is waited for.
const ITEMS_AHEAD: usize = 3;

/// How many threads should share work for which the whole head waits. Unless it `is_long`, starting
/// any would cost more than it gains.
pub fn threads_for(is_long: bool) -> usize {
    let cores = || thread::available_parallelism().map_or(1, NonZero::get);
    if is_long { cores().min(MOST_THREADS) } else { 0 }
}

enum Progress<T, U> {
    Waiting(T),
    Done(U),
}

impl<T, U> Progress<T, U> {
    fn finish(self, work: impl Fn(T) -> U) -> U {
        match self {
            Self::Waiting(item) => work(item),
            Self::Done(result) => result,
        }
    }
}

/// Gives `use_all` the result of `work` for each item. Up to so many other `threads` work ahead.
/// The caller's own does each item that none has begun, so it never waits for one that cannot start.
pub fn map_in_order<T: Send, U: Send, R>(
    threads: usize,
    items: impl Iterator<Item = T>,
    work: impl Fn(T) -> U + Sync,
    use_all: impl FnOnce(&mut dyn Iterator<Item = U>) -> R,
) -> R {
    if threads == 0 {
        return use_all(&mut items.map(work));
    }
    let (offer, offered) = mpsc::channel::<Arc<Mutex<Option<Progress<T, U>>>>>();
    let offered = Mutex::new(offered);
    let take_offer = || offered.lock().recv().ok();
    let help = || {
        while let Some(shared) = take_offer() {
            // If it is locked, the caller is taking it.
            let Some(mut progress) = shared.try_lock() else { continue };
            *progress = progress.take().map(|it| Progress::Done(it.finish(&work)));
        }
    };
    thread::scope(|scope| {
        let (offer, mut items, mut ahead) = (offer, items.fuse(), VecDeque::new());
        let mut unstarted = 0..threads;
        use_all(&mut std::iter::from_fn(|| {
            for item in items.by_ref().take(threads * ITEMS_AHEAD - ahead.len()) {
                let shared = Arc::new(Mutex::new(Some(Progress::Waiting(item))));
                ahead.push_back(shared.clone());
                let _ = offer.send(shared);
                if unstarted.next().is_some() {
                    let _ = thread::Builder::new().name("load".into()).spawn_scoped(scope, help);
                }
            }
            let progress = ahead.pop_front()?.lock().take();
            Some(progress.expect("only the caller takes it for good").finish(&work))
        }))
    })
}

/// [`map_in_order`], for all the results at once.
pub fn map_all<T: Send, U: Send>(
    threads: usize,
    items: impl Iterator<Item = T>,
    work: impl Fn(T) -> U + Sync,
) -> Vec<U> {
    map_in_order(threads, items, work, |all| all.collect())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[test]
    fn each_item_is_done_once_and_comes_in_order() {
        for threads in [0, 1, 5] {
            let calls = AtomicUsize::new(0);
            let work = |item: usize| {
                calls.fetch_add(1, Relaxed);
                (0..item % 3).for_each(|_| thread::yield_now());
                2 * item
            };
            assert_eq!(map_all(threads, 0..500, work), Vec::from_iter((0..1000).step_by(2)));
            assert_eq!(calls.into_inner(), 500);
        }
    }

    #[test]
    fn a_caller_that_stops_early_leaves_the_rest_undone() {
        let calls = AtomicUsize::new(0);
        let work = |item: u64| (calls.fetch_add(1, Relaxed), item).1;
        assert_eq!(map_in_order(2, 0.., work, |all| all.nth(3)), Some(3));
        assert!(calls.into_inner() <= 4 + 2 * ITEMS_AHEAD);
    }
}
