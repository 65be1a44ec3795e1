//! Standard error behind a queue, so that a reader that stops can never hold the program up.
//!
//! Lines that find the queue full are dropped and counted.

use std::io::{self, Write};
use std::sync::{Condvar, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use headwater_threads::Pool;

const MAX_QUEUED_BYTES: usize = 1 << 20;

static WRITER: LazyLock<Pool> = LazyLock::new(|| Pool::new("stderr", 1));
static QUEUE: Mutex<Queue> = Mutex::new(Queue { bytes: 0, dropped: 0 });
static EMPTIED: Condvar = Condvar::new();

/// What the writer has been given.
struct Queue {
    /// Also counts the line that is being written.
    bytes: usize,
    dropped: u64,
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
    if queue.bytes >= MAX_QUEUED_BYTES {
        queue.dropped += 1;
        return;
    }
    queue.bytes += line.len();
    // The pool may log a line of its own.
    drop(queue);
    WRITER.spawn(|| write_line(line));
}

/// Waits until all lines are written, for at most `patience`.
pub fn flush(patience: Duration) {
    // Or a process that fails for lack of threads could not say so.
    WRITER.run_if_stranded();
    drop(EMPTIED.wait_timeout_while(lock(), patience, |queue| queue.bytes > 0));
}

fn write_line(line: Vec<u8>) {
    let _ = io::stderr().write_all(&line);
    let mut queue = lock();
    queue.bytes -= line.len();
    if queue.bytes == 0 {
        EMPTIED.notify_all();
        let dropped = std::mem::take(&mut queue.dropped);
        drop(queue);
        if dropped > 0 {
            tracing::error!(dropped, "lines are missing here: standard error was not read");
        }
    }
}

fn lock() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}
