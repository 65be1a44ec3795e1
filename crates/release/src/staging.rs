//! A running process's watch over its folder's programs.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use headwater_format::{Hash, SecretKey};
use headwater_threads::blocking;
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};

use crate::tries::{self, Probation};
use crate::words::Agreement;
use crate::{Duty, Folder, Image, Program, Release};

const LOOK_GAP: Duration = Duration::from_millis(500);
/// A yes needs a look this recent, as `take-back` goes by the clock.
const LOOK_LIFE: Duration = Duration::from_secs(3);
/// The settings or the file may change while it waits for the other firms.
const CHECK_GAP: Duration = Duration::from_secs(4);
const CHECK_LIFE: Duration = Duration::from_secs(10);
/// That check reads the whole log.
const DATA_CHECK_GAP: Duration = Duration::from_secs(600);
const DUTY_GAP: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Staged {
    pub release: Release,
    /// Why this process says no yes to it.
    pub flaw: Option<String>,
}

/// The newest program in the folder.
#[derive(Clone)]
struct Found {
    program: Program,
    is_withheld: bool,
    at: Instant,
}

struct Checked {
    program: Program,
    flaw: Option<String>,
    at: Instant,
}

pub struct Staging {
    pub own: Release,
    folder: Folder,
    fuel_keys: Box<dyn Fn() -> Vec<SecretKey> + Send + Sync>,
    found: watch::Sender<Option<Found>>,
    checked: watch::Sender<Option<Checked>>,
    /// The program that was read last, with its file's stamp from before that.
    kept: watch::Sender<Option<(Hash, Image)>>,
    agreement: watch::Sender<Option<Agreement>>,
    successor: watch::Sender<Option<Image>>,
    switching: Mutex<()>,
}

impl Staging {
    /// `target` is what a program must pass its check of.
    pub fn start(
        own: Release,
        folder: Folder,
        target: PathBuf,
        fuel_keys: impl Fn() -> Vec<SecretKey> + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (found, checked, kept, agreement, successor, switching) = Default::default();
        let fuel_keys = Box::new(fuel_keys);
        let this =
            Self { own, folder, fuel_keys, found, checked, kept, agreement, successor, switching };
        let this = Arc::new(this);
        tokio::spawn(this.clone().keep_looking());
        tokio::spawn(this.clone().keep_checking(target));
        this
    }

    async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T> {
        let this = self.clone();
        Ok(blocking(move || work(&this)).await)
    }

    async fn keep_looking(self: Arc<Self>) -> Result<()> {
        self.on_disk(|this| _ = this.folder.remove_if(|it| it.release < this.own)).await?;
        let (mut marked_for, mut has_read_agreement) = (1, false);
        loop {
            if !has_read_agreement
                && let Ok(stored) = self.on_disk(|this| this.folder.agreement()).await?
            {
                self.agreement.send_modify(|known| *known = known.take().or(stored));
                has_read_agreement = true;
            }
            let keys = (self.fuel_keys)();
            if std::mem::replace(&mut marked_for, keys.len()) < keys.len() {
                let mark_all = move |this: &Self| {
                    for program in this.folder.programs().unwrap_or_default() {
                        let _ = program.read().and_then(|bytes| program.mark(&bytes, &keys));
                    }
                };
                self.on_disk(mark_all).await?;
            }
            let found = self.on_disk(Self::look).await?;
            self.found.send_if_modified(|known| {
                let before = std::mem::replace(known, found).map(|it| it.program);
                before.as_ref() != known.as_ref().map(|it| &it.program)
            });
            sleep(LOOK_GAP).await;
        }
    }

    fn look(&self) -> Option<Found> {
        let (at, is_withheld) = (Instant::now(), self.folder.is_withheld());
        let program = self.folder.programs().ok()?.pop().filter(|it| it.release > self.own)?;
        Some(Found { program, is_withheld, at })
    }

    async fn keep_checking(self: Arc<Self>, target: PathBuf) {
        let (mut found, mut data_checked) = (self.found.subscribe(), None::<(Program, Instant)>);
        loop {
            let program = found.borrow_and_update().clone().map(|it| it.program);
            data_checked.take_if(|(of, at)| {
                Some(&*of) != program.as_ref() || at.elapsed() > DATA_CHECK_GAP
            });
            if data_checked.is_none() {
                self.kept.send_replace(None);
            }
            if let Some(program) = program {
                let checking = async {
                    let image = self.load(&program).await?;
                    if data_checked.is_none() {
                        image.check_data(&target).await?;
                        data_checked = Some((program.clone(), Instant::now()));
                    }
                    image.check_start().await
                };
                let flaw = checking.await.err().map(|why| format!("{why:#}"));
                self.checked.send_replace(Some(Checked { program, flaw, at: Instant::now() }));
            }
            let _ = timeout(CHECK_GAP, found.changed()).await;
        }
    }

    /// Reads and hashes it only if its file has changed, as the head may be waiting.
    async fn load(&self, program: &Program) -> Result<Image> {
        let (keys, file) = ((self.fuel_keys)(), program.clone());
        let (stamp, keys) = blocking(move || (file.stamp(&keys), keys)).await;
        let stamp = stamp?;
        if let Some((_, image)) = self.kept.borrow().clone().filter(|it| it.0 == stamp) {
            return Ok(image);
        }
        let image = Image::load(program, &keys).await?;
        self.kept.send_replace(Some((stamp, image.clone())));
        Ok(image)
    }

