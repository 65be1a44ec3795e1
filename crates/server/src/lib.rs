//! A member's client API: HTTP with JSON, and a WebSocket for pipelined transfers.

mod addresses;
mod admission;
mod app;
mod assets;
mod backend;
mod budget;
mod credit;
mod descent;
mod exposure;
mod gauge;
mod history;
mod last_hour;
mod limited;
mod metrics;
mod open;
mod pace;
mod pages;
mod rest;
mod routes;
mod saved_balance;
mod stream;
mod submit;
mod submit_one;
mod subscriptions;

use std::sync::Arc;
use std::time::Instant;

pub use admission::{Admission, Saved, Seats};
pub use backend::{Backend, Call, Preparation};
pub use headwater_api::{StageTime, UpgradeStatus};
use headwater_http::{Limits, Scope, Server, access, extract, problem};
pub use routes::page::overview_page;

use tokio::time::{MissedTickBehavior, interval};

use crate::app::App;

pub struct Api {
    server: Server,
    app: Arc<App>,
}

impl Api {
    pub fn new(server: Server, backend: Backend) -> Self {
        Self { app: Arc::new(App::new(backend, &server)), server }
    }

    /// Asks the member for its status every few seconds, until the API stops.
    pub fn note_last_hour(&self) -> impl Future<Output = ()> + use<> {
        let (app, mut ticks) = (self.app.clone(), interval(last_hour::STEP));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        async move {
            while tokio::select! { _ = ticks.tick() => true, () = app.stopped() => false } {
                if let Ok(status) = app.status().await {
                    let names = app.backend.names.borrow();
                    app.notes.take(&status, app.metrics.recent(), &names, Instant::now());
                }
            }
        }
    }

    /// Answers until `shutdown` completes.
    pub async fn serve(self, shutdown: impl Future<Output = ()>) {
        let Self { server, app } = self;
        tracing::info!(url = server.url(), "the client API is listening");
        let router = routes::router(app.clone());
        let shutdown = async {
            shutdown.await;
            app.stop();
        };
        server.serve(router, shutdown).await;
    }
}

/// For a node that has yet to open its data folder. Serves only the status and the order to close,
/// until it is dropped, and refuses all else with `why`.
pub async fn serve_meanwhile(server: &Server, backend: Backend, why: &'static str) {
    let mut app = App::new(backend, server);
    app.lacks_data = true;
    server.serve_meanwhile(routes::without_data(Arc::new(app)), why).await;
}
