//! A listener with the tokens and limits of an `[api]` table.

use std::{cell::Cell, io, net::SocketAddr, path::Path};

use headwater_api::ErrorCode;
use headwater_files::{Settings, read_toml};
use serde::Deserialize;
use tokio::{sync::watch, task::JoinSet};

use crate::access::Access;
use crate::connection::Pools;
use crate::problem::Problem;
use crate::{Dependency, Expiries, Limits, Listener, ServerConfig, on_hangup, report_changes};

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

    /// At each SIGHUP, takes `api.tokens` and `api.tls` from the file as it is then, and reports any
    /// other change in it. The caller sees to those that are `reloaded`.
    pub fn reload_from(&self, settings: Settings, reloaded: &[&'static str]) -> io::Result<()> {
        #[derive(Deserialize)]
        struct File {
            api: ServerConfig,
        }
        let path = settings.path().to_owned();
        let read = move || {
            let File { mut api } = read_toml(&path)?;
            api.resolve_paths(path.parent().unwrap_or(Path::new("")));
            anyhow::Ok(api)
        };
        let (access, read_too) = (self.access.clone(), read.clone());
        on_hangup("api.tokens", move || access.replace(&read_too()?.tokens))?;
        self.listener.reload_tls(move || Ok(read()?.tls))?;
        report_changes(settings, &[reloaded, &["api.tokens", "api.tls"]].concat())
    }

    /// Adds the certificates of those that use TLS to [`Self::expiries`], and asks anew at SIGHUP.
    pub fn watch_certificates(
        &self,
        dependencies: impl Fn() -> Vec<Dependency> + Send + 'static,
    ) -> io::Result<()> {
        let expiries = self.listener.expiries.clone();
        let start = move || -> JoinSet<()> {
            let with_tls = dependencies().into_iter().filter(|it| it.url.is_https());
            with_tls.map(|it| it.watch(expiries.clone())).collect()
        };
        let running = Cell::new(start());
        on_hangup("the certificates of those that it calls", move || {
            running.set(start());
            Ok(())
        })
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
