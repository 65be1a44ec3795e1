//! The newest certificate in kits, and in the folders beside them.
//!
//! Any read may hang, so each has a thread of its own. What it finds late still counts, and
//! what has failed is read again, as the error may pass. The threads for that start with the
//! command, as none may start later.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread::Builder;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use headwater_files::{ExitKit, UNREAD_KIT_FILE, read_json};
use headwater_format::{Certificate, Manifest};
use headwater_guard::{Unwanted, supersedes};
use headwater_node::read_log;
use headwater_tower::{Best, KnownManifest, Verified, stored_certificate};
use serde::Deserialize;
use tokio::sync::watch;

/// For the other files, once there is a certificate to go on with.
const PATIENCE: Duration = Duration::from_secs(3);
const REREAD_PAUSE: Duration = Duration::from_secs(1);
const NO_KIT: &str = "no usable exit kit (nodes and watchtowers keep one as exit-kit.json)";

enum Kit {
    Sound(Box<ExitKit>),
    Missing(anyhow::Error),
    Damaged(anyhow::Error, Option<Manifest>),
}

/// Clones share the certificates.
#[derive(Clone)]
pub struct Found {
    /// A kit may be another member's, so only the ledger is believed about any after the first.
    pub manifest: KnownManifest,
    /// The latest that a kit claims.
    pub claimed: Manifest,
    pub best: watch::Sender<Best>,
    /// The ledger may refuse `best` and any number of the next, if they are of a rival chain.
    pub verified: watch::Sender<Verified>,
    /// Of manifests that the ledger has yet to vouch for.
    waiting: watch::Sender<Vec<Certificate>>,
}

impl Found {
    /// Reads all that can be read, and also returns what went wrong.
    pub fn in_files(paths: &[PathBuf]) -> Result<(Self, Vec<String>)> {
        let mut reads = Reads::start(paths, read_kit)?;
        let mut kits = reads.wait(|kit| matches!(kit, Some(Kit::Sound(_))));
        kits.sort_by_key(|(path, _)| paths.iter().position(|given| given == path));
        let mut failed = reads.unanswered.clone();
        let (mut sound, mut fallback, mut troubles) = (Vec::new(), None, reads.complaints(""));
        for (path, kit) in kits {
            match kit {
                Kit::Sound(kit) => sound.push((kit, path)),
                // A mistyped name is soon mended, and a close is for good.
                Kit::Missing(error) => return Err(error.context(NO_KIT)),
                Kit::Damaged(error, manifest) => {
                    troubles.push(format!("a kit is damaged, and is left out: {error:#}"));
                    fallback = fallback.or(manifest);
                    failed.insert(path);
                }
            }
        }
        let latest = sound.iter().rev().map(|(kit, _)| &kit.manifest).max_by_key(|it| it.edition());
        let Some(claimed) = latest.cloned().or(fallback) else {
            bail!("{NO_KIT}: {}", troubles.join("; "));
        };
        let (manifest, (best, verified, waiting)) =
            (KnownManifest::new(claimed.first().clone()), <_>::default());
        let found = Self { manifest, claimed, best, verified, waiting };
        for (kit, path) in sound {
            ensure!(
                kit.manifest.head_id() == found.claimed.head_id(),
                "{} is a kit of another head",
                path.display()
            );
            if let Err(error) = found.consider(kit.certificate) {
                troubles.push(format!("{}: {error}", path.display()));
            }
        }
        let (of_kits, of_folders) = (found.clone(), found.clone());
        start_thread(move || of_kits.take_late(reads.results))?;

        let mut reads = Reads::start(paths, move |kit| of_folders.read_beside(kit))?;
        let read = reads.wait(|_| found.has_any());
        let troubled = read.iter().filter(|(_, trouble)| trouble.is_some()).map(|it| &it.0);
        found.keep_trying(&failed, troubled.chain(&reads.unanswered))?;
        troubles.extend(read.into_iter().filter_map(|(_, trouble)| trouble));
        troubles.extend(reads.complaints("the folder of "));
        ensure!(found.has_any(), "{NO_KIT}: {}", troubles.join("; "));
        Ok((found, troubles))
    }

