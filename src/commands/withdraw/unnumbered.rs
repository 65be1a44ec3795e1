//! Follows a single withdrawal whose round cannot be read, on the main ledger alone.
//!
//! Only the round proves its number. A member could name that of a like withdrawal instead.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use headwater_client::api::WithdrawalProgress;
use headwater_format::{Entry, EntryId, Header};
use tokio::time::{sleep, timeout};

use super::{Member, POLL_INTERVAL, Progress};

const LEDGER_PATIENCE: Duration = Duration::from_secs(5);
const NUMBERS_AT_ONCE: u64 = 1000;

/// The ledger's newest header, which rules out the withdrawals that it counts. Call it before paying.
/// None if it is not needed, or the ledger does not answer.
pub async fn header_before(Member { verifier, .. }: &Member, no_wait: bool) -> Option<Header> {
    let asking = (!no_wait).then(|| verifier.life_on_ledger())?;
    let head = timeout(LEDGER_PATIENCE, asking).await.ok()?.ok()??;
    Some(head.certificate.header.clone())
}

/// Returns once the withdrawal of `order`, which was saved in `snapshot`, is final.
pub(super) async fn follow(
    member: &Member,
    (snapshot, order): (u64, Entry),
    before: Option<Header>,
) -> Result<Progress> {
    let first = before.filter(|it| it.number < snapshot).map_or(0, |it| it.withdrawals.count);
    let end = count_once_paid(member, snapshot).await?;
    Ok(match like_ones(member, order, first..end).await?[..] {
        [] => {
            bail!("the main ledger has paid all withdrawals up to its snapshot, and none like it")
        }
        [number] => {
            let entry = EntryId::of_withdrawal(member.verifier.head(), number);
            Progress::Numbered(WithdrawalProgress { number, entry, paid: true, is_final: true })
        }
        _ => Progress::Unnumbered { paid: true, is_final: true },
    })
}

/// Waits until all single withdrawals are final that a header at or after `snapshot` counts.
async fn count_once_paid(Member { verifier, .. }: &Member, snapshot: u64) -> Result<u64> {
    ensure!(
        verifier.has_ledger(),
        "only the main ledger shows this token its payment: add --ledger"
    );
    let mut count = None;
    loop {
        // The caller's deadline ends an outage.
        if let Ok(Some(head)) = verifier.life_on_ledger().await
            && head.certificate.number() >= snapshot
        {
            let count = *count.get_or_insert(head.certificate.header.withdrawals.count);
            if count <= head.final_withdrawals_but_lists {
                return Ok(count);
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Those of `numbers` under which the ledger has paid such an order. It stops once it has several.
async fn like_ones(
    Member { verifier, .. }: &Member,
    order: Entry,
    mut numbers: Range<u64>,
) -> Result<Vec<u64>> {
    let mut found = Vec::new();
    while found.len() < 2 && !numbers.is_empty() {
        let some = numbers.start.max(numbers.end.saturating_sub(NUMBERS_AT_ONCE))..numbers.end;
        numbers.end = some.start;
        let ids =
            Vec::from_iter(some.clone().map(|it| EntryId::of_withdrawal(verifier.head(), it)));
        let paid = some.zip(verifier.ledger()?.paid_withdrawals(&ids).await?);
        found.extend(paid.filter(|it| it.1.is_some_and(|it| it.pays_out(&order))).map(|it| it.0));
    }
    Ok(found)
}
