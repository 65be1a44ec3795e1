//! A payment's signed bytes, on disk before they are sent.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use headwater_files::{Found, Readers, create_folder, pretty_json, read_json, remove, replace};
use headwater_format::{Body, EntryId, Hash, SecretKey, Transfer, TransferId, hash_of};
use serde::{Deserialize, Serialize};

const NAMED_FOLDER: &str = "named";

/// One payment's place in a journal folder, locked against other processes while this lives.
///
/// A payment with an id is remembered for good. One without is known by its details, and only
/// until [`Journal::finish`], so that the same payment can be made again on purpose.
pub struct Journal {
    path: PathBuf,
    id: Option<String>,
    details: String,
    lock_path: PathBuf,
    _lock: File,
}

#[derive(Serialize, Deserialize)]
struct Record {
    id: Option<String>,
    details: String,
    #[serde(flatten)]
    signed: Signed,
}

/// A transfer that may have been sent.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed {
    /// Makes its input, if that is not saved yet.
    pub split: Option<Transfer>,
    pub transfer: Transfer,
    pub saved_in: Option<u64>,
    /// Other tries of the same payment. They exclude this one and each other, but any may be the
    /// one that is saved.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rivals: Vec<Signed>,
}

impl Signed {
    /// A `Rekey` may have replaced the key that signed it. Its id stays, so it still takes effect once.
    pub fn witnessed_by(self, key: &SecretKey) -> Self {
        let sign = |it: Transfer| match self.saved_in.is_some() || it.is_witnessed_by(&key.public())
        {
            true => it,
            false => it.body.sign([key]),
        };
        let rivals = self.rivals.into_iter().map(|it| it.witnessed_by(key)).collect();
        Self {
            split: self.split.map(sign),
            transfer: sign(self.transfer),
            saved_in: self.saved_in,
            rivals,
        }
    }

    /// A further try, valid until another height. It spends what this one does: the split's entry if
    /// that `is_split`, and else the split's own inputs.
    pub fn renewed(mut self, key: &SecretKey, valid_until: u64, is_split: bool) -> Self {
        let renew = |it: &Transfer, inputs| {
            Body { inputs, valid_until: Some(valid_until), ..it.body.clone() }.sign([key])
        };
        let fresh =
            self.split.as_ref().filter(|_| !is_split).map(|it| renew(it, it.body.inputs.clone()));
        let inputs = match &fresh {
            Some(split) => vec![EntryId::of_output(split.id(), 0)],
            None => self.transfer.body.inputs.clone(),
        };
        let (split, transfer) = (fresh.or(self.split.clone()), renew(&self.transfer, inputs));
        let mut rivals = std::mem::take(&mut self.rivals);
        rivals.push(self);
        Self { split, transfer, saved_in: None, rivals }
    }

    /// This payment with that other try in front, if one of them has the transfer `id`.
    pub fn turned_to(&self, id: TransferId) -> Option<Self> {
        let place = self.rivals.iter().rposition(|it| it.transfers().any(|it| it.id() == id))?;
        let mut rivals = self.rivals.clone();
        let front = rivals.remove(place);
        rivals.push(Self { rivals: Vec::new(), ..self.clone() });
        Some(Self { rivals, ..front })
    }

    /// Whether no try can be saved beside `saved`.
    pub fn is_excluded_by(&self, saved: &Body) -> bool {
        let mut own = self.rivals.iter().chain([self]).flat_map(Self::transfers);
        let mut inputs = self.transfers().flat_map(|it| &it.body.inputs);
        own.all(|it| it.body != *saved) && inputs.any(|it| saved.inputs.contains(it))
    }

    fn transfers(&self) -> impl Iterator<Item = &Transfer> {
        self.split.iter().chain([&self.transfer])
    }
}

impl From<Transfer> for Signed {
    fn from(transfer: Transfer) -> Self {
        Self { split: None, transfer, saved_in: None, rivals: Vec::new() }
    }
}