    fn has_any(&self) -> bool {
        self.best.borrow().is_some() || !self.waiting.borrow().is_empty()
    }

    /// Takes the ledger's manifest. Returns whether certificates of a still later one are left.
    pub fn learn(&self, manifest: &Manifest) -> bool {
        self.manifest.learn(manifest);
        self.waiting.send_replace(Vec::new()).into_iter().for_each(|it| _ = self.consider(it));
        !self.waiting.borrow().is_empty()
    }

    /// Returns whether it is the new best.
    pub fn consider(&self, certificate: Certificate) -> Result<bool> {
        let manifest = self.manifest.get();
        if certificate.header.edition() > manifest.edition() {
            self.waiting.send_modify(|all| {
                all.retain(|it| *it != certificate);
                all.push(certificate);
            });
            return Ok(false);
        }
        let mut is_higher = Ok(false);
        self.best.send_if_modified(|best| {
            is_higher = supersedes(&certificate, best.as_deref(), &manifest);
            let certificate = Arc::new(certificate);
            if is_higher == Ok(true) {
                *best = Some(certificate.clone());
            }
            // A lower one wakes the guard too, as it may be the one that the ledger accepts.
            matches!(is_higher, Ok(_) | Err(Unwanted::Forked(_))) && self.keep(certificate)
        });
        Ok(is_higher?)
    }

    /// Returns whether it is new. A liar can add only headers that every member has signed.
    fn keep(&self, new: Arc<Certificate>) -> bool {
        self.verified.send_if_modified(|all| {
            let end = all.partition_point(|it| it.rank() >= new.rank());
            let mut equals = all[..end].iter().rev().take_while(|it| it.rank() == new.rank());
            let is_new = equals.all(|it| (&it.header, &it.unpaid) != (&new.header, &new.unpaid));
            if is_new {
                all.insert(end, new);
            }
            is_new
        })
    }

    fn take_late(&self, kits: Receiver<(PathBuf, Kit)>) {
        for (path, kit) in kits {
            if let Kit::Sound(kit) = kit {
                let _ = self.consider(kit.certificate);
            }
            self.read_beside(&path);
        }
    }

    /// Reads these kits, their folders and those of `folders` again, each until that works.
    fn keep_trying<'a>(
        &self,
        kits: &BTreeSet<PathBuf>,
        folders: impl Iterator<Item = &'a PathBuf>,
    ) -> Result<()> {
        let until_done = |path: &Path, read: fn(&Self, &Path) -> bool| {
            let (found, path) = (self.clone(), path.to_owned());
            start_thread(move || {
                std::thread::sleep(REREAD_PAUSE);
                while !read(&found, &path) {
                    std::thread::sleep(REREAD_PAUSE);
                }
            })
        };
        for kit in kits {
            until_done(kit, |found, kit| {
                // A pipe can be read only once.
                let read = kit.is_file().then(|| ExitKit::read(kit).ok()).flatten();
                read.map(|it| (found.consider(it.certificate), found.read_beside(kit))).is_some()
            })?;
        }
        for kit in BTreeSet::from_iter(folders.cloned().chain(kits.iter().cloned())) {
            until_done(&kit, |found, kit| kit.is_file() && found.read_beside(kit).is_none())?;
        }
        Ok(())
    }

    /// A kit lags the node or watchtower in whose folder it lies. Returns what went wrong.
    fn read_beside(&self, kit: &Path) -> Option<String> {
        // Any call on the kit itself may hang, so this comes first.
        let given = kit.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
        let of_given = self.read_folder(given);
        let read = || -> Result<()> {
            let kit = kit.canonicalize()?;
            let folder = kit.parent().context("it is in no folder")?;
            if given.canonicalize()? == folder { of_given } else { self.read_folder(folder) }
        };
        // A kit may come through a pipe.
        let error = kit.is_file().then(read)?.err()?;
        let kit = kit.display();
        Some(format!(
            "the folder of {kit} may have a newer certificate, but some of it cannot be used: {error:#}"
        ))
    }

    fn read_folder(&self, folder: &Path) -> Result<()> {
        let consider = |found: Option<_>| found.map_or(Ok(false), |it| self.consider(it));
        let of_tower = || stored_certificate(folder, &self.claimed).and_then(consider).map(drop);
        let of_aside = || {
            let aside = folder.join(UNREAD_KIT_FILE);
            let kit = aside.exists().then(|| ExitKit::read(&aside)).transpose()?;
            consider(kit.map(|it| it.certificate)).map(drop)
        };
        let of_log = || {
            let log = read_log(folder, &self.claimed, |it| _ = self.consider((**it).clone()))?;
            consider(log.best.map(Arc::unwrap_or_clone))?;
            ensure!(
                !log.is_damaged && log.repairs.is_empty(),
                "its log is damaged, or was cut short: {}",
                log.repairs.join("; ")
            );
            Ok(())
        };
        read_together([&of_log, &of_tower, &of_aside])
    }
}

