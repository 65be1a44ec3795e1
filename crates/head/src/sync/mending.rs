//! Tries what the disk cannot give again for ever, and has others send a copy meanwhile.
//!
//! Invariant: neither the state nor any file is dropped for it. So errors at every member at once
//! cost only time, and one bad sector costs one fetch. A member that is behind also looks on its own
//! disk, which keeps the rounds that a fresh log has left behind.

use std::ops::Range;

use super::catch_up::{CatchUp, Delivery, Verified};
use crate::executor::Retry;
use crate::jobs::Task;
use crate::jobs::fetch::VerifiedRound;
use crate::jobs::mend::{Mended, Need};
use crate::notice::Notice;
use crate::outbox::Outbox;
use crate::timing::DISK_RETRY_US;

#[derive(Default)]
pub(crate) struct Mending {
    is_wanted: bool,
    retry: Retry,
    lacking: Option<Range<u64>>,
    /// The rounds ahead of the state that were last looked for.
    sought: Range<u64>,
    /// They wait for the next job.
    verified: Option<Verified>,
    /// While a job runs. It has the delivery of the rounds that it keeps, if any.
    running: Option<Option<Delivery>>,
}

impl Mending {
    pub fn ask_for_look(&mut self) {
        self.is_wanted = true;
    }

    /// For when the disk has changed.
    pub fn forget_lacking(&mut self) {
        self.lacking = None;
    }

    pub fn lacking(&self) -> Option<Range<u64>> {
        self.lacking.clone()
    }

    /// While it is, what is lacking is about to change.
    pub fn is_busy(&self) -> bool {
        self.verified.is_some() || matches!(self.running, Some(Some(_)))
    }

    pub fn on_verified(&mut self, verified: Verified) {
        self.verified.get_or_insert(verified);
    }

    pub fn advance(&mut self, need: Need, out: &mut Outbox) {
        // Waiting for the log keeps salvaged rounds from piling up in memory.
        self.is_wanted |=
            !need.ahead.is_empty() && need.ahead != self.sought && out.is_all_durable();
        if self.running.is_none()
            && (self.verified.is_some() || (self.is_wanted && self.retry.is_due(out)))
        {
            let (rounds, delivery) =
                self.verified.take().map(|it| (it.rounds, it.delivery)).unzip();
            let rounds = rounds.into_iter().flatten().map(|(round, _)| round).collect();
            (self.is_wanted, self.running) = (false, Some(delivery));
            self.sought = need.ahead.clone();
            out.run(Task::Mend { need, rounds });
        }
    }

    /// Returns the rounds to run next.
    pub fn on_mended(
        &mut self,
        mended: Mended,
        catch_up: &mut CatchUp,
        out: &mut Outbox,
    ) -> Vec<VerifiedRound> {
        let Mended { kept, salvaged, lacking, has_unread } = mended;
        for error in kept.as_ref().err().into_iter().chain(salvaged.as_ref().err()) {
            out.notify(Notice::CannotMend(error.to_string()));
        }
        if let Some(delivery) = self.running.take().expect("a job was running") {
            catch_up.on_replayed(delivery, kept.unwrap_or(false), out);
        }
        if let (None, Some(lacking)) = (&self.lacking, &lacking) {
            out.notify(Notice::LogCutOff { first: lacking.start });
        }
        if has_unread || lacking.is_some() || salvaged.is_err() {
            self.is_wanted = true;
            self.retry.on_failure(DISK_RETRY_US, out);
        } else {
            self.retry = Retry::default();
        }
        self.lacking = lacking;
        salvaged.unwrap_or_default()
    }
}
