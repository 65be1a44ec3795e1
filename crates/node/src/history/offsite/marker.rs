//! Tells this member's store from a bare mount point, or from another bucket.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use headwater_store::PartName;

use super::Offsite;
use crate::history::bucket::FOLDER_ROUNDS;

impl Offsite {
    /// None if the very store that this member relies on lacks the part.
    pub(super) async fn get_from_own_store(&self, part: PartName) -> Result<Option<Vec<u8>>> {
        // A mount may come or go at any time.
        self.require_own_store().await?;
        let found = self.bucket.get_whole(part).await.with_context(|| part.to_string())?;
        self.require_own_store().await.map(|()| found)
    }

    pub(super) async fn require_own_store(&self) -> Result<()> {
        let _alone = self.marking.lock().await;
        // In this order, as the log may change the marker meanwhile.
        let (is_new, is_first) = (self.db.may_replace_a_disk(), self.db.awaits_first_store());
        let known = self.db.store_marker();
        let is_marked = match &known {
            Some(name) => self.bucket.has_marker(name).await?,
            None => false,
        };
        if is_marked && !is_new && !is_first {
            return Ok(());
        }
        let may_adopt = match is_new {
            true => is_marked || self.bucket.has_any_object().await?,
            false => is_first || self.may_adopt(known.is_some()).await?,
        };
        // A new name, so that the store that is given up no longer passes.
        let name = known.clone().filter(|_| !may_adopt);
        let name = name.unwrap_or_else(|| self.db.draw_store_marker());
        let path = self.bucket.marker_path(&name);
        if may_adopt {
            self.bucket.put_marker(&name).await?;
            self.findings.borrow_mut().next_audit = None;
        }
        if known.as_ref() != Some(&name) {
            self.on_disk(move |db| db.set_store_marker(&name)).await?;
        }
        ensure!(
            may_adopt,
            "it is not the store that this member's history went to, so nothing leaves the disk. \
             Mount that one, or copy all of it here. If it is lost, make an empty object {path}"
        );
        Ok(())
    }

    /// Whether a store with no marker shows that it is this member's, or is the first that it meets.
    async fn may_adopt(&self, knows_another: bool) -> Result<bool> {
        let stored = self.db.stored_parts().into_iter();
        let gone: Vec<_> = stored.filter(|(_, has_left)| *has_left).collect();
        if let Some(volume) = self.db.volumes().first()
            && !self.bucket.list_volumes().await?.contains(volume)
        {
            return Ok(false);
        }
        // Some stores make the bucket at the first write, and cannot list it before.
        if !knows_another && gone.is_empty() {
            return Ok(true);
        }
        let folder = |(part, _): (PartName, _)| part.rounds().start / FOLDER_ROUNDS;
        let mut listed = BTreeSet::new();
        for number in BTreeSet::from_iter(self.db.stored_parts().into_iter().map(folder).chain([0]))
        {
            listed.extend(self.bucket.list(number).await?.iter().map(|it| it.part));
        }
        // An upload that was under way as the store changed has gone there.
        let (next, stored) = (self.db.next_to_store(), self.db.stored_parts());
        listed.retain(|part| Some(*part) != next || stored.iter().any(|it| it.0 == *part));
        let has_own = stored.is_empty() || stored.iter().any(|it| listed.contains(&it.0));
        let (there, missing): (Vec<_>, Vec<_>) =
            gone.into_iter().partition(|(part, _)| listed.contains(part));
        Ok(match knows_another {
            true => missing.is_empty() && has_own && !listed.is_empty(),
            // A folder from before there were markers may rely on a store all the same.
            false => missing.is_empty() || !there.is_empty(),
        })
    }
}
