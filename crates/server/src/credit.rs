//! What a token may make the member check. `journal/decisions/sharing-the-api.md` has the figures.
//!
//! Each transfer is paid for before it is checked. One that gets saved is repaid with interest, so
//! an honest token's credit grows with its traffic. One that fails is not, and a token that has
//! nothing left gets only a trickle.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use headwater_format::limits::MAX_TRANSFER_BYTES;
use headwater_format::{Answer, Invalid, Refusal, Rejection, TransferView};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// An input costs 1, for looking it up.
const WITNESS_COST: u64 = 4;
const BYTES_PER_COST: usize = 512;
/// Twice what a member lets wait in usual transfers, so that overload is the member's to refuse.
const MOST: u64 = 600_000;
/// What a token has without earning it: a full frame of usual transfers.
const FREE: u64 = 25_000;
/// All that a token gets back unearned once it has lost that much, or it could send bursts of junk.
const FREE_AFTER_LOSSES: u64 = 1_000;
/// Refills up to what is free, each second.
const TRICKLE: u64 = 6_000;
/// Earned credit fades with this time constant, so that none is hoarded for one burst of junk.
const FADING: Duration = Duration::from_secs(10);
/// The trickle comes in steps, as each hand-over wakes several threads.
const STEP: Duration = Duration::from_millis(20);
/// A token that is short for this long while its transfers are being saved is refused what it cannot
/// pay for. Left to wait unread, its client would resend, and resends use up credit and earn none.
const PATIENCE: Duration = Duration::from_millis(600);
/// Repays resends of saved transfers, as after a fail-over. New saves fill it again.
const MOST_FOR_RESENDS: u64 = MOST;
/// A transfer that costs more is always checked apart: a few bad ones would hold up a whole batch.
pub const DEAR: u64 = 40;
/// A bad signature weighs this many saved transfers, so one in a hundred is put up with.
const FORGERY_WEIGHT: u64 = 100;
const SUSPECT_WEIGHT: u64 = 10 * FORGERY_WEIGHT;
/// No more than this many are checked with other tokens' before one of a token's own is saved.
const MOST_ON_TRUST: usize = 1000;
const MOST_WEIGHT: u64 = 100 * FORGERY_WEIGHT;

/// Bytes that are too many, or are no transfer, get no further than being read.
pub fn cost(transfer: &[u8]) -> u64 {
    let view = (transfer.len() <= MAX_TRANSFER_BYTES).then(|| TransferView::parse(transfer));
    let (inputs, witnesses) =
        view.flatten().map_or((0, 1), |it| (it.body.inputs.len(), it.witnesses.len().max(1)));
    let cost = (inputs + transfer.len() / BYTES_PER_COST) as u64 + WITNESS_COST * witnesses as u64;
    cost.min(FREE_AFTER_LOSSES)
}

pub struct Credit {
    account: Mutex<Account>,
    repaid: Notify,
    /// Callers that have to wait do so in order.
    line: tokio::sync::Mutex<()>,
}

struct Account {
    balance: u64,
    for_resends: u64,
    updated: Instant,
    /// Rises with bad signatures, and falls with saved transfers.
    forgery_weight: u64,
    /// How many it has paid for, until one is saved.
    untried: Option<usize>,
    /// Until then it gets [`FREE`] a step at a time, and failures use up this rest of it. So junk
    /// is found out before much of it is in.
    held_back: u64,
    /// The cost of failures, less the interest earned since. At most [`FREE`].
    lost: u64,
    /// The last time that it could not pay for all.
    short_at: Option<Instant>,
    /// The first and the last new save of this shortage.
    earning: Option<(Instant, Instant)>,
    /// The cost of transfers that were refused unpaid, whose refunds are therefore not due.
    unpaid: u64,
}

/// The sum of some answers' effects on a token's credit.
#[derive(Default)]
pub struct Repayment {
    refund: u64,
    interest: u64,
    /// The cost of transfers that were saved before they came.
    resent: u64,
    lost: u64,
    saved: u64,
    forged: u64,
}

impl Repayment {
    /// `saved_before` is the newest snapshot when the transfer arrived.
    pub fn add(&mut self, cost: u64, answer: Answer, saved_before: u64) {
        match answer {
            // Anyone can send a transfer of the past again.
            Answer::Saved { snapshot } if snapshot <= saved_before => self.resent += cost,
            Answer::Saved { .. } => {
                self.refund += cost;
                self.interest += cost / 2;
                self.saved += 1;
            }
            Answer::Refused(Refusal::Invalid(Invalid::BadWitness)) => {
                self.forged += 1;
                self.lost += cost;
            }
            // The member's own state is no fault of the token's.
            Answer::Refused(
                Refusal::Busy | Refusal::Stalled | Refusal::CatchingUp | Refusal::Closing,
            )
            | Answer::Rejected(Rejection::Settled) => self.refund += cost,
            Answer::Pending => {}
            _ => self.lost += cost,
        }
    }
}

