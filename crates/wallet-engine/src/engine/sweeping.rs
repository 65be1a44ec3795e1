//! How a wallet becomes the only one that can pay, and what ends that.

use std::io;
use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBuilder};
use headwater_format::limits::MAX_INPUTS;
use headwater_mutants::mutant;

use super::Engine;
use super::audit::Listed;
use super::held::NO_SWEEP;
use crate::*;

const LONGEST_PAUSE_MS: u64 = 1000;
/// The bounds of the random pauses after each failed attempt.
const PAUSES: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(30))
    .with_max_delay(Duration::from_millis(LONGEST_PAUSE_MS))
    .with_max_times(7);

pub enum Phase {
    StandingBy {
        was_replaced: bool,
    },
    /// Reads history first. That shows whether to give way, and leaves little to read after the sweep.
    Looking {
        read: u64,
    },
    /// Each account's snapshot and entries. No feed is read meanwhile, or money could arrive unseen
    /// between the two.
    Listing(Vec<Option<(u64, Vec<Coin>)>>),
    Sweeping,
    /// Only reads that began after the last account was swept count: until then, others could pay.
    Reading {
        read: u64,
    },
    /// Leaves a memo in the accounts that had nothing to sweep. It then sweeps again, as a command may have
    /// found money there before the memo.
    Lending {
        borrowers: Vec<usize>,
    },
    Paying,
    /// The head has settled, and all of history is read.
    Ended,
}

#[derive(Default)]
pub struct Attempts {
    /// Numbers the listings.
    sweeps: u64,
    /// Since an id last ended. Wallets that compete pause for longer and longer.
    failed: usize,
    not_before_ms: u64,
    swept_ms: u64,
    /// The last snapshot with a transfer of the wallet's.
    pub newest_saved: u64,
    /// The snapshot and the wallet of the last sweep by a service, in any account.
    newest_sweep: Option<(u64, [u8; 8])>,
    /// Since it last took over.
    pub has_caught_up: bool,
}

impl Attempts {
    pub fn note_progress(&mut self) {
        self.failed = 0;
    }
}

impl<R: Rows> Engine<R> {
    pub fn standing(&self) -> Standing {
        match self.phase {
            Phase::StandingBy { was_replaced } => Standing::StandingBy { was_replaced },
            Phase::Paying | Phase::Ended => Standing::Current,
            _ => Standing::CatchingUp,
        }
    }

    /// Whether the purses hold what a sweep took.
    pub(super) fn has_swept(&self) -> bool {
        matches!(
            self.phase,
            Phase::Sweeping | Phase::Reading { .. } | Phase::Lending { .. } | Phase::Paying
        )
    }

    pub(super) fn take_over(&mut self) {
        if matches!(self.phase, Phase::StandingBy { .. }) && self.bar.is_none() {
            self.attempts = Attempts { sweeps: self.attempts.sweeps, ..Attempts::default() };
            self.start_again();
        }
    }

    pub(super) fn on_status(&mut self, status: HeadStatus) {
        let was_settled = self.is_settled();
        self.status = Some(HeadStatus { is_settled: status.is_settled || was_settled, ..status });
        if status.is_settled && !was_settled && self.has_swept() {
            self.start_again();
        }
        // There is nothing left to compete for, and no memo tells of the ids that fail now.
        if status.is_settled && self.role == Role::Service {
            self.take_over();
        }
    }

    pub fn is_settled(&self) -> bool {
        self.status.is_some_and(|status| status.is_settled)
    }

    pub(super) fn needs_ledger(&self) -> bool {
        self.status.is_some_and(|status| status.needs_ledger && !status.is_settled)
    }

    /// The one answer to every surprise. What is signed so far may yet be saved, until the next
    /// sweep kills it. History then tells.
    pub(super) fn start_again(&mut self) {
        let longest = PAUSES.build().take(self.attempts.failed).last().unwrap_or_default();
        let pause_ms = u64::from_le_bytes(self.draw()) % (longest.as_millis() as u64 + 1);
        self.attempts.failed += 1;
        self.pause_for(pause_ms);
        self.look();
    }

