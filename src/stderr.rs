//! Standard error behind a queue, so that a reader that stops can never hold the program up.
//!
//! Lines that find the queue full are dropped and counted.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

const MAX_QUEUED_BYTES: usize = 1 << 20;
/// Thousands of idle nodes on one machine would otherwise run out of process ids.
const IDLE_WRITER_LIFE: Duration = Duration::from_secs(1);

static QUEUE: Mutex<Queue> =
    Mutex::new(Queue { lines: VecDeque::new(), bytes: 0, dropped: 0, has_writer: false });
static CHANGED: Condvar = Condvar::new();

struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// Also counts the line that is being written.
    bytes: usize,
    dropped: u64,
    has_writer: bool,
}

/// Takes each write as one line.
pub struct QueuedStderr;

impl Write for QueuedStderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        push(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn push(line: Vec<u8>) {
    let mut queue = lock();
    if !queue.has_writer {
        let writer = std::thread::Builder::new().name("stderr".into());
        queue.has_writer = writer.spawn(write_all).is_ok();
    }
    if queue.bytes >= MAX_QUEUED_BYTES {
        queue.dropped += 1;
        return;
    }
    queue.bytes += line.len();
    queue.lines.push_back(line);
    CHANGED.notify_all();
}

/// Waits until all lines are written, for at most `patience`.
pub fn flush(patience: Duration) {
    drop(CHANGED.wait_timeout_while(lock(), patience, |queue| queue.bytes > 0));
}

fn write_all() {
    loop {
        let waited = CHANGED.wait_timeout_while(lock(), IDLE_WRITER_LIFE, |it| it.lines.is_empty());
        let (mut queue, _) = waited.unwrap_or_else(PoisonError::into_inner);
        let Some(line) = queue.lines.pop_front() else {
            queue.has_writer = false;
            return;
        };
        drop(queue);
        let _ = io::stderr().write_all(&line);
        let mut queue = lock();
        queue.bytes -= line.len();
        if queue.bytes == 0 {
            CHANGED.notify_all();
            let dropped = std::mem::take(&mut queue.dropped);
            drop(queue);
            if dropped > 0 {
                tracing::error!(dropped, "lines are missing here: standard error was not read");
            }
        }
    }
}

fn lock() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}
