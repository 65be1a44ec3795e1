//! Writes the log for the thread that votes, which must never wait for a disk.
//!
//! A light append is one write, which that thread hands to the kernel itself. For all else it lends
//! the log to a thread that may block: a heavy append, a segment that is not ready, a try after an error.

mod ring;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use headwater_format::encoded_len;
use headwater_head::Event;
use headwater_store::{Log, Record};
use headwater_threads::Pool;
use tokio::sync::{Notify, mpsc};
use tracing::{info, warn};

use self::ring::Ended;
pub use self::ring::{Submitter, Tray};
use crate::clock::mono_us;

/// A backlog is synced in steps of about this size, which keeps the log's buffer small.
const GROUP_BYTES: usize = 4 << 20;
/// Longer than the gap between a busy head's appends, each of which vouches for the one before.
const CLOSING_PAUSE_US: u64 = 8_000;
/// The log notes its end in another file after this long, so few appends wait behind that.
const REST_PAUSE_US: u64 = 1_000_000;
const RETRY_PAUSE_US: u64 = 1_000_000;

#[derive(Clone, Copy, PartialEq)]
enum Chore {
    Append,
    Close,
    Rest,
}

enum Place {
    Here(Box<Log>),
    /// The ring has its write.
    Submitted(Box<Log>),
    Lent(Chore),
}

type Returned = (Box<Log>, io::Result<()>);

/// The core bounds what waits here: it runs only so many rounds ahead of what is durable, and none
/// while the log has failed.
pub struct LogWriter {
    place: Place,
    waiting: VecDeque<Vec<Record>>,
    /// How many records the log has been given.
    records: u64,
    has_failed: bool,
    /// What to do, and when, if no records come. After a failure, even if some do.
    next: Option<(Chore, u64)>,
    /// None once the ring has proved useless.
    tray: Option<Tray>,
    thread: Pool,
    give_back: mpsc::UnboundedSender<Returned>,
    returns: mpsc::UnboundedReceiver<Returned>,
    history: Arc<Notify>,
}

impl LogWriter {
    /// `history` is notified whenever the log has grown.
    pub fn new(log: Log, has_failed: bool, tray: Tray, history: Arc<Notify>) -> io::Result<Self> {
        let (give_back, returns) = mpsc::unbounded_channel();
        Ok(Self {
            place: Place::Here(Box::new(log)),
            waiting: VecDeque::new(),
            records: 0,
            has_failed,
            next: has_failed.then(|| (Chore::Append, mono_us() + RETRY_PAUSE_US)),
            tray: Some(tray),
            thread: Pool::new("log", 1),
            give_back,
            returns,
            history,
        })
    }

    pub fn append(&mut self, records: Vec<Record>) {
        self.waiting.push_back(records);
    }

    /// When to call [`Self::advance`], if nothing else happens.
    pub fn wake_at_us(&self) -> u64 {
        self.next.map_or(u64::MAX, |(_, at_us)| at_us)
    }

    /// Begins whatever is due, unless the log is busy.
    pub fn advance(&mut self, now_us: u64) {
        let chore = match (&self.place, self.next) {
            (Place::Here(_), _) if !self.waiting.is_empty() && !self.has_failed => Chore::Append,
            (Place::Here(_), Some((chore, at_us))) if at_us <= now_us => chore,
            _ => return,
        };
        self.next = None;
        let (mut log, mut records) = (self.take_log(chore), self.next_group());
        self.records += records.len() as u64;
        log.make_room(&records);
        if chore == Chore::Append
            && let Some(tray) = &self.tray
            && log.is_one_write(&records)
            && let Some(write) = log.begin_append(&std::mem::take(&mut records))
        {
            tray.open().write = Some(write);
            self.place = Place::Submitted(log);
        } else {
            self.lend(log, chore, records);
        }
    }

    fn lend(&self, mut log: Box<Log>, chore: Chore, records: Vec<Record>) {
        let give_back = self.give_back.clone();
        self.thread.spawn(move || {
            let result = match chore {
                Chore::Append => log.append(&records),
                Chore::Close => log.write_closing_frame(),
                Chore::Rest => log.note_rest(),
            };
            let _ = give_back.send((log, result));
        });
    }

