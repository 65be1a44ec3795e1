//! Two threads that write what the engine has done, so that it never waits for the disk.
//!
//! They work side by side. A transfer waits only for its order, and a word about the book only for the
//! cache. Any other word to a caller waits for both, and a listing for neither.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender};

use anyhow::Result;
use headwater_book::{Effects, Question, Task};
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedSender;

use super::waiting::Decisions;
use super::{Keeper, Outlets, report};
use crate::Time;
use crate::journal::{Seal, Store};
use crate::waits::Waits;

/// Tells a caller something.
pub type Word = Box<dyn FnOnce() + Send>;

/// All that one poll of the engine has left to do.
#[derive(Default)]
pub struct Batch {
    pub cache: CacheState,
    pub decided: Decisions,
    /// These tell of no pending order.
    pub of_book: Vec<Word>,
    pub orders: ForOrders,
    /// It visits both writers, so that the engine learns if one has failed.
    pub is_tick: bool,
}

/// The store's count of writes, and [`headwater_book::Engine::whole_sum`] after those.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct CacheState {
    pub writes: u64,
    pub sum: Option<u128>,
}

pub struct ForCache {
    state: CacheState,
    decided: Decisions,
    ended_arrivals_ms: Vec<u64>,
    of_book: Vec<Word>,
    words: Vec<Word>,
}

#[derive(Default)]
pub struct ForOrders {
    /// These replace the tasks of all earlier batches, once the store has had so many writes.
    pub kept: Option<(Vec<Task>, u64)>,
    pub effects: Effects,
    pub words: Vec<Word>,
}

/// The engine's end of both writers. It wakes neither for nothing, which at low rates costs more
/// than their work.
pub struct Writers<'a> {
    to_cache: SyncSender<ForCache>,
    to_orders: SyncSender<ForOrders>,
    listings: UnboundedSender<Question>,
    /// How many batches the cache's writer has yet to finish, and its state after them.
    behind: &'a AtomicU64,
    given: Option<CacheState>,
}

impl<'a> Writers<'a> {
    pub fn new(
        to_cache: SyncSender<ForCache>,
        to_orders: SyncSender<ForOrders>,
        listings: UnboundedSender<Question>,
        behind: &'a AtomicU64,
    ) -> Self {
        Self { to_cache, to_orders, listings, behind, given: None }
    }

    /// False if a writer has failed, which then has the error.
    pub fn give(&mut self, batch: Batch) -> bool {
        let Batch { cache, decided, mut of_book, mut orders, is_tick } = batch;
        let is_listing = |it: &mut _| matches!(it, Question::Entries { .. });
        let listings = orders.effects.questions.extract_if(.., is_listing);
        listings.for_each(|it| _ = self.listings.send(it));
        let is_new = self.given.replace(cache) != Some(cache);
        let ended_arrivals_ms = std::mem::take(&mut orders.effects.ended_arrivals_ms);
        let has_endings = !(decided.is_empty() && ended_arrivals_ms.is_empty());
        let is_behind = is_new || has_endings || self.behind.load(Ordering::Acquire) > 0;
        let words = if is_behind { std::mem::take(&mut orders.words) } else { Vec::new() };
        if !is_behind {
            of_book.drain(..).for_each(|tell| tell());
        }
        // First, so that no word overtakes the order that it tells of.
        if (is_tick || !orders.is_empty()) && self.to_orders.send(orders).is_err() {
            return false;
        }
        if !(is_tick || is_new || has_endings) && words.is_empty() && of_book.is_empty() {
            return true;
        }
        self.behind.fetch_add(1, Ordering::Relaxed);
        self.to_cache
            .send(ForCache { state: cache, decided, ended_arrivals_ms, of_book, words })
            .is_ok()
    }
}

pub fn write_cache(
    (store, mut seal): (&Store, Option<Seal>),
    (batches, behind): (Receiver<ForCache>, &AtomicU64),
    onward: SyncSender<ForOrders>,
    waits: &Mutex<Waits>,
) -> Result<()> {
    for ForCache { state, decided, ended_arrivals_ms, of_book, words } in batches {
        store.write_through(state.writes)?;
        seal.iter_mut().try_for_each(|it| it.set(state.sum))?;
        waits.lock().add_ended(&ended_arrivals_ms, Time::now());
        if !words.is_empty() && onward.send(ForOrders { words, ..<_>::default() }).is_err() {
            break;
        }
        behind.fetch_sub(1, Ordering::Release);
        decided.tell();
        of_book.into_iter().for_each(|tell| tell());
    }
    Ok(())
}

/// One sync serves all the batches that came during the last.
pub fn write_orders(
    (write_through, mut keeper): (impl Fn(u64) -> io::Result<()>, Keeper),
    batches: Receiver<ForOrders>,
    is_full: &AtomicBool,
    outlets: Outlets,
) -> Result<()> {
    let mut has_said_full = false;
    while let Ok(mut all) = batches.recv() {
        batches.try_iter().for_each(|later| all.add(later));
        let ForOrders { kept, mut effects, words } = all;
        if let Some((_, writes)) = kept {
            write_through(writes)?;
            has_said_full = false;
        }
        let kept = kept.as_ref().map(|it| &it.0[..]);
        let has_work = kept.is_some() || !is_idle(&effects);
        if has_work && keeper(kept, &effects)? && !std::mem::replace(&mut has_said_full, true) {
            is_full.store(true, Ordering::Relaxed);
        }
        if !effects.transfers.is_empty() {
            let _ = outlets.transfers.send(std::mem::take(&mut effects.transfers));
        }
        effects.questions.drain(..).for_each(|question| _ = outlets.questions.send(question));
        words.into_iter().for_each(|tell| tell());
        effects.notices.drain(..).for_each(|notice| report(notice, &outlets));
    }
    Ok(())
}