impl Journal {
    /// `details` must tell apart all payments that differ. With no id, it refuses a payment that
    /// was left unfinished over `retry_time` ago, as the user may mean a new one.
    pub fn open(
        folder: &Path,
        id: Option<String>,
        details: String,
        retry_time: Duration,
    ) -> Result<Self> {
        let name = file_name(id.as_deref().ok_or(details.as_str()));
        let unusable = || format!("cannot keep a journal in {}: choose another", folder.display());
        create_folder(folder, Readers::OwnerOnly).with_context(unusable)?;
        let lock_path = folder.join(&name).with_extension("lock");
        let Some(_lock) = lock(&lock_path).with_context(unusable)? else {
            bail!("another process is making this very payment: wait for its result");
        };
        let path = id.as_ref().map_or(Ok(folder.join(name)), |id| path_of_id(folder, id))?;
        let left_at =
            fs::metadata(&path).and_then(|it| it.modified()).ok().filter(|_| id.is_none());
        if let Some(age) = left_at.and_then(|it| it.elapsed().ok()).filter(|age| *age > retry_time)
        {
            bail!(
                "this run did nothing: a like one was left unfinished {} minutes ago ({details}), \
                 and may have taken effect. Add --resume to finish that one. After that, or with \
                 an --id, the command makes a new one",
                age.as_secs() / 60
            );
        }
        let journal = Self { path, id, details, lock_path, _lock };
        journal.note_try();
        Ok(journal)
    }

    /// If this fails, a retry needs `--resume` sooner.
    fn note_try(&self) {
        let _ = File::open(&self.path).and_then(|file| file.set_modified(SystemTime::now()));
    }

    /// The details of the transfer that a run with this id has left in `folder`, if any has.
    pub fn details_of(folder: &Path, id: &str) -> Result<Option<String>> {
        let path = path_of_id(folder, id)?;
        let exists = path.try_exists().with_context(|| path.display().to_string())?;
        exists.then(|| Ok(read_json::<Record>(&path)?.details)).transpose()
    }

    /// The file and the details of a payment with no id that is not finished, if any `is_it`.
    pub fn find_unfinished(
        folder: &Path,
        is_it: impl Fn(&str) -> bool,
    ) -> Result<Option<(PathBuf, String)>> {
        let mut unnamed = records_in(folder)?.into_iter().filter(|(_, it)| it.id.is_none());
        Ok(unnamed.find(|(_, it)| is_it(&it.details)).map(|(path, it)| (path, it.details)))
    }

    /// The transfers that runs with ids have left in `folder`.
    pub fn named_transfers(folder: &Path) -> Result<Vec<Transfer>> {
        let records = records_in(&folder.join(NAMED_FOLDER))?;
        Ok(records.into_iter().map(|(_, it)| it.signed.transfer).collect())
    }

    /// Whether a release before 0.6.0, which asked for no proofs, began this payment with an id.
    pub fn is_old(&self) -> bool {
        self.id.is_some() && self.path.parent() == self.lock_path.parent()
    }

    /// What an earlier run signed.
    pub fn recall(&self) -> Result<Option<Signed>> {
        if !self.path.try_exists().with_context(|| self.path.display().to_string())? {
            return Ok(None);
        }
        let record: Record = read_json(&self.path)?;
        ensure!(
            record.details == self.details,
            "that id was used for another payment ({}), which may have been made. Use a new id \
             only if this one is owed as well",
            record.details
        );
        Ok(Some(record.signed))
    }

    /// Durable on return. It may replace only a transfer that can never be saved.
    pub fn record(&self, signed: &Signed) -> Result<()> {
        let (id, details, signed) = (self.id.clone(), self.details.clone(), signed.clone());
        replace(&self.path, pretty_json(&Record { id, details, signed }), Readers::OwnerOnly)
    }

    /// Keeps the outcome, which the members forget once they prune their history.
    pub fn record_saved(&self, transfer: &Transfer, snapshot: u64) -> Result<()> {
        self.record(&Signed { saved_in: Some(snapshot), ..transfer.clone().into() })
    }

    /// Call this once the user has been told a final outcome.
    pub fn finish(self) -> Result<()> {
        if self.id.is_some() { Ok(()) } else { self.discard() }
    }

    /// Forgets a transfer that can never take effect, so that the next run starts afresh.
    pub fn discard(self) -> Result<()> {
        self.forget()
    }

