//! A payment's life, from a caller's order to its one ending.

use anyhow::{Context, Result};
use headwater_client::api::{ApiError, ErrorCode};
use headwater_format::{Answer, Body, Output};
use tokio::sync::watch;

use super::{Account, Engine, Open, Reply, Request, Standing};
use crate::mark::{IdHash, Mark};
use crate::payment::{EndedRecord, Ending, OpenRecord, PaymentId, Report};

const MAX_OPEN_PAYMENTS: usize = 65_536;
/// For each account. An empty one can write no note.
const MAX_OWED_NOTES: usize = 65_536;

impl Engine {
    /// The outer error is the journal's.
    pub(super) fn on_request(&mut self, id: PaymentId, request: Request) -> Result<Reply> {
        if let Some(open) = self.open.get(&id) {
            let reply = request.check_retry(&id, Some(&open.record.order));
            let reply = reply.map(|()| open.report.subscribe());
            if let Request::Cancel = request {
                if let Some(doubt) =
                    self.blocker_of(open.record.order.from).and_then(Account::doubt)
                {
                    return Ok(Err(doubt));
                }
                self.cancel(&id);
            }
            return Ok(reply);
        }
        let told = |record: &EndedRecord| watch::channel(Report::ended(&id, record)).1;
        if let Some(record) = self.journal.ended(&id).context("cannot read the journal")? {
            // Another copy of the journal, which never knew of this ending, may have paid the id.
            if !record.is_paid()
                && let Some(doubt) = self.doubt()
            {
                return Ok(Err(doubt));
            }
            return Ok(request.check_retry(&id, record.order.as_ref()).map(|()| told(&record)));
        }
        let doubt = match &request {
            // An order can wait in the queue while accounts catch up, but not for an operator.
            Request::Pay(order) => (self.blocker_of(order.from))
                .filter(|it| it.standing() == Standing::HistoryGap)
                .and_then(Account::doubt),
            Request::Cancel | Request::Look => self.doubt(),
        };
        if let Some(doubt) = doubt {
            return Ok(Err(doubt));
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
                let richest =
                    (0..self.accounts.len()).max_by_key(|&it| self.accounts[it].purse.worth());
                self.owe_note(richest.unwrap_or(0), Mark::Cancelled(IdHash::of(&id)));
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
            return self.end_with_note(id, Ending::Cancelled);
        };
        if open.record.cancellation.is_some() {
            return;
        }
        // With the same inputs and interval, whatever kills the one kills the other.
        let all = transfer.body.outputs.iter().map(|output| output.amount).sum();
        let back = Output {
            reference: Mark::Cancelled(IdHash::of(id)).reference(),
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

    /// For an ending that no saved transfer shows. Without a note in the head, an older journal
    /// would pay the id after all.
    pub(super) fn end_with_note(&mut self, id: &PaymentId, ending: Ending) {
        let mark = if ending == Ending::Cancelled { Mark::Cancelled } else { Mark::TooLittle };
        self.owe_note(self.open[id].account, mark(IdHash::of(id)));
        self.end(id, ending);
    }

    fn owe_note(&mut self, index: usize, mark: Mark) {
        let account = &mut self.accounts[index];
        if account.owed_notes.len() < MAX_OWED_NOTES {
            account.owed_notes.push_back(mark);
            self.journal.put_note(&account.signer.address, mark, true);
        }
    }

    pub(super) fn end(&mut self, id: &PaymentId, ending: Ending) {
        let order = self.open.get(id).map(|open| open.record.order.clone());
        self.end_as(id, EndedRecord { order, ending });
    }

    /// Its flights must have landed.
    pub(super) fn end_as(&mut self, id: &PaymentId, record: EndedRecord) {
        let Some(open) = self.open.remove(id) else { return };
        match record.ending {
            Ending::Saved { .. } => self.counts.saved += 1,
            Ending::Cancelled => self.counts.cancelled += 1,
            Ending::TooLittle | Ending::Rejected(_) => self.counts.failed += 1,
        }
        if record.is_paid() || self.knows_every_id() {
            self.reports.push((open.report, Report::ended(id, &record)));
        } else {
            self.withheld.push((id.clone(), open.report));
        }
        self.journal.put_ended(id, record);
    }

    pub(super) fn report_withheld(&mut self) -> Result<()> {
        for (id, watchers) in std::mem::take(&mut self.withheld) {
            let record = self.journal.ended(&id)?;
            self.reports.extend(record.map(|record| (watchers, Report::ended(&id, &record))));
        }
        Ok(())
    }
}
