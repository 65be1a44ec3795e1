//! Erases for good what this node has deleted in a bucket with versioning, once its grace is over
//! and any lock allows.
//!
//! It goes by the store's listing, so it needs no memory of its own, and finds what earlier releases
//! left. Versions are also how a firm undoes a mistake or an attack. So a hidden object is erased
//! only if this node would delete it now. A mistyped `keep_days` passes that test, hence the grace.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use headwater_store::{CheckpointObject, Database, PartName, VolumeName};
use tokio::time::Instant;

use super::{LOOK_AROUND, Offsite};
use crate::history::bucket::{FOLDER_ROUNDS, Hidden, Place};
use crate::history::report;

const ERASING: &str = Database::ERASING_TASKS[0];
const ERASING_EXPIRED: &str = Database::ERASING_TASKS[1];
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
/// A lock of years keeps millions of objects, which take long to list.
const REST_FACTOR: u32 = 10;
/// After so many refusals in a row the rest are likely locked too, and only a sample is tried.
const REFUSALS_BEFORE_SAMPLING: usize = 10;

/// What is of no more use, by the audits so far.
#[derive(Clone, Default)]
pub struct Needless {
    pub parts_before: u64,
    pub checkpoints_before: u64,
    /// Until the name is in use again.
    pub damaged: BTreeSet<PartName>,
    /// None until an audit has shown this disk's volumes to be in the store.
    pub audited_at: Option<Instant>,
}

/// What is in its grace, or the store has refused to erase.
#[derive(Default)]
struct Kept {
    bytes: u64,
    awaits_grace: bool,
    why: Option<String>,
}

impl Offsite {
    pub(super) async fn keep_erasing(&self) {
        let (mut seen, mut first_folder, mut pause) = (None, 0, LOOK_AROUND);
        let (mut rests_until, mut again_at) = (Instant::now(), None);
        self.repeat(ERASING, async || {
            let (needless, began) = (self.findings.borrow().needless.clone(), Instant::now());
            let news = needless.audited_at.map(|at| (at, self.bucket.objects_hidden()));
            if (news == seen && again_at.is_none_or(|at| began < at)) || began < rests_until {
                return Ok(false);
            }
            let is_left = match self.erase_all(&needless, &mut first_folder).await {
                // A store with no versions need not know that call, nor a key allow it.
                Err(_) if !self.bucket.has_versions() => false,
                erased => erased?,
            };
            pause = if is_left { LONGEST_PAUSE.min(pause * 5 / 4) } else { LOOK_AROUND };
            (seen, rests_until) = (news, began + REST_FACTOR * began.elapsed());
            again_at = is_left.then(|| Instant::now() + pause);
            Ok(false)
        })
        .await;
    }

    /// Returns whether any is left. The subfolders before `first_folder` are known to be empty.
    async fn erase_all(&self, needless: &Needless, first_folder: &mut u64) -> Result<bool> {
        self.require_own_store().await?;
        let (mut expired, mut others) = (Kept::default(), Kept::default());
        let last_folder =
            self.bucket.keep_ms().map_or(0, |_| needless.parts_before / FOLDER_ROUNDS);
        let damaged = needless.damaged.iter().map(|it| it.rounds().start / FOLDER_ROUNDS);
        for number in BTreeSet::from_iter((*first_folder..=last_folder).chain(damaged).chain([0])) {
            let (mut hidden, shown) = self.hidden_in(Place::Parts(number)).await?;
            let is_empty = hidden.is_empty() && shown.is_empty();
            let is_done = number < last_folder && (is_empty || number == 0);
            *first_folder += u64::from(is_done && number == *first_folder);
            let has_expired = |it: &mut Hidden| {
                let is_due = |part| self.has_expired(part, it.written_ms(), needless.parts_before);
                PartName::parse(&it.name).is_some_and(is_due)
            };
            self.erase(hidden.extract_if(.., has_expired).collect(), &mut expired).await?;
            let is_damaged = |part| needless.damaged.contains(&part);
            // Only such a name can be of use again, as a mate may store the sound part.
            hidden.retain(|it| {
                PartName::parse(&it.name).is_some_and(is_damaged) && !it.has_reusable_id()
            });
            self.erase(hidden, &mut others).await?;
        }
        let (mut hidden, _) = self.hidden_in(Place::Checkpoints).await?;
        let is_outdated = |it: CheckpointObject| it.number < needless.checkpoints_before;
        hidden.retain(|it| CheckpointObject::parse(&it.name).is_some_and(is_outdated));
        self.erase(hidden, &mut others).await?;
        self.erase(self.needless_index().await?, &mut others).await?;

        self.db.note_unerased(expired.bytes.saturating_add(others.bytes));
        // A lock keeps the others as a matter of course, but these break the limit that the firm has set.
        let what = "the object store keeps parts that are past `keep_days`, as it does under Object \
                    Lock, or if the access key lacks s3:DeleteObjectVersion. It says";
        report(&self.db, ERASING_EXPIRED, what, expired.why.as_ref());
        Ok(expired.awaits_grace || others.awaits_grace || expired.why.or(others.why).is_some())
    }

    async fn hidden_in(&self, place: Place) -> Result<(Vec<Hidden>, Vec<String>)> {
        self.bucket.hidden_in(place).await.context("the access key needs s3:ListBucketVersions")
    }

    /// A piece's name has only its volume's id, and one that was never finished has no label.
    async fn needless_index(&self) -> Result<Vec<Hidden>> {
        let (mut hidden, shown) = self.hidden_in(Place::Index).await?;
        let names = hidden.iter().map(|it| &it.name).chain(&shown);
        let labels = names.filter_map(|it| VolumeName::parse(it));
        let in_use = labels.filter(|it| !self.db.is_needless(*it)).chain(self.db.volumes());
        let in_use = BTreeSet::from_iter(in_use.map(|it| it.id()));
        hidden.retain(|it| {
            VolumeName::id_of_object(&it.name).is_some_and(|id| !in_use.contains(&id))
        });
        Ok(hidden)
    }

    /// The oldest come first, as their locks end first.
    async fn erase(&self, mut all: Vec<Hidden>, kept: &mut Kept) -> Result<()> {
        all.sort_by_key(Hidden::written_ms);
        let (mut refusals, mut to_skip) = (0_usize, 0);
        for hidden in all {
            if !self.bucket.is_past_grace(&hidden) {
                kept.awaits_grace = true;
            } else if to_skip > 0 {
                to_skip -= 1;
            } else if let Err(why) = self.bucket.erase(&hidden).await? {
                (refusals, kept.why) = (refusals + 1, Some(why));
                to_skip = rand::random_range(0..=refusals.saturating_sub(REFUSALS_BEFORE_SAMPLING));
            } else {
                refusals = 0;
                continue;
            }
            kept.bytes = kept.bytes.saturating_add(hidden.bytes());
        }
        Ok(())
    }
}
