//! How commands print: text for people, or JSON with `--json`.
//!
//! Results go to standard output. Progress, errors and logs go to standard error.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write, stdin, stdout};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::Context;
use headwater_client::Journal;
use serde::Serialize;
use tracing::level_filters::LevelFilter;

use crate::arguments::without_secrets;
use crate::stderr::{self, QueuedStderr};

/// For progress to appear before the result that follows it.
const PROGRESS_PATIENCE: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, Copy)]
pub struct Output {
    pub json: bool,
}

/// Why a result could not be written.
static LOST_RESULT: OnceLock<io::Error> = OnceLock::new();

impl Output {
    pub fn new(json: bool) -> Self {
        Self { json }
    }

    /// Prints `value` as one line of JSON, or else `text`. If that fails, the command goes on, and
    /// then [fails](Self::check_results).
    pub fn result(self, value: &impl Serialize, text: impl Display) {
        // A reader that has had enough, as in `| head`, has lost nothing.
        if let Err(error) = self.print(value, text)
            && error.kind() != io::ErrorKind::BrokenPipe
        {
            let _ = LOST_RESULT.set(error);
        }
    }

    pub fn check_results(self) -> anyhow::Result<()> {
        let Some(error) = LOST_RESULT.get() else { return Ok(()) };
        anyhow::bail!("the command ran, but its result cannot be written: {error}")
    }

    /// Prints the result of a payment that was made. If that fails, the journal keeps the payment,
    /// so that a rerun makes no second one.
    pub fn payment(
        self,
        value: &impl Serialize,
        text: impl Display,
        journal: Option<Journal>,
    ) -> anyhow::Result<()> {
        // It is written at one go, so a broken pipe means that nobody has read any of it.
        self.print(value, text).context(
            "the payment was made: run the same command again to see it, as its result cannot be written",
        )?;
        journal.map_or(Ok(()), Journal::finish)
    }

    /// The result of a service that has started. It may share a full pipe with the log, so this
    /// does not wait.
    pub fn announce(self, value: serde_json::Value, text: String) {
        headwater_threads::Pool::new("stdout", 1).spawn(move || _ = self.print(&value, text));
    }

    fn print(self, value: &impl Serialize, text: impl Display) -> io::Result<()> {
        stderr::flush(PROGRESS_PATIENCE);
        let lines = match self.json {
            true => serde_json::to_string(value).expect("results have string keys") + "\n",
            false => format!("{text}\n"),
        };
        stdout().write_all(lines.as_bytes())
    }

    pub fn progress(self, text: impl Display) {
        self.aside("progress", "", text);
    }

    /// Whether the user, shown `stakes`, types `word`. Fails where there is no terminal to ask at.
    pub fn is_confirmed(self, stakes: &str, word: &str) -> anyhow::Result<bool> {
        anyhow::ensure!(stdin().is_terminal(), "{stakes}: add --yes to go ahead");
        self.progress(format_args!("{stakes}\ntype `{word}` to go ahead:"));
        let mut typed = String::new();
        stdin().read_line(&mut typed)?;
        Ok(typed.trim() == word)
    }

    pub fn error(self, error: &anyhow::Error) {
        self.aside("error", "error: ", format_args!("{error:#}"));
    }

    fn aside(self, field: &str, prefix: &str, text: impl Display) {
        let text = without_secrets(&text.to_string());
        let line = if self.json {
            format!("{}\n", serde_json::json!({ field: text }))
        } else {
            format!("{prefix}{text}\n")
        };
        stderr::push(line.into());
    }

    /// For commands that keep running. `HEADWATER_LOG` sets the level, from `error` to `trace`.
    pub fn start_logging(self) {
        let level = std::env::var("HEADWATER_LOG").ok().and_then(|level| level.parse().ok());
        let logs = tracing_subscriber::fmt()
            .with_max_level(level.unwrap_or(LevelFilter::INFO))
            .with_target(false)
            .with_writer(|| QueuedStderr)
            .log_internal_errors(false);
        if self.json {
            logs.json().flatten_event(true).init();
        } else {
            logs.with_ansi(std::io::stderr().is_terminal()).init();
        }
    }
}
