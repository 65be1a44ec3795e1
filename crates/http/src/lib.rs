//! Safe defaults for every HTTP service: loopback or TLS, bounded connections, and bearer tokens.

mod dial;
mod listener;
mod tls;
mod token;

pub use dial::client_builder;
pub use listener::Listener;
pub use tls::TlsFiles;
pub use token::{Token, bearer};

use std::{fs::OpenOptions, io::Write, os::unix::fs::OpenOptionsExt, path::Path};

use anyhow::Context;

/// Writes a file that only its owner can read. Never overwrites one.
fn create_private(path: &Path, text: &str) -> anyhow::Result<()> {
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()))
        .with_context(|| format!("cannot create {}", path.display()))
}
