//! Fills holes in history with whole parts from the store.

use std::collections::BTreeSet;
use std::{ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use headwater_store::{Database, Filled, PartName, VolumeName};
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::Offsite;
use crate::history::bucket::FOLDER_ROUNDS;

/// For the download of a header that a part is checked against.
pub const HEADER_WAIT: Duration = Duration::from_millis(200);
pub const HEADER_TRIES: usize = 25;
/// A store may be mounted, or be given an object, late. So a listing lasts only this long, or as
/// many times longer than it took.
const LISTING_LIFE: Duration = Duration::from_secs(10);
const LISTING_LIFE_FACTOR: u32 = 1000;

struct Listing {
    /// Those that may be sound.
    parts: Vec<PartName>,
    /// Those that an earlier disk left, and that may be of use.
    volumes: Vec<VolumeName>,
    /// It says nothing of other rounds.
    holes: Vec<Range<u64>>,
    expires: Instant,
    /// The store would not give one of them, which is left out until the next listing.
    refusal: Option<anyhow::Error>,
}

impl Offsite {
    pub(super) async fn keep_restoring(&self) {
        let mut listing = None;
        self.repeat("restoring", async || {
            let refusal = listing.as_ref().and_then(|it: &Listing| it.refusal.as_ref());
            self.report("giving an object back", refusal);
            let Some(hole) = self.db.newest_hole() else {
                listing = None;
                self.findings.borrow_mut().gap = None;
                self.db.object_store_cannot_give(0..0, false);
                return Ok(false);
            };
            let restored = self.restore_next(hole, &mut listing).await;
            restored.inspect_err(|_| self.db.object_store_cannot_give(0..u64::MAX, false))
        })
        .await;
    }

    /// False if the store has nothing more. `hole` is the newest.
    async fn restore_next(&self, hole: Range<u64>, kept: &mut Option<Listing>) -> Result<bool> {
        let holes = self.db.holes();
        let is_current = |it: &Listing| {
            let was_known = |new: &Range<u64>| {
                it.holes.iter().any(|old| old.start <= new.start && new.end <= old.end)
            };
            it.expires > Instant::now() && holes.iter().all(was_known)
        };
        let mut listing = match kept.take().filter(is_current) {
            Some(listing) => listing,
            None => self.list_whole().await?,
        };
        let is_next =
            |it: &&VolumeName| holes.iter().any(|hole| it.rounds().contains(&(hole.end - 1)));
        if let Some(&volume) =
            listing.volumes.iter().filter(is_next).min_by_key(|it| it.rounds().start)
        {
            listing.volumes.retain(|other| *other != volume);
            let adopted = self.adopt(volume).await.with_context(|| volume.to_string());
            if self.unless_refused(adopted, &mut listing).await? == Some(true) {
                // Nothing else would soon show that the store has lost one of its parts.
                self.findings.borrow_mut().next_audit = None;
            } else {
                listing.parts = self.list_parts(&listing.volumes).await?;
            }
            *kept = Some(listing);
            return Ok(true);
        }
        let newest_before = |end: u64| {
            let parts = listing.parts.iter().copied().filter(|part| part.rounds().start < end);
            parts.max_by_key(|part| part.rounds().end)
        };
        let fits =
            |hole: &Range<u64>| newest_before(hole.end).filter(|it| it.rounds().end >= hole.end);
        let tied = self.db.holes().iter().rev().find_map(fits);
        let mut below_gap = None;
        if fits(&hole).is_none() {
            self.require_own_store().await?;
            let is_lacking =
                |first: u64| first < hole.end && self.db.lacks_any(&(first..first + 1));
            below_gap =
                listing.parts.iter().copied().filter(|it| is_lacking(it.rounds().start)).max();
            let newest = newest_before(hole.end);
            let stored_until = newest.map_or(0, |part| part.rounds().end);
            // Nothing counts as gone while the store has older rounds to give.
            let is_whole = listing.refusal.is_none();
            let has_given_all = tied.or(below_gap).is_none() && is_whole;
            self.db.object_store_cannot_give(stored_until..hole.end, has_given_all);
            let findings = &mut *self.findings.borrow_mut();
            // A store that never had so old a part has lost nothing.
            let had_them =
                newest.iter().chain(&findings.damaged).any(|part| part.rounds().start < hole.end);
            findings.gap = (had_them && is_whole).then(|| stored_until.max(hole.start)..hole.end);
        }
        let next = tied.or(below_gap.filter(|_| self.db.do_others_lack(&hole)));
        if let Some(part) = next {
            let got = self.bucket.get_whole(part).await.with_context(|| part.to_string());
            let Some(bytes) = self.unless_refused(got, &mut listing).await? else {
                listing.parts.retain(|other| *other != part);
                *kept = Some(listing);
                return Ok(true);
            };
            let restored = self.restore(part, bytes, tied.is_some()).await;
            if let Some(why) = restored.with_context(|| part.to_string())? {
                warn!(%part, why, "the object store's part is of no use, and is passed over");
                listing.parts.retain(|other| *other != part);
                self.findings.borrow_mut().damaged.insert(part);
            }
        }
        if next.is_none() && listing.refusal.is_some() {
            listing.expires = listing.expires.min(Instant::now() + LISTING_LIFE);
        }
        *kept = Some(listing);
        Ok(next.is_some())
    }

    /// None if only that one object fails, and the store itself answers.
    async fn unless_refused<T>(&self, got: Result<T>, listing: &mut Listing) -> Result<Option<T>> {
        let Err(error) = got else { return got.map(Some) };
        self.require_own_store().await?;
        listing.refusal = Some(error);
        Ok(None)
    }

    async fn list_whole(&self) -> Result<Listing> {
        let (began, holes) = (Instant::now(), self.db.holes());
        let (mut volumes, own) = (self.bucket.list_volumes().await?, self.db.volumes());
        volumes.retain(|it| !own.contains(it));
        let parts = self.list_parts(&volumes).await?;
        let life = LISTING_LIFE.max(began.elapsed() * LISTING_LIFE_FACTOR);
        Ok(Listing { parts, volumes, holes, expires: began + life, refusal: None })
    }

    /// Those in and just before the holes, but for the subfolders that lie within one of `volumes`.
    async fn list_parts(&self, volumes: &[VolumeName]) -> Result<Vec<PartName>> {
        let folders = |hole: Range<u64>| {
            (hole.start / FOLDER_ROUNDS).saturating_sub(1)..=hole.end / FOLDER_ROUNDS
        };
        let is_needed = |number: &u64| {
            let inner = |it: Range<u64>| {
                it.start / FOLDER_ROUNDS + 1..(it.end / FOLDER_ROUNDS).saturating_sub(1)
            };
            !volumes.iter().any(|volume| inner(volume.rounds()).contains(number))
        };
        let needed = self.db.holes().into_iter().flat_map(folders).filter(is_needed);
        let mut parts = Vec::new();
        for number in BTreeSet::from_iter(needed.chain([0])) {
            let whole = self.bucket.list(number).await?.into_iter().filter(|it| it.has_its_size);
            parts.extend(whole.map(|it| it.part));
        }
        Ok(parts)
    }

    /// False if it is of no use.
    async fn adopt(&self, volume: VolumeName) -> Result<bool> {
        for _ in 0..HEADER_TRIES {
            match self.with_objects(move |db, objects| db.adopt_volume(volume, &**objects)).await? {
                Filled::Later => sleep(HEADER_WAIT).await,
                Filled::False(why) => {
                    warn!(%volume, why, "the object store's index is of no use, and is made again");
                    break;
                }
                filled => return Ok(filled == Filled::Some),
            }
        }
        Ok(false)
    }

    /// Some reason if the object is not that part of this member's history.
    async fn restore(
        &self,
        part: PartName,
        bytes: Option<Vec<u8>>,
        is_tied: bool,
    ) -> Result<Option<String>> {
        let bytes = Arc::new(bytes.context("it is gone")?);
        for _ in 0..HEADER_TRIES {
            let (manifest, bytes) = (self.manifest.borrow().clone(), bytes.clone());
            let began = Instant::now();
            let adopt = move |db: &Database| match is_tied {
                true => db.adopt_part(&manifest, part, &bytes),
                false => db.adopt_part_below_gap(&manifest, part, &bytes),
            };
            match self.on_disk(adopt).await? {
                Filled::False(why) => return Ok(Some(why)),
                Filled::Later => sleep(HEADER_WAIT).await,
                Filled::Some | Filled::Nothing => {
                    // Leaves the core and the disk to the head half of the time.
                    sleep(began.elapsed()).await;
                    return Ok(None);
                }
            }
        }
        bail!("this member has no header to check it against")
    }
}
