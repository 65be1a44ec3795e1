//! What a service owes whoever runs it: reloading at SIGHUP, and signs of life for systemd.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, Mutex, PoisonError};

use anyhow::ensure;
use axum::Router;
use axum::body::Body;
use headwater_files::in_force::{self, Files, Reading};
use headwater_files::{Readers, Settings, replace};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use libsystemd::daemon::{NotifyState, notify, watchdog_enabled};
use tokio::runtime::{Builder, Handle};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Notify;
use tracing::{info, warn};

/// Names a file that gets each reload's failures, one a line. `systemctl reload` waits for it.
const REPORT_VARIABLE: &str = "HEADWATER_RELOAD_REPORT";

type Reload = Box<dyn Fn() -> anyhow::Result<()> + Send>;

static RELOADS: Mutex<Vec<(&str, Reload)>> = Mutex::new(Vec::new());
static HAS_HUNG_UP: AtomicBool = AtomicBool::new(false);
/// A SIGHUP came before some reload was listed, whose files may have been read before it.
static MISSED: Notify = Notify::const_new();

/// For a signal handler to set. The next reload clears it as it begins.
pub static IS_RELOAD_DUE: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Whether some SIGHUP has yet to take its whole effect.
pub fn is_reloading() -> bool {
    IS_RELOAD_DUE.load(SeqCst) || RELOADS.try_lock().is_err()
}

/// From here on a SIGHUP does not end the process. A service calls it before it reads any file.
pub fn listen_for_hangups() -> std::io::Result<()> {
    static IS_LISTENING: Mutex<bool> = Mutex::new(false);
    let mut is_listening = IS_LISTENING.lock().unwrap_or_else(PoisonError::into_inner);
    if *is_listening {
        return Ok(());
    }
    let runtime = Builder::new_current_thread().enable_io().build()?;
    let mut hangups = {
        let _inside = runtime.enter();
        signal(SignalKind::hangup())?
    };
    std::thread::Builder::new().name("reload".into()).spawn(move || {
        loop {
            runtime.block_on(async {
                tokio::select! { _ = hangups.recv() => {}, () = MISSED.notified() => {} }
            });
            HAS_HUNG_UP.store(true, SeqCst);
            reload_all();
        }
    })?;
    *is_listening = true;
    Ok(())
}

/// Runs `reload` at each SIGHUP, and soon if one has come already. It must change nothing if it fails.
/// If the program before this one has left the files of such a reload, it first runs on those.
pub fn on_hangup(
    what: &'static str,
    reload: impl Fn() -> anyhow::Result<()> + Send + 'static,
) -> std::io::Result<()> {
    listen_for_hangups()?;
    if let Some(Err(error)) = in_force::kept(what).map(|files| take_up(what, files, &reload)) {
        warn!(why = format!("{error:#}"), "cannot go on with {what} as last read");
    }
    let runtime = Handle::current();
    let reload = move || {
        let _inside = runtime.enter();
        reload()
    };
    RELOADS.lock().unwrap_or_else(PoisonError::into_inner).push((what, Box::new(reload)));
    if HAS_HUNG_UP.load(SeqCst) {
        MISSED.notify_one();
    }
    Ok(())
}

/// Fails each reload for as long as the file differs from `settings`, but for what is `reloaded`.
pub fn report_changes(settings: Settings, reloaded: &[&'static str]) -> std::io::Result<()> {
    let reloaded = reloaded.to_vec();
    on_hangup("the other settings", move || {
        let changed = settings.changes(&reloaded)?;
        ensure!(changed.is_empty(), "a change of `{}` needs a restart", changed.join("`, `"));
        Ok(())
    })
}

fn take_up(
    what: &str,
    files: Files,
    reload: impl Fn() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let reading = Reading::begin(files);
    reload().map(|()| reading.end_as(what))
}

fn reload_all() {
    let mut report = String::new();
    let reloads = RELOADS.lock().unwrap_or_else(PoisonError::into_inner);
    IS_RELOAD_DUE.store(false, SeqCst);
    for (what, reload) in reloads.iter() {
        match take_up(what, Files::new(), reload).map_err(|error| format!("{error:#}")) {
            Ok(()) => info!("read {what} again"),
            Err(why) => {
                warn!(why, "cannot read {what} again");
                report += &format!("kept {what} as before: {why}\n");
            }
        }
    }
    drop(reloads);
    if let Some(path) = std::env::var_os(REPORT_VARIABLE)
        && let Err(error) = replace(Path::new(&path), report, Readers::OwnerOnly)
    {
        warn!(why = format!("{error:#}"), "cannot report on the reload");
    }
}

/// Says that the service has started, and then feeds the watchdog for as long as `/healthz` does
/// not fail. Without systemd it does nothing. It never returns.
pub(crate) async fn report_health(router: Router) {
    let tell = |state| _ = notify(false, &[state]);
    tell(NotifyState::Ready);
    let Some(patience) = watchdog_enabled(false) else { return std::future::pending().await };
    let service = TowerToHyperService::new(router);
    loop {
        let probe = hyper::Request::get("/healthz").body(Body::empty()).expect("the path is valid");
        if service.call(probe).await.is_ok_and(|reply| !reply.status().is_server_error()) {
            tell(NotifyState::Watchdog);
        }
        tokio::time::sleep(patience / 4).await;
    }
}
