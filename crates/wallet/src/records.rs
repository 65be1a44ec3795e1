//! The accounts' newest proven records, kept in the journal. A wallet that does not pass a stay reads
//! on from there to the life's end, and would otherwise need the head's whole history.

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use headwater_files::Found;
use headwater_format::HeadId;
use headwater_inquiry::{DatedRecord, Proofs, ask};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use crate::questions::Members;
use crate::{Verifier, doubled};

const FILE: &str = "records";
/// A crash costs about this much more reading.
const INTERVAL: Duration = Duration::from_secs(60);
/// At a stay, so that a restart seldom reads again what may have expired by then.
const INTERVAL_AT_STOP: Duration = Duration::from_secs(1);
/// Nothing else asks for an idle account's record, or a busy book's.
const RENEWED_AT_ONCE: usize = 100;

/// Gives the verifier what that journal has of its head. Returns any damage.
pub fn recall(journal: &Path, verifier: &Verifier) -> Result<Option<anyhow::Error>> {
    match Found::of(doubled::read::<(HeadId, Vec<DatedRecord>)>(&journal.join(FILE)))? {
        Found::Is((head, all)) if head == verifier.head() => verifier.records.recall(all),
        Found::Is(_) | Found::Missing => {}
        Found::Damaged(why) => return Ok(Some(why)),
    }
    Ok(None)
}

/// Older ones are just as true, so a failure stops nothing.
pub async fn save(journal: &Path, verifier: &Verifier) {
    let (file, content) = (journal.join(FILE), (verifier.head(), verifier.records.oldest_first()));
    // With no ledger it hears of no stay, and replaced keys could have forged a record.
    if verifier.has_ledger()
        && let Ok(Err(why)) = spawn_blocking(move || doubled::write(&file, &content)).await
    {
        warn!("the journal keeps older records of its accounts: {why:#}");
    }
}

pub async fn keep_saving(journal: &Path, members: &Members) -> Infallible {
    let (verifier, mut due) = (&members.verifier, Instant::now() + INTERVAL);
    let mut saved = verifier.records.oldest_first();
    loop {
        sleep(INTERVAL_AT_STOP).await;
        if verifier.stop().is_none() {
            if Instant::now() < due || !verifier.has_ledger() || verifier.settled().is_some() {
                continue;
            }
            // In a stall no member proves one.
            let _ = timeout(INTERVAL, renew(members)).await;
            due = Instant::now() + INTERVAL;
        }
        let known = verifier.records.oldest_first();
        if known != saved {
            save(journal, verifier).await;
            saved = known;
        }
    }
}

async fn renew(members: &Members) -> Result<()> {
    let saved = members.verifier.proven_saved();
    let outdated = members.verifier.records.oldest_first().into_iter().filter(|it| it.0 < saved);
    for (_, account, _) in outdated.take(RENEWED_AT_ONCE) {
        ask(members, |it| async move { it.record(account).await }).await?;
    }
    Ok(())
}
