//! What a member may show while others could sign without it.
//!
//! One that joins, leaves or replaces its key shows nothing. Once it has left, it shows what it
//! saved before all agreed on that, as it has no other way to its records.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use headwater_api::{ErrorCode, Membership};
use headwater_format::{Answer, Changing};
use headwater_head::Reply;
use headwater_store::{Database, HistoryError};

use crate::app::App;
use crate::problem::{Problem, Result};

impl App {
    pub fn is_exposed(&self) -> bool {
        *self.backend.is_exposed.borrow()
    }

    pub fn require_unexposed(&self) -> Result<()> {
        let message = "this member is joining, leaving or replacing its key, or has left. Others \
                       could sign without it, so it vouches for no snapshot since they agreed on \
                       that: ask another member";
        if self.is_exposed() { Err(Problem::new(ErrorCode::NotReady, message)) } else { Ok(()) }
    }

    /// Fails if the reply tells of more than [`App::saved`] allows.
    pub fn shown(&self, mut reply: Reply) -> Result<Reply> {
        match &mut reply {
            _ if !self.is_exposed() => {}
            Reply::Lookup(Answer::Saved { snapshot }) if *snapshot <= self.saved() => {}
            Reply::Lookup(_) | Reply::Receipt(Err(_)) | Reply::Read { .. } => {
                self.require_unexposed()?
            }
            Reply::Horizon(horizon) => horizon.snapshot = self.saved(),
            _ => {}
        }
        Ok(reply)
    }
}

/// For the routes that tell of the present.
pub async fn refuse(State(app): State<Arc<App>>, request: Request, next: Next) -> Result<Response> {
    app.require_unexposed()?;
    // It may have waited for news.
    let response = next.run(request).await;
    app.require_unexposed().map(|()| response)
}

/// For the routes that read history, up to [`App::saved`].
pub async fn refuse_unless_left(
    app: State<Arc<App>>,
    request: Request,
    next: Next,
) -> Result<Response> {
    if !app.is_exposed() || app.status().await?.membership != Membership::Left {
        return refuse(app, request, next).await;
    }
    let saved = *app.backend.saved.borrow();
    if saved == 0 {
        return refuse(app, request, next).await;
    }
    if app.shown_while_exposed.load(Relaxed) == 0 {
        let last = app.read_history(move |db| last_before_agreement(db, saved)).await?;
        app.shown_while_exposed.store(last, Relaxed);
    }
    Ok(next.run(request).await)
}

/// Searches back from `saved` in growing steps, as older history may be gone.
fn last_before_agreement(db: &Database, saved: u64) -> std::result::Result<u64, HistoryError> {
    let edition = db.saved_header(saved)?.edition();
    let is_before = |number| {
        let is_agreed = |it| !matches!(it, None | Some(Changing::Retiring));
        let header = db.saved_header(number);
        header.map(|it| it.edition() < edition || !is_agreed(it.changing()))
    };
    let (mut before, mut after, mut step) = (saved, saved + 1, 1);
    while before > 0 && !is_before(before)? {
        (before, after, step) = (before.saturating_sub(step), before, 2 * step);
    }
    while before + 1 < after {
        let middle = before.midpoint(after);
        *(if is_before(middle)? { &mut before } else { &mut after }) = middle;
    }
    Ok(before)
}
