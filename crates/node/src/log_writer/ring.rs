//! One write at a time through io_uring, whose end wakes the thread that began it.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use compio_driver::op::WriteAt;
use compio_driver::{Key, Proactor, PushEntry};
use headwater_store::DurableWrite;
use rustix::event::{EventfdFlags, eventfd};
use tokio::io::unix::AsyncFd;

use crate::clock::watch_readable;

type Write = WriteAt<Bytes, Arc<File>>;

pub struct Ring {
    proactor: Proactor,
    /// The kernel adds to it at each completion. Only its edges matter, so it is never read.
    bell: AsyncFd<OwnedFd>,
    write: Option<PushEntry<Key<Write>, io::Result<usize>>>,
    length: usize,
    /// The kernel was short of memory, and has not taken the write yet.
    is_unsubmitted: bool,
}

impl Ring {
    /// Fails where the kernel is too old, or a sandbox forbids it.
    pub fn new() -> io::Result<Self> {
        let bell = eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)?;
        let proactor = Proactor::builder().capacity(4).register_eventfd(bell.as_raw_fd()).build()?;
        let bell = watch_readable(bell)?;
        let mut ring = Self { proactor, bell, write: None, length: 0, is_unsubmitted: false };
        ring.reap().map(|()| ring)
    }

    pub fn submit(&mut self, DurableWrite { file, offset, blocks }: DurableWrite) {
        self.length = blocks.as_ref().len();
        let write = self.proactor.push(WriteAt::new(file, offset, Bytes::from_owner(blocks)));
        self.write = Some(write.map_ready(|ended| ended.0));
        self.is_unsubmitted = self.proactor.flush();
    }

    /// Ready only once the kernel has done with the write.
    pub fn poll_end(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        if self.is_unsubmitted {
            self.is_unsubmitted = self.proactor.flush();
            cx.waker().wake_by_ref();
        }
        loop {
            let write = match self.write.take().expect("a write is under way") {
                PushEntry::Pending(key) => self.proactor.pop(key).map_ready(|ended| ended.0),
                ended => ended,
            };
            match write {
                PushEntry::Ready(Ok(written)) if written < self.length => {
                    return Poll::Ready(Err(io::Error::other("the disk took only part of a write")));
                }
                PushEntry::Ready(result) => return Poll::Ready(result.map(drop)),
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
