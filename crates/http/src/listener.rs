//! Accepts connections, with or without TLS, and serves a router on them.

use std::{net::SocketAddr, pin::pin, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::TlsFiles;

/// A connection that sends no whole request head for this long is closed.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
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
    tls: Option<TlsAcceptor>,
}

impl Listener {
    /// Fails as `bind` would, short of taking the port.
    pub fn check(address: SocketAddr, tls: Option<&TlsFiles>) -> anyhow::Result<()> {
        acceptor(address, tls).map(drop)
    }

    /// Refuses any address but loopback without TLS.
    pub async fn bind(address: SocketAddr, tls: Option<&TlsFiles>) -> anyhow::Result<Self> {
        let tls = acceptor(address, tls)?;
        let socket = listen(address).with_context(|| format!("cannot listen on {address}"))?;
        Ok(Self { address: socket.local_addr()?, socket, tls })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn url(&self) -> String {
        format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.address)
    }

    /// Connections beyond `max_connections` wait in the kernel's queue. One that becomes a
    /// WebSocket no longer counts.
    pub async fn serve(
        self,
        router: Router,
        max_connections: u16,
        shutdown: impl Future<Output = ()>,
    ) {
        let slots = Arc::new(Semaphore::new(max_connections.into()));
        let (stop, stopping) = watch::channel(());
        let accept = async {
            while let Ok(slot) = slots.clone().acquire_owned().await {
                let socket = self.accept().await;
                let (tls, router, stopping) = (self.tls.clone(), router.clone(), stopping.clone());
                tokio::spawn(async move {
                    if let Err(error) = converse(socket, tls, router, stopping).await {
                        tracing::debug!("a client's connection failed: {error:#}");
                    }
                    drop(slot);
                });
            }
        };
        tokio::select! { () = accept => {}, () = shutdown => {} }
        drop((self, stop));
        let _ = timeout(DRAIN_TIMEOUT, slots.acquire_many(max_connections.into())).await;
    }

    async fn accept(&self) -> TcpStream {
        loop {
            match self.socket.accept().await {
                Ok((socket, _)) => return socket,
                Err(error) => {
                    tracing::warn!("cannot accept a connection on {}: {error}", self.address);
                    sleep(ACCEPT_RETRY).await;
                }
            }
        }
    }
}

fn acceptor(address: SocketAddr, tls: Option<&TlsFiles>) -> anyhow::Result<Option<TlsAcceptor>> {
    ensure!(
        tls.is_some() || address.ip().is_loopback(),
        "refusing to listen on {address} without TLS: \
         set tls.certificate and tls.key, or listen on 127.0.0.1"
    );
    tls.map(TlsFiles::acceptor).transpose()
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

async fn converse(
    socket: TcpStream,
    tls: Option<TlsAcceptor>,
    router: Router,
    stopping: watch::Receiver<()>,
) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    match tls {
        None => answer(socket, router, stopping).await,
        Some(tls) => {
            let encrypted = timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).await??;
            answer(encrypted, router, stopping).await
        }
    }
}

async fn answer(
    io: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    mut stopping: watch::Receiver<()>,
) -> anyhow::Result<()> {
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_HEAD_BYTES)
        .serve_connection(TokioIo::new(io), TowerToHyperService::new(router))
        .with_upgrades();
    let mut connection = pin!(connection);
    tokio::select! {
        ended = &mut connection => return Ok(ended?),
        _ = stopping.changed() => connection.as_mut().graceful_shutdown(),
    }
    Ok(timeout(DRAIN_TIMEOUT, connection).await??)
}
