//! Pending orders are not copied. So only the partner can say that it has not taken an id.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use headwater_book::Order;
use reqwest::Method;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;

use super::PATIENCE;
use crate::{RemoteWallet, callers};

#[derive(Deserialize)]
struct Reply {
    tokens: BTreeMap<String, IgnoredAny>,
    cancelled: Vec<String>,
    /// Release 0.10.0 tells only of the very order that it is asked about.
    #[serde(default)]
    others: Vec<String>,
}

/// Those of these ids that it has, and does not know to have ended.
pub async fn pending_at(
    partner: &RemoteWallet,
    orders: &[(&str, Option<&Order>)],
) -> Result<BTreeSet<String>> {
    let mut pending = BTreeSet::new();
    for orders in orders.chunks(callers::MAX_ASKED) {
        let orders = BTreeMap::from_iter(orders.iter().map(|it| (it.0, callers::digest(it.1))));
        let asking =
            partner.request(Method::POST, callers::PATH).json(&json!({ "orders": orders }));
        let Reply { tokens, cancelled, others } = partner.send(asking.timeout(PATIENCE)).await?;
        pending.extend(tokens.into_keys().chain(cancelled).chain(others));
    }
    Ok(pending)
}