    /// As [`Journal::discard`], for a run that goes on.
    pub fn forget(&self) -> Result<()> {
        // Synced: a record that came back after a crash would swallow the next such payment.
        remove(&self.path)
    }
}

impl Drop for Journal {
    fn drop(&mut self) {
        self.note_try();
        let _ = fs::remove_file(&self.lock_path);
    }
}

fn records_in(folder: &Path) -> Result<Vec<(PathBuf, Record)>> {
    let mut records = Vec::new();
    for entry in
        folder.try_exists()?.then(|| fs::read_dir(folder)).transpose()?.into_iter().flatten()
    {
        let path = entry?.path();
        let name = path.file_name().and_then(|it| it.to_str()?.strip_suffix(".json"));
        if name.is_none_or(|it| it.parse::<Hash>().is_err()) {
            continue;
        }
        match Found::of(read_json(&path))? {
            Found::Is(record) => records.push((path, record)),
            // Another run has finished with it.
            Found::Missing => {}
            Found::Damaged(why) => {
                return Err(why.context("a payment's record is damaged: restore it, or delete it once a statement shows how that payment ended"));
            }
        }
    }
    Ok(records)
}

/// By a payment's id, or else by its details.
fn file_name(name: Result<&str, &str>) -> String {
    format!("{}.json", hash_of("journal", &name))
}

/// These stay for good, so they are kept out of the folder that commands list. Releases before
/// 0.6.0 put them there.
fn path_of_id(folder: &Path, id: &str) -> Result<PathBuf> {
    let name = file_name(Ok(id));
    let old = folder.join(&name);
    let is_old = old.try_exists().with_context(|| old.display().to_string())?;
    Ok(if is_old { old } else { folder.join(NAMED_FOLDER).join(name) })
}

/// None if another process holds it.
fn lock(path: &Path) -> io::Result<Option<File>> {
    let file = File::create(path)?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => return Ok(None),
        locked => locked?,
    }
    // Its last holder may have removed it between our opening and locking it.
    let inode = file.metadata()?.ino();
    Ok(fs::metadata(path).is_ok_and(|now| now.ino() == inode).then_some(file))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_that_cannot_be_read_is_not_taken_for_finished() {
        let folder = tempfile::tempdir().unwrap();
        let (path, find) = (folder.path().join(file_name(Err("5 to bob"))), || {
            Journal::find_unfinished(folder.path(), |_| true)
        });
        fs::write(folder.path().join("notes.json"), "a user's").unwrap();
        assert_eq!(find().unwrap(), None);
        std::os::unix::fs::symlink(&path, &path).unwrap();
        assert!(find().is_err());
        fs::remove_file(&path).unwrap();
        fs::write(&path, "{").unwrap();
        assert!(find().unwrap_err().to_string().contains("damaged"));
    }

    #[test]
    fn a_payment_is_recalled_until_finished_and_for_good_with_an_id() {
        let folder = tempfile::tempdir().unwrap();
        let open = |id: Option<&str>, details: &str| {
            Journal::open(folder.path(), id.map(Into::into), details.into(), Duration::MAX)
        };
        let transfer = Body::new(vec![EntryId([1; 32])], vec![]).sign([]);
        for id in [None, Some("invoice 7")] {
            let first = open(id, "5 to bob").unwrap();
            assert_eq!(first.recall().unwrap(), None);
            first.record(&transfer.clone().into()).unwrap();
            assert!(open(id, "5 to bob").is_err(), "it is locked");
            drop(first);

            let second = open(id, "5 to bob").unwrap();
            assert_eq!(second.recall().unwrap(), Some(transfer.clone().into()));
            second.record_saved(&transfer, 9).unwrap();
            second.finish().unwrap();
            let kept = open(id, "5 to bob").unwrap().recall().unwrap();
            assert_eq!(
                kept.map(|it| (it.transfer, it.saved_in)),
                id.map(|_| (transfer.clone(), Some(9)))
            );
        }
        assert!(open(Some("invoice 7"), "6 to bob").unwrap().recall().is_err());
    }
}
