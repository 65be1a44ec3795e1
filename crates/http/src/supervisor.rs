//! What a service owes whoever runs it: reloading at SIGHUP, and signs of life for systemd.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use sd_notify::NotifyState;
use tokio::signal::unix::{SignalKind, signal};
use tracing::{info, warn};

/// Runs `reload` at each SIGHUP. It must change nothing if it fails.
pub fn on_hangup(
    what: &'static str,
    reload: impl Fn() -> anyhow::Result<()> + Send + Sync + 'static,
) -> std::io::Result<()> {
    let (mut hangups, reload) = (signal(SignalKind::hangup())?, Arc::new(reload));
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            let reload = reload.clone();
            let reloaded = tokio::task::spawn_blocking(move || reload()).await;
            match reloaded.map_err(anyhow::Error::from).flatten() {
                Ok(()) => info!("read {what} again"),
                Err(error) => warn!(why = format!("{error:#}"), "cannot read {what} again"),
            }
        }
    });
    Ok(())
}

/// Says that the service has started, and then feeds the watchdog for as long as `/healthz` does
/// not fail. Without systemd it does nothing. It never returns.
pub(crate) async fn report_health(router: Router) {
    let tell = |state| _ = sd_notify::notify(&[state]);
    tell(NotifyState::Ready);
    let Some(patience) = sd_notify::watchdog_enabled() else { return std::future::pending().await };
    let service = TowerToHyperService::new(router);
    loop {
        let probe = hyper::Request::get("/healthz").body(Body::empty()).expect("the path is valid");
        if service.call(probe).await.is_ok_and(|reply| !reply.status().is_server_error()) {
            tell(NotifyState::Watchdog);
        }
        tokio::time::sleep(patience / 4).await;
    }
}
