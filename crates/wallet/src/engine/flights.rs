//! Signed transfers, from their first sending until the head proves what became of them.

use std::time::{Duration, Instant};

use bytes::Bytes;
use headwater_client::api::Unspent;
use headwater_format::{
    Answer, EntryId, Invalid, Refusal, Rejection, Transfer, TransferId, encode,
};

use super::{Engine, Progress};
use crate::mark::Mark;
use crate::payment::{Ending, PaymentId};

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

pub struct Flight {
    account: usize,
    /// None for a merge.
    payment: Option<PaymentId>,
    /// What a merge records for a payment that has ended.
    pub note: Option<Mark>,
    pub id: TransferId,
    bytes: Bytes,
    inputs: Vec<EntryId>,
    /// The outputs that come back to the account.
    change: Vec<Unspent>,
    /// It can only be saved above this snapshot.
    signed_after: u64,
    /// Its change was seen in the head.
    is_proven: bool,
    /// Not sent again while its cancellation has a chance.
    is_held: bool,
    /// Set while the member owes no answer.
    resend_at: Option<Instant>,
    pause: Duration,
}

impl Flight {
    /// The snapshot after which a search of `account` would meet it, if it is a payment.
    pub fn search_after(&self, account: usize) -> Option<u64> {
        (self.account == account && self.payment.is_some()).then_some(self.signed_after)
    }
}

impl Engine {
    /// Reserves the transfer's inputs. It is sent after the next commit.
    pub(super) fn launch(
        &mut self,
        account: usize,
        transfer: &Transfer,
        payment: Option<PaymentId>,
    ) -> u64 {
        let (tag, id, own) =
            (self.next_number(), transfer.id(), self.accounts[account].signer.address);
        let change: Vec<_> = (transfer.body.outputs.iter().enumerate())
            .filter(|(_, output)| output.address == own && !output.to_main_ledger)
            .map(|(index, output)| Unspent {
                id: EntryId::of_output(id, index),
                amount: output.amount,
            })
            .collect();
        let purse = &mut self.accounts[account].purse;
        purse.reserve(&transfer.body.inputs);
        purse.expect(&change, tag);
        let flight = Flight {
            account,
            payment,
            note: None,
            id,
            bytes: encode(transfer).into(),
            inputs: transfer.body.inputs.clone(),
            change,
            signed_after: self.saved,
            is_proven: false,
            is_held: false,
            resend_at: None,
            pause: FIRST_PAUSE,
        };
        self.flights.insert(tag, flight);
        self.unsent.push(tag);
        tag
    }

    pub(super) fn launch_rival(&mut self, tag: u64, cancellation: &Transfer) -> u64 {
        let flight = self.flights.get_mut(&tag).expect("an open payment's flight has not landed");
        flight.is_held = true;
        let (account, payment) = (flight.account, flight.payment.clone());
        self.launch(account, cancellation, payment)
    }

    pub(super) fn send_all_again(&mut self) {
        self.flights.values_mut().for_each(|flight| flight.resend_at = None);
        self.unsent = self.flights.keys().copied().collect();
    }

    pub(super) fn send_refused_again(&mut self) {
        let now = Instant::now();
        for (tag, flight) in &mut self.flights {
            self.unsent.extend(flight.resend_at.take_if(|at| *at <= now).map(|_| *tag));
        }
    }

    pub(super) fn send_flights(&mut self) {
        let flights = self.unsent.drain(..).filter_map(|tag| Some((tag, self.flights.get(&tag)?)));
        let due = flights.filter(|(_, flight)| !flight.is_held);
        let transfers: Vec<_> = due.map(|(tag, flight)| (tag, flight.bytes.clone())).collect();
        if let Some(link) = self.link.as_ref().filter(|_| !transfers.is_empty()) {
            let _ = link.transfers.send(transfers);
        }
    }

    pub(super) fn on_answer(&mut self, tag: u64, answer: Answer) {
        let Some(flight) = self.flights.get_mut(&tag) else { return };
        // A member whose history is too short would say so for ever.
        let may_be_pruned = matches!(
            answer,
            Answer::Unknown
                | Answer::Forgotten
                | Answer::Refused(Refusal::Invalid(Invalid::InputMissing))
        );
        match answer {
            Answer::Saved { snapshot } => return self.on_saved(tag, Some(snapshot)),
            Answer::Rejected(why) => return self.on_rejected(tag, why),
            Answer::Pending => {}
            // The member's history is too short to know, but its entries are proof enough.
            _ if flight.is_proven => return self.on_saved(tag, None),
            // A listing can tell.
            _ if may_be_pruned && flight.payment.is_none() => return self.abandon(tag),
            // Neither says that it failed: a copy may be saved already, or yet be.
            Answer::Refused(_) | Answer::Unknown | Answer::Forgotten => {
                if let Progress::Done { is_stuck, .. } = &mut self.accounts[flight.account].progress
                {
                    *is_stuck |= may_be_pruned && flight.pause == LONGEST_PAUSE;
                }
                flight.resend_at = Some(Instant::now() + flight.pause);
                flight.pause = LONGEST_PAUSE.min(flight.pause * 2);
            }
        }
        if let Some(id) = flight.payment.clone() {
            self.report_delay(&id, Some(answer));
        }
    }