    fn look(&mut self) {
        let read = self.want_all_read();
        self.lay_down(Phase::Looking { read });
    }

    fn pause_for(&mut self, pause_ms: u64) {
        self.attempts.not_before_ms = self.attempts.not_before_ms.max(self.now_ms + pause_ms);
    }

    fn lay_down(&mut self, phase: Phase) {
        self.phase = phase;
        self.flights.forget_all();
        self.open.values_mut().for_each(|open| open.flight = None);
        (self.verdicts, self.early) = Default::default();
        for account in &mut self.accounts {
            (account.purse, account.queue, account.listed) = Default::default();
        }
    }

    /// Another key or wallet has spent what this one meant to.
    pub(super) fn on_conflict(&mut self, account: usize) {
        if matches!(self.phase, Phase::Paying) {
            self.counts.conflicts += 1;
            self.effects.notices.push(Notice::OtherSpender { account });
        }
        self.start_again();
    }

    pub(super) fn note_service_sweep(&mut self, snapshot: u64, wallet: [u8; 8]) {
        self.attempts.newest_sweep = self.attempts.newest_sweep.max(Some((snapshot, wallet)));
    }

    /// For a feed that is read to its end. A standby has no sweep to show since when it uses an account.
    pub(super) fn note_following(&mut self, index: usize, through: u64) {
        if matches!(self.phase, Phase::StandingBy { .. })
            && self.attempts.newest_sweep.is_some_and(|(snapshot, _)| snapshot <= through)
        {
            self.memory.notes.followed.entry(self.accounts[index].address).or_insert(through);
        }
    }

    /// Two that sweep at once can each see the other's sweep, and give way. The last to sweep then
    /// goes on. One with a partner asks that.
    fn has_given_way_in_vain(&self) -> bool {
        let is_own = |(snapshot, wallet)| wallet == self.name() && snapshot <= self.read_through();
        matches!(self.phase, Phase::StandingBy { was_replaced: true })
            && self.role == Role::Service
            && self.bar.is_none()
            && self.attempts.newest_sweep.is_some_and(is_own)
            && !mutant("wallet-stays-replaced")
    }

    /// History shows a sweep that is later than this wallet's last.
    pub(super) fn on_later_sweep(&mut self, wallet: [u8; 8], is_service: bool) {
        if wallet == self.name() || !self.attempts.has_caught_up || self.role == Role::Command {
            return;
        }
        if !is_service {
            self.pause_for(LONGEST_PAUSE_MS);
        } else if !mutant("wallet-never-gives-way") {
            self.attempts.has_caught_up = false;
            self.effects.notices.push(Notice::Replaced);
            self.lay_down(Phase::StandingBy { was_replaced: true });
        }
    }

    fn name(&self) -> [u8; 8] {
        short_hash("wallet name", &self.seed)
    }

    pub(super) fn on_entries(
        &mut self,
        account: usize,
        sweep: u64,
        snapshot: u64,
        coins: Vec<Coin>,
    ) {
        if sweep == NO_SWEEP {
            self.on_held_entries(account, &coins);
        } else if let Phase::Listing(listings) = &mut self.phase
            && sweep == self.attempts.sweeps
        {
            listings[account] = Some((snapshot, coins));
        }
    }

