//! Threads for blocking work, which outlast a time when the system lets none be started.
//!
//! Tokio's `spawn_blocking` panics then, unless its pool has a thread already. A process that may
//! run thousands of times on one machine cannot keep a thread for each of its pools, so it uses
//! [`Pool`] and [`blocking`]. Any other may use Tokio's, in a runtime from [`with_kept_threads`].

mod crew;
pub mod huge_pages;
mod pool;

use std::io;
use std::sync::{Arc, Barrier, LazyLock};
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

pub use crate::pool::Pool;

/// Tokio does not say that it has failed to start a thread.
const START_PATIENCE: Duration = Duration::from_secs(60);

/// Why a process does not start.
pub const NO_THREADS: &str = "it cannot start its threads: raise the limit on processes";

/// Starts the threads that pools share. A process that keeps running calls it first.
pub fn start() -> io::Result<()> {
    crew::CREW.start_kept().map_err(|error| io::Error::other(format!("{NO_THREADS}: {error}")))
}

/// For work that must wait for no other, as any of it may hang on a disk.
pub fn blocking<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
    work: F,
) -> impl Future<Output = T> + Send + use<T, F> {
    static POOL: LazyLock<Pool> = LazyLock::new(|| Pool::new("blocking", 512));
    POOL.run(work)
}

/// A runtime whose blocking pool has this many threads at once, and keeps each that it starts.
pub fn with_kept_threads(builder: &mut Builder, threads: usize) -> io::Result<Runtime> {
    let runtime = builder.thread_keep_alive(Duration::MAX).build()?;
    let (all_run, (has_run, runs)) = (Arc::new(Barrier::new(threads)), std::sync::mpsc::channel());
    for _ in 0..threads {
        let (all_run, has_run) = (all_run.clone(), has_run.clone());
        runtime.spawn_blocking(move || has_run.send(all_run.wait()));
    }
    if runs.recv_timeout(START_PATIENCE).is_err() {
        runtime.shutdown_background();
        return Err(io::Error::other(NO_THREADS));
    }
    Ok(runtime)
}
