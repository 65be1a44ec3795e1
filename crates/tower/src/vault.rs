//! The watchtower's memory on disk.
//!
//! Every signature and hold waits for this write, so it is one `fdatasync` over space that is
//! already allocated. Two slots take turns, so a torn write spoils only what was never acknowledged.
//! Damage looks just like a torn write, so each slot has a copy.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_files::{ExitKit, KIT_FILE, Readers, create_folder, make_way, remove, replace};
use headwater_format::{Certificate, Hash, HeadId, Manifest, encode, hash_bytes};
use headwater_marks::Memory;

use crate::MAX_MEMORY_BYTES;

const FILE: &str = "vault";
const SLOT_BYTES: usize = MAX_MEMORY_BYTES;
const SLOTS: usize = 2;
/// The second copies follow all the first, which are all that release 0.8.0 reads.
const COPIES: usize = 2;
/// Up to release 0.4, this file had a bare certificate in each of two slots.
const CERTIFICATES_FILE: &str = "certificates";
const CERTIFICATE_SLOT_BYTES: usize = 8 * 1024;

/// A slot has this, as a length and bytes, after their checksum.
#[derive(BorshSerialize, BorshDeserialize)]
struct Stored {
    head: HeadId,
    /// Counts the writes, and picks the slot.
    sequence: u64,
    memory: Memory,
}

impl Stored {
    fn to_slot(&self) -> Vec<u8> {
        let bytes = encode(self);
        encode(&(checksum(&bytes), bytes))
    }

    fn from_slot(mut slot: &[u8]) -> Option<Self> {
        let (expected, bytes) = <(Hash, Vec<u8>)>::deserialize(&mut slot).ok()?;
        (checksum(&bytes) == expected).then(|| Self::try_from_slice(&bytes).ok())?
    }
}

fn checksum(bytes: &[u8]) -> Hash {
    hash_bytes("vault", &[bytes])
}

/// A data folder that no other watchtower is using.
pub(crate) struct Folder {
    path: PathBuf,
    locks: OnceLock<[Option<File>; 2]>,
}

impl Folder {
    /// Writes nothing, if the folder is there. A read error only puts the lock off until the vault
    /// is opened, as guarding needs neither.
    pub fn lock(path: &Path) -> Result<Self> {
        if !path.is_dir() {
            create_folder(path, Readers::OwnerOnly)?;
        }
        let folder = Self { path: path.to_owned(), locks: OnceLock::new() };
        match folder.take_locks() {
            Err(error) if !error.is::<io::Error>() => Err(error),
            _ => Ok(folder),
        }
    }

    fn take_locks(&self) -> Result<()> {
        if self.locks.get().is_none() {
            let folder = lock(&self.path)?.context("the data folder has vanished")?;
            let _ = self.locks.set([Some(folder), lock(&self.path.join(CERTIFICATES_FILE))?]);
        }
        Ok(())
    }

    /// The best certificate of all that can be read. The kit lags the vault, but outlives damage to it.
    pub fn best(&self, manifest: &Manifest) -> Result<Option<Arc<Certificate>>> {
        let kit = self.kit_certificate(manifest)?;
        match recall(&self.path, manifest) {
            Ok(mut memory) => {
                kit.inspect(|certificate| _ = memory.raise(certificate));
                Ok(memory.certificate().cloned())
            }
            Err(error) if error.is::<io::Error>() => Ok(kit),
            Err(error) => Err(error),
        }
    }

    /// Whether it is known to have neither a vault nor a kit.
    pub fn is_new(&self) -> bool {
        [FILE, CERTIFICATES_FILE, KIT_FILE]
            .iter()
            .all(|it| matches!(self.path.join(it).try_exists(), Ok(false)))
    }

    fn kit_certificate(&self, manifest: &Manifest) -> Result<Option<Arc<Certificate>>> {
        let path = self.path.join(KIT_FILE);
        let Ok(kit) = ExitKit::read(&path) else { return Ok(None) };
        ensure!(kit.manifest.head_id() == manifest.head_id(), of_another_head(&path));
        // Anyone can write a kit under a later manifest.
        let is_proven = manifest.with_hash(kit.certificate.header.manifest_hash()).is_some();
        Ok(is_proven.then(|| kit.certificate.into()))
    }
}

