//! SIGTERM, Ctrl-C and SIGHUP, which hold at any moment: during a start, and while another program
//! takes this one's place.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, mpsc};
use std::thread::JoinHandle;

use anyhow::Result;
use headwater_release::Image;
use nix::sys::signal::{SigSet, Signal};
use signal_hook::consts::{SIGINT, SIGTERM};

static IS_STARTING: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));

/// Has SIGTERM and Ctrl-C end the process at once, until [`stop_signal`] is awaited. A container's
/// first process has no such default.
pub fn end_start_at_signals() -> Result<()> {
    for number in [SIGTERM, SIGINT] {
        signal_hook::flag::register_conditional_shutdown(number, 0, IS_STARTING.clone())?;
    }
    Ok(())
}

/// Completes at SIGTERM or Ctrl-C. Call it inside the runtime, before any slow start-up.
///
/// Until it is first awaited, those end the process at once. A start can hang anywhere, and has
/// promised nothing yet.
pub fn stop_signal() -> Result<impl Future<Output = ()>> {
    use tokio::signal::unix::{SignalKind, signal};
    end_start_at_signals()?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        IS_STARTING.store(false, SeqCst);
        tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} }
    })
}

/// For a process that may give way to another program. One thread takes all its signals. Once that
/// has ended, each has either been handled or stays pending for the next program.
pub struct Signals {
    is_stopped: Arc<AtomicBool>,
    /// The thread ends with the sender.
    taker: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl Signals {
    /// Call it before any thread is started.
    pub fn take() -> Result<Self> {
        Self::all().thread_block()?;
        end_start_at_signals()?;
        headwater_http::listen_for_hangups()?;
        let mut this = Self { is_stopped: Arc::default(), taker: None };
        for number in [SIGTERM, SIGINT] {
            signal_hook::flag::register(number, this.is_stopped.clone())?;
        }
        this.start_taker()?;
        Ok(this)
    }

    /// Runs `successor` in this process's place, or exits if it has been told to stop. Returns only
    /// if that fails.
    pub fn give_way(&mut self, successor: &Image) -> anyhow::Error {
        crate::stderr::flush(crate::LAST_WORDS_PATIENCE / 20);
        if let Some((keep, thread)) = self.taker.take() {
            drop(keep);
            let _ = thread.join();
        }
        if self.is_stopped.load(SeqCst) {
            std::process::exit(0);
        }
        let failure = successor.take_over();
        self.start_taker().err().unwrap_or(failure)
    }

    fn start_taker(&mut self) -> Result<()> {
        let (keep, kept) = mpsc::channel();
        let take = move || {
            Self::all().thread_unblock().expect("the signals exist");
            let _ = kept.recv();
        };
        self.taker = Some((keep, std::thread::Builder::new().name("signals".into()).spawn(take)?));
        Ok(())
    }

    fn all() -> SigSet {
        SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT, Signal::SIGHUP])
    }
}
