//! A head key or a fuel key serves one head at a time.
//!
//! Two heads with one fuel key would each count the same reserve as theirs, and a head key stolen
//! from either would stop both. Key files get copied, so only the main ledger knows of every use.

use std::time::Duration;

use anyhow::{Result, bail};
use headwater_files::fingerprint;
use headwater_format::{HeadId, Manifest};
use headwater_ledger_net::{LedgerClient, LedgerError, Stamp};

/// For each question.
const PATIENCE: Duration = Duration::from_secs(2);

struct Reuse {
    member: usize,
    role: &'static str,
    other: HeadId,
}

/// Fails if one of `members` has a key that serves another head. A head that has opened passes, as
/// its members must be able to guard it. Returns a warning if the ledger cannot be asked.
pub async fn check_keys_unused(
    ledger: &LedgerClient,
    manifest: &Manifest,
    members: impl IntoIterator<Item = usize>,
) -> Result<Option<String>> {
    let ledger = ledger.expecting(Stamp { ledger: manifest.ledger, final_height: 0 });
    match find_reuse(&ledger, manifest, members).await {
        Ok(None) => Ok(None),
        Ok(Some(Reuse { member, role, other })) => bail!(
            "member {member}'s {role} key already serves head {}: that firm must make a new head \
             key and fuel key, and a new card for a new manifest",
            fingerprint(other)
        ),
        Err(why) => Ok(Some(format!("cannot check that the keys serve no other head: {why}"))),
    }
}

async fn find_reuse(
    ledger: &LedgerClient,
    manifest: &Manifest,
    members: impl IntoIterator<Item = usize>,
) -> Result<Option<Reuse>> {
    let own = manifest.head_id();
    for member in members {
        let keys = manifest.members[member].keys;

        for (role, key) in [("head", keys.head), ("fuel", keys.fuel)] {
            let heads = soon(ledger.heads_served_by(key)).await?;
            if let Some(&other) = heads.iter().find(|&&head| head != own) {
                let has_opened = soon(ledger.head(own)).await?.is_some();
                return Ok((!has_opened).then_some(Reuse { member, role, other }));
            }
        }
    }
    Ok(None)
}

async fn soon<T>(question: impl Future<Output = Result<T, LedgerError>>) -> Result<T> {
    match tokio::time::timeout(PATIENCE, question).await {
        Ok(answer) => Ok(answer?),
        Err(_) => bail!("the main ledger does not answer"),
    }
}
