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
mod limited;
mod metrics;
mod pace;
mod routes;
mod saved_balance;
mod stream;
mod submit;
mod submit_one;
mod subscriptions;

use std::sync::Arc;

pub use admission::{Admission, Seats};
pub use backend::{Backend, Call, Preparation};
pub use headwater_api::{StageTime, UpgradeStatus};
use headwater_http::{Limits, Scope, Server, access, extract, problem};
pub use routes::page::overview_page;

use crate::app::App;

/// Answers until `shutdown` completes.
pub async fn serve(server: Server, backend: Backend, shutdown: impl Future<Output = ()>) {
    tracing::info!(url = server.url(), "the client API is listening");
    let app = Arc::new(App::new(backend, &server));
    let router = routes::router(app.clone());
    let shutdown = async {
        shutdown.await;
        app.stop();
    };
    server.serve(router, shutdown).await;
}

/// For a node that has yet to open its data folder. Serves only the status and the order to close,
/// until it is dropped, and refuses all else with `why`.
pub async fn serve_meanwhile(server: &Server, backend: Backend, why: &'static str) {
    let mut app = App::new(backend, server);
    app.lacks_data = true;
    server.serve_meanwhile(routes::without_data(Arc::new(app)), why).await;
}
