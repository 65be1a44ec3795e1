//! The node's threads, sized by its `cores` setting.

use std::io;

use anyhow::Result;
use headwater_threads::Pool;
use tokio::runtime::{Builder, Runtime};

use crate::log_writer::{Submitter, Tray};
use crate::voting_thread;

const DISK_THREADS: usize = 4;

/// Neither keeps a thread for Tokio's blocking calls, so those must not be used.
pub struct Threads {
    /// The driver, with the connections that carry votes.
    voter: Runtime,
    /// Handshakes, bulk data, links within a group, and the client API.
    network: Runtime,
    pools: Pools,
}

#[derive(Clone)]
pub struct Pools {
    /// Reads of the state, and other work that is no check of transfers.
    pub compute: Pool,
    /// The helpers of the thread that votes. Apart, so that each stays warm on one core.
    pub checks: Pool,
    /// One thread each, so that neither queues behind signatures, and its data stays in one cache.
    pub execute: Pool,
    pub intake: Pool,
    /// Apart, so that neither clients nor peers can keep the head's own disk work waiting.
    pub disk: Pool,
    pub client_disk: Pool,
    pub peer_disk: Pool,
}

impl Threads {
    pub fn new(cores: usize) -> io::Result<Self> {
        let (mut voter, mut network) = (Builder::new_current_thread(), Builder::new_multi_thread());
        network.worker_threads(cores.div_ceil(2)).thread_name("network");
        let pools = Pools {
            compute: Pool::new("compute", cores),
            checks: Pool::new("checks", cores),
            execute: Pool::new("execute", 1),
            intake: Pool::new("intake", 1),
            disk: Pool::new("disk", DISK_THREADS),
            client_disk: Pool::new("client-disk", cores.div_ceil(2)),
            peer_disk: Pool::new("peer-disk", DISK_THREADS),
        };
        let (voter, network) = (voter.enable_all().build()?, network.enable_all().build()?);
        Ok(Self { voter, network, pools })
    }

    pub fn pools(&self) -> Pools {
        self.pools.clone()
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
        self.network.shutdown_background();
        result
    }
}