    /// Has the installed program forget this one's failed starts, once `duty` shows it to be sound.
    pub async fn serve_probation<F>(self: Arc<Self>, duty: impl Fn() -> F) -> Result<()>
    where
        F: Future<Output = Option<Duty>>,
    {
        if !self.on_disk(|this| tries::are_counted(&this.folder.0)).await? {
            return Ok(());
        }
        let mut probation = Probation::default();
        while !duty().await.is_some_and(|it| probation.is_over_with(it)) {
            sleep(DUTY_GAP).await;
        }
        self.on_disk(|this| tries::forget(&this.folder.0)).await
    }

    /// None until its first check has ended.
    pub fn staged(&self) -> Option<Staged> {
        let (found, checked) = (self.found.borrow().clone()?, self.checked.borrow());
        let checked = checked.as_ref().filter(|it| it.program == found.program)?;
        let flaw = if found.is_withheld {
            Some("it is being taken back: if that was broken off, repeat it or stage again".into())
        } else if found.at.elapsed() > LOOK_LIFE || checked.at.elapsed() > CHECK_LIFE {
            checked.flaw.clone().or(Some("its check is overdue".into()))
        } else {
            checked.flaw.clone()
        };
        Some(Staged { release: found.program.release, flaw })
    }

    /// Whether it runs that release, or could go over to it.
    pub fn has(&self, release: &str) -> bool {
        let is_ready = |it: Staged| it.flaw.is_none() && it.release.to_string() == release;
        self.own.to_string() == release || self.staged().is_some_and(is_ready)
    }

    /// The last one that it acted on.
    pub fn agreement(&self) -> Option<Agreement> {
        self.agreement.borrow().clone()
    }

    /// Makes a verified agreement durable, and then names the [`Self::successor`], unless it runs
    /// that release already. It goes on if its caller does not wait.
    pub async fn switch(self: &Arc<Self>, agreement: Agreement) -> Result<()> {
        tokio::spawn(self.clone().switch_alone(agreement)).await?
    }

    async fn switch_alone(self: Arc<Self>, agreement: Agreement) -> Result<()> {
        let (_alone, release) = (self.switching.lock().await, agreement.question.release.clone());
        if self.own.to_string() == release || self.successor.borrow().is_some() {
            return Ok(());
        }
        let sound = |it: &Checked| it.flaw.is_none().then(|| it.program.clone());
        let program = self.checked.borrow().as_ref().and_then(sound);
        let program = program.filter(|it| it.release.to_string() == release);
        let program = program.with_context(|| format!("release {release} is not ready here"))?;
        // A process that stays behind only stalls the head. One that ends guards nothing.
        let image = self.load(&program).await?;
        image.check_start().await?;
        self.write(agreement).await?;
        tracing::info!("every member has release {release}, so this process goes over to it");
        self.successor.send_replace(Some(image));
        Ok(())
    }

    /// Replaces the agreement on the release that it runs, by one of later members.
    pub async fn renew(self: &Arc<Self>, agreement: Agreement) -> Result<()> {
        let _alone = self.switching.lock().await;
        match self.agreement() {
            Some(held) if held.question.release == agreement.question.release => {
                self.write(agreement).await
            }
            _ => Ok(()),
        }
    }

    async fn write(self: &Arc<Self>, agreement: Agreement) -> Result<()> {
        let written = agreement.clone();
        self.on_disk(move |this| this.folder.write(&written)).await??;
        self.agreement.send_replace(Some(agreement));
        Ok(())
    }

    /// Completes once the process is to stop, and run that program in its place.
    pub async fn successor(&self) -> Image {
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
    async fn a_program_that_is_damaged_after_its_check_is_not_gone_over_to() {
        let (data, own) = (tempfile::tempdir().unwrap(), crate::with_protocol(1));
        let (key, bytes) =
            (SecretKey::from_seed([1; 32]), "#!/bin/sh\necho release 99.0.0+9 is good");
        let program =
            Program::named(data.path(), "99.0.0+9".parse().unwrap(), bytes.as_bytes(), &key);
        std::fs::write(&program.path, bytes).unwrap();
        let folder = Folder(data.path().into());
        let staging =
            Staging::start(own, folder.clone(), data.path().into(), move || vec![key.clone()]);
        staging.checked.subscribe().wait_for(Option::is_some).await.unwrap();
        assert_eq!(staging.checked.borrow().as_ref().unwrap().flaw, None);

        std::fs::write(&program.path, bytes.replace("good", "gold")).unwrap();
        let (head, nonce) = Default::default();
        let question = Question { head, release: "99.0.0+9".into(), nonce };
        assert!(staging.switch(Agreement { question, signatures: Vec::new() }).await.is_err());
        assert_eq!(folder.agreement().unwrap(), None);
    }

    #[tokio::test]
    async fn a_program_outlasts_a_change_of_the_fuel_key_and_is_no_good_with_a_third() {
        let (data, own) = (tempfile::tempdir().unwrap(), crate::with_protocol(1));
        let (folder, binary) = (Folder(data.path().into()), data.path().join("next"));
        let key = |seed| SecretKey::from_seed([seed; 32]);
        std::fs::write(&binary, "#!/bin/sh\necho release 99.0.0+9 is good").unwrap();
        folder.stage(&binary, &binary, &own, &key(2)).await.unwrap();

        let staging =
            Staging::start(own.clone(), folder.clone(), binary, move || vec![key(1), key(2)]);
        staging.checked.subscribe().wait_for(Option::is_some).await.unwrap();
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
