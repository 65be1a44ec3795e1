//! Paying every row of a file, once.

use anyhow::{Context, Result, ensure};
use headwater_client::Journal;
use headwater_files::read_text_up_to;
use headwater_format::{self as format, Address, Asset, TransferId, Unit};
use headwater_wallet::engine::{Action, Order, Refusal, Reply, Report, Request, State};
use headwater_wallet::{Command, Mistake};
use serde::Serialize;
use serde_json::json;
use serde_with::skip_serializing_none;

use super::doubts::Doubt;
use super::review::{Due, review};
use super::sheet::{self, Row, total};
use super::{File, Reading};
use crate::commands::client::{Member, PayerArgs, naming, saved_by, why_unpaid};
use crate::output::Output;

const MAX_FILE_BYTES: u64 = 64 << 20;
const MOST_ERRORS_SHOWN: usize = 20;

#[skip_serializing_none]
#[derive(Serialize)]
struct Outcome<'a> {
    line: usize,
    id: &'a str,
    transfer: Option<TransferId>,
    snapshot: Option<u64>,
    error: Option<String>,
    #[serde(flatten)]
    withdrawal: Option<serde_json::Value>,
}

/// All that `claim --lists` needs of a withdrawal.
fn describe_withdrawal(
    reply: &Reply,
    head: format::HeadId,
    unit: &Unit,
) -> Option<serde_json::Value> {
    let Ok(Report {
        order: Some(order),
        head: earlier,
        state: State::Ended { payout: Some(payout), .. },
        ..
    }) = reply
    else {
        return None;
    };
    let (number, place) = (payout.number?, payout.place);
    let entry = format::EntryId::of_listed(earlier.unwrap_or(head), number, place.unwrap_or(0));
    Some(json!({
        "to": order.output.address, "amount": order.output.amount.to_string(), "unit": unit,
        "payout": { "number": number, "place": place, "entry": entry },
    }))
}

impl Row {
    fn output(&self, to: Address, asset: Asset) -> format::Output {
        format::Output {
            asset,
            reference: self.reference.clone().into(),
            ..format::Output::new(self.amount, to)
        }
    }

    fn outcome(&self, saved: Result<(TransferId, u64), String>) -> Outcome<'_> {
        let (transfer, snapshot) = saved.as_ref().ok().copied().unzip();
        Outcome {
            line: self.line,
            id: &self.id,
            transfer,
            snapshot,
            error: saved.err(),
            withdrawal: None,
        }
    }
}

pub fn read(File { path, reading, is_withdrawals, .. }: &File, unit: &Unit) -> Result<Vec<Row>> {
    let rows =
        sheet::read(&read_text_up_to(path, MAX_FILE_BYTES)?, reading, unit).and_then(|mut rows| {
            for Row { line, to, doubts, .. } in rows.iter_mut().filter(|_| *is_withdrawals) {
                ensure!(
                    !to.plain().is_sub_account(),
                    "line {line} pays a sub-account, and the main ledger has none"
                );
                doubts.extend(Mistake::in_ledger_payee(*to).map(Doubt::Mistake));
            }
            Ok(rows)
        });
    rows.with_context(|| format!("this run paid nothing: {}", path.display()))
}

/// `due` is None if no member was asked.
pub fn show(rows: &[Row], unit: &Unit, due: Option<Due>, out: Output) {
    let row = |Row { id, to, amount, reference, .. }: &Row| json!({ "id": id, "to": to, "amount": amount.to_string(), "reference": reference });
    let (count, total) = (rows.len(), total(rows));
    let report = json!({
        "total": total.to_string(),
        "due": due.map(|it| it.amount.to_string()),
        "available": due.map(|it| it.available.to_string()),
        "payments": rows.iter().map(row).collect::<Vec<_>>(),
    });
    let verdict = match due {
        Some(Due { amount, available }) => {
            let [amount, available] = [amount, available].map(|it| unit.show(it));
            format!("It is good: {amount} is still to pay, and the account has {available}")
        }
        None => "To see whether the account can pay them, give --key and --token-file".into(),
    };
    let total = unit.show(total);
    out.result(
        &naming(unit, report),
        format_args!(
            "the file has {count} payments, of {total} in all. {verdict}. This run paid nothing"
        ),
    );
}