impl Credit {
    pub fn new() -> Self {
        let account = Account {
            balance: FREE_AFTER_LOSSES,
            for_resends: MOST_FOR_RESENDS,
            updated: Instant::now(),
            forgery_weight: 0,
            untried: Some(0),
            held_back: FREE - FREE_AFTER_LOSSES,
            lost: 0,
            short_at: None,
            earning: None,
            unpaid: 0,
        };
        Self { account: Mutex::new(account), repaid: Notify::new(), line: Default::default() }
    }

    /// Pays for as many of `costs` as it can, and returns their number. Waits until that is one,
    /// or returns none if they are all to be refused as `busy`.
    pub async fn pay(&self, costs: &[u64]) -> usize {
        if let Ok(paid) = self.account().pay(costs) {
            return paid;
        }
        let _turn = self.line.lock().await;
        loop {
            let repaid = self.repaid.notified();
            let attempt = self.account().pay(costs);
            match attempt {
                Ok(paid) => return paid,
                Err(wait) => _ = timeout(wait, repaid).await,
            }
        }
    }

    pub fn repay(&self, Repayment { refund, interest, resent, lost, saved, forged }: Repayment) {
        let mut account = self.account();
        let forgiven = resent.min(account.for_resends);
        account.for_resends = MOST_FOR_RESENDS.min(account.for_resends - forgiven + interest);
        account.lost = (account.lost + lost + resent - forgiven).saturating_sub(interest).min(FREE);
        let undue = refund.min(account.unpaid);
        account.unpaid -= undue;
        account.untried = account.untried.filter(|_| saved + resent == 0);
        account.held_back = account.held_back.saturating_sub(lost * (FREE / FREE_AFTER_LOSSES));
        let released =
            if account.untried.is_none() { std::mem::take(&mut account.held_back) } else { 0 };
        if saved > 0 {
            account.on_saved();
        }
        let amount = refund - undue + interest + forgiven + released;
        account.balance = MOST.min(account.balance + amount);
        let weight = (account.forgery_weight + forged * FORGERY_WEIGHT).saturating_sub(saved);
        account.forgery_weight = weight.min(MOST_WEIGHT);
        drop(account);
        if amount > 0 {
            self.repaid.notify_waiters();
        }
    }

    /// Whether `count` more may have too many bad signatures to be checked in one batch with other
    /// tokens'.
    pub fn is_suspect(&self, count: usize) -> bool {
        let account = self.account();
        account.forgery_weight > SUSPECT_WEIGHT
            || account.untried.is_some_and(|paid| paid + count > MOST_ON_TRUST)
    }

