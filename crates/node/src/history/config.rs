//! The `[history]` table.

use std::path::{Component, Path, PathBuf};
use std::{sync::mpsc, thread, time::Duration};

use anyhow::{Result, ensure};
use headwater_http::ServiceUrl;
use serde::Deserialize;

const MOST_LINKS: u32 = 8;
/// A mount may hang, and the start, with its guard, must not wait for that.
const LINKS_PATIENCE: Duration = Duration::from_secs(1);
const DAY_MS: f64 = 24.0 * 3_600_000.0;

#[derive(Debug, Clone, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryConfig {
    pub keep_days: Option<f64>,
    pub folder: Option<PathBuf>,
    pub s3: Option<S3Config>,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3Config {
    pub endpoint: ServiceUrl,
    pub bucket: String,
    #[serde(default = "default_region")]
    pub region: String,
    /// The access key's id, and then its secret.
    pub credentials_file: PathBuf,
    pub ca_file: Option<PathBuf>,
    /// How long the versions of a deleted object stay, so that a mistake can be undone.
    #[serde(default = "default_grace_days")]
    pub grace_days: u16,
}

fn default_grace_days() -> u16 {
    7
}

fn default_region() -> String {
    "us-east-1".into()
}

impl HistoryConfig {
    pub(crate) fn resolve_paths(&mut self, folder: &Path) {
        let of_s3 = self
            .s3
            .iter_mut()
            .flat_map(|s3| s3.ca_file.iter_mut().chain([&mut s3.credentials_file]));
        of_s3.chain(&mut self.folder).for_each(|path| *path = folder.join(&path));
    }

    pub(crate) fn check(&self, data: &Path) -> Result<()> {
        ensure!(
            self.keep_days.is_none_or(|days| days > 0.0),
            "`history.keep_days` must be above 0; leave it out to keep history for good"
        );
        ensure!(
            self.folder.is_none() || self.s3.is_none(),
            "give only one of `history.folder` and `[history.s3]`"
        );
        let read_link = |path: &Path| path.read_link().ok();
        ensure!(
            self.folder.as_ref().is_none_or(|folder| !is_inside(folder, data, read_link)),
            "`history.folder` must be outside `data`, or it is lost with it"
        );
        Ok(())
    }

    pub(super) fn grace_ms(&self) -> u64 {
        self.s3.as_ref().map_or(0, |s3| u64::from(s3.grace_days) * DAY_MS as u64)
    }

    pub(super) fn keep_ms(&self) -> Option<u64> {
        self.keep_days.map(|days| (days * DAY_MS) as u64)
    }
}

type ReadLink = fn(&Path) -> Option<PathBuf>;

/// By where the paths lead, or by their text if the file system does not say in time.
fn is_inside(folder: &Path, data: &Path, read_link: ReadLink) -> bool {
    let (folder, data) = (folder.to_owned(), data.to_owned());
    let compare =
        move |read_link| resolved(&folder, read_link).starts_with(resolved(&data, read_link));
    let (by_text, (sender, by_links)) = (compare(|_| None), mpsc::channel());
    let _ = thread::Builder::new().spawn(move || sender.send(compare(read_link)));
    by_links.recv_timeout(LINKS_PATIENCE).unwrap_or(by_text)
}

/// Where a path leads, also if its end does not exist yet.
fn resolved(path: &Path, read_link: ReadLink) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.to_owned());
    follow(PathBuf::new(), &path, MOST_LINKS, read_link)
}

fn follow(mut so_far: PathBuf, path: &Path, links_left: u32, read_link: ReadLink) -> PathBuf {
    for step in path.components() {
        match (step, read_link(&so_far.join(step))) {
            (Component::ParentDir, _) => _ = so_far.pop(),
            (_, Some(target)) if links_left > 0 => {
                so_far = follow(so_far, &target, links_left - 1, read_link)
            }
            _ => so_far.push(step),
        }
    }
    so_far
}

#[test]
fn a_mount_that_hangs_does_not_hold_up_the_check() {
    let hang = |_: &Path| loop {
        thread::park();
    };
    assert!(!is_inside(Path::new("/mnt/store"), Path::new("/data"), hang));
    assert!(is_inside(Path::new("/mnt/../data/store"), Path::new("/data"), hang));
}
