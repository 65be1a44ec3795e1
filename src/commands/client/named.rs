//! Payments with an id, which the account's book keeps from being made twice.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use headwater_client::Journal;
use headwater_client::api::{TransferAnswer, explain};
use headwater_format::{self as format, Answer, Rejection, Unit};
use headwater_wallet::engine::*;
use headwater_wallet::{Command, STOPPED, Time, UnfitToken, explain_delay, explain_refusal};
use tokio::time::Instant;

use super::Member;
use super::payer::{PayerArgs, Payment, give_up};
use crate::output::Output;

impl PayerArgs {
    pub async fn engine(&self, member: &Member, deadline: Instant, out: Output) -> Result<Command> {
        let head = member.verifier.head();
        let (signer, folder) = (self.account(head)?, self.journal_folder(head)?);
        let say = Arc::new(move |line| out.progress(line));
        let (nodes, verifier) = (member.nodes.clone(), member.verifier.clone());
        let command = Command::open(nodes, verifier, signer, &folder, deadline, say).await?;
        Ok(command.disowning(self.disowned.clone()))
    }

    pub fn request(&self, id: &str, action: Action) -> Request {
        Request {
            created_at_ms: self.created_at.map(|time| time.0),
            ..Request::new(id.into(), action)
        }
    }
}

/// Returns once the request is saved, by this run or by any before it.
pub async fn pay_once(
    command: Command,
    (request, unit): (Request, &Unit),
    journal: Journal,
    patience: Duration,
    out: Output,
) -> Result<Payment> {
    let last = Arc::new(Mutex::new(Vec::<Unsigned>::new()));
    let latest = last.clone();
    let signed = move |link: &Unsigned| {
        latest.lock().expect("nothing panics under the lock").push(link.clone());
    };
    let (id, action) = (request.id.clone(), request.action.clone());
    let mut order = action.order().expect("a command only pays").clone();
    let outcome = command.run(vec![request], patience, signed).await;
    let links = std::mem::take(&mut *last.lock().expect("nothing panics under the lock"));
    let reply = outcome.map_err(with_advice)?.remove(0);
    if let Some((saved, snapshot)) = saved_by(&reply) {
        let transfer = links.iter().find(|link| link.id == saved).map(Unsigned::signed);
        if let Some(Err(error)) = transfer.as_ref().map(|it| journal.record_saved(it, snapshot)) {
            out.progress(format_args!("{error:#}"));
        }
        let answer = TransferAnswer::new(Some(saved), Answer::Saved { snapshot });
        let place = match reply {
            Ok(Report { state: State::Ended { payout: Some(payout), .. }, .. }) => payout.place,
            _ => None,
        };
        if let Ok(Report { order: Some(paid), former: Some(from), .. }) = reply {
            order = Order { from, ..paid };
        }
        return Ok(Payment { answer, resumed: transfer.is_none(), transfer, order, place });
    }
    if let (Ok(Report { state: State::Pending(Delay::Head { answer, .. }), .. }), Some(transfer)) =
        (&reply, links.last().map(Unsigned::signed))
    {
        let answer = TransferAnswer::new(Some(transfer.id()), answer.unwrap_or(Answer::Unknown));
        return Err(give_up(
            &Payment { answer, resumed: false, transfer: Some(transfer), order, place: None },
            None,
            out,
        ));
    }
    bail!(why_unpaid(&id, &reply, unit))
}

const RUN_AGAIN: &str =
    "Do not pay another way; run the same command again, which cannot pay twice";

/// For a run of the engine that has failed.
pub fn with_advice(cause: anyhow::Error) -> anyhow::Error {
    if cause.is::<UnfitToken>() { cause } else { anyhow!("{cause:#}. {RUN_AGAIN}") }
}

/// The transfer and its snapshot.
pub fn saved_by(reply: &Reply) -> Option<(format::TransferId, u64)> {
    match reply.as_ref().ok()?.state {
        State::Ended { ending: Ending::Saved(transfer), snapshot, .. } => {
            Some((transfer, snapshot?))
        }
        _ => None,
    }
}

/// It names whatever else has paid under the id, as its payee may have the money.
pub fn why_unpaid(id: &str, reply: &Reply, unit: &Unit) -> String {
    let others = reply.iter().flat_map(|it| &it.other_payments).map(ToString::to_string);
    match (cause_of(id, reply, unit), Vec::from_iter(others).join(", ")) {
        (cause, others) if others.is_empty() => cause,
        (cause, others) => format!(
            "{cause}. Before you pay again, see what you or a thief paid under this id: {others}"
        ),
    }
}

/// It says "nothing was paid" only where the book shows that of every run with this id.
fn cause_of(id: &str, reply: &Reply, unit: &Unit) -> String {
    match reply.as_ref().map(|report| report.state) {
        Ok(State::Ended { ending: Ending::Unpaid(Unpaid::Settled), .. }) => format!(
            "nothing was paid: the head has settled without {id}. In the next one, pay it under a \
             new id"
        ),
        Err(Refusal::Settled) => format!(
            "the head has settled without {id}, but the next one may pay it, or have done so. If it \
             was first tried before the settlement, run it here again with that time as \
             --created-at. If not, run it in the next head, with the same id and date"
        ),
        Ok(State::Ended { ending: Ending::Unpaid(Unpaid::PayeeLeft), .. }) => {
            format!("nothing was paid: {}", explain(Answer::Rejected(Rejection::PayeeLeft)))
        }
        Ok(State::Ended { ending: Ending::Unpaid(Unpaid::Stopped), .. }) => STOPPED.into(),
        Ok(State::Ended { ending: Ending::Unpaid(Unpaid::Expired), .. }) => {
            format!("nothing was paid: the order {id}, or its offer, has expired")
        }
        Ok(State::Ended {
            ending: Ending::Unpaid(Unpaid::OfferGone | Unpaid::OtherTerms), ..
        }) => {
            format!("nothing was paid: the offer that {id} names is not open on those terms")
        }
        Ok(State::Ended { .. }) => {
            format!(
                "nothing was paid: a wallet service has ended the id {id} unpaid, so choose another"
            )
        }
        Ok(State::Pending(Delay::CatchingUp)) | Err(Refusal::CatchingUp | Refusal::Busy) => {
            format!(
                "there is no outcome yet: the head is not saving, or the history of this account or of a \
             former one cannot be read. {RUN_AGAIN}"
            )
        }
        Ok(State::Pending(delay)) => {
            format!("there is no outcome yet: {}. {RUN_AGAIN}", explain_delay(delay))
        }
        Err(Refusal::HistoryGone { until_ms }) => format!(
            "history is gone that could show whether {id} was paid by {}. If this payment \
             was first tried after that, say when with --created-at, and keep that for every try",
            Time(*until_ms)
        ),
        Err(refusal @ (Refusal::Barred(_) | Refusal::Elsewhere(_) | Refusal::Rivals { .. })) => {
            explain_refusal(id, refusal).to_string()
        }
        Err(refusal @ (Refusal::NeedsLedger | Refusal::LongRead)) => {
            format!("there is no outcome yet: {}. {RUN_AGAIN}", explain_refusal(id, refusal))
        }
        Err(Refusal::TooLittle { has }) => {
            format!(
                "nothing was paid: the account has {}: deposit more, or pay less",
                unit.show(*has)
            )
        }
        Err(refusal) => format!("this run paid nothing: {}", explain_refusal(id, refusal)),
    }
}
