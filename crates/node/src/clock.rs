//! Time that keeps running through pauses and suspends, and a timer finer than Tokio's millisecond.

use std::io;
use std::os::fd::OwnedFd;

pub use headwater_ledger_net::{mono_us, now};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::{Interest, unix::AsyncFd};

/// Has the calling runtime watch it.
pub fn watch_readable(fd: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    // Unsound only for a descriptor that can be closed elsewhere, and an `OwnedFd` cannot.
    #[allow(deprecated)]
    AsyncFd::with_interest(fd, Interest::READABLE)
}

pub struct Timer {
    fd: AsyncFd<OwnedFd>,
    armed_for_us: u64,
}

impl Timer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let fd = timerfd_create(TimerfdClockId::Boottime, flags)?;
        let fd = watch_readable(fd)?;
        Ok(Self { fd, armed_for_us: u64::MAX })
    }

    /// Returns at `at_us` or sooner: a deadline that only moves later costs no system call.
    pub async fn wake_by(&mut self, at_us: u64) -> io::Result<()> {
        if at_us < self.armed_for_us {
            let (tv_sec, micros) = ((at_us / 1_000_000) as _, at_us % 1_000_000);
            // The extra nanosecond keeps a time of zero from meaning "never".
            let it_value = Timespec { tv_sec, tv_nsec: (micros * 1000 + 1) as _ };
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            timerfd_settime(&self.fd, TimerfdTimerFlags::ABSTIME, &once)?;
            self.armed_for_us = at_us;
        }
        // Arming resets the count, so it need not be read.
        self.fd.readable().await?.clear_ready();
        self.armed_for_us = u64::MAX;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_timer_fires_each_time_it_is_armed_and_never_early() {
        let mut timer = Timer::new().unwrap();
        timer.wake_by(0).await.unwrap();
        for _ in 0..20 {
            let at_us = mono_us() + 200;
            timer.wake_by(at_us).await.unwrap();
            assert!(mono_us() >= at_us);
        }
    }
}
