//! A watchtower's default token, which is in its data folder and should outlive that.

use std::path::{Path, PathBuf};

use anyhow::Result;
use headwater_files::{Readers, read_secret, replace, write_new};
use headwater_http::Token;

/// The token in use is copied beside the fuel key, without which no watchtower starts. A lost disk
/// then brings back that one, and never one that it replaced.
#[derive(Clone)]
pub struct DefaultToken {
    file: PathBuf,
    copy: PathBuf,
}

impl DefaultToken {
    pub fn new(data: &Path, fuel_key: &Path) -> Self {
        Self { file: data.join("token"), copy: fuel_key.with_added_extension("last-token") }
    }

    /// Makes the file if it is missing.
    pub fn open(&self) -> Result<Token> {
        if !self.file.try_exists()? {
            if let Ok(kept) = Token::read(&self.copy) {
                if let Err(error) = write_new(&self.file, line(&kept), Readers::OwnerOnly) {
                    tracing::error!("using the token in {}: {error:#}", self.copy.display());
                }
                return Ok(kept);
            }
            Token::create(&self.file)?;
            tracing::warn!("made a new token: copy {} to the member", self.file.display());
        }
        self.read()
    }

    fn read(&self) -> Result<Token> {
        let token = Token::read(&self.file)?;
        if read_secret(&self.copy).ok() != Some(line(&token))
            && let Err(error) = replace(&self.copy, line(&token), Readers::OwnerOnly)
        {
            // The copy may be of a token that has been revoked.
            let _ = std::fs::remove_file(&self.copy);
            tracing::warn!(
                "this token would be lost with the data folder: keep it outside, and name it with \
                 --token-file: {error:#}"
            );
        }
        Ok(token)
    }
}

fn line(token: &Token) -> String {
    format!("{}\n", token.secret())
}
