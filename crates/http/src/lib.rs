//! Safe defaults for every HTTP service: loopback or TLS, bounded connections, and bearer tokens.

pub mod access;
mod config;
mod connection;
mod dial;
mod doorway;
mod expiry;
pub mod extract;
pub mod failover;
mod listener;
mod names;
mod pool;
pub mod problem;
mod reply;
pub mod retry;
mod server;
mod shown_chain;
mod supervisor;
mod tls;
mod token;
pub mod websocket;

pub use config::{Limits, Scope, ServerConfig, TokenConfig};
pub use connection::Connection;
pub use dial::client_builder;
pub use doorway::{Doorway, Visit};
pub use expiry::{Dependency, Expiries, Expiry};
pub use listener::IDLE_TIMEOUT;
pub use listener::{Listener, next_connection};
pub use names::{AddressOrder, look_up, outlast_look_ups};
pub use pool::{Pool, Share};
pub use reply::{ReadError, read_reply};
pub use server::{Server, raise_open_file_limit};
pub use supervisor::{listen_for_hangups, on_hangup};
pub use tls::TlsFiles;
pub use token::{Token, TokenId, bearer};
