//! What callers ordered and were told, held against what the head paid.
//!
//! A payment is known by its reference, so nothing here believes the wallet's own memos.

use std::collections::BTreeMap;

use headwater_format::{Address, Output, TransferId};
use headwater_wallet_engine::{
    Ending, IdHash, MAX_FORMERS, Memo, Order, Refusal, Reply, Report, State, Unpaid,
};

use super::head::Head;
use crate::{Paths, Verdict};

/// How far past history that is gone a command may doubt an id.
const COMMAND_MARGIN_MS: u64 = 3_600_000;

pub struct Invoice {
    /// A caller may send an id again with another account. Each is from its account's first address.
    pub orders: Vec<Order>,
    pub created_at_ms: Option<u64>,
    paid: Option<Paid>,
    told: Option<Ending>,
    is_stopped: bool,
}

struct Paid {
    transfer: TransferId,
    order: Order,
    withdrawal: Option<u64>,
}

#[derive(Default)]
pub struct Books {
    pub invoices: BTreeMap<String, Invoice>,
    /// For each later address of an account, its first.
    pub origins: BTreeMap<Address, Address>,
    /// The borrower and the lender of each loan that is not repaid.
    pub debts: Vec<(Address, Address)>,
}

impl Books {
    pub fn origin(&self, address: Address) -> Address {
        self.origins.get(&address).copied().unwrap_or(address)
    }

    fn was_ordered(&self, id: &str, order: &Order) -> bool {
        let order = Order { from: self.origin(order.from), ..order.clone() };
        self.invoices.get(id).is_some_and(|invoice| invoice.orders.contains(&order))
    }

    pub fn open(&mut self, id: String, order: Order, created_at_ms: Option<u64>) {
        let invoice = Invoice {
            orders: vec![order],
            created_at_ms,
            paid: None,
            told: None,
            is_stopped: false,
        };
        self.invoices.insert(id, invoice);
    }

    fn note_loan(&mut self, from: Address, outputs: &[Output]) -> Verdict {
        let Some(loan) = outputs.iter().find(|it| Memo::is_loan(it.amount, &it.reference)) else {
            return Ok(());
        };
        require!(W6, outputs.len() == 1, "the receipt for a loan shows other money");
        if Memo::in_reference(&loan.reference) == Some(Memo::Lent) {
            self.debts.push((loan.address, from));
            return Ok(());
        }
        let debt = self.debts.iter().position(|it| *it == (from, loan.address));
        require!(W1, debt.map(|at| self.debts.remove(at)).is_some(), "a loan is repaid twice");
        Ok(())
    }

    /// Whether it pays an invoice.
    pub fn on_transfer(
        &mut self,
        transfer: TransferId,
        from: Address,
        outputs: &[Output],
        withdrawal: Option<u64>,
    ) -> Verdict<bool> {
        self.note_loan(from, outputs)?;
        let named = |it: &Output| String::from_utf8_lossy(&it.reference).into_owned();
        let Some(output) = outputs.iter().find(|it| self.invoices.contains_key(&named(it))) else {
            return Ok(false);
        };
        let (id, order) = (named(output), Order { from, output: output.clone() });
        require!(W1, self.was_ordered(&id, &order), "{id} is paid as nobody ordered it");
        require!(W6, outputs.len() == 1, "the receipt for {id} shows other money");
        let invoice = self.invoices.get_mut(&id).expect("it was ordered");
        require!(W1, invoice.paid.is_none(), "{id} is paid twice");
        require!(W2, !invoice.is_stopped, "{id} is paid after it was stopped");
        require!(W2, invoice.told.is_none(), "{id} is paid after {:?}", invoice.told);
        invoice.paid = Some(Paid { transfer, order, withdrawal });
        Ok(true)
    }

