//! A head key or a fuel key serves one head at a time.
//!
//! Two heads with one fuel key would each count the same reserve as theirs, and a head key stolen
//! from either would stop both. Key files get copied, so only the main ledger knows of every use.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use headwater_files::fingerprint;
use headwater_format::{HeadId, Manifest};
use headwater_head::NodeKeys;
use headwater_http::failover::REPLY_TIMEOUT;
use headwater_ledger_net::{LedgerClient, LedgerError, Pledge, Pledged, Stamp};

/// For each question, where no answer is only a warning.
const PATIENCE: Duration = Duration::from_secs(2);
const CANNOT_CHECK: &str = "cannot check that the keys serve no other head";

struct Reuse {
    member: usize,
    role: &'static str,
    other: HeadId,
}

impl Reuse {
    fn refusal(self) -> anyhow::Error {
        anyhow!(
            "member {}'s {} key already serves head {}: that firm must make a new head key and \
             fuel key, and a new card for a new manifest",
            self.member,
            self.role,
            fingerprint(self.other)
        )
    }
}

/// Fails if one of `members` has a key that serves another head. One that the ledger has for this
/// head too passes, as its member must be able to guard. Returns a warning if the ledger cannot be asked.
pub async fn check_keys_unused(
    ledger: &LedgerClient,
    manifest: &Manifest,
    members: impl IntoIterator<Item = usize>,
) -> Result<Option<String>> {
    match find_reuse(ledger, manifest, members, PATIENCE).await {
        Ok(None) => Ok(None),
        Ok(Some(reuse)) => Err(reuse.refusal()),
        Err(why) => Ok(Some(format!("{CANNOT_CHECK}: {why}"))),
    }
}

/// Fails unless the ledger shows that no key which this amendment brings serves another head.
pub async fn require_new_keys_unused(ledger: &LedgerClient, next: &Manifest) -> Result<()> {
    let found = find_reuse(ledger, next, 0..next.members.len(), REPLY_TIMEOUT).await;
    found.context(CANNOT_CHECK)?.map_or(Ok(()), |reuse| Err(reuse.refusal()))
}

/// Sets `keys` aside for `next`, so that no other head takes them before that is in force. False if
/// the fuel key must be paid first.
pub(crate) async fn pledge_keys(
    ledger: &LedgerClient,
    next: &Manifest,
    keys: &NodeKeys,
) -> Result<bool> {
    let member = crate::member_of(next, &keys.head, &keys.fuel)?;
    let ledger = ledger.expecting(Stamp { ledger: next.ledger, final_height: 0 });
    match ledger.pledge(&Pledge::new(next, [&keys.head, &keys.fuel])).await {
        Ok(Pledged::Kept | Pledged::Needless) => Ok(true),
        Ok(Pledged::NoFuel) => Ok(false),
        Ok(Pledged::TooMany) => bail!("the fuel key has been on too many cards: make a new one"),
        Ok(Pledged::Serves { key, head: other }) => {
            let role = if key == keys.head.public() { "head" } else { "fuel" };
            Err(Reuse { member, role, other }.refusal())
        }
        Err(LedgerError::Failed { status: 404, .. }) => {
            tracing::warn!("the main ledger is too old to set the new keys aside for this head");
            Ok(true)
        }
        Err(error) => Err(error).context(CANNOT_CHECK),
    }
}

async fn find_reuse(
    ledger: &LedgerClient,
    manifest: &Manifest,
    members: impl IntoIterator<Item = usize>,
    patience: Duration,
) -> Result<Option<Reuse>> {
    let ledger = ledger.expecting(Stamp { ledger: manifest.ledger, final_height: 0 });
    let own = manifest.head_id();
    for member in members {
        let keys = manifest.members[member].keys;
        for (role, key) in [("head", keys.head), ("fuel", keys.fuel)] {
            let heads = soon(patience, ledger.heads_served_by(key)).await?;
            let Some(&other) = heads.iter().find(|&&head| head != own) else { continue };
            let on_ledger =
                soon(patience, ledger.head(manifest.life())).await?.map(|it| it.newest_manifest());
            let mut cards = on_ledger.iter().flat_map(|it| &it.at(manifest.edition()).members);
            if !cards.any(|card| [card.keys.head, card.keys.fuel].contains(&key)) {
                return Ok(Some(Reuse { member, role, other }));
            }
        }
    }
    Ok(None)
}

async fn soon<T>(
    patience: Duration,
    question: impl Future<Output = Result<T, LedgerError>>,
) -> Result<T> {
    match tokio::time::timeout(patience, question).await {
        Ok(answer) => Ok(answer?),
        Err(_) => bail!("the main ledger does not answer"),
    }
}
