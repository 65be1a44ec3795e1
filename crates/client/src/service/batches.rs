//! Many orders in one call, which says what it did with each, whatever stops it.

use std::collections::HashMap;
use std::sync::OnceLock;

use futures_util::stream::{self, StreamExt};
use headwater_api::{ApiError, ErrorCode};
use serde::Deserialize;
use serde_json::json;
use tokio::time::Instant;

use super::{BatchItem, Order, Report, WalletService, if_for_it};
use crate::Error;
use crate::holders::Holders;
use crate::nodes::GRACE;

/// A request has as many orders as went before it, within these. Each costs the wait for a round.
const LEAST_ORDERS: usize = 1000;
const MOST_ORDERS: usize = 8000;

#[derive(Deserialize)]
struct Batch {
    payments: Vec<BatchItem>,
}

#[derive(Clone, Copy, PartialEq)]
enum Sending {
    UntilEnded,
    /// For a part of a batch, which must not keep the other parts waiting.
    UntilAnswered,
    Whole,
}

/// An order, and what is known of it.
struct Row<'a> {
    /// In the caller's list.
    place: usize,
    order: &'a Order,
    is_sent: bool,
    result: Option<BatchItem>,
}

/// What all requests of one call share.
struct Call {
    deadline: Instant,
    holders: Holders,
    /// Once there is one, no further batch is begun.
    failure: OnceLock<Error>,
}

impl WalletService {
    /// As [`Self::pay`], in batches. There is one result for each order, in the same order.
    ///
    /// It fails only if it has done nothing. If it is cut short, an order of which it has no report
    /// is [`super::OrderStatus::Unknown`].
    pub async fn pay_all(
        &self,
        orders: &[Order],
        deadline: Instant,
    ) -> Result<Vec<BatchItem>, Error> {
        self.in_batches(orders, 1, deadline).await
    }

    /// As [`Self::withdraw`], in lists of up to 100. The results are as for [`Self::pay_all`].
    pub async fn withdraw_all(
        &self,
        orders: &[Order],
        deadline: Instant,
    ) -> Result<Vec<BatchItem>, Error> {
        let in_bulk =
            |it: &Order| Order { bulk: Some(true), kind: Some("withdrawal".into()), ..it.clone() };
        // A batch takes minutes to become final, so enough are on their way to keep the head busy.
        self.in_batches(&Vec::from_iter(orders.iter().map(in_bulk)), 16, deadline).await
    }

    /// As one batch, of which the wallet takes all or none. It fails if it has no reports, and with
    /// [`ErrorCode::InsufficientFunds`] only if no wallet may have taken a try of this call.
    pub async fn pay_whole(
        &self,
        orders: &[Order],
        deadline: Instant,
    ) -> Result<Vec<BatchItem>, Error> {
        let (mut rows, holders) = (rows_of(orders)?, Holders::default());
        let mut all = Vec::from_iter(&mut rows);
        match self.send(&mut all, Sending::Whole, &holders, deadline).await {
            Err(error) if rows.iter().all(|it| it.result.is_none()) => Err(error),
            _ => Ok(rows.into_iter().filter_map(|it| it.result).collect()),
        }
    }

    async fn in_batches(
        &self,
        orders: &[Order],
        at_once: usize,
        deadline: Instant,
    ) -> Result<Vec<BatchItem>, Error> {
        let mut rows = rows_of(orders)?;
        let deadline = deadline.max(Instant::now());
        let call = Call { deadline, holders: Holders::default(), failure: OnceLock::new() };
        let (mut left, mut batches) = (&mut rows[..], Vec::new());
        let most = LEAST_ORDERS.max(MOST_ORDERS / at_once);
        while let Some(first) = left.first() {
            let size = first.place.clamp(LEAST_ORDERS, most).min(left.len());
            let batch;
            (batch, left) = left.split_at_mut(size);
            batches.push(self.end(batch, &call));
        }
        stream::iter(batches).buffer_unordered(at_once).count().await;
        let has_done_any = call.holders.has_any() || rows.iter().any(|it| it.result.is_some());
        match call.failure.into_inner() {
            Some(error) if !has_done_any => Err(error),
            cause => {
                let cause = cause.map_or("time is up".into(), |it| it.to_string());
                Ok(rows.into_iter().map(|row| row.into_result(&cause)).collect())
            }
        }
    }

