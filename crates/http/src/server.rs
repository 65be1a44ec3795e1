//! A listener with the tokens and limits of an `[api]` table.

use std::{net::SocketAddr, path::Path};

use headwater_api::ErrorCode;
use headwater_files::read_toml;
use serde::Deserialize;
use tokio::sync::watch;

use crate::access::Access;
use crate::connection::Pools;
use crate::problem::Problem;
use crate::{Dependency, Expiries, Limits, Listener, ServerConfig, on_hangup};

const USUAL_OPEN_FILES: u64 = 1024;
/// Callers with no token get a quarter as many connections as the tokens, and at least this many.
const LEAST_STRANGERS: usize = 32;

/// Returns how many files this process may then have open.
pub fn raise_open_file_limit() -> u64 {
    rlimit::increase_nofile_limit(u64::MAX).unwrap_or(USUAL_OPEN_FILES)
}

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
        Ok(Self { listener, access, limits: config.limits.within(raise_open_file_limit()) })
    }

    /// At each SIGHUP, reads `api.tokens` from this TOML file again, and the files that it names.
    pub fn reload_tokens_from(&self, path: &Path) -> std::io::Result<()> {
        #[derive(Deserialize)]
        struct File {
            api: ServerConfig,
        }
        let (access, path) = (self.access.clone(), path.to_owned());
        on_hangup("api.tokens", move || {
            let File { mut api } = read_toml(&path)?;
            api.resolve_paths(path.parent().unwrap_or(Path::new("")));
            access.replace(&api.tokens)
        })
    }

    /// Adds the certificates of those that use TLS to [`Self::expiries`].
    pub fn watch_certificates(&self, dependencies: impl IntoIterator<Item = Dependency>) {
        for dependency in dependencies.into_iter().filter(|it| it.url.is_https()) {
            tokio::spawn(dependency.watch(self.listener.expiries.clone()));
        }
    }

    pub fn expiries(&self) -> watch::Receiver<Expiries> {
        self.listener.expiries.subscribe()
    }

    pub fn address(&self) -> SocketAddr {
        self.listener.address()
    }

    pub fn url(&self) -> String {
        self.listener.url()
    }

    pub fn access(&self) -> &Access {
        &self.access
    }

    pub fn limits(&self) -> Limits {
        self.limits
    }

    pub async fn serve(self, router: axum::Router, shutdown: impl Future<Output = ()>) {
        let pools = self.pools();
        self.listener.serve_within(router, pools, shutdown).await;
    }

    /// Answers all but `routes` with `not_ready`, until it is dropped. Anyone can read `why`.
    pub async fn serve_meanwhile(&self, routes: axum::Router, why: &'static str) {
        let refuse = move || async move { Problem::new(ErrorCode::NotReady, why) };
        self.listener.serve_meanwhile(routes.fallback(refuse), self.pools()).await;
    }

    fn pools(&self) -> Pools {
        let connections = usize::from(self.limits.connections.get());
        Pools::new((connections / 4).max(LEAST_STRANGERS), connections)
    }
}
