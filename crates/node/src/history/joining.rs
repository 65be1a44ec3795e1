//! Lets a firm that has yet to join take an empty object store for its own.

use std::time::Duration;

use headwater_format::{Manifest, PublicKey};
use headwater_http::retry::Backoff;
use headwater_ledger_net::LedgerClient;
use headwater_store::Database;
use headwater_threads::blocking;

const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// A new disk in an older head otherwise takes an empty store for a bare mount point. Only the ledger
/// can tell, as a firm that joined long ago may still have the manifest that it joined with.
pub async fn allow_new_store(db: Database, ledger: LedgerClient, seat: Manifest, funds: PublicKey) {
    let has_firm = |it: &Manifest| it.editions().any(|it| it.member_funded_by(&funds).is_some());
    let mut backoff = Backoff::new(LONGEST_PAUSE);
    while db.may_replace_a_disk() && !has_firm(seat.first()) {
        match ledger.head(seat.life()).await {
            Ok(Some(head)) if has_firm(&head.newest_manifest()) => return,
            Ok(Some(_)) => {
                let db = db.clone();
                let _ = blocking(move || db.mark_as_first()).await;
            }
            Ok(None) | Err(_) => {}
        }
        backoff.wait().await;
    }
}
