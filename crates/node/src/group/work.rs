//! Measures what this process uses, and tries whether it could get more.

use std::sync::atomic::Ordering::Relaxed;
use std::{fs, thread};

use headwater_group::{CORE_PERCENT, Usage};
use rustix::time::{ClockId, clock_gettime};

use crate::clock::mono_us;
use crate::link::SENT_BYTES;

/// Call it on the voting thread.
pub fn usage() -> Usage {
    Usage {
        processor_us: read_us(ClockId::ProcessCPUTime),
        voting_thread_us: read_us(ClockId::ThreadCPUTime),
        queued_us: queued_us().unwrap_or(0),
        sent_bytes: SENT_BYTES.load(Relaxed),
        ..Usage::default()
    }
}

fn queued_us() -> Option<u64> {
    let counts = fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    Some(counts.split(' ').nth(1)?.parse::<u64>().ok()? / 1_000)
}

fn read_us(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

/// Spins until it has had that much processor time, or until it is too late.
pub fn can_get(processor_us: u64, within_us: u64) -> bool {
    let threads = processor_us.div_ceil(within_us * CORE_PERCENT / 100);
    let until_us = mono_us() + within_us;
    let spin = || {
        while read_us(ClockId::ThreadCPUTime) < processor_us / threads && mono_us() < until_us {}
        mono_us() < until_us
    };
    thread::available_parallelism().is_ok_and(|cores| threads <= cores.get() as u64)
        && thread::scope(|scope| {
            let spawn =
                |_| thread::Builder::new().name("audition".into()).spawn_scoped(scope, spin);
            let spinning: Vec<_> = (0..threads).map(spawn).collect();
            spinning.into_iter().all(|it| it.is_ok_and(|it| it.join().unwrap_or(false)))
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gets_the_time_that_it_reports_and_never_more_than_all_cores_have() {
        let before = usage().processor_us;
        assert!(can_get(5_000, 60_000_000));
        assert!(usage().processor_us >= before + 5_000);
        assert!(!can_get(10_000_000, 1_000));
    }
}
