//! A member's client API: HTTP with JSON, and a WebSocket for pipelined transfers.

pub mod access;
mod app;
mod backend;
mod config;
pub mod extract;
mod history;
mod metrics;
pub mod problem;
mod routes;
mod stream;

use std::{net::SocketAddr, sync::Arc};

pub use backend::{Backend, Call};
pub use config::{Limits, Scope, ServerConfig, TokenConfig};
use headwater_http::Listener;
pub use headwater_http::TlsFiles;

use crate::{access::Access, app::App};

const USUAL_OPEN_FILES: u64 = 1024;

/// Listening, but not yet answering. Binding first shows a bad configuration before other work.
pub struct Server {
    listener: Listener,
    access: Access,
    limits: Limits,
}

impl Server {
    /// Fails as `bind` would, short of taking the port.
    pub fn check(config: &ServerConfig) -> anyhow::Result<()> {
        Access::load(&config.tokens)?;
        Listener::check(config.listen, config.tls.as_ref())
    }

    pub async fn bind(config: &ServerConfig) -> anyhow::Result<Self> {
        let access = Access::load(&config.tokens)?;
        let listener = Listener::bind(config.listen, config.tls.as_ref()).await?;
        let open_files = rlimit::increase_nofile_limit(u64::MAX).unwrap_or(USUAL_OPEN_FILES);
        Ok(Self { listener, access, limits: config.limits.within(open_files) })
    }

    pub fn address(&self) -> SocketAddr {
        self.listener.address()
    }

    pub fn url(&self) -> String {
        self.listener.url()
    }

    pub async fn run(self, backend: Backend, shutdown: impl Future<Output = ()>) {
        tracing::info!(url = self.url(), "the client API is listening");
        let app = Arc::new(App::new(backend, self.limits));
        let router = routes::router(&self.access).with_state(app.clone());
        let shutdown = async {
            shutdown.await;
            app.stop();
        };
        self.run_router(router, shutdown).await;
    }

    /// For another service's routes, behind the same tokens and limits.
    pub fn access(&self) -> &Access {
        &self.access
    }

    pub async fn run_router(self, router: axum::Router, shutdown: impl Future<Output = ()>) {
        self.listener.serve(router, self.limits.connections.get(), shutdown).await;
    }
}

/// Binds, and then answers until `shutdown` completes.
pub async fn serve(
    config: ServerConfig,
    backend: Backend,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    Server::bind(&config).await?.run(backend, shutdown).await;
    Ok(())
}