fn start_thread(work: impl FnOnce() + Send + 'static) -> Result<()> {
    Builder::new().spawn(work).map(drop).context(headwater_threads::NO_THREADS)
}

/// Makes every read, and gives the first error. Those for which no thread can start go one by one.
fn read_together(reads: [&(dyn Fn() -> Result<()> + Sync); 3]) -> Result<()> {
    std::thread::scope(|scope| {
        let started = reads.map(|read| Builder::new().spawn_scoped(scope, read).map_err(|_| read));
        let begun = started.map(|it| it.map_err(|read| read()));
        begun.into_iter().try_for_each(|it| match it {
            Ok(thread) => thread.join().expect("a read does not panic"),
            Err(read_here) => read_here,
        })
    })
}

struct Reads<T> {
    results: Receiver<(PathBuf, T)>,
    unanswered: BTreeSet<PathBuf>,
}

impl<T: Send + 'static> Reads<T> {
    fn start(
        paths: &[PathBuf],
        read: impl Fn(&Path) -> T + Clone + Send + 'static,
    ) -> Result<Self> {
        let ((sender, results), unanswered) =
            (mpsc::channel(), BTreeSet::from_iter(paths.to_vec()));
        for path in &unanswered {
            let (path, sender, read) = (path.clone(), sender.clone(), read.clone());
            start_thread(move || _ = sender.send((path.clone(), read(&path))))?;
        }
        Ok(Self { results, unanswered })
    }

    /// Waits for all, or for [`PATIENCE`] once `will_do` holds: of the last result, or at the start.
    fn wait(&mut self, will_do: impl Fn(Option<&T>) -> bool) -> Vec<(PathBuf, T)> {
        let (mut read, mut deadline) = (Vec::<(PathBuf, T)>::new(), None);
        loop {
            if will_do(read.last().map(|(_, result)| result)) {
                deadline.get_or_insert_with(|| Instant::now() + PATIENCE);
            }
            // A read may find what will do, and then hang.
            let wait = deadline.map_or(REREAD_PAUSE, |at| at.duration_since(Instant::now()));
            let next = match self.results.recv_timeout(wait) {
                Ok(next) => next,
                Err(RecvTimeoutError::Timeout) if deadline.is_none() => continue,
                Err(_) => return read,
            };
            self.unanswered.remove(&next.0);
            read.push(next);
        }
    }

    fn complaints(&self, of: &str) -> Vec<String> {
        let complain = |path: &PathBuf| {
            let path = path.display();
            format!("{of}{path} is slow to read: a newer certificate there counts once it is read")
        };
        self.unanswered.iter().map(complain).collect()
    }
}

fn read_kit(path: &Path) -> Kit {
    match ExitKit::read(path) {
        Ok(kit) => Kit::Sound(kit.into()),
        Err(error) if path.try_exists().is_ok_and(|is_there| !is_there) => Kit::Missing(error),
        Err(error) => Kit::Damaged(error, manifest_of(path)),
    }
}

/// Of a kit whose certificate is damaged. Its folder may well have a sound one.
fn manifest_of(kit: &Path) -> Option<Manifest> {
    #[derive(Deserialize)]
    struct Part {
        manifest: Manifest,
    }
    let Part { manifest } = kit.is_file().then(|| read_json(kit))?.ok()?;
    manifest.check().is_ok().then_some(manifest)
}
