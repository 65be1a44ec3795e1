//! What a token that is limited to some accounts may see and do. `docs/operate/access.md` is the manual.

mod answers;

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};

use axum::extract::{MatchedPath, Request};
use axum::{Extension, RequestExt, middleware::Next, response::Response};
use headwater_api::NodeStatus;
use headwater_format::{Address, Body, HeadAddress, Link, PublicKey, SecretKey, Transfer, decode};

use crate::access::Grant;
use crate::app::App;
use crate::extract::Path;
use crate::problem::{Problem, Result};
use crate::submit::OnlyAt;

pub use answers::{mask_answer, mask_lookup, require_own_receipt};

/// Routes that show nothing of other accounts, or mask it themselves. One that is not listed is closed to such a token.
const OPEN_ROUTES: [&str; 9] = [
    "/v1/status",
    "/v1/manifest",
    "/v1/manifest/newest",
    "/v1/barrier",
    "/v1/transfers",
    "/v1/transfers/{id}",
    "/v1/transfers/{id}/receipt",
    "/v1/deposits/{id}",
    "/v1/withdrawals/{number}",
];
const ROUTES_OF_AN_ADDRESS: &str = "/v1/addresses/{address}/";
const ROUTE_OF_A_RECORD: &str = "/v1/addresses/{address}/account";

/// Its record is everyone's to change and to read.
static NONCE_ACCOUNT: LazyLock<Address> =
    LazyLock::new(|| Address::owner_only(SecretKey::of_nonce_account().public()));

/// The key that the state last showed for each account of a limited token. Asking it takes a
/// barrier, which would slow every transfer, and fail in a stall.
#[derive(Default)]
pub struct SetKeys(Mutex<HashMap<Address, PublicKey>>);

impl SetKeys {
    fn all(&self) -> MutexGuard<'_, HashMap<Address, PublicKey>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// An owner's key is never taken from memory, as the member would not refuse it once replaced.
    fn has(&self, key: &PublicKey, accounts: &[Address]) -> bool {
        let set = self.all();
        accounts.iter().any(|it| set.get(it) == Some(key))
            && accounts.iter().all(|it| it.owner != *key)
    }
}

/// The layer around all routes that need a token.
pub async fn keep_to_accounts(
    Extension(grant): Extension<Arc<Grant>>,
    route: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    if grant.accounts().is_some() && !OPEN_ROUTES.contains(&route.as_str()) {
        if !route.as_str().starts_with(ROUTES_OF_AN_ADDRESS) {
            return Err(Problem::beyond_accounts());
        }
        let Path::<HeadAddress>(address) = request.extract_parts().await?;
        if route.as_str() != ROUTE_OF_A_RECORD || address.plain() != *NONCE_ACCOUNT {
            grant.require_account(&address.plain())?;
        }
    }
    Ok(next.run(request).await)
}

/// The addresses to which the member must hold this transfer's inputs, as one key can spend at
/// many. It fails unless the transfer names only the token's accounts, and only their keys signed.
///
/// A key that has been replaced may pass here. The member refuses it, as it would for any token.
pub async fn may_spend_at(app: &App, grant: &Grant, transfer: &[u8]) -> Result<OnlyAt> {
    let Some(accounts) = grant.accounts() else { return Ok(None) };
    let listed: Arc<[Address]> = accounts.iter().copied().collect();
    let Ok(Transfer { body, witnesses }) = decode(transfer) else { return Ok(Some(listed)) };
    if sets_nonce(&body) {
        return Ok(Some([*NONCE_ACCOUNT].into()));
    }
    let mut named = body.chained_account().into_iter().chain(body.link().map(|link| link.from));
    named.try_for_each(|address| grant.require_account(&address))?;
    let mut strangers: BTreeSet<_> = witnesses.iter().map(|by| by.key).collect();
    // A change of book may begin with that link. Neither moves any money.
    let is_owners =
        |it: &Address| body.rekey().is_some() || body == Link::empty_first(app.head, *it);
    if let Some(account) = body.chained_account().filter(is_owners) {
        strangers.remove(&account.owner);
    }
    for address in accounts {
        strangers.remove(&address.account.unwrap_or(address.owner));
    }
    // Only the state knows a key that a `Rekey` has set.
    if strangers.iter().all(|key| app.set_keys.has(key, &listed)) {
        return Ok(Some(listed));
    }
    for (address, record) in accounts.iter().zip(app.records(listed.to_vec()).await?.1) {
        let key = record.key.unwrap_or(address.owner);
        strangers.remove(&key);
        app.set_keys.all().insert(*address, key);
    }
    if strangers.is_empty() { Ok(Some(listed)) } else { Err(Problem::beyond_accounts()) }
}

fn sets_nonce(body: &Body) -> bool {
    body.rekey().is_some_and(|it| it.account == *NONCE_ACCOUNT && it.book.is_none())
}

/// Keeps what a payer needs, and zeroes the firm's and the head's figures.
pub fn hide_figures(status: &mut NodeStatus) {
    status.stages.clear();
    status.spells.clear();
    (status.recent, status.link_bytes_sent, status.disk, status.history) = Default::default();
    (status.upgrade, status.awaited_release, status.fuel_address) = (None, None, None);
    status.is_limited = true;
    let member = &mut status.member;
    (member.exit_amount, member.withdrawals_in_transit) = (0, 0);
    for it in &mut member.assets {
        (it.exit_amount, it.withdrawals_in_transit, it.deposits_waiting) = (0, 0, 0);
    }
    (member.entries, member.open_transfers, member.fanout_pages) = (0, 0, 0);
    member.amendment.iter_mut().for_each(|it| it.obstacle = None);
    (member.group, member.lanes, member.lateness, member.round_us) = Default::default();
    if let Some(ledger) = &mut member.ledger {
        (ledger.fuel, ledger.deposits_waiting, ledger.deposits_uncredited) = (0, 0, 0);
        ledger.exit_fuel_lacking = 0;
    }
}
