//! Accepts connections, with or without TLS, and serves a router on them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{net::SocketAddr, pin::pin, time::Duration};

use anyhow::{Context, ensure};
use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;
use tokio_util::task::TaskTracker;

use crate::caller::SharedSocket;
use crate::connection::Pools;
use crate::supervisor::report_health;
use crate::{Connection, Expiries, TlsFiles, on_hangup};

/// A connection that sends no whole request head for this long is closed.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A connection whose other end takes no byte for this long is closed.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
/// Finds a client that has vanished within 30 s, and asks nothing of one that is only idle.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(15))
    .with_interval(Duration::from_secs(5))
    .with_retries(3);
/// A new connection has this long to show a token, however many strangers come after it.
const STRANGER_GRACE: Duration = Duration::from_millis(250);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// How long requests under way may take to finish at shutdown.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_HEAD_BYTES: usize = 64 * 1024;
/// Connections that may wait to be accepted. Thousands of members reach a ledger at each block,
/// and one that finds this full loses a second or more. The kernel caps it at `somaxconn`.
const BACKLOG: u32 = 8192;

pub struct Listener {
    socket: TcpListener,
    address: SocketAddr,
    tls: Option<watch::Sender<TlsAcceptor>>,
    grace: Duration,
    pub(crate) expiries: watch::Sender<Expiries>,
}

impl Listener {
    /// Fails as `bind` would, short of taking the port.
    pub fn check(address: SocketAddr, tls: Option<&TlsFiles>) -> anyhow::Result<()> {
        require_tls(address, tls)?;
        tls.map_or(Ok(()), |tls| tls.acceptor().map(drop))
    }

    /// Refuses any address but loopback without TLS.
    pub async fn bind(address: SocketAddr, tls: Option<&TlsFiles>) -> anyhow::Result<Self> {
        require_tls(address, tls)?;
        let expiries = watch::Sender::default();
        let tls = tls.map(|tls| tls.load(&expiries)).transpose()?.map(watch::Sender::new);
        let socket = listen(address).with_context(|| format!("cannot listen on {address}"))?;
        Ok(Self { address: socket.local_addr()?, socket, tls, grace: STRANGER_GRACE, expiries })
    }

    /// At each SIGHUP, reads the files that `named` then gives. Open connections keep the certificate
    /// that they saw.
    pub fn reload_tls(
        &self,
        named: impl Fn() -> anyhow::Result<Option<TlsFiles>> + Send + 'static,
    ) -> std::io::Result<()> {
        let (current, expiries) = (self.tls.clone(), self.expiries.clone());
        on_hangup("the TLS certificate", move || {
            let files = named()?;
            ensure!(files.is_some() == current.is_some(), "turning TLS on or off needs a restart");
            if let Some((files, current)) = files.zip(current.as_ref()) {
                current.send_replace(files.load(&expiries)?);
            }
            Ok(())
        })
    }

    /// For a service with few clients, which must never queue behind a crowd of strangers.
    pub fn without_grace(self) -> Self {
        Self { grace: Duration::ZERO, ..self }
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn url(&self) -> String {
        format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.address)
    }

    /// Connections that have shown a token get `max_connections`, and the others as many again.
    /// One that becomes a WebSocket no longer counts.
    pub async fn serve(
        self,
        router: Router,
        max_connections: u16,
        shutdown: impl Future<Output = ()>,
    ) {
        let pools = Pools::new(max_connections.into(), max_connections.into());
        self.serve_within(router, pools, shutdown).await;
    }

    pub(crate) async fn serve_within(
        self,
        router: Router,
        pools: Pools,
        shutdown: impl Future<Output = ()>,
    ) {
        let (tasks, (stop, stopping)) = (TaskTracker::new(), watch::channel(()));
        let accept = self.accept(router.clone(), pools, &tasks, stopping);
        tokio::select! { () = accept => {}, () = report_health(router.clone()) => {}, () = shutdown => {} }
        drop((self, stop));
        tasks.close();
        let _ = timeout(DRAIN_TIMEOUT, tasks.wait()).await;
    }

