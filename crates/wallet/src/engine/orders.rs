//! A payment's life, from a caller's order to its one ending.

use anyhow::{Context, Result};
use headwater_client::api::{ApiError, ErrorCode};
use headwater_format::{Answer, Body, Output};
use tokio::sync::watch;

use super::{Engine, Open, Reply, Request};
use crate::payment::{EndedRecord, Ending, OpenRecord, Order, PaymentId, Report};

const MAX_OPEN_PAYMENTS: usize = 65_536;

impl Engine {
    /// The outer error is the journal's.
    pub(super) fn on_request(&mut self, id: PaymentId, request: Request) -> Result<Reply> {
        if let Some(open) = self.open.get(&id) {
            let reply = check_retry(&id, Some(&open.record.order), &request);
            let reply = reply.map(|()| open.report.subscribe());
            if let Request::Cancel = request {
                self.cancel(&id);
            }
            return Ok(reply);
        }
        let told = |record: &EndedRecord| watch::channel(Report::ended(&id, record)).1;
        if let Some(record) = self.journal.ended(&id).context("cannot read the journal")? {
            return Ok(check_retry(&id, record.order.as_ref(), &request).map(|()| told(&record)));
        }
        Ok(match request {
            Request::Look => {
                let message = format!(
                    "no payment has the id {id} yet, but an order may be on its way: \
                     send it again, or cancel the id"
                );
                Err(ApiError::new(ErrorCode::NotFound, message))
            }
            // The order may be held up in the network, and must then find its id taken.
            Request::Cancel => {
                let record = EndedRecord { order: None, ending: Ending::Cancelled };
                self.counts.cancelled += 1;
                self.journal.put_ended(&id, record.clone());
                Ok(told(&record))
            }
            Request::Pay(_) if self.open.len() >= MAX_OPEN_PAYMENTS => {
                let message =
                    format!("{MAX_OPEN_PAYMENTS} payments are pending: send it again later");
                Err(ApiError::new(ErrorCode::Busy, message))
            }
            Request::Pay(order) => {
                let arrival = self.next_number();
                let record = OpenRecord { order, arrival, transfer: None, cancellation: None };
                self.journal.put_open(&id, &record);
                Ok(self.take_up(id, record)?)
            }
        })
    }

    pub(super) fn take_up(
        &mut self,
        id: PaymentId,
        record: OpenRecord,
    ) -> Result<watch::Receiver<Report>> {
        let from = record.order.from;
        let account = self.accounts.iter().position(|it| it.signer.address == from);
        let account = account.with_context(|| {
            format!("payment {id} is pending from {from}: put that account back in `accounts`")
        })?;
        let flight = record.transfer.as_ref().map(|it| self.launch(account, it, Some(id.clone())));
        let rival =
            flight.zip(record.cancellation.as_ref()).map(|(tag, it)| self.launch_rival(tag, it));
        if flight.is_none() {
            self.accounts[account].queue.push_back(id.clone());
        }
        let (report, watcher) = watch::channel(Report::pending(&id, &record, None));
        let first_listing = self.accounts[account].purse.next_listing();
        self.open.insert(id, Open { record, account, flight, rival, first_listing, report });
        Ok(watcher)
    }

    fn cancel(&mut self, id: &PaymentId) {
        let open = &self.open[id];
        let account = &mut self.accounts[open.account];
        let (Some(tag), Some(transfer)) = (open.flight, &open.record.transfer) else {
            account.queue.retain(|queued| queued != id);
            return self.end(id, Ending::Cancelled);
        };
        if open.record.cancellation.is_some() {
            return;
        }
        // With the same inputs and interval, whatever kills the one kills the other.
        let all = transfer.body.outputs.iter().map(|output| output.amount).sum();
        // The reference keeps it apart from a payment of everything to the account itself.
        let back = Output {
            reference: transfer.id().0.into(),
            ..Output::new(all, account.signer.address)
        };
        let body = Body { outputs: vec![back], ..transfer.body.clone() };
        let cancellation = body.sign([&account.signer.key]);
        let rival = self.launch_rival(tag, &cancellation);
        self.update(id, |open| {
            (open.record.cancellation, open.rival) = (Some(cancellation), Some(rival))
        });
    }

    /// Changes an open payment, in the journal too.
    pub(super) fn update(&mut self, id: &PaymentId, change: impl FnOnce(&mut Open)) {
        let Some(open) = self.open.get_mut(id) else { return };
        change(open);
        self.journal.put_open(id, &open.record);
        self.report_delay(id, None);
    }

    pub(super) fn report_delay(&mut self, id: &PaymentId, answer: Option<Answer>) {
        let open = &self.open[id];
        self.reports.push((open.report.clone(), Report::pending(id, &open.record, answer)));
    }

    /// Its flights must have landed.
    pub(super) fn end(&mut self, id: &PaymentId, ending: Ending) {
        let Some(open) = self.open.remove(id) else { return };
        match ending {
            Ending::Saved { .. } => self.counts.saved += 1,
            Ending::Cancelled => self.counts.cancelled += 1,
            Ending::TooLittle | Ending::Rejected(_) => self.counts.failed += 1,
        }
        let record = EndedRecord { order: Some(open.record.order), ending };
        self.reports.push((open.report, Report::ended(id, &record)));
        self.journal.put_ended(id, record);
    }
}

fn check_retry(id: &PaymentId, first: Option<&Order>, request: &Request) -> Result<(), ApiError> {
    match (first, request) {
        (Some(first), Request::Pay(order)) if first != order => {
            let message =
                format!("the id {id} belongs to {first}: give another payment another id");
            Err(ApiError::new(ErrorCode::Conflict, message))
        }
        _ => Ok(()),
    }
}
