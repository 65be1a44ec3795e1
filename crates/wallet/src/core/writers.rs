//! Two threads that write what the engine has done, so that it never waits for the disk.
//!
//! Each batch passes both, in the order that the engine's simulator has: the cache, then the orders.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender};

use anyhow::Result;
use foldhash::HashMap;
use headwater_book::{Effects, IdHash, Reply, Report, State, Task};
use tokio::sync::oneshot;

use super::{Keeper, Outlets, Ticket, report, word};
use crate::journal::{Seal, Store};

/// Tells a caller something.
pub type Word = Box<dyn FnOnce() + Send>;

/// To one caller.
pub type Replies = (oneshot::Sender<Vec<Ticket>>, Vec<(IdHash, Reply)>);

pub struct ForCache {
    /// The store's count, and [`headwater_book::Engine::whole_sum`] after those.
    pub writes: u64,
    pub sum: Option<u128>,
    pub replies: Vec<Replies>,
    pub rest: ForOrders,
}

#[derive(Default)]
pub struct ForOrders {
    /// These replace the tasks of all earlier batches.
    pub kept: Option<Vec<Task>>,
    pub effects: Effects,
    pub words: Vec<Word>,
}

pub fn write_cache(
    store: Store,
    mut seal: Option<Seal>,
    batches: Receiver<ForCache>,
    onward: SyncSender<ForOrders>,
) -> Result<()> {
    let mut waiting = Waiting::default();
    for ForCache { writes, sum, replies, mut rest } in batches {
        store.write_through(writes)?;
        seal.iter_mut().try_for_each(|it| it.set(sum))?;
        for (caller, each) in replies {
            let tickets = each.into_iter().map(|(key, reply)| waiting.ticket(key, reply));
            rest.words.push(word(caller, tickets.collect()));
        }
        let decided = std::mem::take(&mut rest.effects.decided);
        if onward.send(rest).is_err() {
            break;
        }
        decided.into_iter().for_each(|(key, reply)| waiting.decide(key, reply));
    }
    Ok(())
}

/// The callers who wait for each pending id.
#[derive(Default)]
struct Waiting(HashMap<IdHash, Vec<oneshot::Sender<Reply>>>);

impl Waiting {
    fn ticket(&mut self, key: IdHash, reply: Reply) -> Ticket {
        let decided = matches!(reply, Ok(Report { state: State::Pending(_), .. })).then(|| {
            let (waiters, (waiter, decided)) = (self.0.entry(key).or_default(), oneshot::channel());
            waiters.retain(|waiter| !waiter.is_closed());
            waiters.push(waiter);
            decided
        });
        Ticket { reply, decided }
    }

    fn decide(&mut self, key: IdHash, reply: Reply) {
        let waiters = self.0.remove(&key).unwrap_or_default();
        let replies = std::iter::repeat_n(reply, waiters.len());
        waiters.into_iter().zip(replies).for_each(|(waiter, reply)| _ = waiter.send(reply));
    }
}

/// One sync serves all the batches that came during the last.
pub fn write_orders(
    mut keeper: Keeper,
    batches: Receiver<ForOrders>,
    is_full: &AtomicBool,
    outlets: Outlets,
) -> Result<()> {
    let mut has_said_full = false;
    while let Ok(mut all) = batches.recv() {
        batches.try_iter().for_each(|later| all.add(later));
        let ForOrders { kept, mut effects, words } = all;
        has_said_full &= kept.is_none();
        if keeper(kept.as_deref(), &effects)? && !std::mem::replace(&mut has_said_full, true) {
            is_full.store(true, Relaxed);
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

impl ForOrders {
    fn add(&mut self, Self { kept, effects, words }: Self) {
        if kept.is_some() {
            (self.kept, self.effects.tasks) = (kept, Vec::new());
        }
        self.effects.tasks.extend(effects.tasks);
        self.effects.transfers.extend(effects.transfers);
        self.effects.questions.extend(effects.questions);
        self.effects.ended_arrivals_ms.extend(effects.ended_arrivals_ms);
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
    fn kept_tasks_replace_only_those_of_earlier_batches_in_the_same_sync() {
        let ((batches, waiting), (log, written)) = (sync_channel(3), channel());
        for (kept, id) in [(None, "ended"), (Some(vec![task("kept")]), "new"), (None, "later")] {
            let effects = Effects { tasks: vec![task(id)], ..Effects::default() };
            batches.send(ForOrders { kept, effects, words: Vec::new() }).unwrap();
        }
        drop(batches);
        let keeper = Box::new(move |kept: Option<&[Task]>, effects: &Effects| {
            Ok(log.send([kept.unwrap(), &effects.tasks].concat()).is_ok())
        });
        let (transfers, questions) = (unbounded_channel().0, unbounded_channel().0);
        let (outlets, is_full) =
            (Outlets { transfers, questions, caught: <_>::default() }, false.into());
        write_orders(keeper, waiting, &is_full, outlets).unwrap();
        assert_eq!(Vec::from_iter(written), [["kept", "new", "later"].map(task)]);
        assert!(is_full.into_inner());
    }
}
