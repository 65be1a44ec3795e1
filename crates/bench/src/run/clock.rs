//! The run's time, and sleeps that end on time.

use std::io;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::net::unix::pipe::Receiver;

/// Counts microseconds from the start of traffic. Until then it reads 0.
#[derive(Debug, Clone, Copy)]
pub struct Clock {
    start: Instant,
}

pub fn unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}

impl Clock {
    pub fn starting_now() -> Self {
        Self { start: Instant::now() }
    }

    pub fn starting_at(start_unix_ms: u64) -> Self {
        let (now, now_ms) = (Instant::now(), unix_ms());
        let gap = Duration::from_millis(start_unix_ms.abs_diff(now_ms));
        let start = if start_unix_ms > now_ms { Some(now + gap) } else { now.checked_sub(gap) };
        Self { start: start.unwrap_or(now) }
    }

    pub fn now_us(self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    pub fn instant(self, at_us: u64) -> Instant {
        self.start + Duration::from_micros(at_us)
    }

    /// Up to a millisecond late.
    pub async fn sleep_until(self, at_us: u64) {
        tokio::time::sleep_until(self.instant(at_us).into()).await;
    }
}

/// Tokio's own timers round up to a millisecond, which would be added to every wait measured.
pub struct PreciseTimer(Receiver);

impl PreciseTimer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // Not a pipe, but this is how Tokio waits on a descriptor with no unsafe code.
        Receiver::from_owned_fd_unchecked(timer).map(Self)
    }

    /// Cancel-safe.
    pub async fn sleep_until(&self, deadline: Instant) -> io::Result<()> {
        loop {
            let left = deadline.saturating_duration_since(Instant::now());
            if left.is_zero() {
                return Ok(());
            }
            let it_value = Timespec::try_from(left).map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            // Setting it also clears the last expiry, so there is nothing to read.
            rustix::time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)?;
            self.0.readable().await?;
            let _ = self.0.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        }
    }
}
