//! Ends a test whose command hangs, and says which it was.

use std::io;
use std::process::{Command, Output};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};

use headwater_devnet::PATIENCE;

/// Fails the whole test unless it is dropped in time. A blocked thread could not be made to panic.
pub struct Limit {
    _hung_up_on_drop: Sender<()>,
}

impl Limit {
    pub fn of(what: impl Into<String>) -> Self {
        let (what, (sender, receiver)) = (what.into(), mpsc::channel());
        std::thread::spawn(move || {
            if receiver.recv_timeout(PATIENCE) == Err(RecvTimeoutError::Timeout) {
                eprintln!("`{what}` has not ended in {PATIENCE:?}");
                std::process::exit(1);
            }
        });
        Self { _hung_up_on_drop: sender }
    }
}

pub trait InTime {
    /// As [`Command::output`], under a [`Limit`].
    fn output_in_time(&mut self) -> io::Result<Output>;
}

impl InTime for Command {
    fn output_in_time(&mut self) -> io::Result<Output> {
        let _limit = Limit::of(format!("{self:?}"));
        self.output()
    }
}
