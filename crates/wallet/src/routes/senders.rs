//! Telling the partner with which tokens its pending orders are pending here.

use std::collections::BTreeMap;

use axum::routing::post;
use axum::{Json, extract::State};
use headwater_book::{IdHash, Unpaid};
use headwater_format::Hash;
use headwater_http::extract::Body;
use headwater_http::problem::Result;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Routes, Shared, bad};
use crate::callers::{self, MAX_ASKED};
use crate::core::Wallet;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Asked {
    /// Each id with its [`callers::digest`].
    orders: BTreeMap<String, Hash>,
}

pub fn routes() -> Routes {
    Routes::new().route(callers::PATH, post(tokens))
}

async fn tokens(State(service): Shared, body: Body) -> Result<Json<Value>> {
    let Asked { orders } = body.json()?;
    if orders.len() > MAX_ASKED {
        return Err(bad(format!("`orders` has at most {MAX_ASKED} ids")));
    }
    let access = service.access.clone();
    let look = move |wallet: &mut Wallet| {
        let (mut tokens, mut cancelled, mut others) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (id, digest) in orders {
            match wallet.open_task(IdHash::of(&id)) {
                Some(task) if callers::digest(task.order.as_ref()) != digest => others.push(id),
                Some(task) if task.verdict == Some(Unpaid::Cancelled) => cancelled.push(id),
                Some(task) => _ = tokens.insert(id, callers::vouched_for(&access, &task)),
                None => {}
            }
        }
        json!({ "tokens": tokens, "cancelled": cancelled, "others": others })
    };
    Ok(Json(service.inspect(look).await?))
}
