//! Errors as HTTP responses.

use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use headwater_api::{ApiError, ErrorBody, ErrorCode};

pub type Result<T> = std::result::Result<T, Problem>;

#[derive(Debug)]
pub struct Problem(pub ApiError);

impl Problem {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self(ApiError::new(code, message))
    }

    pub fn bad_request(message: impl std::fmt::Display) -> Self {
        Self::new(ErrorCode::BadRequest, format!("{message}; the OpenAPI file shows each request"))
    }

    pub fn stopping() -> Self {
        Self::new(ErrorCode::Stopping, "the node is stopping: try again, here or at another member")
    }

    pub fn disk_failure(why: impl std::fmt::Display) -> Self {
        let message = format!("the member cannot read its history: {why}; ask another member");
        Self::new(ErrorCode::DiskFailure, message)
    }

    /// The token has its fair share of `what`, and nothing is free.
    pub fn over_share(what: &str) -> Self {
        Self::new(ErrorCode::Busy, format!("the token has its full share of {what}: use fewer"))
    }

    pub fn beyond_accounts() -> Self {
        Self::new(ErrorCode::Forbidden, "this token is limited to its `accounts`")
    }

    pub fn rate_limited(limit: &str) -> Self {
        let message = format!("the token is over its {limit}: slow down, or raise that limit");
        Self::new(ErrorCode::RateLimited, message)
    }
}

impl From<ApiError> for Problem {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

impl From<std::io::Error> for Problem {
    fn from(error: std::io::Error) -> Self {
        Self::disk_failure(error)
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let code = self.0.code;
        let status = StatusCode::from_u16(code.http_status());
        let status = status.unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let mut response = (status, Json(ErrorBody { error: self.0 })).into_response();
        let headers = response.headers_mut();
        if code == ErrorCode::Unauthorized {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        } else if code.is_transient() {
            headers.insert(header::RETRY_AFTER, HeaderValue::from(1));
        }
        response
    }
}

/// Answers unknown paths and methods in JSON too. Call it once all routes are in.
pub fn with_fallbacks<S: Clone + Send + Sync + 'static>(router: Router<S>) -> Router<S> {
    let no_path = async |uri: Uri| {
        let message =
            format!("there is nothing at {}: the OpenAPI file lists the paths", uri.path());
        Problem::new(ErrorCode::NotFound, message)
    };
    let no_method = async |method: Method| {
        let message =
            format!("this path does not take {method}: the Allow header says what it does");
        Problem::new(ErrorCode::MethodNotAllowed, message)
    };
    router.fallback(no_path).method_not_allowed_fallback(no_method)
}