/// A file's rows, as orders to one account in one head.
pub struct Batch<'a> {
    rows: &'a [Row],
    unit: &'a Unit,
    payer: &'a PayerArgs,
    member: &'a Member,
    /// A run for that id alone may have left no memo in history.
    journaled: Vec<(&'a Row, Request)>,
    fresh: Vec<(&'a Row, Request)>,
    is_withdrawals: bool,
}

impl<'a> Batch<'a> {
    pub async fn new(
        rows: &'a [Row],
        unit: &'a Unit,
        (payer, member): (&'a PayerArgs, &'a Member),
        is_withdrawals: bool,
    ) -> Result<Self> {
        let head = member.verifier.head();
        let (folder, from) = (payer.journal_folder(head)?, payer.address()?);
        let (mut journaled, mut fresh) = (Vec::new(), Vec::new());
        for row in rows {
            let to = match is_withdrawals {
                true => row.to.in_head(head).map_err(anyhow::Error::from),
                false => member.payee(row.to).await,
            };
            let to = to.with_context(|| format!("this run paid nothing: line {}", row.line))?;
            let output =
                format::Output { to_main_ledger: is_withdrawals, ..row.output(to, unit.asset) };
            let request = Request {
                is_bulk: is_withdrawals,
                only_asks: false,
                ..payer.request(&row.id, Action::Pay(Order::new(from, output)))
            };
            match Journal::details_of(&folder, &row.id)? {
                Some(_) => journaled.push((row, request)),
                None => fresh.push((row, request)),
            }
        }
        Ok(Self { rows, unit, payer, member, journaled, fresh, is_withdrawals })
    }

    async fn engine(&self, out: Output) -> Result<Command> {
        let deadline = tokio::time::Instant::now() + self.payer.head_patience();
        self.payer.engine(self.member, deadline, out).await
    }

    /// Fails unless every row that is not paid yet can and should be.
    pub async fn review(&self, reading: &Reading, out: Output) -> Result<Due> {
        let mut open = self.fresh.clone();
        for (row, request) in &self.journaled {
            let is_paid = self.payer.with_id(&row.id).has_paid(self.member, &request.action).await;
            if !is_paid.with_context(|| format!("this run paid nothing: line {}", row.line))? {
                open.push((row, request.clone()));
            }
        }
        open.sort_by_key(|(row, _)| row.line);
        let (rows, requests): (Vec<_>, Vec<_>) = open.into_iter().unzip();
        let (command, ids) = (self.engine(out).await?, self.rows.iter().map(|row| &*row.id));
        let ids = (!reading.allow_repeats).then_some(ids);
        let survey = command
            .survey((self.payer.address()?, &requests), ids, self.payer.head_patience())
            .await;
        let due = survey.and_then(|it| {
            let unpaid = rows.iter().zip(&it.replies).filter(|it| *it.1 == Err(Refusal::NotFound));
            reading.refuse_doubtful(unpaid.map(|it| *it.0))?;
            review(&rows, &it.replies, &it.repeats, it.available, self.unit)
        });
        due.context("this run paid nothing")
    }

    pub async fn pay(
        self,
        follow: impl AsyncFnOnce(&Member, super::Saved) -> Result<()>,
        out: Output,
    ) -> Result<()> {
        let Self { rows, unit, payer, member, .. } = self;
        out.progress(format_args!("{} payments, of {} in all", rows.len(), unit.show(total(rows))));
        let mut outcomes = Vec::new();
        for (row, request) in &self.journaled {
            let paid = payer.with_id(&row.id).pay(member, request.action.clone(), out).await;
            let saved = paid.map(|(it, _)| (it.id(), it.answer.snapshot.unwrap_or_default()));
            outcomes.push(row.outcome(saved.map_err(|error| format!("{error:#}"))));
        }
        let command = self.engine(out).await?;
        let (fresh, requests): (Vec<_>, Vec<_>) = self.fresh.into_iter().unzip();
        // A withdrawal may wait for the ledger to free a place.
        let patience = match self.is_withdrawals {
            true => payer.ledger_deadline() - tokio::time::Instant::now(),
            false => payer.head_patience(),
        };
        let replies = command.run(requests, patience, |_| {}).await;
        for (row, reply) in fresh.into_iter().zip(replies.context(RUN_AGAIN)?) {
            let withdrawal = describe_withdrawal(&reply, member.verifier.head(), unit);
            let saved = saved_by(&reply).ok_or_else(|| why_unpaid(&row.id, &reply, unit));
            outcomes.push(Outcome { withdrawal, ..row.outcome(saved) });
        }
        outcomes.sort_by_key(|outcome| outcome.line);
        // Before the wait, as `claim --lists` needs this if the head ends meanwhile.
        let reported = report(rows, unit, &outcomes, out);
        let mut saved = super::Saved::new();
        for Outcome { id, snapshot, transfer, .. } in outcomes {
            if let Some(place) = snapshot.zip(transfer) {
                saved.entry(place).or_default().push(id.into());
            }
        }
        reported.and(follow(member, saved).await)
    }
}

const RUN_AGAIN: &str = "some may be paid: run the same command again, which cannot pay twice";

fn report(rows: &[Row], unit: &Unit, outcomes: &[Outcome], out: Output) -> Result<()> {
    let paid: Vec<_> =
        rows.iter().zip(outcomes).filter(|(_, it)| it.error.is_none()).map(|it| it.0).collect();
    let (count, total) = (paid.len(), total(paid));
    let errors = outcomes
        .iter()
        .filter_map(|it| Some(format!("\nline {}: {}", it.line, it.error.as_ref()?)));
    let errors: String = errors.take(MOST_ERRORS_SHOWN).collect();
    let report = json!({ "paid": count, "total": total.to_string(), "payments": outcomes });
    let total = unit.show(total);
    out.result(
        &naming(unit, report),
        format_args!("{count} of {} payments are paid, by this run or an earlier one, of {total} in all{errors}", rows.len()),
    );
    let left = rows.len() - count;
    ensure!(
        left == 0,
        "{left} are not known to be paid (--json lists each). Running the file again cannot pay twice"
    );
    Ok(())
}
