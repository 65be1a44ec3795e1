//! Payments by plain transfers, which only the journal keeps from being made twice.
//!
//! A member may call a saved transfer rejected. So a new try shares an input with the earlier ones,
//! unless a receipt shows that another transfer has taken that input.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use headwater_client::api::{ErrorCode, TransferAnswer, explain};
use headwater_client::wallet::{Wallet, WalletError, valid_heights};
use headwater_client::{Error, Journal, Signed};
use headwater_format::{Answer, Rejection, SecretKey, Unit, encode};
use headwater_http::retry::Backoff;
use headwater_wallet::engine::Order;
use tokio::time::Instant;

use super::payer::{Payment, give_up, still_open};
use super::{Member, patiently, within};
use crate::output::Output;

const RESUMING: &str = "an earlier run signed this payment: asking about that one";
/// An honest member needs a renewal, a turn to an earlier try and another renewal at most.
const MOST_RETRIES: usize = 4;

pub struct Plain<'a> {
    pub member: &'a Member,
    pub is_own_member: bool,
    pub key: SecretKey,
    pub order: Order,
    pub deadline: Instant,
    pub out: Output,
}

impl Plain<'_> {
    /// For a payment with no id. Returns once it is saved.
    pub async fn pay(
        &self,
        earlier: Option<Signed>,
        journal: Journal,
        unit: &Unit,
    ) -> Result<(Payment, Option<Journal>)> {
        let (mut resumed, mut next, mut retries) = (earlier.is_some(), earlier, 0);
        resumed.then(|| self.out.progress(RESUMING));
        loop {
            let signed = match next.take() {
                Some(signed) => signed,
                None => {
                    let prepared = within(self.patience(), self.prepare()).await;
                    let signed =
                        prepared.map_err(|it| explained(it, unit)).context("nothing was paid")?;
                    journal.record(&signed)?;
                    signed
                }
            };
            if let Some(snapshot) = signed.saved_in {
                return Ok((
                    self.payment(&signed, Answer::Saved { snapshot }, resumed),
                    Some(journal),
                ));
            }
            let open = |cause| still_open(signed.transfer.id(), format!("{cause:#}"));
            let answer = self.deliver(&signed).await.map_err(open)?;
            if retries < MOST_RETRIES
                && let Some(retry) = self.retry(&signed, answer).await.map_err(open)?
            {
                journal.record(&retry)?;
                (next, retries) = (Some(retry), retries + 1);
                continue;
            }
            let unproven =
                || format!("the member says this, but has not proven it: {}", explain(answer));
            self.check(&signed, answer).await.with_context(unproven).map_err(open)?;
            let payment = self.payment(&signed, answer, resumed);
            match answer {
                Answer::Saved { snapshot } => {
                    self.note_saved(&journal, &signed, snapshot);
                    return Ok((payment, Some(journal)));
                }
                Answer::Rejected(Rejection::Spent { .. }) if Instant::now() < self.deadline => {
                    journal.forget()?;
                    resumed = false;
                }
                _ => return Err(give_up(&payment, Some(journal), self.out)),
            }
        }
    }

    /// For a transfer that the journal has under an id. Its outcome is proven, if it has one.
    pub async fn follow_named(&self, signed: Signed, journal: &Journal) -> Result<Payment> {
        let (Member { client, verifier, .. }, id) = (self.member, signed.transfer.id());
        let open = |cause| still_open(id, cause);
        self.out.progress(RESUMING);
        if let Some(snapshot) = signed.saved_in {
            if !journal.is_old()
                || within(self.patience(), verifier.bears_out(client, id, snapshot))
                    .await
                    .map_err(open)?
            {
                return Ok(self.payment(&signed, Answer::Saved { snapshot }, true));
            }
            self.out.progress(format_args!(
                "the journal was damaged: an older release took transfer {id} for saved in snapshot \
                 {snapshot}, and history shows otherwise"
            ));
        }
        let answer = self.deliver(&signed).await.map_err(open)?;
        verifier.check_answer(client, &signed, answer).await.map_err(open)?;
        if let Answer::Saved { snapshot } = answer {
            self.note_saved(journal, &signed, snapshot);
        }
        Ok(self.payment(&signed, answer, true))
    }

    /// Reading the payer's entries needs the head too, so a stall is waited out here as well.
    async fn prepare(&self) -> Result<Signed, WalletError> {
        let (Order { from, output, .. }, deadline) = (&self.order, self.deadline);
        let (mut backoff, mut told) = (Backoff::new(Duration::from_secs(1)), None);
        loop {
            let preparing = async {
                let client = self.member.client.in_asset(output.asset);
                let wallet = Wallet::open(client, self.key.clone(), *from).await?;
                wallet
                    .at_own_member(self.is_own_member)
                    .prepare_with_split(output.clone(), deadline)
                    .await
            };
            match preparing.await {
                Err(WalletError::Client(Error::Api(error)))
                    if matches!(error.code, ErrorCode::Stalled | ErrorCode::NotHereYet)
                        && Instant::now() < deadline =>
                {
                    if told.as_ref() != Some(&error) {
                        self.out.progress(told.insert(error));
                    }
                    backoff.wait().await;
                }
                prepared => {
                    return prepared
                        .map(|(split, transfer)| Signed { split: Some(split), ..transfer.into() });
                }
            }
        }
    }

    /// If the split is rejected, the answer says why that was.
    async fn deliver(&self, Signed { split, transfer, .. }: &Signed) -> Result<Answer> {
        let (client, transfer, deadline) = (&self.member.client, encode(transfer), self.deadline);
        let Some(split) = split.as_ref().map(encode) else {
            return Ok(client.deliver(&transfer, deadline).await?);
        };
        let answer = client.deliver_after(&split, &transfer, deadline).await?;
        if answer == Answer::Rejected(Rejection::InputNeverMade)
            && let cause @ Answer::Rejected(_) = client.deliver(&split, deadline).await?
        {
            return Ok(cause);
        }
        Ok(answer)
    }

    /// A try that is safe to send even if `answer` is false.
    async fn retry(&self, signed: &Signed, answer: Answer) -> Result<Option<Signed>> {
        let client = &self.member.client;
        match answer {
            Answer::Rejected(Rejection::Spent { by }) => Ok(signed.turned_to(by)),
            Answer::Rejected(Rejection::Expired) => {
                let renewing = async || {
                    let is_split = match &signed.split {
                        Some(split) => {
                            matches!(client.lookup(split.id()).await?, Answer::Saved { .. })
                        }
                        None => false,
                    };
                    let (_, until) = valid_heights(&client.status().await?.member);
                    let is_later = signed.transfer.body.valid_until < Some(until);
                    Ok(is_later.then(|| signed.clone().renewed(&self.key, until, is_split)))
                };
                patiently(self.deadline, renewing).await
            }
            _ => Ok(None),
        }
    }

    /// Fails if a final answer is not proven. A rejection must hold for every try.
    async fn check(&self, signed: &Signed, answer: Answer) -> Result<()> {
        let Member { client, verifier, .. } = self.member;
        let saved = |id| patiently(self.deadline, async move || verifier.saved(client, id).await);
        match answer {
            Answer::Saved { snapshot } => anyhow::ensure!(
                saved(signed.transfer.id()).await?.0 == snapshot,
                "its receipt is of another snapshot"
            ),
            Answer::Rejected(Rejection::Spent { by }) => anyhow::ensure!(
                signed.is_excluded_by(&saved(by).await?.1),
                "transfer {by} does not stand in its way"
            ),
            Answer::Rejected(_) => {
                for signed in signed.rivals.iter().chain([signed]) {
                    within(self.patience(), verifier.check_answer(client, signed, answer)).await?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// The payment is made even if this fails, and the bytes on disk stop a second one.
    fn note_saved(&self, journal: &Journal, signed: &Signed, snapshot: u64) {
        if let Err(error) = journal.record_saved(&signed.transfer, snapshot) {
            self.out.progress(format_args!("{error:#}"));
        }
    }

    fn payment(&self, Signed { transfer, .. }: &Signed, answer: Answer, resumed: bool) -> Payment {
        let (answer, order) =
            (TransferAnswer::new(Some(transfer.id()), answer), self.order.clone());
        Payment { answer, resumed, transfer: Some(transfer.clone()), order, place: None }
    }

    fn patience(&self) -> Duration {
        self.deadline.saturating_duration_since(Instant::now())
    }
}

/// The library knows no options, and amounts only in their smallest parts.
fn explained(error: anyhow::Error, unit: &Unit) -> anyhow::Error {
    match error.downcast_ref() {
        Some(WalletError::TooLittle { address, has, needs }) => {
            let [has, needs] = [has, needs].map(|it| unit.show(*it));
            anyhow!("{address} has {has}, and needs {needs}: deposit more, or pay less")
        }
        Some(WalletError::Unproven(_)) => {
            anyhow!(
                "{error}. Give the payment an --id, or add --own-member if the member is your own"
            )
        }
        _ => error,
    }
}