    /// Lets this thread submit the write that was begun, if any. It polls again at once, unwoken.
    pub async fn submit(&mut self) {
        let mut is_due = self.tray.as_ref().is_some_and(|tray| tray.open().write.is_some());
        poll_fn(|_| if std::mem::take(&mut is_due) { Poll::Pending } else { Poll::Ready(()) }).await
    }

    /// What arrived during the last sync shares the next. A poll's records are never parted.
    fn next_group(&mut self) -> Vec<Record> {
        let (mut group, mut bytes) = (Vec::new(), 0);
        while (bytes < GROUP_BYTES || self.has_failed)
            && let Some(more) = self.waiting.pop_front()
        {
            // Measuring a round costs almost as much as writing it.
            if !self.waiting.is_empty() {
                bytes += more.iter().map(encoded_len).sum::<usize>();
            }
            group.extend(more);
        }
        group
    }

    fn take_log(&mut self, chore: Chore) -> Box<Log> {
        match std::mem::replace(&mut self.place, Place::Lent(chore)) {
            Place::Here(log) | Place::Submitted(log) => log,
            Place::Lent(_) => unreachable!("the log is lent once at a time"),
        }
    }

    /// Ready when what was begun has ended, with whatever the member must hear of that.
    pub fn poll_end(&mut self, cx: &mut Context) -> Poll<Vec<Event>> {
        let (chore, (log, result)) = match (&self.place, &self.tray) {
            (&Place::Lent(chore), _) => {
                (chore, ready!(self.returns.poll_recv(cx)).expect("a panic aborts the process"))
            }
            (Place::Submitted(_), Some(tray)) => {
                let Some(ended) = tray.open().result.take() else { return Poll::Pending };
                let mut log = self.take_log(Chore::Append);
                let Ended::Written(result) = ended else {
                    self.write_without_ring(log, ended);
                    return self.poll_end(cx);
                };
                let result = log.end_append(result);
                (Chore::Append, (log, result))
            }
            _ => return Poll::Pending,
        };
        self.place = Place::Here(log);
        Poll::Ready(self.on_ended(chore, result))
    }

    /// The disk has not failed, so the member need not hear of it.
    fn write_without_ring(&mut self, mut log: Box<Log>, ended: Ended) {
        match ended {
            Ended::Written(_) | Ended::PutOff => {}
            Ended::Refused(error) => {
                info!(%error, "io_uring cannot be used here, so a thread writes the log");
                self.tray = None;
            }
            Ended::Lost(error) => {
                warn!(%error, "io_uring has failed, so a thread writes the log from now on");
                self.tray = None;
                // The records go to a fresh segment, where a late write cannot undo later ones.
                let _ = log.end_append(Err(error));
            }
        }
        self.lend(log, Chore::Append, Vec::new());
    }

    fn on_ended(&mut self, chore: Chore, result: io::Result<()>) -> Vec<Event> {
        let after = |chore, pause_us| Some((chore, mono_us() + pause_us));
        if chore != Chore::Append {
            // The log itself is sound, and an error that lasts fails its next append too.
            result.unwrap_or_else(|error| warn!(%error, "cannot note where the log ends"));
            self.next = after(Chore::Rest, REST_PAUSE_US).filter(|_| chore == Chore::Close);
            return Vec::new();
        }
        let had_failed = std::mem::replace(&mut self.has_failed, result.is_err());
        if let Err(error) = result {
            self.next = after(Chore::Append, RETRY_PAUSE_US);
            return Vec::from_iter((!had_failed).then(|| Event::LogFailed(error.to_string())));
        }
        self.next = after(Chore::Close, CLOSING_PAUSE_US);
        self.history.notify_one();
        let durable = Event::Durable { records: self.records };
        std::iter::once(durable).chain(had_failed.then_some(Event::LogMended)).collect()
    }

    /// Writes all that waits, and notes the end. A log that has failed gets one more try.
    pub async fn finish(mut self) {
        loop {
            self.advance(u64::MAX);
            if matches!(self.place, Place::Here(_)) {
                return;
            }
            let had_failed = self.has_failed;
            poll_fn(|cx| self.poll_end(cx)).await;
            if had_failed && self.has_failed {
                return;
            }
        }
    }
}
