//! How commands print: text for people, or JSON with `--json`.
//!
//! Results go to standard output. Progress, errors and logs go to standard error.

use std::fmt::Display;
use std::io::{IsTerminal, Write, stdin, stdout};
use std::time::Duration;

use serde::Serialize;
use tracing::level_filters::LevelFilter;

use crate::stderr::{self, QueuedStderr};

/// For progress to appear before the result that follows it.
const PROGRESS_PATIENCE: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, Copy)]
pub struct Output {
    pub json: bool,
}

// Write errors are ignored throughout: a closed pipe, as in `| head`, must not abort the program.
impl Output {
    /// Prints `value` as one line of JSON, or else `text`.
    pub fn result(self, value: &impl Serialize, text: impl Display) {
        stderr::flush(PROGRESS_PATIENCE);
        let _ = if self.json {
            let line = serde_json::to_string(value).expect("results have string keys");
            writeln!(stdout(), "{line}")
        } else {
            writeln!(stdout(), "{text}")
        };
    }

    /// The result of a service that has started. It may share a full pipe with the log, so this
    /// does not wait.
    pub fn announce(self, value: serde_json::Value, text: String) {
        std::thread::spawn(move || self.result(&value, text));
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
        let line = if self.json {
            format!("{}\n", serde_json::json!({ field: text.to_string() }))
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
