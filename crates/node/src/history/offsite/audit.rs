//! Compares the store with what this member believes it has, and deletes what is of no more use.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow};
use headwater_files::{SETTLED_MS_FILE, SETTLEMENT_FILE, Settlement, pretty_json};
use headwater_store::{Database, PartName};
use tokio::time::{Instant, sleep, sleep_until};
use tracing::warn;

use super::{BETWEEN_SCRUBS, LOOK_AROUND, Offsite};
use crate::clock;
use crate::history::bucket::{FOLDER_ROUNDS, Listed, MANIFEST_FILE};

const BETWEEN_AUDITS: Duration = Duration::from_secs(24 * 3600);
const AFTER_FAILED_CHECKPOINT: Duration = Duration::from_secs(300);
/// With a limit on history's age, so that objects outlive it by little.
const AUDITS_PER_LIMIT: u64 = 100;

#[derive(Default)]
pub struct Findings {
    /// None for at once.
    pub next_audit: Option<Instant>,
    /// Stored parts that the store did not show or give.
    pub suspects: BTreeSet<PartName>,
    /// Those that gave an error while the store itself answered, in the order of their next tries.
    unreadable: VecDeque<(PartName, anyhow::Error)>,
    /// Objects to delete once others hold their rounds.
    pub damaged: BTreeSet<PartName>,
    /// The store says which snapshot the head settled on.
    has_settlement: bool,
    /// A read of one has failed.
    pub doubts_volumes: bool,
    /// All in the subfolders before this one has expired, and is deleted.
    first_folder: u64,
    /// Rounds that the store lacks and must once have had. A new disk knows of no part for them.
    pub gap: Option<Range<u64>>,
    pub checkpoint: Option<super::checkpoints::Checked>,
    /// [`Database::replaceable_loss_end`] at the last audit.
    pub loss_end: Option<u64>,
    pub needless: super::erasing::Needless,
}

/// Or a node that is restarted often would never get to the end.
fn start_anywhere<T>(all: &mut [T]) {
    all.rotate_left(rand::random_range(0..=all.len()));
}

impl Offsite {
    pub(super) async fn keep_auditing(&self) {
        self.repeat("keeping history", async || {
            if self.db.may_replace_a_disk() && self.db.certified().is_none_or(|it| it == 0) {
                // Nothing tells yet whether the head is new, or this disk.
                return self.bucket.has_marker("store").await.map(|_| false);
            }
            let settlement = self.store_settlement().await;
            if self.db.replaceable_loss_end() > self.findings.borrow().loss_end {
                self.findings.borrow_mut().next_audit = None;
            }
            if self.findings.borrow().next_audit.is_none_or(|due| due <= Instant::now()) {
                let volumes = self.db.volumes();
                self.audit().await?;
                if self.db.volumes().first().map(|it| it.rounds().start)
                    != volumes.first().map(|it| it.rounds().start)
                {
                    // It has missed one that was adopted meanwhile.
                    self.findings.borrow_mut().next_audit = None;
                }
            }
            if self.findings.borrow().doubts_volumes {
                self.audit_volumes().await?;
            }
            settlement.and(self.delete_replaced().await).map(|()| false)
        })
        .await;
    }

    pub(super) async fn keep_repairing(&self) {
        self.repeat("repairing history", async || {
            let suspect = self.findings.borrow().suspects.first().copied();
            let next = suspect.or(self.findings.borrow().unreadable.front().map(|it| it.0));
            let is_read = match next {
                Some(part) => self.examine_or_put_off(part).await,
                None => Ok(false),
            };
            self.report_lost().await?;
            Ok(is_read? || suspect.is_some())
        })
        .await;
    }

    /// False if it must be tried again after the others. Fails only if the whole store does.
    async fn examine_or_put_off(&self, part: PartName) -> Result<bool> {
        let error = self.examine(part).await.err();
        let is_read = error.is_none();
        if !is_read {
            self.require_own_store().await?;
        }
        let Findings { suspects, unreadable, .. } = &mut *self.findings.borrow_mut();
        suspects.remove(&part);
        unreadable.retain(|it| it.0 != part);
        unreadable.extend(error.map(|error| (part, error)));
        self.report("reading a part", unreadable.front().map(|it| &it.1));
        Ok(is_read)
    }

    /// A listing shows only names and sizes, and a read only the blocks that it wants.
    pub(super) async fn keep_scrubbing(&self) {
        let (mut folders, mut left) = (Vec::new(), Vec::new());
        self.repeat("checking history", async || {
            if folders.is_empty() && left.is_empty() {
                folders = self.folders().collect();
                start_anywhere(&mut folders);
            }
            if let Some(&number) = folders.last().filter(|_| left.is_empty()) {
                let mut unread = Ok(());
                left = self.relied_on(number, &mut unread).await?;
                if unread.is_err() {
                    // That reports it, and tries it again.
                    self.findings.borrow_mut().next_audit = None;
                }
                start_anywhere(&mut left);
                folders.pop();
            }
            if let Some(&part) = left.last() {
                let due =
                    Instant::now() + Duration::from_micros(part.bytes() / self.db.scrub_pace());
                self.examine_or_put_off(part).await?;
                left.pop();
                self.report("checking history", None);
                sleep_until(due).await;
            } else if self.db.stored_parts().is_empty() && self.db.volumes().is_empty() {
                return Ok(false);
            }
            if folders.is_empty() && left.is_empty() {
                sleep(BETWEEN_SCRUBS).await;
            }
            Ok(true)
        })
        .await;
    }

