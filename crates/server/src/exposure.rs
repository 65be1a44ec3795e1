//! What a member may show while others could sign without it.
//!
//! One that joins, leaves or replaces its key shows nothing. Once it has left, it shows what it
//! saved before all agreed on that, as it has no other way to its records.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use headwater_api::{ErrorCode, Membership};
use headwater_head::{Failure, Reply, last_before_agreement};
use headwater_threads::blocking;
use tokio::time::timeout;

use crate::app::App;
use crate::problem::{Problem, Result};

const DISK_PATIENCE: Duration = Duration::from_secs(2);

impl App {
    pub fn is_exposed(&self) -> bool {
        *self.backend.is_exposed.borrow()
    }

    pub fn require_unexposed(&self) -> Result<()> {
        match self.is_exposed() {
            true => Err(Problem::new(ErrorCode::NotReady, Failure::Exposed.to_string())),
            false => Ok(()),
        }
    }

    /// For a firm that has left. On an old or new disk it lacks rounds, and nobody sends it those.
    pub async fn stops_short_of_leaving(&self, saved: u64) -> bool {
        let db = self.backend.db.clone();
        let check = blocking(move || {
            saved == 0 || last_before_agreement(&db, saved).is_ok_and(|it| it == saved)
        });
        // The status must not wait for a disk, and tells of a slow one by itself.
        self.is_exposed() && matches!(timeout(DISK_PATIENCE, check).await, Ok(true))
    }

    /// A horizon reaches no further than [`App::saved`].
    pub fn shown(&self, mut reply: Reply) -> Reply {
        if let Reply::Horizon(horizon) = &mut reply
            && self.is_exposed()
        {
            horizon.snapshot = self.saved();
        }
        reply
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
