//! A running process's watch over its folder's programs.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use headwater_format::SecretKey;
use tokio::sync::{Mutex, watch};
use tokio::task::spawn_blocking;

use crate::program::check;
use crate::words::Agreement;
use crate::{Folder, Program, Release};

const LOOK_GAP: Duration = Duration::from_millis(500);
/// The settings or the file may change while it waits for the other firms.
const CHECK_GAP: Duration = Duration::from_secs(600);
const FAILED_CHECK_GAP: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Staged {
    pub program: Program,
    /// Why this process could not go over to it.
    pub flaw: Option<String>,
}

pub struct Staging {
    pub own: Release,
    folder: Folder,
    staged: watch::Sender<Option<Staged>>,
    agreement: watch::Sender<Option<Agreement>>,
    successor: watch::Sender<Option<Program>>,
    switching: Mutex<()>,
}

impl Staging {
    /// `target` is what a program must pass its check of.
    pub fn start(
        own: Release,
        folder: Folder,
        target: PathBuf,
        fuel_keys: impl Fn() -> Vec<SecretKey> + Send + 'static,
    ) -> Arc<Self> {
        let (staged, agreement, successor, switching) = Default::default();
        let this = Arc::new(Self { own, folder, staged, agreement, successor, switching });
        tokio::spawn(this.clone().keep_looking(target, fuel_keys));
        this
    }

    async fn keep_looking(
        self: Arc<Self>,
        target: PathBuf,
        fuel_keys: impl Fn() -> Vec<SecretKey>,
    ) -> Result<()> {
        let this = self.clone();
        let tidy = move || {
            this.agreement.send_replace(this.folder.agreement());
            this.folder.forget_tries();
            let _ = this.folder.remove_if(|it| it.release < this.own);
        };
        spawn_blocking(tidy).await?;
        let (mut seen, mut next_check) = (None, Instant::now());
        let mut marked_for = 1;
        while Arc::strong_count(&self) > 1 {
            let keys = fuel_keys();
            if std::mem::replace(&mut marked_for, keys.len()) < keys.len() {
                let folder = self.folder.clone();
                for program in spawn_blocking(move || folder.programs()).await?.unwrap_or_default()
                {
                    let _ = program.mark(&keys).await;
                }
            }
            let this = self.clone();
            let newest = move || {
                let program =
                    this.folder.programs().ok()?.pop().filter(|it| it.release > this.own)?;
                Some((program.path.metadata().ok()?.modified().ok(), program))
            };
            let found = spawn_blocking(newest).await?;
            if std::mem::replace(&mut seen, found.clone()) != found {
                self.staged.send_replace(None);
                next_check = Instant::now();
            }
            if let Some((_, program)) = found.filter(|_| Instant::now() >= next_check) {
                let checking = async {
                    program.require_sound(&keys).await?;
                    check(&program.path, &target).await
                };
                let flaw = checking.await.err().map(|why| format!("{why:#}"));
                next_check =
                    Instant::now() + if flaw.is_some() { FAILED_CHECK_GAP } else { CHECK_GAP };
                self.staged.send_replace(Some(Staged { program, flaw }));
            }
            tokio::time::sleep(LOOK_GAP).await;
        }
        Ok(())
    }

    pub fn staged(&self) -> Option<Staged> {
        self.staged.borrow().clone()
    }

    fn ready(&self, release: &str) -> Option<Program> {
        let sound = self.staged().filter(|it| it.flaw.is_none())?.program;
        (sound.release.to_string() == release).then_some(sound)
    }

    /// Whether it runs that release, or could go over to it.
    pub fn has(&self, release: &str) -> bool {
        self.own.to_string() == release || self.ready(release).is_some()
    }

    /// The last one that it acted on.
    pub fn agreement(&self) -> Option<Agreement> {
        self.agreement.borrow().clone()
    }

    /// Makes a verified agreement durable, and then names the [`Self::successor`].
    pub async fn switch(&self, agreement: Agreement) -> Result<()> {
        let (_alone, release) = (self.switching.lock().await, &agreement.question.release);
        if self.own.to_string() == *release || self.successor.borrow().is_some() {
            return Ok(());
        }
        let program =
            self.ready(release).with_context(|| format!("release {release} is not staged here"))?;
        let (folder, written) = (self.folder.clone(), agreement.clone());
        spawn_blocking(move || folder.write(&written)).await??;
        tracing::info!("every member has release {release}, so this process goes over to it");
        self.agreement.send_replace(Some(agreement));
        self.successor.send_replace(Some(program));
        Ok(())
    }

    /// Completes once the process is to stop, and run that program in its place.
    pub async fn successor(&self) -> Program {
        let mut named = self.successor.subscribe();
        let named = named.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        named.expect("the sender is in `self`")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::words::Question;

    #[tokio::test]
    async fn a_program_outlasts_a_change_of_the_fuel_key_and_is_no_good_with_a_third() {
        let (data, own) = (tempfile::tempdir().unwrap(), crate::with_protocol(1));
        let (folder, binary) = (Folder(data.path().into()), data.path().join("next"));
        let key = |seed| SecretKey::from_seed([seed; 32]);
        std::fs::write(&binary, "#!/bin/sh\necho release 99.0.0+9 is good").unwrap();
        folder.stage(&binary, &binary, &own, &key(2)).await.unwrap();

        let staging =
            Staging::start(own.clone(), folder.clone(), binary, move || vec![key(1), key(2)]);
        staging.staged.subscribe().wait_for(Option::is_some).await.unwrap();
        let question = Question {
            head: Default::default(),
            release: "99.0.0+9".into(),
            nonce: Default::default(),
        };
        staging.switch(Agreement { question, signatures: Vec::new() }).await.unwrap();
        for seed in 1..=3 {
            assert_eq!(folder.successor(&own, &key(seed)).await.is_some(), seed < 3);
        }
    }
}