fn is_idle(Effects { tasks, transfers, questions, notices, .. }: &Effects) -> bool {
    tasks.is_empty() && transfers.is_empty() && questions.is_empty() && notices.is_empty()
}

impl ForOrders {
    fn is_empty(&self) -> bool {
        self.kept.is_none() && self.words.is_empty() && is_idle(&self.effects)
    }

    fn add(&mut self, Self { kept, effects, words }: Self) {
        if kept.is_some() {
            (self.kept, self.effects.tasks) = (kept, Vec::new());
        }
        self.effects.tasks.extend(effects.tasks);
        self.effects.transfers.extend(effects.transfers);
        self.effects.questions.extend(effects.questions);
        self.effects.notices.extend(effects.notices);
        self.words.extend(words);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{channel, sync_channel};

    use tokio::sync::mpsc::unbounded_channel;

    use super::*;
    use crate::journal::tests::task;

    #[test]
    fn an_order_does_not_wait_for_the_cache_and_a_word_waits_for_every_write_before_it() {
        let ((to_cache, for_cache), (to_orders, for_orders)) = (sync_channel(3), sync_channel(3));
        let behind = AtomicU64::new(0);
        let mut writers = Writers::new(to_cache, to_orders, unbounded_channel().0, &behind);
        let mut places_of_word = |writes| {
            let effects = Effects { tasks: vec![task("new")], ..Effects::default() };
            let orders = ForOrders { kept: None, effects, words: vec![Box::new(|| {})] };
            let cache = CacheState { writes, sum: None };
            assert!(writers.give(Batch { cache, orders, ..Batch::default() }));
            let direct = for_orders.try_recv().unwrap();
            assert_eq!(direct.effects.tasks, [task("new")]);
            [direct.words.len(), for_cache.try_recv().map_or(0, |it| it.words.len())]
        };
        assert_eq!([1, 1].map(&mut places_of_word), [[0, 1]; 2]);
        behind.store(0, Ordering::Release);
        assert_eq!([1, 2].map(&mut places_of_word), [[1, 0], [0, 1]]);
    }

    #[test]
    fn a_word_about_the_book_waits_for_the_cache_and_for_no_order() {
        let ((to_cache, for_cache), (to_orders, for_orders)) = (sync_channel(3), sync_channel(3));
        let (behind, (tell, told)) = (AtomicU64::new(0), channel());
        let mut writers = Writers::new(to_cache, to_orders, unbounded_channel().0, &behind);
        let mut places_of_word = |writes| {
            let (tell, cache) = (tell.clone(), CacheState { writes, sum: None });
            let of_book: Vec<Word> = vec![Box::new(move || tell.send(()).unwrap())];
            assert!(writers.give(Batch { cache, of_book, ..Batch::default() }));
            [told.try_iter().count(), for_cache.try_recv().map_or(0, |it| it.of_book.len())]
        };
        assert_eq!([1, 1].map(&mut places_of_word), [[0, 1]; 2]);
        behind.store(0, Ordering::Release);
        assert_eq!([1, 2].map(&mut places_of_word), [[1, 0], [0, 1]]);
        assert!(for_orders.try_recv().is_err());
    }

    #[test]
    fn kept_tasks_replace_only_those_of_earlier_batches_in_the_same_sync() {
        let ((batches, waiting), (log, written)) = (sync_channel(3), channel());
        for (kept, id) in [(None, "ended"), (Some((vec![task("kept")], 7)), "new"), (None, "later")]
        {
            let effects = Effects { tasks: vec![task(id)], ..Effects::default() };
            batches.send(ForOrders { kept, effects, words: Vec::new() }).unwrap();
        }
        drop(batches);
        static WRITES: AtomicU64 = AtomicU64::new(0);
        let write_through = |count| {
            WRITES.store(count, Ordering::Relaxed);
            Ok(())
        };
        let keeper = Box::new(move |kept: Option<&[Task]>, effects: &Effects| {
            assert_eq!(WRITES.load(Ordering::Relaxed), 7, "an order is dropped before its ending");
            Ok(log.send([kept.unwrap(), &effects.tasks].concat()).is_ok())
        });
        let (transfers, questions) = (unbounded_channel().0, unbounded_channel().0);
        let (outlets, is_full) = (
            Outlets {
                transfers,
                questions,
                caught: <_>::default(),
                clogged: <_>::default(),
                barred: <_>::default(),
            },
            false.into(),
        );
        write_orders((write_through, keeper), waiting, &is_full, outlets).unwrap();
        assert_eq!(Vec::from_iter(written), [["kept", "new", "later"].map(task)]);
        assert!(is_full.into_inner());
    }
}
