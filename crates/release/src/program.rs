//! A release's program in a data folder. Its name says which release it is, and its hash.
//!
//! The hash is keyed with the fuel key, so that a backup or a copied folder cannot bring code in.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use headwater_format::SecretKey;
use tokio::process::Command;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::Release;

const PREFIX: &str = "headwater-release_";
const LEGACY_VARIABLE: &str = "HEADWATER_LEGACY";
const CHECK_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Program {
    pub release: Release,
    hash: String,
    pub path: PathBuf,
    legacy: Option<(u64, u64)>,
}

impl Program {
    pub(crate) fn new(folder: &Path, release: Release, hash: String) -> Self {
        Self { path: folder.join(format!("{PREFIX}{release}_{hash}")), release, hash, legacy: None }
    }

    pub(crate) fn at(path: PathBuf) -> Option<Self> {
        let (release, hash) = path.file_name()?.to_str()?.strip_prefix(PREFIX)?.split_once('_')?;
        let (release, hash) = (release.parse().ok()?, hash.to_owned());
        Some(Self { release, hash, path, legacy: None })
    }

    /// Fails unless it has the name that one of these keys gives it. It then gets those of the others
    /// too, and so outlasts a change of the fuel key.
    pub(crate) async fn mark(&self, fuel_keys: &[SecretKey]) -> Result<()> {
        let (folder, mut names) = (self.path.with_file_name(""), Vec::new());
        for key in fuel_keys {
            let hash = hash_of(self.path.clone(), &self.release, key).await?;
            names.push(Self::new(&folder, self.release.clone(), hash).path);
        }
        let path = self.path.clone();
        let link = move || {
            let is_marked = names.iter().any(|name| name.exists());
            ensure!(
                is_marked,
                "it is damaged, or was staged with another fuel key: stage it again"
            );
            for name in names.iter().filter(|name| !name.exists()) {
                // The file may be root's, which others cannot link to.
                std::os::unix::fs::symlink(path.file_name().unwrap_or_default(), name)?;
                File::open(&folder)?.sync_all()?;
            }
            Ok(())
        };
        spawn_blocking(link).await?
    }

    /// Fails unless it is undamaged, and could take this process's place.
    pub(crate) async fn require_sound(&self, fuel_keys: &[SecretKey]) -> Result<()> {
        self.mark(fuel_keys).await?;
        let mut command = Command::new(&self.path);
        output_of(command.args(std::env::args_os().skip(1)).arg("--help")).await.map(drop)
    }

    /// Has it told how far a group's node had got, by a way that no backup can have.
    pub fn leaving(self, legacy: Option<(u64, u64)>) -> Self {
        Self { legacy, ..self }
    }

    /// What the program before it in this process has left it.
    pub fn inherited() -> Option<(u64, u64)> {
        let text = std::env::var(LEGACY_VARIABLE).ok()?;
        let (term, index) =
            text.strip_prefix(&format!("{} ", std::process::id()))?.split_once(' ')?;
        term.parse().ok().zip(index.parse().ok())
    }

    /// Takes this process's place, with its id and arguments. Returns only if that fails.
    pub fn take_over(&self) -> anyhow::Error {
        let legacy = self.legacy.map(|(term, index)| {
            (LEGACY_VARIABLE, format!("{} {term} {index}", std::process::id()))
        });
        let error = std::process::Command::new(&self.path)
            .args(std::env::args_os().skip(1))
            .env_remove(LEGACY_VARIABLE)
            .envs(legacy)
            .exec();
        anyhow::Error::new(error).context(format!("cannot run {}", self.path.display()))
    }
}

/// Has a program check a node's settings or a watchtower's folder, and name its release.
pub(crate) async fn check(program: &Path, target: &Path) -> Result<Release> {
    let mut command = Command::new(program);
    let said = output_of(command.args(["upgrade", "check"]).arg(target)).await?;
    let release = said.strip_prefix("release ").and_then(|it| it.split(' ').next()?.parse().ok());
    release.context("it does not name a release of Headwater")
}

async fn output_of(command: &mut Command) -> Result<String> {
    // It must not speak to the supervisor in this process's name, nor take that for its parent.
    let running = command
        .env_remove("NOTIFY_SOCKET")
        .env_remove("HEADWATER_PARENT_PID")
        .stdin(Stdio::null())
        .kill_on_drop(true)
        .output();
    let output = timeout(CHECK_PATIENCE, running).await.context("its check does not end")?;
    let output = output.context("it cannot be run from the data folder")?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "it fails its check ({}): {}",
        output.status,
        complaint.trim()
    );
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

pub(crate) async fn hash_of(path: PathBuf, release: &Release, fuel: &SecretKey) -> Result<String> {
    let key = headwater_format::hash_of("staged program", &(fuel.seed(), release.to_string()));
    let hash = move || {
        Ok(blake3::Hasher::new_keyed(&key.0).update_reader(File::open(path)?)?.finalize().to_hex()
            [..32]
            .to_owned())
    };
    spawn_blocking(hash).await?
}