    fn account(&self) -> MutexGuard<'_, Account> {
        self.account.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Account {
    /// If it cannot pay for the first, says how long the trickle takes to cover that.
    fn pay(&mut self, costs: &[u64]) -> Result<usize, Duration> {
        self.pass_time();
        let lacking = costs.first().map_or(0, |first| first.saturating_sub(self.balance));
        if lacking > 0 {
            self.short_at = Some(Instant::now());
            if self
                .earning
                .is_some_and(|(first, last)| last > first + PATIENCE && last.elapsed() < PATIENCE)
            {
                self.unpaid += costs.iter().sum::<u64>();
                return Ok(0);
            }
            return Err(Duration::from_secs_f64(lacking as f64 / TRICKLE as f64).max(STEP));
        }
        let take = |cost: &u64| self.balance.checked_sub(*cost).map(|left| self.balance = left);
        let paid = costs.iter().map_while(take).count();
        self.untried = self.untried.map(|before| before + paid);
        Ok(paid)
    }

    fn on_saved(&mut self) {
        let now = Instant::now();
        let is_short = self.short_at.is_some_and(|at| now < at + PATIENCE / 2);
        let unbroken = self.earning.filter(|(_, last)| now < *last + PATIENCE);
        self.earning = is_short.then(|| (unbroken.map_or(now, |(first, _)| first), now));
    }

    fn pass_time(&mut self) {
        let passed = self.updated.elapsed();
        if passed < STEP {
            return;
        }
        self.updated += passed;
        self.balance = match self.balance.checked_sub(FREE) {
            Some(earned) => {
                FREE + (earned as f64 * (-passed.div_duration_f64(FADING)).exp()) as u64
            }
            None => {
                let unlost = if self.untried.is_some() { 0 } else { FREE - self.lost };
                let free = FREE_AFTER_LOSSES.max(unlost).max(self.balance);
                let lent = self.held_back.min(free - self.balance);
                self.held_back -= lent;
                free.min(self.balance + lent + (passed.as_secs_f64() * TRICKLE as f64) as u64)
            }
        };
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::{Address, Body, EntryId, Output, SecretKey, encode};

    use super::*;

    const USUAL: u64 = 6;

    /// Offers usual transfers without end for `seconds`, and answers each lot 10 ms later.
    async fn passed(credit: &Credit, seconds: u64, answer: Answer) -> usize {
        let (end, mut total) = (Instant::now() + Duration::from_secs(seconds), 0);
        while Instant::now() < end {
            let paid = credit.pay(&[USUAL; 10_000]).await;
            tokio::time::sleep(Duration::from_millis(10)).await;
            let mut repayment = Repayment::default();
            (0..paid).for_each(|_| repayment.add(USUAL, answer, 7));
            credit.repay(repayment);
            total += paid;
        }
        total
    }

    const FRESH: Answer = Answer::Saved { snapshot: 8 };
    const RESENT: Answer = Answer::Saved { snapshot: 7 };
    const MISSING: Answer = Answer::Refused(Refusal::Invalid(Invalid::InputMissing));

    #[tokio::test(start_paused = true)]
    async fn failures_get_a_trickle_and_saves_win_the_full_rate_back() {
        let forged = Answer::Refused(Refusal::Invalid(Invalid::BadWitness));
        for failure in [forged, MISSING, Answer::Unknown, RESENT] {
            let credit = Credit::new();
            credit.account().untried = None;
            passed(&credit, 1, failure).await;
            assert!((900..=1100).contains(&passed(&credit, 1, failure).await), "{failure:?}");
            assert_eq!(credit.is_suspect(1), failure == forged);
            assert!(passed(&credit, 1, FRESH).await > 800_000);
            assert_eq!(passed(&credit, 1, Answer::Refused(Refusal::Busy)).await, 1_000_000);
            assert!(!credit.is_suspect(1));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_token_can_resend_much_and_fail_little() {
        assert!(passed(&Credit::new(), 1, RESENT).await > 100_000);
        let idle = Credit::new();
        tokio::time::sleep(FADING).await;
        assert!(passed(&idle, 1, MISSING).await < 1_300);
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_token_gets_a_frames_worth_in_steps_or_with_its_first_save() {
        assert!((4_096..5_500).contains(&passed(&Credit::new(), 1, Answer::Pending).await));
        let (credit, mut repayment) = (Credit::new(), Repayment::default());
        assert!(credit.pay(&[USUAL; 4_096]).await < 200);
        repayment.add(USUAL, FRESH, 7);
        credit.repay(repayment);
        assert!(credit.pay(&[USUAL; 4_096]).await > 3_900);
    }

    #[tokio::test(start_paused = true)]
    async fn a_token_that_stays_short_while_it_earns_is_refused_and_gains_nothing_by_that() {
        let (credit, began) = (Credit::new(), Instant::now());
        let answer = |count, answer| {
            let mut repayment = Repayment::default();
            (0..count).for_each(|_| repayment.add(USUAL, answer, 7));
            credit.repay(repayment);
        };
        let all_it_can = async || credit.pay(&[USUAL; 10_000]).await;
        while all_it_can().await > 0 && all_it_can().await > 0 {
            tokio::time::sleep(STEP).await;
            answer(1, FRESH);
            assert!(began.elapsed() < PATIENCE * 2);
        }
        assert!(began.elapsed() >= PATIENCE);
        answer(10_000, Answer::Refused(Refusal::Busy));
        assert!(credit.account().balance < USUAL);
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_gives_a_token_that_fails_no_second_burst() {
        let credit = Credit::new();
        passed(&credit, 1, MISSING).await;
        tokio::time::sleep(FADING).await;
        assert!(credit.pay(&[USUAL; 10_000]).await < 200);
    }

    #[tokio::test(start_paused = true)]
    async fn earned_credit_is_not_hoarded() {
        let credit = Credit::new();
        passed(&credit, 1, FRESH).await;
        tokio::time::sleep(FADING * 10).await;
        assert!(passed(&credit, 1, MISSING).await < 5_500);
    }

    #[test]
    fn each_witness_and_input_is_charged_whatever_the_signatures_say() {
        let key = SecretKey::from_seed([1; 32]);
        for (inputs, witnesses) in [(1, 1), (2, 1), (2, 3), (128, 1), (128, 100)] {
            let output = Output::new(1, Address::owner_only(key.public()));
            let body = Body::new(vec![EntryId([7; 32]); inputs], vec![output]);
            let mut transfer = body.sign(vec![&key; witnesses]);
            // Each signature ends like the count of a list of one witness.
            for witness in &mut transfer.witnesses {
                witness.signature.0[60..].copy_from_slice(&1_u32.to_le_bytes());
            }
            let bytes = encode(&transfer);
            assert_eq!(cost(&bytes), (inputs + 4 * witnesses + bytes.len() / 512) as u64);
        }
        assert_eq!(cost(&[]), WITNESS_COST);
    }
}
