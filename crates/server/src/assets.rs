//! The asset that a read asks about.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Query};
use axum::http::{Uri, request::Parts};
use headwater_format::Unit;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::app::App;
use crate::problem::{Problem, Result};

/// What `?asset=` names, by default the coin, and the rest of the query.
pub struct InAsset<T = NoMore>(pub Unit, pub T);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoMore {}

impl<T: DeserializeOwned> FromRequestParts<Arc<App>> for InAsset<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<App>) -> Result<Self> {
        let pairs = parts.uri.query().unwrap_or_default().split('&');
        let (named, rest): (Vec<_>, Vec<_>) = pairs.partition(|it| it.starts_with("asset="));
        let unit = match named[..] {
            [] => Unit::coin(),
            [pair] => Unit::find(&app.backend.manifest().units(), &pair["asset=".len()..])
                .map_err(Problem::bad_request)?,
            _ => return Err(Problem::bad_request("name only one asset")),
        };
        let rest = Uri::try_from(format!("/?{}", rest.join("&"))).map_err(Problem::bad_request)?;
        Ok(Self(unit, Query::try_from_uri(&rest).map_err(Problem::bad_request)?.0))
    }
}