    /// Readers need a new manifest for the parts that follow, and an audit stores it.
    pub(super) async fn follow_manifest(&self) {
        let mut manifest = self.manifest.clone();
        while manifest.changed().await.is_ok() {
            self.findings.borrow_mut().next_audit = None;
        }
    }

    /// The store may have rounds that the settlement undid, or get them from a mate that has yet to
    /// hear of it. Readers stop at this.
    async fn store_settlement(&self) -> Result<()> {
        let last = self.db.final_certificate().filter(|_| !self.findings.borrow().has_settlement);
        let Some(certificate) = last.map(Arc::unwrap_or_clone) else { return Ok(()) };
        self.require_own_store().await?;
        let life = self.manifest.borrow().at(certificate.header.edition()).life();
        let text = pretty_json(&Settlement { certificate });
        // Readers check it by the folder's manifest, and nobody renews that in a folder out of use.
        let manifest = pretty_json(&*self.manifest.borrow());
        self.bucket.put_in_archives(MANIFEST_FILE, manifest.into()).await?;
        self.bucket.put_in_archives(SETTLEMENT_FILE, text.into()).await?;
        let unknown = "the main ledger does not say when the head settled";
        let lives = self.ledger.head(life).await.context(unknown)?.and_then(|it| it.lives);
        let time_ms = match lives.as_ref().and_then(|it| it.ending_of(life)) {
            Some(stay) => stay.time_ms,
            None => self.ledger.settled_ms(life).await.context(unknown)?.context(unknown)?,
        };
        self.bucket.put_in_archives(SETTLED_MS_FILE, pretty_json(&time_ms).into()).await?;
        self.findings.borrow_mut().has_settlement = true;
        Ok(())
    }

    async fn audit(&self) -> Result<()> {
        self.require_own_store().await?;
        // A store that refuses to delete, or to give a volume, must still be compared.
        let (mut volumes, mut deleted) = (self.audit_volumes().await, Ok(()));
        // Without a checkpoint nothing is deleted, and the rest of the audit goes on.
        let first_kept = self.store_checkpoint().await;
        // In this order, as parts are stored meanwhile.
        let mut first = Some(self.relied_on(0, &mut volumes).await?);
        let mut unnested = self.bucket.list(0).await?;
        unnested.sort_by_key(|it| Reverse(it.part));
        for number in self.folders() {
            let stored = first.take().filter(|_| number == 0);
            let (stored, mut listed) = match stored {
                Some(stored) => (stored, Vec::new()),
                None => {
                    (self.relied_on(number, &mut volumes).await?, self.bucket.list(number).await?)
                }
            };
            let is_due = |it: &mut Listed| it.part.rounds().start / FOLDER_ROUNDS <= number;
            listed.extend(std::iter::from_fn(|| unnested.pop_if(is_due)));
            self.compare(stored, &listed);
            if let (Ok(first), Ok(())) = (&first_kept, &deleted) {
                deleted = self.delete_expired(number, &listed, *first).await;
            }
        }

        self.findings.borrow_mut().has_settlement = false;
        // With it, the folder is an archive.
        let manifest = pretty_json(&*self.manifest.borrow());
        self.bucket.put(MANIFEST_FILE, manifest.into()).await?;
        let mut gap = BETWEEN_AUDITS;
        if let Some(keep_ms) = self.bucket.keep_ms() {
            gap = Duration::from_millis(keep_ms / AUDITS_PER_LIMIT).clamp(LOOK_AROUND, gap);
        }
        self.report("keeping a checkpoint", first_kept.as_ref().err());
        volumes?;
        self.findings.borrow_mut().needless.parts_before = *first_kept.as_ref().unwrap_or(&0);
        self.findings.borrow_mut().needless.audited_at = Some(Instant::now());
        let listed = self.bucket.list_volumes().await?;
        self.on_disk(|db| listed.into_iter().try_for_each(|it| db.discard_if_needless(it))).await?;
        deleted?;
        if first_kept.is_err() {
            gap = gap.min(AFTER_FAILED_CHECKPOINT);
        }
        self.findings.borrow_mut().next_audit = Some(Instant::now() + gap);
        Ok(())
    }

    async fn audit_volumes(&self) -> Result<()> {
        self.with_objects(|db, objects| db.audit_volumes(objects)).await?;
        self.findings.borrow_mut().doubts_volumes = false;
        Ok(())
    }

    /// The numbers of the subfolders that may have parts.
    fn folders(&self) -> RangeInclusive<u64> {
        let newest = self.db.written_through().max(self.db.rounds().end);
        self.findings.borrow().first_folder..=newest / FOLDER_ROUNDS
    }

