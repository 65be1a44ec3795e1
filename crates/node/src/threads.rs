//! The node's threads, sized by its `cores` setting.

use std::io;
use std::time::Duration;

use anyhow::Result;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::log_writer::{Submitter, Tray};
use crate::voting_thread;

const DISK_THREADS: usize = 4;
/// For clients' reads of history, and for small files.
const BLOCKING_THREADS: usize = 24;
/// A pool wakes its threads in turn, so one job a second would keep five alive that wait for 5 s.
/// Thousands of nodes on one machine then run out of process ids.
const IDLE_THREAD_LIFE: Duration = Duration::from_millis(100);

pub struct Threads {
    /// The driver, with the connections that carry votes.
    voter: Runtime,
    /// Handshakes, bulk data, links within a group, and the client API.
    network: Runtime,
    compute: Runtime,
    /// The helpers of the thread that votes. Apart, so that each stays warm on one core.
    checks: Runtime,
    /// One thread each, so that neither queues behind signatures, and its data stays in one cache.
    execute: Runtime,
    intake: Runtime,
    /// Apart, so that neither clients nor peers can keep the head's own disk work waiting.
    disk: Runtime,
    client_disk: Runtime,
    peer_disk: Runtime,
}

/// Use `spawn_blocking` on these.
#[derive(Clone)]
pub struct Pools {
    pub compute: Handle,
    pub checks: Handle,
    pub execute: Handle,
    pub intake: Handle,
    pub disk: Handle,
    pub client_disk: Handle,
    pub peer_disk: Handle,
}

impl Threads {
    pub fn new(cores: usize) -> io::Result<Self> {
        let (mut voter, mut network) = (Builder::new_current_thread(), Builder::new_multi_thread());
        network.worker_threads(cores.div_ceil(2)).enable_all();
        Ok(Self {
            voter: voter.enable_all().build()?,
            network: build(network, "network", BLOCKING_THREADS)?,
            compute: build(Builder::new_current_thread(), "compute", cores)?,
            checks: build(Builder::new_current_thread(), "checks", (cores - 1).max(1))?,
            execute: build(Builder::new_current_thread(), "execute", 1)?,
            intake: build(Builder::new_current_thread(), "intake", 1)?,
            disk: build(Builder::new_current_thread(), "disk", DISK_THREADS)?,
            client_disk: build(Builder::new_current_thread(), "client-disk", cores.div_ceil(2))?,
            peer_disk: build(Builder::new_current_thread(), "peer-disk", DISK_THREADS)?,
        })
    }

    pub fn pools(&self) -> Pools {
        Pools {
            compute: self.compute.handle().clone(),
            checks: self.checks.handle().clone(),
            execute: self.execute.handle().clone(),
            intake: self.intake.handle().clone(),
            disk: self.disk.handle().clone(),
            client_disk: self.client_disk.handle().clone(),
            peer_disk: self.peer_disk.handle().clone(),
        }
    }

    /// Runs `start`, whose tasks go to the network's threads, and then the future that it returns,
    /// which has a thread to itself. Abandons whatever else is running when that ends.
    pub fn run<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        self,
        tray: Tray,
        start: impl Future<Output = Result<F>>,
    ) -> Result<T> {
        let vote = |main| voting_thread::run(self.voter, || Submitter::new(tray), main)?;
        let result = self.network.block_on(start).and_then(vote);
        [
            self.network,
            self.compute,
            self.checks,
            self.execute,
            self.intake,
            self.disk,
            self.client_disk,
            self.peer_disk,
        ]
        .into_iter()
        .for_each(Runtime::shutdown_background);
        result
    }
}

/// A pool of one thread, which lasts as long as the process. Use `spawn_blocking` on it.
pub fn on_demand(name: &str) -> io::Result<&'static Runtime> {
    Ok(Box::leak(Box::new(build(Builder::new_current_thread(), name, 1)?)))
}

/// Blocking threads start on demand, and end when idle.
fn build(mut builder: Builder, name: &str, blocking_threads: usize) -> io::Result<Runtime> {
    builder
        .thread_name(name)
        .max_blocking_threads(blocking_threads)
        .thread_keep_alive(IDLE_THREAD_LIFE)
        .build()
}