pub(crate) struct Vault {
    file: File,
    stored: Stored,
}

impl Vault {
    /// After a failed sync the page cache may show what the disk lacks, and syncing again does
    /// nothing. This run will vouch for what it has read, so it writes that to a new file.
    pub fn open(folder: &Folder, manifest: &Manifest) -> Result<Self> {
        folder.take_locks()?;
        let mut memory = recall(&folder.path, manifest)?;
        folder.kit_certificate(manifest)?.inspect(|certificate| _ = memory.raise(certificate));
        let (path, old_path) = (folder.path.join(FILE), folder.path.join(CERTIFICATES_FILE));
        let stored = Stored { head: manifest.head_id(), sequence: 0, memory };
        let mut bytes = stored.to_slot();
        bytes.resize(SLOTS * SLOT_BYTES, 0);
        let bytes = bytes.repeat(COPIES);
        create_folder(&folder.path, Readers::OwnerOnly)?;
        let has_slot = |slots: Vec<Vec<u8>>| slots.iter().any(|it| Stored::from_slot(it).is_some());
        make_way(&path, || read_slots(&path, SLOT_BYTES).map_or(true, has_slot))?;
        replace(&path, bytes, Readers::OwnerOnly)?;
        make_way(&old_path, || {
            read_certificates(&old_path, manifest).is_ok_and(|it| !it.is_empty())
        })?;
        if old_path.exists() {
            remove(&old_path)?;
        }
        let file = File::options().write(true).open(&path);
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { file, stored })
    }

    /// Only ever what is on disk.
    pub fn memory(&self) -> &Memory {
        &self.stored.memory
    }

    /// After a failure the same slot is next, and is written anew, so a later success stands by itself.
    pub fn store(&mut self, memory: Memory) -> io::Result<()> {
        let next = Stored { head: self.stored.head, sequence: self.stored.sequence + 1, memory };
        let bytes = next.to_slot();
        if bytes.len() > SLOT_BYTES {
            return Err(io::Error::other("the certificate is larger than any valid one"));
        }
        for slot in (next.sequence % SLOTS as u64..).step_by(SLOTS).take(COPIES) {
            self.file.write_all_at(&bytes, slot * SLOT_BYTES as u64)?;
        }
        self.file.sync_data()?;
        self.stored = next;
        Ok(())
    }
}

/// The best certificate in a watchtower's folder, which its kit lags. Changes nothing, and takes no
/// lock. None for a folder that is no watchtower's.
pub fn stored_certificate(folder: &Path, manifest: &Manifest) -> Result<Option<Certificate>> {
    let memory = recall(folder, manifest)?;
    Ok(memory.certificate().map(|best| Certificate::clone(best)))
}

fn recall(folder: &Path, manifest: &Manifest) -> Result<Memory> {
    let mut memory = read_memory(&folder.join(FILE), manifest.head_id())?;
    for certificate in read_certificates(&folder.join(CERTIFICATES_FILE), manifest)? {
        memory.raise(&Arc::new(certificate));
    }
    Ok(memory)
}

fn open_if_there(path: &Path) -> Result<Option<File>> {
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        file => file.map(Some).with_context(|| format!("cannot open {}", path.display())),
    }
}

fn lock(path: &Path) -> Result<Option<File>> {
    let (Some(file), name) = (open_if_there(path)?, path.display()) else { return Ok(None) };
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another watchtower is using {name}"),
        locked => locked.map(|()| Some(file)).with_context(|| format!("cannot lock {name}")),
    }
}

