//! New money in an account, read from the members' feed. The wallet stores none of it.

use std::time::Duration;

use anyhow::Result;
use headwater_client::api::{Payment, PaymentKind, PaymentsQuery};
use headwater_format::{Address, EntryId, TransferId, reference_text};
use headwater_wallet_engine::Memo;
use serde::Serialize;
use serde_with::{DisplayFromStr, hex::Hex, serde_as};
use tokio::time::Instant;

use crate::Time;
use crate::questions::Members;

#[serde_as]
#[derive(Serialize)]
pub struct Incoming {
    /// No other has the same.
    pub entry: EntryId,
    account: String,
    kind: &'static str,
    #[serde_as(as = "DisplayFromStr")]
    amount: u64,
    from: Vec<Address>,
    reference: Option<String>,
    #[serde_as(as = "Hex")]
    reference_hex: Vec<u8>,
    transfer: TransferId,
    pub snapshot: u64,
    time: Time,
    pub cursor: String,
}

impl Incoming {
    /// The payer, if it says that this address replaces it.
    pub fn swept_from(&self) -> Option<Address> {
        let [payer] = self.from[..] else { return None };
        (Memo::in_reference(&self.reference_hex) == Some(Memo::Moved)).then_some(payer)
    }
}

#[derive(Serialize)]
pub struct IncomingPage {
    pub payments: Vec<Incoming>,
    pub next: String,
    pub caught_up: bool,
}

/// Reads past the account's own payments, change and loans, until it has something or `wait` is over.
pub async fn read(
    members: &Members,
    (name, address): (&str, Address),
    mut from: Option<String>,
    limit: usize,
    wait: Duration,
) -> Result<IncomingPage> {
    let deadline = Instant::now() + wait;
    loop {
        let left = deadline.saturating_duration_since(Instant::now());
        let query =
            PaymentsQuery { from, limit: Some(limit), wait_ms: Some(left.as_millis() as u64) };
        let page = members.feed(address, &query).await?;
        let payments: Vec<_> =
            page.payments.into_iter().filter_map(|it| incoming(name, it)).collect();
        if !payments.is_empty() || Instant::now() >= deadline {
            return Ok(IncomingPage { payments, next: page.next, caught_up: page.caught_up });
        }
        from = Some(page.next);
    }
}

fn incoming(account: &str, payment: Payment) -> Option<Incoming> {
    let Payment { cursor, snapshot, time_ms, id: transfer, amount, kind, .. } = payment;
    let (kind, entry, reference_hex, from) = match kind {
        PaymentKind::Deposit { entry, .. } => ("deposit", entry, Vec::new(), Vec::new()),
        PaymentKind::Received { reference, .. } if Memo::is_loan(amount, &reference) => {
            return None;
        }
        PaymentKind::Received { entry, reference, from } => ("received", entry, reference, from),
        PaymentKind::Change { .. } | PaymentKind::Spent { .. } | PaymentKind::Withdrawal { .. } => {
            return None;
        }
    };
    let (account, time, reference) =
        (account.into(), Time(time_ms), reference_text(&reference_hex).map(Into::into));
    Some(Incoming {
        entry,
        account,
        kind,
        amount,
        from,
        reference,
        reference_hex,
        transfer,
        snapshot,
        time,
        cursor,
    })
}
