//! The callers who wait for each pending id.

use std::sync::Arc;

use foldhash::HashMap;
use headwater_book::{IdHash, Reply, Report, State};
use smallvec::SmallVec;
use tokio::sync::oneshot;

pub struct Ticket {
    pub reply: Reply,
    /// If the reply is that it is pending: the one that follows.
    pub decided: Option<oneshot::Receiver<Reply>>,
}

/// A caller who has one sleeps until its last copy is dropped, and so is woken only once.
pub type Alarm = Option<Arc<oneshot::Sender<()>>>;

type Waiter = (oneshot::Sender<Reply>, Alarm);
type Waiters = SmallVec<[Waiter; 1]>;

/// Both ends of one order's wait. Its caller makes it, to spare the engine's thread.
pub struct Line(Waiter, oneshot::Receiver<Reply>);

impl Line {
    pub fn new(alarm: &Alarm) -> Self {
        let (waiter, decided) = oneshot::channel();
        Self((waiter, alarm.clone()), decided)
    }
}

#[derive(Default)]
pub struct Waiting(HashMap<IdHash, Waiters>);

/// Ids' last replies, each with the callers who have yet to hear it.
#[derive(Default)]
pub struct Decisions(Vec<(IdHash, Reply)>, Vec<Waiters>);

impl Waiting {
    pub fn ticket(&mut self, key: IdHash, reply: Reply, line: Line) -> Ticket {
        let decided = matches!(reply, Ok(Report { state: State::Pending(_), .. })).then(|| {
            let (waiters, Line(waiter, decided)) = (self.0.entry(key).or_default(), line);
            waiters.retain(|(waiter, _)| !waiter.is_closed());
            waiters.push(waiter);
            decided
        });
        Ticket { reply, decided }
    }

    /// Fetches their places into the processor's cache, all at once.
    pub fn warm(&self, keys: impl Iterator<Item = IdHash>) {
        keys.for_each(|key| _ = std::hint::black_box(self.0.get(&key)));
    }

    pub fn decide(&mut self, replies: Vec<(IdHash, Reply)>) -> Decisions {
        self.warm(replies.iter().map(|it| it.0));
        let waiters = replies.iter().map(|it| self.0.remove(&it.0).unwrap_or_default()).collect();
        Decisions(replies, waiters)
    }
}

impl Decisions {
    pub fn is_empty(&self) -> bool {
        self.1.iter().all(Waiters::is_empty)
    }

    pub fn tell(self) {
        for ((_, reply), waiters) in self.0.into_iter().zip(self.1) {
            let replies = std::iter::repeat_n(reply, waiters.len());
            for ((waiter, _alarm), reply) in waiters.into_iter().zip(replies) {
                let _ = waiter.send(reply);
            }
        }
    }
}
