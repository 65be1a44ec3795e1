//! Addresses in requests. One that names another head is refused.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use headwater_format::{Address, HeadAddress, HeadId, Transfer};
use serde_json::Value;

use crate::app::App;
use crate::extract::{Body, Path};
use crate::problem::{Problem, Result};

const OPERATIONS_ADDRESSES: [&str; 4] = ["rekey/account", "rekey/book", "link/book", "link/from"];

/// The address in a route's path.
pub struct PathAddress(pub Address);

impl FromRequestParts<Arc<App>> for PathAddress {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<App>) -> Result<Self> {
        let Path(address) = Path::from_request_parts(parts, app).await?;
        in_head(address, app.head).map(Self)
    }
}

pub fn in_head(address: HeadAddress, head: HeadId) -> Result<Address> {
    address.in_head(head).map_err(|other| Problem::bad_request(other.to_string()))
}

/// Its addresses may name this head. What is signed is always the plain address.
pub fn json_transfer(body: &Body, head: HeadId) -> Result<Transfer> {
    body.json().or_else(|problem| {
        let (mut json, mut is_changed) = (body.json::<Value>()?, false);
        let outputs = json.pointer("/body/outputs").and_then(Value::as_array).map_or(0, Vec::len);
        let outputs = (0..outputs).flat_map(|index| {
            ["address", "offer/taker"].map(|field| format!("/body/outputs/{index}/{field}"))
        });
        let others = OPERATIONS_ADDRESSES.map(|field| format!("/body/operation/{field}"));
        for place in outputs.chain(others) {
            if let Some(text) = json.pointer_mut(&place)
                && let Some(address) = text.as_str().and_then(|text| text.parse().ok())
            {
                let plain = in_head(address, head)?.to_string();
                is_changed |= *text != plain;
                *text = plain.into();
            }
        }
        if is_changed { Body(json.to_string().into()).json() } else { Err(problem) }
    })
}
