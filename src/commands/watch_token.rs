//! A watchtower's default token, which is in its data folder and should outlive that.

use std::path::{Path, PathBuf};

use anyhow::Result;
use headwater_files::{Readers, read_secret, replace, write_new};
use headwater_format::HeadId;
use headwater_http::Token;

/// The token in use is copied beside the fuel key, without which no watchtower starts. A lost disk
/// then brings back that one, and never one that it replaced.
#[derive(Clone)]
pub struct DefaultToken {
    file: PathBuf,
    copy: PathBuf,
}

impl DefaultToken {
    /// A fuel key may serve one head after another, and each has its own token.
    pub fn new(data: &Path, fuel_key: &Path, head: HeadId) -> Self {
        let copy = fuel_key.with_added_extension(format!("{}.token", &head.to_string()[..10]));
        Self { file: data.join("token"), copy }
    }

    /// Makes the file if it is missing.
    pub fn open(&self) -> Result<Token> {
        if !self.file.try_exists()? {
            // A copy that cannot be written may have missed a replacement.
            if let Ok(kept) = Token::read(&self.copy)
                && self.keep(&kept).is_ok()
            {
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
            && let Err(error) = self.keep(&token)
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

    fn keep(&self, token: &Token) -> Result<()> {
        replace(&self.copy, line(token), Readers::OwnerOnly)
    }
}

fn line(token: &Token) -> String {
    format!("{}\n", token.secret())
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn a_watchtower_never_takes_the_token_of_another_head() {
        let folder = tempfile::tempdir().unwrap();
        let token = |data: &str, head: u8| {
            let (data, key) = (folder.path().join(data), folder.path().join("fuel.key"));
            DefaultToken::new(&data, &key, HeadId([head; 32])).open().unwrap().id()
        };
        let (first, second) = (token("first", 1), token("second", 2));
        assert_ne!(first, second);
        assert_eq!([token("first, anew", 1), token("second, anew", 2)], [first, second]);
    }

    #[test]
    fn a_copy_that_could_not_follow_a_replacement_is_not_taken() {
        let folder = tempfile::tempdir().unwrap();
        let (file, old) = (folder.path().join("token"), folder.path().join("old"));
        Token::create(&old).unwrap();
        // Even root can only read here, as on a read-only mount.
        let held = File::open(&old).unwrap();
        let copy = format!("/proc/self/fd/{}", held.as_raw_fd()).into();
        let token = DefaultToken { file: file.clone(), copy };
        Token::create(&file).unwrap();
        token.open().unwrap();
        fs::remove_file(&file).unwrap();
        assert_ne!(token.open().unwrap().id(), Token::read(&old).unwrap().id());
    }
}
