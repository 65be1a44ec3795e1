//! The parts of a request, with every failure as a [`Problem`].

use std::{fmt::Display, str::FromStr, time::Duration};

use axum::body::HttpBody;
use axum::extract::{self, FromRequest, FromRequestParts, Request};
use axum::http::{Extensions, Uri, request::Parts};
use bytes::Bytes;
use futures_util::StreamExt;
use headwater_api::{ErrorCode, MAX_LIMIT, MAX_WAIT_MS};
use serde::de::DeserializeOwned;
use serde_path_to_error::Segment;

use crate::Connection;
use crate::access::Admitted;
use crate::connection::FREE_BUFFER_BYTES;
use crate::problem::{Problem, Result};

/// Holds the largest transfer, even as indented JSON.
pub const MAX_BODY_BYTES: usize = 256 * 1024;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
const DEFAULT_LIMIT: usize = 100;

/// A route's one path parameter.
pub struct Path<T>(pub T);
pub struct Query<T>(pub T);
pub struct Body(pub Bytes);

impl<S: Send + Sync, T: FromStr<Err: Display>> FromRequestParts<S> for Path<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let text = extract::Path::<String>::from_request_parts(parts, state).await;
        let text = text.map_err(Problem::bad_request)?;
        text.parse().map(Self).map_err(|why| Problem::bad_request(format!("in the path: {why}")))
    }
}

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        let query = extract::Query::try_from_uri(&parts.uri).map_err(Problem::bad_request)?;
        Ok(Self(query.0))
    }
}

/// Fails for a request to a route that takes no parameters, if it has any.
pub fn require_no_query(uri: &Uri) -> Result<()> {
    match uri.query().filter(|query| !query.is_empty()) {
        Some(_) => Err(Problem::bad_request("this path takes no query parameters")),
        None => Ok(()),
    }
}

impl<S: Send + Sync> FromRequest<S> for Body {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self> {
        Self::up_to(MAX_BODY_BYTES, request).await
    }
}

impl Body {
    /// For a route that takes more than most.
    pub async fn up_to(max_bytes: usize, request: Request) -> Result<Self> {
        let (parts, body) = request.into_parts();
        Self::read(max_bytes, &parts.extensions, body).await
    }

    /// The same, for one who keeps the rest of the request.
    pub async fn read(max_bytes: usize, of: &Extensions, body: axum::body::Body) -> Result<Self> {
        tokio::time::timeout(BODY_TIMEOUT, read_body(max_bytes, of, body)).await.map_err(|_| {
            let message = format!("the body took over {BODY_TIMEOUT:?}: send it again");
            Problem::new(ErrorCode::RequestTimeout, message)
        })?
    }
}

async fn read_body(max_bytes: usize, of: &Extensions, body: axum::body::Body) -> Result<Body> {
    let not_whole = || {
        let message = format!("send a whole body of at most {max_bytes} bytes");
        Problem::new(ErrorCode::TooLarge, message)
    };
    let declared = body.size_hint().upper().unwrap_or(u64::MAX);
    let most = declared.min(max_bytes as u64) as usize;
    let share = (most > FREE_BUFFER_BYTES).then(|| {
        let share = Connection::of(of).take_buffer(most);
        share.ok_or_else(|| Problem::over_share("room for half-sent bodies"))
    });
    let _share = share.transpose()?;
    let admitted = of.get::<Admitted>();
    // Copied as it comes: many tiny chunks would each keep a buffer alive.
    let (mut bytes, mut chunks) = (Vec::new(), body.into_data_stream());
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.ok().filter(|chunk| bytes.len() + chunk.len() <= most);
        bytes.extend_from_slice(&chunk.ok_or_else(not_whole)?);
    }
    // Or whoever holds a body back could still choose it after losing the token.
    admitted.into_iter().try_for_each(Admitted::require_unchanged)?;
    Ok(Body(bytes.into()))
}

impl Body {
    /// Ignores the content type, so that a plain `curl -d` works. No body reads as `{}`.
    pub fn json<T: DeserializeOwned>(&self) -> Result<T> {
        self.json_with_list(|problem, _| problem)
    }

    /// `blame` gets a mistake that lies within a list, with the index of its item.
    pub fn json_with_list<T: DeserializeOwned>(
        &self,
        blame: impl FnOnce(Problem, usize) -> Problem,
    ) -> Result<T> {
        let bytes: &[u8] = if self.0.is_empty() { b"{}" } else { &self.0 };
        serde_json::from_slice(bytes).map_err(|why| {
            // Tracking the path costs time, so only a bad body is read that way.
            let mut json = serde_json::Deserializer::from_slice(bytes);
            let found = serde_path_to_error::deserialize::<_, T>(&mut json).err();
            let path = found.as_ref().map(|at| at.path());
            let path = path.filter(|path| why.is_data() && path.iter().len() > 0);
            let place = path.map(|path| format!(", at `{path}`")).unwrap_or_default();
            let problem = Problem::bad_request(format!("in the JSON body{place}: {why}"));
            match path.into_iter().flatten().find(|it| matches!(it, Segment::Seq { .. })) {
                Some(&Segment::Seq { index }) => blame(problem, index),
                _ => problem,
            }
        })
    }
}

pub fn limit(asked: Option<usize>) -> Result<usize> {
    match asked.unwrap_or(DEFAULT_LIMIT) {
        limit @ 1..=MAX_LIMIT => Ok(limit),
        _ => Err(Problem::bad_request(format!("limit must be from 1 to {MAX_LIMIT}"))),
    }
}

pub fn wait(wait_ms: u64) -> Result<Duration> {
    if wait_ms > MAX_WAIT_MS {
        return Err(Problem::bad_request(format!("wait_ms must be at most {MAX_WAIT_MS}")));
    }
    Ok(Duration::from_millis(wait_ms))
}