    /// An answer that is on its way is worth waiting for, as it names the snapshot.
    pub(super) fn on_change_listed(&mut self, tag: u64) {
        let Some(flight) = self.flights.get_mut(&tag) else { return };
        flight.is_proven = true;
        if std::mem::take(&mut flight.is_held) {
            self.unsent.push(tag);
        }
    }

    pub(super) fn on_saved(&mut self, tag: u64, snapshot: Option<u64>) {
        let Some(flight) = self.land(tag) else { return };
        let account = &mut self.accounts[flight.account];
        account.purse.exchange(&flight.inputs, &flight.change);
        if let Some(mark) = flight.note {
            self.journal.put_note(&account.signer.address, mark, false);
        }
        let Some(id) = flight.payment else { return account.purse.admit_arrivals_before(tag) };
        let open = &self.open[&id];
        let (loser, ending) = match open.flight == Some(tag) {
            true => (open.rival, Ending::Saved { transfer: flight.id, snapshot }),
            false => (open.flight, Ending::Cancelled),
        };
        loser.and_then(|tag| self.land(tag));
        self.end(&id, ending);
    }

    pub(super) fn on_rejected(&mut self, tag: u64, why: Rejection) {
        let Some(flight) = self.flights.get(&tag) else { return };
        let account = &mut self.accounts[flight.account];
        if flight.payment.is_none() {
            match why {
                Rejection::Spent { .. } if account.is_current() => self.counts.conflicts += 1,
                Rejection::Expired => self.status = None,
                _ => {}
            }
            return self.abandon(tag);
        }
        if !account.is_current() {
            account.rejections.insert(tag, why);
            return;
        }
        let Some(flight) = self.land(tag) else { return };
        let open = flight.payment.as_ref().and_then(|id| self.open.get_mut(id));
        if let Some(open) = open.filter(|open| open.flight != Some(tag)) {
            // The cancellation is dead. Only the payment's own answer says whether it won.
            open.rival = None;
            if let Some(tag) = open.flight
                && let Some(payment) = self.flights.get_mut(&tag)
                && std::mem::take(&mut payment.is_held)
            {
                self.unsent.push(tag);
            }
            return;
        }
        let purse = &mut self.accounts[flight.account].purse;
        let open = flight.payment.as_ref().map(|id| &self.open[id]);
        match open.and_then(|open| self.flights.get_mut(&open.rival?)) {
            // It keeps the inputs, and goes on as a merge.
            Some(cancellation) => cancellation.payment = None,
            None => purse.release(&flight.inputs, true),
        }
        let cancellation =
            open.and_then(|open| open.record.cancellation.as_ref()).map(Transfer::id);
        let is_cancelled = cancellation.is_some();
        match why {
            Rejection::Spent { .. } if !is_cancelled => self.counts.conflicts += 1,
            Rejection::Expired => self.status = None,
            _ => {}
        }
        let Some(id) = flight.payment else { return };
        match why {
            Rejection::Spent { by } if Some(by) == cancellation => self.end(&id, Ending::Cancelled),
            _ if is_cancelled => self.end_with_note(&id, Ending::Cancelled),
            // Proven dead, so a new transfer cannot pay twice.
            Rejection::Spent { .. } | Rejection::Expired => {
                self.update(&id, |open| (open.record.transfer, open.flight) = (None, None));
                self.accounts[flight.account].queue.push_front(id);
            }
            why => self.end(&id, Ending::Rejected(why)),
        }
    }

    /// For a transfer that is dead, or whose outcome no payment depends on.
    pub(super) fn abandon(&mut self, tag: u64) {
        let Some(flight) = self.land(tag) else { return };
        let account = &mut self.accounts[flight.account];
        account.purse.release(&flight.inputs, true);
        account.owed_notes.extend(flight.note);
    }

    fn land(&mut self, tag: u64) -> Option<Flight> {
        let flight = self.flights.remove(&tag)?;
        let account = &mut self.accounts[flight.account];
        account.purse.stop_expecting(&flight.change);
        if account.merges.remove(&tag) && account.merges.is_empty() && !account.is_current() {
            self.list(flight.account);
        }
        Some(flight)
    }
}