    /// Until it is dropped. It keeps the port, and tells no supervisor that the process is ready.
    pub(crate) async fn serve_meanwhile(&self, router: Router, pools: Pools) {
        let (_stop, stopping) = watch::channel(());
        self.accept(router, pools, &TaskTracker::new(), stopping).await;
    }

    async fn accept(
        &self,
        router: Router,
        pools: Pools,
        tasks: &TaskTracker,
        stopping: watch::Receiver<()>,
    ) {
        loop {
            let (socket, from) = next_connection(&self.socket).await;
            let Some(visit) = pools.doorway.enter(from.ip(), self.grace).await else {
                continue;
            };
            let socket = SharedSocket::new(socket);
            let connection = Connection::new(&pools, from.ip(), socket.caller(), visit);
            let (router, stopping) = (router.clone(), stopping.clone());
            let conversation = Conversation { connection, router, stopping };
            let tls = self.tls.as_ref().map(|tls| tls.borrow().clone());
            tasks.spawn(conversation.run(socket, tls));
        }
    }
}

/// Waits out failures, such as a lack of file descriptors.
pub async fn next_connection(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => {
                let on = listener.local_addr().map_or_else(|_| "?".into(), |it| it.to_string());
                tracing::warn!("cannot accept a connection on {on}: {error}");
                sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

fn require_tls(address: SocketAddr, tls: Option<&TlsFiles>) -> anyhow::Result<()> {
    ensure!(
        tls.is_some() || address.ip().is_loopback(),
        "refusing to listen on {address} without TLS: \
         set tls.certificate and tls.key, or listen on 127.0.0.1"
    );
    Ok(())
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

struct Conversation {
    connection: Connection,
    router: Router,
    stopping: watch::Receiver<()>,
}

impl Conversation {
    async fn run(self, socket: SharedSocket, tls: Option<TlsAcceptor>) {
        let connection = self.connection.clone();
        tokio::select! {
            ended = self.converse(socket, tls) => {
                if let Err(error) = ended {
                    tracing::debug!("a client's connection failed: {error:#}");
                }
            }
            () = connection.displaced() => {}
        }
        connection.release_slot();
    }

    async fn converse(self, socket: SharedSocket, tls: Option<TlsAcceptor>) -> anyhow::Result<()> {
        socket.lock().set_nodelay(true)?;
        SockRef::from(&*socket.lock()).set_tcp_keepalive(&KEEPALIVE)?;
        let mut socket = TimeoutStream::new(socket);
        socket.set_write_timeout(Some(WRITE_TIMEOUT));
        let socket = Box::pin(socket);
        match tls {
            None => self.answer(socket).await,
            // Boxed, so that a connection without TLS does not pay for its buffers.
            Some(tls) => {
                Box::pin(async move {
                    self.answer(timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).await??).await
                })
                .await
            }
        }
    }

    async fn answer(
        self,
        io: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    ) -> anyhow::Result<()> {
        let Self { connection, router, mut stopping } = self;
        let router = TowerToHyperService::new(router);
        let requests = AtomicU64::new(0);
        let service = service_fn(move |mut request: hyper::Request<_>| {
            if requests.fetch_add(1, Relaxed) == 1 {
                connection.note_reuse();
            }
            request.extensions_mut().insert(connection.clone());
            router.call(request)
        });
        let serving = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_HEAD_BYTES)
            // A reply is then not copied, and keeps its share of the buffers until it has left.
            .writev(true)
            .serve_connection(TokioIo::new(io), service)
            .with_upgrades();
        let mut serving = pin!(serving);
        tokio::select! {
            ended = &mut serving => return Ok(ended?),
            _ = stopping.changed() => serving.as_mut().graceful_shutdown(),
        }
        Ok(timeout(DRAIN_TIMEOUT, serving).await??)
    }
}