/// Those that are not blank.
fn read_slots(path: &Path, slot_bytes: usize) -> Result<Vec<Vec<u8>>> {
    let mut bytes = Vec::new();
    if let Some(file) = open_if_there(path)? {
        let read = file.take((COPIES * SLOTS * slot_bytes) as u64).read_to_end(&mut bytes);
        read.with_context(|| format!("cannot read {}", path.display()))?;
    }
    let is_used = |slot: &&[u8]| slot.iter().any(|&byte| byte != 0);
    Ok(bytes.chunks(slot_bytes).filter(is_used).map(<[u8]>::to_vec).collect())
}

fn read_memory(path: &Path, head: HeadId) -> Result<Memory> {
    let slots = read_slots(path, SLOT_BYTES)?;
    let intact: Vec<_> = slots.iter().filter_map(|slot| Stored::from_slot(slot)).collect();
    if intact.len() < slots.len() {
        tracing::warn!("ignoring a torn or damaged part of {}", path.display());
    }
    ensure!(intact.iter().all(|stored| stored.head == head), of_another_head(path));
    Ok(intact.into_iter().max_by_key(|it| it.sequence).map(|it| it.memory).unwrap_or_default())
}

/// The members' signatures serve as the checksum.
fn read_certificates(path: &Path, manifest: &Manifest) -> Result<Vec<Certificate>> {
    let slots = read_slots(path, CERTIFICATE_SLOT_BYTES)?;
    let found = slots.iter().filter_map(|slot| Certificate::deserialize(&mut &slot[..]).ok());
    let (intact, others): (Vec<_>, Vec<_>) =
        found.partition(|it| it.verify_in_its_edition(manifest).is_ok());
    let is_foreign = others.iter().any(|it| it.header.head != manifest.head_id());
    ensure!(!intact.is_empty() || !is_foreign, of_another_head(path));
    Ok(intact)
}

