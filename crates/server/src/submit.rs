//! The way of one connection's transfers to the member, and of their answers back.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use bytes::Bytes;
use headwater_api::Outcome;
use headwater_format::limits::MAX_TRANSFER_BYTES;
use headwater_format::{Address, Answer, Invalid, Refusal};
use headwater_head::Sender;
use headwater_state::check_transfers;
use tokio::sync::mpsc;

use crate::app::App;
use crate::budget::Budget;
use crate::credit::{DEAR, Repayment, cost};
use crate::open::{Open, OpenTransfers};
use crate::problem::{Problem, Result};
use crate::{Call, Saved};

/// Answers that are ready together are taken together, up to about this many.
const ANSWERS_AT_ONCE: usize = 4096;
/// Transfers that are checked apart go this many at a time, so that others get their turns.
const SCREENED_AT_ONCE: usize = 64;

pub type Answers = Vec<(u64, Answer)>;
/// For a limited token, the only addresses at which its transfers may spend.
pub type OnlyAt = Option<Arc<[Address]>>;

/// Hands transfers to the member.
#[derive(Clone)]
pub struct Submitter {
    app: Arc<App>,
    budget: Arc<Budget>,
    answers: mpsc::UnboundedSender<Answers>,
    only_at: OnlyAt,
}

/// The transfers that still need an answer.
pub struct Unanswered {
    app: Arc<App>,
    budget: Arc<Budget>,
    open: OpenTransfers,
    answers: mpsc::UnboundedReceiver<Answers>,
}

/// Transfers in order, each with its key and its cost.
pub struct Listed {
    transfers: Vec<(u64, Bytes)>,
    costs: Vec<u64>,
}

/// For the caller of this request.
pub fn channel(app: &Arc<App>, only_at: OnlyAt) -> (Submitter, Unanswered) {
    let (budget, (sender, answers)) = (app.budgets.of_caller(), mpsc::unbounded_channel());
    let submitter =
        Submitter { app: app.clone(), budget: budget.clone(), answers: sender, only_at };
    (submitter, Unanswered { app: app.clone(), budget, open: OpenTransfers::default(), answers })
}

impl Submitter {
    /// Whether so many are refused unread, as the member has room for none.
    pub fn turns_away(&self, count: usize) -> bool {
        count > 0
            && !self.budget.is_within_share()
            && self.app.admission.turns_away(count, self.saved(), Instant::now())
    }

    /// Until when a socket that has had so many refusals is not read.
    pub fn rest_after(&self, refusals: usize) -> Option<tokio::time::Instant> {
        self.budget.rest.after(refusals, self.app.backend.cores, tokio::time::Instant::now())
    }

    fn saved(&self) -> Saved {
        let transfers = self.app.backend.saved_transfers.load(Relaxed);
        Saved { snapshot: self.app.saved(), transfers }
    }

    /// Waits for the token's credit, and refuses those that the member has no room for.
    pub async fn submit(self, Listed { mut transfers, costs }: Listed) -> Result<()> {
        let (credit, mut costs) = (&self.budget.credit, &costs[..]);
        let has_dear = costs.iter().any(|&cost| cost > DEAR);
        while !costs.is_empty() {
            let is_suspect = credit.is_suspect(costs.len());
            let is_screened = has_dear || is_suspect;
            let most = if is_screened { SCREENED_AT_ONCE.min(costs.len()) } else { costs.len() };
            let count = credit.pay(&costs[..most]).await;
            if count == 0 {
                self.tell(transfers.drain(..most), Refusal::Busy);
                costs = &costs[most..];
                continue;
            }
            let rest = transfers.split_off(count);
            let mut paid = std::mem::replace(&mut transfers, rest);
            let least_screened = if is_suspect || credit.is_suspect(0) { 0 } else { DEAR };
            let needs_screening =
                is_screened && costs[..count].iter().any(|&it| it > least_screened);
            costs = &costs[count..];

            let (lengths, is_within_share) =
                (paid.iter().map(|it| it.1.len()), self.budget.is_within_share());
            let App { admission, backend, .. } = &*self.app;
            let mut seats = admission.admit(lengths, is_within_share, self.saved(), Instant::now());
            self.tell(paid.drain(seats.count()..), Refusal::Busy);
            self.refuse(&mut paid, Invalid::TooLarge, |bytes| bytes.len() > MAX_TRANSFER_BYTES);
            if needs_screening && !paid.is_empty() {
                paid = self.without_forgeries(paid).await?;
            }
            if !paid.is_empty() {
                seats.free(seats.count() - paid.len());
                let answers = self.answers.clone();
                let (caller, only_at) = (self.budget.caller, self.only_at.clone());
                let sender = Sender { caller, is_within_share, only_at };
                let call = Call::Submit { transfers: paid, answers, sender, seats };
                backend.calls.send(call).await.map_err(|_| Problem::stopping())?;
            }
        }
        Ok(())
    }

