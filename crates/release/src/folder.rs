//! What a data folder holds for upgrades: programs, and the members' agreement on one.
//!
//! Writing the agreement is the one step of a switch. Before it, a process starts in the old release,
//! and after it in the new one.

use std::fs::{File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use headwater_files::{Readers, pretty_json, read_json, remove, replace};
use headwater_format::SecretKey;
use tokio::task::spawn_blocking;

use crate::program::{check, hash_of};
use crate::words::Agreement;
use crate::{Program, Release};

const AGREEMENT_FILE: &str = "headwater-release.json";
/// It has a byte for each start of the new program that has not got as far as guarding.
const TRIES_FILE: &str = "headwater-release.tries";
const MOST_TRIES: usize = 3;
/// A block's time, which is ample for a contest.
const GUARDING: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct Folder(pub PathBuf);

impl Folder {
    /// The oldest release first.
    pub(crate) fn programs(&self) -> Result<Vec<Program>> {
        let files = match self.0.read_dir() {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            files => files.with_context(|| format!("cannot read {}", self.0.display()))?,
        };
        let mut all: Vec<_> = files.filter_map(|file| Program::at(file.ok()?.path())).collect();
        all.sort();
        Ok(all)
    }

    /// One that is lost or damaged comes again from the other members.
    pub(crate) fn agreement(&self) -> Option<Agreement> {
        read_json(&self.0.join(AGREEMENT_FILE)).ok()
    }

    fn agreed(&self) -> Option<Release> {
        self.agreement()?.question.release.parse().ok()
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
        let mut source =
            File::open(binary).with_context(|| format!("cannot read {}", binary.display()))?;
        let unwritable = || format!("cannot write to {}", self.0.display());
        let mut draft = tempfile::NamedTempFile::new_in(&self.0).with_context(unwritable)?;
        std::io::copy(&mut source, draft.as_file_mut()).with_context(unwritable)?;
        // The node may run as another user.
        draft.as_file().set_permissions(Permissions::from_mode(0o755))?;
        draft.as_file().sync_all().with_context(unwritable)?;
        let draft = draft.into_temp_path();
        let release = check(&draft, target).await.with_context(|| binary.display().to_string())?;
        ensure!(
            release > *own && Some(&release) >= self.agreed().as_ref(),
            "it is release {release}, which is not later than the one in use. Run this command with the \
             program that is installed now"
        );
        let hash = hash_of(draft.to_path_buf(), &release, fuel).await?;
        let program = Program::new(&self.0, release, hash);
        draft.persist(&program.path).with_context(unwritable)?;
        File::open(&self.0)?.sync_all().with_context(unwritable)?;
        let agreed = self.agreed();
        self.remove_if(|it| {
            *it != program && (Some(&it.release) > agreed.as_ref() || it.release == program.release)
        })?;
        Ok(program)
    }

    /// Returns the programs that it has removed. One that all have agreed on stays.
    pub fn take_back(&self) -> Result<Vec<Program>> {
        let agreed = self.agreed();
        self.remove_if(|it| Some(&it.release) > agreed.as_ref())
    }

    pub(crate) fn remove_if(&self, is_spare: impl Fn(&Program) -> bool) -> Result<Vec<Program>> {
        let spare = self.programs()?.into_iter().filter(is_spare);
        spare.map(|program| remove(&program.path).map(|()| program)).collect()
    }

    /// The program that a process of the release `own` must give way to as it starts. The caller must
    /// guard meanwhile: if that program keeps failing to start, this leaves it time to.
    pub async fn successor(&self, own: &Release, fuel: &SecretKey) -> Option<Program> {
        let folder = self.clone();
        let find = move || {
            let agreed = folder.agreed()?;
            folder.programs().ok()?.into_iter().find(|it| it.release == agreed)
        };
        let program = spawn_blocking(find).await.ok()?.filter(|it| it.release > *own)?;
        // The old release can still contest, so it is better than none.
        let complain = |why: &anyhow::Error| {
            tracing::error!("the head has gone over to release {}, but {why:#}", program.release);
        };
        program.require_sound(std::slice::from_ref(fuel)).await.inspect_err(complain).ok()?;
        let folder = self.clone();
        if spawn_blocking(move || folder.count_try()).await.ok()? > MOST_TRIES {
            tracing::error!(
                "release {} keeps failing to start, so this one guards before the next try",
                program.release
            );
            tokio::time::sleep(GUARDING).await;
        }
        Some(program)
    }

    fn count_try(&self) -> usize {
        let path = self.0.join(TRIES_FILE);
        let tries = path.metadata().map_or(0, |it| it.len() as usize) + 1;
        let _ = std::fs::write(path, vec![b'.'; if tries > MOST_TRIES { 0 } else { tries }]);
        tries
    }

    pub(crate) fn forget_tries(&self) {
        let _ = std::fs::remove_file(self.0.join(TRIES_FILE));
    }
}
