//! The `[api]` table of a node's or a wallet's configuration.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU16, NonZeroU32};
use std::path::{Path, PathBuf};

use headwater_format::HeadAddress;
use serde::{Deserialize, Serialize};

use crate::TlsFiles;

const DEFAULT_PORT: u16 = 7400;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerConfig {
    /// Anything but loopback needs `tls`.
    #[serde(default = "default_listen")]
    pub listen: SocketAddr,
    pub tls: Option<TlsFiles>,
    /// At least one.
    pub tokens: Vec<TokenConfig>,
    #[serde(default)]
    pub limits: Limits,
}

/// Each scope includes those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    Read,
    Pay,
    Admin,
}

/// A token may use a second's worth of each rate at once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenConfig {
    pub file: PathBuf,
    pub scope: Scope,
    /// If given, the token reads and spends only at these addresses.
    pub accounts: Option<Vec<HeadAddress>>,
    /// At a wallet, a token with `accounts` creates only payment ids that start with this.
    pub id_prefix: Option<String>,
    #[serde(default = "default_requests_per_s")]
    pub requests_per_s: NonZeroU32,
    #[serde(default = "default_transfers_per_s")]
    pub transfers_per_s: NonZeroU32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Limits {
    /// HTTP connections that have shown a token. Tokens share them fairly.
    pub connections: NonZeroU16,
    /// WebSockets, shared in the same way.
    pub streams: NonZeroU16,
    /// A WebSocket with this many unanswered transfers is not read until some are answered.
    pub stream_transfers: NonZeroU32,
}

impl ServerConfig {
    /// On the default loopback port.
    pub fn new(tokens: Vec<TokenConfig>) -> Self {
        Self { listen: default_listen(), tls: None, tokens, limits: Limits::default() }
    }

    /// Takes relative paths to start at `folder`.
    pub fn resolve_paths(&mut self, folder: &Path) {
        self.tls.iter_mut().for_each(|tls| tls.resolve_paths(folder));
        self.tokens.iter_mut().for_each(|token| token.file = folder.join(&token.file));
    }
}

impl TokenConfig {
    pub fn new(file: impl Into<PathBuf>, scope: Scope) -> Self {
        Self {
            file: file.into(),
            scope,
            accounts: None,
            id_prefix: None,
            requests_per_s: default_requests_per_s(),
            transfers_per_s: default_transfers_per_s(),
        }
    }
}

impl Limits {
    /// Clients must never take the file descriptors that the log and the peer links need.
    pub(crate) fn within(self, open_files: u64) -> Self {
        let share = |parts: u64| {
            NonZeroU16::new((open_files / parts).try_into().unwrap_or(u16::MAX))
                .unwrap_or(NonZeroU16::MIN)
        };
        Self {
            connections: self.connections.min(share(2)),
            streams: self.streams.min(share(8)),
            ..self
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: const { NonZeroU16::new(4096).unwrap() },
            streams: const { NonZeroU16::new(256).unwrap() },
            stream_transfers: const { NonZeroU32::new(1 << 18).unwrap() },
        }
    }
}

fn default_listen() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, DEFAULT_PORT).into()
}

fn default_requests_per_s() -> NonZeroU32 {
    const { NonZeroU32::new(100_000).unwrap() }
}

fn default_transfers_per_s() -> NonZeroU32 {
    const { NonZeroU32::new(1_000_000).unwrap() }
}
