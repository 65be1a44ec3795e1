//! What a token that is limited to some accounts may see and do. `docs/access.md` is the manual.

mod answers;
pub mod cursors;

use std::sync::Arc;

use axum::extract::{MatchedPath, Request};
use axum::{Extension, RequestExt, middleware::Next, response::Response};
use headwater_api::NodeStatus;
use headwater_format::{Address, HeadAddress, Transfer, decode};

use crate::access::Grant;
use crate::extract::Path;
use crate::problem::{Problem, Result};
use crate::submit::OnlyAt;

pub use answers::{mask_answer, mask_lookup, require_own_receipt};

/// Routes that show nothing of other accounts, or mask it themselves. One that is not listed is closed to such a token.
const OPEN_ROUTES: [&str; 8] = [
    "/v1/status",
    "/v1/manifest",
    "/v1/barrier",
    "/v1/transfers",
    "/v1/transfers/{id}",
    "/v1/transfers/{id}/receipt",
    "/v1/deposits/{id}",
    "/v1/withdrawals/{number}",
];
const ROUTES_OF_AN_ADDRESS: &str = "/v1/addresses/{address}/";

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
        grant.require_account(&address.plain())?;
    }
    Ok(next.run(request).await)
}

/// Those of the token's addresses that this transfer's witnesses could spend at. One key can spend
/// at many addresses, so the member has to hold the inputs to these.
pub fn may_spend_at(grant: &Grant, transfer: &[u8]) -> Result<OnlyAt> {
    let Some(accounts) = grant.accounts() else { return Ok(None) };
    let key_of = |address: &Address| address.account.unwrap_or(address.owner);
    let witnesses = decode::<Transfer>(transfer).map(|it| it.witnesses).unwrap_or_default();
    if !witnesses.iter().all(|by| accounts.iter().any(|own| key_of(own) == by.key)) {
        return Err(Problem::beyond_accounts());
    }
    let is_witnessed = |own: &&Address| witnesses.iter().any(|by| own.is_spendable_by(&by.key));
    Ok(Some(accounts.iter().filter(is_witnessed).copied().collect()))
}

/// Keeps what a payer needs, and zeroes the firm's and the head's figures.
pub fn hide_figures(status: &mut NodeStatus) {
    (status.recent, status.link_bytes_sent, status.disk, status.history) = Default::default();
    status.is_limited = true;
    let member = &mut status.member;
    (member.exit_amount, member.withdrawals_in_transit) = (0, 0);
    (member.entries, member.open_transfers, member.fanout_pages) = (0, 0, 0);
    (member.group, member.lanes) = (None, Vec::new());
    if let Some(ledger) = &mut member.ledger {
        (ledger.fuel, ledger.deposits_waiting, ledger.deposits_uncredited) = (0, 0, 0);
    }
}
