//! Fills holes in history with whole parts from the store.

use std::{ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use headwater_store::{Database, Filled, PartName};
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::Offsite;

/// For the download of a header that a part is checked against.
const HEADER_WAIT: Duration = Duration::from_millis(200);
const HEADER_TRIES: usize = 25;
/// A store may be mounted, or be given an object, late. So a listing lasts only this long, or as
/// many times longer than it took.
const LISTING_LIFE: Duration = Duration::from_secs(10);
const LISTING_LIFE_FACTOR: u32 = 1000;

struct Listing {
    /// Those that may be sound.
    parts: Vec<PartName>,
    expires: Instant,
}

impl Offsite {
    pub(super) async fn keep_restoring(&self) {
        let mut listing = None;
        self.repeat("restoring", async || {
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
        let mut listing = match kept.take().filter(|it| it.expires > Instant::now()) {
            Some(listing) => listing,
            None => self.list_whole().await?,
        };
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
            let has_given_all = tied.or(below_gap).is_none();
            self.db.object_store_cannot_give(stored_until..hole.end, has_given_all);
            let findings = &mut *self.findings.borrow_mut();
            // A store that never had so old a part has lost nothing.
            let had_them =
                newest.iter().chain(&findings.damaged).any(|part| part.rounds().start < hole.end);
            findings.gap = had_them.then(|| stored_until.max(hole.start)..hole.end);
        }
        let next = tied.or(below_gap.filter(|_| self.db.do_others_lack(&hole)));
        if let Some(part) = next {
            let restored = self.restore(part, tied.is_some()).await;
            if let Some(why) = restored.with_context(|| part.to_string())? {
                warn!(%part, why, "the object store's part is of no use, and is passed over");
                listing.parts.retain(|other| *other != part);
                self.findings.borrow_mut().damaged.insert(part);
            }
        }
        *kept = Some(listing);
        Ok(next.is_some())
    }

    async fn list_whole(&self) -> Result<Listing> {
        let began = Instant::now();
        let whole = self.bucket.list().await?.into_iter().filter(|it| it.has_its_size);
        let life = LISTING_LIFE.max(began.elapsed() * LISTING_LIFE_FACTOR);
        Ok(Listing { parts: whole.map(|it| it.part).collect(), expires: began + life })
    }

    /// Some reason if the object is not that part of this member's history.
    async fn restore(&self, part: PartName, is_tied: bool) -> Result<Option<String>> {
        let bytes = Arc::new(self.bucket.get_whole(part).await?.context("it is gone")?);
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
