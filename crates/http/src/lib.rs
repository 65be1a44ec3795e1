//! Safe defaults for every HTTP service: loopback or TLS, bounded connections, and bearer tokens.

mod dial;
mod listener;
mod tls;
mod token;

pub use dial::client_builder;
pub use listener::Listener;
pub use tls::TlsFiles;
pub use token::{Token, bearer};
