//! A TOML file that the operator may have edited. A new part is added to it, and nothing else changes.

use std::io::Write;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use headwater_files::{Draft, Readers, Replaces, differences, parse_toml, read_text, write_once};
use serde::Deserialize;
use serde::de::IgnoredAny;
use toml::{Spanned, Table, Value};

use super::files::quoted;

pub struct Settings {
    pub path: PathBuf,
    /// What the options alone would give.
    fresh: Table,
    /// What the file has now.
    found: Option<String>,
    text: String,
    /// Of a new file.
    readers: Readers,
}

impl Settings {
    pub fn new(path: PathBuf, fresh_text: String, readers: Readers) -> Result<Self> {
        let found = path.symlink_metadata().is_ok().then(|| read_text(&path)).transpose()?;
        let fresh = parse_toml(&path, &fresh_text)?;
        Ok(Self { text: found.clone().unwrap_or(fresh_text), path, fresh, found, readers })
    }

    pub fn is_new(&self) -> bool {
        self.found.is_none()
    }

    pub fn is_added_to(&self) -> bool {
        self.found.as_ref().is_some_and(|found| *found != self.text)
    }

    fn table(&self) -> Result<Table> {
        parse_toml(&self.path, &self.text)
    }

    /// `name` is such as `api.listen`.
    pub fn get(&self, name: &str) -> Result<Option<Value>> {
        Ok(look_up(self.table()?, name))
    }

    /// Refuses an option that the file does not bear out.
    pub fn require(&self, name: &str, option: &str) -> Result<()> {
        ensure!(
            self.get(name)? == look_up(self.fresh.clone(), name),
            "{} exists already, and its `{name}` does not fit {option}. No setting is ever \
             replaced: edit that file yourself, or give what it has",
            self.path.display()
        );
        Ok(())
    }

    /// The settings in which it differs from a new file.
    pub fn edits(&self, except: &[&str]) -> Result<Vec<String>> {
        Ok(differences(&self.table()?, &self.fresh, except))
    }

    pub fn add_table(&mut self, name: &str, text: &str) -> Result<()> {
        if self.get(name)?.is_none() {
            self.text = format!("{}\n\n{}\n", self.text.trim_end(), text.trim());
        }
        Ok(())
    }

    pub fn lists_token(&self, file: &str) -> Result<bool> {
        let tokens = self.get("api.tokens")?;
        let mut tokens = tokens.iter().filter_map(Value::as_array).flatten();
        Ok(tokens.any(|it| it.get("file").and_then(Value::as_str) == Some(file)))
    }

    pub fn add_pay_token(&mut self, file: &str) -> Result<()> {
        #[derive(Deserialize)]
        struct File {
            api: Api,
        }
        #[derive(Deserialize)]
        struct Api {
            tokens: Vec<Spanned<IgnoredAny>>,
        }
        if self.lists_token(file)? {
            return Ok(());
        }
        let File { api } = parse_toml(&self.path, &self.text)?;
        let last =
            api.tokens.last().with_context(|| format!("{} lists no token", self.path.display()));
        let (last, file) = (last?.span(), quoted(file));
        if self.text[last.start..].starts_with('{') {
            self.text.insert_str(last.end, &format!(",\n  {{ file = {file}, scope = \"pay\" }}"));
        } else {
            self.text += &format!("\n[[api.tokens]]\nfile = {file}\nscope = \"pay\"\n");
        }
        Ok(())
    }

    pub fn write(&self) -> Result<()> {
        match &self.found {
            None => write_once(&self.path, &self.text, self.readers),
            Some(found) if *found == self.text => Ok(()),
            Some(_) => {
                self.edit().with_context(|| format!("cannot add to {}", self.path.display()))
            }
        }
    }

    /// Its program may run as another user, who must still be able to read it.
    fn edit(&self) -> Result<()> {
        let path = self.path.canonicalize()?;
        let old = path.metadata()?;
        let draft = Draft::new(&path, Readers::OwnerOnly, Replaces::Anything)?;
        fchown(draft.file(), Some(old.uid()), Some(old.gid()))
            .context("run this as its owner, or as root")?;
        draft.file().set_permissions(old.permissions())?;
        draft.file().write_all(self.text.as_bytes())?;
        draft.finish()
    }
}

/// For a file that is gone although an earlier run had written it, as `trace` shows.
pub fn refuse_to_write_anew(path: &Path, trace: &Path) -> anyhow::Error {
    anyhow::anyhow!(
        "{} is missing, but {} is from a run that wrote it. A new one would undo your edits, and \
         bring back replaced keys and removed tokens. Put it back, and this adds to it. To start \
         over, use a new folder",
        path.display(),
        trace.display()
    )
}

fn look_up(table: Table, name: &str) -> Option<Value> {
    name.split('.').try_fold(Value::Table(table), |value, step| value.get(step).cloned())
}
