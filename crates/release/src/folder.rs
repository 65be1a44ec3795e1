//! What a data folder holds for upgrades: programs, and the members' agreement on one.
//!
//! Writing the agreement is the one step of a switch. Before it, a process starts in the old release,
//! and after it in the new one.

use std::fs::{File, Permissions, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use headwater_files::{Found, Readers, pretty_json, read_json, remove, replace};
use headwater_format::SecretKey;
use headwater_threads::blocking;

use crate::words::Agreement;
use crate::{Image, Program, Release, tries};

const AGREEMENT_FILE: &str = "headwater-release.json";
/// While it is there, the running process says yes to no staged program.
const WITHHELD_FILE: &str = "headwater-release.withheld";
const LOCK_FILE: &str = "headwater-release.lock";
/// By then the process has stopped its yeses, and any agreement that they led to has reached it.
const LAST_YES_LIFE: Duration = Duration::from_secs(15);

#[derive(Clone)]
pub struct Folder(pub PathBuf);

impl Folder {
    /// The oldest release first.
    pub(crate) fn programs(&self) -> Result<Vec<Program>> {
        let files = match self.0.read_dir() {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            files => files.with_context(|| format!("cannot read {}", self.0.display()))?,
        };
        let mut all = Vec::new();
        for file in files {
            all.extend(Program::at(file?.path()));
        }
        all.sort();
        Ok(all)
    }

    /// One that is lost or damaged comes again from the other members.
    pub(crate) fn agreement(&self) -> Result<Option<Agreement>> {
        match Found::of(read_json(&self.0.join(AGREEMENT_FILE)))? {
            Found::Is(agreement) => return Ok(Some(agreement)),
            Found::Missing => {}
            Found::Damaged(why) => tracing::error!("the agreement on a release is lost: {why:#}"),
        }
        Ok(None)
    }

    fn agreed(&self) -> Result<Option<Release>> {
        Ok(self.agreement()?.and_then(|it| it.question.release.parse().ok()))
    }

    pub(crate) fn write(&self, agreement: &Agreement) -> Result<()> {
        replace(&self.0.join(AGREEMENT_FILE), pretty_json(agreement), Readers::Anyone)
    }

    /// Copies `binary` in, in place of any staged before, if it passes its check of `target`.
    pub async fn stage(
        &self,
        binary: &Path,
        target: &Path,
        own: &Release,
        fuel: &SecretKey,
    ) -> Result<Program> {
        let _alone = self.lock()?;
        let bytes =
            std::fs::read(binary).with_context(|| format!("cannot read {}", binary.display()))?;
        let unwritable = || format!("cannot write to {}", self.0.display());
        let mut draft = tempfile::NamedTempFile::new_in(&self.0).with_context(unwritable)?;
        draft.write_all(&bytes).with_context(unwritable)?;
        // The node may run as another user.
        draft.as_file().set_permissions(Permissions::from_mode(0o755))?;
        draft.as_file().sync_all().with_context(unwritable)?;
        let draft = draft.into_temp_path();
        let release = Image::of_file(draft.to_path_buf()).check_data(target).await;
        let release = release.with_context(|| binary.display().to_string())?;
        ensure!(
            release > *own && Some(&release) >= self.agreed()?.as_ref(),
            "it is release {release}, which is not later than the one in use. Run this command with the \
             program that is installed now"
        );
        let program = Program::named(&self.0, release, &bytes, fuel);
        self.withdraw(|it| it.release != program.release).await?;
        draft.persist(&program.path).with_context(unwritable)?;
        File::open(&self.0)?.sync_all().with_context(unwritable)?;
        self.remove_if(|it| *it != program && it.release == program.release)?;
        Ok(program)
    }

    /// Returns the programs that it has removed. One that all have agreed on stays.
    pub async fn take_back(&self) -> Result<Vec<Program>> {
        let _alone = self.lock()?;
        self.withdraw(|_| true).await
    }

    /// A staging can take minutes, and must not end after an order that was given later.
    fn lock(&self) -> Result<File> {
        let path = self.0.join(LOCK_FILE);
        // Another user may have made it, and reading is enough for a lock.
        let file = File::open(&path).or_else(|_| File::create(&path));
        let file = file.with_context(|| format!("cannot write to {}", self.0.display()))?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!(
                    "another `headwater upgrade` is at work in this folder: let it end, or stop it"
                )
            }
            locked => Ok(locked.map(|()| file)?),
        }
    }

    /// A yes that is under way may complete an agreement, and the head would stall without the program.
    async fn withdraw(&self, is_meant: impl Fn(&Program) -> bool) -> Result<Vec<Program>> {
        let is_meant = &is_meant;
        let is_spare_after = |agreed: Option<Release>| {
            move |it: &Program| is_meant(it) && Some(&it.release) > agreed.as_ref()
        };
        let withheld = self.0.join(WITHHELD_FILE);
        if self.programs()?.iter().any(is_spare_after(self.agreed()?)) {
            replace(&withheld, "", Readers::Anyone)?;
            tokio::time::sleep(LAST_YES_LIFE).await;
        }
        let removed = self.remove_if(is_spare_after(self.agreed()?))?;
        withheld.exists().then(|| remove(&withheld)).transpose()?;
        Ok(removed)
    }

    pub(crate) fn is_withheld(&self) -> bool {
        self.0.join(WITHHELD_FILE).try_exists().unwrap_or(true)
    }

    pub(crate) fn remove_if(&self, is_spare: impl Fn(&Program) -> bool) -> Result<Vec<Program>> {
        let spare = self.programs()?.into_iter().filter(is_spare);
        spare.map(|program| remove(&program.path).map(|()| program)).collect()
    }

    /// The program that a process of the release `own` must give way to as it starts. The caller must
    /// guard meanwhile: if that program keeps failing to start, this leaves it time to.
    pub async fn successor(&self, own: &Release, fuel: &SecretKey) -> Option<Image> {
        let folder = self.clone();
        let find = move || {
            let agreed = folder.agreed()?;
            anyhow::Ok(
                folder.programs()?.into_iter().find(|it| Some(&it.release) == agreed.as_ref()),
            )
        };
        // Those that have gone over tell this process again.
        let found = blocking(find).await.inspect_err(|why| {
            tracing::error!(
                "cannot tell whether the head has gone over to a later release: {why:#}"
            );
        });
        let program = found.ok()?.filter(|it| it.release > *own)?;
        // The old release can still contest, so it is better than none.
        let complain = |why: &anyhow::Error| {
            tracing::error!("the head has gone over to release {}, but {why:#}", program.release);
        };
        let checked = async {
            let image = Image::load(&program, std::slice::from_ref(fuel)).await?;
            image.check_start().await.map(|()| image)
        };
        let (image, folder) = (checked.await.inspect_err(complain).ok()?, self.0.clone());
        if blocking(move || tries::count(&folder)).await {
            tracing::error!(
                "release {} keeps failing to start, so this one guards before the next try",
                program.release
            );
            tokio::time::sleep(tries::GUARDING).await;
        }
        Some(image)
    }
}

#[tokio::test]
async fn nothing_is_taken_back_while_the_agreement_cannot_be_read() {
    let path = tempfile::tempdir().unwrap();
    let (folder, agreement) = (Folder(path.path().into()), path.path().join(AGREEMENT_FILE));
    let program = Program::named(&folder.0, "9.0.0".parse().unwrap(), b"", &SecretKey::generate());
    std::fs::write(&program.path, b"").unwrap();
    std::os::unix::fs::symlink(&agreement, &agreement).unwrap();
    assert!(folder.take_back().await.is_err());
    assert!(program.path.exists());
}

#[tokio::test]
async fn no_take_back_succeeds_while_an_earlier_staging_may_still_end() {
    let path = tempfile::tempdir().unwrap();
    let (folder, binary) = (Folder(path.path().into()), path.path().join("next"));
    std::fs::write(&binary, "#!/bin/sh\necho release 99.0.0+9 is good").unwrap();
    let (own, fuel) = (crate::with_protocol(1), SecretKey::generate());
    let staging = folder.stage(&binary, &binary, &own, &fuel);
    let (staged, taken_back) = tokio::join!(biased; staging, folder.take_back());
    staged.unwrap();
    assert!(taken_back.unwrap_err().to_string().contains("is at work"));
}