    /// The parts that the store should have in that subfolder. Those of a volume that it refuses to
    /// give are left out, and `unread` gets the error.
    async fn relied_on(&self, number: u64, unread: &mut Result<()>) -> Result<Vec<PartName>> {
        let rounds = number * FOLDER_ROUNDS..(number + 1) * FOLDER_ROUNDS;
        let stored = self.on_disk(|db| Ok(db.stored_parts())).await?.into_iter().map(|it| it.0);
        let mut parts = Vec::from_iter(stored.filter(|it| rounds.contains(&it.rounds().start)));
        let mut first = rounds.start;
        for end in self.db.volumes().iter().map(|it| it.rounds().end.min(rounds.end)) {
            if end > first {
                let stretch = std::mem::replace(&mut first, end)..end;
                match self.with_objects(|db, objects| db.shelved_parts(stretch, objects)).await {
                    Ok(shelved) => parts.extend(shelved),
                    Err(error) => *unread = self.require_own_store().await.map(|()| Err(error))?,
                }
            }
        }
        Ok(parts)
    }

    fn compare(&self, stored: Vec<PartName>, listed: &[Listed]) {
        let (whole, cut): (Vec<_>, Vec<_>) = listed.iter().partition(|it| it.has_its_size);
        let whole: BTreeSet<_> = whole.into_iter().map(|it| it.part).collect();
        let mut findings = self.findings.borrow_mut();
        findings.suspects.extend(stored.into_iter().filter(|it| !whole.contains(it)));
        findings.needless.damaged.retain(|it| !whole.contains(it));
        findings.damaged.extend(cut.into_iter().map(|it| it.part));
    }

    /// `listed` is all that belongs to that subfolder. Round `first` and all later ones stay.
    async fn delete_expired(&self, number: u64, listed: &[Listed], first: u64) -> Result<()> {
        if self.bucket.keep_ms().is_none() {
            return Ok(());
        }
        let (expired, kept): (Vec<_>, Vec<_>) = (listed.iter().filter(|it| it.is_own))
            .partition(|it| self.has_expired(it.part, it.written_ms, first));
        for object in expired {
            self.bucket.delete(object.part).await?;
        }
        let first_folder = &mut self.findings.borrow_mut().first_folder;
        let stays_empty = kept.is_empty() && number < first / FOLDER_ROUNDS;
        *first_folder += u64::from(stays_empty && *first_folder == number);
        Ok(())
    }

    /// A new disk has only the head's clock to go by, so the object must be old too.
    pub(super) fn has_expired(&self, part: PartName, written_ms: u64, first: u64) -> bool {
        let is_old = |keep_ms| written_ms <= clock::now().wall_ms.saturating_sub(keep_ms);
        self.bucket.keep_ms().is_some_and(is_old) && part.rounds().end <= first
    }

    async fn examine(&self, part: PartName) -> Result<()> {
        let found = self.get_from_own_store(part).await?;
        let (exists, remains) = (found.is_some(), found.unwrap_or_default());
        let was_damaged = self.findings.borrow().damaged.contains(&part);
        let examine = move |db: &Database| {
            Ok((db.on_examined(part, &remains)?, was_damaged && part.is_name_of(&remains)))
        };
        let (is_kept, is_sound) = self.on_disk(examine).await?;
        let mut findings = self.findings.borrow_mut();
        findings.suspects.remove(&part);
        if is_sound {
            findings.damaged.remove(&part);
        }
        if !is_kept {
            warn!(
                "{part} is gone or damaged there: the object store gets it again if anyone has it"
            );
            findings.damaged.extend(exists.then_some(part));
        }
        Ok(())
    }

    async fn delete_replaced(&self) -> Result<()> {
        let damaged = self.findings.borrow().damaged.clone();
        for part in damaged.into_iter().filter(|part| self.db.is_replaced(*part)) {
            // The sound part may have taken its place.
            if self.get_from_own_store(part).await?.is_some_and(|it| !part.is_name_of(&it)) {
                self.findings.borrow_mut().needless.damaged.insert(part);
                self.bucket.delete(part).await?;
            }
            self.findings.borrow_mut().damaged.remove(&part);
        }
        Ok(())
    }

    async fn report_lost(&self) -> Result<()> {
        let lost = self.on_disk(|db| Ok(db.lost_parts())).await?;
        let (count, gap) = (lost.len(), self.findings.borrow().gap.clone());
        let error = lost.first().map(|first| {
            let Range { start, end } = first.rounds();
            anyhow!(
                "nobody has sent {count} parts that it has lost, among them {first}, so it lacks \
                 snapshots {start} to {}",
                end - 1
            )
        });
        let is_gone =
            |gap: &Range<u64>| self.db.lacks_any(gap) && gap.end <= self.db.history_from();
        let error = error.or(gap.filter(is_gone).map(|Range { start, end }| {
            anyhow!("it lacks snapshots {start} to {}, and nobody has sent them", end - 1)
        }));
        self.report("giving history back", error.as_ref());
        Ok(())
    }
}
