//! A watchtower's default token, which is in its data folder and should outlive that.

use std::path::{Path, PathBuf};

use anyhow::Result;
use headwater_files::{
    Readers, mend_mode_if, mend_own_secret, note_own_secret, read_secret, read_text, replace,
    write_new,
};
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
        // Nobody else writes a file of that name. If this fails, the copy is not used.
        let _ = mend_mode_if(&self.copy, || true);
        if !self.file.try_exists()? {
            // A copy that cannot be written may have missed a replacement.
            if let Ok(kept) = Token::read(&self.copy)
                && self.keep(&kept).is_ok()
            {
                if let Err(error) = write_new(&self.file, line(&kept), Readers::OwnerOnly) {
                    tracing::error!("using the token in {}: {error:#}", self.copy.display());
                }
                note_own_secret(&self.file);
                return Ok(kept);
            }
            Token::create(&self.file)?;
            tracing::warn!("made a new token: copy {} to the member", self.file.display());
        }
        self.read()
    }

    fn read(&self) -> Result<Token> {
        mend_own_secret(&self.file)?;
        // The copy stands in for a note that is lost, or that release 0.9.0 did not write.
        let is_copied = |text| read_secret(&self.copy).is_ok_and(|it| it == text);
        mend_mode_if(&self.file, || read_text(&self.file).is_ok_and(is_copied))?;
        let token = Token::read(&self.file)?;
        note_own_secret(&self.file);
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
    use std::fs::{self, File, Permissions};
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::PermissionsExt;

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
    fn a_mount_that_lets_the_group_write_bars_only_a_token_that_was_not_in_use() {
        let folder = tempfile::tempdir().unwrap();
        let token = DefaultToken::new(folder.path(), &folder.path().join("key"), HeadId([1; 32]));
        let mount = || {
            for file in folder.path().read_dir().unwrap() {
                fs::set_permissions(file.unwrap().path(), Permissions::from_mode(0o660)).unwrap();
            }
            token.open().map(|it| it.id()).ok()
        };
        let first = Some(token.open().unwrap().id());
        assert_eq!(mount(), first);
        for lost in [&token.copy, &token.file.with_extension("hash"), &token.file] {
            fs::remove_file(lost).unwrap();
            assert_eq!(mount(), first);
        }
        fs::write(&token.file, line(&Token::generate())).unwrap();
        assert_eq!(mount(), None);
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
