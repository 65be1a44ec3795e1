//! One write at a time through io_uring, whose end wakes the thread that began it.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use compio_driver::op::WriteAt;
use compio_driver::{Key, Proactor, PushEntry};
use headwater_store::DurableWrite;
use rustix::event::{EventfdFlags, eventfd};
use rustix::io::Errno;
use tokio::io::unix::AsyncFd;

use crate::clock::watch_readable;
use crate::voting_thread::Errands;

/// For a kernel that is short of memory.
const SUBMIT_PAUSE: Duration = Duration::from_millis(1);
const SUBMIT_TRIES: usize = 100;

pub(super) enum Ended {
    /// The disk's own answer.
    Written(io::Result<()>),
    /// The kernel could start no thread for it just now, and has dropped it.
    PutOff,
    /// The kernel or the file system takes no such write, and has written nothing.
    Refused(io::Error),
    /// The ring itself has failed, so the write may be made at any time, or never.
    Lost(io::Error),
}

impl Ended {
    fn of(written: io::Result<usize>, length: usize) -> Self {
        match written {
            Ok(written) if written < length => {
                Self::Written(Err(io::Error::other("the disk took only part of a write")))
            }
            Err(it) if it.kind() == ErrorKind::InvalidInput => Self::Refused(it),
            Err(it)
                if matches!(Errno::from_io_error(&it), Some(Errno::CANCELED | Errno::AGAIN)) =>
            {
                Self::PutOff
            }
            written => Self::Written(written.map(drop)),
        }
    }
}

/// Where the member leaves a write for its own thread to submit, and finds the result.
#[derive(Clone, Default)]
pub struct Tray(Arc<Mutex<Contents>>);

#[derive(Default)]
pub(super) struct Contents {
    pub write: Option<DurableWrite>,
    pub result: Option<Ended>,
}

impl Tray {
    pub(super) fn open(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().expect("a panic aborts the process")
    }
}

pub struct Submitter {
    tray: Tray,
    /// Made for the first write, so an idle member has none.
    ring: Option<Ring>,
}

impl Submitter {
    pub fn new(tray: Tray) -> Self {
        Self { tray, ring: None }
    }

    fn end(&mut self, ended: Ended) {
        if let Ended::Lost(_) = ended {
            // The kernel may yet read the write's bytes, so those must never be freed.
            std::mem::forget(self.ring.take());
        }
        self.tray.open().result = Some(ended);
    }
}

impl Errands for Submitter {
    type Errand = DurableWrite;

    fn report(&mut self, cx: &mut Context) {
        if let Some(Poll::Ready(ended)) = self.ring.as_mut().map(|ring| ring.poll_end(cx)) {
            self.end(ended.unwrap_or_else(Ended::Lost));
        }
    }

    fn next(&mut self) -> Option<DurableWrite> {
        self.tray.open().write.take()
    }

    fn run(&mut self, write: DurableWrite) {
        let failure = match self.ring.take().map_or_else(Ring::new, Ok) {
            Ok(ring) => self.ring.insert(ring).submit(write).err().map(Ended::Lost),
            Err(error) => Some(Ended::Refused(error)),
        };
        failure.into_iter().for_each(|it| self.end(it));
    }
}

type Write = WriteAt<Bytes, Arc<File>>;

struct Ring {
    proactor: Proactor,
    /// The kernel adds to it at each completion. Only its edges matter, so it is never read.
    bell: AsyncFd<OwnedFd>,
    write: Option<PushEntry<Key<Write>, io::Result<usize>>>,
    length: usize,
}

impl Ring {
    /// Fails where the kernel is too old, or a sandbox forbids it.
    fn new() -> io::Result<Self> {
        let bell = eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)?;
        let proactor =
            Proactor::builder().capacity(4).register_eventfd(bell.as_raw_fd()).build()?;
        let mut ring = Self { proactor, bell: watch_readable(bell)?, write: None, length: 0 };
        ring.reap().map(|()| ring)
    }

    fn submit(&mut self, DurableWrite { file, offset, blocks }: DurableWrite) -> io::Result<()> {
        self.length = blocks.as_ref().len();
        let write = self.proactor.push(WriteAt::new(file, offset, Bytes::from_owner(blocks)));
        self.write = Some(write.map_ready(|ended| ended.0));
        for _ in 0..SUBMIT_TRIES {
            // It says true for any error, without telling which.
            if !self.proactor.flush() {
                return Ok(());
            }
            std::thread::sleep(SUBMIT_PAUSE);
        }
        self.reap().and(Err(io::Error::other("the kernel takes no write")))
    }

    fn poll_end(&mut self, cx: &mut Context) -> Poll<io::Result<Ended>> {
        loop {
            let write = match self.write.take() {
                Some(PushEntry::Pending(key)) => self.proactor.pop(key).map_ready(|ended| ended.0),
                Some(ended) => ended,
                None => return Poll::Pending,
            };
            match write {
                PushEntry::Ready(it) => return Poll::Ready(Ok(Ended::of(it, self.length))),
                pending => self.write = Some(pending),
            }
            ready!(self.bell.poll_read_ready(cx))?.clear_ready();
            self.reap()?;
        }
    }

    fn reap(&mut self) -> io::Result<()> {
        match self.proactor.poll(Some(Duration::ZERO)) {
            Err(it) if matches!(it.kind(), ErrorKind::TimedOut | ErrorKind::Interrupted) => Ok(()),
            other => other,
        }
    }
}
