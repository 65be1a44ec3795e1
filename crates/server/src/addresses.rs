//! Addresses in requests. One that names another head is refused.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use headwater_format::{Address, HeadAddress, HeadId, Transfer};
use serde_json::Value;

use crate::app::App;
use crate::extract::{Body, Path};
use crate::problem::{Problem, Result};

/// The address in a route's path.
pub struct PathAddress(pub Address);

impl FromRequestParts<Arc<App>> for PathAddress {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<App>) -> Result<Self> {
        let Path(address) = Path::from_request_parts(parts, app).await?;
        in_head(address, app.head).map(Self)
    }
}

fn in_head(address: HeadAddress, head: HeadId) -> Result<Address> {
    address.in_head(head).map_err(|other| Problem::bad_request(other.to_string()))
}

/// Its outputs may name this head. What is signed is always the plain address.
pub fn json_transfer(body: &Body, head: HeadId) -> Result<Transfer> {
    body.json().or_else(|problem| {
        let (mut json, mut is_changed) = (body.json::<Value>()?, false);
        let outputs = json.pointer_mut("/body/outputs").and_then(Value::as_array_mut);
        for text in outputs.into_iter().flatten().filter_map(|output| output.get_mut("address")) {
            if let Some(address) = text.as_str().and_then(|text| text.parse().ok()) {
                let plain = in_head(address, head)?.to_string();
                is_changed |= *text != plain;
                *text = plain.into();
            }
        }
        if is_changed { Body(json.to_string().into()).json() } else { Err(problem) }
    })
}
