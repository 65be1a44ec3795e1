//! New money in an account, read from the members' feed. The wallet stores none of it.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use headwater_client::Client;
use headwater_client::api::{PaymentKind, PaymentsQuery};
use headwater_format::{Address, EntryId, TransferId, reference_text};
use headwater_store::{Movement, MovementKind};
use headwater_wallet_engine::Memo;
use serde::Serialize;
use serde_with::{DisplayFromStr, hex::Hex, serde_as};
use tokio::time::Instant;

use crate::Time;
use crate::questions::Members;
use crate::verifier::{Verifier, lie};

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
        let ask = |client| proven_page(&members.verifier, client, (name, address), &query);
        let page = members.ask(ask).await?;
        if !page.payments.is_empty() || Instant::now() >= deadline {
            return Ok(page);
        }
        from = Some(page.next);
    }
}

/// The feed says only which entries are new. All else comes from their rounds.
async fn proven_page(
    verifier: &Verifier,
    client: Client,
    (name, address): (&str, Address),
    query: &PaymentsQuery,
) -> Result<IncomingPage> {
    let page = client.payments(&address, query).await?;
    let named = page.payments.into_iter().filter_map(|it| match it.kind {
        PaymentKind::Received { reference, .. } if Memo::is_loan(it.amount, &reference) => None,
        PaymentKind::Deposit { entry, .. } | PaymentKind::Received { entry, .. } => {
            Some((it.snapshot, entry))
        }
        _ => None,
    });
    let named: Vec<_> = named.collect();
    let proven =
        verifier.movements(&client, address, named.iter().map(|it| it.0).collect()).await?;
    let mut proven: HashMap<_, _> =
        proven.into_iter().filter_map(|it| incoming(name, it)).map(|it| (it.entry, it)).collect();
    let mut payments = Vec::new();
    for (_, entry) in named {
        payments.push(proven.remove(&entry).ok_or_else(|| lie(format!("{entry} never came in")))?);
    }
    Ok(IncomingPage { payments, next: page.next, caught_up: page.caught_up })
}

fn incoming(account: &str, movement: Movement) -> Option<Incoming> {
    let Movement { cursor, time_ms, id: transfer, amount, kind, .. } = movement;
    let (kind, entry, reference_hex, from) = match kind {
        MovementKind::Deposit { entry, .. } => ("deposit", entry, Vec::new(), Vec::new()),
        MovementKind::Received { entry, reference, from, is_change: false }
            if !Memo::is_loan(amount, &reference) =>
        {
            ("received", entry, reference, from)
        }
        _ => return None,
    };
    let (snapshot, cursor) = (cursor.snapshot, cursor.after().to_string());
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
