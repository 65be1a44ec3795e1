//! The watchtower's certificate on disk.
//!
//! Every hold waits for this write, so it is one `fdatasync` over space that is already allocated.
//! Two slots take turns, so a torn write spoils only a certificate that was never acknowledged.
//! The members' signatures serve as the checksum.

use std::fs::{File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use borsh::BorshDeserialize;
use headwater_files::{Readers, create_folder, write_new};
use headwater_format::{Certificate, Manifest, encode};

use crate::MAX_CERTIFICATE_BYTES;

const SLOT_BYTES: usize = MAX_CERTIFICATE_BYTES;
const SLOTS: usize = 2;

pub(crate) struct Vault {
    file: File,
    next_slot: usize,
}

impl Vault {
    /// Also returns the highest intact certificate.
    pub fn open(folder: &Path, manifest: &Manifest) -> Result<(Self, Option<Certificate>)> {
        let path = folder.join("certificates");
        let name = path.display();
        create_folder(folder, Readers::OwnerOnly)?;
        if !path.exists() {
            write_new(&path, [0; SLOTS * SLOT_BYTES], Readers::OwnerOnly)?;
        }
        let file = File::options().read(true).write(true).open(&path);
        let file = file.with_context(|| format!("cannot open {name}"))?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another watchtower is using {name}"),
            other => other.with_context(|| format!("cannot lock {name}"))?,
        }
        let mut bytes = Vec::new();
        // A killed run may have left a write unsynced, and this run will vouch for it.
        let read = file
            .sync_data()
            .and_then(|()| (&file).take((SLOTS * SLOT_BYTES) as u64).read_to_end(&mut bytes));
        read.with_context(|| format!("cannot read {name}"))?;

        let (mut intact, mut is_foreign) = (Vec::new(), false);
        for (slot, mut bytes) in bytes.chunks(SLOT_BYTES).enumerate() {
            let is_blank = bytes.iter().all(|&byte| byte == 0);
            match Certificate::deserialize(&mut bytes) {
                _ if is_blank => {}
                Ok(found) if found.verify(manifest).is_ok() => intact.push((slot, found)),
                found => {
                    is_foreign |= found.is_ok_and(|found| found.header.head != manifest.head_id());
                    tracing::warn!("ignoring a certificate in {name} that does not verify");
                }
            }
        }
        let best = intact.into_iter().max_by_key(|(_, certificate)| certificate.number());
        ensure!(
            best.is_some() || !is_foreign,
            "{name} belongs to another head: give each watchtower a data folder of its own"
        );
        let next_slot = best.as_ref().map_or(0, |(slot, _)| (slot + 1) % SLOTS);
        Ok((Self { file, next_slot }, best.map(|(_, certificate)| certificate)))
    }

    /// After a failure the same slot is next, and is written whole, so a later success stands by itself.
    pub fn store(&mut self, certificate: &Certificate) -> io::Result<()> {
        let bytes = encode(certificate);
        if bytes.len() > SLOT_BYTES {
            return Err(io::Error::other("the certificate is larger than any valid one"));
        }
        self.file.write_all_at(&bytes, (self.next_slot * SLOT_BYTES) as u64)?;
        self.file.sync_data()?;
        self.next_slot = (self.next_slot + 1) % SLOTS;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::limits::{MAX_MEMBERS, MAX_UNPAID};
    use headwater_format::{Address, Entry};
    use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};

    use super::*;

    fn head(seed: u64) -> TestHead {
        TestHead::new(LEDGER_ID, seed, MAX_MEMBERS, testkit::terms())
    }

    #[test]
    fn a_write_torn_at_any_byte_leaves_the_acknowledged_certificate() {
        let (folder, mut head) = (tempfile::tempdir().unwrap(), head(0));
        let path = folder.path().join("certificates");
        let (mut vault, _) = Vault::open(folder.path(), &head.manifest).unwrap();
        let [old, acknowledged, torn] = [(); 3].map(|()| head.certify());
        vault.store(&old).unwrap();
        vault.store(&acknowledged).unwrap();
        let before = std::fs::read(&path).unwrap();
        drop(vault);
        Vault::open(folder.path(), &head.manifest).unwrap().0.store(&torn).unwrap();
        let after = std::fs::read(&path).unwrap();

        for cut in (0..SLOT_BYTES / 4).step_by(37) {
            let bytes = [&after[..cut], &before[cut..]].concat();
            std::fs::write(&path, &bytes).unwrap();
            let best = Vault::open(folder.path(), &head.manifest).unwrap().1;
            assert_eq!(best.as_ref(), Some(if bytes == after { &torn } else { &acknowledged }));
        }
    }

    #[test]
    fn the_largest_certificate_fits() {
        let (folder, mut head) = (tempfile::tempdir().unwrap(), head(0));
        let key = head.members[0].funds.public();
        head.credit(0, 1000);
        for _ in 0..MAX_UNPAID {
            head.withdraw(
                0,
                Entry { amount: 1, address: Address { owner: key, account: Some(key) } },
            );
        }
        let largest = head.certify();
        Vault::open(folder.path(), &head.manifest).unwrap().0.store(&largest).unwrap();
        assert_eq!(Vault::open(folder.path(), &head.manifest).unwrap().1, Some(largest));
    }

    #[test]
    fn a_folder_serves_one_watchtower_of_one_head() {
        let (folder, mut ours) = (tempfile::tempdir().unwrap(), head(0));
        let complaint =
            |head: &TestHead| Vault::open(folder.path(), &head.manifest).err().unwrap().to_string();
        let (mut vault, _) = Vault::open(folder.path(), &ours.manifest).unwrap();
        vault.store(&ours.certify()).unwrap();
        assert!(complaint(&ours).contains("another watchtower"));
        drop(vault);
        assert!(complaint(&head(1)).contains("another head"));
    }
}