    pub fn on_reply(
        &mut self,
        (id, reply): (&str, &Reply),
        is_command: bool,
        head: &Head,
        paths: &mut Paths,
    ) -> Verdict {
        let is_known =
            !matches!(reply, Err(Refusal::Conflict(first)) if !self.was_ordered(id, first));
        let invoice = self.invoices.get_mut(id).expect("callers ask about their own ids");
        let (order, ending, snapshot, payout) = match reply {
            Ok(Report {
                state: State::Ended { ending: Ending::Unpaid(Unpaid::Stopped), .. },
                ..
            }) => {
                paths.reach_if(invoice.paid.is_some(), "wallet: an id that was paid is stopped");
                let is_due = head.gone().is_some_and(|it| invoice.created_at_ms <= Some(it.1));
                require!(W3, is_due, "{id} is stopped for history that cannot hold it");
                invoice.is_stopped = true;
                return Ok(());
            }
            Ok(Report { order, former, state: State::Ended { ending, snapshot, payout } }) => {
                paths.reach_if(former.is_some(), "wallet: an id ended under a former key");
                let order = order.clone().map(|it| Order { from: former.unwrap_or(it.from), ..it });
                (order, *ending, *snapshot, *payout)
            }
            Err(Refusal::HistoryGone { until_ms }) => {
                paths.reach("wallet: an order is refused, as history is gone");
                let margin_ms = if is_command { COMMAND_MARGIN_MS } else { 0 };
                let is_due = invoice.created_at_ms <= Some(*until_ms)
                    && head.gone().is_some_and(|it| it.1 + margin_ms >= *until_ms);
                require!(W3, is_due, "{id} is refused for history that cannot hold it");
                return Ok(());
            }
            Err(Refusal::Conflict(_)) => {
                paths.reach("wallet: an id is sent again for another account");
                require!(W2, is_known, "{id} is said to have an order that nobody made");
                return Ok(());
            }
            Err(Refusal::Unlisted(address)) => {
                let is_due = head.memos(**address).any(|memo| match memo {
                    Memo::Earmarked { id: key, .. }
                    | Memo::Cancelled(key)
                    | Memo::TooLittle(key)
                    | Memo::Stopped(key) => key == IdHash::of(id),
                    Memo::Sweep { is_service: true, .. } | Memo::Repaid => is_command,
                    _ => false,
                });
                // A verdict whose sweep is gone passes for a service's. No real command writes one.
                let is_due = is_due || (is_command && head.shows_a_verdict_first(**address));
                let is_due = is_due || head.has_verdict_after_sweep_back(**address, IdHash::of(id));
                require!(W3, is_due, "{id} is refused for an address that has not ended it");
                paths.reach("wallet: an id is refused for an unlisted address");
                return Ok(());
            }
            Err(Refusal::Crowded(_)) => {
                require!(W3, head.sweeps() > MAX_FORMERS, "{id} is refused for too few sweeps");
                return Ok(());
            }
            Err(Refusal::Served) => {
                paths.reach("wallet: a command leaves an account to the service");
                return Ok(());
            }
            _ => return Ok(()),
        };
        let paid = invoice.paid.as_ref();
        let is_true = match ending {
            Ending::Saved(transfer) => paid.is_some_and(|paid| {
                (paid.transfer, Some(&paid.order), head.saved_in.get(&transfer))
                    == (transfer, order.as_ref(), snapshot.as_ref())
            }),
            Ending::Unpaid(_) => paid.is_none(),
            Ending::Rejected(_) => paid.is_none() && head.is_settled,
        };
        require!(W2, is_true, "{id} is falsely said to be {ending:?}");
        let told = *invoice.told.get_or_insert(ending);
        require!(W2, told == ending, "{id} was {told:?}, and is now {ending:?}");
        let number = paid.and_then(|paid| paid.withdrawal);
        require!(
            W2,
            payout.is_some() == number.is_some(),
            "{id} is taken for another kind of payment"
        );
        if let Some(payout) = payout {
            paths.reach_if(payout.is_final, "wallet: a withdrawal is final");
            // Only the split's memo ties an id to its transfer, and so to a number.
            let is_gone = || paid.is_some_and(|paid| head.has_lost_split_of(paid.transfer));
            let lacks_number = payout.is_final && payout.number.is_none() && !is_gone();
            require!(
                W2,
                !lacks_number,
                "withdrawal {number:?} is final, and its number is not told"
            );
            let is_true = payout.number.is_none_or(|it| Some(it) == number)
                && (!payout.is_final || number < Some(head.final_withdrawals));
            require!(W2, is_true, "withdrawal {number:?} is falsely said to be {payout:?}");
        }
        Ok(())
    }
}
