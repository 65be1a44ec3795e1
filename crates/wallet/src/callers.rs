//! Which token of the wallet's file stands behind each pending order.

use axum::http::HeaderMap;
use headwater_book::Caller;
use headwater_format::{Address, Hash};
use headwater_http::access::{Access, Grant};
use headwater_http::{Scope, TokenId};
use tokio::sync::watch;

use crate::core::Handle;

/// With it, a wallet that hands orders over names their token's hash.
pub const HEADER: &str = "headwater-ordered-with";

pub fn may_pay(access: &Access, caller: Caller, from: &Address) -> bool {
    let grant = access.in_file(TokenId::from_bytes(caller));
    grant.is_some_and(|it| it.require(Scope::Pay).is_ok() && it.covers(from))
}

/// A partner's token stands in for one that only the partner lists, which cancels the order if it must.
pub fn of_request(access: &Access, grant: &Grant, headers: &HeaderMap) -> Caller {
    let named = headers.get(HEADER).and_then(|it| it.to_str().ok()?.parse::<Hash>().ok());
    let named = named.map(|hash| TokenId::from_bytes(hash.0));
    let is_good = |token: &TokenId| grant.has_no_limits() && access.in_file(*token).is_some();
    named.filter(is_good).unwrap_or(grant.token()).to_bytes()
}

/// Ends when the core does.
pub async fn follow_reloads(mut reloads: watch::Receiver<impl Sized>, core: &Handle) -> Option<()> {
    loop {
        reloads.changed().await.ok()?;
        core.inspect(|wallet| wallet.check_callers()).await?;
    }
}
