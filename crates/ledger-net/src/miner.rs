//! Makes blocks on time, on a thread of its own.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use headwater_ledger::{Erased, Rollback};

use crate::admission::Admission;
use crate::service::{Failure, Service};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RandomRollbacks {
    /// One follows each block with a chance of one in this many.
    pub mean_blocks: u64,
    /// Depths are uniform from 1 to this, and never reach a final block.
    pub max_depth: u64,
    pub erased: Erased,
}

pub(crate) enum Signal {
    BlockTimeChanged,
    Stop,
}

pub(crate) fn run(
    service: &Service,
    admission: &Admission,
    rollbacks: Option<RandomRollbacks>,
    signals: &Receiver<Signal>,
) -> Result<(), Failure> {
    // After a restart, subscribers get a whole interval to come back.
    let mut previous = Instant::now();
    loop {
        let interval = Duration::from_millis(service.info()?.config.block_ms);
        // Missed blocks are not made up: a burst would run windows before anyone could answer.
        let due = (previous + interval).max(Instant::now());
        match signals.recv_timeout(due.saturating_duration_since(Instant::now())) {
            Ok(Signal::BlockTimeChanged) => continue,
            Ok(Signal::Stop) | Err(RecvTimeoutError::Disconnected) => return Ok(()),
            Err(RecvTimeoutError::Timeout) => {}
        }
        admission.await_checks()?;
        service.mine_on_time()?;
        let delay = due.elapsed();
        service.note_block_delay(delay);
        previous = if delay < interval / 2 { due } else { Instant::now() };
        if let Some(rollbacks) = rollbacks {
            maybe_roll_back(service, rollbacks)?;
        }
    }
}

fn maybe_roll_back(service: &Service, rollbacks: RandomRollbacks) -> Result<(), Failure> {
    let info = service.info()?;
    let max_depth = rollbacks.max_depth.min(info.height - info.final_height);
    if max_depth == 0 || rand::random_range(0..rollbacks.mean_blocks.max(1)) != 0 {
        return Ok(());
    }
    match service.roll_back(Rollback::new(rand::random_range(1..=max_depth), rollbacks.erased)) {
        // An operator's own rollback may just have shortened the chain.
        Ok(_) | Err(Failure::Refused(_)) => Ok(()),
        Err(failure) => Err(failure),
    }
}
