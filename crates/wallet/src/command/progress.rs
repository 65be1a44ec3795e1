//! A command waits for as long as it gets further, and says how far it is.

use std::fmt::Arguments;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use super::Say;
use crate::core::Handle;

const LINE_INTERVAL: Duration = Duration::from_secs(1);

pub struct Progress<'a> {
    patience: Duration,
    say: &'a Say,
    moved_at: Instant,
    said_at: Instant,
    old_pages: u64,
    listed_pages: u64,
}

impl<'a> Progress<'a> {
    pub fn new(patience: Duration, say: &'a Say) -> Self {
        Self {
            patience,
            say,
            moved_at: Instant::now(),
            said_at: Instant::now(),
            old_pages: 0,
            listed_pages: 0,
        }
    }

    pub fn note(&mut self, line: Arguments) {
        self.moved_at = Instant::now();
        if self.said_at.elapsed() >= LINE_INTERVAL {
            self.said_at = self.moved_at;
            (self.say)(line.to_string());
        }
    }

    /// False once nothing has moved for too long.
    pub async fn goes_on(&mut self, core: &Handle) -> bool {
        if let Some(summary) = core.inspect(|wallet| wallet.summary()).await
            && std::mem::replace(&mut self.old_pages, summary.counts.old_pages) < self.old_pages
        {
            let read = summary.read_through;
            let saved = core.members.link.borrow().saved.max(read);
            self.note(format_args!("reading this account's history: snapshot {read} of {saved}"));
        }
        let listed = core.members.pages.of_all.load(Relaxed);
        if std::mem::replace(&mut self.listed_pages, listed) < listed {
            self.note(format_args!("listing this account's entries: page {listed}"));
        }
        self.moved_at.elapsed() <= self.patience
    }
}