    /// One bad signature makes a whole batch several times as dear to check.
    async fn without_forgeries(
        &self,
        mut transfers: Vec<(u64, Bytes)>,
    ) -> Result<Vec<(u64, Bytes)>> {
        let submitter = self.clone();
        let screening = self.app.off_thread(move || {
            let mut checked = check_transfers(transfers.iter().map(|it| &it.1[..])).into_iter();
            submitter.refuse(&mut transfers, Invalid::BadWitness, |_| {
                checked.next().and_then(|one| one.fault()) == Some(Invalid::BadWitness)
            });
            Ok(transfers)
        });
        screening.await
    }

    fn refuse(
        &self,
        transfers: &mut Vec<(u64, Bytes)>,
        why: Invalid,
        mut applies: impl FnMut(&Bytes) -> bool,
    ) {
        self.tell(transfers.extract_if(.., |(_, bytes)| applies(bytes)), Refusal::Invalid(why));
    }

    fn tell(&self, refused: impl Iterator<Item = (u64, Bytes)>, why: Refusal) {
        let refused: Answers = refused.map(|(key, _)| (key, Answer::Refused(why))).collect();
        if !refused.is_empty() {
            let _ = self.answers.send(refused);
        }
    }
}

impl Unanswered {
    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn list(&mut self, mut transfers: Vec<(u64, Bytes)>) -> Listed {
        let (arrived, saved_before) = (Instant::now(), self.app.saved());
        let mut costs = Vec::with_capacity(transfers.len());
        self.budget.count_open(transfers.len(), 0);
        transfers.retain_mut(|(tag, bytes)| {
            let open = Open { tag: *tag, arrived, saved_before, cost: None };
            let Some((key, cost)) = self.open.add(open, bytes, cost) else { return false };
            *tag = key;
            costs.push(cost);
            true
        });
        Listed { transfers, costs }
    }

    /// Under the client's tags. None once nothing can answer any more. Cancel-safe.
    pub async fn next(&mut self) -> Option<Answers> {
        let mut ready = self.answers.recv().await?;
        while ready.len() < ANSWERS_AT_ONCE
            && let Ok(more) = self.answers.try_recv()
        {
            ready.extend(more);
        }
        Some(self.take(ready))
    }

    /// For when the client has left: its token is still repaid for what gets saved, and only that.
    pub async fn settle(mut self) {
        while self.len() > 0 && self.next().await.is_some() {}
    }

    fn take(&mut self, answers: Answers) -> Answers {
        let (mut runs, mut repayment) = (Vec::new(), Repayment::default());
        let (open_before, mut tagged) = (self.open.len(), Vec::with_capacity(answers.len()));
        let mut tell = |Open { tag, arrived, saved_before, cost }, answer| {
            cost.into_iter().for_each(|cost| repayment.add(cost, answer, saved_before));
            let outcome = Outcome::of(answer);
            match runs.last_mut() {
                Some((same, since, count)) if (*same, *since) == (outcome, arrived) => *count += 1,
                _ => runs.push((outcome, arrived, 1)),
            }
            tagged.push((tag, answer));
        };
        answers.into_iter().for_each(|(key, answer)| self.open.answer(key, answer, &mut tell));
        self.budget.count_open(0, open_before - self.open.len());
        self.budget.credit.repay(repayment);
        self.app.metrics.record(runs);
        tagged
    }
}

impl Drop for Unanswered {
    fn drop(&mut self) {
        self.budget.count_open(0, self.open.len());
    }
}
