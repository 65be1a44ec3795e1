//! Lets a restarted process use what is left of its lease, so that it need not wait for a block
//! from a ledger that has restarted too, and no longer knows how old its tip is.
//!
//! A lease passes on only within one boot, where the boot clock still measures its age. So the
//! file needs no sync, and without it the process only waits.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use headwater_lookout::{Lookout, Renewal, Sighting, Stamp};
use headwater_threads::blocking;
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::ledger_thread;

const FILE: &str = "lease";

pub struct LeaseFile {
    inherited: Option<Renewal>,
    /// Sees what the process's own lookout sees, and so has the same lease.
    lookout: Lookout,
    unwritten: Option<Renewal>,
    to_write: watch::Sender<Option<Renewal>>,
    writer: JoinHandle<()>,
}

impl LeaseFile {
    pub fn open(folder: &Path, least: Stamp) -> Self {
        let (path, boot) = (folder.join(FILE), headwater_files::boot_id());
        let inherited = read(&path).filter(|(its, _)| Some(its) == boot.as_ref()).map(|it| it.1);
        let (to_write, renewals) = watch::channel(None);
        let writer = ledger_thread().spawn(write_each(path, boot, renewals));
        Self { inherited, lookout: Lookout::new(least), unwritten: None, to_write, writer }
    }

    /// Adds the lease of the process before this one, and notes any that `sighting` gives.
    pub fn note(&mut self, sighting: &mut Sighting) {
        sighting.inherited = self.inherited;
        let before = self.lookout.renewal();
        let _ = self.lookout.take(sighting);
        // The ledger does not wait for a lease from a view that shows a close.
        let is_new = |it: &Renewal| Some(*it) != before && !sighting.view.shows_close();
        let renewal = self.lookout.renewal().filter(is_new);
        self.unwritten = renewal.or(self.unwritten);
    }

    pub fn is_behind(&self) -> bool {
        self.unwritten.is_some()
    }

    /// Writes the lease that was noted last, in the background.
    pub fn keep(&mut self) {
        if let Some(renewal) = self.unwritten.take() {
            self.to_write.send_replace(Some(renewal));
        }
    }

    /// Returns once the lease that was noted last is written.
    pub async fn finish(mut self) {
        self.keep();
        drop(self.to_write);
        let _ = self.writer.await;
    }
}

/// One write at a time, so that a hung disk takes one thread, and the newest lease is written last.
async fn write_each(
    path: PathBuf,
    boot: Option<String>,
    mut renewals: watch::Receiver<Option<Renewal>>,
) {
    while renewals.changed().await.is_ok() {
        let Some(lease) = boot.clone().zip(*renewals.borrow_and_update()) else { continue };
        let path = path.clone();
        let _ = blocking(move || write(&path, &lease)).await;
    }
}

/// In place: ext4 sends a file that was emptied and filled again to the disk at once.
fn write(path: &Path, lease: &(String, Renewal)) -> anyhow::Result<()> {
    let bytes = borsh::to_vec(lease)?;
    if read(path).is_none() {
        // A power cut leaves zeros in a file that was never synced, so the first write is.
        headwater_files::make_way(path, || is_own(path))?;
        return headwater_files::replace(path, bytes, headwater_files::Readers::OwnerOnly);
    }
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all(&bytes)?;
    Ok(file.set_len(bytes.len() as u64)?)
}

/// It may be a sound lease after all, as the read before this one may have failed in passing.
fn is_own(path: &Path) -> bool {
    read(path).is_some() || std::fs::read(path).is_ok_and(|it| it.iter().all(|byte| *byte == 0))
}

fn read(path: &Path) -> Option<(String, Renewal)> {
    borsh::from_slice(&std::fs::read(path).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use headwater_ledger::testkit::LEDGER_ID;
    use headwater_lookout::Now;

    use super::*;

    #[test]
    fn a_lease_that_a_power_cut_has_zeroed_is_not_kept() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("lease");
        std::fs::write(&path, [0; 4096]).unwrap();
        let renewal = borsh::BorshDeserialize::deserialize(&mut &[0; 4096][..]).unwrap();
        write(&path, &("boot".into(), renewal)).unwrap();
        assert!(read(&path).is_some() && folder.path().read_dir().unwrap().count() == 1);
    }

    #[test]
    fn only_a_whole_file_of_this_boot_gives_a_lease() {
        let folder = tempfile::tempdir().unwrap();
        let inherited_from = |bytes: &[u8]| {
            std::fs::write(folder.path().join(FILE), bytes).unwrap();
            LeaseFile::open(folder.path(), Stamp { ledger: LEDGER_ID, final_height: 0 }).inherited
        };
        let renewal =
            Renewal { since: Now { mono_us: 1, wall_ms: 2 }, final_height: 3, block_ms: 4 };
        let of = |boot: String| borsh::to_vec(&(boot, renewal)).unwrap();
        let whole = of(headwater_files::boot_id().unwrap());
        assert_eq!(inherited_from(&whole), Some(renewal));
        assert_eq!(inherited_from(&whole[..whole.len() - 1]), None);
        assert_eq!(inherited_from(&of("another boot".into())), None);

        let path = folder.path().join(FILE);
        for lease in ["a longer boot", "a boot"].map(|boot| (boot.to_owned(), renewal)) {
            write(&path, &lease).unwrap();
            assert_eq!(read(&path), Some(lease));
            assert!(is_own(&path));
        }
    }
}
