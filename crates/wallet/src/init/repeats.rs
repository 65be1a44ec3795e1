//! A `wallet init` that has succeeded can be run again, as before each start of a container.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use headwater_files::{Found, Readers, fingerprint, pretty_json, read_json, remove, replace};
use serde::{Deserialize, Serialize};

use super::{Outlook, Past};
use crate::journal::exists;
use crate::{Journal, Setup};

const FILE: &str = "made-after.json";

/// What a journal's `wallet init --after` was given, and what it said.
#[derive(Serialize, Deserialize)]
struct MadeAfter {
    folders: Vec<PathBuf>,
    credited: Vec<String>,
    outlook: Outlook,
}

impl Past {
    /// They need not exist any more.
    pub(super) fn folders(&self) -> Result<Vec<PathBuf>> {
        let (Self::In(folders) | Self::OnAnotherLedger(folders)) = self else {
            return Ok(Vec::new());
        };
        Ok(folders.iter().map(std::path::absolute).collect::<Result<_, _>>()?)
    }
}

pub(super) fn note(
    journal: &Path,
    folders: Vec<PathBuf>,
    credited: &[String],
    outlook: Outlook,
) -> Result<()> {
    let made = MadeAfter { folders, credited: credited.into(), outlook };
    replace(&journal.join(FILE), pretty_json(&made), Readers::OwnerOnly)
}

/// What a run that made no journal has left says nothing of the next one.
pub(super) fn forget(journal: &Path) -> Result<()> {
    let file = journal.join(FILE);
    if exists(&file)? { remove(&file) } else { Ok(()) }
}

impl Setup {
    /// For a journal that is there already, and may be in use. It fails unless that has all that this
    /// run would put in, since a success says that no id of `folders` is paid again.
    pub(super) fn repeat_init(&self, folders: &[PathBuf], credited: &[String]) -> Result<Outlook> {
        let (name, head) = (self.journal.display(), Journal::head_of(&self.journal)?);
        ensure!(
            head == Some(self.head),
            "{name} is not empty, and is left as it is: it has a journal {}",
            head.map_or("that names no head".into(), |it| format!("of head {}", fingerprint(it)))
        );
        let made = match Found::of(read_json::<MadeAfter>(&self.journal.join(FILE)))? {
            Found::Is(made) => made,
            Found::Missing | Found::Damaged(_) => {
                MadeAfter { folders: Vec::new(), credited: Vec::new(), outlook: Outlook::default() }
            }
        };
        ensure!(
            folders.iter().all(|it| made.folders.contains(it))
                && credited.iter().all(|it| made.credited.contains(it)),
            "{name} is not empty, and is left as it is: nothing shows that its journal was made with \
             this --after and --credited. To use those, name a new `journal`"
        );
        Ok(Outlook { was_there: true, ..made.outlook })
    }
}