    /// Moves on to the next phase, if this one is done.
    pub(super) fn advance(&mut self) -> io::Result<()> {
        if self.has_given_way_in_vain() {
            self.take_over();
            // So it still gives way to one that sweeps again.
            self.attempts.has_caught_up = true;
        }
        if matches!(self.phase, Phase::Paying) && self.has_stranded_money() {
            self.start_again();
        }
        if let Phase::Lending { borrowers } = &self.phase
            && self.flights.is_empty()
        {
            for index in borrowers {
                self.accounts[*index].memo_ms = Some(self.attempts.swept_ms);
            }
            self.look();
        }
        if let Phase::Looking { read } = self.phase
            && self.accounts.iter().all(|account| account.feed.has_tried(read))
            && self.now_ms >= self.attempts.not_before_ms
            && self.status.is_some()
            // With held entries, a feed may wait for the listing.
            && (!self.is_comparing() || self.has_held_entries())
            && !self.stop_if_barred()
        {
            self.attempts.sweeps += 1;
            let (sweep, signers) = (self.attempts.sweeps, self.signers.iter().enumerate());
            self.effects.questions.extend(signers.map(|(account, it)| Question::Entries {
                account,
                address: it.address,
                sweep,
            }));
            self.phase = Phase::Listing(vec![None; self.signers.len()]);
        }
        if let Phase::Listing(listings) = &mut self.phase
            && listings.iter().all(Option::is_some)
        {
            let listings = listings.drain(..).flatten().collect();
            self.sweep(listings);
        }
        if matches!(self.phase, Phase::Sweeping) && self.flights.is_empty() {
            let swept = self.accounts.iter_mut().filter(|it| !it.purse.own().is_empty());
            swept.for_each(|account| account.memo_ms = Some(self.attempts.swept_ms));
            let read =
                if mutant("wallet-reads-only-before-sweep") { 0 } else { self.want_all_read() };
            self.phase = Phase::Reading { read };
        }
        if let Phase::Reading { read } = self.phase
            && self.accounts.iter().all(|account| account.feed.has_read(read))
            && !self.is_comparing()
            && self.passes_audit()
            && !self.stop_if_barred()
        {
            let borrowers = self.move_loans();
            if self.flights.is_empty() {
                self.catch_up()?;
            } else {
                self.phase = Phase::Lending { borrowers };
            }
        }
        // Last, as the steps above may have taken any time.
        if matches!(self.phase, Phase::Paying) && self.needs_new_memos() {
            self.start_again();
        }
        Ok(())
    }

    fn catch_up(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.may_have_forgotten) {
            // The cache now counts as whole, and only its memory leads to unlisted addresses' endings.
            self.save_due_ms = 0;
        }
        self.phase = if self.is_settled() { Phase::Ended } else { Phase::Paying };
        self.attempts.has_caught_up = true;
        self.effects.notices.push(Notice::CaughtUp);
        self.end_recheck()?;
        self.take_up_tasks()
    }

    /// A service keeps what is pending, which its successor's memos or its partner may yet end.
    pub(super) fn stop_if_barred(&mut self) -> bool {
        self.bar = self.find_bar();
        let Some(bar) = self.bar.clone() else { return false };
        self.lay_down(Phase::StandingBy { was_replaced: true });
        if self.role == Role::Command {
            self.open_in_order().into_iter().for_each(|key| self.decide(key, Err(bar.clone())));
        } else if let Refusal::Moved(moved) = bar {
            self.effects.notices.push(Notice::Left(*moved));
        }
        true
    }

    /// Whether an account has paid out its last own entry, and has new money that only a sweep can take in.
    fn has_stranded_money(&self) -> bool {
        self.accounts.iter().any(|it| it.purse.own().is_empty() && it.purse.has_arrivals())
    }

    fn sweep(&mut self, listings: Vec<(u64, Vec<Coin>)>) {
        self.check_held_entries(&listings);
        (self.phase, self.attempts.swept_ms) = (Phase::Sweeping, self.now_ms);
        let memo = Memo::Sweep { wallet: self.name(), is_service: self.role != Role::Command };
        let accounts = if mutant("wallet-sweeps-one-account") { 1 } else { usize::MAX };
        for (index, (snapshot, coins)) in listings.into_iter().enumerate() {
            let with_formers = self.accounts.iter_mut().filter(|it| it.heir == index);
            with_formers.for_each(|account| account.swept_at = snapshot);
            self.accounts[index].listed = Some(Listed::new(&coins));
            if mutant("wallet-does-not-sweep") || index >= accounts {
                self.accounts[index].purse.exchange(&[], &[], &coins);
            } else if !self.is_settled() {
                coins.chunks(MAX_INPUTS).for_each(|coins| self.merge(index, coins, Some(memo)));
            }
        }
    }
}