fn of_another_head(path: &Path) -> String {
    format!("{} belongs to another head: give each watchtower its own data folder", path.display())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use headwater_format::limits::{MAX_MEMBERS, MAX_UNPAID};
    use headwater_format::{Address, Entry};
    use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
    use headwater_marks::MAX_MARKS;

    use super::*;

    fn head(seed: u64) -> TestHead {
        TestHead::new(LEDGER_ID, seed, MAX_MEMBERS, testkit::terms())
    }

    #[test]
    fn a_users_file_under_the_name_of_a_vault_is_kept() {
        let folder = tempfile::tempdir().unwrap();
        for name in [FILE, CERTIFICATES_FILE] {
            std::fs::write(folder.path().join(name), name).unwrap();
            open(folder.path(), &head(1)).unwrap();
            let kept = folder.path().join(format!("{name}.kept-1"));
            assert_eq!(std::fs::read_to_string(kept).unwrap(), name);
        }
        assert_eq!(folder.path().read_dir().unwrap().count(), 3);
    }

    #[test]
    fn a_read_error_at_the_start_puts_off_the_lock_and_the_vault() {
        let (folder, manifest) = (tempfile::tempdir().unwrap(), head(1).manifest);
        let unreadable = folder.path().join(CERTIFICATES_FILE);
        std::os::unix::fs::symlink(&unreadable, &unreadable).unwrap();
        let locked = Folder::lock(folder.path()).unwrap();
        assert!(locked.best(&manifest).is_ok() && Vault::open(&locked, &manifest).is_err());

        std::fs::remove_file(unreadable).unwrap();
        let rival = Folder::lock(folder.path()).unwrap();
        assert!(Vault::open(&locked, &manifest).is_err());
        drop(rival);
        Vault::open(&locked, &manifest).unwrap();
        assert!(Folder::lock(folder.path()).is_err());
    }

    fn open(folder: &Path, head: &TestHead) -> Result<Vault> {
        Vault::open(&Folder::lock(folder)?, &head.manifest)
    }

    fn with_marks(certificate: Certificate, marks: u64) -> Memory {
        let (number, mut memory) = (certificate.number(), Memory::of(certificate.into()));
        (1..=marks).for_each(|past| assert!(memory.mark(number + past, Hash([7; 32]))));
        memory
    }

    #[test]
    fn a_write_torn_at_any_byte_leaves_what_was_acknowledged() {
        let (folder, mut head) = (tempfile::tempdir().unwrap(), head(0));
        let path = folder.path().join(FILE);
        let mut vault = open(folder.path(), &head).unwrap();
        let [acknowledged, torn] = [(); 2].map(|()| with_marks(head.certify(), 3));
        vault.store(acknowledged.clone()).unwrap();
        let before = std::fs::read(&path).unwrap();
        vault.store(torn.clone()).unwrap();
        let after = std::fs::read(&path).unwrap();

        for cut in (0..SLOT_BYTES / 4).step_by(7) {
            let bytes = [&after[..cut], &before[cut..]].concat();
            std::fs::write(&path, &bytes).unwrap();
            let found = read_memory(&path, head.id).unwrap();
            let is_whole = bytes[..SLOT_BYTES] == after[..SLOT_BYTES];
            assert_eq!(&found, if is_whole { &torn } else { &acknowledged });
        }
    }

    #[test]
    fn a_flipped_bit_loses_nothing_that_was_acknowledged() {
        let (folder, mut head) = (tempfile::tempdir().unwrap(), head(0));
        let path = folder.path().join(FILE);
        let mut vault = open(folder.path(), &head).unwrap();
        for restarts in [false, false, true] {
            let acknowledged = with_marks(head.certify(), 3);
            vault.store(acknowledged.clone()).unwrap();
            if restarts {
                vault = open(folder.path(), &head).unwrap();
            }
            let sound = std::fs::read(&path).unwrap();
            for at in (0..sound.len()).step_by(499) {
                let mut bytes = sound.clone();
                bytes[at] ^= 1;
                std::fs::write(&path, bytes).unwrap();
                assert!(read_memory(&path, head.id).unwrap() == acknowledged, "byte {at}");
            }
            std::fs::write(&path, sound).unwrap();
        }
    }

    #[test]
    fn the_largest_memory_fits_and_a_start_writes_it_to_a_new_file() {
        let (folder, mut head) = (tempfile::tempdir().unwrap(), head(0));
        let key = head.members[0].funds.public();
        head.credit(0, 1000);
        for _ in 0..MAX_UNPAID {
            let address = Address::new(key, Some(key));
            head.withdraw(0, Entry::new(1, address));
        }
        let largest = with_marks(head.certify(), MAX_MARKS);
        let open = || open(folder.path(), &head).unwrap();
        open().store(largest.clone()).unwrap();
        let unproven = File::open(folder.path().join(FILE)).unwrap();
        assert_eq!(open().memory(), &largest);
        assert_eq!(unproven.metadata().unwrap().nlink(), 0);
        assert_eq!(open().memory(), &largest);
    }

    #[test]
    fn a_folder_serves_one_watchtower_of_one_head() {
        let (folder, ours) = (tempfile::tempdir().unwrap(), head(0));
        let complaint = |head: &TestHead| open(folder.path(), head).err().unwrap().to_string();
        let locked = Folder::lock(folder.path()).unwrap();
        let mut vault = Vault::open(&locked, &ours.manifest).unwrap();
        vault.store(Memory::of(ours.clone().certify().into())).unwrap();
        assert!(complaint(&ours).contains("another watchtower"));
        drop(locked);
        assert!(complaint(&head(1)).contains("another head"));
    }

    #[test]
    fn the_certificates_of_release_0_4_are_taken_over() {
        let (folder, mut ours) = (tempfile::tempdir().unwrap(), head(0));
        let [older, newer] = [(); 2].map(|()| ours.certify());
        let mut bytes = encode(&newer);
        bytes.resize(CERTIFICATE_SLOT_BYTES, 0);
        bytes.extend(encode(&older));
        std::fs::write(folder.path().join(CERTIFICATES_FILE), bytes).unwrap();
        assert!(open(folder.path(), &head(1)).is_err());
        for _ in 0..2 {
            let vault = open(folder.path(), &ours).unwrap();
            assert_eq!(vault.memory(), &Memory::of(newer.clone().into()));
        }
    }
}
