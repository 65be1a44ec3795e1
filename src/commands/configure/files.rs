//! Writing a set-up's files, so that the command can be killed or run again, and replaces nothing.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use headwater_files::{Readers, create_folder, read_secret, read_text, write_once};
use headwater_http::{TlsFiles, Token};

use super::places::Servers;
use super::settings::refuse_to_write_anew;

/// A copy of a file.
pub struct File {
    pub path: PathBuf,
    pub text: String,
    pub readers: Readers,
}

impl File {
    pub fn copy(from: &Path, path: PathBuf, readers: Readers) -> Result<Self> {
        let text = if readers == Readers::OwnerOnly { read_secret(from) } else { read_text(from) };
        Ok(Self { path, text: text?, readers })
    }

    pub fn check_is_free(&self) -> Result<()> {
        ensure!(
            self.path.symlink_metadata().is_err()
                || std::fs::read(&self.path).is_ok_and(|found| found == self.text.as_bytes()),
            "{} exists already with other contents, and is left as it is",
            self.path.display()
        );
        Ok(())
    }

    pub fn write(&self) -> Result<()> {
        self.check_is_free()?;
        write_once(&self.path, &self.text, self.readers)
    }
}

/// The folders of a watchtower, or of a wallet and its standby. Each goes to its own machine.
pub struct Folders {
    paths: Vec<PathBuf>,
    /// Their settings are written after their secrets. From then on a missing secret is a lost one,
    /// and a new key in its place would have another address.
    has_settings: bool,
}

impl Folders {
    /// None if an earlier run has finished them, and one has been taken to its machine since.
    pub fn find(paths: Vec<PathBuf>, settings: &str) -> Result<Option<Self>> {
        let is_finished = |path: &PathBuf| nodes_token(path).exists();
        let Some(gone) = paths.iter().find(|it| is_finished(it) && !it.exists()) else {
            if let Some(path) =
                paths.iter().find(|it| is_finished(it) && !it.join(settings).exists())
            {
                return Err(refuse_to_write_anew(&path.join(settings), &nodes_token(path)));
            }
            let has_settings = paths.iter().any(|it| it.join(settings).exists());
            return Ok(Some(Self { paths, has_settings }));
        };
        ensure!(
            paths.iter().all(is_finished),
            "a standby needs the keys in {}, which has been moved away: copy it back",
            gone.display()
        );
        Ok(None)
    }

    pub fn paths(&self) -> &[PathBuf] {
        &self.paths
    }

    pub fn create(&self) -> Result<()> {
        self.paths.iter().try_for_each(|path| create_folder(path, Readers::OwnerOnly))
    }

    /// Gives every folder the same secret file, and returns one of them.
    pub fn share(&self, name: &str, make: impl FnOnce(&Path) -> Result<()>) -> Result<PathBuf> {
        let source = self.source_of(name);
        if !source.exists() {
            let name = source.display();
            ensure!(!self.has_settings, "{name} is missing: restore it from a backup");
            make(&source)?;
        }
        self.spread(&source, name, Readers::OwnerOnly)?;
        Ok(source)
    }

    /// The same for `STEM.pem` and its key, if the servers have TLS.
    pub fn share_tls(&self, stem: &str, servers: &Servers) -> Result<()> {
        if !servers.has_tls {
            return Ok(());
        }
        let (certificate, key) = (format!("{stem}.pem"), format!("{stem}-tls.key"));
        let tls = TlsFiles { certificate: self.source_of(&certificate), key: self.source_of(&key) };
        tls.create_self_signed(&servers.hosts())?;
        self.spread(&tls.key, &key, Readers::OwnerOnly)?;
        self.spread(&tls.certificate, &certificate, Readers::Anyone)
    }

    pub fn spread(&self, source: &Path, name: &str, readers: Readers) -> Result<()> {
        self.paths.iter().try_for_each(|it| File::copy(source, it.join(name), readers)?.write())
    }

    /// A copy that is there, or else where the first is to be.
    pub fn source_of(&self, name: &str) -> PathBuf {
        let mut copies = self.paths.iter().map(|path| path.join(name));
        copies.find(|copy| copy.exists()).unwrap_or_else(|| self.paths[0].join(name))
    }
}

/// The node's copy of the token that it shares with the program in `folder`. It is written last, so
/// it shows that the folder was finished.
pub fn nodes_token(folder: &Path) -> PathBuf {
    folder.with_extension("token")
}

/// Makes the token if it is missing.
pub fn keep_token(path: &Path) -> Result<()> {
    let token = if path.exists() { Token::read(path) } else { Token::create(path) };
    token.map(drop)
}

/// Puts values in place of a template's `$NAME`s. No value is searched for further names.
pub fn fill(template: &str, values: &[(&str, &str)]) -> Result<String> {
    let mut pieces = template.split('$');
    let mut text = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let rest = piece.trim_start_matches(|it: char| it.is_ascii_uppercase() || it == '_');
        let name = &piece[..piece.len() - rest.len()];
        text += values.iter().find(|it| it.0 == name).with_context(|| format!("no ${name}"))?.1;
        text += rest;
    }
    Ok(text)
}

pub fn quoted(text: &str) -> String {
    toml::Value::from(text).to_string()
}
