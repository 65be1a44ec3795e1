//! SIGTERM, Ctrl-C and SIGHUP, which hold at any moment: during a start, and while another program
//! takes this one's place.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, mpsc};

use anyhow::Result;
use headwater_release::Image;
use nix::sys::signal::{SigSet, Signal, kill};
use nix::unistd::Pid;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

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

/// For a process that may give way to another program. The ledger's thread, which never waits for a
/// disk, takes its signals. Once that blocks them too, they stay pending for the next program.
pub struct Signals {
    is_stopped: Arc<AtomicBool>,
}

impl Signals {
    /// Call it before any thread is started.
    pub fn take() -> Result<Self> {
        // An `exec` first stops ignoring SIGPIPE, while other threads write to peers that have gone.
        (Self::all() | Signal::SIGPIPE).thread_block()?;
        end_start_at_signals()?;
        // First, so that it is set before the reload can begin.
        signal_hook::flag::register(SIGHUP, headwater_http::IS_RELOAD_DUE.clone())?;
        headwater_http::listen_for_hangups()?;
        let this = Self { is_stopped: Arc::default() };
        for number in [SIGTERM, SIGINT] {
            signal_hook::flag::register(number, this.is_stopped.clone())?;
        }
        Self::set_takers_mask(SigSet::thread_unblock).map(|()| this)
    }

    /// Runs `successor` in this process's place, or exits if it has been told to stop. Returns only
    /// if that fails.
    pub fn give_way(&self, successor: &Image) -> anyhow::Error {
        crate::stderr::flush(crate::LAST_WORDS_PATIENCE / 20);
        // A helper that the ledger's thread has started may still take a signal.
        IS_STARTING.store(true, SeqCst);
        if let Err(error) = Self::set_takers_mask(SigSet::thread_block) {
            return error;
        }
        if self.is_stopped.load(SeqCst) {
            std::process::exit(0);
        }
        // It would otherwise go on with a token that the operator has just taken away.
        if successor.keeps_settings() && headwater_http::is_reloading() {
            let _ = kill(Pid::this(), Signal::SIGHUP);
        }
        let failure = successor.take_over();
        Self::set_takers_mask(SigSet::thread_unblock).err().unwrap_or(failure)
    }

    fn set_takers_mask(change: fn(&SigSet) -> nix::Result<()>) -> Result<()> {
        let (done, outcome) = mpsc::channel();
        headwater_ledger_net::ledger_thread().spawn(async move { done.send(change(&Self::all())) });
        Ok(outcome.recv()??)
    }

    fn all() -> SigSet {
        SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT, Signal::SIGHUP])
    }
}
