//! What a token may make the member check. `journal/sharing-the-api.md` has the figures.
//!
//! Each transfer is paid for before it is checked. One that gets saved is repaid with interest, so
//! an honest token is never held back. One that fails is not, and a token that has nothing left
//! gets only a trickle.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use headwater_format::{Answer, Invalid, Refusal};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// An input costs 1, for looking it up.
const WITNESS_COST: u64 = 4;
const BYTES_PER_COST: usize = 512;
const WITNESS_BYTES: usize = 32 + 64;
/// Twice what a member lets wait in usual transfers, so that overload is the member's to refuse.
/// A token starts with this much, as its resends after a failover earn nothing.
const MOST: u64 = 600_000;
/// Time alone refills up to this much, in a second. It covers the dearest transfer.
const TRICKLE: u64 = 6_000;
/// A bad signature weighs this many saved transfers, so one in a hundred is put up with.
const FORGERY_WEIGHT: u64 = 100;
const SUSPECT_WEIGHT: u64 = 10 * FORGERY_WEIGHT;
const MOST_WEIGHT: u64 = 100 * FORGERY_WEIGHT;

/// Read from the bytes without decoding them. Never too low for a transfer that decodes.
pub fn cost(transfer: &[u8]) -> u64 {
    let count_at =
        |at: usize| Some(u32::from_le_bytes(*transfer.get(at..)?.first_chunk()?) as usize);
    // The inputs follow the version, and the witnesses come last.
    let inputs = count_at(1).unwrap_or(0).min(transfer.len() / 32);
    let is_count = |&count: &usize| {
        transfer.len().checked_sub(count * WITNESS_BYTES + 4).and_then(count_at) == Some(count)
    };
    let most_witnesses = (inputs + 1).min(transfer.len() / WITNESS_BYTES);
    let witnesses = (1..=most_witnesses).rev().find(is_count).unwrap_or(1);
    let cost = (inputs + transfer.len() / BYTES_PER_COST) as u64 + WITNESS_COST * witnesses as u64;
    cost.min(TRICKLE)
}

pub struct Credit {
    account: Mutex<Account>,
    repaid: Notify,
    /// Callers that have to wait do so in order.
    line: tokio::sync::Mutex<()>,
}

struct Account {
    balance: u64,
    refilled: Instant,
    /// Rises with bad signatures, and falls with saved transfers.
    forgery_weight: u64,
}

/// The sum of some answers' effects on a token's credit.
#[derive(Default)]
pub struct Repayment {
    amount: u64,
    saved: u64,
    forged: u64,
}

impl Repayment {
    /// `saved_before` is the newest snapshot when the transfer arrived.
    pub fn add(&mut self, cost: u64, answer: Answer, saved_before: u64) {
        match answer {
            // Anyone can send a transfer of the past again.
            Answer::Saved { snapshot } if snapshot > saved_before => {
                self.amount += cost + cost / 2;
                self.saved += 1;
            }
            Answer::Refused(Refusal::Invalid(Invalid::BadWitness)) => self.forged += 1,
            // The member's own state is no fault of the token's.
            Answer::Refused(
                Refusal::Busy | Refusal::Stalled | Refusal::CatchingUp | Refusal::Closing,
            ) => self.amount += cost,
            _ => {}
        }
    }
}

impl Credit {
    pub fn new() -> Self {
        let account = Account { balance: MOST, refilled: Instant::now(), forgery_weight: 0 };
        Self { account: Mutex::new(account), repaid: Notify::new(), line: Default::default() }
    }

    /// Pays for as many of `costs` as it can, and returns their number. Waits until that is one.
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

    pub fn repay(&self, Repayment { amount, saved, forged }: Repayment) {
        let mut account = self.account();
        account.balance = MOST.min(account.balance + amount);
        let weight = (account.forgery_weight + forged * FORGERY_WEIGHT).saturating_sub(saved);
        account.forgery_weight = weight.min(MOST_WEIGHT);
        drop(account);
        if amount > 0 {
            self.repaid.notify_waiters();
        }
    }

    /// Whether its signatures are too often bad to be checked in one batch with other tokens'.
    pub fn is_suspect(&self) -> bool {
        self.account().forgery_weight > SUSPECT_WEIGHT
    }

    fn account(&self) -> MutexGuard<'_, Account> {
        self.account.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Account {
    /// If it cannot pay for the first, says how long the trickle takes to cover that.
    fn pay(&mut self, costs: &[u64]) -> Result<usize, Duration> {
        let now = Instant::now();
        let earned = ((now - self.refilled).as_secs_f64() * TRICKLE as f64) as u64;
        if earned > 0 {
            self.balance = self.balance.max(TRICKLE.min(self.balance + earned));
            self.refilled = now;
        }
        let lacking = costs.first().map_or(0, |first| first.saturating_sub(self.balance));
        if lacking > 0 {
            return Err(Duration::from_secs_f64(lacking as f64 / TRICKLE as f64));
        }
        let take = |cost: &u64| self.balance.checked_sub(*cost).map(|left| self.balance = left);
        Ok(costs.iter().map_while(take).count())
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

    #[tokio::test(start_paused = true)]
    async fn failures_get_a_trickle_and_saves_win_the_full_rate_back() {
        let forged = Answer::Refused(Refusal::Invalid(Invalid::BadWitness));
        let missing = Answer::Refused(Refusal::Invalid(Invalid::InputMissing));
        for failure in [forged, missing, Answer::Unknown, Answer::Saved { snapshot: 7 }] {
            let credit = Credit::new();
            assert_eq!(passed(&credit, 1, Answer::Refused(Refusal::Busy)).await, 1_000_000);
            passed(&credit, 1, failure).await;
            assert!((900..=1100).contains(&passed(&credit, 1, failure).await), "{failure:?}");
            assert_eq!(credit.is_suspect(), failure == forged);
            assert!(passed(&credit, 1, Answer::Saved { snapshot: 8 }).await > 800_000);
            assert!(!credit.is_suspect());
        }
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
