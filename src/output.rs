//! How commands print: text for people, or JSON with `--json`.
//!
//! Results go to standard output. Progress, errors and logs go to standard error.

use std::fmt::Display;
use std::io::{IsTerminal, Write, stderr, stdout};

use serde::Serialize;
use tracing::level_filters::LevelFilter;

#[derive(Debug, Clone, Copy)]
pub struct Output {
    pub json: bool,
}

// Write errors are ignored throughout: a closed pipe, as in `| head`, must not abort the program.
impl Output {
    /// Prints `value` as one line of JSON, or else `text`.
    pub fn result(self, value: &impl Serialize, text: impl Display) {
        let _ = if self.json {
            let line = serde_json::to_string(value).expect("results have string keys");
            writeln!(stdout(), "{line}")
        } else {
            writeln!(stdout(), "{text}")
        };
    }

    pub fn progress(self, text: impl Display) {
        self.aside("progress", "", text);
    }

    pub fn error(self, error: &anyhow::Error) {
        self.aside("error", "error: ", format_args!("{error:#}"));
    }

    fn aside(self, field: &str, prefix: &str, text: impl Display) {
        let _ = if self.json {
            writeln!(stderr(), "{}", serde_json::json!({ field: text.to_string() }))
        } else {
            writeln!(stderr(), "{prefix}{text}")
        };
    }

    /// For commands that keep running. `HEADWATER_LOG` sets the level, from `error` to `trace`.
    pub fn start_logging(self) {
        let level = std::env::var("HEADWATER_LOG").ok().and_then(|level| level.parse().ok());
        let logs = tracing_subscriber::fmt()
            .with_max_level(level.unwrap_or(LevelFilter::INFO))
            .with_target(false)
            .with_writer(stderr)
            .log_internal_errors(false);
        if self.json {
            logs.json().flatten_event(true).init();
        } else {
            logs.with_ansi(stderr().is_terminal()).init();
        }
    }
}