    /// One bad order refuses a whole request, so the others are sent again without it.
    async fn end(&self, rows: &mut [Row<'_>], call: &Call) {
        let mut is_over = false;
        while !is_over {
            let open = rows.iter_mut().filter(|row| !row.result.as_ref().is_some_and(has_ended));
            let (mut left, mut sending) = (vec![Vec::from_iter(open)], Sending::UntilEnded);
            while let Some(mut batch) = left.pop() {
                if call.failure.get().is_some() || Instant::now() >= call.deadline + GRACE {
                    return;
                }
                match self.send(&mut batch, sending, &call.holders, call.deadline).await {
                    Ok(()) => {}
                    Err(Error::Api(error))
                        if let Some(at) = error.in_batch.as_ref().map(|it| it.index)
                            && at < batch.len() =>
                    {
                        batch.remove(at).refuse(error, at);
                        // In halves, so that many bad orders do not have the rest sent once for each.
                        let later = batch.split_off(batch.len() / 2);
                        left.extend([later, batch]);
                        sending = Sending::UntilAnswered;
                    }
                    Err(error) => _ = call.failure.set(error),
                }
            }
            is_over = sending == Sending::UntilEnded;
        }
    }

    async fn send(
        &self,
        batch: &mut [&mut Row<'_>],
        sending: Sending,
        holders: &Holders,
        deadline: Instant,
    ) -> Result<(), Error> {
        if batch.is_empty() {
            return Ok(());
        }
        batch.iter_mut().for_each(|row| row.is_sent = true);
        let orders = Vec::from_iter(batch.iter().map(|row| row.order));
        let body = json!({ "payments": orders, "whole": sending == Sending::Whole });
        let note = |reply: &Batch| {
            let ids = reply.payments.iter().map(BatchItem::id);
            if_for_it((), |()| ids.eq(orders.iter().map(|it| Some(&it.id[..]))))?;
            batch.iter_mut().zip(&reply.payments).for_each(|(row, item)| row.note(item));
            Ok(sending == Sending::UntilAnswered || reply.payments.iter().all(has_ended))
        };
        self.repeat(|| self.0.post("/v1/batches").json(&body), note, holders, deadline).await?;
        Ok(())
    }
}

fn rows_of(orders: &[Order]) -> Result<Vec<Row<'_>>, Error> {
    let mut firsts = HashMap::new();
    let rows =
        orders.iter().enumerate().map(|(place, order)| match firsts.insert(&order.id, place) {
            None => Ok(Row { place, order, is_sent: false, result: None }),
            Some(first) => Err(Error::Setup(format!(
                "orders {first} and {place} have the same id, so none was sent"
            ))),
        });
    rows.collect()
}

fn has_ended(item: &BatchItem) -> bool {
    match item {
        BatchItem::Report(report) => report.is_final,
        BatchItem::Refused { error, .. } => {
            !matches!(error.code, ErrorCode::Busy | ErrorCode::NotReady | ErrorCode::RateLimited)
        }
    }
}

impl Row<'_> {
    fn note(&mut self, item: &BatchItem) {
        // That the wallet has the order says more than that it is busy.
        let is_busy = matches!(item, BatchItem::Refused { .. }) && !has_ended(item);
        if !(is_busy && matches!(self.result, Some(BatchItem::Report(_)))) {
            self.result = Some(item.clone());
        }
    }

    /// Its place `at` in one request means nothing to a caller whose orders took several.
    fn refuse(&mut self, mut error: ApiError, at: usize) {
        let [theirs, callers] = [at, self.place].map(|it| format!("payments[{it}]"));
        error.message = error.message.replacen(&theirs, &callers, 1);
        let (id, error) = (self.order.id.clone(), error.about(self.place));
        self.result = Some(BatchItem::Refused { id, error });
    }

    fn into_result(self, cause: &str) -> BatchItem {
        let (code, what) = match self.is_sent {
            true => ("no_answer", "it may be paid"),
            false => ("not_sent", "this call did not send it"),
        };
        self.result.unwrap_or_else(|| {
            let message = format!("{what}, so send the same order again: {cause}");
            let (id, code) = (Some(self.order.id.clone()), Some(code.into()));
            BatchItem::Report(Report { id, code, message, ..Report::default() }.into())
        })
    }
}
